//! The shipped mirror [`Policy`](vesna_proto::mirror::Policy) on a flow-level model.
//!
//! It covers days of replication, which the packet simulator cannot. A smaller network is a scale
//! model of the reference one: it has as many files for each node, and the policy's network-wide
//! limits shrink with it. Every hour is off-peak, and no lease ends.

mod archive;
mod census;
mod flows;
mod host;
mod world;

use anyhow::ensure;
use clap::Args;
use vesna_scenario::generate::{Mirrors, Peak};

use self::census::Census;
use self::world::World;

/// The size of the network that the policy's default limits are for.
const REFERENCE_NODE_COUNT: u32 = 40_000;

/// The arguments of the `mirror-model` command.
#[derive(Args, Clone, Debug)]
pub struct Arguments {
    /// The number of nodes. Each has 75 files on average.
    #[arg(long, default_value_t = 2000)]
    nodes: u32,
    /// Seeds the network and the policies.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The hours after which to print a census. The run ends with the last.
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8,16,24,48,72")]
    hours: Vec<f64>,
    /// The quota of each mirror, in gigabytes.
    #[arg(long, default_value_t = 50.0)]
    quota_gb: f64,
    /// Runs the network at its own size, with the default limits, instead of as a scale model.
    #[arg(long)]
    unscaled: bool,
    /// The share of answers that are lost.
    #[arg(long, default_value_t = 0.001)]
    answer_loss: f64,
    /// The hour at which 30% of the nodes leave for good.
    #[arg(long)]
    loss_hour: Option<f64>,
    /// The hour from which attackers, who are 1% of the nodes, offer endless junk.
    #[arg(long)]
    junk_hour: Option<f64>,
    /// The share of the files for which attackers claim four fast copies that do not exist.
    #[arg(long, default_value_t = 0.0)]
    claimed_share: f64,
}

impl Arguments {
    /// Runs the model, and prints a Markdown table.
    pub fn run(&self) -> anyhow::Result<()> {
        ensure!(self.nodes >= 2, "--nodes is {}, but must be at least 2", self.nodes);
        println!("{}", Census::HEADER);
        self.iter_censuses().for_each(|census| println!("{census}"));
        Ok(())
    }

    fn iter_censuses(&self) -> impl Iterator<Item = Census> {
        let peak = Peak {
            seed: self.seed,
            node_count: self.nodes,
            searches_per_s: 0.0,
            fetch_load: 0.0,
            has_true_sizes: true,
            mirrors: Mirrors::Replicated { settle_s: 0.0 },
            ..Peak::default()
        };
        let mut world = World::new(&peak.generate(), self.clone());
        self.hours.iter().map(move |&hour| {
            world.run_until(hour);
            Census::take(&world, hour)
        })
    }

    fn get_scale(&self) -> f64 {
        if self.unscaled { 1.0 } else { f64::from(self.nodes) / f64::from(REFERENCE_NODE_COUNT) }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        arguments: Arguments,
    }

    #[test]
    fn archive_settles_with_one_upload_for_each_file_and_survives_a_loss() {
        let line = "model --nodes 60 --quota-gb 100 --hours 12,13 --loss-hour 12";
        let Command { arguments } = Command::parse_from(line.split(' '));
        let censuses: Vec<_> = arguments.iter_censuses().collect();
        println!("{}\n{}\n{}", Census::HEADER, censuses[0], censuses[1]);
        assert!(censuses[0].replicated_share > 0.8 && censuses[0].holder_upload_count < 1.2);
        assert!(censuses[1].fetchable_share > 0.9);
    }
}
