//! What a relay tells a friend on a metered line.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Relay;
use crate::route::{Domain, Router};
use crate::wire::{Channel, RelayStatus, SearchMessage};
use crate::{KeyRing, Lane, LinkId, Time, Tuning};

const FRIEND: LinkId = LinkId::from_bytes([2; LinkId::LEN]);
const UNIX_S: u64 = 1_800_000_000;

#[test]
fn metered_friend_is_told_of_a_corrected_clock() {
    let (mut rng, tuning) = (StdRng::seed_from_u64(1), Tuning::default());
    let router = Router::new(KeyRing::generate(&mut rng), Domain::Relay, &tuning);
    let mut relay = Relay::new(router, tuning, rng);
    relay.set_uplink_rate(Time::ZERO, 1e6);
    relay.set_wall_clock(Time::ZERO, UNIX_S - 3 * 86_400);
    relay.add_link(FRIEND);
    relay.handle_link_up(Time::ZERO, FRIEND);
    let sample_bits = RelayStatus::NO_SAMPLE;
    let status = RelayStatus { unix_s: UNIX_S, sample_bits, attainable_kbit: 0 };
    let message = SearchMessage::RelayStatus(status).encode();
    relay.handle_message(Time::ZERO, (FRIEND, Channel::Relay), Lane::Search, message).unwrap();
    while relay.poll_message(Time::ZERO, Lane::Search, &|_| true).is_some() {}

    let now = Time::ZERO + Duration::from_secs(3);
    relay.set_wall_clock(now, UNIX_S + 3);
    let mut messages = std::iter::from_fn(|| relay.poll_message(now, Lane::Search, &|_| true));
    let announced_s = messages.find_map(|(_, message)| match SearchMessage::decode(&message) {
        Ok(Some(SearchMessage::RelayStatus(status))) => Some(status.unix_s),
        _ => None,
    });
    assert_eq!(announced_s, Some(UNIX_S + 3));
}
