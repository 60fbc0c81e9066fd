//! Names files of a collection.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use vesna_proto::ContentHash;

/// Which files of a collection to fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", expecting = r#"expected "all", "added" or a list of paths"#)]
pub enum Selection {
    /// Every file, declined or not. Those that are saved are verified.
    All,
    /// The files that the edition adds, and the unfinished and altered ones. None is declined.
    Added,
    /// The files with these hashes, from a removable disk. It declines no other file, starts no
    /// transfer, and is not stored.
    #[serde(skip)]
    Imported {
        /// The hashes of the disk's files.
        hashes: BTreeSet<ContentHash>,
        /// Whether it also selects the files that the user has deleted.
        includes_deleted: bool,
    },
    /// The files with these paths, below them, or with these hashes, declined or not. Those that
    /// are saved are verified.
    #[serde(untagged)]
    Paths(BTreeSet<String>),
}

impl Selection {
    pub(crate) fn is_import(&self) -> bool {
        matches!(self, Self::Imported { .. })
    }

    /// Returns whether the selection names the file with `path` and `hash`.
    pub fn names_file(&self, path: &str, hash: ContentHash) -> bool {
        match self {
            Self::All => true,
            Self::Added => false,
            Self::Imported { hashes, .. } => hashes.contains(&hash),
            Self::Paths(paths) => list_names(path, hash).iter().any(|name| paths.contains(name)),
        }
    }

    /// Returns a selected path that names none of `files`. A hash is returned only if the whole
    /// selection names nothing, since it may be that of a file that a newer edition has retracted.
    pub fn find_unmatched_path<'a>(
        &self,
        files: impl Iterator<Item = (&'a str, ContentHash)>,
    ) -> Option<&str> {
        let Self::Paths(paths) = self else { return None };
        let mut unmatched: BTreeSet<&str> = paths.iter().map(String::as_str).collect();
        for name in files.flat_map(|(path, hash)| list_names(path, hash)) {
            unmatched.remove(name.as_str());
        }
        if unmatched.len() < paths.len() {
            unmatched.retain(|name| name.parse::<ContentHash>().is_err());
        }
        unmatched.first().copied()
    }
}

/// Returns `hash`, `path`, and each directory above `path` with and without its trailing `/`. The
/// paths are spelled as listed, and in Unicode NFC, as a keyboard types them.
fn list_names(path: &str, hash: ContentHash) -> Vec<String> {
    let mut names = vec![hash.to_string()];
    for spelling in [path.to_owned(), path.nfc().collect()] {
        for (index, _) in spelling.match_indices('/') {
            names.extend([spelling[..index].to_owned(), spelling[..=index].to_owned()]);
        }
        names.push(spelling);
    }
    names
}
