//! The `collection` and `publisher` commands.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Subcommand;
use serde_json::json;
use vesna_node::{CollectionState, OwnCollection, Publisher};

use super::make_absolute;
use super::output::{Format, format_count, format_size, print_notice};
use crate::api::Client;
use crate::api::types::{
    CollectionList, CollectionRequest, CollectionResponse, NameRequest, PathRequest, PublisherList,
    PublisherRequest,
};

#[derive(Subcommand)]
pub(super) enum CollectionCommand {
    /// Offer a list of the shared files in a directory, and print its link
    Create {
        /// A share, or a directory in one
        path: PathBuf,
        /// Sign it with your publishing key, which is created on first use
        #[arg(long)]
        sign: bool,
        /// The title by which it is found [default: the directory's name]
        #[arg(long)]
        title: Option<String>,
    },
    /// List your collections, with their links
    List,
    /// Stop offering a collection; its files stay shared
    Remove {
        /// The directory in `collection list`
        path: PathBuf,
    },
}

#[derive(Subcommand)]
pub(super) enum PublisherCommand {
    /// Mark the collections that a key has signed as verified
    Add {
        /// Your name for the publisher
        name: String,
        /// The key, `vesna-key-…`, from a source that you trust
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
}

pub(super) fn run_collection_command(
    client: &Client,
    command: CollectionCommand,
    format: Format,
) -> Result<()> {
    match command {
        CollectionCommand::Create { path, sign, title } => {
            let request = CollectionRequest { path: make_absolute(&path)?, title, sign };
            let response: CollectionResponse = client.post("collections/create", &request)?;
            format.print_result(&response, &response.link)?;
            print_notice(format_args!("Offering {}.", describe_collection(&response.collection)));
            print_notice(
                "Anyone who finds it sees the title, and that these files belong together.",
            );
            if let Some(key) = response.collection.claim.publisher_key {
                print_notice(format_args!("Signed with {key}, which links all that you sign."));
            }
            Ok(())
        }
        CollectionCommand::List => {
            let CollectionList { collections } = client.get("collections")?;
            collections.iter().try_for_each(|response @ CollectionResponse { link, collection }| {
                let (path, facts) = (collection.path.display(), describe_collection(collection));
                format.print_result(response, format_args!("{link}  {path}  {facts}"))
            })
        }
        CollectionCommand::Remove { path } => {
            Ok(client.post("collections/remove", &PathRequest { path: make_absolute(&path)? })?)
        }
    }
}

fn describe_collection(OwnCollection { title, claim, state, .. }: &OwnCollection) -> String {
    let (files, size) =
        (format_count(claim.file_count.into(), "file"), format_size(claim.total_size));
    let signature = if claim.publisher_key.is_some() { ", signed" } else { "" };
    let state = match state {
        CollectionState::Offered => "",
        CollectionState::Incomplete => "; it lists a file that is gone or renamed: create it again",
        CollectionState::Suspended => "; not offered while its files are unavailable",
        CollectionState::Outdated => {
            "; not offered, since it named a withdrawn file: create it again"
        }
    };
    format!("\"{title}\": {files}, {size}{signature}{state}")
}

pub(super) fn run_publisher_command(
    client: &Client,
    command: PublisherCommand,
    format: Format,
) -> Result<()> {
    match command {
        PublisherCommand::Add { name, key } => {
            let publisher: Publisher =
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
            let key = client.get::<PublisherList>("publishers")?.own_key.context(
                "you have no publishing key; `vesna collection create PATH --sign` creates one",
            )?;
            format.print_result(&json!({ "key": key }), key)
        }
    }
}
