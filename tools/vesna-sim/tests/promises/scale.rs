//! A relay with 2,000 circuits: its rotation, its restart and its slow hop.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::{Stats, Tuning};
use vesna_scenario::generate::{build_busy_relay, build_slow_hop};
use vesna_scenario::{HistoryEvent, Id, Scenario};
use vesna_sim::Network;

use crate::support::*;

const CIRCUIT_COUNT: usize = 2000;

fn start_unrecorded_network(rng: &mut StdRng, scenario: &Scenario) -> Network {
    Network::new(scenario, &Tuning { filter_bucket_count: 1024, ..Tuning::default() }, rng.random())
}

fn sum_stats(network: &Network, get_value: impl Fn(Stats) -> u64) -> u64 {
    network.nodes().iter().filter_map(|node| Some(get_value(node.protocol()?.get_stats()))).sum()
}

/// Returns the verified bytes of each running fetch.
fn list_progress(network: &Network) -> BTreeMap<Id, u64> {
    let get_progress = |event| match event {
        HistoryEvent::Unfinished { op, verified_bytes, .. } => Some((op, verified_bytes)),
        _ => None,
    };
    network.collect_history().into_iter().filter_map(get_progress).collect()
}

/// The scenario rotates the key at 70 s, kills the relay at 100 s and starts it at 105 s.
#[test]
fn rotation_breaks_no_circuit_and_restart_fails_no_download() {
    check_seeds(1, |rng| {
        let scenario = build_busy_relay(CIRCUIT_COUNT);
        let mut network = start_unrecorded_network(rng, &scenario);
        network.run_until(to_duration(100.0));
        let circuit_count = sum_stats(&network, |stats| stats.download_circuit_count as u64);
        assert!(circuit_count >= 1900, "{circuit_count} circuits");
        let is_break = |event: &&HistoryEvent| matches!(event, HistoryEvent::CircuitBroken { t_s, .. } if *t_s >= 70.0);
        assert_eq!(network.collect_history().iter().find(is_break), None);
        let query_count = sum_stats(&network, |stats| stats.own_query_count);

        network.run_until(to_duration(105.0));
        let before = list_progress(&network);
        network.run_until(to_duration(115.0));
        let after = list_progress(&network);
        let stalled_count =
            before.iter().filter(|&(op, bytes)| after.get(op) == Some(bytes)).count();
        assert!(stalled_count * 20 <= before.len(), "{stalled_count} of {} stall", before.len());

        network.run_until(to_duration(135.0));
        let is_failure = |event: &HistoryEvent| matches!(event, HistoryEvent::Failed { .. });
        assert_eq!(network.collect_history().into_iter().find(is_failure), None);
        // A tenth of the searches that the peak has during the outage and the 30 s after it.
        let extra_count = sum_stats(&network, |stats| stats.own_query_count) - query_count;
        assert!(extra_count <= 400 * 35 / 10, "{extra_count} queries after the restart");
    });
}

/// The scenario runs four fast fetches at 0 s, loads the slow hop from 45 s, and runs four more at
/// 120 s. Returns the most bytes that the relay queued.
fn check_slow_hop(rng: &mut StdRng, circuit_count: usize) -> usize {
    let scenario = build_slow_hop(circuit_count);
    let mut network = start_unrecorded_network(rng, &scenario);
    let mut max_queued_bytes = 0;
    while network.now() < to_duration(scenario.header.duration_s) {
        network.run_for(to_duration(0.25));
        max_queued_bytes = max_queued_bytes.max(get_stats(&network, 0).queued_bytes);
    }
    let history = network.collect_history();

    // From the first chunk to the last: the search before it has a random duration.
    let sum_durations = |at_s: f64| -> f64 {
        let is_fast = |node| scenario.lines[node as usize].up_kbit == 20_000.0;
        let fetches = scenario.fetches().filter(|fetch| fetch.at_s == at_s && is_fast(fetch.node));
        let get_duration = |op| {
            let mut events = history.iter().filter(|event| event.op() == Some(op));
            let first = events.find(|event| matches!(event, HistoryEvent::Progress { .. }));
            let last = events.find(|event| matches!(event, HistoryEvent::Completed { .. }));
            last.expect("a fast fetch completes").t_s() - first.unwrap().t_s()
        };
        fetches.map(|fetch| get_duration(&fetch.id)).sum()
    };
    let kept_share = sum_durations(0.0) / sum_durations(120.0);
    assert!(kept_share >= 0.9, "fast circuits keep {kept_share} beside {circuit_count} slow ones");

    let is_informed = |event: &&HistoryEvent| {
        use HistoryEvent::{CircuitBroken, Failed, Progress};
        matches!(event, Progress { .. } | CircuitBroken { .. } | Failed { .. })
    };
    let informed: BTreeSet<_> =
        history.iter().filter(is_informed).filter_map(HistoryEvent::op).collect();
    let silent_count = scenario.fetches().filter(|fetch| !informed.contains(&fetch.id)).count();
    assert_eq!(silent_count, 0, "fetches that got neither data nor an error");
    let is_timeout = |event: &&HistoryEvent| matches!(event, HistoryEvent::CircuitBroken { reason, .. } if reason == "timeout");
    assert_eq!(history.iter().find(is_timeout), None, "a starved circuit names its reason");
    max_queued_bytes
}

#[test]
fn slow_hop_stalls_no_fast_circuit_and_takes_no_more_memory() {
    check_seeds(1, |rng| {
        let few_bytes = check_slow_hop(rng, 20);
        let many_bytes = check_slow_hop(rng, CIRCUIT_COUNT);
        // A twenty-fifth of a node's memory budget.
        assert!(many_bytes <= few_bytes + (1 << 20), "{few_bytes} and {many_bytes} bytes queued");
    });
}

#[test]
fn fetches_behind_a_slow_hop_find_their_files() {
    let mut scenario = build_slow_hop(CIRCUIT_COUNT);
    // This leaves out the fast fetches.
    scenario.actions.retain(|action| (45.0..120.0).contains(&action.at_s()));
    let mut network = start_unrecorded_network(&mut StdRng::seed_from_u64(1), &scenario);
    network.run_until(to_duration(120.0));
    let history = network.collect_history();
    assert!(history.iter().any(|event| matches!(event, HistoryEvent::Progress { .. })));
    let count = history.iter().filter(|event| matches!(event, HistoryEvent::Failed { .. })).count();
    assert!(count == 0, "a slow hop fails {count} of {CIRCUIT_COUNT} fetches");
}
