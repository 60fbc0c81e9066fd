//! Reads copies, and recovers the intact chunks of a damaged one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, ReadError, Resume};

use super::copy_file::{CopyFile, CopyId};
use super::index::PartialCopy;
use super::{CopyDescription, CopyStore};
use crate::error::is_damage;

impl CopyStore {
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
    pub(super) fn recover_copy(&self, hash: &ContentHash, id: CopyId) {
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

    /// Returns whether `hash` has a complete copy whose file is not known to be gone or truncated.
    pub(super) fn has_whole_file(&self, hash: &ContentHash) -> bool {
        let found = self.index.read().find_complete_file(hash);
        found.is_some_and(|(id, size)| {
            !self.open_whole_file(id, size).is_err_and(|error| is_damage(&error))
        })
    }

    /// Opens the file `id` by its path, and fails if it is gone or truncated.
    pub(super) fn open_whole_file(&self, id: CopyId, size: u64) -> io::Result<CopyFile> {
        let file = CopyFile::open(&self.directory, id, size)?;
        file.check_len().map(|()| file)
    }

    pub(super) fn open_file(
        &self,
        hash: &ContentHash,
        id: CopyId,
        size: u64,
    ) -> io::Result<Arc<CopyFile>> {
        let mut open_files = self.open_files.lock();
        let open = || CopyFile::open(&self.directory, id, size).map(Arc::new);
        // A reader may have cached the file of an earlier copy while that was being deleted.
        if open_files.get_or_open(hash, open)?.id() != id {
            open_files.remove(hash);
        }
        open_files.get_or_open(hash, open).cloned()
    }
}
