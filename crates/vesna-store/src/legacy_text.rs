//! Detects the encoding of tags and file names that are not Unicode.

use std::ffi::OsStr;
use std::path::Path;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, IBM866, KOI8_R, WINDOWS_1251};

/// The numbers of non-ASCII bytes for which letter case is better evidence than the detector has.
const SHORT_TEXT_LENS: std::ops::RangeInclusive<usize> = 2..=8;

pub(crate) const RUSSIAN_ENCODINGS: [&Encoding; 3] = [WINDOWS_1251, KOI8_R, IBM866];

/// Returns the components of `path` as text, even if it is not valid Unicode.
pub(crate) fn decode_names(path: &Path) -> impl DoubleEndedIterator<Item = String> {
    let encoding = (path.to_str().is_none() && cfg!(unix)).then(|| {
        let legacy_names = path.iter().filter(|name| name.to_str().is_none());
        detect_encoding(&Vec::from_iter(legacy_names.map(OsStr::as_encoded_bytes)).join(&b' '))
    });
    let decode = move |name: &OsStr| {
        match (name.to_str(), encoding) {
            (None, Some(encoding)) => {
                encoding.decode_without_bom_handling(name.as_encoded_bytes()).0
            }
            _ => name.to_string_lossy(),
        }
        .into_owned()
    };
    path.iter().map(decode)
}

/// The detector takes a country as a hint. `journal/tags.md` has its accuracy with and without one.
pub(crate) fn detect_encoding(text: &[u8]) -> &'static Encoding {
    let non_ascii_count = text.iter().filter(|byte| !byte.is_ascii()).count();
    let latin_count = text.iter().filter(|byte| byte.is_ascii_alphabetic()).count();
    if SHORT_TEXT_LENS.contains(&non_ascii_count) && str::from_utf8(text).is_err() {
        let is_plausible = |encoding: &&'static Encoding| {
            is_capitalized_russian(&encoding.decode_without_bom_handling(text).0)
        };
        if let Some(encoding) = RUSSIAN_ENCODINGS.into_iter().find(is_plausible) {
            return encoding;
        }
    }
    let country = (non_ascii_count > latin_count).then_some(b"ru".as_slice());
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(text, false);
    detector.feed(b" ", true);
    detector.guess(country, Utf8Detection::Allow)
}

/// Returns whether the non-ASCII words of `text` are Russian, start with a capital letter, and have
/// none inside a word. Single letters alone, such as the French `À`, do not count.
fn is_capitalized_russian(text: &str) -> bool {
    let is_lower = |letter: char| matches!(letter, 'а'..='я' | 'ё');
    let is_upper = |letter: char| matches!(letter, 'А'..='Я' | 'Ё');
    let text = text.replace(['«', '»'], " ");
    let words = list_non_ascii_words(&text);
    words.first().is_some_and(|word| word.starts_with(is_upper))
        && words.iter().any(|word| word.chars().count() > 1)
        && words
            .iter()
            .all(|word| word.strip_prefix(is_upper).unwrap_or(word).chars().all(is_lower))
}

/// Returns whether the non-ASCII words of `text` are Russian, and one has a vowel and another letter.
pub(crate) fn has_russian_syllable(text: &str) -> bool {
    let text = text.to_lowercase();
    let words = list_non_ascii_words(&text);
    let is_vowel = |letter| "аеёиоуыэюя".contains(letter);
    words.iter().all(|word| word.chars().all(|letter| matches!(letter, 'а'..='я' | 'ё')))
        && words.iter().any(|word| word.chars().count() > 1 && word.chars().any(is_vowel))
}

fn list_non_ascii_words(text: &str) -> Vec<&str> {
    let is_separator = |character: char| character.is_ascii() && !character.is_alphabetic();
    text.split(is_separator).filter(|word| !word.is_ascii()).collect()
}
