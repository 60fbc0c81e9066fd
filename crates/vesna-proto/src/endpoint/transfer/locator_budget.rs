//! How many locators a node may flood. Each costs every node in the network one query.

use std::time::Duration;

use crate::rate::{RateMeter, TokenBucket};
use crate::{Time, Tuning};

/// The tokens that a node gains per second, and the most that it holds.
const TOKEN_RATE: f64 = 40.0;
const TOKEN_CAPACITY: f64 = 128.0;

/// The tokens for a locator of [`Priority::Repeat`], and those that it must leave to the others.
const REPEAT_COST: f64 = 10.0;
const RESERVED_TOKENS: f64 = 64.0;

const LOAD_TIME_CONSTANT: Duration = Duration::from_secs(5);

/// The order in which downloads get locators, from first to last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// The first locator of a download that has no chunk.
    Start,
    /// The first locator since a restart, a chunk or a new link.
    Resume,
    /// A locator after one that brought no chunk, or one for more speed.
    Repeat,
}

pub(super) struct LocatorBudget {
    tokens: TokenBucket,
    /// The locators of all nodes.
    network_locators: RateMeter,
}

impl LocatorBudget {
    pub(super) fn new() -> Self {
        Self {
            tokens: TokenBucket::new(TOKEN_RATE, TOKEN_CAPACITY),
            network_locators: RateMeter::new(LOAD_TIME_CONSTANT),
        }
    }

    pub(super) fn record_network_locator(&mut self, now: Time) {
        self.network_locators.record(now, 1);
    }

    /// Returns the share of the network's budget for locators that is in use, from 0 to 1.
    pub(super) fn get_network_load(&self, now: Time, tuning: &Tuning) -> f64 {
        (self.network_locators.get_rate(now) / tuning.max_locators_per_s).min(1.0)
    }

    /// Charges one locator, and returns whether the budget allows it.
    pub(super) fn try_charge(&mut self, now: Time, priority: Priority) -> bool {
        let (cost, reserve) = match priority {
            Priority::Start | Priority::Resume => (1.0, 0.0),
            Priority::Repeat => (REPEAT_COST, RESERVED_TOKENS),
        };
        let is_allowed = self.tokens.refill(now) >= cost + reserve;
        if is_allowed {
            self.tokens.take(cost);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_bounded_and_leave_a_burst_for_new_downloads() {
        let mut budget = LocatorBudget::new();
        let mut charge_all = |second: u64, priority| {
            let now = Time::from_micros(second * 1_000_000);
            (0..1000).filter(|_| budget.try_charge(now, priority)).count()
        };
        let repeat_count: usize =
            (0..=100).map(|second| charge_all(second, Priority::Repeat)).sum();
        assert_eq!(repeat_count, 406);
        assert!(charge_all(100, Priority::Start) >= 64);
    }
}
