//! A catalog and a mirror in memory, for tests and simulations.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::mirror::{
    Catalog, CatalogEditor, CopyState, CopyTable, IndexNode, IndexStore, MirrorState,
    MirrorStorage, Publication, Shard, ShardSource, Space, StoredCopy, Task, TaskStorage,
};
use crate::{ChunkSet, ContentHash, FileInfo, Resume, WriteError, tree};

/// Every edition and shard of an unsigned catalog.
#[derive(Clone, Debug, Default)]
pub struct MemoryCatalog {
    /// The encoded catalogs and shards.
    pub contents: BTreeMap<ContentHash, Vec<u8>>,
    /// The newest edition.
    pub publication: Publication,
}

impl MemoryCatalog {
    /// Returns a catalog of `files`, whose planned size is their size.
    pub fn from_files(files: Vec<FileInfo>) -> io::Result<Self> {
        let mut catalog = Self::default();
        let footprints = files.iter().map(|file| CopyState::Offered.compute_footprint(file.size));
        let mut editor = CatalogEditor::new(footprints.sum());
        editor.add_files(&catalog, files)?;
        catalog.publish_edition(&mut editor);
        Ok(catalog)
    }

    /// Finishes the changes of `editor`, and makes the result the newest edition.
    pub fn publish_edition(&mut self, editor: &mut CatalogEditor) {
        for content in editor.finish().into_iter().chain([editor.catalog().encode()]) {
            let hash = ContentHash::from_content(&content);
            let file = FileInfo::new_unnamed(hash, content.len() as u64);
            self.publication.edition = Some(FileInfo { name: "catalog".into(), ..file });
            self.contents.insert(hash, content);
        }
    }
}

impl ShardSource for MemoryCatalog {
    fn read_shard(&self, hash: &ContentHash) -> io::Result<Shard> {
        let content = self.contents.get(hash).ok_or(io::ErrorKind::NotFound)?;
        Shard::decode(content).map_err(io::Error::other)
    }
}

impl IndexStore for MemoryCatalog {
    fn take_node(&mut self, hash: &ContentHash) -> io::Result<Vec<u8>> {
        Ok(self.contents.get(hash).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn write_node(&mut self, content: &[u8]) -> io::Result<()> {
        self.contents.insert(ContentHash::from_content(content), content.to_vec());
        Ok(())
    }
}

/// A [`MirrorStorage`] that keeps descriptions and no content.
///
/// It panics on a chunk that is stored twice, and on a commit of a partly written copy.
#[derive(Clone, Debug, Default)]
pub struct MemoryMirror {
    /// The quota. Zero turns the mirror off.
    pub quota_bytes: u64,
    /// The part of the quota that the disk cannot spare.
    pub(super) shortfall_bytes: u64,
    /// Provides the content of the editions and shards of which the mirror has copies.
    pub catalog: Arc<MemoryCatalog>,
    copies: BTreeMap<ContentHash, StoredCopy>,
    partials: BTreeMap<ContentHash, ChunkSet>,
    used_bytes: u64,
    file_count: usize,
    pub(super) generation: u64,
    /// The result of [`MirrorStorage::get_external_change_count`].
    pub(super) external_change_count: u64,
    /// Whether commits fail, and how many have.
    pub(super) is_read_only: bool,
    failed_write_count: u64,
    state: Option<MirrorState>,
}

impl MemoryMirror {
    /// Returns the description of the offered copy of `hash`.
    pub fn find_offered(&self, hash: &ContentHash) -> Option<&FileInfo> {
        self.copies.get(hash).filter(|copy| copy.state.is_offered()).map(|copy| &copy.file)
    }

    /// Returns every copy. A partial one has no name.
    pub fn list_copies(&self) -> Vec<StoredCopy> {
        self.copies.values().cloned().collect()
    }

    /// Deletes every copy, and the saved state.
    pub fn clear(&mut self) {
        let Self { quota_bytes, catalog, .. } = std::mem::take(self);
        self.quota_bytes = quota_bytes;
        self.catalog = catalog;
    }

    /// Stores up to `max_count` missing chunks of the partial copy of `hash`, and returns how many.
    pub fn write_next_chunks(&mut self, hash: &ContentHash, max_count: u32) -> u32 {
        let Some(chunks) = self.partials.get_mut(hash) else { return 0 };
        let run = chunks.find_absent_run(0, max_count).unwrap_or_default();
        run.filter(|&index| chunks.insert(index)).count() as u32
    }

    pub(super) fn insert_copy(&mut self, file: FileInfo, state: CopyState) {
        let complete = self.copies.get(&file.hash).filter(|copy| copy.state != CopyState::Partial);
        let generation = complete.map_or(self.generation, |copy| copy.generation);
        self.delete_copy(&file.hash);
        self.used_bytes += state.compute_footprint(file.size);
        let copy = StoredCopy { file, state, generation, is_damaged: false };
        self.file_count += usize::from(copy.is_file());
        self.copies.insert(copy.file.hash, copy);
    }

    /// Leaves the copy of `hash` with its first chunk alone.
    #[cfg(test)]
    pub(super) fn damage_copy(&mut self, hash: ContentHash) {
        let size = self.copies[&hash].file.size;
        self.delete_copy(&hash);
        self.start_copy(hash, size);
        self.write_next_chunks(&hash, 1);
        self.copies.get_mut(&hash).unwrap().is_damaged = true;
        self.external_change_count += 1;
    }
}

impl MirrorStorage for MemoryMirror {
    fn get_space(&self) -> Option<Space> {
        let Self { quota_bytes, used_bytes, .. } = *self;
        let capacity_bytes = quota_bytes.saturating_sub(self.shortfall_bytes);
        let space = Space { quota_bytes, allotted_bytes: quota_bytes, capacity_bytes, used_bytes };
        (quota_bytes > 0).then_some(space)
    }

    fn is_busy(&self) -> bool {
        false
    }

    fn get_external_change_count(&self) -> u64 {
        self.external_change_count
    }

    fn get_failed_write_count(&self) -> u64 {
        self.failed_write_count
    }

    fn set_generation(&mut self, generation: u64) {
        self.generation = generation;
    }

    fn load_state(&self) -> Option<MirrorState> {
        self.state.clone()
    }

    fn count_files(&self) -> usize {
        self.file_count
    }

    fn get_state(&self, hash: &ContentHash) -> Option<CopyState> {
        self.copies.get(hash).map(|copy| copy.state)
    }

    fn count_partial_chunks(&self, hash: &ContentHash) -> u32 {
        self.partials.get(hash).map_or(0, ChunkSet::len)
    }

    fn start_copy(&mut self, hash: ContentHash, size: u64) -> Option<Resume> {
        if !self.copies.contains_key(&hash) {
            self.insert_copy(FileInfo::new_unnamed(hash, size), CopyState::Partial);
            self.partials.insert(hash, ChunkSet::new(tree::count_chunks(size)));
        }
        self.partials.get(&hash).map(|verified| Resume { size, verified: verified.clone() })
    }

    fn write_copy_chunk(
        &mut self,
        hash: &ContentHash,
        _: u64,
        index: u32,
        _: &[u8],
    ) -> Result<(), WriteError> {
        let is_new = self.partials.get_mut(hash).ok_or(WriteError::Failed)?.insert(index);
        assert!(is_new, "chunk {index} of the copy of {hash} is stored twice");
        Ok(())
    }

    fn submit_task(&mut self, task: Task) {
        task(self);
    }
}

impl CopyTable for MemoryMirror {
    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy> {
        self.copies.get(hash).cloned()
    }

    fn commit_copy(&mut self, file: FileInfo, is_offered: bool) {
        let missing_count = self.partials.get(&file.hash).map_or(0, ChunkSet::count_absent);
        assert_eq!(missing_count, 0, "missing chunks of the copy of {}", file.hash);
        if self.is_read_only {
            self.failed_write_count += 1;
        } else if self.copies.contains_key(&file.hash) {
            self.insert_copy(file, if is_offered { CopyState::Offered } else { CopyState::Hidden });
        }
    }

    fn delete_copy(&mut self, hash: &ContentHash) {
        self.partials.remove(hash);
        if let Some(copy) = self.copies.remove(hash) {
            self.used_bytes -= copy.compute_footprint();
            self.file_count -= usize::from(copy.is_file());
        }
    }

    fn save_state(&mut self, state: &MirrorState) {
        self.state = Some(state.clone());
    }
}

impl TaskStorage for MemoryMirror {
    fn visit_copies(&self, visit: &mut dyn FnMut(StoredCopy)) {
        self.copies.values().cloned().for_each(visit);
    }

    fn read_catalog(&self, hash: &ContentHash) -> Option<Catalog> {
        Catalog::decode(self.catalog.contents.get(hash)?).ok()
    }

    fn read_shard(&self, hash: &ContentHash) -> Option<Shard> {
        self.catalog.read_shard(hash).ok()
    }

    fn is_index_node(&self, hash: &ContentHash) -> bool {
        self.catalog.contents.get(hash).is_some_and(|content| IndexNode::has_prefix(content))
    }
}
