//! The routes of entry friends.

use axum::routing::{get, post};
use axum::{Json, Router};
use vesna_node::{EntryList, Friend};

use super::friends::NameRequest;
use super::handler::{App, AppRouter, Input, JsonResult};

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/entries", get(list_entries))
        .route("/api/entries/add", post(add_entry))
        .route("/api/entries/remove", post(remove_entry))
}

async fn list_entries(app: App) -> JsonResult<EntryList> {
    Ok(Json(app.node.list_entries().await?))
}

async fn add_entry(app: App, Input(request): Input<NameRequest>) -> JsonResult<Friend> {
    Ok(Json(app.node.add_entry(request.name).await?))
}

async fn remove_entry(app: App, Input(request): Input<NameRequest>) -> JsonResult<Friend> {
    Ok(Json(app.node.remove_entry(request.name).await?))
}
