//! `collection export` and `collection import`.

use std::path::Path;

use anyhow::{Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::Method;
use vesna_node::{CopyStage, CopyUpdate, ExportSummary, ImportSummary};

use crate::api::Client;
use crate::api::types::{CollectionExportRequest, CollectionImportRequest};
use crate::cli::make_absolute;
use crate::cli::output::{Format, ProgressDisplay, format_count, format_size, print_notice};

const RELEASE_NOTICE: &str = "If this is your own edition and your custodian has not released it, \
    whoever gets the disk can tell that it comes from you.";

pub(super) fn export_collection(
    client: &Client,
    link: String,
    directory: &Path,
    format: Format,
) -> Result<()> {
    let request = CollectionExportRequest { link, path: make_absolute(directory)? };
    let summary: ExportSummary = wait_for_copy(client, "collections/export", &request)?;
    format.print_result(&summary, summary.path.display())?;
    let (files, size) = (format_files(summary.file_count), format_size(summary.total_size));
    print_notice(format_args!("Exported {files}, {size}. Eject the disk before you unplug it."));
    if summary.omitted_count > 0 {
        let files = format_files(summary.omitted_count);
        print_notice(format_args!("Left out as not downloaded, missing or retracted: {files}."));
    }
    if summary.is_superseded {
        print_notice("There is a newer edition, which this node has not downloaded.");
    }
    if summary.other_count > 0 {
        let (files, paths) = (format_files(summary.other_count), &summary.other_paths);
        print_notice(format_args!(
            "Not part of this edition, and still on the disk until you delete them: {files}, {paths:?}"
        ));
    }
    crate::cli::deposit::print_custodian_notice(client, RELEASE_NOTICE)
}

pub(super) fn import_collection(
    client: &Client,
    directory: &Path,
    output_directory: Option<&Path>,
    all: bool,
    format: Format,
) -> Result<()> {
    let output = output_directory.map(make_absolute).transpose()?;
    let request = CollectionImportRequest { path: make_absolute(directory)?, output, all };
    let summary: ImportSummary = wait_for_copy(client, "collections/import", &request)?;
    let ImportSummary { download, stable_link, .. } = &summary;
    format.print_result(&summary, download.path.clone().unwrap_or_default().display())?;
    let (files, size) = (format_files(summary.file_count), format_size(summary.total_size));
    print_notice(format_args!("Imported {files}, {size}. Each has the hash that is signed."));
    let collection = download.collection.clone().unwrap_or_default();
    print_notice(match &summary.publisher {
        _ if collection.is_revoked => {
            "Signed with a revoked key, so anyone may have made it.".into()
        }
        Some(name) if download.publisher_name.is_some() => format!("Verified, signed by {name}."),
        Some(name) => format!("Signed by {name}. Only the network can show a later revocation."),
        None if summary.is_own_key => "Signed with your own key.".into(),
        None => "Signed by an unknown key. Compare the link with one that you trust.".into(),
    });
    if summary.deleted_count > 0 {
        let files = format_files(summary.deleted_count);
        print_notice(format_args!(
            "Left out {files} that you have deleted before; `--all` saves those too."
        ));
    }
    if summary.retracted_count > 0 {
        let files = format_files(summary.retracted_count);
        print_notice(format_args!("Left out as retracted by a newer edition: {files}."));
    }
    print_notice(if summary.is_followed {
        format!("You follow {stable_link}")
    } else {
        format!("To be told of new episodes: vesna follow add {stable_link}")
    });
    match &download.failure {
        Some(failure) => bail!("{failure}"),
        None => Ok(()),
    }
}

fn format_files(count: usize) -> String {
    format_count(count as u64, "file")
}

fn wait_for_copy<T: DeserializeOwned>(
    client: &Client,
    path: &str,
    request: &impl Serialize,
) -> Result<T> {
    let display = ProgressDisplay::new()?;
    for update in client.open_stream(Method::POST, path, request)? {
        match update? {
            CopyUpdate::Running(progress) => {
                let stage = match progress.stage {
                    CopyStage::Verifying => "Verifying",
                    CopyStage::Copying => "Copying",
                };
                display.update(progress.done_bytes, progress.total_bytes, stage);
            }
            CopyUpdate::Completed(summary) => return Ok(summary),
            CopyUpdate::Failed(error) => bail!(error),
        }
    }
    bail!("the node has stopped; repeat the command")
}
