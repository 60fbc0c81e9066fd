//! Home lines in virtual time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use vesna_scenario::DropTailQueue;

/// One node's access line.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub up_mbit: f64,
    pub down_mbit: f64,
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    pub buffer_ms: f64,
}

impl Line {
    pub const FAST_FIBER: Self = Self::new([100.0, 100.0, 3.0, 1.0, 0.1, 20.0]);
    pub const FIBER: Self = Self::new([40.0, 100.0, 10.0, 1.0, 0.1, 20.0]);
    pub const TYPICAL_FIBER: Self = Self::new([70.0, 100.0, 6.0, 1.0, 0.05, 40.0]);
    pub const CABLE: Self = Self::new([12.0, 50.0, 14.0, 4.0, 0.3, 100.0]);
    pub const FAST_MOBILE: Self = Self::new([12.0, 40.0, 45.0, 15.0, 1.5, 150.0]);
    pub const MOBILE: Self = Self::new([3.0, 12.0, 30.0, 10.0, 1.5, 500.0]);
    pub const ADSL: Self = Self::new([2.6, 16.0, 20.0, 3.0, 0.4, 300.0]);
    pub const SLOW_ADSL: Self = Self::new([0.8, 6.0, 32.0, 5.0, 0.8, 600.0]);

    pub const fn new(fields: [f64; 6]) -> Self {
        let [up_mbit, down_mbit, delay_ms, jitter_ms, loss_percent, buffer_ms] = fields;
        Self { up_mbit, down_mbit, delay_ms, jitter_ms, loss_percent, buffer_ms }
    }
}

/// The household's own upload: an endless TCP Reno flow with a round trip of 40 ms.
#[derive(Default)]
pub struct CompetingFlow {
    pub delivered_bytes: u64,
    extra_window: f64,
    /// For each packet in flight: when its fate is known, and whether it was delivered.
    outcomes: VecDeque<(Instant, bool)>,
    recovery_end_time: Option<Instant>,
}

impl CompetingFlow {
    /// Sends what the flow would have sent until `now`.
    pub fn advance(&mut self, now: Instant, queue: &mut DropTailQueue, line: Line) {
        let round_trip = convert_millis(40.0);
        let mut time = now;
        loop {
            while (self.outcomes.len() as f64) < 2.0 + self.extra_window.floor() {
                let is_delivered =
                    queue.push(time, 1472, line.up_mbit * 1e3, line.buffer_ms).is_some();
                self.delivered_bytes += 1500 * u64::from(is_delivered);
                self.outcomes.push_back((queue.get_idle_time() + round_trip, is_delivered));
            }
            let Some(outcome) = self.outcomes.pop_front_if(|(time, _)| *time <= now) else {
                return;
            };
            time = outcome.0;
            if outcome.1 {
                self.extra_window += 1.0 / (2.0 + self.extra_window);
            } else if self.recovery_end_time.is_none_or(|end| end < time) {
                self.extra_window /= 2.0;
                self.recovery_end_time = Some(queue.get_idle_time() + round_trip);
            }
        }
    }
}

/// Delays the newest datagram of `queue` by `jitter_ms`, and returns when it leaves the line.
pub fn add_jitter(queue: &mut DropTailQueue, jitter_ms: f64, is_reordering: bool) -> Instant {
    match is_reordering {
        true => queue.get_idle_time() + convert_millis(jitter_ms),
        false => queue.add_jitter(jitter_ms),
    }
}

pub fn convert_millis(millis: f64) -> Duration {
    Duration::from_secs_f64(millis / 1e3)
}
