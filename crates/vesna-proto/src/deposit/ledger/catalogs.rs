//! Withholds the publisher's own catalog while it lists a file that was withdrawn before its release.

use std::collections::BTreeSet;

use super::{Ledger, Record};
use crate::ContentHash;
use crate::deposit::{FileKind, PublisherStorage};

impl Ledger {
    /// Adds the unreleased ones of the withdrawn recordings `hashes` to [`Ledger::secret_hashes`].
    pub(super) fn record_secret_files(&mut self, hashes: &BTreeSet<ContentHash>) {
        // Without the custodian's list, any file may be released.
        if self.is_list_lost || !self.records.values().any(Record::is_catalog) {
            return;
        }
        let released_serial = self.peak_released_serial.max(self.released_serial);
        self.secret_hashes.append(&mut self.select_hashes(|record| {
            hashes.contains(&record.file.hash) && !record.was_released(released_serial)
        }));
    }

    /// Sets [`Record::lists_secret_file`], and erases the secret hashes that no shard lists.
    pub(super) fn withhold_catalogs(&mut self, storage: &impl PublisherStorage, is_indexing: bool) {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        let (mut shards, mut listed_hashes) = (BTreeSet::new(), BTreeSet::new());
        for (hash, record) in self.records.iter().filter(|_| !self.secret_hashes.is_empty()) {
            if record.get_kind() != FileKind::Shard
                || record.origin.is_none()
                || record.was_released(released_serial)
            {
                continue;
            }
            // A shard that cannot be read may list any file.
            let files = (storage.list_shard_files(hash))
                .unwrap_or_else(|| Vec::from_iter(self.secret_hashes.iter().copied()));
            for file in files.into_iter().filter(|file| self.secret_hashes.contains(file)) {
                shards.insert(*hash);
                listed_hashes.insert(file);
            }
        }
        if !is_indexing && listed_hashes != self.secret_hashes {
            (self.secret_hashes, self.needs_save) = (listed_hashes, true);
        }
        for (hash, record) in &mut self.records {
            let is_withheld = shards.contains(hash)
                || (record.is_catalog()
                    && !record.was_released(released_serial)
                    && record.iter_members().any(|hash| shards.contains(hash)));
            self.needs_save |=
                std::mem::replace(&mut record.lists_secret_file, is_withheld) != is_withheld;
        }
    }
}
