//! The fetches during each fault.
//!
//! A history does not say which routes cross a node, so these figures cover all running fetches.

use serde::Serialize;

use super::run::Run;
use super::{Distribution, Ratio};
use crate::{Fault, HistoryEvent, Id, NodeId};

/// The time after a fault's end within which a fetch should move again.
const RECOVERY_S: f64 = 10.0;

/// Progress records lag by up to this long, so bytes recorded within it may predate the fault.
const RECORD_LAG_S: f64 = 1.5;

/// Chunks that were in flight when an entry failed are verified and recorded within this time.
const DRAIN_S: f64 = 5.0;

/// The time for which another entry must be online for a failover to count.
const FAILOVER_S: f64 = 15.0;

/// The fetches from the beginning of a fault until 10 s after its end.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    /// The scenario's record.
    pub fault: Fault,
    /// The rates in that time of the fetches that were downloading throughout.
    pub download_mbit: Distribution,
    /// The three slowest of them, and their rates.
    pub slowest: Vec<(Id, f64)>,
    /// Of the fetches that were moving before the fault and still running at its end, those that
    /// verified more within 10 s.
    pub resumed: Ratio,
    /// The circuit breaks that downloaders reported in that time.
    pub break_count: usize,
}

pub(super) fn build_reports(run: &Run<'_>) -> Vec<FaultReport> {
    let duration_s = run.scenario.header.duration_s;
    let break_times_s: Vec<f64> = (run.history.iter())
        .filter(|event| matches!(event, HistoryEvent::CircuitBroken { op: Some(_), .. }))
        .map(HistoryEvent::t_s)
        .collect();
    let fetches: Vec<_> = run.get_fetches().collect();
    let build_report = |fault: &Fault| {
        let ended_s = fault.at_s + fault.for_s.unwrap_or(0.0);
        let span = fault.at_s..duration_s.min(ended_s + RECOVERY_S);
        let mut rates: Vec<_> =
            (fetches.iter().filter(|(_, operation)| operation.is_downloading(&span)))
                .map(|(fetch, operation)| (&fetch.id, operation.compute_rate_mbit(&span)))
                .collect();
        rates.sort_by(|left, right| left.1.total_cmp(&right.1));
        let settled_s = ended_s.max(fault.at_s + RECORD_LAG_S);
        FaultReport {
            fault: fault.clone(),
            download_mbit: rates.iter().map(|&(_, rate)| rate).collect(),
            slowest: rates.iter().take(3).map(|&(id, rate)| (id.clone(), rate)).collect(),
            resumed: (fetches.iter().map(|(_, operation)| operation))
                .filter(|operation| {
                    operation.is_downloading(&(fault.at_s..settled_s)) && settled_s < span.end
                })
                .filter(|operation| {
                    operation.compute_rate_mbit(&(fault.at_s - RECOVERY_S..fault.at_s)) > 0.0
                })
                .map(|operation| {
                    operation.get_verified_bytes(span.end) > operation.get_verified_bytes(settled_s)
                })
                .collect(),
            break_count: break_times_s.iter().filter(|t_s| span.contains(t_s)).count(),
        }
    };
    run.scenario.faults().filter(|fault| fault.at_s < duration_s).map(build_report).collect()
}

/// Returns the longest time without a verified chunk, for each download that was running when its
/// fastest entry went offline. Those that lost their node, every holder or every entry are left out.
pub(super) fn measure_failovers(run: &Run<'_>) -> Vec<f64> {
    let (entries, all_entries) = (run.scenario.list_fastest_entries(), run.scenario.list_entries());
    let mut gaps_s = Vec::new();
    for (fetch, operation) in
        run.get_fetches().filter(|(fetch, operation)| run.has_reachable_holder(fetch, operation))
    {
        let outages =
            entries[fetch.node as usize].into_iter().flat_map(|entry| run.list_outages(entry));
        for failed_s in outages.map(|span| span.start) {
            let window = failed_s..failed_s + FAILOVER_S;
            let is_online = |&entry: &NodeId| run.is_available(entry, &fetch.file, &window);
            let has_standby = all_entries[fetch.node as usize].iter().any(is_online);
            if !has_standby || !operation.is_downloading(&(failed_s..failed_s)) {
                continue;
            }
            let advances = operation.progress.windows(2).filter(|pair| pair[1].1 > pair[0].1);
            let later_advances = advances.map(|pair| pair[1].0).filter(|&t_s| t_s > failed_s);
            let times_s: Vec<f64> =
                [failed_s].into_iter().chain(later_advances).chain([operation.ended_s]).collect();
            let gaps = times_s.windows(2).filter(|pair| pair[0] < failed_s + DRAIN_S);
            gaps_s.push(gaps.map(|pair| pair[1] - pair[0]).fold(0.0, f64::max));
        }
    }
    gaps_s
}
