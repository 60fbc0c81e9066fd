//! The copies that a mirror lacks: their order, their attempts and their retries.
//!
//! An attempt is one download. Its chunks stay when it ends, so a file whose holder is online for
//! an hour a day arrives over several days.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, RngExt};

use crate::FileKind;
use crate::mirror::copy::RESERVE_DIVISOR;
use crate::mirror::pace::{LONG_COPY_WEIGHT, Pace, compute_weight};
use crate::mirror::urgent::UrgentCopies;
use crate::mirror::{Action, CopyState, Environment, Space};
use crate::{ContentHash, FileInfo, ListEntry, Time};

/// An attempt ends after this time without its first chunk, and without a further one.
const START_TIMEOUT: Duration = Duration::from_secs(20);
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The longest attempt, so that a source which trickles keeps no other copy waiting.
const MAX_ATTEMPT_DURATION: Duration = Duration::from_mins(30);

/// The mean delay after the first attempt that brings no chunk. It doubles up to a limit, which is
/// lower for a copy that has chunks: its holder is likely to return.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(8);
const MAX_RETRY_DELAY: Duration = Duration::from_hours(4);
const MAX_RESUME_DELAY: Duration = Duration::from_mins(20);

/// The attempts without a chunk after which a file counts as unavailable.
const UNAVAILABLE_FAILURE_COUNT: u32 = 2;

/// A shard with fewer missing files is not searched for, since each file needs one locator anyway.
const MIN_BATCH_LEN: usize = 3;

/// The same for shards and index nodes. Fewer arrive by their own locators within the wait for its hit.
const MIN_SHARD_BATCH_LEN: usize = 64;

/// The last bits of a position in the queue, which order the files of one shard.
const FILE_ORDER_BITS: u32 = 10;

/// The most missing files of ordinary shards that a review queues. The others are in the backlog.
pub(super) const WINDOW_LEN: usize = if cfg!(test) { 512 } else { 16_384 };

/// The most jobs that one check starts, or delays for lack of space.
const MAX_START_COUNT: usize = 1024;

/// The urgent copies that run beside the others.
const MAX_URGENT_COUNT: usize = 2;

/// What is copied, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CopyClass {
    Catalog,
    /// A list of withdrawals, at a mirror that does not offer the catalog.
    HiddenShard,
    Shard,
    PriorityFile,
    IndexNode,
    File,
}

struct Job {
    file: FileInfo,
    kind: CopyClass,
    /// The shard whose routes may open the file, or the edition whose routes may open the shard.
    shard: Option<ContentHash>,
    /// The position among the jobs of its kind.
    order: u32,
    /// The attempts since the last that brought a chunk.
    failure_count: u32,
    /// Whether the last attempt did not start for lack of space.
    lacks_space: bool,
}

impl Job {
    fn is_available(&self) -> bool {
        self.failure_count < UNAVAILABLE_FAILURE_COUNT
    }

    fn to_list_entry(&self) -> Option<ListEntry> {
        let directory = Some(self.file.directory.clone()).filter(|name| !name.is_empty());
        Some(ListEntry { list: self.shard?, size: self.file.size, directory })
    }
}

struct Attempt {
    /// Its share of the limit on running copies, or 0 if it is urgent.
    weight: usize,
    /// Whether the pace has been charged for its locator.
    is_charged: bool,
    started_at: Time,
    has_started_at_peak: bool,
    /// The stored chunks, and when this attempt last added one.
    chunk_count: u32,
    advanced_at: Option<Time>,
    /// Whether every chunk has arrived, and the storage was asked to complete the copy.
    is_committed: bool,
}

#[derive(Default)]
pub(super) struct MissingCounts {
    pub(super) total_count: usize,
    /// Those that are unavailable or do not fit.
    pub(super) unavailable_count: usize,
    /// The editions and shards, and those of them that may still arrive soon.
    pub(super) shard_count: usize,
    pub(super) available_shard_count: usize,
}

#[derive(Default)]
pub(super) struct CopyQueue {
    /// Each is in exactly one of `ready`, `delayed` and `running`.
    jobs: BTreeMap<ContentHash, Job>,
    /// In random order within a kind, so that mirrors soon copy from each other. The files of one
    /// shard follow each other, so that they share their routes.
    ready: BTreeSet<(CopyClass, u64, ContentHash)>,
    delayed: BTreeSet<(Time, ContentHash)>,
    running: BTreeMap<ContentHash, Attempt>,
    pace: Pace,
    urgent: UrgentCopies,
    /// Whether an edition has been replaced since the start, so that what is missing may be news.
    has_seen_update: bool,
    /// The unavailable files that have given way to the backlog, until the next review.
    dropped_count: usize,
    /// Whether a catalog, a shard or a collection has arrived since this was last reset.
    pub(super) has_new_listing: bool,
    pub(super) failed_count: u64,
}

impl CopyQueue {
    /// Replaces the jobs by `missing`, and returns the hashes of the attempts that this ends. A job
    /// that was missing before keeps its attempt or its delay.
    pub(super) fn set_missing(
        &mut self,
        rng: &mut impl Rng,
        missing: impl Iterator<Item = (FileInfo, CopyClass, Option<ContentHash>)>,
    ) -> Vec<ContentHash> {
        let previous = std::mem::take(&mut self.jobs);
        self.insert_jobs(rng, missing, &previous);
        self.dropped_count = 0;
        self.ready.retain(|(.., hash)| self.jobs.contains_key(hash));
        self.delayed.retain(|(_, hash)| self.jobs.contains_key(hash));
        let stopped = self.running.extract_if(.., |hash, _| !self.jobs.contains_key(hash));
        stopped.map(|(hash, _)| hash).collect()
    }

    /// Makes those of the `missing` copies urgent that have just become an edition,
    /// `priority_shard` or a priority file. A mirror without an edition has no news.
    pub(super) fn mark_urgent(
        &mut self,
        missing: impl Iterator<Item = (ContentHash, CopyClass)> + Clone,
        has_edition: bool,
        priority_shard: Option<ContentHash>,
    ) {
        self.has_seen_update |=
            has_edition && missing.clone().any(|(_, kind)| kind == CopyClass::Catalog);
        for (hash, kind) in missing.filter(|_| self.has_seen_update) {
            let is_high_priority = matches!(kind, CopyClass::Catalog | CopyClass::PriorityFile)
                || Some(hash) == priority_shard;
            if is_high_priority && self.jobs.get(&hash).is_none_or(|job| job.kind > kind) {
                self.urgent.push(hash);
            }
        }
    }

    /// Adds jobs for `missing`, which are the files of further shards.
    pub(super) fn add_missing(
        &mut self,
        rng: &mut impl Rng,
        missing: impl Iterator<Item = (FileInfo, CopyClass, Option<ContentHash>)>,
    ) {
        self.insert_jobs(rng, missing, &BTreeMap::new());
    }

    /// Returns whether few jobs are left that may succeed soon.
    pub(super) fn needs_refill(&self) -> bool {
        let available = self.jobs.values().filter(|job| job.is_available());
        available.take(WINDOW_LEN / 2).count() < WINDOW_LEN / 2
    }

    /// Forgets the waiting jobs of unavailable files, if they fill the window.
    pub(super) fn drop_unavailable(&mut self) {
        if self.jobs.len() > WINDOW_LEN {
            let dropped = self.jobs.extract_if(.., |hash, job| {
                job.kind == CopyClass::File
                    && !job.is_available()
                    && !self.running.contains_key(hash)
            });
            self.dropped_count += dropped.count();
            self.ready.retain(|(.., hash)| self.jobs.contains_key(hash));
            self.delayed.retain(|(_, hash)| self.jobs.contains_key(hash));
        }
    }

    /// Returns the shards of the files whose jobs may succeed soon.
    pub(super) fn collect_shards(&self) -> BTreeSet<ContentHash> {
        self.jobs.values().filter(|job| job.is_available()).filter_map(|job| job.shard).collect()
    }

    fn insert_jobs(
        &mut self,
        rng: &mut impl Rng,
        missing: impl Iterator<Item = (FileInfo, CopyClass, Option<ContentHash>)>,
        previous: &BTreeMap<ContentHash, Job>,
    ) {
        // The first bits of each shard's positions, and the number of its missing files.
        let mut shards = BTreeMap::<ContentHash, (u32, usize)>::new();
        for (file, kind, shard) in missing {
            let (hash, old) = (file.hash, previous.get(&file.hash));
            self.jobs.entry(hash).or_insert_with(|| {
                let mut order = rng.random::<u32>();
                if let Some(shard) = shard {
                    let (prefix, count) = shards.entry(shard).or_insert((order, 0));
                    *count += 1;
                    order = *prefix ^ (order >> (u32::BITS - FILE_ORDER_BITS));
                }
                if old.is_none() {
                    self.ready.insert((kind, order.into(), hash));
                }
                let (order, failure_count) =
                    old.map_or((order, 0), |it| (it.order, it.failure_count));
                let lacks_space = old.is_some_and(|it| it.lacks_space);
                Job { file, kind, shard, order, failure_count, lacks_space }
            });
        }
        for job in self.jobs.values_mut() {
            let min_len =
                if job.file.name.is_empty() { MIN_SHARD_BATCH_LEN } else { MIN_BATCH_LEN };
            job.shard.take_if(|shard| shards.get(shard).is_some_and(|it| it.1 < min_len));
        }
    }

    /// Completes the copy of `hash`, all of whose chunks are stored.
    pub(super) fn handle_verified(
        &mut self,
        environment: &mut Environment<'_>,
        hash: &ContentHash,
    ) {
        let Some((attempt, job)) = self.running.get_mut(hash).zip(self.jobs.get(hash)) else {
            return;
        };
        attempt.is_committed = true;
        // Nothing is known of a catalog until it has been read.
        let is_offered = job.kind >= CopyClass::Shard;
        environment.storage.commit_copy(job.file.clone(), is_offered);
    }

    /// Ends the attempts that are over, and starts others. `elapsed` is the time since the last call.
    pub(super) fn handle_timeout(&mut self, environment: &mut Environment<'_>, elapsed: Duration) {
        for hash in Vec::from_iter(self.running.keys().copied()) {
            self.check_attempt(environment, hash);
        }
        while let Some(&(retry_at, hash)) = self.delayed.first()
            && retry_at <= environment.now
        {
            self.delayed.pop_first();
            // Files that nobody has must not use up the starts of a mirror that is slowed down.
            self.ready.insert(match &self.jobs[&hash] {
                job if job.is_available() || job.kind <= CopyClass::Shard => {
                    (job.kind, job.order.into(), hash)
                }
                _ => (CopyClass::File, u64::from(u32::MAX) + retry_at.as_micros(), hash),
            });
        }
        let limit = environment.load.get_running_limit() * LONG_COPY_WEIGHT;
        self.yield_attempts(environment);
        self.pace.add_credit(elapsed, environment.load);
        self.start_urgent_attempt(environment);
        for _ in 0..MAX_START_COUNT {
            let Some(&(.., hash)) = self.ready.first().filter(|_| environment.is_online) else {
                break;
            };
            let job = &self.jobs[&hash];
            let has_route = environment.load.allows_unpaced_starts()
                && job.to_list_entry().is_some_and(|entry| (environment.has_route)(&entry));
            // A copy that searches takes a whole share, however short it is.
            let weight = if has_route { compute_weight(&job.file) } else { LONG_COPY_WEIGHT };
            let is_allowed = if has_route { self.pace.can_borrow() } else { self.pace.can_start() };
            let running_weight: usize = self.running.values().map(|it| it.weight).sum();
            if !is_allowed || running_weight + weight > limit {
                break;
            }
            self.ready.pop_first();
            self.start_attempt(environment, hash, weight, !has_route);
        }
    }

    /// Charges the pace for a locator of the copy of `hash`, unless its start has paid for one.
    pub(super) fn handle_locator(&mut self, hash: &ContentHash, rng: &mut impl Rng) {
        if let Some(attempt) = self.running.get_mut(hash)
            && !std::mem::replace(&mut attempt.is_charged, true)
        {
            self.pace.record_start(rng);
        }
    }

    /// Charges the pace for a flood that is no copy's, unless a copy waits or the pace forbids it.
    pub(super) fn try_charge_flood(&mut self, rng: &mut impl Rng) -> bool {
        let is_allowed = self.ready.is_empty() && self.pace.can_start();
        if is_allowed {
            self.pace.record_start(rng);
        }
        is_allowed
    }

    /// Ends every delay, since there may be space now.
    pub(super) fn retry_all(&mut self) {
        self.delayed = self.delayed.iter().map(|&(_, hash)| (Time::ZERO, hash)).collect();
    }

    /// Makes the shards that did not fit due, and counts them as available for one more attempt.
    pub(super) fn retry_shards_without_space(&mut self) {
        for (retry_at, hash) in std::mem::take(&mut self.delayed) {
            let job = self.jobs.get_mut(&hash);
            let job = job.filter(|job| job.lacks_space && job.kind <= CopyClass::Shard);
            self.delayed.insert((if job.is_some() { Time::ZERO } else { retry_at }, hash));
            if let Some(job) = job {
                job.failure_count = job.failure_count.min(UNAVAILABLE_FAILURE_COUNT - 1);
            }
        }
    }

    pub(super) fn is_active(&self) -> bool {
        !self.running.is_empty() || !self.ready.is_empty()
    }

    pub(super) fn count_running(&self) -> usize {
        self.running.len()
    }

    pub(super) fn count_missing(&self) -> MissingCounts {
        let mut counts = MissingCounts {
            total_count: self.jobs.len() + self.dropped_count,
            unavailable_count: self.dropped_count,
            ..MissingCounts::default()
        };
        for job in self.jobs.values() {
            let is_shard = job.kind <= CopyClass::Shard && job.file.name.is_empty();
            counts.unavailable_count += usize::from(!job.is_available());
            counts.shard_count += usize::from(is_shard);
            counts.available_shard_count += usize::from(is_shard && job.is_available());
        }
        counts
    }

    fn start_urgent_attempt(&mut self, environment: &mut Environment<'_>) -> Option<()> {
        let running_count = self.running.values().filter(|attempt| attempt.weight == 0).count();
        if !environment.is_online
            || environment.load.is_user_downloading
            || running_count >= MAX_URGENT_COUNT
        {
            return None;
        }
        self.urgent.retain_missing(|hash| self.jobs.contains_key(hash));
        let hash = self.urgent.take_due(environment.now, |hash| self.running.contains_key(hash))?;
        self.ready.retain(|(.., other)| *other != hash);
        self.delayed.retain(|(_, other)| *other != hash);
        self.start_attempt(environment, hash, 0, false);
        let attempt = self.running.get_mut(&hash)?;
        attempt.is_charged = true;
        attempt.has_started_at_peak = true;
        environment.actions.push(Action::ExpediteCopy(hash));
        Some(())
    }

    /// Interrupts the attempts that the load no longer allows. They are the first to start again.
    fn yield_attempts(&mut self, environment: &mut Environment<'_>) {
        // The margin keeps a load that varies from stopping and starting the same copy.
        let mut free_weight =
            (2 * environment.load.get_running_limit()).saturating_sub(1) * LONG_COPY_WEIGHT;
        self.running.retain(|&hash, attempt| {
            // One copy left in every mirror would still outnumber the users' downloads.
            if environment.load.is_peak() && !attempt.has_started_at_peak {
                self.pace.postpone_start(environment.rng);
            } else if free_weight >= attempt.weight && !environment.load.is_user_downloading {
                free_weight -= attempt.weight;
                return true;
            }
            environment.actions.push(Action::StopCopy(hash));
            self.ready.insert((self.jobs[&hash].kind, 0, hash));
            false
        });
    }

    fn start_attempt(
        &mut self,
        environment: &mut Environment<'_>,
        hash: ContentHash,
        weight: usize,
        is_charged: bool,
    ) {
        let Some(job) = self.jobs.get_mut(&hash) else { return };
        job.lacks_space = !has_space(environment, job);
        if job.lacks_space {
            return self.delay_job(environment, hash, false);
        }
        if is_charged {
            self.pace.record_start(environment.rng);
        }
        // An urgent copy waits for no search for its shard.
        let entry = job.to_list_entry().filter(|_| weight > 0);
        let resume = environment.storage.start_copy(hash, job.file.size);
        let attempt = Attempt {
            weight,
            is_charged,
            started_at: environment.now,
            has_started_at_peak: environment.load.is_peak(),
            chunk_count: resume.as_ref().map_or(0, |resume| resume.verified.len()),
            advanced_at: None,
            is_committed: false,
        };
        self.running.insert(hash, attempt);
        match resume {
            Some(resume) => environment.actions.push(Action::StartCopy(hash, resume, entry)),
            None => self.handle_verified(environment, &hash),
        }
    }

    fn check_attempt(
        &mut self,
        environment: &mut Environment<'_>,
        hash: ContentHash,
    ) -> Option<()> {
        let (now, attempt) = (environment.now, self.running.get_mut(&hash)?);
        if environment.storage.get_state(&hash).is_some_and(|state| state != CopyState::Partial) {
            // An import has completed it.
            if !self.running.remove(&hash)?.is_committed {
                environment.actions.push(Action::StopCopy(hash));
            }
            let Job { file, kind, .. } = self.jobs.remove(&hash)?;
            self.has_new_listing |=
                kind <= CopyClass::Shard || FileKind::from_name(&file.name) == FileKind::Collection;
            return None;
        }
        let chunk_count = environment.storage.count_partial_chunks(&hash);
        if chunk_count > attempt.chunk_count {
            attempt.chunk_count = chunk_count;
            attempt.advanced_at = Some(now);
        }
        if attempt.advanced_at.is_none() && (environment.is_queued)(hash) {
            attempt.started_at = now;
        }
        let ends_at = match attempt.advanced_at {
            Some(time) => (time + STALL_TIMEOUT).min(attempt.started_at + MAX_ATTEMPT_DURATION),
            None => attempt.started_at + START_TIMEOUT,
        };
        if attempt.is_committed || now >= ends_at {
            let has_advanced = self.running.remove(&hash)?.advanced_at.is_some();
            environment.actions.push(Action::StopCopy(hash));
            if chunk_count == 0 {
                environment.storage.delete_copy(&hash);
            }
            self.failed_count += 1;
            self.delay_job(environment, hash, has_advanced);
        }
        Some(())
    }

    fn delay_job(
        &mut self,
        environment: &mut Environment<'_>,
        hash: ContentHash,
        has_advanced: bool,
    ) {
        let Some(job) = self.jobs.get_mut(&hash) else { return };
        job.failure_count = if has_advanced { 0 } else { job.failure_count + 1 };
        let has_chunks = environment.storage.count_partial_chunks(&hash) > 0;
        let mean_delay = (MIN_RETRY_DELAY / 2)
            .saturating_mul(2u32.saturating_pow(job.failure_count))
            .min(if has_chunks { MAX_RESUME_DELAY } else { MAX_RETRY_DELAY });
        let delay = mean_delay.mul_f64(environment.rng.random_range(0.5..1.5));
        self.delayed.insert((environment.now + delay, hash));
    }
}

/// Returns the footprint of all copies up to which a file may be added.
pub(super) fn compute_file_limit(space: Space) -> u64 {
    space.capacity_bytes - space.capacity_bytes / RESERVE_DIVISOR
}

/// A catalog always has space, or one that has filled the mirror could never be replaced. Its
/// shards bring the withdrawals, so a full disk does not stop them.
fn has_space(environment: &Environment<'_>, job: &Job) -> bool {
    let space = environment.storage.get_space().unwrap_or_default();
    let limit_bytes = match job.kind {
        CopyClass::Catalog => u64::MAX,
        CopyClass::HiddenShard | CopyClass::Shard => space.allotted_bytes,
        _ => compute_file_limit(space),
    };
    environment.storage.get_state(&job.file.hash).is_some()
        || space.used_bytes + CopyState::Partial.compute_footprint(job.file.size) <= limit_bytes
}
