//! Which nodes can reach each other while the `is_offline` nodes are gone. Faults are ignored.

use crate::{File, Graph, Link, NodeId, Scenario};

/// The part of a scenario's network that runs after time 0.
pub struct Reachability {
    /// The friendships between online nodes.
    pub graph: Graph,
    /// The connected component of each online node that has an online entry.
    components: Vec<Option<NodeId>>,
}

impl Reachability {
    /// Analyzes the network of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let is_online = |node: &NodeId| !scenario.offline_nodes.contains(node);
        let links = scenario.links.iter().filter(|link| is_online(&link.a) && is_online(&link.b));
        let graph = Graph::new(scenario.lines.len(), &links.copied().collect::<Vec<Link>>());
        let components = (0..)
            .zip(graph.label_components())
            .zip(scenario.list_entries())
            .map(|((node, label), entries)| {
                (is_online(&node) && entries.iter().any(is_online)).then_some(label)
            })
            .collect();
        Self { graph, components }
    }

    /// Returns whether `node` and at least one of its entries are online.
    pub fn has_entry(&self, node: NodeId) -> bool {
        self.components[node as usize].is_some()
    }

    /// Returns whether a query of `searcher` can reach the endpoint of `holder`.
    pub fn is_connected(&self, searcher: NodeId, holder: NodeId) -> bool {
        self.has_entry(searcher)
            && self.components[searcher as usize] == self.components[holder as usize]
    }

    /// Returns whether `searcher` can reach a holder of `file`.
    pub fn has_holder(&self, searcher: NodeId, file: &File) -> bool {
        file.holders.iter().any(|&holder| self.is_connected(searcher, holder))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::build_idle_hops;

    #[test]
    fn offline_node_splits_a_line_and_disconnects_its_client() {
        let mut scenario = build_idle_hops();
        scenario.offline_nodes.insert(3);
        scenario.entries.insert(4, vec![3]);
        let reachability = Reachability::new(&scenario);
        let list_holders = |searcher| -> Vec<NodeId> {
            (0..8).filter(|&holder| reachability.is_connected(searcher, holder)).collect()
        };
        assert_eq!(list_holders(0), [0, 1, 2]);
        assert_eq!(list_holders(7), [5, 6, 7]);
        assert!(list_holders(3).is_empty() && list_holders(4).is_empty());
    }
}
