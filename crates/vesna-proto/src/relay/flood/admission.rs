//! Dropping whole queries under overload, those with the least proof of work first.
//!
//! A node admits the IDs below a threshold, and a searcher lowers its ID by trying nonces. Every
//! admitted query is flooded, so all nodes see the same rate and have about the same threshold.
//! They drop the same queries, and those that pass keep their full reach.

use std::time::Duration;

use crate::wire::{MAX_ID, Query, QueryId};
use crate::{Time, Tuning};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// Lower IDs would collide too often.
const MIN_THRESHOLD: f64 = 1e-6;

/// A searcher stays below the threshold by a margin, because the threshold differs among nodes and
/// may fall during the flood.
const IDLE_MARGIN: f64 = 2.0;
const BUSY_MARGIN: f64 = 16.0;

/// The share of the limit from which the network counts as busy.
const BUSY_SHARE: f64 = 0.9;

pub(super) struct Admission {
    max_rate: f64,
    /// The share of the IDs up to [`MAX_ID`] that is admitted.
    threshold: f64,
    admitted_bytes: usize,
    /// In queries of the least length per second.
    admitted_rate: f64,
    updated_at: Time,
}

impl Admission {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            max_rate: tuning.max_queries_per_s,
            threshold: 1.0,
            admitted_bytes: 0,
            admitted_rate: 0.0,
            updated_at: Time::ZERO,
        }
    }

    pub(super) fn is_admitted(&self, id: QueryId) -> bool {
        id <= (self.threshold * MAX_ID as f64) as QueryId
    }

    /// Returns the ID that a new query should not exceed. It is a power of two less one, so that
    /// the work on a query does not tell entries apart.
    pub(super) fn get_work_target(&self) -> QueryId {
        let is_busy = self.threshold < 1.0 || self.admitted_rate > BUSY_SHARE * self.max_rate;
        let margin = if is_busy { BUSY_MARGIN } else { IDLE_MARGIN };
        MAX_ID >> (margin / self.threshold).log2().round() as u32
    }

    pub(super) fn record_admitted(&mut self, query: &Query) {
        self.admitted_bytes += query.get_charged_len();
    }

    /// Moves the threshold toward the value at which the admitted rate equals the limit.
    pub(super) fn update(&mut self, now: Time) {
        let elapsed = now - self.updated_at;
        if elapsed >= UPDATE_INTERVAL {
            let rate = self.admitted_bytes as f64 / Query::PLAIN_LEN as f64 / elapsed.as_secs_f64();
            // An idle node misses updates, and makes up for them here.
            let update_count = elapsed.div_duration_f64(UPDATE_INTERVAL).min(100.0);
            let factor = (self.max_rate / rate).clamp(0.25, 1.5_f64.powf(update_count));
            self.threshold = (self.threshold * factor).clamp(MIN_THRESHOLD, 1.0);
            self.admitted_rate = rate + (self.admitted_rate - rate) * 0.75_f64.powf(update_count);
            (self.admitted_bytes, self.updated_at) = (0, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threshold_follows_an_overload_and_then_recovers() {
        let mut admission = Admission::new(&Tuning::default());
        let mut now = Time::ZERO;
        for (load, expected_threshold) in [(4.0, 0.25), (0.5, 1.0)] {
            for _ in 0..20 {
                let query_count =
                    load * admission.max_rate * admission.threshold * UPDATE_INTERVAL.as_secs_f64();
                admission.admitted_bytes = query_count as usize * Query::PLAIN_LEN;
                now = now + UPDATE_INTERVAL;
                admission.update(now);
            }
            assert!((admission.threshold - expected_threshold).abs() < 0.01, "load {load}");
        }
    }
}
