//! Replication before a scenario's time 0.

use std::fmt;
use std::time::Duration;

use vesna_proto::mirror::{Environment, Region};
use vesna_scenario::Scenario;

use crate::{Network, Node};

/// Replication has settled when this share of the mirrors is idle.
const SETTLED_SHARE: f64 = 0.99;

/// A file of at least this size, in bytes, is counted apart: a scenario's other files are tiny.
const MIN_LARGE_SIZE: u64 = 1_000_000;

/// The state of replication at one time.
pub struct Replication {
    now: Duration,
    /// The number of mirrors that are running, and of those that are idle.
    mirror_count: usize,
    idle_count: usize,
    survey_count: u64,
    failed_count: u64,
    /// For each file of the scenario.
    pub files: Vec<Copies>,
}

/// The copies of one file on running nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copies {
    /// The file's size, in bytes.
    pub size: u64,
    /// The copies in mirrors.
    pub mirrored_count: usize,
    /// The copies on fast lines, those of its first holders included.
    pub fast_count: usize,
}

impl Replication {
    /// Counts the copies of the files of `scenario` in `network`.
    pub fn measure(network: &Network, scenario: &Scenario) -> Self {
        let is_fast = |node: &Node| {
            node.protocol().is_some()
                && node.line().up_kbit * 125.0 >= Environment::FAST_UPLINK_RATE
        };
        let mut files: Vec<_> = (scenario.files.iter())
            .map(|file| Copies {
                size: file.size,
                mirrored_count: 0,
                fast_count: file
                    .holders
                    .iter()
                    .filter(|&&node| is_fast(network.node(node)))
                    .count(),
            })
            .collect();
        let (mut mirror_count, mut idle_count, mut survey_count, mut failed_count) = (0, 0, 0, 0);
        for node in scenario.mirror_bytes.keys().map(|&node| network.node(node)) {
            let Some(stats) = node.protocol().map(|protocol| protocol.get_stats()) else {
                continue;
            };
            mirror_count += 1;
            idle_count += stats.mirror_is_idle as usize;
            survey_count += stats.mirror_survey_count;
            failed_count += stats.mirror_failed_count;
            let copies = node.disk().mirror.iter_files(Region::ALL);
            for index in copies.filter_map(|file| network.catalog().find_index(&file.hash)) {
                files[index as usize].mirrored_count += 1;
                files[index as usize].fast_count += usize::from(is_fast(node));
            }
        }
        Self { now: network.now(), mirror_count, idle_count, survey_count, failed_count, files }
    }

    /// Returns whether nearly all mirrors are idle.
    pub fn is_settled(&self) -> bool {
        self.idle_count as f64 >= SETTLED_SHARE * self.mirror_count as f64
    }
}

impl fmt::Display for Replication {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mirror_count, idle_count, survey_count, failed_count, .. } = self;
        write!(
            formatter,
            "after {:.0} s: {idle_count} of {mirror_count} mirrors idle, {survey_count} surveys, \
             {failed_count} copies given up",
            self.now.as_secs_f64()
        )?;
        for (name, is_large) in [("small", false), ("large", true)] {
            let files: Vec<_> =
                self.files.iter().filter(|it| (it.size >= MIN_LARGE_SIZE) == is_large).collect();
            let average = |measure: fn(&Copies) -> usize| {
                files.iter().map(|it| measure(it)).sum::<usize>() as f64 / files.len().max(1) as f64
            };
            write!(
                formatter,
                "; {} {name} files: {:.2} copies, {:.1}% with a fast one, {:.1}% with three",
                files.len(),
                average(|it| it.mirrored_count),
                100.0 * average(|it| (it.fast_count >= 1).into()),
                100.0 * average(|it| (it.fast_count >= 3).into()),
            )?;
        }
        Ok(())
    }
}
