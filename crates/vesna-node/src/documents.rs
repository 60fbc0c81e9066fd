//! Saves the node's documents off the loop.
//!
//! Each document has at most one write in flight. Changes made in the meantime share the next
//! write, so a burst of commands costs two flushes and not one each.

mod friends_format;

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use serde::Serialize;
use vesna_store::{Changeset, DataDirectory, DocumentFormat, EventQueue, JobQueue};

pub(crate) use self::friends_format::FRIENDS_FORMAT;
use crate::Error;
use crate::channel::Responder;

/// How long a change that nobody waits for may stay unsaved, to share a flush with others.
const LAZY_SAVE_DELAY: Duration = Duration::from_secs(1);

/// The wait after a failed write, which is usually a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// A part of the node's state that is saved as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Document {
    Friends,
    UplinkRate,
    Usage,
    Mirror,
    Devices,
}

impl Document {
    const ALL: [Self; 5] =
        [Self::Friends, Self::UplinkRate, Self::Usage, Self::Mirror, Self::Devices];

    pub(crate) fn get_format(self) -> DocumentFormat {
        match self {
            Self::Friends => FRIENDS_FORMAT,
            Self::UplinkRate => "uplink".into(),
            Self::Mirror => vesna_store::MIRROR_CATALOG.into(),
            Self::Usage => "usage".into(),
            Self::Devices => "devices".into(),
        }
    }
}

/// Called on another thread with the result of a write.
type Waiter = Box<dyn FnOnce(Result<(), Error>) + Send>;

struct EndedWrite {
    document: Document,
    has_failed: bool,
}

pub(crate) struct Documents {
    pub(crate) directory: DataDirectory,
    jobs: JobQueue,
    ended_writes: Arc<EventQueue<EndedWrite>>,
    slots: [Slot; Document::ALL.len()],
}

#[derive(Default)]
struct Slot {
    /// When to save the unsaved changes, if there are any.
    due_at: Option<Instant>,
    waiters: Vec<Waiter>,
    running_write_count: usize,
}

impl Slot {
    fn set_due(&mut self, time: Instant) {
        self.due_at = Some(self.due_at.map_or(time, |earlier| earlier.min(time)));
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.due_at.filter(|_| self.running_write_count == 0)
    }
}

impl Documents {
    pub(crate) fn new(directory: DataDirectory, waker: Waker) -> Self {
        let ended_writes = EventQueue::from_waker(waker);
        Self { directory, jobs: JobQueue::new("save", 1), ended_writes, slots: Default::default() }
    }

    pub(crate) fn save_later(&mut self, now: Instant, document: Document) {
        self.slots[document as usize].set_due(now + LAZY_SAVE_DELAY);
    }

    /// Sends a successful `result` when `document`, as it is at `now`, would survive a power loss,
    /// and an error at once.
    pub(crate) fn reply_after_save<T: Send + 'static>(
        &mut self,
        now: Instant,
        document: Document,
        responder: Responder<T>,
        result: Result<T, Error>,
    ) {
        if result.is_err() {
            return responder.send(result);
        }
        self.run_after_save(now, document, |write_result| responder.send(write_result.and(result)));
    }

    /// Saves `document` at once, and calls `waiter` with the result on another thread.
    pub(crate) fn run_after_save(
        &mut self,
        now: Instant,
        document: Document,
        waiter: impl FnOnce(Result<(), Error>) + Send + 'static,
    ) {
        let slot = &mut self.slots[document as usize];
        slot.set_due(now);
        slot.waiters.push(Box::new(waiter));
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.slots.iter().filter_map(Slot::poll_timeout).min()
    }

    /// Returns a document that the caller must pass to [`Self::write_snapshot`].
    pub(crate) fn poll_due(&mut self, now: Instant) -> Option<Document> {
        while let Some(EndedWrite { document, has_failed }) = self.ended_writes.pop() {
            let slot = &mut self.slots[document as usize];
            slot.running_write_count -= 1;
            if has_failed {
                slot.set_due(now + RETRY_DELAY);
            }
        }
        Document::ALL.into_iter().find(|&document| {
            self.slots[document as usize].poll_timeout().is_some_and(|deadline| deadline <= now)
        })
    }

    /// Returns the documents that have unsaved changes, due or not.
    pub(crate) fn list_unsaved(&self) -> Vec<Document> {
        let is_unsaved = |document: &Document| self.slots[*document as usize].due_at.is_some();
        Document::ALL.into_iter().filter(is_unsaved).collect()
    }

    /// Starts to write `snapshot` as the content of `document`.
    pub(crate) fn write_snapshot(
        &mut self,
        document: Document,
        snapshot: impl Serialize + Send + 'static,
    ) {
        self.start_write(document, move |directory| {
            directory.save(document.get_format(), &snapshot)
        });
    }

    /// Starts to commit `changes`, which store `document` in the database.
    pub(crate) fn write_rows(&mut self, document: Document, changes: Changeset) {
        self.start_write(document, |directory| directory.commit(changes));
    }

    fn start_write(
        &mut self,
        document: Document,
        write: impl FnOnce(&DataDirectory) -> Result<(), vesna_store::Error> + Send + 'static,
    ) {
        let slot = &mut self.slots[document as usize];
        slot.due_at = None;
        slot.running_write_count += 1;
        let waiters = std::mem::take(&mut slot.waiters);
        let (directory, ended_writes) = (self.directory.clone(), self.ended_writes.clone());
        self.jobs.submit((), move || {
            let result = write(&directory).map_err(|cause| {
                tracing::warn!(?document, cause = ?cause.kind(), "cannot save a document");
                let mut error = Error::from(cause);
                error.message += "; the change is in effect, and the node keeps trying to save it";
                error
            });
            ended_writes.push(EndedWrite { document, has_failed: result.is_err() });
            waiters.into_iter().for_each(|waiter| waiter(result.clone()));
        });
    }

    /// Blocks until every write has ended.
    pub(crate) fn wait_for_writes(&mut self) {
        self.jobs.wait_until_idle();
    }
}
