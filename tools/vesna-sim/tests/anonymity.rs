//! The anonymity benchmark on a small network: its guessers win without their defences, and the
//! shipped tuning keeps them near the figures of `docs/threat-model.md`.
//!
//! Routes are short here, so a neighbour is the entry in more than a third of the circuits' cases.

#![expect(clippy::unwrap_used, reason = "the helpers are test code too")]

use vesna_proto::Tuning;
use vesna_sim::anonymity::{Benchmark, Experiment, Findings, Row, remove_defences};

/// Returns the findings with the shipped tuning, and without the defences.
fn run_experiment(experiment: Experiment, node_count: u32) -> [Findings; 2] {
    [Tuning::default(), remove_defences(&Tuning::default())].map(|tuning| {
        let findings = Benchmark::new(node_count, 1).run(experiment, &tuning);
        println!("{findings}");
        findings
    })
}

fn find_row<'a>(findings: &'a Findings, guesser: &str) -> &'a Row {
    findings.rows.iter().find(|row| row.guesser == guesser).unwrap()
}

/// Returns the right guesses of the entry less the wrong ones, as a share of the occasions.
fn compute_advantage(findings: &Findings, guesser: &str) -> f64 {
    let entry = find_row(findings, guesser).entry;
    (entry.right - entry.wrong) / entry.total
}

#[test]
fn virtual_hops_hide_the_entry_of_a_circuit() {
    let [shipped, undefended] = run_experiment(Experiment::Circuits, 200);
    for (guesser, min_undefended) in [
        ("Downloader: slots", 0.98),
        ("Downloader: all", 0.98),
        ("Source: slots", 0.98),
        ("Source: timing", 0.65),
        ("Source: all", 0.98),
    ] {
        assert!(compute_advantage(&undefended, guesser) >= min_undefended, "{guesser}");
        assert!(compute_advantage(&shipped, guesser) <= 0.4, "{guesser}");
        let outcome = find_row(&shipped, guesser).graph_known;
        assert!(outcome.by_friends.compute_recall() <= 0.005, "{guesser}");
        assert!(outcome.passing_share >= 0.99, "{guesser}");
    }
}

#[test]
fn no_friend_names_a_searcher() {
    let shipped = Benchmark::new(500, 1).run(Experiment::Searches, &Tuning::default());
    for row in &shipped.rows {
        let by_friends = row.graph_known.by_friends;
        assert!(by_friends.total > 500.0 && by_friends.right == 0.0, "{}", row.guesser);
    }
    // Timing does single out some entries, which would be the searchers in a network without them.
    assert!(shipped.rows.iter().any(|row| row.entry.right >= 10.0), "{shipped}");
}

#[test]
fn repeated_queries_find_the_entry_of_a_holder_only_without_virtual_hops() {
    let [shipped, undefended] = run_experiment(Experiment::Holders, 300);
    assert!(compute_advantage(&undefended, "Holder: repeats") >= 0.98);
    assert!(compute_advantage(&shipped, "Holder: repeats") <= 0.25);
    assert_eq!(find_row(&shipped, "Holder: late delivery").graph_known.by_friends.right, 0.0);
    // No defence hides a weak line from a friend that downloads from it. The guesser must see that.
    assert!(find_row(&shipped, "Holder: entry granted").graph_known.by_friends.right > 0.0);
}

#[test]
fn full_downlink_flags_a_publisher_only_without_a_deposit() {
    for (has_deposits, expected_shares) in [(false, 0.8..=1.0), (true, 0.0..=0.2)] {
        let benchmark = Benchmark { has_deposits, ..Benchmark::new(150, 1) };
        let flags = benchmark.run(Experiment::FullDownlink, &Tuning::default()).flags.unwrap();
        let [publishers, _] = flags.0[&("Hit delay", "Other")];
        let flagged_share = f64::from(publishers.flagged) / f64::from(publishers.total);
        assert!(expected_shares.contains(&flagged_share), "{flags}");
    }
}

#[test]
fn pings_find_the_end_of_a_backlog_only_without_padding() {
    for (has_padding, expected_shares) in [(false, 0.5..=1.0), (true, 0.0..=0.15)] {
        let benchmark = Benchmark { has_padding, ..Benchmark::new(300, 1) };
        let flags = benchmark.run(Experiment::Backlog, &Tuning::default()).flags.unwrap();
        let [publishers, _] = flags.0[&("Packet delay", "Other")];
        let flagged_share = f64::from(publishers.flagged) / f64::from(publishers.total);
        assert!(expected_shares.contains(&flagged_share), "{flags}");
    }
}
