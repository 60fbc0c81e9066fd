//! The editions and shards that a mirror keeps in memory until its disk has stored them.
//!
//! A mirror whose disk refuses writes so learns of withdrawals. It serves nothing from here.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::CopyState;
use vesna_proto::{ChunkSet, ContentHash, FileInfo, Resume, tree};

use crate::CopyDescription;

/// The most bytes of all buffers together.
const MAX_TOTAL_SIZE: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct MetadataBuffers {
    /// The copies that may have a buffer.
    hashes: BTreeSet<ContentHash>,
    buffers: BTreeMap<ContentHash, Buffer>,
}

pub(super) struct Buffer {
    size: u64,
    /// The verified chunks, without their proofs.
    chunks: BTreeMap<u32, Vec<u8>>,
    /// Whether the disk has refused a chunk or the commit, so that its partial copy no longer counts.
    pub(super) has_failed_write: bool,
    /// Set by the commit of a copy that is complete here alone.
    pub(super) description: Option<CopyDescription>,
}

/// A committed buffer, as the data directory stores it.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedBuffer {
    file: FileInfo,
    state: CopyState,
    generation: u64,
    #[serde(with = "hex")]
    content: Vec<u8>,
}

impl MetadataBuffers {
    pub(super) fn from_saved(saved_buffers: Vec<SavedBuffer>) -> Self {
        let mut buffers = Self::default();
        for SavedBuffer { file, state, generation, content } in saved_buffers {
            buffers.hashes.insert(file.hash);
            let Some(buffer) = buffers.open_buffer(&file.hash, file.size) else { continue };
            buffer.set_content(&content);
            buffer.commit(CopyDescription {
                owner_data: generation,
                ..CopyDescription::new(file, state)
            });
        }
        buffers
    }

    pub(super) fn to_saved(&self) -> Vec<SavedBuffer> {
        let convert_buffer = |buffer: &Buffer| {
            let CopyDescription { file, state, owner_data, .. } = buffer.description.clone()?;
            Some(SavedBuffer { file, state, generation: owner_data, content: buffer.to_content()? })
        };
        self.buffers.values().filter_map(convert_buffer).collect()
    }

    pub(super) fn set_hashes(&mut self, hashes: BTreeSet<ContentHash>) {
        self.buffers.retain(|hash, _| hashes.contains(hash));
        self.hashes = hashes;
    }

    /// Returns the buffer of `hash` or a new one, unless it is no metadata or `size` does not fit.
    pub(super) fn open_buffer(&mut self, hash: &ContentHash, size: u64) -> Option<&mut Buffer> {
        if self.hashes.contains(hash)
            && self.buffers.get(hash).is_none_or(|buffer| buffer.size != size)
        {
            self.buffers.remove(hash);
            let total_size: u64 = self.buffers.values().map(|buffer| buffer.size).sum();
            if total_size + size <= MAX_TOTAL_SIZE {
                let buffer = Buffer {
                    size,
                    chunks: BTreeMap::new(),
                    has_failed_write: false,
                    description: None,
                };
                self.buffers.insert(*hash, buffer);
            }
        }
        self.buffers.get_mut(hash)
    }

    pub(super) fn remove_buffer(&mut self, hash: &ContentHash) {
        self.buffers.remove(hash);
    }

    /// Returns the buffer of `hash`, if it replaces the copy on the disk.
    pub(super) fn find_unwritten(&self, hash: &ContentHash) -> Option<&Buffer> {
        self.buffers.get(hash).filter(|buffer| buffer.has_failed_write)
    }

    /// Returns the descriptions of the copies that are complete here alone.
    pub(super) fn list_committed(&self) -> BTreeMap<ContentHash, CopyDescription> {
        let buffers = self.buffers.iter();
        buffers.filter_map(|(&hash, buffer)| Some((hash, buffer.description.clone()?))).collect()
    }
}

impl Buffer {
    pub(super) fn insert_chunk(&mut self, index: u32, encoded_chunk: &[u8]) {
        self.chunks.insert(index, encoded_chunk[tree::get_proof_len(self.size, index)..].to_vec());
    }

    pub(super) fn set_content(&mut self, content: &[u8]) {
        if content.len() as u64 == self.size {
            self.chunks =
                (0..).zip(content.chunks(vesna_proto::CHUNK_LEN).map(Vec::from)).collect();
        }
    }

    /// Makes this buffer replace the copy on the disk, under `description` if it is complete.
    pub(super) fn commit(&mut self, description: CopyDescription) {
        self.has_failed_write = true;
        self.description = self.is_complete().then_some(description);
    }

    pub(super) fn is_complete(&self) -> bool {
        self.chunks.len() == tree::count_chunks(self.size) as usize
    }

    pub(super) fn to_content(&self) -> Option<Vec<u8>> {
        self.is_complete().then(|| Vec::from_iter(self.chunks.values().map(Vec::as_slice)).concat())
    }

    pub(super) fn to_resume(&self) -> Resume {
        let mut verified = ChunkSet::new(tree::count_chunks(self.size));
        self.chunks.keys().for_each(|&index| _ = verified.insert(index));
        Resume { size: self.size, verified }
    }
}
