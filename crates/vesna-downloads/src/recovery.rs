//! Makes a list that a crash has left outdated agree with the storage's records.
//!
//! The storage records each completion and each move before the list is stored, so its records decide.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::request::Request;
use crate::{CompletionId, DownloadState, Downloads, SavedFile};

/// The storage's record of a download.
#[derive(Clone)]
pub struct FileRecord {
    /// Where it is.
    pub file: SavedFile,
    /// The completion that has created it.
    pub creation_id: Option<CompletionId>,
    /// The last completion that has found it in place.
    pub verification_id: Option<CompletionId>,
}

impl Downloads {
    /// Gives each request the file that `find_files` has for it, and returns the recorded files.
    pub(crate) fn apply_records(
        &mut self,
        find_files: impl Fn(ContentHash) -> Vec<FileRecord>,
    ) -> BTreeSet<(PathBuf, ContentHash)> {
        let mut recorded_files = BTreeSet::new();
        for hash in BTreeSet::from_iter(self.requests.iter().map(|request| request.hash)) {
            let files = find_files(hash);
            let ids = self.requests.list_ids(hash, |_| true);
            for &id in &ids {
                let index = self.requests.get(id).map_or(0, |request| request.completion_count);
                let expected_id = Some(CompletionId { request_id: id, index });
                let is_expected = |record: &&FileRecord| {
                    [record.creation_id, record.verification_id].contains(&expected_id)
                };
                if let Some(record) = files.iter().find(is_expected) {
                    self.complete_request(
                        id,
                        record.file.clone(),
                        record.creation_id == expected_id,
                    );
                }
            }
            for id in ids {
                let request = self.requests.get(id);
                if let Some(file) =
                    request.and_then(|request| self.find_moved_file(request, &files))
                {
                    self.requests.update(id, |request| request.file = Some(file.into()));
                }
            }
            recorded_files.extend(files.into_iter().map(|record| (record.file.path, hash)));
        }
        recorded_files
    }

    /// Removes each running request whose completion `is_gone`. A current list would omit it.
    pub(crate) fn remove_gone_requests(
        &mut self,
        is_gone: impl Fn(ContentHash, CompletionId) -> bool,
    ) {
        let gone = self.requests.iter().filter(|request| {
            let id = CompletionId { request_id: request.id, index: request.completion_count };
            request.state == DownloadState::Running && is_gone(request.hash, id)
        });
        for id in Vec::from_iter(gone.map(|request| request.id)) {
            self.set_lost(id, true);
            self.set_retained(id, true, true);
            self.requests.remove(id);
            self.actions.push_back(crate::Action::StoreList { extra_delay: Duration::ZERO });
        }
    }

    /// Returns the one of `files` that is the file of `request`, if the list has its old path.
    fn find_moved_file(&self, request: &Request, files: &[FileRecord]) -> Option<SavedFile> {
        let path = request.saved_path()?;
        if files.iter().any(|record| record.file.path == path) {
            return None;
        }
        let unlisted = files.iter().filter(|FileRecord { file, .. }| {
            self.requests.iter_by_path(&file.path).all(|other| other.hash != request.hash)
        });
        let directories = self.find_directories(request).filter(|_| request.needs_move);
        let is_in_collection = |file: &SavedFile| {
            directories.iter().flatten().any(|directory| file.path.starts_with(directory))
        };
        (unlisted
            .clone()
            .find(|record| record.creation_id.is_some_and(|id| id.request_id == request.id)))
        .or_else(|| unlisted.clone().find(|record| is_in_collection(&record.file)))
        .map(|record| record.file.clone())
    }

    /// Takes each path of `recorded_files` from the requests for other content.
    pub(crate) fn release_recorded_paths(
        &mut self,
        now: Time,
        recorded_files: BTreeSet<(PathBuf, ContentHash)>,
    ) {
        for (path, hash) in recorded_files {
            self.release_path(now, &path, |other| other == hash);
        }
    }
}
