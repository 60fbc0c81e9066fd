//! A hit leaves a relay on the link on which its query arrived, or not at all.
//!
//! The relay has 120 friends or more, so that most random slot numbers name a link.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::Relay;
use crate::route::{Domain, Router};
use crate::wire::route::{QueryRoute, Route};
use crate::wire::{
    Answer, Batch, Body, Cell, CellHeader, Channel, Kind, MAX_ID, Marks, Query, QueryBody, Scope,
    SearchMessage, Target,
};
use crate::{KeyRing, Lane, LinkId, Time, Tuning};

/// With 240 link numbers, a layer without a checksum would go astray in nine of ten trials.
const TRIAL_COUNT: usize = 20;

struct Testbed {
    relay: Relay,
    ring: KeyRing,
    links: Vec<LinkId>,
    now: Time,
    rng: StdRng,
}

fn create_link(index: usize) -> LinkId {
    LinkId::from_bytes([2, 1, 0, 0, (index >> 8) as u8, index as u8])
}

/// The friend that gets the queries and sends the hits.
const HOLDER: LinkId = LinkId::from_bytes([4; LinkId::LEN]);

impl Testbed {
    fn new(friend_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let (ring, now) = (KeyRing::generate(&mut rng), Time::ZERO);
        let links: Vec<_> = (0..friend_count).map(create_link).chain([HOLDER]).collect();
        Self { relay: start_relay(&ring, &links, now, &mut rng), ring, links, now, rng }
    }

    fn restart(&mut self) {
        self.relay = start_relay(&self.ring, &self.links, self.now, &mut self.rng);
    }

    fn create_query(&mut self) -> Query {
        let mut body = QueryBody::new(Scope::SAMPLE, self.rng.random(), Target([2; 24]));
        body.add_work(MAX_ID, u32::MAX);
        Query { body, route: QueryRoute(self.rng.random()) }
    }

    fn advance(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.relay.handle_timeout(self.now);
    }

    fn receive_batch(&mut self, link: LinkId, batch: Batch) {
        let message = SearchMessage::Batch(batch).encode();
        self.relay.handle_message(self.now, (link, Channel::Relay), Lane::Search, message).unwrap();
    }

    /// Delivers `query` on `link`, and returns it as [`HOLDER`] receives it.
    fn flood(&mut self, link: LinkId, query: &Query) -> Query {
        self.receive_batch(
            link,
            Batch { offers: vec![query.body.compute_id()], ..Batch::default() },
        );
        self.receive_batch(link, Batch { queries: vec![query.clone()], ..Batch::default() });
        for _ in 0..40 {
            self.advance(Duration::from_millis(50));
            let is_holder = |link| link == HOLDER;
            while let Some((_, bytes)) = self.relay.poll_message(self.now, Lane::Search, &is_holder)
            {
                if let Ok(Some(SearchMessage::Batch(mut batch))) = SearchMessage::decode(&bytes) {
                    let answers = vec![Answer::Send; batch.offers.len()];
                    self.receive_batch(HOLDER, Batch { answers, ..Batch::default() });
                    if let Some(query) = batch.queries.pop() {
                        return query;
                    }
                }
            }
        }
        panic!("the query was not flooded");
    }

    /// Sends a hit for `query` on `arrival`, and returns the link and the route with which it leaves.
    fn send_hit(&mut self, arrival: LinkId, query: &Query) -> Option<(LinkId, Vec<u8>)> {
        let mut body = Body::with_capacity(0);
        body.as_output().extend([0; 700]);
        let (label, marks) = (query.body.compute_id(), Marks::new(1.0));
        let (forward, reverse) = (query.route.clone().into(), Route([0; Route::LEN]));
        let hit = Cell { kind: Kind::Hit, label, counter: 0, forward, reverse, marks, body };
        let link = (arrival, Channel::Relay);
        self.relay.handle_message(self.now, link, Lane::Control, hit.encode()).unwrap();
        self.advance(Duration::from_millis(10));
        let (link, bytes) = self.relay.poll_message(self.now, Lane::Control, &|_| true)?;
        Some((link, CellHeader::decode(&bytes).unwrap().forward.to_vec()))
    }

    fn route_hit(&mut self, query: &Query) -> Option<LinkId> {
        self.send_hit(HOLDER, query).map(|(link, _)| link)
    }
}

fn start_relay(ring: &KeyRing, links: &[LinkId], now: Time, rng: &mut StdRng) -> Relay {
    let tuning = Tuning { filter_bucket_count: 256, ..Tuning::default() };
    let router = Router::new(ring.clone(), Domain::Relay, &tuning);
    let mut relay = Relay::new(router, tuning, StdRng::from_rng(rng));
    relay.set_uplink_rate(now, 1e8);
    for &link in links {
        relay.add_link(link);
        relay.handle_link_up(now, link);
    }
    relay
}

#[test]
fn hit_returns_to_each_of_200_friends_with_one_or_two_slots() {
    let testbed = &mut Testbed::new(200);
    for (index, link) in (0..200).map(create_link).enumerate() {
        let query = testbed.create_query();
        let sent = testbed.flood(link, &query);
        let (next, route) = testbed.send_hit(HOLDER, &sent).unwrap();
        let intact_len = QueryRoute::LEN - if index < 124 { 1 } else { 2 };
        assert_eq!((next, &route[..intact_len]), (link, &query.route.0[..intact_len]));
    }
}

#[test]
fn hit_from_before_a_restart_or_a_wipe_is_dropped_although_its_query_arrives_again() {
    let testbed = &mut Testbed::new(120);
    for trial in 0..2 * TRIAL_COUNT {
        let (query, link) = (testbed.create_query(), create_link(trial));
        let before = testbed.flood(link, &query);
        if trial >= TRIAL_COUNT {
            testbed.ring = KeyRing::generate(&mut testbed.rng);
        }
        // The friends get other slot numbers.
        testbed.links.rotate_left(1);
        testbed.restart();
        assert_eq!(testbed.route_hit(&before), None);
        let after = testbed.flood(link, &query);
        assert_eq!([&before, &after].map(|query| testbed.route_hit(query)), [None, Some(link)]);
    }
}

#[test]
fn hit_survives_the_most_rotations_and_not_the_erasure_of_its_key() {
    let testbed = &mut Testbed::new(120);
    let queries: Vec<_> = (0..TRIAL_COUNT).map(|_| testbed.create_query()).collect();
    let send = |(index, query)| testbed.flood(create_link(index), query);
    let queries: Vec<_> = queries.iter().enumerate().map(send).collect();
    let (mut ring, first_key) = (vec![1; 33], testbed.relay.router.iter_keys().next().copied());
    ring.extend([0; 8].into_iter().chain([64]));
    for key in (0..63).map(|_| testbed.rng.random()).chain(first_key) {
        ring.extend(key.into_iter().chain([0; 8]));
    }
    testbed.relay.set_keys(&KeyRing::decode(&ring).unwrap());
    for (index, query) in queries.iter().enumerate() {
        assert_eq!(testbed.route_hit(query), Some(create_link(index)));
    }
    testbed.relay.set_keys(&KeyRing::generate(&mut testbed.rng));
    assert!(queries.iter().all(|query| testbed.route_hit(query).is_none()));
}

#[test]
fn hit_for_a_removed_friend_is_dropped_also_after_its_slot_number_is_reused() {
    let testbed = &mut Testbed::new(120);
    let (query, link) = (testbed.create_query(), create_link(0));
    let sent = testbed.flood(link, &query);
    testbed.relay.handle_link_down(link);
    testbed.relay.remove_link(link);
    // More friendships than there are slot numbers.
    for new_link in (1000..2300).map(create_link) {
        testbed.relay.add_link(new_link);
        testbed.relay.handle_link_up(testbed.now, new_link);
        assert_eq!(testbed.route_hit(&sent), None);
        testbed.relay.handle_link_down(new_link);
        testbed.relay.remove_link(new_link);
    }
    let (query, link) = (testbed.create_query(), create_link(7));
    let sent = testbed.flood(link, &query);
    assert_eq!(testbed.route_hit(&sent), Some(link));
}

#[test]
fn layer_opens_only_unaltered_for_its_own_query_and_link() {
    let testbed = &mut Testbed::new(120);
    let [query, other] = [0, 1].map(|index| {
        let query = testbed.create_query();
        testbed.flood(create_link(index), &query)
    });
    for bit in 0..QueryRoute::LEN * 8 {
        let mut altered = query.clone();
        altered.route.0[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(testbed.route_hit(&altered), (bit >= 128).then_some(create_link(0)));
    }
    assert_eq!(testbed.route_hit(&Query { body: other.body, route: query.route.clone() }), None);
    assert!((0..120).all(|index| testbed.send_hit(create_link(index), &query).is_none()));
}

#[test]
fn hit_is_dropped_once_the_filter_has_forgotten_its_query_or_has_it_from_another_friend() {
    let testbed = &mut Testbed::new(120);
    let query = testbed.create_query();
    let first = testbed.flood(create_link(0), &query);
    testbed.advance(Duration::from_secs(50));
    assert_eq!(testbed.route_hit(&first), Some(create_link(0)));
    testbed.advance(Duration::from_secs(10));
    assert_eq!(testbed.route_hit(&first), None);
    let repeat = Query { route: QueryRoute(testbed.rng.random()), ..query };
    let second = testbed.flood(create_link(1), &repeat);
    assert_eq!(
        [first, second].map(|query| testbed.route_hit(&query)),
        [None, Some(create_link(1))]
    );
}

/// A path of more than 31 relays overwrites the end of the first layers, without any liar.
#[test]
fn hit_on_a_path_that_is_too_long_is_dropped_where_its_slots_end() {
    let mut testbeds: Vec<_> = (0..35).map(|_| Testbed::new(120)).collect();
    testbeds.iter_mut().enumerate().for_each(|(index, testbed)| {
        testbed.rng = StdRng::seed_from_u64(index as u64);
        testbed.restart();
    });
    for link in (0..TRIAL_COUNT).map(create_link) {
        let query = testbeds[0].create_query();
        let mut query =
            testbeds.iter_mut().fold(query, |query, testbed| testbed.flood(link, &query));
        let mut relay_count = 0;
        for testbed in testbeds.iter_mut().rev() {
            let Some((next, route)) = testbed.send_hit(HOLDER, &query) else { break };
            assert_eq!(next, link);
            (query.route, relay_count) = (QueryRoute(route.try_into().unwrap()), relay_count + 1);
        }
        // The random byte that replaces a lost one is right in one of 256 cases.
        assert!((31..=32).contains(&relay_count), "{relay_count} relays passed the hit");
    }
}
