//! Runs one download through faults on real processes, and checks its history.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::process::{Command, Stdio};

use serde_json::json;
use vesna_checker::{Rule, check_history};
use vesna_scenario::{Scenario, read_history};

/// The timed rules that only a node without CPU time for 13 s or more can violate here. The
/// simulator's test `checker` applies those with less margin.
const TOLERANT_RULES: [Rule; 3] = [Rule::ValidRoutes, Rule::NoFailure, Rule::NoStall];

/// Returns a line of 4 nodes, with a second holder beside the last. The download takes about 15 s.
fn build_scenario() -> String {
    let mut records = vec![json!({"type": "scenario", "name": "faults", "duration_s": 70})];
    records.extend((0..5).map(|id| {
        json!({"type": "node", "id": id, "up_kbit": 2000, "down_kbit": 2000, "delay_ms": 5,
               "jitter_ms": 1, "loss_percent": 0.1, "buffer_ms": 100})
    }));
    let links = [(0, 1), (1, 2), (2, 3), (2, 4)];
    records.extend(links.map(|(a, b)| json!({"type": "link", "a": a, "b": b})));
    records.extend([
        json!({"type": "file", "id": 0, "name": "Новости.mp3", "size": 2_000_000, "holders": [3, 4]}),
        json!({"type": "file", "id": 1, "name": "Концерт.mp3", "size": 100, "holders": [3]}),
        json!({"type": "fault", "at_s": 0, "action": "corrupt_file", "node": 3, "file": 0}),
        json!({"type": "fetch", "id": 0, "at_s": 0, "node": 0, "query": "новости", "file": 0}),
        json!({"type": "search", "id": 1, "at_s": 0, "node": 0, "query": "концерт", "expect": [1]}),
        json!({"type": "fault", "at_s": 7, "action": "rotate_key", "node": 1}),
        json!({"type": "fault", "at_s": 9, "action": "kill", "node": 1, "for_s": 1}),
        json!({"type": "fault", "at_s": 12, "action": "wipe", "node": 2, "for_s": 1}),
        json!({"type": "fault", "at_s": 15, "action": "kill", "node": 0, "for_s": 1}),
    ]);
    records.iter().map(|record| format!("{record}\n")).collect()
}

#[test]
fn download_through_faults_keeps_its_promises() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = build_scenario();
    fs::write(directory.path().join("input.jsonl"), &scenario).unwrap();
    let status = (Command::new(env!("CARGO_BIN_EXE_vesna-testnet")).current_dir(&directory))
        .args(["run", "input.jsonl", "--output-directory", "."])
        .stdout(Stdio::null())
        .status();
    assert!(status.unwrap().success());

    let history = fs::read_to_string(directory.path().join("history.jsonl")).unwrap();
    let verdict = check_history(
        &Scenario::read(scenario.as_bytes()).unwrap(),
        &read_history(history.as_bytes()).unwrap(),
    );
    // A case of `RightContent` is a completed download.
    for rule in Rule::ALL.into_iter().filter(|rule| !rule.is_timed()).chain(TOLERANT_RULES) {
        let outcome = verdict.get_outcome(rule);
        let is_shown = outcome.case_count > 0 && outcome.violations.is_empty();
        assert!(is_shown, "{rule:?}\n{}{history}", verdict.format_table(5));
    }
}
