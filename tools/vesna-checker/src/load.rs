//! Classifies the search load that a scenario offers at each moment.

use std::collections::HashMap;

use vesna_scenario::{Action, NodeId, SEARCH_TIMEOUT_S, Scenario};

/// The reference peak, in searches a second.
const PEAK_RATE: f64 = 400.0;

/// Rates are averaged over intervals of this length.
const INTERVAL_S: f64 = 2.0;

/// Five standard deviations of the number of Poisson arrivals in one interval at the peak.
const RATE_TOLERANCE: f64 = 1.18;

/// The network must be normal this long after an overload or a fault.
pub(crate) const RECOVERY_S: f64 = 30.0;

/// The load around a search, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LoadLevel {
    /// At most the peak, with no earlier overload.
    Normal,
    /// At most the peak, for [`RECOVERY_S`] since an overload.
    Recovered,
    /// At most the peak, but for the searches of one node, or of a few that overload the network.
    OneFlooder,
    /// At most twice the peak.
    Double,
    /// Above twice the peak. Any search may be dropped.
    Overload,
}

/// The load in each interval.
pub(crate) struct Load {
    levels: Vec<LoadLevel>,
    /// The nodes that exceed the peak by themselves. Their own searches may be dropped.
    flooders: Vec<NodeId>,
}

impl Load {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let mut counts_by_interval = Vec::<HashMap<NodeId, f64>>::new();
        for action in scenario.actions.iter().filter(|action| !matches!(action, Action::Fault(_))) {
            let index = to_index(action.at_s());
            counts_by_interval.resize_with(counts_by_interval.len().max(index + 1), HashMap::new);
            *counts_by_interval[index].entry(action.node()).or_default() += 1.0;
        }
        let peak_count = PEAK_RATE * INTERVAL_S * RATE_TOLERANCE;
        let mut load = Self { levels: Vec::new(), flooders: Vec::new() };
        for counts in counts_by_interval {
            let total_count: f64 = counts.values().sum();
            let flooder = counts.iter().find(|&(_, count)| total_count - count <= peak_count);
            // One unmodified node cannot pay for such a flood, so a flooder runs several.
            let iter_heavy_nodes = || counts.iter().filter(|&(_, &count)| count > peak_count / 4.0);
            let heavy_count: f64 = iter_heavy_nodes().map(|(_, count)| count).sum();
            load.levels.push(match flooder {
                _ if total_count <= peak_count => LoadLevel::Normal,
                Some((&node, &count)) if count > peak_count / 10.0 => {
                    load.flooders.push(node);
                    LoadLevel::OneFlooder
                }
                _ if total_count <= 2.0 * peak_count => LoadLevel::Double,
                _ if total_count - heavy_count <= peak_count => {
                    load.flooders.extend(iter_heavy_nodes().map(|(&node, _)| node));
                    LoadLevel::OneFlooder
                }
                _ => LoadLevel::Overload,
            });
        }
        load
    }

    /// Returns the load that decides what a search from `node` at `issued_s` may expect.
    pub(crate) fn find_level(&self, node: NodeId, issued_s: f64) -> LoadLevel {
        let find_max = |from_s: f64| {
            let levels = self.levels.iter().take(to_index(issued_s + SEARCH_TIMEOUT_S) + 1);
            levels.skip(to_index(from_s)).copied().max().unwrap_or(LoadLevel::Normal)
        };
        match find_max(issued_s - RECOVERY_S) {
            LoadLevel::Normal if find_max(0.0) > LoadLevel::Normal => LoadLevel::Recovered,
            LoadLevel::OneFlooder if self.flooders.contains(&node) => LoadLevel::Overload,
            level => level,
        }
    }
}

/// A negative time is in interval 0.
fn to_index(t_s: f64) -> usize {
    (t_s / INTERVAL_S) as usize
}
