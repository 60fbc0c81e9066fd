//! The rate at which one link may add queries that no other friend offers.
//!
//! A link to the rest of the network looks like a flooder, so the allowance is large while the
//! other links add little. It shrinks as they add more. What a flooder injects at one friend
//! reaches its other friends by the flood, so its total is bounded whatever work it does. A longer
//! query counts as several, as it does for admission.

use std::time::Duration;

use crate::rate::{RateMeter, TokenBucket};
use crate::wire::Query;
use crate::{Time, Tuning};

/// How much one query from elsewhere lowers the allowance.
const DISPLACEMENT: f64 = 1.5;

/// The least allowance, as a share of the full one.
const MIN_SHARE: f64 = 0.02;

/// The least allowance, as a share of the queries from elsewhere. A flooder with
/// `1 / MIN_LOAD_SHARE` friends is unbounded.
const MIN_LOAD_SHARE: f64 = 0.05;

/// The time for which an unused allowance accumulates.
const BURST_S: f64 = 4.0;

pub(super) const RATE_TIME_CONSTANT: Duration = Duration::from_secs(1);

pub(crate) struct Allowance {
    full_rate: f64,
    load_share: f64,
    bucket: TokenBucket,
    /// The bytes of the queries that this link has added.
    added: RateMeter,
}

impl Allowance {
    /// Creates the allowance of a client, whose queries do not grow with the network's.
    pub(crate) fn for_client(tuning: &Tuning) -> Self {
        Self { load_share: 0.0, ..Self::for_relay(tuning) }
    }

    pub(super) fn for_relay(tuning: &Tuning) -> Self {
        let full_rate = tuning.max_link_queries_per_s;
        let bucket = TokenBucket::new(full_rate, full_rate);
        Self {
            full_rate,
            load_share: MIN_LOAD_SHARE,
            bucket,
            added: RateMeter::new(RATE_TIME_CONSTANT),
        }
    }

    /// Takes one query from the allowance, unless that leaves less than `reserve` of its burst.
    ///
    /// `total_rate` is that of the queries from all links, in bytes per second.
    pub(super) fn try_take(&mut self, now: Time, total_rate: f64, reserve: f64) -> bool {
        let other_rate = (total_rate - self.added.get_rate(now)).max(0.0) / Query::PLAIN_LEN as f64;
        let min_rate = (MIN_SHARE * self.full_rate).max(self.load_share * other_rate);
        let rate = (self.full_rate - DISPLACEMENT * other_rate).max(min_rate);
        let burst = rate.max(min_rate * BURST_S);
        self.bucket.set_rate(rate, burst);
        self.bucket.refill(now) >= reserve * burst && self.bucket.try_take_one(now)
    }

    /// Takes what `query` counts beyond the one query that its offer took, unless the debt is too high.
    pub(super) fn try_take_extension(&mut self, now: Time, query: &Query) -> bool {
        let count = query.body.extension.len() as f64 / Query::PLAIN_LEN as f64;
        let is_allowed = count == 0.0 || self.bucket.refill(now) > -self.full_rate;
        self.bucket.take(if is_allowed { count } else { 0.0 });
        is_allowed
    }

    /// Erases the record of a link that has added no query lately. Returns whether it is erased.
    pub(crate) fn erase_if_idle(&mut self, now: Time) -> bool {
        self.bucket.erase_if_idle(now) & self.added.erase_if_idle(now)
    }

    pub(super) fn record_added(&mut self, now: Time, len: usize) {
        self.added.record(now, len);
    }
}
