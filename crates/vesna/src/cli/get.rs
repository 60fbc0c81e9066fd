//! `get`.
//!
//! A download belongs to the node. `get` only watches it, so neither interrupting `get` nor its
//! giving up stops the download.

mod watcher;

use std::io::{self, IsTerminal};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use vesna_node::{ContentHash, Download};

use self::watcher::Watcher;
use super::download::describe_name;
use super::make_absolute;
use super::output::{Format, format_count, prompt_line};
use crate::api::Client;
use crate::api::types::{DownloadBatch, DownloadItem};
use crate::content_link::parse_hash_or_link;

/// The argument that stands for the lines of stdin.
const STDIN_ARGUMENT: &str = "-";

#[derive(Args)]
pub(super) struct GetArguments {
    /// Hashes from search results, or vesna: links; - reads the output of `search` from stdin
    /// [default: ask, so that the shell's history has none]
    #[arg(value_name = "HASH", value_parser = check_argument)]
    hashes: Vec<String>,
    /// A new file, or a directory [default: the download directory]
    #[arg(long, short, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Wait for as long as no holder is online, instead of giving up
    #[arg(long)]
    wait: bool,
}

/// Prints one line for each item that is completed, in the order of the items.
pub(super) fn run_get(client: &Client, arguments: GetArguments, format: Format) -> Result<()> {
    let items = collect_items(arguments.hashes)?;
    ensure!(!items.is_empty(), "there is nothing to download: no hash or link was given");
    let output = arguments.output.as_deref().map(resolve_output_path).transpose()?;
    let item_count = items.len() as u64;
    let mut watcher = Watcher::start(client, &DownloadBatch { items, output }, arguments.wait)?;
    let mut failure_count = 0;
    while let Some((download, result)) = watcher.wait_for_next()? {
        match (result, &download.path) {
            (Ok(()), path) => {
                let path = path.as_deref().context("the node reported no path")?;
                watcher.suspend_progress(|| format.print_result(&download, path.display()))?;
            }
            (Err(error), _) if item_count == 1 => return Err(error),
            (Err(error), _) => {
                failure_count += 1;
                watcher.print_notice(format_args!("{}: {error}", describe_name(&download)));
            }
        }
    }
    let total = format_count(item_count, "download");
    ensure!(failure_count == 0, "{failure_count} of {total} did not complete");
    Ok(())
}

/// Requests a file, and shows a progress bar until it is verified and on disk.
pub(crate) fn fetch_file(client: &Client, hash: ContentHash) -> Result<Download> {
    let batch = DownloadBatch { items: vec![create_item(hash.to_string())], output: None };
    let outcome = Watcher::start(client, &batch, false)?.wait_for_next()?;
    let (download, result) = outcome.context("the node reported no download")?;
    result.map(|()| download)
}

fn check_argument(text: &str) -> Result<String> {
    if text != STDIN_ARGUMENT {
        parse_hash_or_link(text)?;
    }
    Ok(text.to_owned())
}

fn collect_items(mut arguments: Vec<String>) -> Result<Vec<DownloadItem>> {
    if arguments.is_empty() {
        arguments.push(match io::stdin().is_terminal() {
            true => prompt_line("Hash or link: ")?,
            false => STDIN_ARGUMENT.to_owned(),
        });
    }
    let mut items = Vec::new();
    for argument in arguments {
        match argument.as_str() {
            STDIN_ARGUMENT => items.extend(parse_lines(&io::read_to_string(io::stdin())?)?),
            _ => items.push(create_item(argument)),
        }
    }
    Ok(items)
}

/// Parses lines that each have a hash or a link, as text or as an object of `search --json`.
fn parse_lines(text: &str) -> Result<Vec<DownloadItem>> {
    let parse_line = |line: &str| {
        let item = match line.starts_with('{') {
            true => serde_json::from_str(line)?,
            // A line of `search` starts with the hash. What follows is a stranger's text.
            false => match line.split_whitespace().next().map(str::parse::<ContentHash>) {
                Some(Ok(hash)) => create_item(hash.to_string()),
                _ => create_item(line.to_owned()),
            },
        };
        parse_hash_or_link(&item.hash)?;
        anyhow::Ok(item)
    };
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    lines.map(|(line, number)| parse_line(line).with_context(|| format!("line {number}"))).collect()
}

fn create_item(hash: String) -> DownloadItem {
    DownloadItem { hash, ..DownloadItem::default() }
}

/// Makes `path` absolute, and keeps the trailing separator that marks a directory.
fn resolve_output_path(path: &Path) -> Result<PathBuf> {
    let absolute_path = make_absolute(path)?;
    let is_directory = path.to_string_lossy().ends_with(path::is_separator);
    Ok(if is_directory { absolute_path.join("") } else { absolute_path })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_of_search_give_their_own_hash_and_not_one_in_a_name() {
        let (hash, other) = ("ab".repeat(32), "cd".repeat(32));
        let text = format!(
            "{hash}  5.00 MB  vesna:{other}.mp3\r\n\n{{\"hash\":\"{hash}\",\"name\":\"a.mp3\"}}\n"
        );
        let items = parse_lines(&text).unwrap();
        let fields = items.iter().map(|item| (&item.hash, item.name.as_deref()));
        assert!(fields.eq([(&hash, None), (&hash, Some("a.mp3"))]));
        assert_eq!(parse_lines(&format!("{hash}\nnonsense")).err().unwrap().to_string(), "line 2");
    }
}
