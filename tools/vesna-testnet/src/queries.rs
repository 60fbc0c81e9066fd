//! The queries that the nodes flood, second by second, and how many each fault adds.

use std::collections::HashMap;
use std::fmt;

use serde::Serialize;
use vesna_scenario::generate::Peak;
use vesna_scenario::{Action, Fault, NodeId, Scenario};

/// The node's counter of the keyword queries and locators that it has flooded.
pub(crate) const QUERY_COUNTER: &str = "own_query_count";

/// The time after a fault's end during which queries are attributed to it.
const RECOVERY_S: f64 = 30.0;

/// The length of the window in which the highest rate is reported.
const WINDOW_S: usize = 10;

/// Turns samples of the nodes' [`QUERY_COUNTER`] into increases.
#[derive(Default)]
pub(crate) struct QuerySampler {
    last_counts: HashMap<NodeId, u64>,
}

impl QuerySampler {
    /// Returns the queries of `node` since its last sample. A restart resets its counter.
    pub(crate) fn add_sample(&mut self, node: NodeId, count: u64) -> u64 {
        let last_count = self.last_counts.insert(node, count).unwrap_or(0);
        count.checked_sub(last_count).unwrap_or(count)
    }
}

/// The queries from the beginning of a fault until 30 s after its end, less one for each search or
/// fetch that users issued.
#[derive(Serialize)]
pub(crate) struct AddedQueries {
    fault: Fault,
    count: i64,
    /// Their mean rate, relative to the reference peak's 400 searches a second.
    mean_percent: f64,
    /// Their rate in the busiest 10 s, relative to the reference peak.
    max_percent: f64,
}

impl AddedQueries {
    /// Returns the figures of each fault. `query_counts` has all nodes' queries in each second.
    pub(crate) fn list(scenario: &Scenario, query_counts: &[u64]) -> Vec<Self> {
        let mut added_counts: Vec<i64> = query_counts.iter().map(|&count| count as i64).collect();
        for action in scenario.actions.iter().filter(|action| !matches!(action, Action::Fault(_))) {
            if let Some(count) = added_counts.get_mut(action.at_s() as usize) {
                *count -= 1;
            }
        }
        let to_percent = |counts: &[i64]| {
            let rate_per_s = counts.iter().sum::<i64>() as f64 / counts.len() as f64;
            100.0 * rate_per_s / Peak::default().searches_per_s
        };
        let measure_fault = |fault: &Fault| {
            let end_s = (fault.at_s + fault.for_s.unwrap_or(0.0) + RECOVERY_S).ceil() as usize;
            let counts = &added_counts[fault.at_s as usize..end_s.min(added_counts.len())];
            let windows = counts.windows(WINDOW_S.min(counts.len()));
            Self {
                fault: fault.clone(),
                count: counts.iter().sum(),
                mean_percent: to_percent(counts),
                max_percent: windows.map(to_percent).fold(0.0, f64::max),
            }
        };
        let is_sampled = |fault: &&Fault| (fault.at_s as usize) < added_counts.len();
        scenario.faults().filter(is_sampled).map(measure_fault).collect()
    }
}

impl fmt::Display for AddedQueries {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fault: Fault { action, node, at_s, .. }, count, mean_percent, max_percent } =
            self;
        write!(
            formatter,
            "{action:?} of node {node} at {at_s:.0} s: {count} added queries, {mean_percent:.1}% of \
             the peak's searches, {max_percent:.1}% in the busiest {WINDOW_S} s"
        )
    }
}

#[cfg(test)]
mod tests {
    use vesna_scenario::generate::build_busy_relay;

    use super::*;

    #[test]
    fn restart_of_a_node_loses_no_later_query() {
        let mut sampler = QuerySampler::default();
        assert_eq!([5, 9, 2].map(|count| sampler.add_sample(0, count)), [5, 4, 2]);
    }

    #[test]
    fn queries_until_30_s_after_a_fault_count_against_the_peak() {
        let mut query_counts = vec![0; 150];
        (query_counts[110], query_counts[135]) = (1400, 9);
        let faults = AddedQueries::list(&build_busy_relay(8), &query_counts);
        let figures =
            faults.iter().map(|added| (added.count, added.mean_percent, added.max_percent));
        assert!(figures.eq([(0, 0.0, 0.0), (1400, 10.0, 35.0)]));
    }
}
