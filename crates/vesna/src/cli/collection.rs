//! The `collection` commands.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use vesna_node::{CollectionState, EditionListing, EditionStatus, OwnCollection};

use super::make_absolute;
use super::output::{Format, can_prompt, confirm_action, format_count, format_size, print_notice};
use crate::api::types::{
    CollectionLinkRequest, CollectionList, CollectionRequest, CollectionResponse, DefaultTitle,
    PathRequest,
};
use crate::api::{Client, ClientError};

const RELEASE_NOTICE: &str =
    "Others get it only once your custodian has released it; `vesna deposit status` shows when.";

#[derive(Subcommand)]
pub(super) enum CollectionCommand {
    /// Offer a list of the shared files in a directory, and print its link
    Create {
        /// A share, or a directory in one
        path: PathBuf,
        /// Sign it with your publishing key, which is created on first use, and give it a stable link
        #[arg(long)]
        sign: bool,
        /// The title by which it is found [default: its last title, or the directory's name]
        #[arg(long)]
        title: Option<String>,
    },
    /// List the files of any collection, the newest first, without downloading them
    Show {
        /// A stable link, for the newest edition, or the link of one collection
        link: String,
    },
    /// List your collections, with their links
    List,
    /// Stop offering a collection; its files stay shared
    Remove {
        /// The directory in `collection list`
        path: PathBuf,
    },
}

pub(super) fn run_command(
    client: &Client,
    command: CollectionCommand,
    format: Format,
) -> Result<()> {
    match command {
        CollectionCommand::Create { path, sign, title } => {
            let path = make_absolute(&path)?;
            if title.is_none() && can_prompt() {
                confirm_default_title(client, &path)?;
            }
            create_collection(client, &CollectionRequest { path, title, sign }, format)
        }
        CollectionCommand::Show { link } => show_collection(client, link, format),
        CollectionCommand::List => {
            let CollectionList { collections } = client.get("collections")?;
            collections.iter().try_for_each(|response @ CollectionResponse { link, collection }| {
                let (path, facts) = (collection.path.display(), describe_collection(collection));
                let stable_link = collection.claim.stable_link.as_ref();
                let stable_link = stable_link.map_or(String::new(), |link| format!("  {link}"));
                format.print_result(response, format_args!("{link}  {path}  {facts}{stable_link}"))
            })
        }
        CollectionCommand::Remove { path } => {
            Ok(client.post("collections/remove", &PathRequest { path: make_absolute(&path)? })?)
        }
    }
}

/// Asks before a directory's name, which may be private, becomes public as a title.
fn confirm_default_title(client: &Client, path: &Path) -> Result<()> {
    let DefaultTitle { title } =
        client.post("collections/title", &PathRequest { path: path.into() })?;
    let CollectionList { collections } = client.get("collections")?;
    let is_public = collections.iter().any(|listed| listed.collection.title == title);
    ensure!(
        is_public || confirm_action(&format!("Anyone will see the title {title:?}. Use it?"))?,
        "no collection was made; choose its title with --title"
    );
    Ok(())
}

fn create_collection(client: &Client, request: &CollectionRequest, format: Format) -> Result<()> {
    let response: CollectionResponse = loop {
        match client.post("collections/create", request) {
            Err(ClientError::Rejected(error)) if error.reason == "share_is_indexing" => {
                print_notice("The new files are still being read.");
            }
            result => break result?,
        }
    };
    let OwnCollection { claim, omissions, .. } = &response.collection;
    format.print_result(&response, &response.link)?;
    print_notice(format_args!("Offering {}.", describe_collection(&response.collection)));
    print_notice("Anyone who finds it sees the title, and that these files belong together.");
    if let Some((key, link)) = claim.publisher_key.zip(claim.stable_link.as_ref()) {
        print_notice(format_args!("Signed with {key}, which links all that you sign."));
        print_notice(format_args!("This link always gives the newest edition: {link}"));
    }
    super::deposit::print_custodian_notice(client, RELEASE_NOTICE)?;
    // A nightly script must not take an edition without its episode for a success.
    if let Some(omission) = omissions.first() {
        bail!("{:?} is not in the collection; `vesna share omitted` says why", omission.path);
    }
    Ok(())
}

fn show_collection(client: &Client, link: String, format: Format) -> Result<()> {
    let listing: EditionListing =
        client.post("collections/show", &CollectionLinkRequest { link })?;
    let status = match (listing.edition_status, &listing.publisher, listing.publisher_key) {
        (EditionStatus::Revoked, ..) => {
            "Signed with a revoked key, so anyone may have made it".into()
        }
        (EditionStatus::Superseded, ..) => "Superseded by a newer edition".into(),
        _ if listing.is_unchecked => "Not verified, since the link could not be looked up".into(),
        (_, Some(name), _) => format!("Verified, signed by {name}"),
        (_, None, Some(_)) => "Signed by an unknown key".into(),
        (_, None, None) => "Not signed".to_owned(),
    };
    print_notice(format_args!("{status}: {:?}", listing.title));
    for file in &listing.files {
        let mark = match (file.is_retracted, file.is_new) {
            (true, _) => "retracted",
            (false, true) => "new",
            (false, false) => "",
        };
        let (hash, size, path) =
            (file.member.hash, format_size(file.member.size), &file.member.path);
        format.print_result(file, format_args!("vesna:{hash}  {mark:9}  {size:>9}  {path}"))?;
    }
    let Some(link) = listing.stable_link.map(|link| link.to_string()) else { return Ok(()) };
    print_notice(format_args!("The newest edition is always at {link}"));
    if listing.files.iter().any(|file| file.is_new) {
        client.post::<()>("follows/seen", &CollectionLinkRequest { link })?;
    }
    Ok(())
}

fn describe_collection(OwnCollection { title, claim, state, .. }: &OwnCollection) -> String {
    let (files, size) =
        (format_count(claim.file_count.into(), "file"), format_size(claim.total_size));
    let signature = if claim.publisher_key.is_some() { ", signed" } else { "" };
    let state = match state {
        CollectionState::Offered => "",
        CollectionState::Incomplete => "; it lists a file that is gone or renamed: create it again",
        CollectionState::Suspended => "; not offered while its files are unavailable or not shared",
        CollectionState::Outdated => {
            "; not offered, since it named a withdrawn file or a hidden directory: create it again"
        }
    };
    format!("\"{title}\": {files}, {size}{signature}{state}")
}
