//! `vesna:` links, and the one parser that finds them in pasted text.
//!
//! ```text
//! vesna:HASH    vesna:HASH:NAME/CHECKSUM    vesna:KEY:TITLE/CHECKSUM
//! ```
//!
//! A link is one token without white space. [`unchecked`] reads those of earlier releases.

mod damage;
#[cfg(test)]
mod tests;
mod unchecked;

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;
use vesna_store::{decode_link_text, encode_link_text};

use crate::{Cause, ErrorKind, PublisherKey, StableLink};

const SCHEME: &str = "vesna:";

/// After the scheme, this many digits are a damaged link rather than a word.
const MIN_DAMAGED_DIGIT_COUNT: usize = 6;

/// The length up to which a name takes in its directories, in bytes. A file's name may have 255.
const MAX_JOINED_NAME_LEN: usize = 240;

/// A link of either kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Link {
    /// It names one content for ever.
    Content(ContentLink),
    /// It names a publisher's newest edition.
    Stable(StableLink),
}

/// A link to a recording or a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentLink {
    /// The hash of the content.
    pub hash: ContentHash,
    /// The name that the link's author gave it. Untrusted text.
    pub name: Option<String>,
}

/// Why a text is not usable as a link, or as the words of a search.
#[derive(Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum LinkError {
    #[error("expected a content hash of 64 hexadecimal digits, or a link of the form vesna:HASH")]
    NoLink,
    #[error("the link is incomplete or mistyped; copy all of it again, on one line")]
    DamagedLink,
    #[error(
        "the link is incomplete or mistyped: copy all of it again, on one line, or type vesna:KEY/TITLE with the title percent-encoded"
    )]
    DamagedStableLink,
    #[error("expected the link of one file, vesna:HASH, and not a stable link")]
    UnexpectedStableLink,
    #[error("expected a stable link, vesna:KEY/TITLE, which only a signed collection has")]
    NoStableLink,
    #[error("the text has {link_count} links, and one is expected")]
    SeveralLinks { link_count: usize },
    #[error("the text has an invite code, or a damaged one; `vesna friend accept` takes invites")]
    UnexpectedInvite,
    #[error("the text has a link, which is not sent as a search; `vesna get` takes links")]
    UnexpectedLink,
}

impl Cause for LinkError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::InvalidInput
    }
}

impl Link {
    /// Returns the distinct links in `text`, or its bare hashes if it has no link.
    ///
    /// A text of only words gives none. One with a damaged link or an invite is an error.
    pub fn find_all(text: &str) -> Result<Vec<Self>, LinkError> {
        let (mut links, prose) = split_links(&text.replace(is_invisible, ""))?;
        if links.is_empty() {
            links = find_bare_hashes(&prose);
        }
        if links.is_empty() {
            damage::check_no_code(&prose)?;
        }
        damage::check_no_other_link(&prose, &links)?;
        let mut seen = HashSet::new();
        links.retain(|link| match link {
            Self::Content(link) => seen.insert(link.hash.to_string()),
            Self::Stable(link) => seen.insert(link.to_string()),
        });
        Ok(links)
    }

    /// Returns this link if it is a stable one.
    pub fn into_stable(self) -> Result<StableLink, LinkError> {
        match self {
            Self::Stable(link) => Ok(link),
            Self::Content(_) => Err(LinkError::NoStableLink),
        }
    }
}

/// Finds the one link or hash in a text.
impl FromStr for Link {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let mut links = Self::find_all(text)?;
        match links.len() {
            0 | 1 => links.pop().ok_or(LinkError::NoLink),
            link_count => Err(LinkError::SeveralLinks { link_count }),
        }
    }
}

impl From<ContentHash> for ContentLink {
    fn from(hash: ContentHash) -> Self {
        Self { hash, name: None }
    }
}

/// Finds the one link or hash in a text.
impl FromStr for ContentLink {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        match text.parse()? {
            Link::Content(link) => Ok(link),
            Link::Stable(_) => Err(LinkError::UnexpectedStableLink),
        }
    }
}

impl ContentLink {
    /// Returns the link of the file `name` in `directory`, such as `Book - Volume 2 - 01.mp3`.
    ///
    /// It has the innermost directories that fit, except those that the name repeats.
    pub fn from_path(hash: ContentHash, directory: &str, name: &str) -> Self {
        if name.is_empty() {
            return hash.into();
        }
        let mut joined_name = name.to_owned();
        for component in directory.rsplit('/').filter(|component| !name.starts_with(component)) {
            let longer_name = format!("{component} - {joined_name}");
            if longer_name.len() > MAX_JOINED_NAME_LEN {
                break;
            }
            joined_name = longer_name;
        }
        Self { hash, name: Some(joined_name) }
    }
}

impl fmt::Display for ContentLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}{}", self.hash)?;
        match self.name.as_deref() {
            None | Some("") => Ok(()),
            Some(name) => formatter.write_str(&encode_link_text(&self.hash.0, name)),
        }
    }
}

/// Returns the links in `text`, and the text around them.
fn split_links(text: &str) -> Result<(Vec<Link>, String), LinkError> {
    let (mut links, mut prose, mut end) = (Vec::new(), String::new(), 0);
    for (offset, _) in text.to_ascii_lowercase().match_indices(SCHEME) {
        let body = text[offset + SCHEME.len()..].trim_start_matches('/');
        if offset >= end
            && let Some((link, rest)) = read_link(body)?
        {
            links.push(link);
            prose.extend([&text[end..offset], " "]);
            end = text.len() - rest.len();
        }
    }
    Ok((links, prose + &text[end..]))
}

/// Reads the link whose scheme precedes `text`, unless that is a word. Returns the rest of `text` too.
fn read_link(text: &str) -> Result<Option<(Link, &str)>, LinkError> {
    if let Some((prefix, digits)) = text.split_at_checked(PublisherKey::PREFIX.len())
        && prefix.eq_ignore_ascii_case(PublisherKey::PREFIX)
    {
        let (link, rest) = read_stable_link(digits).ok_or(LinkError::DamagedStableLink)?;
        return Ok(Some((Link::Stable(link), rest)));
    }
    if count_digits(text) < MIN_DAMAGED_DIGIT_COUNT && !damage::resembles_hash(get_word(text)) {
        return Ok(None);
    }
    let (link, rest) = read_content_link(text).ok_or(LinkError::DamagedLink)?;
    Ok(Some((Link::Content(link), rest)))
}

fn read_stable_link(text: &str) -> Option<(StableLink, &str)> {
    let (key, rest) = PublisherKey::read_digits(text)?;
    let Some(rest) = rest.strip_prefix('/') else { return StableLink::read_checked(key, rest) };
    let (title, rest) = unchecked::read_title(rest)?;
    Some((StableLink::decode(key, title)?, rest))
}

fn read_content_link(text: &str) -> Option<(ContentLink, &str)> {
    let digits = get_word(text);
    let (hash, rest): (ContentHash, _) = (digits.parse().ok()?, &text[digits.len()..]);
    if let Some((name, rest)) = decode_link_text(&hash.0, rest) {
        return Some((ContentLink { hash, name: Some(name) }, rest));
    }
    // A sentence may have a colon after a link, but no letter right after that.
    let is_name_start = |first: char| first.is_alphanumeric() || first == '%';
    if rest.strip_prefix(':').is_some_and(|name| name.starts_with(is_name_start)) {
        return None;
    }
    let (name, rest) = unchecked::read_name(rest);
    Some((ContentLink { hash, name }, rest))
}

/// Returns the words of `text` that are hashes, and no part of another program's address.
fn find_bare_hashes(text: &str) -> Vec<Link> {
    let words = iter_words(text).filter(|(before, ..)| {
        !before.ends_with(|last: char| last.is_alphanumeric() || last == '/')
            && !before.ends_with("http:")
    });
    let hashes = words.filter_map(|(_, word, _)| word.parse::<ContentHash>().ok());
    hashes.map(|hash| Link::Content(hash.into())).collect()
}

/// Returns each run of ASCII letters and digits in `text`, with all that precedes and follows it.
fn iter_words(text: &str) -> impl Iterator<Item = (&str, &str, &str)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + text[end..].find(|first: char| first.is_ascii_alphanumeric())?;
        end = start + get_word(&text[start..]).len();
        Some((&text[..start], &text[start..end], &text[end..]))
    })
}

/// Returns the ASCII letters and digits that `text` starts with.
fn get_word(text: &str) -> &str {
    &text[..text.bytes().take_while(u8::is_ascii_alphanumeric).count()]
}

/// Returns the number of hexadecimal digits that `text` starts with.
fn count_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_hexdigit).count()
}

/// Returns whether `character` may be between two lines of a quoted message.
fn is_line_decoration(character: char) -> bool {
    character.is_whitespace() || character == '>'
}

/// Soft hyphens, zero-width characters and marks of direction, which let a long word wrap.
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{2069}' | '\u{feff}')
}
