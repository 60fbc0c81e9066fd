//! Measures TCP beside throttled UDP, before it may replace that.
//!
//! A provider that throttles all protocols harms TCP more than UDP, and every move interrupts the
//! link. So an end whose UDP is throttled first sends padding on the TCP handshake, and withholds
//! its `Hello` unless that is acknowledged clearly faster. A policer's bucket lets the start pass at
//! any rate, so a trial has several rounds, and each must pass. Rates are in bytes per second.

use std::time::{Duration, Instant};

use crate::transport::Context;
use crate::transport::connection::Connection;
use crate::transport::quic::session::Session;
use crate::transport::signal::Signal;

/// The longest round.
const DURATION: Duration = Duration::from_secs(3);

/// The rounds before the last one deliver at least this many bytes, unless they are too many.
const MAX_BUCKET_LEN: usize = 128 << 10;
const MAX_ROUND_COUNT: usize = 3;

/// TCP must deliver this many times the rate of UDP, and at least [`MIN_RATE`].
const MIN_GAIN: f64 = 1.5;
const MIN_RATE: f64 = 24e3;

/// Under an owner's limit, this share of it suffices, if that is this many times the rate of UDP.
const LIMIT_SHARE: f64 = 0.7;
const MIN_LIMITED_GAIN: f64 = 1.25;

/// Padding leaves at this many times the required rate, and as much faster in each further round. So a
/// trial on a free line ends within the 4 s for which release 0.3.0 keeps a handshake.
const PACING_GAIN: f64 = 2.0;

/// The padding in flight covers the shortest round trip and this time. On a line that fails the trial,
/// more would fill the buffer, and TCP would go on retransmitting it for many seconds.
const WINDOW_SLACK: Duration = Duration::from_millis(100);

const PADDING_LEN: usize = 3 << 10;
const TICK: Duration = Duration::from_millis(20);

/// The most padding of one iteration. It is half of what TLS buffers for a blocked connection.
const MAX_BURST_LEN: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TrialState {
    Running,
    Passed,
    Failed,
}

pub(super) struct TcpTrial {
    start_time: Instant,
    update_time: Instant,
    /// With the current one.
    remaining_round_count: usize,
    pacing_rate: f64,
    limit: f64,
    required_len: usize,
    window_len: usize,
    sent_len: usize,
    start_acked_bytes: u64,
}

impl TcpTrial {
    /// Starts a trial on `session`, if `connection` runs on throttled UDP.
    pub(super) fn start(
        now: Instant,
        connection: &Connection,
        session: &Session,
        context: &Context,
    ) -> Option<Self> {
        let udp_rate = connection.get_throttled_udp_rate(context)?;
        let limit = connection.path.get_limit(&context.uplink);
        let limited_rate = (LIMIT_SHARE * limit).max(MIN_LIMITED_GAIN * udp_rate);
        let required_rate = (MIN_GAIN * udp_rate).max(MIN_RATE).min(limited_rate);
        let required_len = (required_rate * DURATION.as_secs_f64()) as usize;
        let pacing_rate = (PACING_GAIN * required_rate).min(limit);
        // The round trips of the new handshake include the queue that it has caused.
        let round_trip = connection.session.quic.connection.as_ref()?.min_rtt();
        let window_len = (pacing_rate * (round_trip + WINDOW_SLACK).as_secs_f64()) as usize;
        Some(Self {
            start_time: now,
            update_time: now,
            remaining_round_count: (1 + MAX_BUCKET_LEN.div_ceil(required_len)).min(MAX_ROUND_COUNT),
            pacing_rate,
            limit,
            required_len,
            window_len: window_len.min(required_len / 3).max(2 * PADDING_LEN),
            sent_len: 0,
            start_acked_bytes: session.quic.get_ack_counters().acked_bytes,
        })
    }

    pub(super) fn get_timeout(&self) -> Instant {
        self.update_time + TICK
    }

    /// Queues the padding that is due on `session`.
    pub(super) fn advance(&mut self, now: Instant, session: &mut Session) -> TrialState {
        self.update_time = now;
        let acked_len = session.quic.get_ack_counters().acked_bytes - self.start_acked_bytes;
        if acked_len >= self.required_len as u64 {
            if self.remaining_round_count == 1 {
                return TrialState::Passed;
            }
            self.start_round(now);
            return self.advance(now, session);
        }
        if now >= self.start_time + DURATION {
            return TrialState::Failed;
        }
        let max_len = ((self.pacing_rate * (now - self.start_time).as_secs_f64()) as usize)
            .min(acked_len as usize + self.window_len)
            .min(self.sent_len + MAX_BURST_LEN)
            .min(self.required_len);
        while self.sent_len < max_len && session.carrier.is_bulk_ready() {
            session.push_signal(&Signal::Padding(PADDING_LEN));
            self.sent_len += PADDING_LEN;
        }
        TrialState::Running
    }

    fn start_round(&mut self, now: Instant) {
        self.remaining_round_count -= 1;
        self.start_time = now;
        self.start_acked_bytes += self.required_len as u64;
        self.sent_len = self.sent_len.saturating_sub(self.required_len);
        self.pacing_rate = (PACING_GAIN * self.pacing_rate).min(self.limit);
        self.window_len = (2 * self.window_len).min(self.required_len / 3).max(self.window_len);
    }
}
