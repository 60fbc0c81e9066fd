//! The downloads of a node's user and of its mirror, and the circuits and locators that they share.

use std::collections::BTreeSet;

use super::download::{
    Backlog, CircuitTable, Download, DownloadKey, LocatorLoad, Owner, Source, TURN_INTERVAL,
    defer_slow_downloads, rotate_circuits, serve_backlog,
};
use super::download_set::{DownloadSet, SHORTLIST_LEN};
use super::hit_cache::HitCache;
use super::locator_budget::{LocatorBudget, Priority};
use crate::download_options::{ListEntry, Resume};
use crate::endpoint::Context;
use crate::route::Origin;
use crate::stats::DropReason;
use crate::wire::{Cell, Label, RouteError};
use crate::{ContentHash, DownloadStatus, Event, FileInfo, FileKind, LinkId, SearchId, Time};

pub(crate) struct DownloadTable {
    downloads: DownloadSet,
    /// Numbers the downloads. Older ones get circuits first.
    started_count: u64,
    /// The mirror's downloads that are complete, until it takes them.
    verified_copies: Vec<ContentHash>,
    searched_copies: Vec<ContentHash>,
    table: CircuitTable,
    backlog: Backlog,
    locator_budget: LocatorBudget,
    hit_cache: HitCache,
    poll_at: Option<Time>,
    /// When the next turns of queued downloads are granted.
    rotate_at: Time,
    /// The downloads that had no holder at the last turns.
    waiting_count: usize,
}

impl DownloadTable {
    pub(crate) fn new() -> Self {
        Self {
            downloads: DownloadSet::default(),
            started_count: 0,
            verified_copies: Vec::new(),
            searched_copies: Vec::new(),
            table: CircuitTable::new(),
            backlog: Backlog::default(),
            locator_budget: LocatorBudget::new(),
            hit_cache: HitCache::default(),
            poll_at: None,
            rotate_at: Time::ZERO,
            waiting_count: 0,
        }
    }

    pub(crate) fn discard_cached_hits(&mut self, hash: ContentHash) {
        self.hit_cache.take_sources(hash);
    }

    /// Starts a download, unless it is running.
    pub(crate) fn start(
        &mut self,
        context: &mut Context<'_>,
        key @ (owner, hash): DownloadKey,
        resume: Option<Resume>,
    ) {
        if self.downloads.get(&key).is_some() {
            return;
        }
        self.started_count += 1;
        let mut download = Download::new(context, hash, self.started_count, owner, resume);
        // The cached hits answer the user's searches.
        if owner != Owner::Mirror {
            for source in self.hit_cache.take_sources(hash) {
                download.add_found_source(context.now, &mut self.table.batches, source);
            }
        }
        self.downloads.insert(key, download);
        self.poll_at = Some(context.now);
    }

    pub(crate) fn set_background(&mut self, key: DownloadKey, is_background: bool) {
        if let Some(download) = self.downloads.get_mut(&key) {
            download.is_background = is_background;
        }
    }

    /// Lets a download share its routes with the other files of its collection or shard.
    pub(crate) fn join_list(&mut self, now: Time, key: DownloadKey, entry: &ListEntry) {
        let Some(download) = self.downloads.get_mut(&key) else { return };
        download.join_list(&mut self.table.batches, entry);
        if key.0 != Owner::Mirror {
            for source in self.hit_cache.take_sources(entry.list) {
                self.table.batches.add_list_source(now, &source);
            }
        }
    }

    /// Lets a download that is in no batch share its routes with the other files of `series`.
    pub(crate) fn join_series(&mut self, key: DownloadKey, series: u64, size: u64) {
        if let Some(download) = self.downloads.get_mut(&key) {
            download.join_series(&mut self.table.batches, series, size);
        }
    }

    pub(crate) fn find_cached_series(&self, hash: ContentHash) -> Option<(SearchId, &str)> {
        self.hit_cache.find_series(hash)
    }

    /// Returns whether a copy of `entry` will probably need no locator.
    pub(crate) fn has_proven_route(&self, now: Time, entry: &ListEntry) -> bool {
        self.table.batches.has_proven_route(now, entry)
    }

    /// Returns the mirror's copies for which a locator was flooded since the last call.
    pub(crate) fn take_searched_copies(&mut self) -> Vec<ContentHash> {
        std::mem::take(&mut self.searched_copies)
    }

    pub(crate) fn set_read_offsets(&mut self, now: Time, key: DownloadKey, offsets: &[u64]) {
        if let Some(download) = self.downloads.get_mut(&key) {
            download.set_read_offsets(now, offsets);
            self.poll_at = self.poll_at.into_iter().chain([download.poll_at]).min();
        }
    }

    pub(crate) fn count_readable_bytes(
        &self,
        key: DownloadKey,
        offset: u64,
        max_len: u64,
    ) -> Option<u64> {
        self.downloads.get(&key)?.count_readable_bytes(offset, max_len)
    }

    /// Ends a download. The user's sources are remembered, so that resuming needs no search.
    pub(crate) fn stop(&mut self, context: &mut Context<'_>, key @ (owner, _): DownloadKey) {
        let sources = self.remove(context, key);
        if owner == Owner::User {
            self.cache_sources(sources);
        }
    }

    pub(crate) fn stop_all(&mut self, context: &mut Context<'_>, owner: Owner) {
        let keys = self.downloads.iter_all().map(|download| (download.owner, download.hash));
        for key in Vec::from_iter(keys.filter(|key| key.0 == owner)) {
            self.stop(context, key);
        }
        self.table.batches.remove_idle();
    }

    /// Gives `source` to one download of its file, or caches it: to the first of [`Owner::ALL`]
    /// that has no source, or else to the first. Otherwise one that waits would starve the others.
    pub(crate) fn add_source(&mut self, source: Source) {
        let now = source.get_issue_time();
        self.table.batches.add_list_source(now, &source);
        let keys = Owner::ALL.into_iter().map(|owner| (owner, source.file.hash));
        let downloads = keys.filter_map(|key| Some((self.downloads.get(&key)?.has_source(), key)));
        let key = downloads.min().map(|(_, key)| key);
        match key.and_then(|key| self.downloads.get_mut(&key)) {
            Some(download) => {
                download.announce_hit(now, &mut self.table.batches, &source);
                download.add_source(source);
                self.poll_at = self.poll_at.into_iter().chain([download.poll_at]).min();
            }
            None => self.hit_cache.insert(source),
        }
    }

    pub(crate) fn list_cached_files(&self, hash: ContentHash) -> Vec<FileInfo> {
        self.hit_cache.list_files(hash)
    }

    pub(crate) fn take_verified_copies(&mut self) -> Vec<ContentHash> {
        std::mem::take(&mut self.verified_copies)
    }

    /// Lets the downloads that have no source try again at once.
    pub(crate) fn handle_link_up(&mut self, now: Time) {
        self.downloads.iter_all().for_each(|download| download.handle_link_up(now));
        self.downloads.request_review();
    }

    /// Handles a status or data cell.
    pub(crate) fn handle_cell(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        origin: &Origin,
        cell: Cell,
    ) -> Result<(), DropReason> {
        check_origin(context, Some(origin), cell.label)?;
        if self.table.find_download(cell.label).is_none() {
            return self.table.handle_late_cell(context, link, cell);
        }
        self.update(cell.label, |download, table| download.handle_cell(context, table, link, cell))
    }

    /// Handles a relay's error. `origin` is `None` if this node's own link refused the cell.
    pub(crate) fn handle_error(
        &mut self,
        context: &mut Context<'_>,
        origin: Option<&Origin>,
        error: &RouteError,
    ) -> Result<(), DropReason> {
        check_origin(context, origin, error.label)?;
        self.update(error.label, |download, table| download.handle_error(context, table, error))
    }

    /// Polls the downloads that are due, and returns the files for which to flood a locator.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context<'_>) -> Vec<ContentHash> {
        let now = context.now;
        self.hit_cache.remove_expired(now);
        self.table.remove_expired(now);
        if self.poll_at.is_none_or(|poll_at| now < poll_at) {
            return Vec::new();
        }
        if now >= self.rotate_at {
            self.grant_turns(context);
        }
        let is_review = self.downloads.is_review_due(now);
        let load =
            LocatorLoad::new(context.network.locator_rate, self.waiting_count, context.tuning);
        let mut due = self.downloads.list_due(now);
        due.iter_mut().for_each(|download| download.poll_writes(context, &mut self.table));
        let mut found_batch_ids = BTreeSet::new();
        for download in &mut due {
            let Some(answer) = download.take_answer() else { continue };
            self.locator_budget.record_answer(now, answer);
            if answer.priority == Priority::Repeat {
                found_batch_ids.extend(download.get_batch_id());
                download.report_holder_return(now, &mut self.table.batches);
            }
        }
        let loss_start = self.locator_budget.find_suspected_loss_start(now);
        let (mut complete, mut running): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|download| download.is_stored());
        running.sort_by_key(|download| download.serial);
        complete.sort_by_key(|download| download.serial);
        let verified_keys: Vec<_> =
            complete.iter().map(|download| (download.owner, download.hash)).collect();

        let mut searching = Vec::with_capacity(running.len());
        searching.extend(running.into_iter().filter_map(|download| {
            Some((download.poll(context, &mut self.table, load)?, download))
        }));
        // A stable sort would copy the list, which has megabytes if thousands of downloads wait.
        searching.sort_unstable_by(|left, right| {
            left.0.compare_precedence(&right.0).then(left.1.serial.cmp(&right.1.serial))
        });
        let continued_count =
            searching.partition_point(|(locator, _)| locator.priority == Priority::Continue);
        let count = searching.len();
        let alternating_indexes = (0..count).flat_map(|index| {
            let other_index = Some(continued_count + index).filter(|&other| other < count);
            (index < continued_count).then_some(index).into_iter().chain(other_index)
        });
        let (mut locators, mut next_keys) = (Vec::new(), BTreeSet::new());
        for index in alternating_indexes {
            let (locator, download) = &mut searching[index];
            // The mirror decides for itself when a copy that found no source is tried again. An urgent
            // one searches on, and so moves from a crowded holder to the first mirror.
            let is_allowed = download.owner != Owner::Mirror
                || !download.is_background
                || locator.priority != Priority::Repeat;
            let key = (download.owner, download.hash);
            let try_charge = || {
                let is_charged =
                    is_allowed && self.locator_budget.try_charge(now, locator.priority);
                if is_review && is_allowed && !is_charged && next_keys.len() < SHORTLIST_LEN {
                    next_keys.insert(key);
                }
                is_charged
            };
            if let Some(hash) =
                download.admit_locator(now, &mut self.table.batches, locator, try_charge)
            {
                if hash == download.hash {
                    download.record_locator(now, locator);
                }
                locators.push(hash);
                self.searched_copies
                    .extend((download.owner == Owner::Mirror).then_some(download.hash));
            } else if is_allowed
                && loss_start.is_some_and(|start| download.has_searched_since(start))
            {
                // The holder that answers the others may have this file too.
                download.extend_answer_timeout(now);
            }
        }
        for key @ (owner, hash) in verified_keys {
            let content = self.downloads.get_mut(&key).map(|done| {
                self.backlog.record_completion(done);
                std::mem::take(&mut done.content).into()
            });
            let mut sources = self.remove(context, key);
            // The tickets for a collection open its files.
            sources.retain(|source| {
                owner != Owner::Mirror
                    && FileKind::from_name(&source.file.name) == FileKind::Collection
            });
            self.cache_sources(sources);
            match owner {
                Owner::Memory => context
                    .events
                    .extend(content.map(|content| Event::ContentFetched { hash, content })),
                Owner::User => context.events.push_back(Event::DownloadVerified { hash }),
                Owner::Mirror => self.verified_copies.push(hash),
            }
        }
        if !found_batch_ids.is_empty() {
            for download in self.downloads.iter_all() {
                if download.get_batch_id().is_some_and(|id| found_batch_ids.contains(&id)) {
                    download.handle_member_found();
                }
            }
        }
        if is_review {
            self.downloads.finish_review(now, &next_keys);
        }
        self.poll_at = self.downloads.poll_timeout();
        locators
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        [self.poll_at, self.hit_cache.poll_timeout(), self.table.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(crate) fn get_status(&self, key: DownloadKey) -> Option<DownloadStatus> {
        self.downloads.get(&key).map(|download| download.get_status())
    }

    pub(crate) fn count_circuits(&self, owner: Owner) -> usize {
        self.table.count_open(owner)
    }

    /// Decides which downloads run until the next turns.
    fn grant_turns(&mut self, context: &mut Context<'_>) {
        self.rotate_at = context.now + TURN_INTERVAL;
        let (table, downloads) = (&mut self.table, &mut self.downloads);
        let mut keys = rotate_circuits(context, table, downloads.iter_all());
        let precedence = defer_slow_downloads(context.now, table, downloads.iter_polled());
        keys.extend(serve_backlog(
            context,
            table,
            &mut self.backlog,
            downloads.iter_all(),
            precedence,
        ));
        for key in keys {
            self.downloads.unpark(&key);
        }
        let waiting = self.downloads.iter_all().filter(|download| download.is_waiting_for_holder());
        self.waiting_count = waiting.count();
    }

    /// Applies `change` to the download of a circuit, which may move its next poll earlier.
    fn update(
        &mut self,
        label: Label,
        change: impl FnOnce(&mut Download, &mut CircuitTable) -> Result<(), DropReason>,
    ) -> Result<(), DropReason> {
        let download = self.table.find_download(label).and_then(|key| self.downloads.get_mut(&key));
        let download = download.ok_or(DropReason::UnknownCircuit)?;
        let result = change(download, &mut self.table);
        self.poll_at = self.poll_at.into_iter().chain([download.poll_at]).min();
        result
    }

    /// Ends a download, and returns its sources.
    fn remove(&mut self, context: &mut Context<'_>, key: DownloadKey) -> Vec<Source> {
        let Some(mut download) = self.downloads.remove(&key) else { return Vec::new() };
        let sources = download.close(context, &mut self.table);
        download.leave_batches(&mut self.table.batches);
        sources
    }

    /// Keeps the `sources` that hits for their own file have given, which are best first.
    fn cache_sources(&mut self, sources: Vec<Source>) {
        let own_sources = sources.into_iter().rev().filter(|source| !source.is_borrowed());
        own_sources.for_each(|source| self.hit_cache.insert(source));
    }
}

fn check_origin(
    context: &Context<'_>,
    origin: Option<&Origin>,
    label: Label,
) -> Result<(), DropReason> {
    let is_bound = |origin| context.router.is_issued_for(origin, &label.to_be_bytes());
    origin.is_none_or(is_bound).then_some(()).ok_or(DropReason::WrongRoute)
}
