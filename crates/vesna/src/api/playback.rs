//! The routes of a player: the stream of a file that may still be arriving, and its position.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::ops::Range;

use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, Method};
use axum::response::Response;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, ContentStream, Download, Error, Playback, StreamHeader, Timeline};

use super::content::{BLOCK_LEN, Part, find_media_type, refuse_range};
use super::downloads::{DownloadItem, DownloadList};
use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult};

/// The most recordings that the page offers to continue.
const MAX_BEGUN_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct PlaybackStart {
    pub download: Option<Download>,
    #[serde(default)]
    pub lock_count: u64,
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

/// The fields of a [`StreamHeader`]. The query may also have the `token`, which the guard reads.
#[derive(Default, Deserialize)]
pub(super) struct StreamQuery {
    #[serde(default, with = "hex")]
    header: Vec<u8>,
    #[serde(default)]
    start: u64,
    end: Option<u64>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/content/stream/{hash}", get(get_stream))
        .route("/api/playback", post(start_playback).get(list_begun_downloads))
        .route("/api/playback/{hash}", put(set_playback))
        .route("/api/playback/{hash}/timeline", get(get_timeline))
        .route("/api/playback/{hash}/header", get(get_stream_header))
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
    let download = app.node.start_playback(item.into_request(None)?).await?;
    Ok(Json(PlaybackStart { download, lock_count: app.guard.get_lock_count() }))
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

pub(super) async fn get_stream_header(
    app: App,
    Path(hash): Path<ContentHash>,
) -> JsonResult<Option<StreamHeader>> {
    Ok(Json(app.node.read_stream_header(hash).await?))
}

/// The status waits for the first byte, so that a request which can get none has the cause.
pub(super) async fn get_stream(
    app: App,
    Path(hash): Path<ContentHash>,
    Query(StreamQuery { header, start, end }): Query<StreamQuery>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let stream = app.node.open_stream(hash);
    let description = stream.read_block(0, 0).await?;
    let end = end.unwrap_or(description.size);
    if start > end || end > description.size {
        return Err(ApiError::invalid_input(format!(
            "start={start} and end={end} must ascend, and be at most the size {}",
            description.size
        )));
    }
    let size = header.len() as u64 + end - start;
    let Some(part) = Part::select(&headers, size) else { return Ok(refuse_range(size)) };
    let mut reader = RangeReader { stream, header, file_offset: start, range: part.range.clone() };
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
    /// The first bytes of the stream. The file follows from `file_offset` on.
    header: Vec<u8>,
    file_offset: u64,
    /// The bytes of the stream that have not been read.
    range: Range<u64>,
}

impl RangeReader {
    async fn read_block(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let Range { start, end } = self.range;
        if start == end {
            return Ok(None);
        }
        let header_len = self.header.len() as u64;
        let bytes = if start < header_len {
            self.header[start as usize..end.min(header_len) as usize].to_vec()
        } else {
            let offset = self.file_offset + (start - header_len);
            self.stream.read_block(offset, BLOCK_LEN.min(end - start)).await?.bytes
        };
        self.range.start += bytes.len() as u64;
        Ok(Some(bytes))
    }
}
