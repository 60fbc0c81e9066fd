//! How full each emulated line was over time.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use vesna_scenario::NodeId;

use super::{Counter, LineControl};
use crate::recorder::{Record, Recorder};

/// The length of one sample.
const INTERVAL_S: f64 = 5.0;

/// The percentage of a line's rate that a node used in each interval from time 0.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LoadSeries(pub(crate) Vec<u8>);

impl LoadSeries {
    /// Returns the mean percentage within `span`, or 0 if no sample overlaps it.
    pub(crate) fn compute_mean_percent(&self, span: &Range<f64>) -> f64 {
        let (mut weighted_sum, mut covered_s) = (0.0, 0.0);
        for (index, &percent) in self.0.iter().enumerate() {
            let start_s = index as f64 * INTERVAL_S;
            let overlap_s = (span.end.min(start_s + INTERVAL_S) - span.start.max(start_s)).max(0.0);
            weighted_sum += overlap_s * f64::from(percent);
            covered_s += overlap_s;
        }
        weighted_sum / covered_s.max(f64::MIN_POSITIVE)
    }
}

/// The load of one node's line.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LineLoad {
    pub(crate) node: NodeId,
    pub(crate) up: LoadSeries,
    pub(crate) down: LoadSeries,
}

/// A line whose load is sampled.
pub(crate) struct SampledLine {
    pub(crate) control: LineControl,
    down_kbit: f64,
    /// The sent and the received bytes at the last sample.
    totals: [u64; 2],
    load: LineLoad,
}

impl SampledLine {
    pub(crate) fn new(node: NodeId, control: LineControl, down_kbit: f64) -> Self {
        Self { control, down_kbit, totals: [0; 2], load: LineLoad { node, ..LineLoad::default() } }
    }

    fn add_sample(&mut self) {
        let totals = [Counter::SentBytes, Counter::ReceivedBytes].map(|id| self.control.get(id));
        let previous = std::mem::replace(&mut self.totals, totals);
        let to_percent = |index: usize, rate_kbit: f64| {
            let bytes = totals[index].saturating_sub(previous[index]) as f64;
            (100.0 * bytes / (rate_kbit * 125.0 * INTERVAL_S)).round() as u8
        };
        self.load.up.0.push(to_percent(0, self.control.get_up_kbit()));
        self.load.down.0.push(to_percent(1, self.down_kbit));
    }
}

/// Samples `lines` from time 0 to the end of the scenario, and then records their loads.
pub(crate) async fn record_line_loads(lines: &mut [SampledLine], recorder: &Recorder) {
    for index in 1..=(recorder.duration_s / INTERVAL_S) as u32 {
        sleep_until(recorder.to_instant(f64::from(index) * INTERVAL_S)).await;
        lines.iter_mut().for_each(SampledLine::add_sample);
    }
    for line in lines {
        recorder.record(&Record::LineLoad(std::mem::take(&mut line.load)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_weights_each_sample_by_its_overlap() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut line = SampledLine::new(0, LineControl::open(file.path(), 0).unwrap(), 8000.0);
        line.control.set_up_kbit(800.0);
        for bytes in [500_000, 100_000] {
            line.control.add(Counter::SentBytes, bytes);
            line.control.add(Counter::ReceivedBytes, bytes);
            line.add_sample();
        }
        assert_eq!((&line.load.up.0[..], &line.load.down.0[..]), (&[100, 20][..], &[10, 2][..]));
        assert_eq!(line.load.up.compute_mean_percent(&(4.0..8.0)), 40.0);
        assert_eq!(line.load.up.compute_mean_percent(&(10.0..11.0)), 0.0);
    }
}
