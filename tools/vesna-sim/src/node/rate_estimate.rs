//! The rate that a node takes its uplink to have.
//!
//! A real node measures that rate, and raises its estimate until a queue forms. So a full line
//! delivers less than the estimate, and the difference looks like spare capacity.

use std::time::Duration;

use rand::RngExt;

use super::{Input, Node};

/// The interval at which an inexact estimate changes.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Makes the estimate of the uplink's rate exceed the paced rate by a random share of up to
    /// `max_error`, which is drawn again every second. The estimate is exact by default.
    pub fn set_max_rate_error(&mut self, max_error: f64) {
        if self.max_rate_error.replace(max_error).is_none() {
            self.schedule(self.now, Input::RateEstimate);
        }
    }

    /// Draws an estimate of the uplink's rate, in bits per second.
    pub(super) fn estimate_uplink_rate(&mut self) -> u64 {
        let error = self.max_rate_error.map_or(0.0, |max| max * self.rng.random::<f64>());
        (self.uplink.get_paced_bits_per_s() as f64 * (1.0 + error)) as u64
    }

    /// Gives the protocol a new estimate.
    pub(super) fn report_uplink_rate(&mut self) {
        let bits_per_s = self.estimate_uplink_rate();
        if let Some((protocol, _)) = self.protocol_mut() {
            protocol.set_uplink_rate(bits_per_s);
        }
        self.next_iteration_at = self.now;
    }

    pub(super) fn handle_rate_estimate_timer(&mut self) {
        self.report_uplink_rate();
        self.schedule(self.now + UPDATE_INTERVAL, Input::RateEstimate);
    }
}
