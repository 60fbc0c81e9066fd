//! The routes that open and follow other people's collections.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{EditionListing, FollowStatus, Link, LinkError, StableLink};

use super::handler::{App, AppRouter, Input, JsonResult};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionLinkRequest {
    pub link: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RefreshRequest {
    pub link: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowRequest {
    pub link: String,
    pub keep_count: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeepRequest {
    link: String,
    keep_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct FollowList {
    pub follows: Vec<FollowStatus>,
}

type LinkInput = Input<CollectionLinkRequest>;

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/collections/show", post(show_collection))
        .route("/api/follows", get(list_follows))
        .route("/api/follows/add", post(add_follow))
        .route("/api/follows/keep", post(set_keep_count))
        .route("/api/follows/expedite", post(expedite_follows))
        .route("/api/follows/refresh", post(refresh_follows))
        .route("/api/follows/show", post(show_follow))
        .route("/api/follows/seen", post(mark_follow_seen))
        .route("/api/follows/remove", post(remove_follow))
}

pub(super) fn parse_stable_link(text: &str) -> Result<StableLink, LinkError> {
    text.parse::<Link>()?.into_stable()
}

async fn show_collection(app: App, Input(request): LinkInput) -> JsonResult<EditionListing> {
    Ok(Json(app.node.show_collection(request.link.parse()?).await?))
}

async fn list_follows(app: App) -> JsonResult<FollowList> {
    Ok(Json(FollowList { follows: app.node.list_follows().await? }))
}

async fn add_follow(app: App, Input(request): Input<FollowRequest>) -> JsonResult<FollowStatus> {
    Ok(Json(app.node.add_follow(parse_stable_link(&request.link)?, request.keep_count).await?))
}

async fn set_keep_count(app: App, Input(request): Input<KeepRequest>) -> JsonResult<FollowStatus> {
    Ok(Json(app.node.set_keep_count(parse_stable_link(&request.link)?, request.keep_count).await?))
}

async fn expedite_follows(app: App) -> JsonResult<()> {
    Ok(Json(app.node.expedite_follows().await?))
}

async fn refresh_follows(
    app: App,
    Input(request): Input<RefreshRequest>,
) -> JsonResult<FollowList> {
    let link = request.link.as_deref().map(parse_stable_link).transpose()?;
    Ok(Json(FollowList { follows: app.node.refresh_follows(link).await? }))
}

async fn show_follow(app: App, Input(request): LinkInput) -> JsonResult<EditionListing> {
    Ok(Json(app.node.get_followed_listing(parse_stable_link(&request.link)?).await?))
}

async fn mark_follow_seen(app: App, Input(request): LinkInput) -> JsonResult<()> {
    Ok(Json(app.node.mark_follow_seen(parse_stable_link(&request.link)?).await?))
}

async fn remove_follow(app: App, Input(request): LinkInput) -> JsonResult<()> {
    Ok(Json(app.node.remove_follow(parse_stable_link(&request.link)?).await?))
}
