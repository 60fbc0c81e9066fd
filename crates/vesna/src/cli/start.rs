//! `start`, which a double click, the menu entry and a login run. It needs no terminal.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;

use super::lifecycle::wait_until_released;
use super::output::print_notice;
use crate::api::types::{StartupState, StartupStatus};
use crate::api::{Client, Endpoint};
use crate::login_file::open_browser;
use crate::{autostart, daemon};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const START_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a login waits for the disk of the data directory, which the user may have to unlock.
const MOUNT_TIMEOUT: Duration = Duration::from_hours(1);
const MOUNT_POLL_INTERVAL: Duration = Duration::from_secs(1);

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
pub(super) fn start_application(data_directory: PathBuf, arguments: StartArguments) -> Result<()> {
    if arguments.at_login {
        wait_for_identity(&data_directory)?;
    }
    if !vesna_store::is_initialized(&data_directory)
        && let Some(mount_point) = find_unmounted_ancestor(&data_directory)
    {
        bail!(
            "there is no identity in {}, and the disk that /etc/fstab lists for {} is not mounted; mount it, or run `vesna init` to set up a node without it",
            data_directory.display(),
            mount_point.display()
        );
    }
    autostart::refresh_entry(&data_directory);
    if arguments.background {
        return daemon::run_node_from_page(&data_directory);
    }
    fs::create_dir_all(&data_directory)
        .with_context(|| format!("cannot create {}", data_directory.display()))?;
    let client =
        Client::new(Endpoint::read(&data_directory).or_else(|_| spawn_process(&data_directory))?);
    let StartupStatus { state, .. } = client.get("startup")?;
    if !arguments.at_login || state != StartupState::Running {
        if io::stderr().is_terminal() {
            let url = client.create_page_url(arguments.link.clone())?;
            print_notice(format_args!("If no page opens, paste this into a browser: {url}"));
        }
        open_browser(&data_directory, &client.create_page_url(arguments.link)?)
            .context("cannot open a browser; `vesna web` prints the page's address")?;
    }
    Ok(())
}

/// Waits until `data_directory` has an identity. Its disk may not be mounted yet, and a set-up
/// would then store a second node below the mount point.
fn wait_for_identity(data_directory: &Path) -> Result<()> {
    let deadline = Instant::now() + MOUNT_TIMEOUT;
    while !vesna_store::is_initialized(data_directory) {
        ensure!(
            Instant::now() < deadline,
            "there is no identity in {}; its disk may not be mounted",
            data_directory.display()
        );
        thread::sleep(MOUNT_POLL_INTERVAL);
    }
    Ok(())
}

/// Returns a mount point at or above `path` that `/etc/fstab` lists, and that Linux has not mounted.
fn find_unmounted_ancestor(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    // The mount point may be among the components that do not exist.
    let path = path.ancestors().find_map(|ancestor| {
        Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
    })?;
    let mounted_paths = read_mount_points("/proc/self/mounts")?;
    // A disk that is mounted between the two has `path`, whatever the listed one does.
    (read_mount_points("/etc/fstab")?.into_iter())
        .filter(|listed| listed.parent().is_some() && path.starts_with(listed))
        .find(|listed| {
            !mounted_paths
                .iter()
                .any(|mounted| mounted.starts_with(listed) && path.starts_with(mounted))
        })
}

/// Returns the absolute mount points in the file at `table_path`, which has the format of `fstab`.
fn read_mount_points(table_path: &str) -> Option<Vec<PathBuf>> {
    let content = fs::read(table_path).ok()?;
    let text = String::from_utf8_lossy(&content);
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let fields = lines.filter_map(|line| line.split_ascii_whitespace().nth(1));
    let paths = fields.map(|field| PathBuf::from(field.replace(r"\040", " ")));
    Some(paths.filter(|path| path.is_absolute()).collect())
}

/// Starts a process that outlives this one and its terminal, and waits for its endpoint.
fn spawn_process(data_directory: &Path) -> Result<Endpoint> {
    let mut command =
        Command::new(autostart::find_program_path().context("cannot find this program's path")?);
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
