//! The link that names all editions with one key and title, and the words that find them.

use std::fmt;

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vesna_proto::wire::{derive_edition_words, derive_statement_words};

use super::{check_title, normalize_title};
use crate::publisher_key::PublisherKey;
use crate::{decode_link_text, encode_link_text};

/// Names the newest edition that a key has signed under a title.
///
/// Displayed and serialized as `vesna:KEY:TITLE/CHECKSUM`, with the title percent-encoded.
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

    /// Reads the `:TITLE/CHECKSUM` that follows `key` and starts `text`, and returns the rest too.
    pub fn read_checked(key: PublisherKey, text: &str) -> Option<(Self, &str)> {
        let (title, rest) = decode_link_text(&key.0, text)?;
        check_title(&title).is_ok().then(|| (Self::new(key, &title), rest))
    }

    /// Returns the key and the title, in at most 192 bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.key.0, self.title.as_bytes()].concat()
    }

    /// Reads what [`Self::to_bytes`] has returned.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (key, title) = bytes.split_first_chunk()?;
        let title = str::from_utf8(title).ok().filter(|title| check_title(title).is_ok())?;
        Some(Self::new(PublisherKey(*key), title))
    }

    /// Reads a link that this or an earlier release has stored.
    fn from_stored(text: &str) -> Option<Self> {
        let text = text.strip_prefix("vesna:")?;
        let (key, rest) = text.split_at(text.find([':', '/'])?);
        let key = PublisherKey::from_stored(key)?;
        match rest.strip_prefix('/') {
            Some(title) => Self::decode(key, title),
            None => Self::read_checked(key, rest).map(|(link, _)| link),
        }
    }

    /// Returns the search text that finds the editions which `self.key` itself has signed.
    pub(super) fn to_search_text(&self) -> String {
        derive_edition_words(&self.key.0, &self.title)
    }
}

impl PublisherKey {
    /// Returns the search text that finds this key's redirects and its revocation.
    pub(super) fn to_search_text(self) -> String {
        derive_statement_words(&self.0)
    }
}

pub(super) fn to_file_stem(title: &str) -> String {
    title.replace('/', "-")
}

impl fmt::Display for StableLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "vesna:{}{}", self.key, encode_link_text(&self.key.0, &self.title))
    }
}

impl Serialize for StableLink {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for StableLink {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_stored(&String::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("expected a stable link"))
    }
}
