//! A mirror in memory, for tests and simulations.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{MirrorStorage, Position, Region, Space, StoredCopy, compute_footprint};
use crate::{ChunkSet, ContentHash, FileInfo, WriteError, tree};

/// A [`MirrorStorage`] that keeps descriptions and no content.
///
/// It panics on a chunk that is stored twice, and on a commit of a partly written copy.
#[derive(Clone, Debug, Default)]
pub struct MemoryMirror {
    /// The quota. Zero turns the mirror off.
    pub quota_bytes: u64,
    /// The time on the clock that leases run on.
    pub clock: Duration,
    copies: BTreeMap<Position, (FileInfo, Duration)>,
    partials: BTreeMap<Position, ChunkSet>,
    used_bytes: u64,
}

impl MemoryMirror {
    /// Returns the complete copies in `region`.
    pub fn iter_files(&self, region: Region) -> impl Iterator<Item = &FileInfo> {
        self.copies.range(region.to_range()).map(|(_, (file, _))| file)
    }

    /// Deletes every copy.
    pub fn clear(&mut self) {
        *self = Self { quota_bytes: self.quota_bytes, clock: self.clock, ..Self::default() };
    }

    /// Deletes the incomplete copies, as a restart does.
    pub fn discard_partials(&mut self) {
        self.partials.clear();
    }
}

impl MirrorStorage for MemoryMirror {
    fn get_space(&self) -> Option<Space> {
        (self.quota_bytes > 0).then_some(Space {
            capacity_bytes: self.quota_bytes,
            used_bytes: self.used_bytes,
            copy_count: self.copies.len() as u64,
        })
    }

    fn list_copies(&self, region: Region) -> Vec<StoredCopy> {
        (self.copies.range(region.to_range()))
            .map(|(&position, (file, lease_start))| StoredCopy {
                position,
                size: file.size,
                idle_time: self.clock.saturating_sub(*lease_start),
            })
            .collect()
    }

    fn write_copy_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        _: &[u8],
    ) -> Result<(), WriteError> {
        let create_set = || ChunkSet::new(tree::count_chunks(size));
        let is_new = self.partials.entry(hash.into()).or_insert_with(create_set).insert(index);
        assert!(is_new, "chunk {index} of the copy of {hash} is stored twice");
        Ok(())
    }

    fn commit_copy(&mut self, file: FileInfo) {
        let position = Position::from(&file.hash);
        let missing_count = self.partials.remove(&position).map_or(0, |set| set.count_absent());
        assert_eq!(missing_count, 0, "missing chunks of the copy of {}", file.hash);
        self.delete_copy(position);
        self.used_bytes += compute_footprint(file.size);
        self.copies.insert(position, (file, self.clock));
    }

    fn delete_copy(&mut self, position: Position) {
        self.partials.remove(&position);
        if let Some((file, _)) = self.copies.remove(&position) {
            self.used_bytes -= compute_footprint(file.size);
        }
    }
}
