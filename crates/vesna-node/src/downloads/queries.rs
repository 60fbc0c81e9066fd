//! Answers questions about downloads only when the answer is true of the disk.
//!
//! A query waits for the library to check the completed files, which the user may have deleted.
//! After a start it also waits for the stored chunks to be counted: the figures that a crash has
//! left in the list are older than those that clients saw before it.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use vesna_downloads::{FileChange, Presence, SavedFile};
use vesna_proto::ContentHash;
use vesna_proto::terms::{Query as SearchQuery, Rank};
use vesna_store::{DownloadChange, Output, RecordedFileList, SavedDownload};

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

    /// Ends a check of the files, once the directories of the collections are checked too.
    pub(super) fn finish_check(&mut self, context: &Context) {
        let mut directories = self.machine.list_retaining_directories();
        let mut renames = self.machine.list_directory_renames();
        let mut checks = self.machine.list_directory_checks();
        if directories.is_empty() && renames.is_empty() && checks.is_empty() {
            self.machine.set_absent_directories(&BTreeSet::new());
            return self.queries.ended_check_count += 1;
        }
        let library = context.protocol.storage().library().clone();
        let check_directories = move || {
            checks.retain(|check| {
                Output::is_directory_absent(&check.directory, check.mount_point.as_deref())
                    && library.has_download_disk(&check.member_path)
            });
            directories.retain(|(_, path, mount_point)| {
                Output::is_directory_deleted(path, mount_point.as_deref())
            });
            renames.retain(Output::is_directory_renamed);
            (directories, renames, BTreeSet::from_iter(checks.iter().map(|check| check.id)))
        };
        self.jobs.submit(
            JobKind::Directories,
            check_directories,
            |downloads, context, (deleted, renames, absent_ids)| {
                downloads.machine.set_absent_directories(&absent_ids);
                for rename in renames {
                    if downloads.machine.handle_directory_rename(&rename) {
                        downloads.fetched_collections.move_collection(
                            context,
                            rename.old_directory,
                            rename.directory,
                        );
                    }
                }
                for (id, ..) in deleted {
                    downloads.machine.handle_directory_deletion(context.time, id);
                }
                downloads.queries.ended_check_count += 1;
                downloads.run_actions(context);
            },
        );
    }

    /// Makes the stored list and the library's records agree, after a crash or an upgrade.
    pub(super) fn reconcile_files(&mut self, context: &Context) {
        let store = context.protocol.storage();
        let listed_files = self.machine.list_saved_files();
        let to_change = |(file, hash): &(SavedFile, ContentHash)| {
            let (hash, saved) = (*hash, store.library().get_download(&file.path));
            let presence = saved.map_or(Presence::Present, |saved| {
                if saved.content.matches_hash(hash) { saved.presence } else { Presence::Gone }
            });
            let matches_hash = Box::new(move |other| other == hash);
            let (old_path, file) = (file.path.clone(), file.clone());
            FileChange {
                old_path,
                file,
                presence,
                has_directory: false,
                matches_latest_hash: matches_hash.clone(),
                matches_hash,
            }
        };
        let changes = Vec::from_iter(listed_files.iter().map(to_change));
        self.machine.handle_file_changes(context.time, &changes);
        self.queries.started_check_count += 1;
        store.check_downloads(listed_files);
    }

    /// Handles [`vesna_store::Event::DownloadsChanged`].
    pub(crate) fn handle_file_changes(
        &mut self,
        context: &mut Context,
        changes: Vec<DownloadChange>,
    ) {
        let mut file_changes = Vec::new();
        for DownloadChange { path: old_path, download, has_directory } in changes {
            match download {
                Some(SavedDownload { file, presence, content, .. }) => {
                    let matches_hash = Box::new(move |hash| content.matches_hash(hash));
                    let latest = context.protocol.storage().library().get_download(&file.path);
                    let latest_content = latest.map(|latest| latest.content);
                    let matches_latest_hash = Box::new(move |hash| {
                        latest_content.is_some_and(|latest| latest.matches_hash(hash))
                    });
                    file_changes.push(FileChange {
                        old_path,
                        file,
                        presence,
                        has_directory,
                        matches_hash,
                        matches_latest_hash,
                    });
                }
                None => self.machine.handle_file_expiry(context.time, &old_path),
            }
        }
        self.machine.handle_file_changes(context.time, &file_changes);
        self.run_actions(context);
    }

    /// Replies with the requests that a search for `text` would find, oldest first.
    pub(crate) fn find_downloads(&self, text: String, responder: Responder<Vec<Download>>) {
        let mut descriptions = self.machine.list_descriptions();
        let find_matches = move || {
            let query = SearchQuery::parse(&text);
            descriptions
                .retain(|(_, file)| query.rank_file(file).is_ok_and(|rank| rank < Rank::Partial));
            descriptions.dedup_by_key(|&mut (id, _)| id);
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
