//! Cancels requests, and takes them off the list.
//!
//! A request leaves the list last, after the storage has erased its data. So a crash or a failure
//! never leaves a file behind that the list no longer shows. A collection goes with its last member.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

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
    /// The user has seen the file's [`Presence`]. It is deleted with [`Deletion::Checked`] if it is
    /// believed to have its content or to be gone, and otherwise with [`Deletion::Forced`].
    DeleteAsShown,
    /// The file is deleted, with [`Deletion::Forced`].
    ForceDelete,
}

/// A request for a file that a deletion removes. It need not be listed.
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
        if let Removal::DeleteFile | Removal::DeleteAsShown | Removal::ForceDelete = removal {
            file_ids.iter().for_each(|&id| self.set_retained(id, true, false));
            file_ids = self.list_deleted_requests(ids)?.into_keys().collect();
            collection_ids.into_iter().for_each(|id| self.stop_reloading(now, id));
        } else {
            member_ids
                .extend(collection_ids.into_iter().flat_map(|id| self.cancel_collection(now, id)));
        }
        for &id in ids {
            self.requests.update(id, |request| request.is_retained = false);
        }
        file_ids.union(&member_ids).for_each(|&id| _ = self.set_lost(id, false));
        file_ids.iter().for_each(|&id| _ = self.set_cancelled(id, false));
        member_ids.iter().for_each(|&id| _ = self.set_cancelled(id, true));
        self.start_removals(now, &file_ids, removal);
        self.start_removals(now, &member_ids, Removal::KeepFile);
        self.refresh_collections(now);
        Ok(file_ids.union(&member_ids).copied().collect())
    }

    /// Sets [`Request::is_retained`] for the collection of `member_id`, if that is signed and listed.
    pub(crate) fn set_retained(
        &mut self,
        member_id: u64,
        is_retained: bool,
        is_by_directory: bool,
    ) {
        let member = self.requests.get(member_id).filter(|member| !member.is_hidden);
        if let Some(membership) = member.and_then(|member| member.member_of) {
            self.requests.update(membership.id, |request| {
                request.is_retained = is_retained && request.is_signed();
                request.is_retained_by_directory = request.is_retained && is_by_directory;
                let is_deleted = is_by_directory && !is_retained && request.is_signed();
                request
                    .collection
                    .iter_mut()
                    .for_each(|found| found.is_directory_deleted = is_deleted);
            });
        }
    }

    /// Returns the ID, the directory and the mount point of each collection that is retained only
    /// while its directory exists.
    pub fn list_retaining_directories(&self) -> Vec<(u64, PathBuf, Option<PathBuf>)> {
        (self.iter_collections())
            .filter(|(request, _)| request.is_retained && request.is_retained_by_directory)
            .map(|(request, collection)| {
                (request.id, collection.directory.clone(), request.mount_point.clone())
            })
            .collect()
    }

    /// Ends the retention of `id`, one of [`Self::list_retaining_directories`].
    pub fn handle_directory_deletion(&mut self, now: Time, id: u64) {
        if self.requests.get(id).is_some_and(|request| request.is_retained_by_directory) {
            self.update_collection(id, |collection| collection.is_directory_deleted = true);
        }
        self.requests
            .update(id, |request| request.is_retained &= !request.is_retained_by_directory);
        self.report_change(id, Change::State);
        self.requests.stale_collections.insert(id);
        self.refresh_collections(now);
    }

    /// Starts to delete the requests `ids`, which need not be listed, for other copies of deleted
    /// content. A collection that loses its last file this way is not retained.
    pub fn remove_copies(&mut self, now: Time, ids: &BTreeSet<u64>, removal: Removal) {
        ids.iter().for_each(|&id| self.set_retained(id, false, false));
        ids.iter().for_each(|&id| _ = self.set_lost(id, false));
        ids.iter().for_each(|&id| _ = self.set_cancelled(id, false));
        self.start_removals(now, ids, removal);
        self.refresh_collections(now);
    }

    /// Returns the IDs of the requests, listed or not, whose file is at `path`.
    pub fn list_ids_by_path(&self, path: &Path) -> Vec<u64> {
        self.requests.iter_by_path(path).map(|request| request.id).collect()
    }

    /// Returns, by ID, the requests for files that deleting `ids` removes: they, their
    /// members, and all others that have one of their files.
    pub fn list_deleted_requests(
        &self,
        ids: &[u64],
    ) -> Result<BTreeMap<u64, DeletedFile>, RequestError> {
        let ids =
            self.list_with_members(ids, |request| self.requests.get_members(request.id).is_none())?;
        let requests = ids.iter().filter_map(|&id| self.requests.get(id));
        let files =
            requests.clone().filter_map(|request| Some((request.saved_path()?, request.hash)));
        let same_files = files.flat_map(|(path, hash)| {
            self.requests.iter_by_path(path).filter(move |other| other.hash == hash)
        });
        let describe_file = |request: &Request| {
            let path = request.saved_path().map(Into::into);
            (
                request.id,
                DeletedFile {
                    hash: request.hash,
                    path,
                    size: request.label.size,
                    presence: request.presence,
                },
            )
        };
        Ok(requests.chain(same_files).map(describe_file).collect())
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
            // It was being fetched again, since its file had failed the verification. One that is
            // being saved has all of its bytes, although the last ones do not count as verified yet.
            if member.has_file()
                && !member.activity.is_saving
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

    /// Erases the collection `id`, which has no member left, unless it is retained.
    pub(crate) fn remove_empty_collection(&mut self, now: Time, id: u64) {
        match self.requests.get(id) {
            Some(request) if request.removal.is_some() => {}
            Some(request) if request.is_retained && !request.is_hidden => {
                if request.is_expanded() {
                    self.requests.update(id, |request| {
                        request.set_state(DownloadState::Missing);
                        (request.presence, request.label.size) = (Presence::Gone, Some(0));
                        request.verified_bytes = 0;
                    });
                    self.report_change(id, Change::State);
                }
            }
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
            let request = self.requests.get(id).filter(|_| !self.moving_ids.contains_key(&id));
            let Some(request) = request else { continue };
            let deletion = request.find_deletion();
            let file = request.file.as_deref().cloned().filter(|file| {
                (self.requests.iter_by_path(&file.path))
                    .all(|other| other.removal.is_some() || other.hash != hash)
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
            Removal::DeleteAsShown => Some(match self.presence {
                Presence::Present | Presence::Gone => Deletion::Checked,
                Presence::Altered | Presence::DiskAbsent => Deletion::Forced,
            }),
            Removal::ForceDelete => Some(Deletion::Forced),
        }
    }
}
