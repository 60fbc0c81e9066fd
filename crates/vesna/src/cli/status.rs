//! `status`.

use std::time::Duration;

use anyhow::Result;
use indicatif::HumanDuration;
use vesna_node::{
    CircuitBreak, ConnectionProblem, DamageEffect, DatabaseDamage, ListenState, PortMapping,
    QuotaState, Role,
};

use super::entry::{PARTITION_WARNING, describe_entries};
use super::outdated_entries::find_warning;
use super::output::{
    Format, format_age, format_count, format_rate, format_size, print_json, print_line,
};
use super::proxy::describe_proxy;
use super::{collection, deposit, share};
use crate::api::Client;
use crate::api::types::StatusResponse;

/// The most circuit breaks that the text shows. The JSON has all recent ones.
const MAX_BREAK_COUNT: usize = 5;

pub(super) fn show_status(client: &Client, format: Format) -> Result<()> {
    let response: StatusResponse = client.get("status")?;
    if format == Format::Json {
        return print_json(&response);
    }
    let StatusResponse { version, status } = response;
    let uptime = HumanDuration(Duration::from_secs(status.uptime_s));
    let files = format_count(status.shared_file_count, "file");
    let indexing = if status.is_indexing { ", indexing" } else { "" };
    let (sent, received) = (format_size(status.sent_bytes), format_size(status.received_bytes));
    let mut rows = vec![
        ("Version", format!("{version}, running for {uptime}")),
        (
            "Listening",
            format!("{} ({})", status.listen, describe_listen_state(status.listen_state)),
        ),
        ("Addresses", status.addresses.join(", ")),
        ("Port mapping", describe_port_mapping(&status.port_mapping)),
        ("Friends", format!("{} of {} online", status.online_friend_count, status.friend_count)),
        ("Entry", describe_entries(&status)),
        ("Library", format!("{files}, {}{indexing}", format_size(status.shared_bytes))),
        ("Downloads", format!("{} active", status.active_download_count)),
        ("Uploads", format!("{} active", status.upload_count)),
        ("Traffic", format!("{sent} sent, {received} received")),
        ("This month", format_size(status.month_bytes) + describe_quota(status.quota_state)),
        ("Uplink", format_rate(status.uplink_kbit)),
    ];
    rows.extend(status.friends.proxy.as_ref().map(|proxy| ("Proxy", describe_proxy(proxy))));
    rows.extend(
        status.deposit_state.map(|state| ("Custodian", deposit::describe_state(state).into())),
    );
    if status.unavailable_deposit_count > 0 {
        let deposits = format_count(status.unavailable_deposit_count as u64, "deposit");
        rows.push(("Off", format!("{deposits} of friends; see `vesna deposit status`")));
    }
    if status.deposit_request_count > 0 {
        let requests = format_count(status.deposit_request_count as u64, "request");
        rows.push(("Deposits", format!("{requests} from friends; see `vesna deposit status`")));
    }
    rows.extend(status.friends.duplicated_friends.iter().map(|name| {
        ("Warning", format!("the identity of {name} runs in two places; see `vesna friend list`"))
    }));
    rows.extend(status.friends.is_partitioned.then(|| ("Warning", PARTITION_WARNING.to_owned())));
    if !status.friends.filtered_friends.is_empty() {
        let names = status.friends.filtered_friends.join(", ");
        rows.push(("Warning", format!("{names}: {}", ConnectionProblem::Filtered)));
    }
    rows.extend(status.database_damage.as_ref().map(|damage| ("Warning", describe_damage(damage))));
    if status.is_clock_wrong {
        let text =
            "this computer's clock differs from your friends', or has gone back; check the date";
        rows.push(("Warning", text.to_owned()));
    }
    if status.is_key_save_failing {
        rows.push((
            "Warning",
            "the route keys cannot be saved; check the data directory's disk".to_owned(),
        ));
    }
    if status.has_unsaved_withdrawal {
        let text = "a withdrawal is not saved in full; make room on the data directory's disk, or \
                    make it writable before a restart";
        rows.push(("Warning", text.to_owned()));
    }
    if status.has_unsaved_publishing_key {
        rows.push(("Warning", super::backup::UNSAVED_KEY_WARNING.to_owned()));
    }
    rows.extend(share::list_warnings(client)?.into_iter().map(|text| ("Warning", text)));
    rows.extend(collection::list_warnings(client)?.into_iter().map(|text| ("Warning", text)));
    rows.extend(find_warning(client).map(|text| ("Warning", text)));
    let breaks = status.recent_breaks.iter().rev().take(MAX_BREAK_COUNT);
    rows.extend(breaks.map(|circuit_break| ("Circuit broken", describe_break(circuit_break))));
    rows.iter().try_for_each(|(label, value)| print_line(format_args!("{label:15} {value}")))
}

fn describe_damage(damage: &DatabaseDamage) -> String {
    let check = "check your shares, collections, followed links and downloads";
    let effect = match damage.effect {
        DamageEffect::NothingLost => "nothing is lost".to_owned(),
        DamageEffect::RowsLost => format!("some records may be lost; {check}"),
        DamageEffect::AutoEnded => format!("some records may be lost, so --auto is off; {check}"),
        DamageEffect::LibraryPending => format!(
            "a withdrawal or a release time may be lost, so every shared file is pending and \
             --auto is off; repeat your withdrawals and `publish --at` before `vesna share \
             accept`, and {check}"
        ),
    };
    format!(
        "the state database was damaged, and is repaired: {effect}. Check the disk. To end this \
         warning, delete {} and restart the node",
        damage.path
    )
}

fn describe_quota(state: QuotaState) -> &'static str {
    match state {
        QuotaState::Available => "",
        QuotaState::RelayingStopped => "; half of the quota is used, so relaying has stopped",
        QuotaState::Exhausted => "; the quota is used up, so the node is disconnected",
    }
}

fn describe_listen_state(state: ListenState) -> &'static str {
    match state {
        ListenState::UdpAndTcp => "UDP and TCP",
        ListenState::TcpPortTaken => "UDP only; another program has the TCP port",
        ListenState::Proxy => "closed but to an onion service, since a proxy is set",
        ListenState::OnionPortTaken => "closed; another program has the onion service's TCP port",
    }
}

fn describe_port_mapping(mapping: &PortMapping) -> String {
    match mapping {
        PortMapping::Disabled => "off".to_owned(),
        PortMapping::Pending => "waiting for the router".to_owned(),
        PortMapping::Mapped { address, tcp_failure: None } => address.to_string(),
        PortMapping::Mapped { address, tcp_failure: Some(cause) } => {
            format!("{address}, for UDP only; the router refuses TCP: {cause}")
        }
        PortMapping::Failed { message } => format!("failed: {message}"),
    }
}

fn describe_break(CircuitBreak { hash, role, reason, at_unix_s }: &CircuitBreak) -> String {
    let direction = match role {
        Role::Downloader => "download",
        Role::Source => "upload",
    };
    format!("{} ago, {direction} of {:.12}: {reason}", format_age(*at_unix_s), hash.to_string())
}
