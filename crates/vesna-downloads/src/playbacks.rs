//! The playback state of each content, and which of it is not stored yet.

use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::ContentHash;

use crate::download::Playback;

#[derive(Default)]
pub(crate) struct Playbacks {
    pub(crate) by_hash: BTreeMap<ContentHash, Playback>,
    /// The keys of `by_hash` of which an entry has changed since they were last checked.
    pub(crate) stale_hashes: BTreeSet<ContentHash>,
    /// The keys of `by_hash` that have no download, by the ID of a collection that has lost them.
    pub(crate) retained_hashes: BTreeMap<u64, BTreeSet<ContentHash>>,
    pub(crate) unstored_hashes: BTreeSet<ContentHash>,
    /// Those that the last [`Self::take_changes`] has returned.
    taken_hashes: BTreeSet<ContentHash>,
}

impl Playbacks {
    pub(crate) fn restore(by_hash: BTreeMap<ContentHash, Playback>) -> Self {
        Self { stale_hashes: by_hash.keys().copied().collect(), by_hash, ..Self::default() }
    }

    pub(crate) fn get(&self, hash: ContentHash) -> Option<Playback> {
        self.by_hash.get(&hash).copied()
    }

    /// Must be called when the entry `id`, which has `hash`, changes or ends.
    pub(crate) fn mark_stale(&mut self, id: u64, hash: ContentHash) {
        self.stale_hashes.extend(self.retained_hashes.remove(&id).into_iter().flatten());
        if self.by_hash.contains_key(&hash) {
            self.stale_hashes.insert(hash);
        }
    }

    pub(crate) fn take_changes(&mut self) -> Vec<(ContentHash, Option<Playback>)> {
        self.taken_hashes = std::mem::take(&mut self.unstored_hashes);
        self.taken_hashes.iter().map(|&hash| (hash, self.get(hash))).collect()
    }

    pub(crate) fn handle_store_failure(&mut self) {
        self.unstored_hashes.append(&mut self.taken_hashes);
    }
}
