//! The `device` commands.

use std::io::{self, IsTerminal};

use anyhow::Result;
use clap::Subcommand;

use super::friend::print_qr_code;
use super::output::{Format, print_json, print_line, print_notice};
use crate::api::Client;
use crate::api::types::{
    DeviceList, DeviceListenRequest, DeviceListenState, DeviceRequest, DeviceState, DeviceStatus,
    NameRequest, NewDevice,
};

const LISTEN_NOTICE: &str = "Others on this network can now tell that Vesna runs here. Access works \
    only on this network. Pair a device with `vesna device add NAME`.";

const PLAIN_HTTP_WARNING: &str = "Warning: this feed is not encrypted. Others on this network can \
    read its address, its titles and its audio, and can change them. On another network, the app \
    still sends this address to whoever has the same IP there.";

#[derive(Subcommand)]
pub(super) enum DeviceCommand {
    /// Let devices connect at a private address of this computer, on its present network only
    Listen {
        /// IP or IP:PORT, from `device list`; `off` closes the ports
        address: String,
    },
    /// Pair a phone by a single-use QR code, or create a podcast feed
    Add {
        /// Your name for it
        name: String,
        /// Create a read-only feed of this followed programme's downloaded episodes instead
        #[arg(long, value_name = "LINK")]
        feed: Option<String>,
        /// Serve the feed unencrypted, for an app that refuses the certificate; others on the
        /// network can then read it
        #[arg(long, requires = "feed")]
        plain_http: bool,
    },
    /// List the devices and the feeds, and whether they can connect
    List,
    /// End the access of a device or a feed at once
    Remove {
        /// The name in `device list`
        name: String,
    },
}

pub(super) fn run_command(client: &Client, command: DeviceCommand, format: Format) -> Result<()> {
    match command {
        DeviceCommand::Listen { address } => {
            let is_off = address.trim().eq_ignore_ascii_case("off");
            let device_listen = if is_off { String::new() } else { address };
            let list = client.post("devices/listen", &DeviceListenRequest { device_listen })?;
            format.print_result(&list, describe_access(&list))?;
            if list.device_listen.is_some() {
                print_notice(LISTEN_NOTICE);
            }
            Ok(())
        }
        DeviceCommand::Add { name, feed, plain_http } => {
            add_device(client, &DeviceRequest { name, feed, is_plain_http: plain_http }, format)
        }
        DeviceCommand::List => {
            let list: DeviceList = client.get("devices")?;
            if format == Format::Json {
                return print_json(&list);
            }
            print_line(describe_access(&list))?;
            list.devices.iter().try_for_each(|device| print_line(describe_device(device)))
        }
        DeviceCommand::Remove { name } => Ok(client.post("devices/remove", &NameRequest { name })?),
    }
}

fn add_device(client: &Client, request: &DeviceRequest, format: Format) -> Result<()> {
    let device: NewDevice = client.post("devices/add", request)?;
    if io::stderr().is_terminal() {
        print_qr_code(&device.qr_rows);
    }
    format.print_result(&device, &device.url)?;
    print_notice(match request.feed {
        Some(_) => "Add this address to the podcast app. It is not shown again.",
        None => "Open this address on the device. It works once, within 10 minutes.",
    });
    match device.certificate_sha256 {
        Some(fingerprint) => print_notice(format_args!(
            "The device warns of the certificate. Go on only if its SHA-256 fingerprint is {fingerprint}."
        )),
        None => print_notice(PLAIN_HTTP_WARNING),
    }
    Ok(())
}

fn describe_access(list: &DeviceList) -> String {
    let address = list.device_listen.map(|address| address.to_string()).unwrap_or_default();
    let advice = match Vec::from_iter(list.own_ips.iter().map(ToString::to_string)).as_slice() {
        [] => "this computer has no private address".to_owned(),
        ips => format!("`vesna device listen IP` turns it on here, with {}", ips.join(" or ")),
    };
    match list.state {
        DeviceListenState::Off => format!("access is off; {advice}"),
        DeviceListenState::Listening => format!(
            "devices connect to https://{address}; its certificate's SHA-256 fingerprint is {}",
            list.certificate_sha256.as_deref().unwrap_or_default()
        ),
        DeviceListenState::OtherNetwork => format!(
            "access is closed, since this computer is on another network or no longer has {address}; {advice}"
        ),
        DeviceListenState::Locked => "access is closed until you open the page again".to_owned(),
        DeviceListenState::PortUnavailable => {
            format!("another program has the port of {address}, or that of the plain feeds")
        }
    }
}

fn describe_device(device: &DeviceStatus) -> String {
    let state = match device.state {
        DeviceState::Pairing => "waiting to be paired",
        DeviceState::Expired => "its code has expired",
        DeviceState::Paired => "paired",
        DeviceState::Feed if device.is_plain_http => "unencrypted feed",
        DeviceState::Feed => "feed",
    };
    let link = device.feed.as_ref().map(|link| format!("  {link}")).unwrap_or_default();
    format!("{}  {state}{link}", device.name)
}
