//! The shipped mirror [`Policy`](vesna_proto::mirror::Policy) on a flow-level model.
//!
//! It covers weeks of copying, which the packet simulator cannot. A smaller network is a scale
//! model of the reference one: it has as many files for each node, and each of its floods stands
//! for proportionally more. A catalog lists every file from time 0.

mod snapshot;
mod world;

use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use vesna_scenario::generate::{Mirrors, Peak};

use self::snapshot::Snapshot;
use self::world::World;

/// The arguments of the `mirror-model` command.
#[derive(Args, Clone, Debug)]
pub struct Arguments {
    /// The number of nodes. Each has 75 files on average.
    #[arg(long, default_value_t = 400)]
    nodes: u32,
    /// Seeds the network and the policies.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The days after which to print a snapshot. The run ends with the last.
    #[arg(long, value_delimiter = ',', default_value = "2,4,8,16,32")]
    days: Vec<u16>,
    /// The quota of each mirror, in gigabytes.
    #[arg(long, default_value_t = 100)]
    quota_gb: u32,
    /// The share of the time for which each node is online.
    #[arg(long, default_value_t = 0.6)]
    online_share: f64,
}

impl Arguments {
    /// Runs the model, and prints a Markdown table.
    pub fn run(&self) -> anyhow::Result<()> {
        let Self { nodes, online_share, .. } = *self;
        ensure!(nodes >= 2, "--nodes is {nodes}, but must be at least 2");
        ensure!(
            (0.01..=1.0).contains(&online_share),
            "--online-share is {online_share}, but must be from 0.01 to 1"
        );
        println!("{}", Snapshot::HEADER);
        self.iter_snapshots().for_each(|snapshot| println!("{snapshot}"));
        Ok(())
    }

    fn iter_snapshots(&self) -> impl Iterator<Item = Snapshot> {
        let peak = Peak {
            seed: self.seed,
            node_count: self.nodes,
            searches_per_s: 0.0,
            fetch_load: 0.0,
            has_true_sizes: true,
            mirrors: Mirrors::Replicated { settle_s: 0.0 },
            ..Peak::default()
        };
        let mut world = World::new(peak.generate(), self);
        self.days.iter().map(move |&day| {
            world.run_until(Duration::from_hours(24) * day.into());
            Snapshot::capture(&world, day)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_time_mirrors_copy_every_file_once_they_have_repaired() {
        let arguments =
            Arguments { nodes: 24, seed: 1, days: vec![12], quota_gb: 200, online_share: 0.6 };
        let snapshot = arguments.iter_snapshots().last().unwrap();
        assert!(snapshot.copied_share == 1.0, "{snapshot}");
    }
}
