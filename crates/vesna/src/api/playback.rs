//! The routes of a player: the stream of a file that may still be arriving, and its position.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::ops::Range;

use axum::body::Body;
use axum::extract::Path;
use axum::http::{HeaderMap, Method};
use axum::response::Response;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, ContentStream, Download, Error, Playback, Timeline};

use super::content::{BLOCK_LEN, Part, find_media_type, refuse_range};
use super::downloads::{DownloadItem, DownloadList};
use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult};

/// The most recordings that the page offers to continue.
const MAX_BEGUN_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct PlaybackStart {
    pub download: Option<Download>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlaybackUpdate {
    #[serde(default)]
    pub position_s: u32,
    #[serde(default)]
    pub duration_s: u32,
    #[serde(default)]
    pub is_played: bool,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/content/stream/{hash}", get(get_stream))
        .route("/api/playback", post(start_playback).get(list_begun_downloads))
        .route("/api/playback/{hash}", put(set_playback))
        .route("/api/playback/{hash}/timeline", get(get_timeline))
}

pub(super) async fn start_playback(
    app: App,
    Input(item): Input<DownloadItem>,
) -> JsonResult<PlaybackStart> {
    if item.members.is_some() || item.stable_link.is_some() {
        return Err(ApiError::invalid_input(
            "members and stable_link must be absent: play one file",
        ));
    }
    Ok(Json(PlaybackStart { download: app.node.start_playback(item.into_request(None)?).await? }))
}

pub(super) async fn list_begun_downloads(app: App) -> Result<DownloadList, ApiError> {
    Ok(DownloadList { downloads: app.node.list_begun_downloads(MAX_BEGUN_COUNT).await? })
}

pub(super) async fn set_playback(
    app: App,
    Path(hash): Path<ContentHash>,
    Input(PlaybackUpdate { position_s, duration_s, is_played }): Input<PlaybackUpdate>,
) -> JsonResult<()> {
    let playback = Playback { position_s, duration_s, is_played, ..Playback::default() };
    Ok(Json(app.node.set_playback(hash, playback).await?))
}

pub(super) async fn get_timeline(
    app: App,
    Path(hash): Path<ContentHash>,
) -> JsonResult<Option<Timeline>> {
    Ok(Json(app.node.read_timeline(hash).await?))
}

/// The status waits for the first byte, so that a request which can get none has the cause.
pub(super) async fn get_stream(
    app: App,
    Path(hash): Path<ContentHash>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let stream = app.node.open_stream(hash);
    let description = stream.read_block(0, 0).await?;
    let Some(part) = Part::select(&headers, description.size) else {
        return Ok(refuse_range(description.size));
    };
    let mut reader = RangeReader { stream, range: part.range.clone() };
    let body = if method == Method::HEAD {
        Body::empty()
    } else {
        let first_block = reader.read_block().await?;
        let later_blocks = stream::try_unfold(reader, async |mut reader| {
            // An error discards what hyper has not flushed, and it flushes when the body is pending.
            tokio::task::yield_now().await;
            Ok::<_, Error>(reader.read_block().await?.map(|block| (block, reader)))
        });
        Body::from_stream(stream::iter(first_block.map(Ok)).chain(later_blocks))
    };
    Ok(part.build_response(description.name.and_then(find_media_type), body))
}

/// An error ends the connection short of its `Content-Length`, which no client takes for a success.
struct RangeReader {
    stream: ContentStream,
    /// The bytes that have not been read.
    range: Range<u64>,
}

impl RangeReader {
    async fn read_block(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let Range { start, end } = self.range;
        if start == end {
            return Ok(None);
        }
        let block = self.stream.read_block(start, BLOCK_LEN.min(end - start)).await?;
        self.range.start += block.bytes.len() as u64;
        Ok(Some(block.bytes))
    }
}
