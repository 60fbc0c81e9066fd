//! The rate control of one link: its estimate, its pacers and its window.
//!
//! Rates are in IP bytes per second.

use std::time::{Duration, Instant};

use vesna_proto::LinkId;

use super::capacity_probe::{Probe, ProbeReport, ProbeSender, REMEASURE_GROWTH};
use super::delay::{DelayMeter, Departure, Stamp};
use super::pacer::{Lead, Pacer};
use super::rate::{ControllerScope, Load, RateController, Sample};
use super::uplink::{MIN_PROBE_LIMIT, Uplink};

/// A link's rate until its first probe has been reported: 6 Mbit/s.
const INITIAL_RATE: f64 = 750e3;

/// The lowest share of its download limit that a friend can impose: 8 kbit/s.
pub(crate) const MIN_FRIEND_LIMIT: f64 = 1e3;

/// How many probes in a row may give no final result.
const MAX_PROBE_COUNT: u8 = 6;

/// The window covers the round trip and this many seconds of ticks, delayed ACKs and queues on the
/// way back. The pacers set the rate; the window only stops a link whose feedback has stopped.
const WINDOW_SLACK: f64 = 0.25;
const MIN_WINDOW: usize = 32 << 10;

/// Until a probe has measured the link, its window is this and the acknowledged bytes, as in slow start.
/// The initial rates are 25 times those of a line of 64 kbit/s, which would repair that loss for a minute.
const INITIAL_WINDOW: usize = 8 << 10;

/// Half of the socket buffer that a friend requests, so an overloaded friend drops nothing.
const MAX_WINDOW: usize = 2 << 20;

/// The share of a friend's download limit for searches: while the link carries bulk, and otherwise.
/// The rest of the second lets bulk start.
const SEARCH_SHARES: (f64, f64) = (0.5, 0.75);

/// The bytes of control and search messages that wait for a flush, or for a friend's stream credit.
/// Further ones stay in the caller's queues, which bound their bytes and their age.
const MAX_PRIORITY_LEN: usize = 256 << 10;

pub(crate) struct Path {
    link: LinkId,
    pub(super) controller: RateController,
    pacer: Pacer,
    /// Keeps searches to [`SEARCH_SHARES`] of `friend_limit`.
    search_pacer: Pacer,
    /// Our share of the friend's download limit.
    friend_limit: f64,
    min_round_trip: Duration,
    in_flight_bytes: usize,
    /// See [`INITIAL_WINDOW`].
    unmeasured_window: usize,
    probe_sender: ProbeSender,
    /// The probes that this link may still send to complete a measurement.
    remaining_probe_count: u8,
    /// The capacity after the last measurement.
    measured_capacity: Option<f64>,
}

/// What acknowledgments and timers have shown since the last feedback, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Feedback {
    pub(crate) acked_bytes: u64,
    pub(crate) lost_bytes: u64,
    /// As of the last acknowledgment.
    pub(crate) in_flight_bytes: u64,
}

impl Path {
    pub(crate) fn new(now: Instant, link: LinkId) -> Self {
        Self {
            link,
            controller: RateController::new(now, INITIAL_RATE),
            pacer: Pacer::new(now, INITIAL_RATE),
            search_pacer: Pacer::new(now, INITIAL_RATE),
            friend_limit: f64::INFINITY,
            min_round_trip: Duration::ZERO,
            in_flight_bytes: 0,
            unmeasured_window: INITIAL_WINDOW,
            probe_sender: ProbeSender::default(),
            remaining_probe_count: MAX_PROBE_COUNT,
            measured_capacity: None,
        }
    }

    /// Returns the rate that this link could carry by itself.
    pub(crate) fn get_capacity(&self) -> f64 {
        self.controller.get_capacity().min(self.friend_limit)
    }

    /// Returns the rate that this link could carry by itself if neither owner had set a limit.
    pub(crate) fn get_line_rate(&self, uplink: &Uplink) -> f64 {
        self.controller.get_capacity().min(uplink.controller.get_capacity())
    }

    /// Like [`Self::get_line_rate`], for the highest rate that has been measured lately.
    pub(crate) fn get_line_peak(&self, uplink: &Uplink) -> f64 {
        self.controller.get_peak().min(uplink.controller.get_peak())
    }

    /// Returns when loss without a queue last lowered the estimate of this link or of the uplink.
    pub(crate) fn get_queueless_loss_time(&self, uplink: &Uplink) -> Option<Instant> {
        self.controller.queueless_loss_time.max(uplink.controller.queueless_loss_time)
    }

    /// Returns the estimates of this link and of the uplink, without either owner's limit.
    pub(crate) fn get_estimates(&self, uplink: &Uplink) -> [f64; 2] {
        [self.controller.get_capacity(), uplink.controller.get_capacity()]
    }

    /// Returns the lower of the two owners' limits.
    pub(crate) fn get_limit(&self, uplink: &Uplink) -> f64 {
        self.friend_limit.min(uplink.limit)
    }

    pub(crate) fn set_friend_limit(&mut self, bytes_per_s: u32) {
        self.friend_limit = f64::from(bytes_per_s).max(MIN_FRIEND_LIMIT);
    }

    /// Drains the pacers up to `now`.
    pub(crate) fn advance(
        &mut self,
        now: Instant,
        min_round_trip: Duration,
        lead: Lead,
        has_bulk: bool,
    ) {
        self.min_round_trip = min_round_trip;
        self.pacer.advance(now, self.controller.get_rate().min(self.friend_limit), lead);
        let share = if has_bulk { SEARCH_SHARES.0 } else { SEARCH_SHARES.1 };
        let search_rate = self.friend_limit.min(f64::from(u32::MAX)) * share;
        self.search_pacer.advance(now, search_rate, Lead::default());
    }

    /// Returns whether a control message may follow `queued_len` bytes of priority messages.
    pub(crate) fn has_control_budget(&self, queued_len: usize) -> bool {
        self.pacer.get_priority_budget().min(MAX_PRIORITY_LEN) > queued_len
            && self.get_window() + MIN_WINDOW > self.in_flight_bytes + queued_len
    }

    /// Returns whether a search message may follow `queued_len` bytes of priority messages.
    pub(crate) fn has_search_budget(&self, queued_len: usize) -> bool {
        self.has_control_budget(queued_len) && self.search_pacer.get_priority_budget() > 0
    }

    /// Returns the bytes of bulk that may leave now.
    pub(crate) fn get_bulk_budget(&self) -> usize {
        let window = self.get_bulk_window();
        self.pacer.get_bulk_budget().min(window.saturating_sub(self.in_flight_bytes))
    }

    /// Returns when the pacer will have drained, if the pacer and not the window holds bulk back.
    pub(crate) fn get_resume_time(&self, has_waiting_bulk: bool) -> Option<Instant> {
        let is_paced = self.pacer.get_bulk_budget() == 0 || has_waiting_bulk;
        (is_paced && self.in_flight_bytes < self.get_bulk_window())
            .then(|| self.pacer.get_drain_time())
    }

    pub(crate) fn charge_search(&mut self, len: usize) {
        self.search_pacer.charge(len);
    }

    /// Records that `ip_len` bytes have left, of which `data_len` await an acknowledgment.
    pub(crate) fn charge(&mut self, ip_len: usize, data_len: usize) {
        self.in_flight_bytes += data_len;
        self.pacer.charge(ip_len);
        self.controller.usage.sent += ip_len as f64;
    }

    pub(crate) fn record_feedback(&mut self, feedback: Feedback, uplink: &mut Uplink) {
        for controller in [&mut self.controller, &mut uplink.controller] {
            controller.usage.acked += feedback.acked_bytes as f64;
            controller.usage.lost += feedback.lost_bytes as f64;
        }
        self.unmeasured_window =
            self.unmeasured_window.saturating_add(feedback.acked_bytes as usize);
        self.in_flight_bytes = match feedback.acked_bytes {
            0 => self.in_flight_bytes.saturating_sub(feedback.lost_bytes as usize),
            _ => feedback.in_flight_bytes as usize,
        };
    }

    /// Records the queueing `delay` of the packet that left at `departure`.
    pub(crate) fn record_delay(
        &mut self,
        departure: Departure,
        delay: Duration,
        uplink: &mut Uplink,
    ) {
        let (send_time, delay) = (departure.time, delay.as_secs_f64());
        uplink.record_sample(
            self.link,
            Sample {
                send_time,
                sent_bytes: departure.node_bytes,
                delay: (delay - departure.lead_delay).max(0.0),
            },
        );
        // A link with few packets would take the other links' bursts for a queue of its own.
        let delay = (delay - departure.burst_delay).max(0.0);
        self.controller.record_sample(Sample {
            send_time,
            sent_bytes: departure.link_bytes,
            delay,
        });
    }

    pub(super) fn end_epoch(&mut self, now: Instant, uplink_delay: Option<f64>) {
        let load = self.controller.end_epoch(now, ControllerScope::Link { uplink_delay });
        let (capacity, peak) = (self.controller.get_capacity(), self.controller.get_peak());
        match load {
            // The other senders to this friend come and go, so a share that we lost is returned.
            Load::Light => {
                self.controller.set_estimates(peak.clamp(capacity, capacity * 1.05), peak)
            }
            Load::Congested => self.controller.set_estimates(capacity, peak * 0.995),
            Load::Full
                if self.measured_capacity.is_none_or(|old| capacity > REMEASURE_GROWTH * old) =>
            {
                self.measured_capacity = Some(capacity);
                self.restart_probes();
            }
            Load::Full | Load::Unknown => {}
        }
    }

    pub(crate) fn is_measured(&self) -> bool {
        self.measured_capacity.is_some()
    }

    pub(crate) fn restart_probes(&mut self) {
        self.remaining_probe_count = MAX_PROBE_COUNT;
    }

    /// Returns whether this link has a measurement to complete, and may send a probe for it.
    pub(crate) fn is_probe_pending(&self) -> bool {
        self.remaining_probe_count > 0 && self.friend_limit >= MIN_PROBE_LIMIT
    }

    /// Plans a probe that leaves at `stamp`, in packets of `packet_len` IP bytes.
    pub(crate) fn start_probe(
        &mut self,
        now: Instant,
        stamp: Stamp,
        packet_len: usize,
        uplink: &mut Uplink,
    ) -> Probe {
        self.remaining_probe_count -= 1;
        uplink.record_probe(now);
        let expected_rate = self.get_capacity().min(uplink.get_capacity());
        let limit = self.get_limit(uplink);
        self.probe_sender.start(stamp, packet_len, expected_rate, limit)
    }

    /// See [`ProbeSender::discard_dropped_probe`].
    pub(crate) fn discard_dropped_probe(
        &mut self,
        report: ProbeReport,
        uplink: &mut Uplink,
    ) -> bool {
        let is_dropped = self.probe_sender.discard_dropped_probe(report);
        if is_dropped {
            self.remaining_probe_count = 0;
            uplink.finish_probe();
        }
        is_dropped
    }

    pub(crate) fn handle_probe_report(
        &mut self,
        report: ProbeReport,
        delays: &DelayMeter,
        uplink: &mut Uplink,
    ) {
        let result = self.probe_sender.handle_report(report, delays);
        uplink.handle_probe_result(result);
        if let Some(result) = result.filter(|result| result.is_final) {
            // If our own line spread the probe, the friend's line is at least that fast.
            let is_uplink_bound = result.rate > 0.8 * uplink.controller.get_capacity();
            let mut rate = result.rate * if is_uplink_bound { 1.2 } else { 1.0 };
            let mut peak = rate;
            if self.measured_capacity.is_some() {
                // A later probe may have met other traffic, and the controller finds a real
                // decrease.
                (rate, peak) = (
                    rate.max(self.controller.get_capacity()),
                    rate.max(self.controller.get_peak()),
                );
            }
            self.controller.set_estimates(rate, peak);
            self.measured_capacity = Some(rate);
            self.remaining_probe_count = 0;
        }
    }

    fn get_bulk_window(&self) -> usize {
        self.get_window().min(if self.is_measured() { MAX_WINDOW } else { self.unmeasured_window })
    }

    fn get_window(&self) -> usize {
        let duration = self.min_round_trip.as_secs_f64() + WINDOW_SLACK;
        ((self.pacer.get_rate() * duration) as usize).clamp(MIN_WINDOW, MAX_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fast_link_queues_at_most_256_kib_of_priority_messages() {
        let now = Instant::now();
        let mut path = Path::new(now, LinkId::from_bytes([1; 6]));
        path.controller.set_estimates(100e6, 100e6);
        path.advance(now, Duration::from_millis(20), Lead::default(), false);
        assert!(path.has_control_budget(255 << 10));
        assert!(!path.has_control_budget(256 << 10) && !path.has_search_budget(256 << 10));
    }
}
