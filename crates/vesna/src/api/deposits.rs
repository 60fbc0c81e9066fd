//! The routes of the node's own deposit, and of those that it stores for friends.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::collections::BTreeSet;

use axum::extract::{Path, Query};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, DepositPage, DepositStatus, ReleaseSchedule, gigabytes};

use super::friends::NameRequest;
use super::handler::{App, AppRouter, Input, JsonResult, LIST_BODY_LIMIT};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DepositAcceptance {
    pub name: String,
    #[serde(rename = "quota_gb", with = "gigabytes")]
    pub quota_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct RecoveredChunk {
    #[serde(with = "hex")]
    pub content: Vec<u8>,
}

#[derive(Deserialize)]
struct StatusQuery {
    #[serde(default)]
    refresh: bool,
}

#[derive(Deserialize)]
struct PageQuery {
    offset: Option<usize>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WithdrawalRequest {
    confirmed_hashes: Option<BTreeSet<ContentHash>>,
}

type StatusResult = JsonResult<DepositStatus>;

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/deposits", get(get_status))
        .route("/api/deposits/own", put(request_deposit).delete(stop_deposit))
        .route("/api/deposits/own/files", get(list_files))
        .route("/api/deposits/own/files/{hash}/chunks/{index}", get(recover_chunk))
        .route("/api/deposits/own/missing", delete(withdraw_missing_files).layer(LIST_BODY_LIMIT))
        .route("/api/deposits/own/missing/{hash}", delete(withdraw_missing_file))
        .route("/api/deposits/own/padding", delete(stop_padding))
        .route("/api/deposits/own/pins/{hash}", put(pin_file).delete(unpin_file))
        .route("/api/deposits/own/release", post(release_deposit))
        .route("/api/deposits/own/schedule", put(set_schedule))
        .route("/api/deposits/declined", post(decline_deposit))
        .route("/api/deposits/stored/{id}/resume", post(resume_deposit))
        .route("/api/deposits/stored", post(accept_deposit))
        .route("/api/deposits/stored/{id}", delete(delete_deposit))
}

async fn get_status(app: App, Query(query): Query<StatusQuery>) -> StatusResult {
    if query.refresh {
        app.node.refresh_deposit().await?;
    }
    Ok(Json(app.node.get_deposit_status().await?))
}

async fn request_deposit(app: App, Input(request): Input<NameRequest>) -> StatusResult {
    Ok(Json(app.node.request_deposit(request.name).await?))
}

async fn stop_deposit(app: App) -> StatusResult {
    Ok(Json(app.node.stop_deposit().await?))
}

async fn list_files(app: App, Query(query): Query<PageQuery>) -> JsonResult<DepositPage> {
    let (offset, limit) = (query.offset.unwrap_or(0), query.limit.unwrap_or(usize::MAX));
    Ok(Json(app.node.list_deposited_files(offset, limit).await?))
}

async fn recover_chunk(
    app: App,
    Path((hash, index)): Path<(ContentHash, u32)>,
) -> JsonResult<RecoveredChunk> {
    Ok(Json(RecoveredChunk { content: app.node.recover_deposited_chunk(hash, index).await? }))
}

async fn withdraw_missing_file(app: App, Path(hash): Path<ContentHash>) -> StatusResult {
    Ok(Json(app.node.withdraw_missing_file(hash).await?))
}

async fn withdraw_missing_files(
    app: App,
    Input(request): Input<Option<WithdrawalRequest>>,
) -> StatusResult {
    let confirmed_hashes = request.and_then(|request| request.confirmed_hashes);
    Ok(Json(app.node.withdraw_missing_files(confirmed_hashes).await?))
}

async fn pin_file(app: App, Path(hash): Path<ContentHash>) -> StatusResult {
    Ok(Json(app.node.set_deposit_pin(hash, true).await?))
}

async fn unpin_file(app: App, Path(hash): Path<ContentHash>) -> StatusResult {
    Ok(Json(app.node.set_deposit_pin(hash, false).await?))
}

async fn stop_padding(app: App) -> StatusResult {
    Ok(Json(app.node.stop_deposit_padding().await?))
}

async fn release_deposit(app: App) -> StatusResult {
    Ok(Json(app.node.release_deposit().await?))
}

async fn set_schedule(app: App, Input(schedule): Input<ReleaseSchedule>) -> StatusResult {
    Ok(Json(app.node.set_release_schedule(schedule).await?))
}

async fn accept_deposit(app: App, Input(request): Input<DepositAcceptance>) -> StatusResult {
    Ok(Json(app.node.accept_deposit(request.name, request.quota_bytes).await?))
}

async fn decline_deposit(app: App, Input(request): Input<NameRequest>) -> StatusResult {
    Ok(Json(app.node.decline_deposit(request.name).await?))
}

async fn resume_deposit(app: App, Path(id): Path<String>) -> StatusResult {
    Ok(Json(app.node.resume_deposit(id).await?))
}

async fn delete_deposit(app: App, Path(id): Path<String>) -> StatusResult {
    Ok(Json(app.node.delete_deposit(id).await?))
}
