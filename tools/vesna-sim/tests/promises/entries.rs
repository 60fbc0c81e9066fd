//! Only an entry carries a node's own traffic, and another takes over when it dies.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::Tuning;
use vesna_proto::wire::{Channel, SearchMessage};
use vesna_scenario::generate::generate_links;
use vesna_scenario::{FaultAction, File, HistoryEvent, Id, Link, Scenario};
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

        wait_until(&mut network, 16.0, "the download ends", |network| {
            get_verified_bytes(network) == u64::MAX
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
        wait_until(&mut network, 11.0, "the download moves", |network| {
            get_verified_bytes(network) > verified_bytes
        });
    });
}

/// Returns a mesh of 30 with a holder, and three more nodes in a row that hang between nodes 0 and 9.
/// Node 0's entries are the first of the row, which is the faster, and one node of the mesh.
fn build_client_with_isolable_entry(rng: &mut StdRng) -> Scenario {
    let mut links = generate_links(rng, 30);
    let mesh_entry = links.iter().find(|link| link.a.min(link.b) == 0).map(|link| link.a + link.b);
    links.extend([(0, 30), (30, 31), (31, 32), (32, 9)].map(|(a, b)| Link { a, b }));
    let mut scenario = build_scenario(rng, links, &[29], 60_000_000);
    limit_uplinks(&mut scenario, 10_000.0);
    scenario.lines[0].up_kbit = 2000.0;
    for line in &mut scenario.lines[30..] {
        (line.up_kbit, line.down_kbit) = (50_000.0, 50_000.0);
    }
    scenario.entries.insert(0, vec![30, mesh_entry.unwrap()]);
    scenario
}

/// Cuts the link between `node` and `peer` during a download, which must move again. If node 0
/// relays, its entry still reaches the network through it, and may remain the fastest.
fn check_failover(rng: &mut StdRng, scenario: &Scenario, (node, peer): (NodeId, NodeId)) {
    let mut network = start_network(rng, scenario);
    let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
    let is_relaying = rng.random();
    protocol.set_relaying(now, is_relaying);
    network.run_for(to_duration(25.0));
    start_fetch(&mut network, 0);
    wait_for_progress(&mut network, 0, rng.random_range(1..1_000_000));
    assert_eq!(network.node(0).get_active_entry(), Some(30));
    let until = network.now() + to_duration(40.0);
    network.node_mut(node).cut_outgoing(peer, until);
    network.node_mut(peer).cut_outgoing(node, until);
    network.run_for(to_duration(4.0));
    let verified_bytes = get_verified_bytes(&network);
    wait_until(&mut network, 11.0, "the download moves", |network| {
        get_verified_bytes(network) > verified_bytes
            && (is_relaying || network.node(0).get_active_entry() != Some(30))
    });
    wait_until(&mut network, 60.0, "the faster entry returns", |network| {
        network.node(0).get_active_entry() == Some(30)
    });
}

#[test]
fn entry_that_loses_its_other_friends_gives_way_within_15_s_in_an_idle_network() {
    check_seeds(16, |rng| {
        let scenario = build_client_with_isolable_entry(rng);
        check_failover(rng, &scenario, (30, 31));
    });
}

#[test]
fn entry_in_a_small_partition_gives_way_within_15_s() {
    check_seeds(16, |rng| {
        let mut scenario = build_client_with_isolable_entry(rng);
        let create_action =
            |id| create_search(id, id as f64 / 40.0 - 2.0, 1 + id as u32 % 28, "absent");
        scenario.actions.extend((100..5000).map(create_action));
        check_failover(rng, &scenario, (31, 32));
    });
}

/// Starts the client with the isolable entry without relaying, and cuts that entry off if `is_cut`.
fn start_quiet_client(rng: &mut StdRng, is_cut: bool) -> Network {
    let mut scenario = build_client_with_isolable_entry(rng);
    scenario.files[0].size = 1000;
    let name = "Evening Edition 2.mp3".to_owned();
    scenario.files.push(File { id: 1.into(), name, size: 1000, holders: vec![31] });
    scenario.entries.insert(31, vec![30]);
    let mut network = start_network(rng, &scenario);
    let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
    protocol.set_relaying(now, false);
    network.run_for(to_duration(25.0));
    let until = network.now() + to_duration(if is_cut { 600.0 } else { 0.0 });
    network.node_mut(31).cut_outgoing(32, until);
    network.node_mut(32).cut_outgoing(31, until);
    network.run_for(to_duration(10.0));
    assert_eq!(network.node(0).get_active_entry(), Some(30));
    network
}

/// The friends to which the node's endpoint has sent a query.
#[derive(Default)]
struct QueryCarriers(BTreeSet<NodeId>);

impl Interceptor for QueryCarriers {
    fn on_send(&mut self, _: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        let is_query = message.get_channel() == Some(Channel::ToEntry)
            && matches!(SearchMessage::decode(&message.bytes), Ok(Some(SearchMessage::Query(_))));
        self.0.extend(is_query.then_some(friend));
        Verdict::Pass
    }
}

#[test]
fn search_goes_through_a_second_entry_only_if_its_queries_have_not_reached_it() {
    for is_cut in [false, true] {
        check_seeds(8, |rng| {
            let mut network = start_quiet_client(rng, is_cut);
            network.node_mut(0).set_interceptor(QueryCarriers::default());
            for (id, query) in [QUERY, "absent"].into_iter().enumerate() {
                network.schedule(create_search(id, network.now().as_secs_f64(), 0, query));
            }
            network.run_for(to_duration(60.0));
            let files = network.collect_history().into_iter().filter_map(|event| match event {
                HistoryEvent::Result { file, .. } => file,
                _ => None,
            });
            assert_eq!(BTreeSet::from_iter(files).len(), 2);
            let QueryCarriers(carriers) = network.node(0).get_interceptor().unwrap();
            let carrier_count = if is_cut { 2 } else { 1 };
            assert_eq!(carriers.len(), carrier_count);
            assert_eq!(get_stats(&network, 0).own_query_count, 4 * carrier_count as u64);
        });
    }
}

#[test]
fn download_finds_its_holder_through_a_second_entry_in_a_quiet_network() {
    check_seeds(8, |rng| {
        let mut network = start_quiet_client(rng, true);
        let hash = get_hash(&network);
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        protocol.start_download(now, hash, None);
        wait_until(&mut network, 24.0, "the download ends", |network| {
            get_verified_bytes(network) == u64::MAX
        });
    });
}

#[test]
#[should_panic(expected = "known issue: a cut-off entry stays active")]
fn known_issue_files_stay_behind_a_cut_off_entry_in_a_quiet_network() {
    let mut network = start_quiet_client(&mut StdRng::seed_from_u64(0), true);
    let create_action = |id| create_search(id, 40.0 + id as f64, 20, "absent");
    (0..60).for_each(|id| network.schedule(create_action(id)));
    network.run_for(to_duration(70.0));
    let entry = network.node(0).get_active_entry();
    assert_ne!(entry, Some(30), "known issue: a cut-off entry stays active");
}

#[test]
fn fastest_of_twelve_entries_is_active_at_once_and_the_last_one_online_suffices() {
    check_seeds(8, |rng| {
        let links = (1..=12).flat_map(|entry| [Link { a: 0, b: entry }, Link { a: entry, b: 13 }]);
        let mut scenario = build_scenario(rng, links.collect(), &[13], 300_000);
        limit_uplinks(&mut scenario, 2500.0);
        (scenario.lines[0].down_kbit, scenario.lines[12].up_kbit) = (6000.0, 50_000.0);
        scenario.entries.extend([0, 13].map(|node| (node, (1..=12).collect())));
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(1.0));
        assert_eq!(network.node(0).get_active_entry(), Some(12));

        let survivor = rng.random_range(1..12);
        (1..=12)
            .filter(|&entry| entry != survivor)
            .for_each(|entry| network.node_mut(entry).kill());
        network.run_for(to_duration(15.0));
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 30.0);
    });
}

#[test]
fn search_that_a_failed_entry_dropped_is_sent_again() {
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
        // The control run has the same seed and no stop. It shows which hits the holder's virtual
        // hops delay beyond the deadline, as they do for a few holders.
        let network_seed = rng.random();
        let tuning = Tuning { filter_bucket_count: 1024, ..Tuning::default() };
        let mut control = Network::new(&scenario, &tuning, network_seed);
        scenario.actions.push(create_fault(3.0, FaultAction::Stop, 1, 60.0));
        let mut network = Network::new(&scenario, &tuning, network_seed);
        network.run_until(to_duration(3.2));
        assert_eq!(network.node(0).get_active_entry(), Some(2));

        // Later, a repeat of each query would make up for lost hits.
        let [expected_count, result_count] = [&mut control, &mut network].map(|network| {
            network.run_until(to_duration(5.4));
            let is_result = |event: &&HistoryEvent| {
                matches!(event, HistoryEvent::Result { op: Id::Number(..60), .. })
            };
            network.collect_history().iter().filter(is_result).count()
        });
        assert!(expected_count >= 50, "only {expected_count} results without the stop");
        assert!(result_count >= expected_count, "{result_count} of {expected_count} results");
        network.run_until(to_duration(6.0));
        assert!(network.node(1).protocol().is_none());
    });
}

#[test]
fn user_without_an_online_entry_finds_nothing() {
    let [is_found_with_entry, is_found] = [false, true].map(|is_entry_offline| {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut scenario = build_mesh(rng, 20, &[18, 19], 1000);
        let entry = scenario.list_entries()[0][0];
        scenario.entries.insert(0, vec![entry]);
        let fault = create_fault(0.0, FaultAction::Kill, entry, 600.0);
        scenario.actions.extend(is_entry_offline.then_some(fault));
        scenario.actions.push(create_search(0, 30.0, 0, QUERY));
        let mut network = start_network(rng, &scenario);
        network.run_until(to_duration(60.0));
        assert!(network.node(0).friends().count() >= 5, "the other friends are online");
        Recorder::get(&network, 0).first_result_at.is_some()
    });
    assert!(is_found_with_entry);
    assert!(!is_found, "a friend that is no entry has carried the search");
}
