//! A custodian's copies: one [`CopyStore`] for each deposit, in a directory named after its ID.
//!
//! Nothing in a copy makes it served, so any old or other disk is harmless. A deposit whose directory is
//! absent is off. Only its acceptance creates that directory.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use vesna_deposit::{
    Account, CustodianStorage, DepositId, HeldRow, IncomingFile, OpenCopy, RowKey,
};
use vesna_proto::mirror::CopyState;
use vesna_proto::{CHUNK_LEN, ChunkSet, ContentHash, FileInfo};

use super::tables::{ACCOUNTS, COPY_KEYS, CopyKey, HELD_ROWS};
use super::{DepositStore, convert_error};
use crate::cipher::generate_bytes;
use crate::directory::DEPOSIT_DIRECTORY;
use crate::{Changeset, CopyDescription, CopyStore, DataDirectory, platform};

/// The bytes that deposits leave free for the user. A mirror leaves more, and so stops first.
const RESERVED_SPACE: u64 = 256 << 20;

/// The high bits of a copy's `owner_data` whose low bits are a generation. Releases before 0.3.0
/// stored a serial there, which is small or the maximum.
const GENERATION_PREFIX: u64 = 0x6869 << 48;
const GENERATION_MASK: u64 = (1 << 48) - 1;

/// What each open deposit's directory was when its copies were last listed.
pub(super) type DirectoryVersions = BTreeMap<DepositId, DirectoryVersion>;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct DirectoryVersion {
    device_and_inode: (u64, u64),
    external_change_count: u64,
}

/// Returns the directory with the copies of the deposit `id`.
pub fn get_deposit_path(directory: &DataDirectory, id: DepositId) -> PathBuf {
    directory.path().join(DEPOSIT_DIRECTORY).join(id.to_string())
}

impl DepositStore {
    /// Creates the directory of the deposit `id`, unless it exists. Its depositor then fills it.
    pub fn create_deposit_directory(&self, id: DepositId) -> io::Result<()> {
        platform::create_durable_directory(&get_deposit_path(&self.directory, id))
    }

    /// Returns the key of the copies of `id`. A new deposit gets one, and its directory.
    fn load_copy_key(&self, id: DepositId) -> io::Result<CopyKey> {
        if let Some(key) = self.directory.get_row(COPY_KEYS, &id).map_err(convert_error)? {
            return Ok(key);
        }
        self.create_deposit_directory(id)?;
        let key = CopyKey(generate_bytes()?);
        let mut changes = Changeset::default();
        changes.put(COPY_KEYS, &id, &key);
        self.commit(changes)?;
        Ok(key)
    }

    fn find_store(&self, id: DepositId) -> io::Result<Arc<CopyStore>> {
        self.sources.deposits.0.read().get(&id).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    /// Like [`Self::find_store`], but fails if another disk, or none, is at its path by now.
    fn find_mounted_store(&self, id: DepositId) -> io::Result<Arc<CopyStore>> {
        let store = self.find_store(id)?;
        let expected = self.directory_versions.get(&id).map(|version| version.device_and_inode);
        if Some(read_device_and_inode(store.path())?) != expected {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(store)
    }

    fn close_copies(&mut self, id: DepositId) {
        self.sources.deposits.0.write().remove(&id);
        self.directory_versions.remove(&id);
        self.served_editions.remove(&id);
    }

    fn load_copies(&mut self, id: DepositId) -> io::Result<Arc<CopyStore>> {
        self.close_copies(id);
        let key = self.load_copy_key(id)?;
        let path = get_deposit_path(&self.directory, id);
        let device_and_inode = read_device_and_inode(&path)?;
        let mut store = CopyStore::new(path, &key.0);
        store.ignores_stored_state = true;
        store.needs_directory_tags = true;
        store.load(&AtomicBool::new(false))?;
        let store = Arc::new(store);
        self.sources.deposits.0.write().insert(id, store.clone());
        self.directory_versions
            .insert(id, DirectoryVersion { device_and_inode, external_change_count: 0 });
        Ok(store)
    }
}

impl CustodianStorage for DepositStore {
    fn has_copy_files(&self, id: DepositId) -> bool {
        CopyStore::has_copy_files(&get_deposit_path(&self.directory, id)).unwrap_or(false)
    }

    fn save_account(
        &mut self,
        id: DepositId,
        account: &Account,
        rows: &[(RowKey, Option<&HeldRow>)],
    ) -> io::Result<()> {
        let copy_key = self.load_copy_key(id)?;
        let old_account = self.directory.get_row(ACCOUNTS, &id).ok().flatten();
        let mut changes = Changeset::default();
        changes.put(ACCOUNTS, &id, account);
        for &(key, row) in rows {
            match row {
                Some(row) => changes.put(HELD_ROWS, &(id, key), &copy_key.seal_row(row)?),
                None => changes.delete(HELD_ROWS, &(id, key)),
            }
        }
        let result = self.commit(changes);
        if result.is_ok() {
            self.sources.unsaved_ids.write().remove(&id);
            if old_account
                .is_none_or(|old| old.needs_consent() || old.quota_bytes() != account.quota_bytes())
            {
                super::recovery::update_document(&self.directory);
            }
        } else {
            self.sources.unsaved_ids.write().insert(id);
        }
        result
    }

    fn open_copies(&mut self, id: DepositId) -> io::Result<Vec<OpenCopy>> {
        let store = self.find_mounted_store(id).or_else(|_| self.load_copies(id))?;
        if let Some(version) = self.directory_versions.get_mut(&id) {
            version.external_change_count = store.get_external_change_count();
        }
        self.served_editions.remove(&id);
        let mut files = Vec::new();
        for copy in store.list_copies() {
            if copy.state != CopyState::Partial {
                store.set_offer(&copy.file.hash, None);
                let is_marked = copy.owner_data & !GENERATION_MASK == GENERATION_PREFIX;
                let hidden_generation =
                    if is_marked { copy.owner_data & GENERATION_MASK } else { 0 };
                files.push(OpenCopy { file: copy.file, hidden_generation });
            }
        }
        Ok(files)
    }

    fn mark_copies(
        &mut self,
        id: DepositId,
        hashes: &[ContentHash],
        generation: u64,
    ) -> io::Result<()> {
        let store = self.find_mounted_store(id)?;
        let copies = hashes.iter().filter_map(|hash| store.get_description(hash));
        let copies = copies.filter(|copy| copy.state != CopyState::Partial);
        let owner_data = GENERATION_PREFIX | generation.min(GENERATION_MASK);
        let mark_copy = |copy| CopyDescription { state: CopyState::Hidden, owner_data, ..copy };
        store.commit_copies(&Vec::from_iter(copies.map(mark_copy)))
    }

    fn list_partial_copies(&self, id: DepositId) -> Vec<(ContentHash, u64)> {
        let Ok(store) = self.find_store(id) else { return Vec::new() };
        let hashes = store.list_partial_hashes().into_iter();
        hashes.filter_map(|hash| Some((hash, store.get_description(&hash)?.file.size))).collect()
    }

    fn delete_partial_copy(&mut self, id: DepositId, hash: &ContentHash) -> io::Result<()> {
        let store = self.find_mounted_store(id)?;
        match store.get_description(hash) {
            Some(copy) if copy.state == CopyState::Partial && !copy.is_damaged => {
                store.delete_copy(hash)
            }
            _ => Ok(()),
        }
    }

    fn check_copies(&mut self, id: DepositId) -> bool {
        let Ok(store) = self.find_mounted_store(id) else { return true };
        store.verify_next_copies();
        let known_count =
            self.directory_versions.get(&id).map(|version| version.external_change_count);
        known_count != Some(store.get_external_change_count())
    }

    fn serve_file(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        description: Option<(&FileInfo, u64)>,
    ) {
        if let Ok(store) = self.find_store(id) {
            self.served_editions.entry(id).or_default().set_offer(&store, hash, description);
        }
    }

    fn start_files(&mut self, id: DepositId, files: &[IncomingFile]) -> io::Result<Vec<ChunkSet>> {
        let store = self.find_mounted_store(id)?;
        let mut stored_chunks = Vec::new();
        let mut needed_bytes = 0;
        for file @ &IncomingFile { hash, size, .. } in files {
            let stored_bytes = u64::from(store.count_partial_chunks(&hash)) * CHUNK_LEN as u64;
            needed_bytes += CopyState::Hidden.compute_footprint(size).saturating_sub(stored_bytes);
            if let Err(error) = check_free_space(&store, file, needed_bytes) {
                if stored_chunks.is_empty() {
                    return Err(error);
                }
                break;
            }
            let resume = store.start_copy(hash, size).ok_or(io::ErrorKind::AlreadyExists)?;
            stored_chunks.push(resume.verified);
        }
        Ok(stored_chunks)
    }

    fn write_file_chunk(
        &mut self,
        id: DepositId,
        file: &IncomingFile,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        let store = self.find_store(id)?;
        check_free_space(&store, file, 0)?;
        store.write_chunk(&file.hash, file.size, index, encoded_chunk)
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

    fn commit_files(&mut self, id: DepositId, files: &[FileInfo]) -> io::Result<()> {
        let describe_copy = |file: &FileInfo| CopyDescription {
            rank: self.sources.deposits.compute_rank(&file.hash),
            ..CopyDescription::new(file.clone(), CopyState::Hidden)
        };
        let descriptions: Vec<_> = files.iter().map(describe_copy).collect();
        self.find_mounted_store(id)?.commit_copies(&descriptions)
    }

    fn delete_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        let store = self.find_mounted_store(id)?;
        for hash in hashes {
            // `flush_deletions` repeats a failed unlink, and reports it.
            let _ = store.delete_copy(hash);
        }
        store.flush_deletions()
    }

    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()> {
        self.close_copies(id);
        CopyStore::delete_directory(&get_deposit_path(&self.directory, id))?;
        // This fails while it has another deposit, or is a mount point.
        let _ = fs::remove_dir(self.directory.path().join(DEPOSIT_DIRECTORY));

        let mut changes = Changeset::default();
        changes.delete(ACCOUNTS, &id);
        // Without it, the copies on an absent disk cannot be read either.
        changes.delete(COPY_KEYS, &id);
        let delete_row = |key: (DepositId, RowKey), _| {
            if key.0 == id {
                changes.delete(HELD_ROWS, &key);
            }
        };
        self.directory.visit_rows(HELD_ROWS, delete_row).map_err(convert_error)?;
        // The document goes first, since a start takes every key from it that the database lacks.
        super::recovery::delete_key(&self.directory, id).map_err(convert_error)?;
        self.commit(changes)
    }
}

fn read_device_and_inode(path: &Path) -> io::Result<(u64, u64)> {
    Ok(platform::get_device_and_inode(&fs::metadata(path)?))
}

/// Fails unless the disk of `store` can spare `needed_bytes` for `file`.
fn check_free_space(store: &CopyStore, file: &IncomingFile, needed_bytes: u64) -> io::Result<()> {
    let reserved_bytes = if file.may_use_reserve { 0 } else { RESERVED_SPACE };
    match platform::get_free_space(store.path()) {
        Some(free_bytes) if free_bytes < reserved_bytes.saturating_add(needed_bytes) => {
            Err(io::ErrorKind::StorageFull.into())
        }
        _ => Ok(()),
    }
}
