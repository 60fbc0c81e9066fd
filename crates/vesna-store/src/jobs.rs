//! Runs blocking jobs off the event loop.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// A thread ends after this long without a job, so an idle node has none, and a transfer keeps its
/// thread from one batch of chunks to the next.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

type Job = Box<dyn FnOnce() + Send>;

/// A thread pool in which jobs with equal keys run one at a time, in the order of their submission.
///
/// Dropping the queue waits for all of its jobs.
pub struct JobQueue<K = ()> {
    thread_name: &'static str,
    max_thread_count: usize,
    shared: Arc<Shared<K>>,
}

struct Shared<K> {
    state: Mutex<State<K>>,
    job_ready: Condvar,
    jobs_ended: Condvar,
}

struct State<K> {
    /// The jobs that no other job of their key precedes.
    ready_jobs: VecDeque<(K, Job)>,
    /// For each key with a ready or running job, the jobs after that one.
    later_jobs: HashMap<K, VecDeque<Job>>,
    thread_count: usize,
}

impl<K: Clone + Eq + Hash + Send + 'static> JobQueue<K> {
    /// Creates a queue that starts up to `max_thread_count` threads when it needs them.
    pub fn new(thread_name: &'static str, max_thread_count: usize) -> Self {
        let state =
            State { ready_jobs: VecDeque::new(), later_jobs: HashMap::new(), thread_count: 0 };
        let shared =
            Shared { state: state.into(), job_ready: Condvar::new(), jobs_ended: Condvar::new() };
        Self { thread_name, max_thread_count, shared: shared.into() }
    }

    /// Runs `job` on another thread, after the earlier jobs of `key`.
    pub fn submit(&self, key: K, job: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.state.lock();
        match state.later_jobs.entry(key.clone()) {
            Entry::Occupied(mut jobs) => return jobs.get_mut().push_back(Box::new(job)),
            Entry::Vacant(jobs) => jobs.insert(VecDeque::new()),
        };
        state.ready_jobs.push_back((key, Box::new(job)));
        let needs_thread = state.thread_count < state.later_jobs.len().min(self.max_thread_count);
        state.thread_count += usize::from(needs_thread);
        drop(state);
        self.shared.job_ready.notify_one();
        if needs_thread {
            let shared = self.shared.clone();
            let builder = thread::Builder::new().name(self.thread_name.into());
            if builder.spawn(move || shared.run_jobs(IDLE_TIMEOUT)).is_err() {
                // Blocking the caller is better than never answering it.
                self.shared.run_jobs(Duration::ZERO);
            }
        }
    }

    /// Returns whether a job of `key` is waiting or running.
    pub(crate) fn has_job(&self, key: &K) -> bool {
        self.shared.state.lock().later_jobs.contains_key(key)
    }
}

impl<K> JobQueue<K> {
    /// Blocks until no job is waiting or running.
    pub fn wait_until_idle(&self) {
        let Shared { state, jobs_ended, .. } = &*self.shared;
        jobs_ended.wait_while(&mut state.lock(), |state| !state.later_jobs.is_empty());
    }
}

impl<K> Drop for JobQueue<K> {
    fn drop(&mut self) {
        self.wait_until_idle();
    }
}

impl<K: Eq + Hash> Shared<K> {
    fn run_jobs(&self, idle_timeout: Duration) {
        let mut state = self.state.lock();
        loop {
            let is_idle = |state: &mut State<K>| state.ready_jobs.is_empty();
            self.job_ready.wait_while_for(&mut state, is_idle, idle_timeout);
            let Some((key, job)) = state.ready_jobs.pop_front() else { break };
            // The panic hook reports a panic. It must not also make `wait_until_idle` hang.
            let job = std::panic::AssertUnwindSafe(job);
            let _ = MutexGuard::unlocked(&mut state, || std::panic::catch_unwind(job));
            match state.later_jobs.get_mut(&key).and_then(VecDeque::pop_front) {
                Some(job) => state.ready_jobs.push_back((key, job)),
                None => _ = state.later_jobs.remove(&key),
            }
            self.jobs_ended.notify_all();
        }
        state.thread_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn jobs_of_one_key_run_in_order_while_another_key_is_blocked() {
        let queue = JobQueue::new("test", 3);
        let (unblock_sender, unblock_receiver) = mpsc::channel::<()>();
        queue.submit(0, move || _ = unblock_receiver.recv());
        let (sender, receiver) = mpsc::channel();
        for index in 0..2000 {
            let sender = sender.clone();
            queue.submit(index % 2, move || sender.send(index).unwrap());
        }
        assert!(receiver.iter().take(1000).eq((1..2000).step_by(2)));
        assert!(queue.has_job(&0));
        drop((unblock_sender, queue));
        assert!(receiver.try_iter().eq((0..2000).step_by(2)));
    }
}
