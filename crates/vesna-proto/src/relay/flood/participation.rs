//! Whether a relay takes part in the whole flood, or only in a sample of it.
//!
//! A weak relay under load leaves the flood if its friends hardly request anything from it. It
//! still takes one query in 16 and offers it last. A friend that requests those has nobody else, and
//! the relay returns. No node needs to know more of the graph than its own links.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::rate::MBIT;
use crate::wire::{Query, QueryId, RelayStatus};
use crate::{Time, Tuning};

/// The zero bits at the end of the IDs in the sample.
const SAMPLE_BITS: u8 = 4;

/// A relay is weak if sending each query once would take more than this share of its uplink.
const MAX_FLOOD_SHARE: f64 = 0.1;

/// The least rate of queries at which the sample shows a need within a few seconds.
const MIN_QUERY_RATE: f64 = 100.0;

/// The share of the queries that one friend must request to keep a relay in the flood.
const KEEP_SHARE: f64 = 0.1;

/// The share of the sample that one friend must request to bring the relay back.
const RETURN_SHARE: f64 = 0.15;

/// The time between two checks, in seconds. It is random, so that relays leave one at a time.
const CHECK_INTERVAL_S: std::ops::Range<f64> = 3.0..10.0;

/// The time for which a relay that was needed stays.
const MIN_STAY: Duration = Duration::from_secs(120);

/// What the decision depends on. None of it concerns the node's own endpoint.
pub(super) struct Load {
    pub(super) uplink_rate: f64,
    /// The queries of the whole network per second.
    pub(super) query_rate: f64,
    /// The most queries per second that one friend in the flood requests.
    pub(super) request_rate: f64,
    pub(super) has_clients: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Participation {
    /// The relay considers leaving at `check_at`.
    Full {
        check_at: Option<Time>,
    },
    Sample,
    /// The user has turned relaying off.
    None,
}

impl Participation {
    pub(super) const FULL: Self = Self::Full { check_at: None };

    pub(super) fn get_sample_bits(self) -> u8 {
        match self {
            Self::Full { .. } => 0,
            Self::Sample => SAMPLE_BITS,
            Self::None => RelayStatus::NO_SAMPLE,
        }
    }

    /// Returns the number of the network's queries that one received query stands for.
    pub(super) fn get_sample_weight(self, id: QueryId) -> usize {
        match self {
            Self::Sample if id.trailing_zeros() < SAMPLE_BITS.into() => 0,
            Self::Sample => 1 << SAMPLE_BITS,
            Self::Full { .. } | Self::None => 1,
        }
    }

    pub(super) fn update(&mut self, now: Time, load: &Load, tuning: &Tuning, rng: &mut impl Rng) {
        let flood_rate = load.query_rate * Query::PLAIN_LEN as f64;
        let max_weak_rate = tuning.max_weak_uplink_mbit * MBIT;
        // The margin keeps the noise of the sample from bringing the relay back.
        let is_optional = |margin: f64| {
            !load.has_clients
                && load.query_rate * margin >= MIN_QUERY_RATE
                && load.uplink_rate < (flood_rate / MAX_FLOOD_SHARE).min(max_weak_rate) * margin
        };
        *self = match *self {
            Self::Full { check_at: Some(at) } if now < at => *self,
            Self::Full { .. } if !is_optional(1.0) => Self::FULL,
            Self::Full { check_at: Some(_) }
                if load.request_rate < KEEP_SHARE * load.query_rate =>
            {
                Self::Sample
            }
            Self::Full { .. } => {
                let delay = Duration::from_secs_f64(rng.random_range(CHECK_INTERVAL_S));
                Self::Full { check_at: Some(now + delay) }
            }
            Self::Sample if load.request_rate > RETURN_SHARE * load.query_rate => {
                Self::Full { check_at: Some(now + MIN_STAY) }
            }
            Self::Sample if !is_optional(3.0) => Self::FULL,
            Self::Sample | Self::None => *self,
        };
    }
}
