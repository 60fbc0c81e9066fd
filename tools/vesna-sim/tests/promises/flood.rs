//! Duplicates: each node handles a query once, every flood ends, and nothing of it remains.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use vesna_proto::{SearchId, Tuning};
use vesna_scenario::{FaultAction, Scenario};
use vesna_sim::{Network, NodeId};

use crate::recorder::{Part, Recorder, check_routing};
use crate::support::*;

const NODE_COUNT: NodeId = 40;

/// Shorter than the duplicate filter remembers.
const MAX_FLOOD_DURATION: Duration = Duration::from_secs(45);

/// Returns a mesh in which random nodes search during the first 4 s, one in five for a match.
fn build_searches(rng: &mut StdRng, search_count: usize) -> Scenario {
    let mut scenario = build_mesh(rng, NODE_COUNT, &[0, 1], 100);
    for id in 0..search_count {
        let query = if id % 5 == 0 { QUERY.to_owned() } else { format!("absent {id}") };
        let (at_s, node) = (rng.random_range(0.0..4.0), rng.random_range(0..NODE_COUNT));
        scenario.actions.push(create_search(id, at_s, node, &query));
    }
    scenario
}

fn count_search_records(network: &Network, node: NodeId) -> usize {
    network.node(node).protocol().unwrap().count_search_records()
}

/// Checks that no node offered an old query, or kept anything about one.
fn check_floods_ended(network: &Network) {
    let mut spans: BTreeMap<u64, (Duration, Duration)> = BTreeMap::new();
    for (node, recorder) in Recorder::iter(network) {
        assert_eq!(count_search_records(network, node), 0, "search records at node {node}");
        for (&id, &(first, last)) in &recorder.offer_spans {
            let span = spans.entry(id).or_insert((first, last));
            *span = (span.0.min(first), span.1.max(last));
        }
    }
    let longest = spans.values().map(|&(first, last)| last - first).max().unwrap();
    assert!(longest < MAX_FLOOD_DURATION, "a query was offered {longest:?} after its start");
}

#[test]
fn every_node_handles_each_query_exactly_once() {
    /// The 50 searches, and the queries that confirm them.
    const QUERY_COUNT: usize = 100;
    check_seeds(12, |rng| {
        let scenario = build_searches(rng, 50);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(70.0));
        let mut body_count = 0;
        for (node, recorder) in Recorder::iter(&network) {
            let stats = get_stats(&network, node);
            assert_eq!(stats.seen_query_count, QUERY_COUNT as u64, "queries at node {node}");
            let hops = recorder.received_queries.values().flatten().map(|(_, hop)| hop);
            body_count +=
                hops.filter(|hop| matches!(hop, (Part::Relay(_), Part::Relay(_)))).count();
        }
        let floor = QUERY_COUNT * (NODE_COUNT as usize - 1);
        assert!(body_count <= floor + floor / 100, "{body_count} bodies for a floor of {floor}");
        assert!(check_routing(&network).0 >= 10);
        check_floods_ended(&network);
    });
}

#[test]
fn fast_relay_holds_a_query_for_less_than_half_a_tick_on_average() {
    check_seeds(2, |rng| {
        let mut scenario = build_chain(rng, 4, 100);
        scenario.lines.iter_mut().for_each(|line| line.up_kbit = 100_000.0);
        scenario
            .actions
            .extend((0..1000).map(|id| create_search(id, id as f64 / 250.0, 0, "absent")));
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(5.0));
        let Recorder { received_queries, offer_spans, .. } = Recorder::get(&network, 2);
        let holds = offer_spans.iter().map(|(id, (first, _))| *first - received_queries[id][0].0);
        let mean_hold = holds.sum::<Duration>() / offer_spans.len() as u32;
        assert!(offer_spans.len() > 500 && mean_hold < to_duration(0.025), "{mean_hold:?}");
    });
}

#[test]
fn no_node_holds_a_search_for_60_s() {
    check_seeds(12, |rng| {
        let scenario = build_searches(rng, 10);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(30.0));
        let mut deadlines: Vec<(Duration, NodeId)> = (Recorder::iter(&network))
            .map(|(node, recorder)| {
                assert!(count_search_records(&network, node) > 0);
                let arrivals = recorder.received_queries.values().map(|arrivals| arrivals[0].0);
                let own_searches = scenario.searches().filter(|search| search.node == node);
                let times = arrivals.chain(own_searches.map(|search| to_duration(search.at_s)));
                (times.max().unwrap() + to_duration(60.0), node)
            })
            .collect();
        deadlines.sort();
        for (deadline, node) in deadlines {
            network.run_until(deadline);
            assert_eq!(count_search_records(&network, node), 0, "node {node} at {deadline:?}");
            assert_eq!(get_stats(&network, node).queued_bytes, 0);
        }
    });
}

#[test]
fn flood_does_not_reignite_after_pause_restart_cut_or_clock_step() {
    use FaultAction::{Cut, Kill, Pause, Stop, Wipe};
    const FAULTY_COUNT: NodeId = 12;
    check_seeds(24, |rng| {
        let mut scenario = build_searches(rng, 100);
        // Nobody searches on a faulty node, where a paused search would begin late.
        scenario.actions.retain(|action| action.node() >= FAULTY_COUNT);
        for node in 2..FAULTY_COUNT {
            let action = *[Pause, Pause, Pause, Kill, Stop, Wipe, Cut].choose(rng).unwrap();
            let for_s = *[0.3, 3.0, 4.9, 20.0, 58.0, 70.0, 130.0].choose(rng).unwrap();
            scenario.actions.push(create_fault(rng.random_range(0.5..4.0), action, node, for_s));
        }
        let mut network = start_network(rng, &scenario);
        for node in 0..2 {
            network.run_for(to_duration(rng.random_range(0.5..2.0)));
            network.node_mut(node).step_clock(to_duration(rng.random_range(1.0..300.0)));
        }
        network.run_until(to_duration(200.0));
        // A searcher repeats a query whose entry is lost.
        let query_count: u64 =
            (0..NODE_COUNT).map(|node| get_stats(&network, node).own_query_count).sum();
        for node in FAULTY_COUNT..NODE_COUNT {
            let stats = get_stats(&network, node);
            assert!(stats.seen_query_count <= query_count, "node {node}");
        }
        check_routing(&network);
        check_floods_ended(&network);
    });
}

#[test]
fn full_filters_drop_queries_and_repeat_none() {
    check_seeds(6, |rng| {
        let scenario = build_searches(rng, 300);
        let tuning = Tuning { filter_bucket_count: 8, ..Tuning::default() };
        let mut network = start_tuned_network(rng, &scenario, &tuning);
        // A search whose confirmation is dropped is incomplete, and its own node keeps it for its reader.
        network.run_for(to_duration(20.0));
        for node in 0..NODE_COUNT {
            let (protocol, _) = network.node_mut(node).protocol_mut().unwrap();
            (1..=300).for_each(|number| protocol.stop_search(SearchId(number)));
        }
        network.run_for(to_duration(60.0));
        for node in 0..NODE_COUNT {
            let seen_count = get_stats(&network, node).seen_query_count;
            assert!((64..=128).contains(&seen_count), "{seen_count} queries at node {node}");
        }
        check_routing(&network);
        check_floods_ended(&network);
    });
}
