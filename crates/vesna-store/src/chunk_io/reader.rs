//! Reads the chunks that the node serves, while their requests wait in the virtual hops.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vesna_proto::{ContentHash, ReadError};

use crate::{EventQueue, JobQueue};

/// Nothing is prefetched while this many chunks are buffered: 4 MB, or 350 ms at 100 Mbit/s.
const MAX_PREFETCH_COUNT: usize = 256;

/// A miss also reads the chunks that follow, up to this many in all, unless the buffer has
/// [`MAX_READ_AHEAD_COUNT`] chunks.
const READ_AHEAD_LEN: u32 = 64;
const MAX_READ_AHEAD_COUNT: usize = 384;

/// A chunk that has not been taken for this long was dropped by the transmit queue.
const CHUNK_LIFETIME: Duration = Duration::from_secs(1);

/// Appends an encoded chunk to its last argument. It may block.
type ReadChunk = dyn Fn(&ContentHash, u32, &mut Vec<u8>) -> Result<(), ReadError> + Send + Sync;

pub(crate) struct ChunkReader {
    shared: Arc<Shared>,
    jobs: JobQueue,
    expiry_time: Instant,
}

struct Shared {
    read_chunk: Box<ReadChunk>,
    events: Arc<EventQueue>,
    buffer: Mutex<Buffer>,
}

#[derive(Default)]
struct Buffer {
    slots: HashMap<(ContentHash, u32), Slot>,
    /// Whether the loop has had a miss, and so must be woken after the next batch.
    is_awaited: bool,
}

#[derive(Default)]
struct Slot {
    /// The announced reads that have not happened yet.
    request_count: u32,
    /// The encoded chunk and when it was read, once it is.
    result: Option<(Result<Vec<u8>, ReadError>, Instant)>,
}

impl ChunkReader {
    /// Creates a reader that calls `read_chunk` on its thread, and wakes the loop through `events`.
    pub(crate) fn new(events: Arc<EventQueue>, read_chunk: Box<ReadChunk>) -> Self {
        let shared = Arc::new(Shared { read_chunk, events, buffer: Mutex::default() });
        Self { shared, jobs: JobQueue::new("read", 1), expiry_time: Instant::now() }
    }

    pub(crate) fn prefetch_chunks(&self, hash: &ContentHash, chunks: Range<u32>) {
        let buffer = &mut *self.shared.buffer.lock();
        let free_count = MAX_PREFETCH_COUNT.saturating_sub(buffer.slots.len());
        self.start_reads(buffer, *hash, chunks.take(free_count), 1);
    }

    /// Appends a buffered chunk to `output`, or fails with [`ReadError::Pending`] and wakes the loop
    /// when that may have changed.
    pub(crate) fn take_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let buffer = &mut *self.shared.buffer.lock();
        match buffer.slots.get_mut(&(*hash, index)) {
            Some(Slot { request_count, result: Some((Ok(chunk), _)) }) => {
                output.extend_from_slice(chunk);
                *request_count = request_count.saturating_sub(1);
                if *request_count == 0 {
                    buffer.slots.remove(&(*hash, index));
                }
                return Ok(());
            }
            Some(&mut Slot { result: Some((Err(error), _)), .. }) => {
                buffer.slots.remove(&(*hash, index));
                return Err(error);
            }
            Some(_) => {}
            None => {
                let free_count = MAX_READ_AHEAD_COUNT.saturating_sub(buffer.slots.len());
                let chunks = index..=index.saturating_add(READ_AHEAD_LEN - 1);
                self.start_reads(buffer, *hash, chunks.take(free_count.max(1)), 0);
            }
        }
        buffer.is_awaited = true;
        Err(ReadError::Pending)
    }

    /// Reads a chunk on the calling thread.
    pub(crate) fn read_chunk_blocking(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        (self.shared.read_chunk)(hash, index, output)
    }

    /// Discards the buffered content, because its file may no longer be offered.
    pub(crate) fn discard_chunks(&self) {
        self.shared.buffer.lock().slots.retain(|_, slot| !matches!(slot.result, Some((Ok(_), _))));
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        if now >= self.expiry_time {
            self.expiry_time = now + CHUNK_LIFETIME / 4;
            self.shared.buffer.lock().slots.retain(|_, slot| {
                slot.result.as_ref().is_none_or(|(_, read_at)| now < *read_at + CHUNK_LIFETIME)
            });
        }
    }

    /// Adds `request_count` to the slots of `indexes`, and reads the chunks that had no slot
    /// or had failed.
    fn start_reads(
        &self,
        buffer: &mut Buffer,
        hash: ContentHash,
        indexes: impl Iterator<Item = u32>,
        request_count: u32,
    ) {
        let add_slot = |&index: &u32| {
            if buffer.slots.get(&(hash, index)).is_some_and(Slot::has_failed) {
                buffer.slots.remove(&(hash, index));
            }
            let entry = buffer.slots.entry((hash, index));
            let is_new = matches!(entry, Entry::Vacant(_));
            entry.or_default().request_count += request_count;
            is_new
        };
        let (indexes, shared): (Vec<_>, _) = (indexes.filter(add_slot).collect(), &self.shared);
        if !indexes.is_empty() {
            let shared = shared.clone();
            self.jobs.submit((), move || shared.fill_slots(hash, indexes));
        }
    }
}

impl Slot {
    fn has_failed(&self) -> bool {
        matches!(self.result, Some((Err(_), _)))
    }
}

impl Shared {
    fn fill_slots(&self, hash: ContentHash, indexes: Vec<u32>) {
        for index in indexes {
            let mut chunk = Vec::new();
            let result = (self.read_chunk)(&hash, index, &mut chunk).map(|()| chunk);
            if let Some(slot) = self.buffer.lock().slots.get_mut(&(hash, index)) {
                slot.result = Some((result, Instant::now()));
            }
        }
        if std::mem::take(&mut self.buffer.lock().is_awaited) {
            self.events.wake_loop();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn blocked_disk_blocks_no_call_and_the_buffer_is_bounded() {
        let (disk, hash) = (Arc::new(Mutex::new(())), ContentHash([1; 32]));
        let (disk_guard, (sender, wake_ups)) = (disk.lock(), mpsc::channel());
        let events = Arc::new(EventQueue::new(move || _ = sender.send(())));
        let disk = disk.clone();
        let read_chunk = move |_: &ContentHash, index: u32, output: &mut Vec<u8>| {
            drop(disk.lock());
            output.extend(index.to_be_bytes());
            Ok(())
        };
        let (mut reader, mut output) = (ChunkReader::new(events, Box::new(read_chunk)), Vec::new());
        reader.prefetch_chunks(&hash, 0..u32::MAX);
        for index in [0, 1000, 2000, 3000, u32::MAX] {
            assert_eq!(reader.take_chunk(&hash, index, &mut output), Err(ReadError::Pending));
        }
        assert_eq!(reader.shared.buffer.lock().slots.len(), MAX_READ_AHEAD_COUNT + 2);

        drop(disk_guard);
        while reader.take_chunk(&hash, u32::MAX, &mut output).is_err() {
            wake_ups.recv().unwrap();
        }
        assert_eq!(output, [255; 4]);
        reader.remove_expired(Instant::now() + CHUNK_LIFETIME);
        assert!(reader.shared.buffer.lock().slots.is_empty());
    }
}
