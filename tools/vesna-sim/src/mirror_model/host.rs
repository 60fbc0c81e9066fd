//! One node of the model.

use std::io;
use std::ops::Range;

use vesna_proto::mirror::{CopyCounts, Environment, MemoryMirror, MirrorStorage, Policy, Region};
use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Storage, Term, WriteError};
use vesna_scenario::{Line, LineClass, NodeId};

use super::archive::Archive;

/// The node that an answer leads to, or `None` for a false claim.
pub(super) type Source = Option<NodeId>;

pub(super) struct Host {
    pub(super) class: LineClass,
    /// The line's rates, in bytes per second.
    pub(super) up_rate: f64,
    pub(super) down_rate: f64,
    pub(super) is_online: bool,
}

impl Host {
    pub(super) fn new(line: &Line) -> Self {
        let (up_rate, down_rate) = (line.up_kbit * 125.0, line.down_kbit * 125.0);
        Self { class: line.classify(), up_rate, down_rate, is_online: true }
    }

    pub(super) fn is_fast(&self) -> bool {
        self.up_rate >= Environment::FAST_UPLINK_RATE
    }
}

pub(super) struct Mirror {
    pub(super) node: NodeId,
    pub(super) policy: Policy<Source>,
    pub(super) copies: MemoryMirror,
    pub(super) counts: CopyCounts,
}

/// What a mirror's policy sees of its disk. The policy uses neither terms nor chunks.
pub(super) struct DiskView<'a> {
    pub(super) node: NodeId,
    pub(super) archive: &'a Archive,
    pub(super) copies: &'a mut MemoryMirror,
}

impl Storage for DiskView<'_> {
    fn find_in_region(&mut self, region: Region, limit: usize) -> Vec<FileInfo> {
        let files = self.archive.0[self.archive.find_indexes(region)].iter();
        let held = files.filter(|file| file.holders.contains(&self.node));
        held.take(limit).map(|file| file.to_file_info()).collect()
    }

    fn mirror(&mut self) -> &mut dyn MirrorStorage {
        self.copies
    }

    fn find_by_terms(&mut self, _: &[Term], _: usize, _: u64) -> Matches {
        Matches::default()
    }

    fn find_by_locator(&mut self, _: &Locator) -> Option<FileInfo> {
        None
    }

    fn prefetch_chunks(&mut self, _: &ContentHash, _: Range<u32>) {}

    fn read_chunk(&mut self, _: &ContentHash, _: u32, _: &mut Vec<u8>) -> Result<(), ReadError> {
        Err(ReadError::Unavailable)
    }

    fn write_chunk(&mut self, _: &ContentHash, _: u64, _: u32, _: &[u8]) -> Result<(), WriteError> {
        Err(WriteError::Failed)
    }

    fn save_keys(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}
