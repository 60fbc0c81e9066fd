//! Finds the content that has replaced another. An exclusion has only its keyed hash.

use std::collections::BTreeMap;

use vesna_proto::ContentHash;

use super::Library;
use super::keyed_hash::KeyedHash;

/// The last versions of the replaced contents, as of one revision of the library.
#[derive(Default)]
pub(super) struct SuccessorIndex {
    revision: u64,
    /// `None` if no entry has had that content since the start.
    hashes: BTreeMap<KeyedHash, Option<ContentHash>>,
}

impl Library {
    /// Returns the last version of the replaced content `hash`, if the library has accepted that.
    /// It visits every entry only after a new correction, and otherwise the changed ones.
    pub(crate) fn find_last_successor(&self, hash: &ContentHash) -> Option<ContentHash> {
        let table = self.table.read();
        let successor = table.find_last_successor(table.find_exclusion(hash)?)?;
        drop(table);
        let mut index = self.successor_index.lock();
        let (revision, mut changed_hashes) = self.list_changes(index.revision);
        if !index.hashes.contains_key(&successor) {
            let table = self.table.read();
            let exclusions = table.iter_exclusions();
            for key in exclusions.filter_map(|(_, exclusion)| table.find_last_successor(exclusion))
            {
                index.hashes.entry(key).or_default();
            }
            changed_hashes = None;
        }
        index.revision = revision;
        let rules = self.get_rules();
        let record_hash = |hash: ContentHash| {
            for key in rules.iter_keys() {
                index.hashes.entry(key.hash_content(&hash)).and_modify(|found| *found = Some(hash));
            }
        };
        match changed_hashes {
            Some(hashes) => hashes.into_iter().for_each(record_hash),
            None => {
                self.iter_slots(None, |slot| Some(slot.facts.entry?.hash)).for_each(record_hash)
            }
        }
        index.hashes.get(&successor).copied().flatten()
    }
}
