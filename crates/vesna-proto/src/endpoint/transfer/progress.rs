//! Which chunks of a download are verified, and which are requested.

use std::ops::Range;

use crate::tree::{count_chunks, get_chunk_len};
use crate::{CHUNK_LEN, ChunkSet};

/// The stored part of an interrupted download.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resume {
    /// The proved size, in bytes.
    pub size: u64,
    /// The chunks that are verified and stored.
    pub verified: ChunkSet,
}

pub(super) struct Progress {
    pub(super) size: u64,
    /// A source can claim any size. Only the last chunk proves it.
    pub(super) is_size_proved: bool,
    verified: ChunkSet,
    /// The chunks that are verified or requested.
    claimed: ChunkSet,
    /// No earlier chunk is unclaimed.
    cursor: u32,
}

impl Progress {
    /// Starts with a size that a hit claims.
    pub(super) fn new(size: u64) -> Self {
        let verified = ChunkSet::new(count_chunks(size));
        Self { is_size_proved: false, ..Self::from_resume(Resume { size, verified }) }
    }

    pub(super) fn from_resume(Resume { size, verified }: Resume) -> Self {
        Self { size, is_size_proved: true, claimed: verified.clone(), verified, cursor: 0 }
    }

    pub(super) fn get_last_index(&self) -> u32 {
        count_chunks(self.size) - 1
    }

    /// Claims the first unclaimed run of at most `max_len` chunks.
    pub(super) fn claim_run(&mut self, max_len: u32) -> Option<Range<u32>> {
        let run = self.claimed.find_absent_run(self.cursor, max_len)?;
        run.clone().for_each(|index| self.claim(index));
        self.cursor = run.end;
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

    pub(super) fn mark_verified(&mut self, index: u32) {
        self.verified.insert(index);
        self.claim(index);
    }

    pub(super) fn is_verified(&self, index: u32) -> bool {
        self.verified.contains(index)
    }

    pub(super) fn is_complete(&self) -> bool {
        self.verified.count_absent() == 0
    }

    pub(super) fn count_unclaimed(&self) -> u32 {
        self.claimed.count_absent()
    }

    pub(super) fn get_verified_bytes(&self) -> u64 {
        let last_index = self.get_last_index();
        let shortfall = match self.is_verified(last_index) {
            true => CHUNK_LEN - get_chunk_len(self.size, last_index),
            false => 0,
        };
        u64::from(self.verified.len()) * CHUNK_LEN as u64 - shortfall as u64
    }
}
