//! `catalog review`, and the same question after each command that may outdate a catalog.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use clap::Args;
use vesna_node::{ContentLink, Decision, OutdatedEntry};

use crate::api::Client;
use crate::api::types::{CatalogDecision, DecisionResponse};
use crate::cli::outdated_entries::{describe_count, list_entries};
use crate::cli::output::{Format, format_count, is_interactive, print_notice, prompt_answer};

/// The entries that are shown after another command.
const MAX_SHOWN_COUNT: usize = 20;

const APPLICATION_NOTICE: &str = "Mirrors delete an unlisted recording, which may be its last copy. \
    They keep a renamed one.";
const HOLD_NOTICE: &str = "Your custodian may withhold the catalog until you decide. Keeping an entry \
    publishes its old name, if that still waits. A kept file that you have withdrawn can withhold \
    later editions.";
const ADVICE: &str = "run `vesna catalog review --apply` or `--keep`";

#[derive(Args)]
pub(in crate::cli) struct ReviewArguments {
    /// Unlist or rename the entries; mirrors delete an unlisted recording
    #[arg(long, group = "decision")]
    apply: bool,
    /// Leave the entries in the catalog as they are, and do not ask again
    #[arg(long, group = "decision")]
    keep: bool,
    /// Decide only for these hashes or links [default: all]
    #[arg(value_name = "HASH", requires = "decision")]
    files: Vec<ContentLink>,
}

/// What a command does if the user has not decided when it ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::cli) enum Undecided {
    /// It is a withdrawal, and has not reached the mirrors.
    Fails,
    Warns,
}

pub(super) fn run_review(
    client: &Client,
    ReviewArguments { apply, keep, files }: ReviewArguments,
    format: Format,
) -> Result<()> {
    let mut entries = list_entries(client)?;
    if !apply && !keep {
        if entries.is_empty() {
            print_notice("No entry of your catalogs is outdated.");
        }
        return entries.iter().try_for_each(|it| format.print_result(it, describe_entry(it)));
    }
    if !files.is_empty() {
        let hashes = BTreeSet::from_iter(files.iter().map(|file| file.hash));
        entries.retain(|entry| hashes.contains(&entry.hash));
        let outdated_hashes = entries.iter().map(|entry| entry.hash).collect();
        if let Some(hash) = hashes.difference(&outdated_hashes).next() {
            bail!(
                "{hash} is not an outdated entry of your catalogs; `vesna catalog review` lists those"
            );
        }
    }
    send_decision(client, if apply { Decision::Apply } else { Decision::Keep }, entries, format)
}

/// Shows the outdated entries, if there are any. In a terminal, it asks for the decision.
pub(in crate::cli) fn check_catalogs(
    client: &Client,
    undecided: Undecided,
    format: Format,
) -> Result<()> {
    let result = request_decision(client, format);
    match (undecided, result) {
        (Undecided::Warns, Err(error)) => print_notice(format_args!("Warning: {error:#}.")),
        (_, result) => result?,
    }
    Ok(())
}

fn request_decision(client: &Client, format: Format) -> Result<()> {
    let mut entries = list_entries(client)?;
    if entries.is_empty() {
        return Ok(());
    }
    // Renames must not push a deletion out of the shown entries.
    entries.sort_by_key(|entry| entry.new_path.is_some());
    print_notice("Your catalog does not follow your library by itself. It would change so:");
    for entry in entries.iter().take(MAX_SHOWN_COUNT) {
        print_notice(format_args!("  {}", describe_entry(entry)));
    }
    if let count @ 1.. = entries.len().saturating_sub(MAX_SHOWN_COUNT) {
        print_notice(format_args!("  and {count} more, which `vesna catalog review` lists"));
    }
    print_notice(APPLICATION_NOTICE);
    crate::cli::deposit::print_custodian_notice(client, HOLD_NOTICE)?;
    let question = "Change the catalog (y), keep it as it is (n), or decide later (Enter)? ";
    let is_asked = format == Format::Text && is_interactive();
    let decision = match is_asked.then(|| prompt_answer(question)).transpose()?.flatten() {
        Some(true) => Decision::Apply,
        Some(false) => Decision::Keep,
        None => bail!("{}; {ADVICE}", describe_count(&entries)),
    };
    send_decision(client, decision, entries, format)
}

fn send_decision(
    client: &Client,
    decision: Decision,
    entries: Vec<OutdatedEntry>,
    format: Format,
) -> Result<()> {
    let response: DecisionResponse = client.post(
        "catalogs/review",
        &CatalogDecision { decision, entries: entries.into_iter().collect() },
    )?;
    let files = format_count(response.decided_count as u64, "file");
    match decision {
        Decision::Keep => format.print_outcome(&response, format_args!("Kept {files} listed."))?,
        Decision::Apply => {
            format.print_outcome(&response, format_args!("Unlisted or renamed {files}."))?;
            if response.decided_count > 0 {
                super::print_removal_notices(client, response.postponed_count)?;
            }
        }
    }
    Ok(())
}

fn describe_entry(OutdatedEntry { catalog, hash, path, new_path }: &OutdatedEntry) -> String {
    match new_path {
        Some(new_path) => format!("{hash}  in \"{catalog}\", rename {path} to {new_path}"),
        None => format!("{hash}  in \"{catalog}\", unlist {path}"),
    }
}
