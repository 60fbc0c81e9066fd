//! Creates, restores or opens a data directory whose node does not run.

use std::iter;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use vesna_node::{Cause, Config, ErrorKind, ImportedBackup, Node};

use crate::api::types::{BackupUpload, StartupRequest};
use crate::config;
use crate::paths::find_default_directory;

/// Where a new node's port is drawn from, since a well-known port would name the protocol.
/// The range is below every system's ephemeral ports, so the port is still free after a reboot.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_PORT_ATTEMPT_COUNT: usize = 20;

/// The default download directory, in the user's own directory for downloads.
pub(crate) const DOWNLOAD_SUBDIRECTORY: &str = "Vesna";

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
pub(crate) fn start_node(data_directory: &Path, request: &StartupRequest) -> Result<Node> {
    let passphrase = request.get_passphrase();
    if let Some(backup) = &request.backup
        && vesna_store::is_initialized(data_directory)
    {
        check_replacement(backup, passphrase)?;
        vesna_node::wipe(data_directory)?;
    }
    if !vesna_store::is_initialized(data_directory) {
        let (old, new) = choose_config(data_directory, None).map_err(config::convert_error)?;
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

/// Returns the configuration that is stored, and the one for a new identity in `data_directory`.
pub(crate) fn choose_config(
    data_directory: &Path,
    listen: Option<SocketAddr>,
) -> Result<(Config, Config)> {
    ensure!(
        !vesna_store::is_initialized(data_directory),
        "{} already has an identity",
        data_directory.display()
    );
    let old = config::load(data_directory)?;
    let mut new = old.clone();
    let has_config_file = config::read_text(data_directory)?.is_some();
    if listen.is_some() || !has_config_file {
        new.listen = choose_listen_address(listen)?;
    }
    // A node with a data directory of its own choice keeps to that directory.
    if find_default_directory().is_some_and(|path| path == data_directory) && !has_config_file {
        let downloads = dirs::download_dir().unwrap_or_else(|| "~/Downloads".into());
        new.download_directory = downloads.join(DOWNLOAD_SUBDIRECTORY);
    }
    Ok((old, new))
}

/// Completes `requested` with a free port. The default is all addresses, of IPv6 too if it works.
fn choose_listen_address(requested: Option<SocketAddr>) -> Result<SocketAddr> {
    let ip = match requested {
        Some(address) if address.port() != 0 => return Ok(address),
        Some(address) => address.ip(),
        None if UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok() => Ipv6Addr::UNSPECIFIED.into(),
        None => Ipv4Addr::UNSPECIFIED.into(),
    };
    let candidates: Vec<SocketAddr> = iter::repeat_with(|| rand::random_range(PORT_RANGE))
        .map(|port| (ip, port).into())
        .take(MAX_PORT_ATTEMPT_COUNT)
        .collect();
    let socket = UdpSocket::bind(&*candidates).with_context(|| format!("cannot listen on {ip}"))?;
    Ok(socket.local_addr()?)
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
