//! The part of a manifest's entry that only the depositor can read.

use std::borrow::Borrow;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::FileInfo;

/// Where the library had a deposited file, which a restored node gets back with the manifest.
#[derive(Serialize, Deserialize)]
pub struct Location {
    /// The path of a recording, or the directory of a collection.
    #[serde(with = "crate::path_format")]
    pub(super) path: PathBuf,
    /// The number of directory names in the description of a recording, or the most in those of a
    /// collection's files.
    pub(super) directory_depth: usize,
}

impl Location {
    /// Returns the encoded location of a recording or a collection at `path`. `files` is its own
    /// description, or those of the collection's files.
    pub fn encode(path: &Path, files: impl IntoIterator<Item = impl Borrow<FileInfo>>) -> Vec<u8> {
        let depths = files.into_iter().map(|file| count_directory_names(file.borrow()));
        let location = Self { path: path.to_owned(), directory_depth: depths.max().unwrap_or(0) };
        serde_json::to_vec(&location).expect("a path and a number have a JSON form")
    }

    /// Returns `None` for the empty location of a file that has none.
    pub(super) fn decode(encoded: &[u8]) -> Option<Self> {
        serde_json::from_slice(encoded).ok()
    }
}

fn count_directory_names(file: &FileInfo) -> usize {
    file.directory.split_terminator('/').count()
}
