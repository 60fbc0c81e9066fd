//! The routes of the mirror. Its quota is a setting.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use vesna_node::{ContentHash, ImportStatus, Link, MirrorStatus};

use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult, LIST_BODY_LIMIT, resolve_path};
use super::settings::{apply_changes, check_changes};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogLinkRequest {
    pub link: String,
    /// Changes as for `PATCH /api/settings`, which apply only if the link is accepted.
    pub settings: Option<Map<String, Value>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PurgeRequest {
    pub hashes: Vec<ContentHash>,
}

#[derive(Serialize, Deserialize)]
pub struct PurgeResponse {
    pub purged_count: usize,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    pub path: Option<PathBuf>,
    #[serde(default)]
    pub library: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ImportResponse {
    pub import: Option<ImportStatus>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/mirror", get(get_mirror_status))
        .route("/api/mirror/follow", post(follow_catalog))
        .route("/api/mirror/import", get(get_import).post(start_import).delete(cancel_import))
        .route("/api/mirror/purge", post(purge_copies).layer(LIST_BODY_LIMIT))
        .route("/api/mirror/purge-unlisted", post(purge_unlisted_copies))
}

async fn get_mirror_status(app: App) -> JsonResult<MirrorStatus> {
    Ok(Json(app.node.get_mirror_status().await?))
}

async fn follow_catalog(
    app: App,
    Input(request): Input<CatalogLinkRequest>,
) -> JsonResult<MirrorStatus> {
    let link = request.link.parse().and_then(Link::into_stable)?;
    // The task goes on if the client disconnects.
    let task = tokio::spawn(async move {
        if let Some(changes) = &request.settings {
            check_changes(&app, changes.clone()).await?;
        }
        app.node.follow_catalog(link).await?;
        if let Some(changes) = request.settings {
            apply_changes(&app, changes).await?;
        }
        get_mirror_status(app).await
    });
    task.await.map_err(ApiError::io)?
}

async fn get_import(app: App) -> JsonResult<ImportResponse> {
    Ok(Json(ImportResponse { import: app.node.get_import_status().await? }))
}

async fn start_import(
    app: App,
    Input(request): Input<ImportRequest>,
) -> JsonResult<ImportResponse> {
    if request.library == request.path.is_some() {
        return Err(ApiError::invalid_input("give either path, or library with the value true"));
    }
    app.node
        .start_import(request.path.map(|path| resolve_path("path", &path)).transpose()?)
        .await?;
    get_import(app).await
}

async fn cancel_import(app: App) -> JsonResult<ImportResponse> {
    app.node.cancel_import().await?;
    get_import(app).await
}

async fn purge_copies(app: App, Input(request): Input<PurgeRequest>) -> JsonResult<PurgeResponse> {
    Ok(Json(PurgeResponse { purged_count: app.node.purge_copies(request.hashes).await? }))
}

async fn purge_unlisted_copies(app: App) -> JsonResult<PurgeResponse> {
    Ok(Json(PurgeResponse { purged_count: app.node.purge_unlisted_copies().await? }))
}
