//! The routes of the mirror. Its quota is a setting.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, Link, MirrorStatus};

use super::routes::{App, AppRouter, Input, JsonResult, LIST_BODY_LIMIT};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogLinkRequest {
    pub link: String,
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

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/mirror", get(get_mirror_status))
        .route("/api/mirror/follow", post(follow_catalog))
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
    app.node.follow_catalog(link).await?;
    get_mirror_status(app).await
}

async fn purge_copies(app: App, Input(request): Input<PurgeRequest>) -> JsonResult<PurgeResponse> {
    Ok(Json(PurgeResponse { purged_count: app.node.purge_copies(request.hashes).await? }))
}

async fn purge_unlisted_copies(app: App) -> JsonResult<PurgeResponse> {
    Ok(Json(PurgeResponse { purged_count: app.node.purge_unlisted_copies().await? }))
}
