//! The second request for a query whose first is overdue.
//!
//! While a relay waits for one friend, it asks no other. A friend that delivers late could so make
//! this relay the last to get a query. The hits that then still pass here would be its clients'.
//! So a request that takes much longer than usual is repeated, once, to the next friend that has
//! offered the query. Nothing stays for more than 1 s. See `journal/late-delivery.md`.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::wire::QueryId;
use crate::{LinkId, Time};

/// The time after which the duplicate filter lets any friend deliver a requested query.
const LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum State {
    /// With the link of the request, and that of the next offer.
    Waiting(LinkId, Option<LinkId>),
    /// No other friend has offered it yet.
    Overdue(LinkId),
}

pub(super) struct Backups {
    states: HashMap<QueryId, State, FixedState>,
    /// The requests that are not overdue, and those that are. Oldest first.
    waiting: VecDeque<(Time, QueryId)>,
    overdue: VecDeque<(Time, QueryId)>,
}

impl Backups {
    pub(super) fn new(seed: u64) -> Self {
        let states = HashMap::with_hasher(FixedState::with_seed(seed));
        Self { states, waiting: VecDeque::new(), overdue: VecDeque::new() }
    }

    pub(super) fn record_request(&mut self, now: Time, id: QueryId, link: LinkId) {
        self.states.insert(id, State::Waiting(link, None));
        self.waiting.push_back((now, id));
    }

    pub(super) fn record_delivery(&mut self, id: QueryId) {
        self.states.remove(&id);
    }

    /// Records an offer of a requested query, and returns whether to request it from `link` too.
    pub(super) fn record_offer(&mut self, id: QueryId, link: LinkId) -> bool {
        match self.states.get_mut(&id) {
            Some(State::Waiting(first, next @ None)) if *first != link => *next = Some(link),
            Some(&mut State::Overdue(first)) if first != link => {
                return self.states.remove(&id).is_some();
            }
            _ => {}
        }
        false
    }

    /// Returns a query that has not arrived within `timeout`, and the link to request it from.
    pub(super) fn poll_overdue(
        &mut self,
        now: Time,
        timeout: Duration,
    ) -> Option<(QueryId, LinkId)> {
        while let Some((_, id)) = self.overdue.pop_front_if(|(at, _)| now - *at >= LIFETIME) {
            self.states.remove(&id);
        }
        loop {
            let is_due = |(at, _): &mut (Time, QueryId)| now - *at >= timeout.min(LIFETIME);
            let (requested_at, id) = self.waiting.pop_front_if(is_due)?;
            match self.states.remove(&id) {
                _ if now - requested_at >= LIFETIME => {}
                Some(State::Waiting(_, Some(next))) => return Some((id, next)),
                Some(State::Waiting(first, None)) => {
                    self.states.insert(id, State::Overdue(first));
                    self.overdue.push_back((requested_at, id));
                }
                Some(State::Overdue(_)) | None => {}
            }
        }
    }

    pub(super) fn count_records(&self) -> usize {
        self.waiting.len() + self.overdue.len()
    }
}
