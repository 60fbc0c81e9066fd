//! When a link is pinged, and when it is down.
//!
//! A link is *dormant* while it has carried no message for a while and its last ping has been
//! acknowledged. It is then pinged rarely, which keeps a node that only waits cheap on a metered
//! line. The next message or ping ends that state, and starts the timeout.

use std::time::Instant;

use crate::timing::{ACTIVE_PERIOD, DORMANT_PING_INTERVALS, LINK_TIMEOUT, PING_INTERVALS};

pub(super) struct Liveness {
    /// When the last acknowledgment arrived, or dormancy ended.
    last_ack_time: Instant,
    last_ping_time: Instant,
    last_message_time: Instant,
    last_arrival_time: Instant,
}

impl Liveness {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            last_ack_time: now,
            last_ping_time: now,
            last_message_time: now,
            last_arrival_time: now,
        }
    }

    pub(super) fn get_last_ack_time(&self) -> Instant {
        self.last_ack_time
    }

    /// Returns when the link was last known to work. On a dormant link, only one end may be pinging.
    pub(super) fn get_last_proof_time(&self) -> Instant {
        if self.is_dormant() { self.last_arrival_time } else { self.last_ack_time }
    }

    pub(super) fn record_arrival(&mut self, time: Instant) {
        self.last_arrival_time = time;
    }

    pub(super) fn record_ack(&mut self, time: Instant) {
        self.last_ack_time = self.last_ack_time.max(time);
    }

    pub(super) fn record_ping(&mut self, now: Instant) {
        self.end_dormancy(now);
        self.last_ping_time = now;
    }

    /// Records a message in either direction.
    pub(super) fn record_message(&mut self, now: Instant) {
        self.end_dormancy(now);
        self.last_message_time = now;
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        now < self.last_message_time + ACTIVE_PERIOD
    }

    pub(super) fn is_expired(&self, now: Instant) -> bool {
        !self.is_dormant() && now >= self.last_ack_time + LINK_TIMEOUT
    }

    pub(super) fn is_ping_due(&self, now: Instant) -> bool {
        now >= self.get_ping_times()[0]
    }

    pub(super) fn get_timeout(&self) -> Instant {
        let ping_time = self.get_ping_times()[1];
        if self.is_dormant() { ping_time } else { ping_time.min(self.last_ack_time + LINK_TIMEOUT) }
    }

    fn get_ping_times(&self) -> [Instant; 2] {
        match self.is_dormant() {
            // The friend's ping shows that the path works, so one exchange serves both ends.
            true => DORMANT_PING_INTERVALS.map(|interval| self.last_arrival_time + interval),
            false => PING_INTERVALS
                .map(|interval| self.last_ack_time.max(self.last_ping_time) + interval),
        }
    }

    fn is_dormant(&self) -> bool {
        !self.is_active(self.last_ack_time) && self.last_ack_time > self.last_ping_time
    }

    fn end_dormancy(&mut self, now: Instant) {
        if self.is_dormant() {
            self.last_ack_time = now;
        }
    }
}
