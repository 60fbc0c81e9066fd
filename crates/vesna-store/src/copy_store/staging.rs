//! Copies that another thread than the store's writer makes, and that the writer then adopts.

use std::fs;
use std::io;
use std::sync::Arc;

use vesna_proto::ContentHash;

use super::copy_file::{CopyFile, CopyId};
use super::{CopyDescription, CopyStore};
use crate::platform;

/// A file in the store's directory that is not in its index. Dropping it deletes the file. After a
/// crash, the next load finds a partial copy.
pub(crate) struct StagedCopy {
    store: Arc<CopyStore>,
    id: CopyId,
    size: u64,
    is_adopted: bool,
}

impl StagedCopy {
    /// Creates the file, and returns it open for its chunks.
    pub(crate) fn create(
        store: &Arc<CopyStore>,
        hash: ContentHash,
        size: u64,
    ) -> io::Result<(Self, CopyFile)> {
        let id = CopyId::generate()?;
        store.foreign_ids.lock().insert(id);
        let staged = Self { store: store.clone(), id, size, is_adopted: false };
        CopyFile::create(&store.directory, id, &CopyDescription::new_partial(hash, size))?;
        Ok((staged, CopyFile::open(&store.directory, id, size)?))
    }

    /// Completes the copy durably, in place of any partial one. Call it on the thread that writes.
    /// Returns `false` if `store` has a complete copy, or is not the one in which this was staged.
    pub(crate) fn commit_staged_copy(
        mut self,
        store: &CopyStore,
        description: CopyDescription,
    ) -> io::Result<bool> {
        let hash = description.file.hash;
        if !std::ptr::eq(store, &*self.store) || store.has_whole_file(&hash) {
            return Ok(false);
        }
        store.open_whole_file(self.id, self.size)?.replace_description(&description)?;
        platform::sync_directory(store.path())?;
        store.remove_from_index(&hash);
        store.insert_complete(self.id, description);
        self.is_adopted = true;
        // The next flush repeats an unlink that fails.
        let _ = store.unlink_pending(|_, other_hash| *other_hash == hash);
        Ok(true)
    }
}

impl Drop for StagedCopy {
    fn drop(&mut self) {
        if !self.is_adopted {
            // Otherwise the store finds it later, as after a crash.
            let _ = fs::remove_file(self.store.directory.get_path(self.id));
        }
        self.store.foreign_ids.lock().remove(&self.id);
    }
}
