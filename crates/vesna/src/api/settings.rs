//! Reads and changes the settings of a running node.

use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Map, Value};
use vesna_node::Config;

use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult, resolve_path};
use crate::config::{convert_error, convert_limit, read_text, save_changed_text};

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/settings", get(get_settings).patch(patch_settings))
}

async fn get_settings(app: App) -> JsonResult<Config> {
    Ok(Json(app.node.get_config().await?))
}

async fn patch_settings(app: App, Input(changes): Input<Map<String, Value>>) -> JsonResult<Config> {
    apply_changes(&app, changes).await.map(Json)
}

/// Returns the settings before and after `changes`, or why they would be refused.
pub(super) async fn check_changes(
    app: &App,
    changes: Map<String, Value>,
) -> Result<(Config, Config), ApiError> {
    let old = app.node.get_config().await?;
    let new = merge_changes(&old, changes)?;
    app.node.check_config(new.clone()).await?;
    Ok((old, new))
}

/// Saves and applies the given fields, or else changes nothing.
pub(super) async fn apply_changes(
    app: &App,
    changes: Map<String, Value>,
) -> Result<Config, ApiError> {
    let data_directory = app.data_directory.lock().await;
    let names = Vec::from_iter(changes.keys().cloned());
    let (old, new) = check_changes(app, changes).await?;
    let text = read_text(&data_directory).map_err(convert_error)?;
    // Applying a value can delete copies or dial without a proxy, which no failed save could undo.
    save_changed_text(&data_directory, text.as_deref(), &old, &new, &names)
        .map_err(convert_error)?;
    if let Err(error) = app.node.set_config(new.clone()).await {
        save_changed_text(&data_directory, text.as_deref(), &old, &old, &[])
            .map_err(convert_error)?;
        return Err(error.into());
    }
    if new.mirror_quota_bytes == 0 && names.iter().any(|name| name == "mirror_quota_gb") {
        app.node.flush_mirror().await?;
    }
    Ok(new)
}

fn merge_changes(old: &Config, changes: Map<String, Value>) -> Result<Config, ApiError> {
    let mut config = old.clone();
    for (name, value) in changes {
        let mut fields = serde_json::to_value(&config).map_err(ApiError::io)?;
        let field = fields.get_mut(&name);
        *field.ok_or_else(|| ApiError::invalid_input(format!("{name:?} is not a setting")))? =
            value;
        config = serde_json::from_value(fields)
            .map_err(|error| ApiError::invalid_input(format!("{name}: {error}")))?;
    }
    // The consent to share downloads was given for the mirror.
    let is_mirror_ending = old.mirror_quota_bytes > 0 && config.mirror_quota_bytes == 0;
    Ok(Config {
        share_downloads: config.share_downloads && !is_mirror_ending,
        download_directory: resolve_path("download_directory", &config.download_directory)?,
        upload_limit_kbit: config.upload_limit_kbit.and_then(convert_limit),
        download_limit_kbit: config.download_limit_kbit.and_then(convert_limit),
        ..config
    })
}
