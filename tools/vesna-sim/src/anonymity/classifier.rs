//! Turns features into a score, with gradient-boosted trees.
//!
//! A real friend could train the same model in its own copy of the simulator. No case is scored by
//! a model that has seen a case of the same observer.

use forust_ml::{GradientBooster, Matrix};

use super::case::{Case, Feature};
use super::guesser::CONTEXT;

const FOLD_COUNT: u32 = 2;
const TREE_COUNT: usize = 60;
const TREE_DEPTH: usize = 4;
const LEARNING_RATE: f32 = 0.2;
const BIN_COUNT: u16 = 128;

/// The least curvature in a leaf, with true cases of weight 1. It keeps trees from memorizing.
const MIN_LEAF_WEIGHT: f32 = 4.0;

/// The most weight of false cases per true one. Rarer true cases would take many more trees.
const MAX_IMBALANCE: f64 = 20.0;

/// Returns a score for each case. A higher one makes the suspect more likely to be the end.
pub(super) fn score_cases(cases: &[&Case], groups: &[&[Feature]]) -> Vec<f64> {
    let mut features = [CONTEXT, &groups.concat()].concat();
    features.retain(|&feature| cases.iter().any(|case| !case.features[feature].is_nan()));
    let get_fold = |case: &Case| case.link.observer.count_ones() % FOLD_COUNT;
    let mut scores = vec![0.0; cases.len()];
    for fold in 0..FOLD_COUNT {
        let (test, training): (Vec<&Case>, _) = cases.iter().partition(|it| get_fold(it) == fold);
        let Some(model) = train_model(&training, &features) else { continue };
        let values = collect_columns(&test, &features);
        let predictions = model.predict(&Matrix::new(&values, test.len(), features.len()), false);
        let slots = scores.iter_mut().zip(cases).filter(|(_, case)| get_fold(case) == fold);
        slots.zip(predictions).for_each(|((score, _), prediction)| *score = prediction);
    }
    scores
}

/// Returns `None` unless there are both true and false cases.
fn train_model(cases: &[&Case], features: &[Feature]) -> Option<GradientBooster> {
    let sum_weights = |is_end| -> f64 {
        cases.iter().filter(|case| case.is_end() == is_end).map(|case| case.weight).sum()
    };
    let (true_weight, false_weight) = (sum_weights(true), sum_weights(false));
    if true_weight == 0.0 || false_weight == 0.0 {
        return None;
    }
    let true_scale = cases.iter().filter(|case| case.is_end()).count() as f64 / true_weight;
    let false_scale = true_scale * (MAX_IMBALANCE * true_weight / false_weight).min(1.0);
    let (labels, weights): (Vec<f64>, Vec<f64>) = (cases.iter())
        .map(|case| match case.is_end() {
            true => (1.0, case.weight * true_scale),
            false => (0.0, case.weight * false_scale),
        })
        .unzip();

    let mut model = GradientBooster::default()
        .set_iterations(TREE_COUNT)
        .set_max_depth(TREE_DEPTH)
        .set_learning_rate(LEARNING_RATE)
        .set_nbins(BIN_COUNT)
        .set_min_leaf_weight(MIN_LEAF_WEIGHT)
        .set_parallel(false);
    let values = collect_columns(cases, features);
    let matrix = Matrix::new(&values, cases.len(), features.len());
    model.fit(&matrix, &labels, &weights, None).expect("the labels and weights are finite");
    Some(model)
}

fn collect_columns(cases: &[&Case], features: &[Feature]) -> Vec<f64> {
    let iter_column = |&feature| cases.iter().map(move |case| f64::from(case.features[feature]));
    features.iter().flat_map(iter_column).collect()
}
