//! A name as the words that a series has in common, and the numbers that order its episodes.

use super::hash_key;
use super::items::{ItemKind, group_tokens, remove_number_markers};
use super::tokens::{TokenKind, normalize_text, split_tokens};
use super::vocabulary::{find_label, is_folded_stop_word};
use super::word::Word;
use crate::Term;

/// The name of a file without its extension, or of a directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Title {
    /// The terms of the words. Labels such as `выпуск` are left out.
    pub words: Vec<Term>,
    /// How many of `words` precede the first number.
    pub leading_word_count: usize,
    /// The numbers and dates, in the order of the text.
    pub numbers: Vec<Ordinal>,
}

/// A value by which episodes are ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ordinal {
    /// A number in digits, or that of a part in any notation.
    Number(u64),
    /// A year, a month and a day. An absent one is 0.
    Date(u32, u32, u32),
}

impl Title {
    /// Parses `text`.
    pub fn parse(text: &str) -> Self {
        let text = normalize_text(text);
        let mut tokens = split_tokens(&text, false);
        remove_number_markers(&mut tokens);
        let mut title = Self::default();
        for item in group_tokens(&tokens) {
            match (item.kind, item.tokens[0].kind) {
                (ItemKind::Date(found), _) => title.numbers.push(Ordinal::Date(
                    found.date.year.unwrap_or(0),
                    found.date.month,
                    found.date.day.unwrap_or(0),
                )),
                (ItemKind::Part(part), _) => {
                    title.numbers.push(Ordinal::Number(part.number.into()))
                }
                (_, TokenKind::Number) => {
                    title.numbers.extend(item.tokens[0].text.parse().map(Ordinal::Number));
                }
                _ => {
                    let words = item.tokens.iter().map(|token| Word::new(token.text, false));
                    let words = words
                        .filter(|word| find_label(word).is_none() && !is_folded_stop_word(word));
                    title.words.extend(words.map(|word| hash_key(&word.derive_key())));
                }
            }
            if title.numbers.is_empty() {
                title.leading_word_count = title.words.len();
            }
        }
        title
    }
}
