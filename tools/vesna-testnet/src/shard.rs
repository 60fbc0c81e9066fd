//! Sets up one machine's part of a scenario, runs it and cleans up.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout_at;
use vesna_scenario::{Graph, NodeId, Scenario};

use crate::audit::record_stray_files;
use crate::catalog::Catalog;
use crate::dilation::Dilation;
use crate::disk::DiskUsage;
use crate::driver::{Driver, NodeHandle};
use crate::line::{LineControl, SampledLine};
use crate::merge::read_shard;
use crate::node_process::{NodePaths, NodeSettings};
use crate::placement::{Location, place_nodes};
use crate::recorder::{Record, Recorder};
use crate::session::Session;
use crate::setup::{LocalFiles, LocalNode, provision_nodes};
use crate::start_time::{StartTime, to_instant};
use crate::supervisor::Supervisor;

/// The harness only relays small messages, and must leave the cores to the nodes.
const WORKER_THREAD_COUNT: usize = 2;

/// The part of a scenario that one machine runs.
pub(crate) struct Shard<'a> {
    pub(crate) hosts: &'a [IpAddr],
    pub(crate) host_index: usize,
    /// The earliest time at which the nodes' processes start, in seconds since the Unix epoch.
    pub(crate) launch_time: Option<u32>,
    pub(crate) start_time: StartTime,
    pub(crate) mtu: usize,
    /// Holds the nodes' directories. It must be empty unless `is_resumed`.
    pub(crate) work_directory: &'a Path,
    /// Holds the nodes' shared files. It may be `work_directory`.
    pub(crate) share_directory: &'a Path,
    pub(crate) output_directory: &'a Path,
    pub(crate) deletes_downloads: bool,
    pub(crate) counts_queries: bool,
    /// Whether to continue a run whose processes were all killed, as by a power loss.
    pub(crate) is_resumed: bool,
}

impl Shard<'_> {
    /// Runs the shard, and returns the path of its records. No node outlives this call.
    pub(crate) fn run(&self, scenario: &Scenario) -> Result<PathBuf> {
        let began = Instant::now();
        let file_limit = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: file_limit, maximum: file_limit })?;
        let runtime = (tokio::runtime::Builder::new_multi_thread().enable_all())
            .worker_threads(WORKER_THREAD_COUNT)
            .build()?;
        let _context = runtime.enter();
        // Handling these from now on lets the caller remove the work directory.
        let (mut interrupts, mut terminations) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut wait_for_signal = async || {
            tokio::select! {
                _ = interrupts.recv() => anyhow!("interrupted"),
                _ = terminations.recv() => anyhow!("terminated"),
            }
        };

        let records_path = self.output_directory.join(format!("shard-{}.jsonl", self.host_index));
        let log_directory = self.output_directory.join("logs");
        fs::create_dir_all(&log_directory)
            .with_context(|| format!("cannot create {}", log_directory.display()))?;
        let graph = Graph::new(scenario.lines.len(), &scenario.links);
        let locations = place_nodes(scenario, self.hosts)?;
        let nodes = self.describe_nodes(scenario, &graph, &locations)?;
        if !self.is_resumed {
            self.check_disk_space(scenario, &locations)?;
        }
        let count_started_friends =
            |id| graph.friends(id).iter().filter(|&&friend| scenario.is_started(friend)).count();
        let whole_scenario = scenario;
        let scenario = select_part(scenario, &nodes);
        let files = LocalFiles::new(&scenario, &nodes);
        let (mut earlier_records, mut catalog) = (Vec::new(), None);
        if self.is_resumed {
            earlier_records = read_shard(&records_path)?;
        } else {
            fs::File::create(&records_path)?;
            files.write_copies()?;
            provision_nodes(&nodes)?;
            catalog = Some(Catalog::provision(whole_scenario, &nodes)?);
            // A resumed shard needs its set-up to have survived the power loss.
            for directory in [self.work_directory, self.share_directory] {
                rustix::fs::syncfs(fs::File::open(directory)?)?;
            }
        }
        let recorder = Arc::new(Recorder::open(&records_path, scenario.header.duration_s)?);
        let mut driver =
            Driver::new(self, &scenario, whole_scenario, &files, recorder.clone(), earlier_records);
        recorder.flush()?;

        eprintln!("{} nodes set up in {:.1} s", nodes.len(), began.elapsed().as_secs_f64());

        if let Some(unix_s) = self.launch_time
            && let Ok(error) = runtime.block_on(timeout_at(to_instant(unix_s), wait_for_signal()))
        {
            return Err(error);
        }

        let fetched_hashes = driver.list_fetched_hashes();
        let download_directories: Vec<_> =
            nodes.iter().map(|(&id, node)| (id, node.paths.downloads.clone())).collect();
        let mut supervisors = JoinSet::new();
        let mut lines = Vec::new();
        for (id, node) in nodes {
            let control = LineControl::open(&node.paths.line_control, node.settings.friends.len())?;
            lines.push(SampledLine::new(id, control, node.settings.line.down_kbit));
            let session = Session::start(id, node.paths.data.clone(), recorder.clone());
            let log_path = log_directory.join(format!("{id}.log"));
            let (instructions, receiver) = mpsc::unbounded_channel();
            supervisors.spawn(Supervisor::new(node, session.clone(), log_path)?.run(receiver));
            driver.add_node(NodeHandle {
                session,
                instructions,
                started_friend_count: count_started_friends(id),
            });
        }
        runtime.block_on(async {
            let outcome = tokio::select! {
                report = driver.run(catalog, whole_scenario.list_custodians(), &mut lines) => report,
                Some(Ok(Err(error))) = supervisors.join_next() => Err(error),
                error = wait_for_signal() => Err(error),
            };
            // The driver is dropped, which tells every supervisor to kill its node.
            let outcomes = supervisors.join_all().await;
            recorder.record(&Record::Machine(outcome?.with_transit_times(&lines)));
            record_stray_files(&download_directories, &fetched_hashes, &recorder)?;
            recorder.flush()?;
            outcomes.into_iter().collect::<Result<()>>()
        })?;
        Ok(records_path)
    }

    fn check_disk_space(&self, scenario: &Scenario, locations: &[Location]) -> Result<()> {
        let host_indexes: Vec<_> = locations.iter().map(|location| location.host_index).collect();
        let hosts = DiskUsage::estimate(scenario, &host_indexes, self.deletes_downloads);
        let usage = hosts.get(self.host_index).copied().unwrap_or_default();
        usage.check_space(self.share_directory, self.work_directory)
    }

    fn describe_nodes(
        &self,
        scenario: &Scenario,
        graph: &Graph,
        locations: &[Location],
    ) -> Result<HashMap<NodeId, LocalNode>> {
        if self.host_index >= self.hosts.len() {
            bail!("the index is {}, but there are {} hosts", self.host_index, self.hosts.len());
        }
        let entries = scenario.list_entries();
        let work_directory = self.work_directory.canonicalize()?;
        let share_directory = self.share_directory.canonicalize()?;
        let describe_node = |id: NodeId| LocalNode {
            paths: NodePaths::new(work_directory.join(id.to_string())),
            share: share_directory.join(format!("{id}-share")),
            settings: NodeSettings {
                listen: locations[id as usize].address,
                line: scenario.lines[id as usize],
                friends: (graph.friends(id).iter())
                    .map(|&friend| (friend, locations[friend as usize].address))
                    .collect(),
                entries: entries[id as usize].clone(),
                mirror_bytes: scenario.mirror_bytes.get(&id).copied().unwrap_or(0),
                share_downloads: scenario.download_sharers.contains(&id),
                mtu: self.mtu,
                dilation: Dilation::get(),
            },
        };
        Ok((0..)
            .zip(locations)
            .filter(|&(id, location)| {
                location.host_index == self.host_index && scenario.is_started(id)
            })
            .map(|(id, _)| (id, describe_node(id)))
            .collect())
    }
}

/// Returns the mirrors among `nodes`, their actions before the end of the run, and their files.
fn select_part(scenario: &Scenario, nodes: &HashMap<NodeId, LocalNode>) -> Scenario {
    let header = scenario.header.clone();
    let actions = (scenario.actions.iter())
        .filter(|action| nodes.contains_key(&action.node()) && action.at_s() < header.duration_s)
        .cloned()
        .collect();
    let part = Scenario { header, actions, ..Scenario::default() };
    let used_files: HashSet<_> = (part.fetches().map(|fetch| &fetch.file))
        .chain(part.faults().filter_map(|fault| fault.file.as_ref()))
        .collect();
    let files = (scenario.files.par_iter())
        .filter(|file| {
            file.holders.iter().any(|holder| nodes.contains_key(holder))
                || used_files.contains(&file.id)
        })
        .cloned()
        .collect();
    let mut mirror_bytes = scenario.mirror_bytes.clone();
    mirror_bytes.retain(|node, _| nodes.contains_key(node));
    let mut offline_nodes = scenario.offline_nodes.clone();
    offline_nodes.retain(|node| nodes.contains_key(node));
    Scenario { files, mirror_bytes, offline_nodes, ..part }
}
