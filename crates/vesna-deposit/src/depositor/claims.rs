//! The copies that a custodian claims to have, and whose hashes it was never told.
//!
//! An honest custodian has them if the depositor returns to a disk from before manifests. Any
//! other can claim a hash to test whether the library has or has withdrawn it. So every claimed copy
//! is hidden, and changes no row until the library's own entry is sent or a command names it.

use vesna_proto::{ContentHash, FileKind};

use super::replica::{Claim, Replica};
use crate::manifest::{Cause, ManifestEntry, RowKey, Visibility};

impl Replica {
    pub(super) fn find_claim(&self, hash: &ContentHash) -> Option<&Claim> {
        self.claims.get(&self.keys.compute_row_key(hash))
    }

    /// Returns the claims that no entry is about to replace.
    pub(super) fn iter_claims(&self) -> impl Iterator<Item = &Claim> {
        let claims = self.claims.iter().filter(|(key, _)| self.is_closed() || !self.has_entry(key));
        claims.map(|(_, claim)| claim)
    }

    /// Lets a tombstone delete the claimed copies among `hashes`, which the user has named.
    pub(super) fn delete_claimed_copies(&mut self, hashes: &[ContentHash]) {
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            if self.claims.remove(&key).is_some() {
                let cause = if self.is_withdrawn(&key) { Cause::Withdrawn } else { Cause::Removed };
                self.put_tombstone(key, cause);
                self.unlisted.insert(key, *hash);
                self.modify_record(key, |record| {
                    record.was_disclosed = true;
                    record.row.was_disclosed = true;
                });
            }
        }
    }

    /// Gives the claimed recording `key` a missing entry, unless it has one or is withdrawn.
    pub(super) fn import_claimed_recording(&mut self, key: RowKey) {
        if let Some(claim) = self.claims.get(&key).cloned()
            && claim.kind == FileKind::Recording
            && !self.has_entry(&key)
            && !self.is_withdrawn(&key)
        {
            self.claims.remove(&key);
            let entry = ManifestEntry::new(claim.file.to_file_info(), claim.kind, 0);
            let entry = ManifestEntry { visibility: Visibility::Missing, ..entry };
            let order = self.take_order();
            self.put_entry(key, ManifestEntry { order, ..entry.clone() });
            self.import_unlisted_copy(entry, claim.is_released);
        }
    }

    pub(super) fn has_entry(&self, key: &RowKey) -> bool {
        self.slots.get(key).is_some_and(|slot| !slot.record.is_tombstone())
    }
}
