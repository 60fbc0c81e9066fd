//! Commits the changed requests off the loop.
//!
//! At most one commit is in flight. Changes made in the meantime share the next, so a burst of
//! commands costs two transactions and not one each. A command takes effect before its commit, so
//! that a download can be paused or cancelled on a full disk.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use vesna_downloads::{Downloads, RequestChanges};
use vesna_store::{DataDirectory, EventQueue, JobQueue};

use crate::Error;

/// How long a change that nobody waits for may stay unstored, to share a commit with others.
pub(super) const LAZY_COMMIT_DELAY: Duration = Duration::from_secs(1);

/// The wait after a failed commit, which is usually a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// Called on another thread with the result of a commit.
type Waiter = Box<dyn FnOnce(Result<(), Error>) + Send>;

pub(super) struct RequestStorage {
    directory: DataDirectory,
    jobs: JobQueue,
    /// One item for each commit that has ended, with the IDs of its rows if it has failed.
    results: Arc<EventQueue<Option<Vec<u64>>>>,
    /// When to commit, if there are changes.
    due_time: Option<Instant>,
    waiters: Vec<Waiter>,
    is_committing: bool,
}

impl RequestStorage {
    pub(super) fn new(directory: DataDirectory, waker: Waker) -> Self {
        Self {
            directory,
            jobs: JobQueue::new("requests", 1),
            results: EventQueue::from_waker(waker),
            due_time: None,
            waiters: Vec::new(),
            is_committing: false,
        }
    }

    /// Commits the changes at `time`, or earlier.
    pub(super) fn schedule_commit(&mut self, time: Instant) {
        self.due_time = Some(self.due_time.map_or(time, |earlier| earlier.min(time)));
    }

    /// Commits the changes at once, and calls `waiter` with the result on another thread.
    pub(super) fn run_after_commit(
        &mut self,
        now: Instant,
        waiter: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        self.schedule_commit(now);
        self.waiters.push(Box::new(waiter));
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.due_time.filter(|_| !self.is_committing)
    }

    pub(super) fn handle_timeout(&mut self, now: Instant, machine: &mut Downloads) {
        while let Some(result) = self.results.pop() {
            self.is_committing = false;
            if let Some(ids) = result {
                machine.handle_store_failure(&ids);
                self.schedule_commit(now + RETRY_DELAY);
            }
        }
        if self.poll_timeout().is_some_and(|time| time <= now) {
            self.start_commit(machine.take_changes());
        }
    }

    /// Blocks until all changes of `machine` are committed, or have failed once more.
    pub(super) fn commit_all(&mut self, now: Instant, machine: &mut Downloads) {
        self.jobs.wait_until_idle();
        self.schedule_commit(now);
        self.handle_timeout(now, machine);
        self.jobs.wait_until_idle();
    }

    fn start_commit(&mut self, changes: RequestChanges) {
        self.due_time = None;
        self.is_committing = true;
        let waiters = std::mem::take(&mut self.waiters);
        let (directory, results) = (self.directory.clone(), self.results.clone());
        self.jobs.submit((), move || {
            let mut result = Ok(());
            let ids = Vec::from_iter(changes.rows.iter().map(|&(id, _)| id));
            if !(ids.is_empty()
                && changes.completion_ids.is_empty()
                && changes.playbacks.is_empty())
                && let Err(cause) = directory.commit_request_changes(changes)
            {
                tracing::warn!(cause = ?cause.kind(), "cannot store the download requests");
                let mut error = Error::from(cause);
                error.message += "; the change is in effect, and the node keeps trying to save it";
                result = Err(error);
            }
            results.push(result.is_err().then_some(ids));
            waiters.into_iter().for_each(|waiter| waiter(result.clone()));
        });
    }
}
