//! Runs the accesses to one disk on a thread of their own, so that a disk that hangs delays no other.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

/// For how long a disk may complete no access before the wipe goes on without it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// The least time between two reports of progress.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

enum Message<T> {
    Progress(Instant),
    Item(T),
    End,
}

/// The side of a [`DiskJob`] that its thread has.
pub(super) struct JobOutput<T> {
    sender: mpsc::Sender<Message<T>>,
    reported_at: std::cell::Cell<Instant>,
}

impl<T> JobOutput<T> {
    /// Reports that the disk has completed an access.
    pub(super) fn report_progress(&self) {
        if self.reported_at.get().elapsed() >= REPORT_INTERVAL {
            self.reported_at.set(Instant::now());
            let _ = self.sender.send(Message::Progress(Instant::now()));
        }
    }

    pub(super) fn send_item(&self, item: T) {
        self.report_progress();
        let _ = self.sender.send(Message::Item(item));
    }
}

/// A thread that produces items of type `T`.
pub(super) struct DiskJob<T> {
    receiver: mpsc::Receiver<Message<T>>,
    started_at: Instant,
}

impl<T: Send + 'static> DiskJob<T> {
    pub(super) fn start(job: impl FnOnce(&JobOutput<T>) + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        let started_at = Instant::now();
        // A job whose thread cannot start counts as one that has not ended.
        let _ = thread::Builder::new().name("wipe".into()).spawn(move || {
            let output = JobOutput { sender, reported_at: started_at.into() };
            job(&output);
            let _ = output.sender.send(Message::End);
        });
        Self { receiver, started_at }
    }

    /// Passes `visit` each item, and returns whether the job has ended. After [`PROGRESS_TIMEOUT`]
    /// without progress it returns `false`, and the thread goes on if its disk recovers.
    pub(super) fn wait_for_end(self, mut visit: impl FnMut(T)) -> bool {
        let mut progress_at = self.started_at;
        loop {
            let timeout = PROGRESS_TIMEOUT.saturating_sub(progress_at.elapsed());
            match self.receiver.recv_timeout(timeout) {
                Ok(Message::Progress(time)) => progress_at = time,
                Ok(Message::Item(item)) => visit(item),
                Ok(Message::End) => return true,
                Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => return false,
            }
        }
    }
}
