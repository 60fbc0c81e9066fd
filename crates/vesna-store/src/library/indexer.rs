//! The thread that keeps the index equal to the disk.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::entry::FileState;
use super::hashing::Hashing;
use super::job::Job;
use super::policy::Policy;
use super::report::Reporter;
use super::scan::{Predecessors, Scan};
use super::schedule::Task;
use super::watcher::Watcher;
use super::writers::Writers;
use super::{Library, OmissionReason};
use crate::Event;

/// The time between scans while every share is watched. Network file systems notify nobody.
const WATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(600);

/// The time between scans while a share cannot be watched.
const UNWATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// The time between scans while a file is being written, or the data disk is full.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The pause after a walk, in multiples of its duration, before one that a change causes.
const NOTIFIED_PAUSE_FACTOR: u32 = 5;

/// The factor of the pause before a retry, which therefore takes at most 4% of a core.
const RETRY_PAUSE_FACTOR: u32 = 25;

/// The factor of the pause before a periodic scan, which therefore takes at most 0.2% of a core.
const PERIODIC_PAUSE_FACTOR: u32 = 500;

/// Open files are closed this often, so that a disk can be unmounted and deleted files free space.
const CLOSE_INTERVAL: Duration = Duration::from_secs(10);

/// The time between checks of the downloads, whose directories are not watched.
const DOWNLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// For how long one poll reads restricted files that lack a sketch, as after an upgrade.
const SKETCH_TIME_SLICE: Duration = Duration::from_secs(1);

/// What the indexer thread remembers between scans.
struct Indexer<'a> {
    library: &'a Library,
    watcher: Watcher,
    writers: Writers,
    predecessors: Predecessors,
    /// The postponed files that are known to be no copies of withheld content.
    checked_states: HashSet<FileState>,
    /// The entries whose restrictions lacked a sketch at the end of the last scan.
    unsketched_paths: Vec<Arc<OsStr>>,
    /// The file table's revision at the last [`Event::LibraryChanged`].
    revision: u64,
    earliest_at: Instant,
    periodic_at: Instant,
}

impl Library {
    /// The body of the indexer thread.
    pub(super) fn run_indexer(self: Arc<Self>) {
        let mut indexer = Indexer {
            library: &self,
            watcher: Watcher::new(self.index.directory.path().to_owned(), self.schedule.clone()),
            writers: Writers::default(),
            predecessors: Predecessors::default(),
            checked_states: HashSet::new(),
            unsketched_paths: Vec::new(),
            revision: self.index.table.read().revision(),
            earliest_at: Instant::now(),
            periodic_at: Instant::now(),
        };
        self.index.check_trees();
        // This stores what an upgrade has migrated, before a scan that may take hours.
        indexer.collect_index_garbage();
        let (mut closed_at, mut checked_at) = (Instant::now(), Instant::now());
        while let Some(task) = self.schedule.wait_for_task(indexer.earliest_at, indexer.periodic_at)
        {
            match task {
                Task::Scan(policy) => _ = indexer.run_scan(&policy),
                Task::Poll if indexer.watcher.has_target_moved() => self.schedule.report_change(),
                Task::Poll => indexer.store_sketches(),
            }
            self.index.directory.mark_mount_points();
            // After a failure, the resolutions stay in memory for the next task.
            let _ = self.save_resolutions();
            if closed_at.elapsed() >= CLOSE_INTERVAL {
                self.close_files();
                closed_at = Instant::now();
            }
            if checked_at.elapsed() >= DOWNLOAD_CHECK_INTERVAL {
                self.check_downloads();
                checked_at = Instant::now();
            }
        }
        self.index.directory.mark_mount_points();
        // A name that the user has withdrawn, deleted or retagged must not outlast a quick shutdown.
        self.schedule.lock().is_purge_requested = true;
        indexer.collect_garbage();
        let _ = self.save_resolutions();
    }
}

impl Indexer<'_> {
    /// Returns `None` if the scan was cancelled, in which case another follows at once.
    fn run_scan(&mut self, policy: &Policy) -> Option<()> {
        let Library { index, schedule, .. } = self.library;
        self.watcher.watch_roots(policy.shares().iter().map(|share| share.path.clone()).collect());
        let started_at = Instant::now();
        let mut scan = Scan::run(self.library, policy, &mut self.predecessors)?;
        self.watcher.set_mount_points(std::mem::take(&mut scan.mount_points));
        self.library.update_restrictions(policy, &mut scan)?;
        let withheld_paths = self.predecessors.set_unread_files(&scan.jobs, index);
        let unfinished_jobs = self.take_unfinished_jobs(&mut scan, &withheld_paths)?;
        let walk_duration = started_at.elapsed();
        self.library.record_unread_edits(&unfinished_jobs);
        self.postpone_jobs(unfinished_jobs, &mut scan);

        let Scan { jobs, reports, needs_retry, .. } = scan;
        let reporter = Reporter::new(self.library, reports);
        schedule.update_shares(|control| reporter.start(control, &jobs))?;
        self.announce_changes();
        let entry_revision = self.revision;
        Hashing { index, is_cancelled: &schedule.is_cancelled, reporter: &reporter }.run_jobs(jobs);
        self.predecessors.mark_short_files(index);
        // Another scan at once would not help with a download that this one could not read.
        self.library.update_presences();
        let is_collected = self.collect_garbage();
        self.announce_changes();
        if reporter.has_outdated_omission() {
            schedule.restart_scan(|_| {});
        }
        // The decisions on a deleted download may have waited for the files that are indexed now.
        if self.revision != entry_revision && index.restrictions.read().has_erased_decisions() {
            reporter.request_retry();
        }
        schedule.update_shares(|control| reporter.finish(control))?;
        schedule.finish_scan();
        self.unsketched_paths = index.list_unsketched_paths();

        let periodic_pause = (walk_duration * PERIODIC_PAUSE_FACTOR).min(6 * WATCHED_SCAN_INTERVAL);
        let pause = if needs_retry || reporter.needs_retry() || !is_collected {
            RETRY_INTERVAL.max(walk_duration * RETRY_PAUSE_FACTOR)
        } else if self.watcher.is_incomplete() {
            UNWATCHED_SCAN_INTERVAL.max(periodic_pause)
        } else {
            WATCHED_SCAN_INTERVAL.max(periodic_pause)
        };
        self.earliest_at = started_at + walk_duration * (1 + NOTIFIED_PAUSE_FACTOR);
        self.periodic_at = Instant::now() + pause;
        Some(())
    }

    fn store_sketches(&mut self) {
        let (library, started_at) = (self.library, Instant::now());
        while started_at.elapsed() < SKETCH_TIME_SLICE
            && !library.schedule.is_cancelled.load(Ordering::Relaxed)
            && let Some(path) = self.unsketched_paths.pop()
        {
            library.index.get_entry(&path).inspect(|entry| library.try_storing_sketch(entry));
            if self.unsketched_paths.is_empty() {
                // After a failure, the sketches stay queued for the end of the next scan.
                let _ = library.index.flush();
            }
        }
    }

    fn take_unfinished_jobs(
        &mut self,
        scan: &mut Scan<'_>,
        withheld_paths: &HashSet<Arc<OsStr>>,
    ) -> Option<Vec<Job>> {
        let requested_paths: HashSet<PathBuf> = self.library.schedule.update_shares(|control| {
            control.shares.iter().flat_map(|share| share.requested_paths.clone()).collect()
        })?;
        let is_requested = |job: &Job| {
            job.share_index.is_none()
                || withheld_paths.contains(&job.path)
                || job.path().ancestors().any(|path| requested_paths.contains(path))
        };
        Some(self.writers.take_unfinished(&mut scan.jobs, is_requested, Instant::now()))
    }

    /// Leaves `jobs` to a later scan, except for the copies of withheld content. Those are indexed
    /// at once, since nothing would identify them after an edit.
    fn postpone_jobs(&mut self, jobs: Vec<Job>, scan: &mut Scan<'_>) {
        let Library { index, schedule, .. } = self.library;
        let checked_states = std::mem::take(&mut self.checked_states);
        for job in jobs {
            let is_copy = match checked_states.contains(&job.stamp.state()) {
                true => Ok(false),
                false => job.is_withheld_copy(index, &schedule.is_cancelled),
            };
            if matches!(is_copy, Ok(true)) {
                scan.jobs.push(job);
                continue;
            }
            self.checked_states.extend(is_copy.is_ok().then(|| job.stamp.state()));
            scan.needs_retry = true;
            if let Some(index) = job.share_index {
                scan.reports[index].omissions.add(job.path(), OmissionReason::BeingWritten);
            }
        }
    }

    /// Returns whether the logs, the shares and the collections are in order on disk.
    fn collect_garbage(&self) -> bool {
        let is_collected = self.collect_index_garbage();
        let is_pruned = self.library.prune_collections().is_ok();
        is_collected && is_pruned
    }

    fn collect_index_garbage(&self) -> bool {
        let Library { index, schedule, .. } = self.library;
        let is_urgent = std::mem::take(&mut schedule.lock().is_purge_requested);
        let is_saved = self.library.begin_transaction().try_saving().is_ok();
        match index.collect_garbage(is_urgent) {
            Ok(()) if is_saved => self.library.reserve_space(),
            Ok(()) => {}
            Err(error) => {
                tracing::warn!(cause = %error.kind(), "cannot rewrite the library index");
                schedule.lock().is_purge_requested |= is_urgent;
                return false;
            }
        }
        is_saved
    }

    fn announce_changes(&mut self) {
        let revision = self.library.index.table.read().revision();
        if std::mem::replace(&mut self.revision, revision) != revision {
            self.library.events.push(Event::LibraryChanged);
        }
    }
}
