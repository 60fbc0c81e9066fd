//! Which holders deposit their files, and with whom.

use std::collections::BTreeMap;

use crate::{NodeId, Scenario};

/// The share of its uplink, over all of `settle_s`, that a library may need. A deposit takes a
/// quarter of the line, so half of the time remains for other mirrors to copy it.
const MAX_UPLINK_SHARE: f64 = 0.125;

impl Scenario {
    /// Returns the custodian of each node that deposits its files before time 0.
    ///
    /// A holder deposits if it runs no mirror, has an entry that does, and can finish in time.
    pub fn list_custodians(&self) -> BTreeMap<NodeId, NodeId> {
        let Some(settle_s) = self.header.settle_s else { return BTreeMap::new() };
        let mut library_sizes = BTreeMap::<NodeId, u64>::new();
        for file in &self.files {
            file.holders
                .iter()
                .for_each(|&node| *library_sizes.entry(node).or_default() += file.size);
        }
        let mut custodians = self.find_mirror_entries(|node| self.mirror_bytes.contains_key(&node));
        custodians.retain(|&node, _| {
            let max_size = MAX_UPLINK_SHARE * self.lines[node as usize].up_kbit * 125.0 * settle_s;
            library_sizes.get(&node).is_some_and(|&size| size as f64 <= max_size)
        });
        custodians
    }

    /// Returns the fastest entry that `is_mirror` of each other node that has one.
    pub(crate) fn find_mirror_entries(
        &self,
        is_mirror: impl Fn(NodeId) -> bool,
    ) -> BTreeMap<NodeId, NodeId> {
        let clients = (0..).zip(self.list_entries()).filter(|&(node, _)| !is_mirror(node));
        let find_entry = |(node, entries): (NodeId, Vec<NodeId>)| {
            let mirrors = entries.into_iter().filter(|&entry| is_mirror(entry));
            Some((node, mirrors.max_by_key(|&entry| self.lines[entry as usize].up_kbit as u64)?))
        };
        clients.filter_map(find_entry).collect()
    }
}
