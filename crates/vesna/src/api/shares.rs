//! The routes of shares and of the library.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::ops::ControlFlow;
use std::path::PathBuf;

use axum::extract::Query;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{LibraryPage, OmissionPage, OmissionReason, Share, ShareOptions, ShareRemoval};

use super::error::ApiError;
use super::handler::{
    App, AppRouter, Input, JsonResult, LIST_BODY_LIMIT, resolve_path, stream_lines,
};

const DEFAULT_PAGE_LEN: usize = 100;

/// How many items of a preview are read ahead of the client.
const PREVIEW_BUFFER_LEN: usize = 256;

/// The most files in one page of the library.
pub const MAX_PAGE_LEN: usize = 10_000;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PathRequest {
    #[serde(with = "vesna_store::path_format")]
    pub path: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShareRequest {
    #[serde(with = "vesna_store::path_format")]
    pub path: PathBuf,
    #[serde(flatten)]
    pub options: ShareOptions,
}

#[derive(Serialize, Deserialize)]
pub struct ShareList {
    pub shares: Vec<Share>,
    pub revision: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct PageQuery {
    query: String,
    path: Option<PathBuf>,
    reason: Option<OmissionReason>,
    offset: usize,
    limit: Option<usize>,
}

impl ShareRequest {
    fn resolve_paths(self) -> Result<(PathBuf, ShareOptions), ApiError> {
        let Self { path, mut options } = self;
        for (name, paths) in [("exclude", &mut options.exclude), ("include", &mut options.include)]
        {
            for path in paths {
                *path = resolve_path(name, path)?;
            }
        }
        Ok((resolve_path("path", &path)?, options))
    }
}

impl PageQuery {
    fn check_limit(&self) -> Result<usize, ApiError> {
        match self.limit.unwrap_or(DEFAULT_PAGE_LEN) {
            limit @ ..=MAX_PAGE_LEN => Ok(limit),
            limit => Err(ApiError::invalid_input(format!(
                "limit must be at most {MAX_PAGE_LEN}, but is {limit}"
            ))),
        }
    }
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/shares", get(list_shares))
        .route("/api/shares/preview", post(preview_share).layer(LIST_BODY_LIMIT))
        .route("/api/shares/add", post(add_share).layer(LIST_BODY_LIMIT))
        .route("/api/shares/accept", post(accept_files).layer(LIST_BODY_LIMIT))
        .route("/api/shares/remove", post(remove_share))
        .route("/api/shares/omissions", get(list_omissions))
        .route("/api/library", get(list_library))
}

async fn list_shares(app: App) -> JsonResult<ShareList> {
    let revision = app.node.get_library_revision().await?;
    Ok(Json(ShareList { shares: app.node.list_shares().await?, revision }))
}

async fn preview_share(
    app: App,
    Input(request): Input<ShareRequest>,
) -> Result<Response, ApiError> {
    let (path, options) = request.resolve_paths()?;
    let preview = app.node.preview_share(path, options).await?;
    let (sender, mut receiver) = tokio::sync::mpsc::channel(PREVIEW_BUFFER_LEN);
    // It waits for its client, so it must not take a thread of the pool.
    let send_items = move || {
        let send_item =
            |item| sender.blocking_send(item).map_or(ControlFlow::Break(()), ControlFlow::Continue);
        preview.visit_items(|| sender.is_closed(), send_item)
    };
    std::thread::Builder::new().name("preview".into()).spawn(send_items).map_err(ApiError::io)?;
    Ok(stream_lines(futures_util::stream::poll_fn(move |context| receiver.poll_recv(context))))
}

async fn add_share(app: App, Input(request): Input<ShareRequest>) -> Result<Response, ApiError> {
    let (path, options) = request.resolve_paths()?;
    Ok(stream_lines(app.node.add_share(path, options).await?))
}

async fn accept_files(app: App, Input(request): Input<ShareRequest>) -> Result<Response, ApiError> {
    let (path, options) = request.resolve_paths()?;
    if options.auto.or(options.all_files).or(options.directory_names).is_some() {
        let message =
            "auto, all_files and directory_names change a share, and need /api/shares/add";
        return Err(ApiError::invalid_input(message.to_owned()));
    }
    Ok(stream_lines(app.node.accept_files(path, options).await?))
}

async fn remove_share(app: App, Input(request): Input<PathRequest>) -> JsonResult<ShareRemoval> {
    let path = resolve_path("path", &request.path)?;
    let mut removal = match app.node.remove_share(path.clone()).await {
        Err(error) if error.reason == "not_shared" => {
            app.node.remove_deposited_path(path).await?.ok_or(error)?
        }
        result => result?,
    };
    let mirror_hashes = app.node.find_mirror_copies(std::mem::take(&mut removal.hashes));
    app.node.save_deposit_removals().await?;
    removal.mirror_hashes = mirror_hashes.await?;
    Ok(Json(removal))
}

async fn list_omissions(app: App, Query(page): Query<PageQuery>) -> JsonResult<OmissionPage> {
    let path = page.path.as_deref().map(|path| resolve_path("path", path)).transpose()?;
    Ok(Json(app.node.list_omissions(path, page.reason, page.offset, page.check_limit()?).await?))
}

async fn list_library(app: App, Query(page): Query<PageQuery>) -> JsonResult<LibraryPage> {
    let limit = page.check_limit()?;
    let page = app.node.list_library(page.query, page.offset, limit).await?;
    Ok(Json(page))
}
