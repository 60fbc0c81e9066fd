//! Downloads that wait or are slow keep no other download from its holder.

use rand::rngs::StdRng;
use vesna_proto::{ContentHash, StallReason};
use vesna_scenario::{Action, FaultAction, Fetch, File, HistoryEvent, Id, Link, Scenario};
use vesna_sim::Network;

use crate::breaks::BlackHole;
use crate::recorder::Recorder;
use crate::support::*;

/// Returns node 0 with `file_count` downloads from a slow holder, and their hashes in order.
/// [`FILE`] is on a fast holder.
fn start_slow_downloads(rng: &mut StdRng, file_count: u64) -> (Network, Vec<ContentHash>) {
    let links = [0, 2, 3].map(|a| Link { a, b: 1 }).into();
    let mut scenario = build_scenario(rng, links, &[3], 60_000_000);
    for (line, up_kbit) in scenario.lines.iter_mut().zip([1000.0, 100_000.0, 8000.0, 10_000.0]) {
        (line.up_kbit, line.down_kbit) = (up_kbit, 100_000.0);
    }
    let (mut network, hashes) = start_batch(rng, scenario, file_count, 4_000_000);
    network.run_for(to_duration(25.0));
    (network, hashes)
}

/// Gives node 2 `file_count` files of `size` bytes, and starts their downloads on node 0.
fn start_batch(
    rng: &mut StdRng,
    mut scenario: Scenario,
    file_count: u64,
    size: u64,
) -> (Network, Vec<ContentHash>) {
    scenario.files.extend((1..=file_count).map(|number| {
        let name = format!("lecture {number}.mp3");
        File { id: Id::Number(number), name, size, holders: vec![2] }
    }));
    let mut network = start_network(rng, &scenario);
    network.run_for(to_duration(2.0));
    let hashes: Vec<_> = (1..=file_count)
        .map(|number| network.catalog().get_info(&Id::Number(number)).hash)
        .collect();
    hashes.iter().for_each(|&hash| start_download(&mut network, hash));
    (network, hashes)
}

fn start_download(network: &mut Network, hash: ContentHash) {
    let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
    protocol.start_download(now, hash, None);
}

#[test]
fn downloads_from_a_slow_holder_do_not_block_one_from_a_fast_holder() {
    check_seeds(4, |rng| {
        let (mut network, hashes) = start_slow_downloads(rng, 150);
        let get_status = |network: &Network, hash| {
            network.node(0).protocol().unwrap().get_download_status(&hash)
        };
        let is_queued = |&&hash: &&ContentHash| {
            get_status(&network, hash).unwrap().stall == Some(StallReason::Queued)
        };
        assert!(hashes.iter().filter(is_queued).count() > 50);

        let hash = get_hash(&network);
        start_download(&mut network, hash);
        wait_until(&mut network, 15.0, "the first chunk arrives", |network| {
            get_status(network, hash).unwrap().verified_bytes > 0
        });
        // Its holder needs 55 s, so it keeps its circuit throughout.
        wait_until(&mut network, 70.0, "the download ends", |network| {
            get_status(network, hash).is_none()
        });
        assert!(get_stats(&network, 0).download_circuit_count <= 70);
        // The others still finish a few dozen at a time, and not all at the end, after 650 s.
        wait_until(&mut network, 220.0, "25 slow downloads end", |network| {
            hashes.iter().filter(|&&hash| get_status(network, hash).is_none()).count() >= 25
        });
        assert_eq!(Recorder::get(&network, 0).breaks, []);
    });
}

#[test]
fn opens_of_a_batch_do_not_overflow_the_own_uplink() {
    check_seeds(14, |rng| {
        let (network, _) = start_slow_downloads(rng, 150);
        assert_eq!(Recorder::get(&network, 0).breaks, []);
    });
}

#[test]
fn download_beside_queued_ones_resumes_after_a_restart_of_its_holder_or_relay() {
    for node in [3, 1] {
        check_seeds(2, |rng| {
            let (mut network, _) = start_slow_downloads(rng, 200);
            let hash = get_hash(&network);
            start_download(&mut network, hash);
            wait_for_progress(&mut network, 0, 15_000_000);
            network.schedule(create_fault(
                network.now().as_secs_f64(),
                FaultAction::Kill,
                node,
                10.0,
            ));
            network.run_for(to_duration(10.0));
            let get_verified_bytes = |network: &Network| {
                network
                    .node(0)
                    .protocol()
                    .unwrap()
                    .get_download_status(&hash)
                    .unwrap()
                    .verified_bytes
            };
            let previous_bytes = get_verified_bytes(&network);
            wait_until(&mut network, 20.0, "the download resumes", |network| {
                get_verified_bytes(network) > previous_bytes
            });
            network.run_for(to_duration(30.0));
            assert!(get_stats(&network, 0).download_circuit_count <= 70);
        });
    }
}

/// Requests `file_count` small files by hash, and kills their holder for 8 s meanwhile. Checks that
/// none is reported as not found, and that all complete within `timeout_s` of the kill.
fn check_batch_across_a_restart(rng: &mut StdRng, file_count: u64, timeout_s: f64) {
    let mut scenario = build_chain(rng, 2, 1);
    scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
    let (mut network, hashes) = start_batch(rng, scenario, file_count, 20_000);
    network.run_for(to_duration(2.0));
    network.schedule(create_fault(network.now().as_secs_f64(), FaultAction::Kill, 2, 8.0));
    wait_until(&mut network, timeout_s, "all downloads end", |network| {
        let protocol = network.node(0).protocol().unwrap();
        let statuses: Vec<_> =
            hashes.iter().filter_map(|hash| protocol.get_download_status(hash)).collect();
        assert!(statuses.iter().all(|status| status.stall != Some(StallReason::NotFound)));
        statuses.is_empty()
    });
}

#[test]
fn batch_that_lost_locators_completes_within_30_s_of_its_holders_return() {
    check_seeds(4, |rng| check_batch_across_a_restart(rng, 400, 38.0));
}

#[test]
fn download_whose_repeats_wait_behind_first_locators_is_not_reported_as_not_found() {
    check_seeds(1, |rng| check_batch_across_a_restart(rng, 1500, 70.0));
}

#[test]
fn source_with_a_full_uplink_seals_at_most_3_mib_ahead() {
    const DOWNLOAD_COUNT: u32 = 16;
    check_seeds(2, |rng| {
        let links = (1..2 + DOWNLOAD_COUNT).map(|b| Link { a: 0, b }).collect();
        let mut scenario = build_scenario(rng, links, &[1], 1);
        for (node, line) in scenario.lines.iter_mut().enumerate() {
            line.up_kbit = if node == 0 { 1_000_000.0 } else { 100_000.0 };
            (line.down_kbit, line.loss_percent) = (1_000_000.0, 0.0);
        }
        for node in 2..2 + DOWNLOAD_COUNT {
            let (id, title) = (Id::Number(node.into()), format!("lecture {}", 1000 + node));
            let name = format!("{title}.mp3");
            scenario.files.push(File { id: id.clone(), name, size: 12_000_000, holders: vec![1] });
            scenario.actions.push(Action::Fetch(Fetch::new(id.clone(), 2.0, node, title, id)));
        }
        let mut network = start_network(rng, &scenario);
        let mut max_bytes = 0;
        // The uplink needs 18 s for all files.
        while network.now() < to_duration(26.0) {
            network.run_for(to_duration(0.05));
            max_bytes = max_bytes.max(get_stats(&network, 1).queued_bytes);
        }
        assert!((1 << 20..=3 << 20).contains(&max_bytes), "{max_bytes} bytes");
        for node in 2..2 + DOWNLOAD_COUNT {
            assert_eq!(Recorder::get(&network, node).outcome, Some(Ok(())));
            assert_eq!(Recorder::get(&network, node).breaks, []);
        }
    });
}

#[test]
#[should_panic(expected = "known issue: a queued download gets no byte for 30 s")]
fn known_issue_large_batch_from_one_holder_stalls_without_a_break() {
    check_seeds(1, |rng| {
        let (mut network, hashes) = start_slow_downloads(rng, 150);
        network.run_for(to_duration(10.0));
        assert_eq!(Recorder::get(&network, 0).breaks, []);
        let protocol = network.node(0).protocol().unwrap();
        let mut statuses = hashes.iter().filter_map(|hash| protocol.get_download_status(hash));
        assert!(
            statuses.all(|status| status.verified_bytes > 0),
            "known issue: a queued download gets no byte for 30 s"
        );
    });
}

#[test]
fn large_batch_on_a_slow_downlink_receives_at_most_1_25_times_its_bytes() {
    check_seeds(1, |rng| {
        let mut scenario = build_chain(rng, 2, 1);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
        scenario.lines[0].down_kbit = 256.0;
        let (mut network, hashes) = start_batch(rng, scenario, 100, 10_000_000);
        network.run_for(to_duration(110.0));
        let protocol = network.node(0).protocol().unwrap();
        let statuses = hashes.iter().filter_map(|hash| protocol.get_download_status(hash));
        let verified_bytes: u64 = statuses.map(|status| status.verified_bytes).sum();
        let received_bytes = network.collect_history().into_iter().find_map(|event| match event {
            HistoryEvent::NodeStats(stats) if stats.node == 0 => Some(stats.received_bytes),
            _ => None,
        });
        let search_bytes = 1300 * get_stats(&network, 0).own_locator_count;
        assert!(verified_bytes > 0);
        let ratio = (received_bytes.unwrap() - search_bytes) as f64 / verified_bytes as f64;
        assert!(ratio <= 1.25, "{ratio}");
    });
}

/// Returns the completion times of 24 downloads of 2 MB from their own holders, through one entry
/// of 2 Mbit/s, which needs 225 s for all.
fn list_overload_times(rng: &mut StdRng) -> Vec<f64> {
    const DOWNLOAD_COUNT: u32 = 24;
    let holder_links = (3..3 + DOWNLOAD_COUNT).map(|b| Link { a: 2, b });
    let links = [Link { a: 0, b: 1 }, Link { a: 1, b: 2 }].into_iter().chain(holder_links);
    let mut scenario = build_scenario(rng, links.collect(), &[2], 1);
    scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
    scenario.lines[1].up_kbit = 2000.0;
    for node in 3..3 + DOWNLOAD_COUNT {
        let (id, title) = (Id::Number(node.into()), format!("lecture {}", 1000 + node));
        let name = format!("{title}.mp3");
        scenario.files.push(File { id: id.clone(), name, size: 2_000_000, holders: vec![node] });
        scenario.actions.push(Action::Fetch(Fetch::new(id.clone(), 2.0, 0, title, id)));
    }
    let mut network = start_network(rng, &scenario);
    network.run_for(to_duration(300.0));
    let history = network.collect_history().into_iter();
    let completions = history.filter(|event| matches!(event, HistoryEvent::Completed { .. }));
    completions.map(|event| event.t_s()).collect()
}

#[test]
fn downloads_behind_one_bottleneck_finish_one_after_another() {
    check_seeds(4, |rng| {
        let times = list_overload_times(rng);
        assert_eq!(times.len(), 24);
        assert!(times[3] < 100.0 && times[11] < 170.0 && times[23] < 250.0, "{times:?}");
    });
}

/// About 1 of 20 seeds shows it. The search ends at the first.
#[test]
#[should_panic(expected = "known issue: later downloads delay")]
fn known_issue_later_downloads_sometimes_delay_the_older_ones() {
    for seed in 0..400 {
        let time_s = list_overload_times(&mut rand::SeedableRng::seed_from_u64(seed))[11];
        assert!(time_s < 200.0, "seed {seed}: the twelfth download ends after {time_s} s");
        assert!(time_s < 170.0, "known issue: later downloads delay the twelfth to {time_s} s");
    }
}

/// Otherwise the newer downloads would still be pausing long after a short outage.
#[test]
fn downloads_that_get_no_answer_defer_no_other() {
    check_seeds(4, |rng| {
        let links = [0, 2].map(|a| Link { a, b: 1 }).into();
        let mut scenario = build_scenario(rng, links, &[2], 1);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e5, 1e5));
        scenario.lines[2].up_kbit = 800.0;
        let (mut network, hashes) = start_batch(rng, scenario, 8, 4_000_000);
        let count_deferred = |network: &Network| {
            let protocol = network.node(0).protocol().unwrap();
            let statuses = hashes.iter().map(|hash| protocol.get_download_status(hash).unwrap());
            let queued = statuses.filter(|status| status.stall == Some(StallReason::Queued));
            queued.filter(|status| status.circuit_count > 0).count()
        };
        wait_until(&mut network, 60.0, "four are deferred", |network| count_deferred(network) == 4);
        network.node_mut(1).set_interceptor(BlackHole(0));
        wait_until(&mut network, 9.0, "none is deferred", |network| count_deferred(network) == 0);
        assert_eq!(get_stats(&network, 0).download_circuit_count, 8);
    });
}
