//! The friend graph over time: which faults were active, and which nodes could reach each other.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use vesna_scenario::FaultAction::{CorruptFile, Cut, Kill, RotateKey, Stop, Wipe};
use vesna_scenario::{
    Fault, FaultAction, FaultPhase, Graph, HistoryEvent, Id, NodeId, Reachability, Scenario,
};

/// The distance within which a holder must be found.
const MAX_HOP_COUNT: u8 = 7;

/// A fault, with the times at which it really began and ended.
pub(crate) struct Incident {
    pub(crate) action: FaultAction,
    pub(crate) node: NodeId,
    pub(crate) peer: Option<NodeId>,
    pub(crate) file: Option<Id>,
    /// The end is infinite if the fault outlasted the run.
    pub(crate) span: Range<f64>,
}

impl Incident {
    /// Returns whether the fault stops or slows traffic while it lasts.
    pub(crate) fn is_disruptive(&self) -> bool {
        !matches!(self.action, RotateKey | CorruptFile)
    }

    /// Returns whether the fault ends the node's process, and with it the node's circuits.
    pub(crate) fn ends_process(&self) -> bool {
        matches!(self.action, Stop | Kill | Wipe)
    }

    pub(crate) fn overlaps(&self, window: &Range<f64>) -> bool {
        self.span.start <= window.end && window.start <= self.span.end
    }
}

pub(crate) struct Network {
    /// Like `entries`, without the nodes that are offline for the whole run.
    graph: Graph,
    entries: Vec<Vec<NodeId>>,
    /// Sorted by their beginning.
    pub(crate) incidents: Vec<Incident>,
    incident_indexes_by_node: Vec<Vec<usize>>,
}

impl Network {
    /// Takes the times from `history`, and each fault's `peer` and `file` from `scenario`.
    pub(crate) fn new(scenario: &Scenario, history: &[&HistoryEvent]) -> Self {
        let mut planned = HashMap::<_, VecDeque<&Fault>>::new();
        for fault in scenario.faults() {
            planned.entry((fault.node, fault.action)).or_default().push_back(fault);
        }
        let node_count = scenario.lines.len();
        let mut incident_indexes_by_node = vec![Vec::new(); node_count];
        let mut incidents = Vec::<Incident>::new();
        // The planned end and the index of each active fault.
        let mut active = HashMap::<_, Vec<(f64, usize)>>::new();
        for event in history {
            let &&HistoryEvent::Fault { t_s, action, node, phase } = event else { continue };
            let active = active.entry((node, action)).or_default();
            if phase == FaultPhase::Begin {
                let fault = planned.get_mut(&(node, action)).and_then(VecDeque::pop_front);
                let for_s = fault.and_then(|fault| fault.for_s).unwrap_or(f64::INFINITY);
                active.push((t_s + for_s, incidents.len()));
                active.sort_by(|left, right| right.0.total_cmp(&left.0));
                incident_indexes_by_node[node as usize].push(incidents.len());
                let (peer, file) =
                    fault.map_or((None, None), |fault| (fault.peer, fault.file.clone()));
                incidents.push(Incident { action, node, peer, file, span: t_s..f64::INFINITY });
            } else if let Some((_, index)) = active.pop() {
                incidents[index].span.end = t_s;
            }
        }
        let graph = Reachability::new(scenario).graph;
        let mut entries = scenario.list_entries();
        for (node, entries) in (0..).zip(&mut entries) {
            entries.retain(|entry| graph.friends(node).contains(entry));
        }
        Self { graph, entries, incidents, incident_indexes_by_node }
    }

    /// Returns whether no other node's circuit can cross `node`: it has one friend, and is not the
    /// entry of that friend if the friend `has_circuits`.
    pub(crate) fn is_leaf(&self, node: NodeId, has_circuits: impl Fn(NodeId) -> bool) -> bool {
        let &[friend] = self.graph.friends(node) else { return false };
        !(self.entries[friend as usize].contains(&node) && has_circuits(friend))
    }

    /// Returns whether `node` has an entry on a link that no fault with `is_blocking` affects.
    pub(crate) fn has_entry(&self, node: NodeId, is_blocking: impl Fn(&Incident) -> bool) -> bool {
        self.entries[node as usize].iter().any(|&entry| self.is_link_up(node, entry, &is_blocking))
    }

    pub(crate) fn list_incidents(&self, node: NodeId) -> impl Iterator<Item = &Incident> {
        self.incident_indexes_by_node[node as usize].iter().map(|&index| &self.incidents[index])
    }

    /// Returns whether each node is within 7 hops of `origin` on links that no fault with
    /// `is_blocking` affects. An end whose entries are all `is_offline` is not.
    pub(crate) fn find_reachable(
        &self,
        origin: NodeId,
        is_blocking: impl Fn(&Incident) -> bool,
    ) -> Vec<bool> {
        let mut is_visited = vec![false; self.graph.node_count()];
        self.traverse(origin, MAX_HOP_COUNT.into(), &is_blocking, &mut is_visited, |_| ());
        for (is_reachable, entries) in is_visited.iter_mut().zip(&self.entries) {
            *is_reachable &= !entries.is_empty() && !self.entries[origin as usize].is_empty();
        }
        is_visited
    }

    /// Returns a label for each node. Two labels are equal if a path of any length connects the
    /// nodes on links that no fault with `is_blocking` affects.
    pub(crate) fn label_components(&self, is_blocking: impl Fn(&Incident) -> bool) -> Vec<NodeId> {
        let mut is_visited = vec![false; self.graph.node_count()];
        let mut labels = vec![0; is_visited.len()];
        for origin in 0..labels.len() as NodeId {
            if !is_visited[origin as usize] {
                let set_label = |node| labels[node as usize] = origin;
                self.traverse(origin, usize::MAX, &is_blocking, &mut is_visited, set_label);
            }
        }
        labels
    }

    fn is_link_up(&self, a: NodeId, b: NodeId, is_blocking: &impl Fn(&Incident) -> bool) -> bool {
        let is_blocked = |node, friend| {
            let affects_link = |incident: &Incident| {
                incident.action != Cut || incident.peer.is_none_or(|peer| peer == friend)
            };
            self.list_incidents(node).any(|incident| {
                incident.is_disruptive() && affects_link(incident) && is_blocking(incident)
            })
        };
        !is_blocked(a, b) && !is_blocked(b, a)
    }

    fn traverse(
        &self,
        origin: NodeId,
        max_hop_count: usize,
        is_blocking: &impl Fn(&Incident) -> bool,
        is_visited: &mut [bool],
        mut visit_node: impl FnMut(NodeId),
    ) {
        is_visited[origin as usize] = true;
        let mut queue = VecDeque::from([(origin, 0)]);
        while let Some((node, hop_count)) = queue.pop_front() {
            visit_node(node);
            for &friend in self.graph.friends(node).iter().filter(|_| hop_count < max_hop_count) {
                if !is_visited[friend as usize] && self.is_link_up(node, friend, is_blocking) {
                    is_visited[friend as usize] = true;
                    queue.push_back((friend, hop_count + 1));
                }
            }
        }
    }
}
