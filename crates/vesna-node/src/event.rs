//! What a node reports as it happens.

use serde::{Deserialize, Serialize};
use vesna_proto::{BreakReason, ContentHash, Role};

use crate::{Download, Friend};

/// An item of [`crate::Handle::subscribe`]. In JSON, the field `event` names the variant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A download was requested, paused or resumed, or its file went missing or came back.
    DownloadChanged(Download),
    /// The first chunk since the download was started or resumed is verified.
    DownloadStarted(Download),
    /// Sent once a second for each running download that has changed.
    DownloadProgress(Download),
    /// The file is on disk under `path`. Sent once for each output path.
    DownloadCompleted(Download),
    /// The download failed. Its verified chunks are kept, and it can be resumed.
    DownloadFailed(Download),
    /// The download was cancelled, or taken off the list.
    DownloadRemoved(Download),
    /// A circuit with an end at this node stopped working.
    CircuitBroken(CircuitBreak),
    /// A friend was added, connected or disconnected.
    FriendChanged(Friend),
    /// The set of shared files changed.
    LibraryChanged,
}

/// A circuit that stopped working.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitBreak {
    /// The file that the circuit carried.
    pub hash: ContentHash,
    /// This node's end.
    pub role: Role,
    /// The cause.
    pub reason: BreakReason,
    /// When the break was detected, in seconds since the Unix epoch.
    pub at_unix_s: u64,
}
