//! The friends that carry the endpoint's traffic, and the client's side of their links.
//!
//! Only the user changes the list. One entry is active: it gets the queries and sends the
//! summaries. Routes through the others stay valid, and nothing from any other friend is acted on.

use std::collections::VecDeque;
use std::time::Duration;

use crate::time::WallClock;
use crate::wire::{EntryStatus, MAX_LIST_LEN, Query, QueryId, ScopeSet, SearchMessage};
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

/// How much faster than the active entry another must be to replace it.
const SWITCH_FACTOR: f64 = 1.2;

/// The time in which a new link measures its line. After it, switches are this far apart.
const MEASURING_TIME: Duration = Duration::from_secs(20);
const MIN_SWITCH_INTERVAL: Duration = Duration::from_secs(300);

/// What a friend whose link is up says about itself as an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FriendInfo {
    /// Its uplink, as it has measured it.
    pub uplink_bits_per_s: u64,
    /// Whether it relays. If not, it cannot be an entry.
    pub can_be_entry: bool,
}

/// The queries of the whole network per second, as the active entry reports them.
#[derive(Clone, Copy, Default)]
pub(crate) struct NetworkLoad {
    #[allow(dead_code)]
    pub(crate) query_rate: f64,
    pub(crate) locator_rate: f64,
}

struct Friend {
    link: LinkId,
    status: EntryStatus,
    clock: WallClock,
    online_since: Time,
    /// What it was last told: the scopes, if it is the active entry.
    attachment: Option<ScopeSet>,
}

#[derive(Default)]
pub(crate) struct Entries {
    listed: Vec<LinkId>,
    /// The friends that have sent a status on their current connection.
    friends: Vec<Friend>,
    active: Option<LinkId>,
    switched_at: Time,
    pub(super) scopes: ScopeSet,
    /// For the active entry.
    requests: Vec<u16>,
    queries: VecDeque<(Time, LinkId, Query)>,
}

impl Entries {
    pub(super) fn set_listed(&mut self, links: &[LinkId]) {
        self.listed = links.to_vec();
    }

    pub(super) fn is_listed(&self, link: LinkId) -> bool {
        self.listed.contains(&link)
    }

    pub(super) fn handle_status(&mut self, now: Time, link: LinkId, status: EntryStatus) {
        let clock = WallClock::new(now, status.unix_s);
        match self.friends.iter_mut().find(|friend| friend.link == link) {
            Some(friend) => (friend.status, friend.clock) = (status, clock),
            None => {
                self.friends.push(Friend {
                    link,
                    status,
                    clock,
                    online_since: now,
                    attachment: None,
                });
            }
        }
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        self.friends.retain(|friend| friend.link != link);
    }

    /// Returns the entries that can carry traffic now.
    pub(super) fn list_usable(&self) -> Vec<LinkId> {
        self.iter_usable().map(|friend| friend.link).collect()
    }

    /// Replaces the active entry if it is gone or about to stop, or if another has turned out faster.
    pub(super) fn select_active(&mut self, now: Time) {
        let get_rate = |friend: &Friend| f64::from(friend.status.uplink_kbit);
        let fastest = self
            .iter_usable()
            .rev()
            .max_by_key(|friend| (!friend.status.is_draining, friend.status.uplink_kbit));
        let current = self.iter_usable().find(|friend| Some(friend.link) == self.active);
        if let Some((fastest, current)) = fastest.zip(current)
            && (!current.status.is_draining || fastest.status.is_draining)
        {
            let is_measuring =
                now - fastest.online_since.max(current.online_since) < MEASURING_TIME;
            let may_switch = is_measuring || now - self.switched_at >= MIN_SWITCH_INTERVAL;
            if !may_switch || get_rate(fastest) < SWITCH_FACTOR * get_rate(current) {
                return;
            }
        }
        (self.active, self.switched_at) = (fastest.map(|friend| friend.link), now);
        self.requests.clear();
    }

    pub(crate) fn get_active(&self) -> Option<LinkId> {
        self.active
    }

    pub(super) fn get_friend_info(&self, link: LinkId) -> Option<FriendInfo> {
        let uplink_bits_per_s = 1000 * u64::from(self.find_friend(link)?.status.uplink_kbit);
        Some(FriendInfo { uplink_bits_per_s, can_be_entry: uplink_bits_per_s > 0 })
    }

    pub(super) fn get_network_load(&self) -> NetworkLoad {
        let active = self.active.and_then(|link| self.find_friend(link));
        active.map_or_else(NetworkLoad::default, |Friend { status, .. }| NetworkLoad {
            query_rate: status.query_rate.into(),
            locator_rate: status.locator_rate.into(),
        })
    }

    /// Returns the network's time and the ID that a new query must not exceed.
    pub(super) fn get_work_target(&self, now: Time) -> Option<(u64, QueryId)> {
        let active = self.find_friend(self.active?)?;
        Some((active.clock.read(now), active.status.max_id))
    }

    /// Asks the active entry for the query of one of its summaries.
    pub(super) fn push_request(&mut self, serial: u16) {
        if self.requests.len() < usize::from(u16::MAX) {
            self.requests.push(serial);
        }
    }

    pub(super) fn push_query(&mut self, now: Time, link: LinkId, query: Query) {
        self.queries.push_back((now, link, query));
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        while self.queries.pop_front_if(|(at, ..)| now - *at >= MAX_QUEUE_DELAY).is_some() {}
    }

    /// Drops the queries that wait for a friend that is no longer a usable entry.
    pub(super) fn remove_queries(&mut self, link: LinkId) {
        self.queries.retain(|(_, other, _)| *other != link);
    }

    pub(super) fn poll_message(
        &mut self,
        is_ready: &dyn Fn(LinkId) -> bool,
    ) -> Option<(LinkId, SearchMessage)> {
        for friend in &mut self.friends {
            let attachment = (self.active == Some(friend.link)).then_some(self.scopes);
            if friend.attachment != attachment && is_ready(friend.link) {
                friend.attachment = attachment;
                let message = attachment.map_or(SearchMessage::Detach, SearchMessage::Attach);
                return Some((friend.link, message));
            }
        }
        if let Some((_, link, query)) = self.queries.pop_front_if(|(_, link, _)| is_ready(*link)) {
            return Some((link, SearchMessage::Query(query)));
        }
        let link = self.active.filter(|&link| !self.requests.is_empty() && is_ready(link))?;
        let serials = self.requests.drain(..self.requests.len().min(MAX_LIST_LEN));
        Some((link, SearchMessage::Requests(serials.collect())))
    }

    fn iter_usable(&self) -> impl DoubleEndedIterator<Item = &Friend> {
        let online = self.listed.iter().filter_map(|&link| self.find_friend(link));
        online.filter(|friend| friend.status.uplink_kbit > 0)
    }

    fn find_friend(&self, link: LinkId) -> Option<&Friend> {
        self.friends.iter().find(|friend| friend.link == link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINKS: [LinkId; 3] =
        [LinkId::from_bytes([1; 6]), LinkId::from_bytes([2; 6]), LinkId::from_bytes([3; 6])];

    /// Announces a friend's uplink at `second`, and returns the index of the active entry.
    fn announce(
        entries: &mut Entries,
        second: u64,
        index: usize,
        uplink_kbit: u32,
    ) -> Option<usize> {
        let now = Time::from_micros(second * 1_000_000);
        entries.handle_status(now, LINKS[index], EntryStatus { uplink_kbit, ..Default::default() });
        entries.select_active(now);
        LINKS.iter().position(|&link| Some(link) == entries.get_active())
    }

    #[test]
    fn only_a_listed_friend_becomes_active_and_switches_are_rare() {
        let entries = &mut Entries::default();
        entries.set_listed(&LINKS[..2]);
        assert_eq!(announce(entries, 0, 2, 1_000_000), None);
        assert_eq!(announce(entries, 0, 0, 4000), Some(0));
        assert_eq!(announce(entries, 1, 1, 4400), Some(0));
        assert_eq!(announce(entries, 2, 1, 50_000), Some(1));
        assert_eq!(announce(entries, 60, 0, 100_000), Some(1));
        assert_eq!(announce(entries, 400, 0, 100_000), Some(0));
        assert_eq!(announce(entries, 401, 0, 0), Some(1));
        entries.handle_link_down(LINKS[1]);
        assert_eq!(announce(entries, 402, 2, 1_000_000), None);
    }
}
