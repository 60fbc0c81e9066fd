//! The anonymity benchmark on a small network: each guesser wins without its defence, and does
//! clearly worse with it.
//!
//! Paths are short here and priors are high, so the bounds are not the published figures.

use vesna_proto::Tuning;
use vesna_sim::anonymity::{Benchmark, Experiment, Findings, Outcome, Setting};

const SEED: u64 = 1;

/// Runs `experiment` with the shipped defences, and without them.
fn run_pair(experiment: Experiment, node_count: u32) -> [Findings; 2] {
    let mut benchmark = Benchmark::new(node_count, SEED);
    let defended = Setting::new(Tuning { filter_bucket_count: 4096, ..Tuning::default() });
    let undefended = defended.remove_defences(experiment);
    [defended, undefended].map(|setting| {
        let findings = benchmark.run(experiment, &setting);
        println!("{findings}\n");
        findings
    })
}

fn get_strong_outcome(findings: &Findings, guesser: &str) -> Outcome {
    let row = findings.rows.iter().find(|row| row.guesser == guesser);
    let [_, strong] = row.unwrap_or_else(|| panic!("no guesser is named {guesser}")).outcomes;
    strong
}

/// Checks `(guesser, most precision with the defences, least precision without)` on strong lines.
fn check_precisions(experiment: Experiment, node_count: u32, bounds: &[(&str, f32, f32)]) {
    let pair = run_pair(experiment, node_count);
    for &(guesser, max_defended, min_undefended) in bounds {
        let [defended, undefended] =
            pair.each_ref().map(|it| get_strong_outcome(it, guesser).precision);
        assert!(defended <= max_defended, "{guesser}: {defended} with the defences");
        assert!(undefended >= min_undefended, "{guesser}: {undefended} without the defences");
    }
}

#[test]
fn holds_and_random_lifetimes_hide_the_searcher() {
    check_precisions(
        Experiment::Floods,
        192,
        &[
            ("Searcher: offer timing, withholding", 0.3, 0.45),
            ("Searcher: lifetime", 0.1, 0.9),
            ("Source: frequent fingerprint", 0.33, 0.33),
        ],
    );
}

#[test]
fn virtual_hops_and_silence_hide_the_ends_of_a_circuit() {
    check_precisions(
        Experiment::Circuits,
        256,
        &[
            ("Downloader: intact slots", 0.6, 0.95),
            ("Downloader: round trips", 0.7, 0.95),
            ("Source: intact slots", 0.6, 0.95),
            ("Source: altered slots", 0.7, 0.95),
            ("Source: hit timing", 0.6, 0.95),
            ("Source: round trips", 0.8, 0.95),
            ("Source: errors", 0.45, 0.6),
            ("Source: route expiry", 0.35, 0.35),
        ],
    );
}

#[test]
fn keyed_hops_hide_a_holder_from_repeated_searches() {
    check_precisions(
        Experiment::Holders,
        256,
        &[("Source: repeats for one file", 0.85, 0.95), ("Source: series of files", 0.5, 0.95)],
    );
}
