//! The routes of the user's own collections, and of publishers' keys.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{Announcement, ContentLink, KnownPublisher, OwnCollection, PublisherKey};
use zeroize::Zeroizing;

use super::friends::NameRequest;
use super::handler::{App, AppRouter, Input, JsonResult, resolve_path};
use super::secrets::{PassphraseRequest, run_to_completion};
use super::shares::PathRequest;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionRequest {
    #[serde(with = "vesna_store::path_format")]
    pub path: PathBuf,
    pub title: Option<String>,
    #[serde(default)]
    pub sign: bool,
    /// Leaves the pending files pending.
    #[serde(default)]
    pub offered_only: bool,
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
#[serde(deny_unknown_fields)]
pub struct PublisherRequest {
    pub name: String,
    pub key: String,
}

#[derive(Serialize, Deserialize)]
pub struct PublisherList {
    pub publishers: Vec<KnownPublisher>,
    pub own_key: Option<PublisherKey>,
    pub root_key: Option<PublisherKey>,
}

#[derive(Serialize, Deserialize)]
pub struct DefaultTitle {
    pub title: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyImport {
    #[serde(with = "hex")]
    pub content: Vec<u8>,
    pub passphrase: Zeroizing<String>,
    #[serde(default)]
    pub replace: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RedirectRequest {
    pub key: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct KeyExport {
    pub key: PublisherKey,
    #[serde(with = "hex")]
    pub content: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyResponse {
    pub key: PublisherKey,
}

impl From<OwnCollection> for CollectionResponse {
    fn from(collection: OwnCollection) -> Self {
        Self { link: ContentLink::from(collection.hash).to_string(), collection }
    }
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/collections", get(list_collections))
        .route("/api/collections/title", post(get_default_title))
        .route("/api/collections/check", post(check_collection))
        .route("/api/collections/create", post(create_collection))
        .route("/api/collections/remove", post(remove_collection))
        .route("/api/publishers", get(list_publishers))
        .route("/api/publishers/add", post(add_publisher))
        .route("/api/publishers/remove", post(remove_publisher))
        .route("/api/publishers/export", post(export_key))
        .route("/api/publishers/confirm-export", post(confirm_export))
        .route("/api/publishers/import", post(import_key))
        .route("/api/publishers/redirect", post(redirect_key))
        .route("/api/publishers/revocation", get(sign_revocation))
        .route("/api/publishers/revoke", post(publish_revocation))
}

async fn list_collections(app: App) -> JsonResult<CollectionList> {
    let collections = app.node.list_collections().await?;
    Ok(Json(CollectionList { collections: collections.into_iter().map(Into::into).collect() }))
}

async fn get_default_title(
    app: App,
    Input(request): Input<PathRequest>,
) -> JsonResult<DefaultTitle> {
    let title = app.node.get_default_title(resolve_path("path", &request.path)?).await?;
    Ok(Json(DefaultTitle { title }))
}

async fn check_collection(app: App, Input(request): Input<CollectionRequest>) -> JsonResult<()> {
    let path = resolve_path("path", &request.path)?;
    Ok(Json(app.node.check_collection(path, request.title, request.sign).await?))
}

async fn create_collection(
    app: App,
    Input(request): Input<CollectionRequest>,
) -> JsonResult<CollectionResponse> {
    let path = resolve_path("path", &request.path)?;
    let CollectionRequest { title, sign, offered_only, .. } = request;
    Ok(Json(app.node.create_collection(path, title, sign, !offered_only).await?.into()))
}

async fn remove_collection(app: App, Input(request): Input<PathRequest>) -> JsonResult<()> {
    let path = resolve_path("path", &request.path)?;
    match app.node.remove_collection(path.clone()).await {
        Err(error) if error.reason == "no_collection" => {
            app.node.remove_deposited_collection(path).await?.then_some(()).ok_or(error)?;
        }
        result => result?,
    }
    Ok(Json(app.node.save_deposit_removals().await?))
}

async fn list_publishers(app: App) -> JsonResult<PublisherList> {
    let (publishers, own_key) = app.node.list_publishers().await?;
    Ok(Json(PublisherList { publishers, own_key, root_key: app.node.find_root_key().await? }))
}

async fn add_publisher(
    app: App,
    Input(request): Input<PublisherRequest>,
) -> JsonResult<KnownPublisher> {
    Ok(Json(app.node.add_publisher(request.name, request.key).await?))
}

async fn remove_publisher(app: App, Input(request): Input<NameRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_publisher(request.name).await?))
}

/// `request.new` is the passphrase of the key file.
async fn export_key(app: App, Input(request): Input<PassphraseRequest>) -> JsonResult<KeyExport> {
    run_to_completion(move || {
        let current = request.current.as_deref().map(String::as_str);
        vesna_store::check_passphrase(&app.data_directory.blocking_lock(), current)?;
        let (key, content) = app.node.export_publishing_key(request.new).wait()?;
        Ok(KeyExport { key, content })
    })
    .await
}

async fn confirm_export(app: App, Input(request): Input<KeyResponse>) -> JsonResult<()> {
    Ok(Json(app.node.confirm_key_export(request.key).await?))
}

async fn import_key(app: App, Input(request): Input<KeyImport>) -> JsonResult<KeyResponse> {
    let KeyImport { content, passphrase, replace } = request;
    Ok(Json(KeyResponse {
        key: app.node.import_publishing_key(content, passphrase, replace).await?,
    }))
}

async fn redirect_key(app: App, Input(request): Input<RedirectRequest>) -> JsonResult<KeyResponse> {
    Ok(Json(KeyResponse { key: app.node.redirect_publishing_key(request.key).await? }))
}

async fn sign_revocation(app: App) -> JsonResult<Announcement> {
    Ok(Json(app.node.sign_revocation().await?))
}

async fn publish_revocation(app: App, Input(revocation): Input<Announcement>) -> JsonResult<()> {
    Ok(Json(app.node.publish_revocation(revocation).await?))
}
