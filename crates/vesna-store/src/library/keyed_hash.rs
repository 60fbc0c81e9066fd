//! Keyed hashes, by which the library recognizes a path or a content without storing it.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use crate::cipher::generate_bytes;

/// 120 bits of a keyed hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyedHash(#[serde(with = "hex")] pub [u8; 15]);

/// The random key of one node's keyed hashes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HashKey(#[serde(with = "hex")] pub [u8; 32]);

impl HashKey {
    /// Returns a new key.
    pub fn generate() -> io::Result<Self> {
        generate_bytes().map(Self)
    }

    /// Returns the keyed hash of the canonical `path`.
    pub fn hash_path(&self, path: &Path) -> KeyedHash {
        self.hash_bytes(path.as_os_str().as_encoded_bytes())
    }

    /// Returns the keyed hash of the content with `hash`.
    pub fn hash_content(&self, hash: &ContentHash) -> KeyedHash {
        self.hash_bytes(&hash.0)
    }

    pub(super) fn hash_size(&self, size: u64) -> KeyedHash {
        self.hash_bytes(&size.to_le_bytes())
    }

    /// Returns the keyed hash of a file's or a directory's lasting identifier. It is no absolute path.
    pub(super) fn hash_file_id(&self, file_id: u64) -> KeyedHash {
        self.hash_bytes(&[&b"file "[..], &file_id.to_le_bytes()].concat())
    }

    fn hash_bytes(&self, bytes: &[u8]) -> KeyedHash {
        let digest = blake3::keyed_hash(&self.0, bytes);
        KeyedHash(std::array::from_fn(|index| digest.as_bytes()[index]))
    }
}
