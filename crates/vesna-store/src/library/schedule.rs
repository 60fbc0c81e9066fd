//! When the indexer thread works, and the state that it shares with the other threads.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::omission::Omissions;
use super::policy::Policy;
use crate::IndexProgress;

/// The time without notifications after which a batch of renames is taken to be over.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(300);

/// The longest time by which continuous notifications postpone a scan.
const MAX_DEBOUNCE_DELAY: Duration = Duration::from_secs(10);

/// The time between two [`Task::Poll`]s.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Schedule {
    control: Mutex<Control>,
    control_changed: Condvar,
    scan_finished: Condvar,
    /// Ends the running scan. Set only while `control` is locked.
    pub(super) is_cancelled: AtomicBool,
}

/// What the indexer does next.
pub(super) enum Task {
    Scan(Arc<Policy>),
    /// Looks for what no notification reports, such as a mount.
    Poll,
}

impl Schedule {
    pub(super) fn new(policy: Arc<Policy>) -> Self {
        let mut control = Control::default();
        control.set_policy(policy);
        Self {
            control: Mutex::new(control),
            control_changed: Condvar::new(),
            scan_finished: Condvar::new(),
            is_cancelled: AtomicBool::new(false),
        }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Control> {
        self.control.lock()
    }

    /// Applies `change`, and replaces the running scan by one that sees it.
    pub(super) fn restart_scan(&self, change: impl FnOnce(&mut Control)) {
        let mut control = self.lock();
        change(&mut control);
        control.is_scan_requested = true;
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.control_changed.notify_one();
    }

    /// Runs `update` unless the scan is cancelled. Any change to the list of shares cancels it
    /// under the same lock, so `update` sees the list that was scanned.
    pub(super) fn update_shares<T>(&self, update: impl FnOnce(&mut Control) -> T) -> Option<T> {
        let mut control = self.lock();
        (!self.is_cancelled.load(Ordering::Relaxed)).then(|| update(&mut control))
    }

    /// Brings the next scan forward, because a file has changed.
    pub(super) fn report_change(&self) {
        let now = Instant::now();
        let mut control = self.lock();
        let first = control.changed_at.map_or(now, |(first, _)| first);
        if control.changed_at.replace((first, now)).is_none() {
            self.control_changed.notify_one();
        }
    }

    /// Requests a scan after the running one, and returns whether it has finished within `timeout`.
    pub(super) fn wait_for_new_scan(&self, timeout: Duration) -> bool {
        let mut control = self.lock();
        let running_scan_number = control.started_scan_number;
        control.is_scan_requested = true;
        self.control_changed.notify_one();
        let is_pending =
            |control: &mut Control| control.finished_scan_number <= running_scan_number;
        !self.scan_finished.wait_while_for(&mut control, is_pending, timeout).timed_out()
    }

    /// Records that the last [`Task::Scan`] has run to its end.
    pub(super) fn finish_scan(&self) {
        let mut control = self.lock();
        control.finished_scan_number = control.started_scan_number;
        self.scan_finished.notify_all();
    }

    /// Returns the next task when it is due, or `None` when the library is stopping.
    ///
    /// A scan starts at `periodic_at`. A change causes an earlier one, but not before `earliest_at`.
    pub(super) fn wait_for_task(&self, earliest_at: Instant, periodic_at: Instant) -> Option<Task> {
        let poll_at = Instant::now() + POLL_INTERVAL;
        let mut control = self.lock();
        while !control.is_stopping {
            let now = Instant::now();
            let scan_at = control.changed_at.map_or(periodic_at, |(first, latest)| {
                (latest + DEBOUNCE_DELAY).min(first + MAX_DEBOUNCE_DELAY).max(earliest_at)
            });
            if control.is_scan_requested || scan_at <= now {
                (control.is_scan_requested, control.changed_at) = (false, None);
                control.started_scan_number += 1;
                self.is_cancelled.store(false, Ordering::Relaxed);
                return Some(Task::Scan(control.policy.clone()));
            }
            if poll_at <= now {
                return Some(Task::Poll);
            }
            self.control_changed.wait_until(&mut control, poll_at.min(scan_at));
        }
        None
    }
}

/// What the other threads ask of the indexer, and what it tells them.
#[derive(Default)]
pub(super) struct Control {
    pub(super) policy: Arc<Policy>,
    /// One element for each share of `policy`.
    pub(super) shares: Vec<ShareState>,
    /// A scan starts at once.
    is_scan_requested: bool,
    started_scan_number: u64,
    finished_scan_number: u64,
    /// A file was withdrawn or deleted, and its name must leave the log.
    pub(super) is_purge_requested: bool,
    pub(super) is_stopping: bool,
    /// The first and the latest notification since the last scan began.
    changed_at: Option<(Instant, Instant)>,
    /// When the last progress event was sent.
    pub(super) reported_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct ShareState {
    pub(super) root: PathBuf,
    /// Whether the share has not been scanned since it was added or loaded.
    pub(super) is_pending: bool,
    /// The paths that the user waits for. The new files at and below them have no quiet period.
    pub(super) requested_paths: Vec<PathBuf>,
    /// Present while files are being hashed. It includes the shares inside this one.
    pub(super) progress: Option<IndexProgress>,
    /// As of the last scan, without those of the shares inside this one.
    pub(super) omissions: Omissions,
    pub(super) is_missing: bool,
    /// The counts at the end of the last scan for which the share was pending.
    final_progress: IndexProgress,
    observers: Vec<Box<Observer>>,
}

/// Takes the progress of a share and whether it is final, and returns whether to send more.
pub(super) type Observer = dyn FnMut(IndexProgress, bool) -> bool + Send;

impl ShareState {
    /// Makes the share pending, because a command has named `path` in it.
    pub(super) fn request_scan(&mut self, path: &Path) {
        self.is_pending = true;
        self.requested_paths.push(path.to_owned());
    }

    pub(super) fn add_observer(&mut self, mut observer: Box<Observer>) {
        match self.is_pending {
            true => self.observers.push(observer),
            false => _ = observer(self.final_progress, true),
        }
    }

    pub(super) fn remove_observers(&mut self) {
        self.observers.clear();
    }

    pub(super) fn send_progress(&mut self) {
        let progress = self.progress.unwrap_or_default();
        self.observers.retain_mut(|observer| observer(progress, false));
    }

    pub(super) fn finish_scan(&mut self) {
        let progress = self.progress.take().unwrap_or_default();
        if std::mem::take(&mut self.is_pending) {
            self.requested_paths.clear();
            self.final_progress = progress;
            self.observers.drain(..).for_each(|mut observer| _ = observer(progress, true));
        }
    }

    pub(super) fn is_indexing(&self) -> bool {
        self.is_pending || self.progress.is_some()
    }
}

impl Control {
    pub(super) fn set_policy(&mut self, policy: Arc<Policy>) {
        let mut states: HashMap<PathBuf, ShareState> =
            self.shares.drain(..).map(|state| (state.root.clone(), state)).collect();
        for root in policy.shares().iter().map(|share| &share.path) {
            let create_state = || {
                let mut state = ShareState { root: root.clone(), ..ShareState::default() };
                state.request_scan(root);
                state
            };
            self.shares.push(states.remove(root).unwrap_or_else(create_state));
        }
        self.policy = policy;
    }
}
