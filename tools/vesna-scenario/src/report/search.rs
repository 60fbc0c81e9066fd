//! Recall and search latency.
//!
//! A search whose timeout ends after the run is left out.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;
use serde::Serialize;

use super::run::{Operation, Run};
use super::{Distribution, Ratio};
use crate::{Graph, NodeId, Search};

/// The distance within which every holder must be found.
const PROMISED_HOPS: u16 = 7;

/// The measured searches.
#[derive(Clone, Debug, Serialize)]
pub struct SearchReport {
    /// The (search, expected file) pairs with a result within the search's timeout.
    pub recall: Ratio,
    /// The recall where the searcher and a holder within 7 hops had no fault in that time.
    pub reachable_recall: Ratio,
    /// The recall by the distance to the nearest holder without a fault, at any distance.
    pub recall_by_hops: BTreeMap<u16, Ratio>,
    /// The recall of the searches of each `group`. A search with `expect_count` has that many
    /// trials, and each file that it found is a success.
    pub recall_by_group: BTreeMap<String, Ratio>,
    /// From `issued` to the first expected result.
    pub latency_s: Distribution,
    /// The number of searches that a node refused or could not be sent.
    pub failed_count: usize,
    /// The number of results, of any operation, whose hash no file has.
    pub unknown_result_count: usize,
}

/// A search and one of its expected files.
pub(super) struct Pair {
    pub(super) issued_s: f64,
    pub(super) is_found: bool,
    /// The distance to the nearest available holder, if the searcher is available too.
    pub(super) hops: Option<u16>,
    is_measured: bool,
}

impl SearchReport {
    pub(super) fn build(runs: &[Run<'_>], pairs: &[Pair]) -> Self {
        let pairs = pairs.iter().filter(|pair| pair.is_measured);
        let mut trials_by_hops: BTreeMap<u16, Vec<bool>> = BTreeMap::new();
        for (hops, is_found) in pairs.clone().filter_map(|pair| Some((pair.hops?, pair.is_found))) {
            trials_by_hops.entry(hops).or_default().push(is_found);
        }
        let searches: Vec<_> = (runs.iter())
            .flat_map(|run| {
                get_searches(run)
                    .filter(|(search, _)| run.get_measured_span().contains(&search.at_s))
                    .map(move |(search, operation)| (run, search, operation))
            })
            .collect();
        let mut trials_by_group: BTreeMap<String, Vec<bool>> = BTreeMap::new();
        for (run, search, operation) in &searches {
            if let Some(group) = &search.group {
                let trials = trials_by_group.entry(group.clone()).or_default();
                trials.extend(list_trials(run, search, operation));
            }
        }
        Self {
            recall_by_group: (trials_by_group.into_iter())
                .map(|(group, trials)| (group, trials.into_iter().collect()))
                .collect(),
            recall: pairs.map(|pair| pair.is_found).collect(),
            reachable_recall: (trials_by_hops.range(..=PROMISED_HOPS))
                .flat_map(|(_, trials)| trials.iter().copied())
                .collect(),
            recall_by_hops: (trials_by_hops.into_iter())
                .map(|(hops, trials)| (hops, trials.into_iter().collect()))
                .collect(),
            latency_s: (searches.iter())
                .filter_map(|(_, search, operation)| {
                    let times_s =
                        search.expect.iter().filter_map(|file| operation.find_result(file));
                    Some(times_s.min_by(f64::total_cmp)? - operation.issued_s)
                })
                .collect(),
            failed_count: searches
                .iter()
                .filter(|(.., operation)| operation.failure.is_some())
                .count(),
            unknown_result_count: (runs.iter().flat_map(|run| run.operations.values()))
                .flat_map(|operation| &operation.results)
                .filter(|(file, _)| file.is_none())
                .count(),
        }
    }
}

/// Returns whether each result that `search` expects came in time.
fn list_trials(run: &Run<'_>, search: &Search, operation: &Operation<'_>) -> Vec<bool> {
    let deadline_s = operation.issued_s + search.timeout_s();
    let timely_results = operation.results.iter().filter(|&&(_, t_s)| t_s <= deadline_s);
    let found: HashSet<_> = timely_results.filter_map(|&(file, _)| file).collect();
    match search.expect_count {
        Some(count) => (0..count).map(|index| index < found.len()).collect(),
        None => (search.expect.iter())
            .filter(|file| !run.is_out_of_reach(search.node, file))
            .map(|file| found.contains(file))
            .collect(),
    }
}

/// Returns every pair of the run, including those of the warm-up.
pub(super) fn collect_pairs(run: &Run<'_>) -> Vec<Pair> {
    let mut searches_by_node: HashMap<NodeId, Vec<_>> = HashMap::new();
    for entry in get_searches(run).filter(|(search, _)| !search.expect.is_empty()) {
        searches_by_node.entry(entry.0.node).or_default().push(entry);
    }
    let collect_for_node = |(node, searches): (NodeId, Vec<(&Search, &Operation<'_>)>)| {
        let distances = run.reachability.graph.compute_distances(node);
        let mut pairs = Vec::new();
        for (search, operation) in searches {
            let span = operation.issued_s..operation.issued_s + search.timeout_s();
            let files = search.expect.iter().filter(|file| !run.is_out_of_reach(node, file));
            pairs.extend(files.map(|file| {
                Pair {
                    issued_s: span.start,
                    is_found: operation.find_result(file).is_some_and(|t_s| t_s <= span.end),
                    hops: (run.files[file].holders.iter())
                        .filter(|&&holder| run.reachability.has_entry(holder))
                        .filter(|&&holder| run.is_available(holder, file, &span))
                        .map(|&holder| distances[holder as usize])
                        .min()
                        .filter(|&hops| {
                            hops != Graph::UNREACHABLE && run.is_available(node, file, &span)
                        }),
                    is_measured: run.get_measured_span().contains(&search.at_s),
                }
            }));
        }
        pairs
    };
    searches_by_node.into_par_iter().flat_map_iter(collect_for_node).collect()
}

fn get_searches<'a>(run: &'a Run<'_>) -> impl Iterator<Item = (&'a Search, &'a Operation<'a>)> {
    (run.scenario.searches())
        .filter(|search| search.at_s + search.timeout_s() <= run.scenario.header.duration_s)
        .filter_map(|search| Some((search, run.operations.get(&search.id)?)))
}
