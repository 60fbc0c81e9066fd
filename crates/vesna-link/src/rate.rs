//! The rate controller, used once for the uplink and once for each link.
//!
//! It works in epochs, on each epoch's *lowest* queueing delay, which jitter and bursts do not
//! raise. While a queue stands, two samples give the bottleneck's rate exactly: the bytes sent
//! between them, over the time between their arrivals. The controller sends below that rate until
//! the queue is gone, and probes upward, ever faster, only while the rate is fully used. An unused
//! rate is kept, so there is no slow start. Rates are in IP bytes per second.

use std::time::{Duration, Instant};

/// The time between two decisions.
pub(crate) const EPOCH: Duration = Duration::from_millis(100);

/// No estimate goes below 64 kbit/s.
const MIN_RATE: f64 = 8e3;

/// No estimate goes above 40 Gbit/s.
const MAX_RATE: f64 = 5e9;

/// The delay that counts as a queue on a fast path without jitter, in seconds. With one burst on
/// top, it must fit a 20 ms buffer.
const MIN_THRESHOLD: f64 = 0.004;

/// The floor of the jitter estimate, which moves by factors, in seconds.
const MIN_JITTER: f64 = 0.00025;

/// The most that jitter adds to the threshold, in seconds.
const MAX_JITTER_ALLOWANCE: f64 = 0.04;

/// A standing queue is drained over this many seconds.
const DRAIN_TIME: f64 = 0.4;

/// Against a queue that other traffic keeps full, this share of the rate is kept.
const MIN_DRAIN_FACTOR: f64 = 0.5;

/// More loss than this is taken for overflow. It leaves room for two bad lines, unless a standing
/// queue makes overflow likely.
const MAX_RANDOM_LOSS: f64 = 0.07;
const MAX_RANDOM_LOSS_WITH_QUEUE: f64 = 0.02;

/// While we send well below the capacity, loss or queue growth of up to this share is put down to
/// other traffic. Yielding to it again and again would leave us nothing.
const MAX_FOREIGN_EXCESS: f64 = 0.25;

/// The growth per epoch: slow for the first epochs after a queue, then accelerating.
const MIN_GROWTH: f64 = 0.005;
const MAX_GROWTH: f64 = 0.25;
const SLOW_EPOCH_COUNT: i32 = 6;

/// After this many epochs of load, one epoch is sent at a lower rate. That empties a queue which is
/// below the threshold, and which would otherwise become part of the base delay.
const PAUSE_PERIOD: u8 = 80;
const PAUSE_FACTOR: f64 = 0.8;

/// An epoch that uses this share of the rate is limited by it.
const FULL_UTILIZATION: f64 = 0.85;

const FULL_PACKET_LEN: f64 = 1480.0;

/// The queueing delay of one packet, in seconds, and the bytes that were sent before it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(crate) send_time: Instant,
    pub(crate) sent_bytes: u64,
    pub(crate) delay: f64,
}

/// Bytes by outcome.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub(crate) sent: f64,
    pub(crate) acked: f64,
    pub(crate) lost: f64,
}

/// What an epoch showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    /// No feedback arrived.
    Unknown,
    /// There is no queue, and part of the rate went unused.
    Light,
    /// There is no queue, and the whole rate was used.
    Full,
    /// There is a queue, or heavy loss.
    Congested,
}

/// Where a controller sits, which decides how it reads ambiguous evidence.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// Loss without delay counts only at the full rate or if `is_loss_shared`, since one link may
    /// cause all of it.
    Uplink { is_loss_shared: bool },
    /// A queue is the link's own only if it is well above `uplink_delay`, in seconds.
    Link { uplink_delay: f64 },
}

pub(crate) struct RateController {
    capacity: f64,
    /// The highest capacity measured lately.
    peak: f64,
    /// The last epoch's queueing delay in seconds, or zero if it was below the threshold.
    queue_delay: f64,
    /// The median of the epochs' delays under light load, in seconds.
    jitter: f64,
    full_epoch_count: i32,
    /// The epochs since the rate was last mostly used.
    idle_epoch_count: u8,
    /// The epochs since the rate was last mostly unused, modulo [`PAUSE_PERIOD`].
    busy_epoch_count: u8,
    /// This epoch's sample with the lowest delay.
    lowest: Option<Sample>,
    /// An earlier sample of the queue that stands now, or the last one before it.
    anchor: Option<Sample>,
    /// Whether the last epoch had more than random loss.
    pub(crate) is_overflowing: bool,
    epoch_start: Instant,
    pub(crate) usage: Usage,
    /// The usage and duration of recent epochs, with exponential decay.
    history: (Usage, f64),
}

impl RateController {
    pub(crate) fn new(now: Instant, capacity: f64) -> Self {
        Self {
            capacity,
            peak: capacity,
            queue_delay: 0.0,
            jitter: 0.002,
            full_epoch_count: 0,
            idle_epoch_count: 0,
            busy_epoch_count: 0,
            lowest: None,
            anchor: None,
            is_overflowing: false,
            epoch_start: now,
            usage: Usage::default(),
            history: Default::default(),
        }
    }

    pub(crate) fn get_capacity(&self) -> f64 {
        self.capacity
    }

    pub(crate) fn get_peak(&self) -> f64 {
        self.peak
    }

    pub(crate) fn get_queue_delay(&self) -> f64 {
        self.queue_delay
    }

    /// Returns the rate at which to send.
    pub(crate) fn get_rate(&self) -> f64 {
        let excess = (self.queue_delay - self.get_threshold() / 2.0).max(0.0);
        let max_factor = if self.busy_epoch_count == PAUSE_PERIOD - 1 { PAUSE_FACTOR } else { 1.0 };
        self.capacity * (1.0 - excess / DRAIN_TIME).clamp(MIN_DRAIN_FACTOR, max_factor)
    }

    /// Replaces the estimates.
    pub(crate) fn set_estimates(&mut self, capacity: f64, peak: f64) {
        self.capacity = capacity.clamp(MIN_RATE, MAX_RATE);
        self.peak = peak.clamp(self.capacity, MAX_RATE);
    }

    pub(crate) fn record_sample(&mut self, sample: Sample) {
        if self.lowest.is_none_or(|lowest| sample.delay < lowest.delay) {
            self.lowest = Some(sample);
        }
    }

    /// Returns whether every sample of this epoch so far shows a queue.
    pub(crate) fn is_queue_suspected(&self) -> bool {
        self.lowest.is_some_and(|lowest| lowest.delay > self.get_threshold())
    }

    pub(crate) fn end_epoch(&mut self, now: Instant, scope: Scope) -> Load {
        let Some(sample) = self.lowest.take() else { return Load::Unknown };
        let duration = (now - std::mem::replace(&mut self.epoch_start, now)).as_secs_f64();
        let usage = std::mem::take(&mut self.usage);
        let utilization = usage.sent / (self.get_rate() * duration);
        let overflow_rate = self.update_history(usage, duration);
        self.is_overflowing = overflow_rate.is_some();

        let (uplink_delay, is_uplink, is_own_loss) = match scope {
            Scope::Uplink { is_loss_shared } => {
                (0.0, true, is_loss_shared || utilization > FULL_UTILIZATION)
            }
            Scope::Link { uplink_delay } => (uplink_delay, false, utilization > 0.5),
        };
        self.update_jitter(sample, utilization);
        let load = if sample.delay > self.get_threshold() + 2.0 * uplink_delay {
            if self.queue_delay == 0.0 && self.idle_epoch_count < 3 {
                // A short burst ends before its queue can be measured, so it takes back the growth.
                self.lower_capacity(self.capacity * (1.0 - 4.0 * MIN_GROWTH));
            }
            self.handle_queue(sample, overflow_rate, is_uplink);
            Load::Congested
        } else {
            (self.queue_delay, self.anchor) = (0.0, Some(sample));
            match overflow_rate {
                _ if uplink_delay > 0.0 => Load::Unknown,
                Some(rate) if is_own_loss => {
                    // The buffer is full below the threshold, so the threshold is too high.
                    self.jitter = self.jitter.min(sample.delay / 8.0).max(MIN_JITTER);
                    self.handle_overflow(rate);
                    Load::Congested
                }
                _ if utilization > FULL_UTILIZATION => Load::Full,
                _ => Load::Light,
            }
        };
        match load {
            Load::Full => self.grow(),
            Load::Light => self.full_epoch_count /= 2,
            Load::Congested => self.full_epoch_count = 0,
            Load::Unknown => {}
        }
        load
    }

    fn get_threshold(&self) -> f64 {
        let jitter_allowance = (3.5 * self.jitter).min(MAX_JITTER_ALLOWANCE);
        MIN_THRESHOLD + jitter_allowance + FULL_PACKET_LEN / self.capacity
    }

    /// Tracks the median, in epochs whose delay cannot come from our own traffic.
    fn update_jitter(&mut self, sample: Sample, utilization: f64) {
        (self.idle_epoch_count, self.busy_epoch_count) = match utilization < 0.7 {
            true => (self.idle_epoch_count.saturating_add(1), 0),
            false => (0, (self.busy_epoch_count + 1) % PAUSE_PERIOD),
        };
        if self.idle_epoch_count > 4 {
            let factor = if sample.delay > self.jitter { 1.05 } else { 1.0 / 1.05 };
            self.jitter = (self.jitter * factor).clamp(MIN_JITTER, MAX_JITTER_ALLOWANCE);
        }
    }

    /// Returns the recent delivery rate, if the recent loss is too high to be random.
    fn update_history(&mut self, usage: Usage, duration: f64) -> Option<f64> {
        let (history, history_duration) = &mut self.history;
        let decay = if history.acked + history.lost > 40.0 * FULL_PACKET_LEN { 0.6 } else { 0.8 };
        history.acked = history.acked * decay + usage.acked;
        history.lost = history.lost * decay + usage.lost;
        *history_duration = *history_duration * decay + duration;
        let max_loss = match self.queue_delay {
0.0 => MAX_RANDOM_LOSS,
delay if delay < 0.1 * DRAIN_TIME => MAX_RANDOM_LOSS_WITH_QUEUE,
_ => MAX_FOREIGN_EXCESS,
};
        let expected_loss = max_loss * (history.acked + history.lost);
        let is_overflow = usage.lost > 0.0 && history.lost > expected_loss + 3.0 * FULL_PACKET_LEN;
        is_overflow.then_some(history.acked / *history_duration)
    }

    fn handle_queue(&mut self, sample: Sample, overflow_rate: Option<f64>, is_uplink: bool) {
        let had_queue = std::mem::replace(&mut self.queue_delay, sample.delay) > 0.0;
        if let Some(rate) = overflow_rate {
            self.lower_capacity(rate);
        }
        let anchor = *self.anchor.get_or_insert(sample);
        let send_span = sample.send_time.saturating_duration_since(anchor.send_time).as_secs_f64();
        let growth = sample.delay - anchor.delay;
        let bytes = sample.sent_bytes.saturating_sub(anchor.sent_bytes) as f64;
        let is_growing = growth > self.get_threshold() / 2.0 && send_span + growth > 0.08;
        if is_growing {
            // A queue that grows slowly while we send far below the capacity is somebody else's,
            // and so is one on a link that carries a few packets. Before a queue stood, the line
            // may have been idle, unless we kept it busy.
            let is_busy = bytes > 0.9 * self.capacity * send_span;
            let min_bytes = if is_uplink { 2.0 } else { 8.0 } * FULL_PACKET_LEN;
            if (is_busy || (had_queue && growth > MAX_FOREIGN_EXCESS * send_span)) && bytes > min_bytes {
                self.lower_capacity(bytes / (send_span + growth));
            }
        }
        if is_growing || !had_queue || growth < 0.0 || send_span > 1.0 {
            self.anchor = Some(sample);
        }
    }

    /// Loss without delay is a policer, a tiny buffer or a very bad line. Only the first two get
    /// better at a lower rate, so moderate loss does not take the rate below a third of the peak.
    fn handle_overflow(&mut self, delivery_rate: f64) {
        let is_moderate = self.history.0.lost < self.history.0.acked / 3.0;
        self.lower_capacity(delivery_rate.max(if is_moderate { self.peak / 3.0 } else { 0.0 }));
    }

    fn lower_capacity(&mut self, rate: f64) {
        self.capacity = self.capacity.min(rate).max(MIN_RATE);
    }

    fn grow(&mut self) {
        self.full_epoch_count = (self.full_epoch_count + 1).min(4 * SLOW_EPOCH_COUNT);
        let growth = MIN_GROWTH * 1.4f64.powi((self.full_epoch_count - SLOW_EPOCH_COUNT).max(0));
        self.set_estimates(self.capacity * (1.0 + growth.min(MAX_GROWTH)), self.peak);
    }
}
