//! Follows the files of completed requests, which the user may delete, move or replace by hand.

use std::path::Path;
use std::time::Duration;

use vesna_proto::Time;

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
        let Some(request) = self.requests.get_mut(id) else { return };
        match (request.state, is_present) {
            (DownloadState::Completed, false) => {
                request.set_state(DownloadState::Missing);
                request.expiry_time = Some(now + MISSING_LIFETIME);
                self.schedule_report(now);
            }
            (DownloadState::Missing, true) => request.set_state(DownloadState::Completed),
            _ => return,
        }
        self.report_change(id, Change::State);
    }

    /// Removes the missing requests that have expired, and returns whether any other is missing.
    pub(crate) fn forget_missing(&mut self, now: Time) -> bool {
        let missing = self.requests.iter().filter_map(|it| Some((it.id, it.expiry_time?)));
        let (expired, waiting): (Vec<_>, Vec<_>) = missing.partition(|&(_, time)| time <= now);
        let ids: Vec<u64> = expired.into_iter().map(|(id, _)| id).collect();
        // Every ID is listed.
        let _ = self.remove_requests(now, &ids, Removal::KeepFile);
        !waiting.is_empty()
    }

    /// Takes `path`, where the file of `id` now is, from the requests for other content. Their file
    /// was deleted by hand, and deleting them must not delete this one.
    pub(crate) fn release_path(&mut self, id: u64, path: &Path) {
        let Some(hash) = self.requests.get(id).map(|request| request.hash) else { return };
        let is_replaced = |request: &&Request| {
            request.saved_path().is_some_and(|saved| saved.as_os_str() == path.as_os_str())
                && request.hash != hash
        };
        let ids: Vec<u64> = self.requests.iter().filter(is_replaced).map(|it| it.id).collect();
        for id in ids {
            let Some(request) = self.requests.get_mut(id) else { continue };
            request.file = None;
            if request.state.is_finished() {
                request.set_state(DownloadState::Missing);
                request.expiry_time = Some(Time::ZERO);
                self.report_change(id, Change::State);
            }
        }
    }
}
