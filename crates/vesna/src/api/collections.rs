//! The routes of the user's own collections, and of publishers' keys.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentLink, Link, OwnCollection, Publisher, PublisherKey};

use super::error::ApiError;
use super::routes::{App, AppRouter, Input, JsonResult, resolve_path};
use super::types::{DownloadItem, NameRequest, PathRequest};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionRequest {
    pub path: PathBuf,
    pub title: Option<String>,
    #[serde(default)]
    pub sign: bool,
}

#[derive(Serialize, Deserialize)]
pub struct CollectionResponse {
    pub link: String,
    #[serde(flatten)]
    pub collection: OwnCollection,
}

#[derive(Serialize, Deserialize)]
pub struct CollectionList {
    pub collections: Vec<CollectionResponse>,
}

#[derive(Serialize, Deserialize)]
pub struct PublisherRequest {
    pub name: String,
    pub key: String,
}

#[derive(Serialize, Deserialize)]
pub struct PublisherList {
    pub publishers: Vec<Publisher>,
    pub own_key: Option<PublisherKey>,
}

impl From<OwnCollection> for CollectionResponse {
    fn from(collection: OwnCollection) -> Self {
        Self { link: ContentLink::from(collection.hash).to_string(), collection }
    }
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/collections", get(list_collections))
        .route("/api/collections/create", post(create_collection))
        .route("/api/collections/remove", post(remove_collection))
        .route("/api/publishers", get(list_publishers))
        .route("/api/publishers/add", post(add_publisher))
        .route("/api/publishers/remove", post(remove_publisher))
}

/// Replaces each stable link in `items` by the link of its newest edition.
pub(super) async fn resolve_stable_links(
    app: &App,
    items: &mut [DownloadItem],
) -> Result<(), ApiError> {
    let mut resolutions = Vec::new();
    for item in items {
        if let Link::Stable(link) = item.hash.parse()? {
            resolutions.push((item, app.node.resolve_link(link)));
        }
    }
    for (item, resolution) in resolutions {
        let file = resolution.await?.require_collection()?.to_file_info();
        (item.hash, item.name) = (file.hash.to_string(), Some(file.name));
    }
    Ok(())
}

async fn list_collections(app: App) -> JsonResult<CollectionList> {
    let collections = app.node.list_collections().await?;
    Ok(Json(CollectionList { collections: collections.into_iter().map(Into::into).collect() }))
}

async fn create_collection(
    app: App,
    Input(request): Input<CollectionRequest>,
) -> JsonResult<CollectionResponse> {
    let path = resolve_path("path", &request.path)?;
    Ok(Json(app.node.create_collection(path, request.title, request.sign).await?.into()))
}

async fn remove_collection(app: App, Input(request): Input<PathRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_collection(resolve_path("path", &request.path)?).await?))
}

async fn list_publishers(app: App) -> JsonResult<PublisherList> {
    let (publishers, own_key) = app.node.list_publishers().await?;
    Ok(Json(PublisherList { publishers, own_key }))
}

async fn add_publisher(app: App, Input(request): Input<PublisherRequest>) -> JsonResult<Publisher> {
    Ok(Json(app.node.add_publisher(request.name, request.key).await?))
}

async fn remove_publisher(app: App, Input(request): Input<NameRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_publisher(request.name).await?))
}
