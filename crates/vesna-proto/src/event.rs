//! What the protocol reports to the node's owner.

use serde::{Deserialize, Serialize};

use crate::{Beacon, ContentHash, FileInfo};

/// Identifies one of this node's searches. It never leaves the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SearchId(pub u64);

/// Something that happened to this node's own searches, downloads or uploads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A hit arrived. A file with several holders is reported again as further hits arrive.
    SearchResult {
        /// The search that the hit answers.
        search: SearchId,
        /// The source's description of the file.
        file: FileInfo,
        /// The distinct hits for the file that this hit's query has had, or 0 for an own file.
        source_count: u32,
    },
    /// A search has judged whether its list is complete. Late hits may still arrive and change that.
    SearchProgress {
        /// The search.
        search: SearchId,
        /// Its new state.
        state: SearchState,
    },
    /// The first chunk since the download was started or resumed is verified and stored.
    DownloadStarted {
        /// The source's description of the file. Its `size` is now proved.
        file: FileInfo,
    },
    /// Every chunk is verified and stored. The caller publishes the file.
    DownloadVerified {
        /// The download, which no longer exists.
        hash: ContentHash,
    },
    /// Three locators have found no usable source. The download waits until the caller stops it.
    ///
    /// It is reported again only after another chunk.
    DownloadUnavailable {
        /// The download, which is still running.
        hash: ContentHash,
        /// The cause.
        error: DownloadError,
    },
    /// A file of [`crate::Protocol::start_fetch`] is verified.
    ContentFetched {
        /// The fetch, which no longer exists.
        hash: ContentHash,
        /// The whole file.
        content: Vec<u8>,
    },
    /// A circuit with an end at this node stopped working.
    CircuitBroken {
        /// The file that the circuit carried.
        hash: ContentHash,
        /// This node's end.
        role: Role,
        /// The cause.
        reason: BreakReason,
    },
    /// A beacon arrived, which may be a friend's.
    Beacon(Beacon),
    /// The route keys could not be stored. Until they are, a restart may break routes.
    KeySaveFailed(std::io::ErrorKind),
}

/// What the holders that answered a search have said. It cannot know who did not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SearchState {
    /// Holders have more matches, and the search is asking for them.
    Paging,
    /// No holder has said that it has more, and a second query has yet to confirm that.
    Confirming,
    /// Two queries in a row have left nothing to find, and the files that were asked for again have arrived.
    Complete,
    /// More files match than a search asks for by itself, or its list is not confirmed.
    Incomplete,
}

impl SearchState {
    /// Returns whether the search sends no further query by itself.
    pub fn is_finished(self) -> bool {
        matches!(self, Self::Complete | Self::Incomplete)
    }
}

/// An end of a circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The end that requests chunks.
    Downloader,
    /// The end that holds the file.
    Source,
}

/// Why a circuit stopped working.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum BreakReason {
    #[error("a link on the route is down")]
    LinkDown,
    #[error("a link on the route has no capacity for this circuit")]
    Congested,
    #[error("a relay cannot open the route")]
    InvalidRoute,
    #[error("the route has expired")]
    RouteExpired,
    #[error("the other end stopped responding")]
    Timeout,
    #[error("the source is busy with other downloads of this file")]
    SourceBusy,
    #[error("the source no longer has the file")]
    SourceUnavailable,
    #[error("the source's copy does not match the hash")]
    CorruptData,
}

/// Why a download has no source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum DownloadError {
    #[error("no reachable node shares a file with this hash")]
    NotFound,
    #[error("no reachable copy matches the hash")]
    CorruptData,
}

/// Why a download is not receiving data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum StallReason {
    #[error("waiting for other downloads to finish")]
    Queued,
    #[error("no entry friend is online, or the monthly quota is used up")]
    Offline,
    #[error("searching for a source")]
    Searching,
    #[error("waiting for a node that shares the file")]
    NotFound,
    #[error("connecting to a source")]
    Connecting,
    #[error("the disk is full")]
    DiskFull,
    #[error("the partial download cannot be written")]
    WriteFailed,
    #[error(transparent)]
    #[serde(untagged)]
    Broken(BreakReason),
}

/// The state of a running download.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DownloadStatus {
    /// The size in bytes, once it is proved.
    pub size: Option<u64>,
    /// The bytes that are verified and stored. Never decreases.
    pub verified_bytes: u64,
    /// The number of circuits that are delivering data.
    pub circuit_count: usize,
    /// Why no data is arriving, if none is.
    pub stall: Option<StallReason>,
}
