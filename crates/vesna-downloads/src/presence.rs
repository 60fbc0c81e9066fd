//! Shows what the library has found out about the files of completed requests.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::request::Request;
use crate::{Change, DownloadState, Downloads, Label, Removal, SavedFile};

/// What is at the path of a download.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// The downloaded content.
    #[default]
    Present,
    /// A file with other content, as after its tags were edited.
    Altered,
    /// Nothing can be said, because its disk or its output directory is absent or unreadable.
    DiskAbsent,
    /// No file.
    Gone,
}

impl Presence {
    pub(crate) fn is_present(&self) -> bool {
        *self == Self::Present
    }

    /// Returns the state of a finished request whose file has this presence.
    pub(crate) fn to_state(self) -> DownloadState {
        if self.is_present() { DownloadState::Completed } else { DownloadState::Missing }
    }
}

impl Downloads {
    /// Returns the files of all requests, each with its hash.
    pub fn list_saved_files(&self) -> Vec<(SavedFile, ContentHash)> {
        self.requests
            .iter()
            .filter_map(|request| Some((request.file.clone()?, request.hash)))
            .collect()
    }

    /// Returns the paths of the files of the request `id` and of its members.
    pub fn iter_saved_paths(&self, id: u64) -> impl Iterator<Item = &Path> {
        let requests = self.requests.get(id).into_iter().chain(self.requests.iter_members(id));
        requests.filter_map(Request::saved_path)
    }

    /// Handles the finding that the download that was at `old_path` is now `file`, with `presence`.
    pub fn handle_file_change(&mut self, old_path: &Path, file: &SavedFile, presence: Presence) {
        // The size tells two files apart that have exchanged their names.
        let has_changed = |request: &&Request| {
            request.file.as_ref().is_some_and(|old| {
                old.size == file.size && (old != file || request.presence != presence)
            })
        };
        let ids: Vec<u64> = self
            .requests
            .iter_by_path(old_path)
            .filter(has_changed)
            .map(|request| request.id)
            .collect();
        for id in ids {
            self.requests.update(id, |request| {
                (request.file, request.presence) = (Some(file.clone()), presence);
                if request.state.is_finished() {
                    request.set_state(presence.to_state());
                }
            });
            self.report_change(id, Change::State);
        }
    }

    /// Removes the requests whose file was at `path`, and has been gone for long enough.
    pub fn handle_file_expiry(&mut self, now: Time, path: &Path) {
        self.release_path(now, path, None);
    }

    /// Takes `path` from all requests but those for `new_hash`, whose content is now there.
    /// Deleting them must not delete that file.
    pub(crate) fn release_path(&mut self, now: Time, path: &Path, new_hash: Option<ContentHash>) {
        let replaced =
            self.requests.iter_by_path(path).filter(|request| Some(request.hash) != new_hash);
        let mut ids: BTreeSet<u64> = replaced.map(|request| request.id).collect();
        let take_file = |request: &mut Request| {
            (request.file, request.needs_move) = (None, false);
            request.state.is_finished()
        };
        ids.retain(|&id| self.requests.update(id, take_file) == Some(true));
        self.start_removals(now, &ids, Removal::KeepFile);
    }

    /// Adds a completed request for `file`, a download of `hash` that has none, and returns its ID.
    pub fn add_saved_file(&mut self, hash: ContentHash, file: SavedFile) -> u64 {
        let name = file.path.file_name().unwrap_or_default().to_string_lossy().into();
        let label = Label { name, directory: String::new(), size: Some(file.size) };
        let id = self.requests.add(hash, Some(file.path.clone()), label);
        self.requests.update(id, |request| {
            request.set_state(DownloadState::Completed);
            (request.verified_bytes, request.file) = (file.size, Some(file));
        });
        id
    }

    /// Gives an altered file its own request before `id` is fetched again, so that the user can
    /// still find and delete it. In a signed collection, it must also give up the signed name.
    pub(crate) fn detach_altered_file(&mut self, id: u64) {
        let request = self.requests.get(id).filter(|request| request.presence == Presence::Altered);
        let Some(request @ Request { file: Some(file), .. }) = &request.cloned() else { return };
        let is_signed = self
            .find_collection(request)
            .is_some_and(|collection| collection.publisher_key.is_some());
        let altered_id = self.add_saved_file(request.hash, file.clone());
        self.requests.update(altered_id, |altered| {
            altered.set_state(DownloadState::Missing);
            (altered.presence, altered.label) = (Presence::Altered, request.label.clone());
            (altered.member_of, altered.needs_move) = (request.member_of, is_signed);
            altered.is_retracted = request.member_of.is_some();
        });
        self.requests.update(id, |request| {
            (request.file, request.presence, request.needs_move) = (None, Presence::Gone, false);
        });
        self.report_change(altered_id, Change::State);
    }
}
