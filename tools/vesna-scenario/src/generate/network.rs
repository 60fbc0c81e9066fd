//! The access lines and the friend graph of the reference peak.

use std::ops::{Range, RangeInclusive};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::round_to_thousandths;
use crate::{Graph, Line, LineClass, Link, NodeId};

/// The most friends of a generated node.
pub const MAX_FRIEND_COUNT: usize = 12;

/// The number of friends of a node.
const DEGREE: RangeInclusive<usize> = 6..=MAX_FRIEND_COUNT;

/// The size of a circle: a family or a workplace, most of whose members know each other.
const CIRCLE_SIZE: RangeInclusive<NodeId> = 6..=9;

/// The probability that two members of a circle are friends. It sets the clustering to 0.3.
const CIRCLE_DENSITY: f64 = 0.7;

/// The number of nodes in a region. Smaller networks have four regions.
const REGION_SIZE: NodeId = 500;

/// The share of the links between circles that may leave their region. It sets the mean distance
/// to 6 at 40,000 nodes.
const NATIONAL_SHARE: f64 = 0.27;

/// The shares of the line classes in a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineMix {
    /// 45% fiber, 25% cable, 18% mobile, 12% ADSL.
    Mixed,
    /// 5% fiber, 12% cable, 28% mobile, 55% ADSL.
    Slow,
}

/// The ranges of a line class, in the order: up and down in Mbit/s, delay, jitter, loss, buffer.
type ClassRanges = [RangeInclusive<f64>; 6];

const CLASSES: [ClassRanges; 4] = [
    [40.0..=100.0, 100.0..=100.0, 3.0..=10.0, 0.0..=1.0, 0.0..=0.1, 20.0..=60.0],
    [8.0..=20.0, 30.0..=80.0, 8.0..=18.0, 1.0..=4.0, 0.05..=0.3, 60.0..=200.0],
    [3.0..=12.0, 12.0..=40.0, 18.0..=45.0, 5.0..=15.0, 0.3..=1.5, 150.0..=500.0],
    [0.8..=2.6, 6.0..=16.0, 14.0..=32.0, 1.0..=5.0, 0.1..=0.8, 150.0..=600.0],
];

/// Draws `node_count` lines. The classes have their exact shares, in random order.
pub fn generate_lines(rng: &mut StdRng, node_count: u32, mix: LineMix) -> Vec<Line> {
    let class_limits = match mix {
        LineMix::Mixed => [0.45, 0.70, 0.88],
        LineMix::Slow => [0.05, 0.17, 0.45],
    };
    let mut lines: Vec<Line> = (0..node_count)
        .map(|index| {
            let quantile = (f64::from(index) + 0.5) / f64::from(node_count);
            let class = &CLASSES[class_limits.partition_point(|&limit| limit < quantile)];
            let [up, down, delay_ms, jitter_ms, loss_percent, buffer_ms] =
                class.clone().map(|range| round_to_thousandths(rng.random_range(range)));
            let (up_kbit, down_kbit) = ((up * 1000.0).round(), (down * 1000.0).round());
            Line { up_kbit, down_kbit, delay_ms, jitter_ms, loss_percent, buffer_ms }
        })
        .collect();
    lines.shuffle(rng);
    lines
}

/// Draws a connected graph of circles within regions. Both are ranges of consecutive nodes.
pub fn generate_links(rng: &mut StdRng, node_count: u32) -> Vec<Link> {
    let mut builder = GraphBuilder::new(node_count as usize, Vec::new(), MAX_FRIEND_COUNT);
    (1..node_count).for_each(|node| builder.try_link(node - 1, node));

    let mut circle_start = 0;
    while circle_start < node_count {
        let circle_end = node_count.min(circle_start + rng.random_range(CIRCLE_SIZE));
        for a in circle_start..circle_end {
            (a + 2..circle_end)
                .filter(|_| rng.random_bool(CIRCLE_DENSITY))
                .for_each(|b| builder.try_link(a, b));
        }
        circle_start = circle_end;
    }

    builder.link_circles(rng, |rng, _, degree| rng.random_range(DEGREE).saturating_sub(degree));
    builder.raise_to_min_degree(rng, 0..node_count);
    builder.links
}

/// Returns `links` with `friend_count` more fiber friends for each fiber node.
pub(super) fn add_fiber_links(
    rng: &mut StdRng,
    lines: &[Line],
    links: Vec<Link>,
    friend_count: usize,
) -> Vec<Link> {
    let mut builder = GraphBuilder::new(lines.len(), links, MAX_FRIEND_COUNT + friend_count);
    builder.link_circles(rng, |_, node, _| match lines[node as usize].classify() {
        LineClass::Fiber => friend_count,
        _ => 0,
    });
    builder.links
}

struct GraphBuilder {
    graph: Graph,
    links: Vec<Link>,
    max_degree: usize,
}

impl GraphBuilder {
    fn new(node_count: usize, links: Vec<Link>, max_degree: usize) -> Self {
        Self { graph: Graph::new(node_count, &links), links, max_degree }
    }

    /// Adds random links, mostly within regions. `count_links` returns how many a node with a given
    /// degree gets.
    fn link_circles(
        &mut self,
        rng: &mut StdRng,
        count_links: impl Fn(&mut StdRng, NodeId, usize) -> usize,
    ) {
        let node_count = self.graph.node_count() as NodeId;
        let region_size = REGION_SIZE.min(node_count.div_ceil(4));
        let mut national_ends = Vec::new();
        for region_start in (0..node_count).step_by(region_size as usize) {
            let mut regional_ends = Vec::new();
            for node in region_start..node_count.min(region_start + region_size) {
                for _ in 0..count_links(rng, node, self.get_degree(node)) {
                    match rng.random_bool(NATIONAL_SHARE) {
                        true => national_ends.push(node),
                        false => regional_ends.push(node),
                    }
                }
            }
            self.pair_ends(rng, regional_ends);
        }
        self.pair_ends(rng, national_ends);
    }

    fn get_degree(&self, node: NodeId) -> usize {
        self.graph.friends(node).len()
    }

    /// Adds the link unless it is a loop, exists, or exceeds a node's maximum degree.
    fn try_link(&mut self, a: NodeId, b: NodeId) {
        let has_capacity = self.get_degree(a).max(self.get_degree(b)) < self.max_degree;
        if a != b && has_capacity && !self.graph.friends(a).contains(&b) {
            self.graph.add_link(Link { a, b });
            self.links.push(Link { a, b });
        }
    }

    fn pair_ends(&mut self, rng: &mut StdRng, mut ends: Vec<NodeId>) {
        ends.shuffle(rng);
        ends.chunks_exact(2).for_each(|pair| self.try_link(pair[0], pair[1]));
    }

    /// Replaces the links that pairing rejected. Attempts are bounded, for the sake of networks
    /// with fewer nodes than the minimum degree.
    fn raise_to_min_degree(&mut self, rng: &mut StdRng, nodes: Range<NodeId>) {
        for node in nodes.clone() {
            for _ in 0..100 {
                if self.get_degree(node) >= *DEGREE.start() {
                    break;
                }
                self.try_link(node, rng.random_range(nodes.clone()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::LineClass;

    #[test]
    fn full_size_graph_has_reference_shape() {
        let graph = Graph::new(40_000, &generate_links(&mut StdRng::seed_from_u64(1), 40_000));
        assert!((0..40_000).all(|node| DEGREE.contains(&graph.friends(node).len())));
        assert!(!graph.compute_distances(0).contains(&Graph::UNREACHABLE));
        let shape = (graph.compute_clustering(), graph.estimate_mean_distance());
        assert!((0.29..0.32).contains(&shape.0) && (5.9..6.15).contains(&shape.1), "{shape:?}");
    }

    #[test]
    fn lines_are_classified_as_generated() {
        let lines = generate_lines(&mut StdRng::seed_from_u64(1), 1000, LineMix::Slow);
        let counts = [LineClass::Fiber, LineClass::Cable, LineClass::Mobile, LineClass::Adsl]
            .map(|class| lines.iter().filter(|line| line.classify() == class).count());
        assert_eq!(counts, [50, 120, 280, 550]);
    }
}
