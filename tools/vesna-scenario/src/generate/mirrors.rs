//! Mirrors, and copies that are placed on them as a settled catalog would place them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{SliceRandom, index};

use super::catalog::Catalog;
use crate::{Fetch, Id, Line, LineClass, NodeId};

/// The quota of each mirror.
pub(super) const QUOTA_BYTES: u64 = 100_000_000_000;

/// The files in a shard of 2 GB.
const SHARD_LEN: usize = 46;

/// The shards in one quota, and those among them that are for priority shards and for repairs.
const QUOTA_SHARD_COUNT: usize = 48;
const PRIORITY_SHARD_COUNT: usize = 7;
const REPAIR_SHARD_COUNT: usize = 12;

/// The shards among which a repair chooses, and the days on which it counts their copies.
const REPAIR_CANDIDATE_COUNT: usize = 32;
const REPAIR_DAY_COUNT: usize = 4;

/// The searches of the earlier day that sets the priorities, for each file of the archive.
const EARLIER_SEARCHES_PER_FILE: usize = 2;

/// How half of the fiber nodes get copies of the files.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mirrors {
    /// They get none.
    Off,
    /// They have a quota, and replicate by the protocol before time 0.
    Replicated {
        /// The most time that replication gets.
        settle_s: f64,
    },
    /// The generator moves their clients' files to them, as deposits do. There is no catalog.
    Deposited,
    /// The generator fills their quotas, and makes them holders.
    Placed {
        /// The share of the files that are in priority shards, because an earlier day's searches
        /// asked for them most.
        priority_share: f64,
    },
}

/// Draws half of the fiber nodes.
pub(super) fn draw_mirror_nodes(rng: &mut StdRng, lines: &[Line]) -> Vec<NodeId> {
    let fiber_nodes = (0..).zip(lines).filter(|(_, line)| line.classify() == LineClass::Fiber);
    let mut nodes: Vec<NodeId> = fiber_nodes.map(|(node, _)| node).collect();
    nodes.shuffle(rng);
    nodes.truncate(nodes.len().div_ceil(2));
    nodes.sort_unstable();
    nodes
}

/// Adds `mirror_nodes` to the holders of their shards, and returns the mean copies of a file.
///
/// No copy goes to a node that fetches the file, so the fetches are those of the other settings.
pub(super) fn place_copies(
    rng: &mut StdRng,
    catalog: &mut Catalog,
    mirror_nodes: &[NodeId],
    priority_share: f64,
    fetches: &[Fetch],
) -> f64 {
    let file_count = catalog.files.len();
    let priority_count = (priority_share * file_count as f64) as usize / SHARD_LEN;
    let file_indexes = order_files(rng, catalog, priority_count * SHARD_LEN);
    let shard_holders =
        assign_shards(rng, mirror_nodes, file_count.div_ceil(SHARD_LEN), priority_count);

    let mut downloaders = HashMap::<&Id, Vec<NodeId>>::new();
    fetches.iter().for_each(|fetch| downloaders.entry(&fetch.file).or_default().push(fetch.node));
    let mut mirrors_by_file = vec![&[][..]; file_count];
    for (shard, holders) in file_indexes.chunks(SHARD_LEN).zip(&shard_holders) {
        shard.iter().for_each(|&index| mirrors_by_file[index] = holders);
    }
    for (file, mirrors) in catalog.files.iter_mut().zip(&mirrors_by_file) {
        let downloaders = downloaders.get(&file.id).map_or(&[][..], Vec::as_slice);
        file.holders.reserve_exact(mirrors.len());
        file.holders.extend(mirrors.iter().filter(|node| !downloaders.contains(node)));
        file.holders.sort_unstable();
        file.holders.dedup();
    }
    let copy_count: usize = mirrors_by_file.iter().map(|mirrors| mirrors.len()).sum();
    copy_count as f64 / file_count as f64
}

/// Replaces each holder by its custodian, except for a file that the custodian fetches.
pub(super) fn place_deposits(
    catalog: &mut Catalog,
    custodians: &BTreeMap<NodeId, NodeId>,
    fetches: &[Fetch],
) {
    let fetched: HashSet<_> = fetches.iter().map(|fetch| (&fetch.file, fetch.node)).collect();
    for file in &mut catalog.files {
        for holder in &mut file.holders {
            let custodian =
                custodians.get(holder).filter(|&&node| !fetched.contains(&(&file.id, node)));
            *holder = *custodian.unwrap_or(holder);
        }
        file.holders.sort_unstable();
        file.holders.dedup();
    }
}

/// Returns the file indexes: the `priority_len` most searched first, and both parts shuffled.
fn order_files(rng: &mut StdRng, catalog: &Catalog, priority_len: usize) -> Vec<usize> {
    let mut indexes: Vec<usize> = (0..catalog.files.len()).collect();
    // An index is the true rank of popularity, which must not break ties.
    indexes.shuffle(rng);
    if priority_len > 0 {
        let mut search_counts = vec![0u32; indexes.len()];
        for _ in 0..EARLIER_SEARCHES_PER_FILE * indexes.len() {
            search_counts[catalog.draw_file(rng)] += 1;
        }
        indexes.sort_by_cached_key(|&index| Reverse(search_counts[index]));
        indexes[..priority_len].shuffle(rng);
        indexes[priority_len..].shuffle(rng);
    }
    indexes
}

/// Returns the mirrors of each shard. The first `priority_count` shards have priority.
fn assign_shards(
    rng: &mut StdRng,
    mirror_nodes: &[NodeId],
    shard_count: usize,
    priority_count: usize,
) -> Vec<Vec<NodeId>> {
    let mut holders = vec![Vec::new(); shard_count];
    let priority_quota = PRIORITY_SHARD_COUNT.min(priority_count);
    let base_quota = (QUOTA_SHARD_COUNT - REPAIR_SHARD_COUNT - priority_quota).min(shard_count);
    for &node in mirror_nodes {
        let base = index::sample(rng, shard_count, base_quota);
        for shard in base.into_iter().chain(index::sample(rng, priority_count, priority_quota)) {
            holders[shard].push(node);
            holders[shard].dedup();
        }
    }
    for &node in std::iter::repeat_n(mirror_nodes, REPAIR_SHARD_COUNT).flatten() {
        let candidates = index::sample(rng, shard_count, REPAIR_CANDIDATE_COUNT.min(shard_count));
        let missing = candidates.into_iter().filter(|&shard| !holders[shard].contains(&node));
        // Each copy is online on half of the days.
        let count_hits = |&shard: &usize| {
            (0..REPAIR_DAY_COUNT * holders[shard].len()).filter(|_| rng.random()).count()
        };
        if let Some(shard) = missing.min_by_key(count_hits) {
            holders[shard].push(node);
        }
    }
    holders
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::generate::Peak;

    fn generate(mirrors: Mirrors) -> Scenario {
        Peak { searches_per_s: 20.0, mirrors, ..Peak::default() }.generate()
    }

    #[test]
    fn placed_copies_are_on_mirrors_and_keep_holders_and_fetches() {
        let plain = generate(Mirrors::Off);
        let replicated = generate(Mirrors::Replicated { settle_s: 9.0 });
        let placed = generate(Mirrors::Placed { priority_share: 0.0 });
        let mirrors = &replicated.mirror_bytes;
        assert_eq!((mirrors.len(), replicated.header.settle_s), (45, Some(9.0)));
        let is_fiber = |&node: &NodeId| plain.lines[node as usize].classify() == LineClass::Fiber;
        assert!(mirrors.keys().all(is_fiber));
        assert!((6.5..6.7).contains(&placed.header.placed_copies.unwrap()));
        for (file, original) in placed.files.iter().zip(&plain.files) {
            let mut added = file.holders.iter().filter(|node| !original.holders.contains(node));
            assert!(added.clone().count() < 16 && added.all(|node| mirrors.contains_key(node)));
            assert!(original.holders.iter().all(|holder| file.holders.contains(holder)));
        }
        assert!(placed.fetches().eq(plain.fetches()));
    }

    #[test]
    fn priority_moves_copies_to_popular_files_within_the_quota() {
        let scenario = generate(Mirrors::Placed { priority_share: 0.03 });
        assert!(scenario.header.placed_copies.unwrap() < 6.7);
        assert!(scenario.files[..50].iter().all(|file| file.holders.len() > 25));
    }
}
