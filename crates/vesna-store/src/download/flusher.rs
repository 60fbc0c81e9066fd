//! Flushes the running downloads, and counts the chunks that a power loss would still undo.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use vesna_proto::{CHUNK_LEN, ContentHash, WriteStatus};

use super::partial::PartialPaths;
use crate::{DataDirectory, JobQueue};

/// The time from the end of one flush of a download, or from its first chunk, to its next flush.
/// Progress counts only flushed chunks, and is reported once a second.
const FLUSH_INTERVAL: Duration = Duration::from_millis(750);

/// Enough that flushing a fast download does not hold up the progress of the others.
const MAX_THREAD_COUNT: usize = 4;

pub(super) struct Flusher {
    directory: DataDirectory,
    downloads: HashMap<ContentHash, FlushState>,
    jobs: JobQueue<ContentHash>,
}

struct FlushState {
    /// The chunks that are queued or written, and have neither failed nor been flushed.
    chunk_count: u32,
    /// Those of `chunk_count` that were written at the last status.
    unflushed_count: u32,
    due_time: Instant,
    /// The running flush, which sends the number of chunks that it has made durable.
    receiver: Option<mpsc::Receiver<u32>>,
}

impl Flusher {
    pub(super) fn new(directory: DataDirectory) -> Self {
        let jobs = JobQueue::new("flush", MAX_THREAD_COUNT);
        Self { directory, downloads: HashMap::new(), jobs }
    }

    /// Counts a chunk of `hash` that the writer has queued.
    pub(super) fn add_chunk(&mut self, hash: ContentHash) {
        let create_state = || FlushState {
            chunk_count: 0,
            unflushed_count: 0,
            due_time: Instant::now() + FLUSH_INTERVAL,
            receiver: None,
        };
        self.downloads.entry(hash).or_insert_with(create_state).chunk_count += 1;
    }

    /// Counts the written chunks of `hash` by the writer's `status`, and starts a flush that is due.
    pub(super) fn record_status(&mut self, hash: ContentHash, status: &WriteStatus) {
        let Some(state) = self.downloads.get_mut(&hash) else { return };
        let mut finished_count = status.failures.len() as u32;
        if let Some(flushed_count) =
            state.receiver.as_ref().and_then(|receiver| receiver.try_recv().ok())
        {
            finished_count += flushed_count;
            state.receiver = None;
            state.due_time = Instant::now() + FLUSH_INTERVAL;
        }
        state.chunk_count = state.chunk_count.saturating_sub(finished_count);
        let unflushed_count = state.chunk_count.saturating_sub(status.pending_count);
        if unflushed_count > 0 && state.receiver.is_none() && state.due_time <= Instant::now() {
            let (directory, (sender, receiver)) = (self.directory.clone(), mpsc::channel());
            state.receiver = Some(receiver);
            self.jobs.submit(hash, move || {
                let result = PartialPaths::new(&directory, &hash).flush_files();
                let _ = sender.send(result.map_or(0, |()| unflushed_count));
            });
        }
        state.unflushed_count = unflushed_count;
    }

    /// Returns how much of what the last status of `hash` has reported as written is not flushed.
    pub(super) fn count_unflushed_bytes(&self, hash: &ContentHash) -> u64 {
        let chunk_count = self.downloads.get(hash).map_or(0, |state| state.unflushed_count);
        u64::from(chunk_count) * CHUNK_LEN as u64
    }

    /// Ends the count for `hash`. Recovering or saving the download flushes it.
    pub(super) fn remove_download(&mut self, hash: &ContentHash) {
        self.downloads.remove(hash);
    }
}
