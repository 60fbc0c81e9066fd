//! `get`, and `download list`, `pause`, `resume` and `cancel`.
//!
//! A download belongs to the node. `get` only watches it, so interrupting `get` does not stop it.

use std::fs;
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::HumanDuration;
use ureq::http::Method;
use vesna_node::{ContentHash, Download, DownloadState, Event, StallReason};

use super::args::{DownloadCommand, DownloadId};
use super::make_absolute;
use super::output::{Format, Progress, format_size, print_notice};
use crate::api::Client;
use crate::api::types::{DownloadList, DownloadRequest};

pub(super) fn run_get(
    client: &Client,
    hash: ContentHash,
    output: Option<PathBuf>,
    format: Format,
) -> Result<()> {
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
    let mut download: Download =
        client.post("downloads", &DownloadRequest { hash: hash.to_string(), output })?;
    let id = download.id;
    let progress = Progress::new()?;
    let mut reported_stall = None;
    loop {
        // The state is read after subscribing, so that no change falls between the two.
        let mut events = client.open_stream(Method::GET, "events", &())?;
        if download.state == DownloadState::Running {
            download = client.get(&format!("downloads/{id}"))?;
        }
        loop {
            match download.state {
                DownloadState::Completed => return Ok(download),
                DownloadState::Failed => bail!("{}", describe_state(&download)),
                DownloadState::Paused => bail!("the download was paused; `get` resumes it"),
                DownloadState::Running => show_progress(&progress, &download, &mut reported_stall),
            }
            match wait_for_change(&mut events, id)? {
                Some(changed) => download = changed,
                None => break,
            }
        }
    }
}

/// Returns the next state of the download `id`, or `None` if the stream has ended.
fn wait_for_change(events: &mut crate::api::Lines<Event>, id: u64) -> Result<Option<Download>> {
    for event in events {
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
                return Ok(Some(download));
            }
            _ => {}
        }
    }
    Ok(None)
}

/// Updates the bar. Without one, reports each stall that only the user can end.
fn show_progress(progress: &Progress, download: &Download, reported: &mut Option<StallReason>) {
    let message = format!("{}, {}", describe_amount(download), describe_state(download));
    progress.update(download.verified_bytes, download.size.unwrap_or(0), &message);
    if let Some(stall @ (StallReason::Offline | StallReason::DiskFull | StallReason::WriteFailed)) =
        download.stall
        && !progress.is_visible()
        && reported.replace(stall) != Some(stall)
    {
        print_notice(format_args!("Waiting: {stall}."));
    }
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
