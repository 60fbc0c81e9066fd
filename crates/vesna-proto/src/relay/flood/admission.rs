//! Dropping whole queries under overload, those with the least proof of work first.
//!
//! A flooder's queries arrive on every link after the first hop, so fairness by link cannot
//! isolate them. Their IDs can: a node admits the IDs below a threshold, and a searcher lowers its
//! ID by trying nonces. Whoever sends many queries has little work to spend on each. All nodes drop
//! the same queries, so those that pass keep their full reach.

use std::time::Duration;

use crate::rate::TokenBucket;
use crate::wire::query::{MAX_ID, QueryId, Question};
use crate::{Time, Tuning};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// Lower IDs would collide too often.
const MIN_THRESHOLD: f64 = 1e-6;

/// A searcher stays below the threshold by a margin, because the threshold differs among nodes and
/// may fall during the flood.
const IDLE_MARGIN: f64 = 4.0;
const BUSY_MARGIN: f64 = 16.0;

/// The share of the limit from which the network counts as busy.
const BUSY_SHARE: f64 = 0.8;

/// The time for which a node saves up work, and the most of its savings that one query takes.
const WORK_SAVING_S: f64 = 10.0;
const MAX_WORK_SHARE: f64 = 1.0 / 8.0;

pub(super) struct Admission {
    max_rate: f64,
    /// The share of the IDs up to [`MAX_ID`] that is admitted.
    threshold: f64,
    admitted_count: u32,
    admitted_rate: f64,
    updated_at: Time,
    /// In nonces.
    work_budget: TokenBucket,
}

impl Admission {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            max_rate: tuning.max_queries_per_s,
            threshold: 1.0,
            admitted_count: 0,
            admitted_rate: 0.0,
            updated_at: Time::ZERO,
            work_budget: TokenBucket::new(tuning.nonces_per_s, tuning.nonces_per_s * WORK_SAVING_S),
        }
    }

    pub(super) fn is_admitted(&self, id: QueryId) -> bool {
        id <= to_max_id(self.threshold)
    }

    /// Returns 1 for an ID that keeps the full margin, and less for one that barely passes.
    pub(super) fn get_weight(&self, id: QueryId) -> f64 {
        (to_max_id(self.threshold / BUSY_MARGIN) as f64 / id.max(1) as f64).min(1.0)
    }

    pub(super) fn record_admitted(&mut self) {
        self.admitted_count += 1;
    }

    /// Moves the threshold toward the value at which the admitted rate equals the limit.
    pub(super) fn update(&mut self, now: Time) {
        let elapsed = now - self.updated_at;
        if elapsed >= UPDATE_INTERVAL {
            let rate = f64::from(self.admitted_count) / elapsed.as_secs_f64();
            // An idle node misses updates, and makes up for them here.
            let max_factor = 1.5_f64.powf(elapsed.div_duration_f64(UPDATE_INTERVAL).min(100.0));
            let factor = (self.max_rate / rate).clamp(0.25, max_factor);
            self.threshold = (self.threshold * factor).clamp(MIN_THRESHOLD, 1.0);
            self.admitted_rate += (rate - self.admitted_rate) / 4.0;
            (self.admitted_count, self.updated_at) = (0, now);
        }
    }

    /// Gives one of this node's own questions the work that it needs, as far as the budget allows.
    pub(super) fn add_work(&mut self, now: Time, question: &mut Question) -> QueryId {
        self.update(now);
        let is_busy = self.threshold < 1.0 || self.admitted_rate > BUSY_SHARE * self.max_rate;
        let max_id = to_max_id(self.threshold / if is_busy { BUSY_MARGIN } else { IDLE_MARGIN });
        let max_attempt_count = (self.work_budget.refill(now) * MAX_WORK_SHARE) as u32;
        let (id, attempt_count) = question.add_work(max_id, max_attempt_count);
        self.work_budget.take(attempt_count.into());
        id
    }
}

fn to_max_id(threshold: f64) -> QueryId {
    (threshold * MAX_ID as f64) as QueryId
}
