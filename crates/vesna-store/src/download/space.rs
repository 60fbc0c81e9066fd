//! Shares a nearly full disk between the running downloads.
//!
//! If they all wrote until the disk was full, none might ever complete and release its space. So a
//! download may use only the space that those which are nearer to completion do not need.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use vesna_proto::{CHUNK_LEN, ContentHash};

/// The space, in bytes, that downloads leave free. The node must still be able to save its friends
/// and its list of downloads, if only to cancel one.
const MIN_FREE_BYTES: u64 = 512 * 1024;

/// A download that has received no chunk for this long keeps no space from the others.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The rate of a slow disk, which bounds how long a copy keeps its space.
const MIN_COPY_BYTES_PER_S: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct SpaceAllocator {
    /// For each download, the bytes that it has yet to write, and when that demand expires.
    demands: HashMap<ContentHash, (u64, Instant)>,
}

impl SpaceAllocator {
    /// Returns whether the download of `hash`, which lacks `remaining_bytes`, may write a chunk.
    pub(super) fn request_chunk(
        &mut self,
        now: Instant,
        hash: ContentHash,
        remaining_bytes: u64,
        free_bytes: u64,
    ) -> bool {
        // The margin covers its tree, and the chunk of another download that is being written.
        let demand = remaining_bytes + remaining_bytes / 128 + 2 * CHUNK_LEN as u64;
        self.demands.retain(|_, (_, deadline)| now < *deadline);
        self.demands.insert(hash, (demand, now + IDLE_TIMEOUT));
        let demands = self.demands.iter().map(|(&hash, &(demand, _))| (demand, hash));
        let prior_demands = demands.filter(|&other| other < (demand, hash));
        free_bytes >= MIN_FREE_BYTES + prior_demands.map(|(demand, _)| demand).sum::<u64>()
    }

    /// Keeps `size` bytes from the other downloads while the complete download of `hash` is copied.
    pub(super) fn reserve_copy(&mut self, now: Instant, hash: ContentHash, size: u64) {
        let copy_duration = Duration::from_secs(size / MIN_COPY_BYTES_PER_S);
        self.demands.insert(hash, (size, now + IDLE_TIMEOUT + copy_duration));
    }

    pub(super) fn remove_download(&mut self, hash: &ContentHash) {
        self.demands.remove(hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    #[test]
    fn space_is_kept_for_a_download_that_is_nearer_to_completion_until_it_is_idle() {
        let (mut allocator, now) = (SpaceAllocator::default(), Instant::now());
        let [near, far] = [2, 1].map(|byte| ContentHash([byte; 32]));
        assert!(allocator.request_chunk(now, near, 10 * MB, 12 * MB));
        assert!(allocator.request_chunk(now, far, 50 * MB, 12 * MB));
        assert!(!allocator.request_chunk(now, far, 48 * MB, 10 * MB));
        assert!(allocator.request_chunk(now + IDLE_TIMEOUT, far, 48 * MB, 10 * MB));
    }
}
