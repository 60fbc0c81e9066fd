//! When a friend is dialed, and on which transport.
//!
//! UDP is preferred. TCP is dialed beside it once a UDP dial has gone unanswered, or while UDP is
//! throttled. A link that runs on TCP keeps dialing UDP, less and less often, until that replaces it.
//! A policer for all protocols harms TCP more than UDP, so TCP replaces throttled UDP only after a
//! [trial](super::trial), and a move that still brings no gain is reverted.

use std::time::{Duration, Instant};

use crate::event::{OfflineReason, Transport};
use crate::timing::LINK_TIMEOUT;

/// An unanswered UDP dial ends after this long.
pub(super) const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// For this long after a link is lost or an address is learned, QUIC retransmits each dial twice.
/// Later dials are sent once, which takes a fifth of the bytes.
const EAGER_PERIOD: Duration = Duration::from_secs(8);

/// The pause between dials is this fraction of the time offline, up to a maximum that is below the
/// 30 s for which most NATs keep a mapping.
const BACKOFF_DIVISOR: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_secs(18);

/// The maximum on a metered line. A friend that returns keeps its own NAT open for that long, so
/// the next dial gets through. See `journal/metered-lines.md`.
const MAX_METERED_BACKOFF: Duration = Duration::from_secs(280);

/// The divisor and the maximum of the pause between the UDP dials of a link that runs on TCP.
const RETURN_BACKOFF_DIVISOR: u32 = 2;
const MAX_RETURN_BACKOFF: Duration = Duration::from_secs(600);

/// The pause after a connection that ended because of an error, which may well repeat.
const ERROR_BACKOFF: Duration = Duration::from_secs(5);

/// A censor may pass the start of each UDP flow and drop the rest. UDP is suspect after this many
/// connections in a row have timed out within this lifetime.
const SUSPECT_FAILURE_COUNT: u32 = 2;
const SHORT_LIFETIME: Duration = Duration::from_secs(60);

/// Suspect UDP waits this long for TCP. Once TCP is up, it waits for a backoff that doubles with
/// each further failure.
const TCP_HEAD_START: Duration = Duration::from_secs(3);
const SUSPECT_BACKOFFS: [Duration; 2] = [Duration::from_secs(120), Duration::from_hours(2)];

/// Of this many UDP dials, the first has datagrams of any length, and the others fit a small MTU.
const LENGTH_CYCLE_LEN: u32 = 3;

/// Who pays for the dials of an offline friend.
#[derive(Clone, Copy)]
pub(super) enum DialCost {
    Free,
    /// This node's line is metered.
    Metered,
    /// The friend pays for each dial, and answers none. It dials when it has quota again.
    FriendOverQuota,
}

pub(super) struct DialSchedule {
    /// The transport of the link, while it is up.
    transport: Option<Transport>,
    /// When the link last came up or went down.
    change_time: Instant,
    next_udp_time: Instant,
    next_tcp_time: Instant,
    eager_end_time: Instant,
    /// The UDP dials since the link last went down.
    udp_dial_count: u32,
    /// The UDP connections in a row that timed out within [`SHORT_LIFETIME`].
    udp_failure_count: u32,
    /// Whether the last connection ran on UDP that was throttled, which is suspect at once.
    pub(super) is_udp_throttled: bool,
    /// Whether TCP has replaced throttled UDP, and that move has not been reverted.
    has_moved_to_tcp: bool,
    /// The bytes per second that the last UDP connection delivered through a policer.
    policed_udp_rate: Option<f64>,
    /// The moves to TCP in a row that failed their trial or were reverted.
    reverted_move_count: u32,
    /// Throttling causes no move to TCP before this time.
    next_move_time: Instant,
}

impl DialSchedule {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            transport: None,
            change_time: now,
            next_udp_time: now,
            next_tcp_time: now + DIAL_TIMEOUT,
            eager_end_time: now + EAGER_PERIOD,
            udp_dial_count: 0,
            udp_failure_count: 0,
            is_udp_throttled: false,
            has_moved_to_tcp: false,
            policed_udp_rate: None,
            reverted_move_count: 0,
            next_move_time: now,
        }
    }

    /// Returns when `transport` is to be dialed next, if at all.
    pub(super) fn get_dial_time(&self, transport: Transport) -> Option<Instant> {
        match (transport, self.transport) {
            (Transport::Udp, None | Some(Transport::Tcp)) => Some(self.next_udp_time),
            (Transport::Tcp, None) => Some(self.next_tcp_time),
            (Transport::Tcp, Some(_)) => self.is_udp_throttled.then_some(self.next_tcp_time),
            (Transport::Udp, Some(Transport::Udp)) => None,
        }
    }

    pub(super) fn is_eager(&self, now: Instant) -> bool {
        now < self.eager_end_time
    }

    /// Returns whether the UDP dial that has just been recorded is to fit a small MTU.
    pub(super) fn is_short_dial(&self) -> bool {
        self.udp_dial_count % LENGTH_CYCLE_LEN != 1
    }

    /// Dials as if the link had just gone down, because there is a new address.
    pub(super) fn restart(&mut self, now: Instant) {
        self.next_udp_time = now;
        self.next_tcp_time = self.next_tcp_time.min(now + DIAL_TIMEOUT);
        self.eager_end_time = now + EAGER_PERIOD;
    }

    pub(super) fn postpone_tcp(&mut self, dial_time: Instant) {
        self.next_tcp_time = dial_time;
    }

    pub(super) fn record_dial(&mut self, now: Instant, transport: Transport, cost: DialCost) {
        let elapsed = now - self.change_time;
        let backoff = match (self.transport, cost) {
            (None, DialCost::FriendOverQuota) => MAX_METERED_BACKOFF,
            (None, DialCost::Metered) => (elapsed / BACKOFF_DIVISOR).min(MAX_METERED_BACKOFF),
            (None, DialCost::Free) => (elapsed / BACKOFF_DIVISOR).min(MAX_BACKOFF),
            (Some(_), _) => (elapsed / RETURN_BACKOFF_DIVISOR).min(MAX_RETURN_BACKOFF),
        };
        self.udp_dial_count =
            self.udp_dial_count.wrapping_add((transport == Transport::Udp).into());
        match transport {
            Transport::Udp => self.next_udp_time = now + DIAL_TIMEOUT + backoff,
            Transport::Tcp => self.next_tcp_time = now + DIAL_TIMEOUT + backoff,
        }
    }

    pub(super) fn record_up(&mut self, now: Instant, transport: Transport) {
        self.transport = Some(transport);
        self.change_time = now;
        if std::mem::take(&mut self.is_udp_throttled) {
            self.udp_failure_count = self.udp_failure_count.max(SUSPECT_FAILURE_COUNT);
            self.has_moved_to_tcp |= transport == Transport::Tcp;
        }
        if transport == Transport::Udp {
            self.policed_udp_rate = None;
            if std::mem::take(&mut self.has_moved_to_tcp) {
                self.reverted_move_count = 0;
            }
        }
        self.next_udp_time = match self.udp_failure_count.checked_sub(SUSPECT_FAILURE_COUNT) {
            Some(count) => now + get_suspect_backoff(count),
            None => now,
        };
    }

    /// Records that either end has timed out, before [`Self::record_down`].
    pub(super) fn record_timeout(&mut self, now: Instant) {
        self.udp_failure_count += u32::from(self.transport == Some(Transport::Udp));
        // An earlier end is no timeout: the dials of both ends may have crossed.
        if self.transport == Some(Transport::Tcp)
            && (LINK_TIMEOUT..SHORT_LIFETIME).contains(&(now - self.change_time))
        {
            self.revert_move_to_tcp(now);
        }
    }

    /// Records that the link delivers `rate` bytes per second under heavy loss. Returns whether that
    /// has reverted a move to TCP.
    pub(super) fn record_policed_rate(&mut self, now: Instant, rate: f64) -> bool {
        if self.transport == Some(Transport::Udp) {
            self.policed_udp_rate = Some(rate);
        }
        self.policed_udp_rate.is_some_and(|udp_rate| rate < udp_rate)
            && self.revert_move_to_tcp(now)
    }

    /// Dials UDP at once if TCP has replaced throttled UDP, and returns whether it has.
    pub(super) fn revert_move_to_tcp(&mut self, now: Instant) -> bool {
        let has_moved = std::mem::take(&mut self.has_moved_to_tcp);
        if has_moved {
            self.postpone_move_to_tcp(now);
            self.udp_failure_count = 0;
            self.next_udp_time = now;
            self.eager_end_time = now + EAGER_PERIOD;
        }
        has_moved
    }

    /// Ignores throttling for a period that doubles each time, unless one is running.
    pub(super) fn postpone_move_to_tcp(&mut self, now: Instant) {
        if !self.is_throttling_ignored(now) {
            self.next_move_time = now + get_suspect_backoff(self.reverted_move_count);
            self.reverted_move_count += 1;
        }
    }

    pub(super) fn is_throttling_ignored(&self, now: Instant) -> bool {
        now < self.next_move_time
    }

    pub(super) fn record_down(&mut self, now: Instant, reason: OfflineReason) {
        let transport = self.transport.take();
        if transport == Some(Transport::Udp) && now >= self.change_time + SHORT_LIFETIME {
            self.udp_failure_count = 0;
        }
        let is_error = !matches!(
            reason,
            OfflineReason::NoReply
                | OfflineReason::Closed
                | OfflineReason::FriendHasProxy
                | OfflineReason::FriendOverQuota
        );
        let dial_time = if is_error { now + ERROR_BACKOFF } else { now };
        (self.next_udp_time, self.next_tcp_time) = match transport {
            _ if self.udp_failure_count >= SUSPECT_FAILURE_COUNT => {
                (dial_time + TCP_HEAD_START, dial_time)
            }
            Some(Transport::Tcp) if !self.is_throttling_ignored(now) => (dial_time, dial_time),
            _ => (dial_time, dial_time + DIAL_TIMEOUT),
        };
        self.change_time = now;
        self.eager_end_time = now + EAGER_PERIOD;
        self.udp_dial_count = 0;
    }
}

fn get_suspect_backoff(repeat_count: u32) -> Duration {
    let [min_backoff, max_backoff] = SUSPECT_BACKOFFS;
    (min_backoff * (1 << repeat_count.min(8))).min(max_backoff)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_outage_does_not_revert_a_move_to_tcp() {
        let start_time = Instant::now();
        let [down_time, dial_time] =
            [70, 85].map(|time_s| start_time + Duration::from_secs(time_s));
        let mut schedule = DialSchedule::new(start_time);
        schedule.is_udp_throttled = true;
        schedule.record_up(start_time, Transport::Tcp);
        schedule.record_timeout(down_time);
        schedule.record_down(down_time, OfflineReason::NoReply);
        // The friend's dial reports the same timeout again.
        schedule.record_timeout(dial_time);
        assert!(!schedule.is_throttling_ignored(dial_time));
    }

    #[test]
    fn move_is_reverted_only_if_policed_tcp_delivers_less_than_udp() {
        for (tcp_rate, expected) in [(10e3, true), (50e3, false)] {
            let now = Instant::now();
            let mut schedule = DialSchedule::new(now);
            schedule.record_up(now, Transport::Udp);
            assert!(!schedule.record_policed_rate(now, 16e3));
            schedule.is_udp_throttled = true;
            schedule.record_up(now, Transport::Tcp);
            assert_eq!(schedule.record_policed_rate(now, tcp_rate), expected);
            assert_eq!(schedule.get_dial_time(Transport::Udp) == Some(now), expected);
        }
    }
}
