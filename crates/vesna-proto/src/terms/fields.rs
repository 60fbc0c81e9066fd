//! A file's text fields, and how they are cut to fit into a hit.

use std::borrow::Cow;

use crate::FileInfo;

const CUT_MARK: &str = "…";

/// The longest extension that a cut keeps, with its full stop. A download needs it to be played.
const MAX_EXTENSION_LEN: usize = 20;

/// A hit cuts nothing unless all fields, or one, have about this many bytes.
const MIN_CUT_TOTAL_LEN: usize = 400;
const MIN_CUT_FIELD_LEN: usize = 250;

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

/// Returns whether a field of `file` may have been cut. A short one may end in `…` by itself.
pub(crate) fn is_cut(file: &FileInfo) -> bool {
    let fields = list_fields(file);
    let is_full = fields.iter().map(|field| field.len()).sum::<usize>() >= MIN_CUT_TOTAL_LEN;
    fields.iter().any(|field| {
        split_extension(field).0.ends_with(CUT_MARK)
            && (is_full || field.len() >= MIN_CUT_FIELD_LEN)
    })
}

/// Removes the word before the mark of a cut `field`: `часть 1…` may have been `часть 12`.
pub(super) fn remove_cut_word(field: &str) -> Cow<'_, str> {
    let (stem, extension) = split_extension(field);
    match stem.strip_suffix(CUT_MARK) {
        Some(start) => [start.trim_end_matches(char::is_alphanumeric), extension].concat().into(),
        None => field.into(),
    }
}

fn split_extension(text: &str) -> (&str, &str) {
    let is_extension = |&offset: &usize| {
        text.len() - offset <= MAX_EXTENSION_LEN
            && text[offset + 1..].bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    text.split_at(text.rfind('.').filter(is_extension).unwrap_or(text.len()))
}
