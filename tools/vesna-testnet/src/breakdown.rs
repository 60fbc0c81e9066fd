//! Where the time of the fetches went, and which line limited them.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;

use serde::Serialize;
use vesna_scenario::report::{FetchOutcome, FetchSample, compute_line_bound_mbit};
use vesna_scenario::{File, Graph, Id, NodeId, Scenario};

use crate::line::LineLoad;

/// A line counts as full at this mean load.
const FULL_PERCENT: f64 = 80.0;

/// The groups of fetches, as ranges of percentiles of their rate.
const GROUPS: [(&str, Range<usize>); 4] =
    [("all", 0..100), ("typical", 45..55), ("slowest 5%", 0..5), ("slowest 1%", 0..1)];

/// What limited a fetch. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Cause {
    /// The fetch failed, or verified nothing.
    NoData,
    /// The search and the first byte took over half of the time.
    StartUp,
    OwnDownlink,
    EntryUplink,
    /// The uplink of each online holder, or that of its entry, was full.
    HolderUplinks,
    /// The uplinks of the entry's other friends were full, taken together.
    UplinksOfEntryFriends,
    /// No line near an end was full, and a circuit broke.
    BrokenCircuit,
    /// No line near an end was full.
    RelaysOrProtocol,
}

/// The means of one group of fetches.
#[derive(Debug, Serialize)]
pub(crate) struct FetchGroup {
    name: &'static str,
    fetch_count: usize,
    size_mb: f64,
    rate_mbit: f64,
    /// The rate that the lines of the ends and of their entries allow a fetch that is alone.
    limit_mbit: f64,
    search_s: f64,
    first_byte_s: f64,
    ramp_up_s: f64,
    /// From the end of the ramp-up to the completion, or to the end of the run.
    transfer_s: f64,
    /// The CPU use of the machines that ran the downloaders.
    machine_cpu_percent: f64,
    causes: BTreeMap<Cause, usize>,
}

/// A scenario with the measured loads of its lines and machines.
pub(crate) struct Network<'a> {
    scenario: &'a Scenario,
    graph: Graph,
    entries: Vec<Option<NodeId>>,
    files: HashMap<&'a Id, &'a File>,
    loads: HashMap<NodeId, LineLoad>,
    cpu_percents: HashMap<NodeId, f64>,
}

impl<'a> Network<'a> {
    /// `cpu_percents` has the CPU use of each node's machine.
    pub(crate) fn new(
        scenario: &'a Scenario,
        loads: Vec<LineLoad>,
        cpu_percents: HashMap<NodeId, f64>,
    ) -> Self {
        Self {
            scenario,
            graph: Graph::new(scenario.lines.len(), &scenario.links),
            entries: scenario.list_fastest_entries(),
            files: scenario.files.iter().map(|file| (&file.id, file)).collect(),
            loads: loads.into_iter().map(|load| (load.node, load)).collect(),
            cpu_percents,
        }
    }

    /// Summarizes `samples`, which are sorted by their rate.
    pub(crate) fn build_groups(&self, samples: &[FetchSample]) -> Vec<FetchGroup> {
        let to_index = |percent: usize| samples.len() * percent / 100;
        (GROUPS.into_iter())
            .map(|(name, range)| (name, &samples[to_index(range.start)..to_index(range.end)]))
            .filter(|(_, samples)| !samples.is_empty())
            .map(|(name, samples)| self.build_group(name, samples))
            .collect()
    }

    fn build_group(&self, name: &'static str, samples: &[FetchSample]) -> FetchGroup {
        let compute_mean = |get: &dyn Fn(&FetchSample) -> f64| {
            samples.iter().map(get).sum::<f64>() / samples.len() as f64
        };
        let [search_s, first_byte_s, ramp_up_s, transfer_s] =
            [0, 1, 2, 3].map(|index| compute_mean(&|sample| split_phases(sample)[index]));
        let mut causes = BTreeMap::new();
        samples.iter().for_each(|sample| *causes.entry(self.find_cause(sample)).or_default() += 1);
        FetchGroup {
            name,
            fetch_count: samples.len(),
            size_mb: compute_mean(&|sample| sample.size as f64 / 1e6),
            rate_mbit: compute_mean(&|sample| sample.rate_mbit),
            limit_mbit: compute_mean(&|sample| self.compute_limit_mbit(sample)),
            search_s,
            first_byte_s,
            ramp_up_s,
            transfer_s,
            machine_cpu_percent: compute_mean(&|sample| {
                self.cpu_percents.get(&sample.node).copied().unwrap_or(0.0)
            }),
            causes,
        }
    }

    fn get_up_kbit(&self, node: NodeId) -> f64 {
        self.scenario.lines[node as usize].up_kbit
    }

    /// Returns each holder that is online and has an entry, with that entry.
    fn list_sources(&self, sample: &FetchSample) -> impl Iterator<Item = [NodeId; 2]> {
        (self.files[&sample.file].holders.iter())
            .filter(|holder| !self.scenario.offline_nodes.contains(holder))
            .filter_map(|&holder| Some([holder, self.entries[holder as usize]?]))
    }

    fn compute_limit_mbit(&self, sample: &FetchSample) -> f64 {
        let source_kbit = (self.list_sources(sample))
            .map(|[holder, entry]| self.get_up_kbit(holder).min(self.get_up_kbit(entry)))
            .sum();
        let entry_kbit = self.entries[sample.node as usize].map_or(0.0, |id| self.get_up_kbit(id));
        compute_line_bound_mbit(sample.size, sample.node_down_kbit.min(entry_kbit).min(source_kbit))
    }

    fn find_cause(&self, sample: &FetchSample) -> Cause {
        let [search_s, first_byte_s, ..] = split_phases(sample);
        let span = sample.issued_s + search_s + first_byte_s..sample.ended_s;
        let get_up_percent = |node: NodeId| {
            self.loads.get(&node).map_or(0.0, |load| load.up.compute_mean_percent(&span))
        };
        let is_uplink_full = |node: NodeId| get_up_percent(node) >= FULL_PERCENT;
        let is_downlink_full = (self.loads.get(&sample.node))
            .is_some_and(|load| load.down.compute_mean_percent(&span) >= FULL_PERCENT);
        let entry = self.entries[sample.node as usize];
        let surplus_of_entry_friends: f64 = (entry.iter())
            .flat_map(|&entry| self.graph.friends(entry))
            .filter(|&&node| node != sample.node && !self.scenario.offline_nodes.contains(&node))
            .map(|&node| (get_up_percent(node) - FULL_PERCENT) * self.get_up_kbit(node))
            .sum();

        if sample.outcome == FetchOutcome::Failed || sample.first_byte_s.is_none() {
            Cause::NoData
        } else if search_s + first_byte_s > span.end - span.start {
            Cause::StartUp
        } else if is_downlink_full {
            Cause::OwnDownlink
        } else if entry.is_some_and(is_uplink_full) {
            Cause::EntryUplink
        } else if self.list_sources(sample).all(|nodes| nodes.into_iter().any(is_uplink_full)) {
            Cause::HolderUplinks
        } else if surplus_of_entry_friends > 0.0 {
            Cause::UplinksOfEntryFriends
        } else if sample.break_count > 0 {
            Cause::BrokenCircuit
        } else {
            Cause::RelaysOrProtocol
        }
    }
}

/// Returns the seconds of the search, the first byte, the ramp-up and the transfer. A phase that
/// did not end has all the remaining time.
fn split_phases(sample: &FetchSample) -> [f64; 4] {
    let mut remaining_s = sample.ended_s - sample.issued_s;
    [sample.search_s, sample.first_byte_s, sample.ramp_up_s.or(Some(0.0)), None].map(|phase_s| {
        let phase_s = phase_s.unwrap_or(remaining_s).min(remaining_s);
        remaining_s -= phase_s;
        phase_s
    })
}

impl fmt::Display for FetchGroup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, fetch_count, size_mb, rate_mbit, limit_mbit, .. } = self;
        let Self { search_s, first_byte_s, ramp_up_s, transfer_s, .. } = self;
        write!(
            formatter,
            "{name}: {fetch_count} fetches of {size_mb:.0} MB at {rate_mbit:.2} of {limit_mbit:.2} \
             Mbit/s; search {search_s:.2} s, first byte {first_byte_s:.2} s, ramp-up \
             {ramp_up_s:.2} s, transfer {transfer_s:.1} s; limited by"
        )?;
        self.causes.iter().try_for_each(|(cause, count)| {
            write!(formatter, " {cause:?} {:.0}%", 100.0 * *count as f64 / *fetch_count as f64)
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use vesna_scenario::{Report, read_history};

    use super::*;

    /// Node 0 fetches 10 MB from node 4 on a line of five nodes. Its entry uploads 10 Mbit/s.
    fn build_fetch(first_byte_at_s: u32) -> (Scenario, FetchSample) {
        let mut records = vec![json!({"type": "scenario", "name": "line", "duration_s": 20})];
        records.extend([20_000, 10_000, 20_000, 20_000, 20_000].iter().zip(0..).map(|(up, id)| {
            json!({"type": "node", "id": id, "up_kbit": up, "down_kbit": 50_000, "delay_ms": 1,
                   "jitter_ms": 0, "loss_percent": 0, "buffer_ms": 50})
        }));
        records.extend((1..5).map(|b| json!({"type": "link", "a": b - 1, "b": b})));
        records.extend([
            json!({"type": "file", "id": 0, "name": "a", "size": 10_000_000, "holders": [4]}),
            json!({"type": "fetch", "id": 0, "at_s": 0, "node": 0, "query": "a", "file": 0}),
        ]);
        let events = [
            json!({"event": "issued", "op": 0, "t_s": 0}),
            json!({"event": "result", "op": 0, "t_s": 2, "file": 0}),
            json!({"event": "progress", "op": 0, "t_s": first_byte_at_s, "verified_bytes": 1}),
            json!({"event": "completed", "op": 0, "t_s": 20, "blake3": "00"}),
        ];
        let to_text = |values: &[serde_json::Value]| -> String {
            values.iter().map(|value| format!("{value}\n")).collect()
        };
        let scenario = Scenario::read(to_text(&records).as_bytes()).unwrap();
        let history = read_history(to_text(&events).as_bytes()).unwrap();
        let sample = Report::build(&[(&scenario, &history)]).fetch.samples.remove(0);
        (scenario, sample)
    }

    /// Summarizes that fetch, with the `direction` of the line of `full_node` full from 5 s on.
    fn build_group(first_byte_at_s: u32, full_node: NodeId, direction: &str) -> FetchGroup {
        let (scenario, sample) = build_fetch(first_byte_at_s);
        let mut load = json!({"node": full_node, "up": [], "down": []});
        load[direction] = json!([0, 100, 100, 100]);
        let loads = vec![serde_json::from_value(load).unwrap()];
        Network::new(&scenario, loads, HashMap::new()).build_groups(&[sample]).remove(0)
    }

    #[test]
    fn groups_are_percentiles_of_the_rate() {
        let (scenario, sample) = build_fetch(5);
        let samples = (0..100).map(|rate| FetchSample { rate_mbit: rate.into(), ..sample.clone() });
        let network = Network::new(&scenario, Vec::new(), HashMap::new());
        let groups = network.build_groups(&Vec::from_iter(samples));
        let summaries = Vec::from_iter(groups.iter().map(|it| (it.fetch_count, it.rate_mbit)));
        assert_eq!(summaries, [(100, 49.5), (10, 49.5), (5, 2.0), (1, 0.0)]);
    }

    #[test]
    fn phases_add_up_and_limit_includes_the_entry() {
        let group = build_group(5, 0, "up");
        let phases = [group.search_s, group.first_byte_s, group.ramp_up_s, group.transfer_s];
        assert_eq!(phases, [2.0, 3.0, 0.0, 15.0]);
        // 80 Mbit at 90% of 10 Mbit/s take 8.89 s, after 0.4 s of set-up.
        assert_eq!((group.rate_mbit, (group.limit_mbit * 100.0).round()), (4.0, 861.0));
    }

    #[test]
    fn cause_is_the_full_line() {
        for (first_byte_at_s, full_node, direction, expected) in [
            (5, 0, "up", Cause::RelaysOrProtocol),
            (5, 0, "down", Cause::OwnDownlink),
            (5, 1, "down", Cause::RelaysOrProtocol),
            (5, 1, "up", Cause::EntryUplink),
            (5, 2, "up", Cause::UplinksOfEntryFriends),
            (5, 3, "up", Cause::HolderUplinks),
            (5, 4, "up", Cause::HolderUplinks),
            (11, 1, "up", Cause::StartUp),
        ] {
            let group = build_group(first_byte_at_s, full_node, direction);
            assert_eq!(group.causes, [(expected, 1)].into());
        }
    }
}
