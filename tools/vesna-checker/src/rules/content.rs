//! Downloads deliver the right bytes, and keep what they have verified.

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;
use vesna_scenario::{FaultAction, HistoryEvent, NodeId};

use crate::Outcome;
use crate::run::{Ending, Run};

/// Proofs, cell headers and packet headers add 13% to a download. The rest is for chunks that are
/// requested twice near the end.
const MAX_TRANSFER_OVERHEAD: f64 = 1.25;

/// What a node may receive for each search or fetch in the network: its query and its locators.
const BYTES_PER_OPERATION: f64 = 2000.0;

/// What a node may receive each second for keepalives and probes of the line.
const IDLE_BYTES_PER_S: f64 = 4000.0;

pub(super) fn check_deliveries(run: &Run<'_>, outcome: &mut Outcome) {
    let completed = run.list_fetches().filter(|(operation, _)| operation.is_completed());
    let delivered_files: HashMap<_, _> = completed.map(|(_, file)| (&file.id, file)).collect();
    let hashes: HashMap<_, _> = (delivered_files.into_par_iter())
        .map(|(id, file)| (id, hex::encode(run.scenario.get_content(file).compute_hash())))
        .collect();
    for (operation, file) in run.list_fetches() {
        if let Some(Ending::Completed { blake3 }) = operation.ending {
            let expected = &hashes[&file.id];
            outcome.add_case(blake3.eq_ignore_ascii_case(expected), || {
                format!("op {} delivered {blake3}, expected {expected}", operation.id)
            });
        }
    }
    for event in &run.history {
        let HistoryEvent::StrayFile { node, name, .. } = event else { continue };
        // The harness can damage a completed download itself.
        let is_damaged_by_harness = run.list_fetches().any(|(operation, file)| {
            let mut incidents = run.network.list_incidents(operation.node);
            (operation.node == *node && operation.is_completed())
                && incidents.any(|incident| {
                    incident.action == FaultAction::CorruptFile
                        && incident.file.as_ref() == Some(&file.id)
                })
        });
        outcome.add_case(is_damaged_by_harness, || {
            format!("node {node} has {name:?} among its downloads, with partial or wrong content")
        });
    }
}

pub(super) fn check_progress(run: &Run<'_>, outcome: &mut Outcome) {
    for (operation, file) in run.list_fetches() {
        let (mut previous_s, mut previous_bytes) = (operation.issued_s, 0);
        for &(t_s, bytes) in &operation.progress {
            let is_wiped = (run.network.list_incidents(operation.node)).any(|incident| {
                incident.action == FaultAction::Wipe && incident.overlaps(&(previous_s..t_s))
            });
            outcome.add_case(bytes <= file.size && (bytes >= previous_bytes || is_wiped), || {
                let (id, size) = (operation.id, file.size);
                format!("op {id} went from {previous_bytes} to {bytes} of {size} bytes at {t_s} s")
            });
            (previous_s, previous_bytes) = (t_s, bytes);
        }
    }
}

/// A node that relays nothing and runs no mirror receives only its own downloads.
pub(super) fn check_received_bytes(run: &Run<'_>, outcome: &mut Outcome) {
    let mut verified_bytes_by_node = HashMap::<NodeId, u64>::new();
    let mirrors = &run.scenario.mirror_bytes;
    let ends: HashSet<NodeId> = (run.list_fetches())
        .flat_map(|(operation, file)| file.holders.iter().copied().chain([operation.node]))
        .chain(mirrors.keys().copied())
        .collect();
    let is_leaf = |node| {
        !mirrors.contains_key(&node) && run.network.is_leaf(node, |friend| ends.contains(&friend))
    };
    for (operation, file) in run.list_fetches().filter(|(operation, _)| is_leaf(operation.node)) {
        let max_bytes = operation.progress.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        *verified_bytes_by_node.entry(operation.node).or_default() +=
            if operation.is_completed() { file.size } else { max_bytes };
    }
    let allowance =
        BYTES_PER_OPERATION * run.operations.len() as f64 + IDLE_BYTES_PER_S * run.get_duration_s();
    for stats in &run.node_stats {
        let Some(&verified_bytes) = verified_bytes_by_node.get(&stats.node) else { continue };
        let (node, received_bytes) = (stats.node, stats.received_bytes);
        let limit = MAX_TRANSFER_OVERHEAD * verified_bytes as f64 + allowance;
        outcome.add_case(received_bytes as f64 <= limit, || {
            format!("node {node} received {received_bytes} bytes to verify {verified_bytes}")
        });
    }
}
