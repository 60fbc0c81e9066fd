//! Creates, restores or opens a data directory whose node does not run.

mod request;
mod restore;

use std::iter;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use vesna_node::{Cause, Config, ErrorKind, Handle, Node, OpenedBackup};
use vesna_store::DataDirectory;
use vesna_store::StateReader;

pub use self::request::{BackupUpload, StartupRequest};
pub(crate) use self::restore::{ReplacedState, RestorePlan};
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
        "the node waits for its set-up or its passphrase; run `vesna unlock`, or `vesna web` for \
         the page that asks"
    )]
    NodeNotStarted,
    #[error("the node is locked; run `vesna unlock`, or enter the passphrase in its page")]
    PageLocked,
    #[error("the node is already set up, so this passphrase or backup was not applied")]
    AlreadySetUp,
    #[error(
        "nothing was restored: the backup is of another identity, and this node stores friends' \
         deposits, which may be their only copies; delete each with `vesna deposit delete` first, \
         or destroy them with `vesna wipe`"
    )]
    RestoreDestroysDeposits,
    #[error(
        "nothing was restored: that would destroy the only copy of your publishing key; run \
         `vesna publisher export` first, or destroy it with `vesna wipe`"
    )]
    RestoreDestroysKey,
    #[error(
        "nothing was restored: the files of an earlier release may have friends' deposits or a \
         publishing key; start the node and restore then, or destroy them with `vesna wipe`"
    )]
    RestoreNeedsRunningNode,
    #[error(
        "nothing was restored: friends know the backup's port {port}, and another program uses it; \
         stop that program, or choose a port with `vesna backup import FILE --listen PORT`"
    )]
    RestorePortInUse { port: String },
}

impl Cause for StartupError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::NodeNotStarted | Self::PageLocked => ErrorKind::Stopped,
            Self::AlreadySetUp
            | Self::RestoreDestroysDeposits
            | Self::RestoreDestroysKey
            | Self::RestoreNeedsRunningNode
            | Self::RestorePortInUse { .. } => ErrorKind::Conflict,
        }
    }
}

/// Creates or imports the identity as `request` says, and starts the node.
pub(crate) fn start_node(data_directory: &Path, request: &StartupRequest) -> Result<Node> {
    vesna_store::finish_replacement(data_directory).map_err(vesna_node::Error::from)?;
    if let Some(upload) = &request.backup {
        return restore_stopped_node(data_directory, upload, request.get_passphrase());
    }
    if !vesna_store::is_initialized(data_directory) {
        let (old, new) = choose_config(data_directory, None).map_err(config::convert_error)?;
        create_node(data_directory, request.get_passphrase(), &old, &new)?;
    }
    start_existing_node(data_directory, request.get_passphrase())
}

fn start_existing_node(data_directory: &Path, passphrase: Option<&str>) -> Result<Node> {
    let config = config::load_existing(data_directory).map_err(config::convert_error)?;
    Ok(Node::start(data_directory, passphrase, config)?)
}

/// Creates an identity. `old` and `new` are the result of [`choose_config`].
pub(crate) fn create_node(
    data_directory: &Path,
    passphrase: Option<&str>,
    old: &Config,
    new: &Config,
) -> Result<()> {
    // The identity is saved last, so that no node exists without its settings.
    let directory =
        DataDirectory::create(data_directory, passphrase).map_err(vesna_node::Error::from)?;
    config::save_changes(data_directory, old, new)?;
    Ok(vesna_node::create_identity(&directory)?)
}

pub(crate) fn check_no_identity(data_directory: &Path) -> Result<()> {
    ensure!(
        !vesna_store::is_initialized(data_directory),
        "{} already has an identity",
        data_directory.display()
    );
    Ok(())
}

/// The parts of an address that `--listen` gives.
#[derive(Clone, Copy)]
pub(crate) struct ListenRequest {
    pub(crate) ip: Option<IpAddr>,
    /// 0 asks for a free one.
    pub(crate) port: u16,
}

/// Returns the configuration that is stored, and the one for a new identity in `data_directory`.
pub(crate) fn choose_config(
    data_directory: &Path,
    listen: Option<ListenRequest>,
) -> Result<(Config, Config)> {
    check_no_identity(data_directory)?;
    propose_config(data_directory, listen)
}

/// Like [`choose_config`], whether or not `data_directory` has an identity.
fn propose_config(
    data_directory: &Path,
    listen: Option<ListenRequest>,
) -> Result<(Config, Config)> {
    let old = config::load(data_directory)?;
    let mut new = old.clone();
    let has_config_file = config::read_text(data_directory)?.is_some();
    if listen.is_some() || !has_config_file {
        // The address may confine the node to a VPN, so a port alone keeps it.
        let stored_ip = Some(old.listen.ip()).filter(|_| has_config_file);
        new.listen = choose_listen_address(listen.map(|ListenRequest { ip, port }| {
            (ip.or(stored_ip).unwrap_or(Ipv6Addr::UNSPECIFIED.into()), port).into()
        }))?;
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

/// Checks all that can be checked of a restore from the page, and changes nothing. `own_port` is
/// that of the running node, which the restore stops.
fn plan_restore(
    data_directory: &Path,
    upload: &BackupUpload,
    passphrase: Option<&str>,
    own_port: Option<u16>,
) -> Result<RestorePlan, vesna_node::Error> {
    if vesna_store::is_initialized(data_directory) && !upload.replace_identity {
        return Err(StartupError::AlreadySetUp.into());
    }
    let backup = OpenedBackup::open(&upload.content, &upload.name, passphrase.unwrap_or_default())?;
    let mut plan = RestorePlan::new(data_directory, backup, None).map_err(config::convert_error)?;
    if upload.resume_mirror {
        plan.resume_mirror();
    }
    plan.check_settings()?;
    let mut address = plan.get_listen_address();
    let port = address.port();
    if own_port == Some(port) {
        address.set_port(0);
    }
    match vesna_node::check_listen_address(address) {
        Err(error) if error.reason == "port_in_use" => {
            Err(StartupError::RestorePortInUse { port: port.to_string() }.into())
        }
        result => result.map(|()| plan),
    }
}

/// Restores `upload`, whose passphrase is `passphrase`, in a directory without a running node.
fn restore_stopped_node(
    data_directory: &Path,
    upload: &BackupUpload,
    passphrase: Option<&str>,
) -> Result<Node> {
    let plan = plan_restore(data_directory, upload, passphrase, None)?;
    let new_passphrase = upload.get_new_passphrase().or(passphrase).unwrap_or_default();
    let reader;
    let replaced = if vesna_store::is_initialized(data_directory) {
        reader = open_replaced_state(data_directory, [passphrase, upload.get_new_passphrase()])?;
        reader.as_ref().map_or(ReplacedState::Encrypted, ReplacedState::Readable)
    } else {
        ReplacedState::Absent
    };
    plan.apply(data_directory, new_passphrase, replaced)?;
    start_existing_node(data_directory, Some(new_passphrase))
}

/// Returns a reader of the state in `data_directory`, or `None` if that is encrypted and none of
/// `passphrases` makes it readable.
fn open_replaced_state(
    data_directory: &Path,
    passphrases: [Option<&str>; 2],
) -> Result<Option<StateReader>, vesna_node::Error> {
    let has_old_files = vesna_node::has_old_files(data_directory);
    if vesna_store::has_passphrase(data_directory) {
        let open = |passphrase| StateReader::open(data_directory, Some(passphrase)).ok();
        let reader = passphrases.into_iter().flatten().find_map(open);
        return Ok(reader.filter(|_| !has_old_files).map(StateReader::skip_damage));
    }
    // Only the importer reads those files, and plaintext must not stay beside an encrypted state.
    if has_old_files && vesna_store::may_have_only_copies(data_directory) {
        return Err(StartupError::RestoreNeedsRunningNode.into());
    }
    Ok(Some(StateReader::open(data_directory, None)?.skip_damage()))
}

/// Replaces the running `node` by the one in `upload`, whose passphrase is `passphrase`. Once `node`
/// is stopped by `stop_node`, `successor` gets the restored node, or after a failure the former one.
pub(crate) fn restore_running_node(
    data_directory: &Path,
    node: &Handle,
    is_locked: bool,
    upload: &BackupUpload,
    passphrase: Option<&str>,
    successor: &mut Option<Node>,
    stop_node: impl FnOnce() -> Result<(), vesna_node::Error>,
) -> Result<()> {
    let listen = node.get_status().wait()?.listen;
    let mut plan = plan_restore(data_directory, upload, passphrase, Some(listen.port()))?;
    let reader = node.create_state_reader().wait()?.skip_damage();
    // Anybody at a locked page can restore a backup, and must learn nothing by it. The backup's
    // identity proves nothing: the node's files can be deleted, and an old backup can have leaked.
    let verifier = node.get_passphrase_verifier();
    let mut passphrases = [passphrase, upload.get_new_passphrase()].into_iter().flatten();
    let replaced = if is_locked && !passphrases.any(|text| verifier.verify(Some(text)).is_ok()) {
        ReplacedState::Encrypted
    } else {
        plan.check_replaced_state(&reader)?;
        plan.set_running_restrictions(node.export_restrictions()?);
        ReplacedState::Readable(&reader)
    };
    let former_config = Config { listen, ..node.get_config().wait()? };
    stop_node()?;

    let new_passphrase = upload.get_new_passphrase().or(passphrase).unwrap_or_default();
    match plan.apply(data_directory, new_passphrase, replaced) {
        Ok(_) => {}
        // It has failed after its commit.
        Err(_) if vesna_store::has_unfinished_replacement(data_directory) => {
            vesna_store::finish_replacement(data_directory).map_err(vesna_node::Error::from)?;
        }
        Err(error) => {
            *successor = Node::restart(&reader, former_config).ok();
            return Err(error);
        }
    }
    *successor = Some(start_existing_node(data_directory, Some(new_passphrase))?);
    Ok(())
}
