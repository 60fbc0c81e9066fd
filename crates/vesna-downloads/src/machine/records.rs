//! Gives each of the storage's records an entry. The records alone say which files are saved.

use std::path::{Path, PathBuf};

use vesna_proto::Time;

use crate::collection::Collection;
use crate::download::Presence;
use crate::entry::{DownloadEntry, Role};
use crate::record::FileRecord;
use crate::{Change, Downloads, Label, Membership, SavedFile};

/// The IDs of the entries that are only a record. Each is derived from the path, so it is the same
/// after a restart and is never that of a request.
const RECORD_IDS: std::ops::Range<u64> = 100_000_000_000..1_000_000_000_000;

impl Downloads {
    /// Handles simultaneous `changes`, each with the path that a record had, and the record unless
    /// it is erased.
    pub fn handle_record_changes(
        &mut self,
        now: Time,
        changes: Vec<(PathBuf, Option<FileRecord>)>,
    ) {
        // All entries are found first, because two files may have exchanged their names.
        let mut renames = Vec::new();
        for (old_path, record) in &changes {
            let Some(record) = record else {
                self.release_path(now, old_path, |_| true);
                continue;
            };
            if record.file.path == *old_path {
                continue;
            }
            // A member keeps its file only while that is in a directory of its collection.
            let collection_id = self.find_owning_collection(&record.file.path).map(|(id, _)| id);
            let keeps_file = |entry: &DownloadEntry| match entry.role {
                Role::Member { membership, .. } => Some(membership.id) == collection_id,
                // A removal that waits for the rename must find the file.
                _ => !entry.is_record_only() || entry.removal.is_some(),
            };
            self.release_path(now, old_path, |entry| {
                entry.hash == record.hash && !keeps_file(entry)
            });
            let entries =
                self.entries.iter_by_path(old_path).filter(|entry| entry.hash == record.hash);
            renames.extend(entries.map(|entry| (entry.id, record.file.clone())));
        }
        for (id, file) in renames {
            self.set_file(id, file);
            self.report_change(id, Change::State);
        }
        for record in changes.into_iter().filter_map(|(_, record)| record) {
            self.apply_record(now, record);
        }
        self.refresh_collections(now);
    }

    /// Updates the entries that have the file of `record`, or adds one.
    pub(super) fn apply_record(&mut self, now: Time, record: FileRecord) {
        let path = &record.file.path;
        self.release_path(now, path, |entry| entry.hash != record.hash);
        let ids = self.list_ids_by_path(path);
        if ids.is_empty() {
            return self.attach_record(now, record);
        }
        for id in ids {
            let has_changed = self.entries.update(id, |entry| {
                let has_changed = entry.presence != record.presence;
                entry.presence = record.presence;
                if entry.state.is_finished() {
                    entry.set_state(record.presence.to_state());
                } else if has_changed && record.presence != Presence::Present {
                    entry.verified_bytes = 0;
                }
                has_changed
            });
            if has_changed == Some(true) {
                self.report_change(id, Change::State);
                self.assign_spare_copy(now, id);
            }
        }
    }

    /// Gives the member `id`, if it has lost its file, an intact copy in its collection's directory
    /// that no other member has.
    fn assign_spare_copy(&mut self, now: Time, id: u64) {
        let Some(member) = self.entries.get(id) else { return };
        let (Role::Member { membership, .. }, Some(collection)) =
            (&member.role, self.find_collection(member))
        else {
            return;
        };
        if member.is_saved() || !member.state.is_finished() || member.removal.is_some() {
            return;
        }
        let collection_id = membership.id;
        let spare_record = (self.entries.iter_by_hash(member.hash))
            .filter(|other| other.is_record_only() && other.is_saved() && other.removal.is_none())
            .filter_map(DownloadEntry::to_record)
            .find(|record| record.file.path.starts_with(&collection.directory));
        if let Some(record) = spare_record {
            self.assign_file(now, id, record);
            self.schedule_renames(collection_id);
            self.report_change(id, Change::State);
        }
    }

    /// Gives `record`, which no entry has, to a listed file that is not saved, or else its own entry.
    fn attach_record(&mut self, now: Time, record: FileRecord) {
        let path = &record.file.path;
        let unsaved = self.find_enclosing_collection(path).and_then(|(id, collection)| {
            let files = collection.listing.files.iter().enumerate();
            let unsaved_files = files.filter(|&(index, file)| {
                let member = self.entries.get(collection.get_member_id(index));
                file.hash == record.hash
                    && member.is_none_or(|member| !member.is_saved() && member.removal.is_none())
            });
            let (index, _) = unsaved_files
                .min_by_key(|(_, file)| !file.is_saved_as(&collection.directory, path))?;
            Some(collection.create_member(id, index, None))
        });
        let Some(member) = unsaved.filter(|_| record.presence == Presence::Present) else {
            return self.add_record_entry(record);
        };
        let (id, hash) = (member.id, member.hash);
        if self.entries.get(id).is_none() {
            self.entries.insert(member);
        }
        self.finish_entry(id, record);
        self.advance_transfer(now, hash);
        self.report_change(id, Change::Completed);
    }

    /// Returns the collection that has `path` in its directory, or in that of its retracted files.
    fn find_owning_collection(&self, path: &Path) -> Option<(u64, &Collection)> {
        self.find_enclosing_collection(path).or_else(|| self.find_retracting_collection(path))
    }

    fn find_enclosing_collection(&self, path: &Path) -> Option<(u64, &Collection)> {
        path.ancestors().find_map(|directory| {
            let id = *self.entries.collections_by_directory.get(directory)?;
            Some((id, self.get_collection(id)?))
        })
    }

    /// Makes `record` the file of the entry `id`, and takes it from entries that are only a record.
    pub(super) fn assign_file(&mut self, now: Time, id: u64, record: FileRecord) {
        let path = record.file.path.clone();
        self.release_path(now, &path, |entry| {
            entry.id != id && (entry.hash != record.hash || entry.is_record_only())
        });
        self.finish_entry(id, record.clone());
        // Another request may have the same file.
        self.apply_record(now, record);
    }

    /// Finishes the entry `id` with `record`. An earlier file of that gets its own entry.
    fn finish_entry(&mut self, id: u64, record: FileRecord) {
        let earlier = self.entries.get(id).and_then(DownloadEntry::to_record);
        self.set_file(id, record.file.clone());
        self.entries.update(id, |entry| entry.set_record(record));
        if let Some(earlier) = earlier
            && self.entries.iter_by_path(&earlier.file.path).next().is_none()
        {
            self.add_record_entry(earlier);
        }
    }

    fn set_file(&mut self, id: u64, file: SavedFile) {
        let Some(entry) = self.entries.get(id) else { return };
        let has_other_path = match (&entry.role, self.find_collection(entry)) {
            (Role::Member { membership, .. }, Some(collection)) => !collection.listing.files
                [membership.index]
                .is_saved_as(&collection.directory, &file.path),
            _ => false,
        };
        self.entries.update(id, |entry| {
            entry.file = Some(file.into());
            if let Role::Member { is_renamed, .. } = &mut entry.role {
                *is_renamed = has_other_path;
            }
        });
    }

    /// Takes the file at `path` from the entries that satisfy `predicate`. A finished one ends.
    fn release_path(&mut self, now: Time, path: &Path, predicate: impl Fn(&DownloadEntry) -> bool) {
        let entries = self.entries.iter_by_path(path).filter(|entry| predicate(entry));
        for id in Vec::from_iter(entries.map(|entry| entry.id)) {
            let has_ended = self.entries.update(id, |entry| {
                entry.file = None;
                entry.presence = Presence::Gone;
                // The answer to a removal must still find the entry.
                entry.state.is_finished() && entry.removal.is_none()
            });
            if has_ended == Some(true) {
                self.drop_entry(now, id);
            }
        }
    }

    /// Adds an entry for `record`, which no request has.
    pub(super) fn add_record_entry(&mut self, record: FileRecord) {
        let path = &record.file.path;
        let collection = self.find_owning_collection(path);
        let role = match collection {
            Some((id, collection)) => {
                Role::Retracted(Membership { id, index: collection.listing.files.len() })
            }
            None => Role::Unrequested,
        };
        let directory_count = match collection {
            Some(_) => record.file.directory_count.saturating_sub(1),
            None => record.file.directory_count,
        };
        let mut names = path.iter().rev().map(|name| name.to_string_lossy());
        let name = names.next().unwrap_or_default().into();
        let mut directories = Vec::from_iter(names.take(directory_count));
        directories.reverse();
        let label = Label { name, directory: directories.join("/"), size: Some(record.file.size) };
        let id = self.derive_record_id(path);
        let mut entry = DownloadEntry::new(id, record.hash, label, role);
        entry.set_record(record);
        self.entries.insert(entry);
        self.report_change(id, Change::State);
    }

    fn derive_record_id(&self, path: &Path) -> u64 {
        let mut hasher = blake3::Hasher::new();
        let mut reader = hasher.update(path.as_os_str().as_encoded_bytes()).finalize_xof();
        loop {
            let mut bytes = [0; size_of::<u64>()];
            reader.fill(&mut bytes);
            let id =
                RECORD_IDS.start + u64::from_le_bytes(bytes) % (RECORD_IDS.end - RECORD_IDS.start);
            if self.entries.get(id).is_none() {
                return id;
            }
        }
    }
}
