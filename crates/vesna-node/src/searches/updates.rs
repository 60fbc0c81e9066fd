//! What a search is started with, and what it reports.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::terms::Rank;
use vesna_proto::{ContentHash, FileInfo};
use vesna_store::CollectionClaim;

use crate::Gap;

/// The options of [`crate::Handle::start_search`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchOptions {
    /// When the stream ends, at most 60 s. Without it, that is after 10 s or the last page. It starts
    /// again when an entry comes online.
    pub timeout: Option<Duration>,
    /// Whether to ask for more results of the latest incomplete search with the same text.
    pub is_continuation: bool,
    /// The [`SearchProgress::search_id`] to continue. Without it, no search is taken from a stream
    /// that is still open.
    pub search_id: Option<u64>,
    /// Whether the stream has [`SearchUpdate::Progress`] items.
    pub reports_progress: bool,
    /// Whether to leave out all that comes from this node's library and from its other searches: own
    /// files, [`SearchResult::is_held`] and suggestions. It continues only a search of the same kind.
    pub is_network_only: bool,
}

/// An item of [`crate::Handle::start_search`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum SearchUpdate {
    /// A file was found, or a result with its hash has changed.
    Result(Box<SearchResult>),
    /// The state or the order has changed, or the stream ends.
    Progress(SearchProgress),
}

/// A file that matches. Everything but `rank`, `publisher` and `is_held` is a stranger's claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchResult {
    /// The description that a known publisher has signed, or else one of the best rank.
    #[serde(flatten)]
    pub file: Arc<FileInfo>,
    /// How well `file` matches the query.
    pub rank: Rank,
    /// The other names that hits gave this hash, each with its directory. None beside `publisher`.
    pub other_names: Vec<String>,
    /// The distinct answers of other nodes to one query, up to 99. A node can answer many times.
    pub source_count: u32,
    /// Whether this node already has the file.
    pub is_held: bool,
    /// What the file lists, if it is a collection.
    pub collection: Option<Box<CollectionClaim>>,
    /// The user's name for the publisher that has signed the collection. A lookup has found no revocation.
    pub publisher: Option<String>,
}

/// How far a search has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchProgress {
    /// Identifies the search for a continuation.
    pub search_id: u64,
    /// The state now. Late hits may change it until `is_final`.
    pub state: SearchState,
    /// Whether this is the last item of the stream.
    pub is_final: bool,
    /// Whether a continuation may find more.
    pub can_continue: bool,
    /// If nothing was found: the changes to the query after which something would be.
    pub suggestions: Vec<Suggestion>,
    /// All results so far, including those of the streams that this one continues.
    pub order: Vec<SearchRow>,
}

/// The position of a result in its list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchRow {
    /// The hash of the result.
    pub hash: ContentHash,
    /// The episodes of its series that were not found before it.
    pub gap: Option<Gap>,
    /// Whether a download of all results includes it.
    pub is_in_download_all: bool,
    /// Whether it is another holder's file with the same number as the row before it.
    pub is_duplicate: bool,
    /// Present if the result has its own row elsewhere, and is also an episode of this series.
    pub alias: Option<SearchAlias>,
}

/// The path under which a second series has a result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of a result")]
pub struct SearchAlias {
    pub directory: String,
    pub name: String,
}

/// What a search has observed. It cannot know of a holder whose answer never arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SearchState {
    /// The first answers are awaited. Never final.
    Searching,
    /// Holders are being asked for more, or for the revocation of a signer. Never final.
    Paging,
    /// No holder has said that it has more, and a second query has yet to confirm that. Never final.
    Confirming,
    /// A second query has found nothing new, and the files that it asked for again have arrived.
    Complete,
    /// More may be available: a holder has said so or has stopped answering, the network was too busy
    /// for a second query, or the timeout came first.
    Incomplete,
    /// No entry friend is online, so the query cannot be sent.
    Offline,
}

/// A change to a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suggestion {
    /// The part of the query to change.
    pub word: String,
    /// What to write instead, or `None` to drop it. It may be a stranger's text.
    pub replacement: Option<String>,
}
