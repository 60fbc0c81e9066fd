//! When the scanner thread works, and the state that it shares with the other threads.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The time without notifications after which a batch of renames is taken to be over.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(300);

/// The longest time by which continuous notifications postpone a scan.
const MAX_DEBOUNCE_DELAY: Duration = Duration::from_secs(2);

/// The time between two [`Task::Poll`]s.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The most changed paths that are scanned one by one. After more, all shares are scanned.
const MAX_CHANGED_PATH_COUNT: usize = 10_000;

#[derive(Default)]
pub(super) struct Schedule {
    control: Mutex<Control>,
    control_changed: Condvar,
    scan_finished: Condvar,
    is_stopping: AtomicBool,
}

/// What the scanner does next.
pub(super) enum Task {
    ScanAll,
    ScanPaths(Vec<PathBuf>),
    /// Looks for what no notification reports, such as a mount.
    Poll,
}

#[derive(Default)]
struct Control {
    changed_paths: HashSet<PathBuf>,
    /// Whether `changed_paths` lacks a change.
    has_overflowed: bool,
    /// The first and the latest notification since the last scan began.
    changed_at: Option<(Instant, Instant)>,
    /// The paths that are scanned again after the next poll.
    retry_paths: HashSet<PathBuf>,
    is_full_scan_requested: bool,
    /// The numbers of the scans of all shares.
    started_scan_number: u64,
    finished_scan_number: u64,
    commands: Vec<Arc<CommandScope>>,
}

/// The files that a running command reads itself.
pub(super) struct CommandScope {
    pub(super) root: PathBuf,
    pub(super) named_paths: HashSet<PathBuf>,
}

/// Registers a [`CommandScope`] until it is dropped.
pub(super) struct RunningCommand<'a> {
    schedule: &'a Schedule,
    scope: Arc<CommandScope>,
}

impl Drop for RunningCommand<'_> {
    fn drop(&mut self) {
        self.schedule.control.lock().commands.retain(|scope| !Arc::ptr_eq(scope, &self.scope));
        // The hashing thread has skipped the command's files.
        self.schedule.report_change(&self.scope.root);
    }
}

impl Schedule {
    pub(super) fn stop(&self) {
        let _control = self.control.lock();
        self.is_stopping.store(true, Ordering::Relaxed);
        self.control_changed.notify_all();
        self.scan_finished.notify_all();
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub(super) fn start_command(&self, scope: CommandScope) -> RunningCommand<'_> {
        let scope = Arc::new(scope);
        self.control.lock().commands.push(scope.clone());
        RunningCommand { schedule: self, scope }
    }

    /// Returns whether `is_match` holds for the root of a running command.
    pub(super) fn has_command(&self, is_match: impl Fn(&Path) -> bool) -> bool {
        self.control.lock().commands.iter().any(|scope| is_match(&scope.root))
    }

    pub(super) fn is_named_by_command(&self, path: &Path) -> bool {
        self.control.lock().commands.iter().any(|scope| scope.named_paths.contains(path))
    }

    /// Schedules a scan of `path` and of all below it.
    pub(super) fn report_change(&self, path: &Path) {
        self.record_notification(|control| {
            if control.changed_paths.len() < MAX_CHANGED_PATH_COUNT {
                control.changed_paths.insert(path.to_owned());
            } else {
                control.has_overflowed = true;
            }
        });
    }

    /// Schedules a scan of all shares, because notifications were lost.
    pub(super) fn report_overflow(&self) {
        self.record_notification(|control| control.has_overflowed = true);
    }

    fn record_notification(&self, record: impl FnOnce(&mut Control)) {
        let now = Instant::now();
        let mut control = self.control.lock();
        record(&mut control);
        let first = control.changed_at.map_or(now, |(first, _)| first);
        if control.changed_at.replace((first, now)).is_none() {
            self.control_changed.notify_one();
        }
    }

    /// Schedules a scan of `path` in a few seconds, after a failure that may pass unnoticed.
    pub(super) fn request_retry(&self, path: &Path) {
        self.control.lock().retry_paths.insert(path.to_owned());
    }

    pub(super) fn start_retries(&self) {
        let paths = std::mem::take(&mut self.control.lock().retry_paths);
        paths.iter().for_each(|path| self.report_change(path));
    }

    /// Requests a scan of all shares, and returns whether it has finished within `timeout`.
    pub(super) fn wait_for_full_scan(&self, timeout: Duration) -> bool {
        let mut control = self.control.lock();
        let running_scan_number = control.started_scan_number;
        control.is_full_scan_requested = true;
        self.control_changed.notify_one();
        let is_pending = |control: &mut Control| {
            control.finished_scan_number <= running_scan_number && !self.is_stopping()
        };
        self.scan_finished.wait_while_for(&mut control, is_pending, timeout);
        control.finished_scan_number > running_scan_number
    }

    /// Records that the last [`Task::ScanAll`] has run to its end.
    pub(super) fn finish_full_scan(&self) {
        let mut control = self.control.lock();
        control.finished_scan_number = control.started_scan_number;
        self.scan_finished.notify_all();
    }

    pub(super) fn has_finished_full_scan(&self) -> bool {
        self.control.lock().finished_scan_number > 0
    }

    /// Returns the next task when it is due, or `None` when the library is stopping.
    ///
    /// All shares are scanned at `periodic_at`, and changed paths not before `earliest_at`.
    pub(super) fn wait_for_task(
        &self,
        earliest_at: Instant,
        periodic_at: Instant,
        polled_at: Instant,
    ) -> Option<Task> {
        let poll_at = polled_at + POLL_INTERVAL;
        let mut control = self.control.lock();
        while !self.is_stopping() {
            let now = Instant::now();
            let changes_at = control.changed_at.map_or(periodic_at, |(first, latest)| {
                (latest + DEBOUNCE_DELAY).min(first + MAX_DEBOUNCE_DELAY).max(earliest_at)
            });
            if poll_at <= now {
                return Some(Task::Poll);
            }
            let is_full_scan_due = control.is_full_scan_requested || periodic_at <= now;
            if is_full_scan_due || changes_at <= now {
                control.changed_at = None;
                let paths = std::mem::take(&mut control.changed_paths);
                if !(std::mem::take(&mut control.has_overflowed) || is_full_scan_due) {
                    return Some(Task::ScanPaths(paths.into_iter().collect()));
                }
                control.is_full_scan_requested = false;
                control.started_scan_number += 1;
                return Some(Task::ScanAll);
            }
            self.control_changed.wait_until(&mut control, poll_at.min(changes_at).min(periodic_at));
        }
        None
    }
}
