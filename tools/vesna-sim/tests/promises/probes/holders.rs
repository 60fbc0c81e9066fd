//! Whether a friend, or its client, holds a file.
//!
//! Each probe tried to make one node treat a query differently from all others. The user and a
//! fifth of the other nodes hold the file, and the user's hit must be like theirs.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_proto::wire::{Answer, MAX_ID, Query};
use vesna_scenario::File;
use vesna_sim::anonymity::{Log, build_query};
use vesna_sim::{Message, NodeId};

use super::*;
use crate::support::QUERY;

pub(super) fn set_up_holders(rng: &mut StdRng, position: Position) -> Setup {
    let mut setup = Setup::new(rng, position, 60);
    let others = setup.other_nodes.iter().copied().filter(|_| rng.random_bool(0.2));
    setup.scenario.files[0].holders = others.chain([setup.user]).collect();
    setup
}

pub(super) fn run_script(rng: &mut StdRng, setup: &mut Setup, tuning: &Tuning, end_s: f64) -> Log {
    let mut network = setup.start_network(rng, tuning);
    network.run_until(to_duration(end_s));
    std::mem::take(&mut setup.get_relay(&mut network).log)
}

/// Returns the hits that arrived along the route of `query` before `end_s`.
pub(super) fn list_hits<'a>(log: &'a Log, query: &Query, end_s: f64) -> Vec<&'a Message> {
    let is_answer =
        |hit: &&Message| hit.parse_header().unwrap().forward[..16] == query.route.0[..16];
    let timely = log.cells.iter().filter(|(time, ..)| *time < to_duration(end_s));
    timely.map(|(.., hit)| hit).filter(is_answer).collect()
}

/// Checks that every holder answered `query` before `end_s`.
fn check_all_answered(setup: &Setup, log: &Log, query: &Query, end_s: f64) {
    let sources: BTreeSet<NodeId> =
        list_hits(log, query, end_s).iter().map(|hit| hit.origin).collect();
    assert_eq!(sources, setup.scenario.files[0].holders.iter().copied().collect());
}

/// Returns `query` with another route, so that its hits can be told apart.
pub(super) fn replace_route(query: &Query) -> Query {
    Query { route: QueryRoute(query.route.0.map(|byte| !byte)), ..query.clone() }
}

#[test]
fn repeated_offers_keep_no_query_from_a_holder() {
    check_positions(8, |rng, position| {
        let mut setup = set_up_holders(rng, position);
        let query = build_query(rng, QUERY);
        for index in 0..1400 {
            let time = to_duration(START_S + 0.005 * f64::from(index));
            setup.relay.offer_id(time, setup.target, query.body.compute_id());
        }
        setup.flood_elsewhere(START_S + 0.5, &query);
        setup.offer_to_target(9.0, &replace_route(&query));
        let log = run_script(rng, &mut setup, &build_tuning(), 14.0);
        check_all_answered(&setup, &log, &query, 9.0);
        assert_eq!(log.answers.last().unwrap().2, Answer::Drop);
        assert!(list_hits(&log, &replace_route(&query), 14.0).is_empty());
    });
}

/// The hits that passed a friend which gets the query last would be those of its clients.
#[test]
fn late_delivery_does_not_single_out_the_clients_of_a_relay() {
    let count_hits_from_target = |request_timeout_factor| {
        let hit_count = AtomicUsize::new(0);
        check_seeds(8, |rng| {
            let mut setup = set_up_holders(rng, Position::FriendOfEntry);
            let query = build_query(rng, QUERY);
            setup.flood_elsewhere(START_S, &query);
            setup.relay.offer_query(to_duration(START_S), setup.target, &query, to_duration(0.65));
            let tuning = Tuning { request_timeout_factor, ..build_tuning() };
            let log = run_script(rng, &mut setup, &tuning, 8.0);
            check_all_answered(&setup, &log, &query, 8.0);
            let hits = log.cells.iter().filter(|(_, friend, _)| *friend == setup.target);
            hit_count.fetch_add(hits.count().min(1), Ordering::Relaxed);
        });
        hit_count.into_inner()
    };
    assert!(count_hits_from_target(100.0) >= 7);
    assert!(count_hits_from_target(Tuning::default().request_timeout_factor) <= 1);
}

#[test]
fn overload_neither_delays_nor_marks_a_holders_hit() {
    check_positions(4, |rng, position| {
        let mut setup = set_up_holders(rng, position);
        // The least work that any node admits, so that the slightest lower threshold refuses it.
        let mut query = build_query(rng, QUERY);
        while !(MAX_ID / 16 * 15..=MAX_ID).contains(&query.body.compute_id()) {
            query.body.nonce = rng.random();
        }
        setup.overload_target(rng, 1000.0, 6.0);
        setup.flood_elsewhere(3.0, &query);
        setup.offer_to_target(10.0, &replace_route(&query));
        let log = run_script(rng, &mut setup, &build_scaled_tuning(), 15.0);
        check_all_answered(&setup, &log, &query, 10.0);
        assert!(list_hits(&log, &replace_route(&query), 15.0).is_empty());
        for hit in list_hits(&log, &query, 10.0) {
            assert_eq!(hit.parse_header().unwrap().read_rest().unwrap().1.get_weight(), 1.0);
        }
    });
}

#[test]
fn early_copy_of_a_query_silences_no_single_holder() {
    check_positions(8, |rng, position| {
        let mut setup = set_up_holders(rng, position);
        let query = build_query(rng, QUERY);
        setup.offer_to_target(START_S, &query);
        setup.flood_elsewhere(START_S + 5.0, &replace_route(&query));
        let log = run_script(rng, &mut setup, &build_tuning(), 12.0);
        check_all_answered(&setup, &log, &query, 12.0);
        assert!(list_hits(&log, &replace_route(&query), 12.0).is_empty());
    });
}

#[test]
fn no_epoch_confines_a_query_to_the_clients_of_one_relay() {
    check_positions(3, |rng, position| {
        let mut setup = set_up_holders(rng, position);
        let mut queries = Vec::new();
        for age in -5..=5 {
            let mut query = build_query(rng, QUERY);
            query.body.epoch = query.body.epoch.wrapping_add_signed(age);
            query.body.add_work(MAX_ID / 2, u32::MAX);
            setup.offer_to_target(START_S + 0.5 * queries.len() as f64, &query);
            queries.push(query);
        }
        let mut network = setup.start_network(rng, &build_tuning());
        network.run_until(to_duration(14.0));
        let count_seen =
            |&node: &NodeId| crate::support::get_stats(&network, node).seen_query_count;
        let seen_counts: BTreeSet<_> = setup.other_nodes.iter().map(count_seen).collect();
        let log = &setup.get_relay(&mut network).log;
        let answered_count =
            queries.iter().filter(|query| !list_hits(log, query, 14.0).is_empty()).count();
        // Every relay floods the same epochs, and the outermost of those reach no client at all.
        let seen_count = *seen_counts.first().unwrap() as usize;
        assert!(seen_counts.len() == 1 && seen_count < queries.len(), "{seen_counts:?}");
        assert!((1..seen_count).contains(&answered_count), "{answered_count} of {seen_count}");
    });
}

#[test]
fn page_does_not_show_whether_two_files_have_one_holder() {
    check_seeds(4, |rng| {
        let hit_counts = [true, false].map(|has_one_holder| {
            let mut setup = Setup::new(rng, Position::FriendOfEntry, 30);
            let holders =
                [setup.user, if has_one_holder { setup.user } else { setup.other_nodes[0] }];
            let create_file = |(index, holder): (usize, _)| {
                let name = format!("{QUERY} {index}.mp3");
                File { id: index.into(), name, size: 100, holders: vec![holder] }
            };
            setup.scenario.files = holders.into_iter().enumerate().map(create_file).collect();
            let query = build_page_query(rng, QUERY, u16::MAX);
            setup.offer_to_target(START_S, &query);
            list_hits(&run_script(rng, &mut setup, &build_tuning(), 12.0), &query, 12.0).len()
        });
        assert_eq!(hit_counts, [2, 2]);
    });
}
