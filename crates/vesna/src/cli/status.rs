//! `status` and `web`: the two views of a whole node.

use std::io::{self, IsTerminal};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use clap::Args;
use indicatif::HumanDuration;
use vesna_node::{CircuitBreak, PortMapping, Role};

use super::output::{Format, format_count, format_size, print_json, print_line, print_notice};
use crate::api::Client;
use crate::api::types::StatusResponse;

/// The most circuit breaks that the text shows. The JSON has all recent ones.
const MAX_BREAK_COUNT: usize = 5;

#[derive(Args)]
pub(super) struct WebArguments {
    /// A vesna: link to show in the page
    link: Option<String>,
    /// Open a browser, which is the default in a terminal
    #[arg(long)]
    open: bool,
    /// Only print the address
    #[arg(long, conflicts_with = "open")]
    no_open: bool,
}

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
        ("Listening", format!("{} (UDP)", status.listen)),
        ("Addresses", status.addresses.join(", ")),
        ("Port mapping", describe_port_mapping(&status.port_mapping)),
        ("Friends", format!("{} of {} online", status.online_friend_count, status.friend_count)),
        ("Library", format!("{files}, {}{indexing}", format_size(status.shared_bytes))),
        ("Downloads", format!("{} active", status.active_download_count)),
        ("Uploads", format!("{} active", status.upload_count)),
        ("Traffic", format!("{sent} sent, {received} received")),
        ("Uplink", format!("{:.1} Mbit/s", status.uplink_kbit as f64 / 1000.0)),
    ];
    let breaks = status.recent_breaks.iter().rev().take(MAX_BREAK_COUNT);
    rows.extend(breaks.map(|circuit_break| ("Circuit broken", describe_break(circuit_break))));
    rows.iter().try_for_each(|(label, value)| print_line(format_args!("{label:15} {value}")))
}

fn describe_port_mapping(mapping: &PortMapping) -> String {
    match mapping {
        PortMapping::Disabled => "off".to_owned(),
        PortMapping::Pending => "waiting for the router".to_owned(),
        PortMapping::Mapped { address } => address.to_string(),
        PortMapping::Failed { message } => format!("failed: {message}"),
    }
}

fn describe_break(CircuitBreak { hash, role, reason, at_unix_s }: &CircuitBreak) -> String {
    let now_unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let direction = match role {
        Role::Downloader => "download",
        Role::Source => "upload",
    };
    let age_s = now_unix_s.saturating_sub(*at_unix_s);
    format!("{age_s} s ago, {direction} of {:.12}: {reason}", hash.to_string())
}

pub(super) fn show_page(client: &Client, arguments: WebArguments, format: Format) -> Result<()> {
    let WebArguments { link, open, no_open } = arguments;
    let should_open = open || (!no_open && io::stdout().is_terminal());
    let url = client.create_page_url(link.clone())?;
    format.print_result(&serde_json::json!({ "url": url }), &url)?;
    if should_open {
        // The browser gets a code of its own, so the printed one stays valid.
        open_browser(&client.create_page_url(link)?);
    }
    Ok(())
}

/// Opens `url` in the default browser. The caller has printed an address, so a failure is minor.
pub(crate) fn open_browser(url: &str) {
    if open::that_detached(url).is_err() {
        print_notice("Open this address in a browser. It works once, within 10 minutes.");
    }
}
