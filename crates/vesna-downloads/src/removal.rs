//! Cancels requests, and takes them off the list.
//!
//! A request leaves the list last, after the storage has erased its data. So a crash or a failure
//! never leaves a file behind that the list no longer shows. A collection goes with its last member.

use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::{ContentHash, Time};

use crate::members::Members;
use crate::request::Request;
use crate::{Action, Change, Deletion, DownloadState, Downloads, Presence, RequestError};

/// The completed requests that stay listed. The oldest is removed first; its file stays.
const MAX_COMPLETED_COUNT: usize = 10_000;

/// What a removal does with the file of a completed request. Partial data is always deleted.
///
/// Unless its files are deleted, a collection that has completed some of them but not all stays
/// listed in the state [`DownloadState::Cancelled`], until it is removed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// The file stays on disk.
    KeepFile,
    /// The user has seen the request unfinished. If it has created its file since, that is deleted.
    /// The files of a collection stay.
    DeleteIfNew,
    /// The file is deleted, with [`Deletion::Checked`].
    DeleteFile,
    /// The file is deleted, with [`Deletion::Forced`].
    ForceDelete,
}

#[derive(Clone, Copy)]
pub(crate) struct RemovalStage {
    removal: Removal,
    /// Whether [`Action::Remove`] has been issued.
    is_started: bool,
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
        ids.iter().try_for_each(|&id| self.get_request(id).map(drop))?;
        let (collection_ids, mut file_ids): (BTreeSet<u64>, BTreeSet<u64>) =
            ids.iter().partition(|&&id| self.requests.get_members(id).is_some());
        let mut member_ids = BTreeSet::new();
        if let Removal::DeleteFile | Removal::ForceDelete = removal {
            file_ids = self.list_deleted_requests(ids)?.into_keys().collect();
            collection_ids.into_iter().for_each(|id| self.stop_reloading(now, id));
        } else {
            member_ids
                .extend(collection_ids.into_iter().flat_map(|id| self.cancel_collection(now, id)));
        }
        self.start_removals(now, &file_ids, removal);
        self.start_removals(now, &member_ids, Removal::KeepFile);
        self.refresh_collections(now);
        Ok(file_ids.union(&member_ids).copied().collect())
    }

    /// Returns the hashes, by ID, of the requests for files that deleting `ids` removes: they, their
    /// members, and all others that have one of their files.
    pub fn list_deleted_requests(
        &self,
        ids: &[u64],
    ) -> Result<BTreeMap<u64, ContentHash>, RequestError> {
        let ids =
            self.list_with_members(ids, |request| self.requests.get_members(request.id).is_none())?;
        let requests = ids.iter().filter_map(|&id| self.requests.get(id));
        let paths = requests.clone().filter_map(Request::saved_path);
        let same_files = paths.flat_map(|path| self.requests.iter_by_path(path));
        Ok(requests.chain(same_files).map(|request| (request.id, request.hash)).collect())
    }

    /// Stops the collection `id`, and returns its members if it is to leave the list.
    fn cancel_collection(&mut self, now: Time, id: u64) -> Vec<u64> {
        let is_unfinished = self.requests.iter_members(id).any(Request::needs_content)
            || self.requests.get(id).is_some_and(Request::needs_content);
        self.stop_reloading(now, id);
        let mut member_ids = self.requests.list_member_ids(id);
        if is_unfinished && self.requests.iter_members(id).any(Request::has_file) {
            member_ids.drain(..).for_each(|id| self.stop_member(now, id));
        }
        member_ids
    }

    /// Handles the answer to [`Action::Remove`]. Without `is_removed`, the request stays listed.
    pub fn handle_removed(&mut self, now: Time, id: u64, is_removed: bool) {
        let Some(request) = self.requests.get(id) else { return };
        let is_running = request.state == DownloadState::Running;
        let is_kept_member =
            request.member_of.is_some() && request.has_file() && request.find_deletion().is_none();
        if is_removed && !is_kept_member {
            self.drop_request(id);
        } else {
            self.requests.update(id, |request| request.removal = None);
            if is_removed {
                self.stop_member(now, id);
            } else if is_running {
                self.change_state(now, id, DownloadState::Paused);
            }
            self.set_hidden(id, is_removed);
        }
        self.refresh_collections(now);
    }

    /// Stops the member `id` and discards its partial data, but keeps it listed.
    pub(crate) fn stop_member(&mut self, now: Time, id: u64) {
        let state = self.requests.update(id, |member| {
            // It was being fetched again, since its file had failed the verification.
            if member.has_file()
                && member.presence.is_present()
                && member.count_remaining_bytes() > Some(0)
            {
                member.presence = Presence::Altered;
            }
            match member.state.is_finished() || member.has_file() {
                true => member.presence.to_state(),
                false => DownloadState::Cancelled,
            }
        });
        state.into_iter().for_each(|state| self.change_state(now, id, state));
    }

    pub(crate) fn set_hidden(&mut self, id: u64, is_hidden: bool) {
        if self.requests.get(id).is_none_or(|request| request.is_hidden == is_hidden) {
            return;
        }
        if is_hidden {
            self.report_change(id, Change::Removed);
        }
        self.requests.update(id, |request| request.is_hidden = is_hidden);
        self.report_change(id, Change::State);
    }

    /// Erases the request `id`. The storage must hold no file for it.
    fn drop_request(&mut self, id: u64) {
        self.report_change(id, Change::Removed);
        if let Some(collection) = self.requests.remove(id).and_then(|request| request.collection)
            && self.iter_collections().all(|(_, other)| other.directory != collection.directory)
        {
            self.actions.push_back(Action::ReleaseDirectory(collection.directory));
        }
    }

    /// Erases the collection `id`, which has no member left.
    pub(crate) fn remove_empty_collection(&mut self, now: Time, id: u64) {
        match self.requests.get(id) {
            // It is being fetched again, and the storage's answers must find it.
            Some(request) if self.transfers.contains_key(&request.hash) => {
                self.start_removals(now, &[id].into(), Removal::KeepFile);
            }
            _ => self.drop_request(id),
        }
    }

    /// Starts to remove the requests `ids`, which have no members.
    pub(crate) fn start_removals(&mut self, now: Time, ids: &BTreeSet<u64>, removal: Removal) {
        let mark_request = |request: &mut Request| {
            let is_unfinished = !request.state.is_finished();
            request.has_new_file &= !is_unfinished;
            // The user expects no file to appear for an unfinished request.
            let removal = match removal {
                Removal::KeepFile if is_unfinished => Removal::DeleteIfNew,
                removal => removal,
            };
            request.removal.get_or_insert(RemovalStage { removal, is_started: false });
            request.hash
        };
        let hashes: Vec<ContentHash> =
            ids.iter().filter_map(|&id| self.requests.update(id, mark_request)).collect();
        hashes.into_iter().for_each(|hash| self.advance_transfer(now, hash));
    }

    /// Issues the pending removals for `hash`, on which the storage is not working.
    pub(crate) fn issue_removals(&mut self, hash: ContentHash) {
        let is_pending = |request: &Request| request.removal.is_some_and(|stage| !stage.is_started);
        for id in self.requests.list_ids(hash, is_pending) {
            let request = self.requests.get(id).filter(|_| !self.moving_ids.contains(&id));
            let Some(request) = request else { continue };
            let deletion = request.find_deletion();
            let file = request.file.clone().filter(|file| {
                self.requests.iter_by_path(&file.path).all(|other| other.removal.is_some())
            });
            self.requests.update(id, |request| {
                request.removal.iter_mut().for_each(|stage| stage.is_started = true);
            });
            self.actions.push_back(Action::Remove { id, hash, file, deletion });
        }
    }

    /// Removes the completed requests beyond [`MAX_COMPLETED_COUNT`], a collection as a whole.
    pub(crate) fn remove_oldest_completed(&mut self, now: Time) {
        let mut kept_count = 0;
        let mut ids = Vec::new();
        for request in
            self.requests.iter_top_level().rev().filter(|request| request.state.is_finished())
        {
            if kept_count >= MAX_COMPLETED_COUNT {
                ids.push((request.id, request.is_hidden));
            }
            kept_count += self.requests.get_members(request.id).map_or(1, Members::count_all);
        }
        for (id, is_hidden) in ids {
            if is_hidden {
                let member_ids = self.requests.list_member_ids(id);
                member_ids.into_iter().for_each(|id| self.drop_request(id));
            } else {
                // The ID is listed.
                let _ = self.remove_requests(now, &[id], Removal::KeepFile);
            }
        }
    }
}

impl Request {
    fn find_deletion(&self) -> Option<Deletion> {
        match self.removal?.removal {
            Removal::KeepFile => None,
            Removal::DeleteIfNew => self.has_new_file.then_some(Deletion::Checked),
            Removal::DeleteFile => Some(Deletion::Checked),
            Removal::ForceDelete => Some(Deletion::Forced),
        }
    }
}
