//! A friend's share of the owner's download limit.

use std::time::Instant;

use crate::congestion::path::MIN_FRIEND_LIMIT;

/// One friend's share.
#[derive(Default)]
pub(crate) struct DownloadShare {
    /// What the friend was last told; `None` is no limit.
    pub(crate) rate: Option<f64>,
    pub(crate) is_active_entry: bool,
    /// The time of the last division, and the bytes received until then.
    baseline: Option<(Instant, u64)>,
    /// The same for the bytes of search messages.
    search_baseline: Option<(Instant, u64)>,
}

impl DownloadShare {
    /// Returns the bytes per second of the friend's search messages since the last division.
    pub(crate) fn measure_search_rate(&mut self, now: Instant, search_bytes: u64) -> f64 {
        let baseline = self.search_baseline.replace((now, search_bytes));
        (baseline.filter(|&(time, _)| time < now))
            .map_or(0.0, |(time, bytes)| (search_bytes - bytes) as f64 / (now - time).as_secs_f64())
    }

    /// Returns what the friend would use; infinite if it uses most of its share.
    pub(crate) fn measure_demand(&mut self, now: Instant, received_bytes: u64) -> f64 {
        let baseline = self.baseline.replace((now, received_bytes));
        let Some(((time, bytes), rate)) = baseline.zip(self.rate) else { return f64::INFINITY };
        let used = (received_bytes - bytes) as f64 / (now - time).as_secs_f64();
        if used < 0.75 * rate { (1.5 * used).max(MIN_FRIEND_LIMIT) } else { f64::INFINITY }
    }
}
