//! Shows what the library has found out about the files of completed requests.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::request::{Activity, Request};
use crate::{Change, DownloadState, Downloads, Label, Removal, SavedFile};

/// What is at the path of a download.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

/// A finding of the library about the file of a download.
pub struct FileChange {
    /// The path that the download had.
    pub old_path: PathBuf,
    /// Where it is now.
    pub file: SavedFile,
    /// What is there.
    pub presence: Presence,
    /// Whether the topmost directory that came with the download still exists.
    pub has_directory: bool,
    /// Returns whether the download is one of a given hash.
    pub matches_hash: Box<dyn Fn(ContentHash) -> bool>,
    /// Returns whether the library's latest record at the path of `file` has a given hash. At a
    /// start, the list has taken its paths from records that may be newer than this change.
    pub matches_latest_hash: Box<dyn Fn(ContentHash) -> bool>,
}

impl Downloads {
    /// Returns the files of all requests, each with its hash.
    pub fn list_saved_files(&self) -> Vec<(SavedFile, ContentHash)> {
        self.requests
            .iter()
            .filter_map(|request| Some((request.file.as_deref().cloned()?, request.hash)))
            .collect()
    }

    /// Returns the paths of the files of the request `id` and of its members.
    pub fn iter_saved_paths(&self, id: u64) -> impl Iterator<Item = &Path> {
        let requests = self.requests.get(id).into_iter().chain(self.requests.iter_members(id));
        requests.filter_map(Request::saved_path)
    }

    /// Handles simultaneous `changes`.
    pub fn handle_file_changes(&mut self, now: Time, changes: &[FileChange]) {
        // All requests are found first, because two files may have exchanged their names.
        let mut updates = Vec::new();
        for change in changes {
            let requests = self.requests.iter_by_path(&change.old_path).filter(|request| {
                (change.matches_hash)(request.hash)
                    && (request.file.as_deref(), request.presence)
                        != (Some(&change.file), change.presence)
            });
            updates.extend(requests.map(|request| (request.id, change)));
        }
        for (id, FileChange { file, presence, has_directory, .. }) in updates {
            let is_verifying = self.requests.update(id, |request| {
                (request.file, request.presence) = (Some(file.clone().into()), *presence);
                if request.state.is_finished() {
                    request.set_state(presence.to_state());
                }
                request.state == DownloadState::Running
            });
            self.set_lost(id, *presence == Presence::Gone);
            if *presence == Presence::Gone {
                // The library may see the node's own deletion, whose command has decided already.
                if self
                    .requests
                    .get(id)
                    .is_some_and(|request| request.removal.is_none() && !request.is_retracted)
                {
                    self.set_retained(id, *has_directory, true);
                }
            } else if *presence == Presence::Altered && is_verifying == Some(true) {
                self.detach_altered_file(id);
                self.defer_member(now, id);
            }
            self.report_change(id, Change::State);
        }
        for change in changes.iter().filter(|change| change.old_path != change.file.path) {
            self.release_path(now, &change.file.path, |hash| {
                (change.matches_hash)(hash) || (change.matches_latest_hash)(hash)
            });
        }
    }

    /// Makes the running request `id`, if it is a member, wait for the moves of its collection.
    fn defer_member(&mut self, now: Time, id: u64) {
        let hash = self.requests.update(id, |request| {
            request.verified_bytes = 0;
            if request.member_of.is_some() {
                request.activity = Activity::DEFERRED;
            }
            request.hash
        });
        hash.into_iter().for_each(|hash| self.advance_transfer(now, hash));
    }

    /// Removes the requests whose file was at `path`, and has been gone for long enough.
    pub fn handle_file_expiry(&mut self, now: Time, path: &Path) {
        self.release_path(now, path, |_| false);
    }

    /// Takes `path` from all requests but those whose hash `is_new_hash` accepts, since that
    /// content is now there. A member that is being moved gets its path from the storage's answer.
    pub(crate) fn release_path(
        &mut self,
        now: Time,
        path: &Path,
        is_new_hash: impl Fn(ContentHash) -> bool,
    ) {
        let replaced = (self.requests.iter_by_path(path)).filter(|request| {
            !is_new_hash(request.hash) && !self.moving_ids.contains_key(&request.id)
        });
        let mut ids: BTreeSet<u64> = replaced.map(|request| request.id).collect();
        let take_file = |request: &mut Request| {
            (request.file, request.needs_move) = (None, false);
            request.state.is_finished()
        };
        ids.retain(|&id| self.requests.update(id, take_file) == Some(true));
        ids.iter().for_each(|&id| _ = self.set_lost(id, true));
        self.start_removals(now, &ids, Removal::KeepFile);
    }

    /// Adds a completed request for `file`, a download of `hash` that has none, and returns its ID.
    pub fn add_saved_file(&mut self, hash: ContentHash, file: SavedFile) -> u64 {
        let name = file.path.file_name().unwrap_or_default().to_string_lossy().into();
        let label = Label { name, directory: String::new(), size: Some(file.size) };
        let id = self.requests.add(hash, Some(file.path.clone()), label);
        self.requests.update(id, |request| {
            request.set_state(DownloadState::Completed);
            (request.verified_bytes, request.file) = (file.size, Some(file.into()));
        });
        id
    }

    /// Gives an altered file its own request before `id` is fetched again, so that the user can
    /// still find and delete it. In a signed collection, it must also give up a signed name.
    pub(crate) fn detach_altered_file(&mut self, id: u64) {
        let request = self.requests.get(id).filter(|request| request.presence == Presence::Altered);
        let Some(request @ Request { file: Some(file), .. }) = &request.cloned() else { return };
        let needs_move = request.needs_move
            || self.find_collection(request).is_some_and(|found| found.is_signed_path(&file.path));
        // The user may have moved an edit that has its own request back over the episode.
        let earlier_id = (self.requests.iter_by_path(&file.path))
            .find(|other| other.is_retracted && other.id != id && other.hash == request.hash)
            .map(|other| other.id);
        let altered_id =
            earlier_id.unwrap_or_else(|| self.add_saved_file(request.hash, *file.clone()));
        self.requests.update(altered_id, |altered| {
            altered.set_state(DownloadState::Missing);
            (altered.presence, altered.label) = (Presence::Altered, request.label.clone());
            (altered.member_of, altered.needs_move) = (request.member_of, needs_move);
            altered.is_retracted = request.member_of.is_some();
        });
        self.requests.update(id, |request| {
            (request.file, request.presence, request.needs_move) = (None, Presence::Gone, false);
        });
        self.report_change(altered_id, Change::State);
    }
}
