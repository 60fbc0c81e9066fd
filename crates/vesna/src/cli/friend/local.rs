//! `friend address` and `friend discover`, for friends whose addresses have changed.

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};
use ureq::http::Method;

use super::{describe_link, wait_until_online};
use crate::api::Client;
use crate::api::types::{AddressRequest, DiscoveryResponse};
use crate::cli::output::{Format, print_notice};

#[derive(Args)]
#[group(multiple = false)]
pub(in crate::cli) struct DiscoverArguments {
    /// First turn `lan_discovery` on, for the network that this computer is on now
    #[arg(long)]
    enable: bool,
    /// Turn `lan_discovery` off
    #[arg(long)]
    disable: bool,
}

pub(super) fn set_address(client: &Client, request: &AddressRequest, format: Format) -> Result<()> {
    let friend = client.post("friends/address", request)?;
    if request.address.trim().is_empty() {
        return format.print_outcome(&friend, "The address that you had given is erased.");
    }
    let friend = wait_until_online(client, friend)?;
    let text = if friend.online {
        format!("Connected to {}.", friend.name)
    } else {
        format!("Saved, and still dialling {}: {}", friend.name, describe_link(&friend))
    };
    format.print_outcome(&friend, text)
}

pub(super) fn discover_friends(
    client: &Client,
    DiscoverArguments { enable, disable }: DiscoverArguments,
    format: Format,
) -> Result<()> {
    let set_enabled = |is_enabled: bool| {
        client.call::<Value>(Method::PATCH, "settings", &json!({ "lan_discovery": is_enabled }))
    };
    // Turning it off erases the network on which it was turned on.
    if enable || disable {
        set_enabled(false)?;
    }
    if disable {
        return Ok(());
    }
    if enable {
        set_enabled(true)?;
    }
    let response: DiscoveryResponse = client.post("friends/discover", &())?;
    let addresses = Vec::from_iter(response.addresses.iter().map(ToString::to_string)).join(", ");
    let text = format!("Looking for your friends for 10 minutes, from {addresses}.");
    format.print_outcome(&response, text)?;
    print_notice(
        "They must do the same in that time. Others on this network can see that Vesna runs.",
    );
    Ok(())
}
