//! A mirror's copies, and the space that they take.

use serde::{Deserialize, Serialize};

use crate::FileInfo;

/// Files leave one part in this many of the capacity, so that a full mirror can fetch new shards.
pub(super) const RESERVE_DIVISOR: u64 = 128;

/// The space of a mirror, in [footprints](CopyState::compute_footprint).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// The space that the user has agreed to.
    pub quota_bytes: u64,
    /// The part of `quota_bytes` that the accepted deposits leave. Only commands lower its bound.
    pub allotted_bytes: u64,
    /// `allotted_bytes`, or less if the disk cannot spare it. It limits new copies, and deletes no
    /// file, since a deletion need not free any space.
    pub capacity_bytes: u64,
    /// The footprint of the copies. A partial one counts as if it were complete.
    pub used_bytes: u64,
}

impl Space {
    /// Returns whether the disk, and not the quota, has less space than the copies take.
    pub fn is_disk_full(self) -> bool {
        self.capacity_bytes < self.allotted_bytes && self.capacity_bytes <= self.used_bytes
    }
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
