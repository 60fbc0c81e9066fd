//! Smooths the rate of a transfer.

use std::time::Duration;

use vesna_proto::{DownloadStatus, Time};

/// The time constant of the displayed rate: a few round trips of a circuit.
const RATE_TIME_CONSTANT_S: f64 = 4.0;

/// The time without a chunk after which a transfer whose circuits break counts as blocked. A route
/// through a relay that restarts, or a new one, takes less.
pub(super) const BLOCK_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A transfer without new bytes for this long is *idle*.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The smoothed rate of one transfer.
pub(crate) struct RateMeter {
    sample_time: Time,
    /// When the transfer started, or a sample last had new bytes.
    pub(super) progress_time: Time,
    verified_bytes: Option<u64>,
    bytes_per_s: f64,
}

impl RateMeter {
    pub(crate) fn new(now: Time) -> Self {
        Self { sample_time: now, progress_time: now, verified_bytes: None, bytes_per_s: 0.0 }
    }

    pub(super) fn is_due(&self, now: Time, idle_interval: Duration) -> bool {
        now - self.progress_time < IDLE_TIMEOUT
            || now - self.sample_time + REPORT_INTERVAL > idle_interval
    }

    /// Returns the rate in bytes per second. Samples closer than half a report are skipped.
    pub(super) fn record_status(&mut self, now: Time, status: &DownloadStatus) -> u64 {
        let elapsed_s = (now - self.sample_time).as_secs_f64();
        if elapsed_s >= REPORT_INTERVAL.as_secs_f64() / 2.0 || self.verified_bytes.is_none() {
            if let Some(earlier_bytes) = self.verified_bytes {
                let sample = status.verified_bytes.saturating_sub(earlier_bytes) as f64 / elapsed_s;
                let is_first_sample = self.bytes_per_s < 1.0;
                let weight = if is_first_sample { 1.0 } else { elapsed_s / RATE_TIME_CONSTANT_S };
                self.bytes_per_s += (sample - self.bytes_per_s) * weight.min(1.0);
                if sample > 0.0 {
                    self.progress_time = now;
                }
            }
            self.sample_time = now;
            self.verified_bytes = Some(status.verified_bytes);
        }
        if status.stall.is_some() { 0 } else { self.bytes_per_s as u64 }
    }
}
