//! Fetch rates, and where a fetch's time goes.

use std::collections::BTreeMap;

use serde::Serialize;

use super::run::{Operation, Run};
use super::running::compute_running;
use super::{Distribution, Ratio, to_mbit};
use crate::{Fetch, Id, NodeId};

/// The ramp-up ends with the first second at this share of the steady rate.
const RAMP_UP_SHARE: f64 = 0.8;

/// The number of fetches in [`FetchReport::slowest`].
const SLOWEST_COUNT: usize = 30;

/// The measured fetches.
#[derive(Clone, Debug, Serialize)]
pub struct FetchReport {
    /// Verified bytes over the time since `issued`. A failed fetch counts as 0.
    pub rate_mbit: Distribution,
    /// `rate_mbit` for the files that have one holder at time 0.
    pub single_holder_rate_mbit: Distribution,
    /// `rate_mbit` for the fetches of each `group`.
    pub rate_by_group: BTreeMap<String, Distribution>,
    /// The same rate for the fetches of the warm-up that outlast it, as those of a steady start do.
    /// Slow fetches are overrepresented among them.
    pub warm_up_rate_mbit: Distribution,
    /// The highest rate that the downlink and the possible sources' uplinks allow each fetch.
    pub bound_mbit: Distribution,
    /// Each fetch's rate as a share of its own bound.
    pub share_of_bound: Distribution,
    /// The completed fetches among those that ended or stalled. A download that has lost its
    /// holders may wait instead of failing, which must not raise this.
    pub completion: Ratio,
    /// `completion` for the fetches during which the downloader and one holder had no fault.
    pub reachable_completion: Ratio,
    /// The fetches of users with an online entry that can reach an online copy. Only the report's
    /// `attempts` count the remaining ones.
    pub online_copy: Ratio,
    /// The number of fetches that were still running at the end.
    pub unfinished_count: usize,
    /// The number of those that verified nothing in their last 30 s.
    pub stalled_count: usize,
    /// The number of failed fetches by reason.
    pub failures: BTreeMap<String, usize>,
    /// The fetches issued per second, from the end of the warm-up to the last of them.
    pub arrivals_per_s: f64,
    /// The mean number of running fetches per online node, including those issued during the warm-up.
    pub active_per_node: f64,
    /// From `issued` to the result.
    pub search_s: Distribution,
    /// From the result to the first verified chunk.
    pub first_byte_s: Distribution,
    /// From the first chunk to the first second at 80% of the steady rate.
    pub ramp_up_s: Distribution,
    /// The rate in the second half of the time after the first chunk.
    pub steady_mbit: Distribution,
    /// The 30 slowest fetches, slowest first.
    pub slowest: Vec<FetchSample>,
    /// Every fetch, slowest first.
    #[serde(skip)]
    pub samples: Vec<FetchSample>,
}

/// One fetch. The phases are those of [`FetchReport`].
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the scenario format and `FetchReport` describe the fields")]
pub struct FetchSample {
    pub op: Id,
    pub file: Id,
    pub issued_s: f64,
    pub ended_s: f64,
    pub size: u64,
    pub outcome: FetchOutcome,
    pub rate_mbit: f64,
    pub bound_mbit: f64,
    /// The rate timed from the result instead of from `issued`.
    pub rate_from_result_mbit: Option<f64>,
    pub search_s: Option<f64>,
    pub first_byte_s: Option<f64>,
    pub ramp_up_s: Option<f64>,
    pub steady_mbit: Option<f64>,
    pub break_count: usize,
    pub node: NodeId,
    pub node_up_kbit: f64,
    pub node_down_kbit: f64,
    pub holder_count: usize,
    /// The holders with the fastest uplinks, at most three, and their `up_kbit`.
    pub fastest_holders: Vec<(NodeId, f64)>,
}

/// How a fetch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are named after the history's events")]
pub enum FetchOutcome {
    Completed,
    Failed,
    Unfinished,
}

impl FetchReport {
    pub(super) fn build(runs: &[Run<'_>]) -> Self {
        let mut measured: Vec<_> = (runs.iter())
            .flat_map(|run| {
                run.get_fetches().map(move |(fetch, operation)| (run, fetch, operation))
            })
            .filter(|(run, fetch, _)| run.is_measured(fetch))
            .collect();
        let online_copy = (measured.iter())
            .filter(|(run, fetch, _)| run.reachability.has_entry(fetch.node))
            .map(|(run, fetch, _)| !run.is_out_of_reach(fetch.node, &fetch.file))
            .collect();
        measured.retain(|(run, fetch, _)| !run.is_out_of_reach(fetch.node, &fetch.file));
        let mut samples: Vec<_> = measured
            .iter()
            .map(|(run, fetch, operation)| FetchSample::build(run, fetch, operation))
            .collect();
        samples.sort_by(|left, right| left.rate_mbit.total_cmp(&right.rate_mbit));
        let summarize =
            |get: fn(&FetchSample) -> Option<f64>| samples.iter().filter_map(get).collect();

        let mut rates_by_group: BTreeMap<String, Vec<f64>> = BTreeMap::new();
        for (_, fetch, operation) in &measured {
            if let Some(group) = &fetch.group {
                let rates = rates_by_group.entry(group.clone()).or_default();
                rates.push(operation.compute_fetch_rate_mbit());
            }
        }

        let (unfinished, ended): (Vec<_>, Vec<_>) = measured
            .into_iter()
            .partition(|(.., operation)| operation.outcome == FetchOutcome::Unfinished);
        let stalled = || unfinished.iter().filter(|(.., operation)| operation.is_stalled());
        let decided = || ended.iter().chain(stalled());
        let mut failures = BTreeMap::new();
        for reason in ended.iter().filter_map(|(.., operation)| operation.failure) {
            *failures.entry(reason.to_owned()).or_default() += 1;
        }
        Self {
            rate_mbit: summarize(|sample| Some(sample.rate_mbit)),
            single_holder_rate_mbit: summarize(|sample| {
                (sample.holder_count == 1).then_some(sample.rate_mbit)
            }),
            rate_by_group: (rates_by_group.into_iter())
                .map(|(group, rates)| (group, rates.into_iter().collect()))
                .collect(),
            warm_up_rate_mbit: runs.iter().flat_map(list_warm_up_rates).collect(),
            bound_mbit: summarize(|sample| Some(sample.bound_mbit)),
            share_of_bound: summarize(|sample| {
                (sample.bound_mbit > 0.0).then(|| sample.rate_mbit / sample.bound_mbit)
            }),
            completion: decided()
                .map(|(.., operation)| operation.outcome == FetchOutcome::Completed)
                .collect(),
            reachable_completion: decided()
                .filter(|(run, fetch, operation)| run.has_reachable_holder(fetch, operation))
                .map(|(.., operation)| operation.outcome == FetchOutcome::Completed)
                .collect(),
            online_copy,
            unfinished_count: unfinished.len(),
            stalled_count: stalled().count(),
            failures,
            arrivals_per_s: runs.iter().map(compute_arrivals).collect::<Distribution>().mean,
            active_per_node: runs
                .iter()
                .map(|run| compute_running(run, run.get_measured_span()))
                .collect::<Distribution>()
                .mean,
            search_s: summarize(|sample| sample.search_s),
            first_byte_s: summarize(|sample| sample.first_byte_s),
            ramp_up_s: summarize(|sample| sample.ramp_up_s),
            steady_mbit: summarize(|sample| sample.steady_mbit),
            slowest: samples.iter().take(SLOWEST_COUNT).cloned().collect(),
            samples,
        }
    }
}

impl FetchSample {
    fn build(run: &Run<'_>, fetch: &Fetch, operation: &Operation<'_>) -> Self {
        let (file, lines) = (run.files[&fetch.file], &run.scenario.lines);
        let (issued_s, ended_s) = (operation.issued_s, operation.ended_s);
        let bytes = operation.get_delivered_bytes();
        let result_s = operation.find_result(&fetch.file);
        let first_byte_s = operation.get_first_byte_s();
        let steady_mbit = (first_byte_s.filter(|&t_s| t_s < ended_s))
            .map(|t_s| operation.compute_rate_mbit(&(t_s.midpoint(ended_s)..ended_s)));
        let ramped_up_s = steady_mbit.and_then(|steady_mbit| {
            let mut spans = operation.progress.windows(2).map(|pair| pair[0].0..pair[1].0);
            spans.find(|span| operation.compute_rate_mbit(span) >= RAMP_UP_SHARE * steady_mbit)
        });
        let mut holders: Vec<_> =
            file.holders.iter().map(|&node| (node, lines[node as usize].up_kbit)).collect();
        holders.sort_by(|left, right| right.1.total_cmp(&left.1));
        holders.truncate(3);
        Self {
            op: fetch.id.clone(),
            file: fetch.file.clone(),
            issued_s,
            ended_s,
            size: file.size,
            outcome: operation.outcome,
            rate_mbit: operation.compute_fetch_rate_mbit(),
            bound_mbit: run.source_uplinks.compute_bound_mbit(fetch, file),
            rate_from_result_mbit: result_s.map(|t_s| to_mbit(bytes, ended_s - t_s)),
            search_s: result_s.map(|t_s| t_s - issued_s),
            first_byte_s: first_byte_s.zip(result_s).map(|(end_s, start_s)| end_s - start_s),
            ramp_up_s: ramped_up_s.zip(first_byte_s).map(|(span, start_s)| span.start - start_s),
            steady_mbit,
            break_count: operation.break_count,
            node: fetch.node,
            node_up_kbit: lines[fetch.node as usize].up_kbit,
            node_down_kbit: lines[fetch.node as usize].down_kbit,
            holder_count: file.holders.len(),
            fastest_holders: holders,
        }
    }
}

fn list_warm_up_rates(run: &Run<'_>) -> Vec<f64> {
    let from_s = run.scenario.header.measure_from_s;
    (run.get_reachable_fetches())
        .filter(|(fetch, operation)| fetch.at_s < from_s && from_s < operation.ended_s)
        .map(|(_, operation)| operation.compute_fetch_rate_mbit())
        .collect()
}

fn compute_arrivals(run: &Run<'_>) -> f64 {
    let span = run.get_measured_span();
    let times_s = run.get_fetches().map(|(fetch, _)| fetch.at_s).filter(|at_s| span.contains(at_s));
    let Distribution { count, max, .. } = times_s.collect();
    count as f64 / (max - span.start).max(1.0)
}
