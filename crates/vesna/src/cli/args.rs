//! The list of commands. Each command's arguments are in its module. Doc comments are help text.

use std::path::PathBuf;

use clap::{Parser, Subcommand, ValueHint};

use super::{
    backup, browse, catalog, collection, deposit, download, entry, follow, friend, get, lifecycle,
    listen, mirror, passphrase, publish, publisher, search, service, share, start, web, wipe,
};

/// Search and share recordings anonymously, connected only to friends
#[derive(Parser)]
#[command(name = "vesna", version, after_help = "To begin: vesna start")]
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
    /// Start the node in the background, and open its page, which does the set-up
    Start(start::StartArguments),
    /// Create an identity and a configuration file
    Init(lifecycle::InitArguments),
    /// Run the node in the foreground
    Run(lifecycle::RunArguments),
    /// Stop the running node
    Stop,
    /// Give the passphrase to a node that waits for it, such as a service after a boot
    Unlock(passphrase::PassphraseSource),
    /// Run the node from boot, without a login
    #[command(subcommand)]
    Service(service::ServiceCommand),
    /// Print the address of the web page, and open it in a browser
    Web(web::WebArguments),
    /// Invite, accept, list and remove friends
    #[command(subcommand)]
    Friend(friend::FriendCommand),
    /// Choose the friends that carry your searches and downloads
    #[command(subcommand)]
    Entry(entry::EntryCommand),
    /// Reach all friends, or one, through a SOCKS5 proxy
    #[command(subcommand)]
    Proxy(super::proxy::ProxyCommand),
    /// Choose what this node shares
    #[command(subcommand)]
    Share(share::ShareCommand),
    /// Publish through a friend, or store a friend's library
    #[command(subcommand)]
    Deposit(deposit::DepositCommand),
    /// Offer a whole directory under one link, or list the files behind one
    #[command(subcommand)]
    Collection(collection::CollectionCommand),
    /// Be told of a programme's new episodes
    #[command(subcommand)]
    Follow(follow::FollowCommand),
    /// Listen on a phone, or in a podcast app
    #[command(subcommand)]
    Device(super::device::DeviceCommand),
    /// Add a recording to your signed programme, now or at a given time
    Publish(publish::PublishArguments),
    /// Name the keys whose collections are marked as verified, and manage your own
    #[command(subcommand)]
    Publisher(publisher::PublisherCommand),
    /// Search the network, and print the results
    Search(search::SearchArguments),
    /// List a directory of a catalog: its stations, programmes, years or recordings
    Browse(browse::BrowseArguments),
    /// Download files or collections, or resume their downloads, and print their paths
    Get(get::GetArguments),
    /// Download a recording, and write it to stdout while it arrives, as for `| mpv -`
    Listen(listen::ListenArguments),
    /// List, pause, resume, cancel and delete downloads
    #[command(subcommand)]
    Download(download::DownloadCommand),
    /// Store copies of other people's recordings
    #[command(subcommand)]
    Mirror(mirror::MirrorCommand),
    /// Maintain a signed list of the files that mirrors store
    #[command(subcommand)]
    Catalog(catalog::CatalogCommand),
    /// Show the state of the node
    Status,
    /// Start sealing routes with a new key now; no download breaks
    RotateKey,
    /// Export or import the identity and the friends as one encrypted file
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Add or change the passphrase that encrypts the data directory
    Passphrase(passphrase::PassphraseArguments),
    /// Stop the node, and destroy its identity, friends, keys and index
    Wipe(wipe::WipeArguments),
    /// Start a local network, and fetch a recording across 7 hops
    Demo,
    /// Run one node of the demo in a temporary directory, until stdin closes
    #[command(hide = true)]
    DemoNode,
    /// Read tags for the node that is the parent of this process
    #[command(hide = true)]
    ReadTags,
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn grammar_is_consistent() {
        Arguments::command().debug_assert();
    }
}
