//! `vesna:` links, which name a recording by its content hash.

use serde::Serialize;
use vesna_node::{Cause, ContentHash, ErrorKind};

const SCHEME: &str = "vesna";

/// The text is neither a content hash nor a link.
#[derive(Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum ParseLinkError {
    #[error("expected a content hash of 64 hexadecimal digits, or a link of the form vesna:HASH")]
    InvalidLink,
}

impl Cause for ParseLinkError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::InvalidInput
    }
}

/// Returns the link to the file with `hash`.
pub(crate) fn format_link(hash: ContentHash) -> String {
    format!("{SCHEME}:{hash}")
}

/// Parses a bare hash or a link. A link's query is only a label, and is ignored.
///
/// Whitespace and enclosing punctuation, which messengers and mail programs add, are ignored too.
pub(crate) fn parse_hash_or_link(text: &str) -> Result<ContentHash, ParseLinkError> {
    let target = text.split(['?', '#']).next().unwrap_or_default();
    let target: String = target.split_whitespace().collect();
    let target = target.trim_matches(|character: char| !character.is_alphanumeric());
    let digits = match target.split_once(':') {
        Some((scheme, rest)) if scheme.eq_ignore_ascii_case(SCHEME) => rest.trim_start_matches('/'),
        _ => target,
    };
    digits.parse().map_err(|_| ParseLinkError::InvalidLink)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HASH: ContentHash = ContentHash([0xab; 32]);

    #[test]
    fn accepts_links_as_they_are_pasted() {
        let digits = HASH.to_string();
        for text in [
            digits.clone(),
            format_link(HASH),
            format_link(HASH).to_uppercase(),
            format!("vesna://{digits}/"),
            format!("vesna:{digits}?name=a%20b:c.mp3"),
            format!(" <vesna:{}\r\n {}>.", &digits[..40], &digits[40..]),
        ] {
            assert_eq!(parse_hash_or_link(&text), Ok(HASH), "{text:?}");
        }
    }

    #[test]
    fn rejects_other_schemes_and_lengths() {
        let digits = HASH.to_string();
        for text in ["", "vesna:", &digits[1..], &format!("{digits}0"), &format!("http:{digits}")] {
            assert_eq!(parse_hash_or_link(text), Err(ParseLinkError::InvalidLink), "{text:?}");
        }
    }
}
