//! What the library records about one file.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::num::NonZeroU32;
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Tags, terms};

use super::tags;
use crate::platform;

/// Raise this with every change of how tags are read or terms are derived. The next scan then
/// derives both again for every file, and hashes none.
pub(super) const DESCRIPTION_VERSION: u16 = 7;

/// The size up to which a tree is computed when the file is opened, instead of being stored.
const MAX_SIZE_WITHOUT_TREE: u64 = 16 * CHUNK_LEN as u64;

/// A complete file on disk whose hash is known.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The absolute path. An `OsStr` compares faster than a `Path`, and serializes when not UTF-8.
    pub(super) path: Arc<OsStr>,
    pub(super) hash: [u8; 32],
    pub(super) stamp: Stamp,
    /// The tags in the verified content. A source's claims are never kept.
    pub(super) tags: Option<Box<Tags>>,
    /// The [`DESCRIPTION_VERSION`] of the tags and the terms, or 0 if they must be derived again.
    pub(super) description_version: u16,
    /// How many of the directories above the file are part of its description.
    pub(super) directory_depth: u16,
    /// Whether the user must accept the file before it is offered, for its metadata or directory.
    pub(super) needs_review: bool,
}

/// A record of the index's log.
#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// The terms are stored because extracting them would dominate the time to start.
    Insert(Entry, Vec<NonZeroU32>),
    Remove(Arc<OsStr>),
}

impl Record {
    pub(super) fn from_entry(entry: Entry) -> Self {
        let terms = match entry.has_current_tags() {
            true => terms::extract_file_terms(&entry.to_file_info()),
            false => Vec::new(),
        };
        Self::Insert(entry, terms.into_iter().map(|term| term.0).collect())
    }
}

impl Entry {
    /// Returns an entry whose tags have not been read.
    pub(super) fn new(path: Arc<OsStr>, hash: ContentHash, stamp: Stamp) -> Self {
        Self {
            path,
            hash: hash.0,
            stamp,
            tags: None,
            description_version: 0,
            directory_depth: 0,
            needs_review: true,
        }
    }

    pub(super) fn path(&self) -> &Path {
        Path::new(&*self.path)
    }

    pub(super) fn hash(&self) -> ContentHash {
        ContentHash(self.hash)
    }

    pub(super) fn has_current_tags(&self) -> bool {
        self.description_version == DESCRIPTION_VERSION
    }

    /// Returns the description under which the file is offered by name.
    pub(super) fn to_file_info(&self) -> FileInfo {
        let mut names = tags::decode_names(self.path()).rev();
        let name = names.next().unwrap_or_default();
        let mut directories: Vec<String> = names.take(self.directory_depth.into()).collect();
        directories.reverse();
        FileInfo {
            hash: self.hash(),
            name,
            directory: directories.join("/"),
            size: self.stamp.size,
            tags: self.tags.as_deref().cloned().unwrap_or_default(),
        }
    }

    /// Returns whether nothing suggests that the file was touched since it was last checked.
    pub(super) fn is_unchanged_on_disk(&self) -> bool {
        Stamp::read(self.path()).is_some_and(|stamp| {
            stamp.version() == self.stamp.version() && !self.stamp.was_touched(&stamp)
        })
    }
}

/// The metadata by which a file is recognized without reading it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub(super) size: u64,
    modified_ns: u64,
    /// The inode number mixed with the creation time. It survives a rename, but not every remount.
    /// On Unix, its low 32 bits are 0 unless the creation time is exact.
    file_id: u64,
    /// Tells an unmounted disk from a deleted file. It may change with every boot.
    pub(super) device: u64,
    /// The inode's change time, or 0 if unknown. Unlike `modified_ns`, no program can restore it.
    changed_ns: u64,
}

/// See [`Stamp::state`].
pub(super) type FileState = ((u64, u64, u64), u64);

impl Stamp {
    pub(super) fn new(metadata: &Metadata) -> Self {
        let (device, inode) = platform::get_device_and_inode(metadata);
        let file_id = compute_file_id(inode, metadata.created().map_or(0, convert_to_nanos));
        let modified_ns = metadata.modified().map_or(0, convert_to_nanos);
        let changed_ns = cfg_select! {
            unix => (metadata.ctime() as u64).wrapping_mul(1_000_000_000).wrapping_add(metadata.ctime_nsec() as u64),
            _ => 0,
        };
        Self { size: metadata.len(), modified_ns, file_id, device, changed_ns }
    }

    pub(super) fn from_version_1(
        (size, modified_ns, file_id, device): (u64, u64, u64, u64),
    ) -> Self {
        Self { size, modified_ns, file_id, device, changed_ns: 0 }
    }

    pub(super) fn with_modified_ns(self, modified_ns: u64) -> Self {
        Self { modified_ns, ..self }
    }

    pub(super) fn modified_unix_s(&self) -> u64 {
        self.modified_ns / 1_000_000_000
    }

    /// Returns the inode's change time, if the system reports one.
    pub(super) fn get_change_time_unix_s(&self) -> Option<u64> {
        (self.changed_ns != 0).then_some(self.changed_ns / 1_000_000_000)
    }

    /// Returns the stamp of `path`, if that is a regular file.
    pub(super) fn read(path: &Path) -> Option<Self> {
        fs::symlink_metadata(path).ok().filter(Metadata::is_file).as_ref().map(Self::new)
    }

    /// Returns the part that a copy with preserved times shares.
    pub(super) fn version(&self) -> (u64, u64) {
        (self.size, self.modified_ns)
    }

    /// Returns the part that a file keeps when it is renamed.
    pub(super) fn identity(&self) -> (u64, u64, u64) {
        (self.size, self.modified_ns, self.file_id)
    }

    /// Returns the part that only the same file has, and only until anything about it changes.
    pub(super) fn state(&self) -> FileState {
        (self.identity(), self.changed_ns)
    }

    /// Returns the part that survives a rename and an edit, if no other file ever has it.
    pub(super) fn file_id(&self) -> Option<u64> {
        Some(self.file_id).filter(|&id| is_exact_id(id))
    }

    /// Returns what takes the place of [`Self::file_id`] where another file may have it too: after
    /// a remount or a deletion, or on Windows if both were created at the same time.
    pub(super) fn file_id_hint(&self) -> Option<u64> {
        Some(self.file_id).filter(|&id| id != 0 && self.file_id().is_none())
    }

    /// Returns [`Self::file_id`] or [`Self::file_id_hint`], whichever the file has.
    pub(super) fn get_any_id(&self) -> Option<u64> {
        self.file_id().or(self.file_id_hint())
    }

    /// Returns the part that a file or a directory keeps until it is replaced or remounted.
    pub(super) fn location(&self) -> (u64, u64) {
        (self.device, self.file_id)
    }

    /// Returns whether the file is known to have been written, renamed or replaced before `later`.
    pub(super) fn was_touched(&self, later: &Self) -> bool {
        self.changed_ns != 0 && self.changed_ns != later.changed_ns
    }

    /// Returns whether the file is known to be untouched since before `other` was last written.
    /// Only exact times of one device are compared, since another may have a different clock.
    pub(super) fn is_older_than(&self, other: &Self) -> bool {
        self.file_id().and(other.file_id()).is_some()
            && self.device == other.device
            && (1..other.modified_ns.min(other.changed_ns)).contains(&self.changed_ns)
    }

    pub(super) fn has_stored_tree(&self) -> bool {
        self.size > MAX_SIZE_WITHOUT_TREE
    }
}

/// Returns whether `id` is a [`Stamp::file_id`], and not only a hint.
pub(super) fn is_exact_id(id: u64) -> bool {
    cfg!(unix) && id as u32 != 0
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

/// Returns the identifier that release fb2d487 computed for `path`, whatever its creation time.
pub(super) fn read_former_file_id(path: &Path) -> Option<u64> {
    let metadata = path.symlink_metadata().ok()?;
    let (_, inode) = platform::get_device_and_inode(&metadata);
    Some(inode.rotate_left(32) ^ metadata.created().map_or(0, convert_to_nanos))
}

/// The result is only compared, so it may wrap.
fn convert_to_nanos(time: SystemTime) -> u64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as u64,
        Err(before) => (before.duration().as_nanos() as u64).wrapping_neg(),
    }
}

/// Returns the nearest existing ancestor of the absent `path`, if that is not on `device`.
pub(super) fn find_absent_mount_point(path: &Path, device: u64) -> Option<&Path> {
    let (ancestor, metadata) =
        path.ancestors().find_map(|ancestor| Some((ancestor, fs::metadata(ancestor).ok()?)))?;
    (Stamp::new(&metadata).device != device).then_some(ancestor)
}
