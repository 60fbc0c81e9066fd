//! The reference peak, at any network size.

use std::collections::HashSet;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::broad::{BROAD_GROUP, BROAD_RESULT_COUNT};
use super::catalog::{Catalog, UNFETCHED_SIZE, draw_size};
use super::faults::FaultPlan;
use super::mirrors::{QUOTA_BYTES, draw_mirror_nodes, place_copies, place_deposits};
use super::names::{BROAD_QUERY, Subject};
use super::network::add_fiber_links;
use super::steady_state::EarlierArrivals;
use super::variants::{add_bottleneck, add_series, draw_arbitrary_entries, draw_true_sizes};
use super::{
    LineMix, Mirrors, Outage, draw_arrivals, finish_scenario, generate_lines, generate_links,
    get_file, round_to_thousandths,
};
use crate::{Action, Fetch, File, Graph, Header, Id, Line, NodeId, Reachability, Scenario, Search};

/// The share of searches that match nothing.
pub(super) const ABSENT_SHARE: f64 = 1.0 / 3.0;

/// 75 fetches a second on 40,000 nodes.
const FETCHES_PER_NODE_S: f64 = 75.0 / 40_000.0;

/// No fetch starts this close to the end: the rate of an unfinished fetch would be mostly search.
pub(super) const MIN_FETCH_TIME_S: f64 = 20.0;

/// The files of a steady start last to the end of the run at this multiple of the assumed rate.
const MAX_SPEEDUP: f64 = 1.5;

/// The size of the recording that a flash crowd fetches, in bytes.
const FLASH_CROWD_FILE_SIZE: u64 = 25_000_000;

/// The parameters of the reference peak. The default is the peak itself, on 200 nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Peak {
    /// Selects the graph, the lines, the files and the workload.
    pub seed: u64,
    /// The number of nodes, at least 2.
    pub node_count: u32,
    /// The shares of the line classes.
    pub line_mix: LineMix,
    /// The length of the run.
    pub duration_s: f64,
    /// The length of the warm-up.
    pub measure_from_s: f64,
    /// Searches a second in the whole network, including the first search of each fetch.
    pub searches_per_s: f64,
    /// The share of the searches that match nearly every node that shares anything.
    pub broad_share: f64,
    /// The fetches of each online node, as a multiple of 75 a second on 40,000 nodes.
    pub fetch_load: f64,
    /// If set, the run starts in the steady state of downloads that get at most this rate.
    pub steady_rate_mbit: Option<f64>,
    /// The share of the nodes that are offline. The evening has 0.5.
    pub offline_share: f64,
    /// Whether the mirror nodes among those stay online.
    pub keeps_mirrors_online: bool,
    /// The further friends on fiber that each node on fiber has.
    pub extra_fiber_friend_count: usize,
    /// The most entries of a node. It keeps its fastest ones.
    pub max_entry_count: usize,
    /// Whether the mirror nodes serve their completed downloads.
    pub mirrors_share_downloads: bool,
    /// The share of the nodes that go offline each minute.
    pub churn_per_minute: f64,
    /// The number of faults of each of the eight actions, spread over the measured time.
    pub faults_per_action: u32,
    /// Whether every node is restarted once, in turn.
    pub has_rolling_restart: bool,
    /// Additional searches.
    pub burst: Option<Burst>,
    /// The share of the nodes that fetch one new recording from one 10 Mbit/s holder at
    /// `measure_from_s`.
    pub flash_crowd_share: f64,
    /// How half of the fiber nodes get copies.
    pub mirrors: Mirrors,
    /// Whether each node's entries are two random friends, whatever their lines.
    pub has_arbitrary_entries: bool,
    /// Whether the files that nobody fetches have the sizes of recordings too.
    pub has_true_sizes: bool,
    /// Whether three series of 300 episodes are shared and searched for.
    pub has_series: bool,
    /// Whether all hits cross one relay of 20 Mbit/s.
    pub has_bottleneck: bool,
    /// The nodes that fail after a third of the measured time.
    pub outage: Option<Outage>,
}

/// Additional searches during a part of the run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Burst {
    /// The time of the first search.
    pub from_s: f64,
    /// The time of the last search.
    pub until_s: f64,
    /// The additional searches a second.
    pub searches_per_s: f64,
    /// The nodes with the fastest uplinks that issue them all, and expect no result. If 0, all nodes do.
    pub flooder_count: usize,
    /// The length of each, in place of the default.
    pub timeout_s: Option<f64>,
}

impl Default for Peak {
    fn default() -> Self {
        Self {
            seed: 1,
            node_count: 200,
            line_mix: LineMix::Mixed,
            duration_s: 150.0,
            measure_from_s: 30.0,
            searches_per_s: 400.0,
            broad_share: 0.02,
            fetch_load: 1.0,
            steady_rate_mbit: None,
            offline_share: 0.0,
            keeps_mirrors_online: false,
            extra_fiber_friend_count: 0,
            max_entry_count: usize::MAX,
            mirrors_share_downloads: false,
            churn_per_minute: 0.0,
            faults_per_action: 0,
            has_rolling_restart: false,
            burst: None,
            flash_crowd_share: 0.0,
            mirrors: Mirrors::Off,
            has_arbitrary_entries: false,
            has_true_sizes: false,
            has_series: false,
            has_bottleneck: false,
            outage: None,
        }
    }
}

impl Peak {
    /// Generates the scenario.
    pub fn generate(&self) -> Scenario {
        // Separate streams keep the network and the files the same when the workload changes.
        let mut seeds = StdRng::seed_from_u64(self.seed);
        let mut fork_rng = || StdRng::from_rng(&mut seeds);
        let (mut scenario, mirror_nodes) = self.generate_network(&mut fork_rng());
        let reachability = Reachability::new(&scenario);
        let users: Vec<NodeId> =
            (0..self.node_count).filter(|&node| reachability.has_entry(node)).collect();
        let mut catalog = Catalog::generate(&mut fork_rng(), self.node_count);
        let online_count = scenario.list_online_nodes().count();
        let fetches_per_s = self.fetch_load * FETCHES_PER_NODE_S * online_count as f64;
        let mut fetch_rng = fork_rng();
        let last_fetch_s = self.duration_s - MIN_FETCH_TIME_S;
        let times_s = draw_arrivals(&mut fetch_rng, fetches_per_s, 0.0, last_fetch_s);
        let mut fetches = draw_fetches(&mut fetch_rng, &mut catalog, &users, times_s);
        self.add_mirrors(&mut fork_rng(), &mut scenario, &mut catalog, &mirror_nodes, &fetches);
        let network = (&reachability.graph, &scenario.lines[..]);
        let plan = self.plan_faults(&mut fork_rng(), network, &catalog, &fetches);
        let searchers = (&users[..], &scenario.lines[..]);
        let mut searches =
            self.generate_searches(&mut fork_rng(), &catalog, searchers, fetches_per_s);
        let mut flash_crowd_rng = fork_rng();
        let variant_rngs = std::array::from_fn(|_| fork_rng());
        if let Some(rate_mbit) = self.steady_rate_mbit {
            let (scenario, reachability, users) = (&scenario, &reachability, &users[..]);
            let arrivals = EarlierArrivals {
                scenario,
                reachability,
                users,
                fetches_per_s,
                rate_mbit,
                max_speedup: MAX_SPEEDUP,
            };
            let earlier_fetches = arrivals.generate_fetches(&mut fork_rng(), &mut catalog);
            arrivals.remove_searches(&mut fork_rng(), &mut searches, earlier_fetches.len());
            fetches.extend(earlier_fetches);
        }
        scenario.files = catalog.files;
        // The crowd's recording is in the shard of the most popular file.
        let mut flash_crowd_mirrors = scenario.files[0].holders.clone();
        flash_crowd_mirrors
            .retain(|node| scenario.header.placed_copies.is_some() && mirror_nodes.contains(node));
        fetches.extend(self.generate_flash_crowd(
            &mut flash_crowd_rng,
            &mut scenario,
            &users,
            flash_crowd_mirrors,
        ));

        // Nobody uses a node that is not running. Its searches move to the next one that is.
        for search in
            searches.iter_mut().filter(|search| !plan.is_running(search.node, search.at_s))
        {
            let (earlier, later) =
                users.split_at(users.partition_point(|&user| user < search.node));
            let mut next_users = later.iter().chain(earlier).copied();
            let running = next_users.find(|&node| plan.is_running(node, search.at_s));
            search.node = running.unwrap_or(search.node);
        }
        for search in &mut searches {
            search
                .expect
                .retain(|id| !get_file(&scenario.files, id).holders.contains(&search.node));
        }
        fetches.retain(|fetch| plan.is_running(fetch.node, fetch.at_s));
        scenario.actions = (searches.into_iter().map(Action::Search))
            .chain(fetches.into_iter().map(Action::Fetch))
            .chain(plan.into_faults().map(Action::Fault))
            .collect();
        self.apply_variants(&mut scenario, &mirror_nodes, variant_rngs);
        scenario.actions.retain(|action| !scenario.offline_nodes.contains(&action.node()));
        finish_scenario(scenario)
    }

    /// Returns a scenario with only the nodes and their links, and the mirror nodes.
    pub(super) fn generate_network(&self, seeds: &mut StdRng) -> (Scenario, Vec<NodeId>) {
        let mut fork_rng = || StdRng::from_rng(seeds);
        let lines = generate_lines(&mut fork_rng(), self.node_count, self.line_mix);
        let links = generate_links(&mut fork_rng(), self.node_count);
        let links = add_fiber_links(&mut fork_rng(), &lines, links, self.extra_fiber_friend_count);
        let mirror_nodes = draw_mirror_nodes(&mut fork_rng(), &lines);
        let name = format!("peak-{:?}-{}-seed-{}", self.line_mix, self.node_count, self.seed);
        let header = Header::new(&name.to_lowercase(), self.duration_s, self.measure_from_s);
        let mut scenario = Scenario { header, lines, links, ..Scenario::default() };

        let mut nodes: Vec<NodeId> = (0..self.node_count).collect();
        nodes.shuffle(&mut fork_rng());
        nodes.truncate((self.offline_share * f64::from(self.node_count)) as usize);
        nodes
            .retain(|node| !self.keeps_mirrors_online || mirror_nodes.binary_search(node).is_err());
        scenario.offline_nodes.extend(nodes);
        if self.mirrors_share_downloads {
            scenario.download_sharers.extend(&mirror_nodes);
        }
        if self.has_arbitrary_entries {
            draw_arbitrary_entries(&mut fork_rng(), &mut scenario);
        }
        // Explicit entries are the same for a version whose default rule differs.
        scenario.entries = (0..).zip(scenario.list_entries()).collect();
        scenario.entries.values_mut().for_each(|entries| entries.truncate(self.max_entry_count));
        (scenario, mirror_nodes)
    }

    /// Each variant has its own stream, so that it is the same whichever others are applied.
    fn apply_variants(&self, scenario: &mut Scenario, mirror_nodes: &[NodeId], rngs: [StdRng; 3]) {
        let [mut graph_rng, mut series_rng, mut size_rng] = rngs;
        if self.has_bottleneck {
            add_bottleneck(&mut graph_rng, scenario);
        }
        if self.has_series {
            add_series(&mut series_rng, scenario);
        }
        if self.has_true_sizes {
            draw_true_sizes(&mut size_rng, scenario);
        }
        if let Some(outage) = self.outage {
            let at_s = self.measure_from_s + (self.duration_s - self.measure_from_s) / 3.0;
            outage.apply(scenario, mirror_nodes, round_to_thousandths(at_s));
        }
    }

    /// Gives `mirror_nodes` their quotas or their copies, but no copy of a file that they fetch.
    pub(super) fn add_mirrors(
        &self,
        rng: &mut StdRng,
        scenario: &mut Scenario,
        catalog: &mut Catalog,
        mirror_nodes: &[NodeId],
        fetches: &[Fetch],
    ) {
        match self.mirrors {
            Mirrors::Off => {}
            Mirrors::Replicated { settle_s } => {
                scenario.header.settle_s = Some(settle_s);
                scenario.mirror_bytes.extend(mirror_nodes.iter().map(|&node| (node, QUOTA_BYTES)));
            }
            Mirrors::Deposited => {
                let custodians =
                    scenario.find_mirror_entries(|node| mirror_nodes.binary_search(&node).is_ok());
                place_deposits(catalog, &custodians, fetches);
            }
            Mirrors::Placed { priority_share } => {
                let copy_count = place_copies(rng, catalog, mirror_nodes, priority_share, fetches);
                scenario.header.placed_copies = Some(round_to_thousandths(copy_count));
            }
        }
    }

    fn generate_searches(
        &self,
        rng: &mut StdRng,
        catalog: &Catalog,
        (users, lines): (&[NodeId], &[Line]),
        fetches_per_s: f64,
    ) -> Vec<Search> {
        let rate_per_s = (self.searches_per_s - fetches_per_s).max(0.0);
        let mut searches: Vec<Search> = draw_arrivals(rng, rate_per_s, 0.0, self.duration_s)
            .into_iter()
            .filter_map(|at_s| self.draw_search(rng, catalog, users, at_s))
            .collect();
        let Some(burst) = self.burst else { return searches };
        let mut flooders = users.to_vec();
        flooders.sort_by_key(|&node| lines[node as usize].up_kbit as u64);
        flooders.drain(..users.len().saturating_sub(burst.flooder_count));
        let mut next_flooders = flooders.iter().copied().cycle();
        for at_s in draw_arrivals(rng, burst.searches_per_s, burst.from_s, burst.until_s) {
            let Some(search) = self.draw_search(rng, catalog, users, at_s) else { break };
            let node = next_flooders.next().unwrap_or(search.node);
            searches.push(Search { node, timeout_s: burst.timeout_s, ..search });
        }
        for search in searches.iter_mut().filter(|search| flooders.contains(&search.node)) {
            (search.expect, search.expect_count) = (Vec::new(), None);
        }
        searches
    }

    fn draw_search(
        &self,
        rng: &mut StdRng,
        catalog: &Catalog,
        users: &[NodeId],
        at_s: f64,
    ) -> Option<Search> {
        let kind: f64 = rng.random();
        let is_broad = (ABSENT_SHARE..ABSENT_SHARE + self.broad_share).contains(&kind);
        let (query, expect) = if kind < ABSENT_SHARE {
            (Subject::draw_absent(rng).draw_query(rng), vec![])
        } else if is_broad {
            (BROAD_QUERY.to_owned(), vec![])
        } else {
            let index = catalog.draw_file(rng);
            let expect = catalog.find_matches(index).map(|file| file.id.clone()).collect();
            (catalog.draw_query(rng, index), expect)
        };
        Some(Search {
            expect_count: is_broad.then_some(BROAD_RESULT_COUNT),
            group: is_broad.then(|| BROAD_GROUP.to_owned()),
            ..Search::new(Id::Number(0), at_s, *users.choose(rng)?, query, expect)
        })
    }

    fn plan_faults(
        &self,
        rng: &mut StdRng,
        network: (&Graph, &[Line]),
        catalog: &Catalog,
        fetches: &[Fetch],
    ) -> FaultPlan {
        let mut plan = FaultPlan::new(self.node_count);
        plan.add_churn(rng, self.churn_per_minute, self.duration_s);
        // The last third of the measured time shows the recovery.
        let span_s = (self.duration_s - self.measure_from_s) * 2.0 / 3.0;
        if self.has_rolling_restart {
            plan.add_rolling_restart(rng, self.measure_from_s..self.measure_from_s + span_s);
        }
        let fault_count = self.faults_per_action * 8;
        let gap_s = span_s / f64::from(fault_count);
        let times_s = (0..fault_count)
            .map(|index| round_to_thousandths(self.measure_from_s + f64::from(index) * gap_s));
        let fetches: Vec<_> =
            fetches.iter().map(|fetch| (fetch, get_file(&catalog.files, &fetch.file))).collect();
        plan.add_all_actions(rng, times_s, network, &fetches);
        plan
    }

    fn generate_flash_crowd(
        &self,
        rng: &mut StdRng,
        scenario: &mut Scenario,
        users: &[NodeId],
        mut holders: Vec<NodeId>,
    ) -> Vec<Fetch> {
        let flash_crowd_size = (self.flash_crowd_share * users.len() as f64).round() as usize;
        let mut nodes = users.to_vec();
        nodes.retain(|node| !holders.contains(node));
        if flash_crowd_size == 0 || nodes.is_empty() {
            return Vec::new();
        }
        let Scenario { lines, files, .. } = scenario;
        nodes.shuffle(rng);
        let (holder, file) = (nodes[0], Id::from(files.len()));
        lines[holder as usize] = Line {
            up_kbit: 10_000.0,
            down_kbit: 50_000.0,
            delay_ms: 13.0,
            jitter_ms: 2.0,
            loss_percent: 0.15,
            buffer_ms: 130.0,
        };
        let name = "Срочный выпуск - прямое включение.mp3".to_owned();
        holders.push(holder);
        holders.sort_unstable();
        files.push(File { id: file.clone(), name, size: FLASH_CROWD_FILE_SIZE, holders });
        (nodes.into_iter().skip(1).take(flash_crowd_size))
            .map(|node| Fetch {
                id: Id::Number(0),
                at_s: round_to_thousandths(self.measure_from_s + rng.random::<f64>()),
                node,
                query: "срочный выпуск".to_owned(),
                file: file.clone(),
                download_after_s: None,
                group: None,
            })
            .collect()
    }
}

/// Draws a fetch of one of `users` for each of `times_s`, and gives its file a recording's size.
pub(super) fn draw_fetches(
    rng: &mut StdRng,
    catalog: &mut Catalog,
    users: &[NodeId],
    times_s: Vec<f64>,
) -> Vec<Fetch> {
    let mut used_pairs = HashSet::new();
    let mut fetches = Vec::new();
    for at_s in times_s {
        let pairs = std::iter::from_fn(|| Some((*users.choose(rng)?, catalog.draw_file(rng))));
        // A tiny network may have no file left that a user lacks.
        let Some((node, index)) = pairs.take(100).find(|&(node, index)| {
            !catalog.files[index].holders.contains(&node) && used_pairs.insert((node, index))
        }) else {
            continue;
        };
        if catalog.files[index].size == UNFETCHED_SIZE {
            catalog.files[index].size = draw_size(rng);
        }
        let query = catalog.draw_query(rng, index);
        fetches.push(Fetch::new(Id::Number(0), at_s, node, query, index.into()));
    }
    fetches
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FaultAction;

    fn get_share<T>(items: &[T], predicate: impl Fn(&T) -> bool) -> f64 {
        items.iter().filter(|item| predicate(item)).count() as f64 / items.len() as f64
    }

    #[test]
    fn workload_matches_reference_peak() {
        let scenario = Peak { node_count: 2000, fetch_load: 3.0, ..Peak::default() }.generate();
        let files = &scenario.files;
        assert_eq!(files.len(), 150_000);
        assert!(get_share(files, |file| file.holders.len() == 1) > 0.9);
        let sharers: HashSet<_> = files.iter().flat_map(|file| &file.holders).collect();
        assert!((990..=1000).contains(&sharers.len()));
        let mut library_lens = vec![0u32; 2000];
        files
            .iter()
            .flat_map(|file| &file.holders)
            .for_each(|&node| library_lens[node as usize] += 1);
        library_lens.sort_unstable();
        let count_copies = |lens: &[u32]| f64::from(lens.iter().sum::<u32>());
        let top_share = count_copies(&library_lens[1980..]) / count_copies(&library_lens);
        assert!((0.18..0.32).contains(&top_share), "{top_share}");
        let broad_sharers: HashSet<_> = (files.iter())
            .filter(|file| file.name.to_lowercase().contains(BROAD_QUERY))
            .flat_map(|file| &file.holders)
            .collect();
        assert!(broad_sharers.len() > 900);

        let fetched: Vec<_> =
            scenario.fetches().map(|fetch| get_file(files, &fetch.file)).collect();
        assert!((0.36..0.45).contains(&get_share(&fetched, |file| file.holders.len() == 1)));
        assert!((0.75..0.95).contains(&get_share(&fetched, |file| file.size < 60_000_000)));
        assert!(fetched.iter().all(|file| (5_000_000..=2_000_000_000).contains(&file.size)));

        for start_s in [0.0, 40.0, 80.0] {
            let span = start_s..start_s + 40.0;
            let fetch_count = scenario.fetches().filter(|fetch| span.contains(&fetch.at_s)).count();
            assert!((390..510).contains(&fetch_count), "{fetch_count} fetches in {span:?}");
        }
        assert!((395.0..405.0).contains(&(scenario.actions.len() as f64 / 150.0)));
        let searches: Vec<_> = scenario.searches().collect();
        assert!((0.34..0.37).contains(&get_share(&searches, |search| search.expect.is_empty())));
        assert!(
            (0.017..0.023).contains(&get_share(&searches, |search| search.expect_count.is_some()))
        );
    }

    #[test]
    fn evening_keeps_network_and_searches_and_halves_fetches() {
        let peak = Peak { node_count: 1000, fetch_load: 8.0, ..Peak::default() };
        let (full, evening) = (peak.generate(), Peak { offline_share: 0.5, ..peak }.generate());
        assert!(evening.links == full.links && evening.entries == full.entries);
        assert_eq!(evening.offline_nodes.len(), 500);
        assert!((395.0..405.0).contains(&(evening.actions.len() as f64 / 150.0)));
        let fetch_share = evening.fetches().count() as f64 / full.fetches().count() as f64;
        assert!((0.44..0.56).contains(&fetch_share), "{fetch_share}");
    }

    #[test]
    fn expected_files_contain_every_query_word() {
        let scenario = Peak { duration_s: 30.0, ..Peak::default() }.generate();
        let normalize = |text: &str| text.to_lowercase().replace('ё', "е");
        for search in scenario.searches() {
            for file in search.expect.iter().map(|id| get_file(&scenario.files, id)) {
                let name = normalize(&file.name);
                assert!(normalize(&search.query).split(' ').all(|word| name.contains(word)));
                assert!(!file.holders.contains(&search.node));
            }
        }
    }

    #[test]
    fn scenario_with_every_option_is_valid_and_repeatable() {
        let burst = Burst {
            from_s: 40.0,
            until_s: 50.0,
            searches_per_s: 100.0,
            flooder_count: 1,
            timeout_s: None,
        };
        let peak = Peak {
            searches_per_s: 20.0,
            churn_per_minute: 0.05,
            faults_per_action: 2,
            burst: Some(burst),
            flash_crowd_share: 0.3,
            mirrors: Mirrors::Replicated { settle_s: 60.0 },
            has_arbitrary_entries: true,
            has_true_sizes: true,
            has_series: true,
            offline_share: 0.1,
            steady_rate_mbit: Some(8.0),
            fetch_load: 3.0,
            extra_fiber_friend_count: 2,
            mirrors_share_downloads: true,
            ..Peak::default()
        };
        let mut written = Vec::new();
        peak.generate().write(&mut written).unwrap();
        let scenario = Scenario::read(&written[..]).unwrap();
        assert!(scenario == peak.generate());
        let actions: HashSet<_> = scenario.faults().map(|fault| fault.action).collect();
        assert_eq!(actions, HashSet::from(FaultAction::ALL));
    }
}
