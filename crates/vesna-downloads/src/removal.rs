//! Takes requests off the list.
//!
//! A request leaves the list last, after the storage has erased its data. So a crash or a failure
//! never leaves a file behind that the list no longer shows.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use vesna_proto::{ContentHash, Time};

use crate::request::Request;
use crate::{Action, Change, DownloadState, Downloads, RequestError};

/// The completed requests that stay listed. The oldest is removed first; its file stays.
const MAX_COMPLETED_COUNT: usize = 10_000;

/// What a removal does with the file of a completed request. Partial data is always deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// The file stays on disk.
    KeepFile,
    /// The file is deleted.
    DeleteFile,
}

#[derive(Clone, Copy)]
pub(crate) struct RemovalStage {
    removal: Removal,
    /// Whether [`Action::Remove`] has been issued.
    is_started: bool,
}

impl RemovalStage {
    /// The user has cancelled an unfinished request, and so expects no file to appear for it.
    pub(crate) fn handle_late_file(&mut self, is_new: bool) {
        if is_new {
            self.removal = Removal::DeleteFile;
        }
    }
}

impl Downloads {
    /// Starts to remove `ids` and their members, and returns every ID that this concerns.
    pub fn remove_requests(
        &mut self,
        now: Time,
        ids: &[u64],
        removal: Removal,
    ) -> Result<Vec<u64>, RequestError> {
        let mut ids: BTreeSet<u64> = self.add_members(ids)?.into_iter().collect();
        if removal == Removal::DeleteFile {
            let requests = ids.iter().filter_map(|&id| self.requests.get(id));
            let paths: HashSet<&Path> = requests.filter_map(Request::saved_path).collect();
            let has_path = |it: &&Request| it.saved_path().is_some_and(|path| paths.contains(path));
            let same_files: Vec<u64> =
                self.requests.iter().filter(has_path).map(|it| it.id).collect();
            ids.extend(same_files);
        }
        let mut hashes = Vec::new();
        for &id in &ids {
            let Some(request) = self.requests.get_mut(id) else { continue };
            request.removal.get_or_insert(RemovalStage { removal, is_started: false });
            hashes.push(request.hash);
        }
        hashes.into_iter().for_each(|hash| self.advance_transfer(now, hash));
        Ok(ids.into_iter().collect())
    }

    /// Returns whether the removal of `id` has started and has neither ended nor failed.
    pub fn is_removing(&self, id: u64) -> bool {
        self.requests.get(id).is_some_and(|request| request.removal.is_some())
    }

    /// Handles the answer to [`Action::Remove`]. Without `is_removed`, the request stays listed.
    pub fn handle_removed(&mut self, now: Time, id: u64, is_removed: bool) {
        let Some(request) = self.requests.get_mut(id) else { return };
        if is_removed {
            return self.drop_request(now, id);
        }
        request.removal = None;
        if request.state == DownloadState::Running {
            self.change_state(now, id, DownloadState::Paused);
        }
    }

    /// Takes `id` off the list. The storage must hold nothing for it.
    pub(crate) fn drop_request(&mut self, now: Time, id: u64) {
        self.report_change(id, Change::Removed);
        let is_stranded =
            |member: &&Request| member.activity.is_deferred && member.removal.is_none();
        let stranded_ids: Vec<u64> =
            self.requests.iter_members(id).filter(is_stranded).map(|member| member.id).collect();
        self.requests.remove(id);
        stranded_ids.into_iter().for_each(|id| self.change_state(now, id, DownloadState::Running));
    }

    /// Issues the pending removals for `hash`, on which the storage is not working.
    pub(crate) fn start_removals(&mut self, hash: ContentHash) {
        let is_pending = |request: &Request| request.removal.is_some_and(|it| !it.is_started);
        for id in self.requests.list_ids(hash, is_pending) {
            let Some(request) = self.requests.get(id) else { continue };
            let is_path_listed = self
                .requests
                .iter_by_hash(hash)
                .any(|other| other.removal.is_none() && other.saved_path() == request.saved_path());
            let is_missing = request.state == DownloadState::Missing;
            let file = request.file.clone().filter(|_| !is_path_listed);
            if let Some(stage) = self.requests.get_mut(id).and_then(|it| it.removal.as_mut()) {
                stage.is_started = true;
                let deletes_file = stage.removal == Removal::DeleteFile;
                // The library keeps its record of a file whose disk may come back.
                let file = file.filter(|_| deletes_file || !is_missing);
                self.actions.push_back(Action::Remove { id, hash, file, deletes_file });
            }
        }
    }

    /// Removes the completed requests beyond [`MAX_COMPLETED_COUNT`], a collection as a whole.
    pub(crate) fn forget_oldest_completed(&mut self, now: Time) {
        let mut kept_count = 0;
        let mut ids = Vec::new();
        for request in self.requests.iter().rev() {
            if request.state == DownloadState::Completed && request.member_of.is_none() {
                if kept_count >= MAX_COMPLETED_COUNT {
                    ids.push(request.id);
                }
                kept_count += self.requests.iter_members(request.id).count().max(1);
            }
        }
        // Every ID is listed.
        let _ = self.remove_requests(now, &ids, Removal::KeepFile);
    }
}

impl Request {
    pub(crate) fn saved_path(&self) -> Option<&Path> {
        self.file.as_ref().map(|file| file.path.as_path())
    }
}
