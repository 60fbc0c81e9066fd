//! Mirrors copy what their catalog lists and nothing else, and yield to their own user.

use rand::rngs::StdRng;
use vesna_proto::mirror::MirrorStorage;
use vesna_scenario::{File, Scenario};
use vesna_sim::{Network, NodeId, Replication};

use crate::support::*;

const QUOTA_BYTES: u64 = 1_000_000_000;
const HOLDER: NodeId = 0;
const MIRRORS: std::ops::Range<NodeId> = 1..8;

/// Returns 12 nodes on fast lines, but for the slow [`HOLDER`] of every file.
fn build_archive(rng: &mut StdRng, size: u64, small_file_count: usize) -> Scenario {
    let mut scenario = build_mesh(rng, 12, &[HOLDER], size);
    for (node, line) in (0..).zip(&mut scenario.lines) {
        (line.up_kbit, line.down_kbit) = (if node == HOLDER { 2000.0 } else { 50_000.0 }, 50_000.0);
    }
    scenario.files.extend((1..=small_file_count).map(|number| File {
        id: (1000 + number).into(),
        name: format!("Part {number}.mp3"),
        size: 100,
        holders: vec![HOLDER],
    }));
    scenario.mirror_bytes = MIRRORS.map(|node| (node, QUOTA_BYTES)).collect();
    scenario
}

fn count_copies(network: &Network, scenario: &Scenario) -> Vec<usize> {
    Replication::measure(network, scenario).files.iter().map(|file| file.mirrored_count).collect()
}

/// Waits until every mirror has every listed file.
fn wait_for_copies(network: &mut Network, scenario: &Scenario) {
    wait_until(network, 600.0, "every listed file has its copies", |network| {
        let mut files = scenario.files.iter().zip(count_copies(network, scenario));
        files.all(|(file, count)| {
            scenario.unlisted_files.contains(&file.id) || count == scenario.mirror_bytes.len()
        })
    });
}

fn count_chunks(network: &Network, mirror: NodeId) -> u32 {
    network.node(mirror).disk().count_partial_chunks(&get_hash(network))
}

#[test]
fn mirrors_settle_and_their_copies_outlive_the_holder() {
    check_seeds(3, |rng| {
        let scenario = build_archive(rng, 1_000_000, 60);
        let mut network = start_network(rng, &scenario);
        wait_for_copies(&mut network, &scenario);
        wait_until(&mut network, 10.0, "the mirrors are idle", |network| {
            Replication::measure(network, &scenario).is_settled()
        });
        // Its relay stays, so that every other node keeps its entries.
        network.node_mut(HOLDER).disk_mut().remove_files();
        start_fetch(&mut network, 11);
        wait_for_completion(&mut network, 11, 60.0);
    });
}

#[test]
fn member_without_the_key_gets_nothing_stored_and_keeps_nothing_from_being_copied() {
    check_seeds(2, |rng| {
        let mut scenario = build_archive(rng, 500_000, 50);
        scenario.files[0].holders.extend([9, 10]);
        for file in &mut scenario.files[1..] {
            file.holders = vec![8];
            scenario.unlisted_files.insert(file.id.clone());
        }
        let mut network = start_network(rng, &scenario);
        network.node_mut(9).disk_mut().lie_from_chunk = Some(0);
        network.node_mut(10).disk_mut().claimed_size = Some(QUOTA_BYTES);
        wait_for_copies(&mut network, &scenario);
        network.run_for(to_duration(120.0));
        assert_eq!(count_copies(&network, &scenario).iter().sum::<usize>(), MIRRORS.len());
    });
}

#[test]
fn copy_resumes_after_both_ends_restart() {
    check_seeds(2, |rng| {
        let mut scenario = build_archive(rng, 6_000_000, 0);
        scenario.mirror_bytes.retain(|&node, _| node == 1);
        let mut network = start_network(rng, &scenario);
        for (node, chunk_count) in [(HOLDER, 50), (1, 150)] {
            wait_until(&mut network, 180.0, "the copy advances", |network| {
                count_chunks(network, 1) >= chunk_count
            });
            network.node_mut(node).kill();
            network.node_mut(HOLDER).disk_mut().wipe();
            network.run_for(to_duration(90.0));
            network.node_mut(node).start();
            assert!(count_chunks(&network, 1) >= chunk_count);
        }
        wait_for_copies(&mut network, &scenario);
    });
}

/// Some file systems would fill the gap before a late chunk with zeros.
#[test]
fn copy_starts_at_the_beginning_of_its_file() {
    check_seeds(1, |rng| {
        let mut scenario = build_archive(rng, 6_000_000, 0);
        scenario.mirror_bytes.retain(|&node, _| node == 1);
        let mut network = start_network(rng, &scenario);
        network.node_mut(HOLDER).disk_mut().read_log = Some(Vec::new());
        wait_until(&mut network, 120.0, "a copy starts", |network| count_chunks(network, 1) > 0);
        let read_log = network.node(HOLDER).disk().read_log.as_ref().unwrap();
        assert!(read_log[0] == 0 && read_log.iter().all(|&index| index < 300), "{read_log:?}");
    });
}

#[test]
fn copy_yields_to_the_own_users_download_of_the_same_file() {
    check_seeds(2, |rng| {
        let mut scenario = build_archive(rng, 3_000_000, 0);
        scenario.mirror_bytes.retain(|&node, _| node == 1);
        let mut network = start_network(rng, &scenario);
        wait_until(&mut network, 120.0, "a copy starts", |network| count_chunks(network, 1) > 0);
        start_fetch(&mut network, 1);
        wait_for_progress(&mut network, 1, 500_000);
        assert_eq!(network.node(1).get_mirror_progress().unwrap().running_count, 0);
        wait_for_completion(&mut network, 1, 120.0);
        wait_for_copies(&mut network, &scenario);
    });
}
