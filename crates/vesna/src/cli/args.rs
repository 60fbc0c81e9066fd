//! The grammar of the command line. The doc comments are the help text.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use clap::{Args, Parser, Subcommand, ValueHint};
use tracing::level_filters::LevelFilter;
use vesna_node::ContentHash;

use crate::api::types::{DEFAULT_SEARCH_TIMEOUT_S, MAX_SEARCH_TIMEOUT_S};
use crate::content_link::parse_hash_or_link;

/// Search and share recordings anonymously, connected only to friends
#[derive(Parser)]
#[command(name = "vesna", version, after_help = "To begin: vesna init, vesna run, vesna web")]
pub(super) struct Arguments {
    /// The node's data directory [default: vesna, in the user's local data directory]
    #[arg(long = "data-dir", global = true, env = "VESNA_DATA_DIR", value_name = "DIR")]
    #[arg(value_hint = ValueHint::DirPath, display_order = 100)]
    pub(super) data_directory: Option<PathBuf>,
    /// Print one JSON object a line
    #[arg(long, global = true, display_order = 100)]
    pub(super) json: bool,
    #[command(subcommand)]
    pub(super) command: Command,
}

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create an identity and a configuration file
    Init {
        /// The UDP address for friends, as IP:PORT, IP or PORT [default: all addresses, a random port]
        #[arg(long, value_name = "ADDRESS", value_parser = parse_listen_address)]
        listen: Option<SocketAddr>,
        #[command(flatten)]
        passphrase: PassphraseSource,
    },
    /// Run the node in the foreground
    Run {
        /// What to log on stderr: off, error, warn, info, debug or trace
        #[arg(long, env = "VESNA_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
        log_level: LevelFilter,
        #[command(flatten)]
        passphrase: PassphraseSource,
    },
    /// Stop the running node
    Stop,
    /// Print the address of the web page, and open it in a browser
    Web {
        /// A vesna: link to show in the page
        link: Option<String>,
        /// Open a browser, which is the default in a terminal
        #[arg(long)]
        open: bool,
        /// Only print the address
        #[arg(long, conflicts_with = "open")]
        no_open: bool,
    },
    /// Invite, accept, list and remove friends
    #[command(subcommand)]
    Friend(FriendCommand),
    /// Choose what this node shares
    #[command(subcommand)]
    Share(ShareCommand),
    /// Search the network, and print results as they arrive
    Search {
        /// Words that must all be in a file's name or tags
        #[arg(required = true, value_name = "WORD")]
        words: Vec<String>,
        /// How long to wait for results, at most 60
        #[arg(long = "timeout", value_name = "SECONDS", value_parser = parse_search_timeout)]
        #[arg(default_value_t = DEFAULT_SEARCH_TIMEOUT_S)]
        timeout_s: f64,
    },
    /// Download a file, or resume its download, and print its path
    Get {
        /// The hash from a search result, or a vesna: link
        #[arg(value_parser = parse_hash_or_link)]
        hash: ContentHash,
        /// A new file, or a directory [default: the download directory]
        #[arg(long, short, value_name = "PATH")]
        output: Option<PathBuf>,
    },
    /// List, pause, resume and cancel downloads
    #[command(subcommand)]
    Download(DownloadCommand),
    /// Show the state of the node
    Status,
    /// Start sealing routes with a new key now; no download breaks
    RotateKey,
    /// Stop the node, and destroy its identity, friends, keys and index
    Wipe {
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
    },
    /// Start a local network, and fetch a recording across 7 hops
    Demo,
    /// Run one node of the demo in a temporary directory, until stdin closes
    #[command(hide = true)]
    DemoNode,
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

#[derive(Args)]
pub(super) struct PassphraseSource {
    /// Read the passphrase from the first line of this file instead of asking
    #[arg(long = "passphrase-file", env = "VESNA_PASSPHRASE_FILE", value_name = "PATH")]
    pub(super) path: Option<PathBuf>,
}

#[derive(Subcommand)]
pub(super) enum FriendCommand {
    /// Print a single-use code to send to a friend
    Invite {
        /// Your name for the friend; it stays on this computer
        name: String,
    },
    /// Redeem a friend's code
    Accept {
        /// Your name for the friend; it stays on this computer
        name: String,
        /// The code, which may contain spaces and line breaks; - reads it from stdin
        #[arg(required = true)]
        code: Vec<String>,
    },
    /// List friends, with their safety numbers and why they are offline
    List,
    /// End a friendship, or revoke an invite
    Remove {
        /// The name in `friend list`
        name: String,
    },
}

#[derive(Subcommand)]
pub(super) enum ShareCommand {
    /// Share a directory or a file, and wait until it is indexed
    Add {
        /// The directory or file
        path: PathBuf,
    },
    /// List the shares
    List,
    /// List the shared files, with their links
    Files,
    /// Stop sharing a directory or a file; nothing is deleted
    Remove {
        /// The path in `share list`
        path: PathBuf,
    },
}

#[derive(Subcommand)]
pub(super) enum DownloadCommand {
    /// List the downloads
    List,
    /// Pause a download, and keep its verified data
    Pause(DownloadId),
    /// Resume a paused or failed download in the background
    Resume(DownloadId),
    /// Cancel a download and delete its partial data; a completed file is kept
    Cancel(DownloadId),
}

#[derive(Args)]
pub(super) struct DownloadId {
    /// The number in `download list`
    pub(super) id: u64,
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

fn parse_search_timeout(text: &str) -> Result<f64, String> {
    let timeout_s = text.strip_suffix('s').unwrap_or(text).parse().ok();
    timeout_s
        .filter(|&timeout_s| timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S)
        .ok_or_else(|| format!("expected seconds, above 0 and at most {MAX_SEARCH_TIMEOUT_S}"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn grammar_is_consistent() {
        Arguments::command().debug_assert();
    }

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
