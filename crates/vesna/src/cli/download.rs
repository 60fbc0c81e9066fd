//! `download`, and the description of a download.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::HumanDuration;
use vesna_node::{Download, DownloadState};

use super::output::{Format, format_count, format_size};
use crate::api::Client;
use crate::api::types::{DownloadIds, DownloadList};

#[derive(Subcommand)]
pub(super) enum DownloadCommand {
    /// List the downloads
    List,
    /// Pause downloads, and keep their verified data
    Pause(IdArguments),
    /// Resume stopped or missing downloads in the background, or fetch the rest of a collection
    Resume(IdArguments),
    /// Take downloads off the list and delete their partial data; completed files are kept
    Cancel(IdArguments),
    /// Delete the files of downloads, and every record of them
    Delete(IdArguments),
}

#[derive(Args)]
pub(super) struct IdArguments {
    /// The numbers in `download list`; a collection's applies to all of its files
    #[arg(required = true, value_name = "ID")]
    ids: Vec<u64>,
}

pub(super) fn run_command(client: &Client, command: DownloadCommand, format: Format) -> Result<()> {
    let to_body = |IdArguments { ids }| DownloadIds { ids };
    let DownloadList { downloads } = match command {
        DownloadCommand::List => client.get("downloads")?,
        DownloadCommand::Pause(ids) => client.post("downloads/pause", &to_body(ids))?,
        DownloadCommand::Resume(ids) => client.post("downloads/resume", &to_body(ids))?,
        DownloadCommand::Cancel(ids) => return Ok(client.post("downloads/cancel", &to_body(ids))?),
        DownloadCommand::Delete(ids) => return Ok(client.post("downloads/delete", &to_body(ids))?),
    };
    downloads.iter().try_for_each(|download| print_download(download, format))
}

fn print_download(download: &Download, format: Format) -> Result<()> {
    let (id, label) = (download.id, describe_name(download));
    let (amount, state) = (describe_amount(download), describe_state(download));
    let signature = describe_signature(download).map_or(String::new(), |text| format!(", {text}"));
    format.print_result(download, format_args!("{id:>4}  {label}  {amount}, {state}{signature}"))
}

/// Says who has signed `download`, if it is a collection.
pub(super) fn describe_signature(download: &Download) -> Option<String> {
    let collection = download.collection.as_ref()?;
    Some(match (&collection.publisher_key, &download.publisher_name) {
        _ if collection.is_superseded => "superseded by a newer edition".to_owned(),
        (_, Some(name)) => format!("verified: signed by {name:?}"),
        (Some(key), None) => format!("signed by the unknown publisher {key}"),
        (None, None) => "not signed".to_owned(),
    })
}

/// Says which files of the completed collection `download` are not in its directory.
pub(super) fn list_edition_notices(download: &Download) -> impl Iterator<Item = String> {
    let collection = download.collection.clone().unwrap_or_default();
    let notices = [
        (
            collection.file_count.saturating_sub(collection.requested_file_count),
            "left out, as not chosen or deleted. `get --all` fetches everything",
        ),
        (
            collection.retracted_file_count,
            "retracted by a later edition. `download list` shows where each is kept",
        ),
    ];
    let notices = notices.into_iter().filter(|&(count, _)| count > 0);
    notices.map(|(count, text)| format!("{} {text}.", format_count(count as u64, "file")))
}

pub(super) fn describe_name(download: &Download) -> String {
    match (&download.path, &download.name) {
        (Some(path), _) if download.state.is_finished() => path.display().to_string(),
        (_, Some(name)) if download.directory.is_empty() => name.clone(),
        (_, Some(name)) => format!("{}/{name}", download.directory),
        _ => download.hash.to_string(),
    }
}

pub(super) fn describe_amount(download: &Download) -> String {
    let bytes = describe_bytes(download.verified_bytes, download.size.unwrap_or(0));
    let Some(collection) = &download.collection else { return bytes };
    let files = format_count(collection.file_count as u64, "file");
    format!("{} of {files}, {bytes}", collection.completed_file_count)
}

pub(super) fn describe_bytes(verified_bytes: u64, size: u64) -> String {
    match size > verified_bytes {
        true => format!("{} of {}", format_size(verified_bytes), format_size(size)),
        false => format_size(verified_bytes),
    }
}

pub(super) fn describe_state(download: &Download) -> String {
    if let Some(failure) = &download.failure {
        return format!("the download failed: {failure}");
    }
    match (download.state, download.stall) {
        (DownloadState::Completed, _) if download.is_retracted => {
            "retracted: the newest edition does not have this file".to_owned()
        }
        (DownloadState::Completed, _) => match download.offered_until_unix_s {
            Some(unix_s) => {
                format!("completed, offered by hash for {}", describe_offer_time(unix_s))
            }
            None if download.is_in_library => "completed, in the library".to_owned(),
            None => "completed".to_owned(),
        },
        (DownloadState::Missing, _) => "missing: the file was deleted, moved or changed".to_owned(),
        (DownloadState::Paused, _) => "paused".to_owned(),
        (DownloadState::Cancelled, _) => {
            format!("cancelled; `download resume {}` goes on", download.id)
        }
        (DownloadState::Failed, _) => "the download failed".to_owned(),
        (DownloadState::Running, Some(stall)) => stall.to_string(),
        (DownloadState::Running, None) => describe_rate(download.bytes_per_s, download.remaining_s),
    }
}

pub(super) fn describe_rate(bytes_per_s: u64, remaining_s: Option<u64>) -> String {
    let rate = format_size(bytes_per_s);
    match remaining_s.map(Duration::from_secs) {
        Some(remaining) => format!("{rate}/s, {} left", HumanDuration(remaining)),
        None => format!("{rate}/s"),
    }
}

/// Describes the time from now until `unix_s`.
pub(super) fn describe_offer_time(unix_s: u64) -> String {
    let now_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    format_count(unix_s.saturating_sub(now_unix_s).div_ceil(60), "minute")
}
