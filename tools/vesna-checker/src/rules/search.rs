//! Searches return only matching files, and nearly all of the reachable ones.

use std::collections::{BTreeMap, HashSet};

use rayon::prelude::*;
use vesna_scenario::{Graph, NodeId};

use crate::Outcome;
use crate::load::LoadLevel;
use crate::run::{Operation, Run};
use crate::words::Pattern;

/// A node counts as online this long after a fault's end: it must start and dial its friends.
pub(super) const RECONNECT_S: f64 = 10.0;

/// Returns a predicate for whether a file of `holder` can be offered to `searcher`: over online
/// nodes, or by a mirror that could copy it before time 0, when the `is_offline` nodes ran too.
fn build_source_filter(run: &Run<'_>) -> impl Fn(NodeId, NodeId) -> bool {
    let scenario = run.scenario;
    let online_labels = run.network.label_components(|_| false);
    let settling_labels = Graph::new(scenario.lines.len(), &scenario.links).label_components();
    let settled_mirrors =
        scenario.mirror_bytes.keys().filter(|_| scenario.header.settle_s.is_some());
    let mirror_labels: HashSet<_> =
        settled_mirrors.map(|&mirror| online_labels[mirror as usize]).collect();
    move |searcher, holder| {
        let has_mirror = mirror_labels.contains(&online_labels[searcher as usize]);
        let labels = if has_mirror { &settling_labels } else { &online_labels };
        labels[searcher as usize] == labels[holder as usize]
    }
}

pub(super) fn check_results(run: &Run<'_>, outcome: &mut Outcome) {
    let is_possible_source = build_source_filter(run);
    for operation in run.operations.iter().filter(|operation| !operation.results.is_empty()) {
        let Operation { id, query, node, .. } = *operation;
        let pattern = Pattern::new(query);
        let mut unknown_count = 0;
        for &(t_s, file) in &operation.results {
            if let Some(file) = file.and_then(|id| run.files.get(id)) {
                let is_connected = |&holder| is_possible_source(node, holder);
                let is_match =
                    operation.expected_files.contains(&file.id) || pattern.may_match(&file.name);
                outcome.add_case(is_match && file.holders.iter().any(is_connected), || {
                    let (name, holders) = (&file.name, &file.holders);
                    format!("op {id} for {query:?} got {name:?} of nodes {holders:?} at {t_s} s")
                });
            } else {
                // A damaged copy is hashed again, and is then offered under its new hash.
                let corrupted_files = run.list_corrupted_files(t_s);
                let corrupted_count =
                    corrupted_files.filter(|file| pattern.may_match(&file.name)).count();
                unknown_count += 1;
                outcome.add_case(unknown_count <= corrupted_count, || {
                    format!("op {id} for {query:?} got a hash that no file has at {t_s} s")
                });
            }
        }
    }
}

pub(super) fn check_recall(run: &Run<'_>, outcome: &mut Outcome) {
    let samples: Vec<_> = (run.operations.par_iter())
        .filter(|operation| !operation.expected_files.is_empty())
        .filter(|operation| operation.issued_s + operation.timeout_s <= run.get_duration_s())
        .map(|operation| {
            (
                run.load.find_level(operation.node, operation.issued_s),
                count_found_files(run, operation),
            )
        })
        .collect();
    let mut counts_by_level = BTreeMap::<LoadLevel, (usize, usize)>::new();
    for (level, (found_count, reachable_count)) in samples {
        let counts = counts_by_level.entry(level).or_default();
        *counts = (counts.0 + found_count, counts.1 + reachable_count);
    }
    for (level, counts) in counts_by_level.into_iter().filter(|(_, counts)| counts.1 > 0) {
        let (label, min_percent) = match level {
            LoadLevel::Normal => ("up to the peak", 99),
            LoadLevel::Recovered => ("from 30 s after an overload", 99),
            LoadLevel::OneFlooder => ("under one flooder", 95),
            LoadLevel::Double => ("up to twice the peak", 95),
            LoadLevel::Overload => ("under overload", 0),
        };
        outcome.add_share(label, counts, min_percent);
    }
}

/// Returns how many of the expected files that stayed reachable were found in time, and how many
/// such files there are. An end that has no entry online counts as reachable, and so as a miss.
fn count_found_files(run: &Run<'_>, operation: &Operation<'_>) -> (usize, usize) {
    let window = operation.issued_s - RECONNECT_S..operation.issued_s + operation.timeout_s;
    let mut is_reachable =
        run.network.find_reachable(operation.node, |incident| incident.overlaps(&window));
    is_reachable[operation.node as usize] = false;
    let reachable_files = (operation.expected_files.iter())
        .filter(|id| run.has_intact_copy(run.files[id], &is_reachable, window.end));
    reachable_files.fold((0, 0), |(found_count, reachable_count), id| {
        let is_found = operation.find_result_time(id).is_some_and(|t_s| t_s <= window.end);
        (found_count + usize::from(is_found), reachable_count + 1)
    })
}
