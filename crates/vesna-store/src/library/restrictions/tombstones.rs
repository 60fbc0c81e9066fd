//! Lets the wipe find a download that has come back from the trash, without storing its name.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_downloads::SavedFile;
use walkdir::{DirEntry, WalkDir};

use super::{Change, DownloadRecord, RETENTION_S, Restrictions};
use crate::library::fingerprint::{Fingerprint, FingerprintKey, Subject};

/// What is stored of a download whose file is gone. Its key is the fingerprint of the file's path.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::library) struct Tombstone {
    /// The directory that the user chose.
    output_directory: Arc<OsStr>,
    /// The paths of the directories between `output_directory` and the file.
    subdirectories: Vec<Fingerprint>,
    size: u64,
    created_at_unix_s: u64,
}

/// A copy of the tombstones, so that no lock is held while directories are read.
pub(in crate::library) struct Tombstones {
    key: FingerprintKey,
    by_path: HashMap<Fingerprint, Tombstone>,
}

impl Restrictions {
    /// Gives the canonical `path` a tombstone if its `record` is not stored, and otherwise none.
    pub(super) fn update_tombstone(&mut self, path: &Path, record: Option<&DownloadRecord>) {
        let hash_path = |path| self.compute_fingerprint(Subject::from_path(path));
        let tombstone = record.filter(|record| !record.is_stored()).map(|record| {
            let subdirectories = path.ancestors().skip(1).take(record.directory_count);
            Tombstone {
                output_directory: record.get_output_directory(path).as_os_str().into(),
                subdirectories: subdirectories.map(hash_path).collect(),
                size: record.size,
                created_at_unix_s: record.presence_since_unix_s,
            }
        });
        let fingerprint = hash_path(path);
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

impl Tombstones {
    /// Returns the downloads at whose paths there is a file again.
    pub(in crate::library) fn find_restored_files(&self) -> Vec<SavedFile> {
        let tombstones = self.by_path.values();
        let roots: HashSet<&OsStr> = tombstones.clone().map(|it| &*it.output_directory).collect();
        let subdirectories: HashSet<_> = tombstones.flat_map(|it| &it.subdirectories).collect();
        let hash_path =
            |entry: &DirEntry| self.key.compute_fingerprint(Subject::from_path(entry.path()));
        let is_relevant = |entry: &DirEntry| {
            !entry.file_type().is_dir() || subdirectories.contains(&hash_path(entry))
        };
        let find_file = |entry: DirEntry| {
            let Tombstone { size, subdirectories, .. } = self.by_path.get(&hash_path(&entry))?;
            let directory_count = subdirectories.len();
            Some(SavedFile { path: entry.into_path(), size: *size, directory_count })
        };
        (roots.into_iter())
            .flat_map(|root| WalkDir::new(root).min_depth(1).into_iter().filter_entry(is_relevant))
            .filter_map(|entry| find_file(entry.ok()?))
            .collect()
    }
}
