//! The state machine, and the commands that start, pause and resume requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};

use serde::Serialize;
use vesna_proto::{ContentHash, StallReason, Time};

use crate::request::{Activity, Request, RequestList};
use crate::transfer::Transfer;
use crate::{Action, Change, Download, DownloadFailure, DownloadState, NewRequest, StoredRequests};

/// The most requests that are not completed. Every change rewrites the whole stored list.
pub const MAX_UNFINISHED_COUNT: usize = 20_000;

/// Why a command was refused. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum RequestError {
    #[error("there is no download with ID {id}")]
    UnknownDownload { id: u64 },
    #[error("at most {max_count} downloads can be unfinished; remove some")]
    TooManyDownloads { max_count: usize },
}

/// A node's download requests.
pub struct Downloads {
    pub(crate) requests: RequestList,
    pub(crate) transfers: BTreeMap<ContentHash, Transfer>,
    pub(crate) actions: VecDeque<Action>,
    /// The collections of which a member has changed since [`Self::refresh_collections`].
    pub(crate) stale_collections: BTreeSet<u64>,
    /// The time of the next progress report, while a request is running or missing.
    pub(crate) report_time: Option<Time>,
}

impl Downloads {
    /// Restores the requests, and restarts those that were running.
    pub fn new(now: Time, stored: StoredRequests) -> Self {
        let mut downloads = Self {
            requests: RequestList::restore(stored),
            transfers: BTreeMap::new(),
            actions: VecDeque::new(),
            stale_collections: BTreeSet::new(),
            report_time: None,
        };
        let ids: Vec<u64> = downloads.requests.iter().map(|request| request.id).collect();
        for id in ids {
            let Some(request) = downloads.requests.get(id) else { continue };
            if request.is_expanded() {
                downloads.stale_collections.insert(id);
            } else if request.state == DownloadState::Running {
                downloads.run_request(now, id);
            }
        }
        downloads.refresh_collections(now);
        downloads
    }

    /// Returns the document to store.
    pub fn to_stored(&self) -> StoredRequests {
        self.requests.to_stored()
    }

    /// Returns the next action to execute.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the request `id`.
    pub fn get_download(&self, id: u64) -> Result<Download, RequestError> {
        Ok(self.requests.describe(self.get_request(id)?))
    }

    /// Returns all requests, oldest first.
    pub fn list_downloads(&self) -> Vec<Download> {
        self.requests.iter().map(|request| self.requests.describe(request)).collect()
    }

    /// Returns the number of running requests for files.
    pub fn count_running(&self) -> usize {
        let is_running = |it: &&Request| it.state == DownloadState::Running && !it.is_expanded();
        self.requests.iter().filter(is_running).count()
    }

    /// Returns the hashes whose partial downloads must be kept.
    pub fn iter_unfinished_hashes(&self) -> impl Iterator<Item = ContentHash> {
        self.requests.iter().filter(|request| request.needs_content()).map(|request| request.hash)
    }

    /// Returns whether an unfinished request for another hash than `hash` has `output_path`.
    pub fn is_output_path_taken(&self, hash: ContentHash, output_path: &Path) -> bool {
        self.requests.iter().any(|request| {
            request.hash != hash
                && request.needs_content()
                && request.output_path.as_deref() == Some(output_path)
        })
    }

    /// Returns whether [`Self::start_requests`] would repeat a request instead of adding one.
    pub fn is_requested(&self, new: &NewRequest) -> bool {
        self.find_same_request(new).is_some()
    }

    /// Starts all of `new_requests` or none, and returns their IDs.
    ///
    /// Repeating a request resumes it, with a new search. If it was completed, its file is verified again.
    pub fn start_requests(
        &mut self,
        now: Time,
        new_requests: Vec<NewRequest>,
    ) -> Result<Vec<u64>, RequestError> {
        self.check_capacity(new_requests.iter().filter(|new| !self.is_requested(new)).count())?;
        let ids: Vec<u64> = new_requests.into_iter().map(|new| self.add_request(new)).collect();
        for &id in &ids {
            self.reload_incomplete_collection(now, id);
        }
        self.change_states(now, &ids, DownloadState::Running, |_| true)?;
        Ok(ids)
    }

    /// Pauses the running requests among `ids` and their members.
    pub fn pause_requests(&mut self, now: Time, ids: &[u64]) -> Result<(), RequestError> {
        self.change_states(now, ids, DownloadState::Paused, |old| old == DownloadState::Running)
    }

    /// Resumes the paused, failed and missing requests among `ids` and their members.
    ///
    /// A request that waits for a holder searches at once.
    pub fn resume_requests(&mut self, now: Time, ids: &[u64]) -> Result<(), RequestError> {
        self.change_states(now, ids, DownloadState::Running, |old| old != DownloadState::Completed)
    }

    fn change_states(
        &mut self,
        now: Time,
        ids: &[u64],
        state: DownloadState,
        is_eligible: fn(DownloadState) -> bool,
    ) -> Result<(), RequestError> {
        for id in self.add_members(ids)? {
            let request = self.get_request(id)?;
            let (hash, is_waiting) =
                (request.hash, request.activity.stall == Some(StallReason::NotFound));
            if request.is_expanded() || !is_eligible(request.state) {
                continue;
            }
            if request.state != state {
                self.change_state(now, id, state);
            } else if is_waiting {
                self.stop_receiving(hash);
                self.change_state(now, id, state);
                self.advance_transfer(now, hash);
            }
        }
        self.refresh_collections(now);
        Ok(())
    }

    pub(crate) fn change_state(&mut self, now: Time, id: u64, state: DownloadState) {
        let Some(request) = self.requests.get_mut(id) else { return };
        if request.state == DownloadState::Missing {
            request.verified_bytes = 0;
        }
        request.set_state(state);
        let hash = request.hash;
        match state {
            DownloadState::Running => self.run_request(now, id),
            _ => self.advance_transfer(now, hash),
        }
        self.report_change(id, Change::State);
    }

    /// Gives the running request `id` a transfer, or its position in its collection's queue.
    fn run_request(&mut self, now: Time, id: u64) {
        let Some(request) = self.requests.get_mut(id) else { return };
        let hash = request.hash;
        match request.member_of {
            Some(membership) => {
                request.activity = Activity::DEFERRED;
                self.stale_collections.insert(membership.id);
            }
            None => self.advance_transfer(now, hash),
        }
    }

    /// Returns `ids` and the members of those that are collections, or an error for an unknown ID.
    pub(crate) fn add_members(&self, ids: &[u64]) -> Result<Vec<u64>, RequestError> {
        let mut all_ids = Vec::new();
        for &id in ids {
            all_ids.push(self.get_request(id)?.id);
            all_ids.extend(self.requests.list_member_ids(id));
        }
        Ok(all_ids)
    }

    pub(crate) fn check_capacity(&self, added_count: usize) -> Result<(), RequestError> {
        let unfinished = self.requests.iter().filter(|request| !request.state.is_finished());
        if added_count > 0 && unfinished.count() + added_count > MAX_UNFINISHED_COUNT {
            return Err(RequestError::TooManyDownloads { max_count: MAX_UNFINISHED_COUNT });
        }
        Ok(())
    }

    /// Returns the ID of the request that `new` repeats, or of a new paused one.
    fn add_request(&mut self, new: NewRequest) -> u64 {
        let same_id = self.find_same_request(&new);
        let Some(request) = same_id.and_then(|id| self.requests.get_mut(id)) else {
            let label = new.label.or(new.default_label).unwrap_or_default();
            return self.requests.add(new.hash, new.output_path, label);
        };
        if let Some(label) = new.label.filter(|_| request.is_renamable()) {
            (request.label.name, request.label.directory) = (label.name, label.directory);
        }
        request.id
    }

    /// A file that is saved under another name than the chosen one does not satisfy `new`.
    fn find_same_request(&self, new: &NewRequest) -> Option<u64> {
        let has_name = |request: &Request| {
            new.label.as_ref().is_none_or(|label| {
                label.name == request.label.name
                    && (label.directory.is_empty() || label.directory == request.label.directory)
            })
        };
        let candidates = self
            .requests
            .iter_by_hash(new.hash)
            .filter(|request| request.output_path == new.output_path && request.removal.is_none());
        let same_requests = candidates.filter(|request| {
            has_name(request) || request.is_renamable() || request.collection.is_some()
        });
        same_requests.min_by_key(|request| !has_name(request)).map(|request| request.id)
    }

    pub(crate) fn get_request(&self, id: u64) -> Result<&Request, RequestError> {
        self.requests.get(id).ok_or(RequestError::UnknownDownload { id })
    }

    pub(crate) fn fail_request(&mut self, id: u64, failure: DownloadFailure) {
        let Some(request) = self.requests.get_mut(id) else { return };
        request.set_state(DownloadState::Failed);
        request.failure = Some(failure);
        self.report_change(id, Change::Failed);
    }

    /// Notifies the user of `change`, and schedules what depends on the request `id`.
    pub(crate) fn report_change(&mut self, id: u64, change: Change) {
        let Some(request) = self.requests.get(id) else { return };
        self.stale_collections.extend(request.member_of.map(|member| member.id));
        self.actions.push_back(Action::Notify(change, self.requests.describe(request).into()));
        if change != Change::Progress {
            self.actions.push_back(Action::StoreList);
        }
    }
}

impl Request {
    fn is_renamable(&self) -> bool {
        self.file.is_none() && self.collection.is_none() && self.member_of.is_none()
    }
}

/// Returns `directory` with a trailing separator, which marks an output path as a directory.
pub(crate) fn to_output_directory(directory: &Path) -> PathBuf {
    directory.join("")
}
