//! `share add`, `list`, `files` and `remove`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Subcommand;
use ureq::http::Method;
use vesna_node::{LibraryFile, LibraryPage, ShareProgress};

use super::make_absolute;
use super::output::{Format, Progress, format_count, format_size, print_notice};
use crate::api::Client;
use crate::api::types::{MAX_PAGE_LEN, PathRequest, ShareList};
use crate::content_link::format_link;
use crate::paths::contains_home;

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

pub(super) fn run_command(client: &Client, command: ShareCommand, format: Format) -> Result<()> {
    match command {
        ShareCommand::Add { path } => {
            report_share(&add_share(client, make_absolute(&path)?)?, format)
        }
        ShareCommand::List => list_shares(client, format),
        ShareCommand::Files => list_files(client, format),
        ShareCommand::Remove { path } => {
            Ok(client.post("shares/remove", &PathRequest { path: make_absolute(&path)? })?)
        }
    }
}

/// Shares the absolute `path`, and shows a progress bar until it is indexed.
pub(crate) fn add_share(client: &Client, path: PathBuf) -> Result<ShareProgress> {
    let updates = client.open_stream(Method::POST, "shares/add", &PathRequest { path })?;
    let progress = Progress::new()?;
    for update in updates {
        let update: ShareProgress = update?;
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
    bail!("indexing was interrupted: the share was removed, or the node has stopped")
}

fn report_share(share: &ShareProgress, format: Format) -> Result<()> {
    let files = format_count(share.indexed_file_count, "file");
    format.print_outcome(share, format_args!("Sharing {files} in {}.", share.path.display()))?;
    if share.skipped_file_count > 0 {
        let files = format_count(share.skipped_file_count, "file");
        print_notice(format_args!("Skipped {files}: unreadable, or larger than 64 GiB."));
    }
    if contains_home(&share.path) {
        print_notice("Warning: this shares your home directory. `vesna share remove` undoes it.");
    }
    print_notice(
        "File names and audio tags (title, artist, album, date) travel with the files. \
         Remove any that could identify you.",
    );
    Ok(())
}

fn list_shares(client: &Client, format: Format) -> Result<()> {
    let ShareList { shares } = client.get("shares")?;
    if shares.is_empty() && format == Format::Text {
        print_notice("No shares yet. Add one with `vesna share add PATH`.");
    }
    shares.iter().try_for_each(|share| {
        let state = match (share.is_missing, share.is_indexing) {
            (true, _) => ", missing",
            (false, true) => ", indexing",
            (false, false) => "",
        };
        let text = format_args!(
            "{}  {}, {}{state}",
            share.path.display(),
            format_count(share.file_count, "file"),
            format_size(share.size),
        );
        format.print_result(share, text)
    })
}

fn list_files(client: &Client, format: Format) -> Result<()> {
    for offset in (0..).step_by(MAX_PAGE_LEN) {
        let page: LibraryPage =
            client.get(&format!("library?offset={offset}&limit={MAX_PAGE_LEN}"))?;
        for entry @ LibraryFile { file, path } in &page.files {
            let (link, size) = (format_link(file.hash), format_size(file.size));
            format.print_result(entry, format_args!("{link}  {size:>9}  {}", path.display()))?;
        }
        if (offset + MAX_PAGE_LEN) as u64 >= page.total_count {
            break;
        }
    }
    Ok(())
}
