//! The flood that carries every query to every node once.
//!
//! A query has no hop limit: the duplicate filter ends its flood. Links exchange IDs before
//! queries, so a node receives each query about once and not once per friend. A source forwards
//! exactly like any other node, except to its guard.

use std::time::Duration;

use rand::{Rng, RngExt};

use self::admission::Admission;
use self::filter::{Filter, Lookup};
use self::guard::Guard;
use self::offer_queue::{Offer, OfferQueue};
use self::pool::Pool;
use self::query::{Answer, Batch};
use crate::rate::{MBIT, TokenBucket};
use crate::route::{Router, draw_exponential};
use crate::wire::DecodeError;
use crate::{LinkId, Time, Tuning};

mod admission;
mod filter;
mod guard;
mod offer_queue;
mod pool;
pub(crate) mod query;

pub(crate) use guard::GUARD_TIMEOUT;
pub(crate) use query::{MAX_LIFETIME, Query, QueryId, Question, Scope};

/// Leaves time for the offer, its answer and the query within the queue's limit.
const MAX_HOLD: Duration = Duration::from_millis(1250);

/// A timer that is later than this shows that the node was paused.
const MAX_TIMER_LATENESS: Duration = Duration::from_secs(2);

/// The time in which a node reads what arrived during a pause.
const BACKLOG_TIME: Duration = Duration::from_millis(500);

/// The bytes of headers in the packet that carries a batch.
const PACKET_OVERHEAD: f64 = 75.0;

/// The share of the uplink that those headers may take before the tick is lengthened.
const MAX_OVERHEAD_SHARE: f64 = 0.06;
const MAX_TICK_MULTIPLE: f64 = 3.0;

/// The queries in a batch that the node acts on.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// Those that it sees for the first time.
    pub(crate) new: Vec<(QueryId, Query)>,
    /// The guard's copies of those that it awaits.
    pub(crate) copies: Vec<(QueryId, Query)>,
}

pub(crate) struct Flood {
    filter: Filter,
    admission: Admission,
    pool: Pool,
    guard: Guard,
    /// One for each link that is up.
    queues: Vec<OfferQueue>,
    /// The links that have not sent their batch in this tick. The last one is next.
    pending_links: Vec<LinkId>,
    /// Offers stop while this is empty, so a weak line sheds work before a query is requested.
    budget: TokenBucket,
    uplink_rate: f64,
    mean_hold: Duration,
    base_tick: Duration,
    tick_at: Option<Time>,
    /// Queries that are read before this time may be older than every filter remembers.
    backlog_until: Time,
}

impl Flood {
    pub(crate) fn new(tuning: &Tuning, rng: &mut impl Rng) -> Self {
        Self {
            filter: Filter::new(tuning.filter_bucket_count, rng.random()),
            admission: Admission::new(tuning),
            pool: Pool::new(rng.random()),
            guard: Guard::new(tuning),
            queues: Vec::new(),
            pending_links: Vec::new(),
            budget: TokenBucket::new(0.0, 0.0),
            uplink_rate: 0.0,
            mean_hold: Duration::ZERO,
            base_tick: Duration::from_millis(tuning.search_tick_ms),
            tick_at: None,
            backlog_until: Time::ZERO,
        }
    }

    pub(crate) fn add_link(&mut self, link: LinkId) {
        self.queues.push(OfferQueue::new(link));
        self.guard.record_class(link, 0);
    }

    pub(crate) fn remove_link(&mut self, link: LinkId) {
        self.queues.retain(|queue| queue.link != link);
        self.pending_links.retain(|&pending| pending != link);
        self.guard.remove_link(link);
    }

    /// Sets the budget and the hold. A longer hold on weak lines steers routes around them.
    pub(crate) fn set_uplink_rate(&mut self, rate: f64, tuning: &Tuning) {
        self.uplink_rate = rate;
        let search_rate = rate * tuning.search_share;
        self.budget.set_rate(search_rate, (search_rate / 4.0).max(2.0 * Query::LEN as f64));
        let hold_ms = (1000.0 * tuning.hold_scale_s * MBIT / rate) as u64;
        self.mean_hold =
            Duration::from_millis(hold_ms.clamp(tuning.min_hold_ms, tuning.max_hold_ms));
    }

    /// Handles a batch from a friend. The guard is asked for each query that `is_awaited`.
    pub(crate) fn handle_batch(
        &mut self,
        now: Time,
        link: LinkId,
        message: &[u8],
        is_awaited: impl Fn(QueryId) -> bool,
    ) -> Result<Arrivals, DecodeError> {
        let mut batch = Batch::decode(message)?;
        self.detect_pause(now);
        if now < self.backlog_until {
            batch.queries.clear();
        }
        self.schedule_tick(now);
        self.admission.update(now);
        let Some(queue) = self.queues.iter_mut().find(|queue| queue.link == link) else {
            return Ok(Arrivals::default());
        };
        self.guard.record_class(link, batch.uplink_class);
        let is_guard = self.guard.get_link() == Some(link);
        let is_awaited = |id| is_guard && is_awaited(id);
        for answer in batch.answers {
            queue.handle_answer(now, answer)?;
        }
        for id in batch.offers {
            // Most offers are of a query that is still queued, and so cost no access to the filter.
            let lookup = match self.pool.find_serial(id) {
                Some(serial) => {
                    queue.cancel(serial);
                    if is_awaited(id) { Lookup::Absent } else { Lookup::Refused }
                }
                None if self.admission.is_admitted(id) => self.filter.mark_requested(now, id),
                None => Lookup::Refused,
            };
            queue.push_answer(match lookup {
                Lookup::Absent => Answer::Send,
                Lookup::Requested => Answer::Later,
                Lookup::Refused => Answer::Drop,
            })?;
        }
        let queries = batch.queries.into_iter().map(|query| (query.question.compute_id(), query));
        let (copies, mut new): (Vec<_>, _) = queries.partition(|&(id, _)| is_awaited(id));
        new.retain(|&(id, _)| self.admit_query(now, id));
        Ok(Arrivals { new, copies })
    }

    /// Adds the proof of work to one of this node's own questions.
    pub(crate) fn add_work(&mut self, now: Time, question: &mut Question) -> QueryId {
        self.admission.add_work(now, question)
    }

    /// Returns the weight of a query's hits in queues, which rises with its proof of work.
    pub(crate) fn get_hit_weight(&self, id: QueryId) -> f64 {
        self.admission.get_weight(id)
    }

    /// Queues a query for every friend but the one that it arrived from.
    pub(crate) fn forward(
        &mut self,
        now: Time,
        arrival: LinkId,
        (id, query): (QueryId, &Query),
        router: &Router,
        rng: &mut impl Rng,
    ) {
        self.schedule_tick(now);
        let Some(serial) = self.pool.push(now, id, query) else { return };
        for queue in self.queues.iter_mut().filter(|queue| queue.link != arrival) {
            if let Some(head) = router.seal_head(&query.route, arrival, queue.link) {
                let due_at = now + draw_exponential(self.mean_hold, MAX_HOLD, rng);
                queue.push(Offer { serial, due_at, head });
            }
        }
    }

    /// Queues an own query for the guard alone. It is not recorded as seen, so the node relays it
    /// like any other query when the flood returns.
    pub(crate) fn send_to_guard(
        &mut self,
        now: Time,
        arrival: LinkId,
        (id, query): (QueryId, &Query),
        router: &Router,
    ) -> Option<()> {
        self.schedule_tick(now);
        let guard = self.guard.get_link()?;
        let head = router.seal_head(&query.route, arrival, guard)?;
        let serial = self.pool.push_unlisted(now, id, query)?;
        let queue = self.queues.iter_mut().find(|queue| queue.link == guard)?;
        queue.push_urgent(Offer { serial, due_at: now, head });
        Some(())
    }

    /// Returns the friend through which this node's own queries and hits go, if any link is up.
    pub(crate) fn get_guard(&self) -> Option<LinkId> {
        self.guard.get_link()
    }

    /// Gives the guard [`GUARD_TIMEOUT`] to get a query from elsewhere, and to offer it here.
    pub(crate) fn postpone_for_guard(&mut self, now: Time, id: QueryId) {
        let queue = self.queues.iter_mut().find(|queue| Some(queue.link) == self.guard.get_link());
        if let Some((queue, serial)) = queue.zip(self.pool.find_serial(id)) {
            queue.postpone(serial, now + GUARD_TIMEOUT);
        }
    }

    /// Returns the batch of the next link that is ready and has not sent one in this tick.
    pub(crate) fn poll_message(
        &mut self,
        now: Time,
        is_ready: &dyn Fn(LinkId) -> bool,
        router: &Router,
    ) -> Option<(LinkId, Vec<u8>)> {
        loop {
            let index = self.pending_links.iter().rposition(|&link| is_ready(link))?;
            let link = self.pending_links.remove(index);
            let queue = self.queues.iter_mut().find(|queue| queue.link == link)?;
            let share = self.budget.refill(now).max(0.0) / (self.pending_links.len() + 1) as f64;
            let max_offer_count = (share / queue.estimate_offer_cost()).ceil() as usize;
            let batch = queue.take_batch(now, max_offer_count, &self.pool, router);
            let uplink_class = self.guard.classify_uplink(self.uplink_rate);
            let is_class_new = uplink_class > queue.announced_class;
            queue.announced_class = queue.announced_class.max(uplink_class);
            if batch.is_empty() && !is_class_new {
                continue;
            }
            if batch.queries.len() == Batch::MAX_QUERY_COUNT {
                self.pending_links.insert(0, link);
            }
            let message = Batch { uplink_class, ..batch }.encode();
            self.budget.take(message.len() as f64 + PACKET_OVERHEAD);
            return Some((link, message));
        }
    }

    /// Charges a hit to the budget. Shedding offers also sheds the hits that would follow them.
    pub(crate) fn record_hit(&mut self, len: usize) {
        self.budget.take(len as f64 + PACKET_OVERHEAD);
    }

    pub(crate) fn handle_timeout(&mut self, now: Time) {
        self.detect_pause(now);
        self.filter.handle_timeout(now);
        self.pool.remove_expired(now);
        // Friends must know the class before their first query, even in an idle network.
        let uplink_class = self.guard.classify_uplink(self.uplink_rate);
        let is_announced = |queue: &OfferQueue| queue.announced_class >= uplink_class;
        if !self.queues.iter().all(is_announced) {
            self.schedule_tick(now);
        }
        if self.tick_at.take_if(|tick_at| *tick_at <= now).is_none() {
            return;
        }
        for queue in &mut self.queues {
            queue.remove_expired(&self.pool);
        }
        if !self.queues.is_empty() {
            self.queues.rotate_left(1);
        }
        self.pending_links.clear();
        let busy_queues =
            self.queues.iter().filter(|queue| !queue.is_idle() || !is_announced(queue));
        self.pending_links.extend(busy_queues.map(|queue| queue.link));
        if !self.pending_links.is_empty() {
            self.schedule_tick(now);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.tick_at.or(self.pool.poll_timeout()).or(self.filter.poll_timeout())
    }

    /// Returns the number of filter entries, and of queries in transmit queues.
    pub(crate) fn count_records(&self) -> (usize, usize) {
        (self.filter.count_entries(), self.pool.len())
    }

    /// Records a query as seen, and returns whether it is new.
    pub(crate) fn admit_query(&mut self, now: Time, id: QueryId) -> bool {
        let is_new = self.admission.is_admitted(id) && self.filter.mark_seen(now, id);
        if is_new {
            self.admission.record_admitted();
        }
        is_new
    }

    /// Relies on a timer running whenever a query is requested: at least the filter's.
    fn detect_pause(&mut self, now: Time) {
        if self.poll_timeout().is_some_and(|timeout| now - timeout > MAX_TIMER_LATENESS) {
            self.backlog_until = now + BACKLOG_TIME;
        }
    }

    /// Schedules the next tick. Ticks lie on a fixed grid, so their phase shows no event's time.
    fn schedule_tick(&mut self, now: Time) {
        if self.tick_at.is_none() {
            let overhead =
                PACKET_OVERHEAD * self.queues.len() as f64 / self.base_tick.as_secs_f64();
            let multiple = overhead / (self.uplink_rate * MAX_OVERHEAD_SHARE);
            let multiple = multiple.ceil().clamp(1.0, MAX_TICK_MULTIPLE) as u64;
            let tick_micros = self.base_tick.as_micros() as u64 * multiple;
            self.tick_at =
                Some(Time::from_micros((now.as_micros() + 1).next_multiple_of(tick_micros)));
        }
    }
}
