//! A weak relay leaves the flood where it can, and returns where it is needed.

use rand::rngs::StdRng;
use vesna_scenario::{Link, Scenario};
use vesna_sim::{MessageKind, Network, NodeId};

use crate::recorder::Recorder;
use crate::support::*;

const WEAK: NodeId = 0;
const STRONG: NodeId = 1;
const SEARCHES_PER_S: usize = 150;

/// Returns the pairs 2-3 and 4-5, joined by [`WEAK`] and by [`STRONG`]. Node 3 searches all along.
fn build_two_bridges(rng: &mut StdRng, duration_s: usize) -> Scenario {
    let pairs = [(2, 3), (4, 5), (2, WEAK), (WEAK, 4), (2, STRONG), (STRONG, 4)];
    let mut scenario = build_scenario(rng, pairs.map(|(a, b)| Link { a, b }).to_vec(), &[5], 1000);
    for (node, line) in (0..).zip(&mut scenario.lines) {
        line.up_kbit = if node == WEAK { 1500.0 } else { 50_000.0 };
        (line.delay_ms, line.loss_percent) = (10.0, 0.0);
    }
    scenario.entries.extend(
        [(0, 2), (1, 2), (2, 3), (3, 2), (4, 5), (5, 4)].map(|(node, entry)| (node, vec![entry])),
    );
    let create_absent_search =
        |index| create_search(100 + index, index as f64 / SEARCHES_PER_S as f64, 3, "absent");
    scenario.actions.extend((0..duration_s * SEARCHES_PER_S).map(create_absent_search));
    scenario
}

fn is_in_flood(network: &Network, node: NodeId) -> bool {
    get_stats(network, node).in_flood_count == 1
}

#[test]
fn weak_relay_leaves_beside_a_strong_one_and_returns_without_it() {
    check_seeds(4, |rng| {
        let scenario = build_two_bridges(rng, 45);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(15.0));
        network.reset_traffic();
        network.run_for(to_duration(5.0));
        assert!(!is_in_flood(&network, WEAK) && is_in_flood(&network, STRONG));
        let search_kbit = network.node(WEAK).traffic().count_search_bytes() * 8 / 5000;
        assert!(search_kbit < 30, "{search_kbit} kbit/s outside the flood");

        network.node_mut(STRONG).kill();
        wait_until(&mut network, 5.0, "the weak relay returns", |network| {
            is_in_flood(network, WEAK)
        });
        network.run_for(to_duration(15.0));
        start_fetch(&mut network, 3);
        network.run_for(to_duration(5.0));
        assert!(Recorder::get(&network, 3).first_result_at.is_some());
    });
}

#[test]
fn relay_outside_the_flood_sends_four_batches_a_second_on_each_link() {
    check_seeds(2, |rng| {
        let scenario = build_two_bridges(rng, 35);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(15.0));
        // It checks at random intervals of up to 10 s, and may need two checks.
        wait_until(&mut network, 7.0, "the weak relay leaves", |network| {
            !is_in_flood(network, WEAK)
        });
        network.run_for(to_duration(2.0));
        network.reset_traffic();
        network.run_for(to_duration(10.0));
        let batch_count = network.node(WEAK).traffic().count_messages(MessageKind::Batch);
        assert!(!is_in_flood(&network, WEAK));
        assert!((1..=2 * 4 * 10).contains(&batch_count), "{batch_count} batches");
    });
}

#[test]
fn weak_relay_stays_while_it_is_an_entry() {
    check_seeds(2, |rng| {
        let mut scenario = build_two_bridges(rng, 20);
        scenario.entries.insert(4, vec![WEAK]);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(20.0));
        assert!(is_in_flood(&network, WEAK));
    });
}
