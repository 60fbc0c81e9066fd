//! Dropping whole queries under overload, those with the least proof of work first.
//!
//! A flooder's queries arrive on every link after the first hop, so fairness by link cannot
//! isolate them. Their IDs can: a node admits the IDs below a threshold, and a searcher lowers its
//! ID by trying nonces. Whoever sends many queries has little work to spend on each. All nodes drop
//! the same queries, so those that pass keep their full reach.

use std::time::Duration;

use super::query::QueryId;
use crate::Time;
use crate::rate::TokenBucket;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// The nonces that a node tries per second, about 1% of a core, and the most that it saves up.
const WORK_RATE: f64 = 100_000.0;
const WORK_CAPACITY: f64 = 1_000_000.0;

/// The nonces tried for one query when the network is below, and above, 60% of the limit.
const IDLE_WORK: f64 = 1024.0;
const BUSY_WORK: f64 = 8192.0;

pub(super) struct Admission {
    max_rate: f64,
    /// The share of IDs that is admitted.
    threshold: f64,
    admitted_count: u32,
    admitted_rate: f64,
    updated_at: Time,
    work_budget: TokenBucket,
}

impl Admission {
    pub(super) fn new(max_rate: f64) -> Self {
        Self {
            max_rate,
            threshold: 1.0,
            admitted_count: 0,
            admitted_rate: 0.0,
            updated_at: Time::ZERO,
            work_budget: TokenBucket::new(WORK_RATE, WORK_CAPACITY),
        }
    }

    pub(super) fn is_admitted(&self, id: QueryId) -> bool {
        id as f64 <= self.threshold * QueryId::MAX as f64
    }

    pub(super) fn record_admitted(&mut self) {
        self.admitted_count += 1;
    }

    /// Moves the threshold toward the value at which the admitted rate equals the limit.
    pub(super) fn update(&mut self, now: Time) {
        let elapsed = now - self.updated_at;
        if elapsed >= UPDATE_INTERVAL {
            let rate = f64::from(self.admitted_count) / elapsed.as_secs_f64();
            let factor = (self.max_rate / rate).clamp(0.25, 1.5);
            self.threshold = (self.threshold * factor).clamp(1e-9, 1.0);
            self.admitted_rate += (rate - self.admitted_rate) / 4.0;
            (self.admitted_count, self.updated_at) = (0, now);
        }
    }

    /// Returns how many nonces to try for one of this node's own queries.
    pub(super) fn take_work(&mut self, now: Time) -> u32 {
        let is_busy = self.admitted_rate > 0.6 * self.max_rate;
        let work = (if is_busy { BUSY_WORK } else { IDLE_WORK }).max(4.0 / self.threshold);
        let work = work.min(self.work_budget.refill(now) / 8.0);
        self.work_budget.take(work);
        work as u32
    }
}
