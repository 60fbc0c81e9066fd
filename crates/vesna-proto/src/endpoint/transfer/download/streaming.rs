//! The order of a download's chunks while the user plays it.
//!
//! The rate stays that of any download. A paced circuit would last as long as the recording.

use super::Download;
use crate::{CHUNK_LEN, Time};

impl Download {
    /// Sets the byte offsets at which streams have last waited. Their chunks are requested first.
    pub(in super::super) fn set_read_offsets(&mut self, now: Time, offsets: &[u64]) {
        if !self.is_streamed() && self.circuits.is_empty() {
            self.poll_at = self.poll_at.min(now);
        }
        self.read_indexes = offsets.iter().map(|&offset| to_chunk_index(offset)).collect();
    }

    /// Returns how many bytes from `offset` on are verified without a gap, up to `max_len`.
    ///
    /// Returns `None` until the size is proved.
    pub(in super::super) fn count_readable_bytes(&self, offset: u64, max_len: u64) -> Option<u64> {
        let progress = self.find_proved_progress()?;
        let end = offset.saturating_add(max_len).min(progress.size);
        let first_chunk_offset = offset - offset % CHUNK_LEN as u64;
        let gap_offset = (first_chunk_offset..end)
            .step_by(CHUNK_LEN)
            .find(|&offset| !progress.is_verified(to_chunk_index(offset)));
        Some(gap_offset.unwrap_or(end).saturating_sub(offset))
    }

    /// Returns whether a stream reads the download. It then waits in no queue of this node.
    pub(super) fn is_streamed(&self) -> bool {
        !self.read_indexes.is_empty()
    }
}

fn to_chunk_index(offset: u64) -> u32 {
    u32::try_from(offset / CHUNK_LEN as u64).unwrap_or(u32::MAX)
}
