//! A download delivers the right bytes or fails with a reason.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use vesna_proto::terms::extract_terms;
use vesna_proto::{BreakReason, CHUNK_LEN, DownloadError, MAX_FILE_SIZE, StallReason, Storage};
use vesna_scenario::{HistoryEvent, Link};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::recorder::Recorder;
use crate::support::*;

const CHUNK_COUNT: u32 = 200;
const FILE_SIZE: u64 = CHUNK_COUNT as u64 * CHUNK_LEN as u64 - 1000;

/// Corrupts the copy on `node`, or makes `node` lie from some chunk on.
fn corrupt_source(rng: &mut StdRng, network: &mut Network, node: NodeId) {
    let disk = network.node_mut(node).disk_mut();
    match rng.random() {
        true => disk.corrupt_file(&FILE),
        false => disk.lie_from_chunk = Some(rng.random_range(0..CHUNK_COUNT)),
    }
}

#[test]
fn download_from_a_bad_source_fails_with_a_reason() {
    check_seeds(24, |rng| {
        let scenario = build_chain(rng, 3, FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        corrupt_source(rng, &mut network, 3);
        start_fetch(&mut network, 0);
        wait_until(&mut network, 200.0, "the download ends", |network| {
            Recorder::get(network, 0).outcome.is_some()
        });
        let recorder = Recorder::get(&network, 0);
        assert_eq!(recorder.outcome, Some(Err(DownloadError::CorruptData)));
        assert!(recorder.breaks.iter().any(|report| report.1 == BreakReason::CorruptData));
    });
}

#[test]
fn bad_chunk_does_not_end_a_download_that_waits_for_an_honest_source() {
    check_seeds(8, |rng| {
        let scenario = build_chain(rng, 3, FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        network.node_mut(3).disk_mut().lie_from_chunk = Some(0);
        start_fetch(&mut network, 0);
        wait_until(&mut network, 200.0, "no source is usable", |network| {
            Recorder::get(network, 0).outcome.is_some()
        });
        network.node_mut(3).disk_mut().lie_from_chunk = None;
        wait_until(&mut network, 200.0, "the download completes", |network| {
            let history = network.collect_history();
            history.iter().any(|event| matches!(event, HistoryEvent::Completed { .. }))
        });
    });
}

#[test]
fn download_takes_the_honest_source_among_bad_ones() {
    check_seeds(24, |rng| {
        let links = [(0, 1), (1, 2), (1, 3), (1, 4), (4, 5)].map(|(a, b)| Link { a, b }).to_vec();
        let scenario = build_scenario(rng, links, &[2, 3, 5], FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        corrupt_source(rng, &mut network, 2);
        corrupt_source(rng, &mut network, 3);
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 120.0);
    });
}

#[test]
fn download_takes_the_honest_source_among_those_that_lie_about_the_size() {
    check_seeds(24, |rng| {
        let links = [(0, 1), (1, 2), (1, 3), (1, 4), (4, 5)].map(|(a, b)| Link { a, b }).to_vec();
        let scenario = build_scenario(rng, links, &[2, 3, 5], FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        let sizes = [0, FILE_SIZE - 1, FILE_SIZE + 1, FILE_SIZE / 2, 2 * FILE_SIZE, MAX_FILE_SIZE];
        for source in [2, 3] {
            network.node_mut(source).disk_mut().claimed_size = sizes.choose(rng).copied();
        }
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 120.0);
    });
}

#[test]
fn relay_that_alters_and_replays_cells_delivers_no_wrong_byte() {
    #[derive(Default)]
    struct Tamperer {
        data_count: usize,
    }

    impl Interceptor for Tamperer {
        fn on_send(
            &mut self,
            context: &mut Context,
            friend: NodeId,
            message: &mut Message,
        ) -> Verdict {
            if message.get_kind() < MessageKind::Batch {
                context.send(friend, message.lane, message.bytes.clone());
            }
            if message.get_kind() == MessageKind::Data {
                self.data_count += 1;
                let index = message.bytes.len() - 1 - self.data_count * 997 % CHUNK_LEN / 2;
                message.bytes[index] ^= u8::from(self.data_count.is_multiple_of(3));
            }
            Verdict::Pass
        }
    }

    check_seeds(8, |rng| {
        let scenario = build_chain(rng, 3, FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        network.node_mut(rng.random_range(1..3)).set_interceptor(Tamperer::default());
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 600.0);
        let [downloader, source] = [0, 3].map(|node| get_stats(&network, node).drops);
        assert!(
            downloader.unauthenticated_drop_count > 0 && downloader.replayed_drop_count > 0,
            "{downloader:?}"
        );
        assert!(
            source.unauthenticated_drop_count == 0 && source.replayed_drop_count > 0,
            "{source:?}"
        );
    });
}

#[test]
fn full_disk_stalls_the_download_until_space_is_free() {
    check_seeds(8, |rng| {
        let mut scenario = build_chain(rng, 3, FILE_SIZE);
        limit_uplinks(&mut scenario, 1500.0);
        let mut network = start_network(rng, &scenario);
        start_fetch(&mut network, 0);
        wait_for_progress(&mut network, 0, rng.random_range(1..FILE_SIZE / 2));
        network.node_mut(0).disk_mut().is_full = true;
        network.run_for(to_duration(rng.random_range(10.0..900.0)));
        let status = network.node(0).protocol().unwrap().get_download_status(&get_hash(&network));
        assert_eq!(status.unwrap().stall, Some(StallReason::DiskFull));
        network.node_mut(0).disk_mut().is_full = false;
        wait_for_completion(&mut network, 0, 120.0);
    });
}

#[test]
fn completed_download_is_offered_by_hash_only() {
    check_seeds(1, |rng| {
        let mut scenario = build_chain(rng, 3, FILE_SIZE);
        scenario.download_sharers.insert(0);
        let mut network = start_network(rng, &scenario);
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 120.0);
        let locator = get_hash(&network).to_locator();
        for (node, expected_count) in [(0, 0), (3, 1)] {
            let disk = network.node_mut(node).disk_mut();
            let terms = extract_terms(&disk.find_by_locator(&locator).unwrap().name);
            assert_eq!(disk.find_by_terms(&terms[..1], 9, 0).files.len(), expected_count);
        }
    });
}
