//! Connects the download state machine to the protocol, the store and the node's callers.

mod actions;
mod collections;
mod destination;
mod format;
mod queries;

use std::collections::HashSet;
use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use vesna_downloads::{NewRequest, Removal, StoredRequests, Target};
use vesna_proto::{ContentHash, FileInfo, StallReason, Time};
use vesna_store::{EventQueue, Offer};

pub use self::format::REQUESTS;
use self::queries::Queries;
use crate::channel::Responder;
use crate::context::Context;
use crate::documents::Document;
use crate::{Download, DownloadState, Error};

pub(crate) struct Downloads {
    machine: vesna_downloads::Downloads,
    queries: Queries,
    /// The files, with their sizes, whose publication has waited for the list to be stored.
    ready_publications: Arc<EventQueue<(Target, u64)>>,
    removals: Vec<PendingRemoval>,
    /// The hashes that have left the list since [`Self::take_removed_hashes`].
    removed_hashes: HashSet<ContentHash>,
}

/// A command that waits for requests to leave the list.
struct PendingRemoval {
    ids: HashSet<u64>,
    /// The first failure.
    result: Result<(), Error>,
    responder: Responder<()>,
}

impl Downloads {
    /// Restarts the requests that were running when the node stopped.
    pub(crate) fn load(context: &mut Context, stored: StoredRequests, waker: Waker) -> Self {
        let machine = vesna_downloads::Downloads::new(context.time, stored);
        context.protocol.storage_mut().discard_downloads_except(machine.iter_unfinished_hashes());
        let library = context.protocol.storage().library().clone();
        Self {
            machine,
            queries: Queries::new(context.now, library, waker.clone()),
            ready_publications: EventQueue::from_waker(waker),
            removals: Vec::new(),
            removed_hashes: HashSet::new(),
        }
    }

    pub(crate) fn to_stored(&self) -> StoredRequests {
        self.machine.to_stored()
    }

    pub(crate) fn count_running(&self) -> usize {
        self.machine.count_running()
    }

    pub(crate) fn take_removed_hashes(&mut self) -> HashSet<ContentHash> {
        std::mem::take(&mut self.removed_hashes)
    }

    pub(crate) fn start_downloads(
        &mut self,
        context: &mut Context,
        requests: Vec<NewRequest>,
    ) -> Result<Vec<Download>, Error> {
        destination::check_destinations(&self.machine, context.protocol.storage(), &requests)?;
        let ids = self.machine.start_requests(context.time, requests)?;
        self.run_actions(context);
        self.get_downloads(context, &ids)
    }

    pub(crate) fn pause_downloads(
        &mut self,
        context: &mut Context,
        ids: &[u64],
    ) -> Result<Vec<Download>, Error> {
        self.machine.pause_requests(context.time, ids)?;
        self.run_actions(context);
        self.get_downloads(context, ids)
    }

    pub(crate) fn resume_downloads(
        &mut self,
        context: &mut Context,
        ids: &[u64],
    ) -> Result<Vec<Download>, Error> {
        self.machine.resume_requests(context.time, ids)?;
        self.run_actions(context);
        self.get_downloads(context, ids)
    }

    /// Replies when the data of `ids` is erased, and the list is stored without them.
    pub(crate) fn remove_downloads(
        &mut self,
        context: &mut Context,
        ids: &[u64],
        removal: Removal,
        responder: Responder<()>,
    ) {
        match self.machine.remove_requests(context.time, ids, removal) {
            Ok(ids) => {
                let ids = ids.into_iter().collect();
                self.removals.push(PendingRemoval { ids, result: Ok(()), responder });
                self.reply_to_removals(context);
                self.run_actions(context);
            }
            Err(error) => responder.send(Err(error.into())),
        }
    }

    pub(crate) fn get_download(&self, context: &Context, id: u64) -> Result<Download, Error> {
        Ok(self.annotate_download(context, self.machine.get_download(id)?))
    }

    pub(crate) fn list_downloads(&self, context: &Context) -> Vec<Download> {
        let downloads = self.machine.list_downloads().into_iter();
        downloads.map(|download| self.annotate_download(context, download)).collect()
    }

    /// Adds what the library and the protocol know of `download`.
    fn annotate_download(&self, context: &Context, mut download: Download) -> Download {
        // The protocol reports the latest break, but the user can act only on the missing entry.
        if let Some(StallReason::Broken(_)) = download.stall
            && context.protocol.get_active_entry().is_none()
        {
            download.stall = Some(StallReason::Offline);
        }
        download.publisher_name = self.find_publisher_name(context, download.id);
        if download.state == DownloadState::Completed {
            let library = context.protocol.storage().library();
            let files = self.machine.list_saved_files(Some(download.id));
            let offers: Vec<Offer> = files
                .iter()
                .map(|(_, file)| {
                    library.get_download(&file.path).map_or(Offer::None, |saved| saved.offer)
                })
                .collect();
            let get_end = |offer: &Offer| match *offer {
                Offer::ByHash { until_unix_s } => Some(until_unix_s),
                Offer::ByName | Offer::None => None,
            };
            download.offered_until_unix_s = offers.iter().filter_map(get_end).max();
            download.is_in_library =
                download.offered_until_unix_s.is_none() && offers.contains(&Offer::ByName);
        }
        download
    }

    fn get_downloads(&self, context: &Context, ids: &[u64]) -> Result<Vec<Download>, Error> {
        ids.iter().map(|&id| self.get_download(context, id)).collect()
    }

    pub(crate) fn handle_started(&mut self, context: &mut Context, file: &FileInfo) {
        let status = context.protocol.get_download_status(&file.hash);
        self.machine.handle_started(context.time, file, status);
        self.check_collection_size(context, file);
        self.run_actions(context);
    }

    pub(crate) fn handle_verified(&mut self, context: &mut Context, hash: ContentHash) {
        self.machine.handle_verified(context.time, hash);
        self.run_actions(context);
    }

    /// Runs what is due, and what other threads have made possible.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        while let Some((target, size)) = self.ready_publications.pop() {
            context.protocol.storage_mut().publish_download(target, size);
        }
        self.handle_file_checks(context.time);
        self.machine
            .handle_timeout(context.time, |hash| context.protocol.get_download_status(hash));
        self.run_actions(context);
        self.run_due_queries(context);
    }

    /// Returns the next timeouts on the monotonic clock and on the protocol's.
    pub(crate) fn poll_timeouts(&self) -> (Option<Instant>, Option<Time>) {
        (self.queries.poll_timeout(), self.machine.poll_timeout())
    }

    fn handle_removed(&mut self, context: &mut Context, id: u64, result: Result<(), Error>) {
        self.machine.handle_removed(context.time, id, result.is_ok());
        for removal in &mut self.removals {
            if removal.ids.remove(&id) && removal.result.is_ok() {
                removal.result = result.clone();
            }
        }
        self.reply_to_removals(context);
    }

    fn reply_to_removals(&mut self, context: &mut Context) {
        for removal in self.removals.extract_if(.., |removal| removal.ids.is_empty()) {
            let PendingRemoval { result, responder, .. } = removal;
            context.documents.reply_after_save(context.now, Document::Downloads, responder, result);
        }
    }
}
