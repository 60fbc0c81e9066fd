//! Recall and search latency.
//!
//! A search issued less than 10 s before the end of the run is left out: its window is cut short.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;
use serde::Serialize;

use super::run::{Operation, Run};
use super::{Distribution, Ratio};
use crate::{Graph, NodeId, SEARCH_TIMEOUT_S, Search};

/// The distance within which every holder must be found.
const PROMISED_HOPS: u16 = 7;

/// The measured searches.
#[derive(Clone, Debug, Serialize)]
pub struct SearchReport {
    /// The (search, expected file) pairs with a result within 10 s.
    pub recall: Ratio,
    /// The same, where the searcher and a holder within 7 hops had no fault in those 10 s.
    pub reachable_recall: Ratio,
    /// The same, by the distance to the nearest holder without a fault, at any distance.
    pub recall_by_hops: BTreeMap<u16, Ratio>,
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
        for (hops, is_found) in pairs.clone().filter_map(|it| Some((it.hops?, it.is_found))) {
            trials_by_hops.entry(hops).or_default().push(is_found);
        }
        let searches: Vec<_> = (runs.iter())
            .flat_map(|run| {
                get_searches(run).filter(|(it, _)| run.get_measured_span().contains(&it.at_s))
            })
            .collect();
        Self {
            recall: pairs.map(|pair| pair.is_found).collect(),
            reachable_recall: (trials_by_hops.range(..=PROMISED_HOPS))
                .flat_map(|(_, trials)| trials.iter().copied())
                .collect(),
            recall_by_hops: (trials_by_hops.into_iter())
                .map(|(hops, trials)| (hops, trials.into_iter().collect()))
                .collect(),
            latency_s: (searches.iter())
                .filter_map(|(search, operation)| {
                    let times_s = search.expect.iter().filter_map(|it| operation.find_result(it));
                    Some(times_s.min_by(f64::total_cmp)? - operation.issued_s)
                })
                .collect(),
            failed_count: searches.iter().filter(|(_, it)| it.failure.is_some()).count(),
            unknown_result_count: (runs.iter().flat_map(|run| run.operations.values()))
                .flat_map(|operation| &operation.results)
                .filter(|(file, _)| file.is_none())
                .count(),
        }
    }
}

/// Returns every pair of the run, including those of the warm-up.
pub(super) fn collect_pairs(run: &Run<'_>) -> Vec<Pair> {
    let mut searches_by_node: HashMap<NodeId, Vec<_>> = HashMap::new();
    for entry in get_searches(run).filter(|(search, _)| !search.expect.is_empty()) {
        searches_by_node.entry(entry.0.node).or_default().push(entry);
    }
    let collect_for_node = |(node, searches): (NodeId, Vec<(&Search, &Operation<'_>)>)| {
        let distances = run.graph.compute_distances(node);
        let mut pairs = Vec::new();
        for (search, operation) in searches {
            let span = operation.issued_s..operation.issued_s + SEARCH_TIMEOUT_S;
            pairs.extend(search.expect.iter().map(|file| {
                Pair {
                    issued_s: span.start,
                    is_found: operation.find_result(file).is_some_and(|t_s| t_s <= span.end),
                    hops: (run.files[file].holders.iter())
                        .filter(|&&holder| run.is_available(holder, file, &span))
                        .map(|&holder| distances[holder as usize])
                        .min()
                        .filter(|&it| {
                            it != Graph::UNREACHABLE && run.is_available(node, file, &span)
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
        .filter(|search| search.at_s + SEARCH_TIMEOUT_S <= run.scenario.header.duration_s)
        .filter_map(|search| Some((search, run.operations.get(&search.id)?)))
}
