//! The results of an experiment, and their table.

use std::fmt;

use vesna_scenario::Report;
use vesna_scenario::report::Distribution;

use super::Outcome;

/// The success of one guesser.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// The role that is guessed, and from what.
    pub guesser: String,
    /// For each of [`Group::ALL`](super::Group::ALL).
    pub outcomes: [Outcome; 2],
}

impl Row {
    /// Returns the share of all links that meet the target.
    pub fn compute_passing_share(&self) -> f32 {
        let groups = self.outcomes.iter().filter(|outcome| outcome.link_count > 0);
        let passing_count: f32 = groups.map(|it| it.passing_share * it.link_count as f32).sum();
        passing_count / self.outcomes.iter().map(|it| it.link_count).sum::<usize>() as f32
    }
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
    /// One for each guesser.
    pub rows: Vec<Row>,
    /// The cost.
    pub speed: Speed,
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let titles = ["Prior", "Precision", "Passing", "Exposed"];
        write!(formatter, "| {:<35} |", "% on weak / strong lines")?;
        titles.iter().try_for_each(|title| write!(formatter, " {title:<11} |"))?;
        writeln!(formatter, " All passing | True cases |\n|{}", " --- |".repeat(titles.len() + 3))?;
        for row in &self.rows {
            write!(formatter, "| {:<35} |", row.guesser)?;
            let shares =
                row.outcomes.map(|it| [it.prior, it.precision, it.passing_share, it.exposed_share]);
            for index in 0..titles.len() {
                let [weak, strong] = shares.map(|shares| format_percent(shares[index]));
                write!(formatter, " {weak:>4} / {strong:>4} |")?;
            }
            write!(formatter, " {:>11} |", format_percent(row.compute_passing_share()))?;
            let [weak, strong] = row.outcomes.map(|outcome| outcome.end_count);
            writeln!(formatter, " {weak} / {strong} |")?;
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
    if share.is_nan() {
        return "-".to_owned();
    }
    let decimal_count = if share > 0.0 && share < 0.01 { 2 } else { 0 };
    format!("{:.decimal_count$}", 100.0 * share)
}
