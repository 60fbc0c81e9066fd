//! `search`.
//!
//! Each row is printed once, and a batch of them in order. A terminal and `--json` get a batch
//! when the search has finished or paused, since only then are the order and the
//! counts known. Plain text in a pipe is printed at once, so that a script can fetch the first line.

use std::collections::{HashMap, HashSet};
use std::io::{self, IsTerminal};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use clap::Args;
use serde::Serialize;
use ureq::http::Method;
use vesna_node::{
    ContentHash, Gap, Rank, SearchAlias, SearchProgress, SearchResult, SearchRow, SearchState,
    SearchUpdate, Suggestion, Tags,
};

use super::output::{Format, can_prompt, format_count, format_size, print_notice, prompt_text};
use crate::api::Client;
use crate::api::types::{MAX_SEARCH_TIMEOUT_S, SearchRequest};

/// The gaps that get a notice each.
const MAX_GAP_NOTICE_COUNT: usize = 10;

const OFFLINE_MESSAGE: &str = "the network was not searched, because no entry friend is online or the monthly quota is used up";

#[derive(Args)]
pub(super) struct SearchArguments {
    /// Words that must all be in a file's name, directory or tags
    /// [default: ask, so that the shell's history has none]
    #[arg(value_name = "WORD", required = !can_prompt())]
    words: Vec<String>,
    /// How long to wait for results, at most 60 [default: 10, and then until the list is confirmed]
    #[arg(long = "timeout", value_name = "SECONDS", value_parser = parse_search_timeout)]
    timeout_s: Option<f64>,
    /// Print further results of the last search for these words, if more were available
    #[arg(long)]
    more: bool,
}

/// A line of `--json`.
#[derive(Serialize)]
struct ResultLine<'a> {
    #[serde(flatten)]
    result: &'a SearchResult,
    /// Whether the search had finished, and a second query had confirmed its list.
    is_complete: bool,
    gap: Option<Gap>,
    is_duplicate: bool,
}

/// The results of a search that was continued for as long as it found more.
pub(super) struct ResultList {
    /// What a download of all results includes, in order.
    pub(super) results: Vec<SearchResult>,
    pub(super) is_complete: bool,
    /// The results that are left out because their text, which was cut, shows no word of the query.
    pub(super) unconfirmed_count: u64,
}

type ResultsByHash = HashMap<ContentHash, SearchResult>;

/// Finding nothing is not a failure, unless the network could not be asked.
pub(super) fn run_search(
    client: &Client,
    arguments: SearchArguments,
    format: Format,
) -> Result<()> {
    let SearchArguments { words, timeout_s, more } = arguments;
    let query = if words.is_empty() {
        prompt_text("Search for: ")?.replace('\n', " ")
    } else {
        words.join(" ")
    };
    let request = SearchRequest { query, timeout_s, progress: true, more, search_id: None };
    let is_pipe = format == Format::Text && !io::stdout().is_terminal();
    let mut results = HashMap::new();
    let mut printed_paths: HashMap<_, HashSet<_>> = HashMap::new();
    let progress = read_updates(client, &request, &mut results, |progress, results| {
        let is_waiting = match progress.state {
            SearchState::Searching | SearchState::Paging => !is_pipe,
            // A line of JSON says whether its list is complete.
            SearchState::Confirming => format != Format::Text,
            SearchState::Complete | SearchState::Incomplete | SearchState::Offline => false,
        };
        if is_waiting {
            return Ok(());
        }
        // A line of JSON has all names of its file. Text has a line for each series that has the file.
        let alias_rows = progress.order.iter().filter(|row| row.alias.is_some());
        let aliased_hashes: HashSet<_> = alias_rows.map(|row| row.hash).collect();
        for row @ &SearchRow { hash, gap, is_duplicate, .. } in &progress.order {
            let Some(result) = results.get(&hash) else { continue };
            let is_due = match format {
                Format::Text => {
                    aliased_hashes.contains(&hash) || !printed_paths.contains_key(&hash)
                }
                _ => row.alias.is_none() && !printed_paths.contains_key(&hash),
            };
            if !is_due {
                continue;
            }
            let result = &apply_alias(result, row);
            let path = (result.file.directory.clone(), result.file.name.clone());
            if printed_paths.entry(hash).or_default().insert(path) {
                let is_complete = progress.state == SearchState::Complete;
                let line = ResultLine { result, is_complete, gap, is_duplicate };
                format.print_result(&line, describe_result(result, is_duplicate))?;
            }
        }
        Ok(())
    })?;
    let nothing = if more { "No further results" } else { "No results" };
    match progress.state {
        SearchState::Complete if results.is_empty() => print_notice(format_args!("{nothing}.")),
        SearchState::Complete | SearchState::Offline => {}
        _ if progress.can_continue && results.is_empty() => print_notice(format_args!(
            "{nothing} yet. Repeat the command with --more to ask again."
        )),
        _ if progress.can_continue => {
            print_notice("More may be available. Add a word, or repeat the command with --more.")
        }
        _ if results.is_empty() => print_notice(format_args!("{nothing} before the search ended.")),
        _ if timeout_s.is_some() => print_notice("More may be found without --timeout."),
        _ => print_notice("More may be available. Add a word to narrow the search."),
    }
    report_outcome(&progress, &results)
}

pub(super) fn collect_results(client: &Client, query: String) -> Result<ResultList> {
    let mut request = SearchRequest { query, progress: true, ..SearchRequest::default() };
    let mut results = HashMap::new();
    let progress = loop {
        let previous_count = results.len();
        let progress = read_updates(client, &request, &mut results, |_, _| Ok(()))?;
        // A busy network confirms a list, also an empty one, only for a continuation.
        if !progress.can_continue || (request.more && results.len() == previous_count) {
            break progress;
        }
        print_notice(format_args!("Found {} so far. Searching for more.", results.len()));
        request.more = true;
        request.search_id = Some(progress.search_id);
    };
    report_outcome(&progress, &results)?;
    // Another client may have continued the search in between, and received some results.
    let has_all_rows = progress.order.iter().all(|row| results.contains_key(&row.hash));
    let rows = progress.order.iter().filter(|row| row.is_in_download_all);
    let included = rows.filter_map(|row| results.remove(&row.hash)).collect();
    let (collections, unconfirmed): (Vec<_>, Vec<_>) =
        results.values().partition(|result| result.collection.is_some());
    for result in &unconfirmed {
        print_notice(format_args!("Leaving out {}", describe_result(result, false)));
    }
    let collection_count = collections.len();
    if collection_count > 0 {
        let count = format_count(collection_count as u64, "collection");
        print_notice(format_args!("Leaving out {count}, which `vesna search` lists."));
    }
    let is_complete = progress.state == SearchState::Complete && has_all_rows;
    Ok(ResultList { results: included, is_complete, unconfirmed_count: unconfirmed.len() as u64 })
}

fn parse_search_timeout(text: &str) -> Result<f64, String> {
    let timeout_s = text.strip_suffix('s').unwrap_or(text).parse().ok();
    timeout_s
        .filter(|&timeout_s| timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S)
        .ok_or_else(|| format!("expected seconds, above 0 and at most {MAX_SEARCH_TIMEOUT_S}"))
}

/// Adds the results of one stream to `results`, and returns its final progress.
fn read_updates(
    client: &Client,
    request: &SearchRequest,
    results: &mut ResultsByHash,
    mut on_progress: impl FnMut(&SearchProgress, &ResultsByHash) -> Result<()>,
) -> Result<SearchProgress> {
    for update in client.open_stream(Method::POST, "search", request)? {
        match update? {
            SearchUpdate::Result(result) => _ = results.insert(result.file.hash, *result),
            SearchUpdate::Progress(progress) => {
                on_progress(&progress, results)?;
                if progress.is_final {
                    return Ok(progress);
                }
            }
        }
    }
    bail!("the search is unfinished: the node has stopped, or this command has fallen behind it")
}

fn report_outcome(progress: &SearchProgress, results: &ResultsByHash) -> Result<()> {
    if progress.state == SearchState::Offline {
        ensure!(!results.is_empty(), OFFLINE_MESSAGE);
        print_notice(format_args!("Warning: {OFFLINE_MESSAGE}."));
    }
    // In an incomplete list, a gap says nothing about the network.
    let rows = progress.order.iter().filter(|_| progress.state == SearchState::Complete);
    let mut gaps = rows.filter_map(|row| {
        Some((row.gap?, apply_alias(results.get(&row.hash)?, row).file.name.clone()))
    });
    for (Gap { first, last }, name) in gaps.by_ref().take(MAX_GAP_NOTICE_COUNT) {
        print_notice(if first == last {
            format!("Gap: number {first} was not found, before \"{name}\".")
        } else {
            format!("Gap: numbers {first} to {last} were not found, before \"{name}\".")
        });
    }
    if let gap_count @ 1.. = gaps.count() {
        print_notice(format_args!("The list has {}.", format_count(gap_count as u64, "more gap")));
    }
    for Suggestion { word, replacement } in &progress.suggestions {
        print_notice(match replacement {
            Some(replacement) => format!("Try \"{replacement}\" instead of \"{word}\"."),
            None => format!("Try without \"{word}\": a file has all the other words."),
        });
    }
    Ok(())
}

/// Returns `result` under the path that `row` gives it.
fn apply_alias(result: &SearchResult, row: &SearchRow) -> SearchResult {
    let mut result = result.clone();
    if let Some(SearchAlias { directory, name }) = row.alias.clone() {
        let file = Arc::make_mut(&mut result.file);
        file.directory = directory;
        file.name = name;
        result.other_names = vec![];
    }
    result
}

/// The signer precedes the size, where a forger's text cannot be.
fn describe_result(result: &SearchResult, is_duplicate: bool) -> String {
    let SearchResult { file, collection, publisher, other_names, rank, .. } = result;
    let size = format_size(collection.as_ref().map_or(file.size, |claim| claim.total_size));
    let mark = publisher.as_ref().map(|name| format!("signed by {name} "));
    let mark = mark.unwrap_or_default();
    let separator = if file.directory.is_empty() { "" } else { "/" };
    let path = format!("{}{separator}{}", file.directory, file.name);

    let Tags { title, artist, album, date, duration_s } = file.tags.clone();
    let mut facts = vec![title, artist, album, date];
    facts.extend((duration_s > 0).then(|| format_duration(duration_s)));
    facts.extend(collection.as_ref().map(|claim| format_count(claim.file_count.into(), "file")));
    facts.extend(
        (collection.is_some() && publisher.is_none()).then(|| "no known publisher".to_owned()),
    );
    facts.extend(is_duplicate.then(|| "another file of the same number".to_owned()));
    facts.extend(other_names.iter().map(|name| format!("also named {name}")));
    facts.extend((*rank >= Rank::Partial).then(|| "text cut: may not match".to_owned()));
    facts.extend(collection.as_ref().map(|claim| match claim.edition_status {
        vesna_node::EditionStatus::Current => String::new(),
        vesna_node::EditionStatus::Superseded => "superseded".to_owned(),
        vesna_node::EditionStatus::Revoked => "revoked key".to_owned(),
    }));
    facts.retain(|fact| !fact.is_empty());
    let facts = if facts.is_empty() { String::new() } else { format!("  [{}]", facts.join(", ")) };
    format!("{}  {mark}{size:>9}  {path}{facts}", file.hash)
}

/// Returns the hash of `line` if [`describe_result`] has printed it.
pub(super) fn parse_result_line(line: &str) -> Option<ContentHash> {
    let (hash, rest) = line.split_once("  ")?;
    let mut words = rest.split_whitespace();
    let (first, second) = (words.next()?, words.next()?);
    let is_size = first.parse::<f64>().is_ok() && second.len() <= 2 && second.ends_with('B');
    hash.parse().ok().filter(|_| is_size || (first, second) == ("signed", "by"))
}

pub(super) fn format_duration(duration_s: u32) -> String {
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
            file: FileInfo { hash: ContentHash([0; 32]), name, directory, size: 5_000_000, tags }
                .into(),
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
        assert!(describe_result(&result, false).ends_with("0    5.00 MB  a.mp3"));
        Arc::make_mut(&mut result.file).tags =
            Tags { artist: "Иванов".to_owned(), duration_s: 3725, ..Tags::default() };
        assert!(describe_result(&result, false).ends_with("a.mp3  [Иванов, 1:02:05]"));
    }
}
