//! The mirror of a simulated node, whose copies are offered like its other files.

use vesna_proto::mirror::{MirrorStorage, Position, Region, Space, StoredCopy};
use vesna_proto::{ContentHash, FileInfo, WriteError};

use super::Disk;

impl MirrorStorage for Disk {
    fn get_space(&self) -> Option<Space> {
        self.mirror.get_space()
    }

    fn list_copies(&self, region: Region) -> Vec<StoredCopy> {
        self.mirror.list_copies(region)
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

    fn commit_copy(&mut self, file: FileInfo) {
        let file_index = self.catalog.find_index(&file.hash).expect("a verified file is known");
        self.share_files(&[file_index], true);
        self.mirror.commit_copy(file);
    }

    fn delete_copy(&mut self, position: Position) {
        let file = self.mirror.iter_files(Region::new(position, Region::MAX_DEPTH)).next();
        if let Some(file_index) = file.and_then(|file| self.catalog.find_index(&file.hash)) {
            self.unshare_files(|copy| copy.file_index == file_index && copy.is_downloaded);
        }
        self.mirror.delete_copy(position);
    }
}
