//! The fetch rates that a scenario's lines allow, in a model that has flows instead of packets.
//!
//! In each step, the rates of all running fetches rise together in proportion to their weights. A
//! fetch whose routes are full gets another through the lines with the most spare capacity. That
//! takes knowledge of every line, which no node has. It is greedy, so the optimum is somewhat higher.
//! Searches, faults and new copies are ignored.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use clap::Args;
use vesna_scenario::{Graph, NodeId, Reachability, Scenario};

/// What the pacer, the packets' headers and a cell's routes and proof leave of a line for content.
const GOODPUT_SHARE: f64 = 0.86;

const STEP_S: f64 = 2.0;

/// A line with less spare capacity than this is full.
const MIN_SPARE_MBIT: f64 = 0.01;

/// The least increment of the rate at weight 1, and the increment as a share of that rate.
const MIN_INCREMENT_MBIT: f64 = 0.02;
const INCREMENT_SHARE: f64 = 0.12;

/// As in the protocol: the routes of one download, and its weight, which falls after its first 8 MB.
const MAX_ROUTE_COUNT: usize = 8;
const FULL_WEIGHT_MBIT: f64 = 67.0;
const MIN_WEIGHT: f64 = 0.125;

/// The assumptions of the model.
#[derive(Args)]
pub struct Options {
    /// The time of each fetch in which it gets no data.
    #[arg(long, default_value_t = 3.1)]
    pub start_s: f64,
    /// Limits a fetch only by the lines of its two ends and their entries.
    #[arg(long)]
    pub ignore_relays: bool,
}

/// The indexes of the lines that a route crosses: `n` for the uplink of node `n`, and that plus the
/// number of nodes for its downlink.
type Route = Vec<usize>;

struct Flow {
    at_s: f64,
    user: usize,
    user_entry: usize,
    /// Each with its entry.
    holders: Vec<(usize, usize)>,
    size_mbit: f64,
    received_mbit: f64,
    completed_s: Option<f64>,
    /// These two are for the current step.
    routes: Vec<Route>,
    rate_mbit: f64,
}

struct Lines<'a> {
    /// `None` if relays are ignored.
    graph: Option<&'a Graph>,
    capacities_mbit: Vec<f64>,
    spare_mbit: Vec<f64>,
}

/// Returns the rate in Mbit/s of each measured fetch that can reach a holder.
pub fn compute_rates(scenario: &Scenario, options: &Options) -> Vec<f64> {
    let reachability = Reachability::new(scenario);
    let uplinks = scenario.lines.iter().map(|line| line.up_kbit);
    let rates_kbit = uplinks.chain(scenario.lines.iter().map(|line| line.down_kbit));
    let mut lines = Lines {
        graph: (!options.ignore_relays).then_some(&reachability.graph),
        capacities_mbit: rates_kbit.map(|kbit| kbit * GOODPUT_SHARE / 1000.0).collect(),
        spare_mbit: Vec::new(),
    };
    let mut flows = list_flows(scenario, &reachability);
    let header = &scenario.header;
    let step_count = (header.duration_s / STEP_S) as u32;
    for now_s in (0..step_count).map(|step| f64::from(step) * STEP_S) {
        let mut running = Vec::from_iter(flows.iter_mut().filter(|flow| {
            flow.completed_s.is_none() && flow.at_s + options.start_s <= now_s + STEP_S / 2.0
        }));
        lines.allocate_rates(&mut running);
        for flow in running {
            let missing_mbit = flow.size_mbit - flow.received_mbit;
            if flow.rate_mbit * STEP_S >= missing_mbit {
                let from_s = now_s.max(flow.at_s + options.start_s);
                flow.completed_s = Some(from_s + missing_mbit / flow.rate_mbit);
            }
            flow.received_mbit += missing_mbit.min(flow.rate_mbit * STEP_S);
        }
    }
    let until_s = header.measure_fetches_until_s.unwrap_or(header.duration_s);
    (flows.iter().filter(|flow| (header.measure_from_s..until_s).contains(&flow.at_s)))
        .map(|flow| {
            flow.received_mbit / (flow.completed_s.unwrap_or(header.duration_s) - flow.at_s)
        })
        .collect()
}

/// Returns the fetches that can reach a holder. Each end uses its online entry with the fastest uplink.
fn list_flows(scenario: &Scenario, reachability: &Reachability) -> Vec<Flow> {
    let get_uplink = |node: NodeId| scenario.lines[node as usize].up_kbit;
    let entries = Vec::from_iter(scenario.list_entries().into_iter().map(|entries| {
        let online = entries.into_iter().filter(|entry| !scenario.offline_nodes.contains(entry));
        online.max_by(|&a, &b| get_uplink(a).total_cmp(&get_uplink(b)))
    }));
    let add_entry = |node: NodeId| Some((node as usize, entries[node as usize]? as usize));
    let files: HashMap<_, _> = scenario.files.iter().map(|file| (&file.id, file)).collect();
    let flows = scenario.fetches().filter_map(|fetch| {
        let file = files[&fetch.file];
        let (user, user_entry) = add_entry(fetch.node)?;
        let holders = (file.holders.iter().copied()).filter(|&holder| {
            holder != fetch.node && reachability.is_connected(fetch.node, holder)
        });
        Some(Flow {
            at_s: fetch.at_s,
            user,
            user_entry,
            holders: holders.filter_map(add_entry).collect(),
            size_mbit: file.size as f64 * 8e-6,
            received_mbit: 0.0,
            completed_s: None,
            routes: Vec::new(),
            rate_mbit: 0.0,
        })
    });
    flows.filter(|flow| !flow.holders.is_empty()).collect()
}

impl Lines<'_> {
    /// Divides all lines anew among `flows`.
    fn allocate_rates(&mut self, flows: &mut [&mut Flow]) {
        self.spare_mbit.clone_from(&self.capacities_mbit);
        for flow in flows.iter_mut() {
            (flow.routes, flow.rate_mbit) = (Vec::new(), 0.0);
        }
        let (mut growing, mut level_mbit) = (Vec::from_iter(flows), 0.0);
        while !growing.is_empty() {
            let increment_mbit = MIN_INCREMENT_MBIT.max(INCREMENT_SHARE * level_mbit);
            level_mbit += increment_mbit;
            growing.retain_mut(|flow| {
                let weight = (FULL_WEIGHT_MBIT / flow.received_mbit).clamp(MIN_WEIGHT, 1.0);
                self.add_rate(flow, weight * increment_mbit)
            });
        }
    }

    /// Adds up to `missing_mbit` to the rate of `flow`, and returns whether it got all of that.
    fn add_rate(&mut self, flow: &mut Flow, mut missing_mbit: f64) -> bool {
        for index in 0..MAX_ROUTE_COUNT {
            if index == flow.routes.len() {
                let Some(route) = self.find_route(flow) else { return false };
                flow.routes.push(route);
            }
            let route = &flow.routes[index];
            let spare_rates = route.iter().map(|&line| self.spare_mbit[line]);
            let added_mbit = spare_rates.fold(missing_mbit, f64::min).max(0.0);
            route.iter().for_each(|&line| self.spare_mbit[line] -= added_mbit);
            flow.rate_mbit += added_mbit;
            missing_mbit -= added_mbit;
            if missing_mbit <= 0.0 {
                return true;
            }
        }
        false
    }

    /// Returns the cheapest route for `flow` on which no line is full.
    fn find_route(&self, flow: &Flow) -> Option<Route> {
        let downlink = self.capacities_mbit.len() / 2 + flow.user;
        self.compute_cost(downlink).and(self.compute_cost(flow.user_entry))?;
        let next_hops = self.graph.map(|graph| self.find_next_hops(graph, flow.user_entry));
        let holders = flow.holders.iter().filter_map(|&(holder, entry)| {
            let entry_cost = match &next_hops {
                Some(next_hops) => next_hops[entry]?.0,
                None => self.compute_cost(entry)?,
            };
            Some((self.compute_cost(holder)? + entry_cost, holder, entry))
        });
        let (_, holder, mut relay) = holders.min()?;
        let mut route = vec![downlink, holder, relay];
        while relay != flow.user_entry {
            relay = match &next_hops {
                Some(next_hops) => next_hops[relay]?.1,
                None => flow.user_entry,
            };
            route.push(relay);
        }
        Some(route)
    }

    /// Returns for each relay the cost of its cheapest path to `target`, and the next relay on it.
    fn find_next_hops(&self, graph: &Graph, target: usize) -> Vec<Option<(u64, usize)>> {
        let mut next_hops = vec![None; graph.node_count()];
        next_hops[target] = Some((0, target));
        let mut queue = BinaryHeap::from([Reverse((0, target))]);
        while let Some(Reverse((path_cost, relay))) = queue.pop() {
            for friend in graph.friends(relay as NodeId).iter().map(|&friend| friend as usize) {
                // The cost belongs to the relay and not to the link, so the first path is the cheapest.
                if next_hops[friend].is_none()
                    && let Some(cost) = self.compute_cost(friend)
                {
                    next_hops[friend] = Some((path_cost + cost, relay));
                    queue.push(Reverse((path_cost + cost, friend)));
                }
            }
        }
        next_hops
    }

    /// Returns the cost of crossing `line`, which is high if it is slow or busy, unless it is full.
    fn compute_cost(&self, line: usize) -> Option<u64> {
        let (spare_mbit, capacity_mbit) = (self.spare_mbit[line], self.capacities_mbit[line]);
        (spare_mbit > MIN_SPARE_MBIT).then(|| (1e4 + 5e5 / spare_mbit + 1e6 / capacity_mbit) as u64)
    }
}

#[cfg(test)]
mod tests {
    use vesna_scenario::Link;
    use vesna_scenario::generate::build_idle_hops;

    use super::*;

    /// Asserts the rate of the line that would give the only fetch of `scenario` its goodput.
    #[track_caller]
    fn assert_line_rate(scenario: &Scenario, ignore_relays: bool, expected_mbit: f64) {
        let rates = compute_rates(scenario, &Options { start_s: 1.0, ignore_relays });
        let line_mbit = rates[0] / GOODPUT_SHARE;
        assert!((0.97..=1.0).contains(&(line_mbit / expected_mbit)), "{rates:?}");
    }

    #[test]
    fn slow_relay_limits_a_fetch_and_a_parallel_one_adds_its_uplink() {
        // Nodes 0 to 7 form a line of 20 Mbit/s, with the user at its start.
        let mut scenario = build_idle_hops();
        scenario.actions.drain(..2);
        scenario.lines[3].up_kbit = 5000.0;
        assert_line_rate(&scenario, true, 20.0);
        assert_line_rate(&scenario, false, 5.0);
        scenario.lines.push(scenario.lines[3]);
        scenario.links.extend([Link { a: 2, b: 8 }, Link { a: 8, b: 4 }]);
        assert_line_rate(&scenario, false, 10.0);
    }
}
