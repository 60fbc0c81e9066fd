//! When a relay repeats its status. An idle network exchanges none.

use std::collections::VecDeque;
use std::time::Duration;

use crate::time::WallClock;
use crate::wire::{EntryStatus, RelayStatus};
use crate::{LinkId, Time};

/// The least time between two statuses that differ only in their measurements.
const MIN_INTERVAL: Duration = Duration::from_secs(2);

/// The change of a clock, in seconds, and the factor in a rate that friends are told of.
const MAX_CLOCK_ERROR_S: u64 = 60;
const MAX_RATE_FACTOR: f64 = 1.3;

pub(super) trait Status: Copy + Default {
    fn get_unix_time(&self) -> u64;

    /// Returns whether friends must know at once of the change from `sent`.
    fn is_urgent(&self, sent: &Self) -> bool;

    /// Returns whether a measurement has changed enough from `sent` to matter.
    fn has_drifted(&self, sent: &Self) -> bool;
}

/// The status that friends were last told, and the links that have not sent it yet.
#[derive(Default)]
pub(super) struct Announcer<S> {
    pub(super) status: S,
    clock: WallClock,
    changed_at: Time,
    pending_links: VecDeque<LinkId>,
}

impl<S: Status> Announcer<S> {
    /// Returns whether the clock in `status` has been set since friends were told.
    pub(super) fn has_clock_changed(&self, now: Time, status: &S) -> bool {
        status.get_unix_time().abs_diff(self.clock.read(now)) > MAX_CLOCK_ERROR_S
    }

    /// Tells the links from `list_links` of `status`, if it has changed enough.
    pub(super) fn update(
        &mut self,
        now: Time,
        status: S,
        list_links: impl FnOnce() -> Vec<LinkId>,
    ) {
        if status.is_urgent(&self.status)
            || self.has_clock_changed(now, &status)
            || (now - self.changed_at >= MIN_INTERVAL && status.has_drifted(&self.status))
        {
            self.status = status;
            self.changed_at = now;
            self.clock = WallClock::new(now, status.get_unix_time());
            list_links().into_iter().for_each(|link| self.add_link(link));
        }
    }

    /// Returns when a measurement that is still changing may be announced again.
    pub(super) fn poll_timeout(&self, now: Time) -> Option<Time> {
        Some(self.changed_at + MIN_INTERVAL).filter(|&timeout| now < timeout)
    }

    pub(super) fn add_link(&mut self, link: LinkId) {
        if !self.pending_links.contains(&link) {
            self.pending_links.push_back(link);
        }
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.pending_links.retain(|&pending| pending != link);
    }

    /// Returns a ready link that is to send the status, and the time to put into it.
    pub(super) fn poll_link(
        &mut self,
        now: Time,
        is_ready: &dyn Fn(LinkId) -> bool,
    ) -> Option<(LinkId, u64)> {
        let index = self.pending_links.iter().position(|&link| is_ready(link))?;
        Some((self.pending_links.remove(index)?, self.clock.read(now)))
    }
}

impl Status for RelayStatus {
    fn get_unix_time(&self) -> u64 {
        self.unix_s
    }

    fn is_urgent(&self, sent: &Self) -> bool {
        self.sample_bits != sent.sample_bits
    }

    fn has_drifted(&self, sent: &Self) -> bool {
        self.sample_bits == 0 && differs(self.attainable_kbit, sent.attainable_kbit, 500)
    }
}

impl EntryStatus {
    pub(super) fn has_other_uplink(&self, sent: &Self) -> bool {
        differs(self.uplink_kbit, sent.uplink_kbit, 1) || self.is_draining != sent.is_draining
    }
}

impl Status for EntryStatus {
    fn get_unix_time(&self) -> u64 {
        self.unix_s
    }

    fn is_urgent(&self, sent: &Self) -> bool {
        self.max_id != sent.max_id
            || self.holds_replays != sent.holds_replays
            || self.has_other_uplink(sent)
    }

    fn has_drifted(&self, sent: &Self) -> bool {
        differs(self.query_rate.into(), sent.query_rate.into(), 10)
            || (self.query_rate == 0 && sent.query_rate > 0)
            || self.sample_bits != sent.sample_bits
            || differs(self.locator_rate.into(), sent.locator_rate.into(), 20)
    }
}

/// Returns whether two rates differ by more than the factor. `offset` hides the noise of low ones.
fn differs(first: u32, second: u32, offset: u32) -> bool {
    let add_offset = |rate: u32| f64::from(rate) + f64::from(offset);
    add_offset(first.max(second)) > MAX_RATE_FACTOR * add_offset(first.min(second))
}
