//! One link's transmit queue for queries.
//!
//! A query is sealed for the link, held for a random time, offered by ID, and sent if the friend
//! asks for it. It leaves the queue within [`MAX_QUEUE_DELAY`] at whichever stage it is.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;

use super::query::{Answer, Batch, Query, QueryId};
use crate::wire::DecodeError;
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

const MAX_QUERY_COUNT: usize = 2048;

/// The most answers that wait for a friend that sends offers and does not read.
const MAX_ANSWER_COUNT: usize = 1 << 16;

/// The wait before a query that the friend expects from another friend is offered again.
const REOFFER_DELAY: Duration = Duration::from_millis(500);

/// Deducted from a query's lifetime for crossing the link, beyond its time in this queue.
pub(crate) const TRANSIT_TIME: Duration = Duration::from_millis(200);

/// A query's expiry time and ID.
type Handle = (Time, QueryId);

pub(super) struct OfferQueue {
    pub(super) link: LinkId,
    /// A handle in the lists below is cancelled by removing its query from here.
    queries: HashMap<QueryId, Box<Query>, FixedState>,
    /// By the end of the hold.
    held: BinaryHeap<Reverse<(Time, Handle)>>,
    due: VecDeque<Handle>,
    offered: VecDeque<Handle>,
    /// The offers that expired unanswered. They precede `offered`.
    expired_offer_count: usize,
    requested: VecDeque<Handle>,
    /// The answers to the friend's offers.
    answers: VecDeque<Answer>,
    /// The recent share of offers that the friend asked for.
    request_ratio: f64,
}

impl OfferQueue {
    pub(super) fn new(link: LinkId, seed: u64) -> Self {
        Self {
            link,
            queries: HashMap::with_hasher(FixedState::with_seed(seed)),
            held: BinaryHeap::new(),
            due: VecDeque::new(),
            offered: VecDeque::new(),
            expired_offer_count: 0,
            requested: VecDeque::new(),
            answers: VecDeque::new(),
            request_ratio: 0.5,
        }
    }

    /// Queues a query, unless the queue is full.
    pub(super) fn push(&mut self, now: Time, hold: Duration, id: QueryId, query: Box<Query>) {
        if self.queries.len() < MAX_QUERY_COUNT {
            self.queries.insert(id, query);
            self.held.push(Reverse((now + hold, (now + MAX_QUEUE_DELAY, id))));
        }
    }

    /// Queues the answer to the friend's offer, which also shows that it needs no offer itself.
    pub(super) fn answer_offer(&mut self, id: QueryId, answer: Answer) -> Result<(), DecodeError> {
        if self.answers.len() == MAX_ANSWER_COUNT {
            return Err(DecodeError::InvalidField("offer_count"));
        }
        self.queries.remove(&id);
        self.answers.push_back(answer);
        Ok(())
    }

    /// Applies the friend's answer to the oldest unanswered offer.
    pub(super) fn handle_answer(&mut self, now: Time, answer: Answer) -> Result<(), DecodeError> {
        if self.expired_offer_count > 0 {
            self.expired_offer_count -= 1;
            return Ok(());
        }
        let handle = self.offered.pop_front().ok_or(DecodeError::InvalidField("answer_count"))?;
        self.request_ratio += (f64::from(answer == Answer::Send) - self.request_ratio) / 32.0;
        match answer {
            Answer::Send => self.requested.push_back(handle),
            Answer::Later if now + REOFFER_DELAY < handle.0 => {
                self.held.push(Reverse((now + REOFFER_DELAY, handle)));
            }
            Answer::Later | Answer::Drop => drop(self.queries.remove(&handle.1)),
        }
        Ok(())
    }

    /// Ends the holds that are over, and drops the queries that have waited too long.
    pub(super) fn advance(&mut self, now: Time) {
        while let Some(&Reverse((hold_end, handle))) = self.held.peek()
            && hold_end <= now
        {
            self.held.pop();
            self.due.push_back(handle);
        }
        let mut is_live = |&(expires_at, id): &Handle| {
            let is_live = now < expires_at;
            if !is_live {
                self.queries.remove(&id);
            }
            is_live
        };
        self.due.retain(&mut is_live);
        self.requested.retain(&mut is_live);
        // An offer keeps its position until those before it are answered or have expired too.
        while self.offered.pop_front_if(|handle| !is_live(handle)).is_some() {
            self.expired_offer_count += 1;
        }
    }

    /// Returns the bytes that one offer is expected to cost, with the query if it is requested.
    pub(super) fn estimate_offer_cost(&self) -> f64 {
        size_of::<QueryId>() as f64 + self.request_ratio * Query::LEN as f64
    }

    /// Takes the answers, the requested queries, and up to `max_offer_count` offers.
    pub(super) fn take_batch(&mut self, now: Time, max_offer_count: usize) -> Batch {
        let answer_count = self.answers.len().min(Batch::MAX_COUNT);
        let mut batch =
            Batch { answers: self.answers.drain(..answer_count).collect(), ..Batch::default() };
        while batch.queries.len() < Batch::MAX_QUERY_COUNT
            && let Some((expires_at, id)) = self.requested.pop_front()
        {
            let Some(mut query) = self.queries.remove(&id) else { continue };
            let elapsed = (now + MAX_QUEUE_DELAY) - expires_at + TRANSIT_TIME;
            if let Some(lifetime) = query.lifetime.checked_sub(elapsed) {
                query.lifetime = lifetime;
                batch.queries.push(*query);
            }
        }
        while batch.offers.len() < max_offer_count.min(Batch::MAX_COUNT)
            && let Some(handle) = self.due.pop_front()
        {
            if self.queries.contains_key(&handle.1) {
                batch.offers.push(handle.1);
                self.offered.push_back(handle);
            }
        }
        batch
    }

    pub(super) fn count_queries(&self) -> usize {
        self.queries.len()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.held.is_empty()
            && self.answers.is_empty()
            && [&self.due, &self.offered, &self.requested].iter().all(|list| list.is_empty())
    }
}
