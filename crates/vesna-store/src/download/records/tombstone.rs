//! What remains of a download whose file is not at its path: enough to recognize it, but no name.
//!
//! [`Tombstone::describes_path`] and [`Tombstone::to_record`] are the rule by which a file counts
//! as a download. A record is converted to a tombstone to apply it.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_downloads::{SavedFile, SeriesId};
use vesna_proto::ContentHash;
use walkdir::WalkDir;

use super::download_stat::ObservedFile;
use super::{DownloadOrigin, DownloadRecord};
use crate::library_state::{HashKey, KeyedHash};

/// The key of [`super::DOWNLOAD_TOMBSTONES`].
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tombstone {
    /// The key of its keyed hashes. A restore brings tombstones with other keys.
    pub key: HashKey,
    /// Of the content's hash.
    pub content: KeyedHash,
    /// In bytes.
    pub size: u64,
    /// Where the file was. A download that was deleted has none: its tombstone only keeps a copy
    /// in a share from being accepted as a new file.
    pub location: Option<TombstoneLocation>,
}

/// Where the file of a [`Tombstone`] was, and may return.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TombstoneLocation {
    /// The canonical path of the directory that the user chose.
    #[serde(with = "crate::path_format")]
    pub output_directory: PathBuf,
    /// See [`DownloadRecord::directory_count`].
    pub directory_count: usize,
    /// Of the file's canonical path.
    pub path: KeyedHash,
    /// Of the canonical path of the topmost directory that the node created in `output_directory`.
    pub created_directory: Option<KeyedHash>,
    /// See [`DownloadRecord::is_output_created`].
    pub is_output_created: bool,
    /// See [`DownloadRecord::created_ns`].
    pub created_ns: u64,
    /// Whether the record had [`DownloadOrigin::Unproven`].
    pub is_unproven: bool,
    /// See [`DownloadRecord::series_id`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series_id: Option<SeriesId>,
}

/// A file that [`find_files`] has found to be a download.
pub(super) struct FoundFile<'a> {
    pub(super) path: PathBuf,
    pub(super) record: DownloadRecord,
    /// The tombstones that describe it.
    pub(super) tombstones: Vec<&'a Tombstone>,
}

impl Tombstone {
    /// Describes the download at `path`, unless it is the user's own file.
    pub(super) fn from_record(key: HashKey, path: &Path, record: &DownloadRecord) -> Option<Self> {
        if record.origin == DownloadOrigin::Found {
            return None;
        }
        let path = record.canonical_path.as_deref().unwrap_or(path);
        let hash_path = |path| key.hash_path(path);
        let location = TombstoneLocation {
            output_directory: record.get_output_directory(path).to_owned(),
            directory_count: record.directory_count,
            path: hash_path(path),
            created_directory: record.get_created_directory(path).map(hash_path),
            is_output_created: record.is_output_created,
            created_ns: record.created_ns,
            is_unproven: record.origin == DownloadOrigin::Unproven,
            series_id: record.series_id,
        };
        Some(Self { location: Some(location), ..Self::from_content(key, record) })
    }

    /// Describes only the content of `record`.
    pub(super) fn from_content(key: HashKey, record: &DownloadRecord) -> Self {
        let content = key.hash_content(&record.hash);
        Self { key, content, size: record.size, location: None }
    }

    pub(super) fn get_series_id(&self) -> Option<SeriesId> {
        self.location.as_ref()?.series_id
    }

    pub(super) fn has_content(&self, hash: &ContentHash) -> bool {
        self.content == self.key.hash_content(hash)
    }

    /// Returns whether the canonical `path` is the recorded one.
    pub(super) fn has_path(&self, path: &Path) -> bool {
        let has_path = |location: &TombstoneLocation| location.path == self.key.hash_path(path);
        self.location.as_ref().is_some_and(has_path)
    }

    /// Returns whether the file in `state` at the canonical `path` is this download, if it has the
    /// content. Users keep files of their own in an output directory, so a copy there is not.
    pub(super) fn describes_path(&self, path: &Path, state: ObservedFile) -> bool {
        let Some(location) = &self.location else { return false };
        self.has_path(path)
            || (self.count_created_directories(path) > 0
                && !state.is_older_than(location.created_ns))
            || (self.is_in_created_output(path) && self.describes_moved_file(state))
    }

    fn is_in_created_output(&self, path: &Path) -> bool {
        (self.location.as_ref()).is_some_and(|found| {
            found.is_output_created && path.starts_with(&found.output_directory)
        })
    }

    /// Returns whether the file in `state` is the very one that was saved, wherever it is now.
    pub(super) fn describes_moved_file(&self, state: ObservedFile) -> bool {
        self.location.as_ref().is_some_and(|location| location.created_ns == state.created_ns)
    }

    /// Returns the record of this download for `file`, which has `hash` in `state`.
    pub(super) fn to_record(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        state: ObservedFile,
    ) -> DownloadRecord {
        let mut record = DownloadRecord::new(file, hash, DownloadOrigin::Created, state);
        let path = record.canonical_path.clone().unwrap_or_else(|| file.path.clone());
        record.created_directory_count =
            self.count_created_directories(&path).min(file.directory_count);
        record.is_output_created = self.location.as_ref().is_some_and(|location| {
            location.is_output_created
                && location.output_directory == record.get_output_directory(&path)
        });
        record.series_id = self.get_series_id();
        record.saved_at_unix_s = state.stat.modified_ns / 1_000_000_000;
        if !self.describes_moved_file(state)
            || self.location.as_ref().is_some_and(|location| location.is_unproven)
        {
            record.origin = DownloadOrigin::Unproven;
        }
        record
    }

    /// Returns the number of directories above the canonical `path`, up to the created one, or 0.
    fn count_created_directories(&self, path: &Path) -> usize {
        let created = self.location.as_ref().and_then(|location| location.created_directory);
        let is_created = |directory| Some(self.key.hash_path(directory)) == created;
        path.ancestors().skip(1).position(is_created).map_or(0, |index| index + 1)
    }
}

/// Returns the files that `tombstones` describe, except those whose path `is_excluded`.
///
/// It reads the created directories, and each output directory to the depth of its downloads. It
/// hashes only a file that has the size and a possible path of a download.
pub(super) fn find_files<'a>(
    tombstones: impl IntoIterator<Item = &'a Tombstone>,
    is_excluded: impl Fn(&Path) -> bool,
    is_cancelled: impl Fn() -> bool,
) -> Vec<FoundFile<'a>> {
    let mut searches: HashMap<&Path, Search<'a>> = HashMap::new();
    for tombstone in tombstones {
        if let Some(location) = &tombstone.location {
            searches.entry(&location.output_directory).or_default().add(tombstone, location);
        }
    }
    let mut files: HashMap<PathBuf, FoundFile<'a>> = HashMap::new();
    for (directory, search) in searches {
        for path in search.iter_paths(directory).take_while(|_| !is_cancelled()) {
            if !is_excluded(&path)
                && let Some(found) = search.match_file(directory, path, &is_cancelled)
            {
                match files.get_mut(&found.path) {
                    Some(other) => other.tombstones.extend(found.tombstones),
                    None => _ = files.insert(found.path.clone(), found),
                }
            }
        }
    }
    let mut files = Vec::from_iter(files.into_values());
    files.sort_by(|left, right| left.path.cmp(&right.path));
    files
}

/// The tombstones of one output directory.
#[derive(Default)]
struct Search<'a> {
    by_size: HashMap<u64, Vec<&'a Tombstone>>,
    max_directory_count: usize,
    created_directories: HashMap<HashKey, HashSet<KeyedHash>>,
}

impl<'a> Search<'a> {
    fn add(&mut self, tombstone: &'a Tombstone, location: &TombstoneLocation) {
        self.by_size.entry(tombstone.size).or_default().push(tombstone);
        let depth = if location.is_output_created { usize::MAX } else { location.directory_count };
        self.max_directory_count = self.max_directory_count.max(depth);
        let directories = self.created_directories.entry(tombstone.key).or_default();
        directories.extend(location.created_directory);
    }

    fn iter_paths(&self, directory: &Path) -> impl Iterator<Item = PathBuf> {
        let is_created = |path: &Path| {
            (self.created_directories.iter())
                .any(|(key, hashes)| hashes.contains(&key.hash_path(path)))
        };
        let entries = WalkDir::new(directory).into_iter().filter_entry(move |entry| {
            !entry.file_type().is_dir()
                || entry.depth() <= self.max_directory_count
                || entry.path().ancestors().any(is_created)
        });
        entries.flatten().filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path())
    }

    fn match_file(
        &self,
        directory: &Path,
        path: PathBuf,
        is_cancelled: impl Fn() -> bool,
    ) -> Option<FoundFile<'a>> {
        let state = ObservedFile::read(&path).ok()??;
        let candidates = self.by_size.get(&state.stat.size)?;
        if !candidates.iter().any(|tombstone| tombstone.describes_path(&path, state)) {
            return None;
        }
        let hash = state.compute_hash(&path, is_cancelled).ok()??;
        let mut tombstones = candidates.clone();
        tombstones.retain(|other| other.has_content(&hash) && other.describes_path(&path, state));
        tombstones
            .sort_by_key(|other| (!other.describes_moved_file(state), !other.has_path(&path)));
        let directory_count = path.strip_prefix(directory).ok()?.iter().count() - 1;
        let file = SavedFile { path, size: state.stat.size, directory_count };
        let record = tombstones.first()?.to_record(&file, hash, state);
        Some(FoundFile { path: file.path, record, tombstones })
    }
}

/// Gives each of `files` the best of its tombstones that no other has, if there is one.
pub(super) fn assign_tombstones<'a>(files: &[FoundFile<'a>]) -> Vec<Option<&'a Tombstone>> {
    type Criterion = fn(&Tombstone, &FoundFile<'_>) -> bool;
    let criteria: [Criterion; 3] = [
        |tombstone, file| tombstone.has_path(&file.path),
        |tombstone, file| {
            let created_ns = tombstone.location.as_ref().map(|location| location.created_ns);
            created_ns == Some(file.record.created_ns)
        },
        |_, _| true,
    ];
    let (mut assigned, mut taken) = (vec![None; files.len()], HashSet::new());
    for is_match in criteria {
        for (slot, file) in assigned.iter_mut().zip(files).filter(|(slot, _)| slot.is_none()) {
            let mut matches = file.tombstones.iter().copied().filter(|other| is_match(other, file));
            *slot = matches.find(|&tombstone| taken.insert(tombstone));
        }
    }
    assigned
}
