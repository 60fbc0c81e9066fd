//! Set-up, locking and unlocking, and the API of a process whose node waits for those.

#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};
use vesna_node::{Handle, Node};

use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult};
use super::secrets::run_to_completion;
use crate::service::Service;
use crate::setup::{self, StartupError, StartupRequest};
use crate::wipe::{self, DownloadRecords, WipeReport};
use crate::{autostart, config};

/// Holds a backup of 128 MiB in hexadecimal. `vesna backup import` reads a larger one.
const MAX_REQUEST_LEN: usize = 257 * 1024 * 1024;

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

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Autostart {
    pub is_enabled: bool,
}

#[derive(Serialize, Deserialize)]
pub struct AutostartStatus {
    pub is_enabled: bool,
    pub has_service: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupConfirmation {
    pub key: vesna_store::PublisherKey,
}

#[derive(Serialize, Deserialize)]
pub struct BackupState {
    pub has_lost_history: bool,
}

/// What the handlers share while no node runs.
pub(super) struct Startup {
    data_directory: PathBuf,
    /// Held during an attempt to start the node.
    pub(super) node: Mutex<Option<Node>>,
    /// Notified once the node has started, or the process is to exit.
    pub(super) end: Notify,
}

impl Startup {
    pub(super) fn new(data_directory: PathBuf) -> Arc<Self> {
        Arc::new(Self { data_directory, node: Mutex::default(), end: Notify::new() })
    }

    pub(super) fn build_router(self: Arc<Self>) -> Router {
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
            .route("/api/wipe", post(wipe_waiting_node))
            .route("/api/shutdown", post(shut_down))
            .route("/api/{*path}", any(async || ApiError::from(StartupError::NodeNotStarted)))
            .with_state(self)
    }
}

/// Returns the routes of a running node.
pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route(
            "/api/startup",
            get(get_running_status)
                .post(unlock_pages)
                .layer(DefaultBodyLimit::max(MAX_REQUEST_LEN)),
        )
        .route("/api/backup/state", get(get_backup_state))
        .route("/api/backup/confirm", post(confirm_backup))
        .route("/api/lock", post(lock_pages))
        .route("/api/autostart", get(get_autostart).put(set_autostart))
}

async fn get_running_status(app: App) -> JsonResult<StartupStatus> {
    let language = app.node.get_config().await?.language;
    let state =
        if app.guard.is_page_locked() { StartupState::Locked } else { StartupState::Running };
    Ok(Json(StartupStatus { state, language }))
}

async fn get_waiting_status(startup: State<Arc<Startup>>) -> Json<StartupStatus> {
    let state = match &startup.data_directory {
        directory if !vesna_store::is_initialized(directory) => StartupState::New,
        directory if vesna_store::has_passphrase(directory) => StartupState::Locked,
        _ => StartupState::Failed,
    };
    // An attempt to start the node reports an invalid configuration.
    let language =
        config::load(&startup.data_directory).map(|config| config.language).unwrap_or_default();
    Json(StartupStatus { state, language })
}

async fn start_node(
    State(startup): State<Arc<Startup>>,
    Input(request): Input<StartupRequest>,
) -> JsonResult<()> {
    run_to_completion(move || {
        let Startup { data_directory, node, end } = &*startup;
        let mut node = node.blocking_lock();
        if let Some(node) = &*node {
            return check_repeated_request(node.handle(), &request);
        }
        let result = setup::start_node(data_directory, &request);
        *node = Some(result.map_err(convert_error)?);
        end.notify_one();
        Ok(())
    })
    .await
}

/// A node that lacks the records of some downloads lacks the decisions of the same time.
async fn get_backup_state(app: App) -> Json<BackupState> {
    let has_lost_history = vesna_store::has_unrecorded_downloads(&app.data_directory.lock().await);
    Json(BackupState { has_lost_history })
}

async fn confirm_backup(app: App, Input(request): Input<BackupConfirmation>) -> JsonResult<()> {
    Ok(Json(app.node.confirm_backup(request.key).await?))
}

async fn lock_pages(app: App) -> Json<()> {
    // A passphrase that is being added replaces the node.
    let is_encrypted = vesna_store::has_passphrase(&app.data_directory.lock().await);
    app.guard
        .revoke_page_access(is_encrypted || app.node.get_passphrase_verifier().has_passphrase());
    app.devices.end_sessions(&app.node);
    super::devices::update_listeners(&app).await;
    Json(())
}

/// Takes the passphrase of a running node, or a backup that replaces its identity.
async fn unlock_pages(app: App, Input(request): Input<StartupRequest>) -> JsonResult<()> {
    run_to_completion(move || {
        let directory = app.data_directory.blocking_lock();
        if let Some(backup) = &request.backup {
            let (passphrase, successor) =
                (request.get_passphrase(), &mut app.successor.blocking_lock());
            let is_locked = app.guard.is_page_locked();
            setup::restore_running_node(
                &directory,
                &app.node,
                is_locked,
                backup,
                passphrase,
                successor,
                || app.stop_for_rewrite(),
            )
            .map_err(convert_error)?;
        } else {
            check_repeated_request(&app.node, &request)?;
        }
        app.guard.unlock_pages();
        Ok(())
    })
    .await
}

/// Fails unless `request` would have started `node`, which already runs.
fn check_repeated_request(node: &Handle, request: &StartupRequest) -> Result<(), ApiError> {
    if request.backup.is_some() {
        return Err(StartupError::AlreadySetUp.into());
    }
    Ok(node.get_passphrase_verifier().verify(request.get_passphrase())?)
}

/// The records of downloads are encrypted, so this deletes none, and reports their directory.
async fn wipe_waiting_node(State(startup): State<Arc<Startup>>) -> JsonResult<WipeReport> {
    run_to_completion(move || {
        let records = DownloadRecords::read(&startup.data_directory);
        // The rest of the wipe tries again, and reports a failure.
        let _ = vesna_store::destroy_keys(&startup.data_directory);
        // Another tab may just have started the node.
        let mut node = startup.node.blocking_lock();
        *node = None;
        let report = records.clean_up_directory();
        let result = wipe::delete_directory(&startup.data_directory);
        startup.end.notify_one();
        result
            .map(|remaining_files| WipeReport { remaining_files, ..report })
            .map_err(convert_error)
    })
    .await
}

fn convert_error(error: anyhow::Error) -> ApiError {
    match error.downcast::<vesna_node::Error>() {
        Ok(error) => error.into(),
        Err(error) => ApiError::io(format!("{error:#}")),
    }
}

async fn get_autostart(app: App) -> JsonResult<AutostartStatus> {
    let directory = app.data_directory.lock().await;
    let is_enabled = autostart::is_enabled(&directory).map_err(ApiError::io)?;
    let has_service = Service::find(&directory).is_some_and(|service| service.is_installed());
    Ok(Json(AutostartStatus { is_enabled, has_service }))
}

async fn set_autostart(app: App, Input(request): Input<Autostart>) -> JsonResult<Autostart> {
    let change_entry =
        if request.is_enabled { autostart::add_entry } else { autostart::remove_entry };
    change_entry(&app.data_directory.lock().await).map_err(ApiError::io)?;
    Ok(Json(request))
}
