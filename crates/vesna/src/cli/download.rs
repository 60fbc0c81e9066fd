//! `download`, and the description of a download.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanDuration;
use jiff::Timestamp;
use vesna_node::{
    CopyKind, DeleteOptions, DeletionPlan, Download, DownloadState, OtherCopy, PlannedFile,
    Presence,
};

use super::output::{
    Format, confirm_action, format_count, format_size, is_interactive, print_notice,
};
use crate::api::Client;
use crate::api::types::{DeleteRequest, DownloadFilter, DownloadIds, DownloadList, OtherCopyList};

#[derive(Subcommand)]
pub(super) enum DownloadCommand {
    /// List the downloads
    List {
        /// Also list the saved files that you have taken off the list
        #[arg(long)]
        all: bool,
        /// List only the downloads that a search for these words would find, also those taken off the list
        #[arg(value_name = "WORD")]
        words: Vec<String>,
    },
    /// Pause downloads, and keep their verified data
    Pause(IdArguments),
    /// Resume stopped or missing downloads in the background, or fetch the rest of a collection
    Resume(IdArguments),
    /// Take downloads off the list and delete their partial data; completed files are kept
    Cancel(IdArguments),
    /// Delete downloads with their files; a downloaded collection still lists its deleted episodes
    Delete {
        #[command(flatten)]
        targets: IdArguments,
        /// Also delete other downloads and the mirror's copy of the same content, and stop sharing
        /// your own copies
        #[arg(long)]
        all_copies: bool,
        /// Also delete a file that has changed, and erase the records of one on an absent disk
        #[arg(long)]
        force: bool,
    },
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
        DownloadCommand::List { all, words } if words.is_empty() => {
            let mut list: DownloadList = client.get("downloads")?;
            if all {
                list.downloads.extend(client.get::<DownloadList>("downloads/cleared")?.downloads);
            }
            list
        }
        DownloadCommand::List { words, .. } => {
            client.post("downloads/find", &DownloadFilter { filter: words.join(" ") })?
        }
        DownloadCommand::Pause(ids) => client.post("downloads/pause", &to_body(ids))?,
        DownloadCommand::Resume(ids) => client.post("downloads/resume", &to_body(ids))?,
        DownloadCommand::Cancel(ids) => return Ok(client.post("downloads/cancel", &to_body(ids))?),
        DownloadCommand::Delete { targets: IdArguments { ids }, all_copies, force } => {
            let files = if force { None } else { confirm_unproven_files(client, &ids)? };
            let request =
                DeleteRequest { ids, options: DeleteOptions { all_copies, force, files } };
            let OtherCopyList { copies } = client.post("downloads/delete", &request)?;
            copies.iter().map(describe_copy).for_each(print_notice);
            return Ok(());
        }
    };
    downloads.iter().try_for_each(|download| print_download(download, format))
}

/// In a terminal, asks whether to delete the files of `ids` that may be the user's own. Returns the
/// confirmed files, which never include one that needs `--force`.
fn confirm_unproven_files(client: &Client, ids: &[u64]) -> Result<Option<Vec<PlannedFile>>> {
    if !is_interactive() {
        return Ok(None);
    }
    let DeletionPlan { files, .. } =
        client.post("downloads/copies", &DownloadIds { ids: ids.into() })?;
    if !files.iter().any(|file| file.is_unproven)
        || files.iter().any(|file| file.presence != Presence::Present)
    {
        return Ok(None);
    }
    print_notice("These files may be your own, and not the downloads:");
    for file in files.iter().filter(|file| file.is_unproven) {
        print_notice(format_args!("  {}", file.path));
    }
    ensure!(confirm_action("Delete them too?")?, "nothing was deleted");
    Ok(Some(files))
}

/// Says where a remaining `copy` is, and how to remove it.
fn describe_copy(copy: &OtherCopy) -> String {
    let path = copy.path.as_deref().unwrap_or("an unfinished download");
    let (location, remedy) = match (copy.kind, copy.id) {
        (CopyKind::Missing, _) => {
            return format!("Not found: {path}. If you have moved it, it is still on disk.");
        }
        (CopyKind::Mirror, _) => {
            ("the mirror", format!("`vesna mirror purge {}` deletes it", copy.hash))
        }
        (CopyKind::Deposit, _) => {
            ("a friend's deposit", "`vesna deposit delete` deletes all of that".to_owned())
        }
        (CopyKind::Custodian, _) => (
            "your deposit",
            format!(
                "`vesna deposit withdraw {}` deletes it, unless its share has gone too",
                copy.hash
            ),
        ),
        (CopyKind::AlteredDownload, Some(id)) => (
            path,
            format!("it has changed, so only `vesna download delete {id} --force` deletes it"),
        ),
        (_, Some(id)) => (path, format!("`vesna download delete {id}` deletes it")),
        _ if copy.is_offered => (path, "`vesna share remove PATH` stops that".to_owned()),
        _ => (path, "delete it yourself".to_owned()),
    };
    let offer = if copy.is_offered { ", and others can fetch it" } else { "" };
    format!("A copy remains in {location}{offer}; {remedy}.")
}

fn print_download(download: &Download, format: Format) -> Result<()> {
    let (id, label) = (download.id, describe_name(download));
    let (amount, state) = (describe_amount(download), describe_state(download));
    let signature = describe_signature(download).map_or(String::new(), |text| format!(", {text}"));
    let date = download.saved_at_unix_s.and_then(format_date).unwrap_or_default();
    let cleared = if download.is_cleared { ", taken off the list" } else { "" };
    let text = format_args!("{id:>4}  {label}  {date}{amount}, {state}{signature}{cleared}");
    format.print_result(download, text)
}

/// Returns the date and time of `unix_s`, and the separator that follows it.
fn format_date(unix_s: u64) -> Option<String> {
    let time = Timestamp::from_second(unix_s.try_into().ok()?).ok()?;
    Some(time.strftime("%F %R UTC, ").to_string())
}

/// Says who has signed `download`, if it is a collection.
pub(super) fn describe_signature(download: &Download) -> Option<String> {
    let collection = download.collection.as_ref()?;
    Some(match (&collection.publisher_key, &download.publisher_name) {
        _ if collection.is_superseded => "superseded by a newer edition".to_owned(),
        _ if collection.is_revoked => {
            "signed with a revoked key, so anyone may have made it".to_owned()
        }
        _ if collection.is_resolving => "looking for a newer edition or a revocation".to_owned(),
        _ if collection.is_unchecked => {
            "not verified until the node has looked for a revocation".to_owned()
        }
        (_, Some(name)) => format!("verified: signed by {name:?}"),
        (Some(key), None) => format!("signed by the unknown publisher {key}"),
        (None, None) => "not signed".to_owned(),
    })
}

/// Says how the directory of the completed collection `download` differs from its list.
pub(super) fn list_edition_notices(download: &Download) -> impl Iterator<Item = String> {
    let collection = download.collection.clone().unwrap_or_default();
    let notices = [
        (
            collection.file_count.saturating_sub(collection.completed_file_count),
            "left out, as not chosen, unfinished or deleted. `get --all` fetches everything",
        ),
        (
            collection.retracted_file_count,
            "that this edition does not have, as retracted or edited. `download list` shows the paths",
        ),
        (
            collection.renamed_file_count,
            "under another name than this edition lists. `download list` shows the names",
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
    let files = format_count(collection.requested_file_count as u64, "file");
    format!("{} of {files}, {bytes}", collection.completed_file_count)
}

pub(super) fn describe_bytes(verified_bytes: u64, size: u64) -> String {
    if size > verified_bytes {
        format!("{} of {}", format_size(verified_bytes), format_size(size))
    } else {
        format_size(verified_bytes)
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
            None if download.is_prefetched => "completed, fetched ahead".to_owned(),
            None => "completed".to_owned(),
        },
        (DownloadState::Missing, _) => match download.presence {
            Some(Presence::Altered) => "changed since it was downloaded".to_owned(),
            Some(Presence::DiskAbsent) => "missing: its disk or directory is absent".to_owned(),
            _ if download.collection.is_some() => {
                "missing: its directory has none of its files; `get LINK --output NEW` finds a renamed one, and `get LINK --all` fetches them again".to_owned()
            }
            _ => "missing: the file was deleted or moved".to_owned(),
        },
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
    format_count(unix_s.saturating_sub(vesna_node::get_unix_time()).div_ceil(60), "minute")
}
