//! A directory of encrypted copies of other people's files.
//!
//! Each copy is one file under a random name, and there is no index on disk that could disagree
//! with them. The owner of the store keeps its key, so destroying that key destroys every copy.
//!
//! The methods that return an [`io::Result`], and those that read chunks, block on the disk. The
//! others only take a lock that no disk operation holds, and suit the event loop. Any number of
//! threads may read while one writes.

mod copy_file;
mod groups;
mod index;
mod key_table;
mod records;
mod staging;
mod texts;
mod verification;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use vesna_proto::mirror::CopyState;
use vesna_proto::terms::extract_file_terms;
use vesna_proto::{
    ChunkSet, ContentHash, FileInfo, Locator, Matches, ReadError, Resume, Term, tree,
};
use zeroize::Zeroizing;

pub(crate) use self::copy_file::CopyFile;
use self::copy_file::{CopyDirectory, CopyId};
use self::index::{Index, PartialCopy};
use self::key_table::BUCKET_COUNT;
use self::records::CompleteCopy;
pub(crate) use self::staging::StagedCopy;
use self::verification::Verification;
use crate::cipher::Cipher;
use crate::directory::list_content_files;
use crate::error::{IoResultExt, is_damage};
use crate::lru::Lru;
use crate::platform;

/// What is stored with a copy, beside its content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDescription {
    /// What a hit for the copy carries.
    #[serde(flatten)]
    pub file: FileInfo,
    /// Whether the copy is complete, and whether it is offered.
    #[serde(default)]
    pub state: CopyState,
    /// A value that only the owner of the store interprets.
    #[serde(default)]
    pub owner_data: u64,
    /// Among the deposits that offer one content, the description with the lowest rank is used.
    #[serde(default)]
    pub rank: u32,
    /// Whether this partial copy has the intact chunks of a complete one, and may be the only copy.
    #[serde(default)]
    pub is_damaged: bool,
    /// Tells a deposit's directories of one name apart, or 0. Its manifest gives it at each start.
    #[serde(skip)]
    pub directory_tag: u64,
}

impl CopyDescription {
    /// Returns the description of `file` in `state`, with an `owner_data` and a `rank` of 0.
    pub fn new(file: FileInfo, state: CopyState) -> Self {
        Self { file, state, owner_data: 0, rank: 0, is_damaged: false, directory_tag: 0 }
    }

    fn new_partial(hash: ContentHash, size: u64) -> Self {
        Self::new(FileInfo::new_unnamed(hash, size), CopyState::Partial)
    }
}

/// The totals of a [`CopyStore`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyUsage {
    /// The number of complete copies.
    pub copy_count: u64,
    /// The footprint of all copies. A partial one counts as if it were complete.
    pub used_bytes: u64,
    /// The number of complete copies that have a name, or are legacy ones.
    pub file_count: usize,
    /// The content of the complete copies that are not legacy ones, in bytes.
    pub evictable_bytes: u64,
}

/// The copies in one directory, under one key.
pub struct CopyStore {
    directory: Arc<CopyDirectory>,
    index: RwLock<Index>,
    open_files: Mutex<Lru<Arc<CopyFile>>>,
    /// The files that have left `index`, and whose unlink has not succeeded.
    pending_deletions: Mutex<HashMap<CopyId, ContentHash>>,
    /// The copies that are not offered, although their files may say so, since a write has failed.
    pending_hides: Mutex<BTreeSet<ContentHash>>,
    /// The files that are under another key, of a newer version, or [staged](StagedCopy).
    foreign_ids: Mutex<HashSet<CopyId>>,
    is_suspended: AtomicBool,
    external_change_count: AtomicU64,
    verification: Mutex<Verification>,
    /// Whether a copy takes the `owner_data` of a duplicate file, if that is lower.
    pub(crate) keeps_min_owner_data: bool,
    /// Whether the state in a copy's file is ignored, so that only [`Self::set_offer`] offers it.
    pub(crate) ignores_stored_state: bool,
    /// Whether only a copy with a `directory_tag` is in the group of its directory.
    pub(crate) needs_directory_tags: bool,
}

impl CopyStore {
    /// Creates a store that is empty until [`Self::load`].
    pub fn new(path: PathBuf, key: &[u8; 32]) -> Self {
        let cipher = Cipher::from_key(Zeroizing::new(*key));
        Self {
            directory: Arc::new(CopyDirectory { path, cipher }),
            index: RwLock::default(),
            open_files: Mutex::new(Lru::new()),
            pending_deletions: Mutex::default(),
            pending_hides: Mutex::default(),
            foreign_ids: Mutex::default(),
            is_suspended: AtomicBool::new(false),
            external_change_count: AtomicU64::new(0),
            verification: Mutex::default(),
            keeps_min_owner_data: false,
            ignores_stored_state: false,
            needs_directory_tags: false,
        }
    }

    /// Creates the directory, or reads its copies until `is_stopping`. Call it before any write.
    ///
    /// A truncated copy becomes a partial one. It skips the copies that cannot be read for now, that
    /// are under another key, or that a newer version wrote.
    pub fn load(&self, is_stopping: &AtomicBool) -> io::Result<()> {
        platform::create_durable_directory(self.path())?;
        // `load_new_files` tries the unreadable files again.
        let _ = self.load_files(list_copy_ids(self.path())?, is_stopping);
        Ok(())
    }

    /// Returns whether the directory at `path` has the file of any copy.
    pub(crate) fn has_copy_files(path: &Path) -> io::Result<bool> {
        Ok(!list_copy_ids(path)?.is_empty())
    }

    /// Loads the files that were unreadable, or that have appeared with a disk that was absent.
    /// Returns the last I/O error, after which an unknown file remains.
    pub(crate) fn load_new_files(&self) -> io::Result<()> {
        let mut ids = list_copy_ids(self.path())?;
        self.remove_loaded_ids(&mut ids);
        ids.retain(|id| {
            !self.pending_deletions.lock().contains_key(id) && !self.foreign_ids.lock().contains(id)
        });
        if ids.is_empty() {
            return self.load_files(ids, &AtomicBool::new(false));
        }
        let result = self.load_files(ids.clone(), &AtomicBool::new(false));
        let unknown_count = ids.len();
        self.remove_loaded_ids(&mut ids);
        let has_changed = ids.len() < unknown_count;
        self.external_change_count.fetch_add(has_changed.into(), Ordering::Relaxed);
        result
    }

    /// Sorts `ids`, and removes those that are in the index, without a second list of all.
    fn remove_loaded_ids(&self, ids: &mut Vec<CopyId>) {
        ids.sort_unstable();
        ids.dedup();
        let mut is_loaded = vec![false; ids.len()];
        for id in (0..BUCKET_COUNT).flat_map(|bucket| self.index.read().list_ids(bucket)) {
            ids.binary_search(&id).into_iter().for_each(|index| is_loaded[index] = true);
        }
        let mut is_loaded = is_loaded.into_iter();
        ids.retain(|_| is_loaded.next() == Some(false));
    }

    /// Adds the files `ids` to the index, and returns the last I/O error.
    fn load_files(&self, ids: Vec<CopyId>, is_stopping: &AtomicBool) -> io::Result<()> {
        let (mut partials, mut result) = (Vec::new(), Ok(()));
        for id in ids.into_iter().take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
            let is_kept = match CopyFile::load_description(&self.directory, id) {
                Ok(None) => {
                    self.foreign_ids.lock().insert(id);
                    true
                }
                Ok(Some(CopyDescription {
                    file,
                    state: CopyState::Partial,
                    is_damaged,
                    owner_data,
                    ..
                })) => {
                    partials.push((id, file, is_damaged, owner_data));
                    true
                }
                Ok(Some(CopyDescription { file, owner_data, .. }))
                    if self.has_whole_file(&file.hash) =>
                {
                    self.merge_owner_data(&file.hash, owner_data);
                    self.pending_deletions.lock().insert(id, file.hash);
                    true
                }
                Ok(Some(mut description)) => {
                    if self.ignores_stored_state
                        || self.pending_hides.lock().contains(&description.file.hash)
                    {
                        description.state = CopyState::Hidden;
                    }
                    self.remove_from_index(&description.file.hash);
                    self.insert_complete(id, description);
                    true
                }
                // The file ends before its first chunk.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
                Err(error) if error.kind() == io::ErrorKind::NotFound => true,
                Err(error) => {
                    result = Err(error);
                    true
                }
            };
            if !is_kept {
                let _ = fs::remove_file(self.directory.get_path(id));
            }
        }
        // These are read in full, so the complete copies do not wait for them.
        for (id, FileInfo { hash, size, .. }, is_damaged, owner_data) in partials {
            if self.has_whole_file(&hash) || (!is_damaged && self.get_description(&hash).is_some())
            {
                self.pending_deletions.lock().insert(id, hash);
            } else if let Ok(file) = CopyFile::open(&self.directory, id, size) {
                let resume = Resume { size, verified: file.find_chunks(is_stopping) };
                self.remove_from_index(&hash);
                let partial = PartialCopy { id: Some(id), resume, is_damaged, owner_data };
                self.index.write().insert_partial(hash, partial);
            }
        }
        let _ = self.unlink_pending(|_, _| true);
        result
    }

    /// Applies `keeps_min_owner_data` to the copy of `hash`, whose duplicate has `owner_data`.
    fn merge_owner_data(&self, hash: &ContentHash, owner_data: u64) {
        if let Some(copy) = self.get_description(hash).filter(|_| self.keeps_min_owner_data)
            && owner_data < copy.owner_data
            && self.commit_copies(&[CopyDescription { owner_data, ..copy }]).is_ok()
        {
            self.external_change_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Returns the path of the directory.
    pub fn path(&self) -> &Path {
        &self.directory.path
    }

    /// Returns the number and the footprint of the copies.
    pub fn get_usage(&self) -> CopyUsage {
        self.index.read().get_usage()
    }

    /// Returns how often a shard or an index node was hidden, replaced or removed since the start.
    pub(crate) fn get_lost_shard_count(&self) -> u64 {
        self.index.read().lost_shard_count
    }

    /// Returns the footprint of the copies, without the chunks that have yet to arrive.
    pub(crate) fn sum_written_bytes(&self) -> u64 {
        self.index.read().sum_written_bytes()
    }

    /// Returns the description of the copy of `hash`. That of a partial copy has no name.
    pub fn get_description(&self, hash: &ContentHash) -> Option<CopyDescription> {
        self.index.read().get_description(hash)
    }

    /// Returns the descriptions of all copies, partial ones included.
    pub fn list_copies(&self) -> Vec<CopyDescription> {
        self.iter_copies().collect()
    }

    /// Does the same, and holds the lock for one description at a time.
    pub(crate) fn iter_copies(&self) -> impl Iterator<Item = CopyDescription> {
        let hashes = (0..BUCKET_COUNT).flat_map(|bucket| self.index.read().list_hashes(bucket));
        hashes.filter_map(|hash| self.get_description(&hash))
    }

    /// Returns the hashes of the partial copies that were never complete.
    pub fn list_partial_hashes(&self) -> Vec<ContentHash> {
        self.index.read().list_partial_hashes()
    }

    /// Returns the number of stored chunks of the partial copy of `hash`, or 0 if there is none.
    pub fn count_partial_chunks(&self, hash: &ContentHash) -> u32 {
        self.index.read().get_partial(hash).map_or(0, |partial| partial.resume.verified.len())
    }

    /// Starts or resumes a copy of `size` bytes, and returns its stored chunks, or `None` if it is
    /// complete. The chunks of a partial copy of another size are discarded.
    pub fn start_copy(&self, hash: ContentHash, size: u64) -> Option<Resume> {
        let mut index = self.index.write();
        if index.get_complete(&hash.to_locator()).is_some() {
            return None;
        }
        let id = match index.get_partial(&hash) {
            Some(partial) if partial.resume.size == size => return Some(partial.resume.clone()),
            partial => partial.and_then(|partial| partial.id),
        };
        let resume = Resume { size, verified: ChunkSet::new(tree::count_chunks(size)) };
        index.insert_partial(
            hash,
            PartialCopy { id, resume: resume.clone(), is_damaged: false, owner_data: 0 },
        );
        Some(resume)
    }

    /// Stores a verified encoded chunk of the copy that was started with `hash` and `size`.
    ///
    /// Some file systems fill the gap before a chunk with zeros, so write them roughly in order.
    pub fn write_chunk(
        &self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        let (id, is_empty) = self.update_partial(hash, size, |partial| {
            (partial.id, partial.resume.verified.is_empty())
        })?;
        let id = id.map_or_else(CopyId::generate, Ok)?;
        if is_empty {
            self.update_partial(hash, size, |partial| partial.id = Some(id))?;
            self.open_files.lock().remove(hash);
            CopyFile::create(&self.directory, id, &CopyDescription::new_partial(*hash, size))?;
        }
        let result = self.open_file(hash, id, size)?.write_chunk(index, encoded_chunk);
        // The file may have been opened while its disk was read-only.
        result.inspect_err(|_| self.open_files.lock().remove(hash))?;
        self.update_partial(hash, size, |partial| _ = partial.resume.verified.insert(index))
    }

    /// Stores all of `content` as a partial copy, unless it has a complete one, and returns its hash.
    pub fn write_content(&self, content: &[u8]) -> io::Result<ContentHash> {
        let tree = tree::Tree::build(content);
        self.write_all_chunks(tree.hash(), tree.size(), |index, output| {
            tree.append_chunk(content, index, output);
            Ok(())
        })?;
        Ok(tree.hash())
    }

    /// Stores all chunks of the copy of `hash` in `source` as a partial copy, unless it has a complete one.
    pub(crate) fn import_copy(&self, source: &Self, hash: ContentHash) -> io::Result<()> {
        self.write_all_chunks(hash, source.open_copy(&hash)?.size(), |index, output| {
            let result = source.read_copy(&hash, |file| file.read_chunk(index, output));
            result.map_err(|_| io::ErrorKind::InvalidData.into())
        })
    }

    /// Completes partial copies that have all of their chunks, and replaces the descriptions of
    /// complete ones. Returns when that would survive a power loss.
    ///
    /// A copy whose file is gone or truncated is no longer complete, and fails the call after the others.
    /// A copy that is to be hidden is no longer offered even if its write fails.
    pub fn commit_copies(&self, descriptions: &[CopyDescription]) -> io::Result<()> {
        let mut result = Ok(());
        for description @ CopyDescription { file, state, .. } in descriptions {
            debug_assert_ne!(*state, CopyState::Partial);
            let id = self.index.read().find_fully_written(&file.hash, file.size);
            let id = id.ok_or(io::ErrorKind::InvalidInput)?;
            if !state.is_offered() {
                self.index.write().hide(&file.hash);
                self.pending_hides.lock().insert(file.hash);
            }
            // A cached handle would still accept writes to a file that has been unlinked.
            match self.open_whole_file(id, file.size) {
                Err(error) if is_damage(&error) => {
                    self.recover_copy(&file.hash, id);
                    result = Err(error);
                }
                copy => {
                    copy?.replace_description(description)?;
                    self.insert_complete(id, description.clone());
                    self.pending_hides.lock().remove(&file.hash);
                }
            }
        }
        platform::sync_directory(self.path()).and(result)
    }

    /// Offers the complete copy of `hash` as `file`, or stops offering it. It changes only memory.
    pub(crate) fn set_offer(&self, hash: &ContentHash, offer: Option<(&FileInfo, u64)>) {
        let Some((file, directory_tag)) = offer else { return self.index.write().hide(hash) };
        let terms = extract_file_terms(file);
        let mut index = self.index.write();
        let copy = index.find_complete_file(hash).zip(index.get_description(hash));
        if let Some(((id, size), old)) = copy {
            let file = FileInfo { hash: *hash, size, ..file.clone() };
            let description =
                CopyDescription { file, state: CopyState::Offered, directory_tag, ..old };
            index.insert_complete(id, &description, terms);
        }
    }

    /// Deletes the complete or partial copy of `hash`, if there is one. After an error it is no
    /// longer offered, and every call for `hash` fails until its file is unlinked.
    pub fn delete_copy(&self, hash: &ContentHash) -> io::Result<()> {
        self.remove_from_index(hash);
        self.pending_hides.lock().remove(hash);
        self.unlink_pending(|_, other_hash| other_hash == hash)
    }

    /// Sets whether no copy is offered, whatever its state.
    pub(crate) fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.store(is_suspended, Ordering::SeqCst);
    }

    /// Fails unless the directory exists or can be created, and takes a new file of one block.
    pub(crate) fn probe_writes(&self) -> io::Result<()> {
        platform::create_durable_directory(self.path())?;
        tempfile::tempfile_in(self.path())?.write_all(&[0; 4096])
    }

    /// Returns the copies that were hidden or deleted, and that the next [`Self::load`] may offer.
    pub(crate) fn list_unwritten_retractions(&self) -> BTreeSet<ContentHash> {
        let mut hashes = BTreeSet::from_iter(self.pending_deletions.lock().values().copied());
        // The other files are duplicates.
        hashes.retain(|hash| self.get_description(hash).is_none());
        hashes.extend(self.pending_hides.lock().iter());
        hashes
    }

    /// Makes [`Self::load`] hide the copies of `hashes`, from [`Self::list_unwritten_retractions`].
    pub(crate) fn set_pending_hides(&mut self, hashes: BTreeSet<ContentHash>) {
        *self.pending_hides.get_mut() = hashes;
    }

    /// Repeats the failed writes that hide a copy.
    pub(crate) fn write_pending_hides(&self) -> io::Result<()> {
        let hashes = self.pending_hides.lock().clone();
        let copies = hashes.iter().filter_map(|hash| self.get_description(hash));
        let copies = Vec::from_iter(copies.filter(|copy| copy.state == CopyState::Hidden));
        if copies.is_empty() { Ok(()) } else { self.commit_copies(&copies) }
    }

    /// Deletes the copies of `hashes`, and returns when no later [`Self::load`] could find one.
    /// After an error, none of them is offered.
    pub fn delete_copies(&self, hashes: &[ContentHash]) -> io::Result<()> {
        // A file that is not in the index may hold any content.
        let load_result = self.load_new_files();
        hashes.iter().for_each(|hash| _ = self.remove_from_index(hash));
        self.flush_deletions().and(load_result)
    }

    /// Repeats the unlinks that have failed, and returns when all would survive a power loss.
    pub fn flush_deletions(&self) -> io::Result<()> {
        self.unlink_pending(|_, _| true)?;
        platform::sync_directory(self.path())
    }

    /// Deletes every copy in the directory at `path` durably, and the directory unless it has
    /// other files.
    pub fn delete_directory(path: &Path) -> io::Result<()> {
        if fs::read_dir(path).allow_missing()?.is_some() {
            list_content_files(path).try_for_each(fs::remove_file)?;
            platform::sync_directory(path)?;
            let _ = fs::remove_dir(path);
        }
        Ok(())
    }

    /// Returns the number of times that a copy was found damaged, or has appeared in the directory,
    /// since [`Self::load`].
    pub fn get_external_change_count(&self) -> u64 {
        self.external_change_count.load(Ordering::Relaxed)
    }

    /// Returns up to `limit` offered copies that have all of `terms`. `seed` selects among more.
    pub fn find_by_terms(&self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        if self.is_suspended.load(Ordering::SeqCst) {
            return Matches::default();
        }
        let index = self.index.read();
        let mut matches = index.find_by_terms(terms, seed);
        let files = matches.by_ref().take(limit).map(CompleteCopy::to_file_info).collect();
        Matches { files, is_truncated: matches.next().is_some() }
    }

    /// Returns the offered copy whose hash has `locator`.
    pub fn find_by_locator(&self, locator: &Locator) -> Option<FileInfo> {
        if self.is_suspended.load(Ordering::SeqCst) {
            return None;
        }
        self.index.read().find_offered(locator).map(CompleteCopy::to_file_info)
    }

    /// Appends the encoded chunk `index` of the offered copy of `hash`. Salvages a damaged copy.
    pub fn read_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        if self.is_suspended.load(Ordering::SeqCst) || !self.index.read().is_offered(hash) {
            return Err(ReadError::Unavailable);
        }
        self.read_copy(hash, |file| file.read_chunk(index, output))
    }

    /// Returns the content of the complete copy of `hash`, offered or not. Salvages a damaged copy.
    pub fn read_content(&self, hash: &ContentHash) -> Result<Vec<u8>, ReadError> {
        self.read_copy(hash, CopyFile::read_content)
    }

    /// Opens the complete copy of `hash`.
    pub(crate) fn open_copy(&self, hash: &ContentHash) -> io::Result<Arc<CopyFile>> {
        let found = self.index.read().find_complete_file(hash);
        let (id, size) = found.ok_or(io::ErrorKind::InvalidInput)?;
        self.open_file(hash, id, size)
    }

    /// Stores the chunks from `append_chunk` as a partial copy, unless `hash` has a complete one.
    fn write_all_chunks(
        &self,
        hash: ContentHash,
        size: u64,
        append_chunk: impl Fn(u32, &mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.start_copy(hash, size).is_some() {
            for index in 0..tree::count_chunks(size) {
                let mut encoded_chunk = Vec::new();
                append_chunk(index, &mut encoded_chunk)?;
                self.write_chunk(&hash, size, index, &encoded_chunk)?;
            }
        }
        Ok(())
    }

    /// Calls `read` with the complete copy of `hash`. Salvages a damaged copy.
    pub(crate) fn read_copy<T>(
        &self,
        hash: &ContentHash,
        read: impl FnOnce(&CopyFile) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        let (id, size) =
            self.index.read().find_complete_file(hash).ok_or(ReadError::Unavailable)?;
        self.open_file(hash, id, size).and_then(|file| read(&file)).map_err(|error| {
            if !is_damage(&error) {
                return ReadError::Unavailable;
            }
            self.recover_copy(hash, id);
            ReadError::Corrupt
        })
    }

    /// Turns the copy of `hash` in the file `id`, a read of which has failed, into a partial copy
    /// with its intact chunks, or removes it from the index if the file is gone. It unlinks nothing.
    fn recover_copy(&self, hash: &ContentHash, id: CopyId) {
        let Some(description) = self.get_description(hash) else { return };
        let size = description.file.size;
        let file = match CopyFile::open(&self.directory, id, size) {
            Err(error) if !is_damage(&error) => return,
            file => file.ok(),
        };
        let verified = file.as_ref().map(|file| file.find_chunks(&AtomicBool::new(false)));
        self.open_files.lock().remove(hash);
        let mut index = self.index.write();
        // The fault was transient, or another thread has changed the copy.
        if verified.as_ref().is_some_and(|chunks| chunks.count_absent() == 0)
            || index.find_fully_written(hash, size) != Some(id)
        {
            return;
        }
        let is_damaged = description.state != CopyState::Partial || description.is_damaged;
        index.remove(hash);
        if let Some(verified) = verified {
            let (resume, owner_data) = (Resume { size, verified }, description.owner_data);
            index.insert_partial(
                *hash,
                PartialCopy { id: Some(id), resume, is_damaged, owner_data },
            );
        }
        drop(index);
        // Every load detects a truncation. After a failed write, the next start verifies the copy.
        if let Some(file) = file.filter(|file| file.check_len().is_ok()) {
            let state = CopyState::Partial;
            let _ = file.replace_description(&CopyDescription { state, is_damaged, ..description });
        }
        self.external_change_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Stops offering the copy of `hash`, and moves its file to `pending_deletions`.
    fn remove_from_index(&self, hash: &ContentHash) -> Option<CopyId> {
        let id = self.index.write().remove(hash)?;
        // An open file keeps its space.
        self.open_files.lock().remove(hash);
        self.pending_deletions.lock().insert(id, *hash);
        Some(id)
    }

    fn unlink_pending(&self, is_selected: impl Fn(CopyId, &ContentHash) -> bool) -> io::Result<()> {
        let mut selected = self.pending_deletions.lock().clone();
        selected.retain(|&id, hash| is_selected(id, hash));
        selected.into_keys().try_for_each(|id| {
            fs::remove_file(self.directory.get_path(id)).allow_missing()?;
            self.pending_deletions.lock().remove(&id);
            Ok(())
        })
    }

    /// Returns whether `hash` has a complete copy whose file is not known to be gone or truncated.
    fn has_whole_file(&self, hash: &ContentHash) -> bool {
        let found = self.index.read().find_complete_file(hash);
        found.is_some_and(|(id, size)| {
            !self.open_whole_file(id, size).is_err_and(|error| is_damage(&error))
        })
    }

    /// Opens the file `id` by its path, and fails if it is gone or truncated.
    fn open_whole_file(&self, id: CopyId, size: u64) -> io::Result<CopyFile> {
        let file = CopyFile::open(&self.directory, id, size)?;
        file.check_len().map(|()| file)
    }

    fn open_file(&self, hash: &ContentHash, id: CopyId, size: u64) -> io::Result<Arc<CopyFile>> {
        let mut open_files = self.open_files.lock();
        let open = || CopyFile::open(&self.directory, id, size).map(Arc::new);
        // A reader may have cached the file of an earlier copy while that was being deleted.
        if open_files.get_or_open(hash, open)?.id() != id {
            open_files.remove(hash);
        }
        open_files.get_or_open(hash, open).cloned()
    }

    fn update_partial<T>(
        &self,
        hash: &ContentHash,
        size: u64,
        update: impl FnOnce(&mut PartialCopy) -> T,
    ) -> io::Result<T> {
        let mut index = self.index.write();
        let partial = index.get_partial_mut(hash).filter(|partial| partial.resume.size == size);
        partial.map(update).ok_or(io::ErrorKind::InvalidInput.into())
    }

    fn insert_complete(&self, id: CopyId, description: CopyDescription) {
        let terms = extract_file_terms(&description.file);
        self.index.write().insert_complete(id, &description, terms);
    }
}

/// Returns the names of the copies in the directory at `path`, or none if it does not exist.
fn list_copy_ids(path: &Path) -> io::Result<Vec<CopyId>> {
    // `list_content_files` takes an unreadable directory for an empty one.
    fs::read_dir(path).allow_missing()?;
    Ok(list_content_files(path).filter_map(|path| CopyId::from_path(&path)).collect())
}
