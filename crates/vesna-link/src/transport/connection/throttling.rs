//! Recognizes UDP that gets through, but more slowly than any home line.
//!
//! A shaper shows as a low estimate of the rate. A policer has no queue, so it shows as heavy loss.

use std::time::{Duration, Instant};

use crate::transport::quic::endpoint::AckCounters;

/// In bytes per second: 560 kbit/s, below the 800 of a slow ADSL uplink.
pub(super) const MAX_THROTTLED_RATE: f64 = 70e3;

const WINDOW: Duration = Duration::from_secs(2);

/// A window is lossy with this many lost bytes, and one part in this many of the delivered ones.
const MIN_LOST_BYTES: u64 = 4000;
const LOSS_DIVISOR: u64 = 5;

/// A friend's downlink that many senders share leaves one link less than [`MAX_THROTTLED_RATE`] for
/// many seconds, but rarely less than this.
pub(super) const MIN_SHARED_RATE: f64 = 24e3;

/// That is 8 s of heavy loss or of a rate below [`MIN_SHARED_RATE`], or 40 s of any other low rate.
const THROTTLED_SCORE: u8 = 20;
const SEVERE_SCORE: u8 = 5;

/// For this long after a link has delivered [`MAX_THROTTLED_RATE`], heavy loss and a rate below
/// [`MIN_SHARED_RATE`] count as any other low rate. Both follow each overflow of a shared downlink.
const RECOVERY_PERIOD: Duration = Duration::from_secs(30);

/// That does not apply if the lost bytes are over this many times the delivered ones.
const MAX_SHARED_LOSS_FACTOR: u64 = 20;

/// Behind a policer, the estimate and the delivered rate exceed its rate whenever its bucket is full. So
/// for this long after loss without a queue, a fast window proves an unthrottled link only above that
/// rate, or if the mean of that many windows is fast too.
const POLICING_MEMORY: Duration = Duration::from_secs(20);
const MAX_BURST_RATE: f64 = 1.5 * MAX_THROTTLED_RATE;
const MEAN_WINDOW_COUNT: usize = 5;

/// A link that sends this share of its estimate is slow for a reason other than a lack of data.
const BUSY_SHARE: f64 = 0.7;

/// The lossy windows that a measurement of a policer's rate needs.
const MIN_POLICED_WINDOW_COUNT: u32 = 3;

pub(super) struct ThrottleDetector {
    start_time: Instant,
    /// The acknowledged, the lost and the sent bytes at `start_time`.
    start_bytes: [u64; 3],
    score: u8,
    /// When loss without a queue last lowered the estimate.
    pub(super) queueless_loss_time: Option<Instant>,
    /// The delivered rates of the last windows.
    recent_rates: [f64; MEAN_WINDOW_COUNT],
    recovery_end_time: Instant,
    /// The sum of the delivered rates of the lossy windows since `score` was 0, and their number.
    lossy_rate_sum: f64,
    lossy_window_count: u32,
    /// When the last lossy window ended.
    last_loss_time: Instant,
    /// The highest delivered rate of a window since `score` was 0.
    max_rate: f64,
}

impl ThrottleDetector {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            start_bytes: [0; 3],
            score: 0,
            queueless_loss_time: None,
            recent_rates: [0.0; MEAN_WINDOW_COUNT],
            recovery_end_time: now,
            lossy_rate_sum: 0.0,
            lossy_window_count: 0,
            last_loss_time: now,
            max_rate: 0.0,
        }
    }

    /// `line_rate` is the estimate for this link alone, without any owner's limit.
    pub(super) fn advance(&mut self, now: Instant, counters: &AckCounters, line_rate: f64) {
        if now < self.start_time + WINDOW {
            return;
        }
        let acked_bytes = counters.acked_bytes - self.start_bytes[0];
        let lost_bytes = counters.lost_bytes - self.start_bytes[1];
        let sent_bytes = counters.sent_bytes - self.start_bytes[2];
        // Without an acknowledgment, no loss is declared.
        let is_lossy = lost_bytes >= MIN_LOST_BYTES.max(acked_bytes / LOSS_DIVISOR)
            || (acked_bytes == 0 && sent_bytes >= MIN_LOST_BYTES);
        let delivered_rate = acked_bytes as f64 / (now - self.start_time).as_secs_f64();
        let is_severe = is_lossy || line_rate < MIN_SHARED_RATE;
        let may_be_shared = now < self.recovery_end_time
            && lost_bytes <= MAX_SHARED_LOSS_FACTOR * acked_bytes.max(MIN_LOST_BYTES);
        self.recent_rates.rotate_left(1);
        self.recent_rates[MEAN_WINDOW_COUNT - 1] = delivered_rate;
        let mean_rate = self.recent_rates.iter().sum::<f64>() / MEAN_WINDOW_COUNT as f64;
        let may_be_policed =
            self.queueless_loss_time.is_some_and(|time| now < time + POLICING_MEMORY);
        let is_held_back =
            may_be_policed && sent_bytes as f64 >= BUSY_SHARE * line_rate * WINDOW.as_secs_f64();
        let score = match line_rate {
            _ if delivered_rate >= MAX_THROTTLED_RATE => {
                self.recovery_end_time = now + RECOVERY_PERIOD;
                let is_burst = may_be_policed
                    && delivered_rate < MAX_BURST_RATE
                    && mean_rate < MAX_THROTTLED_RATE;
                if is_burst { self.score + u8::from(is_held_back) } else { 0 }
            }
            _ if is_severe && !may_be_shared => self.score + SEVERE_SCORE,
            _ if is_severe || is_held_back => self.score + 1,
            ..MAX_THROTTLED_RATE => self.score + 1,
            _ => self.score.saturating_sub(1),
        };
        self.score = score.min(THROTTLED_SCORE);
        self.max_rate = if score == 0 {
            0.0
        } else {
            self.max_rate.max(delivered_rate.min(MAX_THROTTLED_RATE))
        };
        if score == 0 {
            self.lossy_rate_sum = 0.0;
            self.lossy_window_count = 0;
        } else if is_lossy {
            self.lossy_rate_sum += delivered_rate;
            self.lossy_window_count += 1;
            self.last_loss_time = now;
        }
        self.start_time = now;
        self.start_bytes = [counters.acked_bytes, counters.lost_bytes, counters.sent_bytes];
    }

    pub(super) fn is_throttled(&self) -> bool {
        self.score == THROTTLED_SCORE
    }

    /// Returns the most bytes per second that the link has delivered, if it is or has just been throttled.
    pub(super) fn get_throttled_rate(&self) -> Option<f64> {
        (self.score > THROTTLED_SCORE / 2).then_some(self.max_rate)
    }

    /// Returns when a policer last dropped much, if the link has one.
    pub(super) fn get_policing_time(&self) -> Option<Instant> {
        self.get_policed_rate().map(|_| self.last_loss_time)
    }

    /// Returns the bytes per second that a throttled link delivers under heavy loss, if it has that.
    pub(super) fn get_policed_rate(&self) -> Option<f64> {
        (self.is_throttled() && self.lossy_window_count >= MIN_POLICED_WINDOW_COUNT)
            .then(|| self.lossy_rate_sum / f64::from(self.lossy_window_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nearly_total_loss_is_severe_just_after_a_fast_transfer() {
        for (lost_bytes, expected) in [(32_000, false), (1_000_000, true)] {
            let (start_time, mut counters) = (Instant::now(), AckCounters::default());
            let mut detector = ThrottleDetector::new(start_time);
            for index in 1..=5 {
                counters.acked_bytes += if index == 1 { 2_000_000 } else { 32_000 };
                counters.lost_bytes += lost_bytes;
                detector.advance(start_time + WINDOW * index, &counters, 1e6);
            }
            assert_eq!(detector.is_throttled(), expected);
        }
    }

    #[test]
    fn windows_without_an_acknowledgment_count_as_lossy() {
        let (start_time, mut counters) = (Instant::now(), AckCounters::default());
        let mut detector = ThrottleDetector::new(start_time);
        for index in 1..=4 {
            counters.sent_bytes += 100_000;
            detector.advance(start_time + WINDOW * index, &counters, 1e6);
            assert_eq!(detector.is_throttled(), index == 4);
        }
    }
}
