//! Churn and faults for the reference peak.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::{draw_arrivals, round_to_thousandths};
use crate::{Fault, FaultAction, Fetch, File, Graph, Line, NodeId};

/// The duration of a fault. The range spans the 5 s after which a link is down and the 15 s
/// within which a break must be reported.
const FAULT_DURATION_S: Range<f64> = 2.0..30.0;

/// The time for which a node that left stays offline.
const OFFLINE_DURATION_S: Range<f64> = 20.0..90.0;

/// The time that a node gets to start again before it is used or fails again.
const RESTART_MARGIN_S: f64 = 2.0;

/// A set of faults, none of which overlap on one node.
pub(super) struct FaultPlan {
    faults_by_node: Vec<Vec<Fault>>,
}

impl FaultPlan {
    pub(super) fn new(node_count: u32) -> Self {
        Self { faults_by_node: vec![Vec::new(); node_count as usize] }
    }

    /// Makes `share_per_minute` of the nodes leave each minute, half of them by a crash.
    pub(super) fn add_churn(&mut self, rng: &mut StdRng, share_per_minute: f64, duration_s: f64) {
        let node_count = self.faults_by_node.len() as NodeId;
        let rate_per_s = share_per_minute * f64::from(node_count) / 60.0;
        for at_s in draw_arrivals(rng, rate_per_s, 0.0, duration_s) {
            let action = if rng.random() { FaultAction::Stop } else { FaultAction::Kill };
            let for_s = Some(round_to_thousandths(rng.random_range(OFFLINE_DURATION_S)));
            self.try_add(Fault {
                for_s,
                ..Fault::new(at_s, action, rng.random_range(0..node_count))
            });
        }
    }

    /// Stops each node for 2 s, in random order and evenly spread over `span_s`.
    pub(super) fn add_rolling_restart(&mut self, rng: &mut StdRng, span_s: Range<f64>) {
        let mut nodes: Vec<NodeId> = (0..self.faults_by_node.len() as NodeId).collect();
        nodes.shuffle(rng);
        let gap_s = (span_s.end - span_s.start) / nodes.len() as f64;
        for (index, node) in nodes.into_iter().enumerate() {
            let at_s = round_to_thousandths(span_s.start + index as f64 * gap_s);
            self.try_add(Fault { for_s: Some(2.0), ..Fault::new(at_s, FaultAction::Stop, node) });
        }
    }

    /// Adds the eight actions in turn, at `times_s`. Each hits the downloader or a holder of a
    /// recent fetch, or a friend of either, because most other nodes carry no circuit.
    pub(super) fn add_all_actions(
        &mut self,
        rng: &mut StdRng,
        times_s: impl Iterator<Item = f64>,
        (graph, lines): (&Graph, &[Line]),
        fetches: &[(&Fetch, &File)],
    ) {
        for (at_s, action) in times_s.zip(FaultAction::ALL.into_iter().cycle()) {
            let recent: Vec<_> = (fetches.iter())
                .filter(|(fetch, _)| (at_s - 30.0..at_s - 3.0).contains(&fetch.at_s))
                .collect();
            for _attempt in 0..20 {
                let Some((fetch, file)) = recent.choose(rng) else { break };
                let online = file.holders.iter().filter(|&&node| !graph.friends(node).is_empty());
                let holder = *online.choose(rng).unwrap_or(&fetch.node);
                let end = if rng.random() { holder } else { fetch.node };
                let friend = *graph.friends(end).choose(rng).unwrap_or(&end);
                let mut fault = Fault::new(at_s, action, if rng.random() { end } else { friend });
                if !action.is_instantaneous() {
                    fault.for_s = Some(round_to_thousandths(rng.random_range(FAULT_DURATION_S)));
                }
                match action {
                    FaultAction::Cut if fault.node == friend => fault.peer = Some(end),
                    FaultAction::Throttle => {
                        fault.up_kbit = Some((lines[fault.node as usize].up_kbit / 10.0).round());
                    }
                    FaultAction::CorruptFile => {
                        (fault.node, fault.file) = (holder, Some(file.id.clone()));
                    }
                    _ => {}
                }
                if self.try_add(fault) {
                    break;
                }
            }
        }
    }

    /// Returns whether a user could issue an operation on `node` at `at_s`.
    pub(super) fn is_running(&self, node: NodeId, at_s: f64) -> bool {
        use FaultAction::{Kill, Pause, Stop, Wipe};
        !self.faults_by_node[node as usize].iter().any(|fault| {
            matches!(fault.action, Stop | Kill | Pause | Wipe) && get_span(fault).contains(&at_s)
        })
    }

    pub(super) fn into_faults(self) -> impl Iterator<Item = Fault> {
        self.faults_by_node.into_iter().flatten()
    }

    fn try_add(&mut self, fault: Fault) -> bool {
        let faults = &mut self.faults_by_node[fault.node as usize];
        let span = get_span(&fault);
        let is_disjoint = (faults.iter().map(get_span))
            .all(|other| other.end <= span.start || span.end <= other.start);
        if is_disjoint {
            faults.push(fault);
        }
        is_disjoint
    }
}

fn get_span(fault: &Fault) -> Range<f64> {
    fault.at_s..fault.at_s + fault.for_s.unwrap_or(0.0) + RESTART_MARGIN_S
}
