//! The disk space that one machine's nodes need, which is checked before anything is written.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use vesna_scenario::{EXTENT_LEN, NodeId, Scenario};

/// The size of a shared file's record in its node's index.
const INDEX_BYTES_PER_FILE: u64 = 256;

/// A hash tree has 64 bytes for each chunk of 16 KiB.
const BYTES_PER_TREE_BYTE: u64 = 256;

/// If completed downloads are deleted, those count that would be unfinished at this rate.
const SLOW_DOWNLOAD_KBIT: f64 = 2000.0;

/// The number of copies of each file that replication aims at.
const MIRROR_COPY_COUNT: u64 = 3;

/// An estimate for the end of a run in which every fetch completes that its downlink allows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct DiskUsage {
    pub(crate) share_bytes: u64,
    /// Indexes, hash trees, downloads and the mirrors' stores.
    pub(crate) work_bytes: u64,
}

impl DiskUsage {
    /// Returns the usage of each machine. `host_indexes` has the machine of each node.
    pub(crate) fn estimate(
        scenario: &Scenario,
        host_indexes: &[usize],
        deletes_downloads: bool,
    ) -> Vec<Self> {
        let get_host = |node: NodeId| host_indexes[node as usize];
        let mut hosts = vec![Self::default(); host_indexes.iter().max().map_or(0, |max| max + 1)];
        let is_started: Vec<bool> =
            (0..).take(host_indexes.len()).map(|node| scenario.is_started(node)).collect();
        let mut last_file_indexes = vec![None; hosts.len()];
        for (file_index, file) in scenario.files.iter().enumerate() {
            let allocated_bytes = scenario.get_content(file).count_allocated_bytes();
            for &holder in file.holders.iter().filter(|&&node| is_started[node as usize]) {
                let host = get_host(holder);
                hosts[host].work_bytes += INDEX_BYTES_PER_FILE + file.size / BYTES_PER_TREE_BYTE;
                // The copies on one machine are hard links.
                if last_file_indexes[host].replace(file_index) != Some(file_index) {
                    hosts[host].share_bytes += allocated_bytes;
                }
            }
        }
        let large_files = scenario.files.iter().filter(|file| file.size > EXTENT_LEN);
        let sizes: HashMap<_, _> = large_files.map(|file| (&file.id, file.size)).collect();
        for fetch in scenario.fetches() {
            let size = sizes.get(&fetch.file).copied().unwrap_or(EXTENT_LEN);
            let to_bytes =
                |kbit: f64| (kbit * 125.0 * (scenario.header.duration_s - fetch.at_s)) as u64;
            if !deletes_downloads || size > to_bytes(SLOW_DOWNLOAD_KBIT) {
                let max_bytes = to_bytes(scenario.lines[fetch.node as usize].down_kbit);
                hosts[get_host(fetch.node)].work_bytes += size.min(max_bytes);
            }
        }
        let mirror_count = (scenario.mirror_bytes.len() as u64).max(MIRROR_COPY_COUNT);
        let sizes = scenario.files.iter().map(|file| file.size.next_multiple_of(EXTENT_LEN));
        let mean_bytes = sizes.sum::<u64>() * MIRROR_COPY_COUNT / mirror_count;
        for (&node, &quota) in &scenario.mirror_bytes {
            hosts[get_host(node)].work_bytes += quota.min(mean_bytes);
        }
        hosts
    }

    /// Fails if the directories' file systems have less free space than this.
    pub(crate) fn check_space(self, share_directory: &Path, work_directory: &Path) -> Result<()> {
        if share_directory.metadata()?.dev() == work_directory.metadata()?.dev() {
            return check_directory(work_directory, self.share_bytes + self.work_bytes);
        }
        check_directory(share_directory, self.share_bytes)?;
        check_directory(work_directory, self.work_bytes)
    }
}

fn check_directory(directory: &Path, needed_bytes: u64) -> Result<()> {
    let stats = rustix::fs::statvfs(directory)?;
    let free_bytes = stats.f_bavail * stats.f_frsize;
    ensure!(
        needed_bytes <= free_bytes,
        "the run needs {:.1} GB in {}, which has {:.1} GB free",
        needed_bytes as f64 / 1e9,
        directory.display(),
        free_bytes as f64 / 1e9,
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use vesna_scenario::generate::build_idle_hops;

    use super::*;

    #[test]
    fn shares_count_at_holder_and_downloads_at_downloader() {
        let scenario = build_idle_hops();
        let hosts = DiskUsage::estimate(&scenario, &[0, 0, 0, 0, 1, 1, 1, 1], false);
        let megabytes = hosts
            .iter()
            .map(|host| [host.share_bytes, host.work_bytes].map(|bytes| bytes / 1_000_000));
        assert_eq!(megabytes.collect::<Vec<_>>(), [[0, 225], [225, 0]]);
    }

    #[test]
    fn run_that_does_not_fit_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let check = |work_bytes| {
            DiskUsage { share_bytes: 1, work_bytes }.check_space(directory.path(), directory.path())
        };
        check(1).unwrap();
        assert!(check(1 << 60).unwrap_err().to_string().starts_with("the run needs"));
    }
}
