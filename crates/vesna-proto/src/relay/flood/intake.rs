//! One link's offers, from their arrival to that of their queries. Nothing stays for longer than
//! the link's lifetime.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::Allowance;
use crate::wire::{Answer, DecodeError, MAX_LIST_LEN, Query, QueryId};
use crate::{MAX_QUEUE_DELAY, Time, Tuning};

/// The most answers that wait for a friend that sends offers and does not read.
const MAX_ANSWER_COUNT: usize = 1 << 16;

/// The most offers that are requested and not delivered, and the most that are deferred.
const MAX_WAITING_COUNT: usize = 4096;

/// The share of undelivered requests above which other friends are asked too.
const MAX_UNDELIVERED_SHARE: f64 = 0.2;

/// The assumed time from a request to its query, on a link that has delivered none.
const INITIAL_DELIVERY_TIME: Duration = Duration::from_millis(200);

struct Request {
    sent_at: Time,
    id: QueryId,
    /// Whether another friend offered it too, so that it is not charged to the allowance.
    is_corroborated: bool,
}

pub(super) struct Intake {
    pub(super) allowance: Allowance,
    answers: VecDeque<Answer>,
    /// In the order in which the friend sends the queries.
    requested: VecDeque<Request>,
    undelivered_share: f64,
    /// The recent mean time from a request to its query.
    pub(super) delivery_time: Duration,
    /// The queries to request because another friend has not delivered them in time.
    backup_ids: Vec<QueryId>,
    /// The offers beyond the allowance, which wait for another friend to offer the same.
    deferred: RecentIds,
    /// On a slow link, the offers of queries that had not arrived. The friend repeats none in time.
    pub(super) early_offers: RecentIds,
}

/// Up to [`MAX_WAITING_COUNT`] IDs.
#[derive(Default)]
pub(super) struct RecentIds {
    /// Oldest first.
    times: VecDeque<(Time, QueryId)>,
    ids: BTreeSet<QueryId>,
}

impl RecentIds {
    pub(super) fn insert(&mut self, now: Time, id: QueryId) {
        if self.times.len() < MAX_WAITING_COUNT && self.ids.insert(id) {
            self.times.push_back((now, id));
        }
    }

    pub(super) fn contains(&self, id: QueryId) -> bool {
        self.ids.contains(&id)
    }

    fn remove_expired(&mut self, now: Time, lifetime: Duration) {
        while let Some((_, id)) = self.times.pop_front_if(|(at, _)| now - *at >= lifetime) {
            self.ids.remove(&id);
        }
    }
}

impl Intake {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self {
            allowance: Allowance::for_relay(tuning),
            answers: VecDeque::new(),
            requested: VecDeque::new(),
            undelivered_share: 0.0,
            delivery_time: INITIAL_DELIVERY_TIME,
            backup_ids: Vec::new(),
            deferred: RecentIds::default(),
            early_offers: RecentIds::default(),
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

    pub(super) fn take_answers(&mut self) -> Vec<Answer> {
        self.answers.drain(..self.answers.len().min(MAX_LIST_LEN)).collect()
    }

    /// Queues the request for a query that was answered with [`Answer::Later`].
    pub(super) fn push_backup(&mut self, id: QueryId) {
        self.backup_ids.extend((self.backup_ids.len() < MAX_LIST_LEN).then_some(id));
    }

    pub(super) fn has_backups(&self) -> bool {
        !self.backup_ids.is_empty()
    }

    /// Drops those requests. One that has missed its tick is not needed any more.
    pub(super) fn clear_backups(&mut self) {
        self.backup_ids.clear();
    }

    /// Takes those requests, unless answers wait: the friend delivers in the order of `requested`.
    pub(super) fn take_backups(&mut self, now: Time) -> Vec<QueryId> {
        let mut ids = std::mem::take(&mut self.backup_ids);
        ids.retain(|&id| self.answers.is_empty() && self.request(now, id, true) == Answer::Send);
        ids
    }

    /// Records that `id` is requested, and returns the answer to its offer.
    pub(super) fn request(&mut self, now: Time, id: QueryId, is_corroborated: bool) -> Answer {
        if self.requested.len() == MAX_WAITING_COUNT {
            return Answer::Drop;
        }
        self.requested.push_back(Request { sent_at: now, id, is_corroborated });
        Answer::Send
    }

    /// Records that `id` waits for a second offer, and returns the answer to its offer.
    pub(super) fn defer(&mut self, now: Time, id: QueryId) -> Answer {
        self.deferred.insert(now, id);
        Answer::Later
    }

    pub(super) fn is_deferred(&self, id: QueryId) -> bool {
        self.deferred.contains(id)
    }

    /// Returns whether `query` was requested on this link in time, and its length is allowed.
    pub(super) fn accept(&mut self, now: Time, id: QueryId, query: &Query) -> bool {
        let Some(index) = self.requested.iter().position(|request| request.id == id) else {
            return false;
        };
        let Request { sent_at, is_corroborated, .. } = self.requested[index];
        self.delivery_time = (self.delivery_time * 15 + (now - sent_at)) / 16;
        self.requested.drain(..=index);
        (0..=index).for_each(|position| self.record_outcome(position == index));
        is_corroborated || self.allowance.try_take_extension(now, query)
    }

    /// Returns whether a request on this link is a reason to ask nobody else.
    pub(super) fn is_reliable(&self) -> bool {
        self.undelivered_share < MAX_UNDELIVERED_SHARE
    }

    pub(super) fn remove_expired(&mut self, now: Time, lifetime: Duration) {
        while self.requested.pop_front_if(|request| now - request.sent_at >= lifetime).is_some() {
            self.record_outcome(false);
        }
        self.deferred.remove_expired(now, MAX_QUEUE_DELAY);
        self.early_offers.remove_expired(now, lifetime);
    }

    pub(super) fn count_records(&self) -> usize {
        let offer_count = self.deferred.times.len() + self.early_offers.times.len();
        self.answers.len() + self.requested.len() + offer_count + self.backup_ids.len()
    }

    fn record_outcome(&mut self, is_delivered: bool) {
        self.undelivered_share += (f64::from(!is_delivered) - self.undelivered_share) / 32.0;
    }
}
