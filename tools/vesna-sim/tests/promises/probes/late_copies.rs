//! Which copy of a query an entry uses, when its first friends deliver late.
//!
//! The user's hit returns to the friend of that copy. Only the scripted friends have the query.

use vesna_proto::wire::{Channel, SearchMessage};

use super::holders::list_hits;
use super::*;
use crate::support::QUERY;

/// Longer than any test runs.
const NEVER_S: f64 = 100.0;
const END_S: f64 = 6.0;

/// Makes friends of the user's entry offer one query in turn, and deliver it `delays_s` after a
/// request. Checks that the one at `expected_index` alone gets the hit.
fn check_hit_link(
    delays_s: &[f64],
    script: fn(&mut ScriptedRelay, NodeId, &Query),
    expected_index: usize,
) {
    check_seeds(4, |rng| {
        let mut setup = Setup::new(rng, Position::FriendOfEntry, 30);
        setup.scenario.files[0].holders = vec![setup.user];
        let graph = Graph::new(setup.scenario.lines.len(), &setup.scenario.links);
        let mut friends = graph.friends(setup.target).to_vec();
        friends.retain(|&friend| friend != setup.user);
        let (friends, query) = (&friends[..delays_s.len()], build_query(rng, QUERY));
        let mut network = Network::new(&setup.scenario, &build_tuning(), rng.random());
        for (index, (&friend, &delay_s)) in friends.iter().zip(delays_s).enumerate() {
            let (mut relay, at_s) = (ScriptedRelay::default(), START_S + 0.06 * index as f64);
            relay.offer_query(to_duration(at_s), setup.target, &query, to_duration(delay_s));
            if index == 0 {
                script(&mut relay, setup.target, &query);
            }
            network.node_mut(friend).set_interceptor(relay);
        }
        network.run_until(to_duration(END_S));
        let has_hit = |&index: &usize| {
            let relay: &ScriptedRelay = network.node(friends[index]).get_interceptor().unwrap();
            !list_hits(&relay.log, &query, END_S).is_empty()
        };
        assert_eq!(Vec::from_iter((0..friends.len()).filter(has_hit)), [expected_index]);
    });
}

#[test]
fn overdue_copy_yields_to_the_second_request() {
    check_hit_link(&[0.35, 0.4], |_, _, _| {}, 1);
}

#[test]
fn copy_on_the_client_link_yields_to_the_second_request() {
    let send_as_client = |relay: &mut ScriptedRelay, entry, query: &Query| {
        let message = SearchMessage::Query(query.clone());
        relay.send_message(to_duration(START_S + 0.45), entry, Channel::ToEntry, &message);
    };
    check_hit_link(&[NEVER_S, 0.4], send_as_client, 1);
}

#[test]
fn overdue_copy_is_used_if_the_second_request_fails() {
    check_hit_link(&[0.35, NEVER_S], |_, _, _| {}, 0);
}

#[test]
fn two_late_friends_yield_to_a_third() {
    check_hit_link(&[0.7, 0.5, 0.0], |_, _, _| {}, 2);
}
