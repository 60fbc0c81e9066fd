//! Reads the files of a preview on several threads, and returns them in their order.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::library::hashing::run_workers;
use crate::library::tags::TagReader;

/// The most items that are taken from the input before their turn.
const MAX_BATCH_LEN: usize = 256;

/// The items that justify one more thread and its parser process.
const ITEMS_PER_THREAD: usize = 64;

/// No read starts after this time in a batch, so a slow disk delays neither the output nor a cancellation.
const BATCH_DURATION: Duration = Duration::from_millis(50);

/// Returns the result of `read_item` for each of `items`. It runs only while the result is polled.
pub(super) fn read_ahead<T: Send, R: Send>(
    items: impl Iterator<Item = T>,
    read_item: impl Fn(T, &mut TagReader) -> R + Sync,
) -> impl Iterator<Item = R> {
    let (mut items, mut queue) = (items.enumerate().fuse(), VecDeque::new());
    let idle_readers = Mutex::new(Vec::new());
    let read_batch = move || {
        queue.extend(items.by_ref().take(MAX_BATCH_LEN - queue.len()));
        queue.front()?;
        let thread_count = queue.len().div_ceil(ITEMS_PER_THREAD);
        let (queue, results) = (Mutex::new(&mut queue), Mutex::new(Vec::new()));
        let end_time = Instant::now() + BATCH_DURATION;
        run_workers("preview", thread_count, || {
            let mut reader: TagReader = idle_readers.lock().pop().unwrap_or_default();
            for (index, item) in std::iter::from_fn(|| queue.lock().pop_front()) {
                let result = read_item(item, &mut reader);
                results.lock().push((index, result));
                if Instant::now() >= end_time {
                    break;
                }
            }
            idle_readers.lock().push(reader);
        });
        let mut results = results.into_inner();
        results.sort_unstable_by_key(|&(index, _)| index);
        Some(results.into_iter().map(|(_, result)| result))
    };
    std::iter::from_fn(read_batch).flatten()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn results_keep_their_order_across_batches_that_end_early() {
        let read_item = |index: usize, _: &mut TagReader| {
            if index % 300 == 7 {
                std::thread::sleep(BATCH_DURATION);
            }
            index
        };
        assert!(read_ahead(0..1000, read_item).eq(0..1000));
    }

    #[test]
    fn slow_reads_end_a_batch_after_one_item_for_each_thread() {
        let read_count = AtomicUsize::new(0);
        let read_item = |_, _: &mut TagReader| {
            read_count.fetch_add(1, Ordering::Relaxed);
            std::thread::sleep(BATCH_DURATION);
        };
        read_ahead(0..1000, read_item).next();
        assert!((1..=4).contains(&read_count.into_inner()));
    }
}
