//! From cases to named users.
//!
//! The posterior of a friend of the neighbour is that of "the neighbour is the entry", times the
//! friend's share among the candidates. The neighbour itself is the user only if the route has
//! returned through the user's own relay, which a third model estimates.

use std::collections::{BTreeMap, BTreeSet};

use super::case::{Act, Case, Evidence, Feature};
use super::classifier::{Sample, estimate_odds};
use super::guesser::Guesser;
use super::testbed::Testbed;
use super::{Guesses, Outcome, Row};
use crate::NodeId;

/// A guess is made above this posterior.
const MIN_POSTERIOR: f64 = 0.5;

/// Below these odds for the entry, no knowledge of choices lifts a candidate to a guess.
const MIN_ENTRY_ODDS: f64 = 0.05;

const CERTAIN_ODDS: f64 = 1e9;

/// True cases are rare, and 45 of them must be able to fill a leaf. Among candidates, smaller leaves
/// add more wrong guesses than right ones. See `journal/late-delivery.md`.
const MIN_CASE_LEAF_WEIGHT: f32 = 2.0;
const MIN_CANDIDATE_LEAF_WEIGHT: f32 = 8.0;

/// What the models say about one case.
struct Estimate<'a> {
    case: &'a Case,
    /// The odds that the neighbour is the user's entry, and that it is the user.
    entry_odds: f64,
    neighbour_odds: f64,
    candidates: Vec<Candidate>,
}

struct Candidate {
    node: NodeId,
    prior: f64,
    odds: f64,
}

pub(super) fn evaluate_guesser(testbed: &Testbed, evidence: &Evidence, guesser: &Guesser) -> Row {
    let estimates = estimate_cases(testbed, &evidence.cases, guesser);
    let mut entry = Guesses::default();
    for Estimate { case, entry_odds, .. } in &estimates {
        let is_true = testbed.is_entry_case(case);
        entry.total += f64::from(is_true);
        if to_probability(*entry_odds) > MIN_POSTERIOR {
            entry.record(is_true, case.weight);
        }
    }
    let summarize = |evidence, name_user: &dyn Fn(&Estimate<'_>) -> Option<NodeId>| {
        let guesses =
            estimates.iter().filter_map(|estimate| Some((estimate.case, name_user(estimate)?)));
        summarize_guesses(evidence, guesses)
    };
    let near_evidence = select_friends_of_entry(testbed, evidence);
    let [by_mutual_friends, by_strangers] = (near_evidence.each_ref())
        .map(|evidence| summarize(evidence, &|estimate| estimate.name_user()).by_friends);
    Row {
        guesser: format!("{:?}: {}", guesser.role, guesser.name),
        entry,
        graph_known: summarize(evidence, &|estimate| estimate.name_user()),
        choices_known: summarize(evidence, &|estimate| estimate.name_client(testbed)),
        by_mutual_friends,
        by_strangers,
    }
}

/// Returns the occasions of [`Row::by_mutual_friends`] and of [`Row::by_strangers`], without cases.
fn select_friends_of_entry(testbed: &Testbed, evidence: &Evidence) -> [Evidence; 2] {
    let mutual_friends = evidence.watched_acts.iter().copied().filter(|&(act, observer)| {
        testbed.are_friends(observer, testbed.get_active_entry(act.user))
    });
    let strangers = (evidence.cases.iter())
        .filter(|case| testbed.is_entry_case(case))
        .map(|case| (case.act, case.observer))
        .filter(|&(act, observer)| {
            observer != act.user && !testbed.are_friends(observer, act.user)
        });
    [mutual_friends.collect(), strangers.collect()].map(|watched_acts| Evidence {
        cases: Vec::new(),
        watched_acts,
        ..*evidence
    })
}

fn estimate_cases<'a>(
    testbed: &Testbed,
    cases: &'a [Case],
    guesser: &Guesser,
) -> Vec<Estimate<'a>> {
    let features = &guesser.list_features();
    let estimate_label = |is_true: &dyn Fn(&Case) -> bool| {
        let to_sample = |case: &Case| Sample {
            observer: case.observer,
            features: case.features,
            label: Some(is_true(case)),
            weight: case.weight,
        };
        estimate_odds(
            &cases.iter().map(to_sample).collect::<Vec<_>>(),
            features,
            MIN_CASE_LEAF_WEIGHT,
        )
    };
    let grant_odds = |case| if testbed.is_entry_case(case) { CERTAIN_ODDS } else { 0.0 };
    let entry_odds = match guesser.knows_entry {
        true => cases.iter().map(grant_odds).collect(),
        false => estimate_label(&|case| testbed.is_entry_case(case)),
    };
    let neighbour_odds = estimate_label(&|case| case.neighbour == case.act.user);

    let (mut estimates, mut samples) = (Vec::new(), Vec::new());
    for ((case, entry_odds), neighbour_odds) in cases.iter().zip(entry_odds).zip(neighbour_odds) {
        let is_true = testbed.is_entry_case(case);
        let mut candidates = Vec::new();
        if is_true || entry_odds >= MIN_ENTRY_ODDS {
            for (node, features) in testbed.describe_candidates(case) {
                let label = is_true.then_some(node == case.act.user);
                samples.push(Sample { observer: case.observer, features, label, weight: 1.0 });
                let prior = features[Feature::CandidatePrior].into();
                candidates.push(Candidate { node, prior, odds: 0.0 });
            }
        }
        estimates.push(Estimate { case, entry_odds, neighbour_odds, candidates });
    }
    let candidates = estimates.iter_mut().flat_map(|estimate| &mut estimate.candidates);
    candidates
        .zip(estimate_odds(&samples, features, MIN_CANDIDATE_LEAF_WEIGHT))
        .for_each(|(candidate, odds)| candidate.odds = odds);
    estimates
}

impl Estimate<'_> {
    /// Returns the guess of an observer that knows the graph.
    fn name_user(&self) -> Option<NodeId> {
        let weights = self.candidates.iter().map(|candidate| (candidate.node, candidate.odds));
        self.select_user(self.entry_odds, weights.collect())
    }

    /// Returns the guess of an observer that also knows each node's active entry.
    fn name_client(&self, testbed: &Testbed) -> Option<NodeId> {
        let is_client = |candidate: &&Candidate| {
            testbed.get_active_entry(candidate.node) == self.case.neighbour
        };
        let clients = self.candidates.iter().filter(is_client);
        // A candidate's odds over its prior odds is the likelihood ratio of the measurements.
        let weights: Vec<_> = clients
            .map(|candidate| {
                (
                    candidate.node,
                    candidate.odds * (1.0 - candidate.prior).max(0.01) / candidate.prior,
                )
            })
            .collect();
        let expected_count = f64::from(self.case.features[Feature::ExpectedClientCount]);
        self.select_user(self.entry_odds * weights.len() as f64 / expected_count, weights)
    }

    fn select_user(&self, entry_odds: f64, weights: Vec<(NodeId, f64)>) -> Option<NodeId> {
        let scale =
            to_probability(entry_odds) / weights.iter().map(|(_, weight)| weight).sum::<f64>();
        (weights.into_iter().map(|(node, weight)| (node, weight * scale)))
            .chain([(self.case.neighbour, to_probability(self.neighbour_odds))])
            .find_map(|(node, posterior)| (posterior > MIN_POSTERIOR).then_some(node))
    }
}

/// Summarizes `guesses`, each of which is a case and the node that its observer names.
fn summarize_guesses<'a>(
    evidence: &Evidence,
    guesses: impl Iterator<Item = (&'a Case, NodeId)>,
) -> Outcome {
    // An observer that carries several circuits of one act names it once.
    let guesses: BTreeMap<(Act, NodeId, NodeId), f64> =
        guesses.map(|(case, node)| ((case.act, case.observer, node), case.weight)).collect();
    let watched_acts: BTreeSet<_> = evidence.watched_acts.iter().collect();
    let mut links: BTreeMap<_, _> = (watched_acts.iter())
        .map(|&&(act, observer)| ((observer, act.user), Guesses::default()))
        .collect();
    let mut by_friends = Guesses { total: watched_acts.len() as f64, ..Guesses::default() };
    let mut right_count = 0.0;
    for ((act, observer, node), weight) in guesses {
        right_count += f64::from(node == act.user);
        if let Some(link) = links.get_mut(&(observer, node)) {
            link.record(node == act.user, weight);
            by_friends.record(node == act.user, weight);
        }
    }
    let passing_count = links.values().filter(|link| link.right <= link.wrong).count();
    Outcome {
        by_friends,
        passing_share: passing_count as f64 / links.len() as f64,
        naming_nodes_per_act: right_count / evidence.coverage,
    }
}

fn to_probability(odds: f64) -> f64 {
    odds / (1.0 + odds)
}

#[cfg(test)]
mod tests {
    use super::super::case::{Features, Role};
    use super::*;

    fn create_case(index: usize, user: NodeId, weight: f64) -> Case {
        let (act, features) = (Act { index, user }, Features::default());
        Case { act, observer: 0, neighbour: 9, weight, features, transfer: None }
    }

    #[test]
    fn user_is_named_only_above_posterior_of_one_half() {
        let case = create_case(0, 1, 1.0);
        let name_user = |entry_odds, neighbour_odds| {
            let candidates =
                [(1, 0.3), (2, 0.1)].map(|(node, odds)| Candidate { node, prior: 0.5, odds });
            Estimate { case: &case, entry_odds, neighbour_odds, candidates: candidates.into() }
                .name_user()
        };
        assert_eq!(
            [name_user(1.9, 0.0), name_user(2.1, 0.0), name_user(0.1, 1.1)],
            [None, Some(1), Some(9)]
        );
    }

    #[test]
    fn link_fails_only_if_right_guesses_outweigh_wrong_ones() {
        // Users 1 to 4 are friends of the observer, and user 5 is not.
        let cases: Vec<_> =
            (0..).zip([1, 2, 3, 4, 5]).map(|(index, user)| create_case(index, user, 1.0)).collect();
        let watched_acts = cases[..4].iter().map(|case| (case.act, 0)).collect();
        let evidence =
            Evidence { role: Role::Source, cases: Vec::new(), watched_acts, coverage: 6.0 };
        let guesses =
            [(0, 1), (0, 1), (1, 2), (2, 2), (4, 5)].map(|(index, user)| (&cases[index], user));
        let outcome = summarize_guesses(&evidence, guesses.into_iter());
        assert_eq!(outcome.by_friends, Guesses { right: 2.0, wrong: 1.0, total: 4.0 });
        assert_eq!((outcome.passing_share, outcome.naming_nodes_per_act), (0.75, 0.5));
    }
}
