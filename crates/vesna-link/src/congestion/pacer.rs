//! A model of a queue that drains at a set rate. Rates are in IP bytes per second.

use std::time::{Duration, Instant};

use vesna_proto::MAX_MESSAGE_LEN;

use crate::timing::MAX_PRIORITY_BACKLOG;

/// How much unused time is made up later, so that a late wake-up costs no throughput.
const MAX_CREDIT: f64 = 0.003;

/// The backlog is at most one message and this many seconds of the rate. More was sent at a higher
/// rate, or as a probe, and a policer has dropped it. Draining it would stop every lane for up to 40 s.
const MAX_BACKLOG_DURATION: f64 = 0.5;

/// Bulk leaves in bursts of this many seconds of the rate: one wake-up each. Slow lines have deep
/// buffers; fast ones may hold only 20 ms.
const SLOW_BURST: f64 = 0.025;
const FAST_BURST: f64 = 0.010;
pub(super) const FAST_RATE: f64 = 30e6 / 8.0;

pub(crate) struct Pacer {
    rate: f64,
    /// Bytes sent and not yet drained; negative for credit.
    backlog: f64,
    update_time: Instant,
    lead: Lead,
}

/// How far a process that wakes late sends ahead, so that the line does not run empty meanwhile.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lead {
    /// The seconds of backlog that should remain when the process is due to wake.
    pub(crate) target: f64,
    /// The bytes of backlog that the modem is known to hold.
    pub(crate) max_backlog: f64,
}

impl Pacer {
    pub(crate) fn new(now: Instant, rate: f64) -> Self {
        Self { rate, backlog: 0.0, update_time: now, lead: Lead::default() }
    }

    pub(crate) fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Drains the queue up to `now`, and applies `rate` and `lead` from then on.
    pub(crate) fn advance(&mut self, now: Instant, rate: f64, lead: Lead) {
        let elapsed = now.saturating_duration_since(self.update_time).as_secs_f64();
        // Credit fills the modem beyond the backlog, so a lead replaces it.
        let credit = (MAX_CREDIT - lead.target).max(0.0);
        let max_backlog = MAX_BACKLOG_DURATION * rate + MAX_MESSAGE_LEN as f64;
        self.backlog = (self.backlog - elapsed * self.rate).max(-credit * rate).min(max_backlog);
        self.rate = rate;
        self.update_time = now;
        self.lead = lead;
    }

    pub(crate) fn charge(&mut self, len: usize) {
        self.backlog += len as f64;
    }

    /// Reduces the backlog to at most `duration_s` of the rate.
    pub(super) fn truncate_backlog(&mut self, duration_s: f64) {
        self.backlog = self.backlog.min(duration_s * self.rate);
    }

    /// Returns the bytes of bulk that may leave now.
    pub(crate) fn get_bulk_budget(&self) -> usize {
        let burst = self.rate * if self.rate < FAST_RATE { SLOW_BURST } else { FAST_BURST };
        let limit = (burst + self.rate * self.lead.target).min(self.lead.max_backlog).max(burst);
        (limit - self.backlog) as usize
    }

    /// Returns the bytes of control and search messages that may leave now.
    pub(crate) fn get_priority_budget(&self) -> usize {
        (self.rate * MAX_PRIORITY_BACKLOG.as_secs_f64() - self.backlog) as usize
    }

    /// Returns the bytes that have been charged and have not drained.
    pub(crate) fn get_backlog(&self) -> f64 {
        self.backlog.max(0.0)
    }

    /// Returns the seconds of the backlog that stand on purpose, and so are no sign of congestion.
    pub(crate) fn get_lead_delay(&self) -> f64 {
        (self.get_backlog() / self.rate).min(self.lead.target)
    }

    /// Returns when only the lead will be left.
    pub(crate) fn get_drain_time(&self) -> Instant {
        let delay = self.get_backlog() / self.rate - self.get_lead_delay();
        self.update_time + Duration::from_secs_f64(delay)
    }
}
