//! Reads `KEY/TITLE` from pasted text.

use vesna_store::{PublisherKey, StableLink};

use super::{DELIMITERS, LinkError, is_line_decoration, trim_closing_marks};

/// Reads the stable link whose key's digits start `text`. `is_whole_text` says that the input starts
/// with this link, and has no other.
pub(super) fn read_stable_link(text: &str, is_whole_text: bool) -> Result<StableLink, LinkError> {
    (PublisherKey::read_digits(text))
        .and_then(|(key, rest)| {
            let rest = rest.trim_start_matches(is_line_decoration).strip_prefix('/')?;
            let typed_title = read_typed_title(rest).filter(|_| is_whole_text);
            StableLink::decode(key, &typed_title.map_or_else(|| read_title(rest), str::to_owned))
        })
        .ok_or(LinkError::DamagedStableLink)
}

/// Returns the title that `text` is, if that is one line with unencoded spaces. One ASCII word can
/// also be a whole encoded title, so only more such words continue it.
fn read_typed_title(text: &str) -> Option<&str> {
    let title = trim_closing_marks(text.trim());
    let is_line = title.contains(' ') && !title.contains(char::is_control) && !has_escape(title);
    let is_unencoded = title.starts_with(|first: char| !first.is_ascii())
        || title.chars().all(|character| is_encoded(character) || character == ' ');
    (is_line && is_unencoded).then_some(title)
}

/// Returns the percent-encoded title that starts `text`, without the line breaks in it.
fn read_title(text: &str) -> String {
    let (mut title, mut rest, mut has_encoded_letter) = (String::new(), text, false);
    loop {
        let line = rest.trim_start_matches(is_line_decoration);
        let is_end = |character: char| character.is_whitespace() || DELIMITERS.contains(&character);
        let (word, after) = line.split_at(line.find(is_end).unwrap_or(line.len()));
        // Browsers and messengers decode the letters of a link, and leave its `%20`.
        has_encoded_letter |= word
            .split('%')
            .skip(1)
            .any(|escape| !escape.starts_with(|digit| ('0'..'8').contains(&digit)));
        let is_in_title = |character: char| {
            is_encoded(character) || (character.is_alphanumeric() && !has_encoded_letter)
        };
        let piece = match title.contains('%') || word.contains('%') {
            true => word.split(|character| !is_in_title(character)).next().unwrap_or(word),
            false => trim_closing_marks(word),
        };
        let has_open_escape = title.bytes().rev().take(2).any(|byte| byte == b'%');
        let is_continuation =
            title.is_empty() || has_open_escape || title.ends_with("%20") || has_escape(piece);
        if !is_continuation {
            return title;
        }
        title += piece;
        if piece.is_empty() || piece != word {
            return title;
        }
        rest = after;
    }
}

fn is_encoded(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '%' | '-')
}

fn has_escape(text: &str) -> bool {
    text.as_bytes().windows(2).any(|pair| pair[0] == b'%' && pair[1].is_ascii_hexdigit())
}
