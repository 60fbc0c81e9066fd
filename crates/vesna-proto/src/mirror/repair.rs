//! Finds the shards that have the fewest copies, for the space that placement by weight leaves.
//!
//! A round draws shards at random, and floods a locator for each several times, hours apart, since
//! mirrors are often offline. The counts of hits are claims. False ones can keep a shard from being
//! added here, and cannot remove one.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::ContentHash;
use crate::mirror::Catalog;
use crate::mirror::catalog::ShardIndex;
use crate::mirror::placement::Placement;

/// The shards that are compared for each one that is added, and the most that a round adds.
const CANDIDATES_PER_SHARD: usize = 32;
const MAX_ADDED_COUNT: usize = 16;

/// The probes of each candidate, and the uptime between two of them.
const PASS_COUNT: usize = 4;
const PASS_DURATION: Duration = Duration::from_hours(9);

/// The least time for which the hits of a probe are counted.
const HIT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Repair {
    /// The shards that earlier rounds have added.
    pub(super) shards: BTreeSet<ShardIndex>,
    /// The shards of the running round, and the hits for each so far.
    candidates: Vec<(ShardIndex, u32)>,
    probe_count: usize,
    /// The uptime at which the next probe is due.
    probe_at: Duration,
    /// The hash of the last probe, and its position in `candidates`.
    #[serde(skip)]
    probe: Option<(ContentHash, usize)>,
}

impl Repair {
    /// Starts a round, unless one is running or `placement` leaves no space.
    pub(super) fn start_round(
        &mut self,
        uptime: Duration,
        catalog: &Catalog,
        placement: &Placement,
        rng: &mut StdRng,
    ) {
        if !self.candidates.is_empty() {
            return;
        }
        let selected: BTreeSet<_> = placement.shards.iter().map(|&(index, _)| index).collect();
        let mut indexes: Vec<_> = (catalog.iter_entries())
            .filter(|&(index, entry)| {
                !entry.is_priority && placement.can_repair(0, entry) && !selected.contains(&index)
            })
            .map(|(index, _)| index)
            .collect();
        indexes.shuffle(rng);
        indexes.truncate(CANDIDATES_PER_SHARD * MAX_ADDED_COUNT);
        let added_count = select_fitting(catalog, placement, indexes.iter().copied()).len();
        indexes.truncate(CANDIDATES_PER_SHARD * added_count);
        self.candidates = indexes.into_iter().map(|index| (index, 0)).collect();
        if !self.candidates.is_empty() {
            self.probe_count = 0;
            self.schedule_probe(uptime, rng);
        }
    }

    pub(super) fn is_probe_due(&self, uptime: Duration) -> bool {
        uptime >= self.probe_at && !self.has_sent_all_probes()
    }

    /// Returns the hash of the probe that is due, unless its shard is gone.
    pub(super) fn start_probe(
        &mut self,
        uptime: Duration,
        catalog: &Catalog,
        rng: &mut StdRng,
    ) -> Option<ContentHash> {
        let position = self.probe_count % self.candidates.len();
        self.probe_count += 1;
        self.schedule_probe(uptime, rng);
        let hash = catalog.get_entry(self.candidates[position].0).map(|entry| entry.hash);
        self.probe = hash.map(|hash| (hash, position));
        hash
    }

    /// Counts a hit for `hash`, if it answers the last probe.
    pub(super) fn handle_hit(&mut self, hash: &ContentHash) {
        if let Some((_, position)) = self.probe.filter(|(probed, _)| probed == hash) {
            self.candidates[position].1 += 1;
        }
    }

    /// Takes the hits that `earlier` has counted since this was copied from it.
    pub(super) fn merge_hits(&mut self, earlier: &Self) {
        if !earlier.candidates.is_empty() {
            self.candidates.clone_from(&earlier.candidates);
        }
    }

    /// Ends a round whose probes are over, adds its rarest shards, and returns whether it did.
    pub(super) fn finish_round(
        &mut self,
        uptime: Duration,
        catalog: &Catalog,
        placement: &Placement,
    ) -> bool {
        if uptime < self.probe_at || !self.has_sent_all_probes() || self.candidates.is_empty() {
            return false;
        }
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|&(_, hit_count)| hit_count > 0);
        candidates.sort_by_key(|&(_, hit_count)| hit_count);
        let indexes = candidates.into_iter().map(|(index, _)| index);
        self.shards.extend(select_fitting(catalog, placement, indexes));
        self.probe = None;
        true
    }

    fn has_sent_all_probes(&self) -> bool {
        self.probe_count >= PASS_COUNT * self.candidates.len()
    }

    /// The interval is random, so that no period links a mirror's floods.
    fn schedule_probe(&mut self, uptime: Duration, rng: &mut StdRng) {
        let share = rng.random_range(0.25..1.75) / self.candidates.len() as f64;
        self.probe_at = uptime + PASS_DURATION.mul_f64(share).max(HIT_TIMEOUT);
    }
}

/// Returns the first of `indexes` that fit together into the space for repair.
fn select_fitting(
    catalog: &Catalog,
    placement: &Placement,
    indexes: impl Iterator<Item = ShardIndex>,
) -> Vec<ShardIndex> {
    let mut added_bytes = 0;
    let try_add = |&index: &ShardIndex| {
        let entry =
            catalog.get_entry(index).filter(|&entry| placement.can_repair(added_bytes, entry));
        entry.map(|entry| added_bytes += entry.footprint).is_some()
    };
    indexes.filter(try_add).take(MAX_ADDED_COUNT).collect()
}
