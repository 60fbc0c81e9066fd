//! A search lists a whole series, or says that its list is incomplete.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_proto::{ContentHash, Event, SearchId, SearchState};
use vesna_scenario::{FaultAction, File, Scenario};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::support::*;

#[derive(Default)]
struct Results {
    hashes: BTreeSet<ContentHash>,
    state: Option<SearchState>,
    /// One hit in this many is lost, unless it is zero.
    loss_interval: usize,
    hit_count: usize,
    max_source_count: u32,
}

impl Interceptor for Results {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        let is_hit = message.get_kind() == MessageKind::Hit;
        self.hit_count += usize::from(is_hit);
        let is_lost = is_hit && self.hit_count.is_multiple_of(self.loss_interval);
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    }

    fn on_event(&mut self, _: &mut Context, event: &Event) {
        match event {
            Event::SearchResult { file, source_count, .. } => {
                self.hashes.insert(file.hash);
                self.max_source_count = self.max_source_count.max(*source_count);
            }
            Event::SearchProgress { state, .. } => self.state = Some(*state),
            _ => {}
        }
    }
}

fn build_series(
    rng: &mut StdRng,
    episode_count: usize,
    list_holders: impl Fn(usize) -> Vec<NodeId>,
) -> Scenario {
    let mut scenario = build_mesh(rng, 70, &[1], 1);
    add_series(&mut scenario, episode_count, list_holders);
    scenario.actions.push(create_search(0, rng.random_range(0.0..1.0), 0, "night reading"));
    scenario
}

fn add_series(
    scenario: &mut Scenario,
    episode_count: usize,
    list_holders: impl Fn(usize) -> Vec<NodeId>,
) {
    scenario.files.extend((1..=episode_count).map(|index| {
        let name = format!("Night Reading {index}.mp3");
        File { id: index.into(), name, size: 32, holders: list_holders(index) }
    }));
}

fn run_search(rng: &mut StdRng, scenario: &Scenario, loss_interval: usize) -> Network {
    let mut network = start_network(rng, scenario);
    network.node_mut(0).set_interceptor(Results { loss_interval, ..Results::default() });
    network.run_until(to_duration(30.0));
    network
}

fn get_results(network: &Network) -> &Results {
    network.node(0).get_interceptor().unwrap()
}

#[test]
fn series_is_listed_whole_within_30_s_however_it_is_held() {
    let layouts: [fn(usize) -> Vec<NodeId>; 5] = [
        |_| vec![10],
        |_| (10..19).collect(),
        |_| (10..60).collect(),
        |index| vec![10 + index as NodeId % 50],
        |index| (10..if index % 10 == 0 { 11 } else { 19 }).collect(),
    ];
    for (layout_index, list_holders) in layouts.into_iter().enumerate() {
        check_seeds(4, |rng| {
            let scenario = build_series(rng, 300, list_holders);
            let mut network = run_search(rng, &scenario, 0);
            assert_eq!(get_results(&network).hashes.len(), 300, "layout {layout_index}");
            network.run_for(to_duration(20.0));
            assert_eq!(get_results(&network).state, Some(SearchState::Complete));
        });
    }
}

#[test]
fn lost_hits_cost_a_round_and_no_result() {
    check_seeds(4, |rng| {
        let scenario = build_series(rng, 300, |_| vec![10]);
        let mut network = run_search(rng, &scenario, 30);
        network.run_for(to_duration(20.0));
        assert_eq!(get_results(&network).hashes.len(), 300);
    });
}

#[test]
fn long_list_is_reported_incomplete_and_continues() {
    check_seeds(2, |rng| {
        let scenario = build_series(rng, 1600, |index| vec![10 + index as NodeId % 8]);
        let mut network = run_search(rng, &scenario, 0);
        network.run_for(to_duration(60.0));
        let Results { hashes, state, .. } = get_results(&network);
        assert!((1000..1600).contains(&hashes.len()) && *state == Some(SearchState::Incomplete));
        for _ in 0..3 {
            let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
            protocol.continue_search(now, SearchId(1));
            network.run_for(to_duration(40.0));
        }
        let Results { hashes, state, .. } = get_results(&network);
        assert_eq!((hashes.len(), *state), (1600, Some(SearchState::Complete)));
    });
}

/// Returns a chain whose node 2 is paused for `pause_s` when node 0 gets the first hit of a series.
fn pause_relay_after_first_hit(rng: &mut StdRng, holders: &[NodeId], pause_s: f64) -> Network {
    let mut scenario = build_chain(rng, 4, 1);
    add_series(&mut scenario, 300, |index| vec![holders[index % holders.len()]]);
    scenario.entries.insert(1, vec![0]);
    scenario.actions.push(create_search(0, 1.0, 0, "night reading"));
    let mut network = start_network(rng, &scenario);
    network.node_mut(0).set_interceptor(Results::default());
    wait_until(&mut network, 10.0, "each holder answers", |network| {
        get_results(network).hashes.len() == holders.len()
    });
    network.schedule(create_fault(network.now().as_secs_f64(), FaultAction::Pause, 2, pause_s));
    wait_for_end(&mut network);
    network
}

fn wait_for_end(network: &mut Network) {
    wait_until(network, 120.0, "the search ends", |network| {
        get_results(network).state.is_some_and(|state| state != SearchState::Paging)
    });
}

#[test]
fn paused_relay_delays_a_series_and_hides_no_episode() {
    check_seeds(4, |rng| {
        let network = pause_relay_after_first_hit(rng, &[4], 8.0);
        let Results { hashes, state, .. } = get_results(&network);
        assert_eq!((hashes.len(), *state), (300, Some(SearchState::Complete)));
    });
}

#[test]
fn list_is_incomplete_while_a_holder_that_had_more_is_silent() {
    for holders in [&[4][..], &[1, 4]] {
        check_seeds(2, |rng| {
            let mut network = pause_relay_after_first_hit(rng, holders, 60.0);
            assert_eq!(get_results(&network).state, Some(SearchState::Incomplete));
            network.run_until(to_duration(70.0));
            continue_search(&mut network);
            let Results { hashes, state, .. } = get_results(&network);
            assert_eq!((hashes.len(), *state), (300, Some(SearchState::Complete)));
        });
    }
}

/// Asks for more, waits for the next end, and returns whether the search could continue.
fn continue_search(network: &mut Network) -> bool {
    let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
    let is_running = protocol.continue_search(now, SearchId(1));
    network.run_for(to_duration(1.0));
    wait_for_end(network);
    is_running
}

#[test]
fn continued_search_lists_up_to_5000_files_and_calls_more_incomplete() {
    for (episode_count, expected) in [
        (3000, SearchState::Complete),
        (5000, SearchState::Complete),
        (6000, SearchState::Incomplete),
    ] {
        check_seeds(1, |rng| {
            let mut scenario = build_chain(rng, 3, 1);
            scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (2e4, 2e4));
            add_series(&mut scenario, episode_count, |_| vec![3]);
            scenario.actions.push(create_search(0, 1.0, 0, "night reading"));
            let mut network = run_search(rng, &scenario, 0);
            while continue_search(&mut network) {}
            let Results { hashes, state, .. } = get_results(&network);
            assert_eq!((hashes.len().min(5000), *state), (episode_count.min(5000), Some(expected)));
        });
    }
}

#[test]
fn search_goes_on_after_its_node_was_paused_for_longer_than_a_query_lasts() {
    check_seeds(4, |rng| {
        let mut scenario = build_chain(rng, 2, 1);
        add_series(&mut scenario, 300, |_| vec![2]);
        scenario.actions.push(create_search(0, 1.0, 0, "night reading"));
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_interceptor(Results::default());
        wait_until(&mut network, 20.0, "a page arrives", |network| {
            get_results(network).hashes.len() > 1
        });
        network.schedule(create_fault(network.now().as_secs_f64(), FaultAction::Pause, 0, 70.0));
        network.run_for(to_duration(140.0));
        assert_ne!(get_results(&network).state, Some(SearchState::Paging));
        assert_eq!(get_results(&network).hashes.len(), 300);
    });
}

#[test]
fn only_holder_of_a_series_counts_as_one_source() {
    check_seeds(4, |rng| {
        let scenario = build_series(rng, 11, |_| vec![40]);
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_interceptor(Results::default());
        network.run_until(to_duration(40.0));
        let results: &Results = network.node(0).get_interceptor().unwrap();
        assert_eq!((results.hashes.len(), results.max_source_count), (11, 1));
    });
}
