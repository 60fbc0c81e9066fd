//! What differs for the files that an import from a removable disk selects.
//!
//! The storage has their content while the import runs. The user may have chosen the disk so that
//! no friend sees the programme, so a file that only an import has selected never gets a transfer.

use vesna_proto::{ContentHash, Time};

use crate::entry::{Activity, DownloadEntry};
use crate::{DownloadState, Downloads, Presence, Selection};

impl Downloads {
    /// Starts the members of the collection `id` with `hash` that wait for earlier ones. The caller
    /// has their content, and the earlier ones may wait for the network.
    pub fn start_imported_members(&mut self, now: Time, id: u64, hash: ContentHash) {
        if !self.can_start_members(id) {
            return;
        }
        let is_waiting = |entry: &DownloadEntry| {
            entry.activity.is_deferred && entry.get_membership().is_some_and(|own| own.id == id)
        };
        for member_id in self.entries.list_ids(hash, is_waiting) {
            self.entries.update(member_id, |member| member.activity = Activity::default());
            self.advance_transfer(now, hash);
        }
    }

    /// Returns the files that `selection` names and the user has not deleted. If that is none, the
    /// import can only be meant to bring them back, as one with `includes_deleted` is.
    pub(super) fn list_imported_indexes(&self, id: u64, selection: &Selection) -> Vec<usize> {
        let Some(collection) = self.get_collection(id) else { return Vec::new() };
        let is_deleted = |index: usize| match self.entries.get(collection.get_member_id(index)) {
            Some(member) => {
                member.state == DownloadState::Missing && member.presence == Presence::Gone
            }
            None => !collection.never_selected.contains(&index),
        };
        let mut indexes = collection.listing.list_named_files(selection);
        if matches!(selection, Selection::Imported { includes_deleted: false, .. })
            && !indexes.iter().all(|&index| is_deleted(index))
        {
            indexes.retain(|&index| !is_deleted(index));
        }
        indexes
    }

    /// Saves or verifies the files of [`Self::list_imported_indexes`].
    pub(super) fn select_imported_files(&mut self, now: Time, id: u64, selection: &Selection) {
        for index in self.list_imported_indexes(id, selection) {
            let Some(collection) = self.get_collection(id) else { return };
            let member_id = collection.get_member_id(index);
            let is_fetched = self.entries.get(member_id).is_some_and(|member| {
                member.state == DownloadState::Running && !member.is_import_member
            });
            self.select_indexes(now, id, vec![index]);
            self.entries.update(member_id, |member| {
                member.is_import_member = !is_fetched && member.state == DownloadState::Running;
            });
        }
    }

    /// Returns whether no command but an import waits for `hash`.
    pub(super) fn has_only_imports(&self, hash: ContentHash) -> bool {
        let mut entries = self.entries.iter_by_hash(hash);
        entries.all(|entry| !entry.is_active() || entry.is_import_only())
    }

    /// Pauses the members that wait for `hash`, and drops the requests, since their import has ended.
    pub(super) fn stop_imports(&mut self, now: Time, hash: ContentHash) {
        for id in self.entries.list_ids(hash, DownloadEntry::is_active) {
            if self.entries.get(id).is_some_and(|entry| entry.is_import_member) {
                self.change_state(now, id, DownloadState::Paused);
            } else {
                self.drop_entry(now, id);
            }
        }
        self.end_publication(now, hash);
    }
}
