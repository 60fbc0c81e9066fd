//! The state of an import into the mirror.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

/// How far an import is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportStatus {
    /// Whether it is running, or how it has ended.
    pub state: ImportState,
    /// Why it has failed, in English.
    pub failure: Option<String>,
    /// The files that are now copies.
    pub imported_count: u64,
    /// Their size, in bytes.
    pub imported_bytes: u64,
    /// The files that the catalog does not list, or that are stored or purged.
    pub skipped_count: u64,
    /// The missing files that are withdrawn, pending in a share, or unshared downloads.
    pub withheld_count: u64,
    /// The missing files that do not fit into the quota or the disk.
    pub no_space_count: u64,
    /// The files that are in none of the shards that the quota holds, if the catalog has others.
    pub beyond_quota_count: u64,
    /// The parts of the catalog that have not arrived, and whose files count as skipped.
    pub missing_shard_count: usize,
    /// The number of damaged and unreadable files.
    pub problem_count: u64,
    /// The first 1,000 of them.
    pub problems: Vec<ImportProblem>,
    /// The hidden and system directories and the recycle bins, which were not entered.
    pub hidden_directory_count: u64,
    /// The paths of the first 1,000 of them. Untrusted text.
    pub hidden_directories: Vec<String>,
}

/// The state of an import.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportState {
    /// It waits for the mirror's part of the catalog.
    #[default]
    Waiting,
    /// It reads files.
    Running,
    /// It has seen every file.
    Completed,
    /// The user has ended it, or has turned the mirror off.
    Cancelled,
    /// The mirror's disk has refused a write.
    Failed,
}

impl ImportState {
    /// Returns whether the import has ended.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Waiting | Self::Running)
    }
}

/// A file that was not imported, although it may be a missing one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportProblem {
    /// Its path. Untrusted text.
    pub path: String,
    /// Why it cannot be read, in English. `None` if it has a missing file's name and other content.
    pub error: Option<String>,
}

/// What the event loop and the thread of an import share.
#[derive(Default)]
pub(crate) struct Import {
    status: Mutex<ImportStatus>,
    pub(crate) is_cancelled: Arc<AtomicBool>,
}

impl Import {
    pub(crate) fn lock_status(&self) -> MutexGuard<'_, ImportStatus> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
