//! What the background threads report to the event loop.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use vesna_downloads::{Recovery, SavedFile};
use vesna_proto::ContentHash;

use crate::saved_download::SavedDownload;
use crate::{Collection, Error};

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

/// The answer to an operation on a download.
#[derive(Debug)]
pub enum DownloadEvent {
    /// The answer to [`crate::Store::recover_download`].
    Recovered {
        /// The content.
        hash: ContentHash,
        /// What is stored of it.
        recovery: Recovery,
    },
    /// The answer to [`crate::Store::publish_download`].
    Published {
        /// The request.
        id: u64,
        /// The file, which now survives a power loss, and whether it did not exist before.
        result: Result<(SavedFile, bool), Error>,
    },
    /// The answer to [`crate::Store::publish_download`] for a valid collection.
    CollectionRead {
        /// The request.
        id: u64,
        /// The content.
        collection: Collection,
        /// The bytes of its own file.
        content: Vec<u8>,
        /// An unused directory for its files, which is reserved until the caller releases it.
        vacant_directory: PathBuf,
    },
    /// The files of downloads were altered, renamed, found missing or found again. The changes are
    /// simultaneous, since one file may have taken the path of another.
    RecordsChanged(Vec<DownloadChange>),
    /// The answer to [`crate::Store::check_downloads`], which follows the events of the changes.
    Checked {
        /// The ID of each signed directory, and the indexes of its names that have other content.
        conflicts: Vec<(u64, Vec<usize>)>,
    },
    /// The answer to [`crate::Store::rename_downloads`], which follows the events of the changes.
    Renamed {
        /// The collection's request.
        id: u64,
        /// The indexes of its files under whose names there is other content.
        conflicts: Vec<usize>,
    },
    /// The answer to [`crate::Store::remove_download`].
    Removed {
        /// The request.
        id: u64,
        /// Whether everything was erased. The removals of one transaction share its error.
        result: Result<(), Arc<Error>>,
    },
}

/// One element of [`DownloadEvent::RecordsChanged`].
#[derive(Debug)]
pub struct DownloadChange {
    /// The path that the download had. A record that is new has it still.
    pub path: PathBuf,
    /// The downloaded content.
    pub hash: ContentHash,
    /// What the download is now, or `None` if its record is erased.
    pub download: Option<SavedDownload>,
}
