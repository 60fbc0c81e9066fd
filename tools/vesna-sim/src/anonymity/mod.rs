//! Measures how often a member that is not a user's entry can name both the user and a recording.
//!
//! An *observer* is a node that logs, probes or withholds. It is granted the recording, because any
//! node can read a query, so what remains is to name the user. An experiment runs the shipped
//! protocol and turns the observers' logs into cases: what one observer measured on one link, beside
//! the truth that only the simulator knows. A guesser first estimates whether the friend on that
//! link is the user's entry, and then which friend of the entry the user is.
//! `docs/threat-model.md` has the results.

mod case;
mod circuit_log;
mod circuits;
mod classifier;
mod command;
mod fields;
mod guesser;
mod holders;
mod naming;
mod report;
mod scripted_relay;
mod searches;
mod shared_line;
mod testbed;
mod transfers;

use rayon::prelude::*;
use vesna_proto::Tuning;

pub use self::command::Arguments;
pub use self::fields::build_query;
use self::guesser::GUESSERS;
pub use self::report::{Findings, Guesses, Outcome, Row};
pub use self::scripted_relay::{Log, ScriptedRelay};
use self::testbed::Testbed;

/// A workload, and what the observers do during it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Experiment {
    /// Observers withhold every query, and time its offers and summaries from all their friends.
    Searches,
    /// Every node logs the circuits that it carries.
    Circuits,
    /// Observers search for a file repeatedly, deliver the query late, and exchange files with users.
    Holders,
    /// Observers watch a friend's uplink while an accomplice downloads a file.
    SharedLine,
}

/// Returns `tuning` without virtual hops and random holds.
pub fn remove_defences(tuning: &Tuning) -> Tuning {
    Tuning {
        virtual_hop_weights: vec![1],
        source_hop_weights: vec![1],
        hold_jitter_ms: 0.0,
        hold_jitter_share: 0.0,
        ..tuning.clone()
    }
}

/// A reference network on which experiments run.
pub struct Benchmark {
    node_count: u32,
    seed: u64,
}

impl Benchmark {
    /// The fewest nodes among which observers have distant ones to confuse their friends with.
    pub const MIN_NODE_COUNT: u32 = 128;

    /// Describes a network of `node_count` nodes, at least [`Self::MIN_NODE_COUNT`], on mixed lines.
    pub fn new(node_count: u32, seed: u64) -> Self {
        Self { node_count, seed }
    }

    /// Runs `experiment` with `tuning` on every node, and evaluates its guessers.
    ///
    /// Nothing carries over from one run to the next: priors come from the run's own cases.
    pub fn run(&self, experiment: Experiment, tuning: &Tuning) -> Findings {
        let mut testbed = Testbed::generate(self.node_count, self.seed, tuning);
        let (evidence, notes) = match experiment {
            Experiment::Searches => searches::run(&mut testbed),
            Experiment::Circuits => circuits::run(&mut testbed),
            Experiment::Holders => holders::run(&mut testbed),
            Experiment::SharedLine => (Vec::new(), shared_line::run(&mut testbed)),
        };
        let rows = GUESSERS.par_iter().filter_map(|guesser| {
            let evidence = evidence.iter().find(|it| it.role == guesser.role)?;
            Some(naming::evaluate_guesser(&testbed, evidence, guesser))
        });
        Findings { rows: rows.collect(), notes }
    }
}
