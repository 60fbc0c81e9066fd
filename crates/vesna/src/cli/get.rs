//! `get`.
//!
//! A download belongs to the node. `get` only watches it, so neither interrupting `get` nor its
//! giving up stops the download.

mod watcher;

use std::io::{self, IsTerminal};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use vesna_node::{ContentHash, Download, Link, LinkError, SearchResult, Selection};

use self::watcher::Watcher;
use super::download::{describe_name, describe_offer_time, list_edition_notices};
use super::make_absolute;
use super::output::{Format, format_count, prompt_link, read_input};
use super::search::{collect_results, parse_result_line};
use crate::api::Client;
use crate::api::types::{DownloadBatch, DownloadItem};

/// The argument that stands for the lines of stdin.
const STDIN_ARGUMENT: &str = "-";

#[derive(Args)]
pub(super) struct GetArguments {
    /// Hashes from search results, or vesna: links; - reads the output of `search` from stdin
    /// [default: ask, so that the shell's history has none]
    #[arg(value_name = "HASH", value_parser = check_argument)]
    hashes: Vec<String>,
    /// Download all results of a search for these words, and fail if its list is incomplete
    #[arg(long, value_name = "WORD", num_args = 1.., conflicts_with = "hashes")]
    search: Vec<String>,
    /// A new file, a directory, or the renamed directory of a collection [default: the download directory]
    #[arg(long, short, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Of a collection, fetch only the files with these paths in it, or below them
    #[arg(long, value_name = "PATH", num_args = 1..)]
    only: Vec<String>,
    /// Of a collection, also fetch the files that you have deleted or left out
    #[arg(long, conflicts_with = "only")]
    all: bool,
    /// Wait for as long as no holder is online, instead of giving up
    #[arg(long)]
    wait: bool,
}

/// Prints one line for each item that is completed and has a path, in the order of the items.
pub(super) fn run_get(client: &Client, arguments: GetArguments, format: Format) -> Result<()> {
    let mut output = arguments.output.as_deref().map(resolve_output_path).transpose()?;
    let (mut items, is_complete, unconfirmed_count) = if arguments.search.is_empty() {
        (collect_items(arguments.hashes)?, true, 0)
    } else {
        // The number of results must not decide whether `output` is a directory.
        output = output.map(|path| path.join(""));
        let list = collect_results(client, arguments.search.join(" "))?;
        let items = list.results.into_iter().map(convert_result).collect();
        (items, list.is_complete, list.unconfirmed_count)
    };
    ensure!(!items.is_empty(), "there is nothing to download: no hash, link or result");
    if arguments.all || !arguments.only.is_empty() {
        let selection = if arguments.all {
            Selection::All
        } else {
            Selection::Paths(arguments.only.into_iter().collect())
        };
        items.iter_mut().for_each(|item| item.members = Some(selection.clone()));
    }
    let item_count = items.len() as u64;
    let batch = DownloadBatch { items, output };
    let mut watcher = Watcher::start(client, &batch, arguments.wait)?;
    let (mut failure_count, mut offered_until_unix_s) = (0, None);
    while let Some((download, result)) = watcher.wait_for_next()? {
        offered_until_unix_s = offered_until_unix_s.max(download.offered_until_unix_s);
        match (result, &download.path) {
            // An edition has retracted every saved file, and the empty directory is removed.
            (Ok(()), Some(path)) if download.collection.is_some() && !path.exists() => {
                if format == Format::Json {
                    let download = Download { path: None, ..download.clone() };
                    watcher.suspend_progress(|| format.print_result(&download, ""))?;
                }
                list_edition_notices(&download).for_each(|notice| watcher.print_notice(notice));
            }
            (Ok(()), path) => {
                let path = path.as_deref().context("the node reported no path")?;
                watcher.suspend_progress(|| format.print_result(&download, path.display()))?;
                list_edition_notices(&download).for_each(|notice| watcher.print_notice(notice));
            }
            (Err(error), _) if item_count == 1 => return Err(error),
            (Err(error), _) => {
                failure_count += 1;
                watcher.print_notice(format_args!("{}: {error}", describe_name(&download)));
            }
        }
    }
    if let Some(unix_s) = offered_until_unix_s {
        watcher.print_notice(format_args!(
            "For {}, others who know the hash can fetch this from you. `vesna share remove PATH` \
             ends that, and `vesna share add PATH` adds it to your library.",
            describe_offer_time(unix_s)
        ));
    }
    let total = format_count(item_count, "download");
    ensure!(failure_count == 0, "{failure_count} of {total} did not complete");
    ensure!(
        is_complete,
        "the search is incomplete, so more than these {total} may match: a holder is too busy \
         or has stopped answering, so it has not confirmed the list, or too many files match. \
         Repeat the command, or add a word"
    );
    ensure!(
        unconfirmed_count == 0,
        "left out {} whose text was cut and may match; `vesna get HASH` fetches one",
        format_count(unconfirmed_count, "result")
    );
    Ok(())
}

/// Requests a file, and shows a progress bar until it is verified and on disk.
pub(super) fn fetch_file(client: &Client, hash: ContentHash) -> Result<Download> {
    let batch = DownloadBatch { items: vec![create_item(hash.to_string())], output: None };
    let outcome = Watcher::start(client, &batch, false)?.wait_for_next()?;
    let (download, result) = outcome.context("the node reported no download")?;
    result.map(|()| download)
}

fn check_argument(text: &str) -> Result<String> {
    if text != STDIN_ARGUMENT {
        find_items(text)?;
    }
    Ok(text.to_owned())
}

fn convert_result(SearchResult { file, .. }: SearchResult) -> DownloadItem {
    DownloadItem {
        name: Some(file.name.clone()),
        directory: Some(file.directory.clone()),
        size: Some(file.size),
        // A repeated search may get its answer from a holder that has another name or directory.
        is_default_name: true,
        ..create_item(file.hash.to_string())
    }
}

fn collect_items(mut arguments: Vec<String>) -> Result<Vec<DownloadItem>> {
    if arguments.is_empty() {
        arguments.push(if io::stdin().is_terminal() {
            prompt_link()?
        } else {
            STDIN_ARGUMENT.to_owned()
        });
    }
    let mut items = Vec::new();
    for argument in arguments {
        match argument.as_str() {
            STDIN_ARGUMENT => items.extend(parse_lines(&read_input(u64::MAX)?)?),
            _ => items.extend(find_items(&argument)?),
        }
    }
    Ok(items)
}

/// Parses the output of `search`, as text or as JSON, or else finds the links in a message.
fn parse_lines(text: &str) -> Result<Vec<DownloadItem>> {
    let text = text.trim_start_matches('\u{feff}');
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    // A line of `search` starts with the hash. What follows is a stranger's text.
    let is_result = |line: &str| line.contains("\"hash\":") || parse_result_line(line).is_some();
    if !lines.clone().any(|(line, _)| is_result(line)) {
        return parse_message(text);
    }
    let parse_line = |line: &str| {
        let item = if line.starts_with('{') {
            serde_json::from_str(line)?
        } else {
            create_item(parse_result_line(line).map_or(line.into(), |hash| hash.to_string()))
        };
        item.hash.parse::<Link>()?;
        anyhow::Ok(item)
    };
    lines.map(|(line, number)| parse_line(line).with_context(|| format!("line {number}"))).collect()
}

/// Returns an item for each hash that starts a line of `text`, and for each link in the other lines.
fn parse_message(text: &str) -> Result<Vec<DownloadItem>> {
    let (mut items, mut paragraph) = (Vec::new(), String::new());
    let list_items = |text: &str| match find_items(text) {
        Err(LinkError::NoLink) => Ok(Vec::new()),
        result => result,
    };
    for (line, number) in text.lines().zip(1..) {
        let words = Vec::from_iter(line.split_whitespace());
        let hashes =
            Vec::from_iter(words.iter().map_while(|word| word.parse::<ContentHash>().ok()));
        if hashes.is_empty() {
            paragraph += &format!("{line}\n");
            continue;
        }
        // The caption may be a stranger's name for the file, as in a table of search results.
        let caption = words[hashes.len()..].join(" ");
        ensure!(
            caption.is_empty() || (hashes.len() == 1 && find_items(&caption).is_err()),
            "line {number} has text and several hashes or links; give each a line of its own"
        );
        items.extend(list_items(&std::mem::take(&mut paragraph))?);
        items.extend(hashes.iter().map(|hash| create_item(hash.to_string())));
    }
    items.extend(list_items(&paragraph)?);
    ensure!(!items.is_empty() || text.trim().is_empty(), LinkError::NoLink);
    Ok(items)
}

/// Returns an item for each link in `text`, which must have one.
fn find_items(text: &str) -> Result<Vec<DownloadItem>, LinkError> {
    let to_item = |link| match link {
        Link::Content(link) => {
            DownloadItem { name: link.name, ..create_item(link.hash.to_string()) }
        }
        Link::Stable(link) => create_item(link.to_string()),
    };
    let items: Vec<_> = Link::find_all(text)?.into_iter().map(to_item).collect();
    if items.is_empty() { Err(LinkError::NoLink) } else { Ok(items) }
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
        assert_eq!(parse_lines(&format!("{text}nonsense")).err().unwrap().to_string(), "line 4");
        assert_eq!(parse_lines(&format!("A notice\n{text}")).err().unwrap().to_string(), "line 1");
    }

    #[test]
    fn link_in_a_caption_never_replaces_or_adds_an_item() {
        let (hash, other) = ("ab".repeat(32), "cd".repeat(32));
        for name in [format!("vesna:{other}.mp3"), format!("a {other}.mp3"), other.clone()] {
            let error = parse_lines(&format!("{hash}\ta.mp3\t1\n{hash}\t{name}\t1\n")).err();
            assert!(error.is_some_and(|error| error.to_string().starts_with("line 2")), "{name}");
        }
    }

    #[test]
    fn every_hash_of_a_message_or_a_list_is_an_item() {
        let [first, second, third] = ["ab", "cd", "ef"].map(|digits| digits.repeat(32));
        for text in [
            format!("{first} {second} {third}\n"),
            format!("{first}  {second}  {third}\n"),
            format!("Hello!\n{first} part 1\n{second} part 2\n- {third} part 3\nRegards\n"),
            format!("{first}\tpart 1\t5000\nvesna:{second}\nSHA256:{}\n{third}\n", "12".repeat(16)),
            format!("vesna:{first}\r\n{second}\r\nvesna:{third}?name=c.mp3\r\n"),
        ] {
            let hashes =
                Vec::from_iter(parse_lines(&text).unwrap().into_iter().map(|item| item.hash));
            assert_eq!(hashes, [first.as_str(), &second, &third], "{text:?}");
        }
    }
}
