//! One function for each [`Rule`].

mod breaks;
mod content;
mod liveness;
mod machines;
mod routes;
mod search;

use crate::run::Run;
use crate::{Rule, Verdict};

/// Both ends must report a broken circuit within this time.
const BREAK_DEADLINE_S: f64 = 15.0;

pub(crate) fn apply_all(run: &Run<'_>, verdict: &mut Verdict) {
    for rule in Rule::ALL {
        let check = match rule {
            // `Run::new` has applied it.
            Rule::CompleteHistory => continue,
            Rule::PunctualHarness => machines::check_lateness,
            Rule::RightContent => content::check_deliveries,
            Rule::MatchingResults => search::check_results,
            Rule::MonotonicProgress => content::check_progress,
            Rule::NoRefetch => content::check_received_bytes,
            Rule::ValidRoutes => routes::check_break_causes,
            Rule::ReportedBreaks => breaks::check_break_reports,
            Rule::NoFailure => liveness::check_failures,
            Rule::NoStall => liveness::check_stalls,
            Rule::QuickRestart => liveness::check_restarts,
            Rule::Recall => search::check_recall,
            Rule::BoundedNodes => machines::check_nodes,
        };
        check(run, verdict.get_outcome_mut(rule));
    }
}
