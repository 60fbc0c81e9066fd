//! `catalog health`.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use ureq::http::Method;
use vesna_node::{CatalogHealth, FileAtRisk};

use crate::api::Client;
use crate::api::types::{DEFAULT_SAMPLE_LEN, HealthRequest, HealthResponse, MAX_SAMPLE_LEN};
use crate::cli::output::{
    Format, ProgressDisplay, format_count, print_json, print_line, print_notice,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The length of the histogram's longest bar, in characters.
const MAX_BAR_LEN: usize = 40;

/// The most files at risk that are printed without `--json`.
const MAX_PRINTED_COUNT: usize = 20;

const START_NOTICE: &str = "The node searches for up to 2 files a second, and only while an entry is online. \
    It goes on after Ctrl-C: see --status and --cancel.";

#[derive(Args)]
pub(in crate::cli) struct HealthArguments {
    /// The most files to search for, spread over all shards
    #[arg(long = "sample", value_name = "COUNT", default_value_t = DEFAULT_SAMPLE_LEN)]
    #[arg(value_parser = value_parser!(u32).range(1..=i64::from(MAX_SAMPLE_LEN)))]
    file_count: u32,
    /// The title, if you maintain several catalogs
    #[arg(long, value_name = "TITLE")]
    catalog: Option<String>,
    /// Show what the running or the last check has found, and search for nothing
    #[arg(long, conflicts_with_all = ["file_count", "catalog", "cancel"])]
    status: bool,
    /// End the running check, and show what it has found
    #[arg(long, conflicts_with_all = ["file_count", "catalog"])]
    cancel: bool,
}

pub(super) fn run_check(client: &Client, arguments: HealthArguments, format: Format) -> Result<()> {
    let HealthArguments { file_count, catalog, status, cancel } = arguments;
    let response: HealthResponse = match (status, cancel) {
        (true, _) => client.get("catalogs/health")?,
        (_, true) => client.call(Method::DELETE, "catalogs/health", &())?,
        _ => wait_for_check(client, &HealthRequest { catalog, file_count: Some(file_count) })?,
    };
    let health = response.health.context("the node has checked no catalog since its start")?;
    match format {
        Format::Json => print_json(&health),
        Format::Text => describe_health(&health).into_iter().try_for_each(print_line),
    }
}

fn wait_for_check(client: &Client, request: &HealthRequest) -> Result<HealthResponse> {
    let mut response: HealthResponse = client.post("catalogs/health", request)?;
    print_notice(START_NOTICE);
    let display = ProgressDisplay::new()?;
    while let Some(health) = response.health.as_ref().filter(|health| health.is_running) {
        let message = format!("{} at risk", format_count(health.at_risk_count as u64, "file"));
        display.update(
            health.sampled_file_count as u64,
            health.planned_file_count as u64,
            &message,
        );
        thread::sleep(POLL_INTERVAL);
        response = client.get("catalogs/health")?;
    }
    Ok(response)
}

fn describe_health(health: &CatalogHealth) -> Vec<String> {
    let CatalogHealth { title, sampled_file_count, sampled_shard_count, at_risk_count, .. } =
        health;
    let mut lines = vec![format!(
        "\"{title}\": sampled {sampled_file_count} of {} in {sampled_shard_count} of {}{}.",
        format_count(health.file_count, "file"),
        format_count(health.shard_count as u64, "shard"),
        if health.is_running { " so far" } else { "" },
    )];
    match health.edition_copy_count {
        Some(count @ 2..) => lines.push(format!("Online copies of the current edition: {count}.")),
        Some(_) => lines
            .push("At most one node has the current edition, so leave this one running.".into()),
        None => {}
    }
    if let count @ 1.. = health.shard_count - sampled_shard_count {
        lines
            .push(format!("Not sampled, and so unknown: {}.", format_count(count as u64, "shard")));
    }
    if let count @ 1.. = health.unreleased_shard_count {
        lines.push(format!("Your custodian has yet to release {count} of those."));
    }
    if *sampled_file_count == 0 {
        return lines;
    }
    lines.push("Shards by the online copies of their rarest sampled file:".into());
    let max_count = health.histogram.iter().copied().max().unwrap_or(0).max(1);
    for (copy_count, &shard_count) in health.histogram.iter().enumerate() {
        let suffix = if copy_count + 1 == health.histogram.len() { '+' } else { ' ' };
        let bar = "#".repeat((shard_count * MAX_BAR_LEN).div_ceil(max_count));
        lines.push(format!("  {copy_count}{suffix} {shard_count:>6} {bar}").trim_end().into());
    }
    lines.push(format!(
        "At risk, with one online copy or none: {at_risk_count} of the {sampled_file_count} sampled files."
    ));
    for FileAtRisk { file, copy_count } in health.files_at_risk.iter().take(MAX_PRINTED_COUNT) {
        let separator = if file.directory.is_empty() { "" } else { "/" };
        lines.push(format!(
            "  {copy_count}  {}  {}{separator}{}",
            file.hash, file.directory, file.name
        ));
    }
    if *at_risk_count > MAX_PRINTED_COUNT {
        lines.push(format!("  --json lists {} of them.", health.files_at_risk.len()));
    }
    lines.push(
        "Offline holders are not counted, and any member can claim copies that it lacks.".into(),
    );
    lines
}
