//! The stored form of a collection, a catalog or a statement.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo};

use super::content::EditionContent;
use crate::{Announcement, Collection, Edition};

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
    #[serde(with = "segment_table")]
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
pub(super) struct StoredEdition<Content = EditionContent> {
    pub(super) file: FileInfo,
    pub(super) content: Content,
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
        Self { file, content: content.into(), replaces: Vec::new(), original_serial: None }
    }

    /// Returns the list of files, which a catalog and a statement do not have.
    pub(super) fn parse_collection(&self) -> Option<Collection> {
        Collection::parse(&self.content.to_vec()).ok()
    }
}

impl<Content> StoredEdition<Content> {
    fn with_content<New>(&self, content: New) -> StoredEdition<New> {
        let Self { file, replaces, original_serial, .. } = self;
        let (file, replaces) = (file.clone(), replaces.clone());
        StoredEdition { file, content, replaces, original_serial: *original_serial }
    }
}

impl From<&Edition> for StoredEdition {
    fn from(edition: &Edition) -> Self {
        Self::new(edition.announcement.to_file_info(), &edition.content)
    }
}

/// Editions as a table of their distinct segments, and the indexes of each one's segments in it.
mod segment_table {
    use std::collections::HashMap;
    use std::sync::Arc;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{EditionContent, StoredEdition};

    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum StoredEditions {
        /// An empty list, or any list of release 0.3.0.
        Whole(Vec<StoredEdition>),
        Segmented {
            segments: Vec<Segment>,
            editions: Vec<StoredEdition<Vec<usize>>>,
        },
    }

    #[derive(Serialize, Deserialize)]
    struct Segment(#[serde(with = "hex")] Vec<u8>);

    pub(super) fn serialize<S: Serializer>(
        editions: &[StoredEdition],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if editions.is_empty() {
            return StoredEditions::Whole(Vec::new()).serialize(serializer);
        }
        let (mut segments, mut indexes) = (Vec::new(), HashMap::new());
        let mut find_index = |segment: &Arc<[u8]>| {
            *indexes.entry(segment.clone()).or_insert_with(|| {
                segments.push(Segment(segment.to_vec()));
                segments.len() - 1
            })
        };
        let editions = Vec::from_iter(editions.iter().map(|edition| {
            edition.with_content(edition.content.0.iter().map(&mut find_index).collect())
        }));
        StoredEditions::Segmented { segments, editions }.serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<StoredEdition>, D::Error> {
        let (segments, editions) = match StoredEditions::deserialize(deserializer)? {
            StoredEditions::Whole(editions) => return Ok(editions),
            StoredEditions::Segmented { segments, editions } => (segments, editions),
        };
        let segments = Vec::from_iter(segments.into_iter().map(|it| Arc::<[u8]>::from(it.0)));
        let join_segments = |edition: &StoredEdition<Vec<usize>>| {
            let content = edition.content.iter().map(|&index| segments.get(index).cloned());
            Some(edition.with_content(EditionContent(content.collect::<Option<_>>()?)))
        };
        (editions.iter().map(join_segments).collect::<Option<_>>())
            .ok_or_else(|| Error::custom("the index of a segment is out of range"))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn earlier_editions_are_stored_once_and_read_from_their_earlier_form() {
        let mut bytes = vec![0; 200_000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let mut editions = Vec::from_iter((0..20).map(|index| {
            bytes.splice(index * 9_000..index * 9_000, [7; 100]);
            let (hash, size) = (ContentHash::from_content(&bytes), bytes.len() as u64);
            let (name, directory, tags) = Default::default();
            StoredEdition::new(FileInfo { hash, name, directory, size, tags }, &bytes)
        }));
        let newest = editions.pop().unwrap();
        let record = Record { earlier_editions: editions, ..Record::new(None, "News", newest) };
        let segmented = json!(record);
        let mut whole = segmented.clone();
        whole["earlier_editions"] = json!(record.earlier_editions);
        assert!(whole["earlier_editions"][0]["content"].is_string());
        assert!(segmented.to_string().len() < whole.to_string().len() / 6);
        for value in [segmented, whole] {
            assert!(serde_json::from_str::<Record>(&value.to_string()).unwrap() == record);
        }
    }
}
