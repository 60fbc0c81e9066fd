//! `init`, `run`, `stop` and `wipe`: the commands that own the data directory.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, iter, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use vesna_node::{Config, ErrorKind, Node};

use super::mirror;
use super::output::{print_notice, prompt_line};
use super::passphrase::{MAX_ATTEMPT_COUNT, PassphraseSource, can_prompt, prompt_passphrase};
use crate::api::{Client, ENDPOINT_FILE_NAMES, Endpoint, LOCK_FILE_NAME, lock_data_directory};
use crate::{config, daemon};

/// Where a new node's port is drawn from, since a well-known port would name the protocol.
/// The range is below every system's ephemeral ports, so the port is still free after a reboot.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_PORT_ATTEMPT_COUNT: usize = 20;

const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Args)]
pub(super) struct InitArguments {
    /// The UDP address for friends, as IP:PORT, IP or PORT [default: all addresses, a random port]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_listen_address)]
    listen: Option<SocketAddr>,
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
    #[command(flatten)]
    passphrase: PassphraseSource,
}

#[derive(Args)]
pub(super) struct WipeArguments {
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

/// Parses `IP:PORT`, `HOST:PORT`, `IP`, `PORT` or `:PORT`. An absent port is 0.
fn parse_listen_address(text: &str) -> Result<SocketAddr, &'static str> {
    if let Ok(port) = text.strip_prefix(':').unwrap_or(text).parse() {
        return Ok((Ipv6Addr::UNSPECIFIED, port).into());
    }
    if let Ok(ip) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
        return Ok((ip, 0).into());
    }
    let addresses = text.to_socket_addrs().into_iter().flatten();
    addresses.min().ok_or("expected IP:PORT, such as 0.0.0.0:40000, with a port of at most 65535")
}

pub(super) fn init_node(
    data_directory: &Path,
    is_default_directory: bool,
    InitArguments { listen, mirror_quota_bytes, passphrase: source }: InitArguments,
) -> Result<()> {
    ensure!(
        !vesna_store::is_initialized(data_directory),
        "{} already has an identity",
        data_directory.display()
    );
    let old = config::load(data_directory)?;
    let mut new = old.clone();
    let has_config_file = config::get_path(data_directory).exists();
    if listen.is_some() || !has_config_file {
        new.listen = choose_listen_address(listen)?;
    }
    // A node with a data directory of its own choice keeps to that directory.
    if is_default_directory && !has_config_file {
        let downloads = dirs::download_dir().unwrap_or_else(|| "~/Downloads".into());
        new.download_directory = downloads.join("Vesna");
    }

    let passphrase = source.choose_new()?;
    // A script that gives a passphrase file may run in a terminal, and expects no question.
    let may_ask = can_prompt() && source.path.is_none() && old.mirror_quota_bytes == 0;
    new.mirror_quota_bytes = match mirror_quota_bytes {
        Some(quota_bytes) => quota_bytes,
        None if may_ask => mirror::prompt_quota()?,
        None => old.mirror_quota_bytes,
    };
    vesna_node::init(data_directory, passphrase.as_deref().map(String::as_str))?;
    config::save_changes(data_directory, &old, &new)?;
    let protection = if passphrase.is_some() { "an encrypted" } else { "an unencrypted" };
    print_notice(format_args!("Created {protection} identity in {}.", data_directory.display()));
    print_notice("Start the node with `vesna run`.");
    Ok(())
}

/// Completes `requested` with a free port. The default is all addresses, of IPv6 too if it works.
fn choose_listen_address(requested: Option<SocketAddr>) -> Result<SocketAddr> {
    let ip = match requested {
        Some(address) if address.port() != 0 => return Ok(address),
        Some(address) => address.ip(),
        None if UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok() => Ipv6Addr::UNSPECIFIED.into(),
        None => Ipv4Addr::UNSPECIFIED.into(),
    };
    let candidates: Vec<SocketAddr> = iter::repeat_with(|| rand::random_range(PORT_RANGE))
        .map(|port| (ip, port).into())
        .take(MAX_PORT_ATTEMPT_COUNT)
        .collect();
    let socket = UdpSocket::bind(&*candidates).with_context(|| format!("cannot listen on {ip}"))?;
    Ok(socket.local_addr()?)
}

pub(super) fn run_node(
    data_directory: &Path,
    RunArguments { log_level, passphrase: source }: RunArguments,
) -> Result<()> {
    // Other crates' messages stay off at every level: they may name a friend's address.
    let filter = Targets::new().with_target("vesna", log_level);
    let logger = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_target(false);
    tracing_subscriber::registry().with(logger.log_internal_errors(false)).with(filter).init();

    let config = config::load(data_directory)?;
    daemon::run_node(data_directory, || {
        let node = start_node(data_directory, &config, &source)?;
        let port = node.handle().get_status().wait()?.listen.port();
        tracing::info!("the node is running on UDP port {port}; `vesna web` opens its page");
        anyhow::Ok(node)
    })
}

/// Starts the node, and asks for the passphrase if there is one and no file has it.
fn start_node(data_directory: &Path, config: &Config, source: &PassphraseSource) -> Result<Node> {
    let mut passphrase = source.read_file()?;
    let mut attempt_count = 0;
    loop {
        let text = passphrase.as_deref().map(String::as_str);
        let error = match Node::start(data_directory, text, config.clone()) {
            Err(error) if error.kind == ErrorKind::Passphrase && source.path.is_none() => error,
            result => return Ok(result?),
        };
        ensure!(can_prompt(), "{error}; run in a terminal, or give --passphrase-file");
        match attempt_count {
            0 => {}
            MAX_ATTEMPT_COUNT => bail!(error),
            _ => print_notice("The passphrase is wrong."),
        }
        passphrase = Some(prompt_passphrase("Passphrase: ")?);
        attempt_count += 1;
    }
}

/// Stops the node, and waits until its process has released the data directory.
pub(super) fn stop_node(data_directory: &Path) -> Result<()> {
    Client::connect(data_directory)?.post::<()>("shutdown", &())?;
    let deadline = Instant::now() + STOP_TIMEOUT;
    while lock_data_directory(data_directory)?.is_none() {
        ensure!(Instant::now() < deadline, "the node has not stopped within {STOP_TIMEOUT:?}");
        thread::sleep(STOP_POLL_INTERVAL);
    }
    Ok(())
}

pub(super) fn wipe_node(data_directory: &Path, arguments: WipeArguments) -> Result<()> {
    if !arguments.yes {
        ensure!(can_prompt(), "wipe cannot be undone; confirm it in a terminal, or give --yes");
        let answer = prompt_line(&format!(
            "Destroy the identity and the friend list in {} for good? [y/N] ",
            data_directory.display()
        ))?;
        ensure!(matches!(answer.to_lowercase().as_str(), "y" | "yes"), "nothing was wiped");
    }
    if Endpoint::read(data_directory).is_ok() {
        stop_node(data_directory)?;
    }
    vesna_node::wipe(data_directory)?;
    for name in [config::FILE_NAME, LOCK_FILE_NAME].into_iter().chain(ENDPOINT_FILE_NAMES) {
        let path = data_directory.join(name);
        if path.exists() {
            fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
    }
    // This fails, as it should, if downloads or other files of the user's are in the directory.
    let _ = fs::remove_dir(data_directory);
    print_notice("Wiped. Shared files and completed downloads are still on disk.");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listen_address_may_omit_either_part() {
        for (text, expected) in [
            ("9000", "[::]:9000"),
            (":9000", "[::]:9000"),
            ("::1", "[::1]:0"),
            ("[::1]:9000", "[::1]:9000"),
            ("127.0.0.1", "127.0.0.1:0"),
        ] {
            assert_eq!(parse_listen_address(text).unwrap().to_string(), expected);
        }
        assert!(parse_listen_address("127.0.0.1:70000").is_err());
    }
}
