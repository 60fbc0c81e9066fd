//! The records in memory, their indexes, and the edits that change them.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use vesna_downloads::Presence;
use vesna_proto::ContentHash;

use super::{
    DOWNLOAD_OFFERS, DOWNLOAD_TOMBSTONES, DOWNLOADS, DayCount, DownloadOrigin, DownloadRecord,
    DownloadStat, REQUEST_COMPLETIONS, StoredPath, Tombstone,
};
use crate::error::IoResultExt;
use crate::library_state::{HashKey, KeyedHash};
use crate::{Changeset, DataDirectory, Error};

/// A record, and what this run of the node knows of its file.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct TrackedRecord {
    pub(super) record: DownloadRecord,
    pub(super) presence: Presence,
    pub(super) offer_end_unix_s: Option<u64>,
    /// The metadata with which the file was last found to have another hash.
    pub(super) altered_stat: Option<DownloadStat>,
    /// Since when the entry is in memory only, because its file is gone.
    pub(super) erased_at: Option<Instant>,
}

impl From<DownloadRecord> for TrackedRecord {
    fn from(record: DownloadRecord) -> Self {
        let presence =
            if record.absence.is_some() { Presence::DiskAbsent } else { Presence::Present };
        Self { record, presence, offer_end_unix_s: None, altered_stat: None, erased_at: None }
    }
}

impl TrackedRecord {
    /// Returns whether the file got its name, and is not known to be gone.
    pub(super) fn is_saved(&self) -> bool {
        self.erased_at.is_none() && !self.record.is_pending()
    }
}

/// One change of a transaction.
#[derive(Clone)]
pub(super) enum Edit {
    /// Inserts or replaces an entry. One that has [`TrackedRecord::erased_at`] has no row.
    Put(PathBuf, TrackedRecord),
    Remove(PathBuf),
    EndOffer(PathBuf),
    PutTombstone(Tombstone, DayCount),
    RemoveTombstone(Tombstone),
    /// Stores that the file at `path` has completed the request or the member `id`.
    PutCompletion {
        id: u64,
        path: PathBuf,
        created_ns: u64,
    },
}

impl Edit {
    pub(super) fn add_changes(&self, directory: &DataDirectory, changes: &mut Changeset) {
        let to_key = |path| StoredPath(directory.to_stored_path(path));
        match self {
            Self::Put(path, TrackedRecord { record, offer_end_unix_s, erased_at: None, .. }) => {
                let mount_point =
                    record.mount_point.as_deref().map(|path| directory.to_stored_path(path));
                let record = DownloadRecord { mount_point, ..record.clone() };
                changes.put(DOWNLOADS, &to_key(path), &record);
                match offer_end_unix_s {
                    Some(end_unix_s) => changes.put(DOWNLOAD_OFFERS, &to_key(path), end_unix_s),
                    None => changes.delete(DOWNLOAD_OFFERS, &to_key(path)),
                }
            }
            Self::Put(path, _) | Self::Remove(path) => {
                changes.delete(DOWNLOADS, &to_key(path));
                changes.delete(DOWNLOAD_OFFERS, &to_key(path));
            }
            Self::EndOffer(path) => changes.delete(DOWNLOAD_OFFERS, &to_key(path)),
            Self::PutTombstone(tombstone, age) => changes.put(DOWNLOAD_TOMBSTONES, tombstone, age),
            Self::PutCompletion { id, path, created_ns } => {
                changes.put(REQUEST_COMPLETIONS, id, &to_key(path).compute_digest(*created_ns));
            }
            Self::RemoveTombstone(tombstone) => changes.delete(DOWNLOAD_TOMBSTONES, tombstone),
        }
    }
}

pub(super) struct State {
    /// The key of new tombstones.
    pub(super) key: HashKey,
    entries: BTreeMap<Arc<Path>, TrackedRecord>,
    paths_by_hash: HashMap<ContentHash, Vec<Arc<Path>>>,
    /// The [`DownloadRecord::canonical_path`] of each download that has one.
    linked_paths: Counter<PathBuf>,
    created_directories: Counter<PathBuf>,
    sizes: Counter<u64>,
    tombstones: HashMap<Tombstone, DayCount>,
    /// The keyed hashes in `tombstones`.
    fingerprints: HashMap<HashKey, Counter<KeyedHash>>,
    /// The contents of tombstones that the library has found in a share. Those do not age.
    seen_contents: Mutex<HashSet<KeyedHash>>,
}

impl State {
    pub(super) fn new() -> Result<Self, Error> {
        Ok(Self {
            key: HashKey::generate().add_context("generate a key for", Path::new("downloads"))?,
            entries: BTreeMap::new(),
            paths_by_hash: HashMap::new(),
            linked_paths: Counter::default(),
            created_directories: Counter::default(),
            sizes: Counter::default(),
            tombstones: HashMap::new(),
            fingerprints: HashMap::new(),
            seen_contents: Mutex::default(),
        })
    }

    pub(super) fn get_entry(&self, path: &Path) -> Option<&TrackedRecord> {
        self.entries.get(path)
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = (&Path, &TrackedRecord)> {
        self.entries.iter().map(|(path, entry)| (&**path, entry))
    }

    pub(super) fn list_paths(&self, hash: &ContentHash) -> Vec<Arc<Path>> {
        self.paths_by_hash.get(hash).cloned().unwrap_or_default()
    }

    pub(super) fn get_canonical_path<'a>(&'a self, path: &'a Path) -> &'a Path {
        self.get_entry(path)
            .and_then(|entry| entry.record.canonical_path.as_deref())
            .unwrap_or(path)
    }

    /// Returns whether a stored record has the canonical `path`.
    pub(super) fn has_record(&self, path: &Path) -> bool {
        self.get_entry(path).is_some_and(|entry| entry.erased_at.is_none())
            || self.linked_paths.contains(path)
    }

    pub(super) fn iter_tombstones(&self) -> impl Iterator<Item = (&Tombstone, DayCount)> {
        self.tombstones.iter().map(|(tombstone, age)| (tombstone, *age))
    }

    pub(super) fn has_tombstone(&self, tombstone: &Tombstone) -> bool {
        self.tombstones.contains_key(tombstone)
    }

    /// Returns the tombstones with the content `hash`.
    pub(super) fn list_tombstones(&self, hash: &ContentHash) -> Vec<Tombstone> {
        if self.find_fingerprint(|key| key.hash_content(hash)).is_none() {
            return Vec::new();
        }
        self.tombstones.keys().filter(|tombstone| tombstone.has_content(hash)).cloned().collect()
    }

    /// Returns whether the library has found the content of `tombstone` in a share in this run.
    pub(super) fn is_seen(&self, tombstone: &Tombstone) -> bool {
        self.seen_contents.lock().contains(&tombstone.content)
    }

    /// Returns whether a download has, or had until it went missing, the canonical `path` or `hash`.
    pub(super) fn is_download(&self, path: &Path, hash: Option<&ContentHash>) -> bool {
        let is_downloaded = |path: &Path| {
            self.get_entry(path).is_some_and(|entry| entry.record.origin != DownloadOrigin::Found)
        };
        if let Some(hash) = hash {
            if let Some(content) = self.find_fingerprint(|key| key.hash_content(hash)) {
                self.seen_contents.lock().insert(content);
                return true;
            }
            if self.list_paths(hash).iter().any(|path| is_downloaded(path)) {
                return true;
            }
        }
        is_downloaded(path)
            || self.linked_paths.contains(path)
            || self.find_fingerprint(|key| key.hash_path(path)).is_some()
    }

    pub(super) fn has_size(&self, size: u64) -> bool {
        self.sizes.contains(&size)
    }

    pub(super) fn is_created_directory(&self, directory: &Path) -> bool {
        self.created_directories.contains(directory)
    }

    /// Returns the result of `compute_fingerprint` that a tombstone has.
    fn find_fingerprint(
        &self,
        compute_fingerprint: impl Fn(&HashKey) -> KeyedHash,
    ) -> Option<KeyedHash> {
        self.fingerprints.iter().find_map(|(key, hashes)| {
            Some(compute_fingerprint(key)).filter(|fingerprint| hashes.contains(fingerprint))
        })
    }

    /// Returns whether a later edit has undone `edit`, which was applied as part of a deletion.
    pub(super) fn is_superseded(&self, edit: &Edit) -> bool {
        match edit {
            Edit::Remove(path) => self.get_entry(path).is_some(),
            Edit::PutTombstone(tombstone, _) => !self.has_tombstone(tombstone),
            Edit::RemoveTombstone(tombstone) => self.has_tombstone(tombstone),
            Edit::Put(..) | Edit::EndOffer(_) | Edit::PutCompletion { .. } => false,
        }
    }

    pub(super) fn apply_edit(&mut self, edit: Edit) {
        match edit {
            Edit::Put(path, entry) => {
                self.remove_entry(&path);
                let path = Arc::<Path>::from(path);
                self.count_entry(&path, &entry, 1);
                self.paths_by_hash.entry(entry.record.hash).or_default().push(path.clone());
                self.entries.insert(path, entry);
            }
            Edit::PutCompletion { .. } => {}
            Edit::Remove(path) => self.remove_entry(&path),
            Edit::EndOffer(path) => {
                if let Some(entry) = self.entries.get_mut(&*path) {
                    entry.offer_end_unix_s = None;
                }
            }
            Edit::PutTombstone(tombstone, age) => {
                if !self.has_tombstone(&tombstone) {
                    self.count_tombstone(&tombstone, 1);
                }
                self.tombstones.insert(tombstone, age);
            }
            Edit::RemoveTombstone(tombstone) => {
                if self.tombstones.remove(&tombstone).is_some() {
                    self.count_tombstone(&tombstone, -1);
                }
            }
        }
    }

    fn remove_entry(&mut self, path: &Path) {
        let Some(entry) = self.entries.remove(path) else { return };
        self.count_entry(path, &entry, -1);
        let paths = self.paths_by_hash.entry(entry.record.hash).or_default();
        paths.retain(|other| **other != *path);
        if paths.is_empty() {
            self.paths_by_hash.remove(&entry.record.hash);
        }
    }

    fn count_entry(
        &mut self,
        path: &Path,
        TrackedRecord { record, erased_at, .. }: &TrackedRecord,
        step: i32,
    ) {
        self.sizes.add(record.size, step);
        if let Some(canonical_path) = record.canonical_path.clone().filter(|_| erased_at.is_none())
        {
            self.linked_paths.add(canonical_path, step);
        }
        if let Some(directory) = record.get_created_directory(path) {
            self.created_directories.add(directory.to_owned(), step);
        }
        if record.is_output_created {
            self.created_directories.add(record.get_output_directory(path).to_owned(), step);
        }
    }

    fn count_tombstone(&mut self, tombstone: &Tombstone, step: i32) {
        self.sizes.add(tombstone.size, step);
        let hashes = self.fingerprints.entry(tombstone.key).or_default();
        hashes.add(tombstone.content, step);
        if let Some(location) = &tombstone.location {
            hashes.add(location.path, step);
        }
    }
}

/// A multiset.
struct Counter<K>(HashMap<K, i32>);

impl<K> Default for Counter<K> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Eq + Hash> Counter<K> {
    fn add(&mut self, key: K, step: i32) {
        let count = self.0.remove(&key).unwrap_or(0) + step;
        if count > 0 {
            self.0.insert(key, count);
        }
    }

    fn contains<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.0.contains_key(key)
    }
}
