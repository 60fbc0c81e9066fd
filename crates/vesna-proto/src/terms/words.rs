//! Unicode normalization, and the division of text into words.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};

/// They stand for a soft sign in romanized text, and inside Ukrainian and Belarusian words.
pub(super) const APOSTROPHES: [char; 8] = ['\'', '`', '‘', '’', 'ʹ', 'ʺ', 'ʻ', 'ʼ'];

/// Format names stay whole, or the query `3` would match every MP3 file.
const FORMAT_NAMES: &[&str] = &["3gp", "ac3", "m4a", "m4b", "m4v", "mp2", "mp3", "mp4"];

/// The combining class of the kana voicing marks, which make different letters.
const KANA_VOICING_CLASS: u8 = 8;

/// A maximal run of letters and digits.
#[derive(Clone, Copy)]
pub(super) enum Token<'a> {
    /// A word of a script that separates its words.
    Word(&'a str),
    /// Text in a script that does not, such as Chinese, Japanese or Thai.
    Unspaced(&'a str),
}

/// Removes diacritics, invisible characters and differences of normalization form. Keeps case.
pub(super) fn normalize_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_owned();
    }
    let is_significant = |&character: &char| {
        matches!(canonical_combining_class(character), 0 | KANA_VOICING_CLASS)
            // Soft hyphen, tatweel, joiner, word joiner, variation selectors, byte order mark.
            && !matches!(character, '\u{ad}' | '\u{640}' | '\u{200d}' | '\u{2060}'
                | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
    };
    // The numero sign would decompose into letters.
    text.chars().filter(|&character| character != '№').nfkd().filter(is_significant).nfc().collect()
}

/// Splits normalized `text` at separators and where an unspaced script begins or ends.
pub(super) fn split_tokens(text: &str) -> impl Iterator<Item = Token<'_>> {
    let is_separator = |character: char| {
        !(character.is_alphanumeric()
            || is_combining_mark(character)
            || APOSTROPHES.contains(&character))
    };
    text.split(is_separator)
        .flat_map(|run| split_between(run, |left, right| is_unspaced(left) != is_unspaced(right)))
        .map(|run| run.trim_matches(APOSTROPHES))
        .filter(|run| !run.is_empty())
        .map(
            |run| {
                if run.starts_with(is_unspaced) { Token::Unspaced(run) } else { Token::Word(run) }
            },
        )
}

/// Splits a number from the word that it is attached to, as in `1968г` and `part2`.
///
/// A word that alternates between letters and digits more often is an identifier and stays whole.
pub(super) fn split_query_word(word: &str) -> Vec<&str> {
    let parts: Vec<&str> = split_between(word, is_number_boundary).collect();
    if parts.len() > 2 || is_format_name(word) { vec![word] } else { parts }
}

/// Returns what [`split_query_word`] returns, and every smaller part that may be a word.
pub(super) fn split_file_word(word: &str) -> Vec<&str> {
    let mut parts = split_query_word(word);
    if is_format_name(word) {
        return parts;
    }
    let is_case_boundary = |left: char, right: char| left.is_lowercase() && right.is_uppercase();
    for run in split_between(word, is_number_boundary) {
        let pieces =
            run.split(APOSTROPHES).flat_map(|piece| split_between(piece, is_case_boundary));
        parts.extend([run].into_iter().chain(pieces));
    }
    parts.sort_unstable();
    parts.dedup();
    parts
}

/// Returns the fewest pairs of adjacent characters that cover `run`, or its only character.
pub(super) fn cover_with_pairs(run: &str) -> Vec<&str> {
    let offsets: Vec<usize> =
        run.char_indices().map(|(offset, _)| offset).chain([run.len()]).collect();
    let character_count = offsets.len() - 1;
    (0..character_count)
        .step_by(2)
        .map(|start| character_count.min(start + 2))
        .map(|end| &run[offsets[end.saturating_sub(2)]..offsets[end]])
        .collect()
}

fn split_between(
    mut text: &str,
    is_boundary: impl Fn(char, char) -> bool,
) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let end = (text.chars().zip(text.char_indices().skip(1)))
            .find(|&(left, (_, right))| is_boundary(left, right))
            .map_or(text.len(), |(_, (offset, _))| offset);
        let (part, rest) = text.split_at(end);
        text = rest;
        (!part.is_empty()).then_some(part)
    })
}

fn is_number_boundary(left: char, right: char) -> bool {
    left.is_numeric() != right.is_numeric()
}

fn is_format_name(word: &str) -> bool {
    FORMAT_NAMES.iter().any(|name| name.eq_ignore_ascii_case(word))
}

/// Korean has spaces, but attaches particles to its words, so it is included.
fn is_unspaced(character: char) -> bool {
    !character.is_numeric()
        && matches!(character,
            '\u{e00}'..='\u{eff}' // Thai, Lao
            | '\u{1000}'..='\u{109f}' // Myanmar
            | '\u{1780}'..='\u{17ff}' // Khmer
            | '\u{3005}'..='\u{30ff}' // Kana
            | '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}' // Han
            | '\u{ac00}'..='\u{d7a3}' // Hangul
        )
}
