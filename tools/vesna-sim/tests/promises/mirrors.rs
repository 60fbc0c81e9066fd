//! Mirrors copy every file, repair lost copies, and never touch a user's download.

use rand::rngs::StdRng;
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

fn wait_for_copies(network: &mut Network, scenario: &Scenario, count: usize) {
    wait_until(network, 600.0, "every file has its copies", |network| {
        Replication::measure(network, scenario).files.iter().all(|it| it.fast_count >= count)
    });
}

fn list_mirrors_with_file(network: &Network) -> Vec<NodeId> {
    let locator = get_hash(network).to_locator();
    let region = vesna_proto::mirror::Region::new((&locator).into(), u8::MAX);
    MIRRORS
        .filter(|&node| network.node(node).disk().mirror.iter_files(region).count() > 0)
        .collect()
}

#[test]
fn mirrors_settle_and_tell_the_holder() {
    check_seeds(3, |rng| {
        let scenario = build_archive(rng, 2_000_000, 150);
        let mut network = start_network(rng, &scenario);
        network.node_mut(HOLDER).disk_mut().read_log = Some(Vec::new());
        wait_for_copies(&mut network, &scenario, 3);
        wait_until(&mut network, 300.0, "the holder has seen the copies", |network| {
            let count = network.node(HOLDER).protocol().unwrap().get_copy_count(&get_hash(network));
            count >= Some(4) && Replication::measure(network, &scenario).is_settled()
        });
        let files = Replication::measure(&network, &scenario).files;
        let copy_count: usize = files.iter().map(|file| file.mirrored_count).sum();
        assert!(copy_count <= 4 * files.len(), "{copy_count} copies of {} files", files.len());
        let read_log = network.node(HOLDER).disk().read_log.as_ref().unwrap();
        let upload_count = read_log.iter().filter(|&&index| index == 60).count();
        assert!(upload_count == 1, "the holder uploaded the large file {upload_count} times");
    });
}

#[test]
fn copies_outlive_their_holder_and_are_repaired() {
    check_seeds(3, |rng| {
        let mut scenario = build_archive(rng, 500_000, 0);
        let mut network = start_network(rng, &scenario);
        wait_for_copies(&mut network, &scenario, 3);
        for node in list_mirrors_with_file(&network).into_iter().skip(1).chain([HOLDER]) {
            // Their relays stay, so that every other node keeps its entries.
            network.node_mut(node).disk_mut().remove_files();
            scenario.mirror_bytes.remove(&node);
        }
        wait_for_copies(&mut network, &scenario, 3);
        start_fetch(&mut network, 11);
        wait_for_completion(&mut network, 11, 60.0);
    });
}

#[test]
fn copy_resumes_after_its_source_restarts_without_keys() {
    check_seeds(2, |rng| {
        let mut scenario = build_archive(rng, 6_000_000, 0);
        scenario.mirror_bytes.retain(|&node, _| node == 1);
        let mut network = start_network(rng, &scenario);
        wait_until(&mut network, 120.0, "a copy starts", |it| {
            get_stats(it, 1).mirror_running_count > 0
        });
        network.run_for(to_duration(8.0));
        let holder = network.node_mut(HOLDER);
        holder.kill();
        holder.disk_mut().wipe();
        holder.start();
        wait_for_copies(&mut network, &scenario, 1);
        assert_eq!(get_stats(&network, 1).mirror_failed_count, 0);
    });
}

#[test]
fn copy_yields_to_the_own_users_download_of_the_same_file() {
    check_seeds(2, |rng| {
        let mut scenario = build_archive(rng, 3_000_000, 0);
        scenario.mirror_bytes.retain(|&node, _| node == 1);
        let mut network = start_network(rng, &scenario);
        wait_until(&mut network, 120.0, "a copy starts", |it| {
            get_stats(it, 1).mirror_running_count > 0
        });
        start_fetch(&mut network, 1);
        wait_for_progress(&mut network, 1, 500_000);
        assert_eq!(get_stats(&network, 1).mirror_running_count, 0);
        wait_for_completion(&mut network, 1, 120.0);
        wait_for_copies(&mut network, &scenario, 1);
    });
}
