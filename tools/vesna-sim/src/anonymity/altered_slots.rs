//! The experiment in which observers count the slots of a query's route, by altering them.
//!
//! An observer holds the file that a user fetches. It sends copies of its hit along the query's
//! route, each with one slot altered, from the outermost inward. The first copy on which the user
//! opens a circuit shows how many slots are in use. So this probe needs a user who acts on a hit.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use vesna_proto::Lane;
use vesna_proto::wire::{CellHeader, Kind, QueryId, QueryRoute, Route};
use vesna_scenario::{Action, Fetch};

use super::ScriptedRelay;
use super::case::{Act, Evidence, Feature, Role};
use super::fields::{HEAD_LEN, format_word, to_target};
use super::holders::{self, FILE_SIZE};
use super::testbed::{START_TIME, Testbed};
use crate::{Context, Interceptor, Message, NodeId, Verdict};

const MAX_OBSERVER_COUNT: usize = 40;

/// The number of users that stand for the nodes at 3 hops, and for those beyond.
const SAMPLED_USER_COUNT: usize = 15;

/// More than the slots that a route uses when it leaves the entry.
const COPY_COUNT: usize = 10;

/// A fetch brings as many hits, which must not fill the lines of a small network.
const MAX_FETCHES_PER_S: u32 = 200;
const NODES_PER_FETCH_AND_S: u32 = 5;

const COPY_INTERVAL: Duration = Duration::from_millis(150);

/// The time after which a fetch is stopped, before it floods locators.
const FETCH_TIME: Duration = Duration::from_secs(9);

/// The bytes of a packed hit's body that are at the end of its reverse route.
const PACKED_LEN: usize = 115;

/// Longer than the reverse route, the marks and the body of any hit.
const PADDED_REST_LEN: usize = 850;

/// A node whose endpoint makes true hits, which its relay sends altered.
struct Observer {
    relay: ScriptedRelay,
    /// The reverse route, the marks and the body of each hit whose query has not reached the relay.
    unsent_hits: BTreeMap<QueryId, Vec<u8>>,
    /// The friend that delivered each query, and its route.
    routes: BTreeMap<QueryId, (NodeId, QueryRoute)>,
    /// The ID of the first query for each target.
    ids: BTreeMap<[u8; 24], QueryId>,
}

pub(super) fn run(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let observers = holders::draw_observers(testbed, MAX_OBSERVER_COUNT);
    let mut acts = Vec::new();
    // Fewer observers repeat their probes, so that the guesser has as many cases to learn from.
    for &observer in observers.iter().cycle().take(MAX_OBSERVER_COUNT) {
        for (user, weight) in testbed.sample_users(observer, &observers, SAMPLED_USER_COUNT) {
            let index = testbed.add_file(None, observer, FILE_SIZE);
            acts.push((observer, Act { index, user }, weight));
        }
    }
    acts.shuffle(&mut testbed.rng);
    let fetches_per_s = (testbed.node_count() / NODES_PER_FETCH_AND_S).min(MAX_FETCHES_PER_S);
    let get_time = |rank: usize| START_TIME + Duration::from_secs(rank as u64) / fetches_per_s;
    for (rank, &(_, Act { index, user }, _)) in acts.iter().enumerate() {
        let (at_s, query) = (get_time(rank).as_secs_f64(), format_word(index));
        let fetch = Fetch::new(index.into(), at_s, user, query, index.into());
        testbed.scenario.actions.push(Action::Fetch(fetch));
    }
    let mut network = testbed.create_network(&observers);
    observers.iter().for_each(|&node| network.node_mut(node).set_interceptor(Observer::new()));
    testbed.start_network(&mut network);
    for (rank, (_, act, _)) in acts.iter().enumerate() {
        network.run_until(get_time(rank) + FETCH_TIME);
        let hash = network.catalog().get_info(&act.index.into()).hash;
        let (protocol, uptime) = network.node_mut(act.user).protocol_mut().expect("it runs");
        protocol.stop_download(uptime, &hash);
    }

    let build_case = |&(observer, act, weight): &(NodeId, Act, f64)| {
        let log: &Observer = network.node(observer).get_interceptor()?;
        let id = log.ids.get(&to_target(&format_word(act.index)).0)?;
        let mut case = testbed.create_case(act, observer, log.routes[id].0);
        (case.weight, case.features[Feature::UsedSlots]) = (weight, log.count_used_slots(*id));
        Some(case)
    };
    let cases: Vec<_> = acts.iter().filter_map(build_case).collect();
    let counted = cases.iter().filter(|case| !case.features[Feature::UsedSlots].is_nan());
    let notes = format!("{} of {} routes were counted.", counted.count(), acts.len());
    let watchers = acts.iter().flat_map(|&(observer, act, _)| {
        testbed.list_watchers(act).filter(move |&(_, friend)| friend == observer)
    });
    let (watched_acts, coverage) = (watchers.collect(), MAX_OBSERVER_COUNT as f64);
    (vec![Evidence { role: Role::InducedSearcher, cases, watched_acts, coverage }], notes)
}

impl Observer {
    fn new() -> Self {
        let mut relay = ScriptedRelay::default();
        relay.requests_queries = true;
        Self { relay, unsent_hits: BTreeMap::new(), routes: BTreeMap::new(), ids: BTreeMap::new() }
    }

    /// Sends the copies of each hit whose route is known. A copy's reverse route names the copy.
    fn send_copies(&mut self, now: Duration) {
        for (_, friend, query) in self.relay.log.queries.drain(..) {
            let id = query.body.compute_id();
            if *self.ids.entry(query.body.target.0).or_insert(id) == id {
                self.routes.insert(id, (friend, query.route));
            }
        }
        for (id, mut rest) in self.unsent_hits.extract_if(.., |id, _| self.routes.contains_key(id))
        {
            let (friend, route) = &self.routes[&id];
            for (counter, index) in (0..).zip(HEAD_LEN..HEAD_LEN + COPY_COUNT) {
                let mut forward = route.0;
                forward[index] ^= 1;
                rest[..9].copy_from_slice(&[&id.to_be_bytes()[..], &[counter as u8]].concat());
                let (kind, forward, rest) = (Some(Kind::Hit), &forward[..], &rest[..]);
                let copy = CellHeader { kind, label: id, counter, forward, rest }.encode();
                self.relay.send_bytes(now + COPY_INTERVAL * counter, *friend, Lane::Control, copy);
            }
        }
    }

    /// Returns the number of the first copy on which the user opened a circuit, or NaN.
    fn count_used_slots(&self, id: QueryId) -> f32 {
        let cells = self.relay.log.cells.iter().filter_map(|(.., message)| message.parse_header());
        let numbers =
            cells.filter_map(|cell| cell.forward.strip_prefix(&id.to_be_bytes())?.first());
        numbers.min().map_or(f32::NAN, |&number| number.into())
    }
}

impl Interceptor for Observer {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        self.relay.on_receive(context, friend, message)
    }

    fn on_send(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        let Some(hit) = message.parse_header().filter(|cell| cell.kind == Some(Kind::PackedHit))
        else {
            return Verdict::Pass;
        };
        let mut rest = [hit.rest, &hit.rest[Route::LEN - PACKED_LEN..Route::LEN]].concat();
        rest.resize(PADDED_REST_LEN, 0);
        self.unsent_hits.insert(hit.label, rest);
        Verdict::Drop
    }

    fn on_iteration(&mut self, context: &mut Context) {
        self.send_copies(context.now);
        self.relay.on_iteration(context);
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.relay.poll_timeout()
    }
}
