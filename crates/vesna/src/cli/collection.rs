//! The `collection` commands.

mod export;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use vesna_node::{
    CollectionOptions, CollectionState, EditionListing, EditionStatus, OwnCollection, ShareOptions,
};

use super::collection_text::{describe_collection, is_offered};
use super::output::{Format, can_prompt, confirm_action, format_count, format_size, print_notice};
use super::{make_absolute, share};
use crate::api::Client;
use crate::api::types::{
    CollectionLinkRequest, CollectionList, CollectionRequest, CollectionResponse, DefaultTitle,
    PathRequest, ShareList,
};

const SUSPENSION_NOTICE: &str = "Your custodian goes on serving a released list, with its file names, \
    even while your library offers none of its files. `vesna collection remove` ends that.";
const REMOVAL_NOTICE: &str = "Your custodian serves the collection until you are both online.";
const RELEASE_NOTICE: &str =
    "Others get it only once your custodian has released it; `vesna deposit status` shows when.";

#[derive(Subcommand)]
pub(super) enum CollectionCommand {
    /// Accept the pending files in a shared directory, offer their list, and print its link
    Create {
        /// A share, or a directory in one
        path: PathBuf,
        /// Sign it with your publishing key, which is created on first use, and give it a stable link
        #[arg(long)]
        sign: bool,
        /// The title by which it is found [default: its last title, or the directory's name]
        #[arg(long)]
        title: Option<String>,
        /// Do not show the pending files and the title and ask first, even on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// List the files of any collection, the newest first, without downloading them
    Show {
        /// A stable link, for the newest edition, or the link of one collection
        link: String,
    },
    /// Copy a signed collection that you have made or downloaded to a disk, and print its directory
    Export {
        /// Its stable link, or the link of its edition
        link: String,
        /// An existing directory, such as that of a USB stick; the export goes into one named after the title
        directory: PathBuf,
    },
    /// Verify an exported collection without the network, save it as a download, and print its directory
    Import {
        /// The directory of the export, or the one that contains it
        directory: PathBuf,
        /// The directory in which to save the collection's directory [default: the download directory]
        #[arg(long, short, value_name = "DIRECTORY")]
        output: Option<PathBuf>,
        /// Also save the files that you have deleted before
        #[arg(long)]
        all: bool,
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
        CollectionCommand::Create { path, sign, title, yes } => {
            let path = make_absolute(&path)?;
            if title.is_none() && !yes && can_prompt() {
                confirm_default_title(client, &path)?;
            }
            let request = CollectionRequest { path: path.clone(), title, sign, offered_only: true };
            // The node refuses any other path, with the reason.
            if is_shared_directory(client, &path)? {
                client.post::<()>("collections/check", &request)?;
                let is_asked = share::should_ask(yes, format);
                let collection = Some(CollectionOptions { title: request.title.clone(), sign });
                let options = ShareOptions { collection, ..ShareOptions::default() };
                let progress = share::accept_files(client, &path, options, is_asked)?;
                if progress.accepted_file_count > 0 {
                    let files = format_count(progress.accepted_file_count, "file");
                    print_notice(format_args!("Accepted {files}."));
                }
            }
            create_collection(client, &request, format)
        }
        CollectionCommand::Show { link } => show_collection(client, link, format),
        CollectionCommand::Export { link, directory } => {
            export::export_collection(client, link, &directory, format)
        }
        CollectionCommand::Import { directory, output, all } => {
            export::import_collection(client, &directory, output.as_deref(), all, format)
        }
        CollectionCommand::List => {
            let CollectionList { collections } = client.get("collections")?;
            if collections
                .iter()
                .any(|listed| listed.collection.state == CollectionState::Suspended)
            {
                super::deposit::print_custodian_notice(client, SUSPENSION_NOTICE)?;
            }
            collections.iter().try_for_each(|response @ CollectionResponse { link, collection }| {
                let (path, facts) = (collection.path.display(), describe_collection(collection));
                let stable_link = collection.claim.stable_link.as_ref();
                let stable_link = stable_link.map_or(String::new(), |link| format!("  {link}"));
                format.print_result(response, format_args!("{link}  {path}  {facts}{stable_link}"))
            })
        }
        CollectionCommand::Remove { path } => {
            let () =
                client.post("collections/remove", &PathRequest { path: make_absolute(&path)? })?;
            super::deposit::print_custodian_notice(client, REMOVAL_NOTICE)
        }
    }
}

fn is_shared_directory(client: &Client, path: &Path) -> Result<bool> {
    let ShareList { shares, .. } = client.get("shares")?;
    let is_shared = |path: PathBuf| shares.iter().any(|share| path.starts_with(&share.path));
    Ok(path.is_dir() && path.canonicalize().is_ok_and(is_shared))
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
    let response: CollectionResponse = client.post("collections/create", request)?;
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
        let hash = file.member.hash;
        let size = format_size(file.member.size);
        let path = &file.member.path;
        format.print_result(file, format_args!("vesna:{hash}  {mark:9}  {size:>9}  {path}"))?;
    }
    let Some(link) = listing.stable_link.map(|link| link.to_string()) else { return Ok(()) };
    print_notice(format_args!("The newest edition is always at {link}"));
    if listing.files.iter().any(|file| file.is_new) {
        client.post::<()>("follows/seen", &CollectionLinkRequest { link })?;
    }
    Ok(())
}

/// Returns a line for each of the user's collections that is not offered.
pub(super) fn list_warnings(client: &Client) -> Result<Vec<String>> {
    let CollectionList { collections } = client.get("collections")?;
    let offline = collections.iter().filter(|listed| !is_offered(&listed.collection));
    Ok(offline
        .map(|listed| format!("collection {}", describe_collection(&listed.collection)))
        .collect())
}
