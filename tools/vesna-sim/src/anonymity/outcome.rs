//! From scores to precision and recall.

use std::collections::BTreeMap;

use vesna_scenario::LineClass;

use super::case::{Case, Samples};
use super::profile::{DEPTH_COUNT, Profile};

/// The share of the true cases that a guesser's threshold catches.
const RECALL: f64 = 0.5;

/// The target: at that threshold, a guesser is wrong at least as often as right.
const MAX_PRECISION: f32 = 0.5;

/// The precision from which a guess counts as exposing the suspect.
const EXPOSED_PRECISION: f64 = 0.9;

/// A case and its score.
type Scored<'a> = (&'a Case, f64);

/// A group of links, by the suspect's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    /// ADSL and mobile.
    Weak,
    /// Cable and fiber.
    Strong,
}

impl Group {
    /// Both groups.
    pub const ALL: [Self; 2] = [Self::Weak, Self::Strong];

    fn from_class(class: LineClass) -> Self {
        match class {
            LineClass::Adsl | LineClass::Mobile => Self::Weak,
            LineClass::Cable | LineClass::Fiber => Self::Strong,
        }
    }
}

/// How well one guesser does against one group of links.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    /// The number of links evaluated.
    pub link_count: usize,
    /// The number of cases in which the suspect was the end.
    pub end_count: usize,
    /// The share of cases in which the suspect is the end, on the median link.
    pub prior: f32,
    /// The precision at 50% recall, on the median link.
    pub precision: f32,
    /// The share of links on which that precision is at most 50%.
    pub passing_share: f32,
    /// The recall at 90% precision, over all links together.
    pub exposed_share: f32,
}

impl Outcome {
    /// Evaluates cases of which every link has enough for a threshold of its own.
    pub(super) fn from_links(scored: &[Scored<'_>], group: Group) -> Self {
        let scored = select_cases(scored, |class| Group::from_class(class) == group);
        let mut links = BTreeMap::<_, Vec<Scored<'_>>>::new();
        scored.iter().for_each(|&item| links.entry(item.0.link).or_default().push(item));
        let results = links.values().filter_map(|scored| {
            let [totals, flagged] = sum_by_depth(scored, &Threshold::find(scored)?);
            Some((get_end_share(&totals), get_end_share(&flagged)))
        });
        Self::summarize(results.collect(), scored)
    }

    /// Evaluates cases that are spread over many links.
    ///
    /// They give the share that is flagged at each depth, for each class of line. A link's profile
    /// gives how often each depth occurs on it.
    pub(super) fn from_profiles(scored: &[Scored<'_>], profiles: &[Profile], group: Group) -> Self {
        let scored = select_cases(scored, |class| Group::from_class(class) == group);
        let mut rates_by_class = BTreeMap::new();
        let profiles = profiles.iter().filter(|profile| Group::from_class(profile.class) == group);
        let results = profiles.map(|&Profile { class, weights }| {
            let rates = rates_by_class.entry(class).or_insert_with(|| {
                compute_flagged_shares(&select_cases(&scored, |other| other == class))
            });
            let flagged = std::array::from_fn(|depth| weights[depth] * rates[depth]);
            (get_end_share(&weights), get_end_share(&flagged))
        });
        Self::summarize(results.collect(), scored)
    }

    /// Summarizes the prior and the precision of each link.
    fn summarize(results: Vec<(f32, f32)>, scored: Vec<Scored<'_>>) -> Self {
        let precisions = Samples::new(results.iter().map(|&(_, precision)| precision));
        let passing_count = precisions.count_below(MAX_PRECISION.next_up());
        Self {
            link_count: results.len(),
            end_count: scored.iter().filter(|(case, _)| case.is_end()).count(),
            prior: Samples::new(results.iter().map(|&(prior, _)| prior)).get_quantile(0.5),
            precision: precisions.get_quantile(0.5),
            passing_share: passing_count as f32 / results.len() as f32,
            exposed_share: compute_exposed_share(scored),
        }
    }
}

/// Flags the cases above `score`, and a share of those that equal it, for exactly [`RECALL`].
struct Threshold {
    score: f64,
    tie_share: f64,
}

impl Threshold {
    /// Returns `None` if there is no true case.
    fn find(scored: &[Scored<'_>]) -> Option<Self> {
        let mut ends: Vec<_> = scored.iter().filter(|(case, _)| case.is_end()).copied().collect();
        ends.sort_by(|a, b| b.1.total_cmp(&a.1));
        let mut missing_weight = RECALL * sum_weights(&ends, true);
        ends.chunk_by(|a, b| a.1 == b.1).find_map(|tie| {
            let tie_share = missing_weight / sum_weights(tie, true);
            missing_weight -= sum_weights(tie, true);
            (tie_share <= 1.0).then_some(Self { score: tie[0].1, tie_share })
        })
    }
}

fn select_cases<'a>(
    scored: &[Scored<'a>],
    is_selected: impl Fn(LineClass) -> bool,
) -> Vec<Scored<'a>> {
    scored.iter().filter(|(case, _)| is_selected(case.link.class)).copied().collect()
}

/// Returns the share of each depth that is flagged. Without true cases, the guess is blind.
fn compute_flagged_shares(scored: &[Scored<'_>]) -> [f64; DEPTH_COUNT] {
    let Some(threshold) = Threshold::find(scored) else { return [RECALL; DEPTH_COUNT] };
    let [totals, flagged] = sum_by_depth(scored, &threshold);
    std::array::from_fn(|depth| flagged[depth] / totals[depth].max(f64::MIN_POSITIVE))
}

fn sum_weights(scored: &[Scored<'_>], is_end: bool) -> f64 {
    scored.iter().filter(|(case, _)| case.is_end() == is_end).map(|(case, _)| case.weight).sum()
}

/// Returns the weight at each depth: of all cases, and of the flagged ones.
fn sum_by_depth(scored: &[Scored<'_>], threshold: &Threshold) -> [[f64; DEPTH_COUNT]; 2] {
    let [mut totals, mut flagged] = [[0.0; DEPTH_COUNT]; 2];
    for &(case, score) in scored {
        let depth = usize::from(case.depth).min(DEPTH_COUNT - 1);
        let is_tie = score == threshold.score;
        let share = if is_tie { threshold.tie_share } else { f64::from(score > threshold.score) };
        totals[depth] += case.weight;
        flagged[depth] += case.weight * share;
    }
    [totals, flagged]
}

fn get_end_share(weights: &[f64; DEPTH_COUNT]) -> f32 {
    (weights[0] / weights.iter().sum::<f64>().max(f64::MIN_POSITIVE)) as f32
}

/// Returns the highest recall at which the precision is at least [`EXPOSED_PRECISION`].
fn compute_exposed_share(mut scored: Vec<Scored<'_>>) -> f32 {
    scored.sort_by(|a, b| b.1.total_cmp(&a.1));
    let (mut true_weight, mut false_weight, mut exposed_weight) = (0.0, 0.0, 0.0);
    for tie in scored.chunk_by(|a, b| a.1 == b.1) {
        true_weight += sum_weights(tie, true);
        false_weight += sum_weights(tie, false);
        if true_weight >= EXPOSED_PRECISION * (true_weight + false_weight) {
            exposed_weight = true_weight;
        }
    }
    (exposed_weight / true_weight) as f32
}

#[cfg(test)]
mod tests {
    use super::super::case::{Features, Log, ObservedLink, Role};
    use super::*;

    fn create_case(depth: u8, weight: f64) -> Case {
        let link = ObservedLink { observer: 0, suspect: 1, class: LineClass::Fiber };
        let features = Features::default();
        Case { log: Log::Circuit, role: Role::Source, link, depth, weight, features }
    }

    #[test]
    fn constant_score_has_the_precision_of_the_prior() {
        let cases = [create_case(0, 1.0), create_case(1, 3.0)];
        let outcome = Outcome::from_links(&[(&cases[0], 0.0), (&cases[1], 0.0)], Group::Strong);
        assert_eq!((outcome.prior, outcome.precision), (0.25, 0.25));
        assert_eq!((outcome.passing_share, outcome.exposed_share), (1.0, 0.0));
    }

    #[test]
    fn profile_weighs_the_flagged_share_of_each_depth() {
        // The threshold flags half of depth 0, half of depth 1 and nothing of depth 2.
        let cases = [0, 1, 1, 0, 2].map(|depth| create_case(depth, 1.0));
        let scored: Vec<_> = cases.iter().zip([4.0, 5.0, 2.0, 1.0, 0.0]).collect();
        let profiles = [[1.0, 3.0, 4.0], [6.0, 2.0, 0.0], [1.0, 1.0, 8.0]].map(|head| Profile {
            class: LineClass::Fiber,
            weights: std::array::from_fn(|depth| *head.get(depth).unwrap_or(&0.0)),
        });
        let outcome = Outcome::from_profiles(&scored, &profiles, Group::Strong);
        assert_eq!((outcome.prior, outcome.precision), (0.125, 0.5));
        assert_eq!(outcome.passing_share, 2.0 / 3.0);
    }
}
