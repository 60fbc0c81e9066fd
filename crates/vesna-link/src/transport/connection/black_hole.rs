//! Recognizes a path that drops long datagrams although they are as short as QUIC can make them.
//!
//! Pings and most handshakes pass such a path, so the link comes up, and carries no message. An outage
//! looks much the same, so datagrams are split only for a period, which grows while the loss returns.
//!
//! A *test* starts with the connection and after each period. It lasts until a full packet that left
//! unsplit is acknowledged.

use std::time::{Duration, Instant};

use crate::transport::quic::endpoint::AckCounters;

/// A black hole is suspected when nothing is acknowledged for this long after a long packet.
const STALL_DURATION: Duration = Duration::from_secs(2);

const WINDOW: Duration = Duration::from_secs(1);

/// It is also suspected after this many windows that have lost at least this many bytes, and this
/// many times the delivered ones.
const MIN_WINDOW_COUNT: u8 = 3;
const MIN_LOST_BYTES: u64 = 1500;
const LOSS_FACTOR: u64 = 3;

/// During a test, it is suspected as soon as this many bytes of long packets are lost.
const MAX_TEST_LOST_BYTES: u64 = 2500;

/// The first and the longest period of splitting, and its growth.
const SPLIT_DURATIONS: [Duration; 2] = [Duration::from_secs(4), Duration::from_hours(1)];
const SPLIT_DURATION_FACTOR: u32 = 8;

pub(super) struct BlackHoleDetector {
    start_time: Instant,
    start_counters: AckCounters,
    window_count: u8,
    split_end_time: Instant,
    /// When splitting last began or ended.
    mode_change_time: Instant,
    next_split_duration: Duration,
    /// `long_lost_bytes` at the start of the latest test.
    test_start_bytes: u64,
}

impl BlackHoleDetector {
    pub(super) fn new(now: Instant, counters: AckCounters) -> Self {
        Self {
            start_time: now,
            start_counters: counters,
            window_count: 0,
            split_end_time: now,
            mode_change_time: now,
            next_split_duration: SPLIT_DURATIONS[0],
            test_start_bytes: counters.long_lost_bytes,
        }
    }

    /// Returns whether the loss of a long packet may be due to its length instead of congestion.
    pub(super) fn is_length_suspect(&self, counters: &AckCounters) -> bool {
        let change_time = Some(self.mode_change_time);
        let is_splitting = self.mode_change_time < self.split_end_time;
        counters.full_send_time < change_time
            && !(is_splitting && counters.lost_send_time >= change_time)
    }

    /// Returns whether long datagrams are to be split at `now`.
    pub(super) fn advance(&mut self, now: Instant, counters: AckCounters) -> bool {
        if now >= self.start_time + WINDOW {
            let start = std::mem::replace(&mut self.start_counters, counters);
            let start_time = std::mem::replace(&mut self.start_time, now);
            // Until then, acknowledgments may be those of split packets.
            if start_time >= self.split_end_time + WINDOW {
                self.record_window(&start, &counters);
            }
        }
        if now < self.split_end_time {
            return true;
        }
        if self.mode_change_time < self.split_end_time {
            self.mode_change_time = now;
            self.test_start_bytes = counters.long_lost_bytes;
        }
        let has_test_failed = self.is_length_suspect(&counters)
            && counters.long_lost_bytes - self.test_start_bytes >= MAX_TEST_LOST_BYTES;
        let is_stalled =
            counters.unacked_long_time.is_some_and(|time| now >= time + STALL_DURATION);
        if is_stalled || has_test_failed || self.window_count >= MIN_WINDOW_COUNT {
            self.mode_change_time = now;
            tracing::debug!(duration = ?self.next_split_duration, "splitting long datagrams");
            self.split_end_time = now + self.next_split_duration;
            self.window_count = 0;
            self.next_split_duration =
                (self.next_split_duration * SPLIT_DURATION_FACTOR).min(SPLIT_DURATIONS[1]);
        }
        now < self.split_end_time
    }

    fn record_window(&mut self, start: &AckCounters, end: &AckCounters) {
        let acked_bytes = end.acked_bytes - start.acked_bytes;
        let lost_bytes = end.lost_bytes - start.lost_bytes;
        if end.full_send_time > start.full_send_time {
            self.window_count = 0;
            self.next_split_duration = SPLIT_DURATIONS[0];
        } else if lost_bytes >= MIN_LOST_BYTES.max(LOSS_FACTOR * acked_bytes) {
            self.window_count += 1;
        } else if lost_bytes < acked_bytes {
            self.window_count = self.window_count.saturating_sub(1);
        }
    }
}
