//! The relays that an endpoint pretends to have behind it.
//!
//! A friend can count how much of a route returns intact, and time the round trip. So an endpoint
//! consumes as many slots, and waits as long, as a relay with several more hops to go. The values
//! are a keyed function of the query or the file: repeats teach nothing, and a node has no
//! fingerprint.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::{Role, Tuning};

/// The number of virtual hops at one end, and the time that they take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VirtualHops {
    pub(crate) count: u8,
    /// The time for a cell to cross all of them and for the response to return.
    pub(crate) round_trip: Duration,
    /// The time that a query takes to cross all of them, beyond `round_trip`.
    pub(crate) query_delay: Duration,
}

impl VirtualHops {
    /// Derives the hops for `subject`: a content hash at a source, a query's target otherwise.
    pub(super) fn derive(secret: &[u8; 32], role: Role, subject: &[u8], tuning: &Tuning) -> Self {
        let create_rng = |subject: &[u8]| {
            let mut hasher = blake3::Hasher::new_derive_key("vesna 1 virtual hops");
            hasher.update(secret).update(&[role as u8]).update(subject);
            StdRng::from_seed(hasher.finalize().into())
        };
        let mut hops = Self { count: 0, round_trip: Duration::ZERO, query_delay: Duration::ZERO };
        hops.extend(&tuning.virtual_hop_weights, tuning, &mut create_rng(subject));
        if role == Role::Source {
            hops.extend(&tuning.source_hop_weights, tuning, &mut create_rng(&[]));
        }
        hops
    }

    /// Adds a number of hops that is drawn by `weights`.
    fn extend(&mut self, weights: &[u32], tuning: &Tuning, rng: &mut impl Rng) {
        let count = draw_index(weights, rng);
        // One hop takes a constant half of the mean, plus an exponential other half.
        let mut draw_delay = |mean_ms: u64| -> Duration {
            let half = Duration::from_millis(mean_ms) / 2;
            (0..count).map(|_| half + draw_exponential(half, half * 4, rng)).sum()
        };
        self.count += count;
        self.round_trip += draw_delay(tuning.virtual_round_trip_ms);
        self.query_delay += draw_delay(tuning.virtual_query_delay_ms);
    }

    /// Returns the round trip of one cell, with the jitter that real hops would add.
    pub(crate) fn draw_round_trip(&self, rng: &mut impl Rng) -> Duration {
        self.round_trip.mul_f64(rng.random_range(0.97..1.03))
    }
}

/// Draws from an exponential distribution that is truncated at `limit`.
pub(crate) fn draw_exponential(mean: Duration, limit: Duration, rng: &mut impl Rng) -> Duration {
    let micros = -(1.0 - rng.random::<f64>()).ln() * mean.as_micros() as f64;
    // The distribution is memoryless, so the remainder equals drawing again above the limit.
    Duration::from_micros((micros as u64).checked_rem(limit.as_micros() as u64).unwrap_or(0))
}

/// Draws an index with a probability proportional to its weight.
fn draw_index(weights: &[u32], rng: &mut impl Rng) -> u8 {
    let point = rng.random_range(0..weights.iter().sum::<u32>().max(1));
    let bounds = weights.iter().scan(0, |sum, weight| {
        *sum += weight;
        Some(*sum)
    });
    bounds.take_while(|&bound| bound <= point).count() as u8
}
