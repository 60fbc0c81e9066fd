//! The harness keeps its schedule, and no node crashes or lets its memory grow.

use vesna_scenario::HistoryEvent;

use crate::Outcome;
use crate::run::Run;

/// Twice a node's budget at the peak. A node that kept 1 KB for each search would pass it within
/// 100 s of the peak.
const MAX_RSS_BYTES: u64 = 50_000_000;

/// The budget for a library: 75 MB for 100,000 files.
const RSS_BYTES_PER_FILE: u64 = 750;

/// A tenth of the time that a search has.
const MAX_LATENESS_S: f64 = 1.0;

pub(super) fn check_lateness(run: &Run<'_>, outcome: &mut Outcome) {
    for operation in &run.operations {
        let (id, lateness_s) = (operation.id, operation.issued_s - operation.planned_s);
        outcome.add_case(lateness_s <= MAX_LATENESS_S, || {
            format!("op {id} was issued {lateness_s:.1} s late, at {} s", operation.issued_s)
        });
    }
}

pub(super) fn check_nodes(run: &Run<'_>, outcome: &mut Outcome) {
    for event in &run.history {
        if let HistoryEvent::Crashed { node, t_s } = event {
            outcome.add_case(false, || format!("node {node} crashed at {t_s} s"));
        }
    }
    let mut limits = vec![MAX_RSS_BYTES; run.scenario.lines.len()];
    for &holder in run.scenario.files.iter().flat_map(|file| &file.holders) {
        limits[holder as usize] += RSS_BYTES_PER_FILE;
    }
    for stats in &run.node_stats {
        let (node, bytes, limit) = (stats.node, stats.peak_rss_bytes, limits[stats.node as usize]);
        outcome.add_case(bytes <= limit, || {
            format!("node {node} used {bytes} bytes of memory, above {limit}")
        });
    }
    let max_bytes = run.node_stats.iter().map(|stats| stats.peak_rss_bytes).max();
    outcome
        .figures
        .extend(max_bytes.map(|bytes| format!("largest RSS: {:.1} MB", bytes as f64 / 1e6)));
}
