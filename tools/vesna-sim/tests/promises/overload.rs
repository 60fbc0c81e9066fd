//! Overload costs results only.
//!
//! The searches and the admission limit are a tenth of the real ones.

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_proto::Tuning;
use vesna_scenario::generate::{Burst, Peak};
use vesna_scenario::{Action, Fetch, File, HistoryEvent, Report, SEARCH_TIMEOUT_S, Scenario};
use vesna_sim::Network;

use crate::recorder::{Recorder, check_routing};
use crate::support::*;

const SCALE: f64 = 0.1;
const PEAK_RATE: f64 = 400.0 * SCALE;

/// The most bytes that a node's cell queues hold, and the most entries of its filter and queues.
const MAX_QUEUED_BYTES: usize = 6 << 20;
const MAX_RECORD_COUNT: usize = 16 * 1024 + 4096 + 8192;

/// Returns 40 nodes at peak, with `extra_rate` more searches a second from 5 s to 20 s.
fn build_overload(rng: &mut StdRng, extra_rate: f64, is_from_one_node: bool) -> Scenario {
    let burst = Burst {
        from_s: 5.0,
        until_s: 20.0,
        searches_per_s: extra_rate,
        flooder_count: is_from_one_node.into(),
        timeout_s: None,
    };
    let peak = Peak {
        seed: rng.random(),
        node_count: 40,
        duration_s: 60.0,
        measure_from_s: 0.0,
        searches_per_s: PEAK_RATE,
        fetch_load: 0.0,
        burst: Some(burst),
        ..Peak::default()
    };
    peak.generate()
}

/// Runs `scenario`, checks routes and memory, and returns the recall of each 10 s.
fn measure_recall(rng: &mut StdRng, scenario: &Scenario) -> Vec<f64> {
    let max_queries_per_s = Tuning::default().max_queries_per_s * SCALE;
    let max_link_queries_per_s = Tuning::default().max_link_queries_per_s * SCALE;
    let tuning = Tuning {
        max_queries_per_s,
        max_link_queries_per_s,
        filter_bucket_count: 1024,
        ..Tuning::default()
    };
    let mut network = start_tuned_network(rng, scenario, &tuning);
    while network.now().as_secs_f64() < scenario.header.duration_s + 10.0 {
        network.run_for(to_duration(5.0));
        for protocol in network.nodes().iter().filter_map(|node| node.protocol()) {
            assert!(protocol.get_stats().queued_bytes <= MAX_QUEUED_BYTES);
            assert!(protocol.count_search_records() <= MAX_RECORD_COUNT);
        }
    }
    check_routing(&network);
    let mut scenario = scenario.clone();
    scenario.header.duration_s += 10.0;
    let report = Report::build(&[(&scenario, &network.collect_history())]);
    report.timeline.iter().filter_map(|interval| interval.recall.share).collect()
}

fn count_results(network: &Network) -> usize {
    let is_result = |event: &&HistoryEvent| matches!(event, HistoryEvent::Result { .. });
    network.collect_history().iter().filter(is_result).count()
}

#[test]
fn twice_the_peak_keeps_its_recall() {
    check_seeds(1, |rng| {
        let scenario = build_overload(rng, PEAK_RATE, false);
        let recall = measure_recall(rng, &scenario);
        assert!(recall.iter().all(|&share| share >= 0.95), "{recall:?}");
    });
}

#[test]
fn recall_is_normal_within_30_s_of_four_times_the_peak() {
    check_seeds(1, |rng| {
        let scenario = build_overload(rng, 3.0 * PEAK_RATE, false);
        let recall = measure_recall(rng, &scenario);
        assert!(recall[5] >= 0.99, "{recall:?}");
    });
}

#[test]
fn one_flooder_leaves_the_others_their_recall() {
    check_seeds(2, |rng| {
        let scenario = build_overload(rng, 20.0 * PEAK_RATE, true);
        let recall = measure_recall(rng, &scenario);
        assert!(recall.iter().all(|&share| share >= 0.95) && recall[5] >= 0.99, "{recall:?}");
    });
}

#[test]
fn broad_queries_stall_no_download() {
    check_seeds(2, |rng| {
        let holders: Vec<_> = (30..60).collect();
        let mut scenario = build_mesh(rng, 60, &holders[..1], 5_000_000);
        for index in 1..=300usize {
            let (name, holders) = (format!("Interview {index}.mp3"), vec![holders[index % 30]]);
            scenario.files.push(vesna_scenario::File { id: index.into(), name, size: 32, holders });
        }
        let create_broad_search =
            |id| create_search(id, (id - 100) as f64 / 10.0, id as u32 % 30, "interview");
        scenario.actions.extend((100..400).map(create_broad_search));
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(5.0));
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 120.0);
        assert_eq!(Recorder::get(&network, 0).breaks, []);
        assert!(check_routing(&network).0 > 1000);
    });
}

#[test]
fn popular_file_hides_no_rare_file_that_matches_too() {
    check_seeds(1, |rng| {
        let holders: Vec<_> = (100..1300).collect();
        let mut scenario = build_mesh(rng, 1500, &holders, 1);
        for holder in 1300..1310 {
            let name = format!("Evening Edition {holder}.mp3");
            let id = (holder as usize).into();
            scenario.files.push(File { id, name, size: 1, holders: vec![holder] });
        }
        let searches = (0..10).map(|node| create_search(node as usize, node.into(), node, QUERY));
        scenario.actions.extend(searches);
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(20.0));
        let is_rare_result = |event: &&HistoryEvent| matches!(event, HistoryEvent::Result { file: Some(file), .. } if *file != FILE);
        let found_count = network.collect_history().iter().filter(is_rare_result).count();
        assert!(found_count >= 90, "10 searches found {found_count} of 100 rare files");
    });
}

#[test]
fn common_word_in_a_small_library_takes_few_bytes_and_hides_no_popular_file() {
    check_seeds(1, |rng| {
        let mut scenario = build_chain(rng, 3, 1);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e4, 1e5));
        for index in 1..=8usize {
            let name = format!("Interview {index}.mp3");
            scenario.files.push(File { id: index.into(), name, size: 1, holders: vec![3] });
        }
        // The common word asks for more hits than the holder seals.
        scenario.actions.extend((0..2000).map(|id| {
            let query = if id % 20 == 0 { QUERY } else { "interview" };
            create_search(id, 1.0 + id as f64 / 200.0, 0, query)
        }));
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(15.0));
        let files = network.collect_history().into_iter().filter_map(|event| match event {
            HistoryEvent::Result { file, .. } => file,
            _ => None,
        });
        let (popular, others): (Vec<_>, Vec<_>) = files.partition(|file| *file == FILE);
        assert_eq!(popular.len(), 100);
        assert!((1000..4000).contains(&others.len()), "{} other results", others.len());
    });
}

#[test]
fn weak_bridge_exceeds_its_budget_for_queries_that_have_no_other_path() {
    check_seeds(2, |rng| {
        let mut scenario = build_chain(rng, 4, 1);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.loss_percent) = (2e4, 0.0));
        // The 400 queries a second take 60% of this uplink.
        scenario.lines[2].up_kbit = 560.0;
        scenario.actions.extend((0..4000).map(|id| {
            let query = if id % 40 == 0 { QUERY } else { "absent" };
            create_search(id, 1.0 + id as f64 / 400.0, 0, query)
        }));
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(20.0));
        let found_count = count_results(&network);
        assert!(found_count >= 95, "{found_count} of 100 searches found the file");
    });
}

#[test]
fn burst_of_searches_lists_a_bounded_number_of_own_files() {
    check_seeds(1, |rng| {
        let mut scenario = build_chain(rng, 2, 1);
        scenario.files.extend((1..=1000usize).map(|index| {
            let name = format!("Interview {index}.mp3");
            File { id: index.into(), name, size: 32, holders: vec![0] }
        }));
        scenario.actions.extend((0..13).map(|id| create_search(id, 1.0, 0, "interview")));
        scenario.actions.push(create_search(13, 7.0, 0, "interview"));
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(10.0));
        assert_eq!(count_results(&network), 3 * 1000 + 10 * 64 + 1000);
    });
}

/// On the reference peak with 200 nodes, one holder on 1.4 Mbit/s is asked for 458 hits a second.
#[test]
#[should_panic(expected = "known issue: a slow holder")]
fn known_issue_slow_holder_misses_searches_at_the_peak() {
    let peak = Peak { duration_s: 12.0, measure_from_s: 4.0, fetch_load: 0.0, ..Peak::default() };
    let mut scenario = peak.generate();
    scenario.header.duration_s += SEARCH_TIMEOUT_S;
    let tuning = Tuning { filter_bucket_count: 4096, ..Tuning::default() };
    let mut network = Network::new(&scenario, &tuning, 1);
    network.run_until(to_duration(scenario.header.duration_s));
    let recall = Report::build(&[(&scenario, &network.collect_history())]).search.reachable_recall;
    assert!(recall.total > 500 && 2 * recall.count > recall.total, "{recall}");
    assert!(recall.share >= Some(0.99), "known issue: a slow holder leaves a recall of {recall}");
}

#[test]
fn saturated_holder_answers_the_second_search_of_a_fetch() {
    const FETCH_COUNT: usize = 20;
    const SEARCH_COUNT: usize = 5000;
    check_seeds(2, |rng| {
        let mut scenario = build_chain(rng, 2, 1);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
        scenario.lines[2].up_kbit = 400.0;
        // The holder can answer about a third of 250 queries a second.
        for index in 1..=SEARCH_COUNT {
            let (query, at_s) = (format!("lecture {}", 10_000 + index), 1.0 + index as f64 / 250.0);
            let name = format!("{query}.mp3");
            scenario.files.push(File { id: index.into(), name, size: 32, holders: vec![2] });
            scenario.actions.push(
                match index % 50 == 0 && (21..=20 + FETCH_COUNT).contains(&(index / 50)) {
                    true => Action::Fetch(Fetch::new(index.into(), at_s, 0, query, index.into())),
                    false => create_search(index, at_s, 0, &query),
                },
            );
        }
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(22.0));
        let is_found_file = |event: &&HistoryEvent| matches!(event, HistoryEvent::Result { op, .. } if scenario.fetches().any(|fetch| fetch.id == *op));
        assert_eq!(network.collect_history().iter().filter(is_found_file).count(), FETCH_COUNT);
        assert!(count_results(&network) < SEARCH_COUNT / 2);
    });
}
