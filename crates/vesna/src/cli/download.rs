//! `get`, and `download list`, `pause`, `resume` and `cancel`.
//!
//! A download belongs to the node. `get` only watches it, so interrupting `get` does not stop it.

use std::fs;
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanDuration;
use ureq::http::Method;
use vesna_node::{ContentHash, Download, DownloadState, Event, StallReason};

use super::make_absolute;
use super::output::{Format, Progress, format_size, print_notice};
use crate::api::types::{DownloadList, DownloadRequest, FriendList};
use crate::api::{Client, Lines};
use crate::content_link::parse_hash_or_link;

#[derive(Args)]
pub(super) struct GetArguments {
    /// The hash from a search result, or a vesna: link
    #[arg(value_parser = parse_hash_or_link)]
    hash: ContentHash,
    /// A new file, or a directory [default: the download directory]
    #[arg(long, short, value_name = "PATH")]
    output: Option<PathBuf>,
}

#[derive(Subcommand)]
pub(super) enum DownloadCommand {
    /// List the downloads
    List,
    /// Pause a download, and keep its verified data
    Pause(DownloadId),
    /// Resume a paused or failed download in the background
    Resume(DownloadId),
    /// Cancel a download and delete its partial data; a completed file is kept
    Cancel(DownloadId),
}

#[derive(Args)]
pub(super) struct DownloadId {
    /// The number in `download list`
    pub(super) id: u64,
}

pub(super) fn run_get(client: &Client, arguments: GetArguments, format: Format) -> Result<()> {
    let GetArguments { hash, output } = arguments;
    let output = output.as_deref().map(prepare_output_path).transpose()?;
    let download = fetch_file(client, hash, output)?;
    let path = download.path.as_deref().context("the node reported no path")?;
    format.print_result(&download, path.display())
}

/// Makes `path` absolute. A trailing separator names a directory, which is created if absent.
fn prepare_output_path(path: &Path) -> Result<PathBuf> {
    let absolute_path = make_absolute(path)?;
    if path.to_string_lossy().ends_with(path::is_separator) {
        fs::create_dir_all(&absolute_path)
            .with_context(|| format!("cannot create the directory {}", path.display()))?;
    }
    Ok(absolute_path)
}

/// Requests a file, and shows a progress bar until it is verified and on disk.
pub(crate) fn fetch_file(
    client: &Client,
    hash: ContentHash,
    output: Option<PathBuf>,
) -> Result<Download> {
    // Subscribing comes first, so that no change is missed.
    let mut events = client.open_stream(Method::GET, "events", &())?;
    let mut download: Download =
        client.post("downloads", &DownloadRequest { hash: hash.to_string(), output })?;
    let progress = Progress::new()?;
    let mut previous_stall = None;
    loop {
        match download.state {
            DownloadState::Completed => return Ok(download),
            DownloadState::Failed => bail!("{}", describe_state(&download)),
            DownloadState::Paused => bail!("the download was paused; `get` resumes it"),
            DownloadState::Running => {}
        }
        if let Some(stall) = download.stall.filter(|&stall| previous_stall != Some(stall)) {
            report_stall(client, &progress, stall)?;
        }
        previous_stall = download.stall;
        let message = format!("{}, {}", describe_amount(&download), describe_state(&download));
        progress.update(download.verified_bytes, download.size.unwrap_or(0), &message);
        download = wait_for_change(client, &mut events, download.id)?;
    }
}

/// Returns the next state of the download `id`.
fn wait_for_change(client: &Client, events: &mut Lines<Event>, id: u64) -> Result<Download> {
    for event in &mut *events {
        match event? {
            Event::DownloadRemoved(download) if download.id == id => {
                bail!("the download was cancelled")
            }
            Event::DownloadChanged(download)
            | Event::DownloadStarted(download)
            | Event::DownloadProgress(download)
            | Event::DownloadCompleted(download)
            | Event::DownloadFailed(download)
                if download.id == id =>
            {
                return Ok(download);
            }
            _ => {}
        }
    }
    // The node ends the stream of a client that falls behind, as a suspended one does.
    *events = client.open_stream(Method::GET, "events", &())?;
    Ok(client.get(&format!("downloads/{id}"))?)
}

/// Reports a stall that only the user can end, unless the bar shows it.
fn report_stall(client: &Client, progress: &Progress, stall: StallReason) -> Result<()> {
    if stall == StallReason::Offline {
        let FriendList { friends } = client.get("friends")?;
        ensure!(!friends.is_empty(), "this node has no friends; the download waits for the first");
    }
    let needs_user =
        matches!(stall, StallReason::Offline | StallReason::DiskFull | StallReason::WriteFailed);
    if needs_user && !progress.is_visible() {
        print_notice(format_args!("Waiting: {stall}."));
    }
    Ok(())
}

pub(super) fn run_command(client: &Client, command: DownloadCommand, format: Format) -> Result<()> {
    let path = match command {
        DownloadCommand::List => return list_downloads(client, format),
        DownloadCommand::Cancel(DownloadId { id }) => {
            return Ok(client.call(Method::DELETE, &format!("downloads/{id}"), &())?);
        }
        DownloadCommand::Pause(DownloadId { id }) => format!("downloads/{id}/pause"),
        DownloadCommand::Resume(DownloadId { id }) => format!("downloads/{id}/resume"),
    };
    print_download(&client.post(&path, &())?, format)
}

fn list_downloads(client: &Client, format: Format) -> Result<()> {
    let DownloadList { downloads } = client.get("downloads")?;
    downloads.iter().try_for_each(|download| print_download(download, format))
}

fn print_download(download: &Download, format: Format) -> Result<()> {
    let label = match (download.state, &download.path, &download.name) {
        (DownloadState::Completed, Some(path), _) => path.display().to_string(),
        (_, _, Some(name)) => name.clone(),
        _ => download.hash.to_string(),
    };
    let (amount, state) = (describe_amount(download), describe_state(download));
    format.print_result(download, format_args!("{:>4}  {label}  {amount}, {state}", download.id))
}

fn describe_amount(download: &Download) -> String {
    let verified = format_size(download.verified_bytes);
    match download.size {
        Some(size) if size > download.verified_bytes => {
            format!("{verified} of {}", format_size(size))
        }
        _ => verified,
    }
}

fn describe_state(download: &Download) -> String {
    if let Some(failure) = &download.failure {
        return format!("the download failed: {failure}");
    }
    let rate = format_size(download.bytes_per_s);
    match (download.state, download.stall, download.remaining_s) {
        (DownloadState::Completed, ..) => "completed".to_owned(),
        (DownloadState::Paused, ..) => "paused".to_owned(),
        (DownloadState::Failed, ..) => "the download failed".to_owned(),
        (DownloadState::Running, Some(stall), _) => stall.to_string(),
        (DownloadState::Running, None, None) => format!("{rate}/s"),
        (DownloadState::Running, None, Some(remaining_s)) => {
            format!("{rate}/s, {} left", HumanDuration(Duration::from_secs(remaining_s)))
        }
    }
}
