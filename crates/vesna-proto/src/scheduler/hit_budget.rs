//! The shares of the uplink that hits may take.
//!
//! The limits are nested: each covers one class together with all less important ones. So a class
//! can use what those leave, and all hits together stay within the outermost limit.

use crate::Time;
use crate::rate::TokenBucket;
use crate::wire::hit::HitClass;

/// The share of the uplink for each class and all that follow it: on an idle line, and while data
/// waits for it.
const LIMITS: [(HitClass, f64, f64); 4] = [
    (HitClass::Narrow, 0.8, 0.4),
    (HitClass::Broad, 0.34, 0.3),
    (HitClass::Page, 0.34, 0.1),
    (HitClass::Redundant, 0.08, 0.04),
];

/// The least burst of each limit, in bytes. Otherwise a burst is one second of its rate.
const MIN_BURST: f64 = 32_000.0;

pub(super) struct HitBudget([TokenBucket; LIMITS.len()]);

/// Limits the redundant and background hits on one link to their share of that link's rate.
///
/// Their share of a few fast uplinks would fill a slower friend's downlink, ahead of the narrow
/// hits from its other friends.
pub(super) struct LinkHitBudget(TokenBucket);

/// Returns the share of the uplink that hits of `class` get while there are no others.
pub(super) fn get_share(class: HitClass, is_line_idle: bool) -> f64 {
    let (_, idle_share, busy_share) = LIMITS[count_limits(class) - 1];
    if is_line_idle { idle_share } else { busy_share }
}

fn count_limits(class: HitClass) -> usize {
    LIMITS.partition_point(|&(first_class, ..)| first_class <= class)
}

fn set_limit(bucket: &mut TokenBucket, rate: f64) {
    bucket.set_rate(rate, rate.max(MIN_BURST));
}

impl HitBudget {
    pub(super) fn new() -> Self {
        Self(std::array::from_fn(|_| TokenBucket::new(1.0, MIN_BURST)))
    }

    pub(super) fn set_uplink_rate(&mut self, rate: f64) {
        for (bucket, (_, share, _)) in self.0.iter_mut().zip(LIMITS) {
            set_limit(bucket, rate * share);
        }
    }

    /// Returns the most important class that must wait, as all that follow it must.
    pub(super) fn find_blocked_class(&mut self, now: Time) -> Option<HitClass> {
        let balances = self.0.each_mut().map(|bucket| bucket.refill(now));
        balances.iter().position(|&balance| balance < 0.0).map(|index| LIMITS[index].0)
    }

    /// Charges a hit of `len` bytes. `is_line_idle` means that no data waits for the uplink.
    pub(super) fn charge_hit(&mut self, class: HitClass, len: f64, is_line_idle: bool) {
        for (bucket, (first_class, idle_share, busy_share)) in self.0.iter_mut().zip(LIMITS) {
            let cost = if is_line_idle { len } else { len * idle_share / busy_share };
            if class >= first_class {
                bucket.take(cost);
            } else if class == HitClass::Narrow && first_class == HitClass::Broad {
                // Narrow hits use up the second limit too. They alone may exceed it, and leave no debt.
                bucket.take(cost.min(bucket.get_balance() + cost).max(0.0));
            }
        }
    }

    /// Returns when each limit has a balance again.
    pub(super) fn iter_ready_times(&self) -> impl Iterator<Item = Time> {
        self.0.iter().map(|bucket| bucket.get_ready_time(1.0))
    }
}

impl LinkHitBudget {
    pub(super) fn new() -> Self {
        Self(TokenBucket::new(1.0, MIN_BURST))
    }

    /// Returns whether a hit of `class` may leave on a link that carries `link_rate` bytes a second.
    pub(super) fn allows_hit(&mut self, now: Time, class: HitClass, link_rate: f64) -> bool {
        set_limit(&mut self.0, link_rate * get_share(HitClass::Redundant, true));
        class < HitClass::Redundant || self.0.refill(now) >= 0.0
    }

    pub(super) fn charge_hit(&mut self, class: HitClass, len: f64) {
        if class >= HitClass::Redundant {
            self.0.take(len);
        }
    }

    pub(super) fn erase_if_idle(&mut self, now: Time) -> bool {
        self.0.erase_if_idle(now)
    }
}
