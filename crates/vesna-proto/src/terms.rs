//! Search terms: hashes of words with their spelling and inflection removed.
//!
//! A file matches when it has all of a query's terms. A word of a query gives one term. A word of
//! a file gives that same term and a few more, one for each other way in which it may be typed.
//!
//! Terms are on the wire, so a change to this module or to its two Unicode dependencies is a change
//! of the protocol version.

mod spelling;
mod stem;
mod words;

use std::cmp::Reverse;
use std::num::NonZeroU32;

use self::spelling::Romanization;
use self::words::Token;
use crate::{FileInfo, Term};

/// Words that a query drops unless it has no others. They vary with the case that they govern.
const STOP_WORDS: &[&str] = &[
    "в", "во", "для", "з", "за", "и", "из", "к", "на", "о", "об", "от", "по", "с", "со", "у", "s",
];

/// Returns the distinct terms of a query, those of the longest words first.
pub fn extract_terms(text: &str) -> Vec<Term> {
    let text = words::normalize_text(text);
    let mut parts = Vec::new();
    for token in words::split_tokens(&text) {
        match token {
            Token::Word(word) => parts.extend(words::split_query_word(word)),
            Token::Unspaced(run) => parts.extend(words::cover_with_pairs(run)),
        }
    }
    let is_stop_word = |part: &&str| STOP_WORDS.contains(&part.to_lowercase().as_str());
    if !parts.iter().all(is_stop_word) {
        parts.retain(|part| !is_stop_word(part));
    }
    parts.sort_by_key(|part| Reverse(part.chars().count()));
    let mut seen = std::collections::BTreeSet::new();
    let terms = parts.iter().map(|part| hash_key(&derive_key(part, Romanization::Standard)));
    terms.filter(|&term| seen.insert(term)).collect()
}

/// Returns the terms under which `file` is found, from its name and tags, sorted and distinct.
pub fn extract_file_terms(file: &FileInfo) -> Vec<Term> {
    let tags = &file.tags;
    let mut terms = Vec::new();
    for field in [&file.name, &tags.title, &tags.artist, &tags.album, &tags.date] {
        append_field_terms(field, &mut terms);
    }
    terms.sort_unstable();
    terms.dedup();
    terms
}

fn append_field_terms(field: &str, terms: &mut Vec<Term>) {
    let text = words::normalize_text(field);
    let is_ukrainian = text.contains(spelling::UKRAINIAN_LETTERS);
    // Pairs span separators, because a query may be typed without them.
    let mut previous_character = None;
    for token in words::split_tokens(&text) {
        match token {
            Token::Word(word) => {
                previous_character = None;
                for part in words::split_file_word(word) {
                    append_word_terms(part, is_ukrainian, terms);
                }
            }
            Token::Unspaced(run) => {
                for character in run.chars() {
                    terms.push(hash_key(&character.to_string()));
                    if let Some(previous) = previous_character.replace(character) {
                        terms.push(hash_key(&String::from_iter([previous, character])));
                    }
                }
            }
        }
    }
    // Normalization removes the carons that this romanization needs.
    if let Some(expanded) = spelling::expand_carons(field) {
        terms.extend(extract_terms(&expanded));
    }
}

fn append_word_terms(word: &str, is_ukrainian: bool, terms: &mut Vec<Term>) {
    let key = derive_key(word, Romanization::Standard);
    terms.push(hash_key(&key));
    if key.starts_with('0') && key.bytes().all(|byte| byte.is_ascii_digit()) {
        let number = key[..key.len() - 1].trim_start_matches('0').len() + 1;
        terms.push(hash_key(&key[key.len() - number..]));
    }
    if let Some(singular) = stem::strip_genitive_plural(word) {
        terms.push(hash_key(&derive_key(singular, Romanization::Standard)));
    }
    for romanization in Romanization::list_alternatives(word, is_ukrainian) {
        terms.push(hash_key(&derive_key(word, romanization)));
    }
}

/// Returns the text that all spellings and inflections of `word` have in common.
fn derive_key(word: &str, romanization: Romanization) -> String {
    let romanized = spelling::romanize(word, romanization);
    let is_roman_numeral = word.chars().all(|character| "ivxIVX".contains(character));
    if is_roman_numeral || !romanized.bytes().all(|byte| byte.is_ascii_lowercase()) {
        return romanized;
    }
    stem::reduce_to_stem(spelling::fold_spelling(&romanized))
}

fn hash_key(key: &str) -> Term {
    let digest =
        blake3::keyed_hash(b"vesna 1 search term\0\0\0\0\0\0\0\0\0\0\0\0\0", key.as_bytes());
    let value = u32::from_le_bytes(std::array::from_fn(|index| digest.as_bytes()[index]));
    Term(NonZeroU32::new(value).unwrap_or(NonZeroU32::MIN))
}

#[cfg(test)]
mod tests;
