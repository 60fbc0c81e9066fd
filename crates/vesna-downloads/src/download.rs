//! What a user sees of an entry.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, StallReason};

/// A request for a file or a collection. Requests for one hash to several paths share one transfer.
///
/// The large fields that most lack are boxed, since a reply may have 20,000.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Download {
    /// Identifies the request, across restarts too.
    pub id: u64,
    /// The hash of the content.
    pub hash: ContentHash,
    /// The name from the link or the search result, or else the source's. Untrusted text.
    pub name: Option<String>,
    /// The directories that go with `name`, joined by `/`. Untrusted text.
    pub directory: String,
    /// The size in bytes, once known. For a collection, that of its members.
    pub size: Option<u64>,
    /// Where the file or the collection's directory is. Before that, the output path, if any.
    #[serde(serialize_with = "crate::path_format::optional::serialize_lossily")]
    pub path: Option<PathBuf>,
    /// The stage.
    pub state: DownloadState,
    /// What is at `path`, once the download has been completed.
    pub presence: Option<Presence>,
    /// The bytes that are verified, and that survive a power loss.
    pub verified_bytes: u64,
    /// The recent rate, in bytes per second.
    pub bytes_per_s: u64,
    /// The estimated seconds until completion.
    pub remaining_s: Option<u64>,
    /// The number of circuits that are delivering data.
    pub circuit_count: usize,
    /// Why a running download receives no data.
    pub stall: Option<StallReason>,
    /// Why the download failed.
    pub failure: Option<Box<DownloadFailure>>,
    /// Present once the download is known to be a collection.
    pub collection: Option<Box<CollectionSummary>>,
    /// Present if the download is a file of a collection.
    pub member_of: Option<Membership>,
    /// Whether the file belongs to a collection whose edition does not list its content.
    pub is_retracted: bool,
    /// Whether the file has been taken off the list. It can still be found and deleted.
    #[serde(default)]
    pub is_cleared: bool,
    /// Whether the node has fetched the file ahead, and may delete it again.
    #[serde(default)]
    pub is_prefetched: bool,
    /// How far the user has listened to the content, if at all.
    pub playback: Option<Playback>,
    /// Until when, in seconds since the Unix epoch, others can fetch the completed file by its hash.
    ///
    /// The state machine leaves this field and those below it to its caller.
    pub offered_until_unix_s: Option<u64>,
    /// When the newest file was saved, in seconds since the Unix epoch.
    pub saved_at_unix_s: Option<u64>,
    /// Whether the user has added the completed file to the library, where searches find it.
    pub is_in_library: bool,
    /// The user's name for the known publisher who has signed the collection.
    pub publisher_name: Option<String>,
}

/// The stage of a [`Download`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DownloadState {
    /// Queued, waiting for a holder, receiving or being flushed to disk.
    Running,
    /// Stopped by the user.
    Paused,
    /// A collection, or a member, that the user has stopped. Its partial data is deleted.
    Cancelled,
    /// Verified and on disk under its name.
    Completed,
    /// Stopped by a cause that waiting cannot end. It can be resumed.
    Failed,
    /// Completed, but the file is gone, altered or on an absent disk.
    Missing,
}

impl DownloadState {
    /// Returns whether a request in this state has been completed.
    pub fn is_finished(self) -> bool {
        matches!(self, Self::Completed | Self::Missing)
    }
}

/// Why a download failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum DownloadFailure {
    #[error("the file cannot be saved: {}", .0.message)]
    SaveFailed(FailureCause),
    #[error("the verified data keeps changing on disk; check the disk of the data directory")]
    UnstableDisk,
    #[error("the collection is refused: {}", .0.message)]
    InvalidCollection(FailureCause),
    #[error("at most {max_count} downloads can be unfinished; remove some")]
    TooManyDownloads { max_count: usize },
    #[error("the collection lists one file more than {max_count} times")]
    RepeatedFile { max_count: usize },
    #[error("the collection lists {listed_size} bytes for a file that has {size} bytes")]
    FalseSize { listed_size: u64, size: u64 },
    #[error("the collection has no file or directory {path:?}")]
    UnknownMember { path: String },
    #[error(
        "{path:?} is not the file that the publisher has signed under this name; it is edited or your own, or cannot be renamed. Move or rename it"
    )]
    NameConflict { path: String },
}

/// The error behind a [`DownloadFailure`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FailureCause {
    /// One line of English.
    pub message: String,
    /// The error's stable identifier, such as `permission_denied`.
    pub cause: String,
    /// The values that `message` names.
    pub parameters: serde_json::Map<String, serde_json::Value>,
}

/// What a collection's request adds to a [`Download`], whose figures are the sums of its members'.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionSummary {
    /// The number of files that the collection lists.
    pub file_count: usize,
    /// The number of those files that have a download. The others were not chosen, or deleted.
    pub requested_file_count: usize,
    /// The number of those downloads that are completed.
    pub completed_file_count: usize,
    /// The number of further members, which the edition does not list.
    pub retracted_file_count: usize,
    /// The number of members that are saved under another path than the edition lists.
    #[serde(default)]
    pub renamed_file_count: usize,
    /// The listed paths of a signed collection at which its directory has other content.
    #[serde(default)]
    pub conflicting_paths: Vec<String>,
    /// Whether it has no download, and each of its files was deleted by a command or never selected.
    #[serde(default)]
    pub is_emptied: bool,
    /// The key whose signature of the collection is valid, if it is signed.
    pub publisher_key: Option<String>,
    /// Orders the editions that have one key and one title.
    pub serial: u64,
    /// Whether the node knows of a newer edition.
    pub is_superseded: bool,
    /// Whether the node knows that the key is revoked.
    pub is_revoked: bool,
    /// Whether a known publisher's mark waits for the lookup of the edition's stable link.
    pub is_resolving: bool,
    /// Whether that lookup has failed, so that the mark waits for a later one.
    #[serde(default)]
    pub is_unchecked: bool,
}

/// The position of a file in a collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The ID of the collection's download.
    pub id: u64,
    /// The index of the file in the collection, from 0.
    pub index: usize,
}

/// How far the user has listened. It has no time of day, which a seized machine would show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Playback {
    /// Where playing continues, in seconds.
    pub position_s: u32,
    /// The playing time in seconds, or 0 if it is unknown.
    pub duration_s: u32,
    /// Whether the recording has been played to its end, or the user has marked it so.
    pub is_played: bool,
    /// Higher for a position that was saved later.
    pub serial: u64,
}

/// What a player cannot tell from the headers of a recording.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The timestamp of the first sample in seconds, which is above 0 in a capture of a broadcast.
    pub start_s: f64,
    /// The playing time in seconds, or 0 if it is unknown or the headers have it.
    pub duration_s: f64,
    /// Whether it is a chain of Ogg streams, of which a browser may play only the first.
    pub is_chained: bool,
}

/// What is at the path of a download.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// The downloaded content.
    #[default]
    Present,
    /// A file with other content, as after its tags were edited.
    Altered,
    /// Nothing can be said, because its disk or its output directory is absent or unreadable.
    DiskAbsent,
    /// No file.
    Gone,
}

impl Presence {
    /// Returns the state of a finished entry whose file has this presence.
    pub(crate) fn to_state(self) -> DownloadState {
        if self == Self::Present { DownloadState::Completed } else { DownloadState::Missing }
    }
}
