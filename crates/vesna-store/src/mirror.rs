//! The copies that a mirror stores of other users' files.
//!
//! Each copy is one encrypted file under a random name, and there is no index on disk that could
//! disagree with them. Their key is a document of the data directory, so destroying that document
//! destroys them all. Nothing here lists names: a copy is only found by a query that matches it.

mod catalog;
mod copy_file;
mod worker;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use vesna_proto::mirror::{MirrorStorage, Position, Region, Space, StoredCopy};
use vesna_proto::terms::extract_file_terms;
use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Term, WriteError};
use zeroize::Zeroizing;

use self::catalog::{Catalog, Slot};
pub(crate) use self::copy_file::CopyFile;
use self::copy_file::{CopyDirectory, CopyId};
use self::worker::Worker;
use crate::directory::{Cipher, MIRROR_DIRECTORY, MIRROR_KEY, generate_bytes};
use crate::error::{IoResultExt, is_disk_full};
use crate::lru::Lru;
use crate::{DataDirectory, Error, platform};

/// The space, in bytes, that a mirror leaves free for its user. It deletes copies to restore it.
const RESERVED_SPACE: u64 = 1 << 30;

/// The most copies, which bounds the catalog's memory whatever their sizes.
const MAX_COPY_COUNT: u64 = 500_000;

/// A node's mirror, which is off until it has a quota.
pub(crate) struct Mirror {
    directory: DataDirectory,
    quota_bytes: u64,
    /// The part of the quota that deposits take.
    pub(crate) reserved_bytes: u64,
    /// Dropped before `worker`, which ends a running load.
    copies: Option<Copies>,
    worker: Worker,
}

/// The state of a mirror that is on.
struct Copies {
    directory: Arc<CopyDirectory>,
    catalog: Arc<Mutex<Catalog>>,
    /// The incomplete copies. A restart discards them.
    partials: Vec<(ContentHash, CopyId)>,
    open_files: Lru<CopyFile>,
}

impl Mirror {
    pub(crate) fn new(directory: DataDirectory) -> Result<Self, Error> {
        let worker = Worker::spawn().add_context("start a thread for", directory.path())?;
        Ok(Self { directory, quota_bytes: 0, reserved_bytes: 0, copies: None, worker })
    }

    pub(crate) fn quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    /// Sets the quota. Zero destroys every copy; above zero, the protocol evicts any excess.
    pub(crate) fn set_quota(&mut self, quota_bytes: u64) -> Result<(), Error> {
        let path = self.directory.path().join(MIRROR_DIRECTORY);
        if quota_bytes == 0 {
            self.directory.destroy_document(MIRROR_KEY)?;
            self.copies = None;
            if path.exists() {
                self.worker.delete_all(path);
            }
        } else if self.copies.is_none() {
            let cipher = Cipher::from_key(self.load_key()?);
            fs::create_dir_all(&path).add_context("create", &path)?;
            let directory = Arc::new(CopyDirectory { path, cipher });
            let catalog = Arc::default();
            self.worker.load_copies(directory.clone(), Arc::downgrade(&catalog));
            self.copies =
                Some(Copies { directory, catalog, partials: Vec::new(), open_files: Lru::new() });
        }
        self.quota_bytes = quota_bytes;
        Ok(())
    }

    /// Returns the stored key, or a new one. The network replaces the copies under a lost key.
    fn load_key(&self) -> Result<Zeroizing<[u8; 32]>, Error> {
        match self.directory.load(MIRROR_KEY) {
            Ok(Some(key)) => Ok(Zeroizing::new(key)),
            Ok(None) | Err(Error::Damaged { .. }) => {
                let key =
                    Zeroizing::new(generate_bytes().add_context("encrypt", self.directory.path())?);
                self.directory.save(MIRROR_KEY, &*key).map(|()| key)
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) fn find_by_terms(&mut self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let mut slots =
            self.select(|catalog| catalog.find_by_terms(terms, seed).take(limit + 1).collect());
        let is_truncated = slots.len() > limit;
        slots.truncate(limit);
        Matches { files: self.describe(slots), is_truncated }
    }

    pub(crate) fn find_in_region(&mut self, region: Region, limit: usize) -> Vec<FileInfo> {
        let slots = self.select(|catalog| catalog.find_in_region(region).take(limit).collect());
        self.describe(slots)
    }

    pub(crate) fn find_by_locator(&mut self, locator: &Locator) -> Option<FileInfo> {
        let region = Region::new(locator.into(), Region::MAX_DEPTH);
        self.find_in_region(region, 1).pop().filter(|file| file.hash.to_locator() == *locator)
    }

    pub(crate) fn prefetch_chunks(&mut self, hash: &ContentHash, chunks: Range<u32>) {
        if let Some(Ok(file)) = self.copies.as_mut().and_then(|copies| copies.open(hash)) {
            file.prefetch_chunks(chunks);
        }
    }

    /// Appends the encoded chunk `index` of the copy of `hash`, and deletes a damaged copy.
    pub(crate) fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let copies = self.copies.as_mut().ok_or(ReadError::Unavailable)?;
        let (position, catalog) = (Position::from(hash), copies.catalog.clone());
        let result = copies.open(hash).ok_or(ReadError::Unavailable)?.and_then(|file| {
            let len = file.read_chunk(index, output)?;
            let now = SystemTime::now();
            if catalog.lock().record_read(position, len, now) {
                // The lease is then renewed until the next start only.
                file.set_lease_start(now).ok();
            }
            Ok(())
        });
        result.map_err(|error| self.handle_read_error(position, &error))
    }

    /// Opens the complete copy of `hash`, if there is one, for another thread.
    pub(crate) fn open_copy(&self, hash: &ContentHash) -> Option<CopyFile> {
        let copies = self.copies.as_ref()?;
        let slot = copies.catalog.lock().get(hash.into())?;
        CopyFile::open_complete(&copies.directory, slot, hash).ok()
    }

    fn select(&self, select: impl FnOnce(&Catalog) -> Vec<Slot>) -> Vec<Slot> {
        self.copies.as_ref().map_or_else(Vec::new, |copies| select(&copies.catalog.lock()))
    }

    /// Reads the descriptions of `slots`. They are not kept in memory, which they would dominate.
    fn describe(&mut self, slots: Vec<Slot>) -> Vec<FileInfo> {
        let read_description = |slot: Slot| {
            let result = self.copies.as_ref()?.directory.read_description(slot.id);
            result.map_err(|error| self.handle_read_error(slot.position, &error)).ok()
        };
        slots.into_iter().filter_map(read_description).collect()
    }

    fn handle_read_error(&mut self, position: Position, error: &io::Error) -> ReadError {
        if !copy_file::is_damage(error) {
            return ReadError::Unavailable;
        }
        self.delete_copy(position);
        ReadError::Corrupt
    }
}

impl Copies {
    /// Returns the complete copy of `hash`, if there is one.
    fn open(&mut self, hash: &ContentHash) -> Option<io::Result<&mut CopyFile>> {
        let slot = self.catalog.lock().get(hash.into())?;
        Some(
            self.open_files
                .get_or_open(hash, || CopyFile::open_complete(&self.directory, slot, hash)),
        )
    }

    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        let file = self.open_files.get_or_open(hash, || {
            if let Some(&(_, id)) = self.partials.iter().find(|(other, _)| other == hash) {
                return CopyFile::open(&self.directory, id, size);
            }
            let (id, file) = CopyFile::create(&self.directory, size)?;
            self.partials.push((*hash, id));
            Ok(file)
        })?;
        // The capacity has fallen since this copy started, and the user's files come first.
        if file.get_free_space().is_some_and(|space| space < RESERVED_SPACE / 2) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_chunk(index, encoded_chunk)
    }

    fn take_partial(&mut self, position: Position) -> Option<CopyId> {
        let index = self.partials.iter().position(|(hash, _)| Position::from(hash) == position)?;
        let (hash, id) = self.partials.swap_remove(index);
        self.open_files.remove(&hash);
        Some(id)
    }
}

impl MirrorStorage for Mirror {
    fn get_space(&self) -> Option<Space> {
        let copies = self.copies.as_ref()?;
        let (copy_count, used_bytes) = copies.catalog.lock().get_totals()?;
        let free_bytes =
            File::open(&copies.directory.path).ok().and_then(|it| platform::get_free_space(&it));
        let disk_bytes = (free_bytes.unwrap_or(u64::MAX))
            .saturating_add(used_bytes + self.worker.get_deleting_bytes())
            .saturating_sub(RESERVED_SPACE);
        let limit_bytes = if copy_count < MAX_COPY_COUNT { u64::MAX } else { used_bytes };
        let capacity_bytes =
            self.quota_bytes.saturating_sub(self.reserved_bytes).min(disk_bytes).min(limit_bytes);
        Some(Space { capacity_bytes, used_bytes, copy_count })
    }

    fn list_copies(&self, region: Region) -> Vec<StoredCopy> {
        let now = SystemTime::now();
        let slots = self.select(|catalog| catalog.find_in_region(region).collect());
        slots.iter().map(|slot| slot.to_stored_copy(now)).collect()
    }

    fn write_copy_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        let copies = self.copies.as_mut().ok_or(WriteError::Failed)?;
        copies.write_chunk(hash, size, index, encoded_chunk).map_err(|error| {
            match is_disk_full(&error) {
                true => WriteError::DiskFull,
                false => WriteError::Failed,
            }
        })
    }

    fn commit_copy(&mut self, file: FileInfo) {
        let position = Position::from(&file.hash);
        let Some(copies) = &mut self.copies else { return };
        let Some(id) = copies.take_partial(position) else { return };
        let (slot, terms) = (Slot::new(id, &file, SystemTime::now()), extract_file_terms(&file));
        let is_stored = copies.directory.write_description(id, &file).is_ok()
            && copies.catalog.lock().insert(slot, &terms);
        let path = copies.directory.get_path(id);
        if is_stored { self.worker.commit_copy(path) } else { self.worker.delete_copy(path, 0) }
    }

    fn delete_copy(&mut self, position: Position) {
        let Some(copies) = &mut self.copies else { return };
        let partial = copies.take_partial(position).map(|id| (id, 0));
        let complete = copies.catalog.lock().remove(position).map(|slot| (slot.id, slot.size));
        if complete.is_some() {
            // An open file keeps its space.
            copies.open_files.clear();
        }
        for (id, size) in partial.into_iter().chain(complete) {
            self.worker.delete_copy(copies.directory.get_path(id), size);
        }
    }
}
