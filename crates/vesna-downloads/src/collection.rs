//! Turns a collection into requests for its files, starts them in order, and sums them up.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use vesna_proto::{ContentHash, StallReason, Time};

use crate::machine::to_output_directory;
use crate::request::{Activity, Collection, Request, RequestList};
use crate::{
    Change, CollectionSummary, DownloadFailure, DownloadState, Downloads, FailureCause, Label,
    MAX_UNFINISHED_COUNT, Membership, Target,
};

/// A collection's members start in order, while fewer than this many are running or the running
/// ones lack fewer than [`WINDOW_BYTES`]. The first episodes are so the first to be playable, and
/// the next member's search overlaps the current members' transfers.
const MIN_WINDOW_FILE_COUNT: usize = 4;
const WINDOW_BYTES: u64 = 32 << 20;

/// How often a collection may list one file, as it may a cover in each episode's directory. The
/// work on a hash grows with the square of its requests.
const MAX_COPY_COUNT: usize = 500;

/// The content of a valid collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CollectionListing {
    /// The title. Untrusted text.
    pub title: String,
    /// The key whose signature is valid, if the collection is signed.
    pub publisher_key: Option<String>,
    /// The files, in order.
    pub members: Vec<Member>,
}

/// One file of a [`CollectionListing`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The content.
    pub hash: ContentHash,
    /// The path in the collection, and the size.
    pub label: Label,
}

impl Downloads {
    /// Returns whether `listing` may be saved in `directory` for the request `id`.
    ///
    /// A directory belongs to one collection and its updates. These have the same publisher, or
    /// else, if unsigned, a file in common. A forgery so never lands among the original's files.
    pub fn is_directory_available(
        &self,
        id: u64,
        listing: &CollectionListing,
        directory: &Path,
    ) -> bool {
        let hashes: HashSet<ContentHash> = listing.members.iter().map(|it| it.hash).collect();
        self.requests.iter().filter(|request| request.id != id).all(|request| {
            request.collection.as_ref().filter(|it| it.directory == directory).is_none_or(|old| {
                old.publisher_key == listing.publisher_key
                    && (old.publisher_key.is_some()
                        || self
                            .requests
                            .iter_members(request.id)
                            .any(|it| hashes.contains(&it.hash)))
            })
        })
    }

    /// Handles the answer to [`crate::Action::Publish`] if the content of `id` is a collection.
    ///
    /// A file that an earlier version of the collection has put in `directory` keeps its request.
    pub fn handle_collection(
        &mut self,
        now: Time,
        id: u64,
        listing: CollectionListing,
        directory: PathBuf,
    ) {
        let Some(request) = self.requests.get(id) else { return };
        let (hash, is_removed) = (request.hash, request.removal.is_some());
        match self.check_listing(&listing, &directory) {
            _ if is_removed => {}
            Ok(()) => self.expand_request(now, id, listing, directory),
            Err(failure) => self.fail_request(id, failure),
        }
        self.end_publication(now, hash);
        self.refresh_collections(now);
    }

    /// Returns the key that has signed the collection that `id` is or belongs to.
    pub fn find_publisher_key(&self, id: u64) -> Option<&str> {
        let collection_id = self.requests.get(id)?.member_of.map_or(id, |member| member.id);
        self.requests.get(collection_id)?.collection.as_ref()?.publisher_key.as_deref()
    }

    /// Returns the targets of the requests that the transfer of `hash` serves.
    pub fn list_targets(&self, hash: ContentHash) -> Vec<Target> {
        let requests = self.requests.iter_by_hash(hash).filter(|request| request.is_active());
        requests.map(Request::to_target).collect()
    }

    /// Fails the request `id`, whose content is not an acceptable collection.
    pub fn refuse_collection(&mut self, now: Time, id: u64, cause: FailureCause) {
        let Some(hash) = self.requests.get(id).map(|request| request.hash) else { return };
        self.fail_request(id, DownloadFailure::InvalidCollection(cause));
        self.advance_transfer(now, hash);
    }

    fn check_listing(
        &self,
        listing: &CollectionListing,
        directory: &Path,
    ) -> Result<(), DownloadFailure> {
        let mut hashes: Vec<ContentHash> = listing.members.iter().map(|it| it.hash).collect();
        hashes.sort_unstable();
        if hashes.chunk_by(PartialEq::eq).any(|copies| copies.len() > MAX_COPY_COUNT) {
            return Err(DownloadFailure::RepeatedFile { max_count: MAX_COPY_COUNT });
        }
        let output_path = to_output_directory(directory);
        let is_new = |member: &&Member| self.find_member(member, &output_path).is_none();
        self.check_capacity(listing.members.iter().filter(is_new).count())
            .map_err(|_| DownloadFailure::TooManyDownloads { max_count: MAX_UNFINISHED_COUNT })
    }

    fn expand_request(
        &mut self,
        now: Time,
        id: u64,
        listing: CollectionListing,
        directory: PathBuf,
    ) {
        let Some(request) = self.requests.get_mut(id) else { return };
        let CollectionListing { title, publisher_key, members } = listing;
        let (state, listed_file_count) = (request.state, members.len());
        let output_path = to_output_directory(&directory);
        request.label = Label { name: title, ..Label::default() };
        request.collection =
            Some(Collection { directory, publisher_key, listed_file_count, is_reloading: false });
        for (index, member) in members.into_iter().enumerate() {
            let member_id = self.find_member(&member, &output_path).unwrap_or_else(|| {
                self.requests.add(member.hash, Some(output_path.clone()), member.label)
            });
            let old_collection = self.requests.get(member_id).and_then(|it| it.member_of);
            self.stale_collections.extend(old_collection.map(|membership| membership.id));
            self.requests.set_membership(member_id, Some(Membership { id, index }));
            match self.requests.get(member_id).map(|member| member.state) {
                Some(old_state) if state == DownloadState::Running && old_state != state => {
                    self.change_state(now, member_id, state);
                }
                _ => self.report_change(member_id, Change::State),
            }
        }
        self.stale_collections.insert(id);
    }

    fn find_member(&self, member: &Member, output_path: &Path) -> Option<u64> {
        let is_same = |request: &&Request| {
            request.output_path.as_deref() == Some(output_path)
                && request.label == member.label
                && request.removal.is_none()
                && request.collection.is_none()
        };
        self.requests.iter_by_hash(member.hash).find(is_same).map(|request| request.id)
    }

    /// Fetches the collection `id` again if some of its members have left the list.
    pub(crate) fn reload_incomplete_collection(&mut self, now: Time, id: u64) {
        let member_count = self.requests.iter_members(id).count();
        let Some(request) = self.requests.get_mut(id).filter(|it| it.is_expanded()) else { return };
        if let Some(collection) = &mut request.collection
            && member_count < collection.listed_file_count
        {
            collection.is_reloading = true;
            (request.label.size, request.verified_bytes) = (None, 0);
            self.change_state(now, id, DownloadState::Running);
        }
    }

    /// Starts the next members of each collection that has changed, and updates its figures.
    pub(crate) fn refresh_collections(&mut self, now: Time) {
        while let Some(&id) = self.stale_collections.first() {
            self.start_next_members(now, id);
            self.stale_collections.remove(&id);
            if self.requests.get(id).is_some_and(|it| it.is_expanded() && it.removal.is_none()) {
                self.sum_members(now, id);
            }
        }
    }

    fn start_next_members(&mut self, now: Time, id: u64) {
        let (mut file_count, mut byte_count) = (0, 0);
        let mut max_file_count = MIN_WINDOW_FILE_COUNT;
        let mut deferred = Vec::new();
        for member in self.requests.iter_members(id) {
            let remaining_bytes = member.count_remaining_bytes().unwrap_or(0);
            if member.activity.is_deferred {
                deferred.push((member.id, member.hash, remaining_bytes));
            } else if member.activity.stall == Some(StallReason::NotFound) {
                // The window doubles with each round of searches that finds nothing.
                max_file_count += 1;
            } else if member.is_active() && remaining_bytes > 0 {
                (file_count, byte_count) = (file_count + 1, byte_count + remaining_bytes);
            }
        }
        for (member_id, hash, remaining_bytes) in deferred {
            // A member that was completed is only verified, which takes no share of the line.
            if remaining_bytes > 0 {
                if file_count >= max_file_count && byte_count >= WINDOW_BYTES {
                    continue;
                }
                (file_count, byte_count) = (file_count + 1, byte_count + remaining_bytes);
            }
            if let Some(member) = self.requests.get_mut(member_id) {
                member.activity = Activity::default();
            }
            self.advance_transfer(now, hash);
        }
    }

    fn sum_members(&mut self, now: Time, id: u64) {
        let members: Vec<&Request> = self.requests.iter_members(id).collect();
        // The state of the first kind that a member has is the collection's.
        let get_rank = |member: &&&Request| match (member.state, member.activity.stall) {
            (DownloadState::Running, None) => 0,
            (DownloadState::Running, Some(StallReason::NotFound)) => 3,
            (DownloadState::Running, _) if member.activity.is_deferred => 2,
            (DownloadState::Running, _) => 1,
            (DownloadState::Paused, _) => 4,
            (DownloadState::Failed, _) => 5,
            (DownloadState::Completed, _) => 6,
            (DownloadState::Missing, _) => 7,
        };
        let Some(first) = members.iter().min_by_key(get_rank) else {
            return self.drop_request(now, id);
        };
        let (state, failure) = (first.state, first.failure.clone());
        let activity = Activity {
            bytes_per_s: members.iter().map(|member| member.activity.bytes_per_s).sum(),
            circuit_count: members.iter().map(|member| member.activity.circuit_count).sum(),
            stall: first.activity.stall,
            is_deferred: false,
        };
        let size = members.iter().filter_map(|member| member.label.size).sum();
        let verified_bytes = members.iter().map(|member| member.verified_bytes).sum();

        let Some(request) = self.requests.get_mut(id) else { return };
        let change = match state {
            _ if request.state == state => Change::Progress,
            DownloadState::Completed => Change::Completed,
            DownloadState::Failed => Change::Failed,
            _ => Change::State,
        };
        let figures = (activity, Some(size), verified_bytes);
        if change != Change::Progress
            || figures != (request.activity, request.label.size, request.verified_bytes)
        {
            (request.activity, request.label.size, request.verified_bytes) = figures;
            (request.state, request.failure) = (state, failure);
            self.report_change(id, change);
        }
    }
}

impl RequestList {
    pub(crate) fn summarize_collection(&self, request: &Request) -> Option<CollectionSummary> {
        let publisher_key = request.collection.as_ref()?.publisher_key.clone();
        let mut summary = CollectionSummary { publisher_key, ..CollectionSummary::default() };
        for member in self.iter_members(request.id) {
            summary.file_count += 1;
            summary.completed_file_count += usize::from(member.state == DownloadState::Completed);
        }
        Some(summary)
    }
}
