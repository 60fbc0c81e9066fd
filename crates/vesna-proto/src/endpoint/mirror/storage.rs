//! The interface through which the protocol reads and writes a mirror's copies.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Catalog, MirrorState, Shard};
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

/// The space of a mirror, in [footprints](CopyState::compute_footprint).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// The space that the user has agreed to.
    pub quota_bytes: u64,
    /// `quota_bytes`, or less if the disk cannot spare it.
    pub capacity_bytes: u64,
    /// The footprint of the copies. A partial one counts as if it were complete.
    pub used_bytes: u64,
}

/// A copy, and the description under which it is stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredCopy {
    /// The description. Shards and catalogs that are not announced have no name.
    pub file: FileInfo,
    /// Whether the copy is complete, and whether it is offered.
    pub state: CopyState,
    /// Greater for a copy that was completed under a later edition. It never changes afterward.
    pub generation: u64,
    /// Whether this partial copy has the intact chunks of a complete one, and may be the only copy.
    pub is_damaged: bool,
}

impl StoredCopy {
    pub(super) fn compute_footprint(&self) -> u64 {
        self.state.compute_footprint(self.file.size)
    }

    /// Returns whether this is a complete copy, and neither a shard nor an unannounced edition.
    pub fn is_file(&self) -> bool {
        self.state == CopyState::Legacy || !self.file.name.is_empty()
    }

    /// Returns whether this is a complete copy of a file that a shard has listed.
    pub(super) fn is_signed_file(&self) -> bool {
        self.state != CopyState::Legacy && !self.file.name.is_empty()
    }
}

/// The state of a stored copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyState {
    /// It is being written, and is not offered.
    Partial,
    /// It is complete, and is not offered.
    Hidden,
    /// It is complete and offered.
    Offered,
    /// It is complete and offered, and was stored in version 1 of the format, which has no state.
    #[default]
    Legacy,
}

impl CopyState {
    /// Returns whether the node answers queries and requests for a copy in this state.
    pub fn is_offered(self) -> bool {
        matches!(self, Self::Offered | Self::Legacy)
    }

    /// Returns what a copy of `size` bytes in this state counts toward a quota: an upper bound on
    /// the disk space for its content, proofs, padding and descriptions.
    pub fn compute_footprint(self, size: u64) -> u64 {
        // A legacy copy counts as it did when it was stored, so that no upgrade exceeds a quota.
        let fixed_kib = if self == Self::Legacy { 8 } else { 28 };
        size + size / 22 + fixed_kib * 1024
    }
}
