//! Numbering one end's cells, and detecting that the other end no longer receives them.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// The longest time for which an end sends nothing.
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);

/// Counted from when the newest acknowledged cell was *sent*, which was before any break. So a
/// break in either direction is reported to both ends within the promised 15 s.
pub(super) const BREAK_TIMEOUT: Duration = Duration::from_secs(13);

/// A keepalive interval at each end, and a round trip.
const MAX_ACK_AGE: Duration = Duration::from_secs(9);

/// The resolution of the recorded sending times. It can only make the timeout earlier.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Liveness {
    /// The counter of the newest cell sent. The first cell has 1.
    sent_counter: u32,
    acked_counter: u32,
    acked_sent_at: Time,
    /// Counters of unacknowledged cells, with their sending times.
    samples: VecDeque<(u32, Time)>,
}

impl Liveness {
    pub(super) fn new(now: Time) -> Self {
        Self { sent_counter: 0, acked_counter: 0, acked_sent_at: now, samples: VecDeque::new() }
    }

    /// Returns the counter for the next cell.
    pub(super) fn record_sent(&mut self, now: Time) -> u32 {
        self.sent_counter += 1;
        if self.samples.back().is_none_or(|&(_, sent_at)| now - sent_at >= SAMPLE_INTERVAL) {
            self.samples.push_back((self.sent_counter, now));
        }
        self.sent_counter
    }

    pub(super) fn has_sent(&self) -> bool {
        self.sent_counter > 0
    }

    /// Returns whether acknowledgements are as recent as a working route keeps them.
    pub(super) fn has_recent_ack(&self, now: Time) -> bool {
        now - self.acked_sent_at <= MAX_ACK_AGE
    }

    pub(super) fn record_ack(&mut self, ack: u32) {
        self.acked_counter = self.acked_counter.max(ack);
        while let Some((_, sent_at)) = self.samples.pop_front_if(|(counter, _)| *counter <= ack) {
            self.acked_sent_at = sent_at;
        }
    }

    /// Returns whether an error for the cell with `counter` is news, and not stale or invented.
    pub(super) fn is_unacked(&self, counter: u32) -> bool {
        self.acked_counter < counter && counter <= self.sent_counter
    }

    pub(super) fn get_deadline(&self) -> Time {
        // Ending the circuit long before the counter wraps keeps every nonce unique.
        if self.sent_counter < u32::MAX / 2 {
            self.acked_sent_at + BREAK_TIMEOUT
        } else {
            Time::ZERO
        }
    }
}
