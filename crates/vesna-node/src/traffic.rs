//! The recent traffic of each second, for a graph.
//!
//! The history has no timer: the loop records into it in the iterations that it makes anyway, and
//! a second without an iteration had no traffic.

use std::collections::VecDeque;

use crate::TrafficSample;

/// The seconds of history.
const SAMPLE_COUNT: usize = 120;

pub(crate) struct TrafficHistory {
    samples: VecDeque<TrafficSample>,
    /// The second of uptime that is being counted.
    open_second: u64,
    /// The totals at the start of `open_second`.
    totals: TrafficSample,
}

impl TrafficHistory {
    pub(crate) fn new() -> Self {
        let samples = vec![TrafficSample::default(); SAMPLE_COUNT].into();
        Self { samples, open_second: 0, totals: TrafficSample::default() }
    }

    /// Closes the seconds before `uptime_s`. Call it before an iteration sends or receives.
    pub(crate) fn advance(&mut self, uptime_s: u64, get_totals: impl FnOnce() -> TrafficSample) {
        if uptime_s <= self.open_second {
            return;
        }
        let totals = get_totals();
        self.samples.push_back(TrafficSample {
            sent_bytes: totals.sent_bytes - self.totals.sent_bytes,
            received_bytes: totals.received_bytes - self.totals.received_bytes,
        });
        let idle_count = (uptime_s - self.open_second - 1).min(SAMPLE_COUNT as u64) as usize;
        self.samples.extend(std::iter::repeat_n(TrafficSample::default(), idle_count));
        self.samples.drain(..=idle_count);
        self.open_second = uptime_s;
        self.totals = totals;
    }

    pub(crate) fn get_samples(&self) -> Vec<TrafficSample> {
        self.samples.iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seconds_without_an_iteration_are_empty() {
        let mut history = TrafficHistory::new();
        for (uptime_s, sent_bytes) in [(0, 5), (1, 10), (1, 20), (4, 25), (5, 27)] {
            history.advance(uptime_s, || TrafficSample { sent_bytes, received_bytes: 0 });
        }
        let sent: Vec<u64> = history.get_samples().iter().map(|sample| sample.sent_bytes).collect();
        assert_eq!(sent[SAMPLE_COUNT - 6..], [0, 10, 15, 0, 0, 2]);

        history.advance(100_000, || TrafficSample { sent_bytes: 99, received_bytes: 0 });
        assert_eq!(history.get_samples(), [TrafficSample::default(); SAMPLE_COUNT]);
    }
}
