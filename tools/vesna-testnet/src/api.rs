//! The fields of the local API's responses that the harness reads.
//!
//! They are declared here, and not imported from the node, so that `bench/compare.py` can build the
//! harness around the node of another commit.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::path::PathBuf;

use serde::Deserialize;
use vesna_node::ContentHash;

#[derive(Deserialize)]
pub(crate) struct ErrorBody {
    pub(crate) code: String,
    pub(crate) message: String,
}

#[derive(Deserialize)]
pub(crate) struct Status {
    pub(crate) online_friend_count: usize,
    pub(crate) is_indexing: bool,
    pub(crate) counters: BTreeMap<String, u64>,
}

#[derive(Deserialize)]
pub(crate) struct MirrorStatus {
    pub(crate) is_idle: bool,
    pub(crate) copy_count: u64,
    pub(crate) used_bytes: u64,
}

#[derive(Deserialize)]
pub(crate) struct SearchResult {
    pub(crate) hash: ContentHash,
}

#[derive(Deserialize)]
pub(crate) struct DownloadList {
    pub(crate) downloads: Vec<Download>,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Download {
    pub(crate) hash: ContentHash,
    pub(crate) state: DownloadState,
    pub(crate) path: Option<PathBuf>,
    pub(crate) verified_bytes: u64,
    pub(crate) failure: Option<DownloadFailure>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DownloadState {
    Completed,
    #[serde(other)]
    Other,
}

#[derive(Clone, Deserialize)]
pub(crate) struct DownloadFailure {
    reason: String,
    message: Option<String>,
}

impl Display for DownloadFailure {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match &self.message {
            Some(message) => write!(formatter, "{}: {message}", self.reason),
            None => formatter.write_str(&self.reason),
        }
    }
}

#[derive(Clone, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(crate) enum Event {
    #[serde(
        alias = "download_started",
        alias = "download_progress",
        alias = "download_completed",
        alias = "download_failed"
    )]
    DownloadChanged(Download),
    CircuitBroken(CircuitBreak),
    #[serde(other)]
    Other,
}

#[derive(Clone, Deserialize)]
pub(crate) struct CircuitBreak {
    pub(crate) hash: ContentHash,
    pub(crate) role: Role,
    pub(crate) reason: String,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Role {
    Downloader,
    Source,
}
