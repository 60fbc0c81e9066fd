//! All of a node's downloads, and the circuits and locators that they share.

use std::collections::BTreeMap;

use super::DropReason;
use super::download::{CircuitTable, Download, Owner, Resume, Source};
use super::hit_cache::HitCache;
use super::locator_budget::LocatorBudget;
use crate::endpoint::Context;
use crate::route::Origin;
use crate::wire::{Cell, Label, RouteError};
use crate::{ContentHash, DownloadStatus, Event, LinkId, Time};

pub(crate) struct Downloads {
    downloads: BTreeMap<ContentHash, Download>,
    /// Numbers the downloads. Older ones get circuits first.
    started_count: u64,
    owner: Owner,
    table: CircuitTable,
    locator_budget: LocatorBudget,
    hit_cache: HitCache,
    poll_at: Option<Time>,
}

impl Downloads {
    pub(crate) fn new() -> Self {
        Self {
            downloads: BTreeMap::new(),
            started_count: 0,
            owner: Owner::User,
            table: CircuitTable::default(),
            locator_budget: LocatorBudget::new(),
            hit_cache: HitCache::default(),
            poll_at: None,
        }
    }

    /// Creates downloads into the mirror, which yield to all others.
    pub(crate) fn new_background() -> Self {
        Self { owner: Owner::Mirror, ..Self::new() }
    }

    pub(crate) fn start(
        &mut self,
        context: &mut Context<'_>,
        hash: ContentHash,
        resume: Option<Resume>,
    ) {
        if self.downloads.contains_key(&hash) {
            return;
        }
        self.started_count += 1;
        let mut download = Download::new(context, hash, self.started_count, self.owner, resume);
        self.hit_cache
            .take_sources(hash)
            .into_iter()
            .for_each(|source| download.add_source(source));
        self.downloads.insert(hash, download);
        self.poll_at = Some(context.now);
    }

    /// Ends a download. Its sources are remembered, so that resuming it needs no search.
    pub(crate) fn stop(&mut self, context: &mut Context<'_>, hash: &ContentHash) {
        for source in self.remove(context, hash).into_iter().rev() {
            self.hit_cache.insert(source);
        }
    }

    pub(crate) fn add_source(&mut self, source: Source) {
        match self.downloads.get_mut(&source.file.hash) {
            Some(download) => {
                download.add_source(source);
                self.poll_at = self.poll_at.into_iter().chain([download.poll_at]).min();
            }
            None => self.hit_cache.insert(source),
        }
    }

    /// Lets the downloads that have no source try again at once.
    pub(crate) fn handle_link_up(&mut self, now: Time) {
        self.downloads.values_mut().for_each(|download| download.handle_link_up(now));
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
        let network_load =
            (context.network.locator_rate / context.tuning.max_locators_per_s).min(1.0);
        let due = self.downloads.values_mut().filter(|download| download.poll_at <= now);
        let (mut complete, mut running): (Vec<_>, Vec<_>) =
            due.partition(|download| download.is_complete());
        running.sort_by_key(|download| download.serial);
        complete.sort_by_key(|download| download.serial);
        let verified_hashes: Vec<_> = complete.iter().map(|download| download.hash).collect();

        let mut searching: Vec<_> = (running.into_iter())
            .filter_map(|download| {
                Some((download.poll(context, &mut self.table, network_load)?, download))
            })
            .collect();
        searching.sort_by(|(left, _), (right, _)| left.compare_precedence(right));
        let mut locators = Vec::new();
        for (locator, download) in searching {
            if self.locator_budget.try_charge(now, locator.priority) {
                download.record_locator(now, &locator);
                locators.push(download.hash);
            }
        }
        for hash in verified_hashes {
            self.remove(context, &hash);
            context.events.push_back(Event::DownloadVerified { hash });
        }
        self.poll_at = self.downloads.values().map(|download| download.poll_at).min();
        locators
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        [self.poll_at, self.hit_cache.poll_timeout(), self.table.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(crate) fn get_status(&self, hash: &ContentHash) -> Option<DownloadStatus> {
        self.downloads.get(hash).map(Download::get_status)
    }

    /// Returns whether `label` is that of an open or a recently closed circuit.
    pub(crate) fn has_circuit(&self, label: Label) -> bool {
        self.table.contains(label)
    }

    pub(crate) fn count_circuits(&self) -> usize {
        self.table.count_open()
    }

    /// Applies `change` to the download of a circuit, which may move its next poll earlier.
    fn update(
        &mut self,
        label: Label,
        change: impl FnOnce(&mut Download, &mut CircuitTable) -> Result<(), DropReason>,
    ) -> Result<(), DropReason> {
        let download =
            self.table.find_download(label).and_then(|hash| self.downloads.get_mut(&hash));
        let download = download.ok_or(DropReason::UnknownCircuit)?;
        let result = change(download, &mut self.table);
        self.poll_at = self.poll_at.into_iter().chain([download.poll_at]).min();
        result
    }

    /// Ends a download, and returns its sources.
    pub(crate) fn remove(&mut self, context: &mut Context<'_>, hash: &ContentHash) -> Vec<Source> {
        let download = self.downloads.remove(hash);
        download.map_or_else(Vec::new, |mut download| download.close(context, &mut self.table))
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
