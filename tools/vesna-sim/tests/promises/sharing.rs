//! How downloads share a source, and how one download uses several routes.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use vesna_proto::Tuning;
use vesna_proto::tree::count_chunks;
use vesna_scenario::{Action, FaultAction, Fetch, File, HistoryEvent, Id, Link, Scenario};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::support::*;

/// Returns node 0 with `leaf_count` friends, all on lines of 100 Mbit/s, and [`FILE`] on `holders`.
fn build_star(rng: &mut StdRng, leaf_count: NodeId, holders: &[NodeId], size: u64) -> Scenario {
    let links = (1..=leaf_count).map(|b| Link { a: 0, b }).collect();
    let mut scenario = build_scenario(rng, links, holders, size);
    for line in &mut scenario.lines {
        (line.up_kbit, line.down_kbit) = (100_000.0, 100_000.0);
    }
    scenario
}

/// Runs until `count` fetches are complete, and returns their completion times in order.
fn wait_for_completions(network: &mut Network, count: usize, timeout_s: f64) -> Vec<f64> {
    let list_times = |network: &Network| -> Vec<f64> {
        let history = network.collect_history().into_iter();
        let completions = history.filter(|event| matches!(event, HistoryEvent::Completed { .. }));
        completions.map(|event| event.t_s()).collect()
    };
    wait_until(network, timeout_s, "the fetches complete", |network| {
        list_times(network).len() >= count
    });
    list_times(network)
}

#[test]
fn weak_source_serves_small_and_large_files_equally() {
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 5, &[1], 5_000_000);
        scenario.lines[1].up_kbit = 4000.0;
        for node in 3..=5 {
            let (id, name) = (Id::Number(node.into()), format!("lecture {node}00.mp3"));
            let fetch = Fetch::new(id.clone(), 0.0, node, format!("lecture {node}00"), id.clone());
            scenario.files.push(File { id, name, size: 40_000_000, holders: vec![1] });
            scenario.actions.push(Action::Fetch(fetch));
        }
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(10.0));
        start_fetch(&mut network, 2);
        let get_verified_bytes = |network: &Network, node: NodeId| {
            let hash = network.catalog().get_info(&Id::Number(node.into())).hash;
            let status = network.node(node).protocol().unwrap().get_download_status(&hash);
            status.map_or(0, |status| status.verified_bytes)
        };
        let earlier_bytes = [3, 4, 5].map(|node| get_verified_bytes(&network, node));
        // The source needs 47 s for this file with equal shares.
        wait_for_completions(&mut network, 1, 58.0);
        for (node, earlier_bytes) in (3..).zip(earlier_bytes) {
            let added_bytes = get_verified_bytes(&network, node) - earlier_bytes;
            assert!(added_bytes > 3_500_000, "node {node} got {added_bytes} bytes meanwhile");
        }
    });
}

#[test]
fn download_adds_up_the_rates_of_three_weak_holders() {
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 4, &[1, 2, 3], 20_000_000);
        scenario.lines[1..=3].iter_mut().for_each(|line| line.up_kbit = 4000.0);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 4);
        // One holder needs 47 s, and two need 24 s.
        wait_for_completions(&mut network, 1, 22.0);
    });
}

#[test]
fn download_adds_up_the_rates_of_eight_holders() {
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 9, &Vec::from_iter(1..=8), 80_000_000);
        scenario.lines[1..=8].iter_mut().for_each(|line| line.up_kbit = 8000.0);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 9);
        // Five holders need 19 s.
        wait_for_completions(&mut network, 1, 18.0);
    });
}

#[test]
fn routes_with_one_bottleneck_waste_few_chunks() {
    const SIZE: u64 = 20_000_000;
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 17, &Vec::from_iter(1..=16), SIZE);
        scenario.lines[0].up_kbit = 4000.0;
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 17);
        wait_for_completions(&mut network, 1, 60.0);
        let sent_count = network.node(0).traffic().count_messages(MessageKind::Data);
        assert!(sent_count * 100 < u64::from(count_chunks(SIZE)) * 103, "{sent_count} cells");
    });
}

#[test]
fn fast_holder_replaces_a_weak_one_at_the_circuit_limit() {
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 4, &[1, 2, 3], 60_000_000);
        scenario.lines[1..=2].iter_mut().for_each(|line| line.up_kbit = 3000.0);
        scenario.actions.push(create_fault(0.0, FaultAction::Kill, 3, 6.0));
        let tuning = Tuning { max_circuit_count: 2, ..Tuning::default() };
        let mut network = start_tuned_network(rng, &scenario, &tuning);
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 4);
        // The weak holders need over 90 s.
        wait_for_completions(&mut network, 1, 35.0);
    });
}

#[test]
fn very_slow_holder_does_not_delay_the_end_of_a_download() {
    check_seeds(8, |rng| {
        let mut scenario = build_star(rng, 3, &[1, 2], 10_000_000);
        (scenario.lines[1].up_kbit, scenario.lines[2].up_kbit) = (20_000.0, 500.0);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 3);
        // The fast holder alone needs 4.7 s, after up to 3 s for the search and the first chunk.
        wait_for_completions(&mut network, 1, 9.5);
    });
}

#[test]
fn crowd_on_one_weak_holder_makes_new_holders_early() {
    const CROWD_SIZE: NodeId = 24;
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 1 + CROWD_SIZE, &[1], 4_000_000);
        scenario.lines[1].up_kbit = 2000.0;
        scenario.download_sharers.extend(2..2 + CROWD_SIZE);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        (2..2 + CROWD_SIZE).for_each(|node| start_fetch(&mut network, node));
        // The holder needs 19 s for one copy, and 450 s for all.
        let times = wait_for_completions(&mut network, CROWD_SIZE as usize, 120.0);
        assert!(times[0] < 35.0 && times[times.len() / 2] < 70.0, "{times:?}");
    });
}

#[test]
fn crowd_of_listeners_waits_for_its_one_mirror() {
    const CROWD_SIZE: NodeId = 24;
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 1 + CROWD_SIZE, &[1], 4_000_000);
        scenario.lines[1].up_kbit = 2000.0;
        scenario.download_sharers.insert(1 + CROWD_SIZE);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        (2..2 + CROWD_SIZE).for_each(|node| start_fetch(&mut network, node));
        // The holder alone needs 450 s.
        wait_for_completions(&mut network, CROWD_SIZE as usize, 120.0);
    });
}

#[test]
fn listeners_move_to_a_new_holder_that_started_after_them() {
    const SHARER: NodeId = 1;
    const HOLDER: NodeId = 9;
    check_seeds(4, |rng| {
        // The holder's entry is slow, so its own uplink is idle, and it refuses no listener.
        let links = (1..HOLDER).map(|b| Link { a: 0, b }).chain([Link { a: 8, b: HOLDER }]);
        let mut scenario = build_scenario(rng, links.collect(), &[HOLDER], 10_000_000);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
        scenario.lines[8].up_kbit = 4000.0;
        scenario.download_sharers.insert(SHARER);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        (2..8).for_each(|node| start_fetch(&mut network, node));
        network.run_for(to_duration(20.0));
        start_fetch(&mut network, SHARER);
        wait_for_completion(&mut network, SHARER, 90.0);
        // The first holder would need about 90 s more.
        wait_for_completions(&mut network, 7, 45.0);
    });
}

fn get_verified_bytes(network: &Network, node: NodeId) -> u64 {
    let status = network.node(node).protocol().unwrap().get_download_status(&get_hash(network));
    status.map_or(0, |status| status.verified_bytes)
}

#[test]
fn crowd_breaks_no_circuit_at_a_holder_that_overestimates_its_uplink() {
    const CROWD_SIZE: NodeId = 150;
    check_seeds(2, |rng| {
        let mut scenario = build_star(rng, 1 + CROWD_SIZE, &[1], 25_000_000);
        scenario.lines[1].up_kbit = 40_000.0;
        // Each hit of the repeated searches offers a further route to the same holder.
        for (index, node) in (2..2 + CROWD_SIZE).enumerate() {
            let (id, at_s) = (Id::Number(node.into()), 4.0 + index as f64 / 15.0);
            scenario.actions.push(Action::Fetch(Fetch::new(id, at_s, node, QUERY.into(), FILE)));
            scenario.actions.extend((2..40).map(|second| {
                let at_s = second as f64 + index as f64 / f64::from(CROWD_SIZE);
                create_search(1000 * second + index, at_s, node, QUERY)
            }));
        }
        let mut network = start_network(rng, &scenario);
        network.node_mut(1).set_max_rate_error(0.2);
        network.run_for(to_duration(25.0));
        let sum_bytes = |network: &Network| -> u64 {
            (2..2 + CROWD_SIZE).map(|node| get_verified_bytes(network, node)).sum()
        };
        let earlier_bytes = sum_bytes(&network);
        network.run_for(to_duration(15.0));
        let verified_mbit = (sum_bytes(&network) - earlier_bytes) as f64 * 8e-6 / 15.0;
        let is_break = |event: &HistoryEvent| matches!(event, HistoryEvent::CircuitBroken { .. });
        let break_count = network.collect_history().into_iter().filter(is_break).count();
        // Headers leave 86% of the line.
        assert!(break_count == 0 && verified_mbit > 30.0, "{break_count} breaks, {verified_mbit}");
    });
}

/// Returns a holder of 1.5 Mbit/s on node 1, and node 2 as its entry's relay for the nodes from 4 on.
fn build_listeners_behind_relay(rng: &mut StdRng, relay_kbit: f64, count: NodeId) -> Scenario {
    let links = [(0, 1), (0, 2), (0, 3)].into_iter().chain((4..4 + count).map(|node| (2, node)));
    let mut scenario =
        build_scenario(rng, links.map(|(a, b)| Link { a, b }).collect(), &[1], 90_000_000);
    scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
    (scenario.lines[1].up_kbit, scenario.lines[2].up_kbit) = (1500.0, relay_kbit);
    for node in 4..4 + count {
        let (id, at_s) = (Id::Number(node.into()), 2.0 * f64::from(node));
        scenario.actions.push(Action::Fetch(Fetch::new(id, at_s, node, QUERY.into(), FILE)));
    }
    scenario
}

#[test]
fn slow_listeners_leave_the_rest_of_an_idle_holder_to_a_fast_one() {
    check_seeds(8, |rng| {
        let scenario = build_listeners_behind_relay(rng, 400.0, 10);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(50.0));
        start_fetch(&mut network, 3);
        network.run_for(to_duration(120.0));
        // The slow listeners leave about 0.9 Mbit/s, which is 13 MB in that time.
        let verified_bytes = get_verified_bytes(&network, 3);
        assert!(verified_bytes > 6_000_000, "{verified_bytes} bytes");
    });
}

#[test]
fn admitted_listeners_keep_their_rate_while_a_crowd_waits_for_the_same_line() {
    const CROWD_SIZE: NodeId = 30;
    // The full line is the holder's, or else a relay's, which leaves a third of the holder's idle.
    // Without trials of surplus downloads, the listeners behind that relay get 70 kbit/s.
    for (relay_kbit, min_kbit) in [(1e5, 150), (1000.0, 56)] {
        check_seeds(4, |rng| {
            let scenario = build_listeners_behind_relay(rng, relay_kbit, CROWD_SIZE);
            let mut network = start_network(rng, &scenario);
            let list_bytes = |network: &Network| {
                Vec::from_iter((4..10).map(|node| get_verified_bytes(network, node)))
            };
            network.run_for(to_duration(100.0));
            let earlier_bytes = list_bytes(&network);
            network.run_for(to_duration(100.0));
            let pairs = list_bytes(&network).into_iter().zip(earlier_bytes);
            let rates_kbit = Vec::from_iter(pairs.map(|(now, earlier)| (now - earlier) / 12_500));
            assert!(rates_kbit.iter().all(|&kbit| kbit >= min_kbit), "{rates_kbit:?} kbit/s");
        });
    }
}

#[test]
fn download_with_a_fast_holder_leaves_a_weak_one_to_others() {
    check_seeds(8, |rng| {
        let mut scenario = build_star(rng, 3, &[1, 2], 50_000_000);
        (scenario.lines[1].up_kbit, scenario.lines[2].up_kbit) = (20_000.0, 1000.0);
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 3);
        network.run_for(to_duration(15.0));
        assert_eq!(
            [1, 2].map(|holder| get_stats(&network, holder).upload_count > 0),
            [true, false]
        );
    });
}

#[test]
fn source_that_sheds_a_circuit_tells_its_downloader_why() {
    const DOWNLOADER_COUNT: NodeId = 80;
    check_seeds(4, |rng| {
        let mut scenario = build_star(rng, 1 + DOWNLOADER_COUNT, &[1], 1);
        scenario.lines[1].up_kbit = 800.0;
        for node in 2..2 + DOWNLOADER_COUNT {
            let (id, title) = (Id::Number(node.into()), format!("lecture {}", 1000 + node));
            let name = format!("{title}.mp3");
            scenario.files.push(File { id: id.clone(), name, size: 2_000_000, holders: vec![1] });
            let fetch = Fetch::new(id.clone(), f64::from(node) / 4.0, node, title, id);
            scenario.actions.push(Action::Fetch(fetch));
        }
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(70.0));
        let get_reason = |event| match event {
            HistoryEvent::CircuitBroken { op: Some(_), reason, .. } => Some(reason),
            _ => None,
        };
        let reasons: BTreeSet<_> =
            network.collect_history().into_iter().filter_map(get_reason).collect();
        assert_eq!(Vec::from_iter(reasons), ["congested"]);
    });
}

#[test]
fn own_cells_do_not_starve_relayed_ones_on_a_slow_link() {
    check_seeds(4, |rng| {
        // Node 1 is the holder's entry and fetches too, so its data crosses that link twice.
        let mut scenario = build_star(rng, 4, &[0], 1);
        for node in 1..=4 {
            scenario.lines[node as usize].down_kbit = 1500.0;
            let (id, title) = (Id::Number(node.into()), format!("lecture {}", 1000 + node));
            let name = format!("{title}.mp3");
            scenario.files.push(File { id: id.clone(), name, size: 9_000_000, holders: vec![0] });
            scenario.actions.push(Action::Fetch(Fetch::new(id.clone(), 2.0, node, title, id)));
        }
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_entries(&[1]);
        network.run_for(to_duration(60.0));
        let verified_bytes = [1, 2, 3, 4].map(|node: NodeId| {
            let hash = network.catalog().get_info(&Id::Number(node.into())).hash;
            network
                .node(node)
                .protocol()
                .unwrap()
                .get_download_status(&hash)
                .unwrap()
                .verified_bytes
        });
        // With equal shares of the link, each gets 2 MB.
        assert!(verified_bytes.iter().all(|&bytes| bytes > 1_000_000), "{verified_bytes:?}");
    });
}

/// The spare rate with which each hit has arrived, in Mbit/s.
#[derive(Default)]
struct HitMarks(Vec<f64>);

impl Interceptor for HitMarks {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if let Some(hit) = message.parse_header().filter(|_| message.get_kind() == MessageKind::Hit)
        {
            self.0.push(hit.read_rest().unwrap().1.get_spare_rate() * 8e-6);
        }
        Verdict::Pass
    }
}

#[test]
fn hits_promise_only_a_fair_share_of_a_line_that_uploads_and_relays() {
    check_seeds(4, |rng| {
        // Node 1 serves three downloads, and relays three from node 3. Node 10 searches.
        let links = [(3, 0), (0, 1), (1, 2)].into_iter().chain((4..=10).map(|node| (2, node)));
        let mut scenario =
            build_scenario(rng, links.map(|(a, b)| Link { a, b }).collect(), &[1], 1);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
        scenario.lines[1].up_kbit = 8000.0;
        for node in 4..10 {
            let (id, title) = (Id::Number(node.into()), format!("lecture {}", 1000 + node));
            let (name, holders) = (format!("{title}.mp3"), vec![1 + 2 * (node % 2)]);
            scenario.files.push(File { id: id.clone(), name, size: 8_000_000, holders });
            scenario.actions.push(Action::Fetch(Fetch::new(id.clone(), 2.0, node, title, id)));
        }
        let mut network = start_network(rng, &scenario);
        network.node_mut(1).set_entries(&[2]);
        network.node_mut(10).set_interceptor(HitMarks::default());
        network.run_for(to_duration(20.0));
        for query in ["lecture 1004", "lecture 1005"] {
            network.schedule(create_search(100, network.now().as_secs_f64(), 10, query));
            network.run_for(to_duration(4.0));
            let HitMarks(marks) = network.node_mut(10).get_interceptor_mut().unwrap();
            let mark = std::mem::take(marks).into_iter().reduce(f64::max).unwrap();
            // Each part alone sends half of the line, which would give a mark of 2.8.
            assert!(mark < 2.5, "{query}: {mark} Mbit/s");
        }
    });
}

#[test]
fn new_download_precedes_long_ones_that_its_holder_relays() {
    check_seeds(3, |rng| {
        // Node 1 relays three downloads from node 3, and then serves node 4 on another link.
        let links = [(3, 0), (0, 1), (1, 2), (2, 4), (1, 8), (8, 5), (8, 6), (8, 7)];
        let links = links.map(|(a, b)| Link { a, b }).to_vec();
        let mut scenario = build_scenario(rng, links, &[1], 8_000_000);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
        scenario.lines[1].up_kbit = 8000.0;
        scenario.entries.insert(1, vec![2]);
        let (id, name) = (Id::Number(1), "lecture.mp3".to_owned());
        scenario.files.push(File { id: id.clone(), name, size: 90_000_000, holders: vec![3] });
        for node in 5..8 {
            let fetch =
                Fetch::new(Id::Number(node), 2.0, node as NodeId, "lecture".into(), id.clone());
            scenario.actions.push(Action::Fetch(fetch));
        }
        let mut network = start_network(rng, &scenario);
        let hash = network.catalog().get_info(&id).hash;
        wait_until(&mut network, 200.0, "the long downloads have their lowest weight", |network| {
            let get_status = |node| network.node(node).protocol()?.get_download_status(&hash);
            (5..8).all(|node| get_status(node).is_some_and(|it| it.verified_bytes > 48_000_000))
        });
        start_fetch(&mut network, 4);
        wait_for_progress(&mut network, 4, 1);
        // Half of the line would take 18.7 s, and the share of its weight takes 12.9 s.
        wait_for_completion(&mut network, 4, 16.0);
    });
}
