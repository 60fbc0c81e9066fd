//! Reads new and changed files in parallel, and adds them to the index.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vesna_proto::tree::TreeBuilder;
use vesna_proto::{CHUNK_LEN, ContentHash};

use super::entry::{Entry, Record};
use super::fingerprint::Subject;
use super::index::Index;
use super::job::{Job, Work};
use super::log::MAX_BATCH_LEN;
use super::open::open_regular_file;
use super::reader::OpenFile;
use super::report::Reporter;
use super::restrictions::Verdict;
use super::sketch::MIN_SKETCHED_LEN;
use super::tags::{self, Disclosure};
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

/// Runs a job with a thread's buffer. Returns its entry, and the job if that is its final result.
type RunJob<'a> = dyn Fn(Job, &mut Vec<u8>) -> Option<(Entry, Option<Job>)> + Sync + 'a;

pub(super) struct Hashing<'a> {
    pub(super) index: &'a Index,
    pub(super) is_cancelled: &'a AtomicBool,
    pub(super) reporter: &'a Reporter<'a>,
}

impl Hashing<'_> {
    /// Returns when all `jobs` are done or `is_cancelled` is set.
    pub(super) fn run_jobs(&self, mut jobs: Vec<Job>) {
        // No new file is offered before all withdrawn content is known.
        let withdrawn = jobs.extract_if(.., |job| matches!(job.work, Work::Withdraw(_))).collect();
        self.run_in_parallel(withdrawn, &|job, buffer| {
            if let Err(error) = self.withdraw_file(&job, buffer) {
                self.reporter.classify_error(&error);
            }
            None
        });
        // After a failure, the changes stay queued, and the end of the scan reports it.
        let _ = self.index.flush();
        // Known files are next, because each takes far less time to be offered again.
        let sampled = jobs.extract_if(.., |job| job.work != Work::Hash).collect();
        jobs.shrink_to_fit();
        let (hashed, verified) = (Mutex::new(jobs), Mutex::new(Vec::new()));
        self.run_in_parallel(sampled, &|mut job, _| match self.sample_file(&job) {
            Some(entry) if job.work == Work::Sample => Some((entry, Some(job))),
            Some(entry) => {
                verified.lock().push(job);
                Some((entry, None))
            }
            None => {
                let extra_len = job.stamp.size - job.count_bytes_to_hash();
                self.reporter.report_progress(&job, &|progress| progress.total_bytes += extra_len);
                job.work = Work::Hash;
                hashed.lock().push(job);
                None
            }
        });
        let mut jobs = hashed.into_inner();
        if jobs.iter().any(|job| job.is_new_content && job.share_index.is_some()) {
            // The entry of a download that was moved or touched is outdated until its job has run.
            self.index_files(jobs.extract_if(.., |job| job.share_index.is_none()).collect());
            self.store_missing_sketches();
        }
        jobs.extend(verified.into_inner());
        self.index_files(jobs);
    }

    fn index_files(&self, jobs: Vec<Job>) {
        self.run_in_parallel(jobs, &|job, buffer| match self.index_file(&job, buffer) {
            Ok(entry) => Some((entry, Some(job))),
            Err(error) => {
                self.reporter.report_result(&job, Some(self.reporter.classify_error(&error)));
                None
            }
        });
    }

    /// A new file is compared only once, so each restriction needs its sketch before that.
    fn store_missing_sketches(&self) {
        let is_cancelled = || self.is_cancelled.load(Ordering::Relaxed);
        let paths = self.index.list_unsketched_paths().into_iter().take_while(|_| !is_cancelled());
        for entry in paths.filter_map(|path| self.index.get_entry(&path)) {
            // An unreadable file must not block the others. The indexer tries it again.
            let _ = self.index.store_sketch(&entry, is_cancelled);
        }
    }

    fn run_in_parallel(&self, jobs: Vec<Job>, run_job: &RunJob<'_>) {
        let work: u64 = jobs.iter().map(|job| job.count_bytes_to_hash() + BYTES_PER_FILE).sum();
        let thread_count = (thread::available_parallelism().map_or(1, usize::from))
            .min(MAX_THREAD_COUNT)
            .min(jobs.len())
            .min(work.div_ceil(BYTES_PER_THREAD) as usize);
        let jobs = Mutex::new(jobs.into_iter());
        let run_worker = || self.run_worker(std::iter::from_fn(|| jobs.lock().next()), run_job);
        thread::scope(|scope| {
            for _ in 1..thread_count {
                // If a thread cannot start, the others do its share.
                let _ = thread::Builder::new().name("hash".into()).spawn_scoped(scope, run_worker);
            }
            run_worker();
        });
    }

    fn run_worker(&self, jobs: impl Iterator<Item = Job>, run_job: &RunJob<'_>) {
        let mut buffer = Vec::new();
        let mut batch = Vec::new();
        let mut committed_at = Instant::now();
        for job in jobs.take_while(|_| !self.is_cancelled.load(Ordering::Relaxed)) {
            batch.extend(run_job(job, &mut buffer));
            if batch.len() == MAX_BATCH_LEN || committed_at.elapsed() >= COMMIT_INTERVAL {
                self.commit_results(std::mem::take(&mut batch));
                committed_at = Instant::now();
            }
        }
        self.commit_results(batch);
    }

    fn commit_results(&self, results: Vec<(Entry, Option<Job>)>) {
        let (records, jobs): (Vec<_>, Vec<_>) =
            results.into_iter().map(|(entry, job)| (Record::from_entry(entry), job)).unzip();
        self.index.commit_results(records);
        for job in jobs.iter().flatten() {
            let reason =
                self.index.table.read().find_by_path(&job.path).and_then(|(_, slot)| slot.reason);
            self.reporter.report_result(job, reason);
        }
    }

    fn withdraw_file(&self, job: &Job, buffer: &mut Vec<u8>) -> io::Result<()> {
        let Work::Withdraw(id) = job.work else { return Ok(()) };
        let file = open_regular_file(job.path())?;
        let hash = self.hash_file(&file, job, None, buffer)?;
        // The user may have approved a copy of a file that lacks only its sketch.
        let is_marked = self.index.restrictions.read().has_mark(id, Subject::State(job.stamp));
        if !is_marked
            && self.index.table.read().find_by_hash(&hash).any(|slot| slot.reason.is_none())
        {
            self.reporter.request_retry();
        }
        let is_cancelled = || self.is_cancelled.load(Ordering::Relaxed);
        // The tag parser does not read a download that the user has not shared.
        let is_unreviewed_edit = {
            let restrictions = self.index.restrictions.read();
            restrictions.is_unreviewed_edit(job.stamp)
                && restrictions.find_ids(Verdict::Downloaded, [Subject::Content(hash)]).is_empty()
        };
        let needs_review = is_unreviewed_edit
            && tags::read_metadata(&file, job.path(), true).1.iter().any(Disclosure::needs_review);
        self.index.update_restrictions(&job.path, Some(hash), |restrictions| {
            if needs_review {
                restrictions.require_metadata_review(hash, job.stamp.size);
            }
            // The user may have named the file again while it was hashed.
            if !is_marked && !is_cancelled() {
                restrictions.withdraw_content(id, hash, job.stamp);
            }
        });
        job.check_stamp(&file)?;
        if job.stamp.size >= MIN_SKETCHED_LEN && !is_cancelled() {
            self.index
                .store_sketch(&Entry::new(job.path.clone(), hash, job.stamp), is_cancelled)?;
            self.index.update_restrictions(&job.path, None, |restrictions| {
                restrictions.add_mark(id, Subject::SketchedState(job.stamp));
            });
        }
        Ok(())
    }

    /// Returns the new entry for a file whose sample and tags agree with its old entry.
    fn sample_file(&self, job: &Job) -> Option<Entry> {
        let previous = self.index.get_entry(&job.path)?;
        let file = open_regular_file(job.path()).ok()?;
        let is_intact = OpenFile::open(previous.clone(), self.index).ok()?.verify_sample();
        let entry = job.describe_file(&file, previous.hash(), self.index);
        let has_same_tags = !previous.has_current_tags()
            || !entry.has_current_tags()
            || previous.tags == entry.tags;
        (is_intact && has_same_tags && job.check_stamp(&file).is_ok()).then_some(entry)
    }

    /// Hashes the file of `job`, and returns its entry.
    fn index_file(&self, job: &Job, buffer: &mut Vec<u8>) -> io::Result<Entry> {
        let file = open_regular_file(job.path())?;
        job.check_stamp(&file)?;
        let temporary_path = match job.stamp.has_stored_tree() {
            true => Some(self.index.get_tree_path(&ContentHash(generate_bytes()?))),
            false => None,
        };
        let temporary_path = temporary_path.map(tempfile::TempPath::try_from_path).transpose()?;
        let hash = self.hash_file(&file, job, temporary_path.as_deref(), buffer);
        job.check_stamp(&file)?;
        let hash = hash?;
        if let Some(temporary_path) = temporary_path {
            self.index.install_tree(&temporary_path, &hash)?;
        }
        let is_cancelled = || self.is_cancelled.load(Ordering::Relaxed);
        let similar_id = self.index.check_similarity(job, &file, hash, is_cancelled)?;
        let related_withdrawal = job.related_withdrawal.or(similar_id);
        let job = Job { path: job.path.clone(), related_withdrawal, ..*job };
        Ok(job.describe_file(&file, hash, self.index))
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
            self.reporter.report_progress(job, &|progress| progress.hashed_bytes += block_len);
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
