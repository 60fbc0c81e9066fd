//! The `anonymity` command.

use std::time::Instant;

use clap::{Args, ValueEnum, value_parser};

use super::{Benchmark, Experiment, remove_defences};
use crate::parse_tuning;

/// The options of the benchmark.
#[derive(Args)]
pub struct Arguments {
    /// The size of the network.
    #[arg(long, default_value_t = 10_000)]
    #[arg(value_parser = value_parser!(u32).range(i64::from(Benchmark::MIN_NODE_COUNT)..))]
    nodes: u32,
    /// Runs only these experiments.
    #[arg(long = "experiment", value_name = "NAME")]
    experiments: Vec<Experiment>,
    /// Changes one field of the protocol's tuning.
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    settings: Vec<String>,
    /// Runs each experiment again with these further changes, separated by spaces.
    #[arg(long = "compare", value_name = "FIELD=VALUE...")]
    variants: Vec<String>,
    /// Runs each experiment again without virtual hops and random holds.
    #[arg(long)]
    undefended: bool,
    /// Takes a random half of the nodes offline.
    #[arg(long)]
    evening: bool,
    /// The queries that each friend of an observer gets late, in `holders` and `two-routes`.
    #[arg(long, default_value_t = Benchmark::LATE_PROBE_COUNT)]
    late_probes: usize,
    /// Seeds the network and the workloads.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of threads, or 0 for one per core. It does not change the results.
    #[arg(long, default_value_t = 0)]
    threads: usize,
}

impl Arguments {
    /// Runs the experiments, and prints a table after each.
    pub fn run(&self) -> anyhow::Result<()> {
        let base = parse_tuning(&self.settings)?;
        let mut variants = Vec::new();
        for variant in &self.variants {
            let changes = variant.split_whitespace().map(str::to_owned);
            let settings: Vec<String> = self.settings.iter().cloned().chain(changes).collect();
            variants.push((variant.as_str(), parse_tuning(&settings)?));
        }
        rayon::ThreadPoolBuilder::new().num_threads(self.threads).build_global()?;

        let benchmark = Benchmark {
            is_evening: self.evening,
            late_probe_count: self.late_probes,
            ..Benchmark::new(self.nodes, self.seed)
        };
        let is_selected = |experiment: &&Experiment| {
            self.experiments.is_empty() || self.experiments.contains(experiment)
        };
        for &experiment in Experiment::value_variants().iter().filter(is_selected) {
            let undefended = self.undefended.then(|| ("undefended", remove_defences(&base)));
            let settings =
                [("base", base.clone())].into_iter().chain(variants.clone()).chain(undefended);
            for (name, setting) in settings {
                let started_at = Instant::now();
                println!("## {experiment:?}, {name}\n\n{}\n", benchmark.run(experiment, &setting));
                if experiment.tests_line() {
                    let findings =
                        Benchmark { has_deposits: true, ..benchmark }.run(experiment, &setting);
                    println!("## {experiment:?} with deposits, {name}\n\n{findings}\n");
                }
                if matches!(experiment, Experiment::Backlog) {
                    let findings =
                        Benchmark { has_padding: false, ..benchmark }.run(experiment, &setting);
                    println!("## {experiment:?} without padding, {name}\n\n{findings}\n");
                }
                eprintln!("simulated in {:.1} s", started_at.elapsed().as_secs_f64());
            }
        }
        Ok(())
    }
}
