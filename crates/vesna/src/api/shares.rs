//! The routes of shares and of the library.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;

use axum::extract::Query;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{Cause, ErrorKind, LibraryPage, Share};

use super::error::ApiError;
use super::routes::{App, AppRouter, Input, JsonResult, resolve_path, stream_lines};
use crate::paths::is_system_root;

const DEFAULT_PAGE_LEN: usize = 100;

/// The most files in one page of the library.
pub const MAX_PAGE_LEN: usize = 1000;

#[derive(Serialize, Deserialize)]
pub struct PathRequest {
    pub path: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct ShareList {
    pub shares: Vec<Share>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LibraryQuery {
    query: String,
    offset: usize,
    limit: Option<usize>,
}

/// Why the API refused a share.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
enum ShareRequestError {
    #[error("{path} is the whole computer; share a directory")]
    ShareIsSystemRoot { path: String },
}

impl Cause for ShareRequestError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::InvalidInput
    }
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/shares", get(list_shares))
        .route("/api/shares/add", post(add_share))
        .route("/api/shares/remove", post(remove_share))
        .route("/api/library", get(list_library))
}

async fn list_shares(app: App) -> JsonResult<ShareList> {
    Ok(Json(ShareList { shares: app.node.list_shares().await? }))
}

async fn add_share(app: App, Input(request): Input<PathRequest>) -> Result<Response, ApiError> {
    let path = resolve_path("path", &request.path)?;
    if is_system_root(&path) {
        return Err(
            ShareRequestError::ShareIsSystemRoot { path: path.display().to_string() }.into()
        );
    }
    Ok(stream_lines(app.node.add_share(path).await?))
}

async fn remove_share(app: App, Input(request): Input<PathRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_share(resolve_path("path", &request.path)?).await?))
}

async fn list_library(app: App, Query(page): Query<LibraryQuery>) -> JsonResult<LibraryPage> {
    let limit = page.limit.unwrap_or(DEFAULT_PAGE_LEN);
    if limit > MAX_PAGE_LEN {
        let message = format!("limit must be at most {MAX_PAGE_LEN}, but is {limit}");
        return Err(ApiError::invalid_input(message));
    }
    Ok(Json(app.node.list_library(page.query, page.offset, limit).await?))
}
