//! Follows the files of completed requests, which the user may delete, move or replace by hand.

use std::path::Path;
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::request::Request;
use crate::{Change, DownloadState, Downloads, Removal, SavedFile};

/// How long a request whose file is gone stays listed, in case that its disk comes back.
const MISSING_LIFETIME: Duration = Duration::from_secs(2 * 60);

impl Downloads {
    /// Returns the files to check for [`Self::handle_file_check`]: all, or those of the request
    /// `id` and its members.
    pub fn list_saved_files(&self, id: Option<u64>) -> Vec<(u64, SavedFile)> {
        let get_file = |request: &Request| {
            Some((request.id, request.file.clone().filter(|_| request.state.is_finished())?))
        };
        match id {
            None => self.requests.iter().filter_map(get_file).collect(),
            Some(id) => (self.requests.get(id).into_iter().chain(self.requests.iter_members(id)))
                .filter_map(get_file)
                .collect(),
        }
    }

    /// Handles the finding that the file of `id` exists and seems unchanged, or the opposite.
    pub fn handle_file_check(&mut self, now: Time, id: u64, is_present: bool) {
        match (self.requests.get(id).map(|request| request.state), is_present) {
            (Some(DownloadState::Completed), false) => self.set_missing(now, id, MISSING_LIFETIME),
            (Some(DownloadState::Missing), true) => {
                self.requests.update(id, |request| request.set_state(DownloadState::Completed));
                self.report_change(id, Change::State);
            }
            _ => {}
        }
    }

    fn set_missing(&mut self, now: Time, id: u64, lifetime: Duration) {
        self.requests.update(id, |request| request.set_state(DownloadState::Missing));
        self.expiry_times.insert(id, now + lifetime);
        self.schedule_report(now);
        self.report_change(id, Change::State);
    }

    /// Removes the missing requests that have expired.
    pub(crate) fn remove_missing(&mut self, now: Time) {
        let is_missing = |request: &Request| request.state == DownloadState::Missing;
        self.expiry_times.retain(|&id, _| self.requests.get(id).is_some_and(is_missing));
        let expired = self.expiry_times.extract_if(.., |_, time| *time <= now);
        let ids = expired.map(|(id, _)| id).collect();
        self.start_removals(now, &ids, Removal::KeepFile);
    }

    /// Takes `path`, where the content `hash` now is, from the requests for other content. Their
    /// file was deleted by hand, and deleting them must not delete this one.
    pub(crate) fn release_path(&mut self, now: Time, hash: ContentHash, path: &Path) {
        let replaced = self.requests.iter_by_path(path).filter(|request| request.hash != hash);
        for (id, state) in replaced.map(|it| (it.id, it.state)).collect::<Vec<_>>() {
            self.requests.update(id, |request| (request.file, request.needs_move) = (None, false));
            if state.is_finished() {
                self.set_missing(now, id, Duration::ZERO);
            }
        }
    }
}
