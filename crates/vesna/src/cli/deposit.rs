//! `deposit`.

mod description;

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, value_parser};
use ureq::http::Method;
use vesna_node::{
    ContentHash, DepositPage, DepositState, DepositStatus, DepositedFileState, ReleaseSchedule,
};

pub(super) use self::description::describe_state;
use self::description::{describe_file, describe_status};
use super::make_absolute;
use super::mirror::parse_quota;
use super::outdated_entries::find_warning;
use super::output::{Format, confirm_action, is_interactive, print_json, print_line, print_notice};
use crate::api::Client;
use crate::api::types::{
    DepositAcceptance, NameRequest, RecoveredChunk, ShareList, StatusResponse,
};

/// How long `request` waits for the custodian's node to answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

const SERVING_NOTICE: &str = "Your computer will send your library to strangers, and a friend with \
    modified software can confirm that in minutes. `vesna deposit request NAME` avoids that.";
const RELEASE_NOTICE: &str = "A release now shows that you are online now. A few such releases let a \
    friend tell that the recordings are yours.";
const CUSTODY_NOTICE: &str = "You take this friend's risk: others can confirm that your computer \
    sends these recordings, and that it had them first. You will not see their names.";
const RESUME_NOTICE: &str = "Your friend's node has not confirmed these files since your upgrade. \
    Any that your friend has withdrawn meanwhile will be published.";
const DELETE_NOTICE: &str = "The deposit may be the only copy of its recordings.";

#[derive(Subcommand)]
pub(super) enum DepositCommand {
    /// Ask an entry to store and serve your library; your node stops serving it at once
    Request {
        /// The entry, which runs a mirror
        name: String,
    },
    /// Show your deposit, and those that you store for friends
    Status,
    /// List the files of your deposit
    Files,
    /// Choose when new files are released
    Schedule {
        /// Release every day at this time, in UTC [default: on Mondays at 00:00]
        #[arg(long, value_name = "HH:MM", value_parser = parse_minute)]
        daily: Option<u16>,
        /// The most files of one release [default: 20, or 1 with --daily]
        #[arg(long, value_parser = value_parser!(u16).range(1..))]
        count: Option<u16>,
    },
    /// Release all files now, which shows that you are online
    Release(Confirmation),
    /// Keep a file served even while it is missing from your library
    Pin {
        /// The file, as `deposit files` lists it
        hash: ContentHash,
    },
    /// Hide a pinned file again while it is missing from your library
    Unpin {
        /// The file, as `deposit files` lists it
        hash: ContentHash,
    },
    /// Withdraw deposited files that are missing from your library; `share remove` withdraws others
    #[group(required = true, multiple = false)]
    Withdraw {
        /// One file, as `deposit files` lists it
        hash: Option<ContentHash>,
        /// All missing files
        #[arg(long)]
        missing: bool,
    },
    /// Save the custodian's copy of a file, also of one that it withholds
    Recover {
        /// The file, as `deposit files` lists it
        hash: ContentHash,
        /// The file to create
        path: PathBuf,
    },
    /// Have your deposit deleted, and serve your library yourself again
    Stop(Confirmation),
    /// Agree to store and serve a friend's library, or change its quota
    Accept {
        /// The friend who has asked
        name: String,
        /// The most disk space, in gigabytes, out of your mirror's
        #[arg(long = "quota-gb", value_name = "GB", value_parser = parse_quota, allow_negative_numbers = true)]
        quota_bytes: u64,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Decline a friend's request to store a library
    Decline {
        /// The friend who has asked
        name: String,
    },
    /// Go on releasing a deposit from before your upgrade, although its publisher has not upgraded
    Resume {
        /// Its ID, as `deposit status` shows it
        #[arg(value_parser = parse_id)]
        id: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete a deposit that you store
    Delete {
        /// Its ID, as `deposit status` shows it
        #[arg(value_parser = parse_id)]
        id: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(Args)]
pub(super) struct Confirmation {
    /// Do not ask first in a terminal
    #[arg(long, short)]
    yes: bool,
}

impl Confirmation {
    /// Prints `notice`, and fails unless a user at a terminal agrees.
    fn require_confirmation(&self, notice: &str) -> Result<()> {
        print_notice(notice);
        let may_ask = !self.yes && is_interactive();
        ensure!(!may_ask || confirm_action("Continue?")?, "nothing was changed");
        Ok(())
    }
}

pub(super) fn run_command(
    client: &Client,
    data_directory: &Path,
    command: DepositCommand,
    format: Format,
) -> Result<()> {
    let status = match command {
        DepositCommand::Request { name } => request_deposit(client, name)?,
        DepositCommand::Status => client.get("deposits?refresh=true")?,
        DepositCommand::Files => {
            let page: DepositPage = client.get("deposits/own/files")?;
            return page
                .files
                .iter()
                .try_for_each(|file| format.print_result(file, describe_file(file)));
        }
        DepositCommand::Schedule { daily, count } => {
            let default_count = daily.map_or(ReleaseSchedule::WEEKLY.max_file_count, |_| 1);
            let schedule = ReleaseSchedule {
                daily_minute_utc: daily,
                max_file_count: count.unwrap_or(default_count),
            };
            client.call(Method::PUT, "deposits/own/schedule", &schedule)?
        }
        DepositCommand::Release(confirmation) => {
            confirmation.require_confirmation(RELEASE_NOTICE)?;
            client.post("deposits/own/release", &())?
        }
        DepositCommand::Pin { hash } => {
            client.call(Method::PUT, &format!("deposits/own/pins/{hash}"), &())?
        }
        DepositCommand::Unpin { hash } => {
            client.call(Method::DELETE, &format!("deposits/own/pins/{hash}"), &())?
        }
        DepositCommand::Withdraw { hash, .. } => {
            let suffix = hash.map(|hash| format!("/{hash}")).unwrap_or_default();
            client.call(Method::DELETE, &format!("deposits/own/missing{suffix}"), &())?
        }
        DepositCommand::Recover { hash, path } => {
            return recover_file(client, data_directory, hash, &path, format);
        }
        DepositCommand::Stop(confirmation) => {
            confirmation.require_confirmation(SERVING_NOTICE)?;
            client.call(Method::DELETE, "deposits/own", &())?
        }
        DepositCommand::Accept { name, quota_bytes, confirmation } => {
            confirmation.require_confirmation(CUSTODY_NOTICE)?;
            client.post("deposits/stored", &DepositAcceptance { name, quota_bytes })?
        }
        DepositCommand::Decline { name } => {
            client.post("deposits/declined", &NameRequest { name })?
        }
        DepositCommand::Resume { id, confirmation } => {
            confirmation.require_confirmation(RESUME_NOTICE)?;
            client.post(&format!("deposits/stored/{id}/resume"), &())?
        }
        DepositCommand::Delete { id, confirmation } => {
            confirmation.require_confirmation(DELETE_NOTICE)?;
            client.call(Method::DELETE, &format!("deposits/stored/{id}"), &())?
        }
    };
    if format == Format::Json {
        return print_json(&status);
    }
    let mut rows = describe_status(&status);
    if status.own.is_some_and(|own| own.progress.withheld.file_count > 0) {
        rows.extend(find_warning(client).map(|text| ("Catalog", text)));
    }
    rows.iter().try_for_each(|(label, value)| print_line(format_args!("{label:12} {value}")))
}

/// Says who will serve a new share.
pub(super) fn print_serving_notice(client: &Client) -> Result<()> {
    super::backup::report_lost_history(client)?;
    print_notice(if has_custodian(client)? {
        "Only your custodian serves your library; `vesna deposit status` shows from when."
    } else {
        SERVING_NOTICE
    });
    Ok(())
}

/// Prints `notice` if the node has a custodian.
pub(super) fn print_custodian_notice(client: &Client, notice: &str) -> Result<()> {
    if has_custodian(client)? {
        print_notice(notice);
    }
    Ok(())
}

/// Reports the pinned files that a withdrawal has left served, since their old paths are elsewhere.
pub(super) fn print_pin_notice(client: &Client) -> Result<()> {
    let status: DepositStatus = client.get("deposits")?;
    if status.own.is_none_or(|own| own.progress.missing.file_count == 0) {
        return Ok(());
    }
    let page: DepositPage = client.get("deposits/own/files")?;
    let pinned_count = page.files.iter().filter(|file| file.is_missing && file.is_pinned).count();
    if pinned_count > 0 {
        print_notice(format_args!(
            "Still pinned, and missing from your library: {pinned_count}. `vesna deposit files` \
             lists those files, and `deposit unpin` withholds one."
        ));
    }
    Ok(())
}

/// Fails if the custodian runs an older release, and so goes on serving what a command has hidden.
pub(super) fn check_custodian_version(client: &Client) -> Result<()> {
    let state = client.get::<StatusResponse>("status")?.status.deposit_state;
    ensure!(
        state != Some(DepositState::Outdated),
        "the change is saved, but your custodian runs an older version of Vesna and goes on serving \
         your deposit unchanged; ask that friend to upgrade, or to run `vesna deposit delete`"
    );
    Ok(())
}

pub(super) fn has_custodian(client: &Client) -> Result<bool> {
    Ok(client.get::<StatusResponse>("status")?.status.deposit_state.is_some())
}

/// Returns once the friend's node has the request, unless it is offline or does not answer.
fn request_deposit(client: &Client, name: String) -> Result<DepositStatus> {
    let mut status: DepositStatus =
        client.call(Method::PUT, "deposits/own", &NameRequest { name })?;
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    while status.own.as_ref().is_some_and(|own| own.progress.state == DepositState::Unanswered)
        && Instant::now() < deadline
    {
        thread::sleep(POLL_INTERVAL);
        status = client.get("deposits")?;
    }
    Ok(status)
}

/// Creates the file `path` with the custodian's copy of `hash`, and prints its absolute path.
fn recover_file(
    client: &Client,
    data_directory: &Path,
    hash: ContentHash,
    path: &Path,
    format: Format,
) -> Result<()> {
    let path = make_absolute(path)?;
    ensure!(path.symlink_metadata().is_err(), "{} exists; choose another name", path.display());
    let page: DepositPage = client.get("deposits/own/files")?;
    let file = (page.files.into_iter().find(|listed| listed.file.hash == hash))
        .with_context(|| format!("your deposit has no file {hash}; see `vesna deposit files`"))?;
    if file.state == DepositedFileState::Withheld {
        let directory = path.parent().and_then(|parent| parent.canonicalize().ok());
        let target = directory.zip(path.file_name()).map(|(directory, name)| directory.join(name));
        let target = target.as_deref().unwrap_or(&path);
        let shares = client.get::<ShareList>("shares")?.shares;
        ensure!(
            shares.iter().all(|share| !target.starts_with(&share.path)),
            "{} is in a share, which could publish this withheld file; choose another directory",
            path.display()
        );
    }
    let write_content = |output: &mut File| {
        let (mut index, mut size) = (0, 0);
        while size < file.file.size {
            let route = format!("deposits/own/files/{hash}/chunks/{index}");
            let RecoveredChunk { content } = client.get(&route).map_err(io::Error::other)?;
            output.write_all(&content)?;
            index += 1;
            size += content.len() as u64;
        }
        Ok(())
    };
    vesna_store::create_recorded_file(data_directory, &path, write_content)
        .with_context(|| format!("cannot recover the file as {}", path.display()))?;
    format.print_result(
        &serde_json::json!({ "path": path.to_string_lossy() }),
        path.display().to_string(),
    )
}

/// Parses a time of day such as `18:30`, `18.30` or `18`, and returns the minute of the day.
fn parse_minute(text: &str) -> Result<u16, &'static str> {
    let (hour, minute) = text.trim().split_once([':', '.']).unwrap_or((text.trim(), "00"));
    match (hour.parse::<u16>(), minute.parse::<u16>(), minute.len()) {
        (Ok(hour @ ..24), Ok(minute @ ..60), 2) => Ok(hour * 60 + minute),
        _ => Err("expected a time of day in UTC, such as 18:30"),
    }
}

fn parse_id(text: &str) -> Result<String, &'static str> {
    let id = text.trim();
    let is_valid = !id.is_empty() && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_valid
        .then(|| id.to_owned())
        .ok_or("expected the hexadecimal ID that `vesna deposit status` shows")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_of_day_is_parsed_as_typed() {
        assert_eq!(
            ["0:00", " 7 ", "18.30", "23:59"].map(parse_minute),
            [0, 420, 1110, 1439].map(Ok)
        );
        for text in ["", "24:00", "18:60", "18.5", "6pm", "-1"] {
            assert!(parse_minute(text).is_err(), "{text}");
        }
    }
}
