//! When the indexer thread works, and the state that it shares with the other threads.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::Progress;

/// The time without notifications after which a copy or a batch of renames is taken to be over.
const DEBOUNCE_DELAY: Duration = Duration::from_millis(300);

/// The longest time by which continuous notifications postpone a scan.
const MAX_DEBOUNCE_DELAY: Duration = Duration::from_secs(10);

/// Open files are closed this often, so that a disk can be unmounted and deleted files free space.
const CLOSE_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Schedule {
    control: Mutex<Control>,
    control_changed: Condvar,
    /// Ends the running scan. Set only while `control` is locked.
    pub(super) is_cancelled: AtomicBool,
}

/// What the indexer does next.
pub(super) enum Task {
    Scan { roots: Vec<PathBuf>, is_purge_requested: bool },
    CloseFiles,
}

impl Schedule {
    pub(super) fn new(roots: Vec<PathBuf>) -> Self {
        let shares = roots.into_iter().map(ShareState::new).collect();
        let control = Mutex::new(Control { shares, ..Control::default() });
        Self { control, control_changed: Condvar::new(), is_cancelled: AtomicBool::new(false) }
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
    pub(super) fn update_shares(&self, update: impl FnOnce(&mut Control)) {
        let mut control = self.lock();
        if !self.is_cancelled.load(Ordering::Relaxed) {
            update(&mut control);
        }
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

    /// Makes sure that a [`Task::CloseFiles`] will follow.
    pub(super) fn request_close(&self) {
        self.lock().close_at.get_or_insert(Instant::now() + CLOSE_INTERVAL);
        self.control_changed.notify_one();
    }

    /// Returns the next task when it is due, or `None` when the library is stopping.
    ///
    /// A scan starts at `periodic_at`. A change causes an earlier one, but not before `earliest_at`.
    pub(super) fn wait_for_task(&self, earliest_at: Instant, periodic_at: Instant) -> Option<Task> {
        let mut control = self.lock();
        while !control.is_stopping {
            let now = Instant::now();
            let scan_at = control.changed_at.map_or(periodic_at, |(first, latest)| {
                (latest + DEBOUNCE_DELAY).min(first + MAX_DEBOUNCE_DELAY).max(earliest_at)
            });
            if control.close_at.take_if(|close_at| *close_at <= now).is_some() {
                return Some(Task::CloseFiles);
            }
            if control.is_scan_requested || scan_at <= now {
                (control.is_scan_requested, control.changed_at) = (false, None);
                self.is_cancelled.store(false, Ordering::Relaxed);
                let is_purge_requested = std::mem::take(&mut control.is_purge_requested);
                return Some(Task::Scan { roots: control.list_roots(), is_purge_requested });
            }
            let deadline = control.close_at.map_or(scan_at, |close_at| close_at.min(scan_at));
            self.control_changed.wait_until(&mut control, deadline);
        }
        None
    }
}

/// What the other threads ask of the indexer.
#[derive(Default)]
pub(super) struct Control {
    pub(super) shares: Vec<ShareState>,
    /// A scan starts at once.
    is_scan_requested: bool,
    /// A share was removed, and its file names must leave the log.
    pub(super) is_purge_requested: bool,
    pub(super) is_stopping: bool,
    /// The first and the latest notification since the last scan began.
    changed_at: Option<(Instant, Instant)>,
    close_at: Option<Instant>,
    /// When the last progress event was sent.
    pub(super) reported_at: Option<Instant>,
}

pub(super) struct ShareState {
    pub(super) root: PathBuf,
    /// Whether the share waits for its last [`crate::Event::ShareProgress`].
    pub(super) is_pending: bool,
    /// Present while files are being hashed.
    pub(super) progress: Option<Progress>,
}

impl ShareState {
    pub(super) fn new(root: PathBuf) -> Self {
        Self { root, is_pending: true, progress: None }
    }
}

impl Control {
    pub(super) fn list_roots(&self) -> Vec<PathBuf> {
        self.shares.iter().map(|share| share.root.clone()).collect()
    }
}
