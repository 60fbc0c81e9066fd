//! The command line of the history checker.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use vesna_checker::check_history;
use vesna_scenario::{FormatError, Scenario, read_history};

/// Checks the history of a test network against the promises made to its users
///
/// The exit status is 0 if every rule holds, 1 if one is violated, and 2 for unreadable input.
#[derive(Parser)]
#[command(version)]
struct Args {
    /// The scenario, in JSON Lines
    scenario: PathBuf,
    /// The history of one run of that scenario
    history: PathBuf,
    /// The number of violations to print for each rule
    #[arg(long, default_value_t = 5)]
    max_examples: usize,
}

fn main() -> ExitCode {
    match check_files(&Args::parse()) {
        Ok(is_passed) => ExitCode::from(u8::from(!is_passed)),
        Err(error) => {
            eprintln!("error: {}", format!("{error:#}").replace(char::is_control, " "));
            ExitCode::from(2)
        }
    }
}

/// Prints the verdict, and returns whether every rule holds.
fn check_files(args: &Args) -> Result<bool> {
    let scenario = read_file(&args.scenario, Scenario::read)?;
    let mut history = read_file(&args.history, read_history)?;
    history.sort_by(|left, right| left.t_s().total_cmp(&right.t_s()));
    let verdict = check_history(&scenario, &history);
    std::io::stdout().write_all(verdict.format_table(args.max_examples).as_bytes())?;
    Ok(verdict.list_violated_rules().is_empty())
}

fn read_file<T>(path: &Path, read: fn(BufReader<File>) -> Result<T, FormatError>) -> Result<T> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    read(BufReader::new(file)).with_context(|| path.display().to_string())
}
