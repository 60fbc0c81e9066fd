//! What lies in a share and is not offered, and why.

use std::io;
use std::path::PathBuf;

#[cfg(unix)]
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::paths::serialize_path_lossily;

/// Why a file, or a directory with all that is in it, is not offered.
///
/// The variants are in the order of their urgency for the user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OmissionReason {
    /// Its content changed in a way that suggests damage. The user has to accept the new content.
    Changed,
    /// It is pending, and has a location, a comment, an owner's name or a picture in it, or
    /// metadata that the library cannot read. The user has to name it.
    Unreviewed,
    /// It is new, edited or renamed, and no command has accepted it.
    Pending,
    /// It has the content of a file that the user withdrew.
    WithdrawnCopy,
    /// The disk that it was on is absent.
    DiskAbsent,
    /// The disk of the data directory has no space for its tree.
    DataDiskFull,
    /// It cannot be read.
    Unreadable,
    /// It is larger than 64 GiB.
    TooLarge,
    /// A program has it open for writing, or changed it a moment ago.
    BeingWritten,
    /// The user withdrew it.
    Withdrawn,
    /// `publish` accepts it at a later time.
    Scheduled,
    /// It was accepted, and is no longer on its disk.
    Missing,
    /// It is a download, or a copy of one, that the user has not added to the library.
    Download,
    /// It is a symbolic link.
    SymbolicLink,
    /// It is a pipe, a socket or a device.
    SpecialFile,
    /// It is a node's data directory.
    DataDirectory,
    /// Its name starts with a dot, or the system hides it.
    Hidden,
    /// It is a recycle bin.
    RecycleBin,
    /// It is a temporary file, a backup or another program's unfinished download.
    Temporary,
    /// Its extension is not a recording's, and the share does not take all files.
    NotRecording,
}

/// A path in a share that is not offered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Omission {
    /// The cause.
    pub reason: OmissionReason,
    /// The file or directory.
    #[serde(serialize_with = "serialize_path_lossily")]
    pub path: PathBuf,
}

/// A part of the list of omissions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmissionPage {
    /// The number of omissions that can be listed, on all pages.
    pub total_count: u64,
    /// Those of this page, by reason and then by path.
    pub omissions: Vec<Omission>,
}

/// Returns whether `error` may pass without any change in the share, which a watcher would report.
pub(super) fn is_transient(error: &io::Error) -> bool {
    let is_out_of_resources = cfg_select! {
        unix => matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::AGAIN | Errno::NOMEM)),
        _ => false,
    };
    is_out_of_resources || crate::error::is_disk_full(error)
}
