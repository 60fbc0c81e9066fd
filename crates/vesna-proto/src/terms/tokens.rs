//! Unicode normalization, and the division of text into words and numbers.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};

use super::spelling::is_basic_cyrillic;

/// They stand for a soft sign in romanized text, and inside Ukrainian and Belarusian words.
pub(super) const APOSTROPHES: [char; 8] = ['\'', '`', '‘', '’', 'ʹ', 'ʺ', 'ʻ', 'ʼ'];

/// Format names stay whole, or the query `3` would match every MP3 file.
const FORMAT_NAMES: &[&str] = &["3gp", "ac3", "m4a", "m4b", "m4v", "mp2", "mp3", "mp4"];

/// The combining class of the kana voicing marks, which make different letters.
const KANA_VOICING_CLASS: u8 = 8;

/// A run of letters or digits, in normalized text.
#[derive(Clone, Copy)]
pub(super) struct Token<'a> {
    pub(super) kind: TokenKind,
    pub(super) text: &'a str,
    /// The characters between the previous token and this one.
    pub(super) separator: &'a str,
    /// Whether a full stop follows, as it does an initial.
    pub(super) has_full_stop: bool,
    /// Whether the text is a query's.
    pub(super) is_in_query: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TokenKind {
    /// A word of a script that separates its words.
    Word,
    /// ASCII digits.
    Number,
    /// ASCII letters and digits that alternate more than once, such as `a3f9c2`.
    Identifier,
    /// Text in a script that does not separate its words, such as Chinese, Japanese or Thai.
    Unspaced,
}

impl Token<'_> {
    pub(super) fn is_letter(&self) -> bool {
        let mut characters = self.text.chars();
        characters.next().is_some_and(|first| first.is_lowercase() || first.is_uppercase())
            && characters.next().is_none()
    }

    /// Returns the value of a number whose count of digits is in `lengths`.
    pub(super) fn parse_number(&self, lengths: std::ops::RangeInclusive<usize>) -> Option<u32> {
        self.text.parse().ok().filter(|_| lengths.contains(&self.text.len()))
    }
}

/// Removes diacritics, invisible characters and differences of normalization form, and makes digits
/// ASCII. Keeps letter case, and `й`.
pub(super) fn normalize_text(text: &str) -> String {
    if text.chars().all(|character| character.is_ascii() || is_basic_cyrillic(character)) {
        return text.to_owned();
    }
    let mut previous = ' ';
    let is_significant = move |&character: &char| {
        let is_short_i = character == '\u{306}' && matches!(previous, 'и' | 'И');
        previous = character;
        (is_short_i || matches!(canonical_combining_class(character), 0 | KANA_VOICING_CLASS))
            // Soft hyphen, tatweel, joiner, word joiner, variation selectors, byte order mark.
            && !matches!(character, '\u{ad}' | '\u{640}' | '\u{200d}' | '\u{2060}'
                | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
    };
    let convert_digit = |character: char| match any_ascii::any_ascii_char(character).as_bytes() {
        &[digit @ b'0'..=b'9'] if character.is_numeric() => digit.into(),
        _ => character,
    };
    // The numero sign would decompose into letters.
    let characters = text.chars().map(|character| if character == '№' { ' ' } else { character });
    characters.nfkd().filter(is_significant).nfc().map(convert_digit).collect()
}

/// Splits normalized `text` at separators, around numbers, and around unspaced scripts.
///
/// An identifier is split too, unless `keep_identifiers` is set.
pub(super) fn split_tokens(text: &str, keep_identifiers: bool) -> Vec<Token<'_>> {
    let is_in_word = |character: char| {
        is_basic_cyrillic(character)
            || character.is_alphanumeric()
            || is_combining_mark(character)
            || APOSTROPHES.contains(&character)
    };
    let runs = split_between(text, |left, right| {
        is_in_word(left) != is_in_word(right) || is_unspaced(left) != is_unspaced(right)
    });
    let mut tokens = Vec::new();
    let (mut previous_end, mut offset) = (0, 0);
    for run in runs {
        let is_identifier = run.is_ascii() && split_between(run, is_number_boundary).count() > 2;
        let is_whole = is_format_name(run) || (is_identifier && keep_identifiers);
        for piece in split_between(run, |left, right| !is_whole && is_number_boundary(left, right))
        {
            offset += piece.len();
            let rest = piece.trim_start_matches(APOSTROPHES);
            let (start, piece) = (offset - rest.len(), rest.trim_end_matches(APOSTROPHES));
            let kind = match piece.chars().next().filter(|&first| is_in_word(first)) {
                None => continue,
                Some(first) if is_unspaced(first) => TokenKind::Unspaced,
                Some(_) if is_whole && is_identifier => TokenKind::Identifier,
                Some(first) if first.is_ascii_digit() && !is_whole => TokenKind::Number,
                Some(_) => TokenKind::Word,
            };
            let separator = &text[previous_end..start];
            previous_end = start + piece.len();
            let has_full_stop = text[previous_end..].starts_with('.');
            tokens.push(Token { kind, text: piece, separator, has_full_stop, is_in_query: false });
        }
    }
    tokens
}

/// Returns the text of `tokens` without their separators.
pub(super) fn join_tokens(tokens: &[Token<'_>]) -> String {
    tokens.iter().map(|token| token.text).collect()
}

/// Splits `word` at apostrophes and before capital letters, as in `l'amour` and `RadioSvoboda`.
pub(super) fn split_compound(word: &str) -> impl Iterator<Item = &str> {
    let is_case_boundary = |left: char, right: char| left.is_lowercase() && right.is_uppercase();
    word.split(APOSTROPHES).flat_map(move |piece| split_between(piece, is_case_boundary))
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
    left.is_ascii_digit() != right.is_ascii_digit()
}

fn is_format_name(word: &str) -> bool {
    FORMAT_NAMES.iter().any(|name| name.eq_ignore_ascii_case(word))
}

/// Korean has spaces, but attaches particles to its words, so it is included.
fn is_unspaced(character: char) -> bool {
    !is_basic_cyrillic(character)
        && !character.is_numeric()
        && matches!(character,
            '\u{e00}'..='\u{eff}' // Thai, Lao
            | '\u{1000}'..='\u{109f}' // Myanmar
            | '\u{1780}'..='\u{17ff}' // Khmer
            | '\u{3005}'..='\u{30ff}' // Kana
            | '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}' // Han
            | '\u{ac00}'..='\u{d7a3}' // Hangul
        )
}
