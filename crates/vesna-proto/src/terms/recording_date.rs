//! The one date under which a catalog's index files a recording.

use super::date::{Date, YEARS, parse_year};
use super::items::{ItemKind, group_tokens, remove_number_markers};
use super::tokens::{Token, normalize_text, split_tokens};
use crate::FileInfo;

/// Returns a number whose digits are `YYYYMMDD`, with zeros for what is unknown.
///
/// It is the date in the tag, or else in the name, or else the year in the tag. A year alone in a
/// name may be a title or an episode's number.
pub(crate) fn find_recording_date(file: &FileInfo) -> u32 {
    let [tag, name] = [&file.tags.date, &file.name].map(|text| normalize_text(text));
    let tag_tokens = split_tokens(&tag, false);
    let year = tag_tokens.iter().filter_map(parse_year).find(|year| YEARS.contains(year));
    find_date(tag_tokens)
        .or_else(|| find_date(split_tokens(&name, false)))
        .unwrap_or(year.unwrap_or(0) * 10_000)
}

fn find_date(mut tokens: Vec<Token<'_>>) -> Option<u32> {
    remove_number_markers(&mut tokens);
    group_tokens(&tokens).into_iter().find_map(|item| {
        let ItemKind::Date(found) = item.kind else { return None };
        let Date { year, month, day } = found.date;
        Some(year? * 10_000 + month * 100 + day.unwrap_or(0))
    })
}
