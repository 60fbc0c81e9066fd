//! File names for downloads.
//!
//! A name from the network is arbitrary text. The result is one visible path component that is
//! valid on Linux, macOS and Windows, because a download directory may be on any of their disks.

use std::io::ErrorKind;
use std::path::Path;

use infer::MatcherType;
use unicode_normalization::UnicodeNormalization;
use vesna_proto::ContentHash;

use crate::directory::LOCK_FILE;

/// The longest name on common file systems, in bytes.
const MAX_NAME_LEN: usize = 255;

/// Below this many bytes, a number and an extension would leave nothing of a name.
const MIN_NAME_LEN: usize = 32;

/// The longest ending, with its dot, that counts as an extension and survives shortening.
const MAX_EXTENSION_LEN: usize = 16;

/// The most directories above a file, and the most bytes in their path. The rest is left out.
const MAX_DIRECTORY_COUNT: usize = 16;
const MAX_DIRECTORY_LEN: usize = 700;

const FALLBACK_NAME: &str = "download";

/// Replaces the text that is cut from the middle of a name.
const ELLIPSIS: &str = "…";

/// The longest name that a file system takes, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct NameLimit(usize);

impl NameLimit {
    const COMMON: Self = Self(MAX_NAME_LEN);

    /// Returns the limit at `directory`, which need not exist. A file system that encrypts names has
    /// a lower one than [`Self::COMMON`], and reports it, refuses to look up a longer name, or both.
    pub(crate) fn probe(directory: &Path) -> Self {
        let Some(directory) = directory.ancestors().find(|path| path.is_dir()) else {
            return Self::COMMON;
        };
        let is_accepted = |&len: &usize| {
            let result = directory.join("x".repeat(len)).symlink_metadata();
            !result.is_err_and(|error| error.kind() == ErrorKind::InvalidFilename)
        };
        let reported_len = crate::platform::get_max_name_len(directory).unwrap_or(MAX_NAME_LEN);
        let mut lens = (MIN_NAME_LEN..=reported_len.min(MAX_NAME_LEN)).rev();
        Self(lens.find(is_accepted).unwrap_or(MIN_NAME_LEN))
    }
}

/// Returns the safe file name that is closest to `name`.
pub(crate) fn sanitize_name(name: &str) -> String {
    let replace_character = |character: char| match character {
        '/' | '\\' | ':' | '*' | '?' | '"' | '<' | '>' | '|' => Some('_'),
        // Invisible characters, and those that reorder text to disguise an extension.
        '\u{61c}'
        | '\u{200b}'
        | '\u{200e}'
        | '\u{200f}'
        | '\u{202a}'..='\u{202e}'
        | '\u{2066}'..='\u{2069}'
        | '\u{feff}' => None,
        _ if character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') => Some(' '),
        _ => Some(character),
    };
    let name: String = name.chars().filter_map(replace_character).nfc().collect();
    match trim_name(&name) {
        "" => FALLBACK_NAME.to_owned(),
        // A leading hyphen would make the name an option in a shell command.
        // The name of the lock file would make its directory a data directory, which no scan enters.
        name if name.starts_with('-')
            || is_device_name(name)
            || name.eq_ignore_ascii_case(LOCK_FILE) =>
        {
            insert_suffix(&format!("_{name}"), "", NameLimit::COMMON)
        }
        name => insert_suffix(name, "", NameLimit::COMMON),
    }
}

/// Returns the sanitized `name`, then `name (2)`, `name (3)` and so on, each with the extension.
pub(crate) fn iter_candidates(name: &str, limit: NameLimit) -> impl Iterator<Item = String> {
    iter_suffixes().map(move |suffix| insert_suffix(name, &suffix, limit))
}

fn iter_suffixes() -> impl Iterator<Item = String> {
    [String::new()].into_iter().chain((2..u32::MAX).map(|number| format!(" ({number})")))
}

/// Returns a name for the content of `hash`, with an extension if `header` starts a recording.
pub(crate) fn derive_default_name(hash: &ContentHash, header: &[u8]) -> String {
    let stem = derive_default_stem(hash);
    match infer::get(header) {
        Some(format)
            if matches!(format.matcher_type(), MatcherType::Audio | MatcherType::Video) =>
        {
            format!("{stem}.{}", format.extension())
        }
        _ => stem,
    }
}

/// Returns the start of the result of [`derive_default_name`].
pub(crate) fn derive_default_stem(hash: &ContentHash) -> String {
    hex::encode(&hash.0[..8])
}

/// Returns the safe components of the relative path `directory`.
pub(crate) fn sanitize_directory(directory: &str) -> Vec<String> {
    let components = directory.split('/').filter(|component| !trim_name(component).is_empty());
    let mut len = 0;
    let is_within_limit = |component: &String| {
        len += component.len() + 1;
        len <= MAX_DIRECTORY_LEN
    };
    components.take(MAX_DIRECTORY_COUNT).map(sanitize_name).take_while(is_within_limit).collect()
}

/// Returns the preferred relative path of the file `name` in `directory`, joined by `/`.
pub fn sanitize_path(directory: &str, name: &str) -> String {
    [sanitize_directory(directory), vec![sanitize_name(name)]].concat().join("/")
}

/// Like [`iter_candidates`], but a directory's name has no extension.
pub(crate) fn iter_directory_candidates(
    name: String,
    limit: NameLimit,
) -> impl Iterator<Item = String> {
    iter_suffixes().map(move |suffix| {
        let stem = &name[..name.floor_char_boundary(limit.0 - suffix.len())];
        format!("{}{suffix}", trim_name(stem))
    })
}

/// Inserts `suffix` before the extension, and shortens the stem until the name fits.
fn insert_suffix(name: &str, suffix: &str, limit: NameLimit) -> String {
    let dot = name.rfind('.').filter(|dot| name.len() - dot <= MAX_EXTENSION_LEN);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    let stem = shorten_stem(stem, limit.0 - suffix.len() - extension.len());
    trim_name(&format!("{stem}{suffix}{extension}")).to_owned()
}

/// Returns at most `max_len` bytes of `stem`. If its last digit is beyond those, the last quarter
/// of the result is the text up to that digit, since episodes may differ only in a number.
fn shorten_stem(stem: &str, max_len: usize) -> String {
    let last_digit = stem.rfind(|character: char| character.is_ascii_digit());
    let Some(last_digit) = last_digit.filter(|&index| index >= max_len) else {
        return stem[..stem.floor_char_boundary(max_len)].to_owned();
    };
    let tail = &stem[stem.ceil_char_boundary(last_digit + 1 - max_len / 4)..last_digit + 1];
    let head = &stem[..stem.floor_char_boundary(max_len - tail.len() - ELLIPSIS.len())];
    format!("{head}{ELLIPSIS}{tail}")
}

/// A leading dot hides a file, and Windows drops trailing dots and spaces.
fn trim_name(name: &str) -> &str {
    name.trim_matches(|character: char| character == '.' || character.is_whitespace())
}

/// Returns whether Windows reserves `name`, with any extension, for a device.
fn is_device_name(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default().trim_end().to_ascii_uppercase();
    let port_number = stem.strip_prefix("COM").or_else(|| stem.strip_prefix("LPT"));
    ["AUX", "CON", "CONIN$", "CONOUT$", "NUL", "PRN"].contains(&stem.as_str())
        || port_number.and_then(|number| number.parse().ok()).is_some_and(char::is_numeric)
}

#[cfg(test)]
mod tests {
    use std::path::Component;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn names_keep_what_is_safe() {
        for (name, expected) in [
            ("Интервью (1968).mp3", "Интервью (1968).mp3"),
            ("../../etc/passwd", "_.._etc_passwd"),
            ("C:\\Windows\\a.ogg", "C__Windows_a.ogg"),
            (" .bashrc. ", "bashrc"),
            ("..", "download"),
            ("nul.mp3", "_nul.mp3"),
            ("COM¹", "_COM¹"),
            ("comedy.mp3", "comedy.mp3"),
            ("-rf", "_-rf"),
            ("Vesna.lock.", "_Vesna.lock"),
            ("a\u{202e}3pm.exe", "a3pm.exe"),
            ("line\nbreak\0.mp3", "line break .mp3"),
            ("и\u{306}.mp3", "й.mp3"),
        ] {
            assert_eq!(sanitize_name(name), expected);
        }
    }

    #[test]
    fn long_name_keeps_its_extension_and_number() {
        let name = sanitize_name(&format!("{}.flac", "я".repeat(300)));
        assert_eq!(name, format!("{}.flac", "я".repeat(125)));
        for (limit, stem_len) in [(NameLimit::COMMON, 123), (NameLimit(143), 67)] {
            let expected = format!("{} (2).flac", "я".repeat(stem_len));
            assert_eq!(iter_candidates(&name, limit).nth(1), Some(expected));
        }
    }

    #[test]
    fn long_name_keeps_its_episode_number() {
        let name = sanitize_name(&format!("{} 3 из 12, запись.mp3", "я".repeat(300)));
        assert_eq!(name, format!("{}…{} 3 из 12.mp3", "я".repeat(93), "я".repeat(26)));
        assert_eq!(sanitize_name(&name), name);
        for limit in [NameLimit::COMMON, NameLimit(143), NameLimit(64)] {
            let candidate = iter_candidates(&name, limit).nth(1).unwrap();
            assert!(candidate.ends_with("3 из 12 (2).mp3"), "{candidate}");
            assert!(candidate.len() <= limit.0, "{candidate}");
        }
    }

    #[test]
    fn directory_stays_below_its_parent() {
        for (directory, expected) in [
            ("Автор - Книга/Том 1", &["Автор - Книга", "Том 1"][..]),
            ("/../.ssh//./x. ", &["ssh", "x"]),
            ("C:\\..\\x/aux/LPT1.old", &["C__.._x", "_aux", "_LPT1.old"]),
            ("", &[]),
        ] {
            assert_eq!(sanitize_directory(directory), expected);
        }
        assert_eq!(sanitize_directory(&"a/".repeat(1000)).len(), MAX_DIRECTORY_COUNT);
        assert_eq!(sanitize_directory(&format!("{}/", "я".repeat(200)).repeat(9)).len(), 2);
    }

    proptest! {
        #[test]
        fn candidate_fits_every_limit(
            name in "[я1.a€]{0,300}",
            max_len in MIN_NAME_LEN..=MAX_NAME_LEN,
            number in 2..u32::MAX,
        ) {
            let candidate = insert_suffix(&name, &format!(" ({number})"), NameLimit(max_len));
            prop_assert!(candidate.len() <= max_len);
        }

        #[test]
        fn result_is_one_visible_component(name in "([./\\\\ \\x00\u{200b}я-]|(?s:.)){0,300}") {
            for candidate in iter_candidates(&sanitize_name(&name), NameLimit::COMMON).take(3) {
                let components: Vec<_> = Path::new(&candidate).components().collect();
                prop_assert_eq!(components, [Component::Normal(candidate.as_ref())]);
                prop_assert!(candidate.len() <= MAX_NAME_LEN);
                prop_assert!(!candidate.starts_with(['.', '-']) && !candidate.ends_with(['.', ' ']));
                prop_assert!(!candidate.contains(char::is_control) && !is_device_name(&candidate));
            }
        }
    }
}
