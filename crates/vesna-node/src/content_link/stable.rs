//! Reads `KEY/TITLE` from pasted text.

use vesna_store::{PublisherKey, StableLink};

use super::{DELIMITERS, LinkError, is_line_decoration, trim_closing_marks};

/// Reads the stable link whose key's digits start `text`.
pub(super) fn read_stable_link(text: &str) -> Result<StableLink, LinkError> {
    (PublisherKey::read_digits(text))
        .and_then(|(key, rest)| {
            let rest = rest.trim_start_matches(is_line_decoration).strip_prefix('/')?;
            StableLink::decode(key, &read_title(rest))
        })
        .ok_or(LinkError::DamagedStableLink)
}

/// Returns the percent-encoded title that starts `text`, without the line breaks in it.
fn read_title(text: &str) -> String {
    let (mut title, mut rest) = (String::new(), text);
    loop {
        let line = rest.trim_start_matches(is_line_decoration);
        let is_end = |character: char| character.is_whitespace() || DELIMITERS.contains(&character);
        let (word, after) = line.split_at(line.find(is_end).unwrap_or(line.len()));
        let piece = match title.contains('%') || word.contains('%') {
            true => word.split(|character| !is_encoded(character)).next().unwrap_or(word),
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
