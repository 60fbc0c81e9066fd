//! The routes of downloads.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;

use axum::extract::Path;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::Download;

use super::routes::{App, AppRouter, Input, JsonResult, resolve_path};
use crate::content_link::parse_hash_or_link;

#[derive(Serialize, Deserialize)]
pub struct DownloadRequest {
    pub hash: String,
    pub output: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct DownloadList {
    pub downloads: Vec<Download>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/downloads", get(list_downloads).post(start_download))
        .route("/api/downloads/{id}", get(get_download).delete(remove_download))
        .route("/api/downloads/{id}/pause", post(pause_download))
        .route("/api/downloads/{id}/resume", post(resume_download))
}

async fn list_downloads(app: App) -> JsonResult<DownloadList> {
    Ok(Json(DownloadList { downloads: app.node.list_downloads().await? }))
}

async fn start_download(app: App, Input(request): Input<DownloadRequest>) -> JsonResult<Download> {
    let hash = parse_hash_or_link(&request.hash)?;
    let output = request.output.map(|path| resolve_path("output", &path)).transpose()?;
    Ok(Json(app.node.start_download(hash, output).await?))
}

async fn get_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.get_download(id).await?))
}

async fn pause_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.pause_download(id).await?))
}

async fn resume_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.resume_download(id).await?))
}

async fn remove_download(app: App, Path(id): Path<u64>) -> JsonResult<()> {
    Ok(Json(app.node.remove_download(id).await?))
}
