//! How many copies a mirror starts and runs.
//!
//! The lowest weight in queues is not enough: many copies still fill lines, and each shard costs
//! floods. Every mirror hears the same rates of queries from its entry, and slows down as they rise.
//! A stranger's floods can slow it to [`MAX_START_INTERVAL`], and no further.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::FileInfo;
use crate::tree::count_chunks;

/// The searches per second in the whole network from which it counts as being at its peak.
const PEAK_SEARCH_RATE: f64 = 300.0;

/// The mean time between two starts in an idle network, and at the peak.
const MIN_START_INTERVAL: Duration = Duration::from_millis(20);
const MAX_START_INTERVAL: Duration = Duration::from_mins(10);

/// The copies that run at once in an idle network. At the peak, one does.
const MAX_RUNNING_COUNT: usize = 16;

/// What a copy counts toward that, in chunks. A shorter one counts less, since it mostly waits.
pub(super) const LONG_COPY_WEIGHT: usize = 128;

/// The least that a shard or an index node counts. So 128 run, as many as their route takes.
const MIN_SHARD_WEIGHT: usize = 16;

/// The share of the peak below which a copy that needs no flood starts without waiting.
const MAX_UNPACED_SHARE: f64 = 0.8;

/// The starts for which a mirror may be in debt, since routes have refused its copies, and still try more.
const MAX_DEBT: f64 = 4.0;

/// What copying competes with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The keyword searches per second in the whole network.
    pub search_rate: f64,
    /// The share of the network's budget of locators that is in use.
    pub locator_share: f64,
    /// Whether the node's own user is downloading a file.
    pub is_user_downloading: bool,
}

impl Load {
    pub(super) fn is_peak(self) -> bool {
        self.search_rate >= PEAK_SEARCH_RATE
    }

    pub(super) fn allows_unpaced_starts(self) -> bool {
        self.search_rate < MAX_UNPACED_SHARE * PEAK_SEARCH_RATE
    }

    /// Returns the number of running long copies from which no other starts.
    pub(super) fn get_running_limit(self) -> usize {
        let headroom = (1.0 - self.search_rate / PEAK_SEARCH_RATE).max(0.0);
        let limit = (MAX_RUNNING_COUNT as f64).powf(headroom).round() as usize;
        if self.is_user_downloading { 0 } else { limit }
    }

    /// The interval is exponential in the load, so that ten mirrors and ten thousand both settle
    /// within the budget.
    pub(crate) fn get_start_interval(self) -> Duration {
        let share = (self.search_rate / PEAK_SEARCH_RATE).max(self.locator_share).min(1.0);
        let range = MAX_START_INTERVAL.div_duration_f64(MIN_START_INTERVAL);
        MIN_START_INTERVAL.mul_f64(range.powf(share))
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// The starts that are allowed after the next one. Negative while that must wait.
    credit: f64,
}

impl Pace {
    pub(super) fn add_credit(&mut self, elapsed: Duration, load: Load) {
        let credit = self.credit + elapsed.div_duration_f64(load.get_start_interval());
        self.credit = credit.min(load.get_running_limit().saturating_sub(1) as f64);
    }

    /// Delays the next start by a random part of an interval, so that mirrors do not start together.
    pub(super) fn postpone_start(&mut self, rng: &mut impl Rng) {
        self.credit = -rng.random::<f64>();
    }

    pub(super) fn can_start(&self) -> bool {
        self.credit >= 0.0
    }

    /// Returns whether a copy may start on a route that the mirror has.
    pub(super) fn can_borrow(&self) -> bool {
        self.credit >= -MAX_DEBT
    }

    /// The cost is random, so that no period links a mirror's floods.
    pub(super) fn record_start(&mut self, rng: &mut impl Rng) {
        self.credit -= rng.random_range(0.25..1.75);
    }
}

/// Returns what a copy of `file` counts toward the limit on running copies.
pub(super) fn compute_weight(file: &FileInfo) -> usize {
    let min_weight = if file.name.is_empty() { MIN_SHARD_WEIGHT } else { 1 };
    (count_chunks(file.size) as usize).clamp(min_weight, LONG_COPY_WEIGHT)
}
