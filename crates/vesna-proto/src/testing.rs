//! Fixtures for this crate's unit tests.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use crate::mirror::{MemoryMirror, MirrorStorage, Region};
use crate::tree::{Tree, count_chunks};
use crate::{ContentHash, FileInfo, Locator, Matches, ReadError, Storage, Term, WriteError};

/// The disk of a node that finds no file, and discards the chunks that it downloads.
#[derive(Default)]
pub(crate) struct MemoryStorage {
    pub(crate) keys: Vec<u8>,
    pub(crate) is_full: bool,
    /// The files that it serves.
    pub(crate) files: BTreeMap<ContentHash, (Tree, Vec<u8>)>,
    pub(crate) mirror: MemoryMirror,
}

impl Storage for MemoryStorage {
    fn find_by_terms(&mut self, _: &[Term], _: usize, _: u64) -> Matches {
        Matches::default()
    }

    fn find_by_locator(&mut self, _: &Locator) -> Option<FileInfo> {
        None
    }

    fn find_in_region(&mut self, region: Region, limit: usize) -> Vec<FileInfo> {
        self.mirror.iter_files(region).take(limit).cloned().collect()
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
        let file = self.files.get(hash).filter(|(tree, _)| index < count_chunks(tree.size()));
        let (tree, content) = file.ok_or(ReadError::Unavailable)?;
        tree.append_chunk(content, index, output);
        Ok(())
    }

    fn write_chunk(&mut self, _: &ContentHash, _: u64, _: u32, _: &[u8]) -> Result<(), WriteError> {
        Ok(())
    }

    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()> {
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.keys = encoded_keys.to_vec();
        Ok(())
    }
}
