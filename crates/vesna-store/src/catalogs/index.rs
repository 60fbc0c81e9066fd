//! Stores the nodes of a catalog's index beside its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use vesna_proto::mirror::{Catalog, CatalogEditor, CopyState, IndexStore, Shard, ShardSource};
use vesna_proto::{ContentHash, FileInfo};

use crate::{CopyDescription, CopyStore};

/// Gives the catalog of `editor` its index, from that of `previous` if `copies` has all of that.
pub(super) fn update_index(
    editor: &mut CatalogEditor,
    previous: &Catalog,
    copies: &CopyStore,
) -> io::Result<()> {
    let is_intact = (previous.iter_index_nodes())
        .all(|node| copies.find_by_locator(&node.hash.to_locator()).is_some());
    let mut store = NodeStore { copies, uncommitted: BTreeMap::new(), created: BTreeSet::new() };
    let empty = Catalog::default();
    editor.update_index(&mut store, if is_intact { previous } else { &empty })?;
    store.commit_nodes()
}

struct NodeStore<'a> {
    copies: &'a CopyStore,
    /// The sizes of the written nodes, which share one flush of the directory.
    uncommitted: BTreeMap<ContentHash, u64>,
    /// The nodes that no edition names. Indexing a whole catalog replaces most of them again.
    created: BTreeSet<ContentHash>,
}

impl NodeStore<'_> {
    fn commit_nodes(&mut self) -> io::Result<()> {
        let describe_node = |(hash, size)| {
            CopyDescription::new(FileInfo::new_unnamed(hash, size), CopyState::Offered)
        };
        let nodes = std::mem::take(&mut self.uncommitted);
        self.copies.commit_copies(&Vec::from_iter(nodes.into_iter().map(describe_node)))
    }
}

impl ShardSource for NodeStore<'_> {
    fn read_shard(&self, hash: &ContentHash) -> io::Result<Shard> {
        self.copies.read_shard(hash)
    }
}

impl IndexStore for NodeStore<'_> {
    fn take_node(&mut self, hash: &ContentHash) -> io::Result<Vec<u8>> {
        if self.uncommitted.contains_key(hash) {
            self.commit_nodes()?;
        }
        let content = self.copies.read_content(hash).map_err(|_| io::ErrorKind::NotFound)?;
        if self.created.remove(hash) {
            self.copies.delete_copy(hash)?;
        }
        Ok(content)
    }

    fn write_node(&mut self, content: &[u8]) -> io::Result<()> {
        let hash = ContentHash::from_content(content);
        if self.copies.get_description(&hash).is_none() {
            self.created.insert(hash);
        }
        self.uncommitted.insert(self.copies.write_content(content)?, content.len() as u64);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    #[test]
    fn replaced_node_is_deleted_only_if_this_change_has_created_it() {
        let directory = tempfile::tempdir().unwrap();
        let copies = &CopyStore::new(directory.path().into(), &[0; 32]);
        copies.load(&AtomicBool::new(false)).unwrap();
        let create_store =
            || NodeStore { copies, uncommitted: BTreeMap::new(), created: BTreeSet::new() };
        let mut store = create_store();
        store.write_node(b"published").unwrap();
        store.commit_nodes().unwrap();
        let mut store = create_store();
        for (content, is_kept) in [(&b"published"[..], true), (b"intermediate", false)] {
            let hash = ContentHash::from_content(content);
            store.write_node(content).unwrap();
            assert_eq!(store.take_node(&hash).unwrap(), content);
            assert_eq!(copies.read_content(&hash).is_ok(), is_kept);
        }
    }
}
