//! The thread that reads the files which the scan has queued, and then tidies the cache.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::Library;
use super::file_table::FileTable;
use super::hashing::Progress;
use super::status::Observation;

/// The most jobs between two looks at the queue.
const MAX_BATCH_JOB_COUNT: usize = 4096;

/// The longest time between two checks for garbage.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);

/// The paths that may have to be read or accepted automatically, by when they are ready.
#[derive(Default)]
pub(super) struct HashQueue {
    jobs: Mutex<BTreeSet<(Instant, Arc<OsStr>)>>,
    jobs_changed: Condvar,
}

impl HashQueue {
    /// Adds `jobs`, and wakes the thread.
    pub(super) fn add_jobs(&self, jobs: Vec<(Instant, Arc<OsStr>)>) {
        self.jobs.lock().extend(jobs);
        self.jobs_changed.notify_one();
    }

    /// Returns the jobs that are ready. If there is none, it waits first, unless `is_busy`.
    fn take_ready_jobs(&self, is_busy: impl Fn() -> bool) -> BTreeSet<Arc<OsStr>> {
        let mut jobs = self.jobs.lock();
        let idle_until = Instant::now() + IDLE_INTERVAL;
        let ready_at = jobs.first().map_or(idle_until, |job| job.0.min(idle_until));
        if ready_at > Instant::now() && !is_busy() {
            self.jobs_changed.wait_until(&mut jobs, ready_at);
        }
        let (now, mut paths) = (Instant::now(), BTreeSet::new());
        while paths.len() < MAX_BATCH_JOB_COUNT && jobs.first().is_some_and(|job| job.0 <= now) {
            paths.extend(jobs.pop_first().map(|job| job.1));
        }
        paths
    }
}

impl Library {
    /// The body of the hashing thread.
    pub(super) fn run_hasher(&self) {
        while !self.schedule.is_stopping() {
            if self.has_unread_withdrawal() {
                self.read_withdrawn_files();
            }
            let is_busy = || self.schedule.is_stopping() || self.has_unread_withdrawal();
            let mut paths = self.jobs.take_ready_jobs(is_busy);
            if paths.is_empty() {
                self.collect_garbage(false);
                continue;
            }
            paths.retain(|path| {
                !self.schedule.has_command(|root| Path::new(path).starts_with(root))
            });
            let now = Instant::now();
            let is_ready = |path: &&Arc<OsStr>| {
                let table = self.table.read();
                let observation = table.find_by_path(path).map(|slot| &slot.facts.observation);
                matches!(observation, Some(Observation::Unread(file)) if file.ready_at <= now)
            };
            let unread_paths = paths.iter().filter(is_ready).cloned().collect();
            self.read_files(unread_paths, &Progress::new(&|_| {}));
            self.accept_automatically(paths);
        }
    }

    /// With `is_final`, no name of a withdrawn or deleted file stays in the cache. Otherwise the
    /// delay until then grows with the library, as the time for a rewrite does.
    pub(super) fn collect_garbage(&self, is_final: bool) {
        if !is_final && self.schedule.has_command(|_| true) {
            return;
        }
        // A running scan may still find a vanished file under another path.
        if let Some(_history) = self.scan_history.try_lock() {
            self.delete_unused_trees();
            if self.jobs.jobs.lock().is_empty() {
                self.vanished_contents.lock().remove_expired();
                self.prune_vanished_stats();
            }
        }
        if !is_final {
            FileTable::compact(&self.table);
        }
        if let Err(error) = self.compact_cache(is_final) {
            tracing::debug!(cause = %error.kind(), "cannot rewrite the library index");
        }
    }

    /// Has the hashing thread look for the names and the trees that have left the file table.
    pub(super) fn request_purge(&self) {
        self.jobs.add_jobs(Vec::new());
    }
}
