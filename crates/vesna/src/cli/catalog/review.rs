//! `catalog review`, and the same question after each command that may outdate a catalog.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use clap::Args;
use vesna_node::{ContentLink, Decision, OutdatedEntry};
use vesna_store::COLLECTION_SUFFIX;

use crate::api::Client;
use crate::api::types::{CatalogDecision, CatalogReview, DecisionResponse};
use crate::cli::outdated_entries::{describe_count, list_entries};
use crate::cli::output::{Format, format_count, is_interactive, print_notice, prompt_answer};

/// The renames that are shown after another command. It shows every unlisting.
const MAX_SHOWN_COUNT: usize = 20;

const APPLICATION_NOTICE: &str = "Mirrors delete an unlisted recording, which may be its last copy. \
    They keep a renamed one.";
const HOLD_NOTICE: &str = "Your custodian may withhold the catalog until you decide. Keeping an entry \
    publishes its old name, if that still waits. A kept file that you have withdrawn can withhold \
    later editions.";
const LINK_NOTICE: &str = "If no other edition of an unlisted collection is listed, mirrors no longer \
    serve its link. `vesna catalog add LINK` lists the current edition with its new files.";
const ADVICE: &str = "run `vesna catalog review --apply` or `--keep`";

#[derive(Args)]
pub(in crate::cli) struct ReviewArguments {
    /// Unlist or rename the entries; mirrors delete an unlisted recording
    #[arg(long, group = "decision")]
    apply: bool,
    /// Leave the entries in the catalog as they are, and do not ask again
    #[arg(long, group = "decision")]
    keep: bool,
    /// Decide only for these hashes or links [default: the entries that were last shown]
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
        entries.iter().try_for_each(|it| format.print_result(it, describe_entry(it)))?;
        return record_shown_entries(client, &entries);
    }
    let shown = client.get::<CatalogReview>("catalogs/review/shown")?.entries;
    let shown = BTreeMap::from_iter(shown.iter().map(|it| ((&it.catalog, it.hash), it)));
    let hashes = BTreeSet::from_iter(files.iter().map(|file| file.hash));
    let outdated_hashes = entries.iter().map(|entry| entry.hash).collect();
    if let Some(hash) = hashes.difference(&outdated_hashes).next() {
        bail!(
            "{hash} is not an outdated entry of your catalogs; `vesna catalog review` lists those"
        );
    }
    entries.retain(|entry| hashes.is_empty() || hashes.contains(&entry.hash));
    // A stranger's key must not make a nightly `--apply` erase recordings, nor may a pending rename.
    let unnamed_count =
        entries.extract_if(.., |it| apply && hashes.is_empty() && it.needs_hash()).count();
    let is_shown = |entry: &OutdatedEntry| match shown.get(&(&entry.catalog, entry.hash)) {
        Some(shown_entry) => *shown_entry == entry,
        None => !hashes.is_empty(),
    };
    if !entries.iter().all(is_shown) {
        print_notice(
            "Nothing is decided, since an entry is new or has changed since it was shown.",
        );
        return request_decision(client, Undecided::Warns, format);
    }
    send_decision(client, if apply { Decision::Apply } else { Decision::Keep }, entries, format)?;
    if unnamed_count > 0 {
        print_notice(format_args!(
            "Left {} undecided, which `vesna catalog review` lists and only `--apply HASH` changes.",
            format_count(unnamed_count as u64, "file")
        ));
    }
    Ok(())
}

fn record_shown_entries(client: &Client, entries: &[OutdatedEntry]) -> Result<()> {
    Ok(client.post("catalogs/review/shown", &CatalogReview { entries: entries.to_vec() })?)
}

/// Shows the outdated entries, if there are any. In a terminal, it asks for the decision.
pub(in crate::cli) fn check_catalogs(
    client: &Client,
    undecided: Undecided,
    format: Format,
) -> Result<()> {
    let result = request_decision(client, undecided, format);
    match (undecided, result) {
        (Undecided::Warns, Err(error)) => print_notice(format_args!("Warning: {error:#}.")),
        (_, result) => result?,
    }
    Ok(())
}

fn request_decision(client: &Client, undecided: Undecided, format: Format) -> Result<()> {
    let mut entries = list_entries(client)?;
    if undecided == Undecided::Fails {
        // A withdrawal has reached the catalog, whatever other publishers have retracted.
        entries.retain(|entry| !entry.is_changed_by_publisher());
    }
    if entries.is_empty() {
        return Ok(());
    }
    let unlisted_count = entries.iter().filter(|entry| entry.new_path.is_none()).count();
    let shown_count = unlisted_count + MAX_SHOWN_COUNT;
    entries.sort_by_key(|entry| entry.new_path.is_some());
    print_notice("Your catalog does not follow your library by itself. It would change so:");
    for entry in entries.iter().take(shown_count) {
        print_notice(format_args!("  {}", describe_entry(entry)));
    }
    if let count @ 1.. = entries.len().saturating_sub(shown_count) {
        print_notice(format_args!(
            "  and {count} more renames, which `vesna catalog review` lists"
        ));
    }
    record_shown_entries(client, &entries)?;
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
    let has_collection = entries.iter().any(|entry| entry.path.ends_with(COLLECTION_SUFFIX));
    let response: DecisionResponse = client.post(
        "catalogs/review",
        &CatalogDecision { decision, entries: entries.into_iter().collect() },
    )?;
    let files = format_count(response.decided_count as u64, "file");
    match decision {
        Decision::Keep => format.print_outcome(&response, format_args!("Kept {files} listed."))?,
        Decision::Apply => {
            format.print_outcome(&response, format_args!("Unlisted or renamed {files}."))?;
            if has_collection {
                print_notice(LINK_NOTICE);
            }
            if response.decided_count > 0 {
                super::print_removal_notices(client, response.postponed_count)?;
            }
        }
    }
    Ok(())
}

fn describe_entry(entry: &OutdatedEntry) -> String {
    let OutdatedEntry { catalog, hash, path, new_path, successor, .. } = entry;
    let action = match (new_path, successor) {
        (Some(new_path), _) => format!("rename {path} to {new_path}"),
        (None, Some(_)) => format!("replace {path} by its next edition"),
        (None, None) => format!("unlist {path}"),
    };
    let reason = entry.describe_cause().map(|cause| format!(" ({cause})")).unwrap_or_default();
    format!("{hash}  in \"{catalog}\", {action}{reason}")
}
