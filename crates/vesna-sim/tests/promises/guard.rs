//! A node's own circuits end on its guard's link, and a useless guard costs no result.

use std::collections::BTreeSet;

use rand::RngExt;
use vesna_scenario::Link;
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::support::{
    build_chain, build_mesh, build_scenario, check_seeds, start_fetch, start_network, to_duration,
    wait_for_completion,
};

const FILE_SIZE: u64 = 100_000;

/// Records the friends to which a node sends cells of its own.
#[derive(Default)]
struct OwnCellLog(BTreeSet<NodeId>);

impl Interceptor for OwnCellLog {
    fn on_send(&mut self, _: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        if message.get_kind() != MessageKind::Batch && message.hop_count == 1 {
            self.0.insert(friend);
        }
        Verdict::Pass
    }
}

/// Drops every batch that a node receives.
struct Withholder;

impl Interceptor for Withholder {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if message.get_kind() == MessageKind::Batch { Verdict::Drop } else { Verdict::Pass }
    }
}

fn wait_for_guards(network: &mut Network) {
    network.run_for(to_duration(1.0));
}

#[test]
fn own_cells_leave_through_the_guard() {
    check_seeds(20, |rng| {
        // Among five mutual friends, every guard has another copy of every query.
        let links = (0..5).flat_map(|a| (0..a).map(move |b| Link { a, b })).collect();
        let scenario = build_scenario(rng, links, &[4], FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        wait_for_guards(&mut network);
        for node in [0, 4] {
            network.node_mut(node).set_interceptor(OwnCellLog::default());
        }
        start_fetch(&mut network, 0);
        network.run_for(to_duration(20.0));

        for node in [0, 4].map(|node| network.node(node)) {
            let guard = node.get_guard().unwrap();
            let friends = &node.get_interceptor::<OwnCellLog>().unwrap().0;
            assert_eq!(friends, &BTreeSet::from([guard]));
        }
    });
}

#[test]
fn guard_has_the_best_uplink_class_and_survives_a_restart() {
    check_seeds(10, |rng| {
        let scenario = build_mesh(rng, 30, &[0], FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        wait_for_guards(&mut network);
        let node = rng.random_range(0..30);
        let guard = network.node(node).get_guard().unwrap();
        let has_fiber = |friend| network.node(friend).line().up_kbit >= 40_000.0;
        assert_eq!(has_fiber(guard), network.node(node).friends().any(has_fiber));

        network.node_mut(node).kill();
        network.node_mut(node).start();
        network.run_for(to_duration(10.0));
        assert_eq!(network.node(node).get_guard(), Some(guard));
    });
}

#[test]
fn any_two_nodes_of_a_chain_find_each_other() {
    check_seeds(30, |rng| {
        let mut scenario = build_chain(rng, 7, FILE_SIZE);
        let holder = rng.random_range(0..8);
        let downloader = (holder + rng.random_range(1..8)) % 8;
        scenario.files[0].holders = vec![holder];
        let mut network = start_network(rng, &scenario);
        wait_for_guards(&mut network);
        start_fetch(&mut network, downloader);
        wait_for_completion(&mut network, downloader, 30.0);
    });
}

#[test]
fn withholding_guards_do_not_stop_a_fetch() {
    check_seeds(10, |rng| {
        let scenario = build_mesh(rng, 40, &[39], FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        wait_for_guards(&mut network);
        let guards = [0, 39].map(|node| network.node(node).get_guard().unwrap());
        for guard in guards.into_iter().filter(|guard| ![0, 39].contains(guard)) {
            network.node_mut(guard).set_interceptor(Withholder);
        }
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 30.0);
    });
}
