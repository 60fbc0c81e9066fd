//! Joins the routers of all features.

use std::sync::Arc;

use axum::Router;

use super::handler::AppState;

pub(super) fn build_router(state: Arc<AppState>) -> Router {
    Router::new()
        .merge(super::browse::build_router())
        .merge(super::collections::build_router())
        .merge(super::content::build_router())
        .merge(super::deposits::build_router())
        .merge(super::devices::build_router())
        .merge(super::directories::build_router())
        .merge(super::downloads::build_router())
        .merge(super::entries::build_router())
        .merge(super::exports::build_router())
        .merge(super::follows::build_router())
        .merge(super::friends::build_router())
        .merge(super::catalogs::build_router())
        .merge(super::mirror::build_router())
        .merge(super::playback::build_router())
        .merge(super::proxy::build_router())
        .merge(super::publications::build_router())
        .merge(super::search::build_router())
        .merge(super::secrets::build_router())
        .merge(super::settings::build_router())
        .merge(super::shares::build_router())
        .merge(super::startup::build_router())
        .merge(super::status::build_router())
        .with_state(state)
}
