//! What the library records about one file.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
#[cfg(unix)]
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Tags};

use super::{OmissionReason, tags};
use crate::platform;

/// Raise this with every change of how tags are read or terms are derived. The next scan then
/// derives both again for every file, and hashes none.
pub(super) const DESCRIPTION_VERSION: u16 = 2;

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
    /// Present for a completed download that the user has not added to the library.
    pub(super) download: Option<Download>,
    /// Whether the content no longer has `hash`, and the user has not accepted the change.
    pub(super) is_withheld: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Download {
    /// In seconds since the Unix epoch.
    pub(super) offered_until_unix_s: u64,
}

impl Download {
    pub(super) const NOT_OFFERED: Self = Self { offered_until_unix_s: 0 };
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
            download: None,
            is_withheld: false,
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

    /// Returns whether the entry has all the tags and terms that it needs.
    pub(super) fn is_described(&self) -> bool {
        self.has_current_tags() || self.is_restricted()
    }

    /// Returns whether the file is not offered by name even in a share.
    pub(super) fn is_restricted(&self) -> bool {
        self.get_omission_reason().is_some()
    }

    /// Returns why the file is not offered by name even in a share.
    pub(super) fn get_omission_reason(&self) -> Option<OmissionReason> {
        match self.is_withheld {
            true => Some(OmissionReason::Changed),
            false => self.download.map(|_| OmissionReason::Download),
        }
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
    file_id: u64,
    /// Tells an unmounted disk from a deleted file. It may change with every boot.
    pub(super) device: u64,
    /// The inode's change time, or 0 if unknown. Unlike `modified_ns`, no program can restore it.
    changed_ns: u64,
}

impl Stamp {
    pub(super) fn new(metadata: &Metadata) -> Self {
        let (device, inode) = platform::get_device_and_inode(metadata);
        let file_id = inode.rotate_left(32) ^ metadata.created().map_or(0, convert_to_nanos);
        let modified_ns = metadata.modified().map_or(0, convert_to_nanos);
        let changed_ns = cfg_select! {
            unix => (metadata.ctime() as u64).wrapping_mul(1_000_000_000).wrapping_add(metadata.ctime_nsec() as u64),
            _ => 0,
        };
        Self { size: metadata.len(), modified_ns, file_id, device, changed_ns }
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
    pub(super) fn state(&self) -> ((u64, u64, u64), u64) {
        (self.identity(), self.changed_ns)
    }

    /// Returns the part that survives a rename and an edit, if the file system has one.
    pub(super) fn file_id(&self) -> Option<u64> {
        Some(self.file_id).filter(|&id| id != 0)
    }

    /// Returns the part that a file or a directory keeps until it is replaced or remounted.
    pub(super) fn location(&self) -> (u64, u64) {
        (self.device, self.file_id)
    }

    /// Returns whether the file is known to have been written, renamed or replaced before `later`.
    pub(super) fn was_touched(&self, later: &Self) -> bool {
        self.changed_ns != 0 && self.changed_ns != later.changed_ns
    }

    pub(super) fn has_stored_tree(&self) -> bool {
        self.size > MAX_SIZE_WITHOUT_TREE
    }
}

/// The result is only compared, so it may wrap.
fn convert_to_nanos(time: SystemTime) -> u64 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as u64,
        Err(before) => (before.duration().as_nanos() as u64).wrapping_neg(),
    }
}

/// An [`Entry`] in version 1 of the index.
#[derive(Deserialize)]
pub(super) struct EntryV1 {
    path: Arc<OsStr>,
    hash: [u8; 32],
    stamp: (u64, u64, u64, u64),
    _tags: Option<(String, String, String, String, u32)>,
    download_name: Option<String>,
}

impl From<EntryV1> for Entry {
    fn from(old: EntryV1) -> Self {
        let (size, modified_ns, file_id, device) = old.stamp;
        let stamp = Stamp { size, modified_ns, file_id, device, changed_ns: 0 };
        let download = old.download_name.map(|_| Download::NOT_OFFERED);
        Self { download, ..Self::new(old.path, ContentHash(old.hash), stamp) }
    }
}
