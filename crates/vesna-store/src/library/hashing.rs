//! Hashes files in parallel and adds them to the index.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vesna_proto::tree::TreeBuilder;
use vesna_proto::{CHUNK_LEN, ContentHash};

use super::entry::{Entry, Stamp};
use super::index::Index;
use super::log::{MAX_BATCH_LEN, Record};
use super::scan::Job;
use super::tags;
use crate::Progress;
use crate::directory::generate_bytes;
use crate::tree_file::TreeFile;

/// One thread hashes faster than a SATA disk reads. More than four would only add seeks.
const MAX_THREAD_COUNT: usize = 4;

/// The work, in bytes, that justifies one more thread: a few milliseconds.
const BYTES_PER_THREAD: u64 = 16 << 20;

/// What opening and parsing a file costs, in bytes hashed in the same time.
const BYTES_PER_FILE: u64 = 64 << 10;

/// Small enough to stay in the CPU's cache between reading and hashing.
const BUFFER_LEN: usize = 16 * CHUNK_LEN;

/// The longest time for which a hashed file is neither searchable nor in the log, unless the next
/// file takes longer.
const COMMIT_INTERVAL: Duration = Duration::from_millis(200);

/// Applies a change to the progress of a share, given by its position among the roots.
pub(super) type ReportProgress<'a> = dyn Fn(usize, &dyn Fn(&mut Progress)) + Sync + 'a;

pub(super) struct Hashing<'a> {
    pub(super) index: &'a Index,
    pub(super) is_cancelled: &'a AtomicBool,
    pub(super) report_progress: &'a ReportProgress<'a>,
}

impl Hashing<'_> {
    /// Returns when all `jobs` are done or `is_cancelled` is set.
    pub(super) fn run_jobs(&self, jobs: Vec<Job>) {
        let work: u64 = jobs.iter().map(|job| job.stamp.size + BYTES_PER_FILE).sum();
        let thread_count = (thread::available_parallelism().map_or(1, usize::from))
            .min(MAX_THREAD_COUNT)
            .min(jobs.len())
            .min(work.div_ceil(BYTES_PER_THREAD) as usize);
        let jobs = Mutex::new(jobs.into_iter());
        let run_worker = || self.run_worker(std::iter::from_fn(|| jobs.lock().next()));
        thread::scope(|scope| {
            for _ in 1..thread_count {
                // If a thread cannot start, the others do its share.
                let _ = thread::Builder::new().name("hash".into()).spawn_scoped(scope, run_worker);
            }
            run_worker();
        });
    }

    fn run_worker(&self, jobs: impl Iterator<Item = Job>) {
        let mut buffer = Vec::new();
        let mut batch = Vec::new();
        let mut committed_at = Instant::now();
        for job in jobs {
            let result = self.index_file(&job, &mut buffer);
            if self.is_cancelled.load(Ordering::Relaxed) {
                break;
            }
            self.report(&job, &|progress| match result {
                Ok(_) => progress.indexed_file_count += 1,
                Err(_) => progress.skipped_file_count += 1,
            });
            match result {
                Ok(record) => batch.push(record),
                Err(error) => tracing::debug!(cause = %error.kind(), "cannot index a file"),
            }
            if batch.len() == MAX_BATCH_LEN || committed_at.elapsed() >= COMMIT_INTERVAL {
                self.index.commit(batch.drain(..));
                committed_at = Instant::now();
            }
        }
        self.index.commit(batch);
    }

    fn index_file(&self, job: &Job, buffer: &mut Vec<u8>) -> io::Result<Record> {
        let path = Path::new(&*job.path);
        let check_stamp = |stamp: Option<Stamp>| match stamp.map(|stamp| stamp.identity()) {
            Some(identity) if identity == job.stamp.identity() => Ok(()),
            _ => Err(io::Error::from(io::ErrorKind::ResourceBusy)),
        };
        // The first check keeps a named pipe from being opened. The second finds a file that was
        // written to, or replaced by a symbolic link, in the meantime.
        check_stamp(Stamp::read(path))?;
        let file = File::open(path)?;
        let temporary_path = match job.stamp.has_stored_tree() {
            true => Some(self.index.get_tree_path(&ContentHash(generate_bytes()?))),
            false => None,
        };
        let temporary_path = temporary_path.map(tempfile::TempPath::try_from_path).transpose()?;
        let hash = self.hash_file(&file, job, temporary_path.as_deref(), buffer)?;
        check_stamp(Some(Stamp::new(&file.metadata()?)))?;

        let previous = (self.index.catalog.read().find_by_path(&job.path))
            .map(|(_, slot)| slot.entry.clone())
            .filter(|entry| entry.hash() == hash && entry.download_name.is_some());
        let (tags, download_name) = match previous {
            Some(download) => (download.tags, download.download_name),
            None if job.share.is_some() => (tags::read_tags(&file, path), None),
            // The user has saved something else over a download, and never chose to share that.
            None => return Ok(Record::Remove(job.path.clone())),
        };
        if let Some(temporary_path) = temporary_path {
            self.index.install_tree(&temporary_path, &hash)?;
        }
        let path = job.path.clone();
        Ok(Record::from_entry(Entry { path, hash: hash.0, stamp: job.stamp, tags, download_name }))
    }

    /// Returns the hash of `file`, and writes its tree to `tree_path`.
    fn hash_file(
        &self,
        mut file: &File,
        job: &Job,
        tree_path: Option<&Path>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<ContentHash> {
        let size = job.stamp.size;
        let cipher = self.index.directory.cipher();
        let mut tree = tree_path.map(|path| TreeFile::create(path, size, cipher)).transpose()?;
        let mut builder = TreeBuilder::new(size);
        let mut nodes = Vec::new();
        let (mut remaining_len, mut written_node_count) = (size, 0);
        while !self.is_cancelled.load(Ordering::Relaxed) {
            let block_len = remaining_len.min(BUFFER_LEN as u64);
            buffer.resize(block_len as usize, 0);
            file.read_exact(buffer)?;
            remaining_len -= block_len;
            let chunks = buffer.chunks(CHUNK_LEN).chain((size == 0).then_some(&[][..]));
            let hash = chunks.filter_map(|chunk| builder.push_chunk(chunk, &mut nodes)).last();
            self.report(job, &|progress| progress.hashed_bytes += block_len);
            if let Some(tree) = &mut tree
                && (hash.is_some() || size_of_val(nodes.as_slice()) >= BUFFER_LEN / 4)
            {
                tree.write_nodes(written_node_count, &mut nodes)?;
                written_node_count += nodes.len() as u32;
                nodes.clear();
            }
            if let Some(hash) = hash {
                return Ok(hash);
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    }

    fn report(&self, job: &Job, change: &dyn Fn(&mut Progress)) {
        if let Some(share) = job.share {
            (self.report_progress)(share, change);
        }
    }
}
