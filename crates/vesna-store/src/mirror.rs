//! The copies that a mirror stores for its catalog.
//!
//! They are in a [`CopyStore`], whose key is a document of the data directory. The event loop reads
//! only what is in memory, and one thread does all writing, in order. After a failed write, the mirror
//! offers nothing until every change is on disk, since it may be unable to record a withdrawal.

mod import;
mod tasks;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use vesna_proto::mirror::{
    CopyState, CopyTable, MirrorState, MirrorStorage, Space, StoredCopy, Task,
};
use vesna_proto::{ContentHash, FileInfo, Resume, WriteError, WriteStatus};
use zeroize::Zeroizing;

pub use self::import::{FileCheck, MirrorImporter, SourceFile, StagedFile};
use self::tasks::BlockingMirror;
use crate::chunk_io::{ChunkSink, ChunkWriter};
use crate::cipher::generate_bytes;
use crate::directory::{MIRROR_DIRECTORY, MIRROR_KEY, build_file_path};
use crate::error::IoResultExt;
use crate::open_deposits::OpenDeposits;
use crate::{
    CatalogError, Catalogs, Changeset, CopyDescription, CopyStore, DataDirectory, Error, Table,
    platform,
};

/// The name of the document with the [`MirrorState`].
const MIRROR_STATE: &str = "mirror-state";

/// That document and its copy. Without the state, the files of a changed shard would be unlisted.
pub(crate) const STATE_DOCUMENTS: [&str; 2] = [MIRROR_STATE, "mirror-state-copy"];

/// The copies that are hidden or deleted, until their disk has taken that change.
pub const MIRROR_PENDING_HIDES: Table<ContentHash, ()> = Table::new("mirror-pending-hides");

/// The name of the document with the purges. It outlasts the state, the key and the copies.
pub const MIRROR_PURGES: &str = "mirror-purges";

/// The documents with the key of the copies, some of which may be the only ones.
pub(crate) const KEY_DOCUMENTS: [&str; 2] = [MIRROR_KEY, "mirror-key-copy"];

/// The free space, in bytes, below which a mirror starts no copy of a file.
const RESERVED_SPACE: u64 = 1 << 30;

/// Returns whether the data directory at `path` has a mirror that was never turned off.
pub fn has_mirror(path: &Path) -> bool {
    KEY_DOCUMENTS.iter().any(|name| build_file_path(path, name).exists())
        || !matches!(CopyStore::has_copy_files(&path.join(MIRROR_DIRECTORY)), Ok(false))
}

/// A node's mirror, which is off until it has a quota.
pub(crate) struct Mirror {
    quota_bytes: u64,
    /// The part of the quota that deposits take.
    pub(crate) reserved_bytes: u64,
    /// Whether the node has a custodian, and so must not be the first to offer its own catalog.
    pub(crate) has_custodian: bool,
    /// The `owner_data` of the copies that are completed from now on.
    generation: u64,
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
    failed_write_count: AtomicU64,
    /// The external changes of the stores that were unloaded, and one for each of those.
    earlier_change_count: AtomicU64,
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
    /// The device and the inode of the directory from which the copies were loaded.
    directory_id: Option<(u64, u64)>,
    state: Option<MirrorState>,
    /// The newest state, while its write has not succeeded.
    unsaved_state: Option<MirrorState>,
    /// The content of [`MIRROR_PURGES`].
    saved_purges: Option<MirrorState>,
    load_failure: Option<String>,
    /// The last write that failed. While it is set, the copies are not offered.
    write_failure: Option<String>,
    /// The keys of [`MIRROR_PENDING_HIDES`].
    pending_hides: BTreeSet<ContentHash>,
    /// The editions and shards. They may use the last free space, since they bring withdrawals.
    metadata_hashes: BTreeSet<ContentHash>,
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
            failed_write_count: AtomicU64::new(0),
            earlier_change_count: AtomicU64::new(0),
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
            generation: 0,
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

    /// Measures the free space again, and loads the copies unless that has succeeded. It also
    /// verifies some copies, and repeats the writes that have failed.
    pub(crate) fn check_disk(&mut self) {
        if self.quota_bytes > 0 {
            self.submit_job(|shared| {
                let result = shared.load_copies();
                shared.cache.lock().load_failure = result.as_ref().err().map(Error::to_string);
                result?;
                if shared.cache.lock().write_failure.is_some() {
                    shared.check_writes();
                }
                Ok(())
            });
        }
    }

    /// Returns why the copies cannot be loaded.
    pub(crate) fn get_load_failure(&self) -> Option<String> {
        self.shared.cache.lock().load_failure.clone()
    }

    /// Returns why the copies are not offered.
    pub(crate) fn get_write_failure(&self) -> Option<String> {
        self.shared.cache.lock().write_failure.clone()
    }

    /// Calls `notify` on another thread when all earlier changes have taken effect.
    pub(crate) fn notify_after_changes(&mut self, notify: impl FnOnce() + Send + 'static) {
        self.writer.submit(|_| notify());
    }

    /// Calls `notify` on another thread when the state and all earlier deletions would survive a
    /// power loss, or with the error that prevents that. It repeats those that have failed.
    pub(crate) fn flush_changes(
        &mut self,
        notify: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        let is_off = self.quota_bytes == 0;
        self.writer.submit(move |shared| {
            notify(if is_off { shared.destroy_copies() } else { shared.flush_changes() });
        });
    }

    fn submit_job(
        &mut self,
        job: impl FnOnce(&SharedMirror) -> Result<(), Error> + Send + 'static,
    ) {
        self.shared.job_count.fetch_add(1, Ordering::Relaxed);
        self.writer.submit(|shared| {
            log_failure(job(shared));
            shared.job_count.fetch_sub(1, Ordering::Release);
        });
    }

    fn update_copies(
        &mut self,
        update: impl FnOnce(&CopyStore) -> io::Result<()> + Send + 'static,
    ) {
        self.submit_job(|shared| shared.update_copies(update));
    }

    /// Reserves `size` bytes for the copy of `hash` at once, and queues `import`, which writes its
    /// chunks. Returns `None`, since the network has to supply none.
    fn start_import(
        &mut self,
        hash: ContentHash,
        size: u64,
        import: impl FnOnce(&CopyStore) -> io::Result<()> + Send + 'static,
    ) -> Option<Resume> {
        self.shared.get_copies()?.start_copy(hash, size)?;
        self.update_copies(import);
        None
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

    fn update_copies(
        &self,
        update: impl FnOnce(&CopyStore) -> io::Result<()>,
    ) -> Result<(), Error> {
        let Some(copies) = self.get_copies() else { return Ok(()) };
        let result = update(&copies).add_context("write in", copies.path());
        self.failed_write_count.fetch_add(result.is_err().into(), Ordering::Relaxed);
        // A failure may leave a row to write, and a success one to erase.
        if result.is_err() || !self.cache.lock().pending_hides.is_empty() {
            self.check_writes();
        }
        result
    }

    /// Offers or hides a copy.
    fn commit_copy(&self, file: FileInfo, is_offered: bool, generation: u64) -> Result<(), Error> {
        let state = if is_offered { CopyState::Offered } else { CopyState::Hidden };
        self.update_copies(|copies| {
            let description = describe_copy(copies, file, state, generation);
            copies.commit_copies(&[description])
        })
    }

    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy> {
        self.get_copies()?.get_description(hash).map(to_stored_copy)
    }

    fn save_state(&self, state: MirrorState) -> Result<(), Error> {
        let _replaced = self.cache.lock().unsaved_state.replace(state);
        self.write_state().inspect_err(|_| self.check_writes())
    }

    fn load_copies(&self) -> Result<(), Error> {
        let path = self.directory.path().join(MIRROR_DIRECTORY);
        self.check_mount(&path)?;
        if self.cache.lock().disk_bytes.is_none() {
            // A lower quota frees a full disk, and needs space itself. A mirror may never commit a row.
            self.directory.create_reserve();
            let mut copies = CopyStore::new(path.clone(), &*self.load_key(&path)?);
            // A file that was fetched again while its disk was absent keeps its generation.
            copies.keeps_min_owner_data = true;
            let mut pending_hides = BTreeSet::new();
            self.directory.visit_rows(MIRROR_PENDING_HIDES, |hash, ()| {
                pending_hides.insert(hash);
            })?;
            copies.set_pending_hides(pending_hides.clone());
            let copies = Arc::new(copies);
            let saved_purges: Option<MirrorState> =
                self.directory.load_replaceable(MIRROR_PURGES)?;
            let state = match self.directory.load_redundant(STATE_DOCUMENTS) {
                Err(Error::Damaged { .. }) => None,
                result => result?,
            };
            let state =
                state.into_iter().chain(saved_purges.clone()).reduce(MirrorState::merge_purges);
            // The disk may still refuse the writes that it refused before the start.
            let probe_result = copies.probe_writes().add_context("write in", &path);
            copies.set_suspended(probe_result.is_err());
            *self.cache.lock() = Cache {
                copies: Some(copies.clone()),
                state,
                saved_purges,
                pending_hides,
                ..Cache::default()
            };
            copies.load(&self.is_stopping).add_context("read", &path)?;
            self.cache.lock().directory_id = read_directory_id(&path);
            self.check_writes();
        }
        // This can load the copies of a disk that was absent, which the capacity must include.
        self.get_copies().inspect(|copies| copies.verify_next_copies());
        let written_bytes = self.get_copies().map_or(0, |copies| copies.sum_written_bytes());
        let disk_bytes = self.measure_free_space().saturating_add(written_bytes);
        self.cache.lock().disk_bytes = Some(disk_bytes.saturating_sub(RESERVED_SPACE));
        Ok(())
    }

    /// Unloads the copies if a disk was mounted at `path` or unmounted, so that the quota never counts
    /// files that are out of reach. Fails while that disk is absent.
    fn check_mount(&self, path: &Path) -> Result<(), Error> {
        let loaded_id = self.cache.lock().directory_id;
        if loaded_id.is_some() && loaded_id != read_directory_id(path) {
            log_failure(self.write_state());
            let change_count = self.get_copies().map_or(0, |it| it.get_external_change_count());
            self.earlier_change_count.fetch_add(change_count + 1, Ordering::Relaxed);
            *self.cache.lock() = Cache::default();
        }
        if self.directory.is_disk_unmounted(MIRROR_DIRECTORY) {
            let message = "its disk is not mounted; if that disk is gone for good, delete the file \
                `mirror.mounted.vesna` beside it";
            return Err(io::Error::other(message)).add_context("read", path);
        }
        Ok(())
    }

    /// Returns the stored key, or a new one if the directory at `path` has no copy under a lost one.
    fn load_key(&self, path: &Path) -> Result<Zeroizing<[u8; 32]>, Error> {
        match self.directory.load_redundant(KEY_DOCUMENTS) {
            Ok(Some(key)) => return Ok(Zeroizing::new(key)),
            Ok(None) | Err(Error::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
        if CopyStore::has_copy_files(path).add_context("read", path)? {
            return Err(CatalogError::MirrorKeyLost {
                path: self.directory.get_file_path(MIRROR_KEY),
            }
            .into());
        }
        let key = Zeroizing::new(generate_bytes().add_context("encrypt", self.directory.path())?);
        self.directory.save_redundant(KEY_DOCUMENTS, &*key).map(|()| key)
    }

    /// Writes `unsaved_state`, if there is one, and first its purges if they have changed.
    fn write_state(&self) -> Result<(), Error> {
        let Some(state) = self.cache.lock().unsaved_state.clone() else { return Ok(()) };
        let purges = state.extract_purges();
        if purges.is_some() && purges != self.cache.lock().saved_purges {
            self.directory.save(MIRROR_PURGES, &purges)?;
            self.cache.lock().saved_purges = purges;
        }
        self.directory.save_redundant(STATE_DOCUMENTS, &state)?;
        let _saved = self.cache.lock().unsaved_state.take();
        Ok(())
    }

    /// Repeats the writes that have failed, and offers the copies only if they all succeed.
    fn check_writes(&self) {
        let Some(copies) = self.get_copies() else { return };
        let result = (copies.flush_deletions().add_context("delete in", copies.path()))
            .and_then(|()| copies.write_pending_hides().add_context("write in", copies.path()))
            .and_then(|()| copies.probe_writes().add_context("write in", copies.path()))
            .and_then(|()| self.write_state());
        let result = result.and(self.save_pending_hides(copies.list_unwritten_retractions()));
        copies.set_suspended(result.is_err());
        self.cache.lock().write_failure = result.err().map(|error| error.to_string());
    }

    fn save_pending_hides(&self, hashes: BTreeSet<ContentHash>) -> Result<(), Error> {
        let (saved, mut changes) = (self.cache.lock().pending_hides.clone(), Changeset::default());
        saved.difference(&hashes).for_each(|hash| changes.delete(MIRROR_PENDING_HIDES, hash));
        hashes.difference(&saved).for_each(|hash| changes.put(MIRROR_PENDING_HIDES, hash, &()));
        self.directory.commit(changes)?;
        self.cache.lock().pending_hides = hashes;
        Ok(())
    }

    /// Fails if the capacity has fallen since a copy started, since the user's files come first.
    fn check_free_space(&self) -> io::Result<()> {
        if self.measure_free_space() < RESERVED_SPACE / 2 {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn flush_changes(&self) -> Result<(), Error> {
        let Some(copies) = self.get_copies() else { return Ok(()) };
        // The deletions go first, since they free a full disk.
        copies.flush_deletions().add_context("delete in", copies.path())?;
        self.write_state()
    }

    fn destroy_copies(&self) -> Result<(), Error> {
        *self.cache.lock() = Cache::default();
        // A data directory without a mirror has written none of the copies on a disk that is linked
        // into it. The state is destroyed last, so an interrupted call is finished.
        let mut names = KEY_DOCUMENTS.iter().chain(&STATE_DOCUMENTS);
        if !names.any(|name| self.directory.get_file_path(name).exists()) {
            return Ok(());
        }
        KEY_DOCUMENTS.iter().try_for_each(|name| self.directory.destroy_document(name))?;
        let path = self.directory.path().join(MIRROR_DIRECTORY);
        CopyStore::delete_directory(&path).add_context("delete", &path)?;
        let mut changes = Changeset::default();
        self.directory.visit_rows(MIRROR_PENDING_HIDES, |hash, ()| {
            changes.delete(MIRROR_PENDING_HIDES, &hash);
        })?;
        self.directory.commit(changes)?;
        // Release fb2d487 kept the purges in the state alone.
        let state: Option<MirrorState> = self.directory.load_replaceable(MIRROR_STATE)?;
        if let Some(purges) = state.as_ref().and_then(MirrorState::extract_purges)
            && !self.directory.get_file_path(MIRROR_PURGES).exists()
        {
            self.directory.save(MIRROR_PURGES, &purges)?;
        }
        STATE_DOCUMENTS.iter().rev().try_for_each(|name| self.directory.destroy_document(name))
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
        let copies = self.get_copies().ok_or(io::ErrorKind::NotFound)?;
        if !self.cache.lock().metadata_hashes.contains(hash) {
            self.check_free_space()?;
        }
        copies.write_chunk(hash, size, index, encoded_chunk).inspect_err(|_| self.check_writes())
    }
}

impl MirrorStorage for Mirror {
    fn get_space(&self) -> Option<Space> {
        let quota_bytes = Some(self.quota_bytes).filter(|&quota_bytes| quota_bytes > 0)?;
        let cache = self.shared.cache.lock();
        let allotted_bytes = quota_bytes.saturating_sub(self.reserved_bytes);
        Some(Space {
            quota_bytes,
            allotted_bytes,
            capacity_bytes: allotted_bytes.min(cache.disk_bytes?),
            used_bytes: cache.copies.as_ref()?.get_usage().used_bytes,
        })
    }

    fn is_busy(&self) -> bool {
        self.shared.job_count.load(Ordering::Acquire) > 0
    }

    fn get_external_change_count(&self) -> u64 {
        self.shared.earlier_change_count.load(Ordering::Relaxed)
            + self.shared.get_copies().map_or(0, |copies| copies.get_external_change_count())
    }

    fn get_failed_write_count(&self) -> u64 {
        self.shared.failed_write_count.load(Ordering::Relaxed)
    }

    fn set_generation(&mut self, generation: u64) {
        self.generation = generation;
    }

    fn load_state(&self) -> Option<MirrorState> {
        self.shared.cache.lock().state.clone()
    }

    fn count_files(&self) -> usize {
        self.shared.get_copies().map_or(0, |copies| copies.get_usage().file_count)
    }

    fn get_state(&self, hash: &ContentHash) -> Option<CopyState> {
        Some(self.shared.get_copies()?.get_description(hash)?.state)
    }

    fn count_partial_chunks(&self, hash: &ContentHash) -> u32 {
        self.shared.get_copies().map_or(0, |copies| copies.count_partial_chunks(hash))
    }

    fn start_copy(&mut self, hash: ContentHash, size: u64) -> Option<Resume> {
        // A node's own queries never reach it, and no other may have its deposits or its catalog yet.
        // The library is no source, since a copy of its file would stay offered after `share remove`.
        if let Some(deposit) = self.deposits.find_released(&hash)
            && deposit.get_description(&hash).is_some_and(|copy| copy.file.size == size)
        {
            return self.start_import(hash, size, move |copies| copies.import_copy(&deposit, hash));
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

    fn delete_copies(&mut self, hashes: Vec<ContentHash>) {
        self.submit_job(move |shared| {
            let delete = |hash| shared.update_copies(|copies| copies.delete_copy(hash));
            hashes.iter().map(delete).fold(Ok(()), Result::and)
        });
    }

    fn submit_task(&mut self, task: Task) {
        let generation = self.generation;
        self.submit_job(move |shared| {
            task(&mut BlockingMirror { shared, generation });
            Ok(())
        });
    }
}

impl CopyTable for Mirror {
    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy> {
        self.shared.find_copy(hash)
    }

    fn commit_copy(&mut self, file: FileInfo, is_offered: bool) {
        let generation = self.generation;
        self.submit_job(move |shared| shared.commit_copy(file, is_offered, generation));
    }

    fn delete_copy(&mut self, &hash: &ContentHash) {
        self.update_copies(move |copies| copies.delete_copy(&hash));
    }

    fn save_state(&mut self, state: &MirrorState) {
        let state = state.clone();
        self.submit_job(move |shared| shared.save_state(state));
    }
}

/// Returns the description of a complete copy. One that was never complete gets `generation`.
fn describe_copy(
    copies: &CopyStore,
    file: FileInfo,
    state: CopyState,
    generation: u64,
) -> CopyDescription {
    let complete = (copies.get_description(&file.hash))
        .filter(|copy| copy.state != CopyState::Partial || copy.is_damaged);
    let owner_data = complete.map_or(generation, |copy| copy.owner_data);
    CopyDescription { owner_data, ..CopyDescription::new(file, state) }
}

fn read_directory_id(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|metadata| platform::get_device_and_inode(&metadata))
}

fn to_stored_copy(description: CopyDescription) -> StoredCopy {
    let CopyDescription { file, state, owner_data, is_damaged, .. } = description;
    StoredCopy { file, state, generation: owner_data, is_damaged }
}

fn log_failure(result: Result<(), Error>) {
    if let Err(error) = result {
        tracing::warn!(kind = ?error.kind(), "cannot update the mirror");
    }
}
