//! Finds damaged copies before a stranger's fetch does, while their holders can still replace them.
//!
//! One pass, which repeats without a pause, loads new files, and checks that each known one exists
//! and is long enough. Another reads every chunk, after each start and then after each [`READ_INTERVAL`].

use std::io;
use std::time::{Duration, Instant};

use vesna_proto::{ContentHash, tree};

use super::CopyStore;
use super::key_table::BUCKET_COUNT;
use crate::cipher::generate_bytes;
use crate::error::is_damage;

/// The most lengths that one step checks, and the most chunks that it reads, which are 4 MiB.
const STEP_OPERATION_COUNT: u32 = 256;

/// The time from the end of one pass that reads the chunks to the start of the next.
const READ_INTERVAL: Duration = Duration::from_hours(7 * 24);

#[derive(Default)]
pub(super) struct Verification {
    /// The copies whose lengths the running pass has yet to check.
    unchecked: Pass,
    /// The copies whose chunks have yet to be read, and the next chunk of the first one.
    unread: Pass,
    next_chunk_index: u32,
    last_read_at: Option<Instant>,
}

/// The complete copies that remain of a pass over all, of which it lists one bucket at a time.
#[derive(Default)]
struct Pass {
    buckets: Vec<usize>,
    hashes: Vec<ContentHash>,
}

impl Pass {
    /// Short sessions finish no pass, and would otherwise all verify the same copies.
    fn start_at_random_bucket() -> Self {
        let mut buckets = Vec::from_iter(0..BUCKET_COUNT);
        buckets.rotate_left(generate_bytes().map_or(0, usize::from_le_bytes) % BUCKET_COUNT);
        Self { buckets, hashes: Vec::new() }
    }

    fn peek_hash(&mut self, store: &CopyStore) -> Option<ContentHash> {
        while self.hashes.is_empty() {
            self.hashes = store.index.read().list_complete_hashes(self.buckets.pop()?);
        }
        self.hashes.last().copied()
    }
}

impl CopyStore {
    /// Verifies a bounded part of the complete copies, and salvages the damaged ones among them.
    /// Call it every few seconds, on the thread that writes.
    pub fn verify_next_copies(&self) {
        let verification = &mut *self.verification.lock();
        let Verification { unchecked, unread, next_chunk_index, last_read_at } = verification;
        if unchecked.peek_hash(self).is_none() {
            // The next pass tries again.
            let _ = self.load_new_files();
            *unchecked = Pass::start_at_random_bucket();
        }
        if unread.peek_hash(self).is_none()
            && last_read_at.is_none_or(|time| time.elapsed() > READ_INTERVAL)
        {
            *unread = Pass::start_at_random_bucket();
        }
        for _ in 0..STEP_OPERATION_COUNT {
            let Some(hash) = unchecked.peek_hash(self) else { break };
            self.verify_chunks(&hash, 0, 0);
            unchecked.hashes.pop();
        }
        let mut remaining_count = STEP_OPERATION_COUNT;
        while let Some(hash) = unread.peek_hash(self).filter(|_| remaining_count > 0) {
            let read_count = self.verify_chunks(&hash, *next_chunk_index, remaining_count);
            *next_chunk_index += read_count;
            if read_count < remaining_count {
                unread.hashes.pop();
                *next_chunk_index = 0;
            }
            remaining_count -= read_count.max(1);
            *last_read_at = Some(Instant::now());
        }
    }

    /// Checks the length of the copy of `hash`, and reads up to `max_count` chunks from `start`.
    /// Returns the number of chunks that it has read, or 0 after an error.
    fn verify_chunks(&self, hash: &ContentHash, start: u32, max_count: u32) -> u32 {
        let Some((id, size)) = self.index.read().find_complete_file(hash) else { return 0 };
        let indexes = start..tree::count_chunks(size).min(start + max_count);
        let result: io::Result<()> = self.open_whole_file(id, size).and_then(|file| {
            indexes.clone().try_for_each(|index| file.read_chunk(index, &mut Vec::new()))
        });
        if result.as_ref().is_err_and(is_damage) {
            self.recover_copy(hash, id);
        }
        result.map_or(0, |()| indexes.len() as u32)
    }
}
