//! Downloads resume and go on while an intact copy is reachable.

use std::ops::Range;

use vesna_scenario::{FaultAction, File, NodeId};

use super::BREAK_DEADLINE_S;
use super::search::RECONNECT_S;
use crate::Outcome;
use crate::load::{LoadLevel, RECOVERY_S};
use crate::network::Incident;
use crate::run::{Ending, Operation, Run};

/// For how long `congested` or `source_busy` explains that a download does not advance.
const REFUSAL_LIFETIME_S: f64 = 60.0;

/// Downloads must advance this soon after a relay's return.
const RESTART_DEADLINE_S: f64 = 10.0;

/// With fewer downloads through a relay, one of them is more than 5%.
const MIN_BUSY_DOWNLOAD_COUNT: usize = 20;

pub(super) fn check_failures(run: &Run<'_>, outcome: &mut Outcome) {
    for operation in &run.operations {
        let Operation { id, node, ended_s, .. } = *operation;
        match operation.ending {
            Some(Ending::Failed { reason }) => {
                outcome.add_case(!reason.trim().is_empty() && may_fail(run, operation), || {
                    format!("op {id} on node {node} failed at {ended_s} s with {reason:?}")
                });
            }
            _ => outcome.case_count += usize::from(operation.fetch.is_some()),
        }
    }
}

fn may_fail(run: &Run<'_>, operation: &Operation<'_>) -> bool {
    let Operation { node, issued_s, ended_s, .. } = *operation;
    let lifetime = issued_s - RECONNECT_S..ended_s;
    let is_overloaded = run.load.find_level(node, issued_s) == LoadLevel::Overload;
    let mut own_incidents =
        run.network.list_incidents(node).filter(|incident| incident.overlaps(&lifetime));
    let Some(file) = operation.fetch.map(|fetch| run.files[&fetch.file]) else {
        return is_overloaded
            || !run.network.has_entry(node, |incident| incident.overlaps(&lifetime))
            || own_incidents
                .any(|incident| incident.ends_process() || incident.action == FaultAction::Pause);
    };
    if operation.find_result_time(&file.id).is_none_or(|t_s| t_s > ended_s) {
        return is_overloaded || !can_reach_copy(run, (node, file), lifetime, |_| true);
    }
    // An outage that is too short for a break to be reported must not fail a download.
    let is_long = |incident: &Incident| incident.span.end - incident.span.start >= BREAK_DEADLINE_S;
    own_incidents
        .any(|incident| incident.action == FaultAction::Wipe && incident.span.end >= issued_s)
        || !can_reach_copy(run, (node, file), ended_s - RECOVERY_S..ended_s, is_long)
}

pub(super) fn check_stalls(run: &Run<'_>, outcome: &mut Outcome) {
    for (operation, file) in run.list_fetches() {
        let Some(found_s) = operation.find_result_time(&file.id) else { continue };
        let delay_s = operation.fetch.and_then(|fetch| fetch.download_after_s).unwrap_or(0.0);
        let started_s = found_s.max(operation.issued_s + delay_s);
        let times: Vec<f64> = [started_s]
            .into_iter()
            .chain(operation.list_advances())
            .chain([operation.ended_s])
            .collect();
        let stall = times.array_windows().find_map(|&[from_s, until_s]| {
            Some((from_s, until_s, find_stall(run, (operation, file), from_s..until_s)?))
        });
        outcome.add_case(stall.is_none(), || {
            let (from_s, until_s, reachable_s) = stall.unwrap_or_default();
            format!(
                "op {} on node {} did not advance from {from_s} to {until_s} s, although a copy \
                 was reachable from {reachable_s:.1} s",
                operation.id, operation.node,
            )
        });
    }
}

/// Returns the start of 30 s within `gap` during which nothing explains that no byte arrived.
fn find_stall(
    run: &Run<'_>,
    (operation, file): (&Operation<'_>, &File),
    gap: Range<f64>,
) -> Option<f64> {
    /// Moves a window's start beyond the end of a fault.
    const EPSILON_S: f64 = 1e-6;
    if gap.end - gap.start < RECOVERY_S {
        return None;
    }
    let refusals = operation.breaks.iter().filter(|report| report.is_refusal());
    let refusals: Vec<_> =
        refusals.map(|report| report.t_s..report.t_s + REFUSAL_LIFETIME_S - RECOVERY_S).collect();
    let excuse_ends = run
        .network
        .incidents
        .iter()
        .map(|incident| &incident.span)
        .chain(&refusals)
        .map(|span| span.end);
    ([gap.start].into_iter().chain(excuse_ends.map(|end_s| end_s + EPSILON_S)))
        .filter(|start_s| (gap.start..=gap.end - RECOVERY_S).contains(start_s))
        .find(|&start_s| {
            let window = start_s..start_s + RECOVERY_S;
            refusals.iter().all(|span| span.end < window.start || window.end < span.start)
                && can_reach_copy(run, (operation.node, file), window, |_| true)
        })
}

/// Returns whether one path to an intact copy is free of faults with `is_relevant` in `window`,
/// as is one entry of each end. Without an entry, a download waits.
fn can_reach_copy(
    run: &Run<'_>,
    (node, file): (NodeId, &File),
    window: Range<f64>,
    is_relevant: impl Fn(&Incident) -> bool,
) -> bool {
    let is_blocking = |incident: &Incident| incident.overlaps(&window) && is_relevant(incident);
    let mut is_reachable = run.network.find_reachable(node, is_blocking);
    for &holder in &file.holders {
        is_reachable[holder as usize] &= run.network.has_entry(holder, is_blocking);
    }
    run.network.has_entry(node, is_blocking) && run.has_intact_copy(file, &is_reachable, window.end)
}

pub(super) fn check_restarts(run: &Run<'_>, outcome: &mut Outcome) {
    let is_restart =
        |incident: &&Incident| matches!(incident.action, FaultAction::Stop | FaultAction::Kill);
    for restart in run.network.incidents.iter().filter(is_restart) {
        let window = restart.span.end..restart.span.end + RESTART_DEADLINE_S;
        if window.end > run.get_duration_s() {
            continue;
        }
        let components = run.network.label_components(|incident| std::ptr::eq(incident, restart));
        let downloads = run.list_fetches().filter(|(operation, file)| {
            let is_separated = |&source: &NodeId| {
                source != restart.node
                    && components[source as usize] != components[operation.node as usize]
            };
            let down_s = restart.span.start;
            (operation.node != restart.node && operation.ended_s > window.start)
                && run.list_possible_sources(file, window.end).iter().all(is_separated)
                && operation.has_advanced(down_s - RESTART_DEADLINE_S..down_s)
        });
        let (moved, stalled): (Vec<_>, Vec<_>) = downloads.partition(|(operation, _)| {
            operation.has_advanced(window.clone())
                || (operation.is_completed() && operation.ended_s <= window.end)
        });
        let download_count = moved.len() + stalled.len();
        if download_count >= MIN_BUSY_DOWNLOAD_COUNT {
            let label = format!("node {}, back at {} s", restart.node, window.start);
            outcome.add_share(&label, (moved.len(), download_count), 95);
        }
    }
}
