//! Turns the shards' records into one history and its report.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;
use serde::Serialize;
use vesna_node::ContentHash;
use vesna_scenario::report::Distribution;
use vesna_scenario::{HistoryEvent, Id, Report, Scenario, read_records, write_history};

use crate::breakdown::{FetchGroup, Network};
use crate::queries::AddedQueries;
use crate::recorder::{HashPrefix, Record};
use crate::settling::Settling;
use crate::setup::MAX_SMALL_FILE_SIZE;
use crate::usage::MachineReport;

pub(crate) const SCENARIO_FILE_NAME: &str = "scenario.jsonl";
pub(crate) const HISTORY_FILE_NAME: &str = "history.jsonl";
const REPORT_FILE_NAME: &str = "report.json";

/// Above this CPU use, nodes wait for a core and the figures describe the machine.
const OVERLOAD_CPU_PERCENT: f64 = 85.0;

/// The number of warnings, and of faults, that are printed. The report has all of them.
const PRINTED_ROW_COUNT: usize = 10;

/// The contents of `report.json`.
#[derive(Serialize)]
struct RunReport {
    #[serde(flatten)]
    metrics: Report,
    /// Where the time of the typical and the slowest fetches went.
    breakdown: Vec<FetchGroup>,
    /// The nodes' diagnostic counters, summed.
    counters: BTreeMap<String, u64>,
    /// The queries that all nodes flooded in each second, if they were counted.
    query_counts: Vec<u64>,
    added_queries: Vec<AddedQueries>,
    /// The mirrors at time 0.
    settling: Option<Settling>,
    machines: Vec<MachineReport>,
    warnings: Vec<String>,
}

/// Opens a file for reading, and decompresses it if its name ends in `.gz`.
pub(crate) fn open_input(path: &Path) -> Result<Box<dyn BufRead>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(match path.extension().is_some_and(|extension| extension == "gz") {
        true => Box::new(BufReader::new(MultiGzDecoder::new(file))),
        false => Box::new(BufReader::with_capacity(1 << 16, file)),
    })
}

pub(crate) fn create_output(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    Ok(BufWriter::with_capacity(1 << 16, file))
}

pub(crate) fn read_shard(path: &Path) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    let add_record = |record| {
        records.push(record);
        Ok(())
    };
    read_records(open_input(path)?, add_record).with_context(|| path.display().to_string())?;
    Ok(records)
}

/// Writes the scenario, the history and the report to `output_directory`, and prints a summary.
pub(crate) fn merge_shards(
    scenario: &Scenario,
    shard_paths: &[PathBuf],
    output_directory: &Path,
) -> Result<()> {
    let shards: Vec<_> =
        shard_paths.par_iter().map(|path| read_shard(path)).collect::<Result<_>>()?;
    let files_by_hash = index_files(scenario, &shards);
    let (mut history, mut machines, mut warnings) = (Vec::new(), Vec::new(), Vec::new());
    let mut line_loads = Vec::new();
    for record in shards.into_iter().flatten() {
        match record {
            Record::Event(event) => history.push(event),
            Record::Hit { t_s, .. } if t_s > scenario.header.duration_s => {}
            Record::Hit { op, t_s, hash } => {
                let unknown = [None];
                let files = files_by_hash.get(&hash).map_or(&unknown[..], Vec::as_slice);
                let to_event = |file| HistoryEvent::Result { op: op.clone(), t_s, file };
                history.extend(files.iter().cloned().map(to_event));
            }
            Record::FileHash { .. } => {}
            Record::Warning(warning) => warnings.push(warning),
            Record::Machine(machine) => machines.push(machine),
            Record::LineLoad(load) => line_loads.push(load),
        }
    }
    history.sort_by(|left, right| left.t_s().total_cmp(&right.t_s()));
    machines.sort_by_key(|machine| machine.host_index);
    let reported_count: usize = machines.iter().map(|machine| machine.nodes.len()).sum();
    let nodes = (0..).take(scenario.lines.len());
    let node_count = nodes.filter(|&node| scenario.is_started(node)).count();
    if reported_count != node_count {
        warnings.push(format!("the finished shards have {reported_count} of {node_count} nodes"));
    }
    let overloaded_count =
        machines.iter().filter(|machine| machine.cpu_percent > OVERLOAD_CPU_PERCENT).count();
    if overloaded_count > 0 {
        warnings
            .push(format!("{overloaded_count} machines were above {OVERLOAD_CPU_PERCENT}% CPU"));
    }
    let mut counters = BTreeMap::new();
    for (name, count) in
        machines.iter_mut().flat_map(|machine| std::mem::take(&mut machine.counters))
    {
        *counters.entry(name).or_default() += count;
    }
    let mut query_counts = Vec::new();
    for counts in machines.iter_mut().map(|machine| std::mem::take(&mut machine.query_counts)) {
        query_counts.resize(counts.len().max(query_counts.len()), 0);
        query_counts.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
    }
    let added_queries = AddedQueries::list(scenario, &query_counts);

    std::fs::create_dir_all(output_directory)?;
    write_history(create_output(&output_directory.join(HISTORY_FILE_NAME))?, &history)?;
    let metrics = Report::build(&[(scenario, &history)]);
    let settling = machines.iter().filter_map(|machine| machine.settling).reduce(Settling::merge);
    let cpu_percents = (machines.iter())
        .flat_map(|machine| machine.nodes.iter().map(|&node| (node, machine.cpu_percent)))
        .collect();
    let breakdown =
        Network::new(scenario, line_loads, cpu_percents).build_groups(&metrics.fetch.samples);
    let report = RunReport {
        metrics,
        breakdown,
        counters,
        query_counts,
        added_queries,
        settling,
        machines,
        warnings,
    };
    let mut writer = create_output(&output_directory.join(REPORT_FILE_NAME))?;
    serde_json::to_writer_pretty(&mut writer, &report)?;
    writer.flush()?;
    Ok(print_summary(&mut std::io::stdout().lock(), &report)?)
}

/// Returns the files that have each hash. Empty and very short files can share one.
fn index_files(
    scenario: &Scenario,
    shards: &[Vec<Record>],
) -> HashMap<HashPrefix, Vec<Option<Id>>> {
    let mut hashes: HashMap<&Id, ContentHash> = (scenario.files.par_iter())
        .filter(|file| file.size <= MAX_SMALL_FILE_SIZE)
        .map(|file| (&file.id, ContentHash(scenario.get_content(file).compute_hash())))
        .collect();
    for record in shards.iter().flatten() {
        if let Record::FileHash { file, hash } = record {
            hashes.insert(file, *hash);
        }
    }
    let mut files_by_hash: HashMap<_, Vec<_>> = HashMap::new();
    for (file, hash) in hashes {
        files_by_hash.entry(hash.into()).or_default().push(Some(file.clone()));
    }
    files_by_hash
}

fn print_summary(output: &mut impl Write, report: &RunReport) -> std::io::Result<()> {
    let machines = &report.machines;
    let find_max = |get: fn(&MachineReport) -> f64| machines.iter().map(get).fold(0.0, f64::max);
    let find_mean =
        |get: fn(&MachineReport) -> f64| machines.iter().map(get).collect::<Distribution>().mean;
    write!(output, "{}", report.metrics)?;
    report.breakdown.iter().try_for_each(|group| writeln!(output, "{group}"))?;
    for added in report.added_queries.iter().take(PRINTED_ROW_COUNT) {
        writeln!(output, "{added}")?;
    }
    report.settling.iter().try_for_each(|settling| writeln!(output, "{settling}"))?;
    writeln!(
        output,
        "{} machines: CPU {:.0}% mean, {:.0}% on the busiest ({:.0}% in its peak second); harness \
         {:.0}% of a core, at most {:.3} s late; {} kernel drops",
        machines.len(),
        find_mean(|machine| machine.cpu_percent),
        find_max(|machine| machine.cpu_percent),
        find_max(|machine| machine.peak_cpu_percent),
        find_max(|machine| machine.harness_cpu_percent),
        find_max(|machine| machine.max_lateness_s),
        machines.iter().map(|machine| machine.kernel_drop_count).sum::<u64>(),
    )?;
    writeln!(
        output,
        "their cores: {:.0}% programs, {:.0}% kernel, {:.0}% stolen; a thread waited for a core \
         {:.0}% of the time, and for a disk {:.1}%",
        find_mean(|machine| machine.time_percents.user),
        find_mean(|machine| machine.time_percents.kernel),
        find_mean(|machine| machine.time_percents.stolen),
        find_mean(|machine| machine.time_percents.cpu_wait),
        find_mean(|machine| machine.time_percents.disk_wait),
    )?;
    writeln!(
        output,
        "real transit above its minimum: {:.2} ms mean, of which {:.2} ms delayed packets",
        find_mean(|machine| machine.transit_excess_ms),
        find_mean(|machine| machine.transit_lateness_ms),
    )?;
    for warning in report.warnings.iter().take(PRINTED_ROW_COUNT) {
        writeln!(output, "warning: {}", warning.replace(char::is_control, " "))?;
    }
    Ok(())
}
