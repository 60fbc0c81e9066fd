//! The anonymity benchmark on a small network: its guessers win without their defences, and the
//! shipped tuning keeps them near the figures of `docs/internals/threat-model.md`.
//!
//! Routes are short here, so a neighbour is the entry in more than a third of the circuits' cases.

#![expect(clippy::unwrap_used, reason = "the helpers are test code too")]

use std::sync::LazyLock;

use vesna_proto::Tuning;
use vesna_sim::anonymity::{Benchmark, Experiment, Findings, Flags, Row, remove_defences};

/// The runs that two tests read.
static HOLDERS: LazyLock<[Findings; 2]> =
    LazyLock::new(|| run_experiment(Experiment::Holders, 300));
static FULL_DOWNLINK: LazyLock<Flags> = LazyLock::new(|| run_full_downlink(false));

/// Returns the findings with the shipped tuning, and without the defences.
fn run_experiment(experiment: Experiment, node_count: u32) -> [Findings; 2] {
    [Tuning::default(), remove_defences(&Tuning::default())]
        .map(|tuning| run_tuned_experiment(experiment, node_count, &tuning))
}

fn run_tuned_experiment(experiment: Experiment, node_count: u32, tuning: &Tuning) -> Findings {
    let findings = Benchmark::new(node_count, 1).run(experiment, tuning);
    println!("{findings}");
    findings
}

fn run_full_downlink(has_deposits: bool) -> Flags {
    let benchmark = Benchmark { has_deposits, ..Benchmark::new(150, 1) };
    benchmark.run(Experiment::FullDownlink, &Tuning::default()).flags.unwrap()
}

/// Returns the share of the publishers without fiber that `response` flags.
fn compute_flagged_share(flags: &Flags, response: &'static str) -> f64 {
    let [publishers, _] = flags.0[&(response, "Other")];
    assert!(publishers.total > 0, "{flags}");
    f64::from(publishers.flagged) / f64::from(publishers.total)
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
fn no_friend_names_a_waiting_downloader() {
    let shipped = run_tuned_experiment(Experiment::Waiting, 200, &Tuning::default());
    let Row { entry, graph_known, .. } = find_row(&shipped, "WaitingDownloader: all");
    assert!(graph_known.by_friends.total > 100.0 && graph_known.by_friends.right == 0.0);
    // Timing does single out some entries, which would be the downloaders in a network without them.
    assert!(entry.right >= 10.0 && entry.right > entry.wrong);
}

#[test]
fn virtual_hops_hide_the_entries_of_lists_and_group_tickets() {
    let [shipped, undefended] = run_experiment(Experiment::Directory, 200);
    assert_eq!(shipped.rows.len(), 4);
    for Row { guesser, graph_known, .. } in &shipped.rows {
        assert!(compute_advantage(&undefended, guesser) >= 0.98, "{guesser}");
        assert!(compute_advantage(&shipped, guesser) <= 0.4, "{guesser}");
        assert!(graph_known.by_friends.compute_recall() <= 0.005, "{guesser}");
    }
}

#[test]
fn altered_slots_find_the_entry_of_a_searcher_only_without_virtual_hops() {
    const GUESSER: &str = "InducedSearcher: altered slots";
    let [shipped, undefended] = run_experiment(Experiment::AlteredSlots, 150);
    assert!(compute_advantage(&undefended, GUESSER) >= 0.9);
    assert!(compute_advantage(&shipped, GUESSER) <= 0.4);
    assert_eq!(find_row(&shipped, GUESSER).graph_known.by_friends.right, 0.0);
}

#[test]
fn repeated_queries_find_the_entry_of_a_holder_only_without_virtual_hops() {
    let [shipped, undefended] = &*HOLDERS;
    assert!(compute_advantage(undefended, "Holder: repeats") >= 0.98);
    assert!(compute_advantage(shipped, "Holder: repeats") <= 0.25);
    assert_eq!(find_row(shipped, "Holder: late delivery").graph_known.by_friends.right, 0.0);
    // No defence hides a weak line from a friend that downloads from it. The guesser must see that.
    assert!(find_row(shipped, "Holder: entry granted").graph_known.by_friends.right > 0.0);
}

#[test]
fn late_delivery_finds_every_entry_only_without_second_requests() {
    const GUESSER: &str = "Holder: late delivery";
    let tuning = Tuning { request_timeout_factor: 100.0, ..Tuning::default() };
    let undefended = run_tuned_experiment(Experiment::Holders, 300, &tuning);
    assert!(compute_advantage(&undefended, GUESSER) >= 0.9);
    assert!(compute_advantage(&HOLDERS[0], GUESSER) <= 0.4);
}

#[test]
#[should_panic(expected = "known issue: a friend names")]
fn known_issue_friend_that_knows_the_entry_names_a_holder() {
    let guesses = find_row(&HOLDERS[0], "Holder: entry granted").graph_known.by_friends;
    assert!(guesses.total >= 20.0, "{guesses}");
    // The upper bound is the threat model's highest figure for this guesser on 2,200 nodes or fewer.
    assert!(guesses.compute_recall() <= 0.16, "the leak has grown to {guesses}");
    assert!(guesses.compute_recall() <= 0.005, "known issue: a friend names {guesses}");
}

#[test]
fn holder_is_named_more_often_by_mutual_friends_than_by_all_friends() {
    let row = find_row(&HOLDERS[0], "Holder: entry granted");
    let (all, mutual) = (row.graph_known.by_friends, row.by_mutual_friends);
    assert!(mutual.compute_recall() > all.compute_recall(), "{mutual} against {all}");
    // A case in which the neighbour is the entry belongs to exactly one of the two groups.
    assert_eq!(mutual.total + row.by_strangers.total, row.entry.total);
}

#[test]
fn full_downlink_flags_a_publisher_only_without_a_deposit() {
    let with_deposits = run_full_downlink(true);
    for (flags, expected_shares) in [(&*FULL_DOWNLINK, 0.8..=1.0), (&with_deposits, 0.0..=0.2)] {
        assert!(expected_shares.contains(&compute_flagged_share(flags, "Hit delay")), "{flags}");
    }
}

#[test]
#[should_panic(expected = "known issue: a friend confirms")]
fn known_issue_friend_confirms_that_a_node_serves_a_file() {
    // Publishers whose line carries nothing stay within this share.
    let share = compute_flagged_share(&FULL_DOWNLINK, "Hit delay");
    assert!(share <= 0.2, "known issue: a friend confirms {share} of the publishers");
}

#[test]
#[should_panic(expected = "known issue: pings flag a downloader")]
fn known_issue_friend_confirms_that_a_node_downloads_a_file() {
    let benchmark = Benchmark::new(150, 1);
    let flags = benchmark.run(Experiment::DownloaderPings, &Tuning::default()).flags.unwrap();
    // Users whose line carries nothing stay within this share.
    let share = compute_flagged_share(&flags, "Later answers");
    assert!(share <= 0.2, "known issue: pings flag a downloader in {share} of the trials\n{flags}");
}

#[test]
fn pings_find_the_end_of_a_backlog_only_without_padding() {
    for (has_padding, expected_shares) in [(false, 0.5..=1.0), (true, 0.0..=0.15)] {
        let benchmark = Benchmark { has_padding, ..Benchmark::new(300, 1) };
        let flags = benchmark.run(Experiment::Backlog, &Tuning::default()).flags.unwrap();
        let flagged_share = compute_flagged_share(&flags, "Packet delay");
        assert!(expected_shares.contains(&flagged_share), "{flags}");
    }
}
