//! Runs a step of a command off the loop, and the next step on it.

use std::sync::Arc;
use std::task::Waker;

use vesna_store::{EventQueue, JobQueue};

use super::DownloadDriver;
use crate::context::Context;

type Continuation = Box<dyn FnOnce(&mut DownloadDriver, &mut Context) + Send>;

/// Jobs of one kind run in order. A failing disk can block one for minutes, so no kind waits for
/// another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum JobKind {
    CopySearch,
    DeletionPlan,
    Destinations,
    Directories,
    Filter,
    Withdrawal,
}

pub(super) struct Jobs {
    queue: JobQueue<JobKind>,
    continuations: Arc<EventQueue<Continuation>>,
}

impl Jobs {
    pub(super) fn new(waker: Waker) -> Self {
        let queue = JobQueue::new("command", usize::MAX);
        Self { queue, continuations: EventQueue::from_waker(waker) }
    }

    /// Runs `job` on another thread, and then `continuation` with its result on the loop.
    pub(super) fn submit<T: Send + 'static>(
        &self,
        kind: JobKind,
        job: impl FnOnce() -> T + Send + 'static,
        continuation: impl FnOnce(&mut DownloadDriver, &mut Context, T) + Send + 'static,
    ) {
        let send_result = self.create_callback(continuation);
        self.queue.submit(kind, move || send_result(job()));
    }

    /// Returns a function for any thread, which passes its argument to `continuation` on the loop.
    pub(super) fn create_callback<T, F>(&self, continuation: F) -> impl FnOnce(T) + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut DownloadDriver, &mut Context, T) + Send + 'static,
    {
        let continuations = self.continuations.clone();
        move |value| {
            continuations.push(Box::new(|driver, context| continuation(driver, context, value)))
        }
    }

    pub(super) fn poll_continuation(&self) -> Option<Continuation> {
        self.continuations.pop()
    }
}
