//! Reads files in parallel, and adds their hashes and tags to the scan's cache.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vesna_proto::tree::TreeBuilder;
use vesna_proto::{CHUNK_LEN, ContentHash};

use super::cache::{DESCRIPTION_VERSION, ScannedFile};
use super::file_stat::FileStat;
use super::log::MAX_BATCH_LEN;
use super::omission::is_transient;
use super::reader::OpenFile;
use super::state::AcceptedFile;
use super::status::Observation;
use super::tags::{AudioSearch, Disclosure, TagReader};
use super::writers::{WriteDescriptors, compute_settling_time};
use super::{Library, OmissionReason};
use crate::IndexProgress;
use crate::cipher::generate_bytes;
use crate::regular_file::open_regular_file;
use crate::tree_file::TreeFile;

/// One thread hashes faster than a SATA disk reads. More than four would only add seeks.
const MAX_THREAD_COUNT: usize = 4;

/// The work, in bytes, that justifies one more thread: a few milliseconds.
const BYTES_PER_THREAD: u64 = 16 << 20;

/// What opening and parsing a file costs, in bytes hashed in the same time.
const BYTES_PER_FILE: u64 = 64 << 10;

/// Small enough to stay in the CPU's cache between reading and hashing.
const BUFFER_LEN: usize = 16 * CHUNK_LEN;

/// The bytes that [`compute_file_hash`] reads between two checks for a cancellation.
const BLOCK_LEN: u64 = 4 << 20;

/// The longest time for which a hashed file is not in the cache, unless the next file takes longer.
const COMMIT_INTERVAL: Duration = Duration::from_millis(200);

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Sums the progress of several threads, and reports it at most every [`PROGRESS_INTERVAL`].
pub(super) struct Progress<'a> {
    report: &'a (dyn Fn(IndexProgress) + Sync),
    /// The sums, and when they were last reported.
    state: Mutex<(IndexProgress, Option<Instant>)>,
}

impl<'a> Progress<'a> {
    pub(super) fn new(report: &'a (dyn Fn(IndexProgress) + Sync)) -> Self {
        Self { report, state: Mutex::default() }
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut IndexProgress)) {
        let (progress, reported_at) = &mut *self.state.lock();
        change(progress);
        if reported_at.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL) {
            *reported_at = Some(Instant::now());
            (self.report)(*progress);
        }
    }

    pub(super) fn get_sums(&self) -> IndexProgress {
        self.state.lock().0
    }
}

/// An unread file, and what was known about its path when its turn came.
struct Job {
    path: Arc<OsStr>,
    stat: FileStat,
    entry: Option<AcceptedFile>,
    is_shared: bool,
    /// The cached file, if the size and the times say that its content is the same.
    previous: Option<ScannedFile>,
}

struct JobResult {
    file: ScannedFile,
    is_download: bool,
}

impl Job {
    fn path(&self) -> &Path {
        Path::new(&*self.path)
    }

    /// Fails if `file` is not in the state in which the scan found it.
    fn check_stat(&self, file: &File) -> io::Result<()> {
        if FileStat::new(&file.metadata()?).state() != self.stat.state() {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        Ok(())
    }
}

/// Runs `worker` on up to `thread_count` threads, the calling one included, and waits for them.
pub(super) fn run_workers(thread_name: &str, thread_count: usize, worker: impl Fn() + Sync) {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    thread::scope(|scope| {
        for _ in 1..thread_count.min(MAX_THREAD_COUNT).min(*CORE_COUNT) {
            // If a thread cannot start, the others do its part.
            let _ = thread::Builder::new().name(thread_name.into()).spawn_scoped(scope, &worker);
        }
        worker();
    });
}

impl Library {
    /// Reads those of `paths` that are unread, and returns when that is done or the library stops.
    pub(super) fn read_files(&self, paths: Vec<Arc<OsStr>>, progress: &Progress<'_>) {
        let jobs = paths.iter().filter_map(|path| self.create_job(path));
        let total_bytes: u64 =
            jobs.filter(|job| job.previous.is_none()).map(|job| job.stat.size).sum();
        if paths.is_empty() {
            return;
        }
        progress.update(|progress| progress.total_bytes += total_bytes);
        let work = total_bytes + paths.len() as u64 * BYTES_PER_FILE;
        let thread_count = paths.len().min(work.div_ceil(BYTES_PER_THREAD) as usize);
        let writers = WriteDescriptors::list_all();
        let _trees = self.cache.retain_trees();
        let paths = Mutex::new(paths.into_iter());
        run_workers("hash", thread_count, || {
            self.run_worker(std::iter::from_fn(|| paths.lock().next()), &writers, progress);
        });
    }

    /// Hashes the file at `path` and stores its tree, whatever the rules say. It reads no tags, and
    /// changes no slot.
    pub(super) fn read_named_file(&self, path: &Path) -> io::Result<ScannedFile> {
        let stat = FileStat::read(path).ok_or(io::ErrorKind::NotFound)?;
        thread::sleep(compute_settling_time(stat));
        if WriteDescriptors::list_all().contains_file(path) {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        let path = path.as_os_str().into();
        let job = Job { path, stat, entry: None, is_shared: false, previous: None };
        Ok(self
            .run_job(&job, &mut Vec::new(), &mut TagReader::default(), &Progress::new(&|_| {}))?
            .file)
    }

    fn create_job(&self, path: &Arc<OsStr>) -> Option<Job> {
        let table = self.table.read();
        let slot = table.find_by_path(path)?;
        let Observation::Unread(unread) = &slot.facts.observation else { return None };
        let (stat, entry) = (unread.stat, slot.facts.entry);
        let previous = (slot.facts.scanned.as_ref())
            .filter(|old| old.stat.version() == stat.version() && !old.stat.was_touched(&stat));
        Some(Job {
            path: slot.path.clone(),
            stat,
            entry,
            is_shared: table.rules().find_share(slot.path()).is_some(),
            previous: previous.cloned(),
        })
    }

    fn run_worker(
        &self,
        paths: impl Iterator<Item = Arc<OsStr>>,
        writers: &WriteDescriptors,
        progress: &Progress<'_>,
    ) {
        let mut buffer = Vec::new();
        let mut tag_reader = TagReader::default();
        let mut batch = Vec::new();
        let mut committed_at = Instant::now();
        for path in paths.take_while(|_| !self.schedule.is_stopping()) {
            let Some(job) = self.create_job(&path) else { continue };
            let result = if job.previous.is_none() && writers.contains_file(job.path()) {
                Err(io::ErrorKind::ResourceBusy.into())
            } else {
                self.run_job(&job, &mut buffer, &mut tag_reader, progress)
            };
            progress.update(|progress| progress.indexed_file_count += u64::from(result.is_ok()));
            let result = result.map_err(|error| self.classify_error(job.path(), &error));
            batch.push((job, result));
            if batch.len() == MAX_BATCH_LEN || committed_at.elapsed() >= COMMIT_INTERVAL {
                self.commit_results(std::mem::take(&mut batch));
                committed_at = Instant::now();
            }
        }
        self.commit_results(batch);
    }

    /// Returns why the file at `path` is left out after `error`, and schedules any retry.
    fn classify_error(&self, path: &Path, error: &io::Error) -> OmissionReason {
        tracing::debug!(cause = %error.kind(), "cannot index a file");
        let has_changed =
            matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::NotFound);
        if has_changed || is_transient(error) {
            self.schedule.request_retry(path);
        }
        if crate::error::is_disk_full(error) {
            OmissionReason::DataDiskFull
        } else if has_changed {
            OmissionReason::BeingWritten
        } else {
            OmissionReason::Unreadable
        }
    }

    /// Drops each result whose file a scan has seen in another state since.
    fn commit_results(&self, results: Vec<(Job, Result<JobResult, OmissionReason>)>) {
        self.update_table(results, |table, (job, result)| {
            let observation = table.find_by_path(&job.path).map(|slot| &slot.facts.observation);
            let Some(Observation::Unread(unread)) = observation else { return };
            if unread.stat.state() != job.stat.state() {
                return;
            }
            match result {
                Ok(result) => table.insert_scanned_file(result.file, |facts| {
                    facts.observation = Observation::Current;
                    facts.is_download = result.is_download;
                }),
                Err(reason) => table.update_slot(&job.path, |facts| {
                    if let Observation::Unread(unread) = &mut facts.observation {
                        unread.reason = Some(reason);
                    }
                }),
            }
        });
        self.append_cache_records();
        self.announce_changes();
    }

    fn run_job(
        &self,
        job: &Job,
        buffer: &mut Vec<u8>,
        tag_reader: &mut TagReader,
        progress: &Progress<'_>,
    ) -> io::Result<JobResult> {
        let content = open_regular_file(job.path())?;
        job.check_stat(&content)?;
        let is_intact = |previous: &ScannedFile| {
            (previous.stat.state() == job.stat.state() && previous.has_current_tags())
                || OpenFile::open(previous.clone(), &self.cache)
                    .is_ok_and(|mut open| open.verify_sample())
        };
        let mut file = match job.previous.clone().filter(is_intact) {
            Some(previous) => ScannedFile { stat: job.stat, ..previous },
            None => {
                if job.previous.is_some() {
                    progress.update(|progress| progress.total_bytes += job.stat.size);
                }
                let hash = self.hash_and_store_tree(job, &content, buffer, progress)?;
                ScannedFile::new(job.path.clone(), hash, job.stat)
            }
        };
        let entry = job.entry.filter(|entry| entry.hash == file.hash());
        let is_download =
            entry.is_none() && (!job.is_shared || self.is_download(job.path(), Some(&file.hash())));
        // The tag parser reads a stranger's file only once the user has accepted it.
        if !is_download && !file.has_current_tags() {
            let search = if entry.is_none() { AudioSearch::Whole } else { AudioSearch::Trailer };
            let is_stopping = || self.schedule.is_stopping();
            let (tags, disclosures) =
                tag_reader.read_metadata(job.path(), job.stat, search, is_stopping)?;
            file.tags = tags;
            file.needs_review = disclosures.iter().any(Disclosure::needs_review);
            file.description_version = DESCRIPTION_VERSION;
        }
        job.check_stat(&content)?;
        Ok(JobResult { file, is_download })
    }

    /// Hashes the file at `path` and stores its tree. It reads no tags.
    pub(super) fn read_held_file(&self, path: &Path) -> io::Result<ScannedFile> {
        let content = open_regular_file(path)?;
        let stat = FileStat::new(&content.metadata()?);
        let job = Job {
            path: path.as_os_str().into(),
            stat,
            entry: None,
            is_shared: false,
            previous: None,
        };
        let hash =
            self.hash_and_store_tree(&job, &content, &mut Vec::new(), &Progress::new(&|_| {}))?;
        Ok(ScannedFile::new(job.path, hash, stat))
    }

    fn hash_and_store_tree(
        &self,
        job: &Job,
        content: &File,
        buffer: &mut Vec<u8>,
        progress: &Progress<'_>,
    ) -> io::Result<ContentHash> {
        let mut temporary_path = None;
        let mut tree = None;
        if job.stat.has_stored_tree() {
            let path = self.cache.get_tree_path(&ContentHash(generate_bytes()?));
            let path = temporary_path.insert(tempfile::TempPath::try_from_path(path)?);
            tree = Some(TreeFile::create(path, job.stat.size, self.directory.cipher())?);
        }
        let hash = self.hash_content(content, job.stat.size, tree, buffer, progress);
        job.check_stat(content)?;
        let hash = hash?;
        if let Some(temporary_path) = temporary_path {
            self.cache.install_tree(&temporary_path, &hash)?;
        }
        Ok(hash)
    }

    /// Returns the hash of the `size` bytes of `content`, and writes their nodes to `tree`.
    fn hash_content(
        &self,
        mut content: &File,
        size: u64,
        mut tree: Option<TreeFile>,
        buffer: &mut Vec<u8>,
        progress: &Progress<'_>,
    ) -> io::Result<ContentHash> {
        let mut builder = TreeBuilder::new(size);
        let mut nodes = Vec::new();
        let mut remaining_len = size;
        let mut written_node_count = 0;
        while !self.schedule.is_stopping() {
            let block_len = remaining_len.min(BUFFER_LEN as u64);
            buffer.resize(block_len as usize, 0);
            content.read_exact(buffer)?;
            remaining_len -= block_len;
            let chunks = buffer.chunks(CHUNK_LEN).chain((size == 0).then_some(&[][..]));
            let hash = chunks.filter_map(|chunk| builder.push_chunk(chunk, &mut nodes)).last();
            progress.update(|progress| progress.hashed_bytes += block_len);
            if hash.is_some() || size_of_val(nodes.as_slice()) >= BUFFER_LEN / 4 {
                if let Some(tree) = &mut tree {
                    tree.write_nodes(written_node_count, &mut nodes)?;
                }
                written_node_count += nodes.len() as u32;
                nodes.clear();
            }
            if let Some(hash) = hash {
                return Ok(hash);
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    }
}

/// Returns the hash of the file at `path`. It fails once `is_cancelled` returns true.
pub(crate) fn compute_file_hash(
    path: &Path,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<ContentHash> {
    let (file, mut hasher) = (crate::regular_file::open_untracked(path)?, blake3::Hasher::new());
    for _ in 0..file.metadata()?.len().div_ceil(BLOCK_LEN) {
        if is_cancelled() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        hasher.update_reader((&file).take(BLOCK_LEN))?;
    }
    Ok(ContentHash(hasher.finalize().into()))
}
