//! The routes that browse catalogs. Links and paths are in bodies, since a browser records URLs.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{CatalogDirectory, DirectoryRequest, SavedCatalog};

use super::follows::{CollectionLinkRequest, parse_stable_link};
use super::handler::{App, AppRouter, Input, JsonResult};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BrowseRequest {
    pub link: String,
    #[serde(flatten)]
    pub directory: DirectoryRequest,
}

#[derive(Serialize, Deserialize)]
pub struct SavedCatalogList {
    pub catalogs: Vec<SavedCatalog>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/browse", post(browse_catalog))
        .route("/api/browse/catalogs", get(list_saved_catalogs))
        .route("/api/browse/save", post(save_catalog))
        .route("/api/browse/remove", post(remove_saved_catalog))
}

pub(super) async fn browse_catalog(
    app: App,
    Input(BrowseRequest { link, directory }): Input<BrowseRequest>,
) -> JsonResult<CatalogDirectory> {
    Ok(Json(app.node.browse_catalog(parse_stable_link(&link)?, directory).await?))
}

pub(super) async fn list_saved_catalogs(app: App) -> JsonResult<SavedCatalogList> {
    Ok(Json(SavedCatalogList { catalogs: app.node.list_saved_catalogs().await? }))
}

async fn save_catalog(app: App, Input(request): Input<CollectionLinkRequest>) -> JsonResult<()> {
    Ok(Json(app.node.save_catalog(parse_stable_link(&request.link)?).await?))
}

async fn remove_saved_catalog(
    app: App,
    Input(request): Input<CollectionLinkRequest>,
) -> JsonResult<()> {
    Ok(Json(app.node.remove_saved_catalog(parse_stable_link(&request.link)?).await?))
}
