//! The reference peak, at any network size.

use std::collections::HashSet;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::catalog::{Catalog, UNFETCHED_SIZE, draw_size};
use super::faults::FaultPlan;
use super::mirrors::draw_mirror_nodes;
use super::names::{BROAD_QUERY, Subject};
use super::variants::{add_bottleneck, add_series, draw_arbitrary_entries, draw_true_sizes};
use super::{
    LineMix, Mirrors, Outage, draw_arrivals, draw_log_normal, finish_scenario, generate_lines,
    generate_links, round_to_thousandths,
};
use crate::{Action, Fetch, File, Graph, Header, Id, Line, NodeId, Scenario, Search};

/// The share of searches that match nothing.
const ABSENT_SHARE: f64 = 1.0 / 3.0;

/// The number of files that a broad search should find: a page of results.
const BROAD_RESULT_COUNT: usize = 20;

/// The median and the spread of the target fetch rates: 4 Mbit/s, and 1 Mbit/s for the slowest 5%.
const TARGET_RATE_BITS_PER_S: f64 = 4e6;
const TARGET_RATE_SIGMA: f64 = 0.843;

/// The time over which the first fetches start.
const RAMP_UP_S: f64 = 20.0;

/// No fetch starts this close to the end: the rate of an unfinished fetch would be mostly search.
const MIN_FETCH_TIME_S: f64 = 20.0;

/// The size of the recording that a flash crowd fetches, in bytes.
const CROWD_FILE_SIZE: u64 = 25_000_000;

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
    /// Active downloads per node if fetches run at the target rates of mixed lines.
    pub downloads_per_node: f64,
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
    pub crowd_share: f64,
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
    /// Whether the node with the fastest uplink issues them all, and expects no result.
    pub is_from_one_node: bool,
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
            downloads_per_node: 0.2,
            churn_per_minute: 0.0,
            faults_per_action: 0,
            has_rolling_restart: false,
            burst: None,
            crowd_share: 0.0,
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
        let mut lines = generate_lines(&mut fork_rng(), self.node_count, self.line_mix);
        let links = generate_links(&mut fork_rng(), self.node_count);
        let mut catalog = Catalog::generate(&mut fork_rng(), self.node_count);
        let mut fetches = self.generate_fetches(&mut fork_rng(), &mut catalog);
        let graph = Graph::new(lines.len(), &links);
        let plan = self.plan_faults(&mut fork_rng(), (&graph, &lines), &catalog, &fetches);

        let fetches_per_s = fetches.len() as f64 / self.duration_s;
        let mut searches = self.generate_searches(&mut fork_rng(), &catalog, &lines, fetches_per_s);
        let mut files = catalog.files;
        if self.crowd_share > 0.0 {
            fetches.extend(self.generate_crowd(&mut fork_rng(), &mut lines, &mut files));
        }
        // Nobody uses a node that is not running. Its searches move to the next one that is.
        for search in searches.iter_mut().filter(|it| !plan.is_running(it.node, it.at_s)) {
            let next_node = (1..self.node_count).map(|step| (search.node + step) % self.node_count);
            let mut running = next_node.filter(|&node| plan.is_running(node, search.at_s));
            search.node = running.next().unwrap_or(search.node);
        }
        for search in &mut searches {
            search.expect.retain(|id| !get_file(&files, id).holders.contains(&search.node));
        }
        fetches.retain(|fetch| plan.is_running(fetch.node, fetch.at_s));

        let actions = (searches.into_iter().map(Action::Search))
            .chain(fetches.into_iter().map(Action::Fetch))
            .chain(plan.into_faults().map(Action::Fault))
            .collect();
        let name = format!("peak-{:?}-{}-seed-{}", self.line_mix, self.node_count, self.seed);
        let header = Header::new(&name.to_lowercase(), self.duration_s, self.measure_from_s);
        let mut scenario = Scenario { header, lines, links, files, actions, ..Scenario::default() };
        self.apply_variants(&mut scenario, std::array::from_fn(|_| fork_rng()));
        finish_scenario(scenario)
    }

    /// Each variant has its own stream, so that it is the same whichever others are applied.
    fn apply_variants(&self, scenario: &mut Scenario, rngs: [StdRng; 5]) {
        let [mut graph_rng, mut series_rng, mut size_rng, mut entry_rng, mut mirror_rng] = rngs;
        if self.has_bottleneck {
            add_bottleneck(&mut graph_rng, scenario);
        }
        if self.has_series {
            add_series(&mut series_rng, scenario);
        }
        if self.has_true_sizes {
            draw_true_sizes(&mut size_rng, scenario);
        }
        if self.has_arbitrary_entries {
            draw_arbitrary_entries(&mut entry_rng, scenario);
        }
        let mirror_nodes = draw_mirror_nodes(&mut mirror_rng, &scenario.lines);
        self.mirrors.apply(&mut mirror_rng, scenario, &mirror_nodes);
        if let Some(outage) = self.outage {
            let at_s = self.measure_from_s + (self.duration_s - self.measure_from_s) / 3.0;
            outage.apply(scenario, &mirror_nodes, round_to_thousandths(at_s));
        }
    }

    /// Generates one sequence of fetches for each download that should be active. The next fetch
    /// of a sequence starts when the previous one would end at a rate drawn from the targets.
    ///
    /// A constant arrival rate would reach the same load only after the longest download: an hour.
    fn generate_fetches(&self, rng: &mut StdRng, catalog: &mut Catalog) -> Vec<Fetch> {
        let sequence_count = (self.downloads_per_node * f64::from(self.node_count)).round() as u32;
        let mut used_pairs = HashSet::new();
        let mut fetches = Vec::new();
        for _ in 0..sequence_count {
            let mut at_s = rng.random_range(0.0..RAMP_UP_S);
            while at_s < self.duration_s - MIN_FETCH_TIME_S {
                let (node, index) = (rng.random_range(0..self.node_count), catalog.draw_file(rng));
                let file = &mut catalog.files[index];
                if file.holders.contains(&node) || !used_pairs.insert((node, index)) {
                    at_s += 0.001;
                    continue;
                }
                if file.size == UNFETCHED_SIZE {
                    file.size = draw_size(rng);
                }
                let rate = draw_log_normal(rng, TARGET_RATE_BITS_PER_S, TARGET_RATE_SIGMA);
                let expected_s = file.size as f64 * 8.0 / rate;
                let query = catalog.draw_query(rng, index);
                let (id, file) = (Id::Number(0), index.into());
                fetches.push(Fetch::new(id, round_to_thousandths(at_s), node, query, file));
                at_s += expected_s;
            }
        }
        fetches
    }

    fn generate_searches(
        &self,
        rng: &mut StdRng,
        catalog: &Catalog,
        lines: &[Line],
        fetches_per_s: f64,
    ) -> Vec<Search> {
        let rate_per_s = (self.searches_per_s - fetches_per_s).max(0.0);
        let mut searches: Vec<Search> = draw_arrivals(rng, rate_per_s, 0.0, self.duration_s)
            .into_iter()
            .map(|at_s| self.draw_search(rng, catalog, at_s))
            .collect();
        let Some(burst) = self.burst else { return searches };
        let fastest = (0..).zip(lines).max_by(|(_, a), (_, b)| a.up_kbit.total_cmp(&b.up_kbit));
        let flooder = fastest.map(|(node, _)| node).filter(|_| burst.is_from_one_node);
        for at_s in draw_arrivals(rng, burst.searches_per_s, burst.from_s, burst.until_s) {
            let search = self.draw_search(rng, catalog, at_s);
            searches.push(Search { node: flooder.unwrap_or(search.node), ..search });
        }
        for search in searches.iter_mut().filter(|search| Some(search.node) == flooder) {
            (search.expect, search.expect_count) = (Vec::new(), None);
        }
        searches
    }

    fn draw_search(&self, rng: &mut StdRng, catalog: &Catalog, at_s: f64) -> Search {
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
        Search {
            expect_count: is_broad.then_some(BROAD_RESULT_COUNT),
            group: is_broad.then(|| "broad".to_owned()),
            ..Search::new(Id::Number(0), at_s, rng.random_range(0..self.node_count), query, expect)
        }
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

    fn generate_crowd(
        &self,
        rng: &mut StdRng,
        lines: &mut [Line],
        files: &mut Vec<File>,
    ) -> Vec<Fetch> {
        let mut nodes: Vec<NodeId> = (0..self.node_count).collect();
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
        files.push(File { id: file.clone(), name, size: CROWD_FILE_SIZE, holders: vec![holder] });
        let crowd_size = (self.crowd_share * f64::from(self.node_count)).round() as usize;
        (nodes.into_iter().skip(1).take(crowd_size))
            .map(|node| Fetch {
                id: Id::Number(0),
                at_s: round_to_thousandths(self.measure_from_s + rng.random::<f64>()),
                node,
                query: "срочный выпуск".to_owned(),
                file: file.clone(),
                download_after_s: None,
            })
            .collect()
    }
}

fn get_file<'a>(files: &'a [File], id: &Id) -> &'a File {
    match id {
        Id::Number(index) => &files[*index as usize],
        Id::Text(_) => unreachable!("a generated file's id is its index"),
    }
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
        let scenario = Peak { node_count: 2000, ..Peak::default() }.generate();
        let files = &scenario.files;
        assert_eq!(files.len(), 150_000);
        assert!(get_share(files, |file| file.holders.len() == 1) > 0.9);
        let sharers: HashSet<_> = files.iter().flat_map(|file| &file.holders).collect();
        assert_eq!(sharers.len(), 1000);
        let broad_sharers: HashSet<_> = (files.iter())
            .filter(|file| file.name.to_lowercase().contains(BROAD_QUERY))
            .flat_map(|file| &file.holders)
            .collect();
        assert!(broad_sharers.len() > 970);

        let fetched: Vec<_> = scenario.fetches().map(|it| get_file(files, &it.file)).collect();
        assert!((0.36..0.45).contains(&get_share(&fetched, |file| file.holders.len() == 1)));
        assert!((0.75..0.95).contains(&get_share(&fetched, |file| file.size < 60_000_000)));
        assert!(fetched.iter().all(|file| (5_000_000..=2_000_000_000).contains(&file.size)));

        assert!((395.0..405.0).contains(&(scenario.actions.len() as f64 / 150.0)));
        let searches: Vec<_> = scenario.searches().collect();
        assert!((0.34..0.37).contains(&get_share(&searches, |search| search.expect.is_empty())));
        assert!((0.017..0.023).contains(&get_share(&searches, |it| it.expect_count.is_some())));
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
        let burst =
            Burst { from_s: 40.0, until_s: 50.0, searches_per_s: 100.0, is_from_one_node: true };
        let peak = Peak {
            searches_per_s: 20.0,
            churn_per_minute: 0.05,
            faults_per_action: 2,
            burst: Some(burst),
            crowd_share: 0.3,
            mirrors: Mirrors::Replicated { settle_s: 60.0 },
            has_arbitrary_entries: true,
            has_true_sizes: true,
            has_series: true,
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
