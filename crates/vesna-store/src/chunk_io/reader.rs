//! Reads the chunks that the node serves, while their requests wait in the virtual hops.
//!
//! Files take turns on a few threads, so a slow one delays no other. Within a file, the chunks that
//! a circuit waits for come first, and a prefetch that has become stale is not read.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vesna_proto::{ContentHash, MAX_MESSAGE_LEN, ReadError};

use crate::{EventQueue, JobQueue};

/// Announced chunks wait unread while this many are buffered: 2 MB, or 170 ms at 100 Mbit/s.
const MAX_PREFETCHED_COUNT: usize = 128;

/// A miss also reads the announced chunks that follow it, until this many are buffered. That leaves
/// room for one full request.
const MAX_BUFFERED_COUNT: usize = MAX_PREFETCHED_COUNT + 64;
const MAX_ANNOUNCED_COUNT: usize = 4096;

/// The free slots for which a full buffer waits before it reads on. Each batch costs a wake-up.
const REFILL_COUNT: usize = 32;

/// A chunk that has not been taken for this long was dropped by the transmit queue.
const CHUNK_LIFETIME: Duration = Duration::from_secs(1);

/// A circuit that waits for a chunk takes it within this time. An older one gives way to a miss.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(100);

/// The most files that are read at once.
const THREAD_COUNT: usize = 4;

/// Appends an encoded chunk to its last argument. It may block.
type ReadChunk = dyn Fn(&ContentHash, u32, &mut Vec<u8>) -> Result<(), ReadError> + Send + Sync;

type ChunkKey = (ContentHash, u32);
type ReadResult = Result<Vec<u8>, ReadError>;

pub(crate) struct ChunkReader {
    slots: HashMap<ChunkKey, Slot>,
    /// The chunks that may be in [`State::Announced`], oldest first.
    announced: VecDeque<ChunkKey>,
    /// The slots in any other state.
    buffered_count: usize,
    expiry_time: Instant,
    shared: Arc<Shared>,
    /// One job for each queued read. It performs the first of its file.
    jobs: JobQueue<ContentHash>,
}

struct Shared {
    read_chunk: Box<ReadChunk>,
    /// The reads that have not started, for the files that have any.
    queues: Mutex<HashMap<ContentHash, VecDeque<QueuedRead>>>,
    /// `None` for a read that was skipped.
    results: Mutex<Vec<(ChunkKey, Option<ReadResult>)>>,
    /// Whether the loop has had a miss, and so must be woken after the next read.
    is_awaited: AtomicBool,
    events: Arc<EventQueue>,
}

struct QueuedRead {
    index: u32,
    /// When it is skipped, unless a circuit waits for it. Those reads precede the others.
    expires_at: Option<Instant>,
    /// Allocated on the loop, because the allocator keeps the peak of each thread.
    buffer: Vec<u8>,
}

struct Slot {
    state: State,
    /// The announced reads that have not happened yet.
    request_count: u32,
    changed_at: Instant,
}

enum State {
    Announced,
    Reading { is_awaited: bool },
    Ready(ReadResult),
}

impl ChunkReader {
    /// Creates a reader that calls `read_chunk` on its threads, and wakes the loop through `events`.
    pub(crate) fn new(events: Arc<EventQueue>, read_chunk: Box<ReadChunk>) -> Self {
        let (queues, results, is_awaited) = Default::default();
        Self {
            slots: HashMap::new(),
            announced: VecDeque::new(),
            buffered_count: 0,
            expiry_time: Instant::now(),
            shared: Arc::new(Shared { read_chunk, queues, results, is_awaited, events }),
            jobs: JobQueue::new("read", THREAD_COUNT),
        }
    }

    pub(crate) fn prefetch_chunks(&mut self, hash: &ContentHash, chunks: Range<u32>) {
        let now = Instant::now();
        for index in chunks.take(MAX_ANNOUNCED_COUNT - self.announced.len()) {
            self.announce_chunk(now, (*hash, index));
            self.announced.push_back((*hash, index));
        }
        self.refill_buffer();
    }

    /// Appends a buffered chunk to `output`, or fails with [`ReadError::Pending`] and wakes the loop
    /// when that may have changed.
    pub(crate) fn take_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let key = (*hash, index);
        if !self.is_ready(&key) {
            // The flag precedes the collection, so that no later result goes unnoticed.
            let was_awaited = self.shared.is_awaited.swap(true, Ordering::SeqCst);
            self.collect_results();
            if self.is_ready(&key) && !was_awaited {
                self.shared.is_awaited.store(false, Ordering::SeqCst);
            }
        }
        let Some(Slot { state: State::Ready(result), request_count, .. }) =
            self.slots.get_mut(&key)
        else {
            self.handle_miss(key);
            return Err(ReadError::Pending);
        };
        let result =
            result.as_ref().map(|chunk| output.extend_from_slice(chunk)).map_err(|&error| error);
        *request_count -= 1;
        if *request_count == 0 {
            self.slots.remove(&key);
            self.buffered_count -= 1;
            self.refill_buffer();
        }
        result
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
    pub(crate) fn discard_chunks(&mut self) {
        self.collect_results();
        for slot in self.slots.values_mut().filter(|slot| matches!(slot.state, State::Ready(Ok(_))))
        {
            slot.state = State::Announced;
            self.buffered_count -= 1;
        }
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        if now < self.expiry_time {
            return;
        }
        self.expiry_time = now + CHUNK_LIFETIME / 4;
        self.collect_results();
        self.slots.retain(|_, slot| {
            matches!(slot.state, State::Reading { .. }) || now < slot.changed_at + CHUNK_LIFETIME
        });
        self.announced.retain(|key| self.slots.contains_key(key));
        self.buffered_count =
            self.slots.values().filter(|slot| !matches!(slot.state, State::Announced)).count();
    }

    fn is_ready(&self, key: &ChunkKey) -> bool {
        matches!(self.slots.get(key), Some(Slot { state: State::Ready(_), .. }))
    }

    fn announce_chunk(&mut self, now: Instant, key: ChunkKey) {
        let new_slot = Slot { state: State::Announced, request_count: 0, changed_at: now };
        let slot = self.slots.entry(key).or_insert(new_slot);
        slot.request_count = slot.request_count.saturating_add(1);
        // The file may be back.
        if matches!(slot.state, State::Ready(Err(_))) {
            slot.state = State::Announced;
            self.buffered_count -= 1;
        }
    }

    fn handle_miss(&mut self, key @ (hash, index): ChunkKey) {
        if !self.slots.contains_key(&key) {
            self.announce_chunk(Instant::now(), key);
        }
        if self.buffered_count >= MAX_BUFFERED_COUNT
            && matches!(self.slots.get(&key), Some(Slot { state: State::Announced, .. }))
        {
            self.evict_oldest_chunk();
        }
        let max_len = MAX_BUFFERED_COUNT.saturating_sub(self.buffered_count).max(1);
        let run = (index..=u32::MAX).take(max_len).map(|index| (hash, index));
        let keys = run.take_while(|key| self.reserve_slot(key)).collect();
        self.start_reads(keys);
        if let Some(Slot { state: State::Reading { is_awaited }, .. }) = self.slots.get_mut(&key)
            && !std::mem::replace(is_awaited, true)
        {
            self.shared.promote_read(key);
        }
    }

    /// Frees the buffer of the chunk that has been ready for longest, unless a circuit may wait for it.
    fn evict_oldest_chunk(&mut self) {
        let ready = self.slots.values_mut().filter(|slot| matches!(slot.state, State::Ready(_)));
        if let Some(slot) = ready.min_by_key(|slot| slot.changed_at)
            && slot.changed_at.elapsed() >= MIN_EVICTION_AGE
        {
            slot.state = State::Announced;
            self.buffered_count -= 1;
        }
    }

    fn refill_buffer(&mut self) {
        if self.buffered_count + REFILL_COUNT > MAX_PREFETCHED_COUNT {
            return;
        }
        let mut keys = Vec::new();
        while self.buffered_count < MAX_PREFETCHED_COUNT
            && let Some(key) = self.announced.pop_front()
        {
            keys.extend(self.reserve_slot(&key).then_some(key));
        }
        self.start_reads(keys);
    }

    /// Moves an announced chunk to [`State::Reading`], and returns whether `key` was one.
    fn reserve_slot(&mut self, key: &ChunkKey) -> bool {
        let Some(Slot { state: state @ State::Announced, .. }) = self.slots.get_mut(key) else {
            return false;
        };
        *state = State::Reading { is_awaited: false };
        self.buffered_count += 1;
        true
    }

    fn start_reads(&self, keys: Vec<ChunkKey>) {
        let expires_at = Some(Instant::now() + CHUNK_LIFETIME);
        for (hash, index) in keys {
            let read =
                QueuedRead { index, expires_at, buffer: Vec::with_capacity(MAX_MESSAGE_LEN) };
            self.shared.queues.lock().entry(hash).or_default().push_back(read);
            let shared = self.shared.clone();
            self.jobs.submit(hash, move || shared.read_next_chunk(hash));
        }
    }

    fn collect_results(&mut self) {
        let now = Instant::now();
        for (key, result) in self.shared.results.lock().drain(..) {
            let Some(slot) = self.slots.get_mut(&key) else { continue };
            match result {
                Some(result) => (slot.state, slot.changed_at) = (State::Ready(result), now),
                None => {
                    slot.state = State::Announced;
                    self.buffered_count -= 1;
                }
            }
        }
    }
}

impl Shared {
    /// Moves a read ahead of the prefetches of its file, unless it has started.
    fn promote_read(&self, (hash, index): ChunkKey) -> Option<()> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&hash)?;
        let read = queue.remove(queue.iter().position(|read| read.index == index)?)?;
        let awaited_count = queue.partition_point(|other| other.expires_at.is_none());
        queue.insert(awaited_count, QueuedRead { expires_at: None, ..read });
        Some(())
    }

    fn pop_read(&self, hash: ContentHash) -> Option<QueuedRead> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&hash)?;
        let read = queue.pop_front();
        if queue.is_empty() {
            queues.remove(&hash);
        }
        read
    }

    fn read_next_chunk(&self, hash: ContentHash) {
        let Some(QueuedRead { index, expires_at, mut buffer }) = self.pop_read(hash) else {
            return;
        };
        let is_needed = expires_at.is_none_or(|expires_at| Instant::now() < expires_at);
        let result =
            is_needed.then(|| (self.read_chunk)(&hash, index, &mut buffer).map(|()| buffer));
        self.results.lock().push(((hash, index), result));
        if self.is_awaited.swap(false, Ordering::SeqCst) {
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
        for index in [0, 1000, 2000, u32::MAX] {
            assert_eq!(reader.take_chunk(&hash, index, &mut output), Err(ReadError::Pending));
        }
        assert_eq!(reader.buffered_count, MAX_BUFFERED_COUNT + 2);
        assert_eq!(reader.slots.len(), MAX_ANNOUNCED_COUNT + 1);

        drop(disk_guard);
        while reader.take_chunk(&hash, u32::MAX, &mut output).is_err() {
            wake_ups.recv().unwrap();
        }
        assert_eq!(output, [255; 4]);
        reader.jobs.wait_until_idle();
        reader.collect_results();
        reader.remove_expired(Instant::now() + CHUNK_LIFETIME);
        assert!(reader.slots.is_empty() && reader.announced.is_empty());
    }

    #[test]
    fn misses_replace_the_chunks_that_no_circuit_has_taken() {
        let (events, hash) = (Arc::new(EventQueue::new(|| {})), ContentHash([1; 32]));
        let mut reader = ChunkReader::new(events, Box::new(|_, _, _| Ok(())));
        for index in 0..3 * MAX_BUFFERED_COUNT as u32 {
            assert_eq!(reader.take_chunk(&hash, index, &mut Vec::new()), Err(ReadError::Pending));
            reader.jobs.wait_until_idle();
            reader.collect_results();
            reader.slots.get_mut(&(hash, index)).unwrap().changed_at -= MIN_EVICTION_AGE;
        }
        assert_eq!(reader.buffered_count, MAX_BUFFERED_COUNT);
    }

    const SLOW_FILE: ContentHash = ContentHash([1; 32]);

    /// Returns a reader in which each read of [`SLOW_FILE`] sends its index, and then waits until
    /// the returned sender is dropped. Its first 64 chunks are announced, and the first is being read.
    fn start_slow_read() -> (ChunkReader, mpsc::Receiver<u32>, mpsc::Sender<()>) {
        let ((index_sender, indexes), (blocker, unblocked)) = (mpsc::channel(), mpsc::channel());
        let unblocked = Mutex::new(unblocked);
        let read_chunk = move |hash: &ContentHash, index: u32, _: &mut Vec<u8>| {
            if *hash == SLOW_FILE {
                _ = index_sender.send(index);
                _ = unblocked.lock().recv();
            }
            Ok(())
        };
        let mut reader = ChunkReader::new(Arc::new(EventQueue::new(|| {})), Box::new(read_chunk));
        // A miss, so that the first read does not expire on a busy machine.
        while indexes.recv_timeout(Duration::from_millis(10)).is_err() {
            assert!(reader.take_chunk(&SLOW_FILE, 0, &mut Vec::new()).is_err());
        }
        reader.prefetch_chunks(&SLOW_FILE, 1..64);
        (reader, indexes, blocker)
    }

    #[test]
    fn slow_file_blocks_no_other_file() {
        let (mut reader, _indexes, _blocker) = start_slow_read();
        let other_file = ContentHash([2; 32]);
        let deadline = Instant::now() + Duration::from_secs(30);
        while reader.take_chunk(&other_file, 0, &mut Vec::new()).is_err() {
            assert!(Instant::now() < deadline, "the other file is not read");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn slow_file_is_read_only_where_a_circuit_waits() {
        let (mut reader, indexes, blocker) = start_slow_read();
        for index in [50, 40] {
            assert!(reader.take_chunk(&SLOW_FILE, index, &mut Vec::new()).is_err());
        }
        std::thread::sleep(CHUNK_LIFETIME);
        drop((blocker, reader));
        assert_eq!(Vec::from_iter(indexes), [50, 40]);
    }
}
