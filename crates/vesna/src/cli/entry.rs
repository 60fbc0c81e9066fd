//! `entry list`, `add` and `remove`, and what other commands say when no entry is online.

use anyhow::Result;
use clap::Subcommand;
use vesna_node::{EntryList, Friend, Status};

use super::output::{Format, format_rate, print_notice};
use crate::api::Client;
use crate::api::types::{NameRequest, StatusResponse};

/// What the user accepts by having an entry.
pub(super) const ENTRY_NOTICE: &str = "An entry friend carries all your searches and downloads, \
    and with modified software could see what you search for, fetch and share.";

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

/// Says so if friends are online but no entry is, and how to add one.
pub(super) fn report_missing_entry(client: &Client) -> Result<()> {
    let StatusResponse { status, .. } = client.get("status")?;
    if status.friends.online_entry_count == 0 && status.online_friend_count > 0 {
        print_notice(
            "No entry friend is online, so searches and downloads wait. If you completely trust a \
             friend who is online, run `vesna entry add NAME`.",
        );
    }
    Ok(())
}

/// Returns the line of `status` about entries.
pub(super) fn describe_entries(status: &Status) -> String {
    match (&status.friends.active_entry, status.friends.entry_count) {
        (Some(name), 1) => name.clone(),
        (Some(name), entry_count) => format!("{name}, and {} in reserve", entry_count - 1),
        (None, _) if status.friend_count == 0 => {
            "none; your first two friends become entries".to_owned()
        }
        (None, _) if status.friends.online_entry_count > 0 => "connecting".to_owned(),
        (None, 0) => "none, so searches and downloads wait; see `vesna entry add`".to_owned(),
        (None, _) => {
            "none online, so searches and downloads wait; see `vesna entry add`".to_owned()
        }
    }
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
            _ => "standby",
        };
        let verification = if entry.is_verified { "verified" } else { "unverified" };
        let rate = entry.uplink_kbit.map(format_rate).unwrap_or_default();
        let text = format!("{:width$}  {state:7}  {verification:10}  {rate}", entry.name);
        format.print_result(entry, text.trim_end())?;
    }
    if format == Format::Text {
        print_notice(if entries.is_empty() { "There is no entry friend." } else { ENTRY_NOTICE });
        if let Some(Friend { name, uplink_kbit: Some(kbit), .. }) = suggestion {
            let rate = format_rate(kbit);
            print_notice(format_args!(
                "{name} reports a much faster uplink, {rate}. If you trust them completely: `vesna entry add {name:?}`."
            ));
        }
    }
    Ok(())
}
