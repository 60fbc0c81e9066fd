//! Answers questions about downloads only when the answer is true of the disk.
//!
//! A query waits for the store to check the completed files, which the user may have deleted.
//! After a start it also waits for the stored chunks to be counted: the figures that a crash has
//! left in the list are older than those that clients saw before it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use vesna_downloads::FileRecord;
use vesna_store::{DownloadChange, SavedDownload};

use super::DownloadDriver;
use super::filter::Filter;
use super::jobs::JobKind;
use crate::Download;
use crate::channel::Responder;
use crate::context::Context;

/// The longest wait of a query. That is enough to verify several gigabytes; beyond it, a stale
/// answer is better than none.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// How often the files are checked without a query, so that the record of a deleted one is erased.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);

type Answer = Box<dyn FnOnce(&mut DownloadDriver, &mut Context)>;

pub(super) struct Queries {
    waiting: VecDeque<Query>,
    started_check_count: u64,
    ended_check_count: u64,
    start_time: Instant,
    next_check_time: Instant,
    /// Whether a record has changed since the last check ended.
    has_record_changed: bool,
}

struct Query {
    answer: Answer,
    /// The value of `ended_check_count` for which the query waits.
    check_count: u64,
    deadline: Instant,
}

impl Queries {
    pub(super) fn new(start_time: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            started_check_count: 0,
            ended_check_count: 0,
            start_time,
            next_check_time: start_time,
            has_record_changed: false,
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let check_time = Some(self.next_check_time).filter(|_| !self.is_checking());
        self.waiting.front().map(|query| query.deadline).into_iter().chain(check_time).min()
    }

    fn is_checking(&self) -> bool {
        self.started_check_count > self.ended_check_count
    }
}

impl DownloadDriver {
    /// Runs `answer`, which reads the request `id` or else all requests, when they are up to date.
    pub(crate) fn run_query(
        &mut self,
        context: &Context,
        id: Option<u64>,
        answer: impl FnOnce(&mut Self, &mut Context) + 'static,
    ) {
        let has_files = id.is_none_or(|id| self.machine.iter_saved_paths(id).next().is_some());
        // A check that is running may have passed a file before the user changed it.
        let check_count = if has_files { self.queries.started_check_count + 1 } else { 0 };
        let deadline = context.now + QUERY_TIMEOUT;
        self.queries.waiting.push_back(Query { answer: Box::new(answer), check_count, deadline });
    }

    pub(super) fn run_due_queries(&mut self, context: &mut Context) {
        let Queries { ended_check_count, start_time, next_check_time, .. } = self.queries;
        let now = context.now;
        let is_awaited =
            self.queries.waiting.iter().any(|query| query.check_count > ended_check_count);
        if !self.queries.is_checking() && (is_awaited || next_check_time <= now) {
            self.queries.started_check_count += 1;
            self.queries.next_check_time = now + CHECK_INTERVAL;
            context.protocol.storage_mut().check_downloads(self.machine.list_signed_directories());
        }
        let is_recovering = now < start_time + QUERY_TIMEOUT && self.machine.is_recovering();
        let is_stale = is_recovering || self.machine.is_renaming_files();
        let is_due = |query: &mut Query| {
            query.deadline <= now || (query.check_count <= ended_check_count && !is_stale)
        };
        while let Some(query) = self.queries.waiting.pop_front_if(is_due) {
            (query.answer)(self, context);
        }
    }

    /// Ends a check, after a commit if it has changed a record. A request that is still stored as
    /// running would otherwise fetch a file again that a client has seen gone.
    pub(super) fn finish_check(&mut self, context: &Context) {
        if std::mem::take(&mut self.queries.has_record_changed) {
            let finish = self
                .jobs
                .create_callback(|downloads, _, _| downloads.queries.ended_check_count += 1);
            self.storage.run_after_commit(context.now, finish);
        } else {
            self.queries.ended_check_count += 1;
        }
    }

    pub(super) fn handle_record_changes(
        &mut self,
        context: &Context,
        changes: Vec<DownloadChange>,
    ) {
        let changes =
            changes.into_iter().map(|change| (change.path, change.download.map(to_record)));
        self.queries.has_record_changed = true;
        self.machine.handle_record_changes(context.time, changes.collect());
    }

    /// Replies with the entries that a search for `text` would find, cleared or not, oldest first.
    pub(crate) fn find_downloads(&self, text: String, responder: Responder<Vec<Download>>) {
        let mut descriptions = self.machine.list_descriptions();
        let find_matches = move || {
            let filter = Filter::parse(&text);
            descriptions.retain(|(_, file)| filter.matches_file(file));
            descriptions.dedup_by_key(|&mut (id, _)| id);
            descriptions
        };
        self.jobs.submit(JobKind::Filter, find_matches, |downloads, context, matches| {
            let found =
                matches.iter().filter_map(|&(id, _)| downloads.get_download(context, id).ok());
            responder.send(Ok(found.collect()));
        });
    }
}

pub(super) fn to_record(SavedDownload { file, hash, presence, .. }: SavedDownload) -> FileRecord {
    FileRecord { file, hash, presence }
}
