//! Shedding whole circuits from an overloaded link, with one number of state.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;

use super::cell::{Cell, Marks};
use crate::Time;

/// The factor by which each starved flow lowers the threshold.
const DECREASE_FACTOR: f64 = 0.98;
const MIN_THRESHOLD: f64 = 1e-4;

/// The time in which the threshold doubles while cells are queued, and while none are.
const BUSY_DOUBLING_TIME: Duration = Duration::from_secs(8);
const IDLE_DOUBLING_TIME: Duration = Duration::from_secs(1);

/// Admits the circuits whose rank is below a threshold that follows the load.
///
/// The rank is a keyed hash of the label, so all cells of a circuit get the same answer. Circuits
/// with a low weight have other routes beside them, and rank last.
pub(super) struct Shedder {
    hasher: FixedState,
    threshold: f64,
    updated_at: Time,
}

impl Shedder {
    pub(super) fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), threshold: 1.0, updated_at: Time::ZERO }
    }

    pub(super) fn is_admitted(&self, cell: &Cell) -> bool {
        let fraction = (self.hasher.hash_one(cell.label) >> 11) as f64 / (1u64 << 53) as f64;
        let rank = f64::from(cell.marks.get_weight_class()) + fraction;
        rank < self.threshold * f64::from(Marks::WEIGHT_CLASS_COUNT)
    }

    /// Records flows that left the queue without sending a cell.
    pub(super) fn record_starved(&mut self, flow_count: u32) {
        let factor = DECREASE_FACTOR.powf(flow_count.into());
        self.threshold = (self.threshold * factor).max(MIN_THRESHOLD);
    }

    /// Raises the threshold for the time that has passed.
    pub(super) fn recover(&mut self, now: Time, is_idle: bool) {
        if self.threshold < 1.0 {
            let doubling_time = if is_idle { IDLE_DOUBLING_TIME } else { BUSY_DOUBLING_TIME };
            let doublings = (now - self.updated_at).div_duration_f64(doubling_time);
            self.threshold = (self.threshold * doublings.exp2()).min(1.0);
        }
        self.updated_at = now;
    }
}
