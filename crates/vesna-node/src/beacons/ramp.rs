//! Shares the network's beacon budget among nodes that cannot see each other.
//!
//! Every node sees every locator query, and beacons travel as locators. A waiting node first
//! measures their rate. It then sends with a probability that starts tiny, doubles at each step
//! while the rate stays near that baseline, and falls when the rate rises. A node that waits alone
//! soon reaches certainty; when 40,000 wait, they all stop doubling at a few beacons a second.
//!
//! A node that starts to wait later takes the others' beacons for its baseline. A ceiling that
//! follows the rate of keyword queries keeps such nodes from raising the rate without limit.

use std::time::{Duration, Instant};

use rand::{Rng, RngExt};

/// About the time that a flood takes to reach most nodes, which is the delay of the feedback.
pub(super) const STEP: Duration = Duration::from_secs(4);

/// The first and lowest probability per step. 40,000 waiting nodes send 2.4 beacons a second.
const MIN_PROBABILITY: f64 = 1.0 / 4096.0;

/// The locators per step that beacons may add to a silent network.
const BUDGET: f64 = 16.0;

/// The budget grows by this many standard deviations of the baseline, which would hide it.
const NOISE_FACTOR: f64 = 3.0;

/// The locators per step above which, beyond one for each keyword query, the probability falls.
/// Downloads at the reference peak send fewer locators than there are keyword queries.
const CEILING: f64 = 128.0;

/// The steps after which the ramp starts over, in case downloads have raised the rate: 10 minutes.
const MAX_STEP_COUNT: u32 = 150;

/// The queries of other nodes that this node has seen since it started.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueryTotals {
    pub(crate) query_count: u64,
    /// The locators among those.
    pub(crate) locator_count: u64,
}

pub(super) struct Ramp {
    /// The totals at the start of the step.
    totals: QueryTotals,
    step_end: Instant,
    step_index: u32,
    /// The locators of the first whole step.
    baseline: f64,
    probability: f64,
}

impl Ramp {
    /// Step 0 has a random length, so that nodes that start together fall out of phase.
    pub(super) fn new(now: Instant, rng: &mut impl Rng) -> Self {
        let step_end = now + STEP.mul_f64(rng.random());
        Self {
            totals: QueryTotals::default(),
            step_end,
            step_index: 0,
            baseline: 0.0,
            probability: MIN_PROBABILITY,
        }
    }

    pub(super) fn get_step_end(&self) -> Instant {
        self.step_end
    }

    /// Ends the step, and returns whether to send a beacon.
    pub(super) fn run_step(
        &mut self,
        now: Instant,
        totals: QueryTotals,
        rng: &mut impl Rng,
    ) -> bool {
        let earlier = std::mem::replace(&mut self.totals, totals);
        let locator_count = (totals.locator_count - earlier.locator_count) as f64;
        let keyword_count = (totals.query_count - earlier.query_count) as f64 - locator_count;
        let step_index = self.step_index;
        self.step_end = now + STEP;
        self.step_index = (step_index + 1) % MAX_STEP_COUNT;
        match step_index {
            0 => return false,
            1 => (self.baseline, self.probability) = (locator_count, MIN_PROBABILITY),
            _ => {
                let budget = BUDGET + NOISE_FACTOR * self.baseline.sqrt();
                let gain = budget / (locator_count - self.baseline).max(budget / 2.0);
                let gain = gain.min((CEILING + keyword_count.max(0.0)) / locator_count.max(1.0));
                self.probability = (self.probability * gain).clamp(MIN_PROBABILITY, 1.0);
            }
        }
        rng.random_bool(self.probability)
    }
}
