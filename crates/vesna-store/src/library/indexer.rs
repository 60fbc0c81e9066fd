//! The thread that keeps the index equal to the disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Library;
use super::hashing::Hashing;
use super::scan::Scan;
use super::schedule::{ShareState, Task};
use super::watcher::Watcher;
use crate::{Event, Progress};

/// The time between scans while every share is watched. Network file systems notify nobody.
const WATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(600);

/// The time between scans while a share is absent or cannot be watched.
const UNWATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// The pause after a walk, in multiples of its duration, before one that a change causes.
const NOTIFIED_PAUSE_FACTOR: u32 = 5;

/// The same before a periodic one, which therefore takes at most 0.2% of a core.
const PERIODIC_PAUSE_FACTOR: u32 = 500;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

impl Library {
    /// The body of the indexer thread.
    pub(super) fn run_indexer(self: Arc<Self>) {
        let mut watcher = Watcher::new(self.index.directory.path().to_owned());
        let mut revision = self.index.catalog.read().revision();
        let (mut earliest_at, mut periodic_at) = (Instant::now(), Instant::now());
        self.index.check_trees();
        while let Some(task) = self.schedule.wait_for_task(earliest_at, periodic_at) {
            let Task::Scan { roots, is_purge_requested } = task else {
                self.close_files();
                continue;
            };
            if is_purge_requested {
                self.index.request_rewrite();
            }
            let schedule = self.schedule.clone();
            watcher.watch_roots(&roots, move || schedule.report_change());
            let started_at = Instant::now();
            let Some(scan) = Scan::run(&self.index, &roots, &self.schedule.is_cancelled) else {
                continue;
            };
            let walk_duration = started_at.elapsed();
            self.hash_files(scan);

            if let Err(error) = self.index.collect_garbage() {
                tracing::warn!(cause = %error.kind(), "cannot rewrite the library index");
            }
            let new_revision = self.index.catalog.read().revision();
            if std::mem::replace(&mut revision, new_revision) != new_revision {
                self.events.push(Event::LibraryChanged);
            }
            let interval = match watcher.is_incomplete() {
                true => UNWATCHED_SCAN_INTERVAL,
                false => WATCHED_SCAN_INTERVAL,
            };
            let pause = (walk_duration * PERIODIC_PAUSE_FACTOR).min(6 * WATCHED_SCAN_INTERVAL);
            earliest_at = started_at + walk_duration * (1 + NOTIFIED_PAUSE_FACTOR);
            periodic_at = Instant::now() + interval.max(pause);
        }
    }

    fn hash_files(&self, scan: Scan<'_>) {
        let has_jobs = !scan.jobs.is_empty();
        self.schedule.update_shares(|control| {
            for (share, progress) in control.shares.iter_mut().zip(&scan.progress) {
                let is_hashing = progress.total_bytes > 0;
                share.progress = (share.is_pending || is_hashing).then_some(*progress);
            }
            control.reported_at = None;
        });
        if has_jobs {
            let report_progress =
                &|share, change: &dyn Fn(&mut _)| self.report_progress(share, change);
            let hashing = Hashing {
                index: &self.index,
                is_cancelled: &self.schedule.is_cancelled,
                report_progress,
            };
            hashing.run_jobs(scan.jobs);
        }
        self.schedule.update_shares(|control| {
            for share in &mut control.shares {
                let progress = share.progress.take().unwrap_or_default();
                self.send_progress(share, progress, true);
                share.is_pending = false;
            }
        });
    }

    fn report_progress(&self, share: usize, change: &dyn Fn(&mut Progress)) {
        self.schedule.update_shares(|control| {
            let share = &mut control.shares[share];
            let Some(progress) = &mut share.progress else { return };
            change(progress);
            let progress = *progress;
            if control.reported_at.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL) {
                control.reported_at = Some(Instant::now());
                self.send_progress(share, progress, false);
            }
        });
    }

    fn send_progress(&self, share: &ShareState, progress: Progress, is_done: bool) {
        if share.is_pending {
            self.events.push(Event::ShareProgress { path: share.root.clone(), progress, is_done });
        }
    }
}
