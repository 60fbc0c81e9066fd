//! The index of a catalog: its recordings as a tree of small, content-addressed nodes.
//!
//! A *leaf* has every file below some neighbouring children of one directory. A *branch* has the
//! children of one directory, each with its totals and the node that opens it. So each step down
//! reads at most one node, and a change rewrites only the nodes above its file.
//! `journal/browsing.md` has the alternatives and the measurements.

mod lookup;
mod node;
#[cfg(test)]
mod tests;
mod update;

use std::collections::BTreeMap;

pub use self::lookup::{IndexEntry, IndexListing, LookupError, list_directory};
pub use self::node::{IndexNode, IndexTotals, NodeReference};
pub use self::update::IndexStore;
use crate::ContentHash;
use crate::wire::{DecodeError, Reader};

/// The most nodes of an index. 3 million files need about a tenth.
const MAX_NODE_COUNT: usize = 100_000;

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
