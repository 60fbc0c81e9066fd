//! Each test changes one thing in a correct history, and expects exactly one rule to be violated.
#![allow(clippy::unwrap_used)]

use std::process::Command;

use serde_json::{Value, json};
use vesna_checker::{Rule, Verdict, check_history};
use vesna_scenario::{Content, HistoryEvent, Id, Scenario};

const FILE_SIZE: u64 = 1_000_000;

/// The records of a run on a line of three nodes, in which node 0 fetches from node 2.
struct Case {
    scenario: Vec<Value>,
    history: Vec<Value>,
}

impl Case {
    /// Creates a correct run. The relay is paused from 10 to 30 s, and the fetch ends at 90 s.
    fn new() -> Self {
        let mut case = Self { scenario: Vec::new(), history: Vec::new() };
        case.scenario.push(json!({"type": "scenario", "name": "test", "duration_s": 100}));
        for id in 0..3 {
            case.scenario
                .push(json!({"type": "node", "id": id, "up_kbit": 1000, "down_kbit": 1000,
                "delay_ms": 5, "jitter_ms": 0, "loss_percent": 0, "buffer_ms": 100}));
            case.history.push(json!({"event": "node_stats", "node": id, "t_s": 100, "cpu_s": 1,
                "peak_rss_bytes": 15_000_000, "sent_bytes": 0, "received_bytes": 1_200_000}));
        }
        case.scenario.extend([
            json!({"type": "link", "a": 0, "b": 1}),
            json!({"type": "link", "a": 1, "b": 2}),
            json!({"type": "file", "id": 0, "name": "Новости.mp3", "size": FILE_SIZE, "holders": [2]}),
            json!({"type": "file", "id": 1, "name": "Концерт.mp3", "size": 9, "holders": [2]}),
        ]);
        case.add_fetch(0);
        case.add_fault(json!({"at_s": 10, "action": "pause", "node": 1, "for_s": 20}));
        case.add_break(json!(0), 16.0, "link_down");
        case.add_break(Value::Null, 23.0, "timeout");
        case
    }

    /// Adds a friend of node 2.
    fn add_node(&mut self, id: usize, is_offline: bool) {
        let mut node = self.scenario[1].clone();
        (node["id"], node["is_offline"]) = (id.into(), is_offline.into());
        self.scenario.splice(id + 1..id + 1, [node, json!({"type": "link", "a": 2, "b": id})]);
        if !is_offline {
            self.history.push(self.history[0].clone());
            self.history.last_mut().unwrap()["node"] = id.into();
        }
    }

    fn add_fetch(&mut self, op: u64) {
        let blake3 = hash_prefix(FILE_SIZE);
        self.scenario.push(
            json!({"type": "fetch", "id": op, "at_s": 0, "node": 0, "query": "novosti", "file": 0}),
        );
        self.history.extend([
            json!({"event": "issued", "op": op, "t_s": 0}),
            json!({"event": "result", "op": op, "t_s": 3, "file": 0}),
            json!({"event": "completed", "op": op, "t_s": 90, "blake3": blake3}),
        ]);
        self.history.extend((5..10).chain(35..90).map(|t_s| {
            json!({"event": "progress", "op": op, "t_s": t_s, "verified_bytes": t_s * 10_000})
        }));
    }

    fn add_fault(&mut self, mut fault: Value) {
        let at_s = fault["at_s"].as_f64().unwrap();
        for (phase, t_s) in
            [("begin", at_s), ("end", at_s + fault["for_s"].as_f64().unwrap_or(0.0))]
        {
            self.history.push(json!({"event": "fault", "t_s": t_s, "action": fault["action"],
                "node": fault["node"], "phase": phase}));
        }
        fault["type"] = "fault".into();
        self.scenario.push(fault);
    }

    fn add_break(&mut self, op: Value, t_s: f64, reason: &str) {
        let node = if op.is_null() { 2 } else { 0 };
        self.history.push(json!({"event": "circuit_broken", "op": op, "node": node, "t_s": t_s, "reason": reason}));
    }

    /// Adds searches that find nothing, evenly spread over the first `span_s` seconds.
    fn add_searches(&mut self, rate_per_s: usize, span_s: usize) {
        for index in 0..rate_per_s * span_s {
            self.add_search(index as f64 / rate_per_s as f64, index % 3, &[]);
        }
    }

    fn add_search(&mut self, at_s: f64, node: usize, expected_files: &[u64]) {
        let id = self.scenario.len();
        self.scenario.push(json!({"type": "search", "id": id, "at_s": at_s, "node": node,
            "query": "концерт", "expect": expected_files}));
        self.history.push(json!({"event": "issued", "op": id, "t_s": at_s}));
    }

    /// Returns the first event of type `event` at or after `t_s`.
    fn find_event(&mut self, event: &str, t_s: f64) -> &mut Value {
        let is_match = |record: &&mut Value| record["event"] == event && get_time_s(record) >= t_s;
        self.history.iter_mut().find(is_match).unwrap()
    }

    fn remove_events(&mut self, event: &str, span_s: std::ops::Range<f64>) {
        self.history
            .retain(|record| record["event"] != event || !span_s.contains(&get_time_s(record)));
    }

    fn fail_fetch(&mut self, t_s: f64) {
        self.find_event("node_stats", 0.0)["received_bytes"] = 100_000.into();
        self.history.retain(|record| record["op"] != 0 || get_time_s(record) < t_s);
        self.history.push(json!({"event": "failed", "op": 0, "t_s": t_s, "reason": "not found"}));
    }

    fn format_files(&self) -> [String; 2] {
        [self.scenario.clone(), self.history.clone()].map(|mut records| {
            records.sort_by(|left, right| get_time_s(left).total_cmp(&get_time_s(right)));
            records.iter().map(|record| format!("{record}\n")).collect()
        })
    }

    fn check(&self) -> Verdict {
        let [scenario, history] = self.format_files();
        let history: Vec<HistoryEvent> = vesna_scenario::read_history(history.as_bytes()).unwrap();
        check_history(&Scenario::read(scenario.as_bytes()).unwrap(), &history)
    }
}

fn get_time_s(record: &Value) -> f64 {
    record["t_s"].as_f64().or(record["at_s"].as_f64()).unwrap_or(-1.0)
}

#[track_caller]
fn assert_violates(expected: &[Rule], change: impl FnOnce(&mut Case)) {
    let mut case = Case::new();
    change(&mut case);
    let verdict = case.check();
    assert_eq!(verdict.list_violated_rules(), expected, "\n{}", verdict.format_table(5));
}

/// Returns the hash of the first `size` bytes of file 0.
fn hash_prefix(size: u64) -> String {
    hex::encode(Content { id: Id::Number(0), size, sparse_stride: None }.compute_hash())
}

#[test]
fn correct_history_passes_with_cases() {
    assert_violates(&[], |_| ());
    let verdict = Case::new().check();
    assert_eq!(verdict.get_outcome(Rule::ReportedBreaks).case_count, 2);
    assert_eq!(verdict.get_outcome(Rule::QuickRestart).case_count, 0);
}

#[test]
fn incomplete_history_is_rejected() {
    let rule = &[Rule::CompleteHistory];
    assert_violates(rule, |case| case.remove_events("node_stats", 0.0..101.0));
    assert_violates(rule, |case| case.remove_events("issued", 0.0..101.0));
    assert_violates(rule, |case| case.remove_events("completed", 0.0..101.0));
    assert_violates(rule, |case| case.history.push(json!({"event": "issued", "op": 99, "t_s": 1})));
    assert_violates(rule, |case| {
        case.scenario.push(json!({"type": "fault", "at_s": 50, "action": "kill", "node": 1}));
    });
    assert_violates(rule, |case| {
        case.history.push(
            json!({"event": "fault", "t_s": 1, "action": "kill", "node": 9, "phase": "begin"}),
        );
    });
}

#[test]
fn late_harness_is_reported() {
    assert_violates(&[Rule::PunctualHarness], |case| {
        case.find_event("issued", 0.0)["t_s"] = 2.into()
    });
}

#[test]
fn wrong_or_partial_content_is_rejected() {
    let rule = &[Rule::RightContent];
    let truncated = hash_prefix(FILE_SIZE - 1);
    assert_violates(rule, |case| case.find_event("completed", 0.0)["blake3"] = truncated.into());
    assert_violates(rule, |case| {
        case.history.push(json!({"event": "stray_file", "node": 0, "t_s": 100, "name": "a.mp3"}));
    });
}

#[test]
fn result_must_match_query() {
    let build_result = |file: Value| json!({"event": "result", "op": 0, "t_s": 4, "file": file});
    let rule = &[Rule::MatchingResults];
    assert_violates(rule, |case| case.history.push(build_result(1.into())));
    for (corrupted_file, expected) in [(0, &[][..]), (1, rule)] {
        assert_violates(expected, |case| {
            case.add_fault(
                json!({"at_s": 1, "action": "corrupt_file", "node": 2, "file": corrupted_file}),
            );
            case.history.push(build_result(Value::Null));
        });
    }
}

#[test]
fn result_must_have_date_in_queried_month() {
    for (date, expected) in [("2001-03-18", &[][..]), ("2001-04-03", &[Rule::MatchingResults])] {
        assert_violates(expected, |case| {
            case.add_search(45.0, 0, &[]);
            let search = case.scenario.last_mut().unwrap();
            search["query"] = "march 2001".into();
            case.history.push(json!({"event": "result", "op": search["id"], "t_s": 46, "file": 1}));
            let file = case.scenario.iter_mut().find(|record| record["name"] == "Концерт.mp3");
            file.unwrap()["name"] = format!("Концерт {date}.mp3").into();
        });
    }
}

#[test]
fn verified_bytes_are_kept() {
    for verified_bytes in [0, FILE_SIZE + 1] {
        assert_violates(&[Rule::MonotonicProgress], |case| {
            case.find_event("progress", 35.0)["verified_bytes"] = verified_bytes.into();
        });
    }
    assert_violates(&[Rule::NoRefetch], |case| {
        case.find_event("node_stats", 0.0)["received_bytes"] = (2 * FILE_SIZE).into();
    });
}

#[test]
fn break_needs_cause() {
    let rule = &[Rule::ValidRoutes];
    for reason in ["timeout", "link_down", "invalid_route", "route_expired", "corrupt_data", "oops"]
    {
        assert_violates(rule, |case| {
            case.add_fault(json!({"at_s": 65, "action": "rotate_key", "node": 1}));
            case.add_break(json!(0), 70.0, reason);
        });
    }
    assert_violates(rule, |case| case.add_break(Value::Null, 70.0, "timeout"));
    for (action, expected) in [("wipe", &[][..]), ("kill", rule)] {
        assert_violates(expected, |case| {
            case.add_fault(json!({"at_s": 65, "action": action, "node": 1, "for_s": 1}));
            case.add_break(json!(0), 70.0, "invalid_route");
        });
    }
}

#[test]
fn earlier_wipe_explains_only_a_timeout_on_an_older_route_to_that_source() {
    let rule = &[Rule::ValidRoutes];
    for (node, op, issued_s, expected) in [
        (2, json!(0), 0.0, &[][..]),
        (1, json!(0), 0.0, rule),
        (1, Value::Null, 0.0, rule),
        (2, Value::Null, 0.0, rule),
        (2, json!(0), 0.5, rule),
    ] {
        assert_violates(expected, |case| {
            case.add_fault(json!({"at_s": 0.1, "action": "wipe", "node": node, "for_s": 0.1}));
            case.find_event("issued", 0.0)["t_s"] = issued_s.into();
            case.add_break(op, 80.0, "timeout");
        });
    }
}

#[test]
fn refusal_needs_competition() {
    let rule = &[Rule::ValidRoutes];
    for op in [json!(0), Value::Null] {
        for (reason, expected_beside_search) in [("congested", &[][..]), ("source_busy", rule)] {
            assert_violates(rule, |case| case.add_break(op.clone(), 70.0, reason));
            for (search_s, expected) in [(65.0, expected_beside_search), (0.0, rule), (75.0, rule)]
            {
                assert_violates(expected, |case| {
                    case.add_search(search_s, 1, &[]);
                    case.add_break(op.clone(), 70.0, reason);
                });
            }
            assert_violates(&[], |case| {
                case.add_fetch(1);
                case.add_break(json!(1), 16.0, "link_down");
                case.add_break(Value::Null, 23.0, "timeout");
                case.add_break(op.clone(), 70.0, reason);
            });
        }
    }
}

#[test]
fn both_ends_report_break_in_time() {
    let rule = &[Rule::ReportedBreaks];
    assert_violates(rule, |case| case.remove_events("circuit_broken", 16.0..17.0));
    assert_violates(rule, |case| case.find_event("circuit_broken", 20.0)["t_s"] = 25.1.into());
    // One report of a source cannot stand for two circuits.
    assert_violates(rule, |case| {
        case.add_fetch(1);
        case.add_break(json!(1), 16.0, "link_down");
    });
    // A short outage of a relay need not break the circuit, but one of the source does.
    for (node, expected) in [(1, &[][..]), (2, rule)] {
        assert_violates(expected, |case| {
            case.add_fault(json!({"at_s": 60, "action": "kill", "node": node, "for_s": 2}));
        });
    }
}

#[test]
fn restarted_downloader_must_report_only_after_a_new_chunk() {
    // Its figure at 62 s includes what it verified before it was stopped.
    for (killed_s, expected) in [(62.5, &[][..]), (63.5, &[Rule::ReportedBreaks])] {
        assert_violates(expected, |case| {
            case.add_fault(json!({"at_s": 40, "action": "stop", "node": 0, "for_s": 22}));
            case.remove_events("progress", 40.0..62.0);
            case.add_fault(json!({"at_s": killed_s, "action": "kill", "node": 2, "for_s": 2}));
        });
    }
}

#[test]
fn download_fails_only_without_reachable_copy() {
    assert_violates(&[Rule::NoFailure], |case| case.fail_fetch(70.0));
    assert_violates(&[], |case| case.fail_fetch(29.0));
    assert_violates(&[], |case| {
        case.add_fault(json!({"at_s": 1, "action": "corrupt_file", "node": 2, "file": 0}));
        case.fail_fetch(70.0);
    });
}

#[test]
fn download_advances_or_is_told_to_wait() {
    assert_violates(&[], |case| case.remove_events("progress", 30.0..59.0));
    assert_violates(&[Rule::NoStall], |case| case.remove_events("progress", 30.0..61.0));
    assert_violates(&[], |case| {
        case.remove_events("progress", 30.0..89.0);
        case.add_break(json!(0), 40.0, "congested");
    });
}

#[test]
fn missing_entry_excuses_stall_but_not_missed_result() {
    // Node 3 is a second friend of the source, and is offline from 30 s on.
    let add_friend = |case: &mut Case, entries: Value| {
        case.scenario[3]["entries"] = entries;
        case.add_node(3, false);
        case.add_fault(json!({"at_s": 30, "action": "pause", "node": 3, "for_s": 40}));
        case.remove_events("progress", 30.0..75.0);
    };
    assert_violates(&[Rule::NoStall], |case| add_friend(case, json!([3, 1])));
    assert_violates(&[], |case| add_friend(case, json!([3])));
    assert_violates(&[Rule::Recall], |case| {
        add_friend(case, json!([3]));
        case.add_search(45.0, 0, &[1]);
    });
}

#[test]
fn only_an_offline_node_may_lack_its_stats() {
    assert_violates(&[], |case| case.add_node(3, true));
    assert_violates(&[Rule::CompleteHistory], |case| {
        case.add_node(3, true);
        case.add_node(4, false);
        case.history.pop();
        case.add_fault(json!({"at_s": 0, "action": "kill", "node": 4, "for_s": 200}));
    });
}

#[test]
fn offline_entry_excuses_a_missed_result_only_if_there_is_no_other() {
    for (entries, expected) in [(json!([3]), &[][..]), (json!([3, 4]), &[Rule::Recall])] {
        assert_violates(expected, |case| {
            case.scenario[3]["entries"] = entries;
            case.add_node(3, true);
            case.add_node(4, false);
            case.add_fault(json!({"at_s": 30, "action": "kill", "node": 4, "for_s": 200}));
            case.add_search(45.0, 0, &[1]);
        });
    }
}

#[test]
fn only_a_settled_online_mirror_offers_the_file_of_an_offline_holder() {
    let rule = &[Rule::MatchingResults];
    for (mirror, settle_s, expected) in
        [(2, Some(60), &[][..]), (2, None, rule), (3, Some(60), rule)]
    {
        assert_violates(expected, |case| {
            case.add_node(3, true);
            case.scenario[0]["settle_s"] = settle_s.into();
            case.scenario[mirror + 1]["mirror_bytes"] = FILE_SIZE.into();
            case.scenario.push(
                json!({"type": "file", "id": 2, "name": "Новости.ogg", "size": 9, "holders": [3]}),
            );
            case.history.push(json!({"event": "result", "op": 0, "t_s": 4, "file": 2}));
        });
    }
}

#[test]
fn downloads_move_soon_after_restart() {
    for (stalled_until_s, expected) in [(71.0, &[][..]), (73.0, &[Rule::QuickRestart])] {
        assert_violates(expected, |case| {
            for op in 1..20 {
                case.add_fetch(op);
                case.add_break(json!(op), 16.0, "link_down");
                case.add_break(Value::Null, 16.0, "link_down");
            }
            case.add_fault(json!({"at_s": 60, "action": "kill", "node": 1, "for_s": 2}));
            case.remove_events("progress", 60.0..stalled_until_s);
        });
    }
}

#[test]
fn search_may_miss_only_during_fault_or_overload() {
    assert_violates(&[], |case| case.add_search(15.0, 0, &[1]));
    assert_violates(&[Rule::Recall], |case| case.add_search(45.0, 0, &[1]));
    for (at_s, expected) in [(45.0, &[][..]), (55.0, &[Rule::Recall])] {
        assert_violates(expected, |case| {
            case.add_searches(1600, 20);
            case.add_search(at_s, 0, &[1]);
        });
    }
}

#[test]
fn nodes_stay_alive_and_small() {
    let rule = &[Rule::BoundedNodes];
    assert_violates(rule, |case| {
        case.history.push(json!({"event": "crashed", "node": 1, "t_s": 99}))
    });
    assert_violates(rule, |case| {
        case.find_event("node_stats", 0.0)["peak_rss_bytes"] = 60_000_000.into()
    });
}

#[test]
fn exit_status_tells_violation_from_bad_input() {
    let directory = tempfile::tempdir().unwrap();
    let [scenario, history] = Case::new().format_files();
    std::fs::write(directory.path().join("scenario"), scenario).unwrap();
    for (history, expected_code) in [(&history[..], 0), ("", 1), ("{", 2)] {
        std::fs::write(directory.path().join("history"), history).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_vesna-checker"));
        let output =
            command.current_dir(&directory).args(["scenario", "history"]).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}
