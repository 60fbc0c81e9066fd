//! The link that names all editions with one key and title, and the words that find them.

use std::fmt;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{PublisherKey, check_title, normalize_title};

/// No punctuation is left in a link, so that a sentence's cannot be mistaken for part of it.
const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-');

/// Names the newest edition that a key has signed under a title.
///
/// Displayed and serialized as `vesna:KEY/TITLE`, with the title percent-encoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StableLink {
    /// The key that signs the editions, or that redirects to the one that does.
    pub key: PublisherKey,
    /// The title, trimmed, in NFC and with `-` for `/`. Untrusted text.
    pub title: String,
}

impl StableLink {
    /// Returns the link of the editions that `key` signs under `title`.
    pub fn new(key: PublisherKey, title: &str) -> Self {
        Self { key, title: to_file_stem(&normalize_title(title)) }
    }

    /// Returns the link with the percent-encoded `title`, if that is a valid one.
    pub fn decode(key: PublisherKey, title: &str) -> Option<Self> {
        let title = percent_decode_str(title).decode_utf8().ok()?;
        check_title(&title).is_ok().then(|| Self::new(key, &title))
    }

    /// Returns the search text that finds the editions which `self.key` itself has signed.
    pub(super) fn to_search_text(&self) -> String {
        derive_search_text("vesna 2 stable link", &[&self.key.0, self.title.as_bytes()].concat())
    }
}

impl PublisherKey {
    /// Returns the search text that finds this key's redirects and its revocation.
    pub(super) fn to_search_text(self) -> String {
        derive_search_text("vesna 2 key statements", &self.0)
    }
}

pub(super) fn to_file_stem(title: &str) -> String {
    title.replace('/', "-")
}

/// Returns two numbers of 19 digits. A long number is a term of its own in every language, and two
/// terms have 64 bits.
fn derive_search_text(context: &str, subject: &[u8]) -> String {
    const MIN_NUMBER: u64 = 10_u64.pow(18);
    let digest = blake3::derive_key(context, subject);
    let [first, second] = [0, 1]
        .map(|index| MIN_NUMBER + u64::from_be_bytes(digest.as_chunks().0[index]) % MIN_NUMBER);
    format!("{first} {second}")
}

impl fmt::Display for StableLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut title = utf8_percent_encode(&self.title, ENCODED_CHARACTERS).to_string();
        // After a line break, the `Free` of `RadioFree` would look like the start of a sentence.
        let start = self.title.trim_end_matches(|last: char| {
            last.is_ascii_lowercase() || last.is_ascii_digit() || last == '-'
        });
        let suffix = &self.title[start.len()..];
        if let [.., previous, capital @ b'A'..=b'Z'] = *start.as_bytes()
            && (previous.is_ascii_alphanumeric() || previous == b'-')
            && suffix.contains(|letter: char| letter.is_ascii_lowercase())
        {
            let index = title.len() - suffix.len() - 1;
            title.replace_range(index..=index, &format!("%{capital:02X}"));
        }
        write!(formatter, "vesna:{}/{title}", self.key)
    }
}

impl Serialize for StableLink {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for StableLink {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        (String::deserialize(deserializer)?.split_once('/'))
            .and_then(|(key, title)| {
                Self::decode(PublisherKey::from_stored(key.strip_prefix("vesna:")?)?, title)
            })
            .ok_or_else(|| serde::de::Error::custom("expected a link of the form vesna:KEY/TITLE"))
    }
}
