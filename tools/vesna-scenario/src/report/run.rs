//! A scenario joined with its history.

use std::collections::HashMap;
use std::ops::Range;

use super::bound::SourceUplinks;
use super::{FetchOutcome, to_mbit};
use crate::{Fault, FaultAction, Fetch, File, HistoryEvent, Id, NodeId, Reachability, Scenario};

/// An unfinished fetch is stalled if it verified nothing for this long.
const STALL_S: f64 = 30.0;

pub(super) struct Run<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) history: &'a [HistoryEvent],
    pub(super) reachability: Reachability,
    pub(super) files: HashMap<&'a Id, &'a File>,
    pub(super) operations: HashMap<&'a Id, Operation<'a>>,
    pub(super) source_uplinks: SourceUplinks<'a>,
    faults: HashMap<NodeId, Vec<&'a Fault>>,
}

/// The events of one operation that was issued.
pub(super) struct Operation<'a> {
    pub(super) issued_s: f64,
    /// The end of the run, if no event ended the operation.
    pub(super) ended_s: f64,
    pub(super) outcome: FetchOutcome,
    pub(super) failure: Option<&'a str>,
    pub(super) results: Vec<(Option<&'a Id>, f64)>,
    /// Times and verified bytes, including the final figure.
    pub(super) progress: Vec<(f64, u64)>,
    /// Times and the bytes that could be played by then, from the start of the file.
    pub(super) streamed: Vec<(f64, u64)>,
    pub(super) break_count: usize,
}

impl<'a> Run<'a> {
    pub(super) fn new(scenario: &'a Scenario, history: &'a [HistoryEvent]) -> Self {
        let files: HashMap<_, _> = scenario.files.iter().map(|file| (&file.id, file)).collect();
        let sizes: HashMap<_, _> =
            scenario.fetches().map(|fetch| (&fetch.id, files[&fetch.file].size)).collect();
        let mut operations = HashMap::new();
        for event in history {
            match (event, event.op()) {
                (HistoryEvent::Issued { op, t_s }, _) => {
                    operations.insert(op, Operation::new(*t_s, scenario.header.duration_s));
                }
                (_, Some(op)) => {
                    let size = sizes.get(op).copied().unwrap_or(0);
                    operations.entry(op).and_modify(|operation| operation.add_event(event, size));
                }
                (_, None) => {}
            }
        }
        let mut faults: HashMap<_, Vec<_>> = HashMap::new();
        scenario.faults().for_each(|fault| faults.entry(fault.node).or_default().push(fault));
        let reachability = Reachability::new(scenario);
        let source_uplinks = SourceUplinks::new(scenario);
        Self { scenario, history, reachability, files, operations, source_uplinks, faults }
    }

    /// Returns the time after the warm-up.
    pub(super) fn get_measured_span(&self) -> Range<f64> {
        self.scenario.header.measure_from_s..self.scenario.header.duration_s
    }

    /// Returns the fetches that were issued.
    pub(super) fn get_fetches(&self) -> impl Iterator<Item = (&'a Fetch, &Operation<'a>)> {
        self.scenario.fetches().filter_map(|fetch| Some((fetch, self.operations.get(&fetch.id)?)))
    }

    /// Returns those of them that can reach an online copy.
    pub(super) fn get_reachable_fetches(
        &self,
    ) -> impl Iterator<Item = (&'a Fetch, &Operation<'a>)> {
        self.get_fetches().filter(|(fetch, _)| !self.is_out_of_reach(fetch.node, &fetch.file))
    }

    /// Returns whether `fetch` is neither warm-up nor too late for a rate.
    pub(super) fn is_measured(&self, fetch: &Fetch) -> bool {
        let header = &self.scenario.header;
        let until_s = header.measure_fetches_until_s.unwrap_or(header.duration_s);
        (header.measure_from_s..until_s).contains(&fetch.at_s)
    }

    /// Returns whether offline nodes keep `node` from every copy of `file`, including any that
    /// mirrors may have made. The report counts such operations apart from rates and recall.
    pub(super) fn is_out_of_reach(&self, node: NodeId, file: &Id) -> bool {
        let Scenario { header, offline_nodes, mirror_bytes, .. } = self.scenario;
        let mut mirrors = mirror_bytes.keys().filter(|_| header.settle_s.is_some());
        !offline_nodes.is_empty()
            && !self.reachability.has_holder(node, self.files[file])
            && !mirrors.any(|&mirror| self.reachability.is_connected(node, mirror))
    }

    /// Returns the rate in Mbit/s within `span` of each fetch that was downloading throughout.
    pub(super) fn compute_rates(&self, span: &Range<f64>) -> Vec<(&'a Fetch, f64)> {
        self.get_fetches()
            .filter(|(_, operation)| operation.is_downloading(span))
            .map(|(fetch, operation)| (fetch, operation.compute_rate_mbit(span)))
            .collect()
    }

    /// Returns the times during which a fault takes `node` off the network.
    pub(super) fn list_outages(&self, node: NodeId) -> impl Iterator<Item = Range<f64>> {
        use FaultAction::{CorruptFile, Cut, Kill, Pause, RotateKey, Stop, Throttle, Wipe};
        let outages = self.list_faults(node).filter(|fault| match fault.action {
            Stop | Kill | Pause | Wipe => true,
            Cut => fault.peer.is_none(),
            CorruptFile | Throttle | RotateKey => false,
        });
        outages.map(|fault| fault.at_s..fault.at_s + fault.for_s.unwrap_or(f64::INFINITY))
    }

    /// Returns whether no fault takes `node` off the network, or damages its copy of `file`, at
    /// any time within `span`. The node's entries are not considered: their outage is a miss.
    pub(super) fn is_available(&self, node: NodeId, file: &Id, span: &Range<f64>) -> bool {
        let is_damaging = |fault: &Fault| {
            fault.action == FaultAction::CorruptFile
                && fault.file.as_ref() == Some(file)
                && fault.at_s < span.end
        };
        !self.list_faults(node).any(is_damaging)
            && !self
                .list_outages(node)
                .any(|outage| outage.start < span.end && span.start < outage.end)
    }

    /// Returns whether the downloader and one holder were available throughout `operation`.
    pub(super) fn has_reachable_holder(&self, fetch: &Fetch, operation: &Operation<'_>) -> bool {
        let span = operation.issued_s..operation.ended_s;
        let is_available = |&node: &NodeId| self.is_available(node, &fetch.file, &span);
        is_available(&fetch.node) && self.files[&fetch.file].holders.iter().any(is_available)
    }

    fn list_faults(&self, node: NodeId) -> impl Iterator<Item = &'a Fault> {
        self.faults.get(&node).into_iter().flatten().copied()
    }
}

impl<'a> Operation<'a> {
    fn new(issued_s: f64, ended_s: f64) -> Self {
        Self {
            issued_s,
            ended_s,
            outcome: FetchOutcome::Unfinished,
            failure: None,
            results: Vec::new(),
            progress: Vec::new(),
            streamed: Vec::new(),
            break_count: 0,
        }
    }

    fn add_event(&mut self, event: &'a HistoryEvent, size: u64) {
        match event {
            HistoryEvent::Result { t_s, file, .. } => self.results.push((file.as_ref(), *t_s)),
            HistoryEvent::Progress { t_s, verified_bytes, .. } => {
                self.progress.push((*t_s, *verified_bytes));
            }
            HistoryEvent::Streamed { t_s, streamed_bytes, .. } => {
                self.streamed.push((*t_s, *streamed_bytes));
            }
            HistoryEvent::CircuitBroken { .. } => self.break_count += 1,
            HistoryEvent::Completed { t_s, .. } => {
                (self.outcome, self.ended_s) = (FetchOutcome::Completed, *t_s);
                self.progress.push((*t_s, size));
                self.streamed.push((*t_s, size));
            }
            HistoryEvent::Failed { t_s, reason, .. } => {
                (self.outcome, self.ended_s) = (FetchOutcome::Failed, *t_s);
                self.failure = Some(reason);
            }
            HistoryEvent::Unfinished { t_s, verified_bytes, .. } => {
                self.ended_s = *t_s;
                self.progress.extend((*verified_bytes > 0).then_some((*t_s, *verified_bytes)));
            }
            _ => {}
        }
    }

    /// Returns the time of the first result for `file`.
    pub(super) fn find_result(&self, file: &Id) -> Option<f64> {
        self.results.iter().find(|(found, _)| *found == Some(file)).map(|&(_, t_s)| t_s)
    }

    /// Returns the time of the first verified chunk.
    pub(super) fn get_first_byte_s(&self) -> Option<f64> {
        self.progress.first().map(|&(t_s, _)| t_s)
    }

    /// Returns whether the first chunk came before `span`, and the end after it.
    pub(super) fn is_downloading(&self, span: &Range<f64>) -> bool {
        self.get_first_byte_s().is_some_and(|t_s| t_s <= span.start) && span.end <= self.ended_s
    }

    /// Returns whether the operation verified nothing in its last 30 s.
    pub(super) fn is_stalled(&self) -> bool {
        let since_s = self.ended_s - STALL_S;
        self.issued_s <= since_s
            && self.get_verified_bytes(self.ended_s) <= self.get_verified_bytes(since_s)
    }

    /// Returns the verified bytes over the time since `issued`, or 0 after a failure.
    pub(super) fn compute_fetch_rate_mbit(&self) -> f64 {
        to_mbit(self.get_delivered_bytes(), self.ended_s - self.issued_s)
    }

    /// Returns the verified bytes at the end, or 0 after a failure.
    pub(super) fn get_delivered_bytes(&self) -> f64 {
        match self.outcome {
            FetchOutcome::Failed => 0.0,
            _ => self.get_verified_bytes(self.ended_s) as f64,
        }
    }

    /// Returns the verified bytes of the last record at or before `t_s`.
    pub(super) fn get_verified_bytes(&self, t_s: f64) -> u64 {
        let index = self.progress.partition_point(|&(recorded_s, _)| recorded_s <= t_s);
        self.progress[..index].last().map_or(0, |&(_, bytes)| bytes)
    }

    pub(super) fn compute_rate_mbit(&self, span: &Range<f64>) -> f64 {
        let bytes = self.interpolate_bytes(span.end) - self.interpolate_bytes(span.start);
        to_mbit(bytes.max(0.0), span.end - span.start)
    }

    fn interpolate_bytes(&self, t_s: f64) -> f64 {
        let index = self.progress.partition_point(|&(recorded_s, _)| recorded_s <= t_s);
        match (self.progress[..index].last(), self.progress.get(index)) {
            (Some(&(from_s, from)), Some(&(to_s, to))) => {
                from as f64 + (to as f64 - from as f64) * (t_s - from_s) / (to_s - from_s)
            }
            _ => self.get_verified_bytes(t_s) as f64,
        }
    }
}
