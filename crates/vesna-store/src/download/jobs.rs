//! Runs slow work on downloads off the event loop.
//!
//! Jobs for one hash run in the order of their submission. Threads exist only while there is work.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};
use vesna_proto::ContentHash;

/// Enough that flushing a large file does not hold up the small ones.
const MAX_THREAD_COUNT: usize = 4;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct JobQueue {
    state: Mutex<State>,
    thread_ended: Condvar,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<(ContentHash, Job)>,
    running: HashSet<ContentHash>,
    /// The number of waiting and running jobs of each hash that has any.
    job_counts: HashMap<ContentHash, usize>,
    thread_count: usize,
}

impl JobQueue {
    pub(super) fn submit(self: &Arc<Self>, hash: ContentHash, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.waiting.push_back((hash, Box::new(job)));
        *state.job_counts.entry(hash).or_default() += 1;
        if state.thread_count == MAX_THREAD_COUNT {
            return;
        }
        state.thread_count += 1;
        drop(state);
        let queue = self.clone();
        if thread::Builder::new().name("download".into()).spawn(move || queue.run_jobs()).is_err() {
            // Blocking the caller is better than never answering it.
            self.run_jobs();
        }
    }

    /// Returns whether a job for `hash` is waiting or running.
    pub(super) fn has_job(&self, hash: &ContentHash) -> bool {
        self.state.lock().job_counts.contains_key(hash)
    }

    pub(super) fn wait_until_idle(&self) {
        self.thread_ended.wait_while(&mut self.state.lock(), |state| state.thread_count > 0);
    }

    fn run_jobs(&self) {
        let mut state = self.state.lock();
        while let Some(position) =
            state.waiting.iter().position(|(hash, _)| !state.running.contains(hash))
            && let Some((hash, job)) = state.waiting.remove(position)
        {
            state.running.insert(hash);
            parking_lot::MutexGuard::unlocked(&mut state, job);
            state.running.remove(&hash);
            if let Some(count @ 2..) = state.job_counts.remove(&hash) {
                state.job_counts.insert(hash, count - 1);
            }
        }
        state.thread_count -= 1;
        self.thread_ended.notify_all();
    }
}
