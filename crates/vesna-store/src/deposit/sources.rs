//! What the endpoint serves: the library, the user's catalogs, the released deposits and the mirror.
//!
//! The endpoint reaches the first two through this type alone, and not at all while the node has a
//! custodian.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use vesna_proto::deposit::{Choice, DepositId};
use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Term};

use crate::mirror::SharedMirror;
use crate::{Catalogs, CopyStore, Library};

/// The copies of each deposit. The lock is never held across disk I/O.
#[derive(Default)]
pub(crate) struct OpenDeposits(pub(super) RwLock<BTreeMap<DepositId, Arc<CopyStore>>>);

impl OpenDeposits {
    /// Returns the copies of a deposit that has released `hash`.
    pub(crate) fn find_released(&self, hash: &ContentHash) -> Option<Arc<CopyStore>> {
        let locator = hash.to_locator();
        self.0.read().values().find(|store| store.find_by_locator(&locator).is_some()).cloned()
    }
}

pub(crate) struct Sources {
    pub(super) library: Arc<Library>,
    pub(crate) catalogs: Arc<Catalogs>,
    mirror: Arc<SharedMirror>,
    pub(super) has_custodian: AtomicBool,
    pub(crate) deposits: Arc<OpenDeposits>,
    has_mirror: AtomicBool,
}

impl Sources {
    pub(crate) fn new(
        library: Arc<Library>,
        catalogs: Arc<Catalogs>,
        mirror: Arc<SharedMirror>,
        deposits: Arc<OpenDeposits>,
        choice: &Choice,
    ) -> Self {
        Self {
            library,
            catalogs,
            mirror,
            has_custodian: choice.custodian.is_some().into(),
            deposits,
            has_mirror: false.into(),
        }
    }

    /// Sets whether the user consents to serving other people's files.
    pub(crate) fn set_has_mirror(&self, has_mirror: bool) {
        self.has_mirror.store(has_mirror, Ordering::SeqCst);
    }

    pub(crate) fn has_deposits(&self) -> bool {
        self.has_mirror.load(Ordering::SeqCst) && !self.deposits.0.read().is_empty()
    }

    pub(crate) fn get_deposit_bytes(&self) -> u64 {
        self.deposits.0.read().values().map(|store| store.get_usage().used_bytes).sum()
    }

    pub(crate) fn has_files(&self) -> bool {
        self.get_served_library().is_some_and(Library::has_files)
            || self.has_deposits()
            || self.mirror.get_copies().is_some_and(|copies| copies.get_usage().copy_count > 0)
    }

    /// Returns the matches of each source.
    pub(crate) fn find_by_terms(
        &self,
        terms: &[Term],
        limit: usize,
        seed: u64,
    ) -> impl Iterator<Item = Matches> {
        let shared =
            self.get_served_library().map(|library| library.find_by_terms(terms, limit, seed));
        let stores = self.list_served_stores().into_iter();
        shared.into_iter().chain(stores.map(move |store| store.find_by_terms(terms, limit, seed)))
    }

    /// Returns the number of distinct files in all sources that have `terms`, up to `max_count`.
    pub(crate) fn count_by_terms(&self, terms: &[Term], max_count: usize) -> usize {
        let stores = self.list_served_stores().into_iter();
        let copies = stores.flat_map(|store| store.find_by_terms(terms, max_count, 0).files);
        let mut hashes = copies.map(|file| file.hash).collect();
        if let Some(library) = self.get_served_library() {
            library.collect_hashes(terms, max_count, &mut hashes);
        }
        hashes.len().min(max_count)
    }

    pub(crate) fn find_by_locator(&self, locator: &Locator) -> Option<FileInfo> {
        let shared = self.get_served_library().and_then(|library| library.find_by_locator(locator));
        shared.or_else(|| {
            self.list_served_stores().iter().find_map(|store| store.find_by_locator(locator))
        })
    }

    /// Appends the encoded chunk `index` of `hash` to `output`, from the first source that has it.
    pub(crate) fn read_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let shared =
            self.get_served_library().map(|library| library.read_chunk(hash, index, output));
        let stores = self.list_served_stores().into_iter();
        let mut results =
            shared.into_iter().chain(stores.map(|store| store.read_chunk(hash, index, output)));
        results
            .find(|result| *result != Err(ReadError::Unavailable))
            .unwrap_or(Err(ReadError::Unavailable))
    }

    pub(crate) fn get_served_library(&self) -> Option<&Library> {
        (!self.has_custodian.load(Ordering::SeqCst)).then_some(&self.library)
    }

    fn list_served_stores(&self) -> Vec<Arc<CopyStore>> {
        let mut stores =
            Vec::from_iter(self.get_served_library().and(self.catalogs.shards().cloned()));
        if self.has_mirror.load(Ordering::SeqCst) {
            stores.extend(self.deposits.0.read().values().cloned());
            stores.extend(self.mirror.get_copies());
        }
        stores
    }
}
