//! Dates, in the notations that file names and queries have. A day always precedes its month,
//! unless the year comes first or the numbers allow only the other order.

use std::ops::RangeInclusive;

use super::tokens::{Token, TokenKind};
use super::vocabulary::{find_belarusian_month, find_month};
use super::word::Word;

/// The numbers that may be years.
pub const YEARS: RangeInclusive<u32> = 1900..=2099;

/// A year of two digits is in the 1900s from this one on.
const FIRST_SHORT_YEAR: u32 = 40;

/// From this one on, two digits cannot be minutes or seconds.
const FIRST_UNAMBIGUOUS_SHORT_YEAR: u32 = 60;

/// A month, with its year, its day or both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Date {
    pub(super) year: Option<u32>,
    pub(super) month: u32,
    pub(super) day: Option<u32>,
}

/// A date at the start of a list of tokens.
#[derive(Clone, Copy)]
pub(super) struct DateMatch {
    pub(super) date: Date,
    pub(super) token_count: usize,
    /// Whether the notation has no other reading, such as a year and a track number.
    pub(super) is_certain: bool,
}

impl Date {
    pub(super) fn new(year: Option<u32>, month: u32, day: Option<u32>) -> Option<Self> {
        let is_valid = year.is_none_or(|year| YEARS.contains(&year))
            && (1..=12).contains(&month)
            && day.is_none_or(|day| (1..=31).contains(&day));
        is_valid.then_some(Self { year, month, day })
    }

    pub(super) fn derive_key(self) -> String {
        format!("{}-{}-{}", self.year.unwrap_or(0), self.month, self.day.unwrap_or(0))
    }

    /// Returns this date, and the less precise ones that include it.
    pub(super) fn list_generalizations(self) -> Vec<Self> {
        match self.year.and(self.day) {
            Some(_) => vec![self, Self { day: None, ..self }, Self { year: None, ..self }],
            None => vec![self],
        }
    }
}

/// Recognizes a date at the start of `tokens`.
pub(super) fn match_date(tokens: &[Token<'_>]) -> Option<DateMatch> {
    tokens.iter().take(2).find(|token| token.kind == TokenKind::Number)?;
    match_full_date(tokens).or_else(|| {
        // In `01.09.01.1987`, the first number is a track's.
        let is_before_date = tokens.get(1..).and_then(match_full_date).is_some();
        if is_before_date { None } else { match_partial_date(tokens) }
    })
}

/// Recognizes a day, a month and a year of four digits.
fn match_full_date(tokens: &[Token<'_>]) -> Option<DateMatch> {
    if let Some(date) = tokens.first().and_then(parse_compact_date) {
        return Some(DateMatch { date, token_count: 1, is_certain: true });
    }
    let [first, second, third] = get_joined(tokens)?;
    let create = |year, month: Option<u32>, day| {
        Date::new(Some(parse_year(year)?), month?, Some(parse_short_number(day)?))
    };
    let named_date = create(third, parse_month_name(second), first)
        .or_else(|| create(third, parse_month_name(first), second))
        .or_else(|| create(first, parse_month_name(second), third));
    if let Some(date) = named_date {
        return Some(DateMatch { date, token_count: 3, is_certain: false });
    }
    let date = create(first, parse_short_number(second), third)
        .or_else(|| create(third, parse_short_number(second), first))
        .or_else(|| create(third, parse_short_number(first), second))?;
    let is_certain = !is_space(second.separator);
    (second.separator == third.separator).then_some(DateMatch { date, token_count: 3, is_certain })
}

fn match_partial_date(tokens: &[Token<'_>]) -> Option<DateMatch> {
    let create_match = |date, token_count| DateMatch { date, token_count, is_certain: false };
    if let Some(date) = tokens.first().and_then(parse_compact_date_with_short_year) {
        return Some(create_match(date, 1));
    }
    if let Some(date) = get_joined(tokens).and_then(parse_date_with_short_year) {
        return Some(create_match(date, 3));
    }
    let [first, second] = get_joined(tokens)?;
    let in_year = |year, month: Option<u32>| Date::new(Some(parse_year(year)?), month?, None);
    let on_day = |day: Option<u32>, month: Option<u32>| Date::new(None, month?, Some(day?));
    let [first_month, second_month] = [first, second].map(parse_month_name);
    let [first_pair, second_pair] = [first, second].map(|token| token.parse_number(2..=2));
    let has_full_stop = second.separator == ".";
    let date = on_day(parse_short_number(first), second_month)
        .or_else(|| on_day(parse_short_number(second), first_month))
        .or_else(|| in_year(second, first_month.or(first_pair.filter(|_| has_full_stop))))
        .or_else(|| in_year(first, second_month.or(second_pair)))
        .or_else(|| on_day(first_pair, second_pair).filter(|_| has_full_stop))?;
    Some(create_match(date, 2))
}

/// Parses `19870109` or `09011987`, alone or followed by a time.
fn parse_compact_date(token: &Token<'_>) -> Option<Date> {
    if token.kind != TokenKind::Number || ![8, 12, 14].contains(&token.text.len()) {
        return None;
    }
    let digits: u32 = token.text[..8].parse().ok()?;
    Date::new(Some(digits / 10_000), digits / 100 % 100, Some(digits % 100)).or_else(|| {
        Date::new(Some(digits % 10_000), digits / 10_000 % 100, Some(digits / 1_000_000))
    })
}

/// Parses `870109` or `090187`, unless the digits may be a time.
fn parse_compact_date_with_short_year(token: &Token<'_>) -> Option<Date> {
    let digits = token.parse_number(6..=6)?;
    let (first, month, last) = (digits / 10_000, digits / 100 % 100, digits % 100);
    let (year, day) = if first >= FIRST_SHORT_YEAR {
        (first, last)
    } else {
        (last >= FIRST_UNAMBIGUOUS_SHORT_YEAR).then_some((last, first))?
    };
    Date::new(Some(1900 + year), month, Some(day))
}

/// Parses `09.01.87`, `09-01-87` or `87-01-09`.
fn parse_date_with_short_year([first, second, third]: &[Token<'_>; 3]) -> Option<Date> {
    let create = |year: &Token<'_>, day| {
        let year = year.parse_number(2..=2)?;
        let year = year + if year < FIRST_SHORT_YEAR { 2000 } else { 1900 };
        Date::new(Some(year), parse_short_number(second)?, Some(parse_short_number(day)?))
    };
    // Other separators are also those of a time: `12-10-45` and `12_10_45`.
    match (second.separator, third.separator) {
        (".", ".") | ("/", "/") => create(third, first).or_else(|| create(first, third)),
        ("-", "-") | ("_", "_") if third.parse_number(2..=2)? >= FIRST_UNAMBIGUOUS_SHORT_YEAR => {
            create(third, first)
        }
        ("-", "-") | ("_", "_") if first.parse_number(2..=2)? >= FIRST_SHORT_YEAR => {
            create(first, third)
        }
        _ => None,
    }
}

/// Returns the first `N` tokens, unless something like ` - ` divides them.
fn get_joined<'a, 'b, const N: usize>(tokens: &'a [Token<'b>]) -> Option<&'a [Token<'b>; N]> {
    let is_joined = |token: &Token<'_>| token.separator.trim_end().chars().count() <= 1;
    tokens.first_chunk().filter(|chunk: &&[Token<'_>; N]| chunk[1..].iter().all(is_joined))
}

pub(super) fn is_space(separator: &str) -> bool {
    separator.ends_with(char::is_whitespace)
}

pub(super) fn parse_year(token: &Token<'_>) -> Option<u32> {
    token.parse_number(4..=4)
}

pub(super) fn parse_short_number(token: &Token<'_>) -> Option<u32> {
    token.parse_number(1..=2)
}

pub(super) fn parse_month_name(token: &Token<'_>) -> Option<u32> {
    let word = (token.kind == TokenKind::Word).then(|| Word::new(token.text, false))?;
    find_month(&word).or_else(|| find_belarusian_month(&word).filter(|_| !token.is_in_query))
}
