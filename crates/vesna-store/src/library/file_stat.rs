//! The metadata of a file, which saves hashing it again. No decision depends on an inode.

use std::fs::{self, Metadata};
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use vesna_proto::CHUNK_LEN;

use crate::platform;

/// The size up to which a tree is computed when the file is opened, instead of being stored.
const MAX_SIZE_WITHOUT_TREE: u64 = 16 * CHUNK_LEN as u64;

/// The metadata by which a file is recognized without reading it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileStat {
    pub(crate) size: u64,
    pub(crate) modified_ns: u64,
    /// The inode number mixed with the creation time. It survives a rename, but not every remount.
    /// On Unix, its low 32 bits are 0 unless the creation time is exact.
    file_id: u64,
    /// It may change with every boot.
    pub(crate) device: u64,
    /// The inode's change time, or 0 if unknown. Unlike `modified_ns`, no program can restore it.
    changed_ns: u64,
}

/// See [`FileStat::state`].
pub(crate) type StatKey = ((u64, u64, u64), u64);

impl FileStat {
    pub(crate) fn new(metadata: &Metadata) -> Self {
        let (device, inode) = platform::get_device_and_inode(metadata);
        let file_id = compute_file_id(inode, metadata.created().map_or(0, convert_to_nanos));
        let modified_ns = metadata.modified().map_or(0, convert_to_nanos);
        let changed_ns = cfg_select! {
            unix => (metadata.ctime() as u64).wrapping_mul(1_000_000_000).wrapping_add(metadata.ctime_nsec() as u64),
            _ => 0,
        };
        Self { size: metadata.len(), modified_ns, file_id, device, changed_ns }
    }

    /// Returns a value of which only [`Self::version`] is known.
    pub(crate) fn from_version(size: u64, modified_ns: u64) -> Self {
        Self { size, modified_ns, file_id: 0, device: 0, changed_ns: 0 }
    }

    /// Returns the stat of `path`, if that is a regular file.
    pub(crate) fn read(path: &Path) -> Option<Self> {
        fs::symlink_metadata(path).ok().filter(Metadata::is_file).as_ref().map(Self::new)
    }

    /// Returns [`Self::get_exact_id`] of the file or the directory at `path`.
    pub(crate) fn read_exact_id(path: &Path) -> Option<u64> {
        Self::new(&fs::symlink_metadata(path).ok()?).get_exact_id()
    }

    /// Returns the part that a copy with preserved times shares.
    pub(crate) fn version(&self) -> (u64, u64) {
        (self.size, self.modified_ns)
    }

    /// Returns the part that a file keeps when it is renamed.
    pub(crate) fn identity(&self) -> (u64, u64, u64) {
        (self.size, self.modified_ns, self.file_id)
    }

    /// Returns the part that only the same file has, and only until anything about it changes.
    pub(crate) fn state(&self) -> StatKey {
        (self.identity(), self.changed_ns)
    }

    /// Returns the part that a file or a directory keeps until it is replaced or remounted.
    pub(crate) fn location(&self) -> (u64, u64) {
        (self.device, self.file_id)
    }

    /// Returns the part that survives a remount, if no other file or directory has it.
    pub(crate) fn get_exact_id(&self) -> Option<u64> {
        (self.file_id as u32 != 0).then_some(self.file_id)
    }

    /// Returns whether the file is known to have been written, renamed or replaced before `later`.
    pub(crate) fn was_touched(&self, later: &Self) -> bool {
        self.changed_ns != 0 && self.changed_ns != later.changed_ns
    }

    /// Returns whether the file is known to have been written or moved when `other` last was, or later.
    pub(crate) fn has_changed_since(&self, other: &Self) -> bool {
        self.changed_ns != 0 && self.changed_ns >= other.changed_ns
    }

    /// Returns whether this directory's last change left its entries alone, as its rename does, and
    /// came after the last change of its entry `child`.
    pub(crate) fn was_renamed_after(&self, child: &Self) -> bool {
        self.changed_ns > self.modified_ns.max(child.changed_ns)
    }

    /// Returns whether this directory's last change is known to have left its entries alone.
    pub(crate) fn was_renamed_last(&self) -> bool {
        self.changed_ns > self.modified_ns
    }

    pub(crate) fn has_stored_tree(&self) -> bool {
        self.size > MAX_SIZE_WITHOUT_TREE
    }
}

/// FAT, exFAT and some FUSE file systems number their inodes anew at each mount. They have no
/// creation time, or one in steps of 10 ms or more, which files that were copied together share.
fn compute_file_id(inode: u64, created_ns: u64) -> u64 {
    const COARSE_TIME_STEP_NS: u64 = 10_000_000;
    if cfg!(unix) && created_ns.is_multiple_of(COARSE_TIME_STEP_NS) {
        (inode ^ (inode >> 32) ^ created_ns ^ (created_ns >> 32)) << 32
    } else {
        inode.rotate_left(32) ^ created_ns
    }
}

/// The result is only compared, so it may wrap.
fn convert_to_nanos(time: SystemTime) -> u64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as u64,
        Err(before) => (before.duration().as_nanos() as u64).wrapping_neg(),
    }
}
