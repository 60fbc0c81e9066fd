//! The thread that keeps the index equal to the disk, and the schedule of its scans.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::Library;
use super::hashing::Hashing;
use super::scan::Scan;
use super::watcher::Watcher;
use crate::{Event, Progress};

/// The time without notifications after which a copy or a batch of renames is taken to be over.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(300);

/// The longest time by which continuous notifications postpone a scan.
const MAX_DEBOUNCE_DELAY: Duration = Duration::from_secs(10);

/// The time between scans while every share is watched. Network file systems notify nobody.
const WATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(600);

/// The time between scans while a share is absent or cannot be watched.
const UNWATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// The pause after a walk, in multiples of its duration, before one that a change causes.
const NOTIFIED_PAUSE_FACTOR: u32 = 5;

/// The same before a periodic one, which therefore takes at most 0.2% of a core.
const PERIODIC_PAUSE_FACTOR: u32 = 500;

/// Open files are closed this often, so that a disk can be unmounted and deleted files free space.
const CLOSE_INTERVAL: Duration = Duration::from_secs(10);

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// What the other threads ask of the indexer.
#[derive(Default)]
pub(super) struct Control {
    pub(super) shares: Vec<ShareState>,
    /// A scan starts at once.
    pub(super) is_scan_requested: bool,
    /// A share was removed, and its file names must leave the log.
    pub(super) is_purge_requested: bool,
    pub(super) is_stopping: bool,
    /// The first and the latest notification since the last scan began.
    changed_at: Option<(Instant, Instant)>,
    close_at: Option<Instant>,
    reported_at: Option<Instant>,
}

pub(super) struct ShareState {
    pub(super) root: PathBuf,
    /// Whether the share waits for its last [`Event::ShareProgress`].
    pub(super) is_pending: bool,
    /// Present while files are being hashed.
    pub(super) progress: Option<Progress>,
}

impl ShareState {
    pub(super) fn new(root: PathBuf) -> Self {
        Self { root, is_pending: true, progress: None }
    }

    fn build_event(&self, progress: Progress, is_done: bool) -> Option<Event> {
        self.is_pending.then(|| Event::ShareProgress { path: self.root.clone(), progress, is_done })
    }
}

impl Control {
    pub(super) fn list_roots(&self) -> Vec<PathBuf> {
        self.shares.iter().map(|share| share.root.clone()).collect()
    }
}

impl Library {
    /// The body of the indexer thread.
    pub(super) fn run_indexer(self: Arc<Self>) {
        let mut watcher = Watcher::default();
        let mut revision = self.index.catalog.read().revision();
        let (mut earliest_at, mut periodic_at) = (Instant::now(), Instant::now());
        self.index.check_trees();
        while let Some(roots) = self.wait_for_scan(earliest_at, periodic_at) {
            let library = Arc::downgrade(&self);
            watcher.watch_roots(&roots, move || {
                if let Some(library) = library.upgrade() {
                    library.schedule_scan();
                }
            });
            let started_at = Instant::now();
            let Some(scan) = Scan::run(&self.index, &roots, &self.is_cancelled) else { continue };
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

    /// Returns the roots when a scan is due, or `None` when the library is stopping.
    fn wait_for_scan(&self, earliest_at: Instant, periodic_at: Instant) -> Option<Vec<PathBuf>> {
        let mut control = self.control.lock();
        while !control.is_stopping {
            let now = Instant::now();
            let scan_at = control.changed_at.map_or(periodic_at, |(first, latest)| {
                (latest + DEBOUNCE_DELAY).min(first + MAX_DEBOUNCE_DELAY).max(earliest_at)
            });
            if control.close_at.take_if(|close_at| *close_at <= now).is_some() {
                parking_lot::MutexGuard::unlocked(&mut control, || self.close_files());
            } else if control.is_scan_requested || scan_at <= now {
                (control.is_scan_requested, control.changed_at) = (false, None);
                self.is_cancelled.store(false, Ordering::Relaxed);
                let roots = control.list_roots();
                let is_purge_requested = std::mem::take(&mut control.is_purge_requested);
                drop(control);
                if is_purge_requested {
                    self.index.request_rewrite();
                }
                return Some(roots);
            } else {
                let deadline = control.close_at.map_or(scan_at, |close_at| close_at.min(scan_at));
                self.control_changed.wait_until(&mut control, deadline);
            }
        }
        None
    }

    fn hash_files(&self, scan: Scan<'_>) {
        let has_jobs = !scan.jobs.is_empty();
        self.update_shares(|control| {
            for (share, progress) in control.shares.iter_mut().zip(&scan.progress) {
                let is_hashing = progress.total_bytes > 0;
                share.progress = (share.is_pending || is_hashing).then_some(*progress);
            }
            control.reported_at = None;
        });
        if has_jobs {
            let report_progress =
                &|share, change: &dyn Fn(&mut _)| self.report_progress(share, change);
            let hashing =
                Hashing { index: &self.index, is_cancelled: &self.is_cancelled, report_progress };
            hashing.run_jobs(scan.jobs);
        }
        self.update_shares(|control| {
            for share in &mut control.shares {
                let progress = share.progress.take().unwrap_or_default();
                share
                    .build_event(progress, true)
                    .into_iter()
                    .for_each(|event| self.events.push(event));
                share.is_pending = false;
            }
        });
    }

    fn report_progress(&self, share: usize, change: &dyn Fn(&mut Progress)) {
        self.update_shares(|control| {
            let share = &mut control.shares[share];
            let Some(progress) = &mut share.progress else { return };
            change(progress);
            let progress = *progress;
            if control.reported_at.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL) {
                control.reported_at = Some(Instant::now());
                share
                    .build_event(progress, false)
                    .into_iter()
                    .for_each(|event| self.events.push(event));
            }
        });
    }

    /// Runs `update` unless the scan is cancelled. Any change to the list of shares cancels it
    /// under the same lock, so `update` sees the list that was scanned.
    fn update_shares(&self, update: impl FnOnce(&mut Control)) {
        let mut control = self.control.lock();
        if !self.is_cancelled.load(Ordering::Relaxed) {
            update(&mut control);
        }
    }

    /// Brings the next scan forward, because a file has changed.
    pub(super) fn schedule_scan(&self) {
        let now = Instant::now();
        let mut control = self.control.lock();
        let first = control.changed_at.map_or(now, |(first, _)| first);
        if control.changed_at.replace((first, now)).is_none() {
            self.control_changed.notify_one();
        }
    }

    /// Makes sure that the open files will be closed.
    pub(super) fn schedule_close(&self) {
        self.control.lock().close_at.get_or_insert(Instant::now() + CLOSE_INTERVAL);
        self.control_changed.notify_one();
    }
}
