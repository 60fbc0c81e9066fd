//! What a scenario's lines would allow.
//!
//! The fair rates come from progressive filling: all downloads grow in equal steps, each step over
//! any path from any holder that still has the capacity, until no path is left. The result is a
//! feasible allocation, so the true max-min optimum is at least as high. It ignores loss, headers,
//! start-up time and copies made during the run.

use serde::Serialize;

use super::Distribution;
use super::run::Run;
use crate::{Graph, NodeId};

/// The size of one query body, in bytes.
const QUERY_LEN: f64 = 260.0;

/// The first step of every download, in Mbit/s.
const FIRST_STEP_MBIT: f64 = 0.02;

/// A step as a share of the rate so far, which bounds the error of the result.
const STEP_SHARE: f64 = 0.1;

/// A path's relays must have this many steps to spare. Trying the larger margins first keeps weak
/// lines free for the downloads that have no other way.
const RELAY_MARGINS: [f64; 3] = [32.0, 6.0, 1.0];

/// The moments, as shares of the measured time, whose running fetches are allocated rates.
const SNAPSHOTS: [f64; 3] = [0.25, 0.5, 0.75];

/// The limits that the lines set.
#[derive(Clone, Debug, Serialize)]
pub struct Roofline {
    /// The upload per node at which each node receives one body of each query, in Mbit/s.
    pub search_floor_mbit: f64,
    /// The max-min fair rates of the fetches that were running at three moments, with ideal
    /// routes, on the capacity that the search floor leaves.
    pub fair_rate_mbit: Distribution,
}

impl Roofline {
    pub(super) fn build(runs: &[Run<'_>]) -> Self {
        let snapshots = runs.iter().flat_map(|run| SNAPSHOTS.map(|share| (run, share)));
        Self {
            search_floor_mbit: runs.iter().map(compute_floor).collect::<Distribution>().mean,
            fair_rate_mbit: snapshots.flat_map(|(run, at)| compute_fair_rates(run, at)).collect(),
        }
    }
}

fn compute_floor(run: &Run<'_>) -> f64 {
    super::to_mbit(run.operations.len() as f64 * QUERY_LEN, run.scenario.header.duration_s)
}

fn compute_fair_rates(run: &Run<'_>, share: f64) -> Vec<f64> {
    let span = run.get_measured_span();
    let t_s = span.start + share * (span.end - span.start);
    let mut downloads: Vec<(NodeId, &[NodeId])> = (run.get_fetches())
        .filter(|(_, operation)| (operation.issued_s..operation.ended_s).contains(&t_s))
        .map(|(fetch, _)| (fetch.node, &run.files[&fetch.file].holders[..]))
        .filter(|(node, holders)| !holders.contains(node))
        .collect();
    let floor_mbit = compute_floor(run);
    let get_spare = |kbit: f64| (kbit / 1000.0 - floor_mbit).max(kbit / 2000.0);
    let mut network = ResidualNetwork {
        graph: &run.graph,
        up_mbit: run.scenario.lines.iter().map(|line| get_spare(line.up_kbit)).collect(),
        down_mbit: run.scenario.lines.iter().map(|line| get_spare(line.down_kbit)).collect(),
        visits: vec![Visit::default(); run.graph.node_count()],
        search_number: 0,
    };
    let mut rates = Vec::new();
    let mut level_mbit = 0.0;
    while !downloads.is_empty() {
        let step_mbit = FIRST_STEP_MBIT.max(level_mbit * STEP_SHARE);
        downloads.retain(|&(node, holders)| {
            let has_grown = network.try_reserve(node, holders, step_mbit);
            rates.extend((!has_grown).then_some(level_mbit));
            has_grown
        });
        level_mbit += step_mbit;
    }
    rates
}

struct ResidualNetwork<'a> {
    graph: &'a Graph,
    up_mbit: Vec<f64>,
    down_mbit: Vec<f64>,
    visits: Vec<Visit>,
    search_number: u64,
}

/// A node's state in the path search with this number. A root is its own parent.
#[derive(Clone, Copy, Default)]
struct Visit {
    search_number: u64,
    side: usize,
    parent: NodeId,
}

impl ResidualNetwork<'_> {
    fn try_reserve(&mut self, node: NodeId, holders: &[NodeId], step_mbit: f64) -> bool {
        let best_mbit = holders.iter().map(|&it| self.up_mbit[it as usize]).fold(0.0, f64::max);
        if best_mbit.min(self.down_mbit[node as usize]) < step_mbit {
            return false;
        }
        let path = RELAY_MARGINS.into_iter().find_map(|margin| {
            let min_mbit = margin * step_mbit;
            let is_usable = |&&it: &&NodeId| self.up_mbit[it as usize] >= min_mbit.min(best_mbit);
            let sources = holders.iter().filter(is_usable).copied().collect();
            self.find_path([sources, vec![node]], min_mbit)
        });
        for hop in path.iter().flat_map(|path| path.windows(2)) {
            self.up_mbit[hop[0] as usize] -= step_mbit;
            self.down_mbit[hop[1] as usize] -= step_mbit;
        }
        path.is_some()
    }

    /// Searches breadth first from both sides, through relays that have `min_mbit` to spare.
    fn find_path(&mut self, mut frontiers: [Vec<NodeId>; 2], min_mbit: f64) -> Option<Vec<NodeId>> {
        self.search_number += 1;
        let search_number = self.search_number;
        for (side, frontier) in frontiers.iter().enumerate() {
            for &root in frontier {
                self.visits[root as usize] = Visit { search_number, side, parent: root };
            }
        }
        while frontiers.iter().all(|frontier| !frontier.is_empty()) {
            let side = usize::from(frontiers[1].len() < frontiers[0].len());
            for parent in std::mem::take(&mut frontiers[side]) {
                for &friend in self.graph.friends(parent) {
                    let (index, visit) = (friend as usize, self.visits[friend as usize]);
                    if visit.search_number != search_number {
                        if self.up_mbit[index].min(self.down_mbit[index]) >= min_mbit {
                            self.visits[index] = Visit { search_number, side, parent };
                            frontiers[side].push(friend);
                        }
                    } else if visit.side != side {
                        let ends = if side == 0 { [parent, friend] } else { [friend, parent] };
                        let [upstream, downstream] = ends.map(|end| self.trace_to_root(end));
                        return Some(upstream.into_iter().rev().chain(downstream).collect());
                    }
                }
            }
        }
        None
    }

    fn trace_to_root(&self, node: NodeId) -> Vec<NodeId> {
        let get_parent = |&it: &NodeId| Some(self.visits[it as usize].parent).filter(|&p| p != it);
        std::iter::successors(Some(node), get_parent).collect()
    }
}
