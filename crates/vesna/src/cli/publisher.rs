//! The `publisher` commands: the keys that the user knows, and the user's own.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde_json::json;
use vesna_node::{Announcement, KnownPublisher, PublisherKey};
use vesna_store::PublisherError;

use super::files::{NewFile, read_small_file};
use super::output::{Format, can_prompt, confirm_action, print_notice};
use super::passphrase::{PassphraseSource, require_existing, require_new};
use crate::api::Client;
use crate::api::types::{
    KeyExport, KeyImport, KeyResponse, NameRequest, PassphraseRequest, PublisherList,
    PublisherRequest, RedirectRequest,
};

const KEY_PASSPHRASE_OPTION: &str = "--key-passphrase-file";

#[derive(Subcommand)]
pub(super) enum PublisherCommand {
    /// Mark the collections that a key has signed as verified
    Add {
        /// Your name for the publisher
        name: String,
        /// The key, `vesna-key-…`, or a stable link, from a source that you trust
        key: String,
    },
    /// List the known publishers
    List,
    /// Forget a publisher
    Remove {
        /// The name in `publisher list`
        name: String,
    },
    /// Print your own publishing key, for others to add
    Key,
    /// Save your secret publishing key alone, as an encrypted file
    Export {
        /// The file to create
        path: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseSource,
        /// Read the key file's own passphrase from the first line of this file instead of asking
        #[arg(long = "key-passphrase-file", value_name = "PATH")]
        key_passphrase_path: Option<PathBuf>,
    },
    /// Sign with the key in such a file from now on
    Import {
        /// The file from `publisher export`
        path: PathBuf,
        /// Erase this node's key if it is another one
        #[arg(long)]
        replace: bool,
        /// Read the key file's passphrase from the first line of this file instead of asking
        #[arg(long = "key-passphrase-file", value_name = "PATH")]
        key_passphrase_path: Option<PathBuf>,
    },
    /// Pass all links of your key to another key, and print that
    Redirect {
        /// The other key [default: a new one, which replaces yours and signs your editions again]
        key: Option<String>,
    },
    /// End all links of your key for good, and erase it
    Revoke {
        /// Only save the revocation, for somebody to publish if the key is seized
        #[arg(long, short, value_name = "PATH", conflicts_with_all = ["from", "yes"])]
        output: Option<PathBuf>,
        /// Save the revocation of the root key, which is in your links, and not of a working key
        #[arg(long, requires = "output")]
        root: bool,
        /// Publish a saved revocation, of any key
        #[arg(long, value_name = "PATH")]
        from: Option<PathBuf>,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
    },
}

pub(super) fn run_command(
    client: &Client,
    data_directory: &Path,
    command: PublisherCommand,
    format: Format,
) -> Result<()> {
    let print_key = |key: PublisherKey| format.print_result(&json!({ "key": key }), key);
    match command {
        PublisherCommand::Add { name, key } => {
            let publisher: KnownPublisher =
                client.post("publishers/add", &PublisherRequest { name, key })?;
            let text = format_args!(
                "Collections signed by {} are now marked as verified.",
                publisher.name
            );
            format.print_outcome(&publisher, text)
        }
        PublisherCommand::List => {
            let PublisherList { publishers, .. } = client.get("publishers")?;
            publishers.iter().try_for_each(|publisher| {
                format
                    .print_result(publisher, format_args!("{}  {}", publisher.key, publisher.name))
            })
        }
        PublisherCommand::Remove { name } => {
            Ok(client.post("publishers/remove", &NameRequest { name })?)
        }
        PublisherCommand::Key => {
            let PublisherList { own_key, .. } = client.get("publishers")?;
            print_key(own_key.ok_or(PublisherError::NoPublishingKey)?)
        }
        PublisherCommand::Export { path, passphrase, key_passphrase_path } => {
            let file = NewFile::create(&path)?;
            let current = passphrase.read_current(data_directory)?;
            let prompt = "Passphrase for the key file: ";
            let new = require_new(key_passphrase_path.as_deref(), KEY_PASSPHRASE_OPTION, prompt)?;
            let KeyExport { key, content } =
                client.post_secret("publishers/export", &PassphraseRequest { current, new })?;
            file.save(&content)?;
            client.post::<()>("publishers/confirm-export", &KeyResponse { key })?;
            print_notice(format_args!(
                "Saved {}. Keep it away from this computer: it proves what you have published.",
                path.display()
            ));
            Ok(())
        }
        PublisherCommand::Import { path, replace, key_passphrase_path } => {
            let content = read_small_file(&path)?;
            let prompt = "Passphrase of the key file: ";
            let passphrase =
                require_existing(key_passphrase_path.as_deref(), KEY_PASSPHRASE_OPTION, prompt)?;
            let request = KeyImport { content, passphrase, replace };
            print_key(client.post_secret::<KeyResponse>("publishers/import", &request)?.key)
        }
        PublisherCommand::Redirect { key } => {
            let is_new = key.is_none();
            print_key(
                client.post::<KeyResponse>("publishers/redirect", &RedirectRequest { key })?.key,
            )?;
            print_notice(match is_new {
                true => {
                    "This key now signs for your links. The old one is only in its exported file."
                }
                false => "Your links now name what this key signs under the same titles.",
            });
            Ok(())
        }
        PublisherCommand::Revoke { output: Some(path), root, .. } => {
            save_revocation(client, &path, root)
        }
        PublisherCommand::Revoke { from, yes, .. } => {
            print_key(publish_revocation(client, from.as_deref(), yes)?)
        }
    }
}

/// Saves the revocation of the user's key if `is_root_expected` says rightly which key that is.
/// After a failed redirect, the file for a working key would otherwise end the links for good.
fn save_revocation(client: &Client, path: &Path, is_root_expected: bool) -> Result<()> {
    let revocation: Announcement = client.get("publishers/revocation")?;
    let PublisherList { root_key, .. } = client.get("publishers")?;
    let root_key = root_key.filter(|key| *key != revocation.key);
    match (root_key, is_root_expected) {
        (None, false) => bail!(
            "you have no working key, so nothing was saved; `vesna publisher redirect` makes one, \
             and --root saves the revocation of the key in your links"
        ),
        (Some(_), true) => bail!(
            "this node has a working key and not your root key, so nothing was saved; leave out \
             --root to save the revocation of the working key"
        ),
        (None, true) | (Some(_), false) => {}
    }
    NewFile::create(path)?.save(&serde_json::to_vec(&revocation)?)?;
    let effect = match root_key {
        Some(key) => format!("your working key. Your root key {key} can then take your links over"),
        None => "the key in your links. That ends those links for good".to_owned(),
    };
    print_notice(format_args!(
        "Saved {}. The key is still valid. With `vesna publisher revoke --from FILE`, whoever has \
         this file can revoke {}, which is {effect}.",
        path.display(),
        revocation.key
    ));
    Ok(())
}

/// Publishes the revocation at `path`, or else that of the user's key, and returns the revoked key.
fn publish_revocation(
    client: &Client,
    path: Option<&Path>,
    is_confirmed: bool,
) -> Result<PublisherKey> {
    let revocation: Announcement = match path {
        Some(path) => serde_json::from_slice(&read_small_file(path)?)
            .ok()
            .context(PublisherError::InvalidRevocation)?,
        None => client.get("publishers/revocation")?,
    };
    if !is_confirmed {
        ensure!(
            can_prompt(),
            "a revocation cannot be undone; confirm it in a terminal, or give --yes"
        );
        let question = format!("End every link of {} for good?", revocation.key);
        ensure!(confirm_action(&question)?, "nothing was revoked");
    }
    client.post::<()>("publishers/revoke", &revocation)?;
    print_notice(
        "Listeners learn of it while this node is online. With a custodian, run `vesna deposit release`.",
    );
    Ok(revocation.key)
}
