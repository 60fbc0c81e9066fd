//! Gives a collection a directory that already has its files, as after a rename or a restore.
//!
//! The caller reads the disk. It compares that only with the content that the user has requested
//! for the same series before, so that no stranger's list can test which files are there.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::{ContentHash, Time};

use super::collection::FoundDirectory;
use crate::entry::Role;
use crate::plan::SeriesId;
use crate::{
    Action, Change, Downloads, FileRecord, Listing, NewEdition, Pending, get_retracted_directory,
};

/// An opened edition that a new one may follow.
pub struct Predecessor {
    /// Its request.
    pub id: u64,
    /// Its directory.
    pub directory: PathBuf,
    /// Its content.
    pub listing: Arc<Listing>,
    /// The intact files in `directory`.
    pub saved_files: Vec<FileRecord>,
}

impl Downloads {
    /// Returns the opened editions that `edition`, the content of `id`, may follow.
    pub fn describe_predecessors(&self, id: u64, edition: &NewEdition) -> Vec<Predecessor> {
        let predecessors = self.list_predecessors(id, edition).into_iter();
        let described = predecessors.map(|(entry, earlier)| {
            let saved = self.entries.iter_below(&earlier.directory).filter(|own| own.is_saved());
            Predecessor {
                id: entry.id,
                directory: earlier.directory.clone(),
                listing: earlier.listing.clone(),
                saved_files: saved.filter_map(|own| own.to_record()).collect(),
            }
        });
        described.collect()
    }

    /// Returns the hashes of the downloads in `directory` and in that of its retracted files, all of
    /// which a collection there would delete. Returns `None` if a request has one, or that directory.
    pub fn list_unrequested_hashes(&self, directory: &Path) -> Option<HashSet<ContentHash>> {
        if self.iter_collections().any(|(_, other)| other.directory.starts_with(directory)) {
            return None;
        }
        let retracted = self.entries.iter_below(&get_retracted_directory(directory));
        let files =
            self.entries.iter_below(directory).chain(retracted).filter(|own| own.has_file());
        files.map(|own| matches!(own.role, Role::Unrequested).then_some(own.hash)).collect()
    }

    /// Returns whether the directory of `found` has no other download than those with its hashes.
    pub fn can_take_directory(&self, found: &FoundDirectory) -> bool {
        self.list_unrequested_hashes(&found.path).is_some_and(|own| own.is_subset(&found.hashes))
    }

    /// Returns the series of `id`, if that is a collection.
    pub fn get_series_id(&self, id: u64) -> Option<SeriesId> {
        Some(self.get_collection(id)?.listing.compute_series_id())
    }

    /// Returns whether the file at `path` has a record, and belongs to no request or collection.
    pub fn is_unrequested(&self, path: &Path) -> bool {
        self.entries.iter_by_path(path).any(|entry| matches!(entry.role, Role::Unrequested))
    }

    /// Returns the found directory of `edition`, if it may take that.
    pub(super) fn check_found_directory<'a>(&self, edition: &'a NewEdition) -> Option<&'a Path> {
        let found = edition.found_directory.as_ref().filter(|_| !edition.is_key_retired)?;
        self.can_take_directory(found).then_some(&found.path)
    }

    /// Gives the collection `id` the `directory` in which the storage has recorded its files. It
    /// selects again those that have stayed in the former one.
    pub fn move_collection(
        &mut self,
        now: Time,
        id: u64,
        directory: PathBuf,
        mount_point: Option<PathBuf>,
    ) {
        let Some(old_directory) = self.get_collection(id).map(|old| old.directory.clone()) else {
            return;
        };
        if self.entries.collections_by_directory.contains_key(&directory) {
            return;
        }
        let mut selected = self.get_choices(id).selected;
        for member in self.entries.iter_members(id).filter(|own| own.is_saved()) {
            if let Role::Member { membership, .. } = member.role
                && !self.is_cleared(member)
            {
                selected.entry(membership.index).or_insert(Pending::RUNNING);
            }
        }
        let (records, unfinished_hashes) = self.remove_members(id);
        self.update_collection(id, |collection| {
            collection.request.output_path = directory.parent().map(|parent| parent.join(""));
            collection.request.mount_point = mount_point;
            collection.directory = directory.clone();
        });
        records.into_iter().for_each(|record| self.add_record_entry(record));
        self.create_members(id, selected);
        unfinished_hashes.into_iter().for_each(|hash| self.advance_transfer(now, hash));
        self.actions.push_back(Action::ReserveDirectory(directory));
        self.actions.push_back(Action::ReleaseDirectory(old_directory));
        self.report_change(id, Change::State);
    }
}
