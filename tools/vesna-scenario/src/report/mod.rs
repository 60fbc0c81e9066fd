//! The metrics of one or more runs.
//!
//! Only operations issued at or after `measure_from_s` count, except in the timeline and the fault
//! table. Several runs are pooled as samples, never as averages of percentiles.

mod attempts;
#[cfg(test)]
mod benchmark_tests;
mod bound;
mod display;
mod distribution;
mod faults;
mod fetch;
mod listening;
mod nodes;
mod run;
mod running;
mod search;

use std::collections::BTreeMap;

use serde::Serialize;

pub use attempts::AttemptReport;
pub use bound::compute_line_bound_mbit;
pub use distribution::{Distribution, Ratio};
pub use faults::FaultReport;
pub use fetch::{FetchOutcome, FetchReport, FetchSample};
pub use listening::ListeningReport;
pub use nodes::{NodeReport, NodeUsage};
pub use running::{RunningReport, Trend};
pub use search::SearchReport;

use crate::{HistoryEvent, Scenario};
use run::Run;

/// The length of an interval of the timeline.
const INTERVAL_S: f64 = 10.0;

/// The metrics of one or more runs. `Display` prints a summary.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The names of the pooled scenarios.
    pub scenarios: Vec<String>,
    /// The number of nodes in the largest of them.
    pub node_count: usize,
    /// The mean holders that the generator placed for a file, if replication did not make them.
    pub placed_copies: Option<f64>,
    /// The online nodes that have an online entry.
    pub online_entry: Ratio,
    /// The main job.
    pub fetch: FetchReport,
    /// The playbacks, if the scenarios have any.
    pub listening: Option<ListeningReport>,
    /// The outcomes of all attempted fetches.
    pub attempts: AttemptReport,
    /// Whether the number of running fetches is level.
    pub running: RunningReport,
    /// Recall and latency.
    pub search: SearchReport,
    /// What the nodes used.
    pub nodes: NodeReport,
    /// The number of circuit breaks by reason, as the downloaders reported them.
    pub downloader_breaks: BTreeMap<String, usize>,
    /// The number of circuit breaks by reason, as the sources reported them.
    pub source_breaks: BTreeMap<String, usize>,
    /// The fetches during each fault.
    pub faults: Vec<FaultReport>,
    /// The longest time without a verified chunk of each download whose fastest entry failed.
    pub entry_failover_s: Distribution,
    /// The whole run, warm-up included, in intervals of 10 s.
    pub timeline: Vec<Interval>,
}

/// A part of the timeline.
#[derive(Clone, Debug, Serialize)]
pub struct Interval {
    /// The start of the interval.
    pub from_s: f64,
    /// The recall of the searches issued in the interval that have a reachable holder.
    pub recall: Ratio,
    /// The rates within the interval of the fetches that were downloading throughout, in Mbit/s.
    pub download_mbit: Distribution,
    /// The fetches that were running at the end of the interval, and can reach an online copy.
    pub running_count: usize,
}

impl Report {
    /// Computes the metrics of `runs`, each of which is a scenario and its history.
    pub fn build(runs: &[(&Scenario, &[HistoryEvent])]) -> Self {
        let runs: Vec<Run<'_>> =
            runs.iter().map(|(scenario, history)| Run::new(scenario, history)).collect();
        let pairs: Vec<_> = runs.iter().flat_map(search::collect_pairs).collect();
        let duration_s = runs.iter().map(|run| run.scenario.header.duration_s).fold(0.0, f64::max);
        let timeline = (0..(duration_s / INTERVAL_S) as u32)
            .map(|index| {
                let span = f64::from(index) * INTERVAL_S..f64::from(index + 1) * INTERVAL_S;
                let issued = pairs.iter().filter(|pair| span.contains(&pair.issued_s));
                let rates =
                    runs.iter().flat_map(|run| run.compute_rates(&span)).map(|(_, rate)| rate);
                Interval {
                    from_s: span.start,
                    recall: issued
                        .filter(|pair| pair.hops.is_some())
                        .map(|pair| pair.is_found)
                        .collect(),
                    download_mbit: rates.collect(),
                    running_count: (runs.iter().flat_map(Run::get_reachable_fetches))
                        .filter(|(_, fetch)| fetch.issued_s < span.end && span.end <= fetch.ended_s)
                        .count(),
                }
            })
            .collect();

        let (mut downloader_breaks, mut source_breaks) = (BTreeMap::new(), BTreeMap::new());
        for event in runs.iter().flat_map(|run| run.history) {
            if let HistoryEvent::CircuitBroken { op, reason, .. } = event {
                let counts = if op.is_some() { &mut downloader_breaks } else { &mut source_breaks };
                *counts.entry(reason.clone()).or_default() += 1;
            }
        }
        Self {
            scenarios: runs.iter().map(|run| run.scenario.header.name.clone()).collect(),
            node_count: runs.iter().map(|run| run.scenario.lines.len()).max().unwrap_or(0),
            placed_copies: runs.iter().find_map(|run| run.scenario.header.placed_copies),
            online_entry: (runs.iter())
                .flat_map(|run| {
                    run.scenario.list_online_nodes().map(|node| run.reachability.has_entry(node))
                })
                .collect(),
            fetch: FetchReport::build(&runs),
            listening: ListeningReport::build(&runs),
            attempts: AttemptReport::build(&runs),
            running: RunningReport::build(&runs),
            search: SearchReport::build(&runs, &pairs),
            nodes: NodeReport::build(&runs),
            downloader_breaks,
            source_breaks,
            faults: runs.iter().flat_map(faults::build_reports).collect(),
            entry_failover_s: runs.iter().flat_map(faults::measure_failovers).collect(),
            timeline,
        }
    }
}

/// Returns the rate in Mbit/s of `bytes` in `duration_s`.
fn to_mbit(bytes: f64, duration_s: f64) -> f64 {
    bytes * 8.0 / 1e6 / duration_s.max(1e-6)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_history;

    /// A line of three nodes whose middle node uploads 4 Mbit/s.
    const SCENARIO: &str = r#"
{"type":"scenario","name":"line","duration_s":100,"measure_from_s":10}
{"type":"node","id":0,"up_kbit":9e4,"down_kbit":9e4,"delay_ms":1,"jitter_ms":0,"loss_percent":0,"buffer_ms":50}
{"type":"node","id":1,"up_kbit":4e3,"down_kbit":9e4,"delay_ms":1,"jitter_ms":0,"loss_percent":0,"buffer_ms":50}
{"type":"node","id":2,"up_kbit":9e4,"down_kbit":9e4,"delay_ms":1,"jitter_ms":0,"loss_percent":0,"buffer_ms":50}
{"type":"link","a":0,"b":1}
{"type":"link","a":1,"b":2}
{"type":"file","id":0,"name":"a","size":20000000,"holders":[2]}
{"type":"file","id":1,"name":"b","size":90000000,"holders":[2]}
{"type":"search","id":0,"at_s":1,"node":0,"query":"a","expect":[0]}
{"type":"search","id":1,"at_s":10,"node":0,"query":"a","expect":[0,1]}
{"type":"fetch","id":2,"at_s":10,"node":0,"query":"a","file":0}
{"type":"fetch","id":3,"at_s":20,"node":0,"query":"b","file":1}
{"type":"fetch","id":4,"at_s":20,"node":1,"query":"c","file":1}
{"type":"fault","at_s":85,"action":"kill","node":2,"for_s":2}
{"type":"search","id":5,"at_s":86,"node":0,"query":"a","expect":[0]}
"#;

    const HISTORY: &str = r#"
{"event":"issued","op":0,"t_s":1}
{"event":"issued","op":1,"t_s":10}
{"event":"issued","op":2,"t_s":10}
{"event":"result","op":1,"t_s":13,"file":0}
{"event":"result","op":2,"t_s":14,"file":0}
{"event":"progress","op":2,"t_s":16,"verified_bytes":16384}
{"event":"issued","op":3,"t_s":20}
{"event":"issued","op":4,"t_s":20}
{"event":"result","op":1,"t_s":20.5,"file":1}
{"event":"failed","op":4,"t_s":21,"reason":"no result"}
{"event":"progress","op":3,"t_s":25,"verified_bytes":16384}
{"event":"progress","op":3,"t_s":84,"verified_bytes":9000000}
{"event":"issued","op":5,"t_s":86}
{"event":"completed","op":2,"t_s":90,"blake3":"00"}
{"event":"progress","op":3,"t_s":92,"verified_bytes":9000000}
{"event":"progress","op":3,"t_s":99,"verified_bytes":9500000}
{"event":"unfinished","op":3,"t_s":100,"verified_bytes":10000000}
{"event":"node_stats","node":1,"t_s":100,"cpu_s":2,"peak_rss_bytes":9,"sent_bytes":25000000,"received_bytes":0}
"#;

    fn build_report() -> Report {
        build_report_of(SCENARIO)
    }

    fn build_report_of(scenario: &str) -> Report {
        let scenario = Scenario::read(scenario.as_bytes()).unwrap();
        Report::build(&[(&scenario, &read_history(HISTORY.as_bytes()).unwrap())])
    }

    #[test]
    fn fetch_rate_counts_failed_as_zero_and_unfinished_by_verified_bytes() {
        let fetch = build_report().fetch;
        let rate = fetch.rate_mbit;
        assert_eq!((rate.count, rate.p5, rate.median, rate.max), (3, 0.0, 1.0, 2.0));
        assert_eq!((fetch.completion.count, fetch.completion.total), (1, 2));
        assert_eq!(fetch.arrivals_per_s, 0.3);
        assert_eq!((fetch.search_s.median, fetch.first_byte_s.median), (4.0, 2.0));
    }

    #[test]
    fn stalled_fetch_counts_against_completion() {
        let scenario = Scenario::read(SCENARIO.as_bytes()).unwrap();
        let history = ["9000000", "9500000", "10000000"].into_iter().fold(
            HISTORY.to_owned(),
            |text, bytes| {
                text.replace(&format!(r#""verified_bytes":{bytes}"#), r#""verified_bytes":16384"#)
            },
        );
        let fetch = Report::build(&[(&scenario, &read_history(history.as_bytes()).unwrap())]).fetch;
        assert_eq!(
            (fetch.stalled_count, fetch.completion.count, fetch.completion.total),
            (1, 1, 3)
        );
    }

    #[test]
    fn recall_excludes_warm_up_and_late_results() {
        let search = build_report().search;
        assert_eq!((search.recall.count, search.recall.total), (1, 3));
        assert_eq!((search.recall_by_hops[&2].count, search.recall_by_hops[&2].total), (1, 2));
        assert_eq!((search.latency_s.count, search.latency_s.median), (1, 3.0));
    }

    #[test]
    fn bound_follows_lines_of_ends_and_ignores_relay() {
        // 160 Mbit at 90% of 90 Mbit/s take 1.975 s, after 0.4 s of set-up.
        let sample = build_report().fetch.slowest.pop().unwrap();
        assert_eq!((sample.rate_mbit, (sample.bound_mbit * 10.0).round()), (2.0, 674.0));
        assert_eq!(build_report().fetch.share_of_bound.max, 2.0 / sample.bound_mbit);
    }

    #[test]
    fn group_recall_uses_own_timeout_and_expected_count() {
        let search = r#""id":1,"at_s":10,"node":0,"query":"a","expect":[0,1]"#;
        let compute_recall = |fields: &str| {
            let text = SCENARIO.replace(search, &format!(r#"{search},"group":"g"{fields}"#));
            let recall = build_report_of(&text).search.recall_by_group["g"];
            (recall.count, recall.total)
        };
        assert_eq!(compute_recall(""), (1, 2));
        assert_eq!(compute_recall(r#","timeout_s":30"#), (2, 2));
        assert_eq!(compute_recall(r#","expect_count":5"#), (1, 5));
    }

    #[test]
    fn failover_is_longest_gap_after_failure_of_entry() {
        let without_standby = SCENARIO.replace(r#""kill","node":2"#, r#""kill","node":1"#);
        assert_eq!(build_report_of(&without_standby).entry_failover_s.count, 0);
        let standby = r#"
{"type":"node","id":3,"up_kbit":1e3,"down_kbit":9e4,"delay_ms":1,"jitter_ms":0,"loss_percent":0,"buffer_ms":50}
{"type":"link","a":0,"b":3}
{"type":"link","a":0,"b":1}"#;
        let scenario = without_standby.replace(r#"{"type":"link","a":0,"b":1}"#, standby);
        let failover_s = build_report_of(&scenario).entry_failover_s;
        // The fetches advance at 90 and 99 s, after the fault at 85 s.
        assert_eq!((failover_s.count, failover_s.p5, failover_s.max), (2, 5.0, 14.0));
    }

    #[test]
    fn fault_table_counts_fetches_that_move_within_10_s() {
        let report = build_report();
        assert_eq!((report.faults[0].resumed.count, report.faults[0].resumed.total), (1, 2));
        assert_eq!(report.nodes.all.cpu_percent.mean, 2.0);
        assert_eq!(report.nodes.all.uplink_percent.mean, 50.0);
    }
}
