//! The routes that protect, copy or destroy the data directory.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use vesna_node::Node;
use vesna_store::{DownloadInventory, DownloadRecords, Spool};
use zeroize::Zeroizing;

use super::error::ApiError;
use super::handler::{App, AppRouter, AppState, Input, JsonResult, WipeStage};
use crate::wipe;
pub use crate::wipe::{RemainingFile, WipeReport};

/// How long a wipe waits for the node's list of downloads.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a wipe waits for a request that changes the directory, such as one that encrypts it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

const BACKUP_BLOCK_LEN: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
pub struct PassphraseState {
    pub has_passphrase: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PassphraseRequest {
    pub current: Option<Zeroizing<String>>,
    pub new: Zeroizing<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// The file, in hexadecimal.
    #[serde(with = "hex")]
    pub content: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WipeRequest {
    pub delete_downloads: bool,
    pub delete_unproven: bool,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/passphrase", get(get_passphrase_state).post(set_passphrase))
        .route("/api/backup", post(export_backup))
        .route("/api/wipe", get(list_saved_files).post(wipe_node))
}

async fn get_passphrase_state(app: App) -> Json<PassphraseState> {
    let has_passphrase = vesna_store::has_passphrase(&app.data_directory.lock().await);
    Json(PassphraseState { has_passphrase })
}

/// Adds or changes the passphrase. The node stops, and starts again under a new master key. A node
/// that could not start again keeps running, and then refuses a first passphrase.
async fn set_passphrase(app: App, Input(request): Input<PassphraseRequest>) -> JsonResult<()> {
    run_to_completion(move || {
        let PassphraseRequest { current, new } = request;
        let directory = app.data_directory.blocking_lock();
        if let Some(current) = &current {
            vesna_store::change_passphrase(&directory, current, &new)?;
        } else if vesna_store::has_passphrase(&directory) {
            return Err(vesna_store::Error::PassphraseRequired.into());
        }
        let mut config = app.node.get_config().wait()?;
        config.listen = app.node.get_status().wait()?.listen;
        match Node::check_restart(&app.node, &config) {
            Ok(()) => {}
            Err(error) if current.is_some() => {
                // The new passphrase is in effect.
                tracing::warn!(cause = ?error.kind, "cannot restart; the next start replaces the master key");
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        }
        app.stop_for_rewrite()?;
        let result =
            current.map_or_else(|| vesna_node::add_passphrase(&directory, &new), |_| Ok(()));
        let passphrase = vesna_store::has_passphrase(&directory).then_some(new.as_str());
        let successor = Node::start(&directory, passphrase, config).map_err(|error| {
            *app.restart_error.blocking_lock() = Some(error.clone());
            match passphrase {
                Some(_) => ApiError::io(format!("the new passphrase is in effect, but the node has stopped: {error}")),
                None => error.into(),
            }
        })?;
        *app.successor.blocking_lock() = Some(successor);
        Ok(result?)
    })
    .await
}

/// `request.new` is the passphrase of the backup.
async fn export_backup(
    app: App,
    Input(request): Input<PassphraseRequest>,
) -> Result<Response, ApiError> {
    let Json(content) = run_to_completion(move || {
        let (directory, current) = (app.data_directory.blocking_lock(), request.current.as_deref());
        let settings =
            crate::config::read_complete_text(&directory).map_err(crate::config::convert_error)?;
        let content = vesna_node::export_backup(
            &directory,
            current.map(String::as_str),
            &request.new,
            Some(settings),
        )?;
        Ok(content)
    })
    .await?;
    Ok(stream_backup(content))
}

/// Sends `content` as the JSON of a [`Backup`]. An error ends the body short of its `Content-Length`.
fn stream_backup(content: Spool) -> Response {
    let [prefix, suffix] = [r#"{"content":""#, r#""}"#];
    let body_len = 2 * content.get_len() + (prefix.len() + suffix.len()) as u64;
    let read_block = |mut content: Spool| {
        let mut block = Vec::new();
        content.by_ref().take(BACKUP_BLOCK_LEN).read_to_end(&mut block)?;
        io::Result::Ok((!block.is_empty()).then(|| (hex::encode(block), content)))
    };
    let blocks = stream::try_unfold(content, move |content| async move {
        tokio::task::spawn_blocking(move || read_block(content)).await?
    });
    let [prefix, suffix] = [prefix, suffix].map(|text| stream::iter([Ok(text.to_owned())]));
    let headers = [
        (header::CONTENT_TYPE, "application/json".to_owned()),
        (header::CONTENT_LENGTH, body_len.to_string()),
    ];
    (headers, Body::from_stream(prefix.chain(blocks).chain(suffix))).into_response()
}

async fn list_saved_files(app: App) -> JsonResult<DownloadInventory> {
    let records = app.node.get_download_records().await;
    run_to_completion(move || export_inventory(&app, records)).await
}

/// Returns the downloads in `records`, or the last ones of a node that has stopped for a rewrite.
fn export_inventory(
    app: &AppState,
    records: Result<Arc<DownloadRecords>, vesna_node::Error>,
) -> Result<DownloadInventory, ApiError> {
    match records {
        Ok(records) => Ok(records.export_inventory()),
        Err(error) => Ok(app.last_inventory.blocking_lock().clone().ok_or(error)?),
    }
}

async fn wipe_node(app: App, Input(request): Input<WipeRequest>) -> JsonResult<WipeReport> {
    if *app.wipe_stage.borrow() != WipeStage::NotStarted {
        return Err(ApiError::new(StatusCode::CONFLICT, "a wipe has already begun"));
    }
    app.wipe_stage.send_replace(WipeStage::Running);
    let wipe = RunningWipe(Arc::clone(&app));
    let runtime = tokio::runtime::Handle::current();
    let wipe_result = run_to_completion(move || wipe.run(&request, &runtime));
    tokio::join!(wipe_result, app.devices.remove_all()).0
}

/// Reports [`WipeStage::Ended`] when it is dropped.
struct RunningWipe(Arc<AppState>);

impl RunningWipe {
    /// Nothing precedes the keys, and each later wait for the node or a request has a timeout.
    fn run(
        &self,
        request: &WipeRequest,
        runtime: &tokio::runtime::Handle,
    ) -> Result<WipeReport, ApiError> {
        let Self(app) = self;
        let directory = &app.wiped_directory;
        let records = wipe::DownloadRecords::read(directory);
        // The rest of the wipe tries again, and reports a failure.
        let _ = vesna_store::destroy_keys(directory);
        let read_files = || match app.node.get_download_records().wait_timeout(INVENTORY_TIMEOUT) {
            Some(records) => export_inventory(app, records),
            None => Err(ApiError::io("wiped, but no download is deleted, since the node hangs")),
        };
        let files = request.delete_downloads.then(read_files);
        app.node.shut_down_for_wipe(wipe::EXIT_TIMEOUT);
        let lock_directory = async { timeout(REQUEST_TIMEOUT, app.data_directory.lock()).await };
        let _lock = runtime.block_on(lock_directory);
        drop(app.successor.blocking_lock().take());
        // This precedes the downloads, whose disk may hang.
        let wipe_result = wipe::delete_directory(directory);
        let report = files.transpose().map(|files| {
            records.delete_files(&files.unwrap_or_default(), |_| request.delete_unproven)
        });
        wipe::remove_empty_directories(directory);
        let unreachable_files = wipe_result.map_err(|error| ApiError::io(format!("{error:#}")))?;
        let mut report = report?;
        report.remaining_files.extend(unreachable_files);
        Ok(report)
    }
}

impl Drop for RunningWipe {
    fn drop(&mut self) {
        self.0.wipe_stage.send_replace(WipeStage::Ended);
    }
}

/// Runs `job` on a thread of its own, where it waits for no other request, and a client that
/// disconnects does not interrupt it.
pub(super) async fn run_to_completion<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
) -> JsonResult<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let builder = std::thread::Builder::new().name("request".into());
    builder.spawn(move || _ = sender.send(job())).map_err(ApiError::io)?;
    receiver.await.map_err(ApiError::io)?.map(Json)
}
