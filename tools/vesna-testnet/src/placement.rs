//! Which machine and port each node gets. Every machine computes the same placement.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use vesna_scenario::{EXTENT_LEN, Graph, NodeId, Scenario};

/// The ports of one machine's nodes. They stay below every system's ephemeral range.
const PORTS: std::ops::Range<u16> = 2000..16384;

/// The shared bytes of the fullest machine, relative to the mean, at which balancing stops.
const MAX_BYTES_RATIO: f64 = 1.1;

/// A node's machine, and its UDP address.
#[derive(Clone, Copy)]
pub(crate) struct Location {
    pub(crate) host_index: usize,
    pub(crate) address: SocketAddr,
}

/// Splits the nodes that are started evenly over `hosts`, and returns each node's location.
pub(crate) fn place_nodes(scenario: &Scenario, hosts: &[IpAddr]) -> Result<Vec<Location>> {
    let graph = Graph::new(scenario.lines.len(), &scenario.links);
    let mut host_indexes = partition_graph(scenario, &graph, hosts.len());
    balance_bytes(scenario, &graph, hosts.len(), &mut host_indexes);
    let mut free_ports = vec![PORTS; hosts.len()];
    let assign_port = |host_index: usize| {
        let address = SocketAddr::new(hosts[host_index], free_ports[host_index].next()?);
        Some(Location { host_index, address })
    };
    host_indexes.into_iter().map(assign_port).collect::<Option<_>>().with_context(|| {
        let (node_count, host_count, port_count) = (graph.node_count(), hosts.len(), PORTS.len());
        format!("{node_count} nodes do not fit {host_count} machines of at most {port_count} nodes")
    })
}

/// Returns the machine of each node. Each machine's set grows by the node that has the most friends
/// in it, which keeps circles of friends, and so most of their traffic, on one machine.
fn partition_graph(scenario: &Scenario, graph: &Graph, host_count: usize) -> Vec<usize> {
    let nodes = 0..graph.node_count() as NodeId;
    let mut started_nodes = nodes.filter(|&node| scenario.is_started(node));
    let started_count = started_nodes.clone().count();
    let mut host_indexes = vec![None; graph.node_count()];
    for host_index in 0..host_count {
        let mut placed_friend_counts = vec![0u32; graph.node_count()];
        let mut candidates = BinaryHeap::new();
        for _ in 0..(started_count + host_index) / host_count {
            let node = (std::iter::from_fn(|| candidates.pop()).map(|(_, Reverse(node))| node))
                .chain(&mut started_nodes)
                .find(|&node| host_indexes[node as usize].is_none())
                .expect("the machines' node counts add up to `started_count`");
            host_indexes[node as usize] = Some(host_index);
            for &friend in graph.friends(node).iter().filter(|&&node| scenario.is_started(node)) {
                placed_friend_counts[friend as usize] += 1;
                candidates.push((placed_friend_counts[friend as usize], Reverse(friend)));
            }
        }
    }
    // A node that is never started needs only an address.
    (0..).zip(host_indexes).map(|(node, index)| index.unwrap_or(node % host_count)).collect()
}

/// Exchanges large holders of the fullest machine for small ones of the emptiest, until none shares
/// much more than the mean. Libraries have a heavy tail, so few nodes leave their circles.
fn balance_bytes(
    scenario: &Scenario,
    graph: &Graph,
    host_count: usize,
    host_indexes: &mut [usize],
) {
    let mut node_bytes = vec![0u64; host_indexes.len()];
    for file in scenario.files.iter().filter(|file| file.size > EXTENT_LEN) {
        file.holders.iter().for_each(|&holder| node_bytes[holder as usize] += file.size);
    }
    let mut hosts = vec![Vec::new(); host_count];
    for node in (0..host_indexes.len()).filter(|&node| scenario.is_started(node as NodeId)) {
        hosts[host_indexes[node]].push(node);
    }
    let sum_bytes = |nodes: &Vec<usize>| nodes.iter().map(|&node| node_bytes[node]).sum::<u64>();
    let mean_bytes = hosts.iter().map(sum_bytes).sum::<u64>() / hosts.len() as u64;
    loop {
        hosts.sort_by_cached_key(sum_bytes);
        let [emptiest, .., fullest] = &mut hosts[..] else { return };
        let gap_bytes = sum_bytes(fullest) - sum_bytes(emptiest);
        let is_balanced = sum_bytes(fullest) as f64 <= MAX_BYTES_RATIO * mean_bytes as f64;
        let count_local_friends = |node: usize| {
            let friends = graph.friends(node as NodeId).iter();
            friends.filter(|&&friend| host_indexes[friend as usize] == host_indexes[node]).count()
        };
        let small = emptiest
            .iter_mut()
            .min_by_key(|node| (node_bytes[**node], count_local_friends(**node)));
        let Some(small) = small else { return };
        let ideal_bytes = node_bytes[*small] + gap_bytes / 2;
        let get_error = |node: usize| node_bytes[node].abs_diff(ideal_bytes);
        let Some(large) = fullest.iter_mut().min_by_key(|node| get_error(**node)) else { return };
        if is_balanced || get_error(*large) >= gap_bytes / 2 {
            return;
        }
        host_indexes.swap(*small, *large);
        std::mem::swap(small, large);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;
    use vesna_scenario::generate::{LineMix, Peak, generate_lines, generate_links};

    use super::*;

    #[test]
    fn placement_is_even_and_keeps_most_links_local() {
        let links = generate_links(&mut SeedableRng::seed_from_u64(1), 2003);
        let hosts: Vec<IpAddr> = (1..=12).map(|index| [127, 0, 0, index].into()).collect();
        let lines = generate_lines(&mut SeedableRng::seed_from_u64(1), 2003, LineMix::Mixed);
        let scenario = Scenario { lines, links: links.clone(), ..Scenario::default() };
        let locations = place_nodes(&scenario, &hosts).unwrap();
        assert_eq!(
            locations.iter().map(|location| location.address).collect::<HashSet<_>>().len(),
            2003
        );
        for host_index in 0..hosts.len() {
            let node_count =
                locations.iter().filter(|location| location.host_index == host_index).count();
            assert!((166..=167).contains(&node_count));
        }
        let get_host = |node: NodeId| locations[node as usize].host_index;
        let local_count = links.iter().filter(|link| get_host(link.a) == get_host(link.b)).count();
        assert!(local_count * 10 > links.len() * 6, "{local_count} of {}", links.len());
    }

    #[test]
    fn shared_bytes_are_balanced() {
        let scenario = Peak { node_count: 2000, fetch_load: 8.0, ..Peak::default() }.generate();
        let locations = place_nodes(&scenario, &[[127, 0, 0, 1].into(); 10]).unwrap();
        let mut host_bytes = [0; 10];
        for file in &scenario.files {
            for &holder in &file.holders {
                host_bytes[locations[holder as usize].host_index] += file.size;
            }
        }
        let mean_bytes = host_bytes.iter().sum::<u64>() / 10;
        assert!(host_bytes.iter().all(|bytes| bytes * 100 < mean_bytes * 111), "{host_bytes:?}");
    }
}
