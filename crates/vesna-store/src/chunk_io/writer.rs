//! Writes downloaded chunks in batches, and reports the failures afterwards.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use vesna_proto::{ContentHash, WriteError, WriteStatus};

use crate::JobQueue;
use crate::error::is_disk_full;

/// With this many unwritten chunks, 4 MB, downloads request no more.
const CONGESTED_CHUNK_COUNT: usize = 256;

/// The most unwritten chunks. The margin takes those that were requested before the congestion.
const MAX_CHUNK_COUNT: usize = 1024;

/// A batch starts at this length, or else when its download polls. Each costs one wake-up.
const MAX_BATCH_LEN: usize = 32;

/// The files to which a [`ChunkWriter`] writes.
pub(crate) trait ChunkSink: Send + 'static {
    /// Stores the verified `encoded_chunk` of a file of `size` bytes. It may block.
    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()>;
}

/// The queue in front of a [`ChunkSink`]. Dropping it waits until every chunk is written.
pub(crate) struct ChunkWriter<S: ChunkSink> {
    /// Locked by jobs only.
    sink: Arc<Mutex<S>>,
    batch: Vec<Chunk>,
    backlog: Arc<Mutex<Backlog>>,
    jobs: JobQueue,
}

struct Chunk {
    hash: ContentHash,
    size: u64,
    index: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Backlog {
    /// The files that have unwritten chunks or an unreported failure.
    files: HashMap<ContentHash, WriteStatus>,
    chunk_count: usize,
}

impl<S: ChunkSink> ChunkWriter<S> {
    pub(crate) fn new(sink: S) -> Self {
        let (sink, jobs) = (Arc::new(sink.into()), JobQueue::new("write", 1));
        Self { sink, batch: Vec::new(), backlog: Arc::default(), jobs }
    }

    /// Queues a chunk. Fails only with [`WriteError::Busy`].
    pub(crate) fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        self.backlog.lock().add_chunk(hash)?;
        self.batch.push(Chunk { hash: *hash, size, index, bytes: encoded_chunk.to_vec() });
        if self.batch.len() == MAX_BATCH_LEN {
            self.submit_batch();
        }
        Ok(())
    }

    /// Starts to write the queued chunks of `hash`, and takes the failures of the earlier ones.
    pub(crate) fn poll_writes(&mut self, hash: &ContentHash) -> WriteStatus {
        if self.batch.iter().any(|chunk| chunk.hash == *hash) {
            self.submit_batch();
        }
        let backlog = &mut *self.backlog.lock();
        let status = backlog.files.remove(hash).unwrap_or_default();
        if let pending_count @ 1.. = status.pending_count {
            backlog.files.insert(*hash, WriteStatus { pending_count, ..WriteStatus::default() });
        }
        WriteStatus { is_congested: backlog.chunk_count >= CONGESTED_CHUNK_COUNT, ..status }
    }

    /// Runs `job` on the writer's thread, after the chunks that are queued.
    pub(crate) fn submit(&mut self, job: impl FnOnce(&mut S) + Send + 'static) {
        if !self.batch.is_empty() {
            self.submit_batch();
        }
        let sink = self.sink.clone();
        self.jobs.submit((), move || job(&mut sink.lock()));
    }

    fn submit_batch(&mut self) {
        let (batch, backlog) = (std::mem::take(&mut self.batch), self.backlog.clone());
        self.submit(move |sink| {
            for Chunk { hash, size, index, bytes } in batch {
                let result = sink.write_chunk(&hash, size, index, &bytes);
                backlog.lock().record_result(hash, index, result);
            }
        });
    }
}

impl<S: ChunkSink> Drop for ChunkWriter<S> {
    fn drop(&mut self) {
        self.submit_batch();
    }
}

impl Backlog {
    fn add_chunk(&mut self, hash: &ContentHash) -> Result<(), WriteError> {
        if self.chunk_count == MAX_CHUNK_COUNT {
            return Err(WriteError::Busy);
        }
        self.chunk_count += 1;
        self.files.entry(*hash).or_default().pending_count += 1;
        Ok(())
    }

    fn record_result(&mut self, hash: ContentHash, index: u32, result: io::Result<()>) {
        let status = self.files.entry(hash).or_default();
        self.chunk_count -= 1;
        status.pending_count -= 1;
        if let Err(error) = result {
            let error =
                if is_disk_full(&error) { WriteError::DiskFull } else { WriteError::Failed };
            status.failures.push((index, error));
        } else if *status == WriteStatus::default() {
            self.files.remove(&hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Records the indexes that it writes, and fails for index 5.
    impl ChunkSink for Vec<u32> {
        fn write_chunk(&mut self, _: &ContentHash, _: u64, index: u32, _: &[u8]) -> io::Result<()> {
            (index != 5).then(|| self.push(index)).ok_or(io::ErrorKind::StorageFull.into())
        }
    }

    #[test]
    fn blocked_disk_fills_a_bounded_queue_and_a_failure_is_reported_once() {
        let (mut writer, hash) = (ChunkWriter::new(Vec::new()), ContentHash([1; 32]));
        let (unblock_sender, unblock_receiver) = mpsc::channel::<()>();
        writer.submit(move |_| _ = unblock_receiver.recv());
        let pending_count = MAX_CHUNK_COUNT as u32;
        (0..pending_count).for_each(|index| writer.write_chunk(&hash, 0, index, &[]).unwrap());
        assert_eq!(writer.write_chunk(&hash, 0, pending_count, &[]), Err(WriteError::Busy));
        let expected = WriteStatus { pending_count, is_congested: true, failures: Vec::new() };
        assert_eq!(writer.poll_writes(&hash), expected);

        drop(unblock_sender);
        writer.jobs.wait_until_idle();
        assert_eq!(writer.poll_writes(&hash).failures, [(5, WriteError::DiskFull)]);
        assert_eq!(writer.poll_writes(&hash), WriteStatus::default());
        assert!(writer.sink.lock().iter().copied().eq((0..5).chain(6..pending_count)));
    }
}
