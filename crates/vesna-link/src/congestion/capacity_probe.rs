//! Capacity probes, which measure a path's rate before any bulk has moved.
//!
//! A probe is a burst of padding. The narrowest line on the path spreads it out, and the receiver
//! reports the spacing. The first probe on a link is short, and each next one is sized from the
//! last result, until one lasts long enough for jitter not to matter.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use super::delay::{DelayMeter, Stamp};

/// A probe should take this many seconds to pass the bottleneck.
const TARGET_DURATION: f64 = 0.035;

/// A result is final if the probe took at least this many seconds.
const MIN_DURATION: f64 = 0.02;

const MIN_PACKET_COUNT: u16 = 6;
const FIRST_PACKET_COUNT: u16 = 12;

/// One second of 300 kbit/s, and a third of the smallest socket buffer.
const MAX_BURST_PACKET_COUNT: u16 = 32;

/// A probe is at most this many times as long as the last.
const MAX_GROWTH: u16 = 8;

/// 24 ms at 100 Mbit/s. Faster paths are left to the rate controller.
const MAX_PACKET_COUNT: u16 = 256;

/// Under a rate limit, a probe has at most this many seconds of that limit.
pub(super) const MAX_LIMITED_DURATION: f64 = 0.1;

/// A rate that has grown by this factor since its last probe is measured again, since the probe
/// was too low, and a new one is quicker than more growth.
pub(crate) const REMEASURE_GROWTH: f64 = 1.12;

/// The receiver reports an incomplete probe after a silence of this many times the mean gap, within
/// these bounds. The upper one is for a first packet, and exceeds the gap of a line of 32 kbit/s.
const REPORT_GAP_COUNT: u32 = 2;
const REPORT_TIMEOUTS: [Duration; 2] = [Duration::from_millis(80), Duration::from_millis(400)];

/// A probe that has been arriving for this long is reported at once, since more would add no accuracy.
const MAX_ARRIVAL_DURATION: Duration = Duration::from_millis(250);

/// A result needs four packets, or two with this many seconds between them, which jitter does not
/// explain. The buffer of such a line may hold no more.
const MIN_SLOW_GAP: f64 = 0.04;

/// What each packet of a probe carries.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    pub(crate) probe_index: u16,
    pub(crate) packet_count: u16,
}

/// What the receiver saw.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ProbeReport {
    pub(crate) probe_index: u16,
    pub(crate) packet_count: u16,
    /// The last arrival, on the receiver's clock.
    pub(crate) last_stamp: Stamp,
    /// The mean time between arrivals, without the probe's head and tail.
    pub(crate) gap_nanos: u32,
}

impl ProbeReport {
    /// Returns whether few packets have arrived, and without a queue, as from a slow policer's bucket.
    pub(crate) fn is_short_burst(&self) -> bool {
        let duration = f64::from(self.gap_nanos) * 1e-9 * f64::from(self.packet_count);
        self.packet_count <= MAX_BURST_PACKET_COUNT && duration < MIN_DURATION / 2.0
    }
}

/// A measured rate, in IP bytes per second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProbeResult {
    pub(crate) rate: f64,
    /// Whether the probe was long enough to be accurate.
    pub(crate) is_final: bool,
    /// The IP bytes that arrived.
    pub(crate) received_len: f64,
    /// Whether more was lost than random loss explains.
    pub(crate) has_overflow: bool,
}

#[derive(Default)]
pub(crate) struct ProbeSender {
    next_index: u16,
    /// The length of the next probe, while a measurement is incomplete.
    next_packet_count: Option<u16>,
    /// Whether any probe has been reported.
    has_result: bool,
    /// The most packets that the last probe was allowed.
    max_packet_count: u16,
    /// The unreported probe, its send stamp and the IP length of its packets.
    pending: Option<(Probe, Stamp, usize)>,
}

impl ProbeSender {
    /// Plans a probe of packets with `packet_len` IP bytes, for a path that is expected to carry
    /// `expected_rate` and may carry `limit`.
    pub(crate) fn start(
        &mut self,
        stamp: Stamp,
        packet_len: usize,
        expected_rate: f64,
        limit: f64,
    ) -> Probe {
        self.max_packet_count = ((limit * MAX_LIMITED_DURATION / packet_len as f64) as u16)
            .clamp(MIN_PACKET_COUNT, MAX_PACKET_COUNT);
        let max_count = if self.has_result { MAX_PACKET_COUNT } else { FIRST_PACKET_COUNT };
        let packet_count =
            self.next_packet_count.unwrap_or(count_packets(expected_rate, packet_len));
        let packet_count =
            packet_count.clamp(MIN_PACKET_COUNT, max_count.min(self.max_packet_count));
        self.next_index = self.next_index.wrapping_add(1);
        let probe = Probe { probe_index: self.next_index, packet_count };
        self.pending = Some((probe, stamp, packet_len));
        probe
    }

    /// Ends the measurement without a result if less than a quarter of a long probe has arrived.
    /// Returns whether it did.
    pub(crate) fn discard_dropped_probe(&mut self, report: ProbeReport) -> bool {
        let dropped = self.pending.take_if(|(probe, ..)| {
            probe.probe_index == report.probe_index
                && probe.packet_count > FIRST_PACKET_COUNT
                && report.packet_count < probe.packet_count / 4
        });
        self.next_packet_count.take_if(|_| dropped.is_some());
        dropped.is_some()
    }

    pub(crate) fn handle_report(
        &mut self,
        report: ProbeReport,
        delays: &DelayMeter,
    ) -> Option<ProbeResult> {
        let (probe, stamp, packet_len) =
            self.pending.take_if(|(probe, ..)| probe.probe_index == report.probe_index)?;
        let received_count = f64::from(report.packet_count.min(probe.packet_count));
        let gap = f64::from(report.gap_nanos) * 1e-9;
        if received_count < if gap < MIN_SLOW_GAP { 4.0 } else { 2.0 } {
            return None;
        }
        // Another queue on the path can compress the probe, but cannot make it arrive earlier.
        let transit = delays.subtract_base(report.last_stamp.wrapping_sub(stamp))?.as_secs_f64();
        let spread = gap * received_count;
        let duration = spread.max(transit / 1.3).max(0.001);
        let received_len = received_count * packet_len as f64;
        let rate = received_len / duration;
        let is_final = probe.packet_count == self.max_packet_count
            || (duration >= MIN_DURATION && self.has_result)
            || duration >= 2.0 * MIN_DURATION;
        // A shaper lets a short probe pass at any speed.
        let next_count = count_packets(rate, packet_len).min(MAX_GROWTH * probe.packet_count);
        self.next_packet_count = (!is_final).then_some(next_count);
        self.has_result = true;
        let has_overflow = received_count < 0.93 * f64::from(probe.packet_count) - 2.0;
        Some(ProbeResult { rate, is_final, received_len, has_overflow })
    }
}

fn count_packets(rate: f64, packet_len: usize) -> u16 {
    (rate * TARGET_DURATION / packet_len as f64) as u16
}

#[derive(Default)]
pub(crate) struct ProbeReceiver {
    current: Option<Probe>,
    arrival_times: Vec<Instant>,
    /// Tells the packets of `current` from their replays.
    nonces: HashSet<[u8; 8]>,
    is_reported: bool,
}

impl ProbeReceiver {
    /// Returns whether the packet, whose nonce starts with `nonce`, is neither late nor a replay.
    pub(crate) fn handle_probe(&mut self, time: Instant, probe: Probe, nonce: [u8; 8]) -> bool {
        let age = self.current.map_or(1, |old| probe.probe_index.wrapping_sub(old.probe_index));
        if age as i16 > 0 {
            *self = Self { current: Some(probe), ..Self::default() };
        } else if age != 0 {
            return false;
        }
        let is_fresh = self.nonces.len() < MAX_PACKET_COUNT.into() && self.nonces.insert(nonce);
        if is_fresh && !self.is_reported {
            self.arrival_times.push(time);
        }
        is_fresh
    }

    pub(crate) fn get_report_time(&self) -> Option<Instant> {
        let (times, [min_timeout, max_timeout]) = (&self.arrival_times, REPORT_TIMEOUTS);
        let last_time = *times.last()?;
        let span = last_time.saturating_duration_since(times[0]);
        if times.len() >= self.current?.packet_count.into() || span >= MAX_ARRIVAL_DURATION {
            return Some(last_time);
        }
        let timeout = (span * REPORT_GAP_COUNT).checked_div(times.len() as u32 - 1);
        Some(last_time + timeout.unwrap_or(max_timeout).clamp(min_timeout, max_timeout))
    }

    pub(crate) fn poll_report(&mut self, now: Instant, delays: &DelayMeter) -> Option<ProbeReport> {
        self.get_report_time().filter(|&time| time <= now)?;
        let times = std::mem::take(&mut self.arrival_times);
        self.is_reported = true;
        // A shaper lets the head pass at once, and jitter smears both ends.
        let middle = &times[times.len() / 4..times.len() - times.len() / 10];
        let span = middle.last()?.saturating_duration_since(*middle.first()?);
        let gap = span / (middle.len() as u32 - 1).max(1);
        Some(ProbeReport {
            probe_index: self.current?.probe_index,
            packet_count: times.len() as u16,
            last_stamp: delays.get_stamp(*times.last()?),
            gap_nanos: gap.as_nanos().try_into().unwrap_or(u32::MAX),
        })
    }
}
