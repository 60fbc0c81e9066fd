//! The list of an index's nodes, as a catalog has it.

use std::collections::BTreeMap;

use crate::ContentHash;
use crate::wire::{DecodeError, Reader};

/// The most bytes of a node's files or children before compression. That holds a year of a daily
/// programme. The tests' limit gives deep trees of few files.
pub(super) const MAX_BODY_LEN: usize = if cfg!(test) { 4 << 10 } else { 128 << 10 };

/// The length of the longest node, whose body does not compress.
pub(super) const MAX_NODE_SIZE: u32 = (MAX_BODY_LEN + MAX_BODY_LEN / 128) as u32;

/// Names a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeReference {
    /// The hash of the encoded node.
    pub hash: ContentHash,
    /// Its length, at most [`IndexNode::MAX_SIZE`](super::IndexNode::MAX_SIZE).
    pub size: u32,
}

impl NodeReference {
    pub(in super::super) fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (hash, size) = (ContentHash(reader.read_array()?), reader.read_u32()?);
        let is_valid = (1..=MAX_NODE_SIZE).contains(&size);
        is_valid.then_some(Self { hash, size }).ok_or(DecodeError::InvalidField("node size"))
    }

    pub(super) fn write(self, output: &mut Vec<u8>) {
        output.extend(self.hash.0);
        output.extend(self.size.to_be_bytes());
    }
}

/// The most nodes of an index. 3 million files need about a tenth.
pub(super) const MAX_NODE_COUNT: usize = 100_000;

/// What a catalog's edition says about its index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Index {
    pub(super) root: NodeReference,
    /// The size of each node, the root included. Only mirrors and custodians read this.
    pub(super) node_sizes: BTreeMap<ContentHash, u32>,
}

impl Index {
    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let root = NodeReference::read(reader)?;
        let node_count = reader.read_u32()? as usize;
        if node_count > MAX_NODE_COUNT {
            return Err(DecodeError::InvalidField("node count"));
        }
        let read_node = |_| NodeReference::read(reader).map(|node| (node.hash, node.size));
        Ok(Self { root, node_sizes: (0..node_count).map(read_node).collect::<Result<_, _>>()? })
    }

    pub(super) fn write(&self, output: &mut Vec<u8>) {
        self.root.write(output);
        output.extend((self.node_sizes.len() as u32).to_be_bytes());
        self.iter_nodes().for_each(|node| node.write(output));
    }

    pub(super) fn iter_nodes(&self) -> impl Iterator<Item = NodeReference> {
        self.node_sizes.iter().map(|(&hash, &size)| NodeReference { hash, size })
    }
}
