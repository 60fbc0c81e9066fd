//! The routes about the node as a whole.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use vesna_node::{Cause, ErrorKind, Status, TrafficSample};

use super::connections::MAX_EVENT_STREAM_COUNT;
use super::error::ApiError;
use super::handler::{App, AppRouter, JsonResult, stream_lines};

#[derive(Serialize, Deserialize)]
pub struct StatusResponse {
    pub version: String,
    #[serde(flatten)]
    pub status: Status,
}

#[derive(Serialize, Deserialize)]
pub struct TrafficList {
    pub samples: Vec<TrafficSample>,
}

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
enum StreamError {
    #[error(
        "{max_count} commands or pages already wait for this node; its downloads go on, and `vesna download list` shows them"
    )]
    TooManyEventStreams { max_count: usize },
}

impl Cause for StreamError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::Busy
    }
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/status", get(get_status))
        .route("/api/traffic", get(get_traffic))
        .route("/api/events", get(stream_events))
        .route("/api/rotate-key", post(rotate_key))
        .route("/api/shutdown", post(shut_down))
}

async fn get_status(app: App) -> JsonResult<StatusResponse> {
    let version = env!("CARGO_PKG_VERSION").to_owned();
    Ok(Json(StatusResponse { version, status: app.node.get_status().await? }))
}

async fn get_traffic(app: App) -> JsonResult<TrafficList> {
    Ok(Json(TrafficList { samples: app.node.get_traffic().await? }))
}

async fn stream_events(app: App) -> Result<Response, ApiError> {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_EVENT_STREAM_COUNT);
    let permit = (PERMITS.try_acquire())
        .map_err(|_| StreamError::TooManyEventStreams { max_count: MAX_EVENT_STREAM_COUNT })?;
    // The closure keeps the permit for as long as the stream exists.
    Ok(stream_lines(app.node.subscribe().inspect(move |_| _ = &permit)))
}

async fn rotate_key(app: App) -> JsonResult<()> {
    Ok(Json(app.node.rotate_key().await?))
}

async fn shut_down(app: App) -> JsonResult<()> {
    // A wipe has begun in a directory that is not initialized, and must not wait.
    if !vesna_store::is_initialized(&app.data_directory.lock().await) {
        return Ok(Json(app.node.shut_down().await?));
    }
    app.node.drain();
    Ok(Json(app.node.wait_until_stopped().await?))
}
