//! The benchmark's workload: broad queries of every breadth, and a fixed number of running fetches.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::broad::{BROAD_GROUP, set_expected_counts};
use super::catalog::Catalog;
use super::names::Subject;
use super::peak::{ABSENT_SHARE, MIN_FETCH_TIME_S, draw_fetches};
use super::steady_state::EarlierArrivals;
use super::{Incident, Peak, draw_arrivals, finish_scenario};
use crate::{Action, Id, NodeId, Reachability, Scenario, Search};

/// 8,000 running fetches on 40,000 online nodes.
const RUNNING_PER_NODE: f64 = 0.2;

/// The files of the steady start last to the end of the run at this multiple of the assumed rate.
const MAX_SPEEDUP: f64 = 4.0;

/// The parameters of a benchmark scenario. None depends on the version under test.
#[derive(Clone, Debug, PartialEq)]
pub struct Benchmark {
    /// The network, its files and copies, the times and the searches a second. `fetch_load`
    /// multiplies the 0.2 running fetches of each online node. The peak's faults, burst, crowd,
    /// series and bottleneck do not apply.
    pub peak: Peak,
    /// The assumed rate of a fetch that no slow line limits. It sets the rate of arrivals.
    pub assumed_rate_mbit: f64,
    /// What happens during the measured time.
    pub incident: Option<Incident>,
}

impl Benchmark {
    /// Generates the scenario.
    pub fn generate(&self) -> Scenario {
        let peak = &self.peak;
        let mut seeds = StdRng::seed_from_u64(peak.seed);
        let mut fork_rng = || StdRng::from_rng(&mut seeds);
        let (mut scenario, mirror_nodes) = peak.generate_network(&mut fork_rng());
        scenario.header.measure_fetches_until_s =
            Some((peak.duration_s - MIN_FETCH_TIME_S).max(peak.measure_from_s));
        let mut catalog = Catalog::generate(&mut fork_rng(), peak.node_count);
        catalog.draw_sizes(&mut fork_rng());
        peak.add_mirrors(&mut fork_rng(), &mut scenario, &mut catalog, &mirror_nodes, &[]);

        // Users without an online entry attempt fetches too.
        let online_nodes: Vec<NodeId> = scenario.list_online_nodes().collect();
        let reachability = Reachability::new(&scenario);
        let mut arrivals = EarlierArrivals {
            scenario: &scenario,
            reachability: &reachability,
            users: &online_nodes,
            fetches_per_s: 0.0,
            rate_mbit: self.assumed_rate_mbit,
            max_speedup: MAX_SPEEDUP,
        };
        let running_count = peak.fetch_load * RUNNING_PER_NODE * online_nodes.len() as f64;
        arrivals.fetches_per_s =
            arrivals.compute_arrival_rate(&mut fork_rng(), &catalog, running_count);
        let fetches_per_s = arrivals.fetches_per_s;

        let mut fetch_rng = fork_rng();
        let times_s = draw_arrivals(&mut fetch_rng, fetches_per_s, 0.0, peak.duration_s);
        let mut fetches = draw_fetches(&mut fetch_rng, &mut catalog, &online_nodes, times_s);
        let mut searchers = online_nodes.clone();
        searchers.retain(|&node| reachability.has_entry(node));
        let mut searches =
            self.generate_searches(&mut fork_rng(), &catalog, &searchers, fetches_per_s);
        let earlier_fetches = arrivals.generate_fetches(&mut fork_rng(), &mut catalog);
        arrivals.remove_searches(&mut fork_rng(), &mut searches, earlier_fetches.len());
        fetches.extend(earlier_fetches);
        if !peak.has_true_sizes {
            catalog.shrink_unfetched_files(&fetches);
        }

        scenario.files = catalog.files;
        scenario.actions = (searches.into_iter().map(Action::Search))
            .chain(fetches.into_iter().map(Action::Fetch))
            .collect();
        if let Some(incident) = self.incident {
            incident.apply(&mut fork_rng(), &mut scenario, &searchers, peak.searches_per_s);
        }
        set_expected_counts(&mut scenario, &reachability);
        finish_scenario(scenario)
    }

    /// The shares of absent and broad queries are those of all searches, the fetches' included.
    fn generate_searches(
        &self,
        rng: &mut StdRng,
        catalog: &Catalog,
        searchers: &[NodeId],
        fetches_per_s: f64,
    ) -> Vec<Search> {
        let Peak { searches_per_s, broad_share, duration_s, .. } = self.peak;
        let absent_per_s = ABSENT_SHARE * searches_per_s;
        let broad_per_s = broad_share * searches_per_s;
        let rate_per_s = (searches_per_s - fetches_per_s).max(absent_per_s + broad_per_s);
        let mut searches = Vec::new();
        for at_s in draw_arrivals(rng, rate_per_s, 0.0, duration_s) {
            let Some(&node) = searchers.choose(rng) else { break };
            let mut search = Search::new(Id::Number(0), at_s, node, String::new(), Vec::new());
            let kind = rng.random::<f64>() * rate_per_s;
            if kind < absent_per_s {
                search.query = Subject::draw_absent(rng).draw_query(rng);
            } else if kind < absent_per_s + broad_per_s {
                search.query = catalog.draw_broad_query(rng);
                search.group = Some(BROAD_GROUP.to_owned());
            } else {
                let index = catalog.draw_file(rng);
                search.query = catalog.draw_query(rng, index);
                let matches = catalog.find_matches(index);
                let remote_matches = matches.filter(|file| !file.holders.contains(&node));
                search.expect = remote_matches.map(|file| file.id.clone()).collect();
            }
            searches.push(search);
        }
        searches
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::generate::{LineMix, Mirrors, UNFETCHED_SIZE, get_file};

    pub(in crate::generate) fn build_benchmark(peak: Peak) -> Benchmark {
        Benchmark { peak, assumed_rate_mbit: 4.0, incident: None }
    }

    #[test]
    fn running_count_stays_at_a_fifth_of_the_nodes_at_the_assumed_rate() {
        // No line is as slow as the assumed rate, so each fetch gets exactly that.
        let peak = Peak { node_count: 4000, duration_s: 600.0, ..Peak::default() };
        let peak = Peak { searches_per_s: 5.0, ..peak };
        let scenario = Benchmark { assumed_rate_mbit: 0.5, ..build_benchmark(peak) }.generate();
        assert!(scenario.lines.iter().all(|line| line.up_kbit >= 800.0));
        for t_s in [30.0, 300.0, 599.0] {
            let running = scenario.fetches().filter(|fetch| {
                let duration_s = get_file(&scenario.files, &fetch.file).size as f64 / 62_500.0;
                (fetch.at_s..fetch.at_s + duration_s).contains(&t_s)
            });
            let running_count = running.count();
            assert!((720..880).contains(&running_count), "{running_count} fetches at {t_s} s");
        }
    }

    #[test]
    fn shares_of_absent_and_broad_queries_include_the_searches_of_fetches() {
        let peak = Peak { node_count: 1000, fetch_load: 64.0, ..Peak::default() };
        let mut scenario = build_benchmark(peak).generate();
        scenario.actions.retain(|action| action.at_s() >= 30.0);
        let compute_share = |count: usize| count as f64 / scenario.actions.len() as f64;
        assert!((395.0..405.0).contains(&(scenario.actions.len() as f64 / 120.0)));
        assert!(compute_share(scenario.fetches().count()) > 0.15);
        let (broad, narrow): (Vec<_>, Vec<_>) =
            scenario.searches().partition(|search| search.group.is_some());
        assert!((0.018..0.022).contains(&compute_share(broad.len())));
        let absent_count = narrow.iter().filter(|search| search.expect.is_empty()).count();
        assert!((0.325..0.345).contains(&compute_share(absent_count)));
    }

    #[test]
    fn users_without_an_entry_attempt_fetches() {
        let peak = Peak { node_count: 1000, offline_share: 0.5, ..Peak::default() };
        let scenario = build_benchmark(Peak { fetch_load: 4.0, ..peak }).generate();
        let reachability = Reachability::new(&scenario);
        assert!(scenario.fetches().any(|fetch| !reachability.has_entry(fetch.node)));
        assert!(scenario.searches().all(|search| reachability.has_entry(search.node)));
    }

    #[test]
    fn scenario_is_valid_and_repeatable_and_only_fetched_files_are_large() {
        for incident in [None, Some(Incident::BreakingNews), Some(Incident::MobileShutdown)] {
            for node_count in [2, 100] {
                let peak = Peak {
                    node_count,
                    line_mix: LineMix::Slow,
                    searches_per_s: 20.0,
                    offline_share: 0.2,
                    mirrors: Mirrors::Placed { priority_share: 0.01 },
                    ..Peak::default()
                };
                let benchmark = Benchmark { incident, ..build_benchmark(peak) };
                let mut written = Vec::new();
                benchmark.generate().write(&mut written).unwrap();
                let scenario = Scenario::read(&written[..]).unwrap();
                assert!(scenario == benchmark.generate());
                let fetched: HashSet<_> = scenario.fetches().map(|fetch| &fetch.file).collect();
                let mut large_files =
                    scenario.files.iter().filter(|file| file.size > UNFETCHED_SIZE);
                assert!(node_count == 2 || large_files.all(|file| fetched.contains(&file.id)));
            }
        }
    }
}
