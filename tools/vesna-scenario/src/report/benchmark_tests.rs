//! The figures of the benchmark, on histories whose answers are known.

use serde_json::{Value, json};

use super::*;
use crate::read_history;

/// A scenario of 100 s, of which the first 10 s are warm-up, and its history.
///
/// Nodes 0 to 3 form a line. Node 3 is offline, and is the only entry of node 2. Node 1 holds
/// file 0, and node 3 holds file 1. Both have 1 MB.
struct Recording {
    header: Value,
    actions: Vec<Value>,
    events: Vec<Value>,
}

impl Recording {
    fn new() -> Self {
        let header = json!({"type": "scenario", "name": "test", "duration_s": 100,
                            "measure_from_s": 10});
        Self { header, actions: Vec::new(), events: Vec::new() }
    }

    /// Adds `action`, and the events that follow its issue.
    fn add_action(&mut self, mut action: Value, events: &[Value]) {
        let op = self.actions.len();
        (action["id"], action["query"]) = (op.into(), "a".into());
        self.events.push(json!({"event": "issued", "op": op, "t_s": action["at_s"]}));
        for mut event in events.iter().cloned() {
            event["op"] = op.into();
            self.events.push(event);
        }
        self.actions.push(action);
    }

    fn add_fetch(&mut self, at_s: f64, node: u32, file: u32, events: &[Value]) {
        self.add_action(json!({"type": "fetch", "at_s": at_s, "node": node, "file": file}), events);
    }

    fn parse(mut self) -> (Scenario, Vec<HistoryEvent>) {
        let mut records = vec![self.header];
        for (id, entry) in [1, 0, 3, 2].into_iter().enumerate() {
            records.push(json!({"type": "node", "id": id, "up_kbit": 9e4, "down_kbit": 9e4,
                "delay_ms": 1, "jitter_ms": 0, "loss_percent": 0, "buffer_ms": 50,
                "entries": [entry], "is_offline": id == 3}));
        }
        records.extend((0..3).map(|a| json!({"type": "link", "a": a, "b": a + 1})));
        for (id, holder) in [1, 3].into_iter().enumerate() {
            records.push(json!({"type": "file", "id": id, "name": "a", "size": 1_000_000,
                                "holders": [holder]}));
        }
        let get_time_s = |record: &Value, key: &str| record[key].as_f64().unwrap();
        self.actions.sort_by(|a, b| get_time_s(a, "at_s").total_cmp(&get_time_s(b, "at_s")));
        self.events.sort_by(|a, b| get_time_s(a, "t_s").total_cmp(&get_time_s(b, "t_s")));
        records.extend(self.actions);
        let to_text = |records: &[Value]| -> String {
            records.iter().map(|record| format!("{record}\n")).collect()
        };
        let scenario = Scenario::read(to_text(&records).as_bytes()).unwrap();
        (scenario, read_history(to_text(&self.events).as_bytes()).unwrap())
    }

    fn build_report(self) -> Report {
        let (scenario, history) = self.parse();
        Report::build(&[(&scenario, &history)])
    }
}

fn build_completion(t_s: f64) -> Value {
    json!({"event": "completed", "t_s": t_s, "blake3": "00"})
}

fn build_failure(t_s: f64) -> Value {
    json!({"event": "failed", "t_s": t_s, "reason": "no result"})
}

fn build_unfinished(verified_bytes: u64) -> Value {
    json!({"event": "unfinished", "t_s": 100, "verified_bytes": verified_bytes})
}

#[test]
fn attempts_include_users_without_an_entry_and_files_without_a_copy() {
    let mut recording = Recording::new();
    recording.add_fetch(5.0, 0, 0, &[build_completion(6.0)]);
    recording.add_fetch(10.0, 0, 0, &[build_completion(18.0)]);
    recording.add_fetch(11.0, 0, 0, &[build_failure(41.0)]);
    recording.add_fetch(12.0, 0, 0, &[build_unfinished(0)]);
    recording.add_fetch(13.0, 0, 0, &[build_unfinished(500)]);
    recording.add_fetch(14.0, 2, 0, &[build_failure(44.0)]);
    recording.add_fetch(15.0, 0, 1, &[build_failure(45.0)]);
    recording.add_fetch(90.0, 0, 1, &[build_unfinished(0)]);
    let report = recording.build_report();
    let expected = AttemptReport {
        completed: Ratio::new(1, 7),
        completed_of_decided: Ratio::new(1, 6),
        advancing_count: 1,
        stalled_count: 1,
        failed_count: 1,
        without_entry_count: 1,
        without_copy_count: 2,
    };
    assert_eq!(report.attempts, expected);
    assert_eq!((report.fetch.completion, report.fetch.rate_mbit.count), (Ratio::new(1, 3), 4));
}

#[test]
fn late_fetches_are_load_and_fetches_of_the_warm_up_have_their_own_rate() {
    let mut recording = Recording::new();
    recording.header["measure_fetches_until_s"] = 80.into();
    recording.add_fetch(1.0, 0, 0, &[build_completion(2.0)]);
    recording.add_fetch(4.0, 0, 0, &[build_completion(20.0)]);
    recording.add_fetch(79.0, 0, 0, &[build_completion(83.0)]);
    recording.add_fetch(80.0, 0, 0, &[build_unfinished(0)]);
    let Report { fetch, attempts, timeline, .. } = recording.build_report();
    assert_eq!((fetch.rate_mbit.count, fetch.rate_mbit.median), (1, 2.0));
    assert_eq!((fetch.warm_up_rate_mbit.count, fetch.warm_up_rate_mbit.median), (1, 0.5));
    assert_eq!((attempts.completed, timeline[8].running_count), (Ratio::new(1, 1), 1));
}

#[test]
fn running_count_is_level_within_a_tenth() {
    // One fetch runs throughout. Another adds its share of a third, which has 30 s.
    let cases = [
        (70.0..72.7, [1.0, 1.09], Trend::Level),
        (70.0..73.3, [1.0, 1.11], Trend::Rising),
        (10.0..13.0, [1.1, 1.0], Trend::Level),
        (10.0..40.0, [2.0, 1.0], Trend::Falling),
    ];
    for (span, expected_counts, expected_trend) in cases {
        let mut recording = Recording::new();
        recording.add_fetch(0.0, 0, 0, &[build_unfinished(500)]);
        recording.add_fetch(span.start, 0, 0, &[build_completion(span.end)]);
        recording.add_fetch(70.0, 0, 1, &[build_unfinished(0)]);
        let Report { running, timeline, .. } = recording.build_report();
        let to_count = |per_node: f64| (300.0 * per_node).round() / 100.0;
        assert_eq!([running.first_per_node, running.last_per_node].map(to_count), expected_counts);
        assert_eq!((running.trend, timeline[8].running_count), (expected_trend, 1));
    }
}

#[test]
fn groups_have_their_own_recall_and_rate() {
    let mut recording = Recording::new();
    let searches = [(10, "news", 12), (20, "news", 31), (30, "news", 39), (40, "2-shutdown", 51)];
    for (at_s, group, result_s) in searches {
        // File 1 has no online copy, so it is not expected.
        let search =
            json!({"type": "search", "at_s": at_s, "node": 0, "expect": [0, 1], "group": group});
        recording.add_action(search, &[json!({"event": "result", "t_s": result_s, "file": 0})]);
    }
    let fetch = json!({"type": "fetch", "at_s": 10, "node": 0, "file": 0, "group": "news"});
    recording.add_action(fetch, &[build_completion(42.0)]);
    recording.add_fetch(10.0, 0, 0, &[build_completion(11.0)]);
    let Report { search, fetch, .. } = recording.build_report();
    assert_eq!(search.recall_by_group["news"], Ratio::new(2, 3));
    assert_eq!(search.recall_by_group["2-shutdown"], Ratio::new(0, 1));
    let crowd_rate = fetch.rate_by_group["news"];
    assert_eq!((crowd_rate.count, crowd_rate.max), (1, 0.25));
}

#[test]
fn percentile_is_that_of_the_pooled_fetches() {
    // Each seed has 8 fetches, whose slowest gets 1 / seed Mbit/s. The second of 40 is the p5.
    let runs = [1, 2, 3, 4, 5].map(|seed| {
        let mut recording = Recording::new();
        recording.header["name"] = format!("seed-{seed}").into();
        recording.add_fetch(10.0, 0, 0, &[build_completion(10.0 + 8.0 * f64::from(seed))]);
        for _ in 0..7 {
            recording.add_fetch(10.0, 0, 0, &[build_completion(11.0)]);
        }
        recording.parse()
    });
    let pool_runs = |indexes: [usize; 5]| {
        Report::build(&indexes.map(|index| (&runs[index].0, &runs[index].1[..])))
    };
    let report = pool_runs([0, 1, 2, 3, 4]);
    assert_eq!((report.fetch.rate_mbit.p5, report.fetch.rate_mbit.median), (0.25, 8.0));
    assert!(!report.to_string().contains("pool 5 seeds"));
    assert!(pool_runs([0, 1, 2, 3, 3]).to_string().contains("pool 5 seeds"));
}
