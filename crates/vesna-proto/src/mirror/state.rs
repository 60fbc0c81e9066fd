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
}

impl MirrorState {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self { secret, ..Self::default() }
    }

    /// Returns the part that outlasts the mirror's copies: its purges, if there are any.
    pub fn extract_purges(&self) -> Option<Self> {
        let purged = Some(self.purged.clone()).filter(|purged| !purged.is_empty())?;
        Some(Self { secret: self.secret, purged, ..Self::default() })
    }

    /// Returns this state with the `purges` that [`Self::extract_purges`] has returned.
    pub fn merge_purges(mut self, purges: Self) -> Self {
        if self.secret != purges.secret {
            return purges;
        }
        self.purged.extend(purges.purged);
        self
    }

    /// Makes the next review read `former_shards` again. Their files may have been on an absent disk.
    pub(super) fn invalidate_former_shards(&mut self) {
        self.former_shards.values_mut().for_each(|hash| *hash = None);
    }

    pub(super) fn is_purged(&self, hash: &ContentHash) -> bool {
        !self.purged.is_empty() && self.purged.contains(&self.compute_purge_key(hash))
    }

    pub(super) fn record_purges(&mut self, hashes: &[ContentHash]) {
        for hash in hashes {
            self.purged.insert(self.compute_purge_key(hash));
            self.omissions.files.remove(&hash.into());
        }
    }

    fn compute_purge_key(&self, hash: &ContentHash) -> ContentHash {
        ContentHash(blake3::keyed_hash(&self.secret, &hash.0).into())
    }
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
