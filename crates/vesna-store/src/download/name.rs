//! File names for downloads.
//!
//! A name from the network is arbitrary text. The result is one visible path component that is
//! valid on Linux, macOS and Windows, because a download directory may be on any of their disks.

use infer::MatcherType;
use unicode_normalization::UnicodeNormalization;
use vesna_proto::ContentHash;

/// The longest name on common file systems, in bytes.
const MAX_NAME_LEN: usize = 255;

/// The longest ending, with its dot, that counts as an extension and survives shortening.
const MAX_EXTENSION_LEN: usize = 16;

/// The most directories above a file, and the most bytes in their path. The rest is left out.
const MAX_DIRECTORY_COUNT: usize = 16;
const MAX_DIRECTORY_LEN: usize = 700;

const FALLBACK_NAME: &str = "download";

/// Returns the safe file name that is closest to `name`.
pub(super) fn sanitize_name(name: &str) -> String {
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
        name if name.starts_with('-') || is_device_name(name) => {
            insert_suffix(&format!("_{name}"), "")
        }
        name => insert_suffix(name, ""),
    }
}

/// Returns the sanitized `name`, then `name (2)`, `name (3)` and so on, each with the extension.
pub(super) fn iter_candidates(name: &str) -> impl Iterator<Item = String> {
    let numbered = (2..u32::MAX).map(|number| insert_suffix(name, &format!(" ({number})")));
    [name.to_owned()].into_iter().chain(numbered)
}

/// Returns a name for the content of `hash`, with an extension if `header` starts a recording.
pub(super) fn derive_default_name(hash: &ContentHash, header: &[u8]) -> String {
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
pub(super) fn derive_default_stem(hash: &ContentHash) -> String {
    hex::encode(&hash.0[..8])
}

/// Returns the safe components of the relative path `directory`.
pub(super) fn sanitize_directory(directory: &str) -> Vec<String> {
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
pub(super) fn iter_directory_candidates(name: String) -> impl Iterator<Item = String> {
    (1..u32::MAX).map(move |number| {
        let suffix = if number == 1 { String::new() } else { format!(" ({number})") };
        format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_NAME_LEN - suffix.len())])
    })
}

/// Inserts `suffix` before the extension, and shortens the stem until the name fits.
fn insert_suffix(name: &str, suffix: &str) -> String {
    let dot = name.rfind('.').filter(|dot| name.len() - dot <= MAX_EXTENSION_LEN);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    let stem = &stem[..stem.floor_char_boundary(MAX_NAME_LEN - suffix.len() - extension.len())];
    trim_name(&format!("{stem}{suffix}{extension}")).to_owned()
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
    use std::path::{Component, Path};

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
        assert_eq!(iter_candidates(&name).nth(1), Some(format!("{} (2).flac", "я".repeat(123))));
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
        fn result_is_one_visible_component(name in "([./\\\\ \\x00\u{200b}я-]|(?s:.)){0,300}") {
            for candidate in iter_candidates(&sanitize_name(&name)).take(3) {
                let components: Vec<_> = Path::new(&candidate).components().collect();
                prop_assert_eq!(components, [Component::Normal(candidate.as_ref())]);
                prop_assert!(candidate.len() <= MAX_NAME_LEN);
                prop_assert!(!candidate.starts_with(['.', '-']) && !candidate.ends_with(['.', ' ']));
                prop_assert!(!candidate.contains(char::is_control) && !is_device_name(&candidate));
            }
        }
    }
}
