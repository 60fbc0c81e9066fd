//! The node's own line: one pacer for all links, and the search for its rate.
//!
//! A queue in the modem delays every link, and a queue at a friend's downlink delays one. So the
//! uplink's controller takes the lowest delay over all links, and believes a queue only when two
//! links show it. Rates are in IP bytes per second.

use std::time::{Duration, Instant};

use vesna_proto::LinkId;

use super::capacity_probe::{MAX_LIMITED_DURATION, ProbeResult, REMEASURE_GROWTH};
use super::handshakes::HandshakeBudget;
use super::pacer::{Lead, Pacer};
use super::rate::{ControllerScope, Load, Overflows, RateController, Sample};

/// The rate until the first probe has been reported: 1.6 Mbit/s.
const INITIAL_RATE: f64 = 200e3;

/// The lowest limit that is applied: 32 kbit/s. Acknowledgments and keepalives need about half.
pub(crate) const MIN_LIMIT: f64 = 4e3;

/// Under a limit below 1 Mbit/s, no probe is sent, since one would break the limit.
pub(crate) const MIN_PROBE_LIMIT: f64 = 125e3;

/// A second link that has not shown a queue after this long is not waited for.
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_millis(600);

/// How often an uplink with spare rate is measured again: if it is well below its peak, and if not.
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_secs(3);
const ROUTINE_PROBE_INTERVAL: Duration = Duration::from_secs(300);

/// The longest wait for a probe's report.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// How many probes decide the first estimate. Later ones can only raise it.
const MAX_PROBE_RATE_COUNT: usize = 12;

/// The lead, as a multiple of the mean lateness beyond [`TIMER_RESOLUTION`].
const LEAD_GAIN: f64 = 3.0;

/// The lateness of an idle system's timers, in seconds.
const TIMER_RESOLUTION: f64 = 0.001;

/// The share of the modem's buffer that bulk may fill.
const MAX_BUFFER_SHARE: f64 = 0.7;

/// The most seconds of bulk in the modem, behind which searches wait.
const MAX_BACKLOG: f64 = 0.04;

pub(crate) struct Uplink {
    pub(super) controller: RateController,
    pub(crate) pacer: Pacer,
    pub(crate) handshakes: HandshakeBudget,
    pub(super) limit: f64,
    /// The mean seconds by which the process wakes late.
    lateness: f64,
    /// The bytes of one probe that have passed the modem, which its buffer therefore holds.
    buffer_len: f64,
    /// The final results of the first probes, in ascending order.
    probe_rates: Vec<f64>,
    /// Whether the controller has cut a probe's estimate, which says more than any probe.
    is_load_tested: bool,
    /// The first link with a sample in this epoch, and whether another link has one too.
    sources: Option<(LinkId, bool)>,
    /// The capacity when the last measurement began or ended.
    measured_capacity: f64,
    last_epoch_time: Instant,
    last_load: Load,
    last_probe_time: Option<Instant>,
    is_probe_pending: bool,
}

impl Uplink {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            controller: RateController::new(now, INITIAL_RATE),
            pacer: Pacer::new(now, INITIAL_RATE),
            handshakes: HandshakeBudget::new(now),
            limit: f64::INFINITY,
            lateness: 0.0,
            buffer_len: 0.0,
            probe_rates: Vec::new(),
            is_load_tested: false,
            sources: None,
            measured_capacity: INITIAL_RATE,
            last_epoch_time: now,
            last_load: Load::Unknown,
            last_probe_time: None,
            is_probe_pending: false,
        }
    }

    pub(crate) fn set_limit(&mut self, limit: f64) {
        self.limit = limit.max(MIN_LIMIT);
        self.handshakes.set_limit(self.limit);
    }

    /// Returns how long `len` bytes take at the owner's limit.
    pub(crate) fn get_limit_delay(&self, len: f64) -> Duration {
        Duration::from_secs_f64(len / self.limit)
    }

    /// Starts from `rate`, until the first measurement.
    pub(crate) fn set_initial_rate(&mut self, rate: f64) {
        self.controller.set_estimates(rate, rate);
    }

    /// Undoes the cuts that throttled UDP may have caused, up to the rate of an unmeasured line.
    pub(crate) fn restore_rate(&mut self) {
        let (capacity, peak) = (self.controller.get_capacity(), self.controller.get_peak());
        self.controller.set_estimates(capacity.max(peak.min(INITIAL_RATE)), peak);
    }

    /// Returns whether every sample of this epoch so far shows a queue.
    pub(crate) fn is_queue_suspected(&self) -> bool {
        self.controller.is_queue_suspected()
    }

    /// Returns the rate that the node can use when no queue of its own stands.
    pub(crate) fn get_capacity(&self) -> f64 {
        self.controller.get_capacity().max(self.controller.get_rate()).min(self.limit)
    }

    pub(crate) fn advance(&mut self, now: Instant) {
        self.pacer.advance(now, self.controller.get_rate().min(self.limit), self.get_lead());
    }

    /// Records that the process woke `lateness` after its timer.
    pub(crate) fn record_lateness(&mut self, lateness: Duration) {
        self.lateness += (lateness.as_secs_f64().min(MAX_BACKLOG) - self.lateness) / 32.0;
    }

    pub(crate) fn get_lead(&self) -> Lead {
        let max_len = MAX_BACKLOG * self.pacer.get_rate();
        Lead {
            target: (LEAD_GAIN * (self.lateness - TIMER_RESOLUTION)).clamp(0.0, MAX_BACKLOG),
            max_backlog: (MAX_BUFFER_SHARE * self.buffer_len).min(max_len),
        }
    }

    pub(crate) fn charge(&mut self, ip_len: usize) {
        self.pacer.charge(ip_len);
        self.controller.usage.sent += ip_len as f64;
    }

    /// Like [`Self::charge`], but under a limit the pacer is charged gradually.
    pub(crate) fn charge_handshake(&mut self, ip_len: usize, is_dialer: bool) {
        if !self.handshakes.is_limited() {
            return self.charge(ip_len);
        }
        self.handshakes.charge(ip_len, is_dialer);
        self.controller.usage.sent += ip_len as f64;
    }

    /// Charges the pacer with the handshakes' share of the time up to `now`.
    pub(crate) fn charge_handshake_share(&mut self, now: Instant) {
        self.pacer.charge(self.handshakes.advance(now).round() as usize);
    }

    /// Returns whether the limit leaves room to retransmit a dial that has had no reply.
    pub(crate) fn may_repeat_dials(&self) -> bool {
        self.limit >= MIN_PROBE_LIMIT
    }

    pub(crate) fn record_sample(&mut self, link: LinkId, sample: Sample) {
        let (first, is_confirmed) = self.sources.get_or_insert((link, false));
        *is_confirmed |= *first != link;
        self.controller.record_sample(sample);
    }

    /// Ends the uplink's epoch, unless it shows a queue that no second link has confirmed yet.
    pub(super) fn end_own_epoch(&mut self, now: Instant, link_count: usize, overflows: Overflows) {
        let is_confirmed = link_count < 2 || self.sources.is_some_and(|(_, confirmed)| confirmed);
        let is_overdue = now - self.last_epoch_time > MAX_CONFIRMATION_DELAY;
        if is_confirmed || is_overdue || !self.controller.is_queue_suspected() {
            self.sources = None;
            self.last_epoch_time = now;

            match self.controller.end_epoch(now, ControllerScope::Uplink(overflows)) {
                Load::Unknown => {}
                load => self.last_load = load,
            }
            let is_cut = self.controller.get_capacity() < 0.9 * self.measured_capacity;
            self.is_load_tested |= is_cut && !self.probe_rates.is_empty();
        }
    }

    /// Returns the seconds that the modem needs for what has been sent.
    pub(crate) fn get_burst_delay(&self) -> f64 {
        self.pacer.get_backlog() / self.controller.get_capacity()
    }

    /// Returns the delay of the modem's queue in seconds, if the uplink is congested.
    pub(super) fn get_congestion(&self) -> Option<f64> {
        (self.last_load == Load::Congested).then(|| self.controller.get_queue_delay())
    }

    /// Returns whether a probe may leave now. Probes must not overlap in the modem.
    pub(crate) fn is_probe_allowed(&self, now: Instant) -> bool {
        let is_overdue = self.last_probe_time.is_none_or(|time| now - time > PROBE_TIMEOUT);
        self.limit >= MIN_PROBE_LIMIT
            && (!self.is_probe_pending || is_overdue)
            && self.pacer.get_bulk_budget() > 0
    }

    /// Returns whether the uplink should be measured again.
    pub(super) fn is_probe_due(&self, now: Instant) -> bool {
        let capacity = self.controller.get_capacity();
        let is_reduced = capacity < 0.8 * self.controller.get_peak() || self.probe_rates.is_empty();
        let interval = if is_reduced { RECOVERY_PROBE_INTERVAL } else { ROUTINE_PROBE_INTERVAL };
        capacity < self.limit
            && match self.last_load {
                Load::Light => self.last_probe_time.is_some_and(|time| now - time > interval),
                Load::Full => capacity > REMEASURE_GROWTH * self.measured_capacity,
                Load::Congested | Load::Unknown => false,
            }
    }

    pub(crate) fn record_probe(&mut self, now: Instant) {
        self.last_probe_time = Some(now);
        self.is_probe_pending = true;
        self.measured_capacity = self.controller.get_capacity();
    }

    /// Records that the probe has left the modem. The remaining backlog keeps the owner's limit.
    pub(super) fn finish_probe(&mut self) {
        self.is_probe_pending = false;
        self.pacer.truncate_backlog(MAX_LIMITED_DURATION);
    }

    pub(crate) fn handle_probe_result(&mut self, result: Option<ProbeResult>) {
        self.is_probe_pending = false;
        let Some(ProbeResult { rate, is_final, received_len, has_overflow }) = result else {
            return;
        };
        self.finish_probe();
        self.buffer_len =
            if has_overflow { received_len } else { self.buffer_len.max(received_len) };
        let (capacity, peak) = (self.controller.get_capacity(), self.controller.get_peak());
        if !is_final {
            // This only keeps the first probes from waiting for the pacer.
            if self.probe_rates.is_empty() {
                self.controller.set_estimates(capacity.max(rate / 2.0).min(4.0 * capacity), peak);
            }
        } else if self.probe_rates.len() < MAX_PROBE_RATE_COUNT && !self.is_load_tested {
            // Results far below the best have met a narrower line than ours; the rest are noisy.
            let rates = &mut self.probe_rates;
            rates.insert(rates.partition_point(|&other| other < rate), rate);
            let start = rates.partition_point(|&other| other < 0.65 * rates[rates.len() - 1]);
            let median = rates[start.midpoint(rates.len())];
            self.controller.set_estimates(median, median);
        } else {
            // The peak decays, so that a line that stays slower is not measured for ever.
            self.controller.set_estimates(capacity.max(0.9 * rate), rate.max(0.99 * peak));
        }
        self.measured_capacity = self.controller.get_capacity();
    }
}
