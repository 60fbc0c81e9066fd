//! Which machine and port each node gets. Every machine computes the same placement.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use vesna_scenario::{Graph, NodeId, Scenario};

/// The ports of one machine's nodes. They stay below every system's ephemeral range.
const PORTS: std::ops::Range<u16> = 2000..16384;

/// A node's machine, and its UDP address.
#[derive(Clone, Copy)]
pub(crate) struct Location {
    pub(crate) host_index: usize,
    pub(crate) address: SocketAddr,
}

/// Splits the nodes that are started evenly over `hosts`, and returns each node's location.
///
/// Each machine's set grows by the node that has the most friends in it, which keeps circles of
/// friends, and so most of their traffic, on one machine.
pub(crate) fn place_nodes(scenario: &Scenario, hosts: &[IpAddr]) -> Result<Vec<Location>> {
    let graph = Graph::new(scenario.lines.len(), &scenario.links);
    let node_count = graph.node_count();
    let started_count = (0..node_count as NodeId).filter(|&node| scenario.is_started(node)).count();
    let mut locations = vec![None; node_count];
    for (host_index, &ip) in hosts.iter().enumerate() {
        let mut free_count = (started_count + host_index) / hosts.len();
        let mut ports = PORTS;
        let mut placed_friend_counts = vec![0u32; node_count];
        let mut candidates: BinaryHeap<_> = (0..node_count as NodeId)
            .filter(|&node| locations[node as usize].is_none())
            .map(|node| (0, Reverse(node)))
            .collect();
        // The last machine also takes the remaining nodes that only need an address.
        while (free_count > 0 || host_index + 1 == hosts.len())
            && let Some((_, Reverse(node))) = candidates.pop()
        {
            if locations[node as usize].is_some() {
                continue;
            }
            let port = ports.next().with_context(|| {
                let (host_count, port_count) = (hosts.len(), PORTS.len());
                format!("{node_count} nodes do not fit {host_count} machines of at most {port_count} nodes")
            })?;
            let address = SocketAddr::new(ip, port);
            locations[node as usize] = Some(Location { host_index, address });
            if scenario.is_started(node) {
                free_count -= 1;
                for &friend in graph.friends(node) {
                    placed_friend_counts[friend as usize] += 1;
                    candidates.push((placed_friend_counts[friend as usize], Reverse(friend)));
                }
            }
        }
    }
    Ok(locations.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;
    use vesna_scenario::generate::{LineMix, generate_lines, generate_links};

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
}
