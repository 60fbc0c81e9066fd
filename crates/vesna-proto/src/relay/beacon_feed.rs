//! Beacons for the nodes that relay nothing, and so are not part of the flood.
//!
//! Such a node cannot afford the flood's offers, or a message for each beacon. It subscribes to
//! batches, and a relay sends it one at most every [`BATCH_INTERVAL`]. It subscribes at every friend
//! that relays, since any of them may be cut off or run an earlier release. The first to deliver
//! becomes the only source, until it has been silent for [`SOURCE_TIMEOUT`].
//!
//! The subscription does not depend on whether a friend is offline, which the source would learn.

use std::time::Duration;

use crate::wire::{MAX_LIST_LEN, SearchMessage};
use crate::{Beacon, LinkId, Time};

/// With [`MAX_LIST_LEN`], this bounds what a flood of beacons costs a subscriber to 470 bytes a second.
const BATCH_INTERVAL: Duration = Duration::from_secs(30);

/// A batch that follows another of its link sooner is ignored, since each beacon costs CPU time.
const MIN_ARRIVAL_INTERVAL: Duration = Duration::from_secs(5);

const SOURCE_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(super) struct BeaconFeed {
    /// One for each link that is up.
    friends: Vec<FriendFeed>,
    /// Whether this node relays nothing.
    is_subscriber: bool,
    /// The only friend at which this node subscribes, and until when.
    source: Option<(LinkId, Time)>,
}

struct FriendFeed {
    link: LinkId,
    is_relaying: bool,
    /// The last [`SearchMessage::BeaconSubscription`] that this node has sent.
    is_requested: bool,
    next_arrival_time: Time,
    /// The next batch, while the friend subscribes.
    batch: Option<Vec<Beacon>>,
    next_batch_time: Time,
}

impl BeaconFeed {
    pub(super) fn add_link(&mut self, link: LinkId) {
        self.friends.push(FriendFeed {
            link,
            is_relaying: false,
            is_requested: false,
            next_arrival_time: Time::ZERO,
            batch: None,
            next_batch_time: Time::ZERO,
        });
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.set_friend_relaying(link, false);
        self.friends.retain(|friend| friend.link != link);
    }

    pub(super) fn set_relaying(&mut self, is_relaying: bool) {
        self.is_subscriber = !is_relaying;
    }

    pub(super) fn set_friend_relaying(&mut self, link: LinkId, is_relaying: bool) {
        self.source.take_if(|(source, _)| *source == link && !is_relaying);
        if let Some(friend) = self.find_friend(link) {
            friend.is_relaying = is_relaying;
        }
    }

    pub(super) fn handle_subscription(&mut self, link: LinkId, is_subscribed: bool) {
        if let Some(friend) = self.find_friend(link) {
            friend.batch = is_subscribed.then(|| friend.batch.take().unwrap_or_default());
        }
    }

    /// Records that a batch has arrived on `link`, and returns whether to use it.
    pub(super) fn accept_batch(&mut self, now: Time, link: LinkId) -> bool {
        let is_due =
            |friend: &&mut FriendFeed| friend.is_relaying && now >= friend.next_arrival_time;
        let is_subscriber = self.is_subscriber;
        let Some(friend) = self.find_friend(link).filter(is_due).filter(|_| is_subscriber) else {
            return false;
        };
        friend.next_arrival_time = now + MIN_ARRIVAL_INTERVAL;
        if self.source.is_none_or(|(source, _)| source == link) {
            self.source = Some((link, now + SOURCE_TIMEOUT));
        }
        true
    }

    /// Queues a new `beacon` for every subscriber but its sender.
    pub(super) fn push_beacon(&mut self, arrival: LinkId, beacon: &Beacon) {
        let others = self.friends.iter_mut().filter(|friend| friend.link != arrival);
        for batch in others.filter_map(|friend| friend.batch.as_mut()) {
            batch.extend((batch.len() < MAX_LIST_LEN).then_some(*beacon));
        }
    }

    pub(super) fn handle_timeout(&mut self, now: Time) {
        self.source.take_if(|(_, end_time)| *end_time <= now);
    }

    pub(super) fn poll_timeout(&self, now: Time) -> Option<Time> {
        let waiting = self.friends.iter().filter(|friend| friend.has_beacons());
        let batch_times = waiting.map(|friend| friend.next_batch_time).filter(|&time| now < time);
        batch_times.chain(self.source.map(|(_, end_time)| end_time)).min()
    }

    pub(super) fn poll_message(
        &mut self,
        now: Time,
        is_ready: &dyn Fn(LinkId) -> bool,
    ) -> Option<(LinkId, SearchMessage)> {
        self.friends.iter_mut().find_map(|friend| {
            let is_needed = self.is_subscriber
                && friend.is_relaying
                && self.source.is_none_or(|(source, _)| source == friend.link);
            if is_needed != friend.is_requested && is_ready(friend.link) {
                friend.is_requested = is_needed;
                Some((friend.link, SearchMessage::BeaconSubscription(is_needed)))
            } else if friend.has_beacons() && now >= friend.next_batch_time && is_ready(friend.link)
            {
                friend.next_batch_time = now + BATCH_INTERVAL;
                Some((friend.link, SearchMessage::Beacons(friend.batch.replace(Vec::new())?)))
            } else {
                None
            }
        })
    }

    fn find_friend(&mut self, link: LinkId) -> Option<&mut FriendFeed> {
        self.friends.iter_mut().find(|friend| friend.link == link)
    }
}

impl FriendFeed {
    fn has_beacons(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| !batch.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BEACON_LEN;

    const LINKS: [LinkId; 2] = [LinkId::from_bytes([2; 6]), LinkId::from_bytes([4; 6])];

    fn create_feed(is_relaying: bool) -> BeaconFeed {
        let mut feed = BeaconFeed::default();
        feed.set_relaying(is_relaying);
        for link in LINKS {
            feed.add_link(link);
            feed.set_friend_relaying(link, true);
        }
        feed
    }

    fn list_messages(feed: &mut BeaconFeed, now: Time) -> Vec<(LinkId, SearchMessage)> {
        feed.handle_timeout(now);
        std::iter::from_fn(|| feed.poll_message(now, &|_| true)).collect()
    }

    #[test]
    fn subscriber_keeps_one_source_until_that_is_silent_or_gone() {
        let (feed, now) = (&mut create_feed(false), Time::ZERO);
        let expect = |link, is_subscribed| (link, SearchMessage::BeaconSubscription(is_subscribed));
        assert_eq!(list_messages(feed, now), LINKS.map(|link| expect(link, true)));
        assert!(feed.accept_batch(now, LINKS[1]));
        assert!(!feed.accept_batch(now, LINKS[1]));
        assert_eq!(list_messages(feed, now), [expect(LINKS[0], false)]);

        let now = feed.poll_timeout(now).unwrap();
        assert_eq!(list_messages(feed, now), [expect(LINKS[0], true)]);
        assert_eq!(feed.poll_timeout(now), None);
        assert!(feed.accept_batch(now, LINKS[0]));
        assert_eq!(list_messages(feed, now), [expect(LINKS[1], false)]);
        feed.remove_link(LINKS[0]);
        assert_eq!(list_messages(feed, now), [expect(LINKS[1], true)]);
        feed.set_relaying(true);
        assert_eq!(list_messages(feed, now), [expect(LINKS[1], false)]);
    }

    #[test]
    fn flood_of_beacons_reaches_a_subscriber_in_rare_and_bounded_batches() {
        let (feed, now, beacon) = (&mut create_feed(true), Time::ZERO, [7; BEACON_LEN]);
        let expect = |count| [(LINKS[0], SearchMessage::Beacons(vec![beacon; count]))];
        feed.handle_subscription(LINKS[0], true);
        feed.push_beacon(LINKS[1], &beacon);
        assert_eq!(list_messages(feed, now), expect(1));
        (0..1000).for_each(|_| feed.push_beacon(LINKS[1], &beacon));
        assert_eq!(list_messages(feed, now), []);
        assert_eq!(feed.poll_timeout(now), Some(now + BATCH_INTERVAL));
        assert_eq!(list_messages(feed, now + BATCH_INTERVAL), expect(MAX_LIST_LEN));
    }
}
