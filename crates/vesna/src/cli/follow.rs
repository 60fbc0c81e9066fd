//! The `follow` commands.

use anyhow::Result;
use clap::Subcommand;
use vesna_node::FollowStatus;

use super::output::{Format, format_age, format_count, print_line};
use crate::api::Client;
use crate::api::types::{CollectionLinkRequest, FollowList, RefreshRequest};

#[derive(Subcommand)]
pub(super) enum FollowCommand {
    /// Check a signed collection for new episodes about every 6 hours; none is downloaded
    Add {
        /// Its stable link, vesna:KEY/TITLE
        link: String,
    },
    /// List the followed links, and what is new since `collection show`
    List,
    /// Check for new episodes now
    Refresh {
        /// One followed link [default: all]
        link: Option<String>,
    },
    /// Stop following a link, and erase its record
    Remove {
        /// The link in `follow list`
        link: String,
    },
}

pub(super) fn run_command(client: &Client, command: FollowCommand, format: Format) -> Result<()> {
    let FollowList { follows } = match command {
        FollowCommand::Add { link } => FollowList {
            follows: vec![client.post("follows/add", &CollectionLinkRequest { link })?],
        },
        FollowCommand::List => client.get("follows")?,
        FollowCommand::Refresh { link } => {
            client.post("follows/refresh", &RefreshRequest { link })?
        }
        FollowCommand::Remove { link } => {
            return Ok(client.post("follows/remove", &CollectionLinkRequest { link })?);
        }
    };
    for follow in &follows {
        format
            .print_result(follow, format_args!("{}  {}", follow.link, describe_follow(follow)))?;
        for file in follow.new_files.iter().filter(|_| format == Format::Text) {
            print_line(format_args!("  new  {}", file.member.path))?;
        }
    }
    Ok(())
}

fn describe_follow(follow: &FollowStatus) -> String {
    let state = match follow.updated_unix_s.zip(follow.checked_unix_s) {
        _ if follow.is_revoked => "the key is revoked: ask the publisher for a new link".to_owned(),
        None => "no holder has answered yet".to_owned(),
        Some((updated_unix_s, checked_unix_s)) => format!(
            "{}, {} new, {} retracted; updated {} ago, last answer {} ago",
            format_count(follow.file_count as u64, "file"),
            follow.new_files.len(),
            follow.retracted_count,
            format_age(updated_unix_s),
            format_age(checked_unix_s),
        ),
    };
    format!("{state}  {:?}", follow.title)
}
