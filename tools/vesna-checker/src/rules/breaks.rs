//! A broken circuit is reported to both ends within 15 s.
//!
//! A download that has just advanced has a circuit. That circuit is certainly broken if a fault
//! ends the process at one of its ends, or separates the downloader from every possible source for
//! 15 s. The source is known, and so checked, only if the file has one possible source.

use std::collections::HashMap;
use std::ops::Range;

use vesna_scenario::{FaultAction, Id, NodeId};

use super::BREAK_DEADLINE_S;
use crate::Outcome;
use crate::network::Incident;
use crate::run::{Operation, Run};

/// A download that advanced this recently, and has reported no break since, has a circuit.
const ADVANCE_WINDOW_S: f64 = 3.0;

/// A report that one end of a circuit owes.
struct ExpectedReport<'a> {
    op: &'a Id,
    cause: &'a Incident,
    node: NodeId,
    is_source: bool,
    window: Range<f64>,
}

pub(super) fn check_break_reports(run: &Run<'_>, outcome: &mut Outcome) {
    // A source's reports name no download, so each one is matched to at most one expected report.
    let mut unmatched_times = HashMap::<_, Vec<f64>>::new();
    for report in &run.source_breaks {
        unmatched_times.entry((report.node, None)).or_default().push(report.t_s);
    }
    for (operation, _) in run.list_fetches() {
        let times = operation.breaks.iter().map(|report| report.t_s).collect();
        unmatched_times.insert((operation.node, Some(operation.id)), times);
    }
    let mut expected_reports = list_expected_reports(run);
    expected_reports.sort_by(|left, right| left.window.end.total_cmp(&right.window.end));
    let mut max_delay_s: Option<f64> = None;
    for ExpectedReport { op, cause, node, is_source, window } in expected_reports {
        let times = unmatched_times.entry((node, (!is_source).then_some(op))).or_default();
        let index = times.partition_point(|&t_s| t_s < window.start);
        let next_s = times.get(index).copied();
        let reported_s = next_s.filter(|&t_s| t_s <= window.end);
        if let Some(reported_s) = reported_s {
            times.remove(index);
            let delay_s = reported_s - (window.end - BREAK_DEADLINE_S);
            max_delay_s = Some(max_delay_s.unwrap_or(0.0).max(delay_s));
        }
        outcome.add_case(reported_s.is_some(), || {
            format!(
                "op {op}: {:?} of node {} at {} s, but {} {node} reported {}",
                cause.action,
                cause.node,
                cause.span.start,
                if is_source { "source" } else { "downloader" },
                next_s.map_or("nothing".to_owned(), |t_s| format!("only at {t_s} s")),
            )
        });
    }
    outcome
        .figures
        .extend(max_delay_s.map(|delay_s| format!("slowest timely report: {delay_s:.1} s")));
}

fn list_expected_reports<'a>(run: &'a Run<'_>) -> Vec<ExpectedReport<'a>> {
    let mut expected_reports = Vec::new();
    let mut broken_s_by_op = HashMap::new();
    for cause in run.network.incidents.iter().filter(|incident| incident.is_disruptive()) {
        let (t_s, deadline_s) = (cause.span.start, cause.span.start + BREAK_DEADLINE_S);
        let components = run.network.label_components(|incident| {
            incident.action != FaultAction::Throttle
                && incident.span.start <= t_s
                && deadline_s <= incident.span.end
        });
        for (operation, file) in run.list_fetches() {
            let recent = t_s - BREAK_DEADLINE_S..t_s;
            // The chunks in flight may complete a download.
            if (operation.ended_s <= deadline_s && operation.is_completed())
                || operation.ended_s <= t_s
                || !has_circuit(run, operation, t_s)
                || operation.breaks.iter().any(|report| recent.contains(&report.t_s))
                || broken_s_by_op
                    .get(operation.id)
                    .is_some_and(|&broken_s| broken_s >= recent.start)
            {
                continue;
            }
            let (op, downloader) = (operation.id, operation.node);
            let sources = run.list_possible_sources(file, deadline_s);
            let sole_source = sources.first().copied().filter(|_| sources.len() == 1);
            let is_end = cause.node == downloader || Some(cause.node) == sole_source;
            let is_connected =
                |&source| components[source as usize] == components[downloader as usize];
            if !(is_end && cause.ends_process()) && sources.iter().any(is_connected) {
                continue;
            }
            broken_s_by_op.insert(op, t_s);
            // A downloader that is told to stop may close its circuits, which is not a break.
            let is_closed = cause.node == downloader && cause.action == FaultAction::Stop;
            let source = sole_source.filter(|_| !is_closed).map(|node| (node, true));
            for (node, is_source) in [(downloader, false)].into_iter().chain(source) {
                let observed_until_s =
                    if is_source { run.get_duration_s() } else { operation.ended_s };
                if let Some(end_s) =
                    find_deadline(run, node, t_s).filter(|&end_s| end_s <= observed_until_s)
                {
                    let window = t_s - ADVANCE_WINDOW_S..end_s;
                    expected_reports.push(ExpectedReport { op, cause, node, is_source, window });
                }
            }
        }
    }
    expected_reports
}

/// Returns whether the download advanced just before `t_s`, in a process that still runs.
///
/// The first figure after a restart may include bytes that the earlier process verified.
fn has_circuit(run: &Run<'_>, operation: &Operation<'_>, t_s: f64) -> bool {
    let incidents = run.network.list_incidents(operation.node);
    let restart =
        incidents.filter(|incident| incident.ends_process() && incident.span.start < t_s).last();
    let resumed_s = restart.map_or(0.0, |restart| {
        let mut times_s = operation.progress.iter().map(|&(t_s, _)| t_s);
        times_s
            .find(|&progress_s| progress_s >= restart.span.end)
            .unwrap_or(f64::INFINITY)
            .next_up()
    });
    operation.has_advanced(resumed_s.max(t_s - ADVANCE_WINDOW_S)..t_s)
}

/// Returns when `node` must have reported a break at `broken_s`. A paused node has 15 s from its
/// resumption. `None` means that its process ends first.
fn find_deadline(run: &Run<'_>, node: NodeId, broken_s: f64) -> Option<f64> {
    let mut window = broken_s..broken_s + BREAK_DEADLINE_S;
    for incident in run.network.list_incidents(node) {
        if incident.overlaps(&window) && incident.ends_process() {
            return None;
        } else if incident.overlaps(&window) && incident.action == FaultAction::Pause {
            window.end = window.end.max(incident.span.end + BREAK_DEADLINE_S);
        }
    }
    Some(window.end)
}
