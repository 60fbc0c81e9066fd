//! The `share` commands.

mod omissions;
mod preview;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use ureq::http::Method;
use vesna_node::{
    ContentLink, LibraryFile, LibraryPage, OmissionReason, Share, ShareOptions, ShareProgress,
    ShareRemoval, Visibility,
};

pub(super) use self::preview::describe_kind;
use super::collection_text::describe_revision;
use super::make_absolute;
use super::output::{
    Format, ProgressDisplay, format_count, format_size, is_interactive, print_notice,
};
use crate::api::Client;
use crate::api::types::{
    CollectionList, CollectionResponse, MAX_PAGE_LEN, PathRequest, ShareList, ShareRequest,
};

const AUTO_NOTICE: &str = "With --auto, each new recording in this directory is offered without a \
    preview, unless its metadata is flagged. An edited copy or an excerpt of a private recording \
    counts as new. `--no-auto` ends that.";
const WITHDRAWAL_NOTICE: &str = "Your custodian serves its copies until you are both online, and \
    then deletes them, or only withholds one that you lack. `vesna deposit files` shows what it \
    still has.";
const MISSING_SHARE_WARNING: &str = "your custodian goes on serving and releasing the files of a \
    share whose disk is absent; `vesna share remove PATH` ends that";
const CATALOG_NOTICE: &str = "If somebody else's catalog lists a withdrawn file, mirrors keep \
    serving it until its maintainer runs `vesna catalog remove` with its link.";
const UNSAVED_ERROR: &str = "the withdrawal applies, but could not be stored in full; make room on \
    the data directory's disk, and the node stores it by itself; if that disk is read-only, a \
    restart would undo it";

#[derive(Subcommand)]
pub(super) enum ShareCommand {
    /// Share the recordings that are in a directory now, or one file
    Add {
        #[command(flatten)]
        share: ShareArguments,
        /// Do not show what others will get and ask first, even on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Show what others would get from a directory or a file, and share nothing
    Preview {
        #[command(flatten)]
        share: ShareArguments,
    },
    /// List the shares
    List,
    /// List the offered files, with their links
    Files,
    /// List the pending files and all else that the shares leave out, with the reasons
    Omitted {
        /// List only what is in this directory
        path: Option<PathBuf>,
    },
    /// Offer the new, edited and renamed files in a share
    Accept {
        /// A directory or a file in a share [default: every share]
        path: Option<PathBuf>,
        /// Also accept the files with a location, comment, name, picture or unchecked metadata
        #[arg(long)]
        flagged: bool,
        /// Do not show what others will get and ask first, even on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Stop offering a share, or any directory, file or download; nothing is deleted
    Remove {
        /// The directory or file
        path: PathBuf,
    },
}

#[derive(Args)]
pub(super) struct ShareArguments {
    /// The directory or file
    path: PathBuf,
    /// From now on, accept new recordings without a preview; never edits, downloads or flagged files
    #[arg(long)]
    auto: bool,
    /// Undo --auto
    #[arg(long, conflicts_with = "auto")]
    no_auto: bool,
    /// Also accept the files with a location, comment, name, picture or unchecked metadata
    #[arg(long)]
    flagged: bool,
    /// Also share the files that are not recordings
    #[arg(long)]
    all_files: bool,
    /// Undo --all-files for an existing share
    #[arg(long, conflicts_with = "all_files")]
    recordings_only: bool,
    /// Send the names of the directories below the share, as a new share does
    #[arg(long)]
    directory_names: bool,
    /// Send file names only
    #[arg(long, conflicts_with = "directory_names")]
    no_directory_names: bool,
    /// Leave out a file or a directory of the share; may be repeated
    #[arg(long, value_name = "PATH")]
    exclude: Vec<PathBuf>,
    /// Offer a file or a directory of the share that was left out or withheld; may be repeated
    #[arg(long, value_name = "PATH")]
    include: Vec<PathBuf>,
    /// Also share the downloads that are in the directory now
    #[arg(long)]
    downloads: bool,
}

impl ShareArguments {
    /// Returns whether an option withdraws files or names.
    pub(super) fn offers_less(&self) -> bool {
        !self.exclude.is_empty() || self.recordings_only || self.no_directory_names
    }

    fn build_request(&self) -> Result<ShareRequest> {
        let merge_flags = |is_on: bool, is_off: bool| (is_on || is_off).then_some(is_on);
        let options = ShareOptions {
            all_files: merge_flags(self.all_files, self.recordings_only),
            directory_names: merge_flags(self.directory_names, self.no_directory_names),
            exclude: self.exclude.iter().map(|path| make_absolute(path)).collect::<Result<_>>()?,
            include: self.include.iter().map(|path| make_absolute(path)).collect::<Result<_>>()?,
            downloads: self.downloads,
            auto: merge_flags(self.auto, self.no_auto),
            accepts_flagged: self.flagged,
            preview_id: None,
            cancels_on_disconnect: true,
            command_id: None,
            collection: None,
        };
        Ok(ShareRequest { path: make_absolute(&self.path)?, options })
    }
}

pub(super) fn run_command(client: &Client, command: ShareCommand, format: Format) -> Result<()> {
    match command {
        ShareCommand::Add { share, yes } => {
            run_add(client, share.build_request()?, should_ask(yes, format), format)
        }
        ShareCommand::Preview { share } => {
            preview::print_preview(client, &share.build_request()?, format)
        }
        ShareCommand::List => list_shares(client, format),
        ShareCommand::Files => list_files(client, format),
        ShareCommand::Omitted { path } => {
            let path = path.as_deref().map(make_absolute).transpose()?;
            omissions::list_omissions(client, path.as_deref(), format)
        }
        ShareCommand::Accept { path, flagged, yes } => {
            let paths = match path {
                Some(path) => vec![make_absolute(&path)?],
                None => list_outermost_shares(client)?,
            };
            let is_asked = should_ask(yes, format);
            let mut options = ShareOptions { accepts_flagged: flagged, ..ShareOptions::default() };
            paths.into_iter().try_for_each(|path| {
                let progress = accept_files(client, &path, options.clone(), is_asked)?;
                options.command_id = progress.command_id;
                report_acceptance(client, &progress, format, is_asked)?;
                omissions::check_named_file(client, &path)
            })
        }
        ShareCommand::Remove { path } => remove_share(client, &make_absolute(&path)?, format),
    }
}

/// Returns whether a command that accepts files shows them and asks first.
pub(super) fn should_ask(has_yes_option: bool, format: Format) -> bool {
    !has_yes_option && format == Format::Text && is_interactive()
}

fn run_add(
    client: &Client,
    mut request: ShareRequest,
    is_asked: bool,
    format: Format,
) -> Result<()> {
    if request.options.auto == Some(true) {
        print_notice(AUTO_NOTICE);
    }
    if is_asked {
        super::deposit::print_serving_notice(client)?;
        preview::confirm_share(client, &mut request, preview::Question::Always)?;
    }
    let progress = add_share(client, &request)?;
    report_acceptance(client, &progress, format, is_asked)?;
    if !is_asked {
        print_metadata_notice(client, &progress.path)?;
        super::deposit::print_serving_notice(client)?;
    }
    if !request.options.exclude.is_empty() || request.options.directory_names == Some(false) {
        super::deposit::check_custodian_version(client)?;
    }
    check_excluded_links(&request)?;
    let mut paths = [&request.path].into_iter().chain(&request.options.include);
    paths.try_for_each(|path| omissions::check_named_file(client, path))
}

/// Accepts the pending files at and below `path`. With `is_asked`, only those that the user saw.
pub(super) fn accept_files(
    client: &Client,
    path: &Path,
    options: ShareOptions,
    is_asked: bool,
) -> Result<ShareProgress> {
    let options = ShareOptions { cancels_on_disconnect: true, ..options };
    let mut request = ShareRequest { path: path.to_owned(), options };
    if is_asked {
        preview::confirm_share(client, &mut request, preview::Question::IfPending)?;
    }
    wait_for_acceptance(client, "shares/accept", &request)
}

/// Returns the paths of the present shares that are inside no other.
fn list_outermost_shares(client: &Client) -> Result<Vec<PathBuf>> {
    let ShareList { shares, .. } = client.get("shares")?;
    ensure!(!shares.is_empty(), "there is no share; add one with `vesna share add PATH`");
    let is_inner = |share: &Share| {
        shares.iter().any(|outer| outer.path != share.path && share.path.starts_with(&outer.path))
    };
    // Accepting a share that is one file would name that file, and so override its flags.
    let directories = shares.iter().filter(|share| share.path.is_dir() && !share.is_missing);
    Ok(directories.filter(|share| !is_inner(share)).map(|share| share.path.clone()).collect())
}

/// Fails if an exclusion has named a symbolic link in the share. The user may have meant only the
/// link or its content, so the target is left out, and that is not reported as a success.
fn check_excluded_links(request: &ShareRequest) -> Result<()> {
    let root = request.path.canonicalize().unwrap_or(request.path.clone());
    let is_in_share = |path: &&PathBuf| {
        let parent = path.parent().and_then(|parent| parent.canonicalize().ok());
        parent.is_some_and(|parent| parent.starts_with(&root))
    };
    let mut paths = request.options.exclude.iter().filter(is_in_share);
    paths.find_map(|path| describe_withdrawn_link(path)).map_or(Ok(()), |text| bail!(text))
}

/// Says what the withdrawal of `path` has applied to, if `path` is a symbolic link.
fn describe_withdrawn_link(path: &Path) -> Option<String> {
    let target = path.canonicalize().ok().filter(|_| path.is_symlink())?;
    Some(format!(
        "{path:?} is a symbolic link, so its target {target:?} is left out; `vesna share add` \
         with that path offers it again"
    ))
}

/// Prints what others get from the innermost share that contains `path`, and from those below it.
fn print_metadata_notice(client: &Client, path: &Path) -> Result<()> {
    let ShareList { shares, .. } = client.get("shares")?;
    let has_directory_names = (shares.iter().filter(|share| path.starts_with(&share.path)))
        .max_by_key(|share| &share.path)
        .into_iter()
        .chain(shares.iter().filter(|share| share.path.starts_with(path)))
        .any(|share| share.directory_names);
    let directories =
        if has_directory_names { " the directory names below the share," } else { "" };
    print_notice(format_args!(
        "Others get the files' names,{directories} and all that is inside the files: audio tags, \
         comments, locations and pictures. `vesna share preview PATH` shows them. Others can make \
         copies that you cannot take back."
    ));
    Ok(())
}

/// Returns a line for each share that is missing, or has files that it should offer and cannot.
pub(super) fn list_warnings(client: &Client) -> Result<Vec<String>> {
    let mut shares = client.get::<ShareList>("shares")?.shares;
    shares.retain(|share| {
        share.is_missing || share.omitted.range(..=OmissionReason::Unreadable).next().is_some()
    });
    let mut warnings = Vec::from_iter(shares.iter().map(describe_share));
    if shares.iter().any(|share| share.is_missing && share.is_disk_absent)
        && super::deposit::has_custodian(client)?
    {
        warnings.push(MISSING_SHARE_WARNING.to_owned());
    }
    Ok(warnings)
}

/// Adds a share, and shows a progress bar until it is indexed.
pub(super) fn add_share(client: &Client, request: &ShareRequest) -> Result<ShareProgress> {
    wait_for_acceptance(client, "shares/add", request)
}

fn wait_for_acceptance(
    client: &Client,
    route: &str,
    request: &ShareRequest,
) -> Result<ShareProgress> {
    let updates = client.open_stream(Method::POST, route, request)?;
    let progress = ProgressDisplay::new()?;
    for update in updates {
        let update: ShareProgress = update?;
        if let Some(error) = update.error {
            return Err(error.into());
        }
        if update.is_done {
            return Ok(update);
        }
        let message = format!(
            "hashed {} of {}, {} of {}",
            format_size(update.hashed_bytes),
            format_size(update.total_bytes),
            update.indexed_file_count,
            format_count(update.total_file_count, "file")
        );
        progress.update(update.hashed_bytes, update.total_bytes, &message);
    }
    bail!("the node has stopped before it accepted the files; run the command again")
}

/// After a preview, only the omissions that it could not foresee are news.
fn report_acceptance(
    client: &Client,
    progress: &ShareProgress,
    format: Format,
    was_previewed: bool,
) -> Result<()> {
    let accepted = format_count(progress.accepted_file_count, "file");
    let offered = format_count(progress.indexed_file_count, "file");
    let path = progress.path.display();
    format.print_outcome(
        progress,
        format_args!("Accepted {accepted}. Sharing {offered} in {path}."),
    )?;
    omissions::summarize_omissions(client, &progress.path, |reason| {
        reason != OmissionReason::Missing
            && (!was_previewed || reason <= OmissionReason::BeingWritten)
    })
}

fn remove_share(client: &Client, path: &Path, format: Format) -> Result<()> {
    // A share that a link has replaced is removed itself.
    let link_notice = match describe_withdrawn_link(path) {
        Some(_)
            if client.get::<ShareList>("shares")?.shares.iter().any(|share| share.path == path) =>
        {
            None
        }
        notice => notice,
    };
    let old_collections = client.get::<CollectionList>("collections")?.collections;
    let removal: ShareRemoval = client.post("shares/remove", &PathRequest { path: path.into() })?;
    let files = format_count(removal.file_count, "file");
    format.print_outcome(&removal, format_args!("Stopped offering {files}."))?;
    link_notice.into_iter().for_each(print_notice);
    if removal.withdrawn_copy_count > 0 {
        let files = format_count(removal.withdrawn_copy_count, "file");
        print_notice(format_args!(
            "Also stopped offering {files} with the same content, which `vesna share omitted` lists."
        ));
    }
    if removal.copy_count > 0 {
        let files = format_count(removal.copy_count, "file");
        print_notice(format_args!("Others can still get the same content from {files}:"));
        removal
            .copies
            .iter()
            .for_each(|copy| print_notice(format_args!("  {}", copy.path.display())));
    }
    if removal.unread_count > 0 {
        let files = format_count(removal.unread_count, "file");
        print_notice(format_args!(
            "Vesna could not read {files} in time. It goes on, and withdraws their copies as it \
             reads them. Leave them where they are: one that it cannot read counts as new elsewhere."
        ));
    }
    for hash in &removal.mirror_hashes {
        print_notice(format_args!(
            "Your mirror still offers a copy; `vesna mirror purge {hash}` deletes it."
        ));
    }
    super::deposit::print_custodian_notice(client, WITHDRAWAL_NOTICE)?;
    super::deposit::print_pin_notice(client)?;
    let CollectionList { collections } = client.get("collections")?;
    let mut is_listed = false;
    for CollectionResponse { link, collection } in collections {
        let is_old = |old: &CollectionResponse| {
            old.collection.path == collection.path
                && old.link == link
                && old.collection.state == collection.state
        };
        if !collection.is_fetched && !old_collections.iter().any(is_old) {
            is_listed = true;
            print_notice(describe_revision(&link, &collection));
        }
    }
    if is_listed {
        print_notice(CATALOG_NOTICE);
    }
    ensure!(removal.is_saved, UNSAVED_ERROR);
    Ok(())
}

fn list_shares(client: &Client, format: Format) -> Result<()> {
    let ShareList { shares, .. } = client.get("shares")?;
    if shares.is_empty() && format == Format::Text {
        print_notice("No shares yet. Add one with `vesna share add PATH`.");
    }
    shares.iter().try_for_each(|share| format.print_result(share, describe_share(share)))
}

fn describe_share(share: &Share) -> String {
    let mut facts = vec![format_count(share.file_count, "file"), format_size(share.size)];
    let states = [
        (share.auto, "automatic"),
        (share.all_files, "all files"),
        (!share.directory_names, "no directory names"),
        (share.is_missing, "missing"),
        (share.is_indexing && !share.is_missing, "indexing"),
    ];
    facts.extend(states.iter().filter(|state| state.0).map(|state| state.1.to_owned()));
    facts.extend(omissions::describe_counts(&share.omitted));
    format!("{}  {}", share.path.display(), facts.join(", "))
}

fn list_files(client: &Client, format: Format) -> Result<()> {
    for offset in (0..).step_by(MAX_PAGE_LEN) {
        let page: LibraryPage =
            client.get(&format!("library?offset={offset}&limit={MAX_PAGE_LEN}"))?;
        for entry @ LibraryFile { file, path, offer } in &page.files {
            let (link, size) = (ContentLink::from(file.hash), format_size(file.size));
            let note = match offer {
                Visibility::ByName => String::new(),
                _ => "  (recent download, by hash only)".to_owned(),
            };
            format
                .print_result(entry, format_args!("{link}  {size:>9}  {}{note}", path.display()))?;
        }
        if (offset + MAX_PAGE_LEN) as u64 >= page.total_count {
            break;
        }
    }
    Ok(())
}
