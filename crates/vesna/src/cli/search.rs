//! `search`.

use anyhow::Result;
use clap::Args;
use ureq::http::Method;
use vesna_node::{FileInfo, SearchResult, Tags};

use super::output::{Format, format_size, print_notice};
use crate::api::Client;
use crate::api::types::{
    DEFAULT_SEARCH_TIMEOUT_S, MAX_SEARCH_TIMEOUT_S, SearchRequest, StatusResponse,
};

#[derive(Args)]
pub(super) struct SearchArguments {
    /// Words that must all be in a file's name or tags
    #[arg(required = true, value_name = "WORD")]
    words: Vec<String>,
    /// How long to wait for results, at most 60
    #[arg(long = "timeout", value_name = "SECONDS", value_parser = parse_search_timeout)]
    #[arg(default_value_t = DEFAULT_SEARCH_TIMEOUT_S)]
    timeout_s: f64,
}

fn parse_search_timeout(text: &str) -> Result<f64, String> {
    let timeout_s = text.strip_suffix('s').unwrap_or(text).parse().ok();
    timeout_s
        .filter(|&timeout_s| timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S)
        .ok_or_else(|| format!("expected seconds, above 0 and at most {MAX_SEARCH_TIMEOUT_S}"))
}

/// Prints each file once, when its first hit arrives. Finding nothing is not a failure.
pub(super) fn run_search(
    client: &Client,
    arguments: SearchArguments,
    format: Format,
) -> Result<()> {
    let request =
        SearchRequest { query: arguments.words.join(" "), timeout_s: Some(arguments.timeout_s) };
    let mut has_results = false;
    for result in client.open_stream(Method::POST, "search", &request)? {
        let result: SearchResult = result?;
        if result.source_count == 1 {
            format.print_result(&result, describe_file(&result.file))?;
            has_results = true;
        }
    }
    // This request also fails the command if the stream ended because the node has stopped.
    let StatusResponse { status, .. } = client.get("status")?;
    match (has_results, status.online_friend_count) {
        (true, _) => {}
        (false, 0) => print_notice("No results, and no friend is online: see `vesna friend list`."),
        (false, _) => print_notice("No results."),
    }
    Ok(())
}

fn describe_file(file: &FileInfo) -> String {
    let Tags { title, artist, album, date, duration_s } = &file.tags;
    let duration = if *duration_s == 0 { String::new() } else { format_duration(*duration_s) };
    let mut tags = vec![title.as_str(), artist, album, date, &duration];
    tags.retain(|tag| !tag.is_empty());
    let tags = if tags.is_empty() { String::new() } else { format!("  [{}]", tags.join(", ")) };
    format!("{}  {:>9}  {}{tags}", file.hash, format_size(file.size), file.name)
}

fn format_duration(duration_s: u32) -> String {
    match (duration_s / 3600, duration_s / 60 % 60, duration_s % 60) {
        (0, minutes, seconds) => format!("{minutes}:{seconds:02}"),
        (hours, minutes, seconds) => format!("{hours}:{minutes:02}:{seconds:02}"),
    }
}

#[cfg(test)]
mod tests {
    use vesna_node::ContentHash;

    use super::*;

    #[test]
    fn description_omits_absent_tags() {
        let mut file = FileInfo {
            hash: ContentHash([0; 32]),
            name: "a.mp3".to_owned(),
            directory: String::new(),
            size: 5_000_000,
            tags: Tags::default(),
        };
        assert!(describe_file(&file).ends_with("0    5.00 MB  a.mp3"));
        file.tags = Tags { artist: "Иванов".to_owned(), duration_s: 3725, ..Tags::default() };
        assert!(describe_file(&file).ends_with("a.mp3  [Иванов, 1:02:05]"));
    }
}
