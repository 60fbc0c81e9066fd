//! The mirror as the policy's tasks have it, on the thread that writes.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use vesna_proto::mirror::{
    Catalog, CopyTable, IndexNode, MirrorState, Shard, StoredCopy, TaskStorage,
};
use vesna_proto::{ContentHash, FileInfo};

use super::{SharedMirror, log_failure, to_stored_copy};
use crate::Edition;

pub(super) struct BlockingMirror<'a> {
    pub(super) shared: &'a SharedMirror,
    pub(super) generation: u64,
}

impl BlockingMirror<'_> {
    /// Returns `None` once the node is stopping. A task then reads nothing more, so that it ends soon,
    /// and writes nothing more, since it has seen only a part. The next start repeats a review.
    fn get_running(&self) -> Option<&SharedMirror> {
        (!self.shared.is_stopping.load(Ordering::Relaxed)).then_some(self.shared)
    }

    fn read_content(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        self.get_running()?.get_copies()?.read_content(hash).ok()
    }
}

impl CopyTable for BlockingMirror<'_> {
    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy> {
        self.shared.find_copy(hash)
    }

    fn commit_copy(&mut self, file: FileInfo, is_offered: bool) {
        if let Some(shared) = self.get_running() {
            log_failure(shared.commit_copy(file, is_offered, self.generation));
        }
    }

    fn delete_copy(&mut self, hash: &ContentHash) {
        if let Some(shared) = self.get_running() {
            log_failure(shared.update_copies(|copies| copies.delete_copy(hash)));
        }
    }

    fn save_state(&mut self, state: &MirrorState) {
        if let Some(shared) = self.get_running() {
            log_failure(shared.save_state(state.clone()));
        }
    }
}

impl TaskStorage for BlockingMirror<'_> {
    fn visit_copies(&self, visit: &mut dyn FnMut(StoredCopy)) {
        if let Some(copies) = self.shared.get_copies() {
            let copies = copies.iter_copies().take_while(|_| self.get_running().is_some());
            copies.map(to_stored_copy).for_each(visit);
        }
    }

    fn read_catalog(&self, hash: &ContentHash) -> Option<Catalog> {
        Catalog::decode(Edition::split_catalog(&self.read_content(hash)?)?.1).ok()
    }

    fn read_shard(&self, hash: &ContentHash) -> Option<Shard> {
        Shard::decode(&self.read_content(hash)?).ok()
    }

    fn is_index_node(&self, hash: &ContentHash) -> bool {
        self.read_content(hash).is_some_and(|content| IndexNode::has_prefix(&content))
    }

    fn set_metadata_hashes(&mut self, hashes: BTreeSet<ContentHash>) {
        let _replaced = std::mem::replace(&mut self.shared.cache.lock().metadata_hashes, hashes);
    }
}
