//! What the handlers of every feature share.
//!
//! A feature's module has its bodies, its handlers and a `build_router`. Most handlers are one
//! call to the node's [`Handle`].

use std::path::PathBuf;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use futures_util::{Stream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use vesna_node::{Handle, Node};
use vesna_store::DownloadInventory;

use super::error::{ApiError, RequestError};
use super::gateway::Gateway;
use super::guard::Guard;
use crate::paths::expand_home;

/// The body limit of a route that takes a list: 200,000 paths of 1,300 bytes, or 4 million hashes.
pub(super) const LIST_BODY_LIMIT: DefaultBodyLimit = DefaultBodyLimit::max(256 << 20);

/// What the handlers share.
pub(super) struct AppState {
    pub(super) node: Handle,
    /// Held while a request changes the directory: its settings, its passphrase, or by a wipe.
    pub(super) data_directory: tokio::sync::Mutex<PathBuf>,
    /// The same path, for the wipe, which does not wait for that lock.
    pub(super) wiped_directory: PathBuf,
    pub(super) wipe_stage: tokio::sync::watch::Sender<WipeStage>,
    /// The node that takes over after a request has stopped `node`.
    pub(super) successor: tokio::sync::Mutex<Option<Node>>,
    /// Why `successor` has not started, although a request has stopped `node`.
    pub(super) restart_error: tokio::sync::Mutex<Option<vesna_node::Error>>,
    /// The downloads of `node`, for a wipe after [`Self::stop_for_rewrite`].
    pub(super) last_inventory: tokio::sync::Mutex<Option<DownloadInventory>>,
    pub(super) guard: Arc<Guard>,
    pub(super) devices: Arc<Gateway>,
}

/// How far `POST /api/wipe` has got.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum WipeStage {
    #[default]
    NotStarted,
    Running,
    Ended,
}

impl AppState {
    /// Stops the node for a request that rewrites its directory, and keeps its list of downloads. A
    /// wipe during the rewrite destroys the stored one first. It blocks.
    pub(super) fn stop_for_rewrite(&self) -> Result<(), vesna_node::Error> {
        let records = self.node.get_download_records().wait()?;
        let store_inventory = || {
            let inventory = records.export_inventory();
            *self.last_inventory.blocking_lock() = Some(inventory);
        };
        store_inventory();
        self.node.shut_down().wait()?;
        // A download may have ended during the stop.
        store_inventory();
        Ok(())
    }

    /// Resolves with the result of `future`, or with `None` once a wipe has ended, since the node or
    /// another request may hang.
    pub(super) async fn wait_unless_wiped<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut stages = self.wipe_stage.subscribe();
        let output = tokio::select! {
            output = future => Some(output),
            _ = stages.wait_for(|&stage| stage == WipeStage::Ended) => None,
        };
        let stage = stages.wait_for(|&stage| stage != WipeStage::Running).await;
        output.filter(|_| stage.is_ok_and(|stage| *stage == WipeStage::NotStarted))
    }
}

pub(super) type App = State<Arc<AppState>>;
pub(super) type AppRouter = Router<Arc<AppState>>;
pub(super) type JsonResult<T> = Result<Json<T>, ApiError>;

/// A JSON body of any `Content-Type`, so that `curl -d` works. The guard stops forged requests.
pub(super) struct Input<T>(pub(super) T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Input<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let body = Bytes::from_request(request, state)
            .await
            .map_err(|rejection| ApiError::new(rejection.status(), rejection))?;
        let body: &[u8] = if body.is_empty() { b"{}" } else { &body };
        let Json(value) = Json::from_bytes(body).map_err(ApiError::invalid_input)?;
        Ok(Self(value))
    }
}

/// Expands `~` in the request's field `name`, and rejects a relative path.
///
/// It removes the quotes that "Copy as path" adds on Windows. No absolute path starts with one.
pub(super) fn resolve_path(name: &str, path: &std::path::Path) -> Result<PathBuf, ApiError> {
    let unquoted = path.to_str().and_then(|text| text.strip_prefix('"')?.strip_suffix('"'));
    let path = expand_home(unquoted.map_or(path, AsRef::as_ref));
    if path.is_absolute() {
        return Ok(path);
    }
    Err(RequestError::PathNotAbsolute { name: name.to_owned(), path: path.display().to_string() }
        .into())
}

/// Sends each of `items` as a line of JSON.
pub(super) fn stream_lines(items: impl Stream<Item: Serialize> + Send + 'static) -> Response {
    let lines = items.map(|item| serde_json::to_string(&item).map(|line| line + "\n"));
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}

/// Sends a JSON object whose one field `name` has `items`, without encoding it in memory as a whole.
pub(super) fn stream_list<T: Serialize + Send + 'static>(
    name: &str,
    items: Vec<T>,
) -> Result<Response, ApiError> {
    let encode_item = |index: usize, item: &T| {
        let mut part = if index == 0 { Vec::new() } else { vec![b','] };
        serde_json::to_writer(&mut part, item).map(|()| part)
    };
    let (prefix, suffix) = (format!("{{\"{name}\":[").into_bytes(), b"]}".to_vec());
    let mut body_len = prefix.len() + suffix.len();
    for (index, item) in items.iter().enumerate() {
        body_len += encode_item(index, item).map_err(ApiError::io)?.len();
    }
    let parts = items.into_iter().enumerate().map(move |(index, item)| encode_item(index, &item));
    let parts = [Ok(prefix)].into_iter().chain(parts).chain([Ok(suffix)]);
    let headers = [
        (header::CONTENT_TYPE, "application/json".to_owned()),
        (header::CONTENT_LENGTH, body_len.to_string()),
    ];
    Ok((headers, Body::from_stream(futures_util::stream::iter(parts))).into_response())
}
