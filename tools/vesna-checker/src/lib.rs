//! Checks what the users of a test network saw against what they were promised.
//!
//! The input is a scenario and its history, and nothing from inside a node. A history names no
//! path, so a rule applies only where its premise holds for every path that the graph allows.
//! `docs/internals/promises.md` lists the rules, and what a history cannot show.

mod dates;
mod load;
mod network;
mod rules;
mod run;
mod verdict;
mod words;

use vesna_scenario::{HistoryEvent, Scenario};

pub use verdict::{Outcome, Rule, Verdict};

/// Applies every [`Rule`] to `history`, which must be sorted by time.
pub fn check_history(scenario: &Scenario, history: &[HistoryEvent]) -> Verdict {
    let mut verdict = Verdict::default();
    let run = run::Run::new(scenario, history, &mut verdict);
    rules::apply_all(&run, &mut verdict);
    verdict
}
