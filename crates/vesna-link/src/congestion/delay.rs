//! One-way queueing delay, measured without synchronized clocks.
//!
//! Every masked packet carries its send time. The receiver echoes the packet with the lowest
//! arrival time minus send time since its own last packet. The sender subtracts the lowest such
//! value of the last half minute, which removes the clock offset and the propagation delay.
//! Unlike a round trip, the result is blind to the reverse path and to delayed reads and ACKs.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A time in units of [`STAMP_UNIT`]. It wraps after 8.4 s, longer than a link may be silent.
pub(crate) type Stamp = u16;

const STAMP_UNIT: Duration = Duration::from_micros(128);

/// The base delay is the minimum of this period and the last. A longer one would let clock drift
/// (up to 100 ppm) and route changes pass for a queue for longer.
const BASE_PERIOD: Duration = Duration::from_secs(15);

/// Half of the range of a [`Stamp`]; older entries would be ambiguous.
const MAX_LOG_AGE: Duration = Duration::from_secs(4);

/// One-way delay feedback. All fields are [`Stamp`] units, and wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Trailer {
    /// When this packet was sent, on its sender's clock.
    pub(crate) send_stamp: u16,
    /// The `send_stamp` of the least delayed packet that the sender received recently.
    pub(crate) echo_stamp: u16,
    /// That packet's arrival time minus its `send_stamp`, including the offset of the two clocks.
    pub(crate) echo_delay: u16,
}

/// What had been sent when a packet left, in IP bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Departure {
    pub(crate) time: Instant,
    pub(crate) link_bytes: u64,
    pub(crate) node_bytes: u64,
    /// How long the packet should wait in the modem behind our own burst, in seconds.
    pub(crate) burst_delay: f64,
    /// The seconds of `burst_delay` that are the uplink's lead.
    pub(crate) lead_delay: f64,
}

pub(crate) struct DelayMeter {
    epoch: Instant,
    /// The stamp and raw delay to echo.
    echo: (Stamp, Stamp),
    is_echo_sent: bool,
    /// One entry for each stamp sent and not yet echoed, oldest first.
    departures: VecDeque<(Stamp, Departure)>,
    /// The lowest raw delays of the current and the previous period.
    base_delays: Option<[Stamp; 2]>,
    base_period_end: Instant,
}

impl DelayMeter {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            echo: (0, 0),
            is_echo_sent: true,
            departures: VecDeque::new(),
            base_delays: None,
            base_period_end: now + BASE_PERIOD,
        }
    }

    /// Never returns 0, which in an echo means that nothing has arrived yet.
    pub(crate) fn get_stamp(&self, time: Instant) -> Stamp {
        let micros = time.saturating_duration_since(self.epoch).as_micros() as u64;
        ((micros / STAMP_UNIT.as_micros() as u64) as Stamp).max(1)
    }

    /// Returns the trailer for packets that leave now.
    pub(crate) fn record_departure(&mut self, departure: Departure) -> Trailer {
        let send_stamp = self.get_stamp(departure.time);
        while self
            .departures
            .pop_front_if(|(_, old)| departure.time - old.time > MAX_LOG_AGE)
            .is_some()
        {}
        if self.departures.back().is_none_or(|&(stamp, _)| stamp != send_stamp) {
            self.departures.push_back((send_stamp, departure));
        }
        self.is_echo_sent = true;
        Trailer { send_stamp, echo_stamp: self.echo.0, echo_delay: self.echo.1 }
    }

    /// Returns the departure that `trailer` echoes for the first time, and its queueing delay.
    pub(crate) fn record_arrival(
        &mut self,
        time: Instant,
        trailer: Trailer,
    ) -> Option<(Departure, Duration)> {
        let delay = self.get_stamp(time).wrapping_sub(trailer.send_stamp);
        if std::mem::take(&mut self.is_echo_sent) || is_less(delay, self.echo.1) {
            self.echo = (trailer.send_stamp, delay);
        }

        let mut echoed = None;
        while let Some((stamp, departure)) = self.departures.pop_front_if(|(stamp, _)| {
            trailer.echo_stamp != 0 && !is_less(trailer.echo_stamp, *stamp)
        }) {
            echoed = (stamp == trailer.echo_stamp).then_some(departure);
        }
        let departure = echoed?;
        let [current, previous] = self.base_delays.get_or_insert([trailer.echo_delay; 2]);
        if time >= self.base_period_end {
            self.base_period_end = time + BASE_PERIOD;
            *previous = std::mem::replace(current, trailer.echo_delay);
        } else if is_less(trailer.echo_delay, *current) {
            *current = trailer.echo_delay;
        }
        Some((departure, self.subtract_base(trailer.echo_delay)?))
    }

    /// Converts the friend's arrival stamp minus our send stamp to a queueing delay.
    pub(crate) fn subtract_base(&self, delay: Stamp) -> Option<Duration> {
        let [current, previous] = self.base_delays?;
        let base = if is_less(current, previous) { current } else { previous };
        Some(STAMP_UNIT * (delay.wrapping_sub(base) as i16).max(0) as u32)
    }

    /// Discards the base delay, after the path has changed.
    pub(crate) fn reset_base(&mut self) {
        self.base_delays = None;
    }
}

/// Compares two stamps that are less than half of their range apart.
pub(crate) fn is_less(left: Stamp, right: Stamp) -> bool {
    (left.wrapping_sub(right) as i16) < 0
}
