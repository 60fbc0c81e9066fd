//! The lines, the friend graph and the entries that an experiment runs on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use vesna_proto::Tuning;
use vesna_scenario::generate::{LineMix, generate_lines, generate_links};
use vesna_scenario::{File, Graph, Header, Line, Link, Scenario};

use super::case::{Act, Case, Feature, Features};
use super::fields::format_word;
use crate::{Catalog, Network, Node, NodeId};

/// The time in which links come up and nodes select their active entries.
pub(super) const START_TIME: Duration = Duration::from_secs(2);

/// The line of an observer that probes or withholds.
pub(super) const OBSERVER_LINE: Line = Line {
    up_kbit: 100_000.0,
    down_kbit: 100_000.0,
    delay_ms: 5.0,
    jitter_ms: 0.5,
    loss_percent: 0.0,
    buffer_ms: 40.0,
};

/// Enough for the experiments' queries, and small enough for 10,000 nodes.
const FILTER_BUCKET_COUNT: usize = 2048;

/// More than the fastest line deposits during any experiment.
const QUEUED_FILE_SIZE: u64 = 400_000_000;

pub(super) struct Testbed {
    /// Whether the tested users' files are served by their custodians.
    pub(super) has_deposits: bool,
    /// The experiment adds its files and actions.
    pub(super) scenario: Scenario,
    pub(super) graph: Graph,
    pub(super) rng: StdRng,
    tuning: Tuning,
    entries: Vec<Vec<NodeId>>,
    /// As the nodes selected them at the start.
    active_entries: Vec<NodeId>,
}

impl Testbed {
    pub(super) fn generate(node_count: u32, seed: u64, tuning: &Tuning) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let scenario = Scenario {
            header: Header::new("anonymity", 0.0, 0.0),
            lines: generate_lines(&mut rng, node_count, LineMix::Mixed),
            links: generate_links(&mut rng, node_count),
            ..Scenario::default()
        };
        Self {
            has_deposits: false,
            graph: Graph::new(scenario.lines.len(), &scenario.links),
            entries: scenario.list_entries(),
            active_entries: Vec::new(),
            tuning: Tuning { filter_bucket_count: FILTER_BUCKET_COUNT, ..tuning.clone() },
            scenario,
            rng,
        }
    }

    /// Removes a random `offline_share` of the nodes, and then those that have no entry left. So
    /// observers know who is online.
    pub(super) fn remove_offline_nodes(&mut self, offline_share: f64) {
        let mut nodes = Vec::from_iter(0..self.node_count());
        nodes.retain(|_| !self.rng.random_bool(offline_share));
        let renumber =
            |nodes: &[NodeId], node| nodes.binary_search(&node).ok().map(|index| index as NodeId);
        let entries = loop {
            let list_entries = |&node: &NodeId| {
                Vec::from_iter(
                    self.entries[node as usize].iter().filter_map(|&entry| renumber(&nodes, entry)),
                )
            };
            let entries = Vec::from_iter(nodes.iter().map(list_entries));
            if !entries.iter().any(Vec::is_empty) {
                break entries;
            }
            let users = nodes.into_iter().zip(entries).filter(|(_, entries)| !entries.is_empty());
            nodes = users.map(|(node, _)| node).collect();
        };
        let Scenario { lines, links, .. } = &mut self.scenario;
        let renumber_link =
            |link: &Link| Some(Link { a: renumber(&nodes, link.a)?, b: renumber(&nodes, link.b)? });
        *links = links.iter().filter_map(renumber_link).collect();
        *lines = nodes.iter().map(|&node| lines[node as usize]).collect();
        self.graph = Graph::new(lines.len(), links);
        self.scenario.entries = (0..).zip(entries.clone()).collect();
        self.entries = entries;
    }

    pub(super) fn node_count(&self) -> u32 {
        self.graph.node_count() as u32
    }

    /// Draws up to `count` observers that will relay nothing, and gives them fast lines.
    ///
    /// None is a node's first entry, and each is removed from the lists on which it is the second.
    pub(super) fn draw_observers(&mut self, count: usize) -> Vec<NodeId> {
        let mut observers = Vec::new();
        for node in rand::seq::index::sample(&mut self.rng, self.entries.len(), self.entries.len())
        {
            let (node, friends) = (node as NodeId, self.graph.friends(node as NodeId));
            let excludes = |&friend: &NodeId| {
                observers.contains(&friend) || self.entries[friend as usize][0] == node
            };
            if observers.len() < count && !friends.iter().any(excludes) {
                observers.push(node);
                self.scenario.lines[node as usize] = OBSERVER_LINE;
            }
        }
        for entries in &mut self.entries {
            entries.retain(|entry| !observers.contains(entry));
        }
        self.scenario.entries = (0..).zip(self.entries.iter().cloned()).collect();
        observers
    }

    /// Returns the users within 2 hops of `observer`, `count` at 3 hops and `count` beyond, each
    /// with the number of users that it stands for.
    pub(super) fn sample_users(
        &mut self,
        observer: NodeId,
        observers: &[NodeId],
        count: usize,
    ) -> Vec<(NodeId, f64)> {
        let mut strata = [Vec::new(), Vec::new(), Vec::new()];
        for (node, distance) in (0..).zip(self.graph.compute_distances(observer)) {
            if !observers.contains(&node) {
                strata[usize::from(distance.clamp(2, 4) - 2)].push(node);
            }
        }
        let mut users = Vec::new();
        for (stratum, mut nodes) in strata.into_iter().enumerate() {
            let count = if stratum == 0 { nodes.len() } else { nodes.len().min(count) };
            let weight = nodes.len() as f64 / count as f64;
            nodes.shuffle(&mut self.rng);
            users.extend(nodes[..count].iter().map(|&user| (user, weight)));
        }
        users
    }

    /// Adds a file of `holder`, and returns its index. Its name has the word for that, and `word`.
    pub(super) fn add_file(&mut self, word: Option<&str>, holder: NodeId, size: u64) -> usize {
        let index = self.scenario.files.len();
        let name = format!("{} {}", format_word(index), word.unwrap_or_default());
        self.scenario.files.push(File { id: index.into(), name, size, holders: vec![holder] });
        index
    }

    /// Creates the network at time 0. The `observers` have no virtual hops.
    pub(super) fn create_network(&mut self, observers: &[NodeId]) -> Network {
        let catalog = Arc::new(Catalog::new(&self.scenario));
        let get_tuning = |node| match observers.contains(&node) {
            true => super::remove_defences(&self.tuning),
            false => self.tuning.clone(),
        };
        Network::with_catalog(&self.scenario, catalog, get_tuning, self.rng.random())
    }

    /// Returns the entry with which `user` deposits, if it does: the fastest.
    pub(super) fn get_custodian(&self, user: NodeId) -> NodeId {
        self.entries[user as usize][0]
    }

    /// Returns the node that serves the released files of `user`.
    pub(super) fn get_server(&self, user: NodeId) -> NodeId {
        if self.has_deposits { self.get_custodian(user) } else { user }
    }

    pub(super) fn iter_clients(&self, custodian: NodeId) -> impl Iterator<Item = NodeId> {
        let friends = self.graph.friends(custodian).iter().copied();
        friends.filter(move |&friend| self.get_custodian(friend) == custodian)
    }

    /// Gives `publishers` a file whose deposit outlasts the experiment.
    pub(super) fn add_queued_file(&mut self, publishers: impl Iterator<Item = NodeId>) {
        let index = self.add_file(None, 0, QUEUED_FILE_SIZE);
        self.scenario.files[index].holders = BTreeSet::from_iter(publishers).into_iter().collect();
    }

    pub(super) fn start_deposit(&self, network: &mut Network, publisher: NodeId) {
        network.start_deposit(publisher, self.get_custodian(publisher), u64::MAX);
    }

    /// Like [`Self::create_network`]. With deposits, `publishers` keep depositing throughout.
    pub(super) fn create_publishing_network(
        &mut self,
        observers: &[NodeId],
        publishers: &[NodeId],
    ) -> Network {
        if !self.has_deposits {
            return self.create_network(observers);
        }
        self.add_queued_file(publishers.iter().copied());
        let mut network = self.create_network(observers);
        let released_count = self.scenario.files.len() - 1;
        for &publisher in publishers {
            network
                .node_mut(publisher)
                .disk_mut()
                .treat_as_copies(|index| (index as usize) < released_count);
            self.start_deposit(&mut network, publisher);
        }
        network
    }

    /// Makes the guessers look for a user among the friends of its custodian.
    pub(super) fn treat_custodians_as_active_entries(&mut self) {
        self.active_entries = (0..self.node_count()).map(|node| self.get_custodian(node)).collect();
    }

    /// Runs `network` until [`START_TIME`], and records each node's active entry.
    pub(super) fn start_network(&mut self, network: &mut Network) {
        network.run_until(START_TIME);
        let get_entry = |node: &Node| node.get_active_entry().expect("every entry is online");
        self.active_entries = network.nodes().iter().map(get_entry).collect();
    }

    pub(super) fn get_active_entry(&self, node: NodeId) -> NodeId {
        self.active_entries[node as usize]
    }

    pub(super) fn is_entry_case(&self, case: &Case) -> bool {
        self.get_active_entry(case.act.user) == case.neighbour
    }

    /// Returns whether `observer` is another node than `user`, and none of its entries.
    pub(super) fn is_untrusted(&self, observer: NodeId, user: NodeId) -> bool {
        observer != user && !self.entries[user as usize].contains(&observer)
    }

    pub(super) fn are_friends(&self, a: NodeId, b: NodeId) -> bool {
        self.graph.friends(a).contains(&b)
    }

    /// Returns `act` with each friend of its user that is not an entry.
    pub(super) fn list_watchers(&self, act: Act) -> impl Iterator<Item = (Act, NodeId)> + Clone {
        let friends = self.graph.friends(act.user).iter();
        friends
            .filter(move |&&friend| self.is_untrusted(friend, act.user))
            .map(move |&friend| (act, friend))
    }

    /// Returns the one-way delay between two friends, in seconds.
    pub(super) fn get_delay_s(&self, a: NodeId, b: NodeId) -> f32 {
        (self.get_line(a).delay_ms + self.get_line(b).delay_ms) as f32 / 1000.0
    }

    /// Creates a case of weight 1, with the features that need no measurement.
    pub(super) fn create_case(&self, act: Act, observer: NodeId, neighbour: NodeId) -> Case {
        let candidates = || self.iter_candidates(observer, neighbour);
        let mut features = Features::default();
        features[Feature::Uplink] = self.get_line(neighbour).up_kbit as f32 / 1000.0;
        features[Feature::LinkDelay] = self.get_delay_s(observer, neighbour);
        features[Feature::MutualFriendCount] =
            candidates().filter(|&(node, _)| self.are_friends(observer, node)).count() as f32;
        features[Feature::ExpectedClientCount] = candidates().map(|(_, prior)| prior).sum();
        Case { act, observer, neighbour, weight: 1.0, features, transfer: None }
    }

    /// Returns each friend of the neighbour, with the features of `case` and its own.
    pub(super) fn describe_candidates(
        &self,
        case: &Case,
    ) -> impl Iterator<Item = (NodeId, Features)> {
        self.iter_candidates(case.observer, case.neighbour).map(|(node, prior)| {
            use Feature::*;
            let transfer = case.transfer.as_deref();
            let mut features = transfer.map_or(case.features, |transfer| transfer.features);
            features[CandidatePrior] = prior / features[ExpectedClientCount];
            if self.are_friends(case.observer, node) {
                let line = self.get_line(node);
                let [uplink, downlink] =
                    [line.up_kbit, line.down_kbit].map(|kbit| kbit as f32 / 1000.0);
                features[CandidateUplink] = uplink;
                features[PeakRateOverUplink] = features[PeakRate] / uplink;
                features[PeakRateOverDownlink] = features[PeakRate] / downlink;
                features[SpareRateOverUplink] = features[MaxSpareRate] / uplink;
                features[ExcessRoundTrip] =
                    features[MinRoundTrip] - 2.0 * self.get_delay_s(case.neighbour, node);
                let rise = transfer.and_then(|transfer| transfer.answer_delay_rises.get(&node));
                features[AnswerDelayRise] = rise.copied().unwrap_or(f32::NAN);
            }
            (node, features)
        })
    }

    /// Returns the other friends of `neighbour`, and the chance that each chose it at random.
    fn iter_candidates(
        &self,
        observer: NodeId,
        neighbour: NodeId,
    ) -> impl Iterator<Item = (NodeId, f32)> {
        let others = self.graph.friends(neighbour).iter().filter(move |&&node| node != observer);
        others.map(|&node| (node, 1.0 / self.graph.friends(node).len() as f32))
    }

    pub(super) fn get_line(&self, node: NodeId) -> &Line {
        &self.scenario.lines[node as usize]
    }
}
