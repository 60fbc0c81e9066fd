//! Further requests for a query whose first is overdue.
//!
//! While a relay waits for one friend, it asks no other. A friend that delivers late could so make
//! this relay the last to get a query. The hits that then still pass to that friend would be those of
//! this relay's clients. So a request that takes much longer than usual is repeated to the next friend
//! that has offered the query, and any other copy is used only if that friend's does not arrive.
//! Nothing stays for more than 1 s. See `journal/late-delivery.md`.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::wire::{Query, QueryId};
use crate::{LinkId, Time};

/// The time after which the duplicate filter lets any friend deliver a requested query.
const LIFETIME: Duration = Duration::from_secs(1);

/// The most friends that are asked for one query.
const MAX_LINK_COUNT: usize = 4;

struct Request {
    /// The links that have offered the query, in that order.
    links: [Option<LinkId>; MAX_LINK_COUNT],
    /// The index of the last link that was asked.
    asked_index: usize,
    /// Whether that link is overdue, and no further one has offered the query.
    is_overdue: bool,
    /// The first copy from another link since the second request.
    late_copy: Option<Box<(LinkId, Query)>>,
}

pub(super) struct Backups {
    requests: HashMap<QueryId, Request, FixedState>,
    /// When each link was asked that is not overdue yet. Oldest first.
    waiting: VecDeque<(Time, QueryId)>,
    /// When the first link was asked, for the queries of which that one was overdue. Oldest first.
    expiring: VecDeque<(Time, QueryId)>,
}

impl Backups {
    pub(super) fn new(seed: u64) -> Self {
        let requests = HashMap::with_hasher(FixedState::with_seed(seed));
        Self { requests, waiting: VecDeque::new(), expiring: VecDeque::new() }
    }

    pub(super) fn record_request(&mut self, now: Time, id: QueryId, link: LinkId) {
        let links = std::array::from_fn(|index| (index == 0).then_some(link));
        self.requests
            .insert(id, Request { links, asked_index: 0, is_overdue: false, late_copy: None });
        self.waiting.push_back((now, id));
    }

    /// Returns `query`, unless another link than `arrival` has a second request for it.
    pub(super) fn accept_copy(
        &mut self,
        id: QueryId,
        arrival: LinkId,
        query: Query,
    ) -> Option<Query> {
        match self.requests.get_mut(&id) {
            Some(Request { links, asked_index: index @ 1.., late_copy, .. })
                if links[*index] != Some(arrival) =>
            {
                late_copy.get_or_insert_with(|| Box::new((arrival, query)));
                None
            }
            _ => Some(query),
        }
    }

    pub(super) fn record_delivery(&mut self, id: QueryId) {
        self.requests.remove(&id);
    }

    /// Records an offer of a requested query, and returns whether to request it from `link` too.
    pub(super) fn record_offer(&mut self, now: Time, id: QueryId, link: LinkId) -> bool {
        let Some(request) = self.requests.get_mut(&id) else { return false };
        if let Some(slot) = request.links.iter_mut().find(|slot| slot.is_none_or(|it| it == link)) {
            *slot = Some(link);
        }
        let is_asked = request.is_overdue && request.ask_next_link().is_some();
        self.waiting.extend(is_asked.then_some((now, id)));
        is_asked
    }

    /// Returns a query that has not arrived within `timeout`, and the link to request it from.
    pub(super) fn poll_overdue(
        &mut self,
        now: Time,
        timeout: Duration,
    ) -> Option<(QueryId, LinkId)> {
        loop {
            let is_due = |(at, _): &mut (Time, QueryId)| now - *at >= timeout.min(LIFETIME);
            let (asked_at, id) = self.waiting.pop_front_if(is_due)?;
            let Some(request) = self.requests.get_mut(&id) else { continue };
            if request.asked_index == 0 {
                self.expiring.push_back((asked_at, id));
            }
            if now - asked_at < LIFETIME
                && let Some(link) = request.ask_next_link()
            {
                self.waiting.push_back((now, id));
                return Some((id, link));
            }
        }
    }

    /// Forgets the requests that are [`LIFETIME`] old, and returns the late copy of one, with its link.
    pub(super) fn poll_late_copy(&mut self, now: Time) -> Option<(QueryId, LinkId, Query)> {
        loop {
            let (_, id) = self.expiring.pop_front_if(|(at, _)| now - *at >= LIFETIME)?;
            if let Some(copy) = self.requests.remove(&id).and_then(|request| request.late_copy) {
                return Some((id, copy.0, copy.1));
            }
        }
    }

    pub(super) fn count_records(&self) -> usize {
        self.waiting.len() + self.expiring.len()
    }
}

impl Request {
    fn ask_next_link(&mut self) -> Option<LinkId> {
        let link = self.links.get(self.asked_index + 1).copied().flatten();
        self.asked_index += usize::from(link.is_some());
        self.is_overdue = link.is_none();
        link
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{QueryBody, QueryRoute, Scope, Target};

    const TIMEOUT: Duration = Duration::from_millis(100);

    fn to_link(number: u8) -> LinkId {
        LinkId::from_bytes([number; 6])
    }

    fn to_time(millis: u64) -> Time {
        Time::from_micros(millis * 1000)
    }

    /// Returns the state after a request to link 1, and offers from the links 2, 1 and 3.
    fn create_backups() -> Backups {
        let mut backups = Backups::new(0);
        backups.record_request(Time::ZERO, 7, to_link(1));
        assert!(![2, 1, 3].iter().any(|&number| backups.record_offer(
            Time::ZERO,
            7,
            to_link(number)
        )));
        backups
    }

    fn deliver_copy(backups: &mut Backups, number: u8) -> bool {
        let body = QueryBody::new(Scope::SAMPLE, [1; 32], Target([2; 24]));
        let query = Query { body, route: QueryRoute([3; QueryRoute::LEN]) };
        backups.accept_copy(7, to_link(number), query).is_some()
    }

    #[test]
    fn each_timeout_asks_one_further_link() {
        let mut backups = create_backups();
        let asked_links = [99, 100, 199, 200, 300]
            .map(|millis| Some(backups.poll_overdue(to_time(millis), TIMEOUT)?.1));
        assert_eq!(asked_links, [None, Some(to_link(2)), None, Some(to_link(3)), None]);
        assert_eq!(
            [1, 4, 5].map(|number| backups.record_offer(to_time(310), 7, to_link(number))),
            [false, true, false]
        );
    }

    #[test]
    fn late_copy_is_used_only_if_the_second_request_fails() {
        for is_delivered in [true, false] {
            let mut backups = create_backups();
            assert!(deliver_copy(&mut backups, 9));
            backups.poll_overdue(to_time(100), TIMEOUT).unwrap();
            assert!(!deliver_copy(&mut backups, 1) && !deliver_copy(&mut backups, 9));
            if is_delivered {
                assert!(deliver_copy(&mut backups, 2));
                backups.record_delivery(7);
            }
            let links = [999, 1000].map(|millis| Some(backups.poll_late_copy(to_time(millis))?.1));
            assert_eq!(links, [None, (!is_delivered).then_some(to_link(1))]);
            assert_eq!(
                (backups.poll_overdue(to_time(1000), TIMEOUT), backups.count_records()),
                (None, 0)
            );
            assert!(backups.requests.is_empty());
        }
    }
}
