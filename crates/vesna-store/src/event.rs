//! What the background threads report to the event loop.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;

use crate::DownloadEvent;

/// The capacity that an empty [`EventQueue`] keeps.
const RETAINED_EVENT_CAPACITY: usize = 128;

/// The result of work that ran off the event loop.
#[derive(Debug)]
pub enum Event {
    /// The set of shared files changed.
    LibraryChanged,
    /// An operation on a download has ended.
    Download(DownloadEvent),
}

/// How far the indexing of one share has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexProgress {
    /// The files that are indexed, including those that needed no hashing.
    pub indexed_file_count: u64,
    /// The files that were found.
    pub total_file_count: u64,
    /// The bytes that are hashed.
    pub hashed_bytes: u64,
    /// The bytes that need hashing.
    pub total_bytes: u64,
    /// The files that are left out for any [`crate::OmissionReason`]. A directory counts as one.
    pub skipped_file_count: u64,
}

/// The queue through which other threads reach the event loop, which polls it in each iteration.
pub struct EventQueue<T = Event> {
    events: Mutex<VecDeque<T>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl<T> EventQueue<T> {
    pub(crate) fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { events: Mutex::default(), wake: Box::new(wake) }
    }

    /// Creates a queue for the loop that `waker` wakes.
    pub fn from_waker(waker: Waker) -> Arc<Self> {
        Arc::new(Self::new(move || waker.wake_by_ref()))
    }

    /// Adds `event`, and wakes the loop.
    pub fn push(&self, event: T) {
        self.events.lock().push_back(event);
        self.wake_loop();
    }

    /// Removes the oldest event.
    pub fn pop(&self) -> Option<T> {
        let mut events = self.events.lock();
        // A burst of thousands of events must not keep its memory.
        let capacity = RETAINED_EVENT_CAPACITY.max(2 * events.len());
        if events.capacity() >= 2 * capacity {
            events.shrink_to(capacity);
        }
        events.pop_front()
    }

    /// Makes the loop run another iteration without waiting.
    pub fn wake_loop(&self) {
        (self.wake)();
    }
}
