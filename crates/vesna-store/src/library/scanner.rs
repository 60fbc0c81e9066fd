//! The thread that walks the shares. It never waits for hashing, so a deletion is noticed at once.

use std::time::{Duration, Instant};

use super::Library;
use super::schedule::Task;
use super::watcher::Watcher;
use crate::Event;

/// The time between scans while every share is watched. Network file systems notify nobody.
const WATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(600);

/// The time between scans while a share cannot be watched.
const UNWATCHED_SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// The pause after a scan, in multiples of its duration, before one that a change causes.
const NOTIFIED_PAUSE_FACTOR: u32 = 5;
const MAX_NOTIFIED_PAUSE: Duration = Duration::from_secs(2);

/// The factor of the pause before a periodic scan, which therefore takes at most 0.2% of a core.
const PERIODIC_PAUSE_FACTOR: u32 = 500;

/// Open files are closed this often, so that a disk can be unmounted and deleted files free space.
const CLOSE_INTERVAL: Duration = Duration::from_secs(10);

impl Library {
    /// The body of the scanner thread.
    pub(super) fn run_scanner(&self) {
        let mut watcher = Watcher::new(self.directory.path().to_owned(), self.schedule.clone());
        self.check_trees();
        let mut earliest_at = Instant::now();
        let mut periodic_at = Instant::now();
        let mut polled_at = Instant::now();
        let mut closed_at = Instant::now();
        while let Some(task) = self.schedule.wait_for_task(earliest_at, periodic_at, polled_at) {
            let unwatched_roots = watcher.update_watches(&self.get_rules());
            let started_at = Instant::now();
            match task {
                Task::ScanAll => {
                    if self.scan_paths(None) {
                        self.record_mount_points();
                        self.schedule.finish_full_scan();
                        self.events.push(Event::LibraryChanged);
                    }
                    let pause = started_at.elapsed() * PERIODIC_PAUSE_FACTOR;
                    let pause = pause.clamp(UNWATCHED_SCAN_INTERVAL, 6 * WATCHED_SCAN_INTERVAL);
                    periodic_at = Instant::now() + pause.max(WATCHED_SCAN_INTERVAL);
                    watcher.set_fallback_scan(Instant::now() + pause);
                }
                Task::ScanPaths(mut paths) => {
                    paths.extend(unwatched_roots);
                    self.scan_paths(Some(&paths));
                }
                Task::Poll => {
                    unwatched_roots.iter().for_each(|root| self.schedule.report_change(root));
                    self.schedule.start_retries();
                    self.retry_unsaved_changes();
                    self.directory.mark_mount_points();
                    if closed_at.elapsed() >= CLOSE_INTERVAL {
                        self.close_files();
                        closed_at = Instant::now();
                    }
                    if watcher.is_fallback_scan_due() {
                        periodic_at = Instant::now();
                    }
                    self.advance_publications();
                    polled_at = Instant::now();
                    self.announce_changes();
                    self.maintain_collections();
                    continue;
                }
            }
            let pause = started_at.elapsed() * NOTIFIED_PAUSE_FACTOR;
            earliest_at = Instant::now() + pause.min(MAX_NOTIFIED_PAUSE);
            watcher.set_mount_points(self.scan_history.lock().mount_points.clone());
            self.maintain_collections();
        }
        self.retry_unsaved_changes();
        self.directory.mark_mount_points();
        self.maintain_collections();
    }
}
