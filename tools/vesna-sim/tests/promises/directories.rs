//! The matches of a directory arrive as one list, which links no file outside that directory.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::wire::Channel;
use vesna_proto::{ContentHash, Event, SearchId, SearchState};
use vesna_scenario::{File, Scenario};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::support::*;

/// When node 0 searches.
const START_S: f64 = 10.0;

/// Records the search of node 0, and drops the hits and pages that `is_lost` accepts.
struct Observer {
    is_lost: Box<dyn FnMut(MessageKind) -> bool + Send>,
    hit_count: usize,
    page_count: usize,
    hashes: BTreeSet<ContentHash>,
    state: Option<SearchState>,
}

impl Interceptor for Observer {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        let kind = message.get_kind();
        if message.get_channel() != Some(Channel::ToClient)
            || !matches!(kind, MessageKind::Hit | MessageKind::List)
        {
            return Verdict::Pass;
        }
        self.hit_count += usize::from(kind == MessageKind::Hit);
        self.page_count += usize::from(kind == MessageKind::List);
        if (self.is_lost)(kind) { Verdict::Drop } else { Verdict::Pass }
    }

    fn on_event(&mut self, _: &mut Context, event: &Event) {
        match event {
            Event::SearchResult { file, .. } => drop(self.hashes.insert(file.hash)),
            Event::SearchProgress { state, .. } => self.state = Some(*state),
            _ => {}
        }
    }
}

/// Returns 60 nodes on lines of at least 8 Mbit/s, with `file_count` matches. `place_file` gives
/// the directory and the holders of each.
fn build_library(
    rng: &mut StdRng,
    file_count: usize,
    place_file: impl Fn(usize) -> (String, Range<NodeId>),
) -> Scenario {
    let mut scenario = build_mesh(rng, 60, &[1], 1);
    scenario.lines.iter_mut().for_each(|line| line.up_kbit = line.up_kbit.max(8000.0));
    scenario.files.extend((1..=file_count).map(|index| {
        let (directory, holders) = place_file(index);
        let name = format!("{directory}Night Reading {index}.mp3");
        File { id: index.into(), name, size: 32, holders: holders.collect() }
    }));
    scenario.actions.push(create_search(0, START_S, 0, "night reading"));
    scenario
}

fn start_search(
    rng: &mut StdRng,
    scenario: &Scenario,
    is_lost: impl FnMut(MessageKind) -> bool + Send + 'static,
) -> Network {
    let mut network = start_network(rng, scenario);
    let (is_lost, hashes) = (Box::new(is_lost), BTreeSet::new());
    let observer = Observer { is_lost, hit_count: 0, page_count: 0, hashes, state: None };
    network.node_mut(0).set_interceptor(observer);
    network.run_until(to_duration(START_S));
    network
}

fn get_observer(network: &Network) -> &Observer {
    network.node(0).get_interceptor().unwrap()
}

/// Waits for the search to end, and returns the number of its results and its state.
fn finish_search(network: &mut Network) -> (usize, SearchState) {
    network.run_for(to_duration(1.0));
    wait_until(network, 120.0, "the search ends", |network| {
        get_observer(network).state.is_some_and(|state| state != SearchState::Paging)
    });
    let Observer { hashes, state, .. } = get_observer(network);
    (hashes.len(), state.unwrap())
}

fn continue_search(network: &mut Network) -> bool {
    let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
    protocol.continue_search(now, SearchId(1))
}

#[test]
fn series_in_directories_is_listed_within_5_s_by_one_hit_for_each() {
    type Layout = fn(usize) -> (String, Range<NodeId>);
    let layouts: [(Layout, usize); 6] = [
        (|_| ("A/".into(), 10..11), 1),
        (|_| ("A/".into(), 10..30), 20),
        (|index| (format!("A/Season {}/", index % 3), 10..11), 3),
        (|index| ("A/".into(), 10 + index as NodeId % 9..11 + index as NodeId % 9), 9),
        (|index| ("A/".into(), 10 + index as NodeId % 50..11 + index as NodeId % 50), 50),
        (|index| (if index > 2 { "A/" } else { "" }.into(), 10..11), 3),
    ];
    for (layout_index, (place_file, max_hit_count)) in layouts.into_iter().enumerate() {
        check_seeds(3, |rng| {
            let scenario = build_library(rng, 300, place_file);
            let mut network = start_search(rng, &scenario, |_| false);
            network.run_for(to_duration(5.0));
            let Observer { hashes, hit_count, .. } = get_observer(&network);
            assert_eq!(hashes.len(), 300, "layout {layout_index}");
            assert!(*hit_count <= max_hit_count, "{hit_count} hits for layout {layout_index}");
            assert_eq!(finish_search(&mut network), (300, SearchState::Complete));
        });
    }
}

#[test]
fn files_in_a_share_root_are_in_no_list() {
    check_seeds(2, |rng| {
        let scenario = build_library(rng, 100, |_| (String::new(), 10..11));
        let mut network = start_search(rng, &scenario, |_| false);
        assert_eq!(finish_search(&mut network), (100, SearchState::Complete));
        let Observer { hit_count, page_count, .. } = *get_observer(&network);
        assert!(hit_count >= 100 && page_count == 0, "{hit_count} hits, {page_count} pages");
    });
}

#[test]
fn pages_of_a_large_library_name_its_directories_and_its_other_files() {
    check_seeds(4, |rng| {
        let get_directory = |index| if index > 30 { format!("{}/", index % 20) } else { "".into() };
        let scenario = build_library(rng, 630, |index| (get_directory(index), 10..12));
        let mut network = start_search(rng, &scenario, |_| false);
        assert_eq!(finish_search(&mut network), (630, SearchState::Complete));
        assert!(get_observer(&network).hit_count < 200);
    });
}

#[test]
fn lists_beyond_the_allowance_wait_for_the_user() {
    for (file_count, directory_count, expected) in [
        (900, 100, (900, SearchState::Complete)),
        (2400, 12, (2400, SearchState::Complete)),
        (9000, 18, (5000, SearchState::Incomplete)),
    ] {
        check_seeds(1, |rng| {
            let place_file = |index| {
                let holder = 10 + (index % directory_count % 25) as NodeId;
                (format!("{}/", index % directory_count), holder..holder + 1)
            };
            let scenario = build_library(rng, file_count, place_file);
            let mut network = start_search(rng, &scenario, |_| false);
            let mut outcome = finish_search(&mut network);
            assert!(outcome.0 <= 2500 && outcome.0 < file_count, "{outcome:?}");
            assert_eq!(outcome.1, SearchState::Incomplete);
            for _ in 0..10 {
                if continue_search(&mut network) {
                    outcome = finish_search(&mut network);
                }
            }
            assert!(!continue_search(&mut network));
            assert_eq!((outcome.0.min(5000), outcome.1), expected);
        });
    }
}

#[test]
fn broad_search_in_a_busy_network_fetches_few_lists_until_the_user_asks() {
    check_seeds(2, |rng| {
        // 20 holders have a directory of 6 matches, and 30 have 8 matches in their roots.
        let place_file = |index: usize| match index as NodeId {
            index @ ..=120 => ("A/".into(), 40 + index % 20..41 + index % 20),
            index => (String::new(), 10 + index % 30..11 + index % 30),
        };
        let mut scenario = build_library(rng, 360, place_file);
        let create_load =
            |id: usize| create_search(id, 5.0 + id as f64 / 300.0, 1 + id as NodeId % 9, "absent");
        scenario.actions.extend((1..3000).map(create_load));
        scenario.actions.sort_by(|left, right| left.at_s().total_cmp(&right.at_s()));
        let mut network = start_search(rng, &scenario, |_| false);
        assert_eq!(finish_search(&mut network).1, SearchState::Incomplete);
        let page_count = get_observer(&network).page_count;
        assert!(page_count <= 10, "{page_count} of 20 lists were fetched");
        assert!(continue_search(&mut network));
        assert_eq!(finish_search(&mut network), (360, SearchState::Complete));
    });
}

#[test]
fn lost_hit_of_one_directory_is_recovered_by_the_check() {
    check_seeds(4, |rng| {
        let place_file = |index| ("A/".into(), 10 + index as NodeId % 2..11 + index as NodeId % 2);
        let scenario = build_library(rng, 100, place_file);
        let mut is_first = true;
        let mut network = start_search(rng, &scenario, move |_| std::mem::take(&mut is_first));
        assert_eq!(finish_search(&mut network), (100, SearchState::Complete));
    });
}

#[test]
fn series_that_loses_pages_is_whole_or_incomplete() {
    check_seeds(8, |rng| {
        let scenario = build_library(rng, 120, |index| (format!("{}/", index % 4), 10..11));
        let mut loss_rng = StdRng::seed_from_u64(rng.random());
        let is_lost = move |kind| kind == MessageKind::List && loss_rng.random_bool(0.4);
        let mut network = start_search(rng, &scenario, is_lost);
        let (file_count, state) = finish_search(&mut network);
        assert_eq!(file_count == 120, state == SearchState::Complete, "{file_count} files");
    });
}

#[test]
fn continued_search_gets_a_failed_list_from_another_holder() {
    check_seeds(4, |rng| {
        let scenario = build_library(rng, 100, |_| ("A/".into(), 10..12));
        let mut network = start_search(rng, &scenario, |kind| kind == MessageKind::List);
        network.node_mut(11).kill();
        assert_eq!(finish_search(&mut network), (0, SearchState::Incomplete));
        network.node_mut(10).kill();
        network.node_mut(11).start();
        network.node_mut(0).get_interceptor_mut::<Observer>().unwrap().is_lost =
            Box::new(|_| false);
        network.run_for(to_duration(10.0));
        assert!(continue_search(&mut network));
        assert_eq!(finish_search(&mut network), (100, SearchState::Complete));
    });
}

#[test]
fn listed_file_is_downloaded_without_another_query() {
    check_seeds(2, |rng| {
        let scenario = build_library(rng, 50, |_| ("A/".into(), 10..11));
        let mut network = start_search(rng, &scenario, |_| false);
        finish_search(&mut network);
        let hashes = get_observer(&network).hashes.clone();
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        hashes.iter().for_each(|&hash| protocol.start_download(now, hash, None));
        wait_until(&mut network, 60.0, "all downloads end", |network| {
            let protocol = network.node(0).protocol().unwrap();
            hashes.iter().all(|hash| protocol.get_download_status(hash).is_none())
        });
        assert_eq!((hashes.len(), get_stats(&network, 0).own_locator_count), (50, 0));
    });
}
