//! Deposits on disk: the copies that a custodian stores, and a publisher's records.
//!
//! Each deposit is a [`CopyStore`] in a directory that is named after its ID. Nothing on the disk
//! says which friend has that ID.

mod covered;
mod original;
mod sources;
mod substitute;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;
use vesna_proto::deposit::{
    Absence, AbsentFile, Accounts, Choice, Custodian, CustodianStorage, DepositId, Deposits,
    FileKind, FileOrigin, Ledger, LibraryFile, Member, Publisher, PublisherStorage, Removal,
    StoredFile,
};
use vesna_proto::mirror::{CopyState, ShardSource};
use vesna_proto::{CHUNK_LEN, ChunkSet, ContentHash, FileInfo};
use zeroize::Zeroizing;

pub(crate) use self::sources::{OpenDeposits, Sources};
use self::substitute::{Change, DirectoryKind, Retraction};
use crate::directory::{ACCOUNTS, CUSTODIAN, DEPOSIT_DIRECTORY, generate_bytes};
use crate::{
    Collection, CopyDescription, CopyStore, DataDirectory, DetachedDocument, Error, library,
    platform,
};

/// The name of the document with a publisher's [`Ledger`].
const LEDGER: &str = "ledger";

/// A document that is never read. Deleting it frees the space to save the accounts on a full disk.
const ACCOUNTS_RESERVE: &str = "accounts-reserve";

/// The documents with a publisher's [`Choice`]. Without it, the node would serve its library.
const CHOICE_DOCUMENTS: [&str; 2] = [CUSTODIAN, "custodian-copy"];

/// The documents with the key of everything in [`DEPOSIT_DIRECTORY`], which may be the only copies.
const KEY_DOCUMENTS: [&str; 2] = ["deposit-key", "deposit-key-copy"];

/// The bytes that deposits leave free for the user. A mirror leaves more, and so gives way first.
const RESERVED_SPACE: u64 = 256 << 20;

/// The storage of [`Deposits`]. Its methods wait for the disk, and are not for the event loop.
pub struct DepositStore {
    directory: DataDirectory,
    sources: Arc<Sources>,
    removals: Arc<library::deposit::Removals>,
    /// The directory from which the copies of each open deposit were loaded.
    loaded_kinds: BTreeMap<DepositId, DirectoryKind>,
}

impl DepositStore {
    pub(crate) fn new(directory: DataDirectory, sources: Arc<Sources>) -> Self {
        let removals = Arc::<library::deposit::Removals>::default();
        let listener = Arc::downgrade(&removals);
        sources.library.add_listener(listener);
        Self { directory, sources, removals, loaded_kinds: BTreeMap::new() }
    }

    /// Loads the state of both sides. `seed` must be secret and random.
    pub fn load_deposits(&self, seed: [u8; 32]) -> Result<Deposits, Error> {
        let accounts = self.directory.load(ACCOUNTS)?.unwrap_or_default();
        let choice = load_choice(&self.directory)?;
        let ledger: Ledger = self.directory.load_replaceable(LEDGER)?.unwrap_or_default();
        self.sources.catalogs.set_deposited_shards(ledger.iter_shard_hashes().collect());
        *self.sources.missing_hashes.write() = ledger.list_missing_stored_hashes();
        Ok(Deposits::new(Custodian::new(accounts), Publisher::new(choice, ledger, seed)))
    }

    /// Returns the path of the data directory.
    pub fn data_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_path(&self, id: DepositId) -> PathBuf {
        self.directory.path().join(DEPOSIT_DIRECTORY).join(id.to_string())
    }

    fn find_store(&self, id: DepositId) -> io::Result<Arc<CopyStore>> {
        self.sources.deposits.0.read().get(&id).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    /// Loads the copies of `id`, and offers them after the recorded retractions are applied.
    fn load_store(&mut self, id: DepositId) -> io::Result<()> {
        self.create_directory(id)?;
        let kind = self.read_directory_kind(id);
        let store = Arc::new(CopyStore::new(self.get_path(id), &*self.load_key()?));
        store.load(&AtomicBool::new(false))?;
        let result = self.apply_retractions(id, &store);
        self.sources.deposits.0.write().insert(id, store);
        self.loaded_kinds.insert(id, kind);
        result
    }

    /// Returns the stored key, or a new one. The copies under a lost key stay, and are sent again.
    fn load_key(&self) -> io::Result<Zeroizing<[u8; 32]>> {
        match self.directory.load_redundant(KEY_DOCUMENTS) {
            Ok(Some(key)) => Ok(Zeroizing::new(key)),
            Ok(None) | Err(Error::Damaged { .. }) => {
                let key = Zeroizing::new(generate_bytes()?);
                self.directory.save_redundant(KEY_DOCUMENTS, &*key).map_err(convert_error)?;
                Ok(key)
            }
            Err(error) => Err(convert_error(error)),
        }
    }

    fn save_document(&self, name: &'static str, document: &impl Serialize) -> io::Result<()> {
        self.directory.save(name, document).map_err(convert_error)
    }
}

impl CustodianStorage for DepositStore {
    fn save_accounts(&mut self, accounts: &Accounts) -> io::Result<()> {
        self.save_document(ACCOUNTS, accounts).or_else(|_| {
            self.directory.destroy_document(ACCOUNTS_RESERVE).map_err(convert_error)?;
            self.save_document(ACCOUNTS, accounts)
        })?;
        // Without the reserve, a release on a full disk only waits for space.
        let _ = self.save_document(ACCOUNTS_RESERVE, accounts);
        Ok(())
    }

    fn open_deposit(&mut self, id: DepositId) -> io::Result<Vec<(StoredFile, bool)>> {
        match self.find_store(id) {
            Ok(store) if !self.has_disk_changed(id) => self.apply_retractions(id, &store)?,
            _ => self.load_store(id)?,
        }
        let store = self.find_store(id)?;
        let copies =
            store.list_copies().into_iter().filter(|copy| copy.state != CopyState::Partial);
        let files = copies.map(|CopyDescription { file, state, owner_data, .. }| {
            (StoredFile { file, serial: owner_data }, state == CopyState::Offered)
        });
        Ok(files.collect())
    }

    fn count_files(&self, id: DepositId) -> usize {
        self.find_store(id).map_or(0, |store| store.get_usage().copy_count as usize)
    }

    fn get_external_change_count(&self, id: DepositId) -> u64 {
        self.find_store(id).map_or(0, |store| store.get_external_change_count())
    }

    fn has_disk_changed(&self, id: DepositId) -> bool {
        self.get_path(id).exists() && self.read_directory_kind(id) != self.get_loaded_kind(id)
    }

    fn may_lack_disk(&self, id: DepositId) -> bool {
        self.is_substitute(id) || !self.get_path(id).exists()
    }

    fn withhold_absent_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        let changes = hashes.iter().map(|&hash| (hash, Change::Retract(Retraction::Withhold)));
        self.apply_changes(id, changes, |_| Ok(()))
    }

    fn rename_absent_files(&mut self, id: DepositId, files: &[StoredFile]) -> io::Result<()> {
        // The record of a covered substitute has no path for a file that this directory lacks.
        let is_original = self.read_directory_kind(id) == DirectoryKind::Original;
        let changes = files.iter().map(|stored| match is_original {
            true => (stored.file.hash, Change::Retract(Retraction::Withhold)),
            false => (stored.file.hash, Change::Describe(stored)),
        });
        self.apply_changes(id, changes, |_| Ok(()))
    }

    fn verify_files(&mut self, id: DepositId) {
        if let Ok(store) = self.find_store(id)
            && !self.has_disk_changed(id)
        {
            // The next call tries again.
            let _ = self.expire_substitute(id, &store);
            store.verify_next_copies();
        }
    }

    fn start_file(&mut self, id: DepositId, hash: &ContentHash, size: u64) -> io::Result<ChunkSet> {
        let store = self.find_store(id)?;
        self.create_directory(id)?;
        if self.is_substitute(id) && self.load_covered_changes(id)?.is_none() {
            self.register_substitute(id)?;
        }
        self.cancel_deletion(id, hash)?;
        let stored_bytes = u64::from(store.count_partial_chunks(hash)) * CHUNK_LEN as u64;
        let needed_bytes = CopyState::Offered.compute_footprint(size).saturating_sub(stored_bytes);
        check_free_space(&store, needed_bytes).inspect_err(|_| {
            self.sources.mirror.request_space(store.path(), RESERVED_SPACE + needed_bytes)
        })?;
        for other_hash in
            store.list_partial_hashes().iter().filter(|other_hash| *other_hash != hash)
        {
            store.delete_copy(other_hash)?;
        }
        Ok(store.start_copy(*hash, size).ok_or(io::ErrorKind::AlreadyExists)?.verified)
    }

    fn write_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        let store = self.find_store(id)?;
        check_free_space(&store, 0)?;
        store.write_chunk(hash, size, index, encoded_chunk)
    }

    fn read_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        index: u32,
    ) -> io::Result<Vec<u8>> {
        let mut encoded_chunk = Vec::new();
        self.find_store(id)?.open_copy(hash)?.read_chunk(index, &mut encoded_chunk)?;
        Ok(encoded_chunk)
    }

    fn commit_files(
        &mut self,
        id: DepositId,
        files: &[StoredFile],
        is_offered: bool,
    ) -> io::Result<()> {
        let state = if is_offered { CopyState::Offered } else { CopyState::Hidden };
        let descriptions = files.iter().map(|stored| CopyDescription {
            file: stored.file.clone(),
            state,
            owner_data: stored.serial,
            rank: self.sources.deposits.compute_rank(id, &stored.file.hash),
            is_damaged: false,
        });
        let descriptions = Vec::from_iter(descriptions);
        let changes = files.iter().map(|stored @ StoredFile { file, serial }| match *serial {
            StoredFile::WITHHELD_SERIAL => (file.hash, Change::Retract(Retraction::Withhold)),
            _ => (file.hash, Change::Describe(stored)),
        });
        self.apply_changes(id, changes, |store| store.commit_copies(&descriptions))
    }

    fn delete_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        let changes = hashes.iter().map(|&hash| (hash, Change::Retract(Retraction::Delete)));
        self.apply_changes(id, changes, |store| store.delete_copies(hashes))
    }

    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()> {
        self.sources.deposits.0.write().remove(&id);
        CopyStore::delete_directory(&self.get_path(id))?;
        self.erase_retractions(id)?;
        self.erase_original_changes(id)?;
        self.unregister_substitute(id)?;
        // An absent disk leaves the directory empty too, so the accounts must agree.
        let accounts: Accounts =
            self.directory.load(ACCOUNTS).map_err(convert_error)?.unwrap_or_default();
        let is_last = accounts.keys().all(|&other_id| other_id == id)
            && fs::remove_dir(self.directory.path().join(DEPOSIT_DIRECTORY)).is_ok();
        (KEY_DOCUMENTS.iter().filter(|_| is_last))
            .try_for_each(|name| self.directory.destroy_document(name).map_err(convert_error))
    }
}

impl PublisherStorage for DepositStore {
    fn save_choice(&mut self, choice: &Choice) -> io::Result<()> {
        self.directory.save_redundant(CHOICE_DOCUMENTS, choice).map_err(convert_error)?;
        self.sources.has_custodian.store(choice.custodian.is_some(), Ordering::SeqCst);
        Ok(())
    }

    fn save_ledger(&mut self, ledger: &Ledger) -> io::Result<()> {
        *self.sources.missing_hashes.write() = ledger.list_missing_stored_hashes();
        self.save_document(LEDGER, ledger)?;
        self.sources.catalogs.set_deposited_shards(ledger.iter_shard_hashes().collect());
        Ok(())
    }

    fn is_indexing(&self) -> bool {
        self.sources.library.is_indexing() || self.sources.catalogs.is_loading()
    }

    fn list_library(&self) -> Vec<LibraryFile> {
        let Sources { library, catalogs, .. } = &*self.sources;
        let (mut files, stored_shards) = (library.list_deposit_files(), catalogs.shards());
        let describe_shard = |hash: &ContentHash| {
            let origin = FileOrigin::Collection { name: String::new(), directory: None };
            Some(LibraryFile::new(stored_shards?.find_by_locator(&hash.to_locator())?, origin))
        };
        // An edition comes after its files and its shards, and so is released after them.
        for (edition, shards) in library.list_deposit_editions() {
            if shards.is_empty() || stored_shards.is_some() {
                let is_catalog = FileKind::from_name(&edition.file.name) == FileKind::Catalog;
                let removal_count =
                    if is_catalog { catalogs.get_removal_count(&edition.file.hash) } else { 0 };
                let edition = LibraryFile { removal_count, ..edition };
                files.extend(shards.iter().filter_map(describe_shard).chain([edition]));
            }
        }
        files
    }

    fn take_removals(&mut self) -> Vec<Removal> {
        std::mem::take(&mut self.removals.0.lock())
    }

    fn is_withdrawn(&self, hash: &ContentHash) -> bool {
        self.sources.library.is_content_withdrawn(hash)
    }

    fn explain_absences(&self, files: &[AbsentFile]) -> Vec<Absence> {
        files.iter().map(|file| self.sources.library.explain_absence(file)).collect()
    }

    fn get_directory_depth(&self, path: &Path) -> Option<usize> {
        let library = &self.sources.library;
        library.find_share(path).map(|_| library.get_directory_depth(path).into())
    }

    fn has_hidden_directory(&self, path: &Path) -> bool {
        self.sources.library.has_hidden_directory(path)
    }

    fn parse_members(&self, content: &[u8]) -> Option<Vec<Member>> {
        let members = Collection::parse(content).ok()?.members;
        Some(members.iter().map(|member| Member::new(member.hash, &member.path)).collect())
    }

    fn is_successor(
        &self,
        new: (&FileInfo, Option<&FileOrigin>),
        old: (&FileInfo, Option<&FileOrigin>),
    ) -> bool {
        library::is_successor(new, old)
    }

    fn has_file(&self, hash: &ContentHash) -> bool {
        self.sources.library.find_file(hash).is_some() || self.sources.catalogs.has_part(hash)
    }

    fn has_shard(&self, hash: &ContentHash) -> bool {
        self.sources.catalogs.has_shard(hash)
    }

    fn list_shard_files(&self, hash: &ContentHash) -> Option<Vec<ContentHash>> {
        let shard = self.sources.catalogs.shards()?.read_shard(hash).ok()?;
        Some(shard.files().iter().map(|file| file.hash).collect())
    }

    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        let mut encoded_chunk = Vec::new();
        if self.sources.library.read_chunk(hash, index, &mut encoded_chunk).is_err() {
            let shards = self.sources.catalogs.shards()?;
            if shards.read_chunk(hash, index, &mut encoded_chunk).is_err() {
                // The shard of a superseded edition is hidden.
                shards.open_copy(hash).ok()?.read_chunk(index, &mut encoded_chunk).ok()?;
            }
        }
        Some(encoded_chunk)
    }
}

/// Returns the publisher's choice. The ledger restores it if both of its documents are gone.
pub(crate) fn load_choice(directory: &DataDirectory) -> Result<Choice, Error> {
    if let Some(choice) = directory.load_redundant(CHOICE_DOCUMENTS)? {
        return Ok(choice);
    }
    let ledger: Option<Ledger> = directory.load_replaceable(LEDGER)?;
    let Some(choice) = ledger.as_ref().and_then(Ledger::get_choice) else {
        return Ok(Choice::default());
    };
    directory.save_redundant(CHOICE_DOCUMENTS, choice).map(|()| choice.clone())
}

/// Returns the publisher's choice in the data directory at `path`, whose node may be running. It
/// reads the documents from which a start would restore that.
pub fn read_custodian_choice(
    path: &Path,
    passphrase: Option<&str>,
) -> Result<Option<Choice>, Error> {
    match CHOICE_DOCUMENTS.map(|name| DetachedDocument::load(path, name, passphrase)) {
        [Ok(Some(choice)), _] | [_, Ok(Some(choice))] => Ok(Some(choice)),
        [Err(error), _] | [_, Err(error)] => Err(error),
        [Ok(None), Ok(None)] => match DetachedDocument::load::<Ledger>(path, LEDGER, passphrase) {
            Err(Error::Damaged { .. }) => Ok(None),
            result => Ok(result?.as_ref().and_then(Ledger::get_choice).cloned()),
        },
    }
}

/// Fails unless the disk of `store` can spare `needed_bytes`.
fn check_free_space(store: &CopyStore, needed_bytes: u64) -> io::Result<()> {
    match platform::get_free_space(store.path()) {
        Some(free_bytes) if free_bytes < RESERVED_SPACE + needed_bytes => {
            Err(io::ErrorKind::StorageFull.into())
        }
        _ => Ok(()),
    }
}

fn convert_error(error: Error) -> io::Error {
    match error {
        Error::Io { cause, .. } => cause,
        _ => io::Error::other(error),
    }
}
