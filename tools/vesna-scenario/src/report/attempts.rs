//! The outcomes of all attempted fetches, including those that no rate counts.

use serde::Serialize;

use super::run::Run;
use super::{FetchOutcome, Ratio};

/// Every measured fetch is in exactly one count.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct AttemptReport {
    /// The completed fetches among all attempted ones.
    pub completed: Ratio,
    /// The same without those that were still advancing at the end: what a longer run approaches
    /// at best.
    pub completed_of_decided: Ratio,
    /// Unfinished, and not stalled.
    pub advancing_count: usize,
    /// Unfinished, and nothing was verified in the last 30 s.
    pub stalled_count: usize,
    /// Failed, although a copy was in reach.
    pub failed_count: usize,
    /// Not completed, by a user whose entries are all offline.
    pub without_entry_count: usize,
    /// Not completed, for a file of which the user can reach no online copy.
    pub without_copy_count: usize,
}

impl AttemptReport {
    pub(super) fn build(runs: &[Run<'_>]) -> Self {
        let mut report = Self::default();
        let (mut completed_count, mut attempt_count) = (0, 0);
        for run in runs {
            for (fetch, operation) in run.get_fetches().filter(|(fetch, _)| run.is_measured(fetch))
            {
                attempt_count += 1;
                if operation.outcome == FetchOutcome::Completed {
                    completed_count += 1;
                } else if !run.reachability.has_entry(fetch.node) {
                    report.without_entry_count += 1;
                } else if run.is_out_of_reach(fetch.node, &fetch.file) {
                    report.without_copy_count += 1;
                } else if operation.outcome == FetchOutcome::Failed {
                    report.failed_count += 1;
                } else if operation.is_stalled() {
                    report.stalled_count += 1;
                } else {
                    report.advancing_count += 1;
                }
            }
        }
        report.completed = Ratio::new(completed_count, attempt_count);
        report.completed_of_decided =
            Ratio::new(completed_count, attempt_count - report.advancing_count);
        report
    }
}
