//! Summaries of samples.

use serde::Serialize;

/// A summary of numbers. Percentiles are nearest-rank. Every field is 0 if there are no samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the fields are named after the statistics")]
pub struct Distribution {
    pub count: usize,
    pub mean: f64,
    pub p1: f64,
    pub p5: f64,
    pub median: f64,
    pub p90: f64,
    pub p95: f64,
    pub p99: f64,
    pub max: f64,
}

impl FromIterator<f64> for Distribution {
    fn from_iter<T: IntoIterator<Item = f64>>(samples: T) -> Self {
        let mut samples: Vec<f64> = samples.into_iter().collect();
        samples.sort_unstable_by(f64::total_cmp);
        let count = samples.len();
        let Some(&max) = samples.last() else { return Self::default() };
        let get_percentile = |percent: usize| samples[(count * percent).div_ceil(100) - 1];
        Self {
            count,
            mean: samples.iter().sum::<f64>() / count as f64,
            p1: get_percentile(1),
            p5: get_percentile(5),
            median: get_percentile(50),
            p90: get_percentile(90),
            p95: get_percentile(95),
            p99: get_percentile(99),
            max,
        }
    }
}

/// The share of trials that succeeded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Ratio {
    /// The successes.
    pub count: usize,
    /// The trials.
    pub total: usize,
    /// `count` ÷ `total`, or `None` without trials.
    pub share: Option<f64>,
}

impl Ratio {
    pub(super) fn new(count: usize, total: usize) -> Self {
        Self { count, total, share: (total > 0).then(|| count as f64 / total as f64) }
    }
}

impl FromIterator<bool> for Ratio {
    fn from_iter<T: IntoIterator<Item = bool>>(trials: T) -> Self {
        let (count, total) = (trials.into_iter()).fold((0, 0), |(count, total), is_success| {
            (count + usize::from(is_success), total + 1)
        });
        Self::new(count, total)
    }
}
