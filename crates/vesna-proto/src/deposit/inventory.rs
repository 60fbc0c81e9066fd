//! The files of one deposit, at its custodian.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use super::message::{Digest, Refusal};
use super::{CustodianStorage, DepositId, FileKind, MAX_FILE_COUNT, StoredFile};
use crate::mirror::CopyState;
use crate::{ChunkSet, ContentHash, FileInfo, tree};

/// A page ends with the file that takes it beyond this many bytes.
const PAGE_LEN: usize = 8 * 1024;

pub(super) struct Inventory {
    pub(super) id: DepositId,
    files: BTreeMap<ContentHash, StoredFile>,
    /// The footprint of `files`. The incomplete file was admitted on top of it.
    pub(super) used_bytes: u64,
    pub(super) digest: Digest,
    /// The files up to this serial are offered.
    pub(super) released_serial: u64,
    /// The highest serial whose release the publisher has requested, even if that file is lost.
    pub(super) requested_serial: u64,
    /// `released_serial` and the highest waiting serial at the start of the delay of a due release.
    overdue_serials: Option<(u64, u64)>,
    /// [`CustodianStorage::get_external_change_count`] before `files` was read.
    external_change_count: u64,
    partial: Option<Partial>,
}

struct Partial {
    hash: ContentHash,
    size: u64,
    chunks: ChunkSet,
}

impl Inventory {
    pub(super) fn open(storage: &mut impl CustodianStorage, id: DepositId) -> io::Result<Self> {
        let external_change_count = storage.get_external_change_count(id);
        let files = storage.open_deposit(id)?;
        let offered_serials =
            files.iter().filter_map(|(stored, is_offered)| is_offered.then_some(stored.serial));
        let released_serial = offered_serials.max().unwrap_or(0);
        let mut inventory = Self {
            id,
            files: BTreeMap::new(),
            used_bytes: 0,
            digest: 0,
            released_serial,
            requested_serial: 0,
            overdue_serials: None,
            external_change_count,
            partial: None,
        };
        let mut interrupted_files = Vec::new();
        for (stored, is_offered) in files {
            if !is_offered && stored.serial <= released_serial {
                interrupted_files.push(stored.clone());
            }
            inventory.insert(stored);
        }
        storage.commit_files(id, &interrupted_files, true)?;
        Ok(inventory)
    }

    /// Returns whether `storage` has lost or found a file since this was opened.
    pub(super) fn is_outdated(&self, storage: &impl CustodianStorage) -> bool {
        self.count_files() != storage.count_files(self.id)
            || storage.has_disk_changed(self.id)
            || self.external_change_count != storage.get_external_change_count(self.id)
    }

    pub(super) fn count_files(&self) -> usize {
        self.files.len()
    }

    pub(super) fn list_page(&self, after: Option<ContentHash>) -> Vec<StoredFile> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        collect_page(self.files.range((start, Bound::Unbounded)).map(|(_, stored)| stored))
    }

    /// Replaces the incomplete file by one that fits in `free_bytes`. Returns its first absent chunk.
    pub(super) fn start_file(
        &mut self,
        storage: &mut impl CustodianStorage,
        hash: ContentHash,
        size: u64,
        free_bytes: u64,
    ) -> Result<u32, Refusal> {
        if self.files.contains_key(&hash) {
            return Err(Refusal::InvalidRequest);
        }
        if CopyState::Offered.compute_footprint(size) > free_bytes
            || self.files.len() >= MAX_FILE_COUNT
        {
            return Err(Refusal::QuotaExceeded);
        }
        self.partial = None;
        let chunks = storage.start_file(self.id, &hash, size)?;
        let absent_run = chunks.find_absent_run(0, 1);
        self.partial = Some(Partial { hash, size, chunks });
        Ok(absent_run.map_or(tree::count_chunks(size), |run| run.start))
    }

    /// Returns the footprint of the complete files and the incomplete one.
    pub(super) fn get_reserved_bytes(&self) -> u64 {
        self.used_bytes
            + self
                .partial
                .as_ref()
                .map_or(0, |partial| CopyState::Offered.compute_footprint(partial.size))
    }

    pub(super) fn write_chunk(
        &mut self,
        storage: &mut impl CustodianStorage,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), Refusal> {
        let Partial { hash, size, chunks } =
            self.partial.as_mut().ok_or(Refusal::InvalidRequest)?;
        tree::verify_chunk(hash, *size, index, encoded_chunk).or(Err(Refusal::InvalidRequest))?;
        if !chunks.contains(index) {
            storage.write_file_chunk(self.id, hash, *size, index, encoded_chunk)?;
            chunks.insert(index);
        }
        Ok(())
    }

    /// Returns the encoded chunk `index` of the complete file `hash`.
    pub(super) fn read_chunk(
        &self,
        storage: &mut impl CustodianStorage,
        hash: &ContentHash,
        index: u32,
    ) -> Result<Vec<u8>, Refusal> {
        match self.files.get(hash) {
            Some(stored) if index < tree::count_chunks(stored.file.size) => {
                Ok(storage.read_file_chunk(self.id, hash, index)?)
            }
            _ => Err(Refusal::InvalidRequest),
        }
    }

    /// Completes the incomplete file, whose last chunk has proved its size, or renames a stored one.
    pub(super) fn commit_file(
        &mut self,
        storage: &mut impl CustodianStorage,
        stored: StoredFile,
    ) -> Result<(), Refusal> {
        let hash = stored.file.hash;
        let partial = self
            .partial
            .take_if(|partial| partial.hash == hash && partial.chunks.count_absent() == 0);
        let proved_size = partial.map(|partial| partial.size);
        if proved_size.or_else(|| Some(self.files.get(&hash)?.file.size)) != Some(stored.file.size)
        {
            return Err(Refusal::InvalidRequest);
        }
        let is_offered = stored.serial <= self.released_serial;
        storage.commit_files(self.id, std::slice::from_ref(&stored), is_offered)?;
        self.insert(stored);
        Ok(())
    }

    pub(super) fn delete_files(
        &mut self,
        storage: &mut impl CustodianStorage,
        hashes: &[ContentHash],
    ) -> io::Result<()> {
        storage.delete_files(self.id, hashes)?;
        self.partial.take_if(|partial| hashes.contains(&partial.hash));
        hashes.iter().for_each(|hash| self.remove(hash));
        Ok(())
    }

    /// Returns the last serial of the next batch, which ends before its `max_count + 1`th recording.
    /// The editions and shards that were sent after a recording are so released with it.
    pub(super) fn find_batch_end(&self, max_count: usize) -> Option<u64> {
        let mut recording_count = 0;
        let (released_serial, max_serial) =
            self.overdue_serials.unwrap_or((self.released_serial, u64::MAX));
        let files =
            self.list_between(released_serial, max_serial).into_iter().take_while(|stored| {
                recording_count += usize::from(is_recording(&stored.file));
                recording_count <= max_count
            });
        files.last().map(|stored| stored.serial)
    }

    /// While a release `is_overdue`, its batch is taken from the files that waited at first. An old
    /// disk may find a release overdue that took place, and which the publisher is about to repeat.
    pub(super) fn set_release_overdue(&mut self, is_overdue: bool) {
        if !is_overdue {
            self.overdue_serials = None;
        } else if self.overdue_serials.is_none() {
            let max_serial = self.find_batch_end(usize::MAX).unwrap_or(0);
            self.overdue_serials = Some((self.released_serial, max_serial));
        }
    }

    /// Offers the files up to `max_serial`, in their order.
    pub(super) fn release_files(
        &mut self,
        storage: &mut impl CustodianStorage,
        max_serial: u64,
    ) -> io::Result<()> {
        let files = Vec::from_iter(
            self.list_between(self.released_serial, max_serial).into_iter().cloned(),
        );
        storage.commit_files(self.id, &files, true)?;
        self.released_serial = files.last().map_or(self.released_serial, |stored| stored.serial);
        Ok(())
    }

    /// Returns the files above `released_serial` and up to `max_serial` that are not withheld, in order.
    fn list_between(&self, released_serial: u64, max_serial: u64) -> Vec<&StoredFile> {
        let max_serial = max_serial.min(StoredFile::WITHHELD_SERIAL - 1);
        let is_waiting =
            |stored: &&StoredFile| released_serial < stored.serial && stored.serial <= max_serial;
        let mut files: Vec<_> = self.files.values().filter(is_waiting).collect();
        files.sort_by_key(|stored| stored.serial);
        files
    }

    fn insert(&mut self, stored: StoredFile) {
        self.remove(&stored.file.hash);
        self.used_bytes += CopyState::Offered.compute_footprint(stored.file.size);
        self.digest ^= stored.compute_digest();
        self.files.insert(stored.file.hash, stored);
    }

    fn remove(&mut self, hash: &ContentHash) {
        if let Some(stored) = self.files.remove(hash) {
            self.used_bytes -= CopyState::Offered.compute_footprint(stored.file.size);
            self.digest ^= stored.compute_digest();
        }
    }
}

/// Returns the first of `files`, up to [`PAGE_LEN`].
pub(super) fn collect_page<'a>(files: impl Iterator<Item = &'a StoredFile>) -> Vec<StoredFile> {
    let mut len = 0;
    let files = files.map_while(|stored| {
        let is_included = len < PAGE_LEN;
        len += stored.to_bytes().len();
        is_included.then(|| stored.clone())
    });
    files.collect()
}

/// Returns whether `file` is neither a shard, which has no name, nor an edition or a statement.
fn is_recording(file: &FileInfo) -> bool {
    FileKind::from_name(&file.name) == FileKind::Recording
}
