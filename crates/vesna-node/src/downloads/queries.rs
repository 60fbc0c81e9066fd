//! Answers questions about downloads only when the answer is true of the disk.
//!
//! A query waits for a check of the completed files, which the user may have deleted. After a
//! start it also waits for the stored chunks to be counted: the figures that a crash has left in
//! the list are older than those that clients saw before it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use vesna_downloads::SavedFile;
use vesna_proto::Time;
use vesna_store::{EventQueue, JobQueue, Library, Presence, is_file_present};

use super::Downloads;
use crate::context::Context;

/// The longest wait of a query. That is enough to verify several gigabytes; beyond it, a stale
/// answer is better than none.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

type Answer = Box<dyn FnOnce(&Downloads, &Context)>;

pub(super) struct Queries {
    waiting: VecDeque<Query>,
    /// Runs the checks, since a disk that is failing can block one for minutes.
    jobs: JobQueue,
    library: Arc<Library>,
    /// For each check, the IDs of the requests and whether their files are present.
    checks: Arc<EventQueue<Vec<(u64, bool)>>>,
    started_check_count: u64,
    ended_check_count: u64,
    start_time: Instant,
}

struct Query {
    answer: Answer,
    /// The value of `ended_check_count` for which the query waits.
    check_count: u64,
    deadline: Instant,
}

impl Queries {
    pub(super) fn new(now: Instant, library: Arc<Library>, waker: Waker) -> Self {
        Self {
            waiting: VecDeque::new(),
            jobs: JobQueue::new("check", 1),
            library,
            checks: EventQueue::from_waker(waker),
            started_check_count: 0,
            ended_check_count: 0,
            start_time: now,
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.waiting.front().map(|query| query.deadline)
    }
}

impl Downloads {
    /// Runs `answer`, which reads the request `id` or else all requests, when they are up to date.
    pub(crate) fn run_query(
        &mut self,
        context: &Context,
        id: Option<u64>,
        answer: impl FnOnce(&Self, &Context) + 'static,
    ) {
        let check_count = self.start_file_check(id);
        let deadline = context.now + QUERY_TIMEOUT;
        self.queries.waiting.push_back(Query { answer: Box::new(answer), check_count, deadline });
    }

    /// Looks for deleted files, so that their names leave the stored list without a query.
    pub(crate) fn check_all_files(&mut self) {
        if self.queries.started_check_count == self.queries.ended_check_count {
            self.start_file_check(None);
        }
    }

    /// Returns the value of `ended_check_count` at which the check has ended.
    fn start_file_check(&mut self, id: Option<u64>) -> u64 {
        let files = self.machine.list_saved_files(id);
        if files.is_empty() {
            return 0;
        }
        let checks = self.queries.checks.clone();
        let library = self.queries.library.clone();
        self.queries.jobs.submit((), move || {
            library.check_downloads();
            let is_present = |file: &SavedFile| match library.get_download(&file.path) {
                Some(download) => download.presence == Presence::Present,
                None => is_file_present(file),
            };
            checks.push(files.iter().map(|(id, file)| (*id, is_present(file))).collect());
        });
        self.queries.started_check_count += 1;
        self.queries.started_check_count
    }

    pub(super) fn handle_file_checks(&mut self, now: Time) {
        while let Some(results) = self.queries.checks.pop() {
            self.queries.ended_check_count += 1;
            for (id, is_present) in results {
                self.machine.handle_file_check(now, id, is_present);
            }
        }
    }

    pub(super) fn run_due_queries(&mut self, context: &Context) {
        let Queries { ended_check_count, start_time, .. } = self.queries;
        let is_due = |query: &mut Query| {
            let is_recovering =
                context.now < start_time + QUERY_TIMEOUT && self.machine.is_recovering();
            query.deadline <= context.now
                || (query.check_count <= ended_check_count && !is_recovering)
        };
        while let Some(query) = self.queries.waiting.pop_front_if(is_due) {
            (query.answer)(self, context);
        }
    }
}
