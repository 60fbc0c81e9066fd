//! What the records say about one downloaded file.

use vesna_downloads::{Presence, SavedFile};
use vesna_proto::ContentHash;

/// A file that a download has saved, whether or not the list of downloads still has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedDownload {
    /// Where it is.
    pub file: SavedFile,
    /// What it contained when it was saved.
    pub hash: ContentHash,
    /// What the last check found at its path.
    pub presence: Presence,
    /// In seconds since the Unix epoch.
    pub saved_at_unix_s: u64,
    /// Until when other nodes can fetch it by its hash, if they can now.
    pub offered_until_unix_s: Option<u64>,
    /// Whether it is a file of the user's, which a request has found at its destination.
    pub is_own: bool,
    /// Whether it may be the user's own, so that deleting it needs a confirmation.
    pub is_unproven: bool,
}
