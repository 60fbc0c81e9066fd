//! The stored form of a collection, a catalog or a statement.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo};

use crate::{Announcement, Edition};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The directory of a collection.
    #[serde(with = "crate::path_format::optional")]
    pub(super) path: Option<PathBuf>,
    pub(super) title: String,
    pub(super) origin: Origin,
    /// Whether it came from a custodian or a backup while no share had `path`.
    /// Its files outside the shares are then missing, and not withdrawn.
    #[serde(default)]
    pub(super) is_detached: bool,
    /// Orders the collections by the time at which each was made or fetched.
    #[serde(default)]
    pub(super) sequence_number: u64,
    /// The newest edition. Its content is empty if a withdrawal has left no list.
    pub(super) edition: StoredEdition,
    /// The editions before it that a custodian may still serve or release, the oldest first.
    pub(super) earlier_editions: Vec<StoredEdition>,
    /// The redirects and the revocation of a fetched collection's key, which are offered with it.
    pub(super) statements: Vec<Announcement>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(super) enum Origin {
    Own {
        /// Whether the user has given the title although it has directory names that were hidden.
        is_title_approved: bool,
    },
    Fetched {
        /// Whether the list of downloads has the collection, so that the user may still share it.
        is_in_downloads: bool,
        /// Whether the user has removed it. That covers its later editions, until its directory
        /// leaves the shares.
        is_removed: bool,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredEdition {
    pub(super) file: FileInfo,
    #[serde(with = "hex")]
    pub(super) content: Vec<u8>,
    /// The hashes that this edition had before withdrawals took files out of it.
    pub(super) replaces: Vec<ContentHash>,
    /// The serial of the first of `replaces`, which orders it among adopted editions.
    #[serde(default)]
    pub(super) original_serial: Option<u64>,
}

impl Record {
    /// Returns a record of the user's own.
    pub(super) fn new(path: Option<&Path>, title: &str, edition: StoredEdition) -> Self {
        Self {
            path: path.map(Path::to_owned),
            title: title.to_owned(),
            origin: Origin::Own { is_title_approved: false },
            is_detached: false,
            sequence_number: 0,
            edition,
            earlier_editions: Vec::new(),
            statements: Vec::new(),
        }
    }

    /// Returns the record of a catalog or a statement.
    pub(super) fn from_standalone(edition: &Edition) -> Self {
        Self::new(None, &edition.announcement.title, edition.into())
    }

    /// Returns the editions that have a list, the oldest first.
    pub(super) fn iter_editions(&self) -> impl Iterator<Item = &StoredEdition> {
        let editions = self.earlier_editions.iter().chain([&self.edition]);
        editions.filter(|edition| !edition.content.is_empty())
    }

    pub(super) fn is_in_downloads(&self) -> bool {
        matches!(self.origin, Origin::Fetched { is_in_downloads: true, .. })
    }

    pub(super) fn is_removed(&self) -> bool {
        matches!(self.origin, Origin::Fetched { is_removed: true, .. })
    }
}

impl StoredEdition {
    pub(super) fn new(file: FileInfo, content: &[u8]) -> Self {
        Self { file, content: content.to_vec(), replaces: Vec::new(), original_serial: None }
    }
}

impl From<&Edition> for StoredEdition {
    fn from(edition: &Edition) -> Self {
        Self::new(edition.announcement.to_file_info(), &edition.content)
    }
}
