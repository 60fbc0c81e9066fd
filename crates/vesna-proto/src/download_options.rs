//! What a caller knows about a download before it starts.

use crate::{ChunkSet, ContentHash};

/// The stored part of an interrupted download.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resume {
    /// The proved size, in bytes.
    pub size: u64,
    /// The chunks that are verified and stored.
    pub verified: ChunkSet,
}

/// The position of a file in a collection or a shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntry {
    /// The hash of the collection or the shard.
    pub list: ContentHash,
    /// The listed size of the file, in bytes.
    pub size: u64,
    /// The listed directory, unless the file is known to be in no visible one.
    pub directory: Option<String>,
}
