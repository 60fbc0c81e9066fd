//! The decisions of one mirror.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::mirror::environment::{Action, Environment, Publication};
use crate::mirror::listing::Listing;
use crate::mirror::queue::compute_file_limit;
use crate::mirror::review::{Review, Workspace};
use crate::mirror::{CopyState, MirrorState, MirrorStorage, Space, StoredCopy, TaskStorage};
use crate::{ContentHash, Time};

/// The interval between two checks while there are copies to make, and otherwise.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_secs(4);

/// The most uptime that one check adds, so that a suspended machine ends no grace period.
const MAX_ELAPSED: Duration = Duration::from_mins(10);

/// The longest time between two comparisons of the copies with the catalog.
const REVIEW_INTERVAL: Duration = Duration::from_hours(4);

/// The bounds of the delay of a review after a read or a write has failed. It doubles each time.
const MIN_REVIEW_RETRY_DELAY: Duration = Duration::from_secs(4);
const MAX_REVIEW_RETRY_DELAY: Duration = Duration::from_mins(5);

/// The time after a review, for each listed file, in which arriving shards and copies cause no other.
/// So the listing grows by a factor between two reviews, and their total cost is linear.
const REVIEW_SPACING_PER_FILE: Duration = Duration::from_micros(100);

/// A listing of more files is freed by a task, since that would take milliseconds.
const MAX_INLINE_DROP_COUNT: u32 = 1 << 14;

/// The most uptime, with its probes, that a restart loses, for each [`SHARDS_PER_SAVE_INTERVAL`].
const SAVE_INTERVAL: Duration = Duration::from_mins(10);
const SHARDS_PER_SAVE_INTERVAL: usize = 2048;

/// At most this share of the mirrors watches each slot, or more while the network has few queries
/// per second. Where every mirror takes every priority shard, all would poll otherwise.
const MIN_WATCHING_SHARE: f64 = 0.015;
const MAX_UNLIMITED_QUERY_RATE: f64 = 4.0;

/// How far a mirror is from what its catalog asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorProgress {
    /// The complete copies of files, without the catalog and its shards.
    pub copy_count: usize,
    /// The complete copies that the catalog does not list for this mirror.
    pub unlisted_count: usize,
    /// The unlisted copies that are no longer offered.
    pub hidden_count: usize,
    /// The listed files and shards that have no complete copy.
    pub missing_count: usize,
    /// The shards that the quota would hold, and that are not read or copied because the mirror's
    /// list of files has reached its limit. Their files do not count as missing.
    #[serde(default)]
    pub skipped_shard_count: usize,
    /// The missing files and shards that are being downloaded.
    pub running_count: usize,
    /// The attempts since the start that ended without a complete copy.
    pub failed_count: u64,
    /// Whether a catalog is in force, and whatever is missing has no source or does not fit.
    pub is_idle: bool,
    /// Whether the newest edition is malformed, or needs a newer version of Vesna.
    pub has_unreadable_edition: bool,
}

/// The shards against which an import checks its files.
pub struct ShardSelection {
    /// The hashes of the shards in force.
    pub hashes: Vec<ContentHash>,
    /// The number of the selected shards that have not arrived.
    pub missing_count: usize,
    /// Whether the catalog has files in shards that the quota does not select.
    pub is_partial: bool,
}

/// Whether a mirror takes a file that its user supplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportDecision {
    /// It does, under the description in the shard with this hash.
    Accepted(ContentHash),
    /// The catalog does not list the file for this mirror.
    Unlisted,
    /// The file is stored or purged.
    NotMissing,
    /// The file does not fit into the quota or the disk.
    NoSpace,
}

/// Decides what one mirror copies, offers and deletes.
pub struct Policy {
    state: MirrorState,
    publication: Publication,
    listing: Arc<Listing>,
    /// Empty while there is a `running_review`.
    workspace: Workspace,
    running_review: Option<RunningReview>,
    /// The space at the last review, with the greatest `allotted_bytes` since.
    space: Space,
    /// The storage's count of lost and found copies at the last review.
    external_change_count: u64,
    /// The storage's count of failed writes before those of the last review.
    failed_write_count: u64,
    /// When a review is due if a read or a write has failed, and the delay of that.
    retry_at: Time,
    retry_delay: Duration,
    /// The edition that was announced before the last review. It keeps its name until the storage
    /// has written the change.
    replaced_edition: Option<ContentHash>,
    saved_uptime: Duration,
    checked_at: Time,
    check_at: Time,
    /// `None` while a review is due.
    review_at: Option<Time>,
    /// The end of [`REVIEW_SPACING_PER_FILE`].
    earliest_review_at: Time,
    /// Whether the next review retries the shards that did not fit.
    is_shard_retry_due: bool,
}

/// A review that the storage has yet to finish, and what has happened since it began.
struct RunningReview {
    result: Arc<Mutex<Option<Review>>>,
    progress: MirrorProgress,
    verified_hashes: Vec<ContentHash>,
    searched_hashes: Vec<ContentHash>,
    purged_hashes: Vec<ContentHash>,
}

impl Policy {
    /// Creates the policy of a mirror whose `storage` has been loaded.
    pub fn new(now: Time, storage: &mut dyn MirrorStorage, rng: &mut StdRng) -> Self {
        let mut state = storage.load_state().unwrap_or_else(|| MirrorState::new(rng.random()));
        state.invalidate_former_shards();
        let mut workspace = Workspace::default();
        workspace.has_lost_state = state.uptime.is_zero() && state.edition.is_none();
        Self {
            state,
            publication: Publication::default(),
            listing: Arc::default(),
            workspace,
            running_review: None,
            space: Space::default(),
            external_change_count: 0,
            failed_write_count: storage.get_failed_write_count(),
            retry_at: now,
            retry_delay: MIN_REVIEW_RETRY_DELAY,
            replaced_edition: None,
            saved_uptime: Duration::ZERO,
            checked_at: now,
            check_at: now,
            review_at: None,
            earliest_review_at: now,
            is_shard_retry_due: false,
        }
    }

    /// Sets the catalog to follow. After a restart, call it before [`Self::handle_timeout`].
    pub fn set_publication(&mut self, publication: Publication) {
        if publication != self.publication {
            self.publication = publication;
            self.request_review();
        }
    }

    /// Completes the copy of `hash`, all of whose chunks are stored.
    pub fn handle_verified(&mut self, environment: &mut Environment<'_>, hash: &ContentHash) {
        if let Some(review) = &mut self.running_review {
            review.verified_hashes.push(*hash);
        } else if !self.state.is_purged(hash) {
            self.workspace.queue.handle_verified(environment, hash);
        }
    }

    /// Records that a locator was flooded for the running copy of `hash`.
    pub fn handle_locator(&mut self, hash: &ContentHash, rng: &mut StdRng) {
        match &mut self.running_review {
            Some(review) => review.searched_hashes.push(*hash),
            None => self.workspace.queue.handle_locator(hash, rng),
        }
    }

    /// Returns whether this mirror should learn of each edition within minutes, since it would take
    /// or announce the next priority file. `query_rate` is that of the network, per second.
    pub fn is_watching(&self, query_rate: f64) -> bool {
        let max_weight = (MAX_UNLIMITED_QUERY_RATE / query_rate).max(MIN_WATCHING_SHARE);
        self.listing.placement.watch_weight.is_some_and(|weight| weight < max_weight)
    }

    /// Counts a hit for `hash`, if it answers a probe.
    pub fn handle_hit(&mut self, hash: &ContentHash) {
        self.state.repair.handle_hit(hash);
    }

    /// Deletes the copies of the files `hashes` for good, and returns the number of those that
    /// were stored or listed.
    pub fn purge_files(
        &mut self,
        storage: &mut dyn MirrorStorage,
        hashes: &[ContentHash],
    ) -> usize {
        let is_known = |hash: &ContentHash| {
            self.listing.find_rank(hash).is_some() || storage.get_state(hash).is_some()
        };
        let known: BTreeSet<_> = hashes.iter().copied().filter(is_known).collect();
        // The catalog may list the others later, or may not have been read yet.
        self.state.record_purges(hashes);
        if let Some(review) = &mut self.running_review {
            review.purged_hashes.extend(hashes);
        }
        let counts = &mut self.workspace.unlisted;
        for copy in known.iter().filter_map(|hash| storage.find_copy(hash)) {
            let is_counted = copy.is_file() && !self.listing.contains(&copy);
            let is_hidden = is_counted && !copy.state.is_offered();
            counts.file_count = counts.file_count.saturating_sub(is_counted.into());
            counts.hidden_count = counts.hidden_count.saturating_sub(is_hidden.into());
        }
        storage.save_state(&self.state);
        known.iter().for_each(|hash| storage.delete_copy(hash));
        self.request_review();
        known.len()
    }

    /// Deletes the copies of unlisted files, and returns their number, or `None` while the mirror
    /// is still fetching its part of the catalog and cannot tell which those are.
    pub fn purge_unlisted(&mut self, storage: &mut dyn MirrorStorage) -> Option<usize> {
        let is_reviewed = self.is_reviewed();
        let Workspace { queue, unlisted, .. } = &mut self.workspace;
        // A shard that has arrived since the last review may list more of the copies.
        let is_fetching = queue.count_missing().shard_count > 0 || queue.has_new_listing;
        let is_unread = self.publication.edition.is_some() && !self.listing.is_complete;
        let has_changed = storage.get_external_change_count() != self.external_change_count;
        if !is_reviewed || is_fetching || is_unread || has_changed {
            return None;
        }
        let hashes = std::mem::take(unlisted).hashes;
        if !self.state.omissions.files.is_empty() {
            hashes.iter().for_each(|hash| _ = self.state.omissions.files.remove(&hash.into()));
        }
        let count = hashes.len();
        storage.delete_copies(hashes);
        queue.retry_all();
        self.request_review();
        Some(count)
    }

    /// Returns the mirror's part of the catalog.
    /// It is pending during a review, and while the node `is_online` and is fetching shards.
    pub fn poll_shards(&self, is_online: bool) -> Poll<ShardSelection> {
        let (queue, missing) = (&self.workspace.queue, self.workspace.queue.count_missing());
        let is_fetching = is_online && missing.available_shard_count > 0;
        if self.is_reviewed() && !queue.has_new_listing && !is_fetching {
            Poll::Ready(ShardSelection {
                hashes: self.listing.list_shards(),
                missing_count: missing.shard_count,
                is_partial: self.listing.is_partial,
            })
        } else {
            Poll::Pending
        }
    }

    /// Decides on a file of `size` bytes by the rules for a fetched one. It is pending during a review.
    pub fn poll_import(
        &self,
        storage: &dyn MirrorStorage,
        hash: &ContentHash,
        size: u64,
    ) -> Poll<ImportDecision> {
        let Some(space) = storage.get_space().filter(|_| self.is_reviewed()) else {
            return Poll::Pending;
        };
        let copy = storage.find_copy(hash);
        if self.state.is_purged(hash)
            || copy.as_ref().is_some_and(|it| it.state != CopyState::Partial)
        {
            return Poll::Ready(ImportDecision::NotMissing);
        }
        let Some(shard) = self.listing.find_entry(hash) else {
            return Poll::Ready(ImportDecision::Unlisted);
        };
        let used_bytes = space.used_bytes + CopyState::Offered.compute_footprint(size)
            - copy.map_or(0, |copy| copy.compute_footprint().min(space.used_bytes));
        let reserved_bytes = self.listing.placement.compute_reserved_bytes();
        let has_space = used_bytes <= compute_file_limit(space)
            && (!shard.is_priority || used_bytes + reserved_bytes <= space.quota_bytes);
        Poll::Ready(if has_space {
            ImportDecision::Accepted(shard.hash)
        } else {
            ImportDecision::NoSpace
        })
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, environment: &mut Environment<'_>) {
        let now = environment.now;
        if now < self.check_at {
            return;
        }
        self.check_at = now + ACTIVE_INTERVAL;
        self.finish_review(environment);
        let is_busy = self.running_review.is_some() || environment.storage.is_busy();
        let Some(space) = environment.storage.get_space().filter(|_| !is_busy) else { return };
        self.space.allotted_bytes = self.space.allotted_bytes.max(space.allotted_bytes);
        let has_shrunk = space.allotted_bytes < self.space.allotted_bytes.min(space.used_bytes);
        let has_changed = self.workspace.queue.has_new_listing
            || (self.retry_at <= now && self.has_failed_io(environment.storage))
            || environment.storage.get_external_change_count() != self.external_change_count;
        let is_due = has_shrunk
            || space.quota_bytes != self.space.quota_bytes
            || (has_changed && self.earliest_review_at <= now);
        if is_due || self.review_at.is_none_or(|review_at| review_at <= now) {
            return self.start_comparison(environment, space);
        }
        if !self.workspace.backlog.is_empty() && self.workspace.queue.needs_refill() {
            return self.start_review(environment, Review::refill_queue);
        }

        let elapsed = MAX_ELAPSED.min(now - std::mem::replace(&mut self.checked_at, now));
        self.workspace.queue.handle_timeout(environment, elapsed);
        if environment.is_online {
            self.state.uptime += elapsed;
            self.advance_repair(environment);
        }
        let interval_count = 1 + self.state.shards.len() / SHARDS_PER_SAVE_INTERVAL;
        if self.state.uptime >= self.saved_uptime + SAVE_INTERVAL * interval_count as u32 {
            self.saved_uptime = self.state.uptime;
            environment.storage.save_state(&self.state);
        }
        let Workspace { queue, backlog, .. } = &self.workspace;
        if !queue.is_active() && !queue.has_new_listing && backlog.is_empty() {
            self.check_at = now + IDLE_INTERVAL;
        }
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Time {
        self.check_at
    }

    /// Counts the copies in `storage` and the missing ones.
    pub fn get_progress(&self, storage: &dyn MirrorStorage) -> MirrorProgress {
        // A running review may have announced the newest edition, or the one in force.
        let [newest, current] = [&self.publication.edition, &self.state.edition]
            .map(|edition| edition.as_ref().map(|edition| edition.hash));
        let editions =
            BTreeSet::from([newest, current, self.state.announced_edition, self.replaced_edition]);
        let editions = editions.iter().filter_map(|hash| storage.find_copy(hash.as_ref()?));
        let edition_count = editions.filter(StoredCopy::is_file).count();
        let copy_count = storage.count_files().saturating_sub(edition_count);
        if let Some(review) = &self.running_review {
            return MirrorProgress { copy_count, is_idle: false, ..review.progress };
        }
        let Workspace { queue, backlog, unlisted, .. } = &self.workspace;
        let missing = queue.count_missing();
        let is_current = self.review_at.is_some()
            && !queue.has_new_listing
            && storage.get_failed_write_count() == self.failed_write_count
            && storage.get_external_change_count() == self.external_change_count
            && storage.get_space().is_some_and(|space| space.quota_bytes == self.space.quota_bytes);
        let missing_count = missing.total_count + backlog.count_files();
        MirrorProgress {
            copy_count,
            unlisted_count: unlisted.file_count,
            hidden_count: unlisted.hidden_count,
            missing_count,
            skipped_shard_count: self.listing.placement.skipped_shards.len(),
            running_count: queue.count_running(),
            failed_count: queue.failed_count,
            is_idle: is_current
                && self.listing.is_complete
                && missing_count == missing.unavailable_count,
            has_unreadable_edition: self.listing.has_unreadable_edition,
        }
    }

    /// Returns whether a read of the last review, or a write since then, has failed.
    fn has_failed_io(&self, storage: &dyn MirrorStorage) -> bool {
        self.listing.has_unreadable_shard
            || self.listing.has_unreadable_edition
            || storage.get_failed_write_count() != self.failed_write_count
    }

    /// Returns whether no review is requested or running.
    pub fn is_reviewed(&self) -> bool {
        self.review_at.is_some() && self.running_review.is_none()
    }

    /// Requests a review that also retries the shards that did not fit, as an import needs.
    pub fn request_review_with_retry(&mut self) {
        self.is_shard_retry_due = true;
        self.request_review();
    }

    /// Compares the copies with the catalog as soon as possible.
    pub fn request_review(&mut self) {
        self.review_at = None;
        self.check_at = Time::ZERO;
    }

    fn start_comparison(&mut self, environment: &mut Environment<'_>, space: Space) {
        let (now, storage) = (environment.now, &*environment.storage);
        self.retry_delay = if self.has_failed_io(storage) {
            MAX_REVIEW_RETRY_DELAY.min(2 * self.retry_delay)
        } else {
            MIN_REVIEW_RETRY_DELAY
        };
        self.retry_at = now + self.retry_delay;
        self.failed_write_count = storage.get_failed_write_count();
        let change_count = storage.get_external_change_count();
        if std::mem::replace(&mut self.external_change_count, change_count) != change_count {
            self.state.invalidate_former_shards();
        }
        if space.quota_bytes > self.space.quota_bytes {
            self.workspace.queue.retry_all();
        }
        if std::mem::take(&mut self.is_shard_retry_due) {
            self.workspace.queue.retry_shards_without_space();
        }
        self.replaced_edition = self.state.announced_edition;
        self.space = space;
        self.review_at = Some(now + REVIEW_INTERVAL);
        self.start_review(environment, Review::compare_copies);
    }

    fn start_review(
        &mut self,
        environment: &mut Environment<'_>,
        run_review: fn(&mut Review, &mut dyn TaskStorage),
    ) {
        let result = Arc::<Mutex<_>>::default();
        self.running_review = Some(RunningReview {
            result: result.clone(),
            progress: self.get_progress(environment.storage),
            verified_hashes: Vec::new(),
            searched_hashes: Vec::new(),
            purged_hashes: Vec::new(),
        });
        let mut review = Review {
            workspace: std::mem::take(&mut self.workspace),
            state: self.state.clone(),
            listing: self.listing.clone(),
            publication: self.publication.clone(),
            space: self.space,
            rng: StdRng::from_seed(environment.rng.random()),
            stopped_hashes: Vec::new(),
        };
        environment.storage.submit_task(Box::new(move |storage| {
            run_review(&mut review, storage);
            *result.lock().unwrap_or_else(PoisonError::into_inner) = Some(review);
        }));
        self.finish_review(environment);
    }

    /// Takes over the result of the running review, if the storage has finished it.
    fn finish_review(&mut self, environment: &mut Environment<'_>) -> Option<()> {
        let result = &self.running_review.as_ref()?.result;
        let mut review = result.lock().unwrap_or_else(PoisonError::into_inner).take()?;
        let running = self.running_review.take()?;
        review.state.repair.merge_hits(&self.state.repair);
        let replaced = (
            std::mem::replace(&mut self.state, review.state),
            std::mem::replace(&mut self.listing, review.listing),
        );
        self.workspace = review.workspace;
        if !Arc::ptr_eq(&replaced.1, &self.listing) {
            let file_count = self.listing.count_files() as u32;
            self.earliest_review_at = environment.now + REVIEW_SPACING_PER_FILE * file_count;
            if file_count > MAX_INLINE_DROP_COUNT {
                environment.storage.submit_task(Box::new(move |_| drop(replaced)));
            }
        }
        environment.storage.set_generation(self.state.generation);
        environment.actions.extend(review.stopped_hashes.into_iter().map(Action::StopCopy));
        if !running.purged_hashes.is_empty() {
            self.state.record_purges(&running.purged_hashes);
            environment.storage.save_state(&self.state);
        }
        running.searched_hashes.iter().for_each(|hash| self.handle_locator(hash, environment.rng));
        running.verified_hashes.iter().for_each(|hash| self.handle_verified(environment, hash));
        Some(())
    }

    fn advance_repair(&mut self, environment: &mut Environment<'_>) {
        let Workspace { reader, queue, .. } = &mut self.workspace;
        let Some(catalog) = reader.catalog() else { return };
        let MirrorState { repair, uptime, .. } = &mut self.state;
        if repair.is_probe_due(*uptime) && queue.try_charge_flood(environment.rng) {
            let probe = repair.start_probe(*uptime, catalog, environment.rng);
            environment.actions.extend(probe.map(Action::Probe));
        }
        if repair.finish_round(*uptime, catalog, &self.listing.placement) {
            self.review_at = None;
        }
    }
}
