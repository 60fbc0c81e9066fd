//! What the library records about one file.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Tags};

use super::tags;
use crate::platform;

/// The size up to which a tree is computed when the file is opened, instead of being stored.
const MAX_SIZE_WITHOUT_TREE: u64 = 16 * CHUNK_LEN as u64;

/// A complete file on disk whose hash is known.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The absolute path. An `OsStr` compares faster than a `Path`, and serializes when not UTF-8.
    pub(crate) path: Arc<OsStr>,
    pub(crate) hash: [u8; 32],
    pub(crate) stamp: Stamp,
    pub(crate) tags: Option<Box<Tags>>,
    /// For a completed download, the name that its source gave. It is offered under that name,
    /// because the name that the user chose would be a fingerprint.
    pub(crate) download_name: Option<Box<str>>,
}

impl Entry {
    pub(crate) fn path(&self) -> &Path {
        Path::new(&*self.path)
    }

    pub(crate) fn hash(&self) -> ContentHash {
        ContentHash(self.hash)
    }

    /// Returns what may leave the node.
    pub(crate) fn to_file_info(&self) -> FileInfo {
        let name = match &self.download_name {
            Some(name) => name.to_string(),
            None => tags::decode_file_name(self.path().file_name().unwrap_or_default()),
        };
        let tags = self.tags.as_deref().cloned().unwrap_or_default();
        FileInfo { hash: self.hash(), name, directory: String::new(), size: self.stamp.size, tags }
    }

    /// Returns whether the file still has the size and the modification time that were hashed.
    pub(crate) fn is_unchanged_on_disk(&self) -> bool {
        Stamp::read(self.path()).is_some_and(|stamp| stamp.version() == self.stamp.version())
    }
}

/// The metadata by which a file is recognized without reading it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) size: u64,
    modified_ns: u64,
    /// The inode number mixed with the creation time. It survives a rename, but not every remount.
    file_id: u64,
    /// Tells an unmounted disk from a deleted file. It may change with every boot.
    pub(crate) device: u64,
}

impl Stamp {
    pub(crate) fn new(metadata: &Metadata) -> Self {
        let (device, inode) = platform::get_device_and_inode(metadata);
        let file_id = inode.rotate_left(32) ^ metadata.created().map_or(0, convert_to_nanos);
        let modified_ns = metadata.modified().map_or(0, convert_to_nanos);
        Self { size: metadata.len(), modified_ns, file_id, device }
    }

    /// Returns the stamp of `path`, if that is a regular file.
    pub(crate) fn read(path: &Path) -> Option<Self> {
        fs::symlink_metadata(path).ok().filter(Metadata::is_file).as_ref().map(Self::new)
    }

    /// Returns the part that a copy with preserved times shares.
    pub(crate) fn version(&self) -> (u64, u64) {
        (self.size, self.modified_ns)
    }

    /// Returns the part that only the same unmodified file has.
    pub(crate) fn identity(&self) -> (u64, u64, u64) {
        (self.size, self.modified_ns, self.file_id)
    }

    /// Returns the part that a file or a directory keeps until it is replaced or remounted.
    pub(crate) fn location(&self) -> (u64, u64) {
        (self.device, self.file_id)
    }

    pub(crate) fn has_stored_tree(&self) -> bool {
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
