//! Finds damaged copies before a stranger's fetch does, while their holders can still replace them.
//!
//! One pass, which repeats without a pause, loads new files, and checks that each known one exists
//! and is long enough. Another reads every chunk, after each start and then after each [`READ_INTERVAL`].

use std::io;
use std::time::{Duration, Instant};

use vesna_proto::{ContentHash, tree};

use super::CopyStore;
use crate::directory::generate_bytes;
use crate::error::is_damage;

/// The most lengths that one step checks, and the most chunks that it reads, which are 4 MiB.
const STEP_OPERATION_COUNT: u32 = 256;

/// The time from the end of one pass that reads the chunks to the start of the next.
const READ_INTERVAL: Duration = Duration::from_hours(7 * 24);

#[derive(Default)]
pub(super) struct Verification {
    /// The copies whose lengths the running pass has yet to check.
    unchecked_hashes: Vec<ContentHash>,
    /// The copies whose chunks have yet to be read, and the next chunk of the last one.
    unread_hashes: Vec<ContentHash>,
    next_chunk_index: u32,
    last_read_at: Option<Instant>,
}

impl CopyStore {
    /// Verifies a bounded part of the complete copies, and salvages the damaged ones among them.
    /// Call it every few seconds, on the thread that writes.
    pub fn verify_next_copies(&self) {
        let verification = &mut *self.verification.lock();
        let Verification { unchecked_hashes, unread_hashes, next_chunk_index, last_read_at } =
            verification;
        if unchecked_hashes.is_empty() {
            // The next pass tries again.
            let _ = self.load_new_files();
            *unchecked_hashes = self.list_hashes_from_random_index();
        }
        if unread_hashes.is_empty()
            && last_read_at.is_none_or(|time| time.elapsed() > READ_INTERVAL)
        {
            *unread_hashes = self.list_hashes_from_random_index();
        }
        let checked_start = unchecked_hashes.len().saturating_sub(STEP_OPERATION_COUNT as usize);
        for hash in unchecked_hashes.drain(checked_start..) {
            self.verify_chunks(&hash, 0, 0);
        }
        let mut remaining_count = STEP_OPERATION_COUNT;
        while let Some(hash) = unread_hashes.last().filter(|_| remaining_count > 0) {
            let read_count = self.verify_chunks(hash, *next_chunk_index, remaining_count);
            *next_chunk_index += read_count;
            if read_count < remaining_count {
                unread_hashes.pop();
                *next_chunk_index = 0;
            }
            remaining_count -= read_count.max(1);
            *last_read_at = Some(Instant::now());
        }
    }

    /// Short sessions finish no pass, and would otherwise all verify the same copies.
    fn list_hashes_from_random_index(&self) -> Vec<ContentHash> {
        let mut hashes = self.index.lock().list_complete_hashes();
        let random = generate_bytes().map_or(0, usize::from_le_bytes);
        let start = random.checked_rem(hashes.len()).unwrap_or(0);
        hashes.rotate_left(start);
        hashes
    }

    /// Checks the length of the copy of `hash`, and reads up to `max_count` chunks from `start`.
    /// Returns the number of chunks that it has read, or 0 after an error.
    fn verify_chunks(&self, hash: &ContentHash, start: u32, max_count: u32) -> u32 {
        let Some((id, size)) = self.index.lock().find_complete_file(hash) else { return 0 };
        let indexes = start..tree::count_chunks(size).min(start + max_count);
        let result: io::Result<()> = self.open_whole_file(id, size).and_then(|file| {
            indexes.clone().try_for_each(|index| file.read_chunk(index, &mut Vec::new()))
        });
        if result.as_ref().is_err_and(is_damage) {
            self.salvage_copy(hash, id);
        }
        result.map_or(0, |()| indexes.len() as u32)
    }
}
