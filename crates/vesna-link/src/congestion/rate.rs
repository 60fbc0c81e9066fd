//! The rate controller, used once for the uplink and once for each link.
//!
//! It works in epochs, on each epoch's *lowest* queueing delay, which jitter and bursts do not
//! raise. While a queue stands, two samples give the bottleneck's rate exactly: the bytes sent
//! between them, over the time between their arrivals. The controller sends below that rate until
//! the queue is gone, and probes upward only while the rate is fully used. An unused rate is kept,
//! so there is no slow start. Rates are in IP bytes per second, and delays in seconds.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::loss::{EpochBytes, FULL_PACKET_LEN, LossMeter, Overflow};
use super::pacer::FAST_RATE;

/// The time between two decisions.
pub(crate) const EPOCH: Duration = Duration::from_millis(100);

/// Estimates stay between 24 kbit/s and 40 Gbit/s.
const MIN_RATE: f64 = 3e3;
const MAX_RATE: f64 = 5e9;

/// Loss takes an estimate no lower than 64 kbit/s. A policer's delivery rate is far below its own
/// rate just after a burst has emptied its bucket, and an estimate grows slowly at the floor.
const MIN_LOSS_RATE: f64 = 8e3;

/// The delay that counts as a queue on a fast path without jitter. With one burst on top, it must
/// fit a 20 ms buffer.
const MIN_THRESHOLD: f64 = 0.004;

/// Jitter that keeps packets in order delays a busy line by nearly its maximum, which is about this
/// many times the lowest delay of a quiet epoch.
const JITTER_GAIN: f64 = 3.5;
const JITTER_RANGE: Range<f64> = 0.00025..0.012;

/// A standing queue is drained over this time.
const DRAIN_TIME: f64 = 0.4;

/// The drain time on a fast line, whose short buffer keeps every queue too low for [`DRAIN_TIME`].
const FAST_DRAIN_TIME: f64 = 0.1;

/// Against a queue that other traffic keeps full, this share of the rate is kept.
const MIN_DRAIN_FACTOR: f64 = 0.5;

/// A queue at the uplink that has not shrunk in this many epochs of a reduced rate is other traffic's.
const FOREIGN_QUEUE_EPOCH_COUNT: u8 = 15;

/// The share of the peak that is the lowest rate while such a queue stands.
const COMPETING_SHARE: f64 = 0.56;

/// Below this share of the peak, the line itself may have been cut. The rate then rises by this factor
/// per epoch, so that loss ends the attempt before it has cost a whole window.
const DEEP_CUT_SHARE: f64 = 0.1;
const COMPETING_GROWTH: f64 = 1.15;

/// After this many epochs the rate is reduced again, in case the queue has become our own.
const MAX_COMPETING_EPOCH_COUNT: u8 = 250;

/// While we send well below the capacity, loss or queue growth of up to this share is put down to
/// other traffic. Yielding to it again and again would leave us nothing.
const MAX_FOREIGN_EXCESS: f64 = 0.25;

/// The consecutive steps of fast queue growth that show a lower capacity while we send far below
/// the estimate.
const MIN_FAST_GROWTH_COUNT: u8 = 3;

/// The growth per epoch is slow for the first epochs after a queue, and then accelerates. It stays
/// slow near the peak, where the limit probably is, because feedback is several epochs late.
const MIN_GROWTH: f64 = 0.005;
const MAX_GROWTH: f64 = 0.25;
const SLOW_EPOCH_COUNT: i32 = 6;
const NEAR_PEAK: Range<f64> = 0.9..1.15;
const MAX_GROWTH_NEAR_PEAK: f64 = 0.012;

/// A delay spike looks like a lower capacity, so a cut is partly undone once the queue is gone:
/// by this share per epoch, toward a mean of recent capacities that is at most this much higher.
const REBOUND_SHARE: f64 = 0.25;
const MAX_REBOUND: f64 = 1.3;

/// The weight of a congested epoch in that mean.
const RECENT_WEIGHT: f64 = 0.1;

/// After this many epochs of load, one epoch is sent at a lower rate. That empties a queue which is
/// below the threshold, and which would otherwise become part of the base delay.
const PAUSE_PERIOD: u8 = 80;
const PAUSE_FACTOR: f64 = 0.8;

/// An epoch is limited by the rate above the first utilization, and quiet below the second.
const FULL_UTILIZATION: f64 = 0.85;
const QUIET_UTILIZATION: f64 = 0.7;

/// After this many quiet epochs, feedback no longer reflects our own load.
const SETTLED_EPOCH_COUNT: u8 = 4;

/// The queueing delay of one packet, and the bytes that were sent before it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(crate) send_time: Instant,
    pub(crate) sent_bytes: u64,
    pub(crate) delay: f64,
}

/// What an epoch showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    /// No feedback arrived, or the uplink's congestion hid the link's state.
    Unknown,
    /// There is no queue, and part of the rate went unused.
    Light,
    /// There is no queue, and the whole rate was used.
    Full,
    /// There is a queue, or overflow.
    Congested,
}

/// Where a controller sits, which decides how it reads ambiguous evidence.
#[derive(Clone, Copy)]
pub(crate) enum ControllerScope {
    /// One link may cause all of the loss. So loss without delay counts only if several links
    /// overflow, or if one does while it uses the whole rate.
    Uplink(Overflows),
    /// While the uplink is congested, only a queue well above `uplink_delay` is the link's own.
    Link { uplink_delay: Option<f64> },
}

/// Which links had more than random loss in their last epoch.
#[derive(Clone, Copy)]
pub(crate) struct Overflows {
    /// Two links, or the only one.
    pub(crate) is_shared: bool,
    /// One that carries most of the uplink's traffic.
    pub(crate) has_main_link: bool,
}

pub(crate) struct RateController {
    capacity: f64,
    /// The highest capacity that was measured lately, as opposed to reached by probing.
    peak: f64,

    /// The capacity before recent cuts.
    recent_capacity: f64,
    /// The last epoch's queueing delay, or zero if it was below the threshold.
    queue_delay: f64,
    /// The median of quiet epochs' delays.
    jitter: f64,
    full_epoch_count: i32,
    /// How many times in a row the standing queue has grown faster than [`MAX_FOREIGN_EXCESS`].
    fast_growth_count: u8,
    quiet_epoch_count: u8,
    /// The epochs in which the uplink's present queue has not shrunk, although the rate was reduced.
    standing_epoch_count: u8,
    /// The epochs since the last quiet one, modulo [`PAUSE_PERIOD`].
    busy_epoch_count: u8,
    /// This epoch's sample with the lowest delay.
    lowest: Option<Sample>,
    /// An earlier sample of the queue that stands now, or the last one before it.
    anchor: Option<Sample>,
    losses: LossMeter,
    /// Whether the last epoch had more than random loss.
    pub(crate) is_overflowing: bool,
    /// When loss without a queue last lowered the capacity, as a policer's does.
    pub(super) queueless_loss_time: Option<Instant>,
    epoch_start: Instant,
    pub(crate) usage: EpochBytes,
}

impl RateController {
    pub(crate) fn new(now: Instant, capacity: f64) -> Self {
        Self {
            capacity,
            peak: capacity,

            recent_capacity: 0.0,
            queue_delay: 0.0,
            jitter: MIN_THRESHOLD / 2.0,
            full_epoch_count: 0,
            fast_growth_count: 0,
            quiet_epoch_count: 0,
            standing_epoch_count: 0,
            busy_epoch_count: 0,
            lowest: None,
            anchor: None,
            losses: LossMeter::new(),
            is_overflowing: false,
            queueless_loss_time: None,
            epoch_start: now,
            usage: EpochBytes::default(),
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
        let drain_time = if self.peak < FAST_RATE { DRAIN_TIME } else { FAST_DRAIN_TIME };
        let rate = self.capacity * (1.0 - excess / drain_time).clamp(MIN_DRAIN_FACTOR, max_factor);
        if self.is_competing() { rate.max(self.get_competing_rate()) } else { rate }
    }

    pub(crate) fn set_estimates(&mut self, capacity: f64, peak: f64) {
        self.capacity = capacity.clamp(MIN_RATE, MAX_RATE);
        self.peak = peak.clamp(MIN_RATE, MAX_RATE);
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

    pub(crate) fn end_epoch(&mut self, now: Instant, scope: ControllerScope) -> Load {
        let Some(sample) = self.lowest.take() else { return Load::Unknown };
        let duration = (now - std::mem::replace(&mut self.epoch_start, now)).as_secs_f64();
        let usage = std::mem::take(&mut self.usage);
        let utilization = usage.sent / (self.get_rate() * duration);
        let overflow = self.losses.record_epoch(usage, duration);
        self.is_overflowing = overflow.is_some();
        self.estimate_noise(sample, usage, utilization);

        let is_full = utilization > FULL_UTILIZATION;
        let (uplink_delay, is_own_loss, min_packet_count) = match scope {
            ControllerScope::Uplink(links) => {
                (None, links.is_shared || (is_full && links.has_main_link), 2.0)
            }
            // A link that carries a few packets has not caused the queue at its far end.
            ControllerScope::Link { uplink_delay } => (uplink_delay, utilization > 0.5, 8.0),
        };
        let is_standing = self.is_competing()
            || (self.get_rate() < 0.9 * self.capacity && sample.delay >= 0.95 * self.queue_delay);
        let load = if sample.delay > self.get_threshold() + 2.0 * uplink_delay.unwrap_or(0.0) {
            let overflow = overflow.filter(|_| uplink_delay.is_none());
            self.handle_queue(sample, overflow, min_packet_count * FULL_PACKET_LEN);
            Load::Congested
        } else {
            self.queue_delay = 0.0;
            self.anchor = Some(sample);
            match overflow {
                _ if uplink_delay.is_some() => Load::Unknown,
                Some(overflow) if is_own_loss => {
                    self.handle_overflow(sample, overflow);
                    self.queueless_loss_time = Some(now);
                    Load::Congested
                }
                _ if is_full => Load::Full,
                _ => Load::Light,
            }
        };
        let is_shared_queue = matches!(scope, ControllerScope::Uplink(_))
            && self.queue_delay > 0.0
            && overflow.is_none_or(|overflow| overflow.loss < MAX_FOREIGN_EXCESS);
        self.standing_epoch_count = if is_shared_queue {
            (self.standing_epoch_count + u8::from(is_standing)) % MAX_COMPETING_EPOCH_COUNT
        } else {
            0
        };
        if load == Load::Congested {
            self.recent_capacity += RECENT_WEIGHT * (self.capacity - self.recent_capacity);
        }
        self.recent_capacity =
            self.recent_capacity.clamp(self.capacity, MAX_REBOUND * self.capacity);
        match load {
            Load::Full => self.raise_capacity(),
            Load::Light => self.full_epoch_count /= 2,
            Load::Congested => self.full_epoch_count = 0,
            Load::Unknown => {}
        }
        load
    }

    fn is_competing(&self) -> bool {
        self.standing_epoch_count >= FOREIGN_QUEUE_EPOCH_COUNT
    }

    fn get_competing_rate(&self) -> f64 {
        let step_count = self.standing_epoch_count - FOREIGN_QUEUE_EPOCH_COUNT;
        let max_rate = match self.capacity < DEEP_CUT_SHARE * self.peak {
            true => self.capacity * COMPETING_GROWTH.powi(step_count.into()),
            false => f64::INFINITY,
        };
        max_rate.min(COMPETING_SHARE * self.peak)
    }

    fn get_threshold(&self) -> f64 {
        MIN_THRESHOLD + JITTER_GAIN * self.jitter + FULL_PACKET_LEN / self.capacity
    }

    /// Updates the jitter and the random loss, in epochs where we cannot be their cause.
    fn estimate_noise(&mut self, sample: Sample, usage: EpochBytes, utilization: f64) {
        (self.quiet_epoch_count, self.busy_epoch_count) = if utilization < QUIET_UTILIZATION {
            (self.quiet_epoch_count.saturating_add(1), 0)
        } else {
            (0, (self.busy_epoch_count + 1) % PAUSE_PERIOD)
        };
        let is_settled = self.quiet_epoch_count > SETTLED_EPOCH_COUNT;
        if is_settled {
            let factor = if sample.delay > self.jitter { 1.05 } else { 1.0 / 1.05 };
            self.jitter = (self.jitter * factor).clamp(JITTER_RANGE.start, JITTER_RANGE.end);
        }
        // Loss that survives a halved rate is random too.
        if is_settled || self.capacity < self.peak / 2.0 {
            self.losses.record_random_loss(usage);
        }
    }

    fn handle_queue(&mut self, sample: Sample, overflow: Option<Overflow>, min_len: f64) {
        let is_draining = self.get_rate() < 0.9 * self.capacity;
        let had_queue = std::mem::replace(&mut self.queue_delay, sample.delay) > 0.0;
        if !had_queue && self.quiet_epoch_count < SETTLED_EPOCH_COUNT {
            // A short burst ends before its queue can be measured, so the capacity loses the
            // growth of four epochs.
            self.lower_capacity(self.capacity * (1.0 - 4.0 * MIN_GROWTH));
        }
        if let Some(overflow) =
            overflow.filter(|overflow| !is_draining || overflow.loss > MAX_FOREIGN_EXCESS)
        {
            self.lower_capacity(overflow.delivery_rate.max(MIN_LOSS_RATE));
        }

        let anchor = *self.anchor.get_or_insert(sample);
        let send_span = sample.send_time.saturating_duration_since(anchor.send_time).as_secs_f64();
        let growth = sample.delay - anchor.delay;
        let sent_len = sample.sent_bytes.saturating_sub(anchor.sent_bytes) as f64;
        let is_growing = growth > self.get_threshold() / 2.0 && send_span + growth > 0.08;
        // Before a queue stood, the line may have been idle, unless we kept it busy.
        let is_busy = sent_len > 0.9 * self.capacity * send_span;
        // Far below the capacity, a cut is deep, and one or two fast steps may be a delay spike.
        if is_growing || growth < 0.0 || !had_queue {
            let is_fast = is_growing && growth > MAX_FOREIGN_EXCESS * send_span;
            self.fast_growth_count =
                if is_fast && had_queue { self.fast_growth_count.saturating_add(1) } else { 0 };
        }
        let is_overdriven = is_busy || self.fast_growth_count >= MIN_FAST_GROWTH_COUNT;
        if is_growing && is_overdriven && sent_len > min_len {
            self.lower_capacity(sent_len / (send_span + growth));
        }
        if is_growing || !had_queue || growth < 0.0 || send_span > 1.0 {
            self.anchor = Some(sample);
        }
    }

    /// Loss without delay is a policer, a tiny buffer or a very bad line. Only the first two get
    /// better at a lower rate, so moderate loss does not take the rate below a third of the peak.
    fn handle_overflow(&mut self, sample: Sample, overflow: Overflow) {
        if overflow.loss > MAX_FOREIGN_EXCESS / 4.0 {
            // The buffer is full below the threshold, so the threshold is too high.
            self.jitter = (sample.delay / 8.0).clamp(JITTER_RANGE.start, self.jitter);
        }
        let min_rate = if overflow.loss < MAX_FOREIGN_EXCESS { self.peak / 3.0 } else { 0.0 };
        // The delivery rate lags behind a rate that has just grown, and counts no IP headers.
        let rate = overflow.delivery_rate.max(self.capacity * (1.0 - 2.0 * overflow.loss));
        self.lower_capacity(rate.max(min_rate).max(MIN_LOSS_RATE));
    }

    fn lower_capacity(&mut self, rate: f64) {
        self.capacity = self.capacity.min(rate).max(MIN_RATE);
        self.peak = self.peak.max(0.95 * self.capacity);
    }

    fn raise_capacity(&mut self) {
        // Below 240 kbit/s, an epoch lasts as long as the packets between two samples, and counts as several.
        let epoch_count =
            (2.0 * FULL_PACKET_LEN / self.capacity / EPOCH.as_secs_f64()).ceil() as i32;
        self.full_epoch_count = (self.full_epoch_count + epoch_count).min(4 * SLOW_EPOCH_COUNT);
        let growth = MIN_GROWTH * 1.4f64.powi((self.full_epoch_count - SLOW_EPOCH_COUNT).max(0));
        let max_growth = match self.capacity / self.peak {
            ratio if ratio < NEAR_PEAK.start => NEAR_PEAK.start / ratio - 1.0,
            ratio => (ratio - NEAR_PEAK.end).max(0.0),
        };
        let growth = growth.min(max_growth.clamp(MAX_GROWTH_NEAR_PEAK, MAX_GROWTH));
        let rebound = REBOUND_SHARE * (self.recent_capacity / self.capacity - 1.0);
        self.capacity = (self.capacity * (1.0 + growth.max(rebound))).min(MAX_RATE);
    }
}
