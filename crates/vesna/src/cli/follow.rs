//! The `follow` commands.

use anyhow::Result;
use clap::Subcommand;
use vesna_node::{FollowStatus, MAX_KEEP_COUNT};

use super::output::{Format, format_age, format_count, print_line, print_notice};
use crate::api::Client;
use crate::api::types::{CollectionLinkRequest, FollowList, FollowRequest, RefreshRequest};

const KEEP_WARNING: &str = "Episodes are fetched at a random time, usually within an hour. \
    Whoever seizes the publisher's key can put recordings on this computer, and try to trace their \
    transfer. `--keep 0` stops that.";

#[derive(Subcommand)]
pub(super) enum FollowCommand {
    /// Check a signed collection for new episodes about every 6 hours; only --keep downloads them
    Add {
        /// Its stable link, vesna:KEY/TITLE
        link: String,
        /// Keep the newest COUNT episodes of a known publisher downloaded; 0 stops that
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(..=MAX_KEEP_COUNT as u64))]
        keep: Option<u64>,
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
        FollowCommand::Add { link, keep } => {
            let keep_count = keep.map(|count| count as usize);
            let follow = client.post("follows/add", &FollowRequest { link, keep_count })?;
            if keep.is_some_and(|count| count > 0) {
                print_notice(KEEP_WARNING);
            }
            FollowList { follows: vec![follow] }
        }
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
    let state = match follow.updated_unix_s {
        _ if follow.is_revoked => "the key is revoked: ask the publisher for a new link".to_owned(),
        None => "no holder has answered yet".to_owned(),
        Some(updated_unix_s) => format!(
            "{}, {} new, {} retracted; updated {} ago, {}",
            format_count(follow.file_count as u64, "file"),
            follow.new_files.len(),
            follow.retracted_count,
            format_age(updated_unix_s),
            follow.checked_unix_s.map_or("no holder has answered yet".into(), |time| format!(
                "last answer {} ago",
                format_age(time)
            )),
        ),
    };
    let keeping = match follow.keep_count {
        0 => String::new(),
        _ if follow.is_keep_stopped => {
            "; --keep has stopped, since the key is replaced, revoked or unknown".to_owned()
        }
        count => format!("; keeping the newest {count}"),
    };
    format!("{state}{keeping}  {:?}", follow.title)
}
