//! The state machine, and the commands that start, pause and resume requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use vesna_proto::{ContentHash, FileInfo, StallReason, Time};

use crate::list::RequestList;
use crate::request::{Activity, Request};
use crate::signed_names::remove_name_number;
use crate::transfer::Transfer;
use crate::{
    Action, Change, CompletionId, Download, DownloadFailure, DownloadState, FileRecord, Label,
    NewRequest, Presence, Selection, StoredRequests, Target, TargetKind,
};

/// The most requests that are not completed. Every change rewrites the whole stored list.
pub const MAX_UNFINISHED_COUNT: usize = 20_000;

/// How long progress may stay unstored, for each request that storing the list must write: a minute
/// for 10,000. So the rate of writes does not grow with the list. After a crash, a request finds its
/// chunks and its completed file on disk.
const STORE_DELAY_PER_REQUEST: Duration = Duration::from_millis(6);

/// The capacity that the empty queue of actions keeps. A command on a long list needs megabytes.
const RETAINED_ACTION_CAPACITY: usize = 256;

/// Why a command was refused. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum RequestError {
    #[error("there is no download with ID {id}")]
    UnknownDownload { id: u64 },
    #[error("at most {max_count} downloads can be unfinished; remove some")]
    TooManyDownloads { max_count: usize },
    #[error("the collection has no file or directory {path:?}")]
    UnknownMember { path: String },
}

/// A node's download requests.
pub struct Downloads {
    pub(crate) requests: RequestList,
    pub(crate) transfers: BTreeMap<ContentHash, Box<Transfer>>,
    pub(crate) actions: VecDeque<Action>,
    /// The collections whose members wait for [`Action::StoreEdition`].
    pub(crate) unstored_ids: BTreeSet<u64>,
    /// The members whose files the storage is moving, each with the path of its source.
    pub(crate) moving_ids: BTreeMap<u64, PathBuf>,
    /// The number of [`Action::CheckNames`] so far.
    pub(crate) name_check_count: u64,
    /// The time of the next progress report, while a request is running.
    pub(crate) report_time: Option<Time>,
}

impl Downloads {
    /// Restores the requests, and restarts those that were running.
    pub fn new(now: Time, stored: StoredRequests) -> Self {
        Self::restore(now, stored, |_| Vec::new(), |_, _| false)
    }

    /// Like [`Self::new`], but first applies the completions and moves that a crash has kept from
    /// `stored`.
    ///
    /// `find_files` returns the recorded files of a hash, even those that were renamed or changed.
    /// `is_gone` returns whether a completion was recorded, and its file has vanished since.
    pub fn restore(
        now: Time,
        stored: StoredRequests,
        find_files: impl Fn(ContentHash) -> Vec<FileRecord>,
        is_gone: impl Fn(ContentHash, CompletionId) -> bool,
    ) -> Self {
        let mut downloads = Self {
            requests: RequestList::restore(stored),
            transfers: BTreeMap::new(),
            actions: VecDeque::new(),
            unstored_ids: BTreeSet::new(),
            moving_ids: BTreeMap::new(),
            name_check_count: 0,
            report_time: None,
        };
        let collections = downloads.iter_collections();
        let directories: Vec<_> = collections
            .map(|(request, collection)| (request.id, collection.directory.clone()))
            .collect();
        for (id, directory) in directories {
            downloads.actions.push_back(Action::ReserveDirectory(directory));
            downloads.requests.stale_collections.insert(id);
            downloads.add_member_fingerprints(id);
        }
        let recorded_files = downloads.apply_records(find_files);
        downloads.remove_gone_requests(is_gone);
        let running_ids: Vec<u64> = downloads.iter_running().map(|request| request.id).collect();
        running_ids.into_iter().for_each(|id| downloads.run_request(now, id));
        downloads.release_recorded_paths(now, recorded_files);
        downloads.refresh_collections(now);
        downloads
    }

    /// Returns the document to store.
    pub fn to_stored(&self) -> StoredRequests {
        self.requests.to_stored()
    }

    /// Returns the next action to execute.
    pub fn poll_action(&mut self) -> Option<Action> {
        if self.actions.is_empty() {
            self.actions.shrink_to(RETAINED_ACTION_CAPACITY);
        }
        self.actions.pop_front()
    }

    /// Returns the request `id`.
    pub fn get_download(&self, id: u64) -> Result<Download, RequestError> {
        Ok(self.describe_request(self.get_request(id)?))
    }

    /// Returns all requests, oldest first.
    pub fn list_downloads(&self) -> Vec<Download> {
        let requests = self.requests.iter().filter(|request| !request.is_hidden);
        let mut downloads = Vec::with_capacity(self.requests.len());
        downloads.extend(requests.map(|request| self.describe_request(request)));
        downloads
    }

    /// Returns the listed requests for the file `hash`, oldest first.
    pub fn list_by_hash(&self, hash: ContentHash) -> Vec<Download> {
        let requests = self.requests.iter_by_hash(hash);
        let files = requests.filter(|request| !request.is_hidden && request.collection.is_none());
        files.map(|request| self.describe_request(request)).collect()
    }

    /// Returns the ID of each request, and the text by which a search would find it. A request that
    /// is saved under another name has a second item, right after its first, with that name.
    pub fn list_descriptions(&self) -> Vec<(u64, FileInfo)> {
        let get_saved_name = |request: &Request| {
            let path = request.get_listed_path()?;
            // The number that a taken name gets would match an episode's.
            let path = remove_name_number(path).unwrap_or_else(|| path.to_owned());
            Some(path.file_name()?.to_string_lossy().into_owned())
        };
        let describe_file = |request: &Request, get_name: &dyn Fn(&Request) -> Option<String>| {
            let Label { name, mut directory, size } = request.label.clone();
            let name = get_name(request).unwrap_or(name);
            if let Some(collection) =
                request.member_of.and_then(|membership| self.requests.get(membership.id))
            {
                let title = get_name(collection).unwrap_or_else(|| collection.label.name.clone());
                directory = format!("{title}/{directory}");
            }
            let tags = request.tags.as_deref().cloned().unwrap_or_default();
            FileInfo { hash: request.hash, name, directory, size: size.unwrap_or(0), tags }
        };
        let mut descriptions = Vec::with_capacity(self.requests.len());
        for request in self.requests.iter() {
            let labelled = describe_file(request, &|_| None);
            let saved = Some(describe_file(request, &get_saved_name));
            let saved = saved.filter(|saved| *saved != labelled);
            descriptions.extend([labelled].into_iter().chain(saved).map(|file| (request.id, file)));
        }
        descriptions
    }

    /// Returns the number of running requests for files.
    pub fn count_running(&self) -> usize {
        self.iter_running().count()
    }

    fn iter_running(&self) -> impl Iterator<Item = &Request> {
        self.requests
            .iter()
            .filter(|request| request.state == DownloadState::Running && !request.is_expanded())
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
        self.check_requests(&new_requests)?;
        Ok(self.start_checked_requests(now, new_requests))
    }

    /// Returns the error with which [`Self::start_requests`] would refuse `new_requests`.
    pub fn check_requests(&self, new_requests: &[NewRequest]) -> Result<(), RequestError> {
        self.check_capacity(new_requests.iter().filter(|new| !self.is_requested(new)).count())?;
        new_requests.iter().try_for_each(|new| self.check_selection(new))
    }

    /// Starts some of the requests that [`Self::check_requests`] has accepted, and returns their IDs.
    pub fn start_checked_requests(&mut self, now: Time, new_requests: Vec<NewRequest>) -> Vec<u64> {
        let mut ids = Vec::new();
        for new in new_requests {
            let selection = new.selection.clone();
            let id = self.add_request(now, new);
            let resolve_selection = |default| {
                let selection = selection.clone().unwrap_or(default);
                match self.get_collection(id) {
                    Some(collection) => self.resolve_selection(&collection.directory, selection),
                    None => selection,
                }
            };
            // By default all members are verified, and a signed collection gains no declined file.
            let is_signed = self.requests.get(id).is_some_and(Request::is_signed);
            let is_default = selection.is_none();
            let reloaded =
                resolve_selection(if is_signed { Selection::Added } else { Selection::All });
            let selection = resolve_selection(Selection::All);
            if is_default {
                self.select_lost_paths(id);
            }
            for shown_id in [id].into_iter().chain(self.requests.list_member_ids(id)) {
                self.set_hidden(shown_id, false);
            }
            self.restore_signed_names(now, id);
            self.reload_collection(now, id, &reloaded);
            for selected_id in [id].into_iter().chain(self.list_selected_members(id, &selection)) {
                self.resume_request(now, selected_id);
            }
            ids.push(id);
        }
        self.refresh_collections(now);
        ids
    }

    /// Pauses the running requests among `ids` and their members.
    pub fn pause_requests(&mut self, now: Time, ids: &[u64]) -> Result<(), RequestError> {
        let is_running =
            |request: &Request| request.state == DownloadState::Running && !request.is_expanded();
        for id in self.list_with_members(ids, is_running)? {
            self.change_state(now, id, DownloadState::Paused);
        }
        self.refresh_collections(now);
        Ok(())
    }

    /// Resumes the requests among `ids` and their members that are not completed.
    ///
    /// A request that waits for a holder searches at once. A finished collection requests the
    /// files that it has no member for.
    pub fn resume_requests(&mut self, now: Time, ids: &[u64]) -> Result<(), RequestError> {
        let is_completed = |request: &Request| request.state == DownloadState::Completed;
        let resumed_ids = self.list_with_members(ids, |request| !is_completed(request))?;
        for &id in ids {
            self.restore_signed_names(now, id);
            self.discard_refused_selection(now, id);
            if self.requests.get(id).is_some_and(|request| request.state.is_finished()) {
                self.reload_collection(now, id, &Selection::All);
            }
        }
        resumed_ids.into_iter().for_each(|id| self.resume_request(now, id));
        self.refresh_collections(now);
        Ok(())
    }

    /// Runs the request `id`. If it was completed, its file is verified again.
    pub(crate) fn resume_request(&mut self, now: Time, id: u64) {
        let Some(request) = self.requests.get(id).filter(|request| !request.is_expanded()) else {
            return;
        };
        let hash = request.hash;
        match (request.state, request.activity.stall) {
            (DownloadState::Failed, _) if request.needs_move => {
                self.change_state(now, id, request.presence.to_state());
            }
            _ if request.is_retracted || request.removal.is_some() => {}
            _ if self.moving_ids.contains_key(&id) => {}
            _ if request.needs_move
                && !matches!(request.presence, Presence::Altered | Presence::DiskAbsent) => {}
            (DownloadState::Running, Some(StallReason::NotFound)) => {
                self.stop_receiving(hash);
                self.change_state(now, id, DownloadState::Running);
                self.advance_transfer(now, hash);
            }
            (DownloadState::Running, _) => {}
            _ => {
                self.detach_altered_file(id);
                self.change_state(now, id, DownloadState::Running);
            }
        }
    }

    pub(crate) fn change_state(&mut self, now: Time, id: u64, state: DownloadState) {
        let Some(hash) = self.requests.update(id, |request| {
            use DownloadState::{Cancelled, Missing, Running};
            if let (Missing, Running) | (_, Cancelled) = (request.state, state) {
                request.verified_bytes = 0;
            }
            request.set_state(state);
            request.hash
        }) else {
            return;
        };
        match state {
            DownloadState::Running => self.run_request(now, id),
            _ => self.advance_transfer(now, hash),
        }
        self.report_change(id, Change::State);
    }

    /// Gives the running request `id` a transfer, or its position in its collection's queue.
    fn run_request(&mut self, now: Time, id: u64) {
        let Some(request) = self.requests.get(id) else { return };
        match request.member_of {
            Some(_) => _ = self.requests.update(id, |member| member.activity = Activity::DEFERRED),
            None => self.advance_transfer(now, request.hash),
        }
    }

    /// Returns those of `ids` and of their members that satisfy `predicate`, or an error for an
    /// unknown ID.
    pub(crate) fn list_with_members(
        &self,
        ids: &[u64],
        predicate: impl Fn(&Request) -> bool,
    ) -> Result<BTreeSet<u64>, RequestError> {
        let mut all_ids = BTreeSet::new();
        for &id in ids.iter().collect::<BTreeSet<_>>() {
            let requests = self.requests.iter_members(id).chain([self.get_request(id)?]);
            all_ids.extend(requests.filter(|request| predicate(request)).map(|request| request.id));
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
    fn add_request(&mut self, now: Time, new: NewRequest) -> u64 {
        let same_id = self.find_same_request(&new);
        let NewRequest {
            hash,
            output_path,
            mount_point,
            label,
            default_label,
            tags,
            selection,
            stable_link,
            edition_rank,
        } = new;
        let id = same_id.unwrap_or_else(|| {
            let label = label.clone().or(default_label).unwrap_or_default();
            self.requests.add(hash, output_path, label)
        });
        if !edition_rank.as_ref().is_some_and(|rank| self.is_older_edition(id, rank)) {
            self.set_hash(now, id, hash);
        }
        // A request that a hash link shares keeps its hash, whichever command was the first.
        if same_id.is_none() || stable_link.is_none() {
            self.set_stable_link(id, stable_link);
        }
        if let Some(rank) = edition_rank {
            self.set_edition_rank(id, *rank);
        }
        self.requests.update(id, |request| {
            request.mount_point = mount_point.or(request.mount_point.take());
            if request.is_renamable() {
                request.add_selection(selection);
                request.set_default_tags(&tags);
                if let Some(label) = label {
                    (request.label.name, request.label.directory) = (label.name, label.directory);
                }
            }
        });
        id
    }

    /// A file that is saved under another name than the chosen one does not satisfy `new`.
    pub(crate) fn find_same_request(&self, new: &NewRequest) -> Option<u64> {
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
        let same_request = same_requests.min_by_key(|request| !has_name(request));
        same_request.or_else(|| self.find_replaced_request(new)).map(|request| request.id)
    }

    pub(crate) fn get_request(&self, id: u64) -> Result<&Request, RequestError> {
        let request = self.requests.get(id).filter(|request| !request.is_hidden);
        request.ok_or(RequestError::UnknownDownload { id })
    }

    pub(crate) fn fail_request(&mut self, id: u64, failure: DownloadFailure) {
        self.requests.update(id, |request| {
            request.set_state(DownloadState::Failed);
            request.failure = Some(failure.into());
        });
        self.report_change(id, Change::Failed);
    }

    /// Notifies the user of `change` to the request `id`, and has it stored.
    pub(crate) fn report_change(&mut self, id: u64, change: Change) {
        let Some(request) = self.requests.get(id) else { return };
        if !request.is_hidden {
            self.actions.push_back(Action::Notify(change, self.describe_request(request).into()));
        }
        let extra_delay = match change {
            Change::Progress => return,
            Change::Started | Change::Completed | Change::Failed if self.transfers.len() > 1 => {
                STORE_DELAY_PER_REQUEST * self.requests.len() as u32
            }
            _ => Duration::ZERO,
        };
        self.actions.push_back(Action::StoreList { extra_delay });
    }

    pub(crate) fn build_target(&self, request: &Request) -> Target {
        let is_sibling = |other: &&Request| {
            let memberships = request.member_of.zip(other.member_of);
            other.state == DownloadState::Completed
                && memberships.is_some_and(|(own, other)| own.id == other.id)
        };
        let sibling = self.requests.iter_by_hash(request.hash).find(is_sibling);
        let parent = request.member_of.and_then(|membership| self.requests.get(membership.id));
        let own = Some(request).filter(|request| parent.is_some() && request.presence.is_present());
        let saved_file = own.and_then(|own| own.file.as_deref().cloned()).filter(|file| {
            self.find_collection(request)
                .is_some_and(|found| file.path.starts_with(&found.directory))
        });
        let sibling = sibling.or(own.filter(|_| saved_file.is_none()));
        Target {
            id: request.id,
            completion_count: request.completion_count,
            hash: request.hash,
            output_path: request.output_path.clone(),
            mount_point: parent.unwrap_or(request).mount_point.clone(),
            directory: request.label.directory.clone(),
            name: request.label.name.clone(),
            kind: match (self.find_collection(request), request.member_of) {
                (Some(collection), Some(_)) => TargetKind::Member(collection.origin),
                (Some(_), None) => TargetKind::Collection,
                (None, _) => TargetKind::Unknown,
            },
            is_signed: parent.is_some_and(Request::is_signed),
            sibling_path: sibling.and_then(Request::saved_path).map(Into::into),
            saved_file,
        }
    }

    fn describe_request(&self, request: &Request) -> Download {
        let Activity { bytes_per_s, circuit_count, stall, .. } = request.activity;
        Download {
            id: request.id,
            hash: request.hash,
            name: Some(request.label.name.clone()).filter(|name| !name.is_empty()),
            directory: request.label.directory.clone(),
            size: request.label.size,
            path: request.get_listed_path().map(Into::into),
            state: request.state,
            presence: request.state.is_finished().then_some(request.presence),
            verified_bytes: request.verified_bytes,
            bytes_per_s,
            remaining_s: (request.count_remaining_bytes())
                .and_then(|byte_count| byte_count.checked_div(bytes_per_s)),
            circuit_count,
            stall,
            failure: request.failure.as_deref().cloned(),
            collection: self.summarize_collection(request),
            member_of: request.member_of,
            is_retracted: request.is_retracted,
            offered_until_unix_s: None,
            saved_at_unix_s: None,
            is_in_library: false,
            publisher_name: None,
        }
    }
}

impl Request {
    fn get_listed_path(&self) -> Option<&Path> {
        let directory = self.collection.as_ref().map(|collection| &*collection.directory);
        let saved_path = self.saved_path().filter(|_| self.state.is_finished());
        directory.or(saved_path).or(self.output_path.as_deref())
    }

    pub(crate) fn is_signed(&self) -> bool {
        self.collection.as_ref().is_some_and(|collection| collection.publisher_key.is_some())
    }

    pub(crate) fn is_renamable(&self) -> bool {
        self.file.is_none() && self.collection.is_none() && self.member_of.is_none()
    }
}
