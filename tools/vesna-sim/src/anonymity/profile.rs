//! How far behind a suspect the ends of its link's routes are.
//!
//! A hit returns along the path of its query's first copy. So the tree of one flood holds the
//! route from that searcher to every possible source, which is far more routes than a simulation
//! could download over.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use rayon::prelude::*;
use vesna_scenario::LineClass;

use super::case::Role;
use super::fields::{SearchIndexes, iter_queries};
use super::testbed::Testbed;
use crate::{Message, NodeId};

/// Depths from this one less 1 count as one.
pub(super) const DEPTH_COUNT: usize = 6;

const NO_PARENT: u8 = u8::MAX;

/// The routes that cross one link.
pub(super) struct Profile {
    pub(super) class: LineClass,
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
        testbed: &Testbed,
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
                add_tree(&mut sums, flood, &parents, &is_suspect);
                sums
            })
            .collect();
        let mut totals = BTreeMap::<_, [f64; DEPTH_COUNT]>::new();
        for (key, weights) in partial_sums.into_iter().flatten() {
            totals.entry(key).or_default().iter_mut().zip(weights).for_each(|(a, b)| *a += b);
        }
        let mut profiles = Self::default();
        for ((is_source, suspect, _), weights) in totals {
            let list = if is_source { &mut profiles.source } else { &mut profiles.downloader };
            list.push(Profile { class: testbed.get_class(suspect), weights });
        }
        profiles
    }

    pub(super) fn get(&self, role: Role) -> &[Profile] {
        if role == Role::Source { &self.source } else { &self.downloader }
    }
}

/// Weights, by whether the suspect is on the source's side, the suspect and the observer.
type Sums = HashMap<(bool, NodeId, NodeId), [f64; DEPTH_COUNT]>;

fn add_tree(
    sums: &mut Sums,
    (origin, weight): (NodeId, f64),
    parents: &[Option<NodeId>],
    is_suspect: &[bool],
) {
    let mut children = vec![Vec::new(); parents.len()];
    for (node, parent) in (0..).zip(parents).filter(|&(node, _)| node != origin) {
        parent.inspect(|&parent| children[parent as usize].push(node));
    }
    let mut order = vec![(origin, origin, 0)];
    let mut index = 0;
    while let Some(&(node, _, depth)) = order.get(index) {
        order.extend(children[node as usize].iter().map(|&child| (child, node, depth + 1)));
        index += 1;
    }

    // The nodes in each subtree, by their depth in it.
    let mut subtrees = vec![[0.0; DEPTH_COUNT]; parents.len()];
    for &(node, parent, depth) in order[1..].iter().rev() {
        subtrees[node as usize][0] = weight;
        let subtree = subtrees[node as usize];
        for (level, sum) in subtree.into_iter().enumerate() {
            subtrees[parent as usize][(level + 1).min(DEPTH_COUNT - 1)] += sum;
        }
        if is_suspect[node as usize] {
            let weights = sums.entry((true, node, parent)).or_default();
            weights.iter_mut().zip(subtree).for_each(|(a, b)| *a += b);
        }
        if is_suspect[parent as usize] {
            let weights = sums.entry((false, parent, node)).or_default();
            weights[usize::min(depth - 1, DEPTH_COUNT - 1)] += subtree.iter().sum::<f64>();
        }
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
