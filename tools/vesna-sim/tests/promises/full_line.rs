//! A full line carries verified bytes, however many users' circuits cross it.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use vesna_proto::Tuning;
use vesna_scenario::{Action, FaultAction, Fetch, File, HistoryEvent, Id, Link, Scenario};
use vesna_sim::{Network, NodeId};

use crate::support::*;

const HOLDER: NodeId = 0;
const MIDDLE: NodeId = 1;
const ROOT: NodeId = 2;
const FILE_COUNT: u64 = 100;
const FILE_SIZE: u64 = 2_000_000;
const ARRIVAL_TIME_S: f64 = 20.0;

/// Returns `HOLDER`, `MIDDLE` and `ROOT` in a row, and a tree of `user_count` nodes below `ROOT`, each of
/// which fetches `download_count` files. The uplink of `slow_node` has `up_kbit`.
fn build_crowd(
    rng: &mut StdRng,
    (slow_node, up_kbit): (NodeId, f64),
    user_count: u32,
    download_count: u32,
) -> Scenario {
    let tree = (0..user_count).map(|index| Link { a: ROOT + index / 10, b: ROOT + 1 + index });
    let links = [Link { a: HOLDER, b: MIDDLE }, Link { a: MIDDLE, b: ROOT }];
    let mut scenario = build_scenario(rng, links.into_iter().chain(tree).collect(), &[HOLDER], 1);
    for line in &mut scenario.lines {
        (line.up_kbit, line.down_kbit, line.delay_ms, line.loss_percent) = (3e5, 3e5, 10.0, 0.0);
    }
    scenario.lines[slow_node as usize].up_kbit = up_kbit;
    let get_title = |number: u64| format!("lecture {}", 10_000 + number);
    scenario.files.extend((1..=FILE_COUNT).map(|number| {
        let name = format!("{}.mp3", get_title(number));
        File { id: Id::Number(number), name, size: FILE_SIZE, holders: vec![HOLDER] }
    }));
    let total_count = user_count * download_count;
    scenario.actions.extend((0..total_count).map(|index| {
        let (round, user) = (index / user_count, index % user_count);
        let number = 1 + u64::from(7 * user + round) % FILE_COUNT;
        let at_s = 1.0 + ARRIVAL_TIME_S * f64::from(index) / f64::from(total_count);
        let (id, file) = (Id::Number(index.into()), Id::Number(number));
        Action::Fetch(Fetch::new(id, at_s, ROOT + 1 + user, get_title(number), file))
    }));
    scenario
}

fn start_crowd(rng: &mut StdRng, scenario: &Scenario) -> Network {
    let tuning = Tuning { filter_bucket_count: 1024, ..Tuning::default() };
    Network::new(scenario, &tuning, rand::RngExt::random(rng))
}

/// Returns the share of the 2 Mbit/s of `slow_node` that is verified from 60 to 150 s.
fn measure_verified_share(rng: &mut StdRng, slow_node: NodeId) -> f64 {
    let scenario = build_crowd(rng, (slow_node, 2000.0), 200, 4);
    let mut network = start_crowd(rng, &scenario);
    let mut count_bytes_at = |time_s| -> u64 {
        network.run_until(to_duration(time_s));
        let get_bytes = |event| match event {
            HistoryEvent::Unfinished { verified_bytes, .. } => verified_bytes,
            HistoryEvent::Completed { .. } => FILE_SIZE,
            _ => 0,
        };
        network.collect_history().into_iter().map(get_bytes).sum()
    };
    let first_bytes = count_bytes_at(60.0);
    let verified_bytes = count_bytes_at(150.0) - first_bytes;
    let is_timeout = |event: &HistoryEvent| matches!(event, HistoryEvent::CircuitBroken { op: Some(_), t_s, reason, .. } if *t_s > 60.0 && reason == "timeout");
    assert_eq!(network.collect_history().iter().find(|event| is_timeout(event)), None);
    verified_bytes as f64 / (90.0 * 250_000.0)
}

#[test]
fn slow_relay_under_800_downloads_carries_75_percent_verified_bytes() {
    check_seeds(1, |rng| {
        let share = measure_verified_share(rng, MIDDLE);
        assert!(share >= 0.75, "{share}");
    });
}

#[test]
fn slow_holder_under_800_downloads_carries_75_percent_verified_bytes() {
    check_seeds(1, |rng| {
        let share = measure_verified_share(rng, HOLDER);
        assert!(share >= 0.75, "{share}");
    });
}

/// Returns the fetches that verify a chunk in the next 10 s.
fn find_advancing(network: &mut Network) -> BTreeSet<Id> {
    let list_progress = |network: &Network| -> BTreeSet<_> {
        let events = network.collect_history().into_iter();
        (events.filter_map(|event| match event {
            HistoryEvent::Unfinished { op, verified_bytes, .. } => Some((op, verified_bytes)),
            _ => None,
        }))
        .collect()
    };
    let before = list_progress(network);
    network.run_for(to_duration(10.0));
    list_progress(network).difference(&before).map(|(op, _)| op.clone()).collect()
}

#[test]
fn downloads_of_a_full_line_advance_within_10_s_of_a_relays_return() {
    for slow_node in [HOLDER, MIDDLE] {
        check_seeds(1, |rng| {
            let mut scenario = build_crowd(rng, (slow_node, 25_000.0), 150, 4);
            scenario.actions.push(create_fault(45.0, FaultAction::Kill, ROOT, 16.0));
            let mut network = start_crowd(rng, &scenario);
            network.run_until(to_duration(35.0));
            let running = find_advancing(&mut network);
            network.run_until(to_duration(61.0));
            let resumed_count = find_advancing(&mut network).intersection(&running).count();
            let message = format!("{resumed_count} of {} resumed", running.len());
            assert!(running.len() >= 200 && 100 * resumed_count >= 95 * running.len(), "{message}");
        });
    }
}
