//! What a friend learns by forcing a user to switch entries, as by cutting an entry's line.
//!
//! The observer is granted each entry that is its own friend and has carried the user's file. It
//! names the user if no other node is a friend of all of those. So each figure is an upper bound.

use std::time::Duration;

use rand::RngExt;

use super::testbed::Testbed;
use crate::NodeId;

/// The share of the nodes that are killed, and the time in which their clients switch.
const KILLED_SHARE: f64 = 0.1;
const SWITCH_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) fn run(testbed: &mut Testbed) -> String {
    let mut network = testbed.create_network(&[]);
    testbed.start_network(&mut network);
    for node in 0..testbed.node_count() {
        if testbed.rng.random_bool(KILLED_SHARE) {
            network.node_mut(node).kill();
        }
    }
    network.run_for(SWITCH_TIMEOUT);
    let find_switch = |user| {
        let (old, new) = (testbed.get_active_entry(user), network.node(user).get_active_entry()?);
        (old != new).then(|| (user, vec![old, new]))
    };
    let users = 0..testbed.node_count();
    let one_switch = compute_named_share(testbed, users.clone().filter_map(find_switch));
    let all_entries = users.map(|user| (user, network.node(user).entries().to_vec()));
    [
        format!("Holdings named after one forced switch: {:.1}%.", 100.0 * one_switch),
        format!(
            "After a switch to every entry: {:.1}%.",
            100.0 * compute_named_share(testbed, all_entries)
        ),
    ]
    .join("\n")
}

/// Returns the share of the untrusted friends that name a user, given the entries that it has used.
fn compute_named_share(
    testbed: &Testbed,
    used_entries: impl Iterator<Item = (NodeId, Vec<NodeId>)>,
) -> f64 {
    let (mut named_count, mut observer_count) = (0_u32, 0_u32);
    for (user, entries) in used_entries {
        for &observer in
            testbed.graph.friends(user).iter().filter(|&&friend| testbed.is_untrusted(friend, user))
        {
            let visible_entries: Vec<_> =
                entries.iter().filter(|&&entry| testbed.are_friends(observer, entry)).collect();
            let is_candidate = |&&node: &&NodeId| {
                node != observer
                    && visible_entries.iter().all(|&&entry| testbed.are_friends(entry, node))
            };
            let count_candidates =
                |&&entry| testbed.graph.friends(entry).iter().filter(is_candidate).count();
            named_count += u32::from(visible_entries.first().map(count_candidates) == Some(1));
            observer_count += 1;
        }
    }
    f64::from(named_count) / f64::from(observer_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_entry_names_nobody_and_each_further_one_names_more() {
        let testbed = &Testbed::generate(1000, 1, &Default::default());
        let entries = testbed.scenario.list_entries();
        let [one, two, all] = [1, 2, usize::MAX].map(|entry_count| {
            let used_entries =
                entries.iter().map(|list| list.iter().copied().take(entry_count).collect());
            compute_named_share(testbed, (0..).zip(used_entries))
        });
        assert!(one == 0.0 && 0.0 < two && two < all, "{one}, {two}, {all}");
    }
}
