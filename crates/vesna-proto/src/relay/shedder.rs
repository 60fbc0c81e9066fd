//! Shedding whole circuits from an overloaded link, without a list of them.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;

use super::Class;
use super::cell::Cell;
use crate::Time;

/// About one round trip, the time that circuits need to slow down by themselves.
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// Fewer starved flows in an interval are chance, or a few circuits on a very slow line.
const MIN_STARVED_COUNT: u32 = 6;

/// The link is overloaded if it sends fewer cells than this share of those sent and starved.
const MIN_SERVED_SHARE: f64 = 0.6;

/// The growth of the threshold per interval while cells are queued, and while none are.
const BUSY_GROWTH: f64 = 1.2;
const IDLE_GROWTH: f64 = 2.0;

const MIN_THRESHOLD: f64 = 1e-4;

/// Admits the circuits whose rank is below a threshold that follows the load.
///
/// The rank is a keyed hash of the label, so all cells of a circuit get the same answer. A circuit
/// with a low weight has other routes beside it, and meets a lower threshold.
pub(super) struct Shedder {
    hasher: FixedState,
    threshold: f64,
    /// The cells sent and the flows starved in this interval, weighted by their cost.
    sent_cost: u32,
    starved_cost: u32,
    starved_count: u32,
    previous_sent_cost: u32,
    updated_at: Time,
}

impl Shedder {
    pub(super) fn new(now: Time, seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        Self {
            hasher,
            threshold: 1.0,
            sent_cost: 0,
            previous_sent_cost: 0,
            starved_cost: 0,
            starved_count: 0,
            updated_at: now,
        }
    }

    pub(super) fn is_admitted(&self, cell: &Cell) -> bool {
        let rank = (self.hasher.hash_one(cell.label) >> 11) as f64 / (1u64 << 53) as f64;
        rank < self.threshold.powi(1 + i32::from(cell.marks.get_weight_class()))
    }

    /// Records a cell that the link has sent.
    pub(super) fn record_sent(&mut self, class: Class) {
        self.sent_cost = self.sent_cost.saturating_add(get_cost(class));
    }

    /// Records flows that left the queue without sending a cell.
    pub(super) fn record_starved(&mut self, class: Class, flow_count: u32) {
        if class != Class::Hit {
            self.starved_cost = self.starved_cost.saturating_add(flow_count * get_cost(class));
            self.starved_count = self.starved_count.saturating_add(flow_count);
        }
    }

    /// Lowers the threshold to the share of circuits that the link has served, or raises it.
    pub(super) fn update(&mut self, now: Time, is_idle: bool) {
        let interval_count = (now - self.updated_at).div_duration_f64(UPDATE_INTERVAL);
        if interval_count < 1.0 {
            return;
        }
        // A link that has stalled is about to go down or to recover. Shedding helps in neither case.
        let is_overloaded = self.starved_count >= MIN_STARVED_COUNT && self.sent_cost > 0;
        let sent_cost = f64::from(self.sent_cost.max(self.previous_sent_cost));
        let served_share = sent_cost / (sent_cost + f64::from(self.starved_cost));
        let factor = match is_overloaded {
            true => (served_share / MIN_SERVED_SHARE).min(BUSY_GROWTH),
            false => (if is_idle { IDLE_GROWTH } else { BUSY_GROWTH }).powf(interval_count),
        };
        self.threshold = (self.threshold * factor).clamp(MIN_THRESHOLD, 1.0);
        self.previous_sent_cost = if interval_count < 2.0 { self.sent_cost } else { 0 };
        (self.sent_cost, self.starved_cost, self.starved_count) = (0, 0, 0);
        self.updated_at = now;
    }
}

/// Returns the approximate length of a cell, in units of a request.
fn get_cost(class: Class) -> u32 {
    if class == Class::Bulk { 32 } else { 1 }
}
