//! Changes to a generated peak, each of which serves one target.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::catalog::{UNFETCHED_SIZE, draw_size};
use super::presets::build_line;
use super::{draw_arrivals, generate_links};
use crate::entries::MIN_ENTRY_COUNT;
use crate::{
    Action, Fault, FaultAction, File, Graph, Id, Link, NodeId, SEARCH_TIMEOUT_S, Scenario, Search,
};

/// The title of each series, and the number of nodes over which its episodes are spread.
const SERIES: [(&str, usize); 3] =
    [("Одинокий маяк", 1), ("Письма издалека", 9), ("Хроника оттепели", 50)];

const EPISODE_COUNT: usize = 300;

/// The time within which a search must show a whole series.
const SERIES_TIMEOUT_S: f64 = 30.0;

/// The searches a second for each series.
const SERIES_SEARCHES_PER_S: f64 = 0.1;

/// The number of the bottleneck's friends on each side.
const BOTTLENECK_FRIEND_COUNT: usize = 4;

/// The share of the nodes that fail as entries in an [`Outage`].
const FAILED_ENTRY_SHARE: f64 = 0.02;

/// The share of the mirror nodes that fail in [`Outage::BusiestNodes`].
const FAILED_MIRROR_SHARE: f64 = 0.1;

/// Nodes that are killed at one moment, and do not return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// 2% of the nodes, each of which is the fastest entry of a recent downloader.
    ActiveEntries,
    /// The 2% of the nodes that are the fastest entry of the most clients, and the tenth of the
    /// mirror nodes that hold the most fetched files or, among equals, have the fastest uplinks.
    BusiestNodes,
}

impl Outage {
    /// Adds the faults at `at_s`, and removes the later operations of the failed nodes.
    pub(super) fn apply(self, scenario: &mut Scenario, mirror_nodes: &[NodeId], at_s: f64) {
        let online_count = scenario.list_online_nodes().count();
        let entry_count = (FAILED_ENTRY_SHARE * online_count as f64).ceil() as usize;
        let failed_nodes = match self {
            Self::ActiveEntries => select_active_entries(scenario, at_s, entry_count),
            Self::BusiestNodes => (select_busiest_entries(scenario, entry_count).into_iter())
                .chain(select_busiest_mirrors(scenario, mirror_nodes))
                .collect(),
        };
        scenario
            .actions
            .retain(|action| action.at_s() < at_s || !failed_nodes.contains(&action.node()));
        let faults = failed_nodes.into_iter().map(|node| Fault::new(at_s, FaultAction::Kill, node));
        scenario.actions.extend(faults.map(Action::Fault));
    }
}

/// Takes the newest fetches that have had the time to find their file.
fn select_active_entries(scenario: &Scenario, at_s: f64, entry_count: usize) -> BTreeSet<NodeId> {
    let entries = scenario.list_fastest_entries();
    let mut fetches: Vec<_> =
        scenario.fetches().filter(|fetch| fetch.at_s < at_s - SEARCH_TIMEOUT_S).collect();
    fetches.sort_by(|left, right| right.at_s.total_cmp(&left.at_s));
    let mut seen = HashSet::new();
    let active_entries = fetches.iter().filter_map(|fetch| entries[fetch.node as usize]);
    active_entries.filter(|&entry| seen.insert(entry)).take(entry_count).collect()
}

fn select_busiest_entries(scenario: &Scenario, entry_count: usize) -> Vec<NodeId> {
    let mut client_counts = vec![0; scenario.lines.len()];
    for entry in scenario.list_fastest_entries().into_iter().flatten() {
        client_counts[entry as usize] += 1;
    }
    let mut nodes: Vec<NodeId> = (0..scenario.lines.len() as NodeId).collect();
    nodes.sort_by_key(|&node| Reverse(client_counts[node as usize]));
    nodes.truncate(entry_count);
    nodes
}

fn select_busiest_mirrors(scenario: &Scenario, mirror_nodes: &[NodeId]) -> Vec<NodeId> {
    let fetched: HashSet<_> = scenario.fetches().map(|fetch| &fetch.file).collect();
    let mut file_counts = vec![0; scenario.lines.len()];
    for file in scenario.files.iter().filter(|file| fetched.contains(&file.id)) {
        file.holders.iter().for_each(|&holder| file_counts[holder as usize] += 1);
    }
    let mut nodes = mirror_nodes.to_vec();
    nodes.retain(|node| !scenario.offline_nodes.contains(node));
    nodes.sort_by_key(|&node| {
        Reverse((file_counts[node as usize], scenario.lines[node as usize].up_kbit as u64))
    });
    nodes.truncate((FAILED_MIRROR_SHARE * nodes.len() as f64).ceil() as usize);
    nodes
}

/// Gives each node two random friends as its entries.
pub(super) fn draw_arbitrary_entries(rng: &mut StdRng, scenario: &mut Scenario) {
    let graph = Graph::new(scenario.lines.len(), &scenario.links);
    scenario.entries = (0..scenario.lines.len() as NodeId)
        .map(|node| (node, graph.friends(node).sample(rng, MIN_ENTRY_COUNT).copied().collect()))
        .collect();
}

/// Gives the files that nobody fetches the sizes of recordings too.
pub(super) fn draw_true_sizes(rng: &mut StdRng, scenario: &mut Scenario) {
    let small_files = scenario.files.iter_mut().filter(|file| file.size == UNFETCHED_SIZE);
    small_files.for_each(|file| file.size = draw_size(rng));
}

/// Adds three series of 300 episodes, spread over 1, 9 and 50 nodes, and searches for their titles.
pub(super) fn add_series(rng: &mut StdRng, scenario: &mut Scenario) {
    for (title, holder_count) in SERIES {
        let mut nodes: Vec<NodeId> = scenario.list_online_nodes().collect();
        nodes.shuffle(rng);
        let (holders, searchers) = nodes.split_at(holder_count.min(nodes.len() - 1));
        let first_index = scenario.files.len();
        scenario.files.extend((0..EPISODE_COUNT).map(|episode| File {
            id: (first_index + episode).into(),
            name: format!("{title} {:03}.mp3", episode + 1),
            size: UNFETCHED_SIZE,
            holders: holders.iter().cycle().skip(episode).take(1).copied().collect(),
        }));
        let expect: Vec<Id> = (first_index..scenario.files.len()).map(Id::from).collect();
        let (from_s, duration_s) = (scenario.header.measure_from_s, scenario.header.duration_s);
        for at_s in draw_arrivals(rng, SERIES_SEARCHES_PER_S, from_s, duration_s - SERIES_TIMEOUT_S)
        {
            let node = searchers[rng.random_range(0..searchers.len())];
            scenario.actions.push(Action::Search(Search {
                timeout_s: Some(SERIES_TIMEOUT_S),
                group: Some(format!("series-{holder_count}")),
                ..Search::new(Id::Number(0), at_s, node, title.to_lowercase(), expect.clone())
            }));
        }
    }
}

/// Rebuilds the graph as two networks that only one relay of 20 Mbit/s joins. One has all holders,
/// and the other gets all searches. A network without two nodes that share nothing is unchanged.
pub(super) fn add_bottleneck(rng: &mut StdRng, scenario: &mut Scenario) {
    let holders: HashSet<_> = scenario.files.iter().flat_map(|file| &file.holders).collect();
    let (holders, others): (Vec<NodeId>, Vec<NodeId>) =
        scenario.list_online_nodes().partition(|node| holders.contains(node));
    let Some((&relay, searchers @ [_, ..])) = others.split_first() else { return };
    scenario.lines[relay as usize] = build_line(20.0);
    scenario.links.clear();
    scenario.entries.clear();
    for side in [&holders[..], searchers] {
        let relabel = |link: Link| Link { a: side[link.a as usize], b: side[link.b as usize] };
        scenario.links.extend(generate_links(rng, side.len() as u32).into_iter().map(relabel));
        let friends = side.sample(rng, BOTTLENECK_FRIEND_COUNT);
        scenario.links.extend(friends.map(|&friend| Link { a: relay, b: friend }));
    }
    for action in &mut scenario.actions {
        if let Action::Search(search) = action {
            search.node = searchers[rng.random_range(0..searchers.len())];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::Peak;

    fn build_peak() -> Peak {
        Peak { searches_per_s: 20.0, ..Peak::default() }
    }

    #[test]
    fn series_searches_expect_every_episode() {
        let scenario = Peak { has_series: true, ..build_peak() }.generate();
        for holder_count in [1, 9, 50] {
            let group = Some(format!("series-{holder_count}"));
            let search = scenario.searches().find(|search| search.group == group).unwrap();
            let is_match = |file: &&File| file.name.to_lowercase().contains(&search.query);
            let files: Vec<_> = scenario.files.iter().filter(is_match).collect();
            assert!(files.len() == 300 && files.iter().map(|file| &file.id).eq(&search.expect));
            let holders: HashSet<_> = files.iter().flat_map(|file| &file.holders).collect();
            assert!(holders.len() == holder_count && !holders.contains(&search.node));
        }
    }

    #[test]
    fn bottleneck_is_only_path_from_searchers_to_holders() {
        let mut scenario = Peak { has_bottleneck: true, ..build_peak() }.generate();
        let relay =
            scenario.lines.iter().position(|line| *line == build_line(20.0)).unwrap() as NodeId;
        let compute_distances = |scenario: &Scenario| {
            Graph::new(200, &scenario.links).compute_distances(scenario.files[0].holders[0])
        };
        assert!(!compute_distances(&scenario).contains(&Graph::UNREACHABLE));
        scenario.links.retain(|link| link.a != relay);
        let distances = compute_distances(&scenario);
        let is_connected = |node: NodeId| distances[node as usize] != Graph::UNREACHABLE;
        assert!(
            scenario
                .files
                .iter()
                .all(|file| file.holders.iter().all(|&holder| is_connected(holder)))
        );
        assert!(!scenario.searches().any(|search| is_connected(search.node)));
    }

    #[test]
    fn outages_kill_entries_and_mirrors() {
        let generate = |outage| Peak { outage: Some(outage), ..build_peak() }.generate();
        let scenario = generate(Outage::ActiveEntries);
        let entries = scenario.list_fastest_entries();
        assert_eq!(scenario.faults().count(), 4);
        for fault in scenario.faults() {
            assert!(
                scenario.fetches().any(|fetch| entries[fetch.node as usize] == Some(fault.node))
            );
            assert!(
                !scenario
                    .searches()
                    .any(|search| search.node == fault.node && search.at_s > fault.at_s)
            );
        }
        assert!((5..=9).contains(&generate(Outage::BusiestNodes).faults().count()));
    }
}
