//! A history, indexed by operation. Indexing also checks that the history is complete.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use vesna_scenario::{
    Action, FaultAction, Fetch, File, HistoryEvent, Id, NodeId, NodeStats, SEARCH_TIMEOUT_S,
    Scenario,
};

use crate::load::Load;
use crate::network::{Incident, Network};
use crate::{Outcome, Rule, Verdict};

/// A reported break of a circuit.
#[derive(Clone, Copy)]
pub(crate) struct Break<'a> {
    pub(crate) node: NodeId,
    pub(crate) t_s: f64,
    pub(crate) reason: &'a str,
}

impl Break<'_> {
    /// Returns whether the circuit was refused for lack of capacity, with its route intact.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(self.reason, "congested" | "source_busy")
    }
}

/// The last event of an operation.
#[derive(Clone, Copy)]
pub(crate) enum Ending<'a> {
    Completed { blake3: &'a str },
    Failed { reason: &'a str },
    Unfinished,
}

/// A search or a fetch that was issued. Every list is sorted by time.
pub(crate) struct Operation<'a> {
    pub(crate) id: &'a Id,
    pub(crate) node: NodeId,
    pub(crate) query: &'a str,
    /// The files that should be found.
    pub(crate) expected_files: &'a [Id],
    /// The time within which they should be found.
    pub(crate) timeout_s: f64,
    pub(crate) fetch: Option<&'a Fetch>,
    /// The time at which the scenario issues the operation, and the time at which the harness did.
    pub(crate) planned_s: f64,
    pub(crate) issued_s: f64,
    pub(crate) results: Vec<(f64, Option<&'a Id>)>,
    /// Verified bytes, including the figure of `unfinished`.
    pub(crate) progress: Vec<(f64, u64)>,
    pub(crate) breaks: Vec<Break<'a>>,
    pub(crate) ending: Option<Ending<'a>>,
    /// The time of `ending`, or else the end of the run.
    pub(crate) ended_s: f64,
}

impl Operation<'_> {
    pub(crate) fn find_result_time(&self, file: &Id) -> Option<f64> {
        self.results.iter().find(|&&(_, id)| id == Some(file)).map(|&(t_s, _)| t_s)
    }

    /// Returns the times at which the verified bytes were seen to have grown.
    pub(crate) fn list_advances(&self) -> impl Iterator<Item = f64> {
        let previous = [0].into_iter().chain(self.progress.iter().map(|&(_, bytes)| bytes));
        let samples = self.progress.iter().zip(previous);
        samples.filter(|&(&(_, bytes), previous)| bytes > previous).map(|(&(t_s, _), _)| t_s)
    }

    pub(crate) fn has_advanced(&self, window: Range<f64>) -> bool {
        self.list_advances().any(|t_s| window.contains(&t_s))
    }

    pub(crate) fn is_completed(&self) -> bool {
        matches!(self.ending, Some(Ending::Completed { .. }))
    }
}

/// Everything that the rules read.
pub(crate) struct Run<'a> {
    pub(crate) scenario: &'a Scenario,
    /// The events that name only nodes of the scenario.
    pub(crate) history: Vec<&'a HistoryEvent>,
    pub(crate) network: Network,
    pub(crate) load: Load,
    pub(crate) files: HashMap<&'a Id, &'a File>,
    pub(crate) operations: Vec<Operation<'a>>,
    pub(crate) source_breaks: Vec<Break<'a>>,
    pub(crate) node_stats: Vec<&'a NodeStats>,
    /// When and where each file was downloaded, which makes another source.
    downloaded_copies: HashMap<&'a Id, Vec<(f64, NodeId)>>,
}

impl<'a> Run<'a> {
    pub(crate) fn new(
        scenario: &'a Scenario,
        history: &'a [HistoryEvent],
        verdict: &mut Verdict,
    ) -> Self {
        let outcome = verdict.get_outcome_mut(Rule::CompleteHistory);
        let is_known = |node: NodeId| (node as usize) < scenario.lines.len();
        let (history, foreign_events): (Vec<_>, Vec<_>) =
            history.iter().partition(|event| get_node(event).is_none_or(is_known));
        for event in foreign_events {
            outcome.add_case(false, || format!("the node of {event:?} is not in the scenario"));
        }
        let mut run = Self {
            scenario,
            network: Network::new(scenario, &history),
            load: Load::new(scenario),
            files: scenario.files.iter().map(|file| (&file.id, file)).collect(),
            operations: index_operations(scenario, &history, outcome),
            source_breaks: Vec::new(),
            node_stats: Vec::new(),
            downloaded_copies: HashMap::new(),
            history,
        };
        for &event in &run.history {
            match *event {
                HistoryEvent::CircuitBroken { op: None, node, t_s, ref reason } => {
                    run.source_breaks.push(Break { node, t_s, reason });
                }
                HistoryEvent::NodeStats(ref stats) => run.node_stats.push(stats),
                _ => {}
            }
        }
        for operation in run.operations.iter().filter(|operation| operation.is_completed()) {
            if let Some(fetch) = operation.fetch {
                let copies = run.downloaded_copies.entry(&fetch.file).or_default();
                copies.push((operation.ended_s, operation.node));
            }
        }
        run.check_faults_and_nodes(outcome);
        run
    }

    pub(crate) fn get_duration_s(&self) -> f64 {
        self.scenario.header.duration_s
    }

    /// Returns the fetches, each with its file.
    pub(crate) fn list_fetches(&self) -> impl Iterator<Item = (&Operation<'a>, &'a File)> {
        self.operations
            .iter()
            .filter_map(|operation| Some((operation, self.files[&operation.fetch?.file])))
    }

    /// Returns every node that may have served `file` up to `t_s`.
    pub(crate) fn list_possible_sources(&self, file: &File, t_s: f64) -> Vec<NodeId> {
        let downloaded = self.downloaded_copies.get(&file.id).into_iter().flatten();
        let downloaded = downloaded.filter(|copy| copy.0 <= t_s).map(|copy| copy.1);
        let mirrors = self.scenario.mirror_bytes.keys();
        file.holders.iter().chain(mirrors).copied().chain(downloaded).collect()
    }

    /// Returns whether a node in `is_reachable` certainly has an intact copy of `file` at `t_s`.
    /// Downloaded copies do not count, because the harness may delete them.
    pub(crate) fn has_intact_copy(&self, file: &File, is_reachable: &[bool], t_s: f64) -> bool {
        file.holders.iter().any(|&holder| {
            let is_damaging = |incident: &Incident| {
                incident.file.as_ref() == Some(&file.id) && is_corruption(incident, t_s)
            };
            is_reachable[holder as usize] && !self.network.list_incidents(holder).any(is_damaging)
        })
    }

    /// Returns one file for each copy that was corrupted up to `t_s`.
    pub(crate) fn list_corrupted_files(&self, t_s: f64) -> impl Iterator<Item = &'a File> {
        let corruptions =
            self.network.incidents.iter().filter(move |incident| is_corruption(incident, t_s));
        corruptions.filter_map(|incident| Some(self.files[incident.file.as_ref()?]))
    }

    fn check_faults_and_nodes(&self, outcome: &mut Outcome) {
        let mut planned_counts = HashMap::<_, usize>::new();
        for fault in self.scenario.faults().filter(|fault| fault.at_s < self.get_duration_s()) {
            let earlier_count = planned_counts.entry((fault.node, fault.action)).or_default();
            let incidents = self.network.list_incidents(fault.node);
            let incident =
                incidents.filter(|incident| incident.action == fault.action).nth(*earlier_count);
            *earlier_count += 1;
            outcome.add_case(incident.is_some(), || format!("{fault:?} was not injected"));
        }
        let measured_nodes: HashSet<_> = self.node_stats.iter().map(|stats| stats.node).collect();
        for node in self.scenario.list_online_nodes() {
            let is_measured = measured_nodes.contains(&node);
            outcome.add_case(is_measured, || format!("node {node} has no `node_stats`"));
        }
    }
}

fn is_corruption(incident: &Incident, until_s: f64) -> bool {
    incident.action == FaultAction::CorruptFile && incident.span.start <= until_s
}

fn get_node(event: &HistoryEvent) -> Option<NodeId> {
    match *event {
        HistoryEvent::CircuitBroken { node, .. }
        | HistoryEvent::Fault { node, .. }
        | HistoryEvent::NodeStats(NodeStats { node, .. }) => Some(node),
        _ => None,
    }
}

fn index_operations<'a>(
    scenario: &'a Scenario,
    history: &[&'a HistoryEvent],
    outcome: &mut Outcome,
) -> Vec<Operation<'a>> {
    let mut events_by_op = HashMap::<&Id, Vec<&HistoryEvent>>::new();
    for (op, event) in history.iter().filter_map(|&event| Some((event.op()?, event))) {
        events_by_op.entry(op).or_default().push(event);
    }
    let duration_s = scenario.header.duration_s;
    let mut operations = Vec::new();
    for action in scenario.actions.iter().filter(|action| action.at_s() < duration_s) {
        let (id, query, expected_files, fetch) = match action {
            Action::Search(search) => (&search.id, &search.query, &search.expect[..], None),
            Action::Fetch(fetch) => {
                (&fetch.id, &fetch.query, std::slice::from_ref(&fetch.file), Some(fetch))
            }
            Action::Fault(_) => continue,
        };
        let timeout_s = match action {
            Action::Search(search) => search.timeout_s(),
            _ => SEARCH_TIMEOUT_S,
        };
        let events = events_by_op.remove(id).unwrap_or_default();
        let Some((&&HistoryEvent::Issued { t_s: issued_s, .. }, events)) = events.split_first()
        else {
            outcome.add_case(false, || format!("op {id} does not begin with `issued`"));
            continue;
        };
        let (node, (results, progress, breaks)) = (action.node(), Default::default());
        let (ending, ended_s) = (None, duration_s);
        let mut operation = Operation {
            id,
            node,
            query,
            expected_files,
            timeout_s,
            fetch,
            planned_s: action.at_s(),
            issued_s,
            results,
            progress,
            breaks,
            ending,
            ended_s,
        };
        let error = events.iter().find_map(|event| add_event(&mut operation, event).err());
        let error =
            error.or((fetch.is_some() && operation.ending.is_none()).then_some("never ends"));
        outcome.add_case(error.is_none(), || format!("op {id} {}", error.unwrap_or_default()));
        operations.push(operation);
    }
    for op in events_by_op.into_keys() {
        outcome.add_case(false, || format!("op {op} is not in the scenario"));
    }
    operations
}

fn add_event<'a>(
    operation: &mut Operation<'a>,
    event: &'a HistoryEvent,
) -> Result<(), &'static str> {
    let t_s = event.t_s();
    match event {
        // A fetch's search goes on after a short download.
        HistoryEvent::Result { file, .. } => {
            operation.results.push((t_s, file.as_ref()));
            return Ok(());
        }
        // The harness records the stream for the benchmark only.
        HistoryEvent::Streamed { .. } => return Ok(()),
        _ if operation.ending.is_some() => return Err("has an event after its end"),
        HistoryEvent::Failed { reason, .. } => operation.ending = Some(Ending::Failed { reason }),
        _ if operation.fetch.is_none() => return Err("is a search, but has a download's event"),
        HistoryEvent::Progress { verified_bytes, .. } => {
            operation.progress.push((t_s, *verified_bytes))
        }
        HistoryEvent::CircuitBroken { node, reason, .. } => {
            operation.breaks.push(Break { node: *node, t_s, reason });
        }
        HistoryEvent::Completed { blake3, .. } => {
            operation.ending = Some(Ending::Completed { blake3 })
        }
        HistoryEvent::Unfinished { verified_bytes, .. } => {
            operation.progress.push((t_s, *verified_bytes));
            operation.ending = Some(Ending::Unfinished);
        }
        _ => return Err("is issued twice"),
    }
    if operation.ending.is_some() {
        operation.ended_s = t_s;
    }
    Ok(())
}
