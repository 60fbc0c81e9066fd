//! The lines and the friend graph that all experiments share.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::Tuning;
use vesna_scenario::generate::{LineMix, generate_lines, generate_links};
use vesna_scenario::{Action, File, Graph, Header, Line, Link, Scenario};

use super::case::{Case, Feature, Features, LinkKind, Log, ObservedLink, Role};
use super::fields::format_word;
use crate::{Network, NodeId};

/// The size of a file that nobody fetches, in bytes.
pub(super) const UNFETCHED_SIZE: u64 = 32;

pub(super) struct Testbed {
    pub(super) graph: Graph,
    pub(super) seed: u64,
    lines: Vec<Line>,
    links: Vec<Link>,
}

impl Testbed {
    pub(super) fn generate(node_count: u32, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let lines = generate_lines(&mut rng, node_count, LineMix::Mixed);
        let links = generate_links(&mut rng, node_count);
        Self { graph: Graph::new(lines.len(), &links), seed: rng.random(), lines, links }
    }

    pub(super) fn node_count(&self) -> u32 {
        self.lines.len() as u32
    }

    /// Returns the generator of a workload, which is the same for every setting.
    pub(super) fn create_rng(&self) -> StdRng {
        StdRng::seed_from_u64(!self.seed)
    }

    pub(super) fn are_friends(&self, a: NodeId, b: NodeId) -> bool {
        self.graph.friends(a).contains(&b)
    }

    pub(super) fn build_scenario(
        &self,
        files: Vec<File>,
        actions: Vec<Action>,
        duration_s: f64,
    ) -> Scenario {
        let header = Header { name: "anonymity".to_owned(), duration_s, measure_from_s: 0.0 };
        Scenario { header, lines: self.lines.clone(), links: self.links.clone(), files, actions }
    }
}

/// A testbed after a run, when each node has chosen its guard.
pub(super) struct Topology<'a> {
    pub(super) testbed: &'a Testbed,
    /// `None` if nodes use no guard.
    guards: Vec<Option<NodeId>>,
    answers_through_guard: bool,
}

impl<'a> Topology<'a> {
    pub(super) fn new(testbed: &'a Testbed, network: &Network, tuning: &Tuning) -> Self {
        let has_guards = tuning.searches_through_guard || tuning.answers_through_guard;
        let guards = network.nodes().iter().map(|node| node.get_guard().filter(|_| has_guards));
        Self {
            testbed,
            guards: guards.collect(),
            answers_through_guard: tuning.answers_through_guard,
        }
    }

    pub(super) fn get_guard(&self, node: NodeId) -> Option<NodeId> {
        self.guards[node as usize]
    }

    /// Returns the friend through which `node` sends its hits, if it has one for that.
    pub(super) fn get_source_guard(&self, node: NodeId) -> Option<NodeId> {
        self.get_guard(node).filter(|_| self.answers_through_guard)
    }

    pub(super) fn get_kind(&self, (observer, suspect): (NodeId, NodeId)) -> LinkKind {
        let class = self.testbed.lines[suspect as usize].classify();
        LinkKind { class, is_guard: self.get_guard(suspect) == Some(observer) }
    }

    /// Creates a case of weight 1, with the features that friends know about each other.
    pub(super) fn create_case(
        &self,
        (log, role): (Log, Role),
        (observer, suspect): (NodeId, NodeId),
        depth: u8,
    ) -> Case {
        let [own_line, line] = [observer, suspect].map(|node| &self.testbed.lines[node as usize]);
        let kind = self.get_kind((observer, suspect));
        let friends = self.testbed.graph.friends(observer);
        let mut features = Features::default();
        features[Feature::Uplink] = line.up_kbit as f32 / 1000.0;
        features[Feature::Downlink] = line.down_kbit as f32 / 1000.0;
        features[Feature::LinkDelay] = (own_line.delay_ms + line.delay_ms) as f32 / 1000.0;
        features[Feature::LinkJitter] = (own_line.jitter_ms + line.jitter_ms) as f32 / 1000.0;
        features[Feature::FriendCount] = friends.len() as f32;
        features[Feature::MutualFriendCount] =
            friends.iter().filter(|&&friend| self.testbed.are_friends(friend, suspect)).count()
                as f32;
        features[Feature::IsGuard] = kind.is_guard.into();
        let link = ObservedLink { observer, suspect, kind };
        Case { log, role, link, depth, weight: 1.0, features }
    }
}

/// Adds a file of `holder` that a search for the word `number` finds.
pub(super) fn add_file(files: &mut Vec<File>, number: usize, holder: NodeId, size: u64) {
    let id = files.len().into();
    files.push(File { id, name: format_word(number), size, holders: vec![holder] });
}
