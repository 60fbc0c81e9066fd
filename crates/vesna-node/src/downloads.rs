//! Connects the download state machine to the protocol, the store and the node's callers.

mod actions;
mod collections;
mod destination;
mod format;
mod jobs;
mod lookups;
mod queries;
mod removal;

use std::collections::HashSet;
use std::path::Path;
use std::task::Waker;
use std::time::{Duration, Instant};

use vesna_downloads::{EditionFallback, EditionRank, Environment, StoredRequests};
use vesna_proto::{ContentHash, DownloadStatus, FileInfo, StallReason, Time};
use vesna_store::{Offer, Relocation};

pub use self::format::REQUESTS;
use self::jobs::Jobs;
use self::lookups::Lookups;
use self::queries::Queries;
use self::removal::PendingRemoval;
pub use self::removal::{CopyKind, DeleteOptions, DeletionPlan, OtherCopy, PlannedFile};
use crate::context::Context;
use crate::documents::Document;
use crate::editions::FetchedCollections;
use crate::{Download, DownloadState, Error};

/// The changes of the library in this time cause one pass over the running downloads.
const LIBRARY_CHECK_DELAY: Duration = Duration::from_secs(1);

/// How often the stalled downloads are looked up in the mirror and the deposits.
const COPY_CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct DownloadDriver {
    machine: vesna_downloads::Downloads,
    environment: Environment,
    fetched_collections: FetchedCollections,
    lookups: Lookups,
    queries: Queries,
    jobs: Jobs,
    removals: Vec<PendingRemoval>,
    /// When to look for the stalled downloads in the library, which has changed.
    library_check_time: Option<Instant>,
    copy_check_time: Instant,
    /// The transfers that began with an import. A damaged copy must not restart them for ever.
    imported_hashes: HashSet<ContentHash>,
    /// The hashes that have left the list since [`Self::take_removed_hashes`].
    removed_hashes: HashSet<ContentHash>,
}

impl DownloadDriver {
    /// Restarts the requests that were running when the node stopped.
    pub(crate) fn load(
        context: &mut Context,
        mut stored: StoredRequests,
        data_directory: &Path,
        waker: Waker,
    ) -> Self {
        let stored_environment = stored.environment.clone();
        let mut environment = Environment {
            data_directory: Some(data_directory.to_owned()),
            has_lost_requests: stored.environment.has_lost_requests || stored.is_unused(),
        };
        let old_directory = stored_environment.data_directory.as_deref();
        if let Some(relocation) = Relocation::from_requests(&stored, data_directory) {
            stored.replace_paths(|path| relocation.find_new_path(path));
            if context.protocol.storage().library().relocate_downloads(&relocation).is_err() {
                // The next start repeats the relocation.
                environment.data_directory = old_directory.map(Into::into);
            }
        }
        if context
            .protocol
            .storage()
            .library()
            .record_found_files(&stored.list_found_paths())
            .is_err()
        {
            // The next start repeats it.
            environment.data_directory = None;
        }
        let is_unused = stored.is_unused();
        stored.reserve_ids(context.protocol.storage().library().find_last_request_id());
        let find_files = context.protocol.storage().library().index_completions();
        let is_gone = context.protocol.storage().library().index_gone_completions();
        let machine =
            vesna_downloads::Downloads::restore(context.time, stored, find_files, is_gone);
        let store = context.protocol.storage_mut();
        environment.has_lost_requests &=
            store.has_downloads_except(machine.iter_unfinished_hashes());
        if !environment.has_lost_requests {
            store.discard_downloads_except(machine.iter_unfinished_hashes());
        }
        if environment != stored_environment && !is_unused {
            context.documents.save_later(context.now, Document::Downloads);
        }
        let fetched_collections = FetchedCollections::new();
        // A crash may have come between the saves of the list and of the collections.
        fetched_collections.retain_directories(context, machine.list_collection_directories());
        let mut downloads = Self {
            machine,
            environment,
            fetched_collections,
            lookups: Lookups::new(),
            queries: Queries::new(context.now),
            jobs: Jobs::new(waker),
            removals: Vec::new(),
            library_check_time: None,
            copy_check_time: context.now,
            imported_hashes: HashSet::new(),
            removed_hashes: HashSet::new(),
        };
        downloads.restore_lookups(context);
        downloads.reconcile_files(context);
        downloads
    }

    pub(crate) fn to_stored(&self) -> StoredRequests {
        let mut stored = self.machine.to_stored();
        stored.environment = self.environment.clone();
        stored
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

    pub(crate) fn add_fallback(
        &mut self,
        context: &Context,
        id: u64,
        fallback: EditionFallback,
    ) -> bool {
        let hash = self.machine.get_download(id).ok().map(|download| download.hash);
        let rank = hash.and_then(|hash| context.resolver.find_recent_rank(hash, &fallback.link));
        let is_new = self.machine.add_fallback(id, fallback);
        if let Some(rank) = rank {
            self.machine.set_edition_rank(id, rank);
        }
        is_new
    }

    pub(crate) fn is_older_edition(
        &self,
        context: &Context,
        id: u64,
        hash: ContentHash,
        link: &str,
    ) -> bool {
        let rank = context.resolver.find_recent_rank(hash, link);
        rank.is_some_and(|rank| self.machine.is_older_edition(id, &rank))
    }

    pub(crate) fn list_fallbacks(&self) -> Vec<(u64, EditionFallback)> {
        self.machine.list_fallbacks()
    }

    pub(crate) fn replace_hash(
        &mut self,
        context: &mut Context,
        id: u64,
        hash: ContentHash,
        rank: EditionRank,
    ) {
        self.machine.replace_hash(context.time, id, hash, rank);
        self.run_actions(context);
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
        self.annotate_edition(context, &mut download);
        if download.state != DownloadState::Running {
            let library = context.protocol.storage().library();
            let paths = self.machine.iter_saved_paths(download.id);
            for saved in paths.filter_map(|path| library.get_download(path)) {
                download.saved_at_unix_s =
                    download.saved_at_unix_s.max(Some(saved.saved_at_unix_s));
                download.is_in_library |= saved.offer == Offer::ByName;
                if let Offer::ByHash { until_unix_s } = saved.offer {
                    download.offered_until_unix_s =
                        download.offered_until_unix_s.max(Some(until_unix_s));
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
        self.library_check_time.get_or_insert(now + LIBRARY_CHECK_DELAY);
    }

    /// Runs what is due, and what other threads have made possible.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(continuation) = self.jobs.poll_continuation() {
            continuation(self, context);
        }
        self.advance_lookups(context);
        if self.library_check_time.take_if(|time| *time <= context.now).is_some() {
            let store = context.protocol.storage();
            self.machine
                .recover_held_files(context.time, |target| store.can_copy_from_library(target));
        }
        // The machine has a timeout every second while a transfer runs.
        if self.copy_check_time <= context.now {
            self.copy_check_time = context.now + COPY_CHECK_INTERVAL;
            let store = context.protocol.storage();
            self.machine.update_origins(|hash| collections::find_copy_origin(context, hash));
            self.machine.recover_held_files(context.time, |target| {
                !self.imported_hashes.contains(&target.hash)
                    && store.find_import_source(target).is_some()
            });
        }
        self.machine.handle_timeout(context.time, |hash| get_durable_status(context, hash));
        self.run_actions(context);
        self.run_due_queries(context);
    }

    /// Returns the next timeouts on the monotonic clock and on the protocol's.
    pub(crate) fn poll_timeouts(&self) -> (Option<Instant>, Option<Time>) {
        let times = self.machine.poll_timeout().into_iter().chain(self.poll_lookup_timeout());
        (self.queries.poll_timeout().into_iter().chain(self.library_check_time).min(), times.min())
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
