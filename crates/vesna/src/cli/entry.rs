//! `entry list`, `add` and `remove`, and what other commands say when no entry is online.

use anyhow::Result;
use clap::Subcommand;
use vesna_node::{ConnectionProblem, EntryList, Friend, QuotaState, Status};

use super::output::{Format, format_rate, print_notice};
use crate::api::Client;
use crate::api::types::{NameRequest, StatusResponse};

/// What the user accepts by having an entry.
pub(super) const ENTRY_NOTICE: &str = "An entry friend carries all your searches and downloads, \
    and with modified software could see what you search for, fetch and share.";

pub(super) const PARTITION_WARNING: &str = "far fewer searches than usual reach your entries, so you \
    may be cut off from most of the network and find less; ask more friends to come online";

#[derive(Subcommand)]
pub(super) enum EntryCommand {
    /// List the entry friends, and which one is active
    List,
    /// Let a friend whom you trust completely carry your searches and downloads
    Add {
        /// The name in `friend list`
        name: String,
    },
    /// Make an entry an ordinary friend; nobody takes its place
    Remove {
        /// The name in `entry list`
        name: String,
    },
}

pub(super) fn run_command(client: &Client, command: EntryCommand, format: Format) -> Result<()> {
    match command {
        EntryCommand::List => list_entries(client, format)?,
        EntryCommand::Add { name } => return add_entry(client, name, format),
        EntryCommand::Remove { name } => {
            let friend: Friend = client.post("entries/remove", &NameRequest { name })?;
            format
                .print_outcome(&friend, format_args!("{} is no longer an entry.", friend.name))?;
        }
    }
    report_missing_entry(client)
}

/// Says so if the quota is used up, if friends are online but no entry is, or if the entries reach
/// little of the network.
pub(super) fn report_missing_entry(client: &Client) -> Result<()> {
    let StatusResponse { status, .. } = client.get("status")?;
    if status.quota_state == QuotaState::Exhausted {
        print_notice(format_args!("Offline: {}.", ConnectionProblem::OverQuota));
    } else if status.friends.online_entry_count == 0 && status.online_friend_count > 0 {
        print_notice(
            "No entry friend is online, so searches and downloads wait. If you completely trust a \
             friend who is online, run `vesna entry add NAME`.",
        );
    } else if status.friends.is_partitioned {
        print_notice(format_args!("warning: {PARTITION_WARNING}"));
    }
    Ok(())
}

/// Returns the line of `status` about entries.
pub(super) fn describe_entries(status: &Status) -> String {
    match (&status.friends.active_entry, status.friends.entry_count) {
        (Some(name), 1) => name.clone(),
        (Some(name), entry_count) => format!("{name}, and {} in reserve", entry_count - 1),
        (None, _) if status.quota_state == QuotaState::Exhausted => {
            "none, because the monthly quota is used up".to_owned()
        }
        (None, _) if status.friend_count == 0 && status.friends.entry_vacancy_count > 0 => {
            "none; your first two friends become entries".to_owned()
        }
        (None, _) if status.friends.online_entry_count > 0 => "connecting".to_owned(),
        (None, 0) => "none, so searches and downloads wait; see `vesna entry add`".to_owned(),
        (None, _) => {
            "none online, so searches and downloads wait; see `vesna entry add`".to_owned()
        }
    }
}

/// Returns the end of a friend's line in a list.
pub(super) fn describe_online_share(friend: &Friend) -> String {
    let describe_percent = |percent| format!("  (online {percent}% of the time that you are)");
    friend.online_percent.map(describe_percent).unwrap_or_default()
}

fn add_entry(client: &Client, name: String, format: Format) -> Result<()> {
    let friend: Friend = client.post("entries/add", &NameRequest { name })?;
    let Friend { name, .. } = &friend;
    format.print_outcome(&friend, format_args!("{name} is an entry. {ENTRY_NOTICE}"))?;
    if !friend.is_verified {
        print_notice(format_args!(
            "{name} is unverified. Compare the safety number now: `vesna friend verify {name:?}`."
        ));
    }
    if friend.can_be_entry == Some(false) {
        print_notice(format_args!(
            "{name} relays nothing at present, and so cannot carry your traffic."
        ));
    }
    Ok(())
}

fn list_entries(client: &Client, format: Format) -> Result<()> {
    let EntryList { entries, suggestion } = client.get("entries")?;
    let width = entries.iter().map(|entry| entry.name.chars().count()).max().unwrap_or(0);
    for entry in &entries {
        let state = match entry {
            Friend { is_active_entry: true, .. } => "active",
            Friend { online: false, .. } => "offline",
            Friend { can_be_entry: Some(false), .. } => "relays nothing",
            Friend { is_fallback_entry: true, .. } => "fallback",
            _ => "standby",
        };
        let verification = if entry.is_verified { "verified" } else { "unverified" };
        let rate = entry.uplink_kbit.map(format_rate).unwrap_or_default();
        let text = format!(
            "{:width$}  {state:8} {verification:10}  {rate}{}",
            entry.name,
            describe_online_share(entry)
        );
        format.print_result(entry, text.trim_end())?;
    }
    if format == Format::Text {
        print_notice(if entries.is_empty() { "There is no entry friend." } else { ENTRY_NOTICE });
        for Friend { name, .. } in entries.iter().filter(|entry| entry.is_fallback_entry) {
            print_notice(format_args!(
                "{name} is an entry by default, and is used only while none that you chose is \
                 online. Run `vesna friend verify {name:?}` or `vesna entry remove {name:?}`."
            ));
        }
        if let Some(Friend { name, uplink_kbit: Some(kbit), .. }) = suggestion {
            let rate = format_rate(kbit);
            print_notice(format_args!(
                "{name} has a much faster uplink, {rate}. If you trust them completely: `vesna entry add {name:?}`."
            ));
        }
    }
    Ok(())
}
