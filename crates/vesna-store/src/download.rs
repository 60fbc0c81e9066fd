//! Downloads on disk, from the first chunk to the final name.

mod collection;
mod destination;
mod directories;
mod download_disk;
mod flusher;
mod mount_point;
mod operations;
mod partial;
mod publish;
mod records;
mod removal;
mod renames;
mod space;
mod stream;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use vesna_downloads::{SignedDirectory, Target};
use vesna_proto::{ContentHash, WriteError, WriteStatus};

pub use self::collection::expects_collection;
pub use self::destination::{Output, OutputKind, check_download_directory};
use self::directories::Directories;
use self::flusher::Flusher;
pub use self::mount_point::{check_mount_point, find_mount_point};
use self::operations::Operations;
use self::partial::{OpenPartials, PartialPaths};
pub(crate) use self::records::REQUEST_COMPLETIONS;
pub use self::records::{
    CheckScope, DOWNLOAD_OFFERS, DOWNLOAD_TOMBSTONES, DOWNLOADS, DayCount, DownloadInventory,
    DownloadOrigin, DownloadRecord, DownloadRecords, DownloadStat, InventoryFile, SeriesContent,
    StoredPath, Tombstone, TombstoneLocation,
};
use self::removal::RemovalBatch;
pub use self::stream::StreamBlock;
use crate::chunk_io::ChunkWriter;
use crate::directory::{PARTIAL_DIRECTORY, list_content_files};
use crate::event::{DownloadEvent, EventQueue};
use crate::library::Library;
use crate::{CopyStore, DataDirectory, Error, Event, ImportSource, JobQueue};

/// Enough that flushing a large file does not hold up the small ones.
const MAX_THREAD_COUNT: usize = 4;

/// How often a check looks for missing downloads that have returned, as from the trash.
const SEARCH_INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) struct DownloadStore {
    operations: Arc<Operations>,
    /// Where a target without an output path is saved.
    download_directory: PathBuf,
    writer: ChunkWriter<OpenPartials>,
    /// The jobs that hash nothing, so that a new download waits for no other to be verified.
    probes: JobQueue,
    /// The reads of streams.
    reads: JobQueue<ContentHash>,
    /// The checks of the completed files.
    checks: JobQueue,
    /// The renames of the files of signed collections.
    renames: JobQueue<u64>,
    /// When a check has last searched for all missing downloads.
    searched_at: Option<Instant>,
    jobs: Arc<JobQueue<ContentHash>>,
    /// The saves from removable disks, so that one that hangs leaves `jobs` their threads.
    imports: Arc<JobQueue<ContentHash>>,
    /// The batch that the next removal joins.
    open_removals: Option<Arc<RemovalBatch>>,
    flusher: Flusher,
}

impl DownloadStore {
    pub(crate) fn new(
        directory: DataDirectory,
        library: Arc<Library>,
        events: Arc<EventQueue>,
    ) -> Result<Self, Error> {
        let records = DownloadRecords::open(directory.clone(), library.clone(), events.clone())?;
        let writer = ChunkWriter::new(OpenPartials::new(directory.clone()));
        let flusher = Flusher::new(directory.clone());
        let operations = Arc::new(Operations {
            full_imports: Default::default(),
            import_sources: Default::default(),
            directories: Directories::new(directory.clone())?,
            directory,
            library,
            records,
            events,
            is_stopping: false.into(),
        });
        Ok(Self {
            operations,
            download_directory: PathBuf::new(),
            writer,
            probes: JobQueue::new("probe", 1),
            reads: JobQueue::new("stream", MAX_THREAD_COUNT),
            checks: JobQueue::new("check", 1),
            renames: JobQueue::new("rename", MAX_THREAD_COUNT),
            searched_at: None,
            jobs: JobQueue::new("download", MAX_THREAD_COUNT).into(),
            imports: JobQueue::new("import", MAX_THREAD_COUNT).into(),
            open_removals: None,
            flusher,
        })
    }

    pub(crate) fn records(&self) -> &Arc<DownloadRecords> {
        &self.operations.records
    }

    pub(crate) fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        self.writer.write_chunk(hash, size, index, encoded_chunk)?;
        self.flusher.add_chunk(*hash);
        Ok(())
    }

    pub(crate) fn poll_writes(&mut self, hash: &ContentHash) -> WriteStatus {
        let status = self.writer.poll_writes(hash);
        self.flusher.record_status(*hash, &status);
        status
    }

    pub(crate) fn count_unflushed_bytes(&self, hash: &ContentHash) -> u64 {
        self.flusher.count_unflushed_bytes(hash)
    }

    pub(crate) fn set_download_directory(&mut self, directory: &Path) {
        // The separator makes it a directory even while it does not exist.
        self.download_directory = directory.join("");
        self.operations.directories.set_download_directory(directory);
        let operations = self.operations.clone();
        self.probes.submit((), move || operations.directories.locate_download_disk());
    }

    pub(crate) fn create_output_check(
        &self,
    ) -> impl Fn(Option<&Path>) -> Result<Output, Error> + use<> {
        let (operations, default_path) = (self.operations.clone(), self.download_directory.clone());
        move |path| {
            let path = path.unwrap_or(&default_path);
            operations.directories.check_unreserved(path)?;
            operations.directories.locate_download_disk();
            operations.directories.check_disk(None, path)?;
            destination::check_disk_presence(&operations.records, path)?;
            destination::check_output_path(&operations.directory, path)
        }
    }

    pub(crate) fn check_files(&mut self, directories: Vec<SignedDirectory>) {
        let operations = self.operations.clone();
        let mut scope = CheckScope::Recent;
        if self.searched_at.is_none_or(|time| time.elapsed() >= SEARCH_INTERVAL) {
            self.searched_at = Some(Instant::now());
            scope = CheckScope::Missing;
        }
        self.checks.submit((), move || {
            operations.directories.locate_download_disk();
            operations.records.check_files(scope);
            let conflicts = directories.iter().map(|own| (own.id, operations.find_conflicts(own)));
            operations.report(DownloadEvent::Checked { conflicts: conflicts.collect() });
        });
    }

    pub(crate) fn rename_files(&mut self, directory: SignedDirectory, targets: Vec<Target>) {
        let operations = self.operations.clone();
        self.renames.submit(directory.id, move || {
            operations.rename_files(&directory.path, targets);
            let conflicts = operations.find_conflicts(&directory);
            operations.report(DownloadEvent::Renamed { id: directory.id, conflicts });
        });
    }

    pub(crate) fn add_import_source(&self, source: &Arc<ImportSource>) {
        let mut sources = self.operations.import_sources.lock();
        sources.retain(|other| other.strong_count() > 0);
        sources.push(Arc::downgrade(source));
    }

    pub(crate) fn is_importing(&self, hash: &ContentHash) -> bool {
        self.operations.find_import_source(hash).is_some()
    }

    /// Stores the chunks of the copy in `copies` as downloaded. The network provides any that fail.
    pub(crate) fn import_copy(&mut self, hash: ContentHash, copies: Arc<CopyStore>) {
        self.submit_job(hash, move |operations| {
            let _ = copies.read_copy(&hash, |copy| {
                partial::import_copy(&operations.directory, &hash, copy, &operations.is_stopping)
                    .inspect_err(|error| {
                        if crate::error::is_disk_full(error) {
                            operations.full_imports.lock().insert(hash);
                        }
                    })
            });
        });
    }

    /// With `uses_library`, a copy in the library takes the place of the transfer.
    pub(crate) fn recover(&mut self, mut target: Target, uses_library: bool) {
        let (hash, operations, jobs) = (target.hash, self.operations.clone(), self.jobs.clone());
        // The failures of an earlier attempt must not pause this one.
        self.writer.poll_writes(&hash);
        target.output_path.get_or_insert_with(|| self.download_directory.clone());
        let closed = self.close_partial(hash);
        self.probes.submit((), move || {
            let _ = closed.recv();
            if !jobs.has_job(&hash)
                && let Some(recovery) = operations.probe_content(&target, uses_library)
            {
                return operations.report_recovery(hash, recovery);
            }
            jobs.submit(hash, move || {
                let recovery = operations.recover(&target, uses_library);
                operations.report_recovery(hash, recovery);
            });
        });
    }

    pub(crate) fn publish(&mut self, mut target: Target, size: u64) {
        target.output_path.get_or_insert_with(|| self.download_directory.clone());
        let hash = target.hash;
        let save_file = move |operations: &Operations| {
            let id = target.id;
            let result = match operations.open_collection(&target, size) {
                Ok(Some((collection, content, vacant_directory))) => {
                    return operations.report(DownloadEvent::CollectionRead {
                        id,
                        collection,
                        content,
                        vacant_directory,
                    });
                }
                result => result.and_then(|_| operations.publish(&target, size)),
            };
            if result.is_err() {
                // The request reports all of its bytes as verified while it waits.
                let _ = PartialPaths::new(&operations.directory, &hash).flush_files();
            }
            operations.report(DownloadEvent::Published { id, result });
        };
        if self.is_importing(&hash) {
            let (imports, operations) = (self.imports.clone(), self.operations.clone());
            self.submit_job(hash, move |_| imports.submit(hash, move || save_file(&operations)));
        } else {
            self.submit_job(hash, save_file);
        }
        self.writer.submit(move |partials| partials.reserve_copy_space(hash, size));
    }

    pub(crate) fn reserve_directory(&self, path: PathBuf) {
        self.operations.directories.reserve_directory(path);
    }

    pub(crate) fn release_directory(&self, path: &Path) {
        self.operations.directories.release_directory(path);
    }

    pub(crate) fn discard(&mut self, hash: ContentHash) {
        self.submit_job(hash, move |operations| {
            PartialPaths::new(&operations.directory, &hash).delete_files()
        });
    }

    pub(crate) fn list_partials_except(
        &self,
        hashes: impl IntoIterator<Item = ContentHash>,
    ) -> Vec<PathBuf> {
        let directory = &self.operations.directory;
        let kept_paths: HashSet<PathBuf> = hashes
            .into_iter()
            .map(|hash| directory.get_content_path(PARTIAL_DIRECTORY, &hash))
            .collect();
        let paths = list_content_files(&directory.path().join(PARTIAL_DIRECTORY));
        paths.filter(|path| !kept_paths.contains(&path.with_extension(""))).collect()
    }

    /// Runs `job` when the queued chunks of `hash` are written, and its files are closed.
    fn submit_job(&mut self, hash: ContentHash, job: impl FnOnce(&Operations) + Send + 'static) {
        let (operations, closed) = (self.operations.clone(), self.close_partial(hash));
        self.jobs.submit(hash, move || {
            let _ = closed.recv();
            job(&operations);
        });
    }

    /// Returns a channel that disconnects when the queued chunks of `hash` are written.
    fn close_partial(&mut self, hash: ContentHash) -> mpsc::Receiver<()> {
        let (sender, receiver) = mpsc::channel();
        self.flusher.remove_download(&hash);
        self.writer.submit(move |partials| {
            partials.close_partial(&hash);
            drop(sender);
        });
        receiver
    }
}

impl Drop for DownloadStore {
    fn drop(&mut self) {
        self.operations.is_stopping.store(true, Ordering::Relaxed);
        self.operations.records.stop_hashing();
        self.checks.wait_until_idle();
        self.renames.wait_until_idle();
        self.jobs.wait_until_idle();
        self.imports.wait_until_idle();
    }
}

impl Operations {
    fn report(&self, event: DownloadEvent) {
        self.events.push(Event::Download(event));
    }
}
