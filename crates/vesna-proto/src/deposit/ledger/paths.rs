//! Infers the path of a missing recording from the other files of its directory.
//!
//! An inferred path only withholds a file or shortens its directory, and never deletes it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::{Ledger, Record};
use crate::ContentHash;
use crate::deposit::{FileOrigin, LibraryFile, PublisherStorage};

/// The old and the new parent directory of files that have moved.
pub(super) type DirectoryMoves = BTreeMap<PathBuf, PathBuf>;

impl Ledger {
    /// Returns the old and the new directory of `listed`, if it has moved and is not a copy.
    pub(super) fn find_directory_move(&self, listed: &LibraryFile) -> Option<(PathBuf, PathBuf)> {
        let record = self.records.get(&listed.file.hash).filter(|record| {
            record.rank.is_none()
                && record.file_id == listed.file_id
                && record.origin.as_ref() != Some(&listed.origin)
        })?;
        let (old, new) = (record.get_parent_path()?, listed.origin.get_path()?.parent()?);
        (old != new).then(|| (old.into(), new.into()))
    }

    /// Returns the moves of `hashes` to the removed directory `path` that no scan has found.
    pub(super) fn find_unscanned_moves(
        &self,
        hashes: &BTreeSet<ContentHash>,
        path: &Path,
    ) -> DirectoryMoves {
        let records = hashes.iter().filter_map(|hash| self.records.get(hash));
        let old_paths = records
            .filter(|record| record.rank.is_none() && !record.is_deleted && !record.is_disk_absent)
            .filter_map(|record| record.origin.as_ref()?.get_path())
            // With the same extension, `path` is the moved file itself.
            .filter(|old| !old.starts_with(path) && old.extension() != path.extension());
        old_paths.filter_map(|old| Some((old.parent()?.into(), path.into()))).collect()
    }

    /// Moves the missing recordings with each old directory of `moves` that no longer exists, and
    /// with its ancestors up to the one that was renamed.
    pub(super) fn follow_directory_moves(
        &mut self,
        storage: &impl PublisherStorage,
        moves: &DirectoryMoves,
    ) {
        let mut renames = BTreeMap::new();
        for (old, new) in moves {
            for (old, new) in old.ancestors().zip(new.ancestors()) {
                if !storage.is_path_absent(old) {
                    break;
                }
                renames.insert(old, new);
                if old.file_name() != new.file_name() {
                    break;
                }
            }
        }
        if renames.is_empty() {
            return;
        }
        let rename_path = |path: &Path| {
            let old = path.ancestors().skip(1).find(|old| renames.contains_key(old))?;
            Some(FileOrigin::from_path(&renames[old].join(path.strip_prefix(old).ok()?)))
        };
        for record in self.records.values_mut().filter(|record| record.rank.is_none()) {
            let path = record.get_inferred_path().or_else(|| record.origin.as_ref()?.get_path());
            if let Some(origin) = path.and_then(rename_path) {
                (record.inferred_origin, self.needs_save) = (Some(origin), true);
            }
        }
    }

    /// Assigns each adopted recording to the directory, or else the share, to which at least as many
    /// adopted files have returned as are missing. A few recovered files do not locate an archive.
    pub(super) fn infer_adopted_origins(&mut self) {
        let is_adopted = |record: &Record| record.origin.is_none() && record.is_recording();
        let hashes =
            self.select_hashes(|record| is_adopted(record) && record.inferred_origin.is_none());
        if hashes.is_empty() {
            return;
        }
        let mut missing_counts = BTreeMap::<&str, usize>::new();
        let mut parent_counts = BTreeMap::<&str, BTreeMap<&Path, usize>>::new();
        let mut root_counts = BTreeMap::<&Path, usize>::new();
        for record in self.records.values() {
            if is_adopted(record) {
                *missing_counts.entry(&record.file.directory).or_default() += 1;
            } else if let Some(directory) = &record.adopted_directory
                && let Some(parent) = record.get_parent_path()
            {
                *parent_counts.entry(directory).or_default().entry(parent).or_default() += 1;
                let root = parent.ancestors().nth(directory.split_terminator('/').count());
                if let Some(root) = root.filter(|_| parent.ends_with(directory)) {
                    *root_counts.entry(root).or_default() += 1;
                }
            }
        }
        let find_majority = |counts: &BTreeMap<&Path, usize>, missing_count: usize| {
            let (path, &count) = counts.iter().max_by_key(|&(_, count)| count)?;
            (count >= missing_count).then(|| path.to_path_buf())
        };
        let root = find_majority(&root_counts, missing_counts.values().sum());
        let find_parent = |(&directory, &missing_count): (&&str, &usize)| {
            let parent = (parent_counts.get(directory))
                .and_then(|counts| find_majority(counts, missing_count))
                .or_else(|| Some(root.as_ref()?.join(directory)))?;
            Some((directory.to_owned(), parent))
        };
        let parents = BTreeMap::from_iter(missing_counts.iter().filter_map(find_parent));
        for hash in hashes {
            if let Some(record) = self.records.get_mut(&hash)
                && let Some(parent) = parents.get(&record.file.directory)
            {
                let origin = FileOrigin::from_path(&parent.join(&record.file.name));
                (record.inferred_origin, self.needs_save) = (Some(origin), true);
            }
        }
    }
}

impl Record {
    pub(super) fn get_inferred_path(&self) -> Option<&Path> {
        self.inferred_origin.as_ref()?.get_path()
    }
}
