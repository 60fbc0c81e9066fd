//! Passes the commands of prefetching to the state machine, and its weights to the protocol.

use std::collections::HashSet;

use vesna_downloads::{NewPrefetch, SeriesId};
use vesna_proto::ContentHash;

use super::DownloadDriver;
use crate::context::Context;
use crate::{Download, Error};

impl DownloadDriver {
    pub(crate) fn start_prefetch(
        &mut self,
        context: &mut Context,
        new: NewPrefetch,
    ) -> Result<u64, Error> {
        let id = self.machine.start_prefetch(context.time, new)?;
        self.run_actions(context);
        Ok(id)
    }

    pub(crate) fn cancel_waiting_prefetch(&mut self, context: &mut Context, id: u64) {
        self.machine.cancel_waiting_prefetch(context.time, id);
        self.run_actions(context);
    }

    pub(crate) fn retain_prefetches(&mut self, context: &mut Context, ids: &HashSet<SeriesId>) {
        self.machine.retain_prefetches(context.time, ids);
        self.run_actions(context);
    }

    /// Claims the prefetched files of `series_id` that the user has used, and returns the others.
    pub(crate) fn list_prefetched(
        &mut self,
        context: &mut Context,
        series_id: SeriesId,
    ) -> Vec<Download> {
        self.machine.claim_changed_files();
        let records = context.protocol.storage().download_records();
        for download in self.machine.list_prefetched(series_id) {
            let paths = self.machine.iter_saved_paths(download.id);
            let is_users = (paths.filter_map(|path| records.get_download(path)))
                .any(|saved| saved.is_own || saved.is_unproven || records.is_in_library(&saved));
            if is_users || download.playback.is_some() {
                self.machine.claim_prefetched(download.hash);
            }
        }
        self.run_actions(context);
        self.machine.list_prefetched(series_id)
    }

    /// Cancels or deletes those of `ids` that are still prefetched files of `series_id`.
    pub(crate) fn discard_prefetched(
        &mut self,
        context: &mut Context,
        series_id: SeriesId,
        ids: &[u64],
    ) {
        for download in self.list_prefetched(context, series_id) {
            if ids.contains(&download.id) {
                self.machine.discard_prefetched(context.time, download.id);
            }
        }
        self.run_actions(context);
    }

    /// Lowers the weight of the new transfer of `hash`, if it serves no command.
    pub(super) fn set_initial_weight(&mut self, context: &mut Context, hash: ContentHash) {
        if self.machine.is_only_prefetched(hash) {
            context.protocol.set_download_background(hash, true);
            self.background_hashes.insert(hash);
        }
    }

    /// Restores the weight of each transfer for which a command has begun to wait.
    pub(super) fn update_weights(&mut self, context: &mut Context) {
        self.background_hashes.retain(|&hash| {
            let is_background = self.machine.is_only_prefetched(hash);
            context.protocol.set_download_background(hash, is_background);
            is_background && context.protocol.get_download_status(&hash).is_some()
        });
    }
}
