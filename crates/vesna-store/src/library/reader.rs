//! Verified reads from a complete file.

use std::fs::File;
use std::io::Read;
use std::sync::Arc;

use parking_lot::Mutex;
use vesna_proto::ReadError;
use vesna_proto::tree::{self, Tree};

use super::cache::{ScanCache, ScannedFile};
use crate::regular_file::open_regular_file;
use crate::tree_file::TreeFile;

/// Its clones share the descriptors.
#[derive(Clone)]
pub(super) struct OpenFile {
    pub(super) scanned: Arc<ScannedFile>,
    content: Arc<Mutex<Content>>,
}

enum Content {
    /// A small file, already verified as a whole.
    InMemory(Vec<u8>, Tree),
    OnDisk(File, Box<TreeFile>),
}

impl OpenFile {
    pub(super) fn open(scanned: ScannedFile, cache: &ScanCache) -> Result<Self, ReadError> {
        let file = open_regular_file(scanned.path()).map_err(|_| ReadError::Unavailable)?;
        let content = if scanned.stat.has_stored_tree() {
            let tree = cache.open_tree(&scanned.hash());
            Content::OnDisk(file, Box::new(tree.map_err(|_| ReadError::Corrupt)?))
        } else {
            let mut bytes = Vec::with_capacity(scanned.stat.size as usize);
            file.take(scanned.stat.size)
                .read_to_end(&mut bytes)
                .map_err(|_| ReadError::Unavailable)?;
            let tree = Tree::build(&bytes);
            if tree.hash() != scanned.hash() {
                return Err(ReadError::Corrupt);
            }
            Content::InMemory(bytes, tree)
        };
        Ok(Self { scanned: scanned.into(), content: Arc::new(content.into()) })
    }

    pub(super) fn has_chunk(&self, index: u32) -> bool {
        index < tree::count_chunks(self.scanned.stat.size)
    }

    /// Appends the encoded chunk `index`, which must exist, to `output` if it verifies.
    pub(super) fn read_chunk(&mut self, index: u32, output: &mut Vec<u8>) -> Result<(), ReadError> {
        match &mut *self.content.lock() {
            Content::InMemory(bytes, tree) => {
                tree.append_chunk(bytes, index, output);
                Ok(())
            }
            Content::OnDisk(file, tree) => {
                tree.read_chunk(file, &self.scanned.hash(), index, output)
            }
        }
    }

    /// Returns whether the first, the middle and the last chunk verify.
    pub(super) fn verify_sample(&mut self) -> bool {
        let last_index = tree::count_chunks(self.scanned.stat.size) - 1;
        let indexes = [0, last_index / 2, last_index];
        indexes.into_iter().all(|index| self.read_chunk(index, &mut Vec::new()).is_ok())
    }
}
