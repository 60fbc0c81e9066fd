//! How long a relay holds a query before it offers it.
//!
//! A route follows the copy of the query that arrived first. So a relay waits if a new circuit would
//! get little there, and routes form around it. That *attainable rate* tells a full fiber line from
//! a full ADSL line, which spare capacity does not. The wait is relative to its friends' rates,
//! because where all lines are slow, waiting steers nothing and only delays the search.

use std::time::Duration;

use rand::Rng;

use crate::rate::MBIT;
use crate::route::sample_exponential;
use crate::{Time, Tuning};

/// Leaves time for the offer, its answer and the query within the queue's limit, and for one
/// retransmission.
const MAX_HOLD: Duration = Duration::from_millis(1000);

/// The distribution of a hold: an offset, plus an exponential time that varies the routes.
#[derive(Clone, Copy, Default)]
pub(super) struct Hold {
    offset: Duration,
    mean_jitter: Duration,
}

impl Hold {
    /// So long that a friend requests the query only if nobody else supplies it.
    pub(super) const LAST: Self =
        Self { offset: Duration::from_millis(1100), mean_jitter: Duration::ZERO };

    /// Returns the hold of a relay that has `attainable_rate`, and whose friends have `friend_rates`.
    pub(super) fn new(attainable_rate: f64, mut friend_rates: Vec<f64>, tuning: &Tuning) -> Self {
        friend_rates.sort_unstable_by(|a, b| b.total_cmp(a));
        // Not the highest, which one friend could set.
        let reference = friend_rates.get(1).copied().unwrap_or(0.0);
        let reference = reference.min(tuning.max_reference_mbit * MBIT);
        let shortage = (reference / attainable_rate.max(1.0) - 1.0).max(0.0);
        let offset_ms = (tuning.hold_unit_ms * shortage).min(tuning.max_hold_offset_ms);
        let jitter_ms = tuning.hold_jitter_ms + tuning.hold_jitter_share * offset_ms;
        let to_duration = |millis: f64| Duration::from_secs_f64(millis / 1000.0);
        Self { offset: to_duration(offset_ms), mean_jitter: to_duration(jitter_ms) }
    }

    pub(super) fn draw(self, rng: &mut impl Rng) -> Duration {
        self.offset
            + sample_exponential(self.mean_jitter, MAX_HOLD.saturating_sub(self.offset), rng)
    }
}

/// The relay's attainable rate, averaged so that one burst does not move the routes.
#[derive(Default)]
pub(super) struct AttainableRate {
    pub(super) mean: f64,
    updated_at: Option<Time>,
}

impl AttainableRate {
    const TIME_CONSTANT: Duration = Duration::from_millis(700);

    pub(super) fn record(&mut self, now: Time, rate: f64) {
        let elapsed = self.updated_at.replace(now).map_or(Duration::MAX, |at| now - at);
        let retained = (-elapsed.div_duration_f64(Self::TIME_CONSTANT)).exp();
        self.mean = (rate + (self.mean - rate) * retained).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;
    use crate::scheduler::Scheduler;

    /// Returns the hold of a relay with a full uplink of `mbit`, among friends with `friend_mbit`.
    fn compute_offset_ms(mbit: f64, friend_mbit: f64) -> u128 {
        let mut scheduler = Scheduler::new();
        scheduler.set_uplink_rate(mbit * MBIT);
        scheduler.record_sent(Time::ZERO, LinkId::from_bytes([1; 6]), (mbit * MBIT) as usize);
        let rate = scheduler.get_attainable_rate(Time::ZERO);
        Hold::new(rate, vec![friend_mbit * MBIT; 2], &Tuning::default()).offset.as_millis()
    }

    #[test]
    fn full_lines_hold_longer_the_slower_they_are() {
        let [fiber, cable, adsl] = [70.0, 14.0, 1.5].map(|mbit| compute_offset_ms(mbit, 70.0));
        assert!(fiber == 0 && (50..200).contains(&cable) && adsl > 700, "{fiber} {cable} {adsl}");
    }

    #[test]
    fn slow_line_among_equals_does_not_hold() {
        assert_eq!(compute_offset_ms(1.5, 0.7), 0);
    }
}
