//! `mirror import`.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use ureq::http::Method;
use vesna_node::{ImportProblem, ImportState, ImportStatus};

use crate::api::Client;
use crate::api::types::{ImportRequest, ImportResponse};
use crate::cli::make_absolute;
use crate::cli::output::{Format, ProgressDisplay, format_count, format_size, print_notice};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
#[group(required = true, multiple = false)]
pub(in crate::cli) struct ImportArguments {
    /// The directory, whose files are only read; their names do not matter
    directory: Option<PathBuf>,
    /// Take the files that your library offers; the copies stay offered after `share remove`
    #[arg(long)]
    library: bool,
    /// Show the running import until it ends, or the last one
    #[arg(long)]
    status: bool,
    /// End the running import; its copies stay
    #[arg(long)]
    cancel: bool,
}

pub(super) fn run_import(
    client: &Client,
    arguments: ImportArguments,
    format: Format,
) -> Result<()> {
    let ImportArguments { directory, library, status: is_query, cancel } = arguments;
    if cancel {
        client.call::<ImportResponse>(Method::DELETE, "mirror/import", &())?;
    } else if !is_query {
        let path = directory.as_deref().map(make_absolute).transpose()?;
        client.post::<ImportResponse>("mirror/import", &ImportRequest { path, library })?;
        print_notice(
            "The node goes on after Ctrl-C. `vesna mirror import --cancel` ends the import.",
        );
    }
    let status = wait_for_import(client)?;
    for ImportProblem { path, error } in &status.problems {
        match error {
            Some(error) => print_notice(format_args!("Cannot import {path}: {error}")),
            None => print_notice(format_args!("Damaged, or another file of a listed name: {path}")),
        }
    }
    for path in &status.hidden_directories {
        print_notice(format_args!("Not read, as hidden or a recycle bin: {path}"));
    }
    format.print_result(&status, describe_import(&status))?;
    match status.state {
        _ if cancel => return Ok(()),
        ImportState::Failed => bail!("{}", status.failure.unwrap_or_default()),
        ImportState::Cancelled => bail!("the import was cancelled"),
        _ => {}
    }
    let ImportStatus {
        problem_count, no_space_count, beyond_quota_count, missing_shard_count, ..
    } = status;
    ensure!(problem_count == 0, "{} damaged or unreadable", format_count(problem_count, "file"));
    ensure!(
        no_space_count == 0,
        "no space for {}; raise the quota or free the disk, and repeat the command",
        format_count(no_space_count, "listed file")
    );
    ensure!(
        beyond_quota_count == 0,
        "the quota is too small for the whole catalog, and the other parts may list {}; \
         to import more, raise it with `vesna mirror quota`, and repeat the command",
        format_count(beyond_quota_count, "file")
    );
    ensure!(
        missing_shard_count == 0,
        "the mirror lacks {} of the catalog; \
         repeat the command when a holder is online and the mirror's disk has space",
        format_count(missing_shard_count as u64, "part")
    );
    Ok(())
}

fn wait_for_import(client: &Client) -> Result<ImportStatus> {
    let display = ProgressDisplay::with_spinner()?;
    loop {
        let ImportResponse { import } = client.get("mirror/import")?;
        let status = import.context("the node has run no import since its start")?;
        match status.state {
            ImportState::Waiting => display.update(0, 0, "Waiting for the catalog"),
            ImportState::Running => display.update(0, 0, &describe_import(&status)),
            _ => return Ok(status),
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn describe_import(status: &ImportStatus) -> String {
    let files = format_count(status.imported_count, "file");
    let size = format_size(status.imported_bytes);
    let counts = [
        ("Already stored, or not listed for this mirror", status.skipped_count),
        ("Left out as withdrawn, pending or downloaded", status.withheld_count),
        ("Hidden or system directories that were not read", status.hidden_directory_count),
        ("Without space", status.no_space_count),
        ("Not in the parts of the catalog that the quota holds", status.beyond_quota_count),
        ("Damaged or unreadable", status.problem_count),
    ];
    let sentences = counts.iter().filter(|(_, count)| *count > 0);
    sentences.fold(format!("Imported {files}, {size}."), |text, (label, count)| {
        format!("{text} {label}: {count}.")
    })
}
