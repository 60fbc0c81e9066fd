//! A list is not `complete` if a budget of a holder or of a relay has omitted one of its files.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use vesna_proto::{ContentHash, Event, SearchId, SearchState};
use vesna_scenario::{File, Link, Scenario};
use vesna_sim::{Context, Interceptor, Network, NodeId};

use crate::support::*;

const START_S: f64 = 10.0;

/// The results and the state of each search of its node.
#[derive(Default)]
struct SearchObserver(BTreeMap<SearchId, (BTreeSet<ContentHash>, Option<SearchState>)>);

impl Interceptor for SearchObserver {
    fn on_event(&mut self, _: &mut Context, event: &Event) {
        match event {
            Event::SearchResult { search, file, .. } => {
                self.0.entry(*search).or_default().0.insert(file.hash);
            }
            Event::SearchProgress { search, state } => {
                self.0.entry(*search).or_default().1 = Some(*state);
            }
            _ => {}
        }
    }
}

/// Returns lossless lines of 100 Mbit/s from the nodes 0 and 2 to 5 to their entry, node 1.
fn build_star(rng: &mut StdRng) -> Scenario {
    let links = [0, 2, 3, 4, 5].map(|a| Link { a, b: 1 });
    let mut scenario = build_scenario(rng, links.into(), &[], 1);
    for line in &mut scenario.lines {
        (line.up_kbit, line.down_kbit, line.loss_percent, line.delay_ms) = (1e5, 1e5, 0.0, 5.0);
    }
    scenario.files.clear();
    scenario
}

fn add_files(scenario: &mut Scenario, holder: NodeId, title: &str, file_count: usize) {
    for _ in 0..file_count {
        let index = scenario.files.len();
        let name = format!("{title} take {index}.mp3");
        scenario.files.push(File { id: index.into(), name, size: 32, holders: vec![holder] });
    }
}

/// Gives node 2 `file_count` files of each of 100 series, and returns their titles.
fn add_series(scenario: &mut Scenario, file_count: usize) -> Vec<String> {
    let titles = Vec::from_iter((5000..5100).map(|number| format!("series {number}")));
    titles.iter().for_each(|title| add_files(scenario, 2, title, file_count));
    titles
}

/// Makes `node` run `search_count` searches for `queries` in turn, `rate` a second.
fn add_searches(
    scenario: &mut Scenario,
    node: NodeId,
    queries: &[impl AsRef<str>],
    search_count: usize,
    rate: f64,
) {
    for (index, query) in queries.iter().cycle().take(search_count).enumerate() {
        let (id, at_s) = (scenario.actions.len(), START_S + index as f64 / rate);
        scenario.actions.push(create_search(id, at_s, node, query.as_ref()));
    }
}

/// The numbers of node 0's lists.
#[derive(Debug)]
struct ListCounts {
    /// With all files, in any state.
    whole: usize,
    /// `complete` without all files.
    wrong: usize,
}

/// Runs `scenario`, in which each search of node 0 matches `file_count` files.
fn count_lists(rng: &mut StdRng, scenario: &Scenario, file_count: usize) -> ListCounts {
    let mut network = start_network(rng, scenario);
    network.node_mut(0).set_interceptor(SearchObserver::default());
    network.run_until(to_duration(120.0));
    let SearchObserver(lists) = network.node(0).get_interceptor().unwrap();
    assert_eq!(lists.len(), scenario.searches().filter(|search| search.node == 0).count());
    let mut counts = ListCounts { whole: 0, wrong: 0 };
    for (hashes, state) in lists.values() {
        let is_whole = hashes.len() == file_count;
        let is_complete = *state == Some(SearchState::Complete);
        counts.whole += usize::from(is_whole);
        counts.wrong += usize::from(!is_whole && is_complete);
    }
    counts
}

#[test]
fn holder_of_many_series_answers_50_searches_a_second() {
    check_seeds(2, |rng| {
        let mut scenario = build_star(rng);
        let titles = add_series(&mut scenario, 9);
        add_searches(&mut scenario, 0, &titles, 1000, 50.0);
        assert_eq!(count_lists(rng, &scenario, 9).wrong, 0);
    });
}

#[test]
fn list_of_a_common_word_is_whole_or_incomplete() {
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng);
        limit_uplinks(&mut scenario, 2000.0);
        add_files(&mut scenario, 2, "interview", 8);
        add_searches(&mut scenario, 0, &["interview"], 100, 5.0);
        assert_eq!(count_lists(rng, &scenario, 8).wrong, 0);
    });
}

#[test]
fn page_queries_of_other_searches_do_not_make_a_word_common() {
    check_seeds(8, |rng| {
        let mut scenario = build_star(rng);
        (2..=4).for_each(|holder| add_files(&mut scenario, holder, "interview", 20));
        add_searches(&mut scenario, 0, &["interview"], 40, 1.0);
        let counts = count_lists(rng, &scenario, 60);
        assert_eq!(counts.whole, 40, "{counts:?}");
    });
}

/// Returns searches that ask node 2 for about twice the hits that its line carries.
fn build_saturated_holder(rng: &mut StdRng) -> Scenario {
    let mut scenario = build_star(rng);
    scenario.lines[2].up_kbit = 1000.0;
    let titles = add_series(&mut scenario, 8);
    add_searches(&mut scenario, 0, &titles, 600, 40.0);
    scenario
}

#[test]
fn holder_without_budget_for_its_few_matches_reports_the_omission() {
    check_seeds(12, |rng| {
        let scenario = build_saturated_holder(rng);
        assert_eq!(count_lists(rng, &scenario, 8).wrong, 0);
    });
}

#[test]
fn pages_fetch_the_matches_that_a_holder_omitted_in_a_burst() {
    check_seeds(2, |rng| {
        let mut scenario = build_star(rng);
        let titles = add_series(&mut scenario, 8);
        add_searches(&mut scenario, 0, &titles, 200, 1000.0);
        let counts = count_lists(rng, &scenario, 8);
        assert_eq!(counts.whole, 200, "{counts:?}");
    });
}

/// Returns 20 searches for 21 files, through a relay whose share for redundant hits is used up.
fn build_busy_relay(rng: &mut StdRng) -> Scenario {
    let mut scenario = build_star(rng);
    scenario.lines[1].up_kbit = 2000.0;
    (2..5).for_each(|holder| add_files(&mut scenario, holder, "night reading", 7));
    add_searches(&mut scenario, 0, &["night reading"], 20, 1.0);
    add_files(&mut scenario, 2, "interview", 8);
    add_searches(&mut scenario, 5, &["interview"], 200, 5.0);
    scenario
}

#[test]
fn sample_whose_hits_a_relay_may_have_made_redundant_is_checked() {
    check_seeds(4, |rng| {
        let scenario = build_busy_relay(rng);
        assert_eq!(count_lists(rng, &scenario, 21).whole, 20);
    });
}

#[test]
fn sample_whose_hits_a_relay_may_have_made_redundant_is_checked_in_a_busy_network() {
    check_seeds(4, |rng| {
        let mut scenario = build_busy_relay(rng);
        add_searches(&mut scenario, 5, &["absent"], 5000, 250.0);
        let counts = count_lists(rng, &scenario, 21);
        assert_eq!((counts.whole, counts.wrong), (20, 0));
    });
}

#[test]
fn holder_of_many_matches_answers_every_search_for_a_common_word() {
    for (up_kbit, search_count, rate) in [(1e5, 1000, 50.0), (256.0, 400, 20.0)] {
        check_seeds(2, |rng| {
            let mut scenario = build_star(rng);
            scenario.lines[2].up_kbit = up_kbit;
            add_files(&mut scenario, 2, "interview", 9);
            add_searches(&mut scenario, 0, &["interview"], search_count, rate);
            assert_eq!(count_lists(rng, &scenario, 9).wrong, 0, "on {up_kbit} kbit/s");
        });
    }
}

#[test]
fn saturated_holder_answers_the_confirmation_that_a_user_asks_for() {
    const SEARCH_COUNT: usize = 20;
    for has_other_holder in [false, true] {
        check_seeds(1, |rng| {
            let mut scenario = build_star(rng);
            // The holder can answer about a third of 250 queries a second.
            scenario.lines[2].up_kbit = 400.0;
            let titles = Vec::from_iter((30_000..41_000).map(|number| format!("lecture {number}")));
            titles.iter().for_each(|title| add_files(&mut scenario, 2, title, 1));
            add_searches(
                &mut scenario,
                5,
                &titles[SEARCH_COUNT..],
                titles.len() - SEARCH_COUNT,
                250.0,
            );
            for (index, title) in titles[..SEARCH_COUNT].iter().enumerate() {
                add_files(&mut scenario, 3, title, has_other_holder.into());
                let (id, at_s) = (scenario.actions.len(), START_S + 5.0 + index as f64 / 10.0);
                scenario.actions.push(create_search(id, at_s, 0, title));
            }
            let mut network = start_network(rng, &scenario);
            network.node_mut(0).set_interceptor(SearchObserver::default());
            network.run_until(to_duration(START_S + 17.0));
            for number in 1..=SEARCH_COUNT as u64 {
                let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
                protocol.continue_search(now, SearchId(number));
                network.run_for(to_duration(0.5));
            }
            network.run_until(to_duration(START_S + 48.0));
            let SearchObserver(lists) = network.node(0).get_interceptor().unwrap();
            let outcomes =
                Vec::from_iter(lists.values().map(|(hashes, state)| (hashes.len(), *state)));
            let expected = (1 + usize::from(has_other_holder), Some(SearchState::Complete));
            assert_eq!(outcomes, [expected; SEARCH_COUNT]);
        });
    }
}

#[test]
fn broad_searches_share_a_memory_budget_and_continue_to_their_end() {
    const HOLDER_COUNT: NodeId = 80;
    const FILE_COUNT: usize = 8 * HOLDER_COUNT as usize;
    let titles = Vec::from_iter((7000..7010).map(|number| format!("series {number}")));
    check_seeds(1, |rng| {
        let mut scenario = build_mesh(rng, HOLDER_COUNT + 1, &[], 1);
        for line in &mut scenario.lines {
            (line.up_kbit, line.down_kbit, line.loss_percent) = (1e5, 1e5, 0.0);
        }
        scenario.files.clear();
        for (index, title) in titles.iter().enumerate() {
            (1..=HOLDER_COUNT).for_each(|holder| add_files(&mut scenario, holder, title, 8));
            scenario.actions.push(create_search(index, START_S + index as f64, 0, title));
        }
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_interceptor(SearchObserver::default());
        let list_outcomes = |network: &Network| {
            let SearchObserver(searches) = network.node(0).get_interceptor().unwrap();
            Vec::from_iter(searches.values().map(|(hashes, state)| (hashes.len(), state.unwrap())))
        };
        network.run_until(to_duration(60.0));
        let outcomes = list_outcomes(&network);
        let result_count: usize = outcomes.iter().map(|&(count, _)| count).sum();
        assert!(result_count < 5000, "{outcomes:?}");
        let is_cut = |&(count, state)| count >= 400 && state == SearchState::Incomplete;
        assert!(outcomes.iter().all(is_cut), "{outcomes:?}");

        let SearchObserver(searches) = network.node(0).get_interceptor().unwrap();
        let protocol = network.node(0).protocol().unwrap();
        let is_evicted = |hash: &&ContentHash| protocol.list_recent_hits(**hash).is_empty();
        let evicted_hash = *searches[&SearchId(1)].0.iter().find(is_evicted).unwrap();
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        protocol.start_download(now, evicted_hash, None);
        // A download without a source would wait.
        wait_until(&mut network, 10.0, "the evicted file is downloaded", |network| {
            network.node(0).protocol().unwrap().get_download_status(&evicted_hash).is_none()
        });

        for number in (1..=10).cycle().take(20) {
            let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
            protocol.continue_search(now, SearchId(number));
            network.run_for(to_duration(20.0));
        }
        assert_eq!(list_outcomes(&network), [(FILE_COUNT, SearchState::Complete); 10]);
    });
}
