//! Mirrors, and copies that are placed on them without the protocol.

use std::collections::{HashMap, HashSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::{Action, Id, Line, LineClass, NodeId, Scenario};

/// The quota of each mirror. Three copies of the archive need 36 GB on half of the fiber nodes.
const QUOTA_BYTES: u64 = 50_000_000_000;

/// The number of holders among the mirror nodes that [`Mirrors::Placed`] gives each file.
const PLACED_COPY_COUNT: usize = 3;

/// How half of the fiber nodes get copies of the files.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mirrors {
    /// They get none.
    Off,
    /// They have a quota, and replicate by the protocol before time 0.
    Replicated {
        /// The most time that replication gets.
        settle_s: f64,
    },
    /// The generator makes three of them holders of every file, whatever its size or popularity.
    Placed,
}

impl Mirrors {
    /// Adds the quotas or the copies of `mirror_nodes` to `scenario`.
    pub(super) fn apply(self, rng: &mut StdRng, scenario: &mut Scenario, mirror_nodes: &[NodeId]) {
        match self {
            Self::Off => {}
            Self::Replicated { settle_s } => {
                scenario.header.settle_s = Some(settle_s);
                scenario.mirror_bytes.extend(mirror_nodes.iter().map(|&node| (node, QUOTA_BYTES)));
            }
            Self::Placed => place_copies(rng, scenario, mirror_nodes),
        }
    }
}

/// Draws half of the fiber nodes.
pub(super) fn draw_mirror_nodes(rng: &mut StdRng, lines: &[Line]) -> Vec<NodeId> {
    let fiber_nodes = (0..).zip(lines).filter(|(_, line)| line.classify() == LineClass::Fiber);
    let mut nodes: Vec<NodeId> = fiber_nodes.map(|(node, _)| node).collect();
    nodes.shuffle(rng);
    nodes.truncate(nodes.len().div_ceil(2));
    nodes.sort_unstable();
    nodes
}

/// No copy goes to a node that fetches the file, so the fetches are those of the other settings.
fn place_copies(rng: &mut StdRng, scenario: &mut Scenario, mirror_nodes: &[NodeId]) {
    scenario.header.placed_copies = Some(PLACED_COPY_COUNT);
    let fetched: HashSet<(Id, NodeId)> =
        scenario.fetches().map(|fetch| (fetch.file.clone(), fetch.node)).collect();
    for file in &mut scenario.files {
        let is_mirror = |node: &&NodeId| mirror_nodes.binary_search(node).is_ok();
        let missing_count =
            PLACED_COPY_COUNT.saturating_sub(file.holders.iter().filter(is_mirror).count());
        // The spare candidates replace those that hold or fetch the file.
        let new_holders: Vec<NodeId> = (mirror_nodes.sample(rng, 4 * PLACED_COPY_COUNT).copied())
            .filter(|&node| !file.holders.contains(&node))
            .filter(|&node| !fetched.contains(&(file.id.clone(), node)))
            .take(missing_count)
            .collect();
        file.holders.extend(new_holders);
        file.holders.sort_unstable();
    }
    let holders: HashMap<_, _> = scenario.files.iter().map(|it| (&it.id, &it.holders)).collect();
    for action in &mut scenario.actions {
        if let Action::Search(search) = action {
            search.expect.retain(|id| !holders[id].contains(&search.node));
        }
    }
}
