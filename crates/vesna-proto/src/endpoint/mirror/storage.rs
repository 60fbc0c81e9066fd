//! The interface through which the protocol reads and writes a mirror's copies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Position, Region};
use crate::{ContentHash, FileInfo, WriteError, WriteStatus};

/// The copies of a mirror. A complete one is also found and read through [`crate::Storage`].
pub trait MirrorStorage {
    /// Returns the space, or `None` while the mirror is off or its copies are being loaded.
    fn get_space(&self) -> Option<Space>;

    /// Returns the complete copies in `region`.
    fn list_copies(&self, region: Region) -> Vec<StoredCopy>;

    /// Stores an encoded chunk of an incomplete copy. The chunk is verified, and `size` is proved.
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

    /// Starts to offer a copy, all of whose chunks are stored, under the description `file`.
    fn commit_copy(&mut self, file: FileInfo);

    /// Deletes the complete or incomplete copy at `position`, if there is one.
    fn delete_copy(&mut self, position: Position);
}

/// The space of a mirror. Copies count with their [footprint](compute_footprint).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// The quota, or less if the disk cannot spare it.
    pub capacity_bytes: u64,
    /// The footprint of the complete copies.
    pub used_bytes: u64,
    /// The number of complete copies.
    pub copy_count: u64,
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

/// A complete copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredCopy {
    /// The position of its file.
    pub position: Position,
    /// The length of the content, in bytes.
    pub size: u64,
    /// The time since it was made, or since as many bytes as it has were last served from it.
    pub idle_time: Duration,
}

/// Returns an upper bound on the disk space for a copy of `size` bytes, with its proofs and its
/// description.
pub fn compute_footprint(size: u64) -> u64 {
    size + size / 22 + 8 * 1024
}
