//! The records apart from their node: for the wipe, which destroys that first, and for a backup.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_downloads::{Deletion, Presence};

use super::record::resolve_parent;
use super::state::Edit;
use super::tombstone::{assign_tombstones, find_files};
use super::trash::{delete_trash_info, find_trashed_files};
use super::{
    DOWNLOAD_TOMBSTONES, DOWNLOADS, DayCount, DownloadOrigin, DownloadRecord, DownloadRecords,
    StoredPath, Tombstone,
};
use crate::error::IoResultExt;
use crate::library_state::HashKey;
use crate::{Changeset, DataDirectory, Error, Snapshot};

/// All that a node knows of its downloads.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DownloadInventory {
    /// Each record, with its absolute path.
    pub files: Vec<InventoryFile>,
    /// The downloads that have gone missing.
    pub tombstones: Vec<(Tombstone, DayCount)>,
    /// The shares. A file that is not at its recorded path may be an accepted entry there.
    #[serde(with = "crate::path_format::list")]
    pub share_paths: Vec<PathBuf>,
}

/// The file of a download.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryFile {
    /// Where it is.
    #[serde(with = "crate::path_format")]
    pub path: PathBuf,
    /// What it is.
    pub record: DownloadRecord,
}

impl DownloadRecords {
    /// Returns all records and tombstones.
    pub fn export_inventory(&self) -> DownloadInventory {
        let share_paths = self.library.list_share_paths();
        let state = self.state.read();
        let entries = state.iter_entries().filter(|(_, entry)| entry.erased_at.is_none());
        DownloadInventory {
            files: entries
                .map(|(path, entry)| InventoryFile {
                    path: path.into(),
                    record: entry.record.clone(),
                })
                .collect(),
            tombstones: state.iter_tombstones().map(|(found, age)| (found.clone(), age)).collect(),
            share_paths,
        }
    }
}

impl DownloadInventory {
    /// The tables that [`Self::from_snapshot`] reads.
    pub const TABLE_NAMES: [&str; 2] = [DOWNLOADS.name(), DOWNLOAD_TOMBSTONES.name()];

    /// Reads all but `share_paths` from `snapshot` of `data_directory`.
    pub fn from_snapshot(snapshot: &Snapshot, data_directory: &Path) -> Result<Self, Error> {
        let data_directory = data_directory.canonicalize().unwrap_or(data_directory.to_owned());
        let to_file = |(StoredPath(path), mut record): (_, DownloadRecord)| {
            record.mount_point = record.mount_point.map(|path| data_directory.join(path));
            InventoryFile { path: data_directory.join(path), record }
        };
        Ok(Self {
            files: snapshot.load_rows(DOWNLOADS)?.into_iter().map(to_file).collect(),
            tombstones: snapshot.load_rows(DOWNLOAD_TOMBSTONES)?,
            share_paths: Vec::new(),
        })
    }

    /// Returns it as a backup holds it: with a tombstone for each record, and so without names.
    pub fn erase_names(self) -> Result<Self, Error> {
        let (key, mut tombstones) = (self.choose_key()?, self.tombstones);
        let files = self.files.iter().filter(|file| !file.record.is_pending());
        let converted =
            files.filter_map(|file| Tombstone::from_record(key, &file.path, &file.record));
        tombstones.extend(converted.map(|tombstone| (tombstone, DayCount::new(0))));
        // Another operating system could not read a path that is not Unicode.
        for location in tombstones.iter_mut().filter_map(|(found, _)| found.location.as_mut()) {
            location.output_directory = location.output_directory.to_string_lossy().as_ref().into();
        }
        Ok(Self { tombstones, ..Self::default() })
    }

    /// Adds those of the tombstones of `backup` whose files are on disk without a record, or may be
    /// on an absent disk. This inventory may be the older one, and a deleted download leaves nothing in it.
    pub fn add_found_tombstones(&mut self, backup: Self) {
        let paths: HashSet<&Path> = (self.files.iter())
            .map(|file| file.record.canonical_path.as_deref().unwrap_or(&file.path))
            .collect();
        let tombstones = backup.tombstones.iter().map(|(tombstone, _)| tombstone);
        let files = find_files(tombstones, |path| paths.contains(path), || false);
        let found: HashSet<_> = files.into_iter().flat_map(|file| file.tombstones).collect();
        let may_be_absent = |tombstone: &Tombstone| {
            let is_recorded = |file: &InventoryFile| {
                file.record.size == tombstone.size && tombstone.has_content(&file.record.hash)
            };
            tombstone.location.as_ref().is_some_and(|location| {
                // A created output directory is deleted with its last download.
                let mut directories = location.output_directory.ancestors();
                directories.nth(location.is_output_created.into()).is_some_and(|it| !it.exists())
            }) && !self.files.iter().any(is_recorded)
        };
        let mut rows = backup.tombstones.clone();
        rows.retain(|(tombstone, _)| found.contains(tombstone) || may_be_absent(tombstone));
        self.tombstones.append(&mut rows);
    }

    /// Adds the changes that store the records and the tombstones in `directory`.
    pub fn add_changes(&self, directory: &DataDirectory, changes: &mut Changeset) {
        for InventoryFile { path, record } in &self.files {
            Edit::Put(path.clone(), record.clone().into()).add_changes(directory, changes);
        }
        for (tombstone, age) in &self.tombstones {
            changes.put(DOWNLOAD_TOMBSTONES, tombstone, age);
        }
    }

    /// Returns whether it knows of no download.
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.tombstones.iter().all(|(found, _)| found.location.is_none())
    }

    /// Returns one inventory for each disk that has an output directory. It reads no disk, so one
    /// that no record names counts as the disk on which it is mounted.
    pub fn split_by_disk(&self) -> Vec<Self> {
        let mount_points = BTreeSet::from_iter(
            self.files.iter().filter_map(|it| it.record.mount_point.as_deref()),
        );
        let find_disk = |directory: &Path| {
            directory.ancestors().find_map(|path| mount_points.get(path).copied())
        };
        let create_inventory = || Self { share_paths: self.share_paths.clone(), ..Self::default() };
        let mut inventories = BTreeMap::new();
        for file @ InventoryFile { path, record } in &self.files {
            let path = record.canonical_path.as_deref().unwrap_or(path);
            let disk = find_disk(record.get_output_directory(path));
            inventories.entry(disk).or_insert_with(create_inventory).files.push(file.clone());
        }
        for row @ (tombstone, _) in &self.tombstones {
            let disk = tombstone.location.as_ref().and_then(|it| find_disk(&it.output_directory));
            inventories.entry(disk).or_insert_with(create_inventory).tombstones.push(row.clone());
        }
        inventories.into_values().collect()
    }

    /// Returns the number of downloads that had gone missing before the wipe.
    pub fn count_missing(&self) -> u64 {
        self.tombstones.iter().filter(|(found, _)| found.location.is_some()).count() as u64
    }

    /// Passes `visit` every file that is a download or is at the path of one, also on an absent
    /// disk or in the trash. Returns how many others the user has deleted by hand, or moved elsewhere.
    ///
    /// Unchanged files come first, the smallest first, so that no search or hash holds them up.
    /// It calls `report_progress` between its reads of the disk.
    pub fn visit_files(
        &self,
        report_progress: &dyn Fn(),
        mut visit: impl FnMut(InventoryFile),
    ) -> u64 {
        let is_cancelled = || {
            report_progress();
            false
        };
        let key = self.choose_key().unwrap_or_default();
        let mut tombstones = Vec::from_iter(self.tombstones.iter().map(|(found, _)| found.clone()));
        let mut missing: HashSet<_> =
            tombstones.iter().filter(|found| found.location.is_some()).cloned().collect();
        let (mut unchanged_files, mut changed_files) = (Vec::new(), Vec::new());
        // A kill may have come between a rename and the commit of its record.
        let files = Vec::from_iter(self.files.iter().map(|file| {
            report_progress();
            match file.record.find_renamed_file(&file.path) {
                Some((path, record)) => InventoryFile { path, record },
                None => file.clone(),
            }
        }));
        for file @ InventoryFile { path, record } in &files {
            report_progress();
            let tombstone = Tombstone::from_record(key, path, record);
            match record.read_state(path) {
                Err(Presence::Gone) if record.is_pending() => continue,
                Err(Presence::Gone) => missing.extend(tombstone.clone()),
                Ok(state) if record.verified_stat != Some(state.stat) && tombstone.is_some() => {
                    changed_files.push((resolve_parent(path), file, state));
                }
                _ => unchanged_files.push(file),
            }
            tombstones.extend(tombstone);
        }
        let paths = unchanged_files.iter().map(|file| resolve_parent(&file.path));
        let visited_paths: HashSet<_> = paths.inspect(|_| report_progress()).collect();
        unchanged_files.sort_by_key(|file| file.record.size);
        unchanged_files.into_iter().cloned().for_each(&mut visit);

        // The search hashes each changed file, which may be another download by now.
        let mut found_files =
            find_files(&tombstones, |path| visited_paths.contains(path), is_cancelled);
        let found_indexes: HashMap<_, _> = found_files
            .iter()
            .enumerate()
            .map(|(index, found)| (found.path.clone(), index))
            .collect();
        for (canonical_path, file, state) in changed_files {
            if let Some(&index) = found_indexes.get(&canonical_path) {
                // Only the record, and not its tombstone, shows that the file was written again.
                let found = &mut found_files[index].record;
                if found.hash == file.record.hash && file.record.is_unproven(state) {
                    found.origin = DownloadOrigin::Unproven;
                }
                missing.extend(Tombstone::from_record(key, &file.path, &file.record));
            } else {
                visit(file.clone());
            }
        }
        for found in &mut found_files {
            if !found.tombstones.iter().any(|tombstone| tombstone.has_path(&found.path))
                && self.share_paths.iter().any(|share| found.path.starts_with(share))
            {
                found.record.origin = DownloadOrigin::Unproven;
            }
            found.tombstones.retain(|tombstone| missing.contains(*tombstone));
        }
        for tombstone in assign_tombstones(&found_files).into_iter().flatten() {
            missing.remove(tombstone);
        }
        for found in found_files {
            visit(InventoryFile { path: found.path, record: found.record });
        }
        let trashed_files = find_trashed_files(&missing, is_cancelled);
        let trashed_count = assign_tombstones(&trashed_files).into_iter().flatten().count();
        for found in trashed_files {
            visit(InventoryFile { path: found.path, record: found.record });
        }
        (missing.len() - trashed_count) as u64
    }

    fn choose_key(&self) -> Result<HashKey, Error> {
        match self.tombstones.first() {
            Some((tombstone, _)) => Ok(tombstone.key),
            None => HashKey::generate().add_context("generate a key for", Path::new("downloads")),
        }
    }
}

impl InventoryFile {
    /// Durably deletes the file if `deletion` allows that, and returns whether there was one. The
    /// user's own file stays. It calls `report_progress` while it hashes the file.
    pub fn delete_file(
        &self,
        deletion: Deletion,
        report_progress: &dyn Fn(),
    ) -> Result<bool, Error> {
        let Self { path, record } = self;
        let has_file = record.check_deletion(path, deletion, || {
            report_progress();
            false
        })?;
        if has_file {
            fs::remove_file(path).allow_missing().add_context("delete", path)?;
        }
        record.remove_empty_directories(path)?;
        path.ancestors().nth(record.directory_count).into_iter().for_each(delete_trash_info);
        Ok(has_file)
    }
}
