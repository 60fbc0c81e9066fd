//! Saves the node's documents off the loop.
//!
//! Each document has at most one write in flight. Changes made in the meantime share the next
//! write, so a burst of commands costs two flushes and not one each.

use std::time::{Duration, Instant};

use serde::Serialize;
use vesna_store::DataDirectory;

use crate::Error;
use crate::channel::Responder;
use crate::state::NodeState;
use crate::worker::Worker;

/// How long a change that nobody waits for may stay unsaved, to share a flush with others.
const LAZY_SAVE_DELAY: Duration = Duration::from_secs(1);

/// The wait after a failed write, which is usually a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// A part of the node's state that is stored as one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Document {
    Friends,
    Downloads,
    UplinkRate,
}

impl Document {
    const ALL: [Self; 3] = [Self::Friends, Self::Downloads, Self::UplinkRate];

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Friends => vesna_store::FRIENDS,
            Self::Downloads => "requests",
            Self::UplinkRate => "uplink",
        }
    }
}

/// Called on the worker's thread with the result of a write.
type Waiter = Box<dyn FnOnce(Result<(), Error>) + Send>;

pub(crate) struct Documents {
    directory: DataDirectory,
    worker: Worker,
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
    pub(crate) fn new(directory: DataDirectory) -> Self {
        Self { directory, worker: Worker::default(), slots: Default::default() }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.slots.iter().filter_map(Slot::poll_timeout).min()
    }
}

impl NodeState {
    pub(crate) fn save_later(&mut self, document: Document) {
        self.documents.slots[document as usize].set_due(self.now + LAZY_SAVE_DELAY);
    }

    /// Sends `value` when `document`, as it is now, would survive a power loss.
    pub(crate) fn reply_after_save<T: Send + 'static>(
        &mut self,
        document: Document,
        responder: Responder<T>,
        value: T,
    ) {
        let slot = &mut self.documents.slots[document as usize];
        slot.set_due(self.now);
        slot.waiters.push(Box::new(move |result| responder.send(result.map(|()| value))));
    }

    /// Saves `document`, and blocks the loop until that has ended.
    pub(crate) fn save_blocking(&mut self, document: Document) {
        self.start_save(document);
        self.documents.worker.join();
    }

    pub(crate) fn save_due_documents(&mut self) {
        for document in Document::ALL {
            let deadline = self.documents.slots[document as usize].poll_timeout();
            if deadline.is_some_and(|deadline| deadline <= self.now) {
                self.start_save(document);
            }
        }
    }

    /// Saves every unsaved change, for a shutdown.
    pub(crate) fn flush_documents(&mut self) {
        for document in Document::ALL {
            if self.documents.slots[document as usize].due_at.is_some() {
                self.start_save(document);
            }
        }
        self.documents.worker.join();
    }

    fn start_save(&mut self, document: Document) {
        match document {
            Document::Friends => {
                let records: Vec<_> =
                    self.friends.iter().map(|entry| entry.record.clone()).collect();
                self.write_snapshot(document, records);
            }
            Document::Downloads => self.write_snapshot(document, self.downloads.list.clone()),
            Document::UplinkRate => {
                self.write_snapshot(document, self.links.get_stats().uplink_bits_per_s);
            }
        }
    }

    fn write_snapshot(&mut self, document: Document, snapshot: impl Serialize + Send + 'static) {
        let slot = &mut self.documents.slots[document as usize];
        slot.due_at = None;
        slot.running_write_count += 1;
        let waiters = std::mem::take(&mut slot.waiters);
        let (directory, mailbox) = (self.documents.directory.clone(), self.mailbox.clone());
        self.documents.worker.run(move || {
            let result = directory.save(document.get_name(), &snapshot).map_err(|cause| {
                tracing::warn!(?document, cause = ?cause.kind(), "cannot save a document");
                let mut error = Error::from(cause);
                error.message += "; the change is in effect, and the node keeps trying to save it";
                error
            });
            let has_failed = result.is_err();
            mailbox.post(move |state| {
                let slot = &mut state.documents.slots[document as usize];
                slot.running_write_count -= 1;
                if has_failed {
                    slot.set_due(state.now + RETRY_DELAY);
                }
            });
            waiters.into_iter().for_each(|waiter| waiter(result.clone()));
        });
    }
}
