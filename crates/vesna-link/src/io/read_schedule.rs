//! When the node's loop runs.
//!
//! A wake-up costs more than the packets that it handles, so a busy node ignores arrivals and reads
//! its socket once a tick. Kernel timestamps keep delay samples exact all the same. A socket
//! without them is read on every arrival, or nearly so on TCP.

use std::time::{Duration, Instant};

use crate::event::Stats;
use crate::timing::BULK_TICK;

/// Longer than the protocol's 50 ms search tick, so that one wake-up serves both.
const SEARCH_TICK: Duration = Duration::from_millis(55);

/// Below this many batches per second, waking for each costs no more than a tick.
const MIN_BUSY_BATCH_RATE: f64 = 50.0;

/// A tick is shortened so that about this much arrives in it, which fits Linux's default limit
/// for a socket buffer.
const MAX_TICK_LEN: f64 = 160e3;

/// Below this tick, the node wakes on arrival again.
const MIN_TICK: Duration = Duration::from_millis(2);

/// The least time between two iterations while bulk moves on TCP, which would otherwise wake the
/// node for each segment. It adds to delay samples, so it is no longer than the shortest delay that
/// counts as a queue.
const TCP_READ_INTERVAL: Duration = Duration::from_millis(4);

/// Above this many bytes per second in both directions, 64 Mbit/s, segments arrive in bursts anyway,
/// and [`TCP_READ_INTERVAL`] would lower the rate. See `journal/footprint.md`.
const MAX_DEFERRED_TRAFFIC_RATE: f64 = 8e6;

/// The time constants of the batch rate and of the byte rates, in seconds.
const BATCH_RATE_TIME_CONSTANT: f64 = 0.5;
const BYTE_RATE_TIME_CONSTANT: f64 = 0.05;

pub(crate) struct ReadSchedule {
    pub(crate) iteration_time: Instant,
    batch_rate: f64,
    byte_rate: f64,
    /// The IP bytes that were sent and received on all transports, and their rate.
    traffic_bytes: u64,
    traffic_rate: f64,
}

impl ReadSchedule {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            iteration_time: now,
            batch_rate: 0.0,
            byte_rate: 0.0,
            traffic_bytes: 0,
            traffic_rate: 0.0,
        }
    }

    /// Records an iteration that read `batch_count` batches from friends, with `len` bytes.
    pub(crate) fn record_iteration(
        &mut self,
        now: Instant,
        batch_count: usize,
        len: usize,
        stats: Stats,
    ) {
        let elapsed = now.saturating_duration_since(self.iteration_time).as_secs_f64();
        let update = |rate: f64, amount: usize, time_constant: f64| {
            (rate * time_constant + amount as f64) / (time_constant + elapsed)
        };
        self.batch_rate = update(self.batch_rate, batch_count, BATCH_RATE_TIME_CONSTANT);
        self.byte_rate = update(self.byte_rate, len, BYTE_RATE_TIME_CONSTANT);
        let traffic_bytes = stats.sent_bytes + stats.received_bytes;
        let traffic_len = (traffic_bytes - self.traffic_bytes) as usize;
        self.traffic_rate = update(self.traffic_rate, traffic_len, BYTE_RATE_TIME_CONSTANT);
        self.iteration_time = now;
        self.traffic_bytes = traffic_bytes;
    }

    /// Returns the time until which TCP connections that carry bulk may stay unread.
    pub(crate) fn get_tcp_read_time(&self) -> Option<Instant> {
        (self.traffic_rate < MAX_DEFERRED_TRAFFIC_RATE)
            .then(|| self.iteration_time + TCP_READ_INTERVAL)
    }

    /// Returns the time between reads, or `None` to wake on arrival.
    pub(crate) fn get_tick(&self, has_bulk: bool) -> Option<Duration> {
        let max_tick = if has_bulk { BULK_TICK } else { SEARCH_TICK };
        let tick = (MAX_TICK_LEN / self.byte_rate).min(max_tick.as_secs_f64());
        let tick = Duration::from_secs_f64(tick);
        (self.batch_rate >= MIN_BUSY_BATCH_RATE && tick >= MIN_TICK).then_some(tick)
    }
}
