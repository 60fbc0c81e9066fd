//! The routes that serve complete files, and the form of every response that has content.
//!
//! A file's name and bytes come from a stranger. It is served as a media type from a fixed list or
//! as opaque bytes, as an attachment, and under the guard's sandbox policy. Each of the three
//! alone keeps it from running in the page's origin. No byte is sent that does not match the hash.

use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures_util::stream;
use tokio::task::spawn_blocking;
use vesna_node::ContentHash;

use super::error::ApiError;
use super::handler::{App, AppRouter, resolve_path};

/// How much of a range is verified before its status is sent. A player asks for the whole rest of
/// the file at each seek, and must not wait for gigabytes. Damage beyond this aborts the response.
const MAX_PRECHECK_LEN: u64 = 64 << 20;

/// How much of that one job verifies.
const PRECHECK_STEP_LEN: u64 = 4 << 20;

pub(super) const BLOCK_LEN: u64 = 256 << 10;

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/content/{hash}", get(get_content))
        .route("/api/content/preview", get(get_previewed_file))
}

pub(super) async fn get_content(
    app: App,
    Path(hash): Path<ContentHash>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let reader = app.node.open_content(hash).await?;
    if method != Method::HEAD {
        app.node.claim_download(hash).await?;
    }
    let (size, media_type) = (reader.file().file.size, find_media_type(&reader.file().path));
    send_content(reader, size, media_type, &method, &headers).await
}

/// The query may also have the `token`, which the guard reads.
#[derive(serde::Deserialize)]
struct PreviewQuery {
    path: std::path::PathBuf,
}

/// The file has no hash yet, so it is sent as it is.
async fn get_previewed_file(
    app: App,
    Query(PreviewQuery { path }): Query<PreviewQuery>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let file = app.node.open_previewed_file(resolve_path("path", &path)?).await?;
    let size = file.metadata().map_err(ApiError::io)?.len();
    send_content(file, size, find_media_type(&path), &method, &headers).await
}

async fn send_content(
    mut reader: impl Read + Seek + Send + 'static,
    size: u64,
    media_type: Option<&str>,
    method: &Method,
    headers: &HeaderMap,
) -> Result<Response, ApiError> {
    let Some(part) = Part::select(headers, size) else { return Ok(refuse_range(size)) };
    let Range { start, end } = part.range;
    let precheck_len = match part.is_requested {
        // The response has no byte that could be wrong.
        _ if method == Method::HEAD => 0,
        true => MAX_PRECHECK_LEN.min(end - start),
        false => size,
    };
    let mismatch = |_| vesna_store::Error::ContentMismatch;
    reader.seek(SeekFrom::Start(start)).map_err(mismatch)?;
    // Other requests get the pool's threads between two steps, and a client that leaves ends them.
    for offset in (0..precheck_len).step_by(PRECHECK_STEP_LEN as usize) {
        let step_len = PRECHECK_STEP_LEN.min(precheck_len - offset);
        let verify =
            move || io::copy(&mut reader.by_ref().take(step_len), &mut io::sink()).map(|_| reader);
        reader = spawn_blocking(verify).await.map_err(ApiError::io)?.map_err(mismatch)?;
    }
    reader.seek(SeekFrom::Start(start)).map_err(mismatch)?;
    Ok(part.build_response(media_type, stream_blocks(reader.take(end - start))))
}

/// The bytes of a file that a response has.
pub(super) struct Part {
    pub(super) range: Range<u64>,
    size: u64,
    /// Whether a `Range` header has selected it.
    is_requested: bool,
}

impl Part {
    /// Returns `None` if `headers` have a range that a file of `size` bytes cannot satisfy.
    pub(super) fn select(headers: &HeaderMap, size: u64) -> Option<Self> {
        // RFC 9110, section 14.2: a server ignores a range in a unit that it does not know.
        let ranges = headers.get(header::RANGE).and_then(strip_byte_unit);
        let range = ranges.map_or(Some(0..size), |ranges| parse_range(ranges, size))?;
        Some(Self { range, size, is_requested: ranges.is_some() })
    }

    pub(super) fn build_response(self, media_type: Option<&str>, body: Body) -> Response {
        let Self { range: Range { start, end }, size, is_requested } = self;
        let headers = [
            (header::CONTENT_TYPE, media_type.unwrap_or("application/octet-stream")),
            (header::CONTENT_DISPOSITION, "attachment"),
            (header::ACCEPT_RANGES, "bytes"),
            (header::CONTENT_LENGTH, &(end - start).to_string()),
        ];
        let status = if is_requested { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        let range = is_requested
            .then(|| [(header::CONTENT_RANGE, format!("bytes {start}-{}/{size}", end - 1))]);
        (status, headers, range, body).into_response()
    }
}

pub(super) fn refuse_range(size: u64) -> Response {
    let headers = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
    (StatusCode::RANGE_NOT_SATISFIABLE, headers).into_response()
}

/// Returns the ranges of the `Range` header `value`, if its unit is `bytes`.
fn strip_byte_unit(value: &HeaderValue) -> Option<&str> {
    let (unit, ranges) = value.to_str().ok()?.split_once('=')?;
    unit.eq_ignore_ascii_case("bytes").then_some(ranges)
}

/// Returns the one range of a file of `size` bytes that `ranges` asks for.
fn parse_range(ranges: &str, size: u64) -> Option<Range<u64>> {
    let ranges = http_range_header::parse_range_header(&format!("bytes={ranges}")).ok()?;
    match ranges.validate(size).ok()?.as_slice() {
        [range] if *range.end() < size => Some(*range.start()..range.end() + 1),
        _ => None,
    }
}

fn stream_blocks<R: Read + Send + 'static>(reader: io::Take<R>) -> Body {
    let read_block = |mut reader: io::Take<R>| {
        let mut block = Vec::new();
        reader.by_ref().take(BLOCK_LEN).read_to_end(&mut block)?;
        io::Result::Ok((!block.is_empty()).then_some((block, reader)))
    };
    Body::from_stream(stream::try_unfold(reader, move |reader| async move {
        spawn_blocking(move || read_block(reader)).await?
    }))
}

/// Playlists are absent on purpose: a player would fetch the URLs in them.
pub(super) fn find_media_type(path: impl AsRef<std::path::Path>) -> Option<&'static str> {
    Some(match path.as_ref().extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("mp3") => "audio/mpeg",
        Some("ogg" | "oga" | "opus") => "audio/ogg",
        Some("flac") => "audio/flac",
        Some("wav") => "audio/wav",
        Some("aac") => "audio/aac",
        Some("m4a" | "m4b") => "audio/mp4",
        Some("mp4" | "m4v") => "video/mp4",
        Some("weba") => "audio/webm",
        Some("webm") => "video/webm",
        _ => return None,
    })
}
