//! The routes, most of which are one call to the node's [`Handle`].

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::{Stream, StreamExt};
use qrcode::{EcLevel, QrCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vesna_node::{Download, Friend, Handle, LibraryPage};

use super::error::ApiError;
use super::guard::Guard;
use super::types::{
    AcceptRequest, DEFAULT_SEARCH_TIMEOUT_S, DownloadList, DownloadRequest, FriendList,
    InviteResponse, Login, LoginCode, LoginCodeRequest, MAX_PAGE_LEN, MAX_SEARCH_TIMEOUT_S,
    NameRequest, PathRequest, SearchRequest, ShareList, StatusResponse, TrafficList,
};
use super::{content, settings};
use crate::content_link::parse_hash_or_link;
use crate::paths::{expand_home, is_system_root};

const DEFAULT_PAGE_LEN: usize = 100;

/// What the handlers share.
pub(super) struct AppState {
    pub(super) node: Handle,
    guard: Arc<Guard>,
    /// Held while the settings are read, changed and saved.
    pub(super) data_directory: tokio::sync::Mutex<PathBuf>,
}

impl AppState {
    pub(super) fn new(node: Handle, guard: Arc<Guard>, data_directory: PathBuf) -> Self {
        Self { node, guard, data_directory: data_directory.into() }
    }
}

pub(super) type App = State<Arc<AppState>>;
pub(super) type JsonResult<T> = Result<Json<T>, ApiError>;

pub(super) fn build_router(state: AppState) -> Router {
    Router::new()
        .route("/login", post(redeem_login_code))
        .route("/api/login-codes", post(create_login_code))
        .route("/api/status", get(get_status))
        .route("/api/traffic", get(get_traffic))
        .route("/api/events", get(stream_events))
        .route("/api/settings", get(settings::get_settings).patch(settings::patch_settings))
        .route("/api/rotate-key", post(rotate_key))
        .route("/api/shutdown", post(shut_down))
        .route("/api/search", post(start_search))
        .route("/api/downloads", get(list_downloads).post(start_download))
        .route("/api/downloads/{id}", get(get_download).delete(remove_download))
        .route("/api/downloads/{id}/pause", post(pause_download))
        .route("/api/downloads/{id}/resume", post(resume_download))
        .route("/api/friends", get(list_friends))
        .route("/api/friends/invite", post(create_invite))
        .route("/api/friends/accept", post(accept_invite))
        .route("/api/friends/remove", post(remove_friend))
        .route("/api/shares", get(list_shares))
        .route("/api/shares/add", post(add_share))
        .route("/api/shares/remove", post(remove_share))
        .route("/api/library", get(list_library))
        .route("/api/directories", get(content::list_directories))
        .route("/api/content/{hash}", get(content::get_content))
        .with_state(Arc::new(state))
        .merge(crate::web::build_router())
}

/// A JSON body of any `Content-Type`, so that `curl -d` works. The guard stops forged requests.
pub(super) struct Input<T>(pub(super) T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Input<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let body = Bytes::from_request(request, state)
            .await
            .map_err(|rejection| ApiError::new(rejection.status(), rejection))?;
        let body: &[u8] = if body.is_empty() { b"{}" } else { &body };
        let Json(value) = Json::from_bytes(body).map_err(ApiError::invalid_input)?;
        Ok(Self(value))
    }
}

/// Expands `~` in the request's field `name`, and rejects a relative path.
pub(super) fn resolve_path(name: &str, path: &std::path::Path) -> Result<PathBuf, ApiError> {
    let path = expand_home(path);
    if path.is_absolute() {
        return Ok(path);
    }
    Err(ApiError::invalid_input(format!("{name} must be an absolute path, but is {path:?}")))
}

fn stream_lines(items: impl Stream<Item: Serialize> + Send + 'static) -> Response {
    let lines = items.map(|item| serde_json::to_string(&item).map(|line| line + "\n"));
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}

async fn create_login_code(
    app: App,
    Input(request): Input<LoginCodeRequest>,
) -> JsonResult<LoginCode> {
    request.link.as_deref().map(parse_hash_or_link).transpose().map_err(ApiError::invalid_input)?;
    Ok(Json(LoginCode { code: app.guard.create_login_code(request.link, Instant::now()) }))
}

async fn redeem_login_code(app: App, Input(login): Input<LoginCode>) -> JsonResult<Login> {
    app.guard.redeem_login_code(&login.code, Instant::now()).map(Json).ok_or_else(|| {
        let message = "the login code is used or expired; run `vesna web` for a new one";
        ApiError::new(StatusCode::UNAUTHORIZED, message)
    })
}

async fn get_status(app: App) -> JsonResult<StatusResponse> {
    let version = env!("CARGO_PKG_VERSION").to_owned();
    Ok(Json(StatusResponse { version, status: app.node.get_status().await? }))
}

async fn get_traffic(app: App) -> JsonResult<TrafficList> {
    Ok(Json(TrafficList { samples: app.node.get_traffic().await? }))
}

async fn stream_events(app: App) -> Response {
    stream_lines(app.node.subscribe())
}

async fn rotate_key(app: App) -> JsonResult<()> {
    Ok(Json(app.node.rotate_key().await?))
}

async fn shut_down(app: App) -> JsonResult<()> {
    Ok(Json(app.node.shut_down().await?))
}

async fn start_search(app: App, Input(search): Input<SearchRequest>) -> Result<Response, ApiError> {
    let timeout_s = search.timeout_s.unwrap_or(DEFAULT_SEARCH_TIMEOUT_S);
    if !(timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S) {
        return Err(ApiError::invalid_input(format!(
            "the timeout must be above 0 and at most {MAX_SEARCH_TIMEOUT_S} s, but is {timeout_s}"
        )));
    }
    Ok(stream_lines(app.node.start_search(search.query, Duration::from_secs_f64(timeout_s)).await?))
}

async fn list_downloads(app: App) -> JsonResult<DownloadList> {
    Ok(Json(DownloadList { downloads: app.node.list_downloads().await? }))
}

async fn start_download(app: App, Input(request): Input<DownloadRequest>) -> JsonResult<Download> {
    let hash = parse_hash_or_link(&request.hash).map_err(ApiError::invalid_input)?;
    let output = request.output.map(|path| resolve_path("output", &path)).transpose()?;
    Ok(Json(app.node.start_download(hash, output).await?))
}

async fn get_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.get_download(id).await?))
}

async fn pause_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.pause_download(id).await?))
}

async fn resume_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.resume_download(id).await?))
}

async fn remove_download(app: App, Path(id): Path<u64>) -> JsonResult<()> {
    Ok(Json(app.node.remove_download(id).await?))
}

async fn list_friends(app: App) -> JsonResult<FriendList> {
    Ok(Json(FriendList { friends: app.node.list_friends().await? }))
}

async fn create_invite(app: App, Input(request): Input<NameRequest>) -> JsonResult<InviteResponse> {
    let invite = app.node.create_invite(request.name).await?;
    // A code on a screen is not damaged, and the lowest level gives the largest modules.
    let qr_code = QrCode::with_error_correction_level(&invite.code, EcLevel::L)
        .map_err(|error| ApiError::io(format!("cannot encode the invite's QR code: {error}")))?;
    let modules = qr_code.render().quiet_zone(false).dark_color('1').light_color('0').build();
    Ok(Json(InviteResponse { invite, qr_rows: modules.lines().map(str::to_owned).collect() }))
}

async fn accept_invite(app: App, Input(request): Input<AcceptRequest>) -> JsonResult<Friend> {
    Ok(Json(app.node.accept_invite(request.name, request.code).await?))
}

async fn remove_friend(app: App, Input(request): Input<NameRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_friend(request.name).await?))
}

async fn list_shares(app: App) -> JsonResult<ShareList> {
    Ok(Json(ShareList { shares: app.node.list_shares().await? }))
}

async fn add_share(app: App, Input(request): Input<PathRequest>) -> Result<Response, ApiError> {
    let path = resolve_path("path", &request.path)?;
    if is_system_root(&path) {
        let message = format!("{} is the whole computer; share a directory", path.display());
        return Err(ApiError::invalid_input(message));
    }
    Ok(stream_lines(app.node.add_share(path).await?))
}

async fn remove_share(app: App, Input(request): Input<PathRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_share(resolve_path("path", &request.path)?).await?))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LibraryQuery {
    query: String,
    offset: usize,
    limit: Option<usize>,
}

async fn list_library(app: App, Query(page): Query<LibraryQuery>) -> JsonResult<LibraryPage> {
    let limit = page.limit.unwrap_or(DEFAULT_PAGE_LEN);
    if limit > MAX_PAGE_LEN {
        let message = format!("limit must be at most {MAX_PAGE_LEN}, but is {limit}");
        return Err(ApiError::invalid_input(message));
    }
    Ok(Json(app.node.list_library(page.query, page.offset, limit).await?))
}
