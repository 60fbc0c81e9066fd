//! Whether a friend of an entry can make a query reach that entry's clients alone.
//!
//! A hit for such a query would show that one of those clients holds the file.

use std::collections::BTreeSet;

use vesna_proto::wire::{Channel, ScopeSet, SearchMessage, to_epoch};
use vesna_proto::{Protocol, Time};
use vesna_sim::anonymity::Log;
use vesna_sim::{Disk, START_UNIX_S};

use super::holders::{list_hits, replace_route, run_script, set_up_holders};
use super::*;
use crate::support::QUERY;

/// Returns whether the user answered `query`, and no holder with another entry did.
fn is_confined(setup: &Setup, log: &Log, query: &Query) -> bool {
    let entries = &setup.scenario.entries;
    let sources: BTreeSet<_> = list_hits(log, query, 1e6).iter().map(|hit| hit.origin).collect();
    sources.contains(&setup.user) && sources.iter().all(|it| entries[it].contains(&setup.target))
}

/// Runs `prepare` at [`START_S`], and checks that the observer's `query` is not confined after it.
fn check_not_confined(
    rng: &mut StdRng,
    setup: &mut Setup,
    query: &Query,
    prepare: impl FnOnce(&mut Protocol<Disk>, Time),
) {
    setup.offer_to_target(START_S + 0.2, query);
    let mut network = setup.start_network(rng, &build_tuning());
    network.run_until(to_duration(START_S));
    let (protocol, now) = network.node_mut(setup.target).protocol_mut().unwrap();
    prepare(protocol, now);
    network.run_until(to_duration(8.0));
    assert!(!is_confined(setup, &setup.get_relay(&mut network).log, query));
}

#[test]
fn wrong_clock_of_an_entry_confines_no_query() {
    check_seeds(4, |rng| {
        let mut setup = set_up_holders(rng, Position::FriendOfEntry);
        // The entry's status tells every friend of this time.
        let unix_s = START_UNIX_S + 3 * 3600;
        let mut query = build_query(rng, QUERY);
        query.body.epoch = to_epoch(unix_s);
        query.body.add_work(MAX_ID / 2, u32::MAX);
        check_not_confined(rng, &mut setup, &query, |entry, now| entry.set_wall_clock(now, unix_s));
    });
}

#[test]
fn draining_entry_confines_no_query() {
    check_seeds(4, |rng| {
        let mut setup = set_up_holders(rng, Position::FriendOfEntry);
        let query = build_query(rng, QUERY);
        check_not_confined(rng, &mut setup, &query, |entry, now| _ = entry.start_draining(now));
    });
}

/// The observer also attaches and requests every query, which leaves less budget for offers.
#[test]
fn overload_of_a_slow_entry_confines_no_query() {
    check_seeds(4, |rng| {
        let mut setup = set_up_holders(rng, Position::FriendOfEntry);
        let line = &mut setup.scenario.lines[setup.target as usize];
        (line.up_kbit, line.down_kbit) = (2000.0, 20_000.0);
        let mut send = |at_s, message| {
            setup.relay.send_message(to_duration(at_s), setup.target, Channel::ToEntry, &message);
        };
        send(START_S, SearchMessage::Attach(ScopeSet(u32::MAX)));
        for index in 0..90 {
            let serials = (30 * index.max(3) - 90..30 * index + 30).collect();
            send(START_S + 0.1 * f64::from(index), SearchMessage::Requests(serials));
        }
        setup.overload_target(rng, 300.0, 10.0);
        let queries: Vec<_> = (0..10).map(|_| build_query(rng, QUERY)).collect();
        for (index, query) in (0..).zip(&queries) {
            setup.offer_to_target(6.0 + 0.3 * f64::from(index), query);
        }
        let log = run_script(rng, &mut setup, &build_tuning(), 14.0);
        let confined = queries.iter().filter(|query| is_confined(&setup, &log, query));
        assert_eq!(confined.count(), 0);
        // The entry still offers a part of the queries.
        let answered = queries.iter().filter(|query| !list_hits(&log, query, 14.0).is_empty());
        let answered_count = answered.count();
        assert!(answered_count >= 4, "{answered_count} of 10");
    });
}

#[test]
#[ignore = "a known limit: relays forget a query at different times"]
fn repeat_at_the_end_of_the_filters_lifetime_is_not_confined() {
    check_seeds(8, |rng| {
        let mut setup = set_up_holders(rng, Position::FriendOfEntry);
        // Sweeps are 4 s apart, so one of these queries expires at the entry before its friends.
        let queries: Vec<_> = (0..16).map(|_| build_query(rng, QUERY)).collect();
        for (index, query) in (0..).zip(&queries) {
            let start_s = START_S + 0.25 * f64::from(index);
            setup.offer_to_target(start_s, query);
            for step in 0..60 {
                setup
                    .offer_to_target(start_s + 51.0 + 0.1 * f64::from(step), &replace_route(query));
            }
        }
        let log = run_script(rng, &mut setup, &build_tuning(), 68.0);
        let confined = queries.iter().filter(|it| is_confined(&setup, &log, &replace_route(it)));
        assert_eq!(confined.count(), 0);
    });
}
