//! Turns features into odds, with gradient-boosted trees.
//!
//! A real observer could train the same model in its own copy of the simulator. No sample is scored
//! by a model that has seen a sample of the same observer. The scores are then calibrated on all
//! samples, which can only favour the observer.

use forust_ml::{GradientBooster, Matrix};

use super::case::{Feature, Features};
use crate::NodeId;

const FOLD_COUNT: u32 = 4;
const TREE_COUNT: usize = 60;
const TREE_DEPTH: usize = 4;
const LEARNING_RATE: f32 = 0.2;
const BIN_COUNT: u16 = 128;

/// The most weight of false samples per true one. Rarer true ones would take many more trees.
const MAX_IMBALANCE: f64 = 20.0;

pub(super) struct Sample {
    pub(super) observer: NodeId,
    pub(super) features: Features,
    /// `None` if the sample is only to be scored.
    pub(super) label: Option<bool>,
    pub(super) weight: f64,
}

/// Returns the odds that each sample's label is true.
///
/// `min_leaf_weight` is the least curvature in a leaf, which keeps trees from memorizing. A true
/// sample starts with 0.045 where true ones are rare, and with 0.25 at most.
pub(super) fn estimate_odds(
    samples: &[Sample],
    features: &[Feature],
    min_leaf_weight: f32,
) -> Vec<f64> {
    let get_fold = |sample: &Sample| sample.observer % FOLD_COUNT;
    let mut scores = vec![0.0; samples.len()];
    for fold in 0..FOLD_COUNT {
        let (test, mut training): (Vec<&Sample>, Vec<_>) =
            samples.iter().partition(|sample| get_fold(sample) == fold);
        training.retain(|sample| sample.label.is_some());
        let Some(model) = Model::train(&training, features, min_leaf_weight) else { continue };
        let slots = scores.iter_mut().zip(samples).filter(|(_, sample)| get_fold(sample) == fold);
        slots.zip(model.predict_scores(&test)).for_each(|((slot, _), value)| *slot = value);
    }
    let bins = fit_bins(samples, &scores);
    let find_odds = |score: f64| {
        let index = bins.partition_point(|bin| bin.min_score <= score).saturating_sub(1);
        // The added false sample keeps one lucky true sample from counting as certain.
        bins.get(index).map_or(0.0, |bin| bin.true_weight / (bin.false_weight + 1.0))
    };
    scores.into_iter().map(find_odds).collect()
}

/// The labelled samples from one score up to that of the next bin.
struct Bin {
    min_score: f64,
    true_weight: f64,
    false_weight: f64,
}

/// Returns bins whose odds rise with their scores, by pooling adjacent violators.
fn fit_bins(samples: &[Sample], scores: &[f64]) -> Vec<Bin> {
    let to_bin = |(sample, &min_score): (&Sample, _)| {
        let true_weight = if sample.label? { sample.weight } else { 0.0 };
        Some(Bin { min_score, true_weight, false_weight: sample.weight - true_weight })
    };
    let mut sorted: Vec<Bin> = samples.iter().zip(scores).filter_map(to_bin).collect();
    // Among equal scores the true samples come first, so that all of them are pooled.
    sorted.sort_by(|a, b| {
        a.min_score.total_cmp(&b.min_score).then(b.true_weight.total_cmp(&a.true_weight))
    });
    let mut bins: Vec<Bin> = Vec::new();
    for mut bin in sorted {
        while let Some(last) = bins.pop_if(|last| {
            last.true_weight * bin.false_weight >= bin.true_weight * last.false_weight
        }) {
            bin.min_score = last.min_score;
            bin.true_weight += last.true_weight;
            bin.false_weight += last.false_weight;
        }
        bins.push(bin);
    }
    bins
}

struct Model {
    booster: GradientBooster,
    features: Vec<Feature>,
}

impl Model {
    /// Returns `None` unless there are both true and false samples.
    fn train(samples: &[&Sample], features: &[Feature], min_leaf_weight: f32) -> Option<Self> {
        let sum_weights = |label| -> f64 {
            samples
                .iter()
                .filter(|sample| sample.label == Some(label))
                .map(|sample| sample.weight)
                .sum()
        };
        let (true_weight, false_weight) = (sum_weights(true), sum_weights(false));
        if true_weight == 0.0 || false_weight == 0.0 {
            return None;
        }
        let false_scale = (MAX_IMBALANCE * true_weight / false_weight).min(1.0);
        let (labels, weights): (Vec<f64>, Vec<f64>) = (samples.iter())
            .map(|sample| match sample.label {
                Some(true) => (1.0, sample.weight),
                _ => (0.0, sample.weight * false_scale),
            })
            .unzip();
        let mut features = features.to_vec();
        features.retain(|&feature| samples.iter().any(|sample| !sample.features[feature].is_nan()));

        let mut booster = GradientBooster::default()
            .set_iterations(TREE_COUNT)
            .set_max_depth(TREE_DEPTH)
            .set_learning_rate(LEARNING_RATE)
            .set_nbins(BIN_COUNT)
            .set_min_leaf_weight(min_leaf_weight)
            .set_parallel(false);
        let values = collect_columns(samples, &features);
        let matrix = Matrix::new(&values, samples.len(), features.len());
        booster.fit(&matrix, &labels, &weights, None).expect("the labels and weights are finite");
        Some(Self { booster, features })
    }

    fn predict_scores(&self, samples: &[&Sample]) -> Vec<f64> {
        let values = collect_columns(samples, &self.features);
        let matrix = Matrix::new(&values, samples.len(), self.features.len());
        self.booster.predict(&matrix, false)
    }
}

fn collect_columns(samples: &[&Sample], features: &[Feature]) -> Vec<f64> {
    let iter_column =
        |&feature| samples.iter().map(move |sample| f64::from(sample.features[feature]));
    features.iter().flat_map(iter_column).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odds_are_calibrated_under_rare_labels_and_weights() {
        // A feature value of 1 has odds of 3 : 1. The other value is 1,000 times as frequent.
        let samples: Vec<Sample> = (0..4000)
            .map(|index| {
                let (is_marked, mut features) = (index % 2 == 0, Features::default());
                features[Feature::ErasedSlots] = f32::from(is_marked);
                let label = Some(is_marked && index % 8 != 0);
                let weight = if is_marked { 1.0 } else { 1000.0 };
                Sample { observer: index / 8, features, label, weight }
            })
            .collect();
        let odds = estimate_odds(&samples, &[Feature::ErasedSlots], 8.0);
        assert!((2.7..3.3).contains(&odds[0]) && odds[1] < 1e-3, "{:?}", &odds[..2]);
    }
}
