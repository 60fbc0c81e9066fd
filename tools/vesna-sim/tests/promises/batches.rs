//! The files of a collection, a shard or a series share their routes, and cost a few floods in all.

use std::sync::Arc;

use rand::rngs::StdRng;
use vesna_proto::mirror::{CatalogEditor, MemoryCatalog};
use vesna_proto::{FileInfo, ListEntry, StallReason, Tuning};
use vesna_scenario::{FaultAction, File, HistoryEvent, Link, Scenario};
use vesna_sim::{Network, NodeId};

use crate::recorder::Recorder;
use crate::support::*;

const USER: NodeId = 0;
const HOLDER: NodeId = 11;
const OTHER_HOLDER: NodeId = 6;

/// Returns 12 nodes with `up_kbit`, on which [`HOLDER`] has [`FILE`], a collection, and `count` files
/// of `size` bytes at the paths that `get_path` returns.
fn build_archive(
    rng: &mut StdRng,
    (count, size): (usize, u64),
    up_kbit: f64,
    get_path: impl Fn(usize) -> String,
) -> Scenario {
    let mut scenario = build_mesh(rng, 12, &[HOLDER], 1000);
    scenario.files[0].name = "Archive.vesna-collection".into();
    scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (up_kbit, 1e5));
    scenario.files.extend((1..=count).map(|number| File {
        id: number.into(),
        name: get_path(number),
        size,
        holders: vec![HOLDER],
    }));
    scenario
}

fn get_root_path(number: usize) -> String {
    format!("lecture {number}.mp3")
}

fn list_members(network: &Network, scenario: &Scenario) -> Vec<FileInfo> {
    scenario.files[1..].iter().map(|file| network.catalog().get_info(&file.id).clone()).collect()
}

/// Starts `scenario`, and on [`USER`] the downloads of its collection's members.
fn start_collection(rng: &mut StdRng, scenario: &Scenario) -> (Network, Vec<FileInfo>) {
    let mut network = start_network(rng, scenario);
    let (list, members) = (get_hash(&network), list_members(&network, scenario));
    for &node in &scenario.files[0].holders {
        let hashes = members.iter().map(|file| file.hash).collect();
        network.node_mut(node).disk_mut().set_collection_members(list, hashes);
    }
    network.run_for(to_duration(3.0));
    let (protocol, now) = network.node_mut(USER).protocol_mut().unwrap();
    for FileInfo { hash, size, directory, .. } in members.clone() {
        protocol.start_download(now, hash, None);
        let entry = ListEntry { list, size, directory: Some(directory) };
        protocol.set_download_collection(now, hash, &entry);
    }
    (network, members)
}

fn count_running(network: &Network, files: &[FileInfo]) -> usize {
    let protocol = network.node(USER).protocol().unwrap();
    files.iter().filter_map(|file| protocol.get_download_status(&file.hash)).count()
}

/// Waits until `files` are complete, and returns the number of the user's locators.
fn wait_for_files(network: &mut Network, files: &[FileInfo], timeout_s: f64) -> u64 {
    wait_until(network, timeout_s, "all downloads end", |it| count_running(it, files) == 0);
    let locator_count = get_stats(network, USER).own_locator_count;
    println!("{} files: {:?}, {locator_count} locators", files.len(), network.now());
    locator_count
}

#[test]
fn collection_of_10_000_files_from_one_holder_costs_at_most_5_floods() {
    check_seeds(1, |rng| {
        let scenario = build_archive(rng, (10_000, 2000), 1e5, |n| format!("{}/{n}.mp3", n / 100));
        let (mut network, members) = start_collection(rng, &scenario);
        assert!(wait_for_files(&mut network, &members, 240.0) <= 5);
        assert_eq!(Recorder::get(&network, USER).breaks, []);
    });
}

#[test]
fn collection_that_outlasts_its_first_ticket_costs_at_most_5_floods() {
    // The circuits of the short files end before the first regular renewal.
    for (count, size) in [(2600, 30_000), (64, 1_500_000)] {
        check_seeds(1, |rng| {
            let mut scenario = build_archive(rng, (count, size), 20_000.0, get_root_path);
            scenario.lines[HOLDER as usize].up_kbit = 1200.0;
            let (mut network, members) = start_collection(rng, &scenario);
            assert!(wait_for_files(&mut network, &members, 1400.0) <= 5);
            assert!(network.now() > to_duration(650.0));
            let break_count = Recorder::get(&network, USER).breaks.len();
            println!("{break_count} breaks");
            assert!(break_count < count / 5, "{break_count} breaks");
        });
    }
}

#[test]
fn collection_that_nobody_offers_costs_a_few_floods_for_each_directory() {
    check_seeds(3, |rng| {
        let mut scenario = build_archive(rng, (400, 20_000), 5e4, |n| format!("{}/{n}.mp3", n % 4));
        scenario.files[0].holders.clear();
        let (mut network, members) = start_collection(rng, &scenario);
        assert!(wait_for_files(&mut network, &members, 60.0) <= 10);
    });
}

#[test]
fn members_that_the_lists_holder_lacks_come_from_their_own_holders() {
    check_seeds(3, |rng| {
        let mut scenario = build_archive(rng, (200, 20_000), 5e4, get_root_path);
        scenario.files[1..].iter_mut().step_by(2).for_each(|it| it.holders = vec![OTHER_HOLDER]);
        let (mut network, members) = start_collection(rng, &scenario);
        assert!(wait_for_files(&mut network, &members, 60.0) <= 110);
        assert_eq!(Recorder::get(&network, USER).breaks, []);
        assert_eq!(Recorder::get(&network, HOLDER).breaks, []);
    });
}

#[test]
fn holder_of_the_list_that_lies_about_its_members_only_delays_them() {
    check_seeds(3, |rng| {
        let mut scenario = build_archive(rng, (200, 20_000), 5e4, get_root_path);
        scenario.files[1..].iter_mut().for_each(|file| file.holders.push(OTHER_HOLDER));
        let (mut network, members) = start_collection(rng, &scenario);
        network.node_mut(HOLDER).disk_mut().lie_from_chunk = Some(0);
        wait_for_files(&mut network, &members, 60.0);
    });
}

#[test]
fn slow_holder_of_the_list_does_not_keep_the_members_from_a_fast_one() {
    check_seeds(3, |rng| {
        let mut scenario = build_archive(rng, (60, 2_000_000), 5e4, get_root_path);
        scenario.lines[HOLDER as usize].up_kbit = 1000.0;
        scenario.files[1..].iter_mut().for_each(|file| file.holders.push(OTHER_HOLDER));
        let (mut network, members) = start_collection(rng, &scenario);
        // The slow holder alone needs over 1,000 s.
        wait_for_files(&mut network, &members, 150.0);
    });
}

#[test]
fn collection_resumes_within_30_s_of_its_holders_return() {
    for absence_s in [8.0, 100.0] {
        check_seeds(2, |rng| {
            let scenario = build_archive(rng, (1000, 50_000), 2e4, get_root_path);
            let (mut network, members) = start_collection(rng, &scenario);
            wait_until(&mut network, 30.0, "files arrive", |it| count_running(it, &members) < 900);
            let now_s = network.now().as_secs_f64();
            network.schedule(create_fault(now_s, FaultAction::Kill, HOLDER, absence_s));
            network.run_for(to_duration(absence_s));
            let (count, locator_count) =
                (count_running(&network, &members), get_stats(&network, USER).own_locator_count);
            wait_until(&mut network, 30.0, "the collection resumes", |network| {
                count_running(network, &members) + 50 < count
            });
            assert!(wait_for_files(&mut network, &members, 90.0) - locator_count < 250);
        });
    }
}

#[test]
fn absent_collection_is_reported_within_50_s() {
    check_seeds(2, |rng| {
        let mut scenario = build_archive(rng, (200, 1000), 5e4, get_root_path);
        scenario.files.iter_mut().for_each(|file| file.holders.clear());
        let (mut network, members) = start_collection(rng, &scenario);
        wait_until(&mut network, 50.0, "every member is reported", |network| {
            let protocol = network.node(USER).protocol().unwrap();
            let mut statuses =
                members.iter().filter_map(|it| protocol.get_download_status(&it.hash));
            statuses.all(|status| status.stall == Some(StallReason::NotFound))
        });
    });
}

#[test]
fn series_from_a_search_needs_no_flood_for_each_episode_after_its_hits_expire() {
    check_seeds(1, |rng| {
        let mut scenario = build_archive(rng, (100, 1_100_000), 2e4, |n| format!("talks/{n}.mp3"));
        scenario.lines[HOLDER as usize].up_kbit = 1200.0;
        // This limits the user to 32 circuits.
        scenario.lines[USER as usize].up_kbit = 600.0;
        let mut network = start_network(rng, &scenario);
        let members = list_members(&network, &scenario);
        network.run_for(to_duration(3.0));
        let (protocol, now) = network.node_mut(USER).protocol_mut().unwrap();
        protocol.start_search(now, "talks").unwrap();
        network.run_for(to_duration(400.0));
        let (protocol, now) = network.node_mut(USER).protocol_mut().unwrap();
        members.iter().for_each(|file| protocol.start_download(now, file.hash, None));
        assert!(wait_for_files(&mut network, &members, 1500.0) <= 12);
    });
}

/// Runs until `condition` holds, while the nodes 1 to 10 send `rate` searches per second in all.
#[track_caller]
pub(crate) fn search_until(
    network: &mut Network,
    rate: u32,
    timeout_s: f64,
    condition: impl Fn(&Network) -> bool,
) {
    let deadline = network.now() + to_duration(timeout_s);
    while !condition(network) {
        assert!(network.now() < deadline, "not within {timeout_s} s");
        for node in 1..=10 {
            let (protocol, now) = network.node_mut(node).protocol_mut().unwrap();
            let search = protocol.start_search(now, &format!("absent{}", now.as_micros())).unwrap();
            // A search without a hit would be repeated.
            protocol.stop_search(search);
        }
        network.run_for(to_duration(10.0 / f64::from(rate)));
    }
}

/// Makes [`USER`] a mirror of one shard with the files of `scenario`, while the network has 150
/// searches per second. Returns the seconds from its first copy to its last, and the number of its locators.
fn copy_shard(rng: &mut StdRng, scenario: Scenario, maintainer: NodeId) -> (f64, u64) {
    const PLANNED_BYTES: u64 = 1 << 40;
    let mut network = start_tuned_network(rng, &scenario, &Tuning::default());
    search_until(&mut network, 150, 11.0, |network| network.now() > to_duration(10.0));
    let members = list_members(&network, &scenario);
    let (mut catalog, mut editor) = (MemoryCatalog::default(), CatalogEditor::new(PLANNED_BYTES));
    editor.add_files(&catalog, members.clone()).unwrap();
    catalog.publish_edition(&mut editor);
    let catalog = Arc::new(catalog);
    for node in [USER, maintainer] {
        network.node_mut(node).disk_mut().mirror.catalog = catalog.clone();
    }
    network.node_mut(maintainer).disk_mut().maintain_catalog();
    network.node_mut(USER).disk_mut().mirror.quota_bytes = 2 * PLANNED_BYTES;
    let (protocol, _) = network.node_mut(USER).protocol_mut().unwrap();
    protocol.set_mirror_publication(catalog.publication.clone());
    let count_copies = |network: &Network| {
        let mirror = &network.node(USER).disk().mirror;
        members.iter().filter(|file| mirror.find_offered(&file.hash).is_some()).count()
    };
    search_until(&mut network, 150, 70.0, |it| count_copies(it) > 0);
    let first_copy_at = network.now();
    search_until(&mut network, 150, 100.0, |it| count_copies(it) == members.len());
    let result = (
        (network.now() - first_copy_at).as_secs_f64(),
        get_stats(&network, USER).own_locator_count,
    );
    println!("{} copies: {result:?}", members.len());
    result
}

/// `line_s` is the time that the cells of `files` take on the holder's 10 Mbit/s.
fn check_shard_from_its_maintainer(files: (usize, u64), line_s: f64) {
    check_seeds(1, |rng| {
        let scenario = build_archive(rng, files, 1e4, get_root_path);
        let (duration_s, locator_count) = copy_shard(rng, scenario, HOLDER);
        // One locator finds the catalog.
        assert!(locator_count <= 6, "{locator_count} locators");
        assert!(duration_s < 1.5 * line_s, "{duration_s} s");
    });
}

#[test]
fn mirror_copies_short_files_at_the_lines_rate_with_at_most_5_floods_below_the_peak() {
    check_shard_from_its_maintainer((1000, 10_000), 15.0);
}

#[test]
fn mirror_copies_long_files_at_the_lines_rate_with_at_most_5_floods_below_the_peak() {
    check_shard_from_its_maintainer((20, 3_000_000), 52.0);
}

#[test]
fn mirror_shares_the_route_to_a_directory_whose_holder_lacks_the_shard() {
    check_seeds(1, |rng| {
        let scenario = build_archive(rng, (200, 50_000), 1e4, |n| format!("talks/{n}.mp3"));
        assert!(copy_shard(rng, scenario, OTHER_HOLDER).1 <= 12);
    });
}

#[test]
fn large_collection_on_a_slow_downlink_receives_at_most_1_25_times_its_bytes() {
    check_seeds(3, |rng| {
        let mut scenario = build_archive(rng, (100, 1_000_000), 1e5, get_root_path);
        scenario.links = [(USER, 1), (1, HOLDER)].map(|(a, b)| Link { a, b }).into();
        scenario.lines[USER as usize].down_kbit = 256.0;
        let (mut network, members) = start_collection(rng, &scenario);
        network.run_for(to_duration(110.0));
        let protocol = network.node(USER).protocol().unwrap();
        let get_verified_bytes = |file: &FileInfo| {
            protocol.get_download_status(&file.hash).map_or(file.size, |it| it.verified_bytes)
        };
        let verified_bytes: u64 = members.iter().map(get_verified_bytes).sum();
        let received_bytes = network.collect_history().into_iter().find_map(|event| match event {
            HistoryEvent::NodeStats(stats) if stats.node == USER => Some(stats.received_bytes),
            _ => None,
        });
        let ratio = received_bytes.unwrap() as f64 / verified_bytes as f64;
        assert!(verified_bytes > 2_000_000 && ratio <= 1.25, "{verified_bytes} bytes, {ratio}");
    });
}
