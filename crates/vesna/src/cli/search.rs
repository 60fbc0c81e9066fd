//! `search`.
//!
//! Each file is printed once, and a batch of them in order. A terminal and `--json` get a batch
//! when the node has judged whether the list is complete, since only then are the order and the
//! counts known. Plain text in a pipe is printed at once, so that a script can fetch the first line.

use std::collections::{HashMap, HashSet};
use std::io::{self, IsTerminal};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use serde::Serialize;
use ureq::http::Method;
use vesna_node::{
    ContentHash, Rank, SearchProgress, SearchResult, SearchState, SearchUpdate, Suggestion, Tags,
};

use super::output::{Format, format_count, format_size, print_notice, prompt_line};
use super::passphrase::can_prompt;
use crate::api::types::{MAX_SEARCH_TIMEOUT_S, SearchRequest};
use crate::api::{Client, ClientError};

/// How long a line in a pipe waits for the other hits of its holder, to be sorted with them.
const PIPE_DELAY: Duration = Duration::from_millis(100);

const OFFLINE_MESSAGE: &str = "the network was not searched, because no entry friend is online or the monthly quota is used up";

#[derive(Args)]
pub(super) struct SearchArguments {
    /// Words that must all be in a file's name, directory or tags
    /// [default: ask, so that the shell's history has none]
    #[arg(value_name = "WORD", required = !can_prompt())]
    words: Vec<String>,
    /// How long to wait for results, at most 60 [default: 10, and then while pages arrive]
    #[arg(long = "timeout", value_name = "SECONDS", value_parser = parse_search_timeout)]
    timeout_s: Option<f64>,
    /// Print further results of the last search for these words, if that was incomplete
    #[arg(long)]
    more: bool,
}

/// A line of `--json`.
#[derive(Serialize)]
struct ResultLine<'a> {
    #[serde(flatten)]
    result: &'a SearchResult,
    /// Whether no holder that had answered had further matches.
    is_complete: bool,
}

struct Printer {
    format: Format,
    pending: HashMap<ContentHash, SearchResult>,
    printed: HashSet<ContentHash>,
}

/// Finding nothing is not a failure, unless the network could not be asked.
pub(super) fn run_search(
    client: &Client,
    arguments: SearchArguments,
    format: Format,
) -> Result<()> {
    let SearchArguments { words, timeout_s, more } = arguments;
    let query = if words.is_empty() { prompt_line("Search for: ")? } else { words.join(" ") };
    let request = SearchRequest { query, timeout_s, progress: true, more };
    let lines = client.open_stream(Method::POST, "search", &request)?;
    let (sender, updates) = mpsc::channel();
    thread::spawn(move || lines.into_iter().try_for_each(|line| sender.send(line).ok()));

    let mut printer = Printer { format, pending: HashMap::new(), printed: HashSet::new() };
    let progress = printer.print_updates(&updates)?;
    report_outcome(&progress, printer.printed.is_empty(), &request)
}

/// Searches for `query`, and returns the results in order, without those that show no match.
pub(super) fn collect_results(client: &Client, query: String) -> Result<Vec<SearchResult>> {
    let request = SearchRequest { query, timeout_s: None, progress: true, more: false };
    let mut results = HashMap::new();
    for update in client.open_stream(Method::POST, "search", &request)? {
        match update? {
            SearchUpdate::Result(result) if result.rank == Rank::Unconfirmed => {}
            SearchUpdate::Result(result) => _ = results.insert(result.file.hash, *result),
            SearchUpdate::Progress(progress) if progress.is_final => {
                report_outcome(&progress, results.is_empty(), &request)?;
                let mut results: Vec<SearchResult> = results.into_values().collect();
                results.sort_by(compare_results);
                return Ok(results);
            }
            SearchUpdate::Progress(_) => {}
        }
    }
    bail!("the node has stopped, so the search is unfinished")
}

fn parse_search_timeout(text: &str) -> Result<f64, String> {
    let timeout_s = text.strip_suffix('s').unwrap_or(text).parse().ok();
    timeout_s
        .filter(|&timeout_s| timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S)
        .ok_or_else(|| format!("expected seconds, above 0 and at most {MAX_SEARCH_TIMEOUT_S}"))
}

impl Printer {
    /// Prints the results in `updates`, and returns the final progress.
    fn print_updates(
        &mut self,
        updates: &Receiver<Result<SearchUpdate, ClientError>>,
    ) -> Result<SearchProgress> {
        let is_pipe = self.format == Format::Text && !io::stdout().is_terminal();
        let mut state = SearchState::Searching;
        let mut batch_end: Option<Instant> = None;
        loop {
            let timeout = batch_end.map_or(Duration::MAX, |end| end - Instant::now().min(end));
            let is_judged = |state| !matches!(state, SearchState::Searching | SearchState::Paging);
            match updates.recv_timeout(timeout) {
                Ok(update) => match update? {
                    SearchUpdate::Result(result) => {
                        self.pending.insert(result.file.hash, *result);
                        if is_pipe || is_judged(state) {
                            batch_end.get_or_insert(Instant::now() + PIPE_DELAY);
                        }
                    }
                    SearchUpdate::Progress(progress) => {
                        state = progress.state;
                        if is_judged(state) {
                            self.print_batch(state)?;
                        }
                        if progress.is_final {
                            return Ok(progress);
                        }
                    }
                },
                Err(RecvTimeoutError::Timeout) => {
                    batch_end = None;
                    self.print_batch(state)?;
                }
                Err(RecvTimeoutError::Disconnected) => {
                    self.print_batch(SearchState::Incomplete)?;
                    bail!("the node has stopped, so the search is unfinished")
                }
            }
        }
    }

    fn print_batch(&mut self, state: SearchState) -> Result<()> {
        let new_results = self.pending.drain().filter(|(hash, _)| self.printed.insert(*hash));
        let mut results: Vec<SearchResult> = new_results.map(|(_, result)| result).collect();
        results.sort_by(compare_results);
        results.iter().try_for_each(|result| {
            let line = ResultLine { result, is_complete: state == SearchState::Complete };
            self.format.print_result(&line, describe_result(result))
        })
    }
}

/// Puts known publishers first, then better matches, and numbers in the order of their values.
fn compare_results(left: &SearchResult, right: &SearchResult) -> std::cmp::Ordering {
    let get_group = |it: &SearchResult| (it.publisher.is_none(), it.rank, it.collection.is_none());
    (get_group(left).cmp(&get_group(right)))
        .then_with(|| natord::compare_ignore_case(&left.file.directory, &right.file.directory))
        .then_with(|| natord::compare_ignore_case(&left.file.name, &right.file.name))
        .then_with(|| left.file.hash.cmp(&right.file.hash))
}

fn report_outcome(
    progress: &SearchProgress,
    is_empty: bool,
    request: &SearchRequest,
) -> Result<()> {
    let nothing = if request.more { "No further results" } else { "No results" };
    match progress.state {
        SearchState::Offline if is_empty => bail!(OFFLINE_MESSAGE),
        SearchState::Offline => print_notice(format_args!("Warning: {OFFLINE_MESSAGE}.")),
        SearchState::Complete if is_empty => print_notice(format_args!("{nothing}.")),
        SearchState::Complete => {}
        _ if progress.can_continue => print_notice(
            "The list is incomplete. Add a word, or repeat the command with --more for the rest.",
        ),
        _ if is_empty => print_notice(format_args!("{nothing} before the search ended.")),
        _ if request.timeout_s.is_some() => print_notice("More may be found without --timeout."),
        _ => print_notice("The list is incomplete. Add a word to narrow it."),
    }
    for Suggestion { word, replacement } in &progress.suggestions {
        print_notice(match replacement {
            Some(replacement) => format!("Try \"{replacement}\" instead of \"{word}\"."),
            None => format!("Try without \"{word}\": a file has all the other words."),
        });
    }
    Ok(())
}

/// The verdict on a signature precedes the name, where a forger's text cannot be.
fn describe_result(result: &SearchResult) -> String {
    let SearchResult { file, collection, publisher, other_names, rank, .. } = result;
    let size = format_size(collection.as_ref().map_or(file.size, |claim| claim.total_size));
    let mark = if publisher.is_some() { "verified " } else { "" };
    let separator = if file.directory.is_empty() { "" } else { "/" };
    let path = format!("{}{separator}{}", file.directory, file.name);

    let Tags { title, artist, album, date, duration_s } = file.tags.clone();
    let mut facts = vec![title, artist, album, date];
    facts.extend((duration_s > 0).then(|| format_duration(duration_s)));
    facts.extend(collection.as_ref().map(|claim| format_count(claim.file_count.into(), "file")));
    facts.extend(publisher.as_ref().map(|name| format!("signed by {name}")));
    facts.extend(other_names.iter().map(|name| format!("also named {name}")));
    facts.extend((*rank >= Rank::Partial).then(|| "text cut: may not match".to_owned()));
    facts.retain(|fact| !fact.is_empty());
    let facts = if facts.is_empty() { String::new() } else { format!("  [{}]", facts.join(", ")) };
    format!("{}  {mark}{size:>9}  {path}{facts}", file.hash)
}

fn format_duration(duration_s: u32) -> String {
    match (duration_s / 3600, duration_s / 60 % 60, duration_s % 60) {
        (0, minutes, seconds) => format!("{minutes}:{seconds:02}"),
        (hours, minutes, seconds) => format!("{hours}:{minutes:02}:{seconds:02}"),
    }
}

#[cfg(test)]
mod tests {
    use vesna_node::FileInfo;

    use super::*;

    fn create_result(name: &str, rank: Rank) -> SearchResult {
        let (name, directory, tags) = (name.to_owned(), String::new(), Tags::default());
        SearchResult {
            file: FileInfo { hash: ContentHash([0; 32]), name, directory, size: 5_000_000, tags },
            rank,
            other_names: Vec::new(),
            source_count: 1,
            is_held: false,
            collection: None,
            publisher: None,
        }
    }

    #[test]
    fn description_omits_absent_tags() {
        let mut result = create_result("a.mp3", Rank::Exact);
        assert!(describe_result(&result).ends_with("0    5.00 MB  a.mp3"));
        result.file.tags =
            Tags { artist: "Иванов".to_owned(), duration_s: 3725, ..Tags::default() };
        assert!(describe_result(&result).ends_with("a.mp3  [Иванов, 1:02:05]"));
    }

    #[test]
    fn exact_matches_come_first_and_episodes_in_order() {
        let mut results = [("a 1", Rank::Similar), ("B 10", Rank::Exact), ("b 9", Rank::Exact)]
            .map(|(name, rank)| create_result(name, rank));
        results.sort_by(compare_results);
        assert_eq!(results.map(|result| result.file.name), ["b 9", "B 10", "a 1"]);
    }
}
