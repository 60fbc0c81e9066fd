//! What the network knows about a file.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The unit of transfer and verification, in bytes.
pub const CHUNK_LEN: usize = 16 * 1024;

/// The largest file that can be shared, in bytes: 64 GiB.
pub const MAX_FILE_SIZE: u64 = 1 << 36;

/// The largest file that is fetched into memory, in bytes: 8 MiB.
pub const MAX_FETCHED_SIZE: u64 = 8 << 20;

/// The plain BLAKE3 hash of a file. Displayed and serialized as `b3sum` prints it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    /// Returns the hash of `content`.
    pub fn from_content(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }

    /// Returns the value under which this file is searched for.
    pub fn to_locator(self) -> Locator {
        let digest = blake3::derive_key("vesna 1 locator", &self.0);
        Locator(std::array::from_fn(|index| digest[index]))
    }
}

impl fmt::Display for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for ContentHash {
    type Err = ParseHashError;

    fn from_str(text: &str) -> Result<Self, ParseHashError> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| ParseHashError)?;
        Ok(Self(bytes))
    }
}

impl Serialize for ContentHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ContentHash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// The text is not a content hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a content hash must be 64 hexadecimal digits")]
pub struct ParseHashError;

/// A one-way hash of a [`ContentHash`]. A relay that reads it cannot forge a hit for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Locator(pub [u8; Self::LEN]);

impl Locator {
    /// The length of a locator, in bytes.
    pub const LEN: usize = 24;
}

/// The description of a file that a hit carries.
///
/// In a search result, every field is an unauthenticated claim: `name` and `directory` may
/// contain path separators, `..` and control characters, and `size` is unproved until the last
/// chunk verifies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// The hash of the content.
    pub hash: ContentHash,
    /// The file name, without a directory.
    pub name: String,
    /// The directories between the share and the file, joined by `/`. Empty if there are none.
    #[serde(default)]
    pub directory: String,
    /// The length of the content, in bytes.
    pub size: u64,
    /// The audio tags.
    #[serde(flatten)]
    pub tags: Tags,
}

impl FileInfo {
    /// Returns a description without any text, which only a locator finds.
    pub fn new_unnamed(hash: ContentHash, size: u64) -> Self {
        Self { hash, name: String::new(), directory: String::new(), size, tags: Tags::default() }
    }
}

/// The audio tags of a file. An absent tag is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the fields are named after the tags")]
pub struct Tags {
    pub title: String,
    pub artist: String,
    pub album: String,
    pub date: String,
    /// The playing time in seconds, or 0 if unknown.
    pub duration_s: u32,
}

/// Whether a file is a recording, or which kind of list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    /// Any file of a share.
    Recording,
    /// An edition of a collection.
    Collection,
    /// An edition of a catalog.
    Catalog,
    /// A redirect or a revocation.
    Statement,
    /// A part of a catalog.
    Shard,
}

impl FileKind {
    /// Returns the kind of the file with `name`.
    pub fn from_name(name: &str) -> Self {
        match name.rsplit_once(".vesna-").map(|(_, suffix)| suffix) {
            Some("collection") => Self::Collection,
            Some("catalog") => Self::Catalog,
            Some("redirect" | "revocation") => Self::Statement,
            _ if name.is_empty() => Self::Shard,
            _ => Self::Recording,
        }
    }
}
