//! How often each friend is online, and how much of the network this node usually receives.
//!
//! Each is one running mean with no timestamp, so a seized disk has no log of anybody's hours.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Friends;
use crate::context::Context;
use crate::documents::Document;

/// The running time before a mean is reported, and its time constant: weeks of evenings.
const MIN_WEIGHT: Duration = Duration::from_mins(5);
const MAX_WEIGHT: Duration = Duration::from_hours(72);

/// The samples that a crash may lose.
const SAVE_INTERVAL: Duration = Duration::from_hours(1);

/// How many times the current rate of queries the usual one must be to indicate a partition.
const PARTITION_FACTOR: f64 = 10.0;

/// A time-weighted mean, which becomes exponential once it covers [`MAX_WEIGHT`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct RunningMean {
    mean: f64,
    weight_s: f64,
}

impl RunningMean {
    pub(super) fn get_mean(self) -> Option<f64> {
        (self.weight_s >= MIN_WEIGHT.as_secs_f64()).then_some(self.mean)
    }

    fn record_sample(&mut self, value: f64, duration: Duration) {
        if !duration.is_zero() {
            self.weight_s = (self.weight_s + duration.as_secs_f64()).min(MAX_WEIGHT.as_secs_f64());
            self.mean += (value - self.mean) * (duration.as_secs_f64() / self.weight_s).min(1.0);
        }
    }
}

/// The geometric mean of one plus the queries per second, which a short burst hardly moves.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct UsualQueryRate(RunningMean);

impl UsualQueryRate {
    pub(super) fn is_far_above(self, query_rate: f64) -> bool {
        self.0.get_mean().is_some_and(|mean| mean.exp() >= PARTITION_FACTOR * (1.0 + query_rate))
    }

    fn record_rate(&mut self, query_rate: f64, duration: Duration) {
        self.0.record_sample(query_rate.ln_1p(), duration);
    }
}

impl Friends {
    /// Adds the time since the last call to the means. It is called before a link changes.
    pub(super) fn sample_presence(&mut self, context: &mut Context) {
        let duration = context.now - std::mem::replace(&mut self.sampled_at, context.now);
        for state in
            self.states.iter_mut().filter(|state| state.is_linked && state.is_established())
        {
            state.record.online_share.record_sample(state.is_online.into(), duration);
        }
        if context.protocol.get_active_entry().is_some() {
            self.usual_query_rate.record_rate(context.protocol.get_network_query_rate(), duration);
        }
        if self.presence_saved_at + SAVE_INTERVAL <= context.now {
            self.save_presence(context);
        }
    }

    pub(crate) fn save_presence(&mut self, context: &mut Context) {
        self.presence_saved_at = context.now;
        if !self.states.is_empty() {
            context.save_later(Document::Friends);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_is_exact_at_first_and_then_decays() {
        let mut share = RunningMean::default();
        share.record_sample(1.0, Duration::from_mins(4));
        assert_eq!(share.get_mean(), None);
        share.record_sample(0.0, Duration::from_mins(12));
        assert_eq!(share.get_mean(), Some(0.25));
        for value in [0.0, 1.0] {
            (0..300).for_each(|_| share.record_sample(value, Duration::from_hours(1)));
        }
        assert!(share.get_mean() > Some(0.95));
    }

    #[test]
    fn only_a_usually_busy_network_can_seem_partitioned() {
        let create_history = |samples: &[(f64, u64)]| {
            let mut usual = UsualQueryRate::default();
            samples
                .iter()
                .for_each(|&(rate, minutes)| usual.record_rate(rate, Duration::from_mins(minutes)));
            usual
        };
        let busy = create_history(&[(400.0, 180), (30.0, 60)]);
        assert!(busy.is_far_above(5.0) && !busy.is_far_above(30.0));
        for samples in [&[(0.0, 600)][..], &[(40.0, 2)], &[(0.0, 30), (400.0, 10)]] {
            assert!(!create_history(samples).is_far_above(0.0), "{samples:?}");
        }
    }
}
