//! `mirror`, and the question about it that `init` asks.

mod import;

use std::collections::BTreeSet;
use std::io;

use anyhow::{Result, ensure};
use clap::Subcommand;
use serde::Serialize;
use serde::de::IgnoredAny;
use ureq::http::Method;
use vesna_node::{ContentLink, FollowedCatalog, MirrorStatus, gigabytes};

use super::output::{
    Format, confirm_action, format_age, format_count, format_size, is_interactive, print_notice,
    prompt_line,
};
use crate::api::Client;
use crate::api::types::{CatalogLinkRequest, PurgeRequest, PurgeResponse};

/// How often `init` asks before it leaves the mirror off.
const MAX_ATTEMPT_COUNT: usize = 3;

const RISK_NOTICE: [&str; 3] = [
    "A mirror stores copies of other people's recordings, which makes them faster to fetch and keeps them if their holder is gone.",
    "You choose a catalog, and its maintainer chooses the recordings. They may be illegal where you live.",
    "They are encrypted, but without a passphrase whoever seizes this computer also has the key. `vesna wipe` destroys them.",
];

const SHARE_DOWNLOADS_NOTICE: &str = "A mirror can also pass on your own downloads for up to an hour, \
    which makes popular recordings faster. A friend with modified software can then confirm what \
    you downloaded.";

#[derive(Subcommand)]
pub(super) enum MirrorCommand {
    /// Show how much the mirror stores
    Status,
    /// Agree to store copies of other people's recordings, or stop doing so
    Quota {
        /// The most disk space, in gigabytes; 0 turns the mirror off and deletes its copies
        #[arg(value_name = "GB", value_parser = parse_quota, allow_negative_numbers = true)]
        quota_bytes: u64,
        /// Also let others fetch your downloads from you for up to an hour
        #[arg(long)]
        share_downloads: bool,
    },
    /// Choose the catalog of which the mirror stores a part, or look for its newest edition now
    Follow {
        /// The catalog's link, `vesna:KEY/TITLE`, from a source that you trust
        link: String,
    },
    /// Copy the listed files from a disk or from your library, instead of fetching them
    Import(import::ImportArguments),
    /// Delete copies for good
    Purge {
        /// The files' hashes or links
        #[arg(required_unless_present = "unlisted", value_name = "HASH")]
        files: Vec<ContentLink>,
        /// Delete every copy that the catalog does not list for this mirror, even the last of a file
        #[arg(long, conflicts_with = "files")]
        unlisted: bool,
    },
}

#[derive(Serialize)]
struct QuotaChange {
    #[serde(with = "gigabytes")]
    mirror_quota_gb: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    share_downloads: bool,
}

pub(super) fn run_command(client: &Client, command: MirrorCommand, format: Format) -> Result<()> {
    let status: MirrorStatus = match command {
        MirrorCommand::Status => client.get("mirror")?,
        MirrorCommand::Quota { quota_bytes, share_downloads } => {
            set_quota(client, quota_bytes, share_downloads)?;
            client.get("mirror")?
        }
        MirrorCommand::Follow { link } => {
            client.post("mirror/follow", &CatalogLinkRequest { link, settings: None })?
        }
        MirrorCommand::Import(arguments) => return import::run_import(client, arguments, format),
        MirrorCommand::Purge { files, unlisted } => {
            let path = if unlisted { "mirror/purge-unlisted" } else { "mirror/purge" };
            let request = PurgeRequest { hashes: files.iter().map(|file| file.hash).collect() };
            let response: PurgeResponse = client.post(path, &request)?;
            ensure!(unlisted || response.purged_count > 0, "the mirror has no copy with that hash");
            let hash_count = BTreeSet::from_iter(&request.hashes).len();
            ensure!(
                response.purged_count >= hash_count,
                "the mirror had only {} of the {hash_count} files, and will copy none of them; check the hashes",
                response.purged_count
            );
            let files = format_count(response.purged_count as u64, "file");
            return format
                .print_outcome(&response, format_args!("Deleted {files} from the mirror."));
        }
    };
    format.print_result(&status, describe_status(&status))
}

fn set_quota(client: &Client, quota_bytes: u64, mut share_downloads: bool) -> Result<()> {
    let old_quota_bytes = client.get::<MirrorStatus>("mirror")?.quota_bytes;
    if old_quota_bytes == 0 && quota_bytes > 0 {
        RISK_NOTICE.into_iter().for_each(print_notice);
        share_downloads = share_downloads || (is_interactive() && prompt_share_downloads()?);
    }
    let change = QuotaChange { mirror_quota_gb: quota_bytes, share_downloads };
    client.call::<IgnoredAny>(Method::PATCH, "settings", &change)?;
    if old_quota_bytes > 0 && quota_bytes == 0 {
        print_notice("`share_downloads` is off too.");
    }
    Ok(())
}

fn describe_status(status: &MirrorStatus) -> String {
    let quota = format_size(status.quota_bytes);
    if status.quota_bytes == 0 {
        return "The mirror is off. `vesna mirror quota GB` turns it on.".to_owned();
    }
    if let Some(failure) = &status.load_failure {
        return format!("The mirror cannot start: {failure}.");
    }
    if let Some(failure) = &status.write_failure {
        return format!("The mirror offers nothing until it can write again: {failure}.");
    }
    let (progress, used) = (&status.progress, format_size(status.used_bytes));
    let mut text = if status.is_loading {
        format!("The mirror is starting, with a quota of {quota}.")
    } else {
        let files = format_count(progress.copy_count as u64, "file");
        format!("The mirror stores {files} in {used} of {quota}.")
    };
    if status.is_disk_full {
        text += " Its disk has less than 1 GiB free, so it keeps its copies and makes no more. \
            Free some space, or delete copies with a lower `vesna mirror quota`.";
    } else if !status.is_loading && status.capacity_bytes < status.quota_bytes {
        text += &format!(" Only {} of that is available.", format_size(status.capacity_bytes));
    }
    text += &describe_catalog(status.catalog.as_ref());
    if status.has_custodian && status.catalog.is_some() {
        text += " While you have a custodian, it offers none of the catalog's files.";
    }
    if progress.has_unreadable_edition {
        text += " Its newest edition is damaged, or needs a newer version of Vesna.";
    }
    if progress.missing_count > 0 {
        text += &format!(" Still to copy: {}.", progress.missing_count);
    }
    if progress.skipped_shard_count > 0 {
        let parts = format_count(progress.skipped_shard_count as u64, "part");
        text += &format!(
            " It leaves out {parts} of the catalog: names and tags may take 1/256 of the quota, or \
             32 MiB, and at most 2 GiB."
        );
    }
    // A catalog that is revoked or not found lists nothing, and the next edition may list it all.
    let has_no_edition = status.catalog.as_ref().is_some_and(|found| found.file_count.is_none());
    if progress.unlisted_count > 0 && !has_no_edition {
        let count = progress.unlisted_count;
        text +=
            &format!(" Unlisted copies: {count}; `vesna mirror purge --unlisted` deletes them.");
    }
    text
}

fn describe_catalog(catalog: Option<&FollowedCatalog>) -> String {
    match catalog {
        None => {
            " It copies nothing until you choose a catalog with `vesna mirror follow LINK`.".into()
        }
        Some(FollowedCatalog { title, is_revoked: true, .. }) => {
            format!(" The key of \"{title}\" is revoked. The copies stay; ask for a new link.")
        }
        Some(FollowedCatalog { title, file_count: None, .. }) => {
            format!(" It follows \"{title}\", which it has not found yet.")
        }
        Some(FollowedCatalog { title, updated_at_unix_s, .. }) => {
            format!(" It follows \"{title}\", last updated {} ago.", format_age(*updated_at_unix_s))
        }
    }
}

/// Explains the risk and asks for a quota, in bytes. No answer is 0.
pub(super) fn prompt_quota() -> Result<u64> {
    RISK_NOTICE.into_iter().for_each(print_notice);
    for _ in 0..MAX_ATTEMPT_COUNT {
        let answer = prompt_line("Gigabytes for a mirror, such as 100 (empty for no mirror): ")?;
        match parse_quota(if answer.is_empty() { "0" } else { &answer }) {
            Ok(quota_bytes) => return Ok(quota_bytes),
            Err(error) => print_notice(error),
        }
    }
    print_notice("The mirror stays off.");
    Ok(0)
}

/// Asks a new mirror's second question. No answer is no.
pub(super) fn prompt_share_downloads() -> io::Result<bool> {
    print_notice(SHARE_DOWNLOADS_NOTICE);
    confirm_action("Share your downloads?")
}

/// Parses gigabytes as people type them, and returns bytes.
pub(super) fn parse_quota(text: &str) -> Result<u64> {
    let text = text.trim().to_lowercase();
    if ["n", "no", "off", "нет"].contains(&text.as_str()) {
        return Ok(0);
    }
    let number = ["gb", "g", "гб"].iter().find_map(|unit| text.strip_suffix(unit)).unwrap_or(&text);
    let number = number.trim();
    if let Some((whole, fraction)) = number.split_once(',') {
        ensure!(
            fraction.len() != 3 || whole.trim_start_matches('0').is_empty(),
            "{number} is ambiguous; write {whole}{fraction} or {whole}.{fraction}"
        );
    }
    Ok(gigabytes::to_bytes(number.replace(',', ".").parse().or(Err(gigabytes::RangeError))?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_parsed_as_typed() {
        for (text, expected_bytes) in
            [("50", 50e9), (" 0,5 ГБ", 5e8), ("1.5GB", 15e8), ("No", 0.0), ("0,125", 125e6)]
        {
            assert_eq!(parse_quota(text).unwrap(), expected_bytes as u64, "{text}");
        }
        for text in
            ["", "yes", "-1", "nan", "inf", "500 MB", "1 TB", "2000000", "1,000", "1,500 GB"]
        {
            assert!(parse_quota(text).is_err(), "{text}");
        }
    }
}
