//! What the page can do to a data directory whose node does not run: create, restore or open it.

use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use vesna_node::{Cause, Config, ErrorKind, ImportedBackup, Node};

use crate::api::types::{BackupUpload, StartupRequest};
use crate::cli::choose_config;
use crate::config;

/// Why the page cannot use the node, or cannot start it.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum StartupError {
    #[error(
        "the node waits for its set-up or its passphrase; `vesna web` opens the page that asks"
    )]
    NodeNotStarted,
    #[error("the page is locked; enter the passphrase")]
    PageLocked,
    #[error("the node is already set up, so this passphrase or backup was not applied")]
    AlreadySetUp,
}

impl Cause for StartupError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::NodeNotStarted | Self::PageLocked => ErrorKind::Stopped,
            Self::AlreadySetUp => ErrorKind::Conflict,
        }
    }
}

/// Creates or imports the identity as `request` says, and starts the node.
pub(crate) fn start_node(
    data_directory: &Path,
    is_default_directory: bool,
    request: &StartupRequest,
) -> Result<Node> {
    let passphrase = request.get_passphrase();
    if let Some(backup) = &request.backup
        && vesna_store::is_initialized(data_directory)
    {
        check_replacement(backup, passphrase)?;
        vesna_node::wipe(data_directory)?;
    }
    if !vesna_store::is_initialized(data_directory) {
        let (old, new) = choose_config(data_directory, is_default_directory, None)
            .map_err(config::convert_error)?;
        match &request.backup {
            Some(backup) => import_backup(data_directory, backup, passphrase, (old, new))?,
            None => {
                config::save_changes(data_directory, &old, &new)?;
                vesna_node::init(data_directory, passphrase)?;
            }
        }
    }
    let config = config::load_existing(data_directory).map_err(config::convert_error)?;
    let new_passphrase = request.backup.as_ref().and_then(BackupUpload::get_new_passphrase);
    Ok(Node::start(data_directory, new_passphrase.or(passphrase), config)?)
}

/// Fails unless `backup` is meant to replace an existing identity, and opens with `passphrase`.
pub(crate) fn check_replacement(
    backup: &BackupUpload,
    passphrase: Option<&str>,
) -> Result<(), vesna_node::Error> {
    if !backup.replace_identity {
        return Err(StartupError::AlreadySetUp.into());
    }
    vesna_node::check_backup(&backup.content, &backup.name, passphrase.unwrap_or_default())
}

/// Stores the settings of `backup`. `old` and `chosen` are the result of [`choose_config`].
pub(crate) fn restore_settings(
    data_directory: &Path,
    backup: &ImportedBackup,
    (old, chosen): (Config, Config),
    has_listen_option: bool,
) -> Result<()> {
    let Some(text) = &backup.settings else {
        return config::save_changes(data_directory, &old, &chosen);
    };
    config::import_text(data_directory, text)?;
    let restored = config::load(data_directory)?;
    let mut new = restored.clone();
    if has_listen_option {
        new.listen = chosen.listen;
    }
    if !chosen.proxy.is_empty() {
        new.proxy = chosen.proxy;
    }
    // The path may be one of another computer.
    if !restored.download_directory.is_dir() {
        new.download_directory = chosen.download_directory;
    }
    config::save_changes(data_directory, &restored, &new)
}

fn import_backup(
    data_directory: &Path,
    backup: &BackupUpload,
    passphrase: Option<&str>,
    configs: (Config, Config),
) -> Result<()> {
    let passphrase = passphrase.unwrap_or_default();
    let imported =
        vesna_node::import_backup(data_directory, &backup.content, &backup.name, passphrase)?;
    restore_settings(data_directory, &imported, configs, false)?;
    if let Some(new_passphrase) = backup.get_new_passphrase() {
        vesna_store::change_passphrase(data_directory, passphrase, new_passphrase)?;
    }
    Ok(())
}
