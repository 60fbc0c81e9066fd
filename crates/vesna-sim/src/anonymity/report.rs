//! The results of an experiment, and their table.

use std::fmt;

use vesna_scenario::Report;
use vesna_scenario::report::Distribution;

use super::{Outcome, Strength};

/// One guesser against one group of suspects.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// The role that is guessed, and from what.
    pub guesser: String,
    /// The suspects' lines.
    pub strength: Strength,
    /// The guesser's success.
    pub outcome: Outcome,
}

/// What the setting costs in an experiment's workload.
#[derive(Clone, Debug, Default)]
pub struct Speed {
    /// The share of the searched files that were found.
    pub recall: Option<f64>,
    /// The time from a search to the hit of one holder, in seconds.
    pub search_latency_s: Option<Distribution>,
    /// The rate of fetches of 5 MB from one holder, search included, in Mbit/s.
    pub fetch_rate_mbit: Option<Distribution>,
}

impl Speed {
    pub(super) fn from_searches(report: &Report) -> Self {
        let search_latency_s = Some(report.search.latency_s);
        Self { recall: report.search.recall.share, search_latency_s, fetch_rate_mbit: None }
    }

    pub(super) fn from_fetches(report: &Report) -> Self {
        let search_latency_s = Some(report.fetch.search_s);
        let fetch_rate_mbit = Some(report.fetch.rate_mbit);
        Self { recall: None, search_latency_s, fetch_rate_mbit }
    }
}

/// The results of one experiment in one setting. It displays as a Markdown table.
#[derive(Clone, Debug)]
pub struct Findings {
    /// For each guesser, one row for each of [`Strength::ALL`].
    pub rows: Vec<Row>,
    /// The cost.
    pub speed: Speed,
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let titles = ["Prior", "Precision", "Passing", "Exposed", "All links passing"];
        write!(formatter, "| {:<36} |", "Guesser (weak / strong lines, in %)")?;
        titles.iter().try_for_each(|title| write!(formatter, " {title:<11} |"))?;
        writeln!(formatter, "\n|{}", " --- |".repeat(1 + titles.len()))?;
        for [weak, strong] in self.rows.as_chunks().0 {
            write!(formatter, "| {:<36} |", weak.guesser)?;
            let [weak, strong] = [weak, strong].map(|row| row.outcome);
            let list_shares =
                |it: Outcome| [it.prior, it.precision, it.passing_share, it.exposed_share];
            for (weak, strong) in list_shares(weak).into_iter().zip(list_shares(strong)) {
                write!(
                    formatter,
                    " {:>4} / {:<4} |",
                    format_percent(weak),
                    format_percent(strong)
                )?;
            }
            let count_passing = |it: Outcome| it.passing_share * it.link_count as f32;
            let link_count = weak.link_count + strong.link_count;
            let passing_share = (count_passing(weak) + count_passing(strong)) / link_count as f32;
            writeln!(formatter, " {} of {link_count} |", format_percent(passing_share))?;
        }
        let Speed { recall, search_latency_s, fetch_rate_mbit } = &self.speed;
        if let Some(recall) = recall {
            write!(formatter, "\nRecall {:.2}%.", 100.0 * recall)?;
        }
        if let Some(Distribution { median, p95, .. }) = search_latency_s {
            write!(formatter, "\nSearch latency: median {median:.2} s, p95 {p95:.2} s.")?;
        }
        if let Some(Distribution { median, p5, .. }) = fetch_rate_mbit {
            write!(formatter, "\nFetch rate: median {median:.2} Mbit/s, p5 {p5:.2} Mbit/s.")?;
        }
        Ok(())
    }
}

fn format_percent(share: f32) -> String {
    let decimal_count = if share > 0.0 && share < 0.01 { 2 } else { 0 };
    format!("{:.decimal_count$}", 100.0 * share)
}
