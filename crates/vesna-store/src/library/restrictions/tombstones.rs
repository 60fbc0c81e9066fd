//! Finds a download that is not at its recorded path, or whose path is no longer recorded.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_downloads::SavedFile;
use walkdir::WalkDir;

use super::{Change, DownloadRecord, RETENTION_S, Restrictions};
use crate::RecordedFile;
use crate::library::ExpectedContent;
use crate::library::entry::Stamp;
use crate::library::fingerprint::{Fingerprint, FingerprintKey, Subject};

/// How many directory levels below its old one a moved download is still found. The output
/// directory may be the home directory, so the search must be shallow.
const MAX_EXTRA_DEPTH: usize = 2;

/// Describes a missing download without its name. Its key is the fingerprint of its last path,
/// or of its identity once other content has that path.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::library) struct Tombstone {
    /// The directory that the user chose.
    output_directory: Arc<OsStr>,
    directory_count: usize,
    evidence: Evidence,
    size: u64,
    created_at_unix_s: u64,
}

/// What recognizes the file of a [`Tombstone`]. Format version 1 has the first two variants.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Evidence {
    None,
    Identity(Fingerprint),
    Content { identity: Option<Fingerprint>, content: Fingerprint },
}

impl Evidence {
    fn get_identity(self) -> Option<Fingerprint> {
        match self {
            Self::None => None,
            Self::Identity(identity) => Some(identity),
            Self::Content { identity, .. } => identity,
        }
    }

    fn get_content(self) -> Option<Fingerprint> {
        if let Self::Content { content, .. } = self { Some(content) } else { None }
    }
}

impl Tombstone {
    fn new(path: &OsStr, record: &DownloadRecord) -> Self {
        Self {
            output_directory: record.get_output_directory(path.as_ref()).as_os_str().into(),
            directory_count: record.directory_count,
            evidence: Evidence::Content { identity: record.identity, content: record.content },
            size: record.size,
            created_at_unix_s: record.presence_since_unix_s,
        }
    }
}

impl Restrictions {
    /// Gives the canonical `path` a tombstone if its `record` is not stored, and otherwise none.
    /// A download of other content that had `path` keeps a tombstone.
    pub(super) fn update_tombstone(&mut self, path: &OsStr, record: Option<&DownloadRecord>) {
        let fingerprint = self.compute_fingerprint(Subject::from_path(path));
        let previous = (self.get_download(path).filter(|previous| previous.has_created_file()))
            .map(|previous| Tombstone::new(path, previous))
            .or_else(|| self.tombstones.get(&fingerprint).cloned());
        if let Some((previous, record)) = previous.zip(record)
            && previous.evidence.get_content().is_some_and(|content| content != record.content)
            && let Some(identity) = previous.evidence.get_identity()
        {
            let replaced =
                Tombstone { created_at_unix_s: record.presence_since_unix_s, ..previous };
            self.make_change(Change::Tombstone(identity, Some(replaced.into())));
        }
        let tombstone = (record.filter(|record| !record.is_stored() && record.has_created_file()))
            .map(|record| Tombstone::new(path, record));
        if self.tombstones.get(&fingerprint) != tombstone.as_ref() {
            self.make_change(Change::Tombstone(fingerprint, tombstone.map(Box::new)));
        }
    }

    pub(super) fn expire_tombstones(&mut self, now_unix_s: u64) {
        let expired = (self.tombstones.iter())
            .filter(|(_, tombstone)| tombstone.created_at_unix_s + RETENTION_S <= now_unix_s);
        for fingerprint in Vec::from_iter(expired.map(|(&fingerprint, _)| fingerprint)) {
            self.make_change(Change::Tombstone(fingerprint, None));
        }
    }

    pub(in crate::library) fn copy_tombstones(&self) -> Tombstones {
        Tombstones { key: self.key, by_path: self.tombstones.clone() }
    }
}

/// The downloads to search for. It holds no lock.
pub(in crate::library) struct Tombstones {
    key: FingerprintKey,
    by_path: HashMap<Fingerprint, Tombstone>,
}

impl Tombstones {
    pub(in crate::library) fn new(key: FingerprintKey) -> Self {
        Self { key, by_path: HashMap::new() }
    }

    /// Adds the download that is missing from the canonical `path`, and returns its key.
    pub(in crate::library) fn insert(
        &mut self,
        path: &OsStr,
        record: &DownloadRecord,
    ) -> Fingerprint {
        let fingerprint = self.key.compute_fingerprint(Subject::from_path(path));
        self.by_path.insert(fingerprint, Tombstone::new(path, record));
        fingerprint
    }

    pub(in crate::library) fn remove(&mut self, key: Fingerprint) {
        self.by_path.remove(&key);
    }

    pub(in crate::library) fn len(&self) -> usize {
        self.by_path.len()
    }

    /// Returns each file that has the identity or the path of a tombstone, with that one's key.
    pub(in crate::library) fn find_files(&self) -> HashMap<PathBuf, (Fingerprint, RecordedFile)> {
        let (mut depths, mut by_identity) = (HashMap::new(), HashMap::new());
        for (&path, tombstone) in &self.by_path {
            let depth = depths.entry(&*tombstone.output_directory).or_default();
            *depth = (1 + tombstone.directory_count + MAX_EXTRA_DEPTH).max(*depth);
            by_identity.extend(tombstone.evidence.get_identity().map(|identity| (identity, path)));
        }
        let match_file = |path: PathBuf| {
            let identity = self.key.compute_fingerprint(Subject::Identity(Stamp::read(&path)?));
            let hash_path = || self.key.compute_fingerprint(Subject::from_path(&path));
            let key = by_identity.get(&identity).copied().unwrap_or_else(hash_path);
            let &Tombstone { ref output_directory, directory_count, size, evidence, .. } =
                self.by_path.get(&key)?;
            let has_same_depth =
                path.ancestors().nth(1 + directory_count) == Some(Path::new(output_directory));
            let directory_count = if has_same_depth { directory_count } else { 0 };
            let content = (evidence.get_content()).map(|content| ExpectedContent {
                key: self.key,
                content,
                verified_state: None,
            });
            let file = SavedFile { path: path.clone(), size, directory_count };
            Some((
                path,
                (key, RecordedFile { file, is_disk_absent: false, is_own: false, content }),
            ))
        };
        (depths.into_iter())
            .flat_map(|(directory, depth)| WalkDir::new(directory).max_depth(depth))
            .filter_map(|entry| match_file(entry.ok()?.into_path()))
            .collect()
    }
}
