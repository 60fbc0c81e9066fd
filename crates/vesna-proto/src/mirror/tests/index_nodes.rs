//! What a mirror does with the nodes of a catalog's index.

use super::*;
use crate::mirror::index_list::Index;

impl Testbed {
    /// Publishes the editor's changes with an index, and returns the nodes of that.
    fn publish_index(&mut self) -> Vec<ContentHash> {
        let previous = self.editor.catalog().clone();
        self.catalog.publish_edition(&mut self.editor);
        self.editor.update_index(&mut self.catalog, &previous).unwrap();
        self.publish_edition();
        self.run_for(10 * MINUTE);
        self.editor.catalog().iter_index_nodes().map(|node| node.hash).collect()
    }

    fn count_offered_nodes(&self, nodes: &[ContentHash]) -> usize {
        nodes.iter().filter(|hash| self.storage.find_offered(hash).is_some()).count()
    }
}

#[test]
fn replaced_nodes_are_deleted_at_once_and_current_ones_never_expire() {
    let mut testbed = Testbed::with_copies(200);
    let old_nodes = testbed.publish_index();
    assert!(old_nodes.len() > 4);
    testbed.run_for(2 * GRACE_PERIOD);
    assert_eq!(testbed.count_offered_nodes(&old_nodes), old_nodes.len());
    assert_eq!(testbed.get_progress().copy_count, 200);

    for file in (0..200).step_by(2).map(describe_file) {
        testbed.editor.remove_file(&testbed.catalog, &file.hash, true).unwrap();
    }
    let new_nodes = testbed.publish_index();
    assert!(old_nodes.iter().all(|hash| testbed.storage.get_state(hash).is_none()));
    assert_eq!(testbed.count_offered_nodes(&new_nodes), new_nodes.len());
    assert_eq!(testbed.count_offered(0..200), 190);

    testbed.restart_mirror();
    testbed.run_for(MINUTE);
    assert_eq!(testbed.count_offered_nodes(&new_nodes), new_nodes.len());
    testbed.policy.set_publication(Publication { is_revoked: true, ..Publication::default() });
    testbed.run_for(MINUTE);
    assert_eq!((testbed.count_offered_nodes(&new_nodes), testbed.count_offered(0..200)), (0, 200));
}

#[test]
fn seized_key_deletes_no_file_and_no_shard_by_naming_it_as_a_node() {
    let mut testbed = Testbed::with_copies(50);
    let catalog = testbed.editor.catalog().clone();
    let hashes = (0..50).map(|number| describe_file(number).hash);
    let hashes = Vec::from_iter(hashes.chain(catalog.iter_shard_hashes()));
    let root = NodeReference { hash: hashes[0], size: 100 };
    let index = Some(Index { root, node_sizes: hashes.iter().map(|&hash| (hash, 100)).collect() });
    for index in [index, None] {
        testbed.publish_content(Catalog { slots: Vec::new(), index, ..catalog.clone() }.encode());
        testbed.run_for(10 * MINUTE);
    }
    assert!(hashes.iter().all(|hash| testbed.storage.get_state(hash).is_some()));
}

#[test]
fn index_has_the_copies_of_priority_files_and_a_bounded_share_of_the_quota() {
    let hashes = (0..10_000).map(|number| describe_file(number).hash);
    let root = NodeReference { hash: describe_file(0).hash, size: 4000 };
    let index = Some(Index { root, node_sizes: hashes.map(|hash| (hash, root.size)).collect() });
    let select_nodes = |planned_bytes, quota_bytes| {
        let catalog = Catalog { planned_bytes, slots: Vec::new(), index: index.clone() };
        Placement::new(&catalog, &[3; 32], quota_bytes, &BTreeSet::new()).index_nodes
    };
    // 15 times the quota's share of the planned size.
    assert!((85..150).contains(&select_nodes(130 << 40, 100 << 30).len()));
    let nodes = select_nodes(1 << 30, 1 << 30);
    let footprint = CopyState::Offered.compute_footprint(root.size.into());
    assert_eq!((nodes[0], nodes.len() as u64), (root, (1 << 24) / footprint));
}
