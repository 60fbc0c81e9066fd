//! Part-time hosts, and copies as flows that share the lines at their two ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::mirror::{Action, Environment, Load, MemoryCatalog, MemoryMirror, Policy};
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Time, Tuning};
use vesna_scenario::{NodeId, Scenario};

use super::Arguments;

pub(super) const MBIT: f64 = 125_000.0;

const REFERENCE_NODE_COUNT: f64 = 40_000.0;
const STEP: Duration = Duration::from_secs(10);

/// The mean time for which a host stays online.
const SESSION_DURATION: Duration = Duration::from_hours(4);

/// The hours of the daily peak, and users' searches and locators per second in it and outside it.
const PEAK_HOUR_COUNT: u64 = 4;
const PEAK_RATES: (f64, f64) = (400.0, 80.0);
const OFF_PEAK_RATES: (f64, f64) = (100.0, 20.0);

/// The weight of one step in the rate of floods. A scale model has too few for a shorter average.
const FLOOD_RATE_GAIN: f64 = 0.03;

/// The share of a line that carries content, and the most that one route carries.
const PAYLOAD_SHARE: f64 = 0.75;
const ROUTE_RATE: f64 = 10.0 * MBIT;

pub(super) struct Host {
    /// In bytes per second.
    pub(super) up_rate: f64,
    down_rate: f64,
    is_online: bool,
    toggle_at: Duration,
    upload_count: u32,
}

/// A recording, or else an edition or a shard, whose maintainer is always online.
#[derive(Default)]
pub(super) struct ModelFile {
    pub(super) size: u64,
    pub(super) first_holders: Vec<NodeId>,
    pub(super) mirrors: Vec<NodeId>,
    /// The bytes that first holders have uploaded.
    pub(super) uploaded_bytes: f64,
}

pub(super) struct Mirror {
    node: NodeId,
    pub(super) storage: MemoryMirror,
    policy: Policy,
    /// The source of each download that has one. `None` is the maintainer.
    flows: BTreeMap<ContentHash, Option<NodeId>>,
}

pub(super) struct World {
    pub(super) now: Duration,
    pub(super) online_share: f64,
    pub(super) hosts: Vec<Host>,
    pub(super) mirrors: Vec<Mirror>,
    pub(super) files: HashMap<ContentHash, ModelFile>,
    /// The mirrors' floods, and their recent rate, scaled to the reference network.
    pub(super) flood_count: f64,
    flood_rate: f64,
    rng: StdRng,
}

impl World {
    pub(super) fn new(scenario: Scenario, arguments: &Arguments) -> Self {
        let mut rng = StdRng::seed_from_u64(arguments.seed);
        let (mut files, mut descriptions) = (HashMap::default(), Vec::new());
        for file in scenario.files {
            let (hash, size) = (ContentHash(rng.random()), file.size);
            descriptions.push(FileInfo { name: file.name, ..FileInfo::new_unnamed(hash, size) });
            files.insert(
                hash,
                ModelFile { size, first_holders: file.holders, ..ModelFile::default() },
            );
        }
        let catalog =
            Arc::new(MemoryCatalog::from_files(descriptions).expect("the files have names"));
        files.extend(catalog.contents.keys().map(|&hash| (hash, ModelFile::default())));
        let create_mirror = |&node: &NodeId| {
            let mut storage = MemoryMirror::default();
            storage.quota_bytes = u64::from(arguments.quota_gb) * 1_000_000_000;
            storage.catalog = catalog.clone();
            let mut policy = Policy::new(Time::ZERO, &mut storage, &mut rng);
            policy.set_publication(catalog.publication.clone());
            Mirror { node, storage, policy, flows: BTreeMap::new() }
        };
        let mirrors = scenario.mirror_bytes.keys().map(create_mirror).collect();
        let hosts = scenario.lines.iter().map(|line| Host {
            up_rate: line.up_kbit * MBIT / 1000.0,
            down_rate: line.down_kbit * MBIT / 1000.0,
            is_online: !rng.random_bool(arguments.online_share),
            toggle_at: Duration::ZERO,
            upload_count: 0,
        });
        Self {
            now: Duration::ZERO,
            online_share: arguments.online_share,
            hosts: hosts.collect(),
            mirrors,
            files,
            flood_count: 0.0,
            flood_rate: 0.0,
            rng,
        }
    }

    pub(super) fn run_until(&mut self, end: Duration) {
        let mut mirrors = std::mem::take(&mut self.mirrors);
        let max_locator_rate = Tuning::default().max_locators_per_s;
        while self.now < end {
            self.now += STEP;
            self.toggle_hosts();
            let is_peak = self.now.as_secs() / 3600 % 24 < PEAK_HOUR_COUNT;
            let (search_rate, locator_rate) = if is_peak { PEAK_RATES } else { OFF_PEAK_RATES };
            let locator_share = (locator_rate + self.flood_rate) / max_locator_rate;
            let load = Load { search_rate, locator_share, is_user_downloading: false };
            let previous_count = self.flood_count;
            for mirror in &mut mirrors {
                let verified = self.advance_flows(mirror);
                if self.hosts[mirror.node as usize].is_online {
                    self.run_policy(mirror, load, &verified);
                }
            }
            let rate = (self.flood_count - previous_count) / STEP.as_secs_f64();
            self.flood_rate += FLOOD_RATE_GAIN * (rate - self.flood_rate);
        }
        self.mirrors = mirrors;
    }

    fn toggle_hosts(&mut self) {
        for host in &mut self.hosts {
            while host.toggle_at <= self.now {
                host.is_online = !host.is_online;
                let scale = if host.is_online { 1.0 } else { 1.0 / self.online_share - 1.0 };
                let exponential = (1.0 - self.rng.random::<f64>()).ln().abs();
                host.toggle_at += SESSION_DURATION.mul_f64(scale * exponential);
            }
        }
    }

    /// Runs the flows to `mirror` for one step, and returns the hashes of those that complete.
    fn advance_flows(&mut self, mirror: &mut Mirror) -> Vec<ContentHash> {
        let Host { down_rate, is_online, .. } = self.hosts[mirror.node as usize];
        let (down_rate, mut verified) = (down_rate / mirror.flows.len() as f64, Vec::new());
        mirror.flows.retain(|hash, &mut source| {
            let file = self.files.get_mut(hash).expect("a listed file is known");
            let host = source.map(|node| &mut self.hosts[node as usize]);
            let mut is_running = is_online && host.as_ref().is_none_or(|host| host.is_online);
            if is_running {
                let up_rate = host
                    .as_ref()
                    .map_or(down_rate, |host| host.up_rate / f64::from(host.upload_count));
                let rate = (PAYLOAD_SHARE * up_rate.min(down_rate)).min(ROUTE_RATE);
                let max_count = (rate * STEP.as_secs_f64() / CHUNK_LEN as f64).ceil() as u32;
                let chunk_count = mirror.storage.write_next_chunks(hash, max_count);
                if source.is_some_and(|node| file.first_holders.contains(&node)) {
                    file.uploaded_bytes += f64::from(chunk_count) * CHUNK_LEN as f64;
                }
                is_running = chunk_count == max_count;
                if !is_running {
                    file.mirrors.push(mirror.node);
                    verified.push(*hash);
                }
            }
            host.into_iter().for_each(|host| host.upload_count -= u32::from(!is_running));
            is_running
        });
        verified
    }

    fn run_policy(&mut self, mirror: &mut Mirror, load: Load, verified: &[ContentHash]) {
        let mut actions = Vec::new();
        let environment = &mut Environment {
            has_route: &|_| false,
            is_queued: &|_| false,
            now: Time::ZERO + self.now,
            storage: &mut mirror.storage,
            is_online: true,
            load,
            rng: &mut self.rng,
            actions: &mut actions,
        };
        verified.iter().for_each(|hash| mirror.policy.handle_verified(environment, hash));
        mirror.policy.handle_timeout(environment);
        for action in actions {
            match action {
                Action::StartCopy(hash, ..) => {
                    let sources = self.flood_locator(mirror.node, &hash);
                    let source = sources.into_iter().max_by_key(|&node| {
                        let host = &self.hosts[node as usize];
                        host.up_rate as u32 / (host.upload_count + 1)
                    });
                    source.inspect(|&node| self.hosts[node as usize].upload_count += 1);
                    if source.is_some() || self.files[&hash].first_holders.is_empty() {
                        mirror.flows.insert(hash, source);
                    }
                }
                Action::ExpediteCopy(_) => {}
                Action::StopCopy(hash) => {
                    if let Some(Some(node)) = mirror.flows.remove(&hash) {
                        self.hosts[node as usize].upload_count -= 1;
                    }
                }
                Action::Probe(hash) => {
                    // The maintainer answers too.
                    for _ in 0..=self.flood_locator(mirror.node, &hash).len() {
                        mirror.policy.handle_hit(&hash);
                    }
                }
            }
        }
    }

    /// Counts a flood by `sender`, and returns the nodes that answer it.
    fn flood_locator(&mut self, sender: NodeId, hash: &ContentHash) -> Vec<NodeId> {
        self.flood_count += REFERENCE_NODE_COUNT / self.hosts.len() as f64;
        let file = &self.files[hash];
        let holders = file.first_holders.iter().chain(&file.mirrors).copied();
        holders.filter(|&node| node != sender && self.hosts[node as usize].is_online).collect()
    }
}
