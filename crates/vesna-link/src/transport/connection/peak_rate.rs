//! The highest rate at which a friend's packets have arrived.
//!
//! Each connection begins with the friend's capacity probes, so this soon approaches the lower of
//! the friend's uplink and this node's downlink. It uses only this node's clock and byte counts.

use std::time::{Duration, Instant};

/// Shorter than a capacity probe.
const WINDOW: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct PeakRate {
    window_end: Option<Instant>,
    window_len: usize,
    max_window_len: usize,
    reported_len: usize,
}

impl PeakRate {
    pub(crate) fn record_packet(&mut self, arrival_time: Instant, len: usize) {
        if self.window_end.is_none_or(|window_end| window_end <= arrival_time) {
            self.window_end = Some(arrival_time + WINDOW);
            self.window_len = 0;
        }
        self.window_len += len;
        self.max_window_len = self.max_window_len.max(self.window_len);
    }

    /// Returns the rate in bits per second, if it has grown by an eighth since it was last returned.
    pub(crate) fn poll_increase(&mut self) -> Option<u64> {
        (self.max_window_len > self.reported_len + self.reported_len / 8).then(|| {
            self.reported_len = self.max_window_len;
            (8.0 * self.max_window_len as f64 / WINDOW.as_secs_f64()) as u64
        })
    }
}
