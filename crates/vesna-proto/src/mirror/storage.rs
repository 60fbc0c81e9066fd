//! The interface through which the protocol reads and writes a mirror's copies.

use std::collections::BTreeSet;

use crate::mirror::copy::{CopyState, Space, StoredCopy};
use crate::mirror::{Catalog, MirrorState, Shard};
use crate::{ContentHash, FileInfo, Resume, WriteError, WriteStatus};

/// Work that takes too long for the event loop.
pub type Task = Box<dyn FnOnce(&mut dyn TaskStorage) + Send>;

/// What both the event loop and a [`Task`] do with a mirror's copies.
pub trait CopyTable {
    /// Returns the copy of `hash`. A partial one has no name.
    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy>;

    /// Gives the description `file` to a copy that has all of its chunks, and offers or hides it.
    fn commit_copy(&mut self, file: FileInfo, is_offered: bool);

    /// Deletes the copy of `hash`, if there is one.
    fn delete_copy(&mut self, hash: &ContentHash);

    /// Replaces the saved state.
    fn save_state(&mut self, state: &MirrorState);
}

/// The copies as a [`Task`] has them: each method blocks until it has taken effect or has failed.
pub trait TaskStorage: CopyTable {
    /// Calls `visit` with every copy.
    fn visit_copies(&self, visit: &mut dyn FnMut(StoredCopy));

    /// Reads the catalog in the complete copy of `hash`, or `None` if it holds none.
    fn read_catalog(&self, hash: &ContentHash) -> Option<Catalog>;

    /// Reads the shard in the complete copy of `hash`, or `None` if it holds none.
    fn read_shard(&self, hash: &ContentHash) -> Option<Shard>;

    /// Returns whether the complete copy of `hash` holds a [node of an index](super::IndexNode).
    fn is_index_node(&self, _hash: &ContentHash) -> bool {
        false
    }

    /// Sets the `hashes` of the editions and shards that are needed. They may use the disk's last
    /// free space, since they bring the catalog's withdrawals.
    fn set_metadata_hashes(&mut self, _hashes: BTreeSet<ContentHash>) {}
}

/// The copies of a mirror. An offered one is also found and read through [`crate::Storage`].
///
/// No method waits for the disk. Changes take effect in the order of their calls.
pub trait MirrorStorage: CopyTable {
    /// Returns the space, or `None` while the mirror is off or its copies are being loaded.
    fn get_space(&self) -> Option<Space>;

    /// Returns whether a commit, a deletion or a task has yet to take effect.
    fn is_busy(&self) -> bool;

    /// Returns the number of times that the storage has lost or found copies by itself.
    fn get_external_change_count(&self) -> u64;

    /// Returns the number of commits and deletions that have failed.
    fn get_failed_write_count(&self) -> u64 {
        0
    }

    /// Sets the [generation](StoredCopy::generation) of the copies that are completed from now on.
    fn set_generation(&mut self, generation: u64);

    /// Returns the state that was last saved, if there is one.
    fn load_state(&self) -> Option<MirrorState>;

    /// Returns the number of the copies that are [files](StoredCopy::is_file).
    fn count_files(&self) -> usize;

    /// Returns the state of the copy of `hash`, if there is one.
    fn get_state(&self, hash: &ContentHash) -> Option<CopyState>;

    /// Returns the number of stored chunks of the partial copy of `hash`, or 0 if there is none.
    fn count_partial_chunks(&self, hash: &ContentHash) -> u32;

    /// Starts or resumes a copy of `size` bytes, and returns its stored chunks, or `None` if it
    /// needs none from the network.
    fn start_copy(&mut self, hash: ContentHash, size: u64) -> Option<Resume>;

    /// Stores a verified encoded chunk of the copy that was started with `hash` and `size`.
    fn write_copy_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError>;

    /// Returns what has become of the chunks of `hash` that [`Self::write_copy_chunk`] has queued.
    fn poll_copy_writes(&mut self, _hash: &ContentHash) -> WriteStatus {
        WriteStatus::default()
    }

    /// Deletes the copies of `hashes`, which may be millions.
    fn delete_copies(&mut self, hashes: Vec<ContentHash>) {
        hashes.iter().for_each(|hash| self.delete_copy(hash));
    }

    /// Runs `task` after the earlier changes, and before the later ones. A stop may cut it short.
    fn submit_task(&mut self, task: Task);
}
