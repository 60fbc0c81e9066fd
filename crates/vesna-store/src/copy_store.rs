//! A directory of encrypted copies of other people's files.
//!
//! Each copy is one file under a random name, and there is no index on disk that could disagree
//! with them. The owner of the store keeps its key, so destroying that key destroys every copy.
//!
//! The methods that return an [`io::Result`], and those that read chunks, block on the disk. The
//! others only take a lock that no disk operation holds, and suit the event loop. Any number of
//! threads may read while one writes.

mod copy_file;
mod index;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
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
use crate::directory::{Cipher, list_content_files};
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
}

impl CopyDescription {
    /// Returns the description of `file` in `state`, with an `owner_data` of 0.
    pub fn new(file: FileInfo, state: CopyState) -> Self {
        Self { file, state, owner_data: 0 }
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
}

/// The copies in one directory, under one key.
pub struct CopyStore {
    directory: Arc<CopyDirectory>,
    index: Mutex<Index>,
    open_files: Mutex<Lru<Arc<CopyFile>>>,
}

impl CopyStore {
    /// Creates a store that is empty until [`Self::load`].
    pub fn new(path: PathBuf, key: &[u8; 32]) -> Self {
        let cipher = Cipher::from_key(Zeroizing::new(*key));
        Self {
            directory: Arc::new(CopyDirectory { path, cipher }),
            index: Mutex::default(),
            open_files: Mutex::new(Lru::new()),
        }
    }

    /// Creates the directory, or reads its copies until `is_stopping`. Call it before any write.
    ///
    /// It deletes the copies that are damaged or under another key, and skips those that cannot be
    /// read for now or that a newer version wrote.
    pub fn load(&self, is_stopping: &AtomicBool) -> io::Result<()> {
        platform::create_durable_directory(self.path())?;
        let mut partials = Vec::new();
        let paths = list_content_files(self.path());
        for path in paths.take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
            let Some(id) = CopyId::from_path(&path) else { continue };
            let is_kept = match CopyFile::load_description(&self.directory, id) {
                Ok(CopyDescription { file, state: CopyState::Partial, .. }) => {
                    partials.push((id, file));
                    true
                }
                Ok(description) if self.get_description(&description.file.hash).is_some() => false,
                Ok(description) => {
                    self.insert_complete(id, description);
                    true
                }
                Err(error) => !is_damage(&error),
            };
            if !is_kept {
                let _ = fs::remove_file(path);
            }
        }
        // These are read in full, so the complete copies do not wait for them.
        for (id, FileInfo { hash, size, .. }) in partials {
            if self.get_description(&hash).is_some() {
                let _ = fs::remove_file(self.directory.get_path(id));
            } else if let Ok(file) = CopyFile::open(&self.directory, id, size) {
                let resume = Resume { size, verified: file.find_chunks(is_stopping) };
                self.index.lock().insert_partial(hash, PartialCopy { id: Some(id), resume });
            }
        }
        Ok(())
    }

    /// Returns the path of the directory.
    pub fn path(&self) -> &Path {
        &self.directory.path
    }

    /// Returns the number and the footprint of the copies.
    pub fn get_usage(&self) -> CopyUsage {
        self.index.lock().get_usage()
    }

    /// Returns the footprint of the copies, without the chunks that have yet to arrive.
    pub(crate) fn sum_written_bytes(&self) -> u64 {
        self.index.lock().sum_written_bytes()
    }

    /// Returns the description of the copy of `hash`. That of a partial copy has no name.
    pub fn get_description(&self, hash: &ContentHash) -> Option<CopyDescription> {
        self.index.lock().get_description(hash)
    }

    /// Returns the descriptions of all copies, partial ones included.
    pub fn list_copies(&self) -> Vec<CopyDescription> {
        self.index.lock().list_descriptions()
    }

    /// Returns the hashes of the partial copies.
    pub fn list_partial_hashes(&self) -> Vec<ContentHash> {
        self.index.lock().list_partial_hashes()
    }

    /// Returns the number of stored chunks of the partial copy of `hash`, or 0 if there is none.
    pub fn count_partial_chunks(&self, hash: &ContentHash) -> u32 {
        self.index.lock().get_partial(hash).map_or(0, |partial| partial.resume.verified.len())
    }

    /// Starts or resumes a copy of `size` bytes, and returns its stored chunks, or `None` if it is
    /// complete. The chunks of a partial copy of another size are discarded.
    pub fn start_copy(&self, hash: ContentHash, size: u64) -> Option<Resume> {
        let mut index = self.index.lock();
        if index.get_complete(&hash.to_locator()).is_some() {
            return None;
        }
        let id = match index.get_partial(&hash) {
            Some(partial) if partial.resume.size == size => return Some(partial.resume.clone()),
            partial => partial.and_then(|partial| partial.id),
        };
        let resume = Resume { size, verified: ChunkSet::new(tree::count_chunks(size)) };
        index.insert_partial(hash, PartialCopy { id, resume: resume.clone() });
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
        self.open_file(hash, id, size)?.write_chunk(index, encoded_chunk)?;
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
        let file = source.open_copy(&hash)?;
        self.write_all_chunks(hash, file.size(), |index, output| file.read_chunk(index, output))
    }

    /// Completes partial copies that have all of their chunks, and replaces the descriptions of
    /// complete ones. Returns when that would survive a power loss.
    pub fn commit_copies(&self, descriptions: &[CopyDescription]) -> io::Result<()> {
        for description @ CopyDescription { file, state, .. } in descriptions {
            debug_assert_ne!(*state, CopyState::Partial);
            let id = self.index.lock().find_fully_written(&file.hash, file.size);
            let id = id.ok_or(io::ErrorKind::InvalidInput)?;
            self.open_file(&file.hash, id, file.size)?.replace_description(description)?;
            self.insert_complete(id, description.clone());
        }
        platform::sync_directory(self.path())
    }

    /// Deletes the complete or partial copy of `hash`, if there is one.
    pub fn delete_copy(&self, hash: &ContentHash) -> io::Result<()> {
        let Some(id) = self.index.lock().remove(hash) else { return Ok(()) };
        // An open file keeps its space.
        self.open_files.lock().remove(hash);
        fs::remove_file(self.directory.get_path(id)).allow_missing().map(drop)
    }

    /// Deletes every copy in the directory at `path`, and the directory unless it has other files.
    pub fn delete_directory(path: &Path) -> io::Result<()> {
        list_content_files(path).try_for_each(fs::remove_file)?;
        let _ = fs::remove_dir(path);
        Ok(())
    }

    /// Returns up to `limit` offered copies that have all of `terms`. `seed` selects among more.
    pub fn find_by_terms(&self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let index = self.index.lock();
        let mut matches = index.find_by_terms(terms, seed);
        let files = matches.by_ref().take(limit).cloned().collect();
        Matches { files, is_truncated: matches.next().is_some() }
    }

    /// Returns the offered copy whose hash has `locator`.
    pub fn find_by_locator(&self, locator: &Locator) -> Option<FileInfo> {
        self.index.lock().get_complete(locator)?.get_offered_file().cloned()
    }

    /// Appends the encoded chunk `index` of the offered copy of `hash`. Deletes a damaged copy.
    pub fn read_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        if !self.index.lock().is_offered(hash) {
            return Err(ReadError::Unavailable);
        }
        self.read_copy(hash, |file| file.read_chunk(index, output))
    }

    /// Returns the content of the complete copy of `hash`, offered or not. Deletes a damaged copy.
    pub fn read_content(&self, hash: &ContentHash) -> Result<Vec<u8>, ReadError> {
        self.read_copy(hash, CopyFile::read_content)
    }

    /// Opens the complete copy of `hash`.
    pub(crate) fn open_copy(&self, hash: &ContentHash) -> io::Result<Arc<CopyFile>> {
        let index = self.index.lock();
        let copy = index.get_complete(&hash.to_locator()).ok_or(io::ErrorKind::InvalidInput)?;
        let (id, size) = (copy.id, copy.description.file.size);
        drop(index);
        self.open_file(hash, id, size)
    }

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

    fn read_copy<T>(
        &self,
        hash: &ContentHash,
        read: impl FnOnce(&CopyFile) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        self.open_copy(hash).and_then(|file| read(&file)).map_err(|error| {
            if !is_damage(&error) {
                return ReadError::Unavailable;
            }
            let _ = self.delete_copy(hash);
            ReadError::Corrupt
        })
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
        let mut index = self.index.lock();
        let partial = index.get_partial(hash).filter(|partial| partial.resume.size == size);
        partial.map(update).ok_or(io::ErrorKind::InvalidInput.into())
    }

    fn insert_complete(&self, id: CopyId, description: CopyDescription) {
        let terms = extract_file_terms(&description.file);
        self.index.lock().insert_complete(id, description, terms);
    }
}
