//! Which friends each node uses as its entries.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::{Graph, NodeId, Scenario};

/// The fewest entries that the rule gives a node with enough friends.
pub(crate) const MIN_ENTRY_COUNT: usize = 2;

/// Selects the trusted friends. It is fixed, so that every machine and tool derives the same ones.
const TRUST_SEED: u64 = 1;

impl Scenario {
    /// Returns the entries of each node.
    ///
    /// A node without an `entries` field trusts a random half of its friends, but at least two.
    /// All of those are its entries, fastest uplink first.
    pub fn list_entries(&self) -> Vec<Vec<NodeId>> {
        let graph = Graph::new(self.lines.len(), &self.links);
        let get_up_kbit = |node: &NodeId| self.lines[*node as usize].up_kbit;
        let mut rng = StdRng::seed_from_u64(TRUST_SEED);
        let select_entries = |node| {
            let mut friends = graph.friends(node).to_vec();
            friends.shuffle(&mut rng);
            friends.truncate(friends.len().div_ceil(2).max(MIN_ENTRY_COUNT));
            friends.sort_by(|left, right| get_up_kbit(right).total_cmp(&get_up_kbit(left)));
            self.entries.get(&node).cloned().unwrap_or(friends)
        };
        (0..self.lines.len() as NodeId).map(select_entries).collect()
    }

    /// Returns the online entry with the fastest uplink of each node that has one. A node is
    /// expected to make that one active.
    pub fn list_fastest_entries(&self) -> Vec<Option<NodeId>> {
        let get_up_kbit = |node: &NodeId| self.lines[*node as usize].up_kbit;
        let compare =
            |left: &NodeId, right: &NodeId| get_up_kbit(right).total_cmp(&get_up_kbit(left));
        let is_online = |node: &NodeId| !self.offline_nodes.contains(node);
        (self.list_entries().into_iter())
            .map(|entries| entries.into_iter().filter(is_online).min_by(compare))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::Peak;

    #[test]
    fn rule_takes_half_of_the_friends_and_explicit_entries_override_it() {
        let mut scenario = Peak { node_count: 1000, duration_s: 1.0, ..Peak::default() }.generate();
        scenario.entries.clear();
        let graph = Graph::new(1000, &scenario.links);
        let get_up_kbit = |node: &NodeId| scenario.lines[*node as usize].up_kbit;
        let entries = scenario.list_entries();
        let mut fastest_friend_count = 0;
        for (node, entries) in (0..).zip(&entries) {
            let friends = graph.friends(node);
            assert_eq!(entries.len(), friends.len().div_ceil(2));
            assert!(entries.iter().all(|entry| friends.contains(entry)));
            let count_faster = |entry| {
                friends.iter().filter(|friend| get_up_kbit(friend) > get_up_kbit(entry)).count()
            };
            assert!(count_faster(&entries[0]) <= count_faster(&entries[1]));
            assert!(count_faster(&entries[1]) <= friends.len() / 2 + 1);
            fastest_friend_count += usize::from(count_faster(&entries[0]) == 0);
        }
        assert!((480..580).contains(&fastest_friend_count), "{fastest_friend_count}");

        scenario.entries.insert(0, vec![1]);
        assert_eq!(scenario.list_entries()[0], [1]);
        assert_eq!(scenario.list_entries()[1..], entries[1..]);
    }
}
