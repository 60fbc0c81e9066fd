//! Downloads on disk, from the first chunk to the final name.

mod collection;
pub(crate) mod content_file;
mod destination;
mod directories;
mod moves;
mod name;
mod operations;
mod partial;
mod publish;
mod saved;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use vesna_downloads::{FileMove, Recovery, SavedFile, Target};
use vesna_proto::{ContentHash, WriteError, WriteStatus};

pub use self::collection::expects_collection;
use self::destination::Destination;
pub use self::destination::{OutputKind, check_download_directory};
use self::directories::Directories;
use self::operations::Operations;
use self::partial::{OpenPartials, PartialPaths};
pub use self::saved::{delete_saved_file, is_file_present};
use crate::chunk_io::ChunkWriter;
use crate::directory::{PARTIAL_DIRECTORY, list_content_files};
use crate::event::EventQueue;
use crate::library::Library;
use crate::{Collection, CopyStore, DataDirectory, Error, Event, JobQueue};

/// Bounds what a power loss costs a running download. One flush of each file in this time is
/// negligible even on a hard disk.
const FLUSH_INTERVAL: Duration = Duration::from_secs(5);

/// Enough that flushing a large file does not hold up the small ones.
const MAX_THREAD_COUNT: usize = 4;

pub(crate) struct Downloads {
    operations: Arc<Operations>,
    /// Where a target without an output path is saved.
    download_directory: PathBuf,
    writer: ChunkWriter<OpenPartials>,
    jobs: JobQueue<ContentHash>,
    /// The downloads that were written since `flushed_at`.
    unflushed: HashSet<ContentHash>,
    flushed_at: Instant,
}

/// The answer to an operation on a download.
#[derive(Debug)]
pub enum DownloadEvent {
    /// The answer to [`crate::Store::recover_download`].
    Recovered {
        /// The content.
        hash: ContentHash,
        /// What is stored of it.
        recovery: Recovery,
    },
    /// The answer to [`crate::Store::publish_download`].
    Published {
        /// The request.
        id: u64,
        /// The file, which now survives a power loss, and whether it did not exist before.
        result: Result<(SavedFile, bool), Error>,
    },
    /// The answer to [`crate::Store::publish_download`] for a valid collection.
    CollectionRead {
        /// The request.
        id: u64,
        /// The content.
        collection: Collection,
        /// An unused directory for its files, which is reserved until the caller releases it.
        vacant_directory: PathBuf,
    },
    /// The answer to [`crate::Store::move_downloads`]: each move with the place where its file now
    /// is, and why it got no further.
    Moved(Vec<(FileMove, Result<(), Error>)>),
    /// The answer to [`crate::Store::remove_download`].
    Removed {
        /// The request.
        id: u64,
        /// Whether everything was erased.
        result: Result<(), Error>,
    },
}

impl Downloads {
    pub(crate) fn new(
        directory: DataDirectory,
        library: Arc<Library>,
        events: Arc<EventQueue>,
    ) -> Self {
        let writer = ChunkWriter::new(OpenPartials::new(directory.clone()));
        let operations = Arc::new(Operations {
            directories: Directories::new(directory.clone()),
            directory,
            library,
            events,
            is_stopping: false.into(),
        });
        Self {
            operations,
            download_directory: PathBuf::new(),
            writer,
            jobs: JobQueue::new("download", MAX_THREAD_COUNT),
            unflushed: HashSet::new(),
            flushed_at: Instant::now(),
        }
    }

    pub(crate) fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        self.writer.write_chunk(hash, size, index, encoded_chunk)?;
        self.unflushed.insert(*hash);
        if self.flushed_at.elapsed() >= FLUSH_INTERVAL {
            self.flush_partials();
        }
        Ok(())
    }

    pub(crate) fn poll_writes(&mut self, hash: &ContentHash) -> WriteStatus {
        self.writer.poll_writes(hash)
    }

    /// Starts to flush the written downloads, but for those whose last flush is still running.
    fn flush_partials(&mut self) {
        self.flushed_at = Instant::now();
        for hash in self.unflushed.extract_if(|hash| !self.jobs.has_job(hash)) {
            let paths = PartialPaths::new(&self.operations.directory, &hash);
            // After a failure the chunks are verified again, and are then fetched again.
            self.jobs.submit(hash, move || _ = paths.flush_files());
        }
    }

    pub(crate) fn set_download_directory(&mut self, directory: &Path) {
        // The separator makes it a directory even while it does not exist.
        self.download_directory = directory.join("");
    }

    pub(crate) fn check_output_path(&self, path: Option<&Path>) -> Result<OutputKind, Error> {
        let path = path.unwrap_or(&self.download_directory);
        self.operations.directories.check_unreserved(path)?;
        destination::check_output_path(&self.operations.directory, path)
    }

    /// Stores the chunks of the copy in `copies` as downloaded. The network provides any that fail.
    pub(crate) fn import_copy(&mut self, hash: ContentHash, copies: Arc<CopyStore>) {
        self.submit_job(hash, move |operations| {
            let _ = copies.open_copy(&hash).and_then(|copy| {
                partial::import_copy(&operations.directory, &hash, &copy, &operations.is_stopping)
            });
        });
    }

    /// Answers at once if nothing needs hashing, so that a new download waits for no other.
    pub(crate) fn recover(&mut self, mut target: Target) {
        let (hash, operations) = (target.hash, &self.operations);
        // The failures of an earlier attempt must not pause this one.
        self.writer.poll_writes(&hash);
        target.output_path.get_or_insert_with(|| self.download_directory.clone());
        let is_new = || {
            let PartialPaths { content, tree } = PartialPaths::new(&operations.directory, &hash);
            !content.exists()
                && !tree.exists()
                && target.sibling_path.is_none()
                && Destination::resolve(&operations.directories, &target)
                    .iter_existing_paths()
                    .next()
                    .is_none()
        };
        if !self.jobs.has_job(&hash)
            && let Some(recovery) = operations
                .find_held_copy(&target)
                .or_else(|| is_new().then_some(Recovery::Partial(None)))
        {
            self.writer.submit(move |partials| partials.close_partial(&hash));
            return operations.report(DownloadEvent::Recovered { hash, recovery });
        }
        self.submit_job(hash, move |operations| {
            let held = operations.find_held_copy(&target);
            let recovery = held.unwrap_or_else(|| operations.recover(&target));
            operations.report(DownloadEvent::Recovered { hash, recovery });
        });
    }

    pub(crate) fn publish(&mut self, mut target: Target, size: u64) {
        target.output_path.get_or_insert_with(|| self.download_directory.clone());
        self.submit_job(target.hash, move |operations| {
            let id = target.id;
            let result = match operations.open_collection(&target, size) {
                Ok(Some((collection, vacant_directory))) => {
                    return operations.report(DownloadEvent::CollectionRead {
                        id,
                        collection,
                        vacant_directory,
                    });
                }
                result => result.and_then(|_| operations.publish(&target, size)),
            };
            operations.report(DownloadEvent::Published { id, result });
        });
    }

    pub(crate) fn reserve_directory(&self, path: PathBuf) {
        self.operations.directories.reserve_directory(path);
    }

    pub(crate) fn release_directory(&self, path: &Path) {
        self.operations.directories.release_directory(path);
    }

    pub(crate) fn move_files(&mut self, moves: Vec<FileMove>) {
        let Some(hash) = moves.first().map(|first| first.retracted_target.hash) else { return };
        let operations = self.operations.clone();
        self.jobs.submit(hash, move || {
            operations.report(DownloadEvent::Moved(operations.move_files(moves)));
        });
    }

    pub(crate) fn remove(
        &mut self,
        id: u64,
        hash: ContentHash,
        file: Option<SavedFile>,
        deletes_file: bool,
    ) {
        let operations = self.operations.clone();
        self.jobs.submit(hash, move || {
            let result = file.map_or(Ok(()), |file| operations.remove(&file, deletes_file));
            operations.report(DownloadEvent::Removed { id, result });
        });
    }

    pub(crate) fn discard(&mut self, hash: ContentHash) {
        self.submit_job(hash, move |operations| {
            PartialPaths::new(&operations.directory, &hash).delete_files()
        });
    }

    pub(crate) fn discard_except(&mut self, hashes: impl IntoIterator<Item = ContentHash>) {
        let directory = &self.operations.directory;
        let kept_paths: HashSet<PathBuf> = hashes
            .into_iter()
            .map(|hash| directory.get_content_path(PARTIAL_DIRECTORY, &hash))
            .collect();
        for path in list_content_files(&directory.path().join(PARTIAL_DIRECTORY)) {
            if !kept_paths.contains(&path.with_extension("")) {
                let _ = std::fs::remove_file(path);
            }
        }
    }

    /// Runs `job` when the queued chunks of `hash` are written, and its files are closed.
    fn submit_job(&mut self, hash: ContentHash, job: impl FnOnce(&Operations) + Send + 'static) {
        let (operations, (closed_sender, closed)) =
            (self.operations.clone(), mpsc::channel::<()>());
        self.writer.submit(move |partials| {
            partials.close_partial(&hash);
            drop(closed_sender);
        });
        self.jobs.submit(hash, move || {
            let _ = closed.recv();
            job(&operations);
        });
    }
}

impl Drop for Downloads {
    fn drop(&mut self) {
        self.operations.is_stopping.store(true, Ordering::Relaxed);
        self.jobs.wait_until_idle();
    }
}

impl Operations {
    fn report(&self, event: DownloadEvent) {
        self.events.push(Event::Download(event));
    }
}
