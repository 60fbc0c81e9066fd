//! Runs scenarios on real Vesna processes over emulated home lines. Linux only.
//!
//! `docs/internals/testnet.md` describes the commands, the formats and the emulation.

mod api;
mod audit;
mod breakdown;
mod catalog;
mod client;
mod deposits;
mod dilation;
mod disk;
mod driver;
mod generate;
mod line;
mod merge;
mod node_process;
mod operations;
mod placement;
mod queries;
mod recorder;
mod session;
mod settling;
mod setup;
mod shard;
mod start_time;
mod supervisor;
mod usage;

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, value_parser};
use vesna_scenario::{Report, Scenario, read_history};

use dilation::Dilation;
use disk::DiskUsage;
use generate::GenerateArgs;
use merge::{HISTORY_FILE_NAME, SCENARIO_FILE_NAME, create_output, merge_shards, open_input};
use placement::place_nodes;
use shard::Shard;
use start_time::StartTime;

const ETHERNET_MTU: u16 = 1500;

/// Runs scenarios on real Vesna processes over emulated home lines
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Writes a scenario
    Generate(GenerateArgs),
    /// Runs a scenario on this machine, and writes history.jsonl and report.json
    Run(RunArgs),
    /// Prints the disk space that the fullest machine needs for a scenario
    Plan {
        scenario: PathBuf,
        /// The number of machines
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
        machines: u16,
        /// Plans for a run with this option
        #[arg(long)]
        delete_downloads: bool,
    },
    /// Runs one machine's part of a scenario, and writes shard-INDEX.jsonl
    Shard(ShardArgs),
    /// Writes history.jsonl and report.json from the shards of one run
    Merge {
        scenario: PathBuf,
        /// The shards' files, which may be compressed with gzip
        #[arg(required = true)]
        shards: Vec<PathBuf>,
        #[arg(long)]
        output_directory: PathBuf,
    },
    /// Prints the pooled metrics of one or more runs
    Report {
        /// The runs' output directories
        #[arg(required = true)]
        directories: Vec<PathBuf>,
        /// Prints JSON instead of a summary
        #[arg(long)]
        json: bool,
    },
    /// Runs one node. The harness starts this for each node
    #[command(hide = true)]
    Node { directory: PathBuf, harness_pid: i32 },
}

#[derive(Args)]
struct RunArgs {
    /// A scenario in JSON Lines, which may be compressed with gzip
    scenario: PathBuf,
    #[arg(long)]
    output_directory: PathBuf,
    /// Where the nodes' files are kept during the run [default: the temporary directory]
    #[arg(long)]
    work_directory: Option<PathBuf>,
    /// Deletes each download after hashing it. That saves disk space, but no node shares a
    /// download again
    #[arg(long)]
    delete_downloads: bool,
    /// Asks each node once a second for the number of its queries, and reports how many each fault
    /// adds. The requests count towards the nodes' CPU time
    #[arg(long)]
    count_queries: bool,
    /// Slows the clocks of the nodes and the harness by this factor, so that a machine holds that
    /// many times the nodes
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..))]
    dilation: u8,
}

#[derive(Args)]
struct ShardArgs {
    #[command(flatten)]
    run: RunArgs,
    /// The names or IPv4 addresses of all machines, separated by commas, the same on each
    #[arg(long, required = true, value_delimiter = ',', value_parser = resolve_host)]
    hosts: Vec<IpAddr>,
    /// This machine's index in --hosts, from 0
    #[arg(long)]
    index: usize,
    /// Time 0, in seconds since the Unix epoch. It must leave time for the set-up. Without this
    /// option, the shard prints `ready` after its set-up, and reads time 0 from standard input
    #[arg(long)]
    start_time: Option<u32>,
    /// Starts the nodes' processes no earlier than this Unix time. The files are written at once,
    /// so a run can be prepared before an earlier one on the same machines begins
    #[arg(long)]
    launch_time: Option<u32>,
    /// The MTU between the machines. Above 1500, one datagram carries several emulated packets
    #[arg(long, default_value_t = ETHERNET_MTU, value_parser = value_parser!(u16).range(1500..))]
    mtu: u16,
    /// Where the shared files are kept, if the work directory's disk is too small for them
    #[arg(long)]
    share_directory: Option<PathBuf>,
    /// Continues a shard whose processes were all killed, as by a power loss
    #[arg(long, requires = "start_time")]
    resume: bool,
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Generate(args) => args.write_scenario(),
        Command::Run(args) => run_scenario(&args),
        Command::Plan { scenario, machines, delete_downloads } => {
            print_disk_usage(&scenario, machines.into(), delete_downloads)
        }
        Command::Shard(args) => run_shard(&args),
        Command::Merge { scenario: path, shards, output_directory } => read_scenario(&path)
            .and_then(|scenario| write_outputs(&scenario, &shards, &output_directory)),
        Command::Report { directories, json } => print_pooled_report(&directories, json),
        Command::Node { directory, harness_pid } => {
            node_process::run_node_process(&directory, harness_pid)
        }
    };
    if let Err(error) = &outcome {
        eprintln!("error: {}", format!("{error:#}").replace(char::is_control, " "));
    }
    ExitCode::from(u8::from(outcome.is_err()))
}

fn run_scenario(args: &RunArgs) -> Result<()> {
    let origin_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().try_into()?;
    Dilation { factor: args.dilation, origin_s }.activate();
    let scenario = read_scenario(&args.scenario)?;
    let work_directory =
        tempfile::TempDir::with_prefix_in("vesna-testnet-", args.create_work_root()?)?;
    // A loopback address of its own lets a run share the machine with others.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let shard = Shard {
        hosts: &[IpAddr::from([127, high + 1, middle, low])],
        host_index: 0,
        launch_time: None,
        start_time: StartTime::WhenReady,
        mtu: ETHERNET_MTU.into(),
        work_directory: work_directory.path(),
        share_directory: work_directory.path(),
        output_directory: &args.output_directory,
        deletes_downloads: args.delete_downloads,
        counts_queries: args.count_queries,
        is_resumed: false,
    };
    let records_path = shard.run(&scenario)?;
    write_outputs(&scenario, std::slice::from_ref(&records_path), &args.output_directory)?;
    fs::remove_file(records_path)?;
    Ok(work_directory.close()?)
}

fn print_disk_usage(
    scenario_path: &Path,
    host_count: usize,
    deletes_downloads: bool,
) -> Result<()> {
    let scenario = read_scenario(scenario_path)?;
    let locations = place_nodes(&scenario, &vec![Ipv4Addr::LOCALHOST.into(); host_count])?;
    let host_indexes: Vec<_> = locations.iter().map(|location| location.host_index).collect();
    let hosts = DiskUsage::estimate(&scenario, &host_indexes, deletes_downloads);
    let find_max_gb =
        |get: fn(&DiskUsage) -> u64| hosts.iter().map(get).max().unwrap_or(0) as f64 / 1e9;
    println!(
        "at most {:.1} GB of shared files, {:.1} GB in the work directory, {:.1} GB together",
        find_max_gb(|usage| usage.share_bytes),
        find_max_gb(|usage| usage.work_bytes),
        find_max_gb(|usage| usage.share_bytes + usage.work_bytes),
    );
    Ok(())
}

fn run_shard(args: &ShardArgs) -> Result<()> {
    ensure!(
        args.run.dilation == 1 || (args.start_time.is_some() && args.launch_time.is_none()),
        "--dilation needs --start-time, and excludes --launch-time"
    );
    Dilation { factor: args.run.dilation, origin_s: args.start_time.unwrap_or(0) }.activate();
    let scenario = read_scenario(&args.run.scenario)?;
    // The name is predictable, so that `--resume` finds what a killed shard left.
    let run_id = args.start_time.unwrap_or_else(std::process::id);
    let name = format!("vesna-testnet-{run_id}-{}", args.index);
    let work_directory = args.run.create_work_root()?.join(&name);
    let share_directory =
        args.share_directory.as_ref().map_or(work_directory.clone(), |root| root.join(&name));
    let directories = BTreeSet::from([&work_directory, &share_directory]);
    for path in directories.iter().filter(|_| !args.resume) {
        fs::create_dir(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    let shard = Shard {
        hosts: &args.hosts,
        host_index: args.index,
        launch_time: args.launch_time,
        start_time: args.start_time.map_or(StartTime::FromStdin, StartTime::Fixed),
        mtu: args.mtu.into(),
        work_directory: &work_directory,
        share_directory: &share_directory,
        output_directory: &args.run.output_directory,
        deletes_downloads: args.run.delete_downloads,
        counts_queries: args.run.count_queries,
        is_resumed: args.resume,
    };
    let outcome = shard.run(&scenario);
    let removal = directories.iter().try_for_each(fs::remove_dir_all);
    outcome?;
    Ok(removal?)
}

impl RunArgs {
    fn create_work_root(&self) -> Result<PathBuf> {
        let root = self.work_directory.clone().unwrap_or_else(std::env::temp_dir);
        fs::create_dir_all(&root).with_context(|| format!("cannot create {}", root.display()))?;
        Ok(root)
    }
}

/// Writes the history, the report, and a copy of the scenario for later reports.
fn write_outputs(scenario: &Scenario, shards: &[PathBuf], output_directory: &Path) -> Result<()> {
    fs::create_dir_all(output_directory)?;
    let copy_path = output_directory.join(SCENARIO_FILE_NAME);
    // The user's own file may be there, with fields that a copy would lose.
    if !read_scenario(&copy_path).is_ok_and(|existing| existing == *scenario) {
        scenario.write(create_output(&copy_path)?)?;
    }
    merge_shards(scenario, shards, output_directory)
}

fn print_pooled_report(directories: &[PathBuf], is_json: bool) -> Result<()> {
    let mut runs = Vec::new();
    for directory in directories {
        let path = directory.join(HISTORY_FILE_NAME);
        let history =
            read_history(open_input(&path)?).with_context(|| path.display().to_string())?;
        runs.push((read_scenario(&directory.join(SCENARIO_FILE_NAME))?, history));
    }
    let runs: Vec<_> = runs.iter().map(|(scenario, history)| (scenario, &history[..])).collect();
    let report = Report::build(&runs);
    let text = if is_json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    Ok(std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes())?)
}

fn read_scenario(path: &Path) -> Result<Scenario> {
    Scenario::read(open_input(path)?).with_context(|| path.display().to_string())
}

fn resolve_host(host: &str) -> Result<IpAddr> {
    let mut addresses = (host, 0).to_socket_addrs()?.map(|address| address.ip());
    addresses.find(IpAddr::is_ipv4).context("the host has no IPv4 address")
}
