//! Prints what the shares leave out.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail};
use vesna_node::{Omission, OmissionPage, OmissionReason};

use crate::api::Client;
use crate::api::types::MAX_PAGE_LEN;
use crate::cli::output::{Format, print_notice};

/// The most paths that a summary names for one reason.
const MAX_EXAMPLE_COUNT: usize = 10;

pub(super) fn describe_reason(reason: OmissionReason) -> &'static str {
    match reason {
        OmissionReason::Changed => {
            "changed or damaged (`vesna share accept FILE` offers the new content)"
        }
        OmissionReason::Unreviewed => {
            "flagged for a location, comment, name, picture or unchecked metadata (`vesna share \
             preview` shows it, and `vesna share accept FILE` or --flagged offers it)"
        }
        OmissionReason::Pending => {
            "pending: new, edited or renamed (`vesna share accept PATH` offers it)"
        }
        OmissionReason::Missing => "accepted, but no longer at this path",
        OmissionReason::WithdrawnCopy => {
            "a copy of a file that you left out (`vesna share add FILE` offers it)"
        }
        OmissionReason::DiskAbsent => "on a disk that is absent",
        OmissionReason::DataDiskFull => "not indexed, because the data directory's disk is full",
        OmissionReason::Unreadable => "unreadable",
        OmissionReason::TooLarge => "larger than 64 GiB",
        OmissionReason::BeingWritten => "still being written",
        OmissionReason::Withdrawn => "withdrawn (`vesna share add` offers it again)",
        OmissionReason::Scheduled => "waiting for its time (`vesna publish --list`)",
        OmissionReason::Download => "a download (`vesna share add FILE` or --downloads shares it)",
        OmissionReason::SymbolicLink => "a symbolic link",
        OmissionReason::SpecialFile => "a pipe, socket or device",
        OmissionReason::DataDirectory => "a node's data directory",
        OmissionReason::Hidden => "hidden, or named with a leading dot",
        OmissionReason::RecycleBin => "a recycle bin",
        OmissionReason::Temporary => "a temporary file",
        OmissionReason::NotRecording => "not a recording (--all-files shares it)",
    }
}

/// Returns the facts for a share's line: the faults by name, and the rest as one number.
pub(super) fn describe_counts(counts: &BTreeMap<OmissionReason, u64>) -> Vec<String> {
    let faults = counts.range(..=OmissionReason::Unreadable);
    let mut facts: Vec<String> =
        faults.map(|(&reason, count)| format!("{count} {}", describe_reason(reason))).collect();
    let other_count: u64 = counts.range(OmissionReason::TooLarge..).map(|(_, count)| count).sum();
    facts.extend((other_count > 0).then(|| format!("{other_count} left out")));
    facts
}

fn fetch_omissions(client: &Client, path: Option<&Path>) -> Result<Vec<Omission>> {
    let mut omissions = Vec::new();
    loop {
        let mut query = form_urlencoded::Serializer::new(String::new());
        query.append_pair("offset", &omissions.len().to_string());
        query.append_pair("limit", &MAX_PAGE_LEN.to_string());
        query.extend_pairs(path.map(|path| ("path", path.to_string_lossy())));
        let page: OmissionPage = client.get(&format!("shares/omissions?{}", query.finish()))?;
        let is_last = page.omissions.len() < MAX_PAGE_LEN;
        omissions.extend(page.omissions);
        if is_last {
            return Ok(omissions);
        }
    }
}

/// Fails if `path`, which the user has asked to share, is a file that is left out.
pub(super) fn check_named_file(client: &Client, path: &Path) -> Result<()> {
    if path.is_file()
        && let Some(Omission { reason, .. }) = fetch_omissions(client, Some(path))?.pop()
    {
        bail!("{path:?} is not offered: it is {}", describe_reason(reason));
    }
    Ok(())
}

pub(super) fn list_omissions(client: &Client, path: Option<&Path>, format: Format) -> Result<()> {
    fetch_omissions(client, path)?.iter().try_for_each(|omission| {
        let (path, reason) = (omission.path.display(), describe_reason(omission.reason));
        format.print_result(omission, format_args!("{path}  {reason}"))
    })
}

/// Prints a summary of what is left out at and below `root` for the selected reasons.
pub(super) fn summarize_omissions(
    client: &Client,
    root: &Path,
    is_selected: impl Fn(OmissionReason) -> bool,
) -> Result<()> {
    let mut omissions = fetch_omissions(client, Some(root))?;
    omissions.retain(|omission| is_selected(omission.reason));
    print_summary(root, &omissions, "vesna share omitted");
    Ok(())
}

/// Prints the first few `omissions` for each reason. `list_command` is the one that lists all.
pub(super) fn print_summary(root: &Path, omissions: &[Omission], list_command: &str) {
    let mut counts = BTreeMap::<OmissionReason, u64>::new();
    for omission in omissions {
        *counts.entry(omission.reason).or_default() += 1;
    }
    for (reason, count) in counts {
        print_notice(format_args!("Left out {count}: {}", describe_reason(reason)));
        let examples = omissions.iter().filter(|omission| omission.reason == reason);
        for Omission { path, .. } in examples.take(MAX_EXAMPLE_COUNT) {
            let relative_path = path.strip_prefix(root).ok().filter(|_| path != root);
            print_notice(format_args!("  {}", relative_path.unwrap_or(path).display()));
        }
        if let Some(rest @ 1..) = count.checked_sub(MAX_EXAMPLE_COUNT as u64) {
            print_notice(format_args!("  and {rest} more, which `{list_command}` lists"));
        }
    }
}
