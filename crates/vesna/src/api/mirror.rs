//! The route of the mirror's status. Its quota is a setting.

use axum::routing::get;
use axum::{Json, Router};
use vesna_node::MirrorStatus;

use super::routes::{App, AppRouter, JsonResult};

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/mirror", get(get_mirror_status))
}

async fn get_mirror_status(app: App) -> JsonResult<MirrorStatus> {
    Ok(Json(app.node.get_mirror_status().await?))
}
