//! The network's time, by which a query's proof of work expires.
//!
//! A node whose own clock is wrong follows its friends, and a minority of friends moves nothing.

use std::time::Duration;

use crate::time::WallClock;
use crate::wire::{EPOCH_S, to_epoch};
use crate::{LinkId, Time};

/// The error of a clock up to which every entry summarizes the queries that it dates.
const MAX_HARMLESS_ERROR_S: u64 = 1200;

#[derive(Default)]
pub(super) struct NetworkClock {
    pub(super) own: WallClock,
    friends: Vec<(LinkId, WallClock)>,
}

impl NetworkClock {
    pub(super) fn set_friend(&mut self, link: LinkId, clock: WallClock) {
        self.remove_friend(link);
        self.friends.push((link, clock));
    }

    pub(super) fn remove_friend(&mut self, link: LinkId) {
        self.friends.retain(|(other, _)| *other != link);
    }

    pub(super) fn has_friends(&self) -> bool {
        !self.friends.is_empty()
    }

    /// Returns the median of the friends' clocks, in seconds since 1970. The own one breaks a tie.
    pub(super) fn get_unix_time(&self, now: Time) -> u64 {
        let own = self.friends.len().is_multiple_of(2).then_some(&self.own);
        let clocks = self.friends.iter().map(|(_, clock)| clock).chain(own);
        let mut times: Vec<u64> = clocks.map(|clock| clock.read(now)).collect();
        let middle = times.len() / 2;
        *times.select_nth_unstable(middle).1
    }

    /// Returns the clock of the friend on `link`, if it is far from the own one and nearer to the median.
    ///
    /// Other friends thus choose between two clocks of which one is useless, and cannot mark a query
    /// with a date of their own. A sole friend is its own median, and so corrects nothing.
    pub(super) fn find_correcting_clock(&self, now: Time, link: LinkId) -> Option<WallClock> {
        let &(_, clock) = self
            .friends
            .iter()
            .find(|(other, _)| *other == link)
            .filter(|_| self.friends.len() > 1)?;
        let (friend_s, own_s) = (clock.read(now), self.own.read(now));
        let is_nearer = |median_s: u64| friend_s.abs_diff(median_s) < own_s.abs_diff(median_s);
        (friend_s.abs_diff(own_s) > MAX_HARMLESS_ERROR_S && is_nearer(self.get_unix_time(now)))
            .then_some(clock)
    }

    /// Returns whether `epoch` is within `tolerance` of the own clock, or of half of the friends'.
    pub(super) fn is_current(&self, now: Time, epoch: u16, tolerance: Duration) -> bool {
        let agrees = |clock: &WallClock| compute_distance(clock.read(now), epoch) <= tolerance;
        agrees(&self.own)
            || 2 * self.friends.iter().filter(|(_, clock)| agrees(clock)).count()
                >= self.friends.len().max(1)
    }

    /// Returns whether a query of `epoch` may be summarized: not by the own clock alone, because
    /// no other relay floods the query if that is wrong.
    ///
    /// A sole friend is an exception. It is the only client, and every query comes through it. If
    /// it has no other friend either, its median is this node's own clock.
    pub(super) fn is_summarizable(&self, now: Time, epoch: u16, tolerance: Duration) -> bool {
        let agrees = |unix_s| compute_distance(unix_s, epoch) <= tolerance;
        agrees(self.get_unix_time(now)) || (self.friends.len() == 1 && agrees(self.own.read(now)))
    }
}

/// Returns the time between `unix_s` and the middle of `epoch`.
fn compute_distance(unix_s: u64, epoch: u16) -> Duration {
    let epoch_count = i64::from(to_epoch(unix_s).wrapping_sub(epoch).cast_signed());
    let since_middle_s = (unix_s % EPOCH_S) as i64 - EPOCH_S as i64 / 2;
    Duration::from_secs((epoch_count * EPOCH_S as i64 + since_middle_s).unsigned_abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIX_S: u64 = 1_800_000_000;
    const DAY_S: u64 = 86_400;

    fn create_clock(own_s: u64, friend_times_s: &[u64]) -> NetworkClock {
        let mut clock =
            NetworkClock { own: WallClock::new(Time::ZERO, own_s), friends: Vec::new() };
        for (index, &unix_s) in (0..).zip(friend_times_s) {
            clock.set_friend(LinkId::from_bytes([index; 6]), WallClock::new(Time::ZERO, unix_s));
        }
        clock
    }

    fn accepts(clock: &NetworkClock, unix_s: u64) -> bool {
        clock.is_current(Time::ZERO, to_epoch(unix_s), Duration::from_secs(3600))
    }

    #[test]
    fn node_with_a_wrong_clock_follows_its_friends() {
        for friend_count in 1..5 {
            let clock = create_clock(0, &vec![UNIX_S; friend_count]);
            assert_eq!(clock.get_unix_time(Time::ZERO), UNIX_S);
            assert!(accepts(&clock, UNIX_S));
        }
    }

    #[test]
    fn first_friends_clock_corrects_only_a_far_one_that_the_median_contradicts() {
        const WRONG_S: u64 = UNIX_S + DAY_S;
        for (own_s, friend_times_s, expected) in [
            (WRONG_S, &[UNIX_S, UNIX_S][..], Some(UNIX_S)),
            (UNIX_S, &[WRONG_S, UNIX_S], None),
            (UNIX_S, &[WRONG_S], None),
            (UNIX_S, &[UNIX_S + 600, WRONG_S, WRONG_S], None),
        ] {
            let clock = create_clock(own_s, friend_times_s);
            let found = clock.find_correcting_clock(Time::ZERO, LinkId::from_bytes([0; 6]));
            assert_eq!(found.map(|clock| clock.read(Time::ZERO)), expected);
        }
    }

    #[test]
    fn one_friend_cannot_revive_expired_work() {
        let clock = create_clock(UNIX_S, &[UNIX_S, UNIX_S - DAY_S, UNIX_S]);
        assert_eq!(clock.get_unix_time(Time::ZERO), UNIX_S);
        assert!(accepts(&clock, UNIX_S - 1800) && accepts(&clock, UNIX_S + 1800));
        assert!(!accepts(&clock, UNIX_S - DAY_S) && !accepts(&clock, UNIX_S + 7200));
    }

    #[test]
    fn own_clock_allows_a_summary_only_with_a_sole_friend() {
        for friend_count in 1..5 {
            let clock = create_clock(UNIX_S - DAY_S, &vec![UNIX_S; friend_count]);
            let is_allowed = |unix_s| {
                clock.is_summarizable(Time::ZERO, to_epoch(unix_s), Duration::from_secs(3600))
            };
            assert!(is_allowed(UNIX_S) && !is_allowed(UNIX_S + DAY_S));
            assert_eq!(is_allowed(UNIX_S - DAY_S), friend_count == 1);
        }
    }
}
