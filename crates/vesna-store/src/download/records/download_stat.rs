//! The metadata that saves hashing a download, and that shows a file to be older than one.

use std::fs::{self, Metadata};
use std::io;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use crate::library::compute_file_hash;

/// The size and the times of a regular file. Times are in nanoseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DownloadStat {
    /// In bytes.
    pub size: u64,
    /// The time of the last write, which a program can set.
    pub modified_ns: u64,
    /// The inode's change time, which no program can restore, or 0 if the system has none.
    pub changed_ns: u64,
}

/// A regular file as one `stat` call has seen it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ObservedFile {
    pub(super) stat: DownloadStat,
    /// The creation time, or the modification time on a file system that has none.
    pub(super) created_ns: u64,
}

impl ObservedFile {
    /// Returns `None` if `path` exists and is not a regular file. It follows no final link.
    pub(super) fn read(path: &Path) -> io::Result<Option<Self>> {
        let metadata = fs::symlink_metadata(path)?;
        Ok(metadata.is_file().then(|| Self::from_metadata(&metadata)))
    }

    fn from_metadata(metadata: &Metadata) -> Self {
        let modified_ns = metadata.modified().map_or(0, convert_to_nanos);
        let changed_ns = cfg_select! {
            unix => {{
                use std::os::unix::fs::MetadataExt;
                let whole_ns = metadata.ctime().wrapping_mul(1_000_000_000);
                whole_ns.wrapping_add(metadata.ctime_nsec()) as u64
            }}
            _ => 0,
        };
        let created_ns = metadata.created().map(convert_to_nanos).ok().filter(|&time| time != 0);
        Self {
            stat: DownloadStat { size: metadata.len(), modified_ns, changed_ns },
            created_ns: created_ns.unwrap_or(modified_ns),
        }
    }

    /// Returns whether the file existed before the download that was created at `created_ns`. That
    /// download is not older than itself, and neither is a copy of it, with or without its times.
    pub(super) fn is_older_than(self, created_ns: u64) -> bool {
        let times_ns = [self.created_ns, self.stat.modified_ns];
        !times_ns.contains(&created_ns) && times_ns.iter().any(|&time_ns| time_ns < created_ns)
    }

    /// Returns the hash of the file at `path`, or `None` if it has not stayed in this state.
    pub(super) fn compute_hash(
        self,
        path: &Path,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<Option<ContentHash>> {
        let hash = compute_file_hash(path, is_cancelled)?;
        Ok((Self::read(path)? == Some(self)).then_some(hash))
    }
}

impl DownloadStat {
    /// Returns whether every write changes it. Windows has no change time, and exFAT repeats the
    /// modification time as one.
    pub(super) fn detects_every_write(self) -> bool {
        self.changed_ns != 0 && self.changed_ns != self.modified_ns
    }
}

/// A time before the epoch counts as the epoch.
fn convert_to_nanos(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}
