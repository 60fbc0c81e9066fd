//! Seeded scenario generators. The same parameters give the same scenario on every machine.
//!
//! Files and operations are numbered from 0, so a file's `id` is its index.

mod benchmark;
mod broad;
mod catalog;
mod faults;
mod incidents;
mod lines;
mod mirrors;
mod names;
mod network;
mod peak;
mod presets;
mod steady_state;
mod variants;

use rand::RngExt;
use rand::rngs::StdRng;

pub use benchmark::Benchmark;
pub use catalog::UNFETCHED_SIZE;
pub use incidents::Incident;
pub use lines::{build_line_faults, build_route_age};
pub use mirrors::Mirrors;
pub use network::{LineMix, MAX_FRIEND_COUNT, generate_lines, generate_links};
pub use peak::{Burst, Peak};
pub use presets::{build_busy_relay, build_idle_hops, build_slow_hop, build_unshaped_relay};
pub use variants::Outage;

use crate::{Action, File, Id, Scenario};

/// Sorts the actions by time, and numbers the searches and fetches in that order.
fn finish_scenario(mut scenario: Scenario) -> Scenario {
    scenario.actions.sort_by(|left, right| left.at_s().total_cmp(&right.at_s()));
    let ids = scenario.actions.iter_mut().filter_map(|action| match action {
        Action::Search(search) => Some(&mut search.id),
        Action::Fetch(fetch) => Some(&mut fetch.id),
        Action::Fault(_) => None,
    });
    ids.enumerate().for_each(|(index, id)| *id = index.into());
    scenario
}

fn get_file<'a>(files: &'a [File], id: &Id) -> &'a File {
    match id {
        Id::Number(index) => &files[*index as usize],
        Id::Text(_) => unreachable!("a generated file's id is its index"),
    }
}

/// Draws the times of a Poisson process with `rate_per_s` between `start_s` and `end_s`.
fn draw_arrivals(rng: &mut StdRng, rate_per_s: f64, start_s: f64, end_s: f64) -> Vec<f64> {
    let mut draw_next = |at_s: &f64| Some(at_s - (1.0 - rng.random::<f64>()).ln() / rate_per_s);
    std::iter::successors(draw_next(&start_s), draw_next)
        .take_while(|&at_s| rate_per_s > 0.0 && at_s < end_s)
        .map(round_to_thousandths)
        .collect()
}

/// Draws from a log-normal distribution, by the Box-Muller transform.
pub fn draw_log_normal(rng: &mut StdRng, median: f64, sigma: f64) -> f64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    median * (sigma * radius * (std::f64::consts::TAU * rng.random::<f64>()).cos()).exp()
}

fn round_to_thousandths(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

/// Draws indexes in proportion to fixed weights.
struct WeightedIndex {
    cumulative_weights: Vec<f64>,
}

impl WeightedIndex {
    fn new(weights: impl Iterator<Item = f64>) -> Self {
        let accumulate = |sum: &mut f64, weight| {
            *sum += weight;
            Some(*sum)
        };
        Self { cumulative_weights: weights.scan(0.0, accumulate).collect() }
    }

    /// Returns the first index at which the weights add up to `share` of their total.
    fn find_quantile(&self, share: f64) -> usize {
        let total = self.cumulative_weights.last().copied().unwrap_or_default();
        self.cumulative_weights.partition_point(|&sum| sum < share * total)
    }

    fn draw(&self, rng: &mut StdRng) -> usize {
        self.find_quantile(rng.random())
    }
}
