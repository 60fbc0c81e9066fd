//! Answering queries from the node's library.
//!
//! A node with a match asks its guard for another copy of the query, and answers along that one.
//! If the guard has none, the node answers the first copy, and turns the wait into virtual hops.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;

use super::hit::Hit;
use crate::endpoint::{Context, DelayQueue, Path, Payload};
use crate::flood::{Flood, GUARD_TIMEOUT, Query, QueryId, Scope};
use crate::rate::TokenBucket;
use crate::relay::{Kind, Marks};
use crate::transfer::Grant;
use crate::{Event, LinkId, Locator, Matches, Role, Time};

/// The most hits that one node sends for a query of each scope.
const MAX_SAMPLE_LEN: usize = 4;
const MAX_FULL_LEN: usize = 48;

/// The hits that a node seals per second, and in a burst. Each costs two X25519 operations.
const HIT_RATE: f64 = 250.0;
const HIT_BURST: f64 = 1000.0;

/// The same for queries that match more than a sample here. Half of the network may answer each.
const BROAD_HIT_RATE: f64 = 20.0;
const BROAD_HIT_BURST: f64 = 200.0;

/// The most queries that wait for the guard's copy. Further ones are not answered.
const MAX_WAITING_COUNT: usize = 1024;

/// The hops that a query would cross during [`GUARD_TIMEOUT`].
const TIMEOUT_HOP_COUNT: u8 = 6;

/// A copy of a query, and this node's matches for it.
struct Request {
    link: LinkId,
    id: QueryId,
    query: Query,
    matches: Matches,
    /// The weight of the hits in queues.
    weight: f64,
}

pub(crate) struct Responder {
    /// The first copies of the queries whose copy from the guard is awaited.
    waiting: BTreeMap<QueryId, Request>,
    timeouts: DelayQueue<QueryId>,
    budget: TokenBucket,
    broad_budget: TokenBucket,
}

impl Responder {
    pub(crate) fn new() -> Self {
        Self {
            waiting: BTreeMap::new(),
            timeouts: DelayQueue::new(),
            budget: TokenBucket::new(HIT_RATE, HIT_BURST),
            broad_budget: TokenBucket::new(BROAD_HIT_RATE, BROAD_HIT_BURST),
        }
    }

    /// Looks up a query that first arrived on `link`, and has been queued for the other friends.
    pub(crate) fn handle_query(
        &mut self,
        context: &mut Context<'_>,
        flood: &mut Flood,
        link: LinkId,
        id: QueryId,
        query: Query,
    ) {
        let Matches { mut files, is_truncated } = find_matches(context, &query);
        // One hit tells the searcher that there are more. It asks for them if few holders say so.
        if is_truncated && query.question.scope == Scope::Sample {
            files.truncate(1);
        }
        if files.is_empty() {
            return;
        }
        let (matches, weight) = (Matches { files, is_truncated }, flood.get_hit_weight(id));
        let request = Request { link, id, query, matches, weight };
        if !context.tuning.answers_through_guard || flood.get_guard() == Some(link) {
            self.send_hits(context, request, Duration::ZERO);
        } else if self.timeouts.len() < MAX_WAITING_COUNT {
            flood.postpone_for_guard(context.now, id);
            self.waiting.insert(id, request);
            self.timeouts.push(context.now + GUARD_TIMEOUT, id);
        }
    }

    pub(crate) fn is_waiting(&self, id: QueryId) -> bool {
        self.waiting.contains_key(&id)
    }

    /// Answers a waiting query along the copy that arrived from the guard on `link`.
    pub(crate) fn handle_copy(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        id: QueryId,
        query: Query,
    ) {
        if let Some(request) = self.waiting.remove(&id) {
            self.send_hits(context, Request { link, query, ..request }, Duration::ZERO);
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context<'_>) {
        while let Some(id) = self.timeouts.pop_due(context.now) {
            if let Some(request) = self.waiting.remove(&id) {
                self.send_hits(context, request, GUARD_TIMEOUT);
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.timeouts.poll_timeout()
    }

    pub(crate) fn count_queries(&self) -> usize {
        self.timeouts.len()
    }

    /// Sends the hits for a copy of a query that arrived `waited` ago.
    fn send_hits(&mut self, context: &mut Context<'_>, request: Request, waited: Duration) {
        let Request { link, id, query, matches: Matches { files, is_truncated }, weight } = request;
        let is_broad = is_truncated || files.len() > MAX_SAMPLE_LEN;
        let budget = if is_broad { &mut self.broad_budget } else { &mut self.budget };
        let Context { router, tuning, .. } = *context;
        for file in files {
            let hash = file.hash;
            let mut hops = router.derive_hops(Role::Source, &hash.0, 0, tuning);
            if !waited.is_zero() {
                hops = router.derive_hops(
                    Role::Source,
                    &hash.0,
                    hops.count + TIMEOUT_HOP_COUNT,
                    tuning,
                );
            }
            let query_delay = hops.draw_query_delay(context.rng);
            // A query that would expire inside the virtual hops must not reach their end.
            let is_alive = query.lifetime >= query_delay;
            if !is_alive || !budget.try_take_one(context.now) {
                continue;
            }
            let grant = Grant::issue(context.router, &hash, context.rng);
            let hit = Hit { file, grant, has_more: is_truncated };
            let Some(body) = hit.seal(&query.question.public_key, context.rng) else { return };
            let path = Path::from_reverse(link, query.route.clone(), hops, context.rng);
            let delay = (query_delay + hops.draw_round_trip(context.rng)).saturating_sub(waited);
            let marks = Marks::new(weight);
            let payload = Payload { kind: Kind::Hit, label: id, counter: 0, marks, body };
            context.send(&path, &hash.0, delay, payload);
        }
    }
}

fn find_matches(context: &mut Context<'_>, query: &Query) -> Matches {
    let question = &query.question;
    let limit = match question.scope {
        Scope::Sample => MAX_SAMPLE_LEN,
        Scope::Full => MAX_FULL_LEN,
        Scope::Locator => {
            context.events.push_back(Event::Beacon(question.to_beacon()));
            let file = context.storage.find_by_locator(&Locator(question.target));
            return Matches { files: Vec::from_iter(file), is_truncated: false };
        }
    };
    let terms: Vec<_> = question.iter_terms().collect();
    match terms.is_empty() {
        true => Matches::default(),
        false => context.storage.find_by_terms(&terms, limit, context.rng.random()),
    }
}
