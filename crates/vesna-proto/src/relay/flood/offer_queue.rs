//! One link's transmit queue for queries.
//!
//! A query is sealed for the link, held for a random time, offered by ID, and sent if the friend
//! asks for it. It leaves the queue when it leaves the [`Pool`], at whichever stage it is.

use std::collections::VecDeque;
use std::time::Duration;

use super::pool::{Pool, Serial};
use crate::route::{Router, SealedHead};
use crate::wire::DecodeError;
use crate::wire::query::{Answer, Batch, OFFER_LEN, Query};
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

/// The most answers that wait for a friend that sends offers and does not read.
const MAX_ANSWER_COUNT: usize = 1 << 16;

/// The wait before a query that the friend expects from another friend is offered again.
const REOFFER_DELAY: Duration = Duration::from_millis(500);

/// The time that an offer's answer takes. A later offer would promise a query that has expired.
const ANSWER_TIME: Duration = Duration::from_millis(350);

/// Deducted from a query's lifetime for crossing the link, beyond its time in this queue. It is
/// the typical real time: any excess would let a friend count hops by comparing copies.
const TRANSIT_TIME: Duration = Duration::from_millis(40);

#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub(super) serial: Serial,
    /// The end of the hold.
    pub(super) due_at: Time,
    pub(super) head: SealedHead,
    /// Whether the offer goes out even if the budget is spent.
    pub(super) is_forced: bool,
}

pub(super) struct OfferQueue {
    pub(super) link: LinkId,
    /// Sorted by serial.
    held: Vec<Offer>,
    offered: VecDeque<Offer>,
    /// The offers that expired unanswered. They precede `offered`.
    expired_offer_count: usize,
    requested: VecDeque<Offer>,
    /// The answers to the friend's offers.
    answers: VecDeque<Answer>,
    /// The recent share of offers that the friend asked for.
    request_ratio: f64,
}

impl OfferQueue {
    pub(super) fn new(link: LinkId) -> Self {
        Self {
            link,
            held: Vec::new(),
            offered: VecDeque::new(),
            expired_offer_count: 0,
            requested: VecDeque::new(),
            answers: VecDeque::new(),
            request_ratio: 0.5,
        }
    }

    /// Queues the offer of the pool's newest query.
    pub(super) fn push(&mut self, offer: Offer) {
        self.held.push(offer);
    }

    /// Drops the offer of a query that the friend has.
    pub(super) fn cancel(&mut self, serial: Serial) {
        if let Ok(index) = self.find_held(serial) {
            self.held.remove(index);
        }
    }

    /// Queues the answer to the friend's next offer.
    pub(super) fn push_answer(&mut self, answer: Answer) -> Result<(), DecodeError> {
        if self.answers.len() == MAX_ANSWER_COUNT {
            return Err(DecodeError::InvalidField("offer_count"));
        }
        self.answers.push_back(answer);
        Ok(())
    }

    /// Applies the friend's answer to the oldest unanswered offer.
    pub(super) fn handle_answer(&mut self, now: Time, answer: Answer) -> Result<(), DecodeError> {
        if self.expired_offer_count > 0 {
            self.expired_offer_count -= 1;
            return Ok(());
        }
        let offer = self.offered.pop_front().ok_or(DecodeError::InvalidField("answer_count"))?;
        self.request_ratio += (f64::from(answer == Answer::Send) - self.request_ratio) / 32.0;
        match answer {
            Answer::Send => self.requested.push_back(offer),
            Answer::Later => {
                let (Ok(index) | Err(index)) = self.find_held(offer.serial);
                self.held.insert(index, Offer { due_at: now + REOFFER_DELAY, ..offer });
            }
            Answer::Drop => {}
        }
        Ok(())
    }

    /// Drops the queries that have left the `pool`.
    pub(super) fn remove_expired(&mut self, pool: &Pool) {
        self.held.drain(..self.held.partition_point(|offer| pool.is_expired(offer.serial)));
        self.requested.retain(|offer| !pool.is_expired(offer.serial));
        // An offer keeps its position until those before it are answered or have expired too.
        while self.offered.pop_front_if(|offer| pool.is_expired(offer.serial)).is_some() {
            self.expired_offer_count += 1;
        }
    }

    /// Returns the bytes that one offer is expected to cost, with the query if it is requested.
    pub(super) fn estimate_offer_cost(&self) -> f64 {
        OFFER_LEN as f64 + self.request_ratio * Query::LEN as f64
    }

    /// Takes the answers, the requested queries, and up to `max_offer_count` offers.
    ///
    /// The oldest offers go first. A friend rarely asks for those, so a line that falls behind
    /// sends fewer queries, and only those that the friend has from nobody else.
    pub(super) fn take_batch(
        &mut self,
        now: Time,
        max_offer_count: usize,
        pool: &Pool,
        router: &Router,
    ) -> Batch {
        let answer_count = self.answers.len().min(Batch::MAX_COUNT);
        let mut batch =
            Batch { answers: self.answers.drain(..answer_count).collect(), ..Batch::default() };
        while batch.queries.len() < Batch::MAX_QUERY_COUNT
            && let Some(offer) = self.requested.pop_front()
        {
            batch.queries.extend(self.build_query(now, offer, pool, router));
        }
        let mut room = max_offer_count;
        self.held.retain(|&offer| {
            let is_due = offer.due_at <= now && (room > 0 || offer.is_forced);
            if !is_due || batch.offers.len() == Batch::MAX_COUNT {
                return true;
            }
            if let Some(entry) = pool.get(offer.serial)
                && now - entry.queued_at + ANSWER_TIME < MAX_QUEUE_DELAY
            {
                room = room.saturating_sub(1);
                batch.offers.push(entry.id);
                self.offered.push_back(offer);
            }
            false
        });
        batch
    }

    pub(super) fn is_idle(&self) -> bool {
        self.held.is_empty()
            && self.answers.is_empty()
            && self.offered.is_empty()
            && self.requested.is_empty()
    }

    fn build_query(&self, now: Time, offer: Offer, pool: &Pool, router: &Router) -> Option<Query> {
        let entry = pool.get(offer.serial)?;
        let lifetime = entry.query.lifetime.checked_sub(now - entry.queued_at + TRANSIT_TIME)?;
        let mut query = Query { lifetime, ..entry.query.clone() };
        router.push_head(&mut query.route, offer.head, self.link)?;
        Some(query)
    }

    fn find_held(&self, serial: Serial) -> Result<usize, usize> {
        self.held.binary_search_by_key(&serial, |offer| offer.serial)
    }
}
