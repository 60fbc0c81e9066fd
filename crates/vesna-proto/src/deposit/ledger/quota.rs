//! What stays queued while a file does not fit the deposit.

use std::collections::BTreeSet;

use super::{Ledger, Record};
use crate::ContentHash;
use crate::deposit::{FileKind, PublisherStorage};

impl Ledger {
    /// Sets [`Record::listed_hashes`] of the unreleased shards.
    pub(in crate::deposit) fn read_shards(&mut self, storage: &impl PublisherStorage) {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        let unread_hashes = self.select_hashes(|record| {
            record.get_kind() == FileKind::Shard
                && record.listed_hashes.is_none()
                && !record.was_released(released_serial)
        });
        for hash in unread_hashes {
            let Some(hashes) = storage.list_shard_files(&hash) else { continue };
            let hashes =
                hashes.iter().filter(|hash| self.records.contains_key(hash)).copied().collect();
            self.records.entry(hash).and_modify(|record| record.listed_hashes = Some(hashes));
        }
    }

    /// Returns the unsent files of at least `size_limit` bytes, and the unreleased editions, shards
    /// and redirects that would lead to them. Sets [`Record::was_blocked`].
    pub(super) fn block_files(&mut self, size_limit: u64) -> BTreeSet<ContentHash> {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        let mut hashes = self.select_hashes(|record| {
            record.digest.is_none() && record.can_be_sent() && record.file.size >= size_limit
        });
        if hashes.is_empty() {
            return hashes;
        }
        let is_pending = |record: &Record| {
            (record.digest.is_none() || record.is_returning())
                && !record.was_released(released_serial)
        };
        let urgent_catalogs = self.records.values().filter(|record| self.is_urgent_catalog(record));
        let urgent_shards = BTreeSet::from_iter(urgent_catalogs.flat_map(Record::iter_members));
        hashes.append(&mut self.select_hashes(|record| {
            is_pending(record)
                && !urgent_shards.contains(&record.file.hash)
                && record.listed_hashes.iter().flatten().any(|hash| hashes.contains(hash))
        }));
        let editions = self.select_hashes(|record| {
            is_pending(record) && record.iter_known_members().any(|hash| hashes.contains(hash))
        });
        // A redirect invalidates the released editions, so it waits for their successors.
        let is_redirect_blocked = (self.records.values())
            .filter(|record| record.is_collection())
            .filter_map(|record| self.records.get(&record.successor?))
            .any(|successor| successor.rank.is_some() && editions.contains(&successor.file.hash));
        hashes.extend(editions);
        if is_redirect_blocked {
            hashes.extend(
                self.select_hashes(|record| record.serial.is_none() && record.is_redirect()),
            );
        }
        for (_, record) in self.records.iter_mut().filter(|(hash, _)| hashes.contains(hash)) {
            if record.get_release_serial() > Some(released_serial) {
                self.needs_save |= !std::mem::replace(&mut record.was_blocked, true);
            }
        }
        hashes
    }

    /// Withholds the deleted files that did not fit. The ledger must agree with the custodian, whose
    /// returning disk may have released them.
    pub(in crate::deposit) fn withhold_blocked_files(&mut self) {
        for record in
            self.records.values_mut().filter(|record| record.is_deleted && record.was_blocked)
        {
            self.needs_save |= !std::mem::replace(&mut record.is_withheld, true);
        }
    }

    /// Returns whether `record` is a current catalog that withdraws a file of a stored edition, or
    /// replaces its key. Neither may wait for a larger quota.
    fn is_urgent_catalog(&self, record: &Record) -> bool {
        record.is_catalog()
            && record.rank.is_some()
            && self.records.values().any(|old| {
                old.serial.is_some()
                    && old.file.name == record.file.name
                    && (old.removal_count != record.removal_count
                        || old.file.tags.title != record.file.tags.title)
            })
    }
}
