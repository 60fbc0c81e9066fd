//! The API of a process whose node waits for the user: for set-up, or for its passphrase.

#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};
use vesna_node::{Cause, ErrorKind, Node};
use zeroize::Zeroizing;

use super::error::ApiError;
use super::guard::Guard;
use super::routes::{App, AppRouter, Input, JsonResult};
use crate::{autostart, config};

/// Holds, in hexadecimal, a backup with the most friends that a node can have.
const MAX_REQUEST_LEN: usize = 1024 * 1024;

/// Creates or imports the identity if there is none, and starts the node.
pub(crate) type StartNode = Arc<dyn Fn(&StartupRequest) -> anyhow::Result<Node> + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartupState {
    New,
    Locked,
    Failed,
    Running,
}

#[derive(Serialize, Deserialize)]
pub struct StartupStatus {
    pub state: StartupState,
    pub language: String,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StartupRequest {
    pub passphrase: Option<Zeroizing<String>>,
    pub backup: Option<BackupUpload>,
}

#[derive(Serialize, Deserialize)]
pub struct BackupUpload {
    pub name: PathBuf,
    #[serde(with = "hex")]
    pub content: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Autostart {
    pub is_enabled: bool,
}

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
enum StartupError {
    #[error(
        "the node waits for its set-up or its passphrase; `vesna web` opens the page that asks"
    )]
    NodeNotStarted,
}

impl Cause for StartupError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::Stopped
    }
}

/// What the handlers share while no node runs.
pub(super) struct Startup {
    data_directory: PathBuf,
    start_node: StartNode,
    /// Held during an attempt to start the node.
    pub(super) node: Mutex<Option<Node>>,
    /// Notified once the node has started, or the process is to exit.
    pub(super) end: Notify,
}

impl Startup {
    pub(super) fn new(data_directory: PathBuf, start_node: StartNode) -> Arc<Self> {
        Arc::new(Self { data_directory, start_node, node: Mutex::default(), end: Notify::new() })
    }

    pub(super) fn build_router(self: Arc<Self>, guard: Arc<Guard>) -> Router {
        let shut_down = async |startup: State<Arc<Self>>| {
            startup.end.notify_one();
            Json(())
        };
        Router::new()
            .route(
                "/api/startup",
                get(get_waiting_status)
                    .post(start_node)
                    .layer(DefaultBodyLimit::max(MAX_REQUEST_LEN)),
            )
            .route("/api/shutdown", post(shut_down))
            .route("/api/{*path}", any(async || ApiError::from(StartupError::NodeNotStarted)))
            .with_state(self)
            .merge(super::login::build_router(guard))
            .merge(crate::web::build_router())
    }
}

/// Returns the routes of a running node.
pub(super) fn build_router() -> AppRouter {
    Router::new()
        // Another tab may have started the node first.
        .route("/api/startup", get(get_running_status).post(async || Json(())))
        .route("/api/autostart", get(get_autostart).put(set_autostart))
}

async fn get_running_status(app: App) -> JsonResult<StartupStatus> {
    let language = app.node.get_config().await?.language;
    Ok(Json(StartupStatus { state: StartupState::Running, language }))
}

async fn get_waiting_status(startup: State<Arc<Startup>>) -> Json<StartupStatus> {
    let state = match &startup.data_directory {
        directory if !vesna_store::is_initialized(directory) => StartupState::New,
        directory if vesna_store::has_passphrase(directory) => StartupState::Locked,
        _ => StartupState::Failed,
    };
    // An attempt to start the node reports an invalid configuration.
    let language = config::load(&startup.data_directory).map(|it| it.language).unwrap_or_default();
    Json(StartupStatus { state, language })
}

async fn start_node(
    State(startup): State<Arc<Startup>>,
    Input(request): Input<StartupRequest>,
) -> JsonResult<()> {
    super::secrets::run_to_completion(move || {
        let mut node = startup.node.blocking_lock();
        if node.is_none() {
            let result = (startup.start_node)(&request);
            *node = Some(result.map_err(|error| match error.downcast::<vesna_node::Error>() {
                Ok(error) => error.into(),
                Err(error) => ApiError::io(format!("{error:#}")),
            })?);
        }
        startup.end.notify_one();
        Ok(())
    })
    .await
}

async fn get_autostart(app: App) -> JsonResult<Autostart> {
    let is_enabled =
        autostart::is_enabled(&app.data_directory.lock().await).map_err(ApiError::io)?;
    Ok(Json(Autostart { is_enabled }))
}

async fn set_autostart(app: App, Input(request): Input<Autostart>) -> JsonResult<Autostart> {
    autostart::set_enabled(&app.data_directory.lock().await, request.is_enabled)
        .map_err(ApiError::io)?;
    Ok(Json(request))
}
