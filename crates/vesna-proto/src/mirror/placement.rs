//! Which shards of a catalog a mirror stores.
//!
//! Each shard index has a weight between 0 and 1 that only this mirror knows. The mirror takes the
//! shards whose weight is below its share of the catalog. So nobody can predict or steer where a
//! file goes, and a change of the quota or of the catalog moves few shards.
//!
//! A shard that the weights no longer select is retained while the mirror has one of its files, since
//! that may be the only copy. A listed file that does not fit is missing, and displaces none.

use std::collections::BTreeSet;

use crate::ContentHash;
use crate::mirror::catalog::{ShardEntry, ShardIndex};
use crate::mirror::copy::RESERVE_DIVISOR;
use crate::mirror::{Catalog, CopyState, NodeReference};

/// The shares of the quota for shards by weight, and for priority shards. Repair gets the rest.
const BASE_SHARE: f64 = 0.6;
const PRIORITY_SHARE: f64 = 0.15;

/// The least share of a full catalog's footprint that a quota of its planned size holds. The planned
/// size limits the content, whose footprint is larger.
const MIN_FULL_SHARE: f64 = 0.9;

/// Priority shards are planned to be one part in this many of the catalog.
pub(super) const PRIORITY_DIVISOR: u64 = 100;

/// The mirrors that offer the catalog itself, for each copy that their quotas can hold of it. If
/// all did, each poll would draw a hit from every mirror.
const PUBLISHERS_PER_COPY: f64 = 10.0;

/// The encoded shards may take one part in this many of the quota, within these bounds. That limits
/// the memory that a seized key can make a mirror use. 3 million files need about 720 MB.
const LISTING_DIVISOR: u64 = 256;
const MIN_LISTING_LIMIT: u64 = 32 << 20;
const MAX_LISTING_LIMIT: u64 = 2 << 30;

/// The nodes of the index may take one part in this many of the quota.
const INDEX_DIVISOR: u64 = 64;

/// The slots after the last that the next priority file may get: it can open an ordinary shard first.
const NEXT_SLOT_COUNT: usize = 2;

/// The part of a catalog that one mirror stores.
#[derive(Default)]
pub(super) struct Placement {
    /// The shards, those that are the last to go first.
    pub(super) shards: Vec<(ShardIndex, ShardEntry)>,
    /// The number of shards at the end of `shards` that are only retained.
    retained_count: usize,
    pub(super) index_nodes: Vec<NodeReference>,
    pub(super) offers_catalog: bool,
    /// The hash of the shard to which priority files are being added, if the catalog has one.
    pub(super) newest_priority_shard: Option<ContentHash>,
    /// The least weight for which this mirror would take the next priority file, or offers the catalog.
    pub(super) watch_weight: Option<f64>,
    /// The shards that the quota would hold, and `max_listing_size` does not.
    pub(super) skipped_shards: BTreeSet<ShardIndex>,
    selected_bytes: u64,
    listing_size: u64,
    max_listing_size: u64,
    /// The footprint of the selected ordinary shards, the one that repair aims at, and its limit.
    ordinary_bytes: u64,
    target_bytes: f64,
    max_ordinary_bytes: u64,
    /// The share of a shard that must fit below the target. It rounds the target at random, or
    /// else every mirror would take a shard of a young catalog.
    rounding: f64,
}

impl Placement {
    /// Selects the shards for `quota_bytes`, and those of `repaired` that still fit.
    pub(super) fn new(
        catalog: &Catalog,
        secret: &[u8; 32],
        quota_bytes: u64,
        repaired: &BTreeSet<ShardIndex>,
    ) -> Self {
        let mut weights = derive_weights(secret, 2 + catalog.slots.len() + NEXT_SLOT_COUNT);
        let shard_weights = weights.split_off(2);
        let nominal_bytes = catalog.compute_nominal_bytes();
        let quota_share = quota_bytes as f64 / nominal_bytes as f64;
        let priority_bytes = catalog.sum_footprints(true).max(nominal_bytes / PRIORITY_DIVISOR);
        let priority_threshold = PRIORITY_SHARE * quota_bytes as f64 / priority_bytes as f64;
        let is_full_size = quota_bytes >= catalog.planned_bytes && quota_share >= MIN_FULL_SHARE;
        let (base_threshold, ordinary_share) = if is_full_size {
            (1.0, 1.0)
        } else {
            (BASE_SHARE * quota_share, 1.0 - PRIORITY_SHARE)
        };
        let mut placement = Self {
            offers_catalog: weights[0] < PUBLISHERS_PER_COPY * quota_share,
            target_bytes: ordinary_share * quota_share * catalog.sum_footprints(false) as f64,
            max_ordinary_bytes: (ordinary_share * quota_bytes as f64) as u64,
            rounding: weights[1],
            max_listing_size: (quota_bytes / LISTING_DIVISOR)
                .clamp(MIN_LISTING_LIMIT, MAX_LISTING_LIMIT),
            ..Self::default()
        };
        let priority_entries =
            catalog.iter_entries().filter(|(_, it)| it.is_priority && !it.is_withdrawal_list());
        if let Some((index, entry)) = priority_entries.last() {
            let next_weights = &shard_weights[catalog.slots.len()..];
            let watched = next_weights.iter().chain([&shard_weights[index as usize]]).copied();
            placement.newest_priority_shard = Some(entry.hash);
            placement.watch_weight = (watched.filter(|&weight| weight < priority_threshold))
                .chain(placement.offers_catalog.then_some(weights[0]))
                .reduce(f64::min);
        }
        let list_lightest = |is_priority: bool, threshold: f64| {
            let get_weight = |index: ShardIndex| shard_weights[index as usize];
            let mut entries: Vec<_> = (catalog.iter_entries())
                .filter(|&(index, entry)| {
                    entry.is_priority == is_priority && get_weight(index) < threshold
                })
                .collect();
            entries.sort_by(|left, right| get_weight(left.0).total_cmp(&get_weight(right.0)));
            entries
        };
        let repaired = (repaired.iter())
            .filter_map(|&index| Some((index, catalog.get_entry(index)?)))
            .filter(|&(index, entry)| {
                !entry.is_priority && shard_weights[index as usize] >= base_threshold
            });
        for (index, entry) in list_lightest(false, base_threshold).into_iter().chain(repaired) {
            placement.select_shard(index, entry, placement.max_ordinary_bytes);
        }
        placement.ordinary_bytes = placement.selected_bytes;
        placement.select_index_nodes(catalog, secret, priority_threshold, quota_bytes);
        let lists = catalog.iter_entries().filter(|(_, entry)| entry.is_withdrawal_list());
        let mut priority_shards = list_lightest(true, priority_threshold);
        priority_shards.retain(|(_, entry)| !entry.is_withdrawal_list());
        for (index, entry) in lists {
            placement.select_shard(
                index,
                entry,
                quota_bytes.saturating_add(quota_bytes / RESERVE_DIVISOR),
            );
        }
        for (index, entry) in priority_shards {
            placement.select_shard(index, entry, quota_bytes);
        }
        placement
    }

    /// Adds the ordinary shards `held` that are not selected, whatever their footprint.
    pub(super) fn retain_shards(
        &mut self,
        catalog: &Catalog,
        held: impl Iterator<Item = ShardIndex>,
    ) {
        let selected: BTreeSet<_> = self.shards.iter().map(|&(index, _)| index).collect();
        let selected_bytes = self.selected_bytes;
        for index in held.filter(|index| !selected.contains(index)) {
            if let Some(entry) = catalog.get_entry(index).filter(|entry| !entry.is_priority) {
                self.select_shard(index, entry, u64::MAX);
            }
        }
        self.retained_count = self.shards.len() - selected.len();
        self.ordinary_bytes += self.selected_bytes - selected_bytes;
    }

    /// Returns whether the shard at index `rank` of `shards` is only retained.
    pub(super) fn is_retained(&self, rank: usize) -> bool {
        (self.shards.len() - self.retained_count..self.shards.len()).contains(&rank)
    }

    /// Returns whether repair may add the shard of `entry` after others of `added_bytes`.
    pub(super) fn can_repair(&self, added_bytes: u64, entry: ShardEntry) -> bool {
        let used_bytes = self.ordinary_bytes + added_bytes;
        used_bytes as f64 + self.rounding * (entry.footprint as f64) < self.target_bytes
            && used_bytes + entry.footprint <= self.max_ordinary_bytes
            && self.listing_size + u64::from(entry.size) <= self.max_listing_size
    }

    /// Returns the space that priority files leave free: half of what ordinary shards may yet take.
    pub(super) fn compute_reserved_bytes(&self) -> u64 {
        self.max_ordinary_bytes.saturating_sub(self.ordinary_bytes) / 2
    }

    /// Takes the nodes whose weight is below `threshold`, in the space that ordinary shards leave.
    /// A mirror that offers the catalog takes its root too, so that an edition is found with it.
    fn select_index_nodes(
        &mut self,
        catalog: &Catalog,
        secret: &[u8; 32],
        threshold: f64,
        quota_bytes: u64,
    ) {
        let root = catalog.index.as_ref().map(|index| index.root).filter(|_| self.offers_catalog);
        let add_weight = |node: NodeReference| {
            let node_secret = blake3::keyed_hash(secret, &node.hash.0).into();
            (if Some(node) == root { 0.0 } else { derive_weights(&node_secret, 1)[0] }, node)
        };
        let mut nodes = Vec::from_iter(catalog.iter_index_nodes().map(add_weight));
        nodes.retain(|&(weight, _)| weight < threshold);
        nodes.sort_by(|left, right| left.0.total_cmp(&right.0));
        let limit_bytes = (self.selected_bytes + quota_bytes / INDEX_DIVISOR)
            .min(quota_bytes - quota_bytes / RESERVE_DIVISOR);
        for (_, node) in nodes {
            let footprint = CopyState::Offered.compute_footprint(node.size.into());
            if self.selected_bytes + footprint <= limit_bytes {
                self.selected_bytes += footprint;
                self.index_nodes.push(node);
            }
        }
    }

    fn select_shard(&mut self, index: ShardIndex, entry: ShardEntry, limit_bytes: u64) {
        let selected_bytes = self.selected_bytes + entry.footprint;
        let listing_size = self.listing_size + u64::from(entry.size);
        if selected_bytes > limit_bytes {
            return;
        }
        if listing_size > self.max_listing_size {
            self.skipped_shards.insert(index);
        } else {
            self.selected_bytes = selected_bytes;
            self.listing_size = listing_size;
            self.shards.push((index, entry));
        }
    }
}

/// Returns the first `count` of the weights that `secret` determines.
fn derive_weights(secret: &[u8; 32], count: usize) -> Vec<f64> {
    let mut bytes = vec![0; count * size_of::<u32>()];
    blake3::Hasher::new_keyed(secret).update(b"weights").finalize_xof().fill(&mut bytes);
    let words = bytes.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
    words.map(|word| f64::from(word) / (1u64 << u32::BITS) as f64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mirrors_that_take_the_next_priority_file_watch_the_catalog_and_few_others_do() {
        let hash = ContentHash([1; 32]);
        let entry = ShardEntry { hash, size: 10_000, footprint: 2 << 30, is_priority: false };
        let priority = Some(ShardEntry { is_priority: true, ..entry });
        let create_catalog =
            |slots: &[_]| Catalog { planned_bytes: 130 << 40, slots: slots.into(), index: None };
        let slots = [priority, Some(entry), priority, Some(entry), Some(entry), priority];
        let (mut watcher_count, mut taker_count) = (0, 0);
        for index in 0..5400u32 {
            let secret = blake3::hash(&index.to_be_bytes()).into();
            let create_placement =
                |slots| Placement::new(&create_catalog(slots), &secret, 100 << 30, &[].into());
            let is_watching = create_placement(&slots[..4]).watch_weight.is_some();
            let is_taker =
                create_placement(&slots).shards.iter().any(|&(index, _)| index == 2 || index == 5);
            assert!(is_watching || !is_taker);
            assert_eq!(create_placement(&slots[3..5]).watch_weight, None);
            watcher_count += usize::from(is_watching);
            taker_count += usize::from(is_taker);
        }
        assert!(taker_count > 100 && watcher_count < 260, "{taker_count} of {watcher_count}");
    }

    #[test]
    #[should_panic(expected = "known issue: no mirror takes")]
    fn known_issue_some_new_shards_have_no_mirror_before_repair() {
        let hash = ContentHash([1; 32]);
        let entry = ShardEntry { hash, size: 10_000, footprint: 2 << 30, is_priority: false };
        let slots = vec![Some(entry); 650];
        let catalog = Catalog { planned_bytes: 1300 << 30, slots, index: None };
        // The quotas are 6.6 times the catalog, as in the reference network.
        let mut indexes = BTreeSet::new();
        for index in 0..86u32 {
            let secret = blake3::hash(&index.to_be_bytes()).into();
            let placement = Placement::new(&catalog, &secret, 100 << 30, &BTreeSet::new());
            indexes.extend(placement.shards.iter().map(|&(index, _)| index));
        }
        assert_eq!(indexes.len(), 650, "known issue: no mirror takes some of the shards");
    }

    #[test]
    fn shards_beyond_the_listing_limit_are_counted() {
        let entry = ShardEntry {
            hash: ContentHash([1; 32]),
            size: 1 << 20,
            footprint: 1 << 27,
            is_priority: false,
        };
        let catalog = Catalog { planned_bytes: 5 << 30, slots: vec![Some(entry); 40], index: None };
        for (quota_bytes, expected_count) in [(400 << 30, 0), (8 << 30, 8), (1 << 30, 0)] {
            let placement = Placement::new(&catalog, &[7; 32], quota_bytes, &BTreeSet::new());
            assert_eq!(placement.skipped_shards.len(), expected_count);
        }
    }
}
