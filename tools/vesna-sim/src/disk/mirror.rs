//! The mirror of a simulated node, whose copies are offered like its other files.

use vesna_proto::mirror::{
    self, CopyState, CopyTable, MirrorState, MirrorStorage, Shard, Space, StoredCopy, Task,
    TaskStorage,
};
use vesna_proto::tree::{Tree, count_chunks};
use vesna_proto::{ContentHash, FileInfo, ReadError, Resume, WriteError};

use super::Disk;

impl Disk {
    /// Offers every edition and shard of the mirrors' catalog.
    pub fn maintain_catalog(&mut self) {
        self.is_maintainer = true;
        for (&hash, content) in &self.mirror.catalog.contents {
            let file = FileInfo::new_unnamed(hash, content.len() as u64);
            self.catalog_parts.insert(hash.to_locator(), file);
        }
    }

    /// Appends the encoded chunk `index` of an offered edition or shard to `output`.
    pub(super) fn read_catalog_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let file = self.catalog_parts.get(&hash.to_locator());
        file.filter(|file| index < count_chunks(file.size)).ok_or(ReadError::Unavailable)?;
        let content = &self.mirror.catalog.contents[hash];
        Tree::build(content).append_chunk(content, index, output);
        Ok(())
    }

    fn set_offered(&mut self, file: FileInfo, is_offered: bool) {
        let locator = file.hash.to_locator();
        match self.catalog.find_index(&file.hash) {
            Some(file_index) if is_offered => self.share_files(&[file_index], true),
            Some(file_index) => {
                self.unshare_files(|copy| copy.file_index == file_index && copy.is_downloaded);
            }
            None if is_offered || self.is_maintainer => {
                _ = self.catalog_parts.insert(locator, file)
            }
            None => _ = self.catalog_parts.remove(&locator),
        }
    }
}

impl MirrorStorage for Disk {
    fn get_space(&self) -> Option<Space> {
        self.mirror.get_space()
    }

    fn is_busy(&self) -> bool {
        false
    }

    fn get_external_change_count(&self) -> u64 {
        self.mirror.get_external_change_count()
    }

    fn set_generation(&mut self, generation: u64) {
        self.mirror.set_generation(generation);
    }

    fn load_state(&self) -> Option<MirrorState> {
        self.mirror.load_state()
    }

    fn count_files(&self) -> usize {
        self.mirror.count_files()
    }

    fn get_state(&self, hash: &ContentHash) -> Option<CopyState> {
        self.mirror.get_state(hash)
    }

    fn count_partial_chunks(&self, hash: &ContentHash) -> u32 {
        self.mirror.count_partial_chunks(hash)
    }

    fn start_copy(&mut self, hash: ContentHash, size: u64) -> Option<Resume> {
        let resume = self.mirror.start_copy(hash, size);
        if !self.catalog_parts.contains_key(&hash.to_locator()) {
            return resume;
        }
        self.mirror.write_next_chunks(&hash, u32::MAX);
        None
    }

    fn write_copy_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        if self.is_full {
            return Err(WriteError::DiskFull);
        }
        self.mirror.write_copy_chunk(hash, size, index, encoded_chunk)
    }

    fn submit_task(&mut self, task: Task) {
        task(self);
    }
}

impl CopyTable for Disk {
    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy> {
        self.mirror.find_copy(hash)
    }

    fn commit_copy(&mut self, file: FileInfo, is_offered: bool) {
        self.mirror.commit_copy(file.clone(), is_offered);
        self.set_offered(file, is_offered);
    }

    fn delete_copy(&mut self, hash: &ContentHash) {
        if let Some(file) = self.mirror.find_offered(hash) {
            self.set_offered(file.clone(), false);
        }
        self.mirror.delete_copy(hash);
    }

    fn save_state(&mut self, state: &MirrorState) {
        self.mirror.save_state(state);
    }
}

impl TaskStorage for Disk {
    fn visit_copies(&self, visit: &mut dyn FnMut(StoredCopy)) {
        self.mirror.visit_copies(visit);
    }

    fn read_catalog(&self, hash: &ContentHash) -> Option<mirror::Catalog> {
        self.mirror.read_catalog(hash)
    }

    fn read_shard(&self, hash: &ContentHash) -> Option<Shard> {
        self.mirror.read_shard(hash)
    }
}
