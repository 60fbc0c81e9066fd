//! Cancels requests, takes them off the list, and deletes their files.
//!
//! An entry is removed last, after the storage has erased its data. A file that stays keeps an
//! entry, which is cleared. Removing a member declines it; removing its whole collection does not.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::entry::{DownloadEntry, Removal, RemovalStage, Role};
use crate::{Action, Change, Deletion, DownloadState, Downloads, Presence, RequestError};

/// The completed files that stay listed. The oldest is removed first; its file stays.
const MAX_COMPLETED_COUNT: usize = 10_000;

/// An entry for a file that a deletion removes. It need not be listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletedFile {
    /// The content.
    pub hash: ContentHash,
    /// Where its file is, if it has one.
    pub path: Option<PathBuf>,
    /// Its size in bytes, if that is known.
    pub size: Option<u64>,
    /// What is at `path`.
    pub presence: Presence,
}

impl Downloads {
    /// Starts to remove `ids` and their members, and returns the IDs for which
    /// [`Self::handle_removed`] is due.
    pub fn remove_requests(
        &mut self,
        now: Time,
        ids: &[u64],
        removal: Removal,
    ) -> Result<Vec<u64>, RequestError> {
        let keeps_files = matches!(removal, Removal::KeepFile | Removal::DeleteIfNew);
        // The successor of a replaced request may have files that the user has not seen.
        let ids = BTreeSet::from_iter(if keeps_files { self.resolve_ids(ids) } else { ids.into() });
        for &id in &ids {
            let entry = self.get_entry(id)?;
            if let Role::Retracted(membership) = entry.role
                && keeps_files
                && !ids.contains(&membership.id)
                && !self.is_cleared(entry)
            {
                return Err(RequestError::RetractedFile { id });
            }
        }
        let (collection_ids, mut file_ids): (Vec<u64>, Vec<u64>) =
            ids.iter().partition(|&&id| self.get_collection(id).is_some());
        if !keeps_files {
            file_ids = self.list_deleted_requests(&Vec::from_iter(ids))?.into_keys().collect();
        }
        self.start_removals(now, &file_ids, removal);
        for id in collection_ids {
            let mut member_ids = self.entries.list_member_ids(id);
            let has_file = self.entries.iter_members(id).any(DownloadEntry::has_file);
            if keeps_files
                && has_file
                && self.entries.iter_members(id).any(DownloadEntry::needs_content)
            {
                member_ids.into_iter().for_each(|id| self.cancel_member(now, id));
                continue;
            }
            self.entries.update(id, |entry| {
                entry.removal = Some(RemovalStage { removal, is_started: true })
            });
            self.entries.stale_collections.insert(id);
            if keeps_files {
                // A cancelled file stays selected, so that the next request fetches it.
                member_ids.retain(|&id| {
                    self.entries
                        .get(id)
                        .is_some_and(|member| member.state != DownloadState::Cancelled)
                });
                self.start_removals(now, &member_ids, Removal::KeepFile);
                file_ids.extend(member_ids);
            }
        }
        self.refresh_collections(now);
        Ok(file_ids)
    }

    /// Returns, by ID, the entries for files that deleting `ids` removes: they, their members, and
    /// all others that have one of their files.
    pub fn list_deleted_requests(
        &self,
        ids: &[u64],
    ) -> Result<BTreeMap<u64, DeletedFile>, RequestError> {
        let mut files = BTreeMap::new();
        for entry in
            self.list_file_ids(ids, |_| true)?.into_iter().filter_map(|id| self.entries.get(id))
        {
            let same_entries =
                entry.get_saved_path().into_iter().flat_map(|path| self.entries.iter_by_path(path));
            for entry in same_entries.chain([entry]) {
                let path = entry.get_saved_path().map(Into::into);
                let file = DeletedFile {
                    hash: entry.hash,
                    path,
                    size: entry.label.size,
                    presence: entry.presence,
                };
                files.insert(entry.id, file);
            }
        }
        Ok(files)
    }

    /// Handles the answer to [`Action::Remove`]. Without `is_removed`, the entry stays.
    ///
    /// Returns false if another [`Action::Remove`] for `id` follows.
    pub fn handle_removed(&mut self, now: Time, id: u64, is_removed: bool) -> bool {
        let Some(entry) = self.entries.get(id) else { return true };
        if entry.has_refusable_removal() {
            let hash = entry.hash;
            self.entries.update(id, |entry| match &mut entry.removal {
                Some(stage) if is_removed => (stage.is_started, entry.file) = (false, None),
                _ => entry.removal = None,
            });
            self.advance_transfer(now, hash);
            self.refresh_collections(now);
            return !is_removed;
        }
        let kept_record = entry.to_record().filter(|_| entry.find_deletion().is_none());
        let collection_id = entry.get_membership().map(|membership| membership.id);
        if !is_removed {
            let is_running = entry.state == DownloadState::Running;
            self.entries.update(id, |entry| entry.removal = None);
            if is_running {
                self.change_state(now, id, DownloadState::Paused);
            }
        } else if collection_id.is_some() && kept_record.is_some() {
            self.entries.update(id, |entry| {
                entry.removal = None;
                kept_record.into_iter().for_each(|record| entry.set_record(record));
            });
            self.decline_member(id);
        } else {
            let (hash, has_deleted_file) = (entry.hash, entry.find_deletion().is_some());
            self.decline_member(id);
            self.drop_entry(now, id);
            if has_deleted_file {
                self.erase_deleted_playback(hash);
            }
            if let Some(id) = collection_id {
                self.drop_emptied_collection(now, id);
                if has_deleted_file {
                    self.erase_names(id);
                }
            }
            // Unless another request has the file, it gets a cleared entry.
            kept_record.into_iter().for_each(|record| self.apply_record(now, record));
        }
        self.refresh_collections(now);
        true
    }

    /// Erases the names that the collection `id` lists, if none of its files is saved or selected.
    fn erase_names(&mut self, id: u64) {
        let Some(collection) = self.get_collection(id).filter(|_| self.is_emptied(id)) else {
            return;
        };
        let listing = collection.listing.erase_names(&self.get_choices(id));
        self.update_collection(id, |collection| {
            collection.listing = listing.into();
            collection.declined.clear();
            collection.never_selected.clear();
            collection.prefetched.clear();
            collection.former_paths.clear();
            collection.conflicts.clear();
        });
        self.unstored_listing_ids.insert(id);
        self.report_change(id, Change::State);
    }

    /// Erases the collection `id` if it has no member and is unsigned. A signed one stays listed, so
    /// that its next edition fetches no declined file.
    fn drop_emptied_collection(&mut self, now: Time, id: u64) {
        let is_unsigned =
            self.get_collection(id).is_some_and(|own| own.listing.publisher_key.is_none());
        if is_unsigned && self.entries.get_members(id).is_none() {
            self.drop_entry(now, id);
        }
    }

    /// Declines `id` if it is a collection's file, unless all of that is being taken off the list.
    fn decline_member(&mut self, id: u64) {
        let Some(entry) = self.entries.get(id) else { return };
        let (Some(membership), hash) = (entry.get_membership(), entry.hash) else { return };
        if self.entries.get(membership.id).is_some_and(DownloadEntry::is_being_cleared) {
            return;
        }
        let is_discarded = self.is_prefetched(entry)
            && (self.get_collection(membership.id))
                .is_some_and(|own| own.never_selected.contains(&membership.index));
        let is_record_only = entry.is_record_only();
        self.claim_member(id);
        if is_discarded {
            return;
        }
        if is_record_only {
            self.update_collection(membership.id, |collection| {
                collection.unlisted_declined.insert(0, hash)
            });
            self.mark_unstored(membership.id, Duration::ZERO);
        } else {
            self.report_change(id, Change::Removed);
            self.update_collection(membership.id, |collection| {
                _ = collection.declined.insert(membership.index)
            });
        }
    }

    /// Stops the member `id` and discards its partial data, but keeps it listed.
    fn cancel_member(&mut self, now: Time, id: u64) {
        let Some(member) = self.entries.get(id).filter(|member| !member.state.is_finished()) else {
            return;
        };
        let state =
            if member.has_file() { member.presence.to_state() } else { DownloadState::Cancelled };
        self.change_state(now, id, state);
    }

    /// Erases the entry `id`, which has no members.
    pub(super) fn drop_entry(&mut self, now: Time, id: u64) {
        self.report_change(id, Change::Removed);
        self.waiting_prefetches.remove(&id);
        let Some(entry) = self.entries.remove(id) else { return };
        match entry.role {
            Role::Collection(collection) => {
                self.actions.push_back(Action::ReleaseDirectory(collection.directory))
            }
            _ if entry.needs_content() => self.advance_transfer(now, entry.hash),
            _ => {}
        }
    }

    /// Ends a removal of the collection `id`, none of whose members is being removed.
    pub(super) fn finish_collection_removal(&mut self, now: Time, id: u64) {
        let Some(entry) = self.entries.get(id) else { return };
        if (self.is_cleared(entry) || entry.removal.is_some())
            && self.entries.iter_members(id).all(|member| member.file.is_none())
        {
            for dropped_id in self.entries.list_member_ids(id).into_iter().chain([id]) {
                self.drop_entry(now, dropped_id);
            }
            return;
        }
        if entry.is_being_cleared() {
            for cleared_id in self.entries.list_member_ids(id).into_iter().chain([id]) {
                self.report_change(cleared_id, Change::Removed);
            }
            self.update_collection(id, |collection| collection.is_cleared = true);
        }
        self.entries.update(id, |entry| entry.removal = None);
    }

    /// Starts to remove the entries `ids`, which are no collections.
    fn start_removals(&mut self, now: Time, ids: &[u64], removal: Removal) {
        let mark_entry = |entry: &mut DownloadEntry| {
            let mut removal = removal;
            if !entry.state.is_finished() && entry.removal.is_none() {
                entry.has_new_file = false;
                // The user expects no file to appear for an unfinished request.
                if removal == Removal::KeepFile {
                    removal = Removal::DeleteIfNew;
                }
            }
            entry.removal.get_or_insert(RemovalStage { removal, is_started: false });
            entry.hash
        };
        let hashes: Vec<ContentHash> =
            ids.iter().filter_map(|&id| self.entries.update(id, mark_entry)).collect();
        self.advance_transfers(now, hashes);
    }

    /// Issues the pending removals for `hash`, on which the storage is not working.
    pub(super) fn issue_removals(&mut self, hash: ContentHash) {
        if self.is_being_renamed(hash) {
            return;
        }
        let is_pending =
            |entry: &DownloadEntry| entry.removal.is_some_and(|stage| !stage.is_started);
        for id in self.entries.list_ids(hash, is_pending) {
            let Some(entry) = self.entries.get(id) else { continue };
            let deletion = entry.find_deletion();
            let file = (entry.file.as_deref().cloned()).filter(|file| {
                self.entries.iter_by_path(&file.path).all(|other| other.removal.is_some())
            });
            self.entries.update(id, |entry| {
                entry.removal.iter_mut().for_each(|stage| stage.is_started = true);
            });
            self.actions.push_back(Action::Remove { id, hash, file, deletion });
        }
    }

    /// Takes the oldest requests off the list while newer ones have [`MAX_COMPLETED_COUNT`] files.
    pub(super) fn remove_oldest_completed(&mut self, now: Time) {
        let mut newer_count = self.entries.finished_file_count;
        let mut ids = Vec::new();
        for (&id, file_count) in &self.entries.finished_file_counts {
            newer_count -= file_count;
            if newer_count < MAX_COMPLETED_COUNT {
                break;
            }
            ids.push(id);
        }
        // Each of `ids` is a request in the list.
        let _ = self.remove_requests(now, &ids, Removal::KeepFile);
    }
}

impl DownloadEntry {
    /// Returns whether the entry is being fetched again, and the storage may refuse to delete its
    /// earlier file. Its partial data stays until the storage has answered.
    pub(super) fn has_refusable_removal(&self) -> bool {
        !self.state.is_finished() && self.file.is_some() && self.find_deletion().is_some()
    }

    fn is_being_cleared(&self) -> bool {
        self.removal
            .is_some_and(|stage| matches!(stage.removal, Removal::KeepFile | Removal::DeleteIfNew))
    }

    fn find_deletion(&self) -> Option<Deletion> {
        match self.removal?.removal {
            Removal::KeepFile => None,
            Removal::DeleteIfNew => self.has_new_file.then_some(Deletion::Checked),
            Removal::DeleteFile => Some(Deletion::Checked),
            Removal::DeleteAsShown => Some(match self.presence {
                Presence::Present | Presence::Gone => Deletion::Confirmed,
                Presence::Altered | Presence::DiskAbsent => Deletion::Forced,
            }),
            Removal::ForceDelete => Some(Deletion::Forced),
        }
    }
}
