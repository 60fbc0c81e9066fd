//! `init`, `run` and `stop`: the commands that own the data directory.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Result, ensure};
use clap::Args;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use vesna_node::Node;

use super::mirror;
use super::output::{can_prompt, print_notice};
use super::passphrase::PassphraseSource;
use crate::api::{Client, Endpoint};
use crate::run_files::lock_data_directory;
use crate::setup::{ListenRequest, choose_config, create_node};
use crate::{autostart, config, daemon};

pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Args)]
pub(super) struct InitArguments {
    /// The address for friends, as IP:PORT, IP or PORT [default: all addresses, a random port]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_listen_address)]
    listen: Option<ListenRequest>,
    /// Agree to store this many gigabytes of other people's recordings [default: 0]
    #[arg(long = "mirror-quota-gb", value_name = "GB", value_parser = mirror::parse_quota)]
    mirror_quota_bytes: Option<u64>,
    #[command(flatten)]
    passphrase: PassphraseSource,
}

#[derive(Args)]
pub(super) struct RunArguments {
    /// What to log on stderr: off, error, warn, info, debug or trace
    #[arg(long, env = "VESNA_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// Exit with status 0 if a node already runs in the data directory
    #[arg(long)]
    skip_if_running: bool,
    /// Wait for `vesna unlock` or the page to give the passphrase, instead of asking
    #[arg(long)]
    wait_for_unlock: bool,
    #[command(flatten)]
    passphrase: PassphraseSource,
}

/// Parses `IP:PORT`, `HOST:PORT`, `IP`, `PORT` or `:PORT`. An absent port is 0.
pub(super) fn parse_listen_address(text: &str) -> Result<ListenRequest, &'static str> {
    if let Ok(port) = text.strip_prefix(':').unwrap_or(text).parse() {
        return Ok(ListenRequest { ip: None, port });
    }
    if let Ok(ip) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
        return Ok(ListenRequest { ip: Some(ip), port: 0 });
    }
    let addresses = text.to_socket_addrs().into_iter().flatten();
    (addresses.min().map(|address| ListenRequest { ip: Some(address.ip()), port: address.port() }))
        .ok_or("expected IP:PORT, such as 0.0.0.0:40000, with a port of at most 65535")
}

pub(super) fn init_node(
    data_directory: &Path,
    InitArguments { listen, mirror_quota_bytes, passphrase: source }: InitArguments,
) -> Result<()> {
    let (old, mut new) = choose_config(data_directory, listen)?;
    let passphrase = source.choose_new()?;
    // A script that gives a passphrase file may run in a terminal, and expects no question.
    let may_ask = can_prompt() && source.path.is_none() && old.mirror_quota_bytes == 0;
    new.mirror_quota_bytes = match mirror_quota_bytes {
        Some(quota_bytes) => quota_bytes,
        None if may_ask => mirror::prompt_quota()?,
        None => old.mirror_quota_bytes,
    };
    if may_ask && mirror_quota_bytes.is_none() && new.mirror_quota_bytes > 0 {
        new.share_downloads = mirror::prompt_share_downloads()?;
    }
    create_node(data_directory, passphrase.as_deref().map(String::as_str), &old, &new)?;
    let protection = if passphrase.is_some() { "an encrypted" } else { "an unencrypted" };
    print_notice(format_args!("Created {protection} identity in {}.", data_directory.display()));
    print_notice("Start the node with `vesna run`.");
    Ok(())
}

pub(super) fn run_node(
    data_directory: &Path,
    RunArguments { log_level, skip_if_running, wait_for_unlock, passphrase: source }: RunArguments,
) -> Result<()> {
    // The directory's lock is no evidence of a node, since other commands hold it briefly.
    if skip_if_running && Endpoint::read(data_directory).is_ok() {
        print_notice("A node is already running.");
        return Ok(());
    }
    // Other crates' messages stay off at every level: they may name a friend's address.
    let filter = Targets::new().with_target("vesna", log_level);
    let logger = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_target(false);
    tracing_subscriber::registry().with(logger.log_internal_errors(false)).with(filter).init();

    autostart::refresh_entry(data_directory);
    let config = config::load_existing(data_directory)?;
    if wait_for_unlock && source.path.is_none() && vesna_store::has_passphrase(data_directory) {
        tracing::info!("the node is offline until `vesna unlock` gives it the passphrase");
        return daemon::run_node_from_page(data_directory);
    }
    daemon::run_node(data_directory, || {
        let node =
            source.unlock(|passphrase| Node::start(data_directory, passphrase, config.clone()))?;
        let port = node.handle().get_status().wait()?.listen.port();
        tracing::info!("the node is running on port {port}; `vesna web` opens its page");
        anyhow::Ok(node)
    })
}

/// Stops the node, and waits until its process has released the data directory.
pub(super) fn stop_node(data_directory: &Path) -> Result<()> {
    Client::connect(data_directory)?.post::<()>("shutdown", &())?;
    let is_released = wait_until_released(data_directory, STOP_TIMEOUT)?;
    ensure!(is_released, "the node has not stopped within {STOP_TIMEOUT:?}");
    Ok(())
}

/// Returns whether no node's process holds `data_directory` any more, within `timeout`.
pub(super) fn wait_until_released(data_directory: &Path, timeout: Duration) -> Result<bool> {
    let deadline = Instant::now() + timeout;
    while lock_data_directory(data_directory)?.is_none() {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        thread::sleep(STOP_POLL_INTERVAL);
    }
    Ok(true)
}
