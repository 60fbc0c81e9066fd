//! The errors of a relay with an uplink of 8 Mbit/s, while one friend causes as many as it can.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Relay;
use crate::route::{Domain, Router};
use crate::wire::route::Route;
use crate::wire::{Body, Cell, Channel, Kind, Label, Marks, Routed};
use crate::{BreakReason, KeyRing, Lane, LinkId, Time, Tuning};

const FLOODER: LinkId = LinkId::from_bytes([2; LinkId::LEN]);
const HONEST: LinkId = LinkId::from_bytes([4; LinkId::LEN]);
const NEXT: LinkId = LinkId::from_bytes([6; LinkId::LEN]);
const OFFLINE: LinkId = LinkId::from_bytes([8; LinkId::LEN]);

/// Creates a request whose route leads from `arrival` to `next`, or nowhere.
fn create_cell(relay: &Relay, arrival: LinkId, next: Option<LinkId>, label: Label) -> Cell {
    let (mut forward, reverse) = (Route([0; Route::LEN]), Route([0; Route::LEN]));
    if let Some(next) = next {
        relay.router.push(&mut forward, next, arrival);
    }
    let (marks, body) = (Marks::new(1.0), Body::with_capacity(0));
    Cell { kind: Kind::Request, label, counter: 1, forward: forward.into(), reverse, marks, body }
}

/// Checks that each of 20 messages of [`HONEST`] brings its error, beside a flood of the same kind.
fn check_errors_beside_flood(create_message: impl Fn(&Relay, LinkId, Label) -> Vec<u8>) {
    const FIRST_FLOOD_LABEL: Label = 1000;
    // With the most virtual hops, errors wait longest.
    let tuning = Tuning { virtual_hop_weights: vec![0, 0, 0, 0, 1], ..Tuning::default() };
    let mut rng = StdRng::seed_from_u64(1);
    let router = Router::new(KeyRing::generate(&mut rng), Domain::Relay, &tuning);
    let (mut relay, mut now) = (Relay::new(router, tuning, rng), Time::ZERO);
    relay.set_uplink_rate(now, 1e6);
    [FLOODER, HONEST, NEXT, OFFLINE].into_iter().for_each(|link| relay.add_link(link));
    [FLOODER, HONEST, NEXT].into_iter().for_each(|link| relay.handle_link_up(now, link));
    let mut received_labels = Vec::new();
    for step in 0..60 {
        now = now + Duration::from_millis(50);
        relay.handle_timeout(now);
        let flood = (0..2000).map(|index| (FLOODER, FIRST_FLOOD_LABEL + 2000 * step + index));
        for (link, label) in flood.chain((20..40).contains(&step).then_some((HONEST, step))) {
            let message = create_message(&relay, link, label);
            relay.handle_message(now, (link, Channel::Relay), Lane::Control, message).unwrap();
        }
        while let Some((_, message)) = relay.poll_message(now, Lane::Control, &|_| true) {
            if let Ok(Some(Routed::Error(error))) = Routed::decode(Lane::Control, message) {
                received_labels.extend((error.label < FIRST_FLOOD_LABEL).then_some(error.label));
            }
        }
    }
    received_labels.sort();
    assert_eq!(received_labels, Vec::from_iter(20..40));
}

#[test]
fn flood_toward_a_link_that_is_down_suppresses_no_error_of_another_friend() {
    check_errors_beside_flood(|relay, link, label| {
        create_cell(relay, link, Some(OFFLINE), label).encode()
    });
}

#[test]
fn flood_of_invalid_routes_suppresses_no_error_of_another_friend() {
    check_errors_beside_flood(|relay, link, label| create_cell(relay, link, None, label).encode());
}

#[test]
fn flood_of_errors_suppresses_no_error_of_another_friend() {
    check_errors_beside_flood(|relay, link, label| {
        let cell = create_cell(relay, link, Some(NEXT), label);
        let reverse = Route(cell.forward.as_bytes().try_into().unwrap());
        Cell { reverse, ..cell }.into_error(BreakReason::LinkDown).encode()
    });
}
