//! Serves the connections that arrive while a request rewrites the directory of a stopped node.
//!
//! That can take minutes, and the wipe must not wait for it. Every other request waits for the next
//! node, as it would in the socket's backlog.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::sync::watch;

/// The paths that a wipe needs.
const WIPE_PATHS: [&str; 2] = [super::proof::PATH, "/api/wipe"];

/// The router that answers those connections.
#[derive(Clone, Default)]
pub(super) enum Target {
    /// Every request waits.
    #[default]
    None,
    /// Only [`WIPE_PATHS`] are answered.
    StoppedNode(Router),
    RunningNode(Router),
}

/// Returns a router that passes each request to the first of `targets` that answers it.
pub(super) fn build_router(targets: watch::Receiver<Target>) -> Router {
    Router::new().fallback(forward_request).with_state(targets)
}

async fn forward_request(
    State(mut targets): State<watch::Receiver<Target>>,
    request: Request,
) -> Response {
    let is_for_wipe = WIPE_PATHS.contains(&request.uri().path());
    let router = loop {
        let target = targets.borrow_and_update().clone();
        match target {
            Target::RunningNode(router) => break router,
            Target::StoppedNode(router) if is_for_wipe => break router,
            _ if targets.changed().await.is_ok() => {}
            _ => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
        }
    };
    TowerToHyperService::new(router).call(request).await.into_response()
}
