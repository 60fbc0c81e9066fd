//! Which chunks of a download are verified, and which are requested.

use std::ops::Range;

use super::proofs::SharedProofs;
use crate::download_options::Resume;
use crate::tree::{count_chunks, get_chunk_len};
use crate::wire::frame::GROUP_LEN;
use crate::{CHUNK_LEN, ChunkSet, WriteStatus};

/// The most chunks that wait in memory for the proof of the size: one full request.
const MAX_EARLY_CHUNK_COUNT: usize = 64;

/// How far ahead the first chunk of a group is requested: 16 MB, and more than one round trip.
const LOOKAHEAD_CHUNK_COUNT: u32 = 1024;

pub(super) struct ChunkProgress {
    pub(super) size: u64,
    /// A source can claim any size. Only the last chunk proves it.
    pub(super) is_size_proved: bool,
    pub(super) proofs: SharedProofs,
    verified: ChunkSet,
    /// How many of the verified chunks the storage has reported as written.
    stored_count: u32,
    /// The chunks that are verified or requested.
    claimed: ChunkSet,
    /// No earlier chunk is unclaimed.
    cursor: u32,
    /// The indexes and bytes of the chunks that overtook the last one.
    early_chunks: Vec<(u32, Vec<u8>)>,
}

impl ChunkProgress {
    /// Starts with a size that a hit claims.
    pub(super) fn new(size: u64) -> Self {
        let verified = ChunkSet::new(count_chunks(size));
        Self { is_size_proved: false, ..Self::from_resume(Resume { size, verified }) }
    }

    pub(super) fn from_resume(Resume { size, verified }: Resume) -> Self {
        Self {
            size,
            is_size_proved: true,
            claimed: verified.clone(),
            stored_count: verified.len(),
            verified,
            cursor: 0,
            proofs: SharedProofs::new(size),
            early_chunks: Vec::new(),
        }
    }

    pub(super) fn get_last_index(&self) -> u32 {
        count_chunks(self.size) - 1
    }

    /// Keeps a chunk that cannot be stored before the size is proved, or releases it.
    pub(super) fn keep_early_chunk(&mut self, index: u32, encoded_chunk: &[u8]) {
        if self.early_chunks.len() < MAX_EARLY_CHUNK_COUNT {
            self.early_chunks.push((index, encoded_chunk.to_vec()))
        } else {
            self.release(index)
        }
    }

    pub(super) fn take_early_chunks(&mut self) -> Vec<(u32, Vec<u8>)> {
        std::mem::take(&mut self.early_chunks)
    }

    /// Claims the first chunk of a later group, or else an unclaimed run of at most `max_len`: the
    /// one that follows any of `read_indexes` most closely, or else the first.
    pub(super) fn claim_run(&mut self, max_len: u32, read_indexes: &[u32]) -> Option<Range<u32>> {
        let first_run = self.claimed.find_absent_run(self.cursor, max_len)?;
        self.cursor = first_run.start;
        let (lead, run) = (read_indexes.iter())
            .filter_map(|&index| {
                let run = self.claimed.find_absent_run(index.max(self.cursor), max_len)?;
                Some((run.start - index, run))
            })
            .min_by_key(|(lead, _)| *lead)
            .unwrap_or((first_run.start, first_run));
        let end = self.get_last_index().min(run.start + LOOKAHEAD_CHUNK_COUNT.min(8 * lead));
        let mut group_starts =
            (run.end.next_multiple_of(GROUP_LEN)..end).step_by(GROUP_LEN as usize);
        if let Some(index) = group_starts.find(|&index| self.claimed.insert(index)) {
            return Some(index..index + 1);
        }
        run.clone().for_each(|index| self.claim(index));
        Some(run)
    }

    pub(super) fn claim(&mut self, index: u32) {
        self.claimed.insert(index);
    }

    /// Makes a chunk available for another request, unless it is verified.
    pub(super) fn release(&mut self, index: u32) {
        if !self.verified.contains(index) {
            self.claimed.remove(index);
            self.cursor = self.cursor.min(index);
        }
    }

    pub(super) fn mark_verified(&mut self, index: u32, encoded_chunk: &[u8]) {
        self.verified.insert(index);
        self.claim(index);
        self.proofs.insert(index, encoded_chunk);
        let group = index / GROUP_LEN;
        let end = count_chunks(self.size).min((group + 1) * GROUP_LEN);
        if (group * GROUP_LEN..end).all(|index| self.is_verified(index)) {
            self.proofs.remove_group(group);
        }
    }

    /// Makes the chunks whose write has failed missing again, and counts the written ones.
    pub(super) fn record_writes(&mut self, status: &WriteStatus) {
        for &(index, _) in &status.failures {
            self.verified.remove(index);
            self.release(index);
        }
        self.stored_count = self.verified.len().saturating_sub(status.pending_count);
    }

    pub(super) fn has_chunks(&self) -> bool {
        !self.verified.is_empty()
    }

    pub(super) fn is_stored(&self) -> bool {
        self.stored_count == count_chunks(self.size)
    }

    pub(super) fn is_verified(&self, index: u32) -> bool {
        self.verified.contains(index)
    }

    pub(super) fn is_complete(&self) -> bool {
        self.count_missing() == 0
    }

    pub(super) fn count_missing(&self) -> u32 {
        self.verified.count_absent()
    }

    pub(super) fn count_unclaimed(&self) -> u32 {
        self.claimed.count_absent()
    }

    pub(super) fn stored_bytes(&self) -> u64 {
        let last_index = self.get_last_index();
        let shortfall = if self.is_verified(last_index) {
            CHUNK_LEN - get_chunk_len(self.size, last_index)
        } else {
            0
        };
        (u64::from(self.stored_count) * CHUNK_LEN as u64).saturating_sub(shortfall as u64)
    }
}
