//! Finds a download that is not at its recorded path, or whose path is no longer recorded.

mod backup;

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_downloads::{CompletionId, SavedFile};
use walkdir::WalkDir;

pub(super) use self::backup::StoredDownload;
use super::{Change, DownloadRecord, RETENTION_S, Restrictions, Verdict};
use crate::RecordedFile;
use crate::library::downloads::Origin;
use crate::library::entry::Stamp;
use crate::library::fingerprint::{Fingerprint, FingerprintKey, Subject};
use crate::library::saved_version::SavedVersion;
use crate::library::{ExpectedContent, Presence, compute_file_hash};

/// How many directory levels below its old one a moved download is still found. The output
/// directory may be the home directory, so the search must be shallow.
const MAX_EXTRA_DEPTH: usize = 2;

/// Describes a missing download without its name. Its key is the fingerprint of its last path,
/// or of its identity once other content has that path.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::library) struct Tombstone {
    /// The directory that the user chose, or has moved the download to.
    output_directory: Arc<OsStr>,
    directory_count: usize,
    evidence: Evidence,
    size: u64,
    created_at_unix_s: u64,
    /// [`Change::ExtendedTombstone`] stores it.
    #[serde(skip)]
    pub(super) extension: TombstoneExtension,
}

/// The fields that format version 3 has added.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::library) struct TombstoneExtension {
    /// How far `output_directory` is below the chosen one.
    extra_depth: usize,
    /// The completions that have created and last verified the file. The list may not have them yet.
    completion_ids: [Option<CompletionId>; 2],
}

impl Change {
    pub(super) fn from_tombstone(key: Fingerprint, tombstone: Option<Tombstone>) -> Self {
        let Some(tombstone) = tombstone else { return Self::Tombstone(key, None) };
        let extension = tombstone.extension;
        Self::ExtendedTombstone(key, (tombstone, extension).into())
    }
}

/// What recognizes the file of a [`Tombstone`]. Format version 1 has the first two variants.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Evidence {
    None,
    Identity(Fingerprint),
    Content {
        identity: Option<Fingerprint>,
        content: Fingerprint,
        version: Option<SavedVersion>,
    },
    /// See [`Origin::Duplicate`].
    Duplicate {
        identity: Fingerprint,
        content: Fingerprint,
    },
    /// The user's own file, which must still count as one if it returns.
    Own {
        identity: Option<Fingerprint>,
        content: Fingerprint,
    },
    /// See [`Origin::Unknown`].
    Unknown {
        identity: Option<Fingerprint>,
        content: Fingerprint,
    },
}

impl Evidence {
    fn to_origin(self) -> Origin {
        match self {
            Self::Own { .. } => Origin::Found,
            Self::Unknown { .. } => Origin::Unknown,
            Self::Duplicate { identity, .. } => Origin::Duplicate(None, identity),
            Self::Content { version: Some(version), .. } => Origin::Versioned(None, version),
            Self::None | Self::Identity(_) | Self::Content { .. } => Origin::Imported,
        }
    }

    fn get_identity(self) -> Option<Fingerprint> {
        match self {
            Self::None => None,
            Self::Identity(identity) | Self::Duplicate { identity, .. } => Some(identity),
            Self::Content { identity, .. }
            | Self::Own { identity, .. }
            | Self::Unknown { identity, .. } => identity,
        }
    }

    fn get_content(self) -> Option<Fingerprint> {
        match self {
            Self::None | Self::Identity(_) => None,
            Self::Content { content, .. }
            | Self::Duplicate { content, .. }
            | Self::Own { content, .. }
            | Self::Unknown { content, .. } => Some(content),
        }
    }

    fn is_own(self) -> bool {
        matches!(self, Self::Own { .. })
    }
}

impl Tombstone {
    /// Returns the directories at which a search for the download starts.
    fn iter_roots(&self) -> impl Iterator<Item = &Path> {
        let directory = Path::new(&self.output_directory);
        directory.ancestors().nth(self.extension.extra_depth).into_iter().chain([directory])
    }

    fn new(path: &OsStr, record: &DownloadRecord) -> Self {
        let DownloadRecord { identity, content, .. } = *record;
        let evidence = match record.resolve_origin() {
            _ if record.is_own() => Evidence::Own { identity, content },
            Origin::Duplicate(_, identity) => Evidence::Duplicate { identity, content },
            Origin::Unknown => Evidence::Unknown { identity, content },
            // Without a version, only the identity tells the download from an original.
            Origin::Created(_) if let Some(identity) = identity => {
                Evidence::Duplicate { identity, content }
            }
            origin => Evidence::Content { identity, content, version: origin.get_version() },
        };
        Self {
            output_directory: record.get_parent_directory(path.as_ref()).as_os_str().into(),
            extension: TombstoneExtension {
                extra_depth: record.extension.extra_depth,
                completion_ids: record.get_completion_ids(),
            },
            directory_count: record.directory_count,
            evidence,
            size: record.size,
            created_at_unix_s: record.presence_since_unix_s,
        }
    }
}

impl Restrictions {
    /// Gives the canonical `path` a tombstone if its `record` is not stored, and otherwise none.
    /// A download of other content that had `path` keeps a tombstone. So does one that is saved
    /// again after its file has vanished, since that may have been moved.
    pub(super) fn update_tombstone(&mut self, path: &OsStr, record: Option<&DownloadRecord>) {
        let fingerprint = self.compute_fingerprint(Subject::from_path(path));
        let previous = (self.get_download(path).filter(|previous| previous.has_created_file()))
            .map(|previous| Tombstone::new(path, previous))
            .or_else(|| self.tombstones.get(&fingerprint).cloned());
        let is_saved_again = record.is_some_and(|new| {
            let is_disk_absent = |old: &DownloadRecord| old.presence == Presence::DiskAbsent;
            new.identity.is_none()
                && (matches!(new.origin, Origin::Intended(_))
                    || self.get_download(path).is_some_and(is_disk_absent))
        });
        if let Some((previous, record)) = previous.zip(record)
            && (is_saved_again
                || previous.evidence.get_content().is_some_and(|content| content != record.content))
            && let Some(identity) = previous.evidence.get_identity()
        {
            let replaced =
                Tombstone { created_at_unix_s: record.presence_since_unix_s, ..previous };
            self.make_change(Change::from_tombstone(identity, Some(replaced)));
        }
        let has_file = |record: &&DownloadRecord| record.has_created_file() || record.is_own();
        let tombstone = (record.filter(|record| !record.is_stored()).filter(has_file))
            .map(|record| Tombstone::new(path, record));
        if self.tombstones.get(&fingerprint) != tombstone.as_ref() {
            self.make_change(Change::from_tombstone(fingerprint, tombstone));
        }
    }

    /// Removes the tombstone of the file with `identity` and `content` at the canonical `path`, and
    /// returns the origin of that file.
    pub(in crate::library) fn take_tombstone(
        &mut self,
        path: &Path,
        identity: Option<Fingerprint>,
        content: Fingerprint,
    ) -> Option<Origin> {
        let by_identity = self.tombstones.iter().find(|(_, Tombstone { evidence, .. })| {
            identity.is_some()
                && evidence.get_identity() == identity
                && evidence.get_content().is_none_or(|recorded| recorded == content)
        });
        let by_path =
            (self.tombstones.get_key_value(&self.compute_fingerprint(Subject::from_path(path))))
                .filter(|(_, tombstone)| tombstone.evidence.get_content() == Some(content));
        let (&key, &Tombstone { evidence, .. }) = by_identity.or(by_path)?;
        self.make_change(Change::Tombstone(key, None));
        Some(evidence.to_origin())
    }

    /// Records that the file with `stamp` has replaced the download at the canonical `path`, and
    /// gives it the restrictions of that download.
    pub(in crate::library) fn record_edit(&mut self, path: &OsStr, stamp: Stamp) {
        let identity = self.compute_fingerprint(Subject::Identity(stamp));
        let content = self.get_download(path).map(|record| record.content);
        let decisions = content.map(|content| self.find_by_fingerprint(content));
        for (id, verdict) in decisions.unwrap_or_default() {
            if let (Verdict::Downloaded | Verdict::Withdrawn, Some(file_id)) =
                (verdict, stamp.file_id())
            {
                self.add_mark(id, Subject::FileId(file_id));
            }
        }
        self.update_download(path, |record| {
            (record.identity, record.presence) = (Some(identity), Presence::Altered);
        });
    }

    /// Returns the content and each completion of the downloads that are gone.
    pub(in crate::library) fn list_gone_completions(&self) -> HashSet<(Fingerprint, CompletionId)> {
        let completions =
            self.tombstones.values().flat_map(|Tombstone { evidence, extension, .. }| {
                extension.completion_ids.map(|id| evidence.get_content().zip(id))
            });
        completions.flatten().collect()
    }

    pub(super) fn expire_tombstones(&mut self, now_unix_s: u64) {
        let expired = (self.tombstones.iter())
            .filter(|(_, tombstone)| tombstone.created_at_unix_s + RETENTION_S <= now_unix_s);
        for fingerprint in Vec::from_iter(expired.map(|(&fingerprint, _)| fingerprint)) {
            self.make_change(Change::Tombstone(fingerprint, None));
        }
    }

    pub(in crate::library) fn copy_tombstones(&self) -> Tombstones {
        let is_download =
            |id| self.decisions.get(id).is_some_and(|found| found.verdict == Verdict::Downloaded);
        let download_marks =
            self.marks.iter().filter(|(_, id)| is_download(id)).map(|mark| mark.0).collect();
        Tombstones { by_path: self.tombstones.clone(), download_marks, ..Tombstones::new(self.key) }
    }
}

/// The downloads to search for. It holds no lock.
pub(in crate::library) struct Tombstones {
    key: FingerprintKey,
    by_path: HashMap<Fingerprint, Tombstone>,
    /// They identify the content of a tombstone of format version 1, which has none.
    download_marks: HashSet<Fingerprint>,
    /// The key for the exact identifier of each inserted download.
    by_file_id: HashMap<Fingerprint, Fingerprint>,
}

impl Tombstones {
    pub(in crate::library) fn new(key: FingerprintKey) -> Self {
        Self {
            key,
            by_path: HashMap::new(),
            download_marks: HashSet::new(),
            by_file_id: HashMap::new(),
        }
    }

    /// Adds the download that is missing from the canonical `path`, and returns its key.
    pub(in crate::library) fn insert(
        &mut self,
        path: &OsStr,
        record: &DownloadRecord,
    ) -> Fingerprint {
        let fingerprint = self.key.compute_fingerprint(Subject::from_path(path));
        self.by_path.insert(fingerprint, Tombstone::new(path, record));
        let current_id =
            Stamp::read(Path::new(path)).and_then(|stamp| self.key.hash_file_id(stamp));
        if let Some(file_id) = record.extension.file_id.filter(|&id| Some(id) != current_id) {
            self.by_file_id.insert(file_id, fingerprint);
        }
        fingerprint
    }

    pub(in crate::library) fn remove(&mut self, key: Fingerprint) {
        self.by_path.remove(&key);
    }

    pub(in crate::library) fn count_downloads(&self) -> usize {
        self.by_path.values().filter(|tombstone| !tombstone.evidence.is_own()).count()
    }

    /// Returns the fingerprint of the content at `path`, if that is restricted as a download.
    fn read_downloaded_content(&self, path: &Path) -> Option<Fingerprint> {
        let content =
            self.key.compute_fingerprint(Subject::Content(compute_file_hash(path, || false).ok()?));
        self.download_marks.contains(&content).then_some(content)
    }

    /// Returns each file that has the identity, identifier or path of a tombstone, with its key.
    pub(in crate::library) fn find_files(&self) -> HashMap<PathBuf, (Fingerprint, RecordedFile)> {
        let (mut depths, mut by_identity) = (HashMap::new(), HashMap::new());
        for (&path, tombstone) in &self.by_path {
            for root in tombstone.iter_roots() {
                let depth = depths.entry(root).or_default();
                *depth = (1 + tombstone.directory_count + MAX_EXTRA_DEPTH).max(*depth);
            }
            by_identity.extend(tombstone.evidence.get_identity().map(|identity| (identity, path)));
        }
        let match_file = |path: PathBuf| {
            let stamp = Stamp::read(&path)?;
            let identity = self.key.compute_fingerprint(Subject::Identity(stamp));
            let hash_path = || self.key.compute_fingerprint(Subject::from_path(&path));
            let find_edited = || self.by_file_id.get(&self.key.hash_file_id(stamp)?);
            let key =
                by_identity.get(&identity).or_else(find_edited).copied().unwrap_or_else(hash_path);
            let tombstone @ &Tombstone { directory_count, size, evidence, .. } =
                self.by_path.get(&key)?;
            let parent = path.ancestors().nth(1 + directory_count);
            let has_same_depth = tombstone.iter_roots().any(|root| Some(root) == parent);
            let directory_count = if has_same_depth { directory_count } else { 0 };
            let has_identity = evidence.get_identity() == Some(identity);
            let read_content = || has_identity.then(|| self.read_downloaded_content(&path))?;
            let content = evidence
                .get_content()
                .or_else(read_content)
                .map(|content| ExpectedContent { key: self.key, content, verified_state: None });
            let file = SavedFile { path: path.clone(), size, directory_count };
            let is_own = evidence.is_own();
            let is_origin_unknown = evidence.to_origin().is_unknown(stamp, self.key);
            Some((
                path,
                (
                    key,
                    RecordedFile {
                        file,
                        is_disk_absent: false,
                        is_own,
                        is_origin_unknown,
                        content,
                    },
                ),
            ))
        };
        (depths.into_iter())
            .flat_map(|(directory, depth)| WalkDir::new(directory).max_depth(depth))
            .filter_map(|entry| match_file(entry.ok()?.into_path()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use vesna_proto::ContentHash;

    use super::*;

    #[test]
    fn version_1_tombstone_identifies_only_downloaded_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.mp3");
        std::fs::write(&path, b"talk").unwrap();
        for downloaded in [b"talk", b"edit"] {
            let mut restrictions = Restrictions::default();
            let id = restrictions.create_decision(Verdict::Downloaded);
            restrictions.mark_content(id, ContentHash::from_content(downloaded), 4);
            let identity =
                restrictions.compute_fingerprint(Subject::Identity(Stamp::read(&path).unwrap()));
            let tombstone = Tombstone {
                output_directory: directory.path().as_os_str().into(),
                directory_count: 0,
                evidence: Evidence::Identity(identity),
                size: 4,
                created_at_unix_s: 0,
                extension: TombstoneExtension::default(),
            };
            restrictions.tombstones.insert(identity, tombstone);
            let (_, recorded) = &restrictions.copy_tombstones().find_files()[&path];
            assert_eq!(recorded.content.is_some(), downloaded == b"talk");
        }
    }
}
