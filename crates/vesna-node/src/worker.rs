//! Runs blocking jobs off the loop.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs one at a time, in order, on a thread that exists only while there are jobs.
///
/// Dropping the worker waits for all of its jobs.
#[derive(Default)]
pub(crate) struct Worker {
    queue: Arc<Mutex<Queue>>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    has_thread: bool,
}

impl Worker {
    pub(crate) fn run(&mut self, job: impl FnOnce() + Send + 'static) {
        let mut queue = lock(&self.queue);
        queue.jobs.push_back(Box::new(job));
        if !std::mem::replace(&mut queue.has_thread, true) {
            let queue = Arc::clone(&self.queue);
            self.thread = Some(thread::spawn(move || {
                while let Some(job) = take_job(&queue) {
                    job();
                }
            }));
        }
    }

    /// Blocks until all jobs have ended.
    pub(crate) fn join(&mut self) {
        if let Some(thread) = self.thread.take() {
            // The panic hook has already reported a job that panicked.
            let _ = thread.join();
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.join();
    }
}

fn take_job(queue: &Mutex<Queue>) -> Option<Job> {
    let mut queue = lock(queue);
    queue.has_thread = !queue.jobs.is_empty();
    queue.jobs.pop_front()
}

/// No job runs under the lock, so a poisoned queue is still consistent.
fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_run_in_order_across_thread_restarts() {
        let (sender, receiver) = flume::unbounded();
        let mut worker = Worker::default();
        for index in 0..2000 {
            let sender = sender.clone();
            worker.run(move || sender.send(index).unwrap());
            if index % 100 == 0 {
                worker.join();
            }
        }
        drop(worker);
        assert!(receiver.try_iter().eq(0..2000));
    }
}
