//! A saved file, as the storage records it.

use std::path::PathBuf;

use vesna_proto::ContentHash;

use crate::download::Presence;

/// The file of a completed request.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SavedFile {
    /// Where the file is.
    #[serde(with = "crate::path_format")]
    pub path: PathBuf,
    /// Its size, in bytes.
    pub size: u64,
    /// The number of directories above `path` that have their names from the request.
    pub directory_count: usize,
}

/// The storage's record of a saved file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileRecord {
    /// Where it was saved.
    pub file: SavedFile,
    /// The content that was saved.
    pub hash: ContentHash,
    /// What is there now.
    pub presence: Presence,
}
