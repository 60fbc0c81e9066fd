//! Compares files with their entries before a hit, without letting a disk stop the event loop.
//!
//! A check normally takes microseconds, and keeps a tag that was just removed from being sent. So
//! the loop waits for it, but only within a budget. Beyond that it answers from the index, and the
//! check only brings the next scan forward.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::JobQueue;

/// The longest wait, which is far below every timeout of a link.
const MAX_BUDGET: Duration = Duration::from_millis(250);

/// The budget grows by the elapsed time divided by this, so a slow disk takes 5% of the loop.
const BUDGET_DIVISOR: u32 = 20;

pub(super) struct StatChecker {
    jobs: JobQueue,
    state: Mutex<State>,
}

struct State {
    budget: Duration,
    updated_at: Instant,
    /// Whether the caller has stopped waiting for the last check.
    has_timed_out: bool,
}

impl StatChecker {
    pub(super) fn new() -> Self {
        let state = State { budget: MAX_BUDGET, updated_at: Instant::now(), has_timed_out: false };
        Self { jobs: JobQueue::new("stat", 1), state: Mutex::new(state) }
    }

    /// Runs `check` on another thread, and returns its result if that comes within the budget.
    /// While an earlier check is overdue, `check` does not run.
    pub(super) fn run_check<T: Send + 'static>(
        &self,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let mut state = self.state.lock();
        if state.has_timed_out && self.jobs.has_job(&()) {
            return None;
        }
        let now = Instant::now();
        let budget = MAX_BUDGET.min(state.budget + (now - state.updated_at) / BUDGET_DIVISOR);
        let (sender, receiver) = mpsc::channel();
        self.jobs.submit((), move || _ = sender.send(check()));
        let result = receiver.recv_timeout(budget).ok();
        let budget = budget.saturating_sub(now.elapsed());
        *state = State { budget, updated_at: now, has_timed_out: result.is_none() };
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_check_neither_blocks_its_caller_nor_queues_others() {
        let checker = StatChecker::new();
        let (release, stall) = mpsc::channel::<()>();
        assert!(checker.run_check(move || stall.recv()).is_none());
        let (sender, receiver) = mpsc::channel();
        let skipped_sender = sender.clone();
        checker.run_check(move || skipped_sender.send("skipped"));
        drop(release);
        checker.jobs.wait_until_idle();
        checker.run_check(move || sender.send("run"));
        assert_eq!(Vec::from_iter(receiver), ["run"]);
    }
}
