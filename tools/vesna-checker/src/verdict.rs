//! The rules, and what a history showed about each.

use std::collections::BTreeMap;

/// A property that every history must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Every action of the scenario is recorded, and every fetch ends exactly once.
    CompleteHistory,
    /// The harness issued every operation within 1 s of its time. Otherwise it ran another load.
    PunctualHarness,
    /// A delivered file has the expected hash, and a download directory holds no other file.
    RightContent,
    /// Every result is a file whose name matches the query.
    MatchingResults,
    /// A download's verified bytes never decrease, and never exceed the file's size.
    MonotonicProgress,
    /// A downloader with one friend receives little more than the bytes that it verified.
    NoRefetch,
    /// A circuit breaks only for a documented reason that a fault explains. Rotation explains none.
    ValidRoutes,
    /// Both ends report a circuit that is certainly broken within 15 s.
    ReportedBreaks,
    /// No operation fails while an intact copy is reachable, and every failure has a reason.
    NoFailure,
    /// A download that can reach an intact copy advances within 30 s, or is told that it must wait.
    NoStall,
    /// 95% of the downloads through a busy relay advance within 10 s of its restart.
    QuickRestart,
    /// Recall is 99% up to the peak load and from 30 s after an overload, and 95% in a mild one.
    Recall,
    /// No node crashes, or uses more memory than its bound.
    BoundedNodes,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Self; 13] = [
        Self::CompleteHistory,
        Self::PunctualHarness,
        Self::RightContent,
        Self::MatchingResults,
        Self::MonotonicProgress,
        Self::NoRefetch,
        Self::ValidRoutes,
        Self::ReportedBreaks,
        Self::NoFailure,
        Self::NoStall,
        Self::QuickRestart,
        Self::Recall,
        Self::BoundedNodes,
    ];

    /// Returns whether a correct node can violate the rule when its machine starves it of CPU time.
    pub fn is_timed(self) -> bool {
        !matches!(
            self,
            Self::CompleteHistory
                | Self::RightContent
                | Self::MatchingResults
                | Self::MonotonicProgress
                | Self::NoRefetch
                | Self::BoundedNodes
        )
    }
}

/// What a history showed about one rule.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The number of cases to which the rule applied. With 0, the history shows nothing about it.
    pub case_count: usize,
    /// One line of evidence for each violation.
    pub violations: Vec<String>,
    /// The measured values of a rule that bounds a figure.
    pub figures: Vec<String>,
}

impl Outcome {
    /// Counts a case, which is a violation unless `is_satisfied`.
    pub(crate) fn add_case(&mut self, is_satisfied: bool, describe: impl FnOnce() -> String) {
        self.case_count += 1;
        self.violations.extend((!is_satisfied).then(describe));
    }

    /// Adds `total_count` cases, of which at least `min_percent` must be in `satisfied_count`.
    pub(crate) fn add_share(
        &mut self,
        label: &str,
        (satisfied_count, total_count): (usize, usize),
        min_percent: usize,
    ) {
        let percent = 100.0 * satisfied_count as f64 / total_count as f64;
        let figure = format!("{label}: {percent:.2}% of {total_count}");
        self.case_count += total_count;
        if satisfied_count * 100 < total_count * min_percent {
            self.violations.push(format!("{figure}, expected at least {min_percent}%"));
        } else {
            self.figures.push(figure);
        }
    }
}

/// The outcome of every rule.
#[derive(Clone, Debug)]
pub struct Verdict {
    outcomes: BTreeMap<Rule, Outcome>,
}

impl Default for Verdict {
    fn default() -> Self {
        Self { outcomes: Rule::ALL.map(|rule| (rule, Outcome::default())).into() }
    }
}

impl Verdict {
    /// Returns the outcome of `rule`.
    pub fn get_outcome(&self, rule: Rule) -> &Outcome {
        &self.outcomes[&rule]
    }

    pub(crate) fn get_outcome_mut(&mut self, rule: Rule) -> &mut Outcome {
        self.outcomes.entry(rule).or_default()
    }

    /// Returns the rules that have a violation.
    pub fn list_violated_rules(&self) -> Vec<Rule> {
        Rule::ALL.into_iter().filter(|rule| !self.outcomes[rule].violations.is_empty()).collect()
    }

    /// Returns a row for each rule, with its figures and up to `max_example_count` violations.
    pub fn format_table(&self, max_example_count: usize) -> String {
        let mut table = String::new();
        for (rule, Outcome { case_count, violations, figures }) in &self.outcomes {
            let (status, counts) = match (violations.len(), case_count) {
                (0, 0) => ("untested", "no case".to_owned()),
                (0, _) => ("ok", format!("cases: {case_count}")),
                (count, _) => ("VIOLATED", format!("cases: {case_count}, violations: {count}")),
            };
            table += &format!("{status:<9}{:<19}{counts}\n", format!("{rule:?}"));
            for line in violations.iter().take(max_example_count).chain(figures) {
                table += &format!("{:11}{}\n", "", line.replace(char::is_control, " "));
            }
        }
        table
    }
}
