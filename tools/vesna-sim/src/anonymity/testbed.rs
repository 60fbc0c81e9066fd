//! The lines and the friend graph that all experiments share.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_scenario::generate::{LineMix, generate_lines, generate_links};
use vesna_scenario::{Action, File, Graph, Header, Line, LineClass, Link, Scenario};

use super::case::{Case, Feature, Features, Log, ObservedLink, Role};
use super::fields::format_word;
use crate::NodeId;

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

    pub(super) fn get_class(&self, node: NodeId) -> LineClass {
        self.lines[node as usize].classify()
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
        let header = Header::new("anonymity", duration_s, 0.0);
        Scenario {
            header,
            lines: self.lines.clone(),
            links: self.links.clone(),
            files,
            actions,
            ..Scenario::default()
        }
    }

    /// Creates a case of weight 1, with the features that friends know about each other.
    pub(super) fn create_case(
        &self,
        (log, role): (Log, Role),
        (observer, suspect): (NodeId, NodeId),
        depth: u8,
    ) -> Case {
        let [own_line, line] = [observer, suspect].map(|node| &self.lines[node as usize]);
        let friends = self.graph.friends(observer);
        let mut features = Features::default();
        features[Feature::Uplink] = line.up_kbit as f32 / 1000.0;
        features[Feature::Downlink] = line.down_kbit as f32 / 1000.0;
        features[Feature::LinkDelay] = (own_line.delay_ms + line.delay_ms) as f32 / 1000.0;
        features[Feature::LinkJitter] = (own_line.jitter_ms + line.jitter_ms) as f32 / 1000.0;
        features[Feature::FriendCount] = friends.len() as f32;
        features[Feature::MutualFriendCount] =
            friends.iter().filter(|&&friend| self.are_friends(friend, suspect)).count() as f32;
        let link = ObservedLink { observer, suspect, class: line.classify() };
        Case { log, role, link, depth, weight: 1.0, features }
    }
}

/// Adds a file of `holder` that a search for the word `number` finds.
pub(super) fn add_file(files: &mut Vec<File>, number: usize, holder: NodeId, size: u64) {
    let id = files.len().into();
    files.push(File { id, name: format_word(number), size, holders: vec![holder] });
}
