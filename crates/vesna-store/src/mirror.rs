//! The copies that a mirror stores for its catalog.
//!
//! They are in a [`CopyStore`], whose key is a document of the data directory. The event loop reads
//! only what is in memory, and one thread does all writing, in order.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;

use parking_lot::Mutex;
use vesna_proto::mirror::{
    Catalog, CopyState, MirrorState, MirrorStorage, Shard, Space, StoredCopy,
};
use vesna_proto::{ContentHash, FileInfo, Resume, WriteError, WriteStatus};
use zeroize::Zeroizing;

use crate::chunk_io::{ChunkSink, ChunkWriter};
use crate::deposit::OpenDeposits;
use crate::directory::{MIRROR_DIRECTORY, MIRROR_KEY, generate_bytes};
use crate::error::IoResultExt;
use crate::{Catalogs, CopyDescription, CopyStore, DataDirectory, Edition, Error, platform};

/// The name of the document with the [`MirrorState`].
const MIRROR_STATE: &str = "mirror-state";

/// The space, in bytes, that a mirror leaves free for its user. It deletes copies to restore it.
const RESERVED_SPACE: u64 = 1 << 30;

/// A node's mirror, which is off until it has a quota.
pub(crate) struct Mirror {
    quota_bytes: u64,
    /// The part of the quota that deposits take.
    pub(crate) reserved_bytes: u64,
    /// Whether the node has a custodian, and so must not be the first to offer its own catalog.
    pub(crate) has_custodian: bool,
    own_catalogs: Arc<Catalogs>,
    deposits: Arc<OpenDeposits>,
    shared: Arc<SharedMirror>,
    writer: ChunkWriter<Arc<SharedMirror>>,
}

/// The part of a [`Mirror`] that its jobs and the readers of its chunks use.
pub(crate) struct SharedMirror {
    directory: DataDirectory,
    /// The jobs that have not ended, apart from those that write chunks.
    job_count: AtomicUsize,
    is_stopping: AtomicBool,
    cache: Mutex<Cache>,
}

/// What the jobs have read from the disk.
#[derive(Default)]
struct Cache {
    /// Its copies are offered while it is still being loaded.
    copies: Option<Arc<CopyStore>>,
    /// The space that the copies have or can have on the disk. `None` until they are loaded.
    disk_bytes: Option<u64>,
    state: Option<MirrorState>,
    load_failure: Option<String>,
    /// The contents that were asked for. `None` is a failure.
    contents: HashMap<ContentHash, Poll<Option<Vec<u8>>>>,
}

impl Mirror {
    pub(crate) fn new(
        directory: DataDirectory,
        own_catalogs: Arc<Catalogs>,
        deposits: Arc<OpenDeposits>,
    ) -> Self {
        let shared = Arc::new(SharedMirror {
            directory,
            job_count: AtomicUsize::new(0),
            is_stopping: AtomicBool::new(false),
            cache: Mutex::default(),
        });
        let (mut writer, catalogs) = (ChunkWriter::new(shared.clone()), own_catalogs.clone());
        // This precedes the loading of the copies, so the first copy of an own shard finds it.
        writer.submit(move |_| catalogs.load_shards());
        Self {
            quota_bytes: 0,
            reserved_bytes: 0,
            has_custodian: false,
            own_catalogs,
            deposits,
            shared,
            writer,
        }
    }

    pub(crate) fn shared(&self) -> &Arc<SharedMirror> {
        &self.shared
    }

    pub(crate) fn quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    /// Sets the quota. Zero destroys every copy; above zero, the protocol evicts any excess.
    pub(crate) fn set_quota(&mut self, quota_bytes: u64) {
        self.quota_bytes = quota_bytes;
        if quota_bytes == 0 {
            *self.shared.cache.lock() = Cache::default();
            self.submit_job(SharedMirror::destroy_copies);
        }
        self.check_disk();
    }

    /// Measures the free space again, and loads the copies unless that has succeeded.
    pub(crate) fn check_disk(&mut self) {
        if self.quota_bytes > 0 {
            self.submit_job(|shared| {
                let result = shared.load_copies();
                shared.cache.lock().load_failure = result.as_ref().err().map(Error::to_string);
                result
            });
        }
    }

    /// Returns why the copies cannot be loaded.
    pub(crate) fn get_load_failure(&self) -> Option<String> {
        self.shared.cache.lock().load_failure.clone()
    }

    /// Calls `notify` on another thread when all earlier changes have taken effect.
    pub(crate) fn notify_after_changes(&mut self, notify: impl FnOnce() + Send + 'static) {
        self.writer.submit(|_| notify());
    }

    fn submit_job(
        &mut self,
        job: impl FnOnce(&SharedMirror) -> Result<(), Error> + Send + 'static,
    ) {
        self.shared.job_count.fetch_add(1, Ordering::Relaxed);
        self.writer.submit(|shared| {
            if let Err(error) = job(shared) {
                tracing::warn!(kind = ?error.kind(), "cannot update the mirror");
            }
            shared.job_count.fetch_sub(1, Ordering::Release);
        });
    }

    fn update_copies(
        &mut self,
        update: impl FnOnce(&CopyStore) -> io::Result<()> + Send + 'static,
    ) {
        self.submit_job(|shared| {
            let Some(copies) = shared.get_copies() else { return Ok(()) };
            update(&copies).add_context("write in", copies.path())
        });
    }

    fn poll_content(&mut self, hash: ContentHash) -> Poll<Option<Vec<u8>>> {
        let previous = self.shared.cache.lock().contents.insert(hash, Poll::Pending);
        match &previous {
            Some(Poll::Ready(_)) => drop(self.shared.cache.lock().contents.remove(&hash)),
            Some(Poll::Pending) => {}
            None => self.submit_job(move |shared| {
                let content =
                    shared.get_copies().and_then(|copies| copies.read_content(&hash).ok());
                shared.cache.lock().contents.insert(hash, Poll::Ready(content));
                Ok(())
            }),
        }
        previous.unwrap_or(Poll::Pending)
    }
}

impl Drop for Mirror {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
    }
}

impl SharedMirror {
    /// Returns the copies, unless the mirror is off.
    pub(crate) fn get_copies(&self) -> Option<Arc<CopyStore>> {
        self.cache.lock().copies.clone()
    }

    fn load_copies(&self) -> Result<(), Error> {
        let path = self.directory.path().join(MIRROR_DIRECTORY);
        if self.cache.lock().disk_bytes.is_none() {
            let copies = Arc::new(CopyStore::new(path.clone(), &*self.load_key()?));
            let state = self.directory.load_replaceable(MIRROR_STATE)?;
            *self.cache.lock() = Cache { copies: Some(copies.clone()), state, ..Cache::default() };
            copies.load(&self.is_stopping).add_context("read", &path)?;
        }
        let written_bytes = self.get_copies().map_or(0, |copies| copies.sum_written_bytes());
        let disk_bytes = self.measure_free_space().saturating_add(written_bytes);
        self.cache.lock().disk_bytes = Some(disk_bytes.saturating_sub(RESERVED_SPACE));
        Ok(())
    }

    /// Returns the stored key, or a new one. The network replaces the copies under a lost key.
    fn load_key(&self) -> Result<Zeroizing<[u8; 32]>, Error> {
        if let Some(key) = self.directory.load_replaceable(MIRROR_KEY)? {
            return Ok(Zeroizing::new(key));
        }
        let key = Zeroizing::new(generate_bytes().add_context("encrypt", self.directory.path())?);
        self.directory.save(MIRROR_KEY, &*key).map(|()| key)
    }

    fn destroy_copies(&self) -> Result<(), Error> {
        *self.cache.lock() = Cache::default();
        self.directory.destroy_document(MIRROR_KEY)?;
        self.directory.destroy_document(MIRROR_STATE)?;
        let path = self.directory.path().join(MIRROR_DIRECTORY);
        CopyStore::delete_directory(&path).add_context("delete", &path)
    }

    fn measure_free_space(&self) -> u64 {
        platform::get_free_space(&self.directory.path().join(MIRROR_DIRECTORY)).unwrap_or(u64::MAX)
    }
}

impl ChunkSink for Arc<SharedMirror> {
    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        // The capacity has fallen since this copy started, and the user's files come first.
        if self.measure_free_space() < RESERVED_SPACE / 2 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.get_copies().ok_or(io::ErrorKind::NotFound)?.write_chunk(
            hash,
            size,
            index,
            encoded_chunk,
        )
    }
}

impl MirrorStorage for Mirror {
    fn get_space(&self) -> Option<Space> {
        let quota_bytes = Some(self.quota_bytes).filter(|&quota_bytes| quota_bytes > 0)?;
        let cache = self.shared.cache.lock();
        let capacity_bytes = quota_bytes.saturating_sub(self.reserved_bytes).min(cache.disk_bytes?);
        Some(Space {
            quota_bytes,
            capacity_bytes,
            used_bytes: cache.copies.as_ref()?.get_usage().used_bytes,
        })
    }

    fn is_busy(&self) -> bool {
        self.shared.job_count.load(Ordering::Acquire) > 0
    }

    fn load_state(&self) -> Option<MirrorState> {
        self.shared.cache.lock().state.clone()
    }

    fn save_state(&mut self, state: &MirrorState) {
        let state = state.clone();
        self.submit_job(move |shared| shared.directory.save(MIRROR_STATE, &state));
    }

    fn list_copies(&self) -> Vec<StoredCopy> {
        (self.shared.get_copies().into_iter().flat_map(|copies| copies.list_copies()))
            .map(|CopyDescription { file, state, .. }| StoredCopy { file, state })
            .collect()
    }

    fn get_state(&self, hash: &ContentHash) -> Option<CopyState> {
        Some(self.shared.get_copies()?.get_description(hash)?.state)
    }

    fn count_partial_chunks(&self, hash: &ContentHash) -> u32 {
        self.shared.get_copies().map_or(0, |copies| copies.count_partial_chunks(hash))
    }

    fn start_copy(&mut self, hash: ContentHash, size: u64) -> Option<Resume> {
        // A node's own queries never reach it, and no other may have its deposits or its catalog yet.
        if let Some(deposit) = self.deposits.find_released(&hash)
            && deposit.get_description(&hash).is_some_and(|copy| copy.file.size == size)
        {
            self.update_copies(move |copies| copies.import_copy(&deposit, hash));
            return None;
        }
        if self.has_custodian || !self.own_catalogs.has_part(&hash) {
            return self.shared.get_copies()?.start_copy(hash, size);
        }
        let own_catalogs = self.own_catalogs.clone();
        self.update_copies(move |copies| {
            let content = own_catalogs.read_part(&hash).ok_or(io::ErrorKind::NotFound)?;
            copies.write_content(&content).map(drop)
        });
        None
    }

    fn write_copy_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        self.writer.write_chunk(hash, size, index, encoded_chunk)
    }

    fn poll_copy_writes(&mut self, hash: &ContentHash) -> WriteStatus {
        self.writer.poll_writes(hash)
    }

    fn commit_copy(&mut self, file: FileInfo, is_offered: bool) {
        let state = if is_offered { CopyState::Offered } else { CopyState::Hidden };
        self.update_copies(move |copies| {
            copies.commit_copies(&[CopyDescription::new(file, state)])
        });
    }

    fn delete_copy(&mut self, &hash: &ContentHash) {
        self.update_copies(move |copies| copies.delete_copy(&hash));
    }

    fn poll_catalog(&mut self, hash: &ContentHash) -> Poll<Option<Catalog>> {
        self.poll_content(*hash)
            .map(|content| Catalog::decode(Edition::split_catalog(&content?)?.1).ok())
    }

    fn poll_shard(&mut self, hash: &ContentHash) -> Poll<Option<Shard>> {
        self.poll_content(*hash).map(|content| Shard::decode(&content?).ok())
    }
}
