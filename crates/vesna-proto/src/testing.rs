//! Fixtures for this crate's unit tests.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::task::Poll;

use crate::mirror::{MemoryMirror, MirrorStorage};
use crate::tree::{Tree, count_chunks};
use crate::{
    ContentHash, FileInfo, GroupClaim, GroupId, GroupMatches, Locator, Matches, ReadError, Storage,
    Term, WriteError, WriteStatus,
};

/// The disk of a node that finds no file, and discards the chunks that it downloads.
#[derive(Default)]
pub(crate) struct MemoryStorage {
    pub(crate) keys: Vec<u8>,
    pub(crate) is_full: bool,
    /// While set, no read, write or save ends.
    pub(crate) is_stalled: bool,
    /// The calls of `read_chunk` in a row that one chunk needs, and the chunk with its calls so far.
    pub(crate) read_call_count: u32,
    current_read: (u32, u32),
    /// The chunks that have not been polled since they were queued, and those that are written.
    pub(crate) queued_indexes: Vec<u32>,
    pub(crate) written_indexes: Vec<u32>,
    /// The files that it serves.
    pub(crate) files: BTreeMap<ContentHash, (Tree, Vec<u8>)>,
    /// The group of each file that has one.
    pub(crate) groups: BTreeMap<ContentHash, GroupId>,
    /// The calls of `find_in_group`, each of which examines as many entries as it may.
    pub(crate) group_lookup_count: usize,
    pub(crate) mirror: MemoryMirror,
}

impl Storage for MemoryStorage {
    fn find_by_terms(&mut self, _: &[Term], _: usize, _: u64) -> Matches {
        Matches::default()
    }

    fn find_by_locator(&mut self, _: &Locator) -> Option<FileInfo> {
        None
    }

    fn find_group(&mut self, file: &FileInfo) -> Option<GroupId> {
        self.groups.get(&file.hash).copied()
    }

    fn poll_membership(&mut self, claim: &GroupClaim) -> Poll<bool> {
        let is_member = self.groups.get(&claim.hash) == Some(&claim.group);
        if self.is_stalled { Poll::Pending } else { Poll::Ready(is_member) }
    }

    fn find_in_group(&mut self, _: GroupId, _: &ContentHash, _: &[Term], _: usize) -> GroupMatches {
        self.group_lookup_count += 1;
        GroupMatches { matches: Matches::default(), visited_count: GroupMatches::MAX_VISITED_COUNT }
    }

    fn mirror(&mut self) -> &mut dyn MirrorStorage {
        &mut self.mirror
    }

    fn prefetch_chunks(&mut self, _: &ContentHash, _: Range<u32>) {}

    fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let (current_index, call_count) = self.current_read;
        self.current_read = (index, if index == current_index { call_count + 1 } else { 1 });
        if self.is_stalled || self.current_read.1 < self.read_call_count {
            return Err(ReadError::Pending);
        }
        let file = self.files.get(hash).filter(|(tree, _)| index < count_chunks(tree.size()));
        let (tree, content) = file.ok_or(ReadError::Unavailable)?;
        tree.append_chunk(content, index, output);
        Ok(())
    }

    fn write_chunk(
        &mut self,
        _: &ContentHash,
        _: u64,
        index: u32,
        _: &[u8],
    ) -> Result<(), WriteError> {
        self.queued_indexes.push(index);
        Ok(())
    }

    fn poll_writes(&mut self, _: &ContentHash) -> WriteStatus {
        let mut status = WriteStatus::default();
        if self.is_stalled {
            status.pending_count = self.queued_indexes.len() as u32;
            status.is_congested = status.pending_count > 0;
        } else if self.is_full {
            let indexes = self.queued_indexes.drain(..);
            status.failures.extend(indexes.map(|index| (index, WriteError::DiskFull)));
        } else {
            self.written_indexes.append(&mut self.queued_indexes);
        }
        status
    }

    fn poll_saved_keys(&mut self) -> Poll<io::Result<()>> {
        if self.is_stalled { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()> {
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.keys = encoded_keys.to_vec();
        Ok(())
    }
}
