//! `start`, which a double click, the menu entry and a login run. It needs no terminal.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use vesna_node::Node;

use super::lifecycle::{choose_config, wait_until_released};
use super::web::open_browser;
use crate::api::types::{BackupUpload, StartupRequest, StartupState, StartupStatus};
use crate::api::{Client, Endpoint};
use crate::{config, daemon};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const START_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Args)]
pub(super) struct StartArguments {
    /// A vesna: link to show in the page
    link: Option<String>,
    /// Open the page only if the node needs its passphrase, or cannot start
    #[arg(long)]
    at_login: bool,
    /// Be the background process
    #[arg(long, hide = true)]
    background: bool,
}

/// Starts a background process unless one runs in `data_directory`, and opens its page.
pub(super) fn start_application(
    data_directory: PathBuf,
    is_default_directory: bool,
    arguments: StartArguments,
) -> Result<()> {
    if arguments.background {
        let directory = data_directory.clone();
        let start =
            move |request: &StartupRequest| start_node(&directory, is_default_directory, request);
        return daemon::run_node_from_page(&data_directory, Arc::new(start));
    }
    fs::create_dir_all(&data_directory)
        .with_context(|| format!("cannot create {}", data_directory.display()))?;
    let client =
        Client::new(Endpoint::read(&data_directory).or_else(|_| spawn_process(&data_directory))?);
    let StartupStatus { state, .. } = client.get("startup")?;
    if !arguments.at_login || state != StartupState::Running {
        open_browser(&data_directory, &client.create_page_url(arguments.link)?)
            .context("cannot open a browser; `vesna web` prints the page's address")?;
    }
    Ok(())
}

fn start_node(
    data_directory: &Path,
    is_default_directory: bool,
    request: &StartupRequest,
) -> Result<Node> {
    let passphrase = request.passphrase.as_deref().map(String::as_str);
    if !vesna_store::is_initialized(data_directory) {
        let (old, new) = choose_config(data_directory, is_default_directory, None)?;
        config::save_changes(data_directory, &old, &new)?;
        match &request.backup {
            Some(BackupUpload { name, content }) => {
                vesna_node::import_backup(
                    data_directory,
                    content,
                    name,
                    passphrase.unwrap_or_default(),
                )?;
            }
            None => vesna_node::init(data_directory, passphrase)?,
        }
    }
    Ok(Node::start(data_directory, passphrase, config::load_existing(data_directory)?)?)
}

/// Starts a process that outlives this one and its terminal, and waits for its endpoint.
fn spawn_process(data_directory: &Path) -> Result<Endpoint> {
    let mut command = Command::new(env::current_exe()?);
    command.arg("--data-dir").arg(data_directory).args(["start", "--background"]);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    cfg_select! {
        unix => {
            std::os::unix::process::CommandExt::process_group(&mut command, 0);
        }
        windows => {
            const DETACHED_PROCESS: u32 = 0x8;
            std::os::windows::process::CommandExt::creation_flags(&mut command, DETACHED_PROCESS);
        }
    }
    let mut process = command.spawn().context("cannot start the background process")?;
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        if let Ok(endpoint) = Endpoint::read(data_directory) {
            return Ok(endpoint);
        }
        // After a second click, the process exits because the first one holds the directory.
        if let Some(status) = process.try_wait()?
            && wait_until_released(data_directory, Duration::ZERO)?
        {
            bail!("the background process ended with {status}; `vesna run` shows why");
        }
        ensure!(Instant::now() < deadline, "the node has not started within {START_TIMEOUT:?}");
        thread::sleep(START_POLL_INTERVAL);
    }
}
