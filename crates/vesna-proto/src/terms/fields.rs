//! A file's text fields, and how they are cut to fit into a catalog or a collection.

use std::borrow::Cow;

use crate::FileInfo;

const CUT_MARK: &str = "…";

/// The longest extension that a cut keeps, with its full stop. A download needs it to be played.
const MAX_EXTENSION_LEN: usize = 20;

/// No field is cut to much less than this many bytes.
const MIN_CUT_FIELD_LEN: usize = 250;

/// The most bytes of the words that a cut name keeps before its last number, with that number.
const MAX_TAIL_LEN: usize = 64;

pub(crate) fn list_fields(FileInfo { name, directory, tags, .. }: &FileInfo) -> [&str; 6] {
    [name, directory, &tags.title, &tags.artist, &tags.album, &tags.date].map(String::as_str)
}

/// Shortens `text` to `max_len` bytes, which must exceed the mark and an extension.
pub fn cut_text(text: &str, max_len: usize) -> Cow<'_, str> {
    if text.len() <= max_len {
        return text.into();
    }
    let extension = split_extension(text).1;
    let kept_len = text.floor_char_boundary(max_len - CUT_MARK.len() - extension.len());
    [&text[..kept_len], CUT_MARK, extension].concat().into()
}

/// Like [`cut_text`], but keeps the last number of `name`, in which alone episodes may differ.
pub fn cut_name(name: &str, max_len: usize) -> Cow<'_, str> {
    let (stem, extension) = split_extension(name);
    let max_stem_len = max_len - CUT_MARK.len() - extension.len();
    let last_digit = stem.rfind(|character: char| character.is_ascii_digit());
    let Some(last_digit) =
        last_digit.filter(|&index| name.len() > max_len && index >= max_stem_len)
    else {
        return cut_text(name, max_len);
    };
    let tail = &stem[stem.ceil_char_boundary(last_digit + 1 - MAX_TAIL_LEN)..=last_digit];
    let whole_words = tail.trim_start_matches(char::is_alphanumeric);
    let tail = if whole_words.is_empty() { tail } else { whole_words };
    let head = &stem[..stem.floor_char_boundary(max_stem_len - tail.len())];
    [head, CUT_MARK, tail, extension].concat().into()
}

/// Returns whether a field of `file` may have been cut. A short one may have `…` by itself.
pub(crate) fn is_cut(file: &FileInfo) -> bool {
    list_fields(file).into_iter().any(|field| split_at_cut(field).is_some())
}

/// Removes the word before the mark of a cut `field`: `часть 1…` may have been `часть 12`.
pub(super) fn remove_cut_word(field: &str) -> Cow<'_, str> {
    match split_at_cut(field) {
        Some((head, tail)) => [head.trim_end_matches(char::is_alphanumeric), tail].concat().into(),
        None => field.into(),
    }
}

fn split_at_cut(field: &str) -> Option<(&str, &str)> {
    let is_near_end = |&(_, tail): &(&str, &str)| tail.len() <= MAX_TAIL_LEN + MAX_EXTENSION_LEN;
    field.rsplit_once(CUT_MARK).filter(is_near_end).filter(|_| field.len() >= MIN_CUT_FIELD_LEN)
}

fn split_extension(text: &str) -> (&str, &str) {
    let is_extension = |&offset: &usize| {
        text.len() - offset <= MAX_EXTENSION_LEN
            && text[offset + 1..].bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    text.split_at(text.rfind('.').filter(is_extension).unwrap_or(text.len()))
}
