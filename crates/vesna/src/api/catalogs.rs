//! The routes of the catalogs that the user maintains.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::collections::BTreeSet;

use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{
    CatalogChange, CatalogHealth, CatalogUpdate, ContentHash, Decision, FileInfo, Link,
    OutdatedEntry, OwnCatalog, gigabytes,
};

use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult, LIST_BODY_LIMIT};

/// The longest body of a request to add files, in bytes.
pub const MAX_ADDITION_LEN: usize = 32 << 20;

/// The files that a health check counts by default, in about 5 minutes, and at most.
pub const DEFAULT_SAMPLE_LEN: u32 = 600;
pub const MAX_SAMPLE_LEN: u32 = 200_000;

#[derive(Serialize, Deserialize)]
pub struct CatalogList {
    pub catalogs: Vec<OwnCatalog>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogRequest {
    pub title: String,
    #[serde(rename = "planned_gb", with = "gigabytes")]
    pub planned_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CatalogAddition {
    pub catalog: Option<String>,
    pub links: Vec<String>,
    pub files: Vec<FileInfo>,
    pub withdrawn: bool,
    pub priority: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogRemoval {
    pub catalog: Option<String>,
    pub hashes: Vec<ContentHash>,
}

#[derive(Serialize, Deserialize)]
pub struct CatalogReview {
    pub entries: Vec<OutdatedEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogDecision {
    pub decision: Decision,
    pub entries: BTreeSet<OutdatedEntry>,
}

#[derive(Serialize, Deserialize)]
pub struct DecisionResponse {
    pub decided_count: usize,
    pub postponed_count: usize,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogRestoration {
    pub link: String,
    #[serde(default)]
    pub drop_missing: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HealthRequest {
    pub catalog: Option<String>,
    pub file_count: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct HealthResponse {
    pub health: Option<CatalogHealth>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/catalogs", get(list_catalogs))
        .route("/api/catalogs/create", post(create_catalog))
        .route("/api/catalogs/add", post(add_files).layer(DefaultBodyLimit::max(MAX_ADDITION_LEN)))
        .route("/api/catalogs/remove", post(remove_files).layer(LIST_BODY_LIMIT))
        .route("/api/catalogs/review", get(get_review).post(decide_entries).layer(LIST_BODY_LIMIT))
        .route(
            "/api/catalogs/review/shown",
            get(get_shown_entries).post(set_shown_entries).layer(LIST_BODY_LIMIT),
        )
        .route("/api/catalogs/health", get(get_health).post(start_check).delete(stop_check))
        .route("/api/catalogs/restore", post(restore_catalog))
}

async fn list_catalogs(app: App) -> JsonResult<CatalogList> {
    Ok(Json(CatalogList { catalogs: app.node.list_catalogs().await? }))
}

async fn create_catalog(app: App, Input(request): Input<CatalogRequest>) -> JsonResult<OwnCatalog> {
    if request.planned_bytes == 0 {
        return Err(ApiError::invalid_input("the planned size must be above 0 GB"));
    }
    Ok(Json(app.node.create_catalog(request.title, request.planned_bytes).await?))
}

async fn add_files(app: App, Input(request): Input<CatalogAddition>) -> JsonResult<CatalogUpdate> {
    let CatalogAddition { catalog, links, files, withdrawn, priority } = request;
    let links =
        links.iter().map(|text| Link::find_all(text)).collect::<Result<Vec<_>, _>>()?.concat();
    let chosen = files.iter().map(|file| file.hash).collect();
    let (added, named) = if withdrawn { (Vec::new(), files) } else { (files, Vec::new()) };
    let change =
        CatalogChange { added, named, chosen, has_priority: priority, ..CatalogChange::default() };
    Ok(Json(app.node.update_catalog(catalog, links, change).await?))
}

async fn remove_files(
    app: App,
    Input(request): Input<CatalogRemoval>,
) -> JsonResult<CatalogUpdate> {
    let change = CatalogChange { removed: request.hashes, ..CatalogChange::default() };
    Ok(Json(app.node.update_catalog(request.catalog, Vec::new(), change).await?))
}

async fn get_review(app: App) -> JsonResult<CatalogReview> {
    Ok(Json(CatalogReview { entries: app.node.list_outdated_entries().await? }))
}

async fn get_shown_entries(app: App) -> JsonResult<CatalogReview> {
    Ok(Json(CatalogReview { entries: Vec::from_iter(app.node.list_shown_entries().await?) }))
}

async fn set_shown_entries(app: App, Input(review): Input<CatalogReview>) -> JsonResult<()> {
    Ok(Json(app.node.set_shown_entries(review.entries.into_iter().collect()).await?))
}

async fn decide_entries(
    app: App,
    Input(CatalogDecision { decision, entries }): Input<CatalogDecision>,
) -> JsonResult<DecisionResponse> {
    let decided_count = entries.len();
    let postponed_count = app.node.decide_entries(decision, entries).await?;
    Ok(Json(DecisionResponse { decided_count, postponed_count }))
}

async fn get_health(app: App) -> JsonResult<HealthResponse> {
    Ok(Json(HealthResponse { health: app.node.get_catalog_health().await? }))
}

async fn start_check(app: App, Input(request): Input<HealthRequest>) -> JsonResult<HealthResponse> {
    let file_count = request.file_count.unwrap_or(DEFAULT_SAMPLE_LEN);
    if !(1..=MAX_SAMPLE_LEN).contains(&file_count) {
        let message = format!("file_count is {file_count}, and must be 1 to {MAX_SAMPLE_LEN}");
        return Err(ApiError::invalid_input(message));
    }
    app.node.start_health_check(request.catalog, file_count as usize).await?;
    get_health(app).await
}

async fn stop_check(app: App) -> JsonResult<HealthResponse> {
    // A first check that starts after the stop must not be reported as cancelled.
    if app.node.get_catalog_health().await?.is_none() {
        return Ok(Json(HealthResponse { health: None }));
    }
    app.node.stop_health_check().await?;
    get_health(app).await
}

async fn restore_catalog(
    app: App,
    Input(request): Input<CatalogRestoration>,
) -> JsonResult<OwnCatalog> {
    let link = request.link.parse()?;
    Ok(Json(app.node.restore_catalog(link, request.drop_missing).await?))
}
