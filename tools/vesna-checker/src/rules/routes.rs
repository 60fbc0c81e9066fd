//! A route stays valid unless a link on it goes down: every break needs a cause.
//!
//! The path is unknown, so a fault anywhere in the same connected component counts as a cause. The
//! rule is therefore sharp on disjoint lines and in periods without faults, and weak elsewhere.

use vesna_scenario::{FaultAction, File, NodeId};

use super::BREAK_DEADLINE_S;
use crate::Outcome;
use crate::load::RECOVERY_S;
use crate::network::Incident;
use crate::run::{Break, Operation, Run};

/// A route is valid for at least this long.
const MIN_ROUTE_LIFETIME_S: f64 = 600.0;

/// No route is older than this, so none has a layer from before an earlier wipe.
const MAX_ROUTE_LIFETIME_S: f64 = 720.0;

/// How far apart the two ends can report one break.
const REPORT_SKEW_S: f64 = BREAK_DEADLINE_S + 5.0;

pub(super) fn check_break_causes(run: &Run<'_>, outcome: &mut Outcome) {
    let causes = Causes { run, components: run.network.label_components(|_| false) };
    for (operation, file) in run.list_fetches() {
        // A download without any break is evidence too.
        outcome.case_count +=
            usize::from(operation.breaks.is_empty() && !operation.progress.is_empty());
        for report in &operation.breaks {
            outcome.add_case(causes.explain_at_downloader(report, operation, file), || {
                let (id, Break { node, t_s, reason }) = (operation.id, report);
                format!("op {id} on node {node} broke with `{reason}` at {t_s} s, without a cause")
            });
        }
    }
    for report in &run.source_breaks {
        outcome.add_case(causes.explain_at_source(report), || {
            let Break { node, t_s, reason } = report;
            format!("source {node} reported `{reason}` at {t_s} s, without a cause")
        });
    }
}

struct Causes<'a> {
    run: &'a Run<'a>,
    components: Vec<NodeId>,
}

impl Causes<'_> {
    fn explain_at_downloader(
        &self,
        report: &Break<'_>,
        operation: &Operation<'_>,
        file: &File,
    ) -> bool {
        let is_corrupted =
            || self.run.list_corrupted_files(report.t_s).any(|corrupted| corrupted.id == file.id);
        // The harness may delete a download that its node has begun to serve.
        let is_downloaded =
            || self.run.list_possible_sources(file, report.t_s).len() > file.holders.len();
        match report.reason {
            "route_expired" => report.t_s - operation.issued_s >= MIN_ROUTE_LIFETIME_S,
            "corrupt_data" => is_corrupted(),
            "source_unavailable" => is_corrupted() || is_downloaded() || self.has_wipe(report),
            "timeout" => self.has_outage(report) || self.has_route_to_wiped_source(report, file),
            "source_busy" => self.has_competition(report, |other| {
                other.fetch.is_some_and(|fetch| fetch.file == file.id)
            }),
            _ => self.explain_at_either_end(report),
        }
    }

    fn explain_at_source(&self, report: &Break<'_>) -> bool {
        // A source that is not told why a downloader gave up reports a timeout. The downloader's
        // report is checked by itself.
        let is_abandoned = || {
            self.run.list_fetches().any(|(operation, file)| {
                operation
                    .breaks
                    .iter()
                    .any(|other| (0.0..REPORT_SKEW_S).contains(&(report.t_s - other.t_s)))
                    && self.may_serve(report.node, file, report.t_s)
            })
        };
        let is_corrupted = || {
            let mut incidents = self.run.network.list_incidents(report.node);
            incidents.any(|incident| {
                incident.action == FaultAction::CorruptFile && incident.span.start <= report.t_s
            })
        };
        match report.reason {
            "corrupt_data" | "source_unavailable" => is_corrupted(),
            "timeout" => self.has_outage(report) || is_abandoned(),
            "source_busy" => self.has_competition(report, |operation| {
                let file = operation.fetch.map(|fetch| self.run.files[&fetch.file]);
                file.is_some_and(|file| self.may_serve(report.node, file, report.t_s))
            }),
            _ => self.explain_at_either_end(report),
        }
    }

    fn explain_at_either_end(&self, report: &Break<'_>) -> bool {
        match report.reason {
            "link_down" => self.has_outage(report),
            "invalid_route" => self.has_wipe(report),
            "congested" => self.has_outage(report) || self.has_competition(report, |_| true),
            _ => false,
        }
    }

    fn may_serve(&self, node: NodeId, file: &File, t_s: f64) -> bool {
        self.run.list_possible_sources(file, t_s).contains(&node)
    }

    /// Returns whether two operations with `is_competitor` ran shortly before `report`, one of which
    /// may be its own. A history does not show what mirrors copy, so any mirror counts too.
    fn has_competition(
        &self,
        report: &Break<'_>,
        is_competitor: impl Fn(&Operation<'_>) -> bool,
    ) -> bool {
        let is_connected = |node: NodeId| self.is_connected(node, report);
        let mut competitors = self.run.operations.iter().filter(|operation| {
            let search_end_s = operation.issued_s + operation.timeout_s;
            let end_s = operation.fetch.map_or(search_end_s, |_| operation.ended_s);
            (operation.issued_s..end_s + RECOVERY_S).contains(&report.t_s)
                && is_connected(operation.node)
                && is_competitor(operation)
        });
        competitors.nth(1).is_some()
            || self.run.scenario.mirror_bytes.keys().copied().any(is_connected)
    }

    /// Returns whether the downloader may have a route from before the wipe of a source of `file`.
    /// That source drops its cells, whereas a wiped relay answers with `invalid_route`.
    fn has_route_to_wiped_source(&self, report: &Break<'_>, file: &File) -> bool {
        let search_times = (self.run.operations.iter())
            .filter(|operation| operation.node == report.node)
            .filter(|operation| operation.find_result_time(&file.id).is_some())
            .map(|operation| operation.issued_s);
        let first_search_s = search_times.fold(f64::INFINITY, f64::min);
        self.has_incident(report, MAX_ROUTE_LIFETIME_S, |incident| {
            incident.action == FaultAction::Wipe
                && first_search_s <= incident.span.start
                && self.may_serve(incident.node, file, incident.span.start)
        })
    }

    fn has_outage(&self, report: &Break<'_>) -> bool {
        self.has_incident(report, RECOVERY_S, Incident::is_disruptive)
    }

    fn is_connected(&self, node: NodeId, report: &Break<'_>) -> bool {
        self.components[node as usize] == self.components[report.node as usize]
    }

    fn has_wipe(&self, report: &Break<'_>) -> bool {
        self.has_incident(report, MAX_ROUTE_LIFETIME_S, |incident| {
            incident.action == FaultAction::Wipe
        })
    }

    /// Returns whether a fault with `is_cause` was active within `max_age_s` before `report`.
    fn has_incident(
        &self,
        report: &Break<'_>,
        max_age_s: f64,
        is_cause: impl Fn(&Incident) -> bool,
    ) -> bool {
        self.run.network.incidents.iter().any(|incident| {
            self.is_connected(incident.node, report)
                && incident.overlaps(&(report.t_s - max_age_s..report.t_s))
                && is_cause(incident)
        })
    }
}
