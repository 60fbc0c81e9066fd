//! The mirrors' catalog, and their copying before a scenario's time 0.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use vesna_proto::mirror::{MemoryCatalog, MirrorProgress};
use vesna_scenario::Scenario;

use crate::{Network, Node};

/// A file of at least this size, in bytes, is counted apart: a scenario's other files are tiny.
const MIN_LARGE_SIZE: u64 = 1_000_000;

impl Network {
    /// Lets the mirrors of `scenario` follow a catalog of its listed files, which one maintains.
    pub(crate) fn start_mirrors(&mut self, scenario: &Scenario) {
        let Some(maintainer) = scenario.find_maintainer() else { return };
        let listed =
            scenario.files.iter().filter(|file| !scenario.unlisted_files.contains(&file.id));
        let files = listed.map(|file| self.catalog().get_info(&file.id).clone()).collect();
        let catalog = Arc::new(MemoryCatalog::from_files(files).expect("the files have names"));
        for (&id, &quota_bytes) in &scenario.mirror_bytes {
            let node = self.node_mut(id);
            node.disk_mut().mirror.quota_bytes = quota_bytes;
            node.disk_mut().mirror.catalog = catalog.clone();
            if let Some((protocol, _)) = node.protocol_mut() {
                protocol.set_mirror_publication(catalog.publication.clone());
            }
        }
        self.node_mut(maintainer).disk_mut().maintain_catalog();
    }
}

impl Node {
    /// Returns the progress of the node's mirror, if that is running.
    pub fn get_mirror_progress(&self) -> Option<MirrorProgress> {
        Some(self.protocol()?.mirror_policy()?.get_progress(self.disk()))
    }
}

/// The state of replication at one time.
pub struct Replication {
    now: Duration,
    /// The number of mirrors that are running, and of those that are idle.
    mirror_count: usize,
    idle_count: usize,
    failed_count: u64,
    /// For each file of the scenario.
    pub files: Vec<Copies>,
}

/// The copies of one file on running nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copies {
    /// The file's size, in bytes.
    pub size: u64,
    /// The copies that mirrors offer.
    pub mirrored_count: usize,
}

impl Replication {
    /// Counts the copies of the files of `scenario` in `network`.
    pub fn measure(network: &Network, scenario: &Scenario) -> Self {
        let mut files: Vec<_> = scenario
            .files
            .iter()
            .map(|file| Copies { size: file.size, mirrored_count: 0 })
            .collect();
        let (mut mirror_count, mut idle_count, mut failed_count) = (0, 0, 0);
        let mirrors = scenario.mirror_bytes.keys().map(|&node| network.node(node));
        for node in mirrors.filter(|node| node.protocol().is_some()) {
            let progress = node.get_mirror_progress().unwrap_or_default();
            mirror_count += 1;
            idle_count += usize::from(progress.is_idle);
            failed_count += progress.failed_count;
            for copy in
                node.disk().mirror.list_copies().iter().filter(|copy| copy.state.is_offered())
            {
                if let Some(index) = network.catalog().find_index(&copy.file.hash) {
                    files[index as usize].mirrored_count += 1;
                }
            }
        }
        Self { now: network.now(), mirror_count, idle_count, failed_count, files }
    }

    /// Returns whether nearly all mirrors are idle. Repair, which takes days, does not count.
    pub fn is_settled(&self) -> bool {
        self.idle_count as f64 >= vesna_scenario::SETTLED_SHARE * self.mirror_count as f64
    }
}

impl fmt::Display for Replication {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mirror_count, idle_count, failed_count, .. } = self;
        write!(
            formatter,
            "after {:.0} s: {idle_count} of {mirror_count} mirrors idle, {failed_count} failed attempts",
            self.now.as_secs_f64()
        )?;
        for (name, is_large) in [("small", false), ("large", true)] {
            let files = self.files.iter().filter(|file| (file.size >= MIN_LARGE_SIZE) == is_large);
            let counts: Vec<_> = files.map(|file| file.mirrored_count).collect();
            let to_mean = |sum: usize| sum as f64 / counts.len().max(1) as f64;
            write!(
                formatter,
                "; {} {name} files: {:.2} copies, {:.1}% with one",
                counts.len(),
                to_mean(counts.iter().sum()),
                100.0 * to_mean(counts.iter().filter(|&&count| count > 0).count()),
            )?;
        }
        Ok(())
    }
}
