//! Waits until the network is ready, and then starts each action at its time.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use vesna_node::ContentHash;
use vesna_scenario::{
    Action, Fault, FaultAction, FaultPhase, Fetch, HistoryEvent, Id, NodeId, Scenario, Search,
};

use crate::api::Status;
use crate::catalog::Catalog;
use crate::deposits::run_deposits;
use crate::line::{SampledLine, record_line_loads};
use crate::operations::{Fetcher, perform_search};
use crate::queries::{QUERY_COUNTER, QuerySampler};
use crate::recorder::{Record, Recorder};
use crate::session::Session;
use crate::settling::Settling;
use crate::setup::LocalFiles;
use crate::shard::Shard;
use crate::supervisor::{FileCopy, Instruction};
use crate::usage::{MachineReport, MachineSample};

/// How long links get to come up after the last share is indexed. A line that loses every packet
/// must not keep the run from starting.
const LINK_TIMEOUT: Duration = Duration::from_secs(60);

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(300);

const SETTLING_POLL_INTERVAL: Duration = Duration::from_secs(2);

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The time before time 0 in which offline nodes drain and close their links.
const STOP_TIME: Duration = Duration::from_secs(4);

pub(crate) struct NodeHandle {
    pub(crate) session: Arc<Session>,
    pub(crate) instructions: mpsc::UnboundedSender<Instruction>,
    pub(crate) started_friend_count: usize,
}

enum Step<'a> {
    Begin(&'a Action),
    End(&'a Fault),
}

pub(crate) struct Driver<'a> {
    shard: &'a Shard<'a>,
    scenario: &'a Scenario,
    recorder: Arc<Recorder>,
    hashes: HashMap<Id, ContentHash>,
    corrupted_paths: HashMap<(NodeId, Id), PathBuf>,
    /// What was recorded before the run was resumed.
    earlier_records: Vec<Record>,
    nodes: HashMap<NodeId, NodeHandle>,
}

impl<'a> Driver<'a> {
    pub(crate) fn new(
        shard: &'a Shard<'a>,
        scenario: &'a Scenario,
        whole_scenario: &Scenario,
        files: &LocalFiles<'_>,
        recorder: Arc<Recorder>,
        earlier_records: Vec<Record>,
    ) -> Self {
        let mut hashes = HashMap::new();
        for record in &earlier_records {
            if let Record::FileHash { file, hash } = record {
                hashes.insert(file.clone(), *hash);
            }
        }
        if !shard.is_resumed {
            hashes = files.compute_hashes(whole_scenario);
            for (file, &hash) in &hashes {
                recorder.record(&Record::FileHash { file: file.clone(), hash });
            }
        }
        let corrupted_paths = files.find_corrupted_paths();
        let nodes = HashMap::new();
        Self { shard, scenario, recorder, hashes, corrupted_paths, earlier_records, nodes }
    }

    /// Returns the hash of each fetch's file, with the node that fetches it.
    pub(crate) fn list_fetched_hashes(&self) -> HashSet<(NodeId, ContentHash)> {
        self.scenario.fetches().map(|fetch| (fetch.node, self.hashes[&fetch.file])).collect()
    }

    pub(crate) fn add_node(&mut self, node: NodeHandle) {
        self.nodes.insert(node.session.node, node);
    }

    /// Runs the scenario to its end. A resumed run has no `catalog` to publish.
    pub(crate) async fn run(
        self,
        catalog: Option<Catalog>,
        custodians: BTreeMap<NodeId, NodeId>,
        lines: &mut [SampledLine],
    ) -> Result<MachineReport> {
        let mut operations = JoinSet::new();
        let (mut first_s, mut settling) = (0.0, None);
        if self.shard.is_resumed {
            self.recorder.start_clock(self.shard.start_time.resolve_instant().await?);
            first_s = self.recorder.get_time_s();
            self.resume_fetches(&mut operations);
            self.record_missed_operations(first_s);
        } else {
            let start = self.shard.start_time.get_fixed_instant();
            self.wait_until_ready(start).await;
            if let Some(catalog) = catalog {
                catalog.publish(&self.nodes).await?;
            }
            settling = self.wait_for_mirrors(start, &custodians).await;
            self.stop_offline_nodes().await;
            let time_zero = self.shard.start_time.resolve_instant().await?;
            sleep_until(time_zero).await;
            self.recorder.start_clock(time_zero);
            self.instruct_all(|| Instruction::ResetUsage);
        }
        // A resumed shard has no samples of the time before its outage.
        let lines = if self.shard.is_resumed { &mut [] } else { lines };
        let ((), (), (), report, query_counts) = tokio::join!(
            self.perform_steps(first_s, &mut operations),
            record_line_loads(lines, &self.recorder),
            self.sample_counters(),
            self.monitor_machine(),
            self.count_queries()
        );
        self.instruct_all(|| Instruction::RecordUsage);
        operations.join_all().await;

        let mut counters = BTreeMap::new();
        for status in self.fetch_statuses(self.nodes.keys().copied()).await.into_values().flatten()
        {
            for (name, count) in status.counters {
                *counters.entry(name).or_default() += count;
            }
        }
        let max_lateness_s = self.recorder.get_max_lateness_s();
        Ok(MachineReport { max_lateness_s, counters, query_counts, settling, ..report? })
    }

    /// Waits until every link is up and every share is indexed, but not beyond `start`.
    async fn wait_until_ready(&self, start: Option<Instant>) {
        let began = Instant::now();
        let mut indexed_at = began;
        let mut unready: Vec<NodeId> = self.nodes.keys().copied().collect();
        while !unready.is_empty()
            && Instant::now() + STATUS_TIMEOUT < start.unwrap_or(indexed_at + LINK_TIMEOUT)
        {
            sleep(READINESS_POLL_INTERVAL).await;
            let statuses = self.fetch_statuses(unready.iter().copied()).await;
            if statuses.values().flatten().any(|status| status.is_indexing) {
                indexed_at = Instant::now();
            }
            unready.retain(|node| {
                statuses[node].as_ref().is_none_or(|status| {
                    status.is_indexing
                        || status.online_friend_count < self.nodes[node].started_friend_count
                })
            });
        }
        if let Some(node) = unready.first() {
            let count = unready.len();
            self.recorder.warn(format!("{count} nodes, such as {node}, were not ready at time 0"));
        }
        let (ready_count, elapsed_s) =
            (self.nodes.len() - unready.len(), began.elapsed().as_secs_f64());
        let indexing_s = (indexed_at - began).as_secs_f64();
        eprintln!(
            "{ready_count} nodes ready after {elapsed_s:.1} s; indexing took {indexing_s:.1} s"
        );
    }

    /// Lets holders deposit and mirrors replicate until all are idle or `settle_s` has passed. Shards
    /// cannot tell each other that, so with a `start` they replicate until then.
    async fn wait_for_mirrors(
        &self,
        start: Option<Instant>,
        custodians: &BTreeMap<NodeId, NodeId>,
    ) -> Option<Settling> {
        let began = Instant::now();
        let settle_time = Duration::from_secs_f64(self.scenario.header.settle_s?);
        let deadline =
            start.map_or(began + settle_time, |start| start - STATUS_TIMEOUT - STOP_TIME);
        let deposits = run_deposits(self.scenario, custodians, &self.nodes, deadline).await;
        let deposits =
            deposits.inspect_err(|error| self.recorder.warn(format!("a deposit failed: {error}")));
        let mut poll_at = if start.is_some() { deadline } else { began };
        loop {
            sleep_until(poll_at).await;
            let statuses = self
                .fetch_from_nodes("/api/mirror", self.scenario.mirror_bytes.keys().copied())
                .await;
            let statuses: Vec<_> = statuses.into_values().collect();
            let mut settling = Settling::new(&statuses, began.elapsed().as_secs_f64());
            if settling.is_settled() || poll_at == deadline {
                settling.deposits = deposits.unwrap_or_default();
                return Some(settling);
            }
            poll_at = deadline.min(Instant::now() + SETTLING_POLL_INTERVAL);
        }
    }

    async fn stop_offline_nodes(&self) {
        let nodes = &self.scenario.offline_nodes;
        if !nodes.is_empty() {
            nodes.iter().for_each(|&node| self.instruct(node, Instruction::GoOffline));
            sleep(STOP_TIME).await;
        }
    }

    /// Performs the steps from `first_s` on.
    async fn perform_steps(&self, first_s: f64, operations: &mut JoinSet<()>) {
        let mut steps = Vec::new();
        for action in &self.scenario.actions {
            steps.push((action.at_s(), Step::Begin(action)));
            if let Action::Fault(fault @ Fault { for_s: Some(for_s), .. }) = action {
                steps.push((fault.at_s + for_s, Step::End(fault)));
            }
        }
        steps.retain(|(at_s, _)| (first_s..self.recorder.duration_s).contains(at_s));
        steps.sort_by(|left, right| left.0.total_cmp(&right.0));

        for (at_s, step) in steps {
            if self.recorder.get_time_s() < at_s {
                sleep_until(self.recorder.to_instant(at_s)).await;
            }
            match step {
                Step::Begin(Action::Search(search)) => {
                    let session = self.nodes[&search.node].session.clone();
                    operations.spawn(perform_search(session, search.clone()));
                }
                Step::Begin(Action::Fetch(fetch)) => {
                    let is_played = self.scenario.header.listen_kbit.is_some();
                    operations.spawn(self.create_fetcher(fetch).perform(is_played));
                }
                Step::Begin(Action::Fault(fault)) => {
                    self.instruct(
                        fault.node,
                        Instruction::Begin(fault.clone(), self.find_copy(fault)),
                    );
                }
                Step::End(fault) => self.instruct(fault.node, Instruction::End(fault.clone())),
            }
            while operations.try_join_next().is_some() {}
        }
    }

    /// Samples the machine and flushes the records each second, until the end of the scenario.
    async fn monitor_machine(&self) -> Result<MachineReport> {
        let (began, end) = (Instant::now(), self.recorder.to_instant(self.recorder.duration_s));
        let first = MachineSample::read();
        let (mut last, mut peak_cpu_percent) = (first, 0.0);
        while Instant::now() + Duration::from_secs(1) < end {
            sleep(Duration::from_secs(1)).await;
            self.recorder.flush()?;
            let previous = std::mem::replace(&mut last, MachineSample::read());
            peak_cpu_percent = last.compute_cpu_percent(&previous).max(peak_cpu_percent);
        }
        sleep_until(end).await;
        let harness_cpu_s = last.harness_cpu_s - first.harness_cpu_s;
        Ok(MachineReport {
            host_index: self.shard.host_index,
            nodes: self.nodes.keys().copied().collect(),
            core_count: std::thread::available_parallelism()?.get(),
            cpu_percent: last.compute_cpu_percent(&first),
            peak_cpu_percent,
            time_percents: last.compute_time_percents(&first),
            harness_cpu_percent: 100.0 * harness_cpu_s / began.elapsed().as_secs_f64().max(1.0),
            kernel_drop_count: last.kernel_drop_count.saturating_sub(first.kernel_drop_count),
            ..MachineReport::default()
        })
    }

    /// Returns the queries that the nodes flood in each second of the scenario, if they are counted.
    async fn count_queries(&self) -> Vec<u64> {
        let (mut sampler, mut counts) = (QuerySampler::default(), Vec::new());
        while self.shard.counts_queries && counts.len() < self.recorder.duration_s as usize {
            let end_s = (counts.len() + 1) as f64;
            sleep_until(self.recorder.to_instant(end_s)).await;
            let fetch_count = async |&node: &NodeId| {
                // A node that is down must not delay the next sample.
                let deadline = self.recorder.to_instant(end_s + 1.0);
                let statuses = timeout_at(deadline, self.fetch_statuses([node].into_iter())).await;
                Some((node, *statuses.ok()?[&node].as_ref()?.counters.get(QUERY_COUNTER)?))
            };
            let samples = join_all(self.nodes.keys().map(fetch_count)).await.into_iter().flatten();
            counts.push(samples.map(|(node, count)| sampler.add_sample(node, count)).sum());
        }
        counts
    }

    /// Records the counters of the scenario's `sampled_node`, if it runs on this machine.
    async fn sample_counters(&self) {
        let header = &self.scenario.header;
        let Some(node) = header.sampled_node.filter(|node| self.nodes.contains_key(node)) else {
            return;
        };
        // At the very end, the harness is busy with the last status of every fetch.
        for at_s in [header.measure_from_s, (header.duration_s - 2.0).max(header.measure_from_s)] {
            sleep_until(self.recorder.to_instant(at_s)).await;
            let statuses = self.fetch_statuses([node].into_iter()).await;
            for Status { counters, .. } in statuses.into_values().flatten() {
                self.recorder.record_event(|t_s| HistoryEvent::Counters { node, t_s, counters });
            }
        }
    }

    /// Returns the time of the last record before the run was resumed, or 0 if none has a time.
    fn get_outage_start_s(&self) -> f64 {
        (self.earlier_records.iter())
            .filter_map(|record| match record {
                Record::Event(event) => Some(event.t_s()),
                Record::Hit { t_s, .. } => Some(*t_s),
                _ => None,
            })
            .fold(0.0, f64::max)
    }

    /// Records the outage as a `kill` of every node, and follows the fetches that it interrupted.
    fn resume_fetches(&self, operations: &mut JoinSet<()>) {
        let (mut open_operations, last_s) = (HashSet::new(), self.get_outage_start_s());
        for record in &self.earlier_records {
            let Record::Event(event) = record else { continue };
            match event {
                HistoryEvent::Issued { op, .. } => _ = open_operations.insert(op),
                HistoryEvent::Completed { op, .. } | HistoryEvent::Failed { op, .. } => {
                    open_operations.remove(op);
                }
                _ => {}
            }
        }
        let outage = [(FaultPhase::Begin, last_s), (FaultPhase::End, self.recorder.get_time_s())];
        for (&node, (phase, t_s)) in
            self.nodes.keys().flat_map(|node| outage.map(|end| (node, end)))
        {
            let event = HistoryEvent::Fault { t_s, action: FaultAction::Kill, node, phase };
            self.recorder.record(&Record::Event(event));
        }
        for fetch in self.scenario.fetches().filter(|fetch| open_operations.contains(&fetch.id)) {
            let is_own_hit = |record: &Record| {
                matches!(record, Record::Hit { op, hash, .. }
                    if *op == fetch.id && *hash == self.hashes[&fetch.file].into())
            };
            if self.earlier_records.iter().any(is_own_hit) {
                operations.spawn(self.create_fetcher(fetch).resume());
            } else {
                let (op, reason) = (fetch.id.clone(), "the harness ended during the search".into());
                self.recorder.record_event(|t_s| HistoryEvent::Failed { op, t_s, reason });
            }
        }
    }

    /// Records the operations that were due during the outage, which ended at `resumed_s`, as failed.
    fn record_missed_operations(&self, resumed_s: f64) {
        let issued_ids: HashSet<_> = (self.earlier_records.iter())
            .filter_map(|record| match record {
                Record::Event(HistoryEvent::Issued { op, .. }) => Some(op),
                _ => None,
            })
            .collect();
        let outage = self.get_outage_start_s()..resumed_s;
        for action in self.scenario.actions.iter().filter(|action| outage.contains(&action.at_s()))
        {
            if let Action::Search(Search { id, .. }) | Action::Fetch(Fetch { id, .. }) = action
                && !issued_ids.contains(id)
            {
                let reason = "the machine had no power".into();
                self.recorder.record(&Record::Event(HistoryEvent::Issued {
                    op: id.clone(),
                    t_s: action.at_s(),
                }));
                self.recorder.record_event(|t_s| HistoryEvent::Failed {
                    op: id.clone(),
                    t_s,
                    reason,
                });
            }
        }
    }

    fn create_fetcher(&self, fetch: &Fetch) -> Fetcher {
        let session = self.nodes[&fetch.node].session.clone();
        Fetcher::new(session, fetch.clone(), self.hashes[&fetch.file], self.shard.deletes_downloads)
    }

    fn find_copy(&self, fault: &Fault) -> Option<FileCopy> {
        let file = fault.file.as_ref().filter(|_| fault.action == FaultAction::CorruptFile)?;
        Some(match self.corrupted_paths.get(&(fault.node, file.clone())) {
            Some(path) => FileCopy::Shared(path.clone()),
            None => FileCopy::Downloaded(self.hashes[file]),
        })
    }

    /// Returns `None` for a node that does not answer within 2 s.
    async fn fetch_statuses(
        &self,
        nodes: impl Iterator<Item = NodeId>,
    ) -> HashMap<NodeId, Option<Status>> {
        self.fetch_from_nodes("/api/status", nodes).await
    }

    /// Gets `path` from each of `nodes`, or `None` from one that does not answer in time.
    async fn fetch_from_nodes<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        nodes: impl Iterator<Item = NodeId>,
    ) -> HashMap<NodeId, Option<T>> {
        let fetch_response = async |node| {
            let request =
                self.nodes[&node].session.retry_request(async |client| client.get_json(path).await);
            (node, timeout(STATUS_TIMEOUT, request).await.ok().and_then(Result::ok))
        };
        join_all(nodes.map(fetch_response)).await.into_iter().collect()
    }

    fn instruct(&self, node: NodeId, instruction: Instruction) {
        // A supervisor ends early only with an error, which ends the run.
        _ = self.nodes[&node].instructions.send(instruction);
    }

    fn instruct_all(&self, build_instruction: impl Fn() -> Instruction) {
        self.nodes.keys().for_each(|&node| self.instruct(node, build_instruction()));
    }
}
