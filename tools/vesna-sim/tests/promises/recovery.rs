//! How soon a download moves again, and how many small files share a line.

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_scenario::{File, Id, Link};
use vesna_sim::{Network, NodeId};

use crate::support::*;

const FILE_SIZE: u64 = 60_000_000;

fn get_verified_bytes(network: &Network, node: NodeId) -> u64 {
    let status = network.node(node).protocol().unwrap().get_download_status(&get_hash(network));
    status.map_or(0, |status| status.verified_bytes)
}

/// Kills the active entry of `client`, in a network where node 0 downloads from node 100.
fn check_entry_death(rng: &mut StdRng, client: NodeId) {
    let mut scenario = build_mesh(rng, 200, &[100], FILE_SIZE);
    scenario.lines[100].up_kbit = 2000.0;
    let mut network = start_network(rng, &scenario);
    start_fetch(&mut network, 0);
    wait_for_progress(&mut network, 0, rng.random_range(1..2_000_000));
    let entry = network.node(client).get_active_entry().unwrap();
    network.node_mut(entry).kill();
    // By then, every chunk that had passed the entry has arrived.
    network.run_for(to_duration(4.0));
    let stalled_bytes = get_verified_bytes(&network, 0);
    wait_until(&mut network, 11.0, "the download moves within 15 s", |network| {
        get_verified_bytes(network, 0) > stalled_bytes
    });
}

#[test]
fn download_moves_within_15_s_of_the_death_of_its_entry() {
    check_seeds(12, |rng| check_entry_death(rng, 0));
}

#[test]
fn download_moves_within_15_s_of_the_death_of_its_holders_entry() {
    check_seeds(12, |rng| check_entry_death(rng, 100));
}

#[test]
fn download_moves_within_15_s_of_a_new_path_after_a_long_outage() {
    check_seeds(12, |rng| {
        // Two paths from 1 to 4. The second comes up 250 s after the first went down.
        let links = [(0, 1), (1, 2), (2, 4), (1, 3), (3, 4), (4, 5)].map(|(a, b)| Link { a, b });
        let scenario = build_scenario(rng, links.to_vec(), &[5], FILE_SIZE);
        let mut network = start_network(rng, &scenario);
        network.node_mut(3).kill();
        start_fetch(&mut network, 0);
        wait_for_progress(&mut network, 0, 1);
        network.node_mut(2).kill();
        network.run_for(to_duration(rng.random_range(250.0..260.0)));
        let stalled_bytes = get_verified_bytes(&network, 0);
        network.node_mut(3).start();
        wait_until(&mut network, 15.0, "the download moves", |network| {
            get_verified_bytes(network, 0) > stalled_bytes
        });
    });
}

#[test]
fn small_files_from_links_are_bounded_by_the_line() {
    const FILE_COUNT: usize = 500;
    const SMALL_SIZE: u64 = 100_000;
    const LINE_KBIT: f64 = 10_000.0;
    check_seeds(4, |rng| {
        let mut scenario = build_chain(rng, 4, 0);
        for line in &mut scenario.lines {
            (line.up_kbit, line.down_kbit) = (LINE_KBIT, 4.0 * LINE_KBIT);
        }
        let create_file = |index: usize| File {
            id: index.into(),
            name: format!("{index}.mp3"),
            size: SMALL_SIZE,
            holders: vec![4],
        };
        scenario.files = (0..FILE_COUNT).map(create_file).collect();
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        for index in 0..FILE_COUNT {
            let hash = network.catalog().get_info(&Id::from(index)).hash;
            let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
            protocol.start_download(now, hash, None);
        }
        let line_s = (FILE_COUNT as u64 * SMALL_SIZE) as f64 / 125.0 / LINE_KBIT;
        // Headers and the padding of each last chunk take 1.4 times as long, and the search 3 s.
        wait_until(&mut network, 1.75 * line_s, "all files are verified", |network| {
            let protocol = network.node(0).protocol().unwrap();
            let mut hashes =
                (0..FILE_COUNT).map(|index| network.catalog().get_info(&index.into()).hash);
            hashes.all(|hash| protocol.get_download_status(&hash).is_none())
        });
    });
}

#[test]
fn downloads_move_within_10_s_of_a_relays_return_after_100_s() {
    const FILE_COUNT: usize = 200;
    check_seeds(2, |rng| {
        let mut scenario = build_chain(rng, 4, 0);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (5e4, 1e5));
        let create_file = |index: usize| File {
            id: index.into(),
            name: format!("{index}.mp3"),
            size: 2_000_000,
            holders: vec![4],
        };
        scenario.files = (0..FILE_COUNT).map(create_file).collect();
        let mut network = start_network(rng, &scenario);
        network.run_for(to_duration(2.0));
        let hashes: Vec<_> =
            (0..FILE_COUNT).map(|index| network.catalog().get_info(&index.into()).hash).collect();
        for &hash in &hashes {
            let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
            protocol.start_download(now, hash, None);
        }
        network.run_for(to_duration(45.0));
        network.node_mut(2).kill();
        network.run_for(to_duration(100.0));
        let list_verified_bytes = |network: &Network| -> Vec<_> {
            let protocol = network.node(0).protocol().unwrap();
            hashes
                .iter()
                .map(|hash| Some(protocol.get_download_status(hash)?.verified_bytes))
                .collect()
        };
        let previous_bytes = list_verified_bytes(&network);
        network.node_mut(2).start();
        network.run_for(to_duration(10.0));
        let pairs = previous_bytes.iter().zip(list_verified_bytes(&network));
        let moved_count = pairs.filter(|(previous, current)| *previous != current).count();
        let running_count = previous_bytes.iter().flatten().count();
        assert!(
            running_count > 100 && 100 * moved_count >= 95 * running_count,
            "{moved_count} of {running_count}"
        );
    });
}

/// Returns the seconds for which a download that has used up its extra locators gets no chunk after
/// its relay is killed, while another path is up.
fn measure_outage_s(rng: &mut StdRng) -> f64 {
    let links = [(0, 1), (1, 2), (2, 4), (1, 3), (3, 4), (4, 5)].map(|(a, b)| Link { a, b });
    let mut scenario = build_scenario(rng, links.to_vec(), &[5], FILE_SIZE);
    scenario.lines.iter_mut().for_each(|line| line.up_kbit = 10_000.0);
    scenario.lines[5].up_kbit = 2000.0;
    let mut network = start_network(rng, &scenario);
    network.node_mut(3).kill();
    start_fetch(&mut network, 0);
    network.run_for(to_duration(30.0));
    network.node_mut(3).start();
    network.run_for(to_duration(10.0));
    assert_eq!(get_stats(&network, 0).own_locator_count, 2);
    network.node_mut(2).kill();
    let killed_at = network.now();
    network.run_for(to_duration(2.0));
    let stalled_bytes = get_verified_bytes(&network, 0);
    wait_until(&mut network, 15.0, "the download moves", |network| {
        get_verified_bytes(network, 0) > stalled_bytes
    });
    (network.now() - killed_at).as_secs_f64()
}

#[test]
fn silent_route_is_replaced_without_waiting_for_its_break() {
    check_seeds(2, |rng| {
        // Virtual hops add up to 4 s to one outage. The break and its retry alone take 7 s.
        let outages_s = Vec::from_iter((0..6).map(|_| measure_outage_s(rng)));
        assert!(outages_s.iter().sum::<f64>() / 6.0 <= 8.0, "{outages_s:?}");
    });
}
