//! How much of a friend's line the refusals of circuits take.

use std::time::Duration;

use crate::Time;
use crate::rate::RateMeter;

const TIME_CONSTANT: Duration = Duration::from_secs(4);

/// The share of a friend's line for `Congested` errors. The opens that cause them are three times
/// as long, and may cross the same line.
const MAX_ERROR_SHARE: f64 = 0.005;

/// The data and the `Congested` errors that arrive on one link.
pub(super) struct RefusalMeter {
    data: RateMeter,
    errors: RateMeter,
    /// The rate that the friend announces for one more circuit, in bytes per second.
    pub(super) attainable_rate: f64,
}

impl RefusalMeter {
    pub(super) fn new() -> Self {
        let (data, errors) = (RateMeter::new(TIME_CONSTANT), RateMeter::new(TIME_CONSTANT));
        Self { data, errors, attainable_rate: f64::INFINITY }
    }

    pub(super) fn record_data(&mut self, now: Time, len: usize) {
        self.data.record(now, len);
    }

    pub(super) fn record_error(&mut self, now: Time, len: usize) {
        self.errors.record(now, len);
    }

    /// Returns whether the errors exceed their share of the friend's uplink, or of `link_rate`, at
    /// which the friend receives.
    pub(super) fn is_over_limit(&self, now: Time, link_rate: f64) -> bool {
        let line_rate = link_rate.min(self.data.get_rate(now) + self.attainable_rate);
        self.errors.get_rate(now) > MAX_ERROR_SHARE * line_rate
    }

    /// Erases the rates of a link that has been idle, and returns whether they are erased.
    pub(super) fn erase_if_idle(&mut self, now: Time) -> bool {
        self.data.erase_if_idle(now) & self.errors.erase_if_idle(now)
    }
}
