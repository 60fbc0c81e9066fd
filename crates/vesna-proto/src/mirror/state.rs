//! The part of a mirror's policy that is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::mirror::catalog::{ShardEntry, ShardIndex};
use crate::mirror::omission::Omissions;
use crate::mirror::repair::Repair;
use crate::{ContentHash, FileInfo};

/// What a mirror remembers across restarts, beside its copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorState {
    /// Determines the weights of the shards.
    pub(super) secret: [u8; 32],
    /// The time for which the mirror has been online.
    pub(super) uptime: Duration,
    /// The edition in force, and the version in force of each selected shard.
    pub(super) edition: Option<FileInfo>,
    pub(super) shards: BTreeMap<ShardIndex, ShardEntry>,
    /// The ordinary shards that were in force once, and the version of each that was last found to
    /// list no stored file. Another version may list the copies again, as after `catalog restore`.
    #[serde(default)]
    pub(super) former_shards: BTreeMap<ShardIndex, Option<ContentHash>>,
    #[serde(default)]
    pub(super) omissions: Omissions,
    /// The last generation that has begun. The copies cannot tell it while their disk is absent.
    #[serde(default)]
    pub(super) generation: u64,
    /// Whether the stored shards and index nodes are a selection by `secret`. It stays set after the
    /// quota has grown, until the rest has arrived.
    #[serde(default)]
    pub(super) has_partial_selection: bool,
    /// The edition that is offered under its announcement.
    pub(super) announced_edition: Option<ContentHash>,
    /// The stored editions and shards, the oldest first.
    pub(super) arrivals: Vec<ContentHash>,
    pub(super) repair: Repair,
    pub(super) removal: RemovalState,
    /// Keyed hashes of the files that the user has purged.
    purged: BTreeSet<ContentHash>,
    /// The purges of other states, each under its own secret, which a restore has merged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_purges: Vec<([u8; 32], BTreeSet<ContentHash>)>,
}

impl MirrorState {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self { secret, ..Self::default() }
    }

    /// Returns the part that outlasts the mirror's copies: its purges, if there are any.
    pub fn extract_purges(&self) -> Option<Self> {
        (!self.purged.is_empty() || !self.former_purges.is_empty()).then(|| Self {
            secret: self.secret,
            purged: self.purged.clone(),
            former_purges: self.former_purges.clone(),
            ..Self::default()
        })
    }

    /// Returns this state with the `purges` that [`Self::extract_purges`] has returned. If those have
    /// another secret, only the purges of this state stay.
    pub fn merge_purges(mut self, mut purges: Self) -> Self {
        if self.secret != purges.secret {
            std::mem::swap(&mut self, &mut purges);
        }
        purges.former_purges.push((purges.secret, purges.purged));
        for (secret, purged) in purges.former_purges.into_iter().filter(|set| !set.1.is_empty()) {
            match self.former_purges.iter_mut().find(|set| set.0 == secret) {
                _ if secret == self.secret => self.purged.extend(purged),
                Some((_, own)) => own.extend(purged),
                None => self.former_purges.push((secret, purged)),
            }
        }
        self
    }

    /// Makes the next review read `former_shards` again. Their files may have been on an absent disk.
    pub(super) fn invalidate_former_shards(&mut self) {
        self.former_shards.values_mut().for_each(|hash| *hash = None);
    }

    pub(super) fn is_purged(&self, hash: &ContentHash) -> bool {
        let has_hash = |secret, purged: &BTreeSet<ContentHash>| {
            !purged.is_empty() && purged.contains(&compute_purge_key(secret, hash))
        };
        has_hash(&self.secret, &self.purged)
            || self.former_purges.iter().any(|(secret, purged)| has_hash(secret, purged))
    }

    pub(super) fn record_purges(&mut self, hashes: &[ContentHash]) {
        for hash in hashes {
            self.purged.insert(compute_purge_key(&self.secret, hash));
            self.omissions.files.remove(&hash.into());
        }
    }
}

fn compute_purge_key(secret: &[u8; 32], hash: &ContentHash) -> ContentHash {
    ContentHash(blake3::keyed_hash(secret, &hash.0).into())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RemovalState {
    /// The uptime at which each copy's grace period began.
    pub(super) expiring: BTreeMap<ContentHash, Duration>,
    pub(super) renames: Vec<Rename>,
    /// The legacy copies that got another name within the last [`GRACE_PERIOD`]: the uptime of that,
    /// and the former description. No budget limits those renames, so none limits their reversal.
    #[serde(default)]
    pub(super) legacy_files: BTreeMap<ContentHash, (Duration, FileInfo)>,
}

/// A rename within the last [`GRACE_PERIOD`]: its uptime, the copy's footprint and generation, and
/// its hash while it is stored. Repeating a rename whose write has failed is not charged again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rename(
    pub(super) Duration,
    pub(super) u64,
    #[serde(default)] pub(super) u64,
    #[serde(default)] pub(super) Option<ContentHash>,
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purges_under_two_secrets_survive_merges_in_either_order() {
        let hashes = [1, 2].map(|byte| ContentHash([byte; 32]));
        let states = hashes.map(|hash| {
            let mut state = MirrorState::new(hash.0);
            state.record_purges(&[hash]);
            state
        });
        for (first, second) in [(0, 1), (1, 0)] {
            let merged = states[first].clone().merge_purges(states[second].clone());
            let stored = merged.extract_purges().unwrap();
            assert!(hashes.iter().all(|hash| stored.is_purged(hash)));
            assert!(!stored.is_purged(&ContentHash([3; 32])));
            assert_eq!(merged.clone().merge_purges(stored), merged);
        }
    }
}
