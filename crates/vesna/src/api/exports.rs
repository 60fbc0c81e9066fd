//! The routes that export a collection to a removable disk, and import one.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;

use axum::Router;
use axum::response::Response;
use axum::routing::post;
use serde::{Deserialize, Serialize};

use super::error::ApiError;
use super::handler::{App, AppRouter, Input, resolve_path, stream_lines};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionExportRequest {
    pub link: String,
    #[serde(with = "vesna_store::path_format")]
    pub path: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionImportRequest {
    #[serde(with = "vesna_store::path_format")]
    pub path: PathBuf,
    #[serde(default, with = "vesna_store::path_format::optional")]
    pub output: Option<PathBuf>,
    #[serde(default)]
    pub all: bool,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/collections/export", post(export_collection))
        .route("/api/collections/import", post(import_collection))
}

async fn export_collection(
    app: App,
    Input(request): Input<CollectionExportRequest>,
) -> Result<Response, ApiError> {
    let (link, path) = (request.link.parse()?, resolve_path("path", &request.path)?);
    Ok(stream_lines(app.node.export_collection(link, path).await?))
}

async fn import_collection(
    app: App,
    Input(request): Input<CollectionImportRequest>,
) -> Result<Response, ApiError> {
    let path = resolve_path("path", &request.path)?;
    let output = request.output.map(|output| resolve_path("output", &output)).transpose()?;
    Ok(stream_lines(app.node.import_collection(path, output, request.all).await?))
}
