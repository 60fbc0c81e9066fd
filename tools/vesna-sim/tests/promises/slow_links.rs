//! An online holder is found over any link that stays up, and over a line of any rate.

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_proto::Event;
use vesna_scenario::{File, Link, Scenario};
use vesna_sim::{Context, Interceptor};

use crate::support::*;

#[derive(Default)]
struct ResultObserver {
    names: std::collections::BTreeSet<String>,
}

impl Interceptor for ResultObserver {
    fn on_event(&mut self, _: &mut Context, event: &Event) {
        if let Event::SearchResult { file, .. } = event {
            self.names.insert(file.name.clone());
        }
    }
}

/// Returns a chain of lossless lines of 20 Mbit/s, each with a one-way delay from `delays_ms`.
fn build_delayed_chain(rng: &mut StdRng, delays_ms: &[f64]) -> Scenario {
    let mut scenario = build_chain(rng, delays_ms.len() as u32 - 1, 1000);
    for (line, &delay_ms) in scenario.lines.iter_mut().zip(delays_ms) {
        (line.up_kbit, line.down_kbit) = (20_000.0, 20_000.0);
        (line.delay_ms, line.loss_percent) = (delay_ms, 0.0);
    }
    scenario
}

/// Replaces the file of `scenario` with a directory whose names have `letter_count` random letters.
fn add_series(rng: &mut StdRng, scenario: &mut Scenario, file_count: usize, letter_count: usize) {
    let holders = scenario.files.remove(0).holders;
    for index in 0..file_count {
        let letters = String::from_iter((0..letter_count).map(|_| rng.random_range('а'..='я')));
        let name = format!("{QUERY}/{index} {letters}.mp3");
        scenario.files.push(File { id: index.into(), name, size: 32, holders: holders.clone() });
    }
}

/// Returns the number of files that one search of node 0 finds within 80 s.
fn count_results(rng: &mut StdRng, mut scenario: Scenario) -> usize {
    scenario.actions.push(create_search(0, 20.0, 0, QUERY));
    let mut network = start_network(rng, &scenario);
    network.node_mut(0).set_interceptor(ResultObserver::default());
    network.run_until(to_duration(100.0));
    network.node(0).get_interceptor::<ResultObserver>().unwrap().names.len()
}

#[test]
fn holder_is_found_over_one_link_of_any_round_trip() {
    check_seeds(2, |rng| {
        for round_trip_ms in [1000.0, 2100.0, 3200.0] {
            for slow_index in [0, 3] {
                let mut delays_ms = [5.0; 4];
                delays_ms[slow_index] = round_trip_ms / 2.0;
                let scenario = build_delayed_chain(rng, &delays_ms);
                let result_count = count_results(rng, scenario);
                assert_eq!(result_count, 1, "{round_trip_ms} ms at node {slow_index}");
            }
        }
    });
}

/// All friends of the entry have the query before the entry gets it, and refuse its late offer.
#[test]
fn holder_is_found_behind_a_slow_entry_whose_friends_reach_each_other() {
    check_seeds(4, |rng| {
        for round_trip_ms in [1000.0, 1400.0, 2100.0, 3200.0] {
            let [relay, entry, holder, other] = [1, 2, 3, 4];
            let mut scenario = build_delayed_chain(rng, &[5.0, 5.0, round_trip_ms / 2.0, 5.0, 5.0]);
            scenario.links.extend([relay, entry].map(|a| Link { a, b: other }));
            scenario.lines[entry as usize].up_kbit = 4000.0;
            scenario.files[0].holders = vec![holder];
            scenario.entries.insert(holder, vec![entry]);
            assert_eq!(count_results(rng, scenario), 1, "{round_trip_ms} ms");
        }
    });
}

#[test]
fn weak_relay_passes_a_search_over_slow_links() {
    check_seeds(2, |rng| {
        for round_trip_ms in [1300.0, 2500.0] {
            let mut scenario = build_delayed_chain(rng, &[5.0, 5.0, round_trip_ms / 2.0, 5.0, 5.0]);
            scenario.lines[2].up_kbit = 800.0;
            assert_eq!(count_results(rng, scenario), 1, "{round_trip_ms} ms");
        }
    });
}

#[test]
fn list_arrives_over_a_route_whose_round_trip_exceeds_its_timeout() {
    check_seeds(2, |rng| {
        // One short page, and more long ones than a window.
        for (delay_ms, file_count) in [(150.0, 6), (300.0, 6), (150.0, 1000)] {
            let mut scenario = build_delayed_chain(rng, &[delay_ms; 8]);
            add_series(rng, &mut scenario, file_count, 100);
            assert_eq!(count_results(rng, scenario), file_count, "{delay_ms} ms for each line");
        }
    });
}

#[test]
fn list_beyond_the_burst_of_a_slow_holder_resumes_at_its_first_absent_page() {
    check_seeds(2, |rng| {
        for up_kbit in [800.0, 400.0] {
            let mut scenario = build_delayed_chain(rng, &[5.0; 3]);
            scenario.lines[2].up_kbit = up_kbit;
            add_series(rng, &mut scenario, 1000, 100);
            assert_eq!(count_results(rng, scenario), 1000, "{up_kbit} kbit/s");
        }
    });
}
