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
mod loading;
mod reading;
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
use vesna_proto::{ChunkSet, ContentHash, FileInfo, Locator, Matches, Resume, Term, tree};
use zeroize::Zeroizing;

pub(crate) use self::copy_file::CopyFile;
use self::copy_file::{CopyDirectory, CopyId};
use self::index::{Index, PartialCopy};
use self::key_table::BUCKET_COUNT;
use self::records::CompleteCopy;
pub(crate) use self::staging::StagedCopy;
use self::verification::Verification;
use crate::cipher::Cipher;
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
        self.offer_copy(hash, file, directory_tag, extract_file_terms(file));
    }

    /// Like [`Self::set_offer`], but only a locator finds the copy.
    pub(crate) fn offer_without_terms(&self, file: &FileInfo, directory_tag: u64) {
        self.offer_copy(&file.hash, file, directory_tag, Vec::new());
    }

    fn offer_copy(
        &self,
        hash: &ContentHash,
        file: &FileInfo,
        directory_tag: u64,
        terms: Vec<Term>,
    ) {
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
    /// other files. Only a name that a store generates makes a file a copy.
    pub fn delete_directory(path: &Path) -> io::Result<()> {
        if fs::read_dir(path).allow_missing()?.is_some() {
            for id in loading::list_copy_ids(path)? {
                fs::remove_file(path.join(id.to_file_name()))?;
            }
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
