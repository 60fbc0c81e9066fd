//! Why a collection is refused.

use serde::Serialize;
use vesna_proto::wire::DecodeError;

/// Why a collection is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum CollectionError {
    #[error("the collection is damaged, or is not a collection")]
    CollectionMalformed,
    #[error("the collection has format version {version}, which needs a newer version of Vesna")]
    CollectionTooNew { version: u8 },
    #[error("the collection has {size} bytes, and the limit is {max_size}")]
    CollectionTooLarge { size: u64, max_size: u64 },
    #[error("the collection has {count} files, and must have 1 to {max_count}")]
    CollectionFileCount { count: usize, max_count: usize },
    #[error("a collection's title must have 1 to {max_len} bytes and no control character")]
    CollectionTitle { max_len: usize },
    #[error("the collection has the path {path:?}, which leaves its directory or cannot be saved")]
    CollectionUnsafePath { path: String },
    #[error("the collection has the path {path:?} twice")]
    CollectionRepeatedPath { path: String },
    #[error("the collection gives {path:?} the impossible size {size}")]
    CollectionFalseSize { path: String, size: u64 },
    #[error("the collection's signature is invalid, so it was altered or forged")]
    CollectionForged,
}

impl From<DecodeError> for CollectionError {
    fn from(_: DecodeError) -> Self {
        Self::CollectionMalformed
    }
}
