//! The routes that read the disk: complete files for the player, and directories for the picker.
//!
//! A file's name and bytes come from a stranger. It is served as a media type from a fixed list or
//! as opaque bytes, as an attachment, and under the guard's sandbox policy. Each of the three
//! alone keeps it from running in the page's origin.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;
use std::{fs, io};

use axum::body::Body;
use axum::extract::{Path, Query, Request};
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tower_http::services::ServeFile;
use vesna_node::{ContentHash, ErrorKind};

use super::error::ApiError;
use super::routes::{App, AppRouter, JsonResult, resolve_path};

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

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/directories", get(list_directories))
        .route("/api/content/{hash}", get(get_content))
}

async fn get_content(
    app: App,
    Path(hash): Path<ContentHash>,
    request: Request,
) -> Result<Response, ApiError> {
    let path = app.node.find_file(hash).await?.path;
    let mut response = ServeFile::new(&path).try_call(request).await.map_err(ApiError::io)?;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(get_media_type(&path)));
    headers.insert(header::CONTENT_DISPOSITION, HeaderValue::from_static("attachment"));
    Ok(response.map(Body::new))
}

/// Playlists are absent on purpose: a player would fetch the URLs in them.
fn get_media_type(path: &std::path::Path) -> &'static str {
    match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
        Some("mp3") => "audio/mpeg",
        Some("ogg" | "oga" | "opus") => "audio/ogg",
        Some("flac") => "audio/flac",
        Some("wav") => "audio/wav",
        Some("aac") => "audio/aac",
        Some("m4a" | "m4b") => "audio/mp4",
        Some("mp4" | "m4v") => "video/mp4",
        Some("webm") => "video/webm",
        _ => "application/octet-stream",
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct DirectoryQuery {
    path: String,
}

async fn list_directories(Query(query): Query<DirectoryQuery>) -> JsonResult<DirectoryList> {
    let path =
        resolve_path("path", if query.path.is_empty() { "~" } else { &query.path }.as_ref())?;
    let list_directory = move || {
        read_directories(&path).map(Json).map_err(|cause| {
            let error =
                vesna_node::Error::from(vesna_store::Error::Io { action: "list", path, cause });
            let kind = if error.kind == ErrorKind::NotFound {
                error.kind
            } else {
                ErrorKind::InvalidInput
            };
            ApiError::from(vesna_node::Error { kind, ..error })
        })
    };
    tokio::task::spawn_blocking(list_directory).await.map_err(ApiError::io)?
}

/// Lists the subdirectories of `path`, but for hidden ones and those that JSON cannot name.
fn read_directories(path: &std::path::Path) -> io::Result<DirectoryList> {
    let mut directories = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        if !name.starts_with('.') && !entry.file_type()?.is_file() && entry.path().is_dir() {
            directories.push(DirectoryEntry { name, path: entry.path() });
        }
    }
    directories.sort_by_cached_key(|entry| entry.name.to_lowercase());
    Ok(DirectoryList { path: path.into(), parent: path.parent().map(PathBuf::from), directories })
}
