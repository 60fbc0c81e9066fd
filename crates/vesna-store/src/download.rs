//! Downloads on disk, from the first chunk to the final name.

pub(crate) mod content_file;
mod jobs;
mod name;
mod partial;
mod publish;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use vesna_proto::{ContentHash, FileInfo, WriteError};

use self::jobs::JobQueue;
use self::partial::{Partial, PartialPaths};
pub use self::publish::Destination;
use self::publish::Publication;
use crate::directory::{PARTIAL_DIRECTORY, list_content_files};
use crate::error::is_disk_full;
use crate::event::EventQueue;
use crate::library::Library;
use crate::lru::Lru;
use crate::{DataDirectory, Error, Event};

/// Bounds what a power loss costs a running download. One flush of each file in this time is
/// negligible even on a hard disk.
const FLUSH_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Downloads {
    context: Arc<Context>,
    open_partials: Lru<Partial>,
    jobs: Arc<JobQueue>,
    /// The downloads that were written since `flushed_at`.
    unflushed: HashSet<ContentHash>,
    flushed_at: Instant,
}

/// What the jobs need.
struct Context {
    directory: DataDirectory,
    library: Arc<Library>,
    events: Arc<EventQueue>,
    is_stopping: AtomicBool,
}

impl Downloads {
    pub(crate) fn new(
        directory: DataDirectory,
        library: Arc<Library>,
        events: Arc<EventQueue>,
    ) -> Self {
        let context = Arc::new(Context { directory, library, events, is_stopping: false.into() });
        Self {
            context,
            open_partials: Lru::new(),
            jobs: Arc::default(),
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
        (self
            .open_partials
            .get_or_open(hash, || Partial::open(&self.context.directory, hash, size)))
        .and_then(|partial| partial.write_chunk(index, encoded_chunk))
        .map_err(
            |error| if is_disk_full(&error) { WriteError::DiskFull } else { WriteError::Failed },
        )?;
        self.unflushed.insert(*hash);
        if self.flushed_at.elapsed() >= FLUSH_INTERVAL {
            self.flush_partials();
        }
        Ok(())
    }

    /// Starts to flush the written downloads, but for those whose last flush is still running.
    fn flush_partials(&mut self) {
        self.flushed_at = Instant::now();
        for hash in self.unflushed.extract_if(|hash| !self.jobs.has_job(hash)) {
            let paths = PartialPaths::new(&self.context.directory, &hash);
            // After a failure the chunks are verified again, and are then fetched again.
            self.jobs.submit(hash, move || _ = paths.flush_files());
        }
    }

    pub(crate) fn recover(&mut self, hash: ContentHash) {
        if !self.jobs.has_job(&hash)
            && !PartialPaths::new(&self.context.directory, &hash).content.exists()
        {
            self.open_partials.remove(&hash);
            return self.context.events.push(Event::Recovered { hash, resume: None });
        }
        self.submit_job(hash, move |context| {
            let resume = partial::recover_chunks(&context.directory, &hash, &context.is_stopping);
            context.events.push(Event::Recovered { hash, resume });
        });
    }

    pub(crate) fn publish(&mut self, request: u64, file: FileInfo, destination: Destination) {
        self.submit_job(file.hash, move |context| {
            let result = context.publish(file, &destination);
            let is_published = result.is_ok();
            context.events.push(Event::Published { request, result });
            if is_published && let Err(error) = context.library.flush() {
                tracing::warn!(cause = %error.kind(), "cannot flush the library index");
            }
        });
    }

    pub(crate) fn discard(&mut self, hash: ContentHash) {
        self.submit_job(hash, move |context| {
            PartialPaths::new(&context.directory, &hash).delete_files()
        });
    }

    pub(crate) fn discard_except(&mut self, hashes: impl IntoIterator<Item = ContentHash>) {
        let directory = &self.context.directory;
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

    fn submit_job(&mut self, hash: ContentHash, job: impl FnOnce(&Context) + Send + 'static) {
        self.open_partials.remove(&hash);
        let context = self.context.clone();
        self.jobs.submit(hash, move || job(&context));
    }
}

impl Drop for Downloads {
    fn drop(&mut self) {
        self.context.is_stopping.store(true, Ordering::Relaxed);
        self.jobs.wait_until_idle();
    }
}

impl Context {
    /// Saves the partial download of `file` if that is complete, or else a copy from the library.
    fn publish(&self, mut file: FileInfo, destination: &Destination) -> Result<PathBuf, Error> {
        let source_name = std::mem::take(&mut file.name);
        file.name = name::sanitize_name(&source_name);
        let partial = PartialPaths::new(&self.directory, &file.hash);
        let publication = Publication {
            directory: &self.directory,
            file: &file,
            destination,
            is_cancelled: &self.is_stopping,
        };
        let mut tree_path = Some(partial.tree.as_path());
        let mut result = match partial.content.exists() {
            true => publication.move_from(&partial.content),
            false => Err(Error::ContentMismatch),
        };
        while matches!(result, Err(Error::ContentMismatch))
            && let Some(held) = self.library.find_file(&file.hash)
        {
            tree_path = None;
            result = publication.copy_from(&held.path);
            if matches!(result, Err(Error::ContentMismatch)) {
                self.library.report_corruption(&held.path);
            }
        }
        let path = result?;
        // Offering the file exactly as its source did gives this node no fingerprint.
        if !source_name.is_empty() {
            file.name = source_name;
        }
        if let Err(error) = self.library.add_download(&path, file, tree_path) {
            tracing::warn!(cause = %error.kind(), "cannot add a download to the library");
        }
        partial.delete_files();
        Ok(path)
    }
}
