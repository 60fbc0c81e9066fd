//! Answering queries from the node's library.

use rand::RngExt;

use super::hit::Hit;
use crate::endpoint::{Context, Path, Payload};
use crate::flood::{Query, QueryId, Scope, TRANSIT_TIME};
use crate::rate::TokenBucket;
use crate::relay::{Kind, Marks};
use crate::transfer::Grant;
use crate::{Event, LinkId, Locator, Matches, Role};

/// The most hits that one node sends for a query of each scope.
const MAX_SAMPLE_LEN: usize = 3;
const MAX_FULL_LEN: usize = 48;

/// The hits that a node seals per second, and in a burst. Each costs two X25519 operations.
const HIT_RATE: f64 = 250.0;
const HIT_BURST: f64 = 1000.0;

pub(crate) struct Responder {
    budget: TokenBucket,
}

impl Responder {
    pub(crate) fn new() -> Self {
        Self { budget: TokenBucket::new(HIT_RATE, HIT_BURST) }
    }

    /// Sends the hits for a query that arrived on `link`.
    pub(crate) fn handle_query(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        id: QueryId,
        query: &Query,
    ) {
        let Matches { mut files, is_truncated } = find_matches(context, query);
        // A query that matches many files here is broad, and has hits from elsewhere too. So it
        // gets fewer, and the first cut when the budget runs low.
        if is_truncated && query.question.scope == Scope::Sample {
            files.truncate(usize::from(self.budget.refill(context.now) > HIT_BURST / 2.0));
        }
        for file in files {
            let hash = file.hash;
            let hops = context.router.derive_hops(Role::Source, &hash.0, context.tuning);
            // A query that would expire inside the virtual hops must not reach their end.
            let is_alive = query.lifetime >= hops.query_delay + TRANSIT_TIME * hops.count.into();
            if !is_alive || !self.budget.try_take_one(context.now) {
                continue;
            }
            let grant = Grant::issue(context.router, &hash, context.rng);
            let hit = Hit { file, grant, has_more: is_truncated };
            let Some(body) = hit.seal(&query.question.public_key, context.rng) else { return };
            let path = Path::from_reverse(link, query.route.clone(), hops, context.rng);
            let delay = hops.query_delay + hops.draw_round_trip(context.rng);
            let marks = Marks::new(1.0);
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
