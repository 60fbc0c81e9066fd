//! Routes last 10 minutes, survive rotations and restarts, and fail explicitly.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use vesna_proto::{BreakReason, SearchId, Tuning};
use vesna_scenario::FaultAction;
use vesna_scenario::generate::Peak;
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::recorder::{Recorder, check_routing};
use crate::support::*;

/// Puts each node at a random phase of its key rotation.
fn randomize_phases(rng: &mut StdRng, network: &mut Network) {
    for node in 0..network.nodes().len() as NodeId {
        network.node_mut(node).step_clock(to_duration(rng.random_range(0.0..600.0)));
    }
    network.run_for(to_duration(rng.random_range(0.0..900.0)));
}

#[test]
fn route_works_after_10_minutes_of_rotations_and_restarts() {
    use FaultAction::{Kill, RotateKey, Stop};
    check_seeds(48, |rng| {
        let scenario = build_chain(rng, 7, 100_000);
        let mut network = start_network(rng, &scenario);
        randomize_phases(rng, &mut network);
        let start_s = network.now().as_secs_f64();
        network.schedule(create_search(0, start_s, 0, QUERY));
        wait_until(&mut network, 15.0, "the hit arrives", |network| {
            Recorder::get(network, 0).first_result_at.is_some()
        });
        let hit_at = Recorder::get(&network, 0).first_result_at.unwrap();
        // A running search would be repeated when its entry restarts, and bring a newer route.
        network.node_mut(0).protocol_mut().unwrap().0.stop_search(SearchId(1));
        for _ in 0..rng.random_range(0..40) {
            let node = rng.random_range(0..=7);
            // A searcher keeps its results in memory only.
            let actions = if node == 0 { &[RotateKey][..] } else { &[RotateKey, Kill, Stop] };
            let at_s = hit_at.as_secs_f64() + rng.random_range(0.5..570.0);
            let action = *actions.choose(rng).unwrap();
            network.schedule(create_fault(at_s, action, node, rng.random_range(0.1..20.0)));
        }
        network.run_until(hit_at + to_duration(600.0));

        let hash = get_hash(&network);
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        protocol.start_download(now, hash, None);
        wait_for_completion(&mut network, 0, 20.0);
        assert_eq!(Recorder::get(&network, 0).breaks, []);
        assert_eq!(get_stats(&network, 0).own_query_count, 1);
        assert_eq!(check_routing(&network), (1, 1));
    });
}

/// In an evening of 100,000 nodes, one path in a thousand has more than 20 relays.
#[test]
fn download_crosses_20_relays_whatever_the_virtual_hops() {
    let tuning = Tuning {
        virtual_hop_weights: vec![0, 0, 0, 0, 1],
        source_hop_weights: vec![0, 0, 1],
        filter_bucket_count: 1024,
        ..Tuning::default()
    };
    check_seeds(2, |rng| {
        let scenario = build_chain(rng, 21, 100_000);
        let mut network = start_tuned_network(rng, &scenario, &tuning);
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 60.0);
        check_routing(&network);
    });
}

#[test]
fn hit_crosses_relays_that_have_rotated_since_its_query_and_ends_at_one_that_has_crashed() {
    /// Takes the first hit, and sends it when it is released.
    #[derive(Default)]
    struct Delayer {
        hit: Option<(NodeId, Message)>,
        is_released: bool,
    }

    impl Interceptor for Delayer {
        fn on_send(&mut self, _: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
            if message.get_kind() != MessageKind::Hit {
                return Verdict::Pass;
            }
            self.hit.get_or_insert((friend, message.clone()));
            Verdict::Drop
        }

        fn on_iteration(&mut self, context: &mut Context) {
            if let Some((friend, hit)) = self.hit.take_if(|_| self.is_released) {
                context.send(friend, hit.lane, hit.bytes);
            }
        }
    }

    let check = |rng: &mut StdRng, crashed_relays: std::ops::Range<NodeId>| {
        let scenario = build_chain(rng, 7, 100_000);
        let mut network = start_network(rng, &scenario);
        network.node_mut(7).set_interceptor(Delayer::default());
        network.schedule(create_search(0, 0.0, 0, QUERY));
        // Late enough for the searcher not to repeat its query when its entry is lost.
        for relay in crashed_relays.clone() {
            network.schedule(create_fault(15.0, FaultAction::Kill, relay, 1.0));
        }
        (1..7).for_each(|relay| {
            network.schedule(create_fault(17.0, FaultAction::RotateKey, relay, 0.0))
        });
        network.run_until(to_duration(30.0));
        assert_eq!(Recorder::get(&network, 0).first_result_at, None);
        network.node_mut(7).get_interceptor_mut::<Delayer>().unwrap().is_released = true;
        network.run_for(to_duration(3.0));
        assert_eq!(Recorder::get(&network, 0).first_result_at.is_some(), crashed_relays.is_empty());
        for relay in 1..7 {
            let has_relayed = get_stats(&network, relay).relayed_bytes > 0;
            assert_eq!(has_relayed, relay >= crashed_relays.end, "relay {relay}");
        }
        check_routing(&network);
    };
    check_seeds(8, |rng| [0..0, 3..4, 1..7].into_iter().for_each(|relays| check(rng, relays)));
}

#[test]
fn download_outlives_hours_of_rotations() {
    check_seeds(2, |rng| {
        let mut scenario = build_chain(rng, 3, 230_000_000);
        scenario.lines[2].up_kbit = 300.0;
        let mut network = start_network(rng, &scenario);
        randomize_phases(rng, &mut network);
        let start = network.now();
        for _ in 0..60 {
            let at_s = start.as_secs_f64() + rng.random_range(0.0..7200.0);
            network.schedule(create_fault(
                at_s,
                FaultAction::RotateKey,
                rng.random_range(0..=3),
                0.0,
            ));
        }
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 4.0 * 3600.0);
        assert!(network.now() - start > to_duration(7200.0));
        assert_eq!(Recorder::get(&network, 0).breaks, []);
        assert_eq!(Recorder::get(&network, 3).breaks, []);
    });
}

#[test]
fn relay_with_old_or_empty_disk_reports_invalid_route() {
    check_seeds(16, |rng| {
        let mut scenario = build_chain(rng, 5, 6_000_000);
        limit_uplinks(&mut scenario, 1500.0);
        let mut network = start_network(rng, &scenario);
        let relay = rng.random_range(1..5);
        let mut old_disk = network.node_mut(relay).disk_mut().clone();
        if rng.random() {
            old_disk.wipe();
        }
        network.run_for(to_duration(rng.random_range(601.0..1500.0)));
        start_fetch(&mut network, 0);
        wait_for_progress(&mut network, 0, 500_000);

        network.node_mut(relay).kill();
        *network.node_mut(relay).disk_mut() = old_disk;
        network.run_for(to_duration(rng.random_range(0.1..10.0)));
        network.node_mut(relay).start();
        wait_until(&mut network, 15.0, "InvalidRoute is reported", |network| {
            Recorder::get(network, 0)
                .breaks
                .iter()
                .any(|report| report.1 == BreakReason::InvalidRoute)
        });
        wait_for_completion(&mut network, 0, 150.0);
        check_routing(&network);
    });
}

#[test]
fn nothing_reaches_a_wrong_node_under_all_faults() {
    check_seeds(4, |rng| {
        let peak = Peak {
            seed: rng.random(),
            node_count: 50,
            duration_s: 70.0,
            measure_from_s: 10.0,
            searches_per_s: 5.0,
            fetch_load: 16.0,
            churn_per_minute: 0.2,
            faults_per_action: 4,
            ..Peak::default()
        };
        let mut scenario = peak.generate();
        scenario.files.iter_mut().for_each(|file| file.size = file.size.min(4_000_000));
        limit_uplinks(&mut scenario, 3000.0);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(peak.duration_s));
        let (hit_count, circuit_count) = check_routing(&network);
        assert!(
            hit_count > 500 && circuit_count > 50,
            "{hit_count} hits, {circuit_count} circuits"
        );
    });
}
