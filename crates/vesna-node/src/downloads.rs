//! Connects the download state machine to the protocol, the store and the node's callers.

mod actions;
mod collections;
mod deletion_plan;
mod destination;
mod filter;
mod imports;
mod jobs;
mod links;
mod location;
mod lookups;
mod prefetch;
mod queries;
mod removal;
mod storage;
mod streams;

use std::collections::HashSet;
use std::hash::RandomState;
use std::task::Waker;
use std::time::{Duration, Instant};

use vesna_downloads::{Downloads, RequestError, StoredRequests};
use vesna_proto::{ContentHash, DownloadStatus, FileInfo, StallReason, Time};
use vesna_store::DataDirectory;

pub use self::deletion_plan::{CopyKind, DeleteOptions, DeletionPlan, OtherCopy, PlannedFile};
use self::jobs::Jobs;
use self::links::LinkLookups;
use self::lookups::Lookups;
use self::queries::Queries;
use self::removal::PendingRemoval;
use self::storage::RequestStorage;
use self::streams::Streams;
pub(crate) use self::streams::{StreamRead, StreamToken};
use crate::channel::Responder;
use crate::context::Context;
use crate::editions::FetchedCollections;
use crate::{Download, DownloadState, Error};

/// The changes of the library in this time cause one pass over the running downloads.
const LIBRARY_CHECK_DELAY: Duration = Duration::from_secs(1);

/// How often the stalled downloads are looked up in the mirror and the deposits.
const COPY_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// The requests whose actions are queued together. Those of one take about 1 kB.
const BATCH_LEN: usize = 256;

pub(crate) struct DownloadDriver {
    machine: Downloads,
    storage: RequestStorage,
    fetched_collections: FetchedCollections,
    lookups: Lookups,
    link_lookups: LinkLookups,
    queries: Queries,
    jobs: Jobs,
    streams: Streams,
    removals: Vec<PendingRemoval>,
    /// When to look for the stalled downloads in the library, which has changed.
    library_check_time: Option<Instant>,
    copy_check_time: Instant,
    /// The transfers that began with an import. A damaged copy must not restart them for ever.
    imported_hashes: HashSet<ContentHash>,
    /// The transfers that have the lowest weight, since only a prefetch needs them.
    background_hashes: HashSet<ContentHash>,
    /// The hashes that have left the list since [`Self::take_removed_hashes`].
    removed_hashes: HashSet<ContentHash>,
    /// Numbers the series. Its key is random, since the IDs of searches repeat after a restart.
    series_hasher: RandomState,
}

impl DownloadDriver {
    /// Restarts the requests that were running when the node stopped.
    pub(crate) fn load(
        context: &mut Context,
        stored: StoredRequests,
        directory: DataDirectory,
        waker: Waker,
    ) -> Self {
        let has_requests = stored.last_id > 0;
        let store = context.protocol.storage_mut();
        let records = store.download_records().list_downloads().into_iter().map(queries::to_record);
        let machine = Downloads::restore(context.time, stored, records.collect());
        let has_other_partials = store.has_downloads_except(machine.iter_unfinished_hashes());
        // The partial downloads of a lost database wait for the user to repeat their requests.
        if !directory.track_lost_requests(has_requests, has_other_partials) {
            store.discard_downloads_except(machine.iter_unfinished_hashes());
        }
        let fetched_collections = FetchedCollections::new();
        // A crash may have come between the saves of the list and of the collections.
        fetched_collections.retain_directories(context, machine.list_collection_directories());
        let mut downloads = Self {
            machine,
            storage: RequestStorage::new(directory, waker.clone()),
            link_lookups: LinkLookups::new(),
            fetched_collections,
            lookups: Lookups::new(),
            queries: Queries::new(context.now),
            jobs: Jobs::new(waker),
            streams: Streams::default(),
            removals: Vec::new(),
            library_check_time: None,
            copy_check_time: context.now,
            imported_hashes: HashSet::new(),
            background_hashes: HashSet::new(),
            removed_hashes: HashSet::new(),
            series_hasher: RandomState::new(),
        };
        downloads.restore_lookups(context);
        downloads
    }

    /// Blocks until every change is stored, for a shutdown.
    pub(crate) fn commit_all(&mut self, now: Instant) {
        self.machine.mark_progress_unstored();
        self.storage.commit_all(now, &mut self.machine);
    }

    /// Sends a successful `result` when the requests would survive a power loss, and an error at once.
    pub(crate) fn reply_after_commit<T: Send + 'static>(
        &mut self,
        context: &Context,
        responder: Responder<T>,
        result: Result<T, Error>,
    ) {
        if result.is_err() {
            return responder.send(result);
        }
        self.storage
            .run_after_commit(context.now, |committed| responder.send(committed.and(result)));
    }

    pub(crate) fn count_running(&self) -> usize {
        self.machine.count_running()
    }

    pub(crate) fn take_removed_hashes(&mut self) -> HashSet<ContentHash> {
        std::mem::take(&mut self.removed_hashes)
    }

    pub(crate) fn pause_downloads(
        &mut self,
        context: &mut Context,
        ids: &[u64],
    ) -> Result<Vec<Download>, Error> {
        self.run_in_batches(context, ids, Downloads::pause_requests)
    }

    pub(crate) fn resume_downloads(
        &mut self,
        context: &mut Context,
        ids: &[u64],
    ) -> Result<Vec<Download>, Error> {
        self.run_in_batches(context, ids, Downloads::resume_requests)
    }

    /// Applies `command` to all of `ids` or none, and returns them.
    fn run_in_batches(
        &mut self,
        context: &mut Context,
        ids: &[u64],
        command: fn(&mut Downloads, Time, &[u64]) -> Result<(), RequestError>,
    ) -> Result<Vec<Download>, Error> {
        // Only the collections can exceed the limit of unfinished downloads.
        let (collection_ids, file_ids) = self.machine.partition_ids(ids)?;
        for batch in [&*collection_ids].into_iter().chain(file_ids.chunks(BATCH_LEN)) {
            command(&mut self.machine, context.time, batch)?;
            self.run_actions(context);
        }
        self.get_downloads(context, ids)
    }

    pub(crate) fn get_download(&self, context: &Context, id: u64) -> Result<Download, Error> {
        Ok(self.annotate_download(context, self.machine.get_download(id)?))
    }

    pub(crate) fn list_downloads(&self, context: &Context) -> Vec<Download> {
        let downloads = self.machine.list_downloads().into_iter();
        downloads.map(|download| self.annotate_download(context, download)).collect()
    }

    pub(crate) fn list_cleared_downloads(&self, context: &Context) -> Vec<Download> {
        let downloads = self.machine.list_cleared_downloads().into_iter();
        downloads.map(|download| self.annotate_download(context, download)).collect()
    }

    /// Adds what the store and the protocol know of `download`.
    fn annotate_download(&self, context: &Context, mut download: Download) -> Download {
        // The protocol reports the latest break, but the user can act only on the missing entry.
        if let Some(StallReason::Broken(_)) = download.stall
            && context.protocol.get_active_entry().is_none()
        {
            download.stall = Some(StallReason::Offline);
        }
        self.annotate_edition(context, &mut download);
        if download.state != DownloadState::Running {
            let store = context.protocol.storage();
            let paths = self.machine.iter_saved_paths(download.id);
            for saved in paths.filter_map(|path| store.download_records().get_download(path)) {
                download.saved_at_unix_s =
                    download.saved_at_unix_s.max(Some(saved.saved_at_unix_s));
                if store.download_records().is_in_library(&saved) {
                    download.is_in_library = true;
                } else {
                    download.offered_until_unix_s =
                        download.offered_until_unix_s.max(saved.offered_until_unix_s);
                }
            }
            download.is_in_library &= download.offered_until_unix_s.is_none();
        }
        download
    }

    fn get_downloads(&self, context: &Context, ids: &[u64]) -> Result<Vec<Download>, Error> {
        // `collect` would grow the list in steps, whose megabytes the allocator keeps.
        let mut downloads = Vec::with_capacity(ids.len());
        for &id in ids {
            downloads.push(self.get_download(context, id)?);
        }
        Ok(downloads)
    }

    pub(crate) fn handle_started(&mut self, context: &mut Context, file: &FileInfo) {
        let status = get_durable_status(context, &file.hash);
        self.machine.handle_started(context.time, file, status);
        self.fetched_collections.handle_started(file);
        self.check_collection_size(context, file);
        self.run_actions(context);
    }

    pub(crate) fn handle_verified(&mut self, context: &mut Context, hash: ContentHash) {
        self.machine.handle_verified(context.time, hash);
        self.run_actions(context);
    }

    pub(crate) fn handle_library_change(&mut self, now: Instant) {
        let delay = self.machine.scale_check_interval(LIBRARY_CHECK_DELAY);
        self.library_check_time.get_or_insert(now + delay);
    }

    /// Runs what is due, and what other threads have made possible.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(continuation) = self.jobs.poll_continuation() {
            continuation(self, context);
        }
        self.advance_lookups(context);
        self.advance_link_lookups(context);
        if self.library_check_time.take_if(|time| *time <= context.now).is_some() {
            let store = context.protocol.storage();
            self.machine
                .recover_held_files(context.time, |target| store.can_copy_from_library(target));
        }
        // The machine has a timeout every second while a transfer runs.
        if self.copy_check_time <= context.now {
            self.copy_check_time =
                context.now + self.machine.scale_check_interval(COPY_CHECK_INTERVAL);
            let store = context.protocol.storage();
            self.machine.update_origins(|hash| collections::find_copy_origin(context, hash));
            self.machine.recover_held_files(context.time, |target| {
                !self.imported_hashes.contains(&target.hash)
                    && store.find_import_source(target).is_some()
            });
        }
        self.machine.handle_timeout(context.time, |hash| get_durable_status(context, hash));
        self.run_actions(context);
        self.update_weights(context);
        self.run_due_queries(context);
        self.storage.handle_timeout(context.now, &mut self.machine);
    }

    /// Returns the next timeouts on the monotonic clock and on the protocol's.
    pub(crate) fn poll_timeouts(&self) -> (Option<Instant>, Option<Time>) {
        let times = self.machine.poll_timeout().into_iter().chain(self.poll_lookup_timeout());
        let instants = [
            self.queries.poll_timeout(),
            self.storage.poll_timeout(),
            self.streams.poll_timeout(),
            self.library_check_time,
        ];
        (instants.into_iter().flatten().min(), times.min())
    }
}

/// Returns the status of the protocol's download of `hash`, with only the flushed bytes as verified.
fn get_durable_status(context: &Context, hash: &ContentHash) -> Option<DownloadStatus> {
    let status = context.protocol.get_download_status(hash)?;
    let unflushed_bytes = context.protocol.storage().count_unflushed_bytes(hash);
    Some(DownloadStatus {
        verified_bytes: status.verified_bytes.saturating_sub(unflushed_bytes),
        ..status
    })
}
