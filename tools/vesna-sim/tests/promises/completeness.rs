//! A search finishes as `complete` only if a second query has confirmed its list, so no single loss hides a file.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::wire::CellHeader;
use vesna_proto::{ContentHash, Event, SearchId, SearchState};
use vesna_scenario::{FaultAction, File, Link, Scenario};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::reasons::set_entries;
use crate::support::*;

/// When node 0 searches.
const START_S: f64 = 10.0;

/// Records the search of node 0, and drops the hits whose indexes `is_lost` accepts.
struct Observer {
    is_lost: Box<dyn FnMut(usize) -> bool + Send>,
    hit_count: usize,
    hashes: BTreeSet<ContentHash>,
    state: Option<SearchState>,
}

impl Interceptor for Observer {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if message.get_kind() != MessageKind::Hit {
            return Verdict::Pass;
        }
        self.hit_count += 1;
        if (self.is_lost)(self.hit_count - 1) { Verdict::Drop } else { Verdict::Pass }
    }

    fn on_event(&mut self, _: &mut Context, event: &Event) {
        match event {
            Event::SearchResult { file, .. } => drop(self.hashes.insert(file.hash)),
            Event::SearchProgress { state, .. } => self.state = Some(*state),
            _ => {}
        }
    }
}

/// Returns lossless lines with `links`, on which each of `holdings` has a range of episodes.
fn build_holdings(
    rng: &mut StdRng,
    links: &[(NodeId, NodeId)],
    holdings: &[(NodeId, Range<usize>)],
) -> Scenario {
    let mut scenario =
        build_scenario(rng, links.iter().map(|&(a, b)| Link { a, b }).collect(), &[], 1);
    for line in &mut scenario.lines {
        (line.up_kbit, line.down_kbit, line.loss_percent, line.delay_ms) = (2e4, 2e4, 0.0, 5.0);
    }
    let episode_count = holdings.iter().map(|(_, indexes)| indexes.end).max().unwrap();
    let create_file = |index: usize| {
        let holders = holdings.iter().filter(|(_, indexes)| indexes.contains(&index));
        let holders = holders.map(|&(holder, _)| holder).collect();
        File { id: index.into(), name: format!("Night Reading {index}.mp3"), size: 32, holders }
    };
    scenario.files = (0..episode_count).map(create_file).collect();
    scenario.actions.push(create_search(0, START_S, 0, "night reading"));
    scenario
}

fn start_observed_network(
    rng: &mut StdRng,
    scenario: &Scenario,
    is_lost: impl FnMut(usize) -> bool + Send + 'static,
) -> Network {
    let mut network = start_network(rng, scenario);
    let (is_lost, hashes) = (Box::new(is_lost), BTreeSet::new());
    network.node_mut(0).set_interceptor(Observer { is_lost, hit_count: 0, hashes, state: None });
    network
}

/// Returns the number of results and the state.
fn get_outcome(network: &Network) -> (usize, Option<SearchState>) {
    let observer: &Observer = network.node(0).get_interceptor().unwrap();
    (observer.hashes.len(), observer.state)
}

fn finish_search(network: &mut Network) -> (usize, Option<SearchState>) {
    network.run_for(to_duration(100.0));
    get_outcome(network)
}

const STAR: [(NodeId, NodeId); 3] = [(0, 1), (1, 2), (1, 3)];

/// Replaces node 2, which has 100 episodes, by node 3 when its first hit has arrived.
fn swap_holders(rng: &mut StdRng, arriving_indexes: Range<usize>) -> (usize, Option<SearchState>) {
    let scenario = build_holdings(rng, &STAR, &[(2, 0..100), (3, arriving_indexes)]);
    let mut network = start_observed_network(rng, &scenario, |_| false);
    network.node_mut(3).kill();
    wait_until(&mut network, 20.0, "the first hit arrives", |network| get_outcome(network).0 == 1);
    network.node_mut(2).kill();
    network.node_mut(3).start();
    finish_search(&mut network)
}

#[test]
fn holder_of_other_files_does_not_confirm_for_one_that_left() {
    check_seeds(8, |rng| {
        assert_eq!(swap_holders(rng, 100..110), (11, Some(SearchState::Incomplete)));
    });
}

#[test]
fn holder_of_the_same_files_confirms_for_one_that_left() {
    check_seeds(8, |rng| {
        assert_eq!(swap_holders(rng, 0..100), (100, Some(SearchState::Complete)));
    });
}

#[test]
fn series_that_loses_hits_is_whole_or_incomplete() {
    for loss_probability in [0.2, 0.4, 0.6] {
        check_seeds(32, |rng| {
            let scenario = build_holdings(rng, &STAR, &[(2, 0..12)]);
            let mut loss_rng = StdRng::seed_from_u64(rng.random());
            let is_lost = move |index| index > 0 && loss_rng.random_bool(loss_probability);
            let outcome = finish_search(&mut start_observed_network(rng, &scenario, is_lost));
            let is_correct = matches!(
                outcome,
                (12, Some(SearchState::Complete)) | (_, Some(SearchState::Incomplete))
            );
            assert!(is_correct, "{outcome:?} at a loss probability of {loss_probability}");
        });
    }
}

#[test]
fn search_that_loses_its_only_hit_is_repeated() {
    for episode_count in [1, 12] {
        check_seeds(4, |rng| {
            let scenario = build_holdings(rng, &STAR, &[(2, 0..episode_count)]);
            let mut network = start_observed_network(rng, &scenario, |index| index == 0);
            assert_eq!(finish_search(&mut network), (episode_count, Some(SearchState::Complete)));
        });
    }
}

#[test]
fn search_without_a_match_is_complete_within_10_s_after_two_queries() {
    check_seeds(2, |rng| {
        let mut network = {
            let scenario = build_holdings(rng, &STAR, &[(2, 0..0)]);
            start_observed_network(rng, &scenario, |_| false)
        };
        network.run_until(to_duration(START_S + 9.9));
        assert_eq!(get_outcome(&network), (0, Some(SearchState::Complete)));
        finish_search(&mut network);
        assert_eq!(get_stats(&network, 0).own_query_count, 2);
    });
}

#[test]
fn sample_through_a_congested_relay_is_checked() {
    check_seeds(4, |rng| {
        let mut scenario = build_holdings(rng, &STAR, &[(2, 0..4)]);
        scenario.lines[1].up_kbit = 128.0;
        let mut network = start_observed_network(rng, &scenario, |index| index == 0);
        assert_eq!(finish_search(&mut network), (4, Some(SearchState::Complete)));
    });
}

#[test]
fn search_whose_entry_returns_long_before_its_friends_is_repeated() {
    for (late_holders, delay_s) in [(&[3][..], 12.0), (&[2, 3], 12.0), (&[2, 3], 18.0)] {
        check_seeds(4, |rng| {
            let mut scenario = build_holdings(rng, &STAR, &[(2, 0..1), (3, 1..2)]);
            scenario.entries.insert(1, vec![0]);
            scenario.actions.push(create_fault(2.0, FaultAction::Kill, 1, START_S));
            for &holder in late_holders {
                let fault = create_fault(2.0, FaultAction::Kill, holder, START_S + delay_s);
                scenario.actions.push(fault);
            }
            let mut network = start_observed_network(rng, &scenario, |_| false);
            wait_until(&mut network, 70.0, "both files are found", |network| {
                assert_ne!(get_outcome(network), (0, Some(SearchState::Complete)));
                get_outcome(network) == (2, Some(SearchState::Complete))
            });
        });
    }
}

#[test]
fn search_that_waits_for_its_entry_finds_holders_that_reconnect_later() {
    for late_holders in [&[3][..], &[2, 3]] {
        check_seeds(4, |rng| {
            let mut scenario = build_holdings(rng, &STAR, &[(2, 0..1), (3, 1..2)]);
            scenario.actions.push(create_fault(2.0, FaultAction::Kill, 1, START_S));
            for &holder in late_holders {
                scenario.actions.push(create_fault(2.0, FaultAction::Kill, holder, START_S + 2.0));
            }
            let mut network = start_observed_network(rng, &scenario, |_| false);
            assert_eq!(finish_search(&mut network), (2, Some(SearchState::Complete)));
        });
    }
}

/// Sends each hit of its node after `delay`, and `copy_count` times with different file tags.
struct HitRepeater {
    delay: Duration,
    copy_count: u32,
    pending: Vec<(Duration, NodeId, Message)>,
}

impl Interceptor for HitRepeater {
    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        let Some(hit) = message.parse_header().filter(|_| message.get_kind() == MessageKind::Hit)
        else {
            return Verdict::Pass;
        };
        for index in 0..self.copy_count {
            let mut copy = message.clone();
            copy.bytes = CellHeader { counter: index % 250, ..hit.clone() }.encode();
            message.get_channel().unwrap().write(&mut copy.bytes);
            let delay = self.delay + Duration::from_millis(index.into());
            self.pending.push((context.now + delay, friend, copy));
        }
        Verdict::Drop
    }

    fn on_iteration(&mut self, context: &mut Context) {
        let now = context.now;
        for (_, friend, hit) in self.pending.extract_if(.., |(at, ..)| *at <= now) {
            context.send(friend, hit.lane, hit.bytes);
        }
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.pending.iter().map(|&(at, ..)| at).min()
    }
}

fn repeat_hits(network: &mut Network, node: NodeId, delay_s: f64, copy_count: u32) {
    let repeater = HitRepeater { delay: to_duration(delay_s), copy_count, pending: Vec::new() };
    network.node_mut(node).set_interceptor(repeater);
}

#[test]
fn late_hit_with_more_matches_withdraws_the_claim_at_once() {
    check_seeds(4, |rng| {
        let scenario = build_holdings(rng, &STAR, &[(2, 0..1), (3, 1..13)]);
        let mut network = start_observed_network(rng, &scenario, |_| false);
        repeat_hits(&mut network, 3, 13.0, 1);
        network.run_until(to_duration(START_S + 12.9));
        assert_eq!(get_outcome(&network), (1, Some(SearchState::Complete)));
        wait_until(&mut network, 5.0, "the late hit arrives", |network| {
            get_outcome(network).0 == 2
        });
        assert_eq!(get_outcome(&network).1, Some(SearchState::Paging));
    });
}

#[test]
fn list_is_whole_whichever_single_hit_is_lost() {
    let holdings = [(2, 0..4), (3, 3..6)];
    for holdings in [&holdings[..1], &holdings, &[(2, 0..1), (3, 1..13)]] {
        let episode_count = holdings.last().unwrap().1.end;
        for lost_index in 0..2 * episode_count {
            check_seeds(2, |rng| {
                let scenario = build_holdings(rng, &STAR, holdings);
                let is_lost = move |index| index == lost_index;
                let outcome = finish_search(&mut start_observed_network(rng, &scenario, is_lost));
                assert_eq!(outcome, (episode_count, Some(SearchState::Complete)), "{lost_index}");
            });
        }
    }
}

#[test]
fn busy_network_confirms_a_list_only_on_request() {
    for episode_count in [0, 1, 4] {
        check_seeds(2, |rng| {
            let mut scenario = build_holdings(rng, &STAR, &[(2, 0..episode_count)]);
            let create_action = |id| create_search(id, id as f64 / 250.0, 3, "absent");
            scenario.actions.extend((1..12_000).map(create_action));
            let mut network = start_observed_network(rng, &scenario, |index| index == 0);
            network.run_until(to_duration(START_S + 12.0));
            let expected = (episode_count.saturating_sub(1), Some(SearchState::Incomplete));
            assert_eq!(get_outcome(&network), expected);
            assert_eq!(get_stats(&network, 0).own_query_count, 1);

            let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
            assert!(protocol.continue_search(now, SearchId(1)));
            network.run_for(to_duration(25.0));
            assert_eq!(get_outcome(&network), (episode_count, Some(SearchState::Complete)));
        });
    }
}

#[test]
fn list_is_incomplete_if_its_holder_does_not_answer_again() {
    check_seeds(4, |rng| {
        let mut scenario = build_holdings(rng, &STAR, &[(2, 0..4), (3, 4..5)]);
        scenario.actions.push(create_fault(START_S + 3.0, FaultAction::Kill, 2, 600.0));
        let mut network = start_observed_network(rng, &scenario, |index| index == 1);
        assert_eq!(finish_search(&mut network).1, Some(SearchState::Incomplete));
    });
}

#[test]
fn list_is_not_complete_while_its_query_waits_for_a_lost_entry() {
    check_seeds(4, |rng| {
        let mut scenario = build_holdings(rng, &STAR, &[(2, 0..1), (3, 1..2)]);
        scenario.entries.insert(1, vec![0]);
        scenario.actions.push(create_fault(START_S + 2.0, FaultAction::Kill, 1, 10.0));
        let mut network = start_observed_network(rng, &scenario, |_| false);
        repeat_hits(&mut network, 3, 2.0, 1);
        network.run_until(to_duration(START_S + 10.0));
        assert_eq!(get_outcome(&network), (1, Some(SearchState::Paging)));
        assert_eq!(finish_search(&mut network), (2, Some(SearchState::Complete)));
    });
}

#[test]
fn round_that_ends_during_a_pause_is_checked() {
    check_seeds(4, |rng| {
        let mut scenario = build_holdings(rng, &STAR, &[(2, 0..1), (3, 1..2)]);
        scenario.entries.insert(1, vec![0]);
        scenario.actions.push(create_fault(START_S + 2.0, FaultAction::Pause, 0, 14.0));
        let mut network = start_observed_network(rng, &scenario, |index| index == 1);
        assert_eq!(finish_search(&mut network), (2, Some(SearchState::Complete)));
    });
}

#[test]
fn copies_of_popular_episodes_displace_no_rare_one_at_a_slow_relay() {
    check_seeds(8, |rng| {
        let ranges = std::iter::repeat_n(0..8, 14).chain([8..15, 15..22]);
        let holdings = Vec::from_iter((3..).zip(ranges));
        let holder_links = holdings.iter().map(|&(holder, _)| (2, holder));
        let links = Vec::from_iter([(0, 1), (1, 2)].into_iter().chain(holder_links));
        let mut scenario = build_holdings(rng, &links, &holdings);
        scenario.lines[1].up_kbit = 1000.0;
        let mut network = start_observed_network(rng, &scenario, |_| false);
        assert_eq!(finish_search(&mut network), (22, Some(SearchState::Complete)));
    });
}

/// Node 4 has the friends 2 and 3.
const DIAMOND: [(NodeId, NodeId); 6] = [(0, 1), (1, 2), (1, 3), (2, 4), (3, 4), (1, 5)];

/// Returns the results of a search, `offset_s` after whose start the active entry of node 4 is killed.
fn count_results_after_kill(
    rng: &mut StdRng,
    holdings: &[(NodeId, Range<usize>)],
    offset_s: f64,
) -> usize {
    let scenario = build_holdings(rng, &DIAMOND, holdings);
    let mut network = start_observed_network(rng, &scenario, |_| false);
    set_entries(&mut network, 4, &[2, 3], &[]);
    network.run_until(to_duration(START_S + offset_s));
    let active = network.node(4).get_active_entry().unwrap();
    network.node_mut(active).kill();
    finish_search(&mut network).0
}

#[test]
fn holder_is_found_whenever_its_active_entry_is_killed() {
    for offset_s in (-24..=28).map(|step| f64::from(step) / 4.0) {
        for holdings in [&[(4, 0..1)][..], &[(4, 0..1), (5, 1..2)]] {
            check_seeds(4, |rng| {
                let result_count = count_results_after_kill(rng, holdings, offset_s);
                assert_eq!(result_count, holdings.len(), "killed at {offset_s} s");
            });
        }
    }
}

#[test]
fn slow_holder_whose_entry_is_killed_answers_within_the_round_of_a_lookup() {
    for holdings in [&[(4, 0..1)][..], &[(4, 0..1), (5, 1..2)]] {
        check_seeds(16, |rng| {
            let scenario = build_holdings(rng, &DIAMOND, holdings);
            let mut network = start_observed_network(rng, &scenario, |_| false);
            set_entries(&mut network, 4, &[2, 3], &[]);
            repeat_hits(&mut network, 4, 1.0, 1);
            network.run_until(to_duration(START_S));
            let active = network.node(4).get_active_entry().unwrap();
            network.node_mut(active).kill();
            network.run_for(vesna_proto::CONFIRMATION_TIMEOUT);
            assert_eq!(get_outcome(&network).0, holdings.len());
        });
    }
}

#[test]
fn hits_that_a_killed_relay_has_lost_are_sent_again() {
    check_seeds(4, |rng| {
        let links = [(0, 1), (1, 2), (1, 3), (3, 4)];
        let mut scenario = build_holdings(rng, &links, &[(2, 0..1), (4, 1..2)]);
        scenario.entries.insert(1, vec![0]);
        scenario.actions.push(create_fault(START_S + 2.0, FaultAction::Kill, 3, 3.0));
        let mut network = start_observed_network(rng, &scenario, |_| false);
        repeat_hits(&mut network, 4, 2.0, 1);
        assert_eq!(finish_search(&mut network), (2, Some(SearchState::Complete)));
    });
}

#[test]
fn holder_is_found_after_the_only_other_friend_of_its_entry_has_died() {
    check_seeds(4, |rng| {
        let links = [(0, 1), (1, 2), (2, 3), (1, 4)];
        let scenario = build_holdings(rng, &links, &[(1, 0..1), (4, 1..2)]);
        let mut network = start_observed_network(rng, &scenario, |_| false);
        set_entries(&mut network, 1, &[2], &[]);
        network.run_until(to_duration(START_S - 0.5));
        network.node_mut(3).kill();
        assert_eq!(finish_search(&mut network), (2, Some(SearchState::Complete)));
    });
}

#[test]
fn holder_is_found_whenever_its_chosen_entry_replaces_its_fallback() {
    for offset_s in (-10..20).map(|step| f64::from(step) / 10.0) {
        check_seeds(2, |rng| {
            let scenario = build_holdings(rng, &DIAMOND, &[(4, 0..1), (5, 1..2)]);
            let mut network = start_observed_network(rng, &scenario, |_| false);
            network.take_offline(2);
            set_entries(&mut network, 4, &[], &[]);
            set_entries(&mut network, 4, &[2], &[3]);
            network.run_until(to_duration(START_S + offset_s));
            network.node_mut(2).start();
            assert_eq!(finish_search(&mut network).0, 2, "started at {offset_s} s");
        });
    }
}

/// The holder that arrives sends what a forger would: the file of the first hit, and an end.
#[test]
#[should_panic(expected = "known issue: a stranger confirms for a holder that left")]
fn known_issue_holder_of_the_named_file_confirms_for_one_that_left() {
    let outcome = swap_holders(&mut StdRng::seed_from_u64(0), 0..99);
    assert!(outcome.0 >= 99);
    assert_ne!(
        outcome,
        (99, Some(SearchState::Complete)),
        "known issue: a stranger confirms for a holder that left"
    );
}

#[test]
fn forged_hits_for_250_files_displace_no_true_hit_for_good() {
    check_seeds(4, |rng| {
        let links = [(0, 1), (1, 2), (2, 3), (3, 4), (3, 5)];
        let mut scenario = build_holdings(rng, &links, &[(4, 0..1), (5, 1..2)]);
        scenario.lines[2].up_kbit = 2000.0;
        let mut network = start_observed_network(rng, &scenario, |_| false);
        repeat_hits(&mut network, 4, 0.0, 6000);
        repeat_hits(&mut network, 5, 2.0, 1);
        assert_eq!(finish_search(&mut network).0, 2);
    });
}

/// Returns how many of 12 episodes a search finds across `relay_count` relays.
fn count_distant_results(rng: &mut StdRng, relay_count: NodeId) -> usize {
    let holders = relay_count + 1..relay_count + 4;
    let chain = (0..relay_count).map(|node| (node, node + 1));
    let links = Vec::from_iter(chain.chain(holders.clone().map(|holder| (relay_count, holder))));
    let holdings = Vec::from_iter(holders.zip([0..4, 4..8, 8..12]));
    let scenario = build_holdings(rng, &links, &holdings);
    finish_search(&mut start_observed_network(rng, &scenario, |_| false)).0
}

#[test]
fn every_hit_crosses_20_relays() {
    for relay_count in [15, 18, 20] {
        check_seeds(16, |rng| assert_eq!(count_distant_results(rng, relay_count), 12));
    }
}

#[test]
#[should_panic(expected = "known issue: routes overflow beyond 20 relays")]
fn known_issue_hits_are_lost_across_24_relays() {
    let count_results = |seed| count_distant_results(&mut StdRng::seed_from_u64(seed), 24);
    let result_count: usize = (0..8).map(count_results).sum();
    assert!(result_count > 0);
    assert_eq!(result_count, 8 * 12, "known issue: routes overflow beyond 20 relays");
}
