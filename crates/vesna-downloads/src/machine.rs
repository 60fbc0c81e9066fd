//! The state machine, and the commands that start, pause and resume requests.

mod collection;
mod imports;
mod location;
mod members;
mod pacing;
mod playback;
mod prefetch;
mod progress;
mod queries;
mod rate_meter;
mod records;
mod removal;
mod renames;
mod selection;
mod stored;
mod transfer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::Serialize;
use vesna_proto::{ContentHash, StallReason, Time};

pub use self::collection::{FoundDirectory, NewEdition};
pub use self::location::Predecessor;
use self::pacing::Pacing;
pub use self::prefetch::NewPrefetch;
pub use self::removal::DeletedFile;
use self::renames::RunningRenames;
pub use self::stored::{RequestChanges, RequestRow, RowContent, StoredRequests};
use self::transfer::Transfer;
use crate::entry::{DownloadEntry, Role};
use crate::entry_list::EntryList;
use crate::{
    Action, Change, DownloadFailure, DownloadState, EditionRank, NewRequest, Request, Selection,
    has_file_extension,
};

/// The most entries that are not completed.
pub const MAX_UNFINISHED_COUNT: usize = 20_000;

/// How long the progress of a collection may stay unstored, for each unfinished member that its row
/// has: a minute for 10,000. So the rate of writes does not grow with the collection. After a crash,
/// the records say which of its files are saved.
const STORE_DELAY_PER_MEMBER: Duration = Duration::from_millis(6);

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
    #[error(
        "download {id} is a retracted file, which is listed until it is deleted or its collection is removed"
    )]
    RetractedFile { id: u64 },
}

/// A node's download requests.
#[derive(Default)]
pub struct Downloads {
    last_id: u64,
    entries: EntryList,
    /// The last result of [`Self::share_request`], while an entry has it.
    shared_request: Weak<Request>,
    transfers: BTreeMap<ContentHash, Box<Transfer>>,
    /// The hash of each [`Action::Publish`] that is not answered, by the ID of its target.
    publishing_hashes: BTreeMap<u64, ContentHash>,
    actions: VecDeque<Action>,
    pacing: Pacing,
    /// The requests whose rows have changed.
    unstored_ids: BTreeSet<u64>,
    unstored_listing_ids: BTreeSet<u64>,
    /// The collections whose members wait for [`Action::StoreEdition`].
    unstored_edition_ids: BTreeSet<u64>,
    /// The entries whose completion only the storage has stored. See [`crate::StoredRequests::completions`].
    unstored_completion_ids: BTreeSet<u64>,
    /// Those that the last [`Self::take_changes`] has returned.
    taken_completion_ids: Vec<u64>,
    /// The signed collections that need an [`Action::RenameFiles`].
    due_rename_ids: BTreeSet<u64>,
    running_renames: BTreeMap<u64, RunningRenames>,
    /// The files that each prefetch whose edition has not arrived will select, by its ID.
    waiting_prefetches: BTreeMap<u64, Vec<ContentHash>>,
    /// The time of the next progress report, while a transfer is running.
    report_time: Option<Time>,
    /// The collections whose progress waits for that report, since each member changes it.
    unreported_collection_ids: BTreeSet<u64>,
}

impl Downloads {
    /// Returns the next action to execute.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.advance_deferred_transfers();
        if self.actions.is_empty() {
            self.actions.shrink_to(RETAINED_ACTION_CAPACITY);
            self.erase_orphaned_playbacks();
        }
        self.actions.pop_front()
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
        let mut added_count = 0;
        for new in new_requests {
            let Some(same) = self.find_same_request(new) else {
                added_count += 1;
                continue;
            };
            let Some(collection) = same.get_collection() else { continue };
            let selection = new.selection.as_ref().unwrap_or(&Selection::Added);
            if let Some(path) = collection.listing.find_unmatched_path(selection) {
                return Err(RequestError::UnknownMember { path: path.to_owned() });
            }
            let indexes = self.list_selected_indexes(same.id, selection).into_iter();
            added_count += indexes
                .filter(|&index| self.entries.get(collection.get_member_id(index)).is_none())
                .count();
        }
        self.check_capacity(added_count)
    }

    /// Starts some of the requests that [`Self::check_requests`] has accepted, and returns their IDs.
    pub fn start_checked_requests(&mut self, now: Time, new_requests: Vec<NewRequest>) -> Vec<u64> {
        let ids = new_requests.into_iter().map(|new| self.start_request(now, new)).collect();
        self.refresh_collections(now);
        ids
    }

    fn start_request(&mut self, now: Time, new: NewRequest) -> u64 {
        self.claim_prefetched(new.hash);
        let id = match self.find_same_request(&new) {
            Some(same) => same.id,
            None => self.add_request(&new),
        };
        if self.get_collection(id).is_some() {
            self.update_collection(id, |own| {
                own.request.is_network_only = new.is_network_only;
                // Either of two links that lead to one edition may be a stranger's.
                let requested_link = new.stable_link.as_deref();
                (own.request.stable_link)
                    .take_if(|link| requested_link.is_some_and(|other| other != &**link));
            });
            self.mark_unstored(id, Duration::ZERO);
            self.repeat_collection(now, id, new.selection);
            return id;
        }
        self.replace_hash(now, id, new.hash, new.edition_rank.clone());
        if let Some(mut entry) = self.entries.remove(id) {
            update_request(&mut entry, new);
            if let Role::Request(request) = entry.role {
                entry.role = Role::Request(self.share_request(request));
            }
            self.entries.insert(entry);
        }
        self.mark_unstored(id, Duration::ZERO);
        self.resume_entry(now, id);
        id
    }

    /// Adds a paused request for `new`, and returns its ID.
    fn add_request(&mut self, new: &NewRequest) -> u64 {
        let request = Request {
            stable_link: new.stable_link.as_deref().map(Into::into),
            output_path: new.output_path.clone(),
            mount_point: new.mount_point.clone(),
            ..Request::default()
        };
        let label = new.label.clone().or_else(|| new.default_label.clone()).unwrap_or_default();
        self.last_id += 1;
        self.entries.insert(DownloadEntry::new(
            self.last_id,
            new.hash,
            label,
            Role::Request(request.into()),
        ));
        self.last_id
    }

    /// Returns `request`, or the last one if that is equal, as those of one command usually are.
    fn share_request(&mut self, request: Arc<Request>) -> Arc<Request> {
        let shared =
            self.shared_request.upgrade().filter(|last| *last == request).unwrap_or(request);
        self.shared_request = Arc::downgrade(&shared);
        shared
    }

    /// Returns the collection `id` to the list, if it is cleared.
    fn show_collection(&mut self, id: u64) {
        if self.get_collection(id).is_some_and(|collection| collection.is_cleared) {
            self.update_collection(id, |collection| collection.is_cleared = false);
            for shown_id in [id].into_iter().chain(self.entries.list_member_ids(id)) {
                self.report_change(shown_id, Change::State);
            }
        }
    }

    fn repeat_collection(&mut self, now: Time, id: u64, selection: Option<Selection>) {
        self.show_collection(id);
        self.schedule_renames(id);
        match (selection, self.get_collection(id)) {
            (Some(selection), _) => self.select_files(now, id, &selection),
            (None, Some(collection)) => {
                let indexes = (0..collection.listing.files.len())
                    .filter(|index| !collection.declined.contains(index));
                self.select_indexes(now, id, indexes.collect());
            }
            (None, None) => {}
        }
    }

    /// Returns the request that `new` repeats: one with its output path, and its hash or stable link.
    fn find_same_request(&self, new: &NewRequest) -> Option<&DownloadEntry> {
        let link_requests =
            self.entries.link_request_ids.iter().filter_map(|&id| self.entries.get(id));
        let link_requests = link_requests.take_while(|_| new.stable_link.is_some());
        let may_be_collection =
            new.label.as_ref().is_some_and(|label| !has_file_extension(&label.name));
        self.entries.iter_by_hash(new.hash).chain(link_requests).find(|entry| {
            let is_same = match &entry.role {
                Role::Request(request) => {
                    // A collection that was saved as `a.mp3` must not keep its own link from opening it.
                    let is_saved_as_file =
                        entry.file.is_some() && has_file_extension(&entry.label.name);
                    request.stable_link.as_deref() == new.stable_link.as_deref()
                        && !(is_saved_as_file
                            && may_be_collection
                            && request.has_output_directory())
                }
                // An incomplete list is fetched again, as the next edition of itself.
                Role::Collection(collection) => collection.listing.unknown_file_count == 0,
                _ => false,
            };
            is_same
                && entry.removal.is_none()
                && !self.waiting_prefetches.contains_key(&entry.id)
                && entry.get_request().is_some_and(|request| request.output_path == new.output_path)
        })
    }

    /// Makes `id` a request for the edition `hash`, if it is one for a stable link whose collection
    /// has not arrived, and `rank` is not that of an older edition.
    pub fn replace_hash(
        &mut self,
        now: Time,
        id: u64,
        hash: ContentHash,
        rank: Option<Box<EditionRank>>,
    ) {
        let Some(entry) =
            self.entries.get(id).filter(|_| self.entries.link_request_ids.contains(&id))
        else {
            return;
        };
        let (old_hash, state) = (entry.hash, entry.state);
        let old_rank = entry.get_request().and_then(|request| request.edition_rank.as_deref());
        let is_older =
            old_rank.is_some_and(|old| rank.as_ref().is_none_or(|rank| rank.is_older_than(old)));
        if is_older || (old_hash != hash && self.is_storage_busy(old_hash)) {
            return;
        }
        self.entries.update(id, |entry| {
            if let Role::Request(request) = &mut entry.role {
                Arc::make_mut(request).edition_rank = rank;
            }
        });
        self.mark_unstored(id, Duration::ZERO);
        if old_hash == hash {
            return;
        }
        self.entries.update(id, |entry| {
            entry.hash = hash;
            entry.label.size = None;
            entry.verified_bytes = 0;
        });
        self.advance_transfer(now, old_hash);
        if state == DownloadState::Running {
            self.change_state(now, id, state);
        }
    }

    /// Pauses the running entries among `ids` and their members.
    pub fn pause_requests(&mut self, now: Time, ids: &[u64]) -> Result<(), RequestError> {
        let ids = &self.resolve_ids(ids);
        for id in self.list_file_ids(ids, |entry| entry.state == DownloadState::Running)? {
            self.change_state(now, id, DownloadState::Paused);
        }
        self.refresh_collections(now);
        Ok(())
    }

    /// Resumes the entries among `ids` and their members that are not completed.
    ///
    /// One that waits for a holder searches at once. A finished collection fetches all that it lacks,
    /// but a missing one no declined file.
    pub fn resume_requests(&mut self, now: Time, ids: &[u64]) -> Result<(), RequestError> {
        let ids = &self.resolve_ids(ids);
        let resumed_ids = self.list_file_ids(ids, |entry| {
            entry.state != DownloadState::Completed && !self.is_cleared(entry)
        })?;
        let entries = ids.iter().filter_map(|&id| self.entries.get(id));
        let finished =
            entries.filter(|entry| entry.state.is_finished() && entry.get_collection().is_some());
        let finished_ids = BTreeSet::from_iter(finished.map(|entry| entry.id));
        self.check_capacity(finished_ids.iter().map(|&id| self.count_unrequested_files(id)).sum())?;
        for &id in ids {
            self.claim_member(id);
            self.schedule_renames(id);
        }
        finished_ids.into_iter().for_each(|id| self.select_remaining_files(now, id));
        for id in resumed_ids {
            self.claim_member(id);
            self.resume_entry(now, id);
        }
        self.refresh_collections(now);
        Ok(())
    }

    /// Returns `ids` in order: those of collections and their members, and the others. Fails for an
    /// unknown ID.
    pub fn partition_ids(&self, ids: &[u64]) -> Result<(Vec<u64>, Vec<u64>), RequestError> {
        let (mut collection_ids, mut file_ids) = (Vec::new(), Vec::new());
        for id in BTreeSet::from_iter(self.resolve_ids(ids)) {
            match self.find_collection(self.get_entry(id)?) {
                Some(_) => collection_ids.push(id),
                None => file_ids.push(id),
            }
        }
        Ok((collection_ids, file_ids))
    }

    fn resolve_ids(&self, ids: &[u64]) -> Vec<u64> {
        ids.iter().map(|&id| self.resolve_id(id)).collect()
    }

    fn count_unrequested_files(&self, id: u64) -> usize {
        let summary = self.entries.get(id).and_then(|entry| self.summarize_collection(entry));
        summary.map_or(0, |summary| summary.file_count - summary.requested_file_count)
    }

    /// Fetches every file that the collection `id` lacks. Resuming a missing one only repairs it,
    /// so its declined files then stay declined.
    fn select_remaining_files(&mut self, now: Time, id: u64) {
        let Some(entry) = self.entries.get(id) else { return };
        let Some(collection) = entry.get_collection() else { return };
        let is_repair = entry.state == DownloadState::Missing;
        if is_repair && self.is_emptied(id) {
            return;
        }
        if collection.listing.unknown_file_count > 0 {
            let Request { output_path, mount_point, is_network_only, .. } =
                collection.request.clone();
            let new = NewRequest { output_path, mount_point, is_network_only, ..entry.hash.into() };
            self.start_request(now, NewRequest { selection: Some(Selection::All), ..new });
            return;
        }
        let first_member_id = collection.first_member_id;
        let declined = if is_repair { BTreeSet::new() } else { collection.declined.clone() };
        let is_missing = |&index: &usize| {
            let member = self.entries.get(collection.get_member_id(index));
            let is_skipped = is_repair && collection.declined.contains(&index);
            !is_skipped && !member.is_some_and(DownloadEntry::is_saved)
        };
        let missing_indexes = (0..collection.listing.files.len()).filter(is_missing).collect();
        self.update_collection(id, |own| own.declined.retain(|index| !declined.contains(index)));
        for index in declined {
            self.report_change(first_member_id + index as u64, Change::State);
        }
        self.select_indexes(now, id, missing_indexes);
    }

    /// Runs the entry `id`. If it was completed, its file is verified again.
    fn resume_entry(&mut self, now: Time, id: u64) {
        let Some(entry) = self.entries.get(id) else { return };
        if entry.is_record_only() || entry.removal.is_some() {
            return;
        }
        let hash = entry.hash;
        match (entry.state, entry.activity.stall) {
            _ if entry.is_import_member => {
                self.entries.update(id, |entry| entry.is_import_member = false);
                self.mark_unstored(id, Duration::ZERO);
            }
            (DownloadState::Running, Some(StallReason::NotFound)) => {
                self.stop_receiving(hash);
                self.change_state(now, id, DownloadState::Running);
            }
            (DownloadState::Running, _) => {}
            _ => self.change_state(now, id, DownloadState::Running),
        }
    }

    fn change_state(&mut self, now: Time, id: u64, state: DownloadState) {
        let hash = self.entries.update(id, |entry| {
            let is_fetched_again =
                entry.state == DownloadState::Missing && state == DownloadState::Running;
            if is_fetched_again || state == DownloadState::Cancelled {
                entry.verified_bytes = 0;
            }
            entry.set_state(state);
            entry.hash
        });
        if let Some(hash) = hash {
            self.advance_transfer(now, hash);
            self.report_change(id, Change::State);
        }
    }

    /// Returns the entries for files among `ids` and their members that satisfy `predicate`, or an
    /// error for an unknown ID.
    fn list_file_ids(
        &self,
        ids: &[u64],
        predicate: impl Fn(&DownloadEntry) -> bool,
    ) -> Result<BTreeSet<u64>, RequestError> {
        let mut file_ids = BTreeSet::new();
        for &id in ids.iter().collect::<BTreeSet<_>>() {
            let entries = self.entries.iter_members(id).chain([self.get_entry(id)?]);
            let files =
                entries.filter(|entry| entry.get_collection().is_none() && predicate(entry));
            file_ids.extend(files.map(|entry| entry.id));
        }
        Ok(file_ids)
    }

    fn check_capacity(&self, added_count: usize) -> Result<(), RequestError> {
        if added_count > 0 && self.entries.unfinished_count + added_count > MAX_UNFINISHED_COUNT {
            return Err(RequestError::TooManyDownloads { max_count: MAX_UNFINISHED_COUNT });
        }
        Ok(())
    }

    fn fail_entry(&mut self, id: u64, failure: DownloadFailure) {
        self.entries.update(id, |entry| {
            entry.set_state(DownloadState::Failed);
            entry.failure = Some(failure.into());
        });
        self.report_change(id, Change::Failed);
    }

    /// Notifies the user of `change` to the entry `id`, and has its request stored.
    fn report_change(&mut self, id: u64, change: Change) {
        let Some(entry) = self.entries.get(id) else { return };
        let members = entry.get_membership().and_then(|own| self.entries.get_members(own.id));
        let extra_delay = match (change, members) {
            (Change::Started | Change::Completed | Change::Failed, Some(members)) => {
                STORE_DELAY_PER_MEMBER * members.count_all() as u32
            }
            _ => Duration::ZERO,
        };
        self.notify_user(id, change);
        if change != Change::Progress {
            self.mark_unstored(id, extra_delay);
        }
    }

    /// Notifies the user of `change` to the entry `id`, if that is in the list.
    fn notify_user(&mut self, id: u64, change: Change) {
        if let Some(entry) = self.entries.get(id).filter(|entry| !self.is_cleared(entry)) {
            self.actions.push_back(Action::Notify(change, self.describe_entry(entry).into()));
        }
    }
}

/// Adds to the request `entry` what the command `new` asks. A saved file keeps its name.
fn update_request(entry: &mut DownloadEntry, new: NewRequest) {
    new.tags.iter().for_each(|tags| entry.set_default_tags(tags));
    let Role::Request(request) = &mut entry.role else { return };
    let request = Arc::make_mut(request);
    request.is_network_only = new.is_network_only;
    request.series = new.series.or(request.series);
    if new.mount_point.is_some() {
        request.mount_point = new.mount_point;
    }
    if entry.file.is_some() {
        return;
    }
    if let Some(label) = new.label {
        entry.label.name = label.name;
        entry.label.directory = label.directory;
    }
    let selection = new.selection.unwrap_or(Selection::Added);
    let selections = &mut request.selections;
    if entry.state != DownloadState::Running {
        selections.clear();
    } else if selections.is_empty() {
        selections.push(Selection::Added);
    }
    if !selections.contains(&selection) {
        selections.push(selection);
    }
    // Most requests are for files, and need no allocation for the default.
    if *selections == [Selection::Added] {
        *selections = Vec::new();
    }
}
