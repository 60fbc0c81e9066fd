//! Empties a closed deposit: a file leaves its manifest after the local copy was hashed in full.
//!
//! A pin announces the deletion of the local copy, so a pinned file also waits for the new custodian.

use std::ops::Bound;

use vesna_proto::{ContentHash, tree};

use super::replica::{Presence, Replica};
use crate::DepositorStorage;
use crate::manifest::{Cause, RowKey};

/// The most chunks that one step reads, and rows that it visits.
const STEP_CHUNK_COUNT: u32 = 64;
const STEP_ROW_COUNT: usize = 1024;

/// Passes over the entries of a closed deposit, once and then after each change.
#[derive(Default)]
pub(super) struct Verifier {
    /// The last row that the pass has finished.
    cursor: Option<RowKey>,
    /// The file that is being hashed, and its next chunk.
    progress: Option<(RowKey, u32)>,
    /// [`Replica::change_count`] at the start of the pass.
    started_at: Option<u64>,
    is_finished: bool,
    /// The intact files that the pass has left, since the current custodian lacks them.
    deferred_hashes: Vec<ContentHash>,
}

impl Verifier {
    pub(super) fn is_finished(&self, replica: &Replica) -> bool {
        self.is_finished && self.started_at == Some(replica.change_count)
    }

    /// Returns whether the finished pass has left files. Starts another once `current` has them all.
    pub(super) fn poll_deferred_files(&mut self, current: Option<&Replica>) -> bool {
        if self.deferred_hashes.is_empty() {
            return false;
        }
        while self.deferred_hashes.pop_if(|hash| !lacks_pinned_file(current, hash)).is_some() {}
        if self.deferred_hashes.is_empty() {
            *self = Self::default();
        }
        self.is_finished
    }

    /// Continues the pass for a bounded time.
    pub(super) fn run_step(
        &mut self,
        replica: &mut Replica,
        current: Option<&Replica>,
        storage: &mut impl DepositorStorage,
    ) {
        if self.is_finished || self.started_at.is_none() {
            *self = Self { started_at: Some(replica.change_count), ..Self::default() };
        }
        let mut chunk_count = 0;
        for _ in 0..STEP_ROW_COUNT {
            let start = self.cursor.map_or(Bound::Unbounded, Bound::Excluded);
            let Some((&key, slot)) = replica.slots.range((start, Bound::Unbounded)).next() else {
                self.is_finished = true;
                return;
            };
            if let Some(entry) = slot.entry() {
                let (hash, size) = (entry.file.hash, entry.file.size);
                let may_be_stored = slot.record.was_stored || replica.is_stored(slot);
                let mut is_intact = slot.presence != Presence::Absent;
                let progress = self.progress.take().filter(|&(other_key, _)| other_key == key);
                let mut index = progress.map_or(0, |(_, index)| index);
                while may_be_stored && is_intact && index < tree::count_chunks(size) {
                    if chunk_count == STEP_CHUNK_COUNT {
                        self.progress = Some((key, index));
                        return;
                    }
                    is_intact = storage.read_library_chunk(&hash, index).is_some_and(|chunk| {
                        tree::verify_chunk(&hash, size, index, &chunk).is_ok()
                    });
                    index += 1;
                    chunk_count += 1;
                }
                if is_intact && may_be_stored && lacks_pinned_file(current, &hash) {
                    self.deferred_hashes.push(hash);
                } else if is_intact || !may_be_stored {
                    replica.put_tombstone(key, Cause::Ended);
                }
            }
            self.cursor = Some(key);
        }
    }
}

fn lacks_pinned_file(current: Option<&Replica>, hash: &ContentHash) -> bool {
    current.and_then(|replica| replica.find_slot(hash)).is_some_and(|slot| {
        slot.entry().is_some_and(|entry| entry.is_pinned()) && !slot.record.get_status().is_stored
    })
}
