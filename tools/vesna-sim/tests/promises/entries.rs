//! Only an entry carries a node's own traffic, and another takes over when it dies.

use std::collections::BTreeSet;

use rand::RngExt;
use vesna_proto::wire::Channel;
use vesna_scenario::{FaultAction, HistoryEvent, Id, Link};
use vesna_sim::{Context, Interceptor, Message, Network, NodeId, Verdict};

use crate::recorder::Recorder;
use crate::support::*;

/// The friends to which the node's endpoint has sent anything.
#[derive(Default)]
struct Carriers(BTreeSet<NodeId>);

impl Interceptor for Carriers {
    fn on_send(&mut self, _: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        self.0.extend((message.get_channel() == Some(Channel::ToEntry)).then_some(friend));
        Verdict::Pass
    }
}

fn get_verified_bytes(network: &Network) -> u64 {
    let status = network.node(0).protocol().unwrap().get_download_status(&get_hash(network));
    status.map_or(u64::MAX, |status| status.verified_bytes)
}

#[test]
fn operations_wait_for_an_entry_and_use_no_other_friend() {
    check_seeds(4, |rng| {
        let mut scenario = build_mesh(rng, 20, &[19], 100_000);
        let entry = scenario.list_entries()[0][0];
        scenario.entries.insert(0, vec![entry]);
        scenario.actions.push(create_fault(0.0, FaultAction::Kill, entry, 22.0));
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_interceptor(Carriers::default());
        network.run_for(to_duration(1.0));
        let hash = get_hash(&network);
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        protocol.start_download(now, hash, None);
        network.run_for(to_duration(20.0));
        assert_eq!((get_verified_bytes(&network), get_stats(&network, 0).own_query_count), (0, 0));

        wait_until(&mut network, 16.0, "the download ends", |it| {
            get_verified_bytes(it) == u64::MAX
        });
        assert_eq!(
            network.node(0).get_interceptor::<Carriers>().unwrap().0,
            BTreeSet::from([entry])
        );
    });
}

#[test]
fn two_friends_that_are_each_others_entries_can_fetch() {
    check_seeds(4, |rng| {
        let scenario = build_scenario(rng, vec![Link { a: 0, b: 1 }], &[1], 300_000);
        let mut network = start_network(rng, &scenario);
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 60.0);
    });
}

#[test]
fn death_of_either_active_entry_stalls_a_download_for_less_than_15_s() {
    check_seeds(16, |rng| {
        let mut scenario = build_mesh(rng, 30, &[29], 30_000_000);
        limit_uplinks(&mut scenario, 3000.0);
        let mut network = start_network(rng, &scenario);
        start_fetch(&mut network, 0);
        wait_for_progress(&mut network, 0, rng.random_range(1..2_000_000));
        let entry = network.node(if rng.random() { 0 } else { 29 }).get_active_entry().unwrap();
        if [0, 29].contains(&entry) {
            return;
        }
        network.node_mut(entry).kill();
        // What was under way has arrived by then.
        network.run_for(to_duration(4.0));
        let verified_bytes = get_verified_bytes(&network);
        wait_until(&mut network, 11.0, "the download moves", |it| {
            get_verified_bytes(it) > verified_bytes
        });
    });
}

#[test]
fn search_that_a_dead_entry_swallowed_is_sent_again() {
    check_seeds(8, |rng| {
        let scenario = build_mesh(rng, 30, &[29], 1000);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        let entry = network.node(0).get_active_entry().unwrap();
        if entry != 29 {
            network.node_mut(entry).kill();
            network.schedule(create_search(0, 2.0, 0, QUERY));
            network.run_for(to_duration(10.0));
            assert!(Recorder::get(&network, 0).first_result_at.is_some());
        }
    });
}

#[test]
fn stopped_entry_hands_over_its_client_and_passes_the_hits_on_their_way() {
    check_seeds(4, |rng| {
        // Node 0 reaches the holder 4 through either of its entries, 1 and 2.
        let links = [(0, 1), (0, 2), (1, 3), (2, 3), (3, 4)].map(|(a, b)| Link { a, b }).to_vec();
        let mut scenario = build_scenario(rng, links, &[4], 1000);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.delay_ms) = (50_000.0, 10.0));
        scenario.entries.extend([(0, vec![1, 2]), (4, vec![3])]);
        scenario.actions.extend((0..120).map(|id| create_search(id, id as f64 / 20.0, 0, QUERY)));
        scenario.actions.push(create_fault(3.0, FaultAction::Stop, 1, 60.0));
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(3.2));
        assert_eq!(network.node(0).get_active_entry(), Some(2));

        // Later, a repeat of each query would make up for lost hits.
        network.run_until(to_duration(5.4));
        let is_result = |event: &&HistoryEvent| {
            matches!(event, HistoryEvent::Result { op: Id::Number(..60), .. })
        };
        assert_eq!(network.collect_history().iter().filter(is_result).count(), 60);
        network.run_until(to_duration(6.0));
        assert!(network.node(1).protocol().is_none());
    });
}
