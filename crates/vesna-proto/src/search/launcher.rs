//! Starting the flood of an own query.
//!
//! The query goes to the guard alone. When the flood comes back from another friend, the node
//! relays that copy like any other, so no route ends on its other links. If it does not come back,
//! the guard is a dead end or withholds it, and the node floods the query itself.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::endpoint::{Context, DelayQueue};
use crate::flood::{Flood, MAX_LIFETIME, Query, QueryId, Question};
use crate::route::{Purpose, VirtualHops, draw_exponential};
use crate::{LinkId, Role, Time};

/// A query lives this long, plus an exponential time.
const MIN_LIFETIME: Duration = Duration::from_secs(15);

/// By this time, a flood has reached nearly every node of a large network.
const RETURN_TIMEOUT: Duration = Duration::from_millis(2500);

pub(super) struct Launcher {
    /// The queries that only the guard was given, each with the link to push onto its route.
    unreturned: BTreeMap<QueryId, (Query, LinkId)>,
    timeouts: DelayQueue<QueryId>,
}

impl Launcher {
    pub(super) fn new() -> Self {
        Self { unreturned: BTreeMap::new(), timeouts: DelayQueue::new() }
    }

    /// Sends a question as if it had arrived from behind the virtual hops.
    pub(super) fn send_question(
        &mut self,
        context: &mut Context<'_>,
        flood: &mut Flood,
        mut question: Question,
    ) -> (QueryId, VirtualHops) {
        let Context { now, router, tuning, .. } = *context;
        let id = flood.add_work(now, &mut question);
        let hops = router.derive_hops(Role::Downloader, &question.target, 0, tuning);
        let (route, arrival) =
            router.start_route(now, &id.to_be_bytes(), &hops, Purpose::Hit, context.rng);
        let mean_extra = Duration::from_millis(tuning.mean_extra_lifetime_ms);
        let extra = draw_exponential(mean_extra, MAX_LIFETIME - MIN_LIFETIME, context.rng);
        let lifetime = (MIN_LIFETIME + extra).saturating_sub(hops.draw_query_delay(context.rng));
        let query = Query { question, lifetime, route };

        if tuning.searches_through_guard
            && flood.send_to_guard(now, arrival, (id, &query), router).is_some()
        {
            let lifetime = lifetime.saturating_sub(RETURN_TIMEOUT);
            self.unreturned.insert(id, (Query { lifetime, ..query }, arrival));
            self.timeouts.push(now + RETURN_TIMEOUT, id);
        } else {
            flood_query(context, flood, arrival, (id, &query));
        }
        (id, hops)
    }

    /// Returns whether a query that has arrived for the first time is this node's own.
    pub(super) fn take_returned(&mut self, id: QueryId) -> bool {
        self.unreturned.remove(&id).is_some()
    }

    pub(super) fn handle_timeout(&mut self, context: &mut Context<'_>, flood: &mut Flood) {
        while let Some(id) = self.timeouts.pop_due(context.now) {
            if let Some((query, arrival)) = self.unreturned.remove(&id) {
                flood_query(context, flood, arrival, (id, &query));
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.timeouts.poll_timeout()
    }
}

fn flood_query(
    context: &mut Context<'_>,
    flood: &mut Flood,
    arrival: LinkId,
    query: (QueryId, &Query),
) {
    flood.admit_query(context.now, query.0);
    flood.forward(context.now, arrival, query, context.router, context.rng);
}
