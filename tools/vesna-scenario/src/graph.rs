//! The friend graph of a scenario.

use std::collections::VecDeque;

use crate::{Link, NodeId};

/// Adjacency lists.
#[derive(Clone, Debug)]
pub struct Graph {
    friends: Vec<Vec<NodeId>>,
}

impl Graph {
    /// The distance to a node that no path reaches.
    pub const UNREACHABLE: u16 = u16::MAX;

    /// Creates the graph of `node_count` nodes with these `links`.
    pub fn new(node_count: usize, links: &[Link]) -> Self {
        let mut graph = Self { friends: vec![Vec::new(); node_count] };
        links.iter().for_each(|&link| graph.add_link(link));
        graph
    }

    pub(crate) fn add_link(&mut self, Link { a, b }: Link) {
        self.friends[a as usize].push(b);
        self.friends[b as usize].push(a);
    }

    /// Returns the number of nodes.
    pub fn node_count(&self) -> usize {
        self.friends.len()
    }

    /// Returns the friends of `node`, in the order of the links.
    pub fn friends(&self, node: NodeId) -> &[NodeId] {
        &self.friends[node as usize]
    }

    /// Returns the number of hops from `origin` to every node.
    pub fn compute_distances(&self, origin: NodeId) -> Vec<u16> {
        let mut distances = vec![Self::UNREACHABLE; self.node_count()];
        distances[origin as usize] = 0;
        let mut queue = VecDeque::from([origin]);
        while let Some(node) = queue.pop_front() {
            for &friend in self.friends(node) {
                if distances[friend as usize] == Self::UNREACHABLE {
                    distances[friend as usize] = distances[node as usize].saturating_add(1);
                    queue.push_back(friend);
                }
            }
        }
        distances
    }

    /// Returns a label for each node. Two labels are equal if a path connects their nodes.
    pub fn label_components(&self) -> Vec<NodeId> {
        let mut labels = vec![None; self.node_count()];
        for origin in 0..self.node_count() as NodeId {
            let mut stack = vec![origin];
            while let Some(node) = stack.pop() {
                if labels[node as usize].is_none() {
                    labels[node as usize] = Some(origin);
                    stack.extend(self.friends(node));
                }
            }
        }
        labels.into_iter().flatten().collect()
    }

    /// Returns the mean distance between connected nodes, from about 50 evenly spaced origins.
    pub fn estimate_mean_distance(&self) -> f64 {
        let (sum, pair_count) = (0..self.node_count() as NodeId)
            .step_by(self.node_count().div_ceil(50).max(1))
            .flat_map(|origin| self.compute_distances(origin))
            .filter(|&distance| distance != 0 && distance != Self::UNREACHABLE)
            .fold((0.0, 0.0), |(sum, count), distance| (sum + f64::from(distance), count + 1.0));
        sum / f64::max(pair_count, 1.0)
    }

    /// Returns the mean share of a node's pairs of friends that are friends themselves.
    pub fn compute_clustering(&self) -> f64 {
        let compute_coefficient = |friends: &Vec<NodeId>| {
            let closed_count = friends
                .iter()
                .flat_map(|&friend| self.friends(friend))
                .filter(|other| friends.contains(other))
                .count();
            closed_count as f64 / (friends.len() * friends.len().saturating_sub(1)).max(1) as f64
        };
        self.friends.iter().map(compute_coefficient).sum::<f64>() / self.node_count() as f64
    }
}
