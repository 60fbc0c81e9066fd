//! How far behind a suspect the ends of its link's routes are.
//!
//! A hit returns along the path of its query's first copy. So the tree of one flood holds the
//! route from that searcher to every possible source, which is far more routes than a simulation
//! could download over.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use rayon::prelude::*;

use super::case::{LinkKind, Role};
use super::fields::{SearchIndexes, iter_queries};
use super::testbed::Topology;
use crate::{Message, NodeId};

/// Depths from this one less 1 count as one.
pub(super) const DEPTH_COUNT: usize = 6;

const NO_PARENT: u8 = u8::MAX;

/// The routes that cross one link.
pub(super) struct Profile {
    pub(super) kind: LinkKind,
    /// Their relative number, by the real hops from the suspect to the end.
    pub(super) weights: [f64; DEPTH_COUNT],
}

#[derive(Default)]
pub(super) struct Profiles {
    pub(super) downloader: Vec<Profile>,
    pub(super) source: Vec<Profile>,
}

impl Profiles {
    /// Measures the links of `suspects`, if any two nodes are equally likely to be a route's ends.
    ///
    /// `floods` has the origin and the weight of each search, and `logs` has one entry per node.
    pub(super) fn from_floods(
        topology: &Topology<'_>,
        suspects: &[NodeId],
        floods: &[(NodeId, f64)],
        logs: &[&ParentLog],
    ) -> Self {
        let mut is_suspect = vec![false; logs.len()];
        suspects.iter().for_each(|&suspect| is_suspect[suspect as usize] = true);
        // Fixed chunks keep the order of the additions independent of the number of threads.
        let partial_sums: Vec<Sums> = (floods.par_iter().enumerate())
            .fold_chunks(256, Sums::default, |mut sums, (index, &flood)| {
                let parents: Vec<_> = logs.iter().map(|log| log.get_parent(index)).collect();
                Tree::build(topology, flood.0, parents).add_routes(&mut sums, flood.1, &is_suspect);
                sums
            })
            .collect();
        let mut totals = BTreeMap::<_, [f64; DEPTH_COUNT]>::new();
        for (key, weights) in partial_sums.into_iter().flatten() {
            totals.entry(key).or_default().iter_mut().zip(weights).for_each(|(a, b)| *a += b);
        }
        let mut profiles = Self::default();
        for ((is_source, suspect, observer), weights) in totals {
            let list = if is_source { &mut profiles.source } else { &mut profiles.downloader };
            list.push(Profile { kind: topology.get_kind((observer, suspect)), weights });
        }
        profiles
    }

    pub(super) fn get(&self, role: Role) -> &[Profile] {
        if role == Role::Source { &self.source } else { &self.downloader }
    }
}

/// Weights, by whether the suspect is on the source's side, the suspect and the observer.
type Sums = HashMap<(bool, NodeId, NodeId), [f64; DEPTH_COUNT]>;

/// The paths of one flood's first copies.
///
/// A vertex is a node as a relay. One more, the root, is the origin as the searcher.
struct Tree<'a> {
    topology: &'a Topology<'a>,
    origin: NodeId,
    /// For each vertex, its parent and its depth, if the flood reached it.
    positions: Vec<Option<(usize, usize)>>,
    /// The vertices that were reached, each after its parent.
    order: Vec<usize>,
}

impl<'a> Tree<'a> {
    fn build(topology: &'a Topology<'a>, origin: NodeId, parents: Vec<Option<NodeId>>) -> Self {
        let root = parents.len();
        let has_returned = parents[origin as usize].is_some();
        let mut children = vec![Vec::new(); root + 1];
        for (node, parent) in (0..).zip(parents).filter_map(|(node, it)| Some((node, it?))) {
            let is_first_hop =
                parent == origin && (!has_returned || topology.get_guard(origin) == Some(node));
            children[if is_first_hop { root } else { parent as usize }].push(node as usize);
        }
        let mut tree =
            Self { topology, origin, positions: vec![None; root + 1], order: vec![root] };
        tree.positions[root] = Some((root, 0));
        let mut index = 0;
        while let Some(&vertex) = tree.order.get(index) {
            for &child in &children[vertex] {
                tree.positions[child] = Some((vertex, tree.get_depth(vertex) + 1));
                tree.order.push(child);
            }
            index += 1;
        }
        tree
    }

    /// Adds the route to every other node, with `weight`, to the suspects' links that it crosses.
    fn add_routes(&self, sums: &mut Sums, weight: f64, is_suspect: &[bool]) {
        // For each vertex, the routes that pass through it, by their source's depth behind it.
        let mut subtrees = vec![[0.0; DEPTH_COUNT]; self.positions.len()];
        let own_route = std::array::from_fn(|depth| if depth == 0 { weight } else { 0.0 });
        let sources = self.order[1..].iter().filter(|&&vertex| vertex != self.origin as usize);
        let last_links = sources.map(|&source| (self.find_last_relay(source), source, true));
        let other_links = self.order[1..].iter().rev().map(|&it| (self.get_parent(it), it, false));

        for (parent, vertex, is_last) in last_links.chain(other_links) {
            let routes = if is_last { own_route } else { subtrees[vertex] };
            for (depth, sum) in routes.into_iter().enumerate() {
                subtrees[parent][(depth + 1).min(DEPTH_COUNT - 1)] += sum;
            }
            let [upstream, downstream] = [parent, vertex].map(|vertex| self.get_node(vertex));
            if is_suspect[downstream as usize] {
                let weights = sums.entry((true, downstream, upstream)).or_default();
                weights.iter_mut().zip(routes).for_each(|(a, b)| *a += b);
            }
            if is_suspect[upstream as usize] {
                let weights = sums.entry((false, upstream, downstream)).or_default();
                weights[self.get_depth(parent).min(DEPTH_COUNT - 1)] += routes.iter().sum::<f64>();
            }
        }
    }

    /// Returns the vertex whose copy `source` answers.
    ///
    /// It assumes that a guard behind its source gets no other copy in time, which overstates the
    /// source's share of its other links.
    fn find_last_relay(&self, source: usize) -> usize {
        let guard = self.topology.get_source_guard(source as NodeId).map(|guard| guard as usize);
        let has_copy = |&guard: &usize| self.positions[guard].is_some_and(|(it, _)| it != source);
        guard.filter(has_copy).unwrap_or(self.get_parent(source))
    }

    fn get_node(&self, vertex: usize) -> NodeId {
        if vertex == self.order[0] { self.origin } else { vertex as NodeId }
    }

    fn get_parent(&self, vertex: usize) -> usize {
        self.positions[vertex].unwrap_or_default().0
    }

    fn get_depth(&self, vertex: usize) -> usize {
        self.positions[vertex].unwrap_or_default().1
    }
}

/// The friend from which a node first received each search. No guesser reads it.
pub(super) struct ParentLog {
    friends: Vec<NodeId>,
    indexes: Arc<SearchIndexes>,
    /// For each search, an index into `friends`.
    parents: Vec<u8>,
}

impl ParentLog {
    pub(super) fn new(friends: &[NodeId], indexes: Arc<SearchIndexes>) -> Self {
        Self { friends: friends.to_vec(), parents: vec![NO_PARENT; indexes.len()], indexes }
    }

    pub(super) fn record_batch(&mut self, friend: NodeId, message: &Message) {
        let Some(friend_index) = self.friends.iter().position(|&it| it == friend) else { return };
        for index in iter_queries(message).filter_map(|query| self.indexes.find(query)) {
            if self.parents[index] == NO_PARENT {
                self.parents[index] = friend_index as u8;
            }
        }
    }

    fn get_parent(&self, search_index: usize) -> Option<NodeId> {
        self.friends.get(usize::from(self.parents[search_index])).copied()
    }
}
