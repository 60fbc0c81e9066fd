//! Recognizes a filter that passes the start of each connection and drops the rest, or resets it.
//!
//! An outage ends one connection, and the dials that follow fail too. A crash ends several, but each
//! with another process. So only a series of connections to one process counts.

use std::time::{Duration, Instant};

use crate::timing::LINK_TIMEOUT;

/// A connection that has been acknowledged for this long has not been filtered.
const STABLE_DURATION: Duration = Duration::from_secs(15);

/// The freezes in a row that are reported. After two on UDP, TCP is tried first.
const MIN_FREEZE_COUNT: u32 = 3;

/// A series is forgotten this long after its last freeze. Some filters block an address for 120 s.
const SERIES_LIFETIME: Duration = Duration::from_mins(5);

/// The connections in a row that went silent soon after they came up.
pub(super) struct FreezeSeries {
    freeze_count: u32,
    last_freeze_time: Instant,
    up_time: Instant,
}

impl FreezeSeries {
    pub(super) fn new(now: Instant) -> Self {
        Self { freeze_count: 0, last_freeze_time: now, up_time: now }
    }

    pub(super) fn is_filtered(&self) -> bool {
        self.freeze_count >= MIN_FREEZE_COUNT
    }

    pub(super) fn record_up(&mut self, now: Instant, is_same_process: bool) {
        self.up_time = now;
        if !is_same_process {
            self.freeze_count = 0;
        }
    }

    /// Records a connection that has ended without the friend's notice. If the friend's timeout came
    /// first, this end has been waiting for less than [`LINK_TIMEOUT`]. `is_reset` says that TCP has ended it.
    pub(super) fn record_loss(&mut self, now: Instant, last_ack_time: Instant, is_reset: bool) {
        if (is_reset || now >= last_ack_time + LINK_TIMEOUT / 2) && !self.is_stable(last_ack_time) {
            self.record_freeze(now);
        }
    }

    pub(super) fn record_freeze(&mut self, now: Instant) {
        self.freeze_count += 1;
        self.last_freeze_time = now;
    }

    /// `last_ack_time` is that of the current connection, if there is one.
    pub(super) fn advance(&mut self, now: Instant, last_ack_time: Option<Instant>) {
        if last_ack_time.is_some_and(|time| self.is_stable(time))
            || now >= self.last_freeze_time + SERIES_LIFETIME
        {
            self.freeze_count = 0;
        }
    }

    fn is_stable(&self, last_ack_time: Instant) -> bool {
        last_ack_time >= self.up_time + STABLE_DURATION
    }
}
