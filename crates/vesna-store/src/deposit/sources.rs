//! What the endpoint serves: the library, the user's catalogs, the released deposits and the mirror.
//!
//! The endpoint reaches them through this type alone, and only the deposits while the node has a
//! custodian.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use parking_lot::RwLock;
use vesna_deposit::DepositId;
use vesna_proto::terms::extract_file_terms;
use vesna_proto::{
    ContentHash, FileInfo, FileKind, GroupClaim, GroupId, GroupKind, GroupMatches, Locator,
    Matches, ReadError, Term,
};

use crate::list_members::{ListMembers, read_members};
use crate::mirror::SharedMirror;
use crate::open_deposits::OpenDeposits;
use crate::{Catalogs, CopyStore, Library};

/// The name, in their groups' IDs, of the library's catalogs together with the user's own shards.
const CATALOG_STORE: &[u8] = b"catalogs";

pub(crate) struct Sources {
    pub(super) library: Arc<Library>,
    pub(crate) catalogs: Arc<Catalogs>,
    pub(super) mirror: Arc<SharedMirror>,
    pub(super) has_custodian: AtomicBool,
    /// The missing files of the node's own deposit that the custodian has.
    pub(crate) missing_hashes: RwLock<BTreeSet<ContentHash>>,
    pub(crate) deposits: Arc<OpenDeposits>,
    /// The deposits whose last write of state has failed. That may have been a withdrawal.
    pub(super) unsaved_ids: RwLock<BTreeSet<DepositId>>,
    has_mirror: AtomicBool,
    list_members: ListMembers,
}

impl Sources {
    pub(crate) fn new(
        library: Arc<Library>,
        catalogs: Arc<Catalogs>,
        mirror: Arc<SharedMirror>,
        deposits: Arc<OpenDeposits>,
        has_custodian: bool,
    ) -> Self {
        library.keep_edition_history(has_custodian);
        library.add_listener(Arc::<Catalogs>::downgrade(&catalogs));
        Self {
            library,
            catalogs,
            mirror,
            has_custodian: has_custodian.into(),
            missing_hashes: RwLock::default(),
            deposits,
            unsaved_ids: RwLock::default(),
            has_mirror: false.into(),
            list_members: ListMembers::new(),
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
            || self.get_served_copies().is_some_and(|copies| copies.get_usage().copy_count > 0)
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
        shared.into_iter().chain(stores.map(move |store| {
            let mut matches = store.find_by_terms(terms, limit, seed);
            for file in &mut matches.files {
                self.deposits.apply_precedence(file, |other| {
                    let other_terms = extract_file_terms(other);
                    terms.iter().all(|term| other_terms.contains(term))
                });
            }
            matches
        }))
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
            let stores = self.list_served_stores();
            let mut file = stores.iter().find_map(|store| store.find_by_locator(locator))?;
            self.deposits.apply_precedence(&mut file, |_| true);
            Some(file)
        })
    }

    /// Returns the group of `file` in the first source that describes it so.
    pub(crate) fn find_group(&self, file: &FileInfo) -> Option<GroupId> {
        GroupKind::from_file(file)?;
        if is_catalog(file) && self.find_library_catalog(&file.hash).as_ref() == Some(file) {
            return Some(GroupId::for_list(CATALOG_STORE, &file.hash));
        }
        self.get_served_library().and_then(|library| library.find_group(file)).or_else(|| {
            let stores = self.list_served_stores();
            let mut groups = stores.iter().filter_map(|store| store.find_group(&file.hash));
            groups.find(|(_, own)| own == file).map(|(group, _)| group)
        })
    }

    /// Returns whether the one source that has the claimed group offers the claimed file in it.
    pub(crate) fn poll_membership(&self, claim: &GroupClaim) -> Poll<bool> {
        if claim.group == GroupId::for_list(CATALOG_STORE, &claim.anchor) {
            return self.poll_catalog_membership(claim);
        }
        let library = self.get_served_library();
        if library.is_some_and(|library| library.is_member(claim)) {
            return Poll::Ready(true);
        }
        for store in self.list_served_stores() {
            let find_in_group = |hash| store.find_group(hash).filter(|it| it.0 == claim.group);
            if find_in_group(&claim.hash).is_some() {
                return Poll::Ready(true);
            }
            if let Some((_, list)) = find_in_group(&claim.anchor)
                && GroupKind::from_file(&list) == Some(GroupKind::List)
            {
                // The user's own shards list files of the library.
                let is_offered = match self.catalogs.shards() {
                    Some(shards) if Arc::ptr_eq(shards, &store) => {
                        library.is_some_and(|library| library.is_offered_by_name(&claim.hash))
                    }
                    _ => store.find_by_locator(&claim.hash.to_locator()).is_some(),
                };
                let reader = store.clone();
                let listed =
                    self.list_members.poll_listed(&store, claim.group, &claim.hash, move || {
                        read_members(&reader, &list)
                    });
                return listed.map(|is_listed| is_listed && is_offered);
            }
        }
        Poll::Ready(false)
    }

    /// Returns the description of `hash`, if the library offers it as a catalog's edition.
    fn find_library_catalog(&self, hash: &ContentHash) -> Option<FileInfo> {
        self.get_served_library()?.find_by_locator(&hash.to_locator()).filter(is_catalog)
    }

    fn poll_catalog_membership(
        &self,
        &GroupClaim { group, anchor, hash }: &GroupClaim,
    ) -> Poll<bool> {
        let is_offered = self.find_library_catalog(&anchor).is_some();
        let Some(shards) = self.catalogs.shards().filter(|_| is_offered && hash != anchor) else {
            return Poll::Ready(is_offered && hash == anchor);
        };
        let catalogs = self.catalogs.clone();
        self.list_members.poll_listed(shards, group, &hash, move || catalogs.list_members(&anchor))
    }

    pub(crate) fn find_in_group(
        &self,
        group: GroupId,
        anchor: &ContentHash,
        terms: &[Term],
        limit: usize,
    ) -> Option<GroupMatches> {
        let library = self.get_served_library();
        library.and_then(|library| library.find_in_group(group, anchor, terms, limit)).or_else(
            || {
                let stores = self.list_served_stores();
                stores.iter().find_map(|store| store.find_in_group(group, anchor, terms, limit))
            },
        )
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

    /// A node with a custodian offers no copy of a catalog's file. Offering all but those of its
    /// library would show a friend which they are, since any member can read the catalog.
    fn get_served_copies(&self) -> Option<Arc<CopyStore>> {
        self.get_served_library().and_then(|_| self.mirror.get_copies())
    }

    fn list_served_stores(&self) -> Vec<Arc<CopyStore>> {
        let mut stores =
            Vec::from_iter(self.get_served_library().and(self.catalogs.shards().cloned()));
        if self.has_mirror.load(Ordering::SeqCst) {
            let unsaved_ids = self.unsaved_ids.read();
            for (id, store) in self.deposits.0.read().iter() {
                if !unsaved_ids.contains(id) {
                    stores.push(store.clone());
                }
            }
            stores.extend(self.get_served_copies());
        }
        stores
    }
}

fn is_catalog(file: &FileInfo) -> bool {
    file.directory.is_empty() && FileKind::from_name(&file.name) == FileKind::Catalog
}
