//! The pace of a transfer, and the padding that continues it so that its end marks no release.
//!
//! From the first chunk on, padding takes each token of the budget that no other message takes. The
//! rate is therefore the same within files, between them and after the last.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use vesna_proto::{MBIT, Time, TokenBucket, sample_exponential};

/// The share of the spare uplink that a transfer takes. A full line would show in every friend's
/// round trips, and a share of the whole line in the rate of the downloads that the node relays.
const SPARE_SHARE: f64 = 0.25;

/// The rate on a line that has nothing to spare.
const MIN_RATE: f64 = 0.1 * MBIT;

/// The time for which an unused share can be saved, which covers a late timer.
const BURST_S: f64 = 0.02;

/// The distribution of the duration after the last chunk. It is exponential, and thus memoryless:
/// a restart draws again, and only the fact that padding runs is stored.
const MEAN_DURATION: Duration = Duration::from_secs(2 * 3600);
const MAX_DURATION: Duration = Duration::from_secs(12 * 3600);

/// The most that one interval between two messages counts, which excludes the time offline.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Pacer {
    budget: TokenBucket,
    /// Whether a message has found the budget empty since [`Self::start_poll`].
    is_message_waiting: bool,
    /// `None` from each chunk until the next message of padding.
    countdown: Option<Countdown>,
    rng: StdRng,
}

/// The rest of the padding's duration, as of its last message.
struct Countdown {
    remaining: Duration,
    updated_at: Time,
}

impl Pacer {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            budget: TokenBucket::new(MIN_RATE, 0.0),
            is_message_waiting: false,
            countdown: None,
            rng: StdRng::from_seed(seed),
        }
    }

    /// Sets what the relay leaves of the uplink, in bytes per second.
    pub(crate) fn set_spare_rate(&mut self, spare_rate: f64) {
        let rate = (spare_rate * SPARE_SHARE).max(MIN_RATE);
        self.budget.set_rate(rate, rate * BURST_S);
    }

    pub(crate) fn start_poll(&mut self) {
        self.is_message_waiting = false;
    }

    /// Takes `len` bytes of the budget. If it is in debt, returns false and sets the timeout.
    pub(crate) fn try_send(&mut self, now: Time, len: usize) -> bool {
        let is_ready = self.is_ready(now);
        if is_ready {
            self.record_sent(len);
        }
        is_ready
    }

    /// Returns whether the budget allows a message, and sets the timeout if not.
    pub(crate) fn is_ready(&mut self, now: Time) -> bool {
        self.is_message_waiting = self.budget.refill(now) < 0.0;
        !self.is_message_waiting
    }

    pub(crate) fn record_sent(&mut self, len: usize) {
        self.budget.take(len as f64);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        // The added microsecond covers the rounding of the ready time.
        let get_time = || self.budget.get_ready_time(1.0) + Duration::from_micros(1);
        self.is_message_waiting.then(get_time)
    }

    /// Starts the duration of the padding anew. The caller does this for each chunk.
    pub(crate) fn restart_countdown(&mut self) {
        self.countdown = None;
    }

    /// Counts the time since the last message of padding, and returns whether any remains.
    pub(crate) fn advance_countdown(&mut self, now: Time) -> bool {
        let countdown = self.countdown.get_or_insert_with(|| Countdown {
            remaining: sample_exponential(MEAN_DURATION, MAX_DURATION, &mut self.rng),
            updated_at: now,
        });
        let interval = (now - countdown.updated_at).min(MAX_COUNTED_INTERVAL);
        countdown.remaining = countdown.remaining.saturating_sub(interval);
        countdown.updated_at = now;
        !countdown.remaining.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_lasts_two_hours_online_on_average_and_twelve_at_most() {
        const TRIAL_COUNT: u32 = 1000;
        let mut pacer = Pacer::new([0; 32]);
        let mut now = Time::ZERO;
        let mut durations = Vec::new();
        for _ in 0..TRIAL_COUNT {
            pacer.restart_countdown();
            let mut message_count = 0;
            while pacer.advance_countdown(now) {
                // Each message follows a day offline.
                now = now + Duration::from_secs(24 * 3600);
                message_count += 1;
            }
            durations.push(MAX_COUNTED_INTERVAL * message_count);
        }
        let mean = durations.iter().sum::<Duration>() / TRIAL_COUNT;
        assert!(mean.abs_diff(MEAN_DURATION) < MEAN_DURATION / 10, "{mean:?}");
        assert!(durations.iter().any(|duration| *duration < Duration::from_secs(600)));
        assert!(durations.iter().all(|duration| *duration <= MAX_DURATION + MAX_COUNTED_INTERVAL));
    }
}
