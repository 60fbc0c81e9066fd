//! The number of running fetches, which is level in a steady state.

use std::ops::Range;

use serde::Serialize;

use super::Distribution;
use super::run::Run;

/// The running count is level if it changes by at most this share.
const LEVEL_TOLERANCE: f64 = 0.1;

/// The mean running fetches of an online node. Those that can reach no copy do not count.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RunningReport {
    /// In the first third of the measured time.
    pub first_per_node: f64,
    /// In its last third.
    pub last_per_node: f64,
    /// The comparison of the two.
    pub trend: Trend,
}

/// The change of the running count over the measured time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Trend {
    /// It changed by 10% at most.
    Level,
    /// Fetches arrived faster than they ended, so a longer run has lower rates.
    Rising,
    /// Fetches ended faster than they arrived.
    Falling,
}

impl RunningReport {
    pub(super) fn build(runs: &[Run<'_>]) -> Self {
        let [first_per_node, last_per_node] = [0.0, 2.0].map(|index| {
            let compute_third = |run: &Run<'_>| {
                let Range { start, end } = run.get_measured_span();
                let third_s = (end - start) / 3.0;
                compute_running(run, start + index * third_s..start + (index + 1.0) * third_s)
            };
            runs.iter().map(compute_third).collect::<Distribution>().mean
        });
        let trend = if last_per_node > (1.0 + LEVEL_TOLERANCE) * first_per_node {
            Trend::Rising
        } else if last_per_node < (1.0 - LEVEL_TOLERANCE) * first_per_node {
            Trend::Falling
        } else {
            Trend::Level
        };
        Self { first_per_node, last_per_node, trend }
    }
}

/// Returns the mean number of running fetches of an online node within `span`.
pub(super) fn compute_running(run: &Run<'_>, span: Range<f64>) -> f64 {
    let running_s: f64 = (run.get_reachable_fetches())
        .map(|(_, operation)| {
            (operation.ended_s.min(span.end) - operation.issued_s.max(span.start)).max(0.0)
        })
        .sum();
    let online_count = run.scenario.lines.len() - run.scenario.offline_nodes.len();
    running_s / (span.end - span.start).max(1e-6) / online_count.max(1) as f64
}
