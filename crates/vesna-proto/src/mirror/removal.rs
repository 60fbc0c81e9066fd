//! What becomes of the copies that a catalog renames or no longer lists, and of those that no
//! longer fit.
//!
//! The catalog's key may be seized, so its removals are slow and can be undone. An unlisted copy
//! is first hidden, and is deleted after [`GRACE_PERIOD`]. Only a small part of the mirror can be
//! hidden or recently renamed at one time, and the rest stays as it is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::mirror::copy::RESERVE_DIVISOR;
use crate::mirror::listing::{Copies, Listing, SettledBytes};
use crate::mirror::queue::CopyClass;
use crate::mirror::state::{RemovalState, Rename};
use crate::mirror::{CopyState, IndexNode, Space, StoredCopy, TaskStorage};
use crate::{ContentHash, FileInfo};

/// The uptime for which a removal can be undone.
pub(super) const GRACE_PERIOD: Duration = Duration::from_hours(30 * 24);

/// One part in this many of the stored bytes, or one file, may be hidden or recently renamed.
const BUDGET_DIVISOR: u64 = 20;

/// What may still be hidden or renamed.
///
/// The limit holds for the copies up to each generation, and not only for all of them. So the files
/// that a seized key adds do not let it erase or rename more of the earlier ones. A withdrawn copy
/// is hidden within the limit for all copies, and begins to expire only within that of its generation.
struct Budget(BTreeMap<u64, GenerationBudget>);

/// The bytes of the copies up to one generation.
#[derive(Clone, Copy, Default)]
struct GenerationBudget {
    stored_bytes: u64,
    charged_bytes: u64,
}

impl Budget {
    fn new<'a>(
        copies: impl Iterator<Item = &'a StoredCopy>,
        settled_bytes: &SettledBytes,
        renames: &[Rename],
    ) -> Self {
        let mut generations = BTreeMap::<u64, GenerationBudget>::new();
        for (&generation, &footprint) in settled_bytes {
            generations.entry(generation).or_default().stored_bytes = footprint;
        }
        for copy in copies.filter(|copy| copy.is_signed_file()) {
            generations.entry(copy.generation).or_default().stored_bytes +=
                copy.compute_footprint();
        }
        for &Rename(_, footprint, generation, _) in renames {
            generations.entry(generation).or_default().charged_bytes += footprint;
        }
        let mut sum = GenerationBudget::default();
        for budget in generations.values_mut() {
            sum.stored_bytes += budget.stored_bytes;
            sum.charged_bytes += budget.charged_bytes;
            *budget = sum;
        }
        Self(generations)
    }

    fn try_charge(&mut self, copy: &StoredCopy) -> bool {
        self.try_charge_generations(copy.generation, copy.compute_footprint())
    }

    /// Charges only the limit for all copies. A `copy` that is hidden already may exceed it, since
    /// the limit falls when other copies are deleted.
    fn try_charge_total(&mut self, copy: &StoredCopy) -> bool {
        if let Some(mut total) = self.0.last_entry().filter(|_| copy.state == CopyState::Hidden) {
            total.get_mut().charged_bytes += copy.compute_footprint();
            return true;
        }
        let last_generation = self.0.keys().last().copied().unwrap_or_default();
        self.try_charge_generations(last_generation, copy.compute_footprint())
    }

    fn try_charge_generations(&mut self, first_generation: u64, footprint: u64) -> bool {
        let is_allowed = self.0.range(first_generation..).rev().all(|(_, budget)| {
            budget.charged_bytes == 0
                || budget.charged_bytes + footprint <= budget.stored_bytes / BUDGET_DIVISOR
        });
        if is_allowed {
            for (_, budget) in self.0.range_mut(first_generation..) {
                budget.charged_bytes += footprint;
            }
        }
        is_allowed
    }
}

impl RemovalState {
    /// Returns the hashes of the copies whose renames are remembered.
    pub(super) fn iter_hashes(&self) -> impl Iterator<Item = ContentHash> {
        self.renames.iter().filter_map(|rename| rename.3).chain(self.legacy_files.keys().copied())
    }

    /// Brings the complete `copies` as close to `listing` as the budget allows.
    pub(super) fn apply_listing(
        &mut self,
        storage: &mut dyn TaskStorage,
        uptime: Duration,
        copies: &Copies,
        settled_bytes: &SettledBytes,
        listing: &Listing,
    ) {
        self.prune_renames(uptime, copies);
        let charged_hashes = BTreeSet::from_iter(self.renames.iter().filter_map(|rename| rename.3));
        // This review deletes the expired copies.
        let remaining = copies.values().filter(|copy| {
            listing.contains(copy)
                || self
                    .expiring
                    .get(&copy.file.hash)
                    .is_none_or(|&since| uptime < since + GRACE_PERIOD)
        });
        let mut budget = Budget::new(remaining, settled_bytes, &self.renames);
        if listing.is_complete {
            self.expire_unlisted(storage, uptime, copies, listing, &mut budget);
        }
        for (hash, listed) in &listing.files {
            let Some(copy) = copies.get(hash).filter(|copy| copy.state != CopyState::Partial)
            else {
                continue;
            };
            let mut is_renamed = copy.file != listed.file && copy.file.size == listed.file.size;
            if is_renamed && copy.state == CopyState::Legacy && copy.file.name != listed.file.name {
                self.legacy_files.insert(*hash, (uptime, copy.file.clone()));
            }
            let is_reverted = copy.file.name != listed.file.name
                && self
                    .legacy_files
                    .get(hash)
                    .is_some_and(|(_, file)| file.name == listed.file.name);
            if is_renamed && copy.is_signed_file() && !is_reverted && !charged_hashes.contains(hash)
            {
                // A shard that is still missing may have a withdrawal, which goes first.
                is_renamed =
                    listing.is_complete && !listing.has_pending_shard && budget.try_charge(copy);
                let rename = Rename(uptime, copy.compute_footprint(), copy.generation, Some(*hash));
                self.renames.extend(is_renamed.then_some(rename));
            }
            if is_renamed || copy.state != CopyState::Offered {
                self.expiring.remove(hash);
                storage
                    .commit_copy(if is_renamed { &listed.file } else { &copy.file }.clone(), true);
            }
        }
    }

    /// Offers every hidden file again, and reverts the recent renames of legacy copies.
    pub(super) fn restore_hidden(
        &mut self,
        storage: &mut dyn TaskStorage,
        uptime: Duration,
        copies: &Copies,
    ) {
        self.expiring.clear();
        self.prune_renames(uptime, copies);
        for (hash, copy) in copies.iter().filter(|(_, copy)| copy.state != CopyState::Partial) {
            offer_copy(storage, copy, self.legacy_files.get(hash).map(|(_, file)| file));
        }
    }

    /// Forgets the renames whose grace period is over, and the hashes and names of deleted copies.
    fn prune_renames(&mut self, uptime: Duration, copies: &Copies) {
        self.renames.retain(|&Rename(renamed_at, ..)| uptime < renamed_at + GRACE_PERIOD);
        for Rename(.., hash) in &mut self.renames {
            hash.take_if(|hash| !copies.contains_key(hash));
        }
        self.legacy_files.retain(|hash, (renamed_at, _)| {
            copies.contains_key(hash) && uptime < *renamed_at + GRACE_PERIOD
        });
    }

    fn expire_unlisted(
        &mut self,
        storage: &mut dyn TaskStorage,
        uptime: Duration,
        copies: &Copies,
        listing: &Listing,
        budget: &mut Budget,
    ) {
        let previous = std::mem::take(&mut self.expiring);
        let mut unlisted: Vec<_> = (copies.iter())
            .filter(|(_, copy)| copy.state != CopyState::Legacy && !listing.contains(copy))
            .collect();
        unlisted.sort_by_cached_key(|&(hash, copy)| {
            let is_withdrawn = listing.withdrawals.contains(&hash.into());
            let is_offered = copy.state.is_offered();
            (!is_withdrawn, is_withdrawn && is_offered, !previous.contains_key(hash), is_offered)
        });
        let unserved_links = listing.collect_unserved_links(copies);
        for (hash, copy) in unlisted {
            let since = previous.get(hash).copied().unwrap_or(uptime);
            let is_withdrawn = listing.withdrawals.contains(&hash.into());
            let legacy_file = self.legacy_files.get(hash).map(|(_, file)| file);
            let is_needed = legacy_file.is_some()
                || listing.is_omitted(hash)
                || unserved_links.contains(&*copy.file.tags.title);
            if is_needed && !is_withdrawn && copy.is_signed_file() {
                offer_copy(storage, copy, legacy_file);
                continue;
            }
            let is_dropped =
                copy.is_signed_file() && copy.state.is_offered() && listing.is_dropped(hash);
            if (copy.is_damaged || is_dropped) && !is_withdrawn {
                continue;
            }
            if (copy.state == CopyState::Partial && !copy.is_damaged)
                || uptime >= since + GRACE_PERIOD
            {
                storage.delete_copy(hash);
                continue;
            }
            // Replaced editions and shards stay offered, so that a catalog can be restored.
            let is_expiring = !copy.is_signed_file() || budget.try_charge(copy);
            if is_expiring {
                self.expiring.insert(*hash, since);
            }
            let is_hidden = is_expiring || (is_withdrawn && budget.try_charge_total(copy));
            if copy.is_signed_file() && is_hidden == copy.state.is_offered() {
                storage.commit_copy(copy.file.clone(), !is_hidden);
            }
        }
    }
}

/// Offers the complete `copy`, under `description` if there is one.
fn offer_copy(storage: &mut dyn TaskStorage, copy: &StoredCopy, description: Option<&FileInfo>) {
    let file = description.unwrap_or(&copy.file);
    if !copy.state.is_offered() || *file != copy.file {
        storage.commit_copy(file.clone(), true);
    }
}

/// Returns the nodes of indexes that `listing` lacks. They may name a withdrawn file, and a maintainer
/// can build them again, so they have no grace period and no limit.
///
/// Only its content makes a copy a node. Otherwise a seized key could name any copy as one.
pub(super) fn select_replaced_nodes(
    storage: &dyn TaskStorage,
    copies: &Copies,
    listing: &Listing,
) -> Vec<ContentHash> {
    let replaced = copies.values().filter(|copy| {
        !copy.is_file()
            && copy.state != CopyState::Partial
            && copy.file.size <= IndexNode::MAX_SIZE.into()
            && !listing.contains(copy)
            && storage.is_index_node(&copy.file.hash)
    });
    replaced.map(|copy| copy.file.hash).collect()
}

/// Returns the copies to delete so that the rest fit into `space`, the least useful first.
///
/// No copy starts unless it fits, so only a command that lowers the allotted space evicts a file,
/// which may be the last copy. A full disk evicts only the partial copies that were never complete,
/// and the replaced editions and shards. No complete copy goes for a partial one, whose size is
/// still a claim.
///
/// `arrivals` has the editions and the shards in the order in which they were stored, and is updated.
/// The latest go first, so that those of a seized key cannot displace the last good ones.
pub(super) fn select_evicted(
    copies: &Copies,
    settled_bytes: &SettledBytes,
    listing: &Listing,
    space: Space,
    arrivals: &mut Vec<ContentHash>,
) -> Vec<ContentHash> {
    arrivals.retain(|hash| copies.contains_key(hash));
    let mut positions: BTreeMap<_, _> = arrivals.iter().copied().zip(0..).collect();
    for hash in listing.metadata.keys().filter(|hash| copies.contains_key(hash)) {
        positions.entry(*hash).or_insert_with(|| {
            arrivals.push(*hash);
            arrivals.len() - 1
        });
    }
    let is_edition = |hash| matches!(listing.metadata.get(hash), Some((_, CopyClass::Catalog)));
    let mut candidates: Vec<_> = copies.iter().filter(|(hash, _)| !is_edition(*hash)).collect();
    candidates.sort_by_cached_key(|&(hash, copy)| {
        let rank = listing.find_rank(hash);
        let is_retained = rank.is_some_and(|rank| listing.placement.is_retained(rank));
        (
            copy.state != CopyState::Partial,
            copy.is_damaged,
            !listing.is_index_node(copy),
            listing.contains(copy) && !is_retained,
            copy.state == CopyState::Legacy && rank.is_none(),
            is_retained,
            Reverse(rank),
            !copy.file.name.is_empty(),
            Reverse(positions.get(hash).copied().unwrap_or(usize::MAX)),
            copy.state.is_offered(),
            copy.state == CopyState::Legacy,
        )
    });
    let mut used_bytes: u64 = candidates.iter().map(|(_, copy)| copy.compute_footprint()).sum();
    used_bytes += settled_bytes.values().sum::<u64>();
    candidates.retain(|&(_, copy)| {
        let limit_bytes = match copy.state {
            // It may be the last copy of its file, and no catalog would bring it back.
            CopyState::Legacy => space.quota_bytes,
            CopyState::Partial
                if !copy.is_damaged && listing.find_rank(&copy.file.hash).is_some() =>
            {
                space.capacity_bytes
            }
            _ if copy.is_signed_file() || copy.is_damaged || listing.contains(copy) => {
                space.allotted_bytes
            }
            _ => space.capacity_bytes - space.capacity_bytes / RESERVE_DIVISOR / 2,
        };
        let is_evicted = used_bytes > limit_bytes;
        used_bytes -= if is_evicted { copy.compute_footprint() } else { 0 };
        is_evicted
    });
    candidates.into_iter().map(|(hash, _)| *hash).collect()
}
