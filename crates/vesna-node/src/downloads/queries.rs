//! Answers questions about downloads only when the answer is true of the disk.
//!
//! A query waits for the library to check the completed files, which the user may have deleted.
//! After a start it also waits for the stored chunks to be counted: the figures that a crash has
//! left in the list are older than those that clients saw before it.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use vesna_proto::terms::{Query as SearchQuery, Rank};
use vesna_store::{RecordedFileList, SavedDownload};

use super::DownloadDriver;
use super::jobs::JobKind;
use crate::Download;
use crate::channel::Responder;
use crate::context::Context;

/// The longest wait of a query. That is enough to verify several gigabytes; beyond it, a stale
/// answer is better than none.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

type Answer = Box<dyn FnOnce(&mut DownloadDriver, &mut Context)>;

pub(super) struct Queries {
    waiting: VecDeque<Query>,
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
    pub(super) fn new(start_time: Instant) -> Self {
        Self { waiting: VecDeque::new(), started_check_count: 0, ended_check_count: 0, start_time }
    }

    pub(super) fn handle_check_end(&mut self) {
        self.ended_check_count += 1;
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.waiting.front().map(|query| query.deadline)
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
        let Queries { started_check_count, ended_check_count, start_time, .. } = self.queries;
        if started_check_count == ended_check_count
            && self.queries.waiting.iter().any(|query| query.check_count > ended_check_count)
        {
            self.queries.started_check_count += 1;
            context.protocol.storage().check_downloads(Vec::new());
        }
        let now = context.now;
        let is_recovering = now < start_time + QUERY_TIMEOUT && self.machine.is_recovering();
        let is_due = |query: &mut Query| {
            query.deadline <= now || (query.check_count <= ended_check_count && !is_recovering)
        };
        while let Some(query) = self.queries.waiting.pop_front_if(is_due) {
            (query.answer)(self, context);
        }
    }

    /// Makes the stored list and the library's records agree, after a crash or an upgrade.
    pub(super) fn reconcile_files(&mut self, context: &Context) {
        let store = context.protocol.storage();
        let listed_files = self.machine.list_saved_files();
        for (file, _) in &listed_files {
            let saved =
                store.library().get_download(&file.path).filter(|saved| saved.file == *file);
            let presence = saved.as_ref().map(|saved| saved.presence).unwrap_or_default();
            self.machine.handle_file_change(&file.path, file, presence);
        }
        self.queries.started_check_count += 1;
        store.check_downloads(listed_files);
    }

    /// Handles [`vesna_store::Event::DownloadChanged`].
    pub(crate) fn handle_file_change(
        &mut self,
        context: &mut Context,
        path: &Path,
        download: Option<SavedDownload>,
    ) {
        match download {
            Some(saved) => self.machine.handle_file_change(path, &saved.file, saved.presence),
            None => self.machine.handle_file_expiry(context.time, path),
        }
        self.run_actions(context);
    }

    /// Replies with the requests that a search for `text` would find, oldest first.
    pub(crate) fn find_downloads(&self, text: String, responder: Responder<Vec<Download>>) {
        let mut descriptions = self.machine.list_descriptions();
        let find_matches = move || {
            let query = SearchQuery::parse(&text);
            descriptions
                .retain(|(_, file)| query.rank_file(file).is_ok_and(|rank| rank < Rank::Partial));
            descriptions
        };
        self.jobs.submit(JobKind::Filter, find_matches, |downloads, context, matches| {
            let found =
                matches.iter().filter_map(|&(id, _)| downloads.get_download(context, id).ok());
            responder.send(Ok(found.collect()));
        });
    }

    /// Replies with every file that a download has saved, listed or not.
    pub(crate) fn list_recorded_files(
        &self,
        context: &Context,
        responder: Responder<RecordedFileList>,
    ) {
        let library = context.protocol.storage().library().clone();
        let list_files = move || library.list_recorded_files();
        self.jobs.submit(JobKind::Wipe, list_files, |_, _, files| responder.send(Ok(files)));
    }
}
