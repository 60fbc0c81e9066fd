//! The bodies of requests, and of the responses that are not plain `vesna_node` types.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vesna_node::{Download, Friend, Invite, Share, Status, TrafficSample};

/// The duration of a search that names none, in seconds.
pub const DEFAULT_SEARCH_TIMEOUT_S: f64 = 10.0;

/// The longest search, in seconds. Hits are not accepted for longer.
pub const MAX_SEARCH_TIMEOUT_S: f64 = 60.0;

/// The most files in one page of the library.
pub const MAX_PAGE_LEN: usize = 1000;

#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    pub code: String,
    pub message: String,
}

#[derive(Serialize, Deserialize)]
pub struct LoginCode {
    pub code: String,
}

#[derive(Serialize, Deserialize)]
pub struct LoginCodeRequest {
    pub link: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Login {
    pub token: String,
    pub content_token: String,
    pub link: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    pub query: String,
    pub timeout_s: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct DownloadRequest {
    pub hash: String,
    pub output: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct NameRequest {
    pub name: String,
}

#[derive(Serialize, Deserialize)]
pub struct AcceptRequest {
    pub name: String,
    pub code: String,
}

#[derive(Serialize, Deserialize)]
pub struct PathRequest {
    pub path: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct StatusResponse {
    pub version: String,
    #[serde(flatten)]
    pub status: Status,
}

#[derive(Serialize, Deserialize)]
pub struct InviteResponse {
    #[serde(flatten)]
    pub invite: Invite,
    pub qr_rows: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct DownloadList {
    pub downloads: Vec<Download>,
}

#[derive(Serialize, Deserialize)]
pub struct FriendList {
    pub friends: Vec<Friend>,
}

#[derive(Serialize, Deserialize)]
pub struct ShareList {
    pub shares: Vec<Share>,
}

#[derive(Serialize, Deserialize)]
pub struct TrafficList {
    pub samples: Vec<TrafficSample>,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryList {
    pub path: PathBuf,
    pub parent: Option<PathBuf>,
    pub directories: Vec<DirectoryEntry>,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: String,
    pub path: PathBuf,
}
