//! Groups tokens into values: dates, parts with their numbers, and runs of initials.
//!
//! Queries and files are grouped alike, so a file's name is always a query that finds the file.

use super::date::{DateMatch, YEARS, match_date};
use super::tokens::{Token, TokenKind};
use super::vocabulary::{Label, find_label, find_number, is_number_word, is_ordinal_suffix};
use super::word::Word;

/// More letters with full stops between them are an abbreviation.
pub(super) const MAX_INITIAL_COUNT: usize = 2;

pub(super) struct Item<'a> {
    pub(super) kind: ItemKind,
    /// Never empty.
    pub(super) tokens: &'a [Token<'a>],
}

#[derive(Clone, Copy)]
pub(super) enum ItemKind {
    Date(DateMatch),
    Part(Part),
    /// One letter, or several with full stops between them: `Д.Д.Т.` or `А. Д.`
    Letters,
    /// One token that is none of the above.
    Token,
}

/// A numbered part, such as `часть 2`, `ч. II` or `2-я часть`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Part {
    pub(super) label: Label,
    pub(super) number: u32,
}

/// Removes the suffixes of `9-го` and `9th` and the word in `номер 9`, which would divide a value.
pub(super) fn remove_number_markers(tokens: &mut Vec<Token<'_>>) {
    tokens.dedup_by(|token, previous| {
        let is_marked = token.kind == TokenKind::Number
            && token.parse_number(1..=3).is_some()
            && matches!(token.separator.trim_end(), "" | "." | "_")
            && is_number_word(&Word::new(previous.text, false));
        if is_marked {
            *previous = Token { separator: previous.separator, ..*token };
        }
        is_marked
    });
    tokens.dedup_by(|token, previous| {
        previous.kind == TokenKind::Number
            && matches!(token.separator, "" | "-")
            && is_ordinal_suffix(&Word::new(token.text, false))
    });
}

pub(super) fn group_tokens<'a>(mut tokens: &'a [Token<'a>]) -> Vec<Item<'a>> {
    let mut items = Vec::new();
    while let Some(first) = tokens.first() {
        let (kind, token_count) = if let Some(date) = match_date(tokens) {
            (ItemKind::Date(date), date.token_count)
        } else if let Some(part) = match_part(tokens) {
            (ItemKind::Part(part), 2)
        } else if first.is_letter() {
            let is_continued = |[left, right]: &&[Token<'_>; 2]| {
                left.has_full_stop && right.is_letter() && right.separator.trim_end() == "."
            };
            (ItemKind::Letters, 1 + tokens.array_windows().take_while(is_continued).count())
        } else {
            (ItemKind::Token, 1)
        };
        let (item_tokens, rest) = tokens.split_at(token_count);
        items.push(Item { kind, tokens: item_tokens });
        tokens = rest;
    }
    items
}

fn match_part(tokens: &[Token<'_>]) -> Option<Part> {
    if let Some(label) = parse_label(tokens) {
        return Some(Part { label, number: parse_part_number(&tokens[1..])? });
    }
    // Numbers precede their labels in `2 сезон 5 серия`, but not in `01 глава 2`.
    let mut rest = tokens;
    while parse_part_number(rest).is_some() {
        parse_label(&rest[1..]).filter(|_| !rest[1].is_letter())?;
        rest = &rest[2..];
    }
    Some(Part { number: parse_part_number(tokens)?, label: parse_label(&tokens[1..])? })
}

fn parse_label(tokens: &[Token<'_>]) -> Option<Label> {
    let token = tokens.first().filter(|token| token.kind == TokenKind::Word)?;
    find_label(&Word::new(token.text, false))
}

fn parse_part_number(tokens: &[Token<'_>]) -> Option<u32> {
    let token = tokens.first()?;
    match token.kind {
        TokenKind::Word => find_number(&Word::new(token.text, false)),
        TokenKind::Number if match_date(tokens).is_none() => {
            token.text.parse().ok().filter(|number| !YEARS.contains(number))
        }
        _ => None,
    }
}
