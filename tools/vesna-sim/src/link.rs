//! One end of a link: its connection state and its congestion window.
//!
//! Each connection has a generation number. An end that loses the connection raises it, and the
//! other end adopts the higher number, so both see the link go down before it comes up again and
//! no message crosses from one connection to the next.

use std::ops::Range;
use std::time::Duration;

use vesna_link::timing::{ACTIVE_PERIOD, DORMANT_PING_INTERVALS, LINK_TIMEOUT, PING_INTERVALS};
use vesna_proto::LinkId;
use vesna_scenario::Line;

use crate::NodeId;
use crate::packet::{Header, PACKET_LEN};

/// The delay of a link between lines that have none.
pub(crate) const MIN_DELAY: Duration = Duration::from_millis(1);

/// The longest that an end sends nothing. A link that is down is dialled at the same interval.
const HEARTBEAT_INTERVAL: Duration = PING_INTERVALS[0];

/// The queueing delay that a window aims for.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(25);

const INITIAL_WINDOW: f64 = 10.0 * PACKET_LEN as f64;
const MIN_WINDOW: f64 = 2.0 * PACKET_LEN as f64;

/// A node's end of the link to one friend.
pub(crate) struct LinkEnd {
    pub(crate) id: LinkId,
    pub(crate) friend: NodeId,
    /// The index of this link among the friend's links.
    pub(crate) remote_index: usize,
    /// The one-way delay, without jitter and queueing.
    pub(crate) delay: Duration,
    /// The most that jitter adds to `delay`.
    pub(crate) jitter: Duration,
    /// What the friend can receive, which a real link measures.
    pub(crate) max_bits_per_s: u64,
    /// The rate at which the friend's capacity probes would arrive.
    pub(crate) receive_bits_per_s: u64,
    pub(crate) connection: Connection,
    pub(crate) window: Window,
    /// Packets that this end sends before this time are lost.
    pub(crate) cut_until: Duration,
    /// When the newest packet reaches the friend. Later packets do not overtake it.
    pub(crate) last_arrival: Duration,
    /// For the Control and the Search lane, when the newest received message becomes readable.
    pub(crate) readable_at: [Duration; 2],
    /// The payload bytes that still fit into the packet being filled in this iteration.
    pub(crate) packet_free_len: usize,
}

impl LinkEnd {
    /// Creates the end at the first of `lines`, of an established link to the second.
    pub(crate) fn new(id: LinkId, friend: NodeId, remote_index: usize, lines: [&Line; 2]) -> Self {
        let [own, remote] = lines;
        let to_duration = |millis: f64| Duration::from_secs_f64(millis / 1000.0);
        Self {
            id,
            friend,
            remote_index,
            delay: to_duration(own.delay_ms + remote.delay_ms).max(MIN_DELAY),
            jitter: to_duration(own.jitter_ms + remote.jitter_ms),
            max_bits_per_s: (remote.down_kbit * 1000.0) as u64,
            receive_bits_per_s: (remote.up_kbit.min(own.down_kbit) * 1000.0) as u64,
            connection: Connection::default(),
            window: Window::default(),
            cut_until: Duration::ZERO,
            last_arrival: Duration::ZERO,
            readable_at: [Duration::ZERO; 2],
            packet_free_len: 0,
        }
    }
}

/// The handshake and liveness of a link. The default is an established connection.
pub(crate) struct Connection {
    generation: u32,
    has_heard: bool,
    is_up: bool,
    last_received_at: Duration,
    heartbeat_at: Duration,
    /// The time in which messages keep the link from being dormant.
    active_span: Range<Duration>,
}

/// What a received packet did to a connection.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Transition {
    pub(crate) went_down: bool,
    pub(crate) went_up: bool,
    /// Whether the packet belongs to the current connection.
    pub(crate) is_current: bool,
}

impl Default for Connection {
    fn default() -> Self {
        Self {
            generation: 0,
            has_heard: true,
            is_up: true,
            last_received_at: Duration::ZERO,
            heartbeat_at: HEARTBEAT_INTERVAL,
            active_span: Duration::ZERO..ACTIVE_PERIOD,
        }
    }
}

impl Connection {
    pub(crate) fn is_up(&self) -> bool {
        self.is_up
    }

    /// Returns the header for a packet that is sent at `now`.
    pub(crate) fn prepare_header(&mut self, now: Duration) -> Header {
        self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        Header { generation: self.generation, has_heard: self.has_heard }
    }

    pub(crate) fn is_current(&self, header: Header) -> bool {
        header.generation == self.generation
    }

    pub(crate) fn handle_header(&mut self, arrived_at: Duration, header: Header) -> Transition {
        if header.generation < self.generation {
            return Transition::default();
        }
        let went_down = header.generation > self.generation && self.is_up;
        if header.generation > self.generation {
            self.reset();
            self.generation = header.generation;
        }
        let went_up = header.has_heard && !self.is_up;
        if went_up || !self.has_heard {
            self.heartbeat_at = Duration::ZERO;
        }
        self.has_heard = true;
        self.is_up |= went_up;
        self.last_received_at = self.last_received_at.max(arrived_at);
        Transition { went_down, went_up, is_current: true }
    }

    /// Abandons the connection and dials at once.
    pub(crate) fn reset(&mut self) {
        self.generation += 1;
        self.has_heard = false;
        self.is_up = false;
        self.heartbeat_at = Duration::ZERO;
    }

    pub(crate) fn is_silent(&self, now: Duration) -> bool {
        self.is_up && now >= self.get_expiry_time()
    }

    /// Records a message in either direction.
    pub(crate) fn record_message(&mut self, now: Duration) {
        let start = if now < self.active_span.end { self.active_span.start } else { now };
        self.active_span = start..now + ACTIVE_PERIOD;
    }

    /// Returns the latest time at which a real link is down if it hears nothing more. The timeout
    /// of a dormant link starts with its next ping or message.
    fn get_expiry_time(&self) -> Duration {
        let ping_at = self.last_received_at + DORMANT_PING_INTERVALS[1];
        let is_dormant = self.last_received_at >= self.active_span.end;
        let start = if is_dormant {
            ping_at
        } else {
            self.active_span.start.clamp(self.last_received_at, ping_at)
        };
        start + LINK_TIMEOUT
    }

    pub(crate) fn is_heartbeat_due(&self, now: Duration) -> bool {
        now >= self.heartbeat_at
    }

    pub(crate) fn get_next_timeout(&self) -> Duration {
        match self.is_up {
            true => self.heartbeat_at.min(self.get_expiry_time()),
            false => self.heartbeat_at,
        }
    }
}

/// A delay-based congestion window over the Bulk lane. It ignores loss, as the real one does.
pub(crate) struct Window {
    limit: f64,
    in_flight: f64,
    is_in_slow_start: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self { limit: INITIAL_WINDOW, in_flight: 0.0, is_in_slow_start: true }
    }
}

impl Window {
    pub(crate) fn is_open(&self) -> bool {
        self.in_flight < self.limit
    }

    pub(crate) fn handle_sent(&mut self, wire_len: usize) {
        self.in_flight += wire_len as f64;
    }

    pub(crate) fn handle_ack(&mut self, wire_len: usize, round_trip: Duration, wait: Duration) {
        let acked = wire_len as f64;
        self.is_in_slow_start &= wait < TARGET_QUEUE_DELAY / 2;
        let gain = match self.is_in_slow_start {
            true => 0.5,
            false => {
                ((round_trip + TARGET_QUEUE_DELAY).div_duration_f64(round_trip + wait) - 1.0) / 2.0
            }
        };
        let was_limited = self.in_flight >= self.limit;
        if gain < 0.0 || was_limited {
            self.limit = (self.limit + gain * acked.min(self.limit)).max(MIN_WINDOW);
        }
        self.in_flight -= acked;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reset_at_one_end_takes_both_ends_down_and_up() {
        let now = Duration::from_secs(1);
        let (mut dialer, mut friend) = (Connection::default(), Connection::default());
        let stale_header = friend.prepare_header(now);
        dialer.reset();
        assert!(!dialer.handle_header(now, stale_header).is_current);

        let transition = friend.handle_header(now, dialer.prepare_header(now));
        assert_eq!(transition, Transition { went_down: true, went_up: false, is_current: true });
        assert!(friend.is_heartbeat_due(now));
        assert!(dialer.handle_header(now, friend.prepare_header(now)).went_up);
        assert!(friend.handle_header(now, dialer.prepare_header(now)).went_up);
        assert!(friend.is_silent(now + LINK_TIMEOUT));
    }

    #[test]
    fn dormant_link_times_out_from_its_next_ping_or_message() {
        let (mut connection, now) = (Connection::default(), Duration::from_secs(100));
        connection.handle_header(now, Connection::default().prepare_header(now));
        assert_eq!(connection.get_expiry_time().as_secs(), 114);
        connection.record_message(Duration::from_secs(102));
        assert_eq!(connection.get_expiry_time().as_secs(), 107);
    }
}
