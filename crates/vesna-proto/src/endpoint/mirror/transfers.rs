//! A mirror's running copies: ordinary downloads of the lowest weight, which give up by themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Policy;
use crate::endpoint::Context;
use crate::endpoint::transfer::{Downloads, Source};
use crate::route::Origin;
use crate::wire::{Cell, Label, RouteError};
use crate::{ContentHash, Event, LinkId, Time};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A copy gives up after this time without its first chunk. Another survey will try again.
const START_TIMEOUT: Duration = Duration::from_secs(20);

/// A copy that has chunks searches for new sources after each such time without another.
const RESUME_INTERVAL: Duration = Duration::from_secs(30);

/// It gives up after this time without one, or when it is this far behind [`MIN_RATE`].
const STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// In bytes per second. A source that trickles junk must not keep a mirror's slot.
const MIN_RATE: f64 = 4000.0;

/// A copy with more bytes than this does not yield. From a slow holder, a large file would
/// otherwise start over at every peak.
const MAX_ABANDONED_BYTES: u64 = 64_000_000;

pub(crate) struct Transfers {
    downloads: Downloads,
    running: BTreeMap<ContentHash, Progress>,
    /// The copies that are complete and not yet committed.
    verified: Vec<ContentHash>,
    check_at: Time,
    failed_count: u64,
}

struct Progress {
    started_at: Time,
    verified_bytes: u64,
    advanced_at: Time,
    resume_at: Time,
}

impl Transfers {
    pub(super) fn new() -> Self {
        Self {
            downloads: Downloads::new_background(),
            running: BTreeMap::new(),
            verified: Vec::new(),
            check_at: Time::ZERO,
            failed_count: 0,
        }
    }

    /// Starts the copy of `hash`, unless it is running, and adds `sources` to it.
    pub(super) fn start(
        &mut self,
        context: &mut Context<'_>,
        hash: ContentHash,
        sources: Vec<Source>,
    ) {
        let now = context.now;
        let resume_at = now + RESUME_INTERVAL;
        let progress = Progress { started_at: now, verified_bytes: 0, advanced_at: now, resume_at };
        self.running.entry(hash).or_insert(progress);
        self.downloads.start(context, hash, None);
        sources.into_iter().for_each(|source| self.downloads.add_source(source));
    }

    /// Cancels the copy of `hash` unless it has advanced far, and returns whether it did.
    pub(super) fn try_abandon(&mut self, context: &mut Context<'_>, hash: ContentHash) -> bool {
        let is_cheap =
            self.running.get(&hash).is_some_and(|it| it.verified_bytes <= MAX_ABANDONED_BYTES);
        if is_cheap {
            self.cancel(context, hash);
        }
        is_cheap
    }

    pub(super) fn cancel_all(&mut self, context: &mut Context<'_>) {
        while let Some((&hash, _)) = self.running.first_key_value() {
            self.cancel(context, hash);
        }
    }

    /// Returns whether cells with `label` belong to a copy.
    pub(crate) fn has_circuit(&self, label: Label) -> bool {
        self.downloads.has_circuit(label)
    }

    /// Handles a status or data cell.
    pub(crate) fn handle_cell(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        origin: &Origin,
        cell: Cell,
    ) {
        self.call(context, |downloads, context| {
            _ = downloads.handle_cell(context, link, origin, cell)
        });
    }

    /// Handles a relay's error. `origin` is `None` if this node's own link refused the cell.
    pub(crate) fn handle_error(
        &mut self,
        context: &mut Context<'_>,
        origin: Option<&Origin>,
        error: &RouteError,
    ) {
        self.call(context, |downloads, context| _ = downloads.handle_error(context, origin, error));
    }

    /// Runs the downloads, commits those that are complete, and ends those that have stalled.
    pub(super) fn handle_timeout(
        &mut self,
        context: &mut Context<'_>,
        policy: Option<&mut Policy<Source>>,
    ) {
        // A locator would count as a user's demand, so the policy finds new sources instead.
        self.call(context, |downloads, context| _ = downloads.handle_timeout(context));
        let Some(policy) = policy else { return };
        for hash in self.verified.drain(..) {
            self.running.remove(&hash);
            if let Some(file) = policy.finish_copy((&hash).into()) {
                context.storage.mirror().commit_copy(file);
            }
        }
        let now = context.now;
        if now < self.check_at {
            return;
        }
        self.check_at = now + CHECK_INTERVAL;
        let mut stalled = Vec::new();
        for (hash, progress) in &mut self.running {
            progress.update(now, self.downloads.get_status(hash).map_or(0, |it| it.verified_bytes));
            if progress.has_stalled(now) {
                stalled.push(*hash);
            } else if now >= progress.resume_at {
                progress.resume_at = now + RESUME_INTERVAL;
                policy.request_sources(now, hash.into());
            }
        }
        for hash in stalled {
            self.failed_count += 1;
            policy.finish_copy((&hash).into());
            self.cancel(context, hash);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        let check_at = (!self.running.is_empty()).then_some(self.check_at);
        check_at.into_iter().chain(self.downloads.poll_timeout()).min()
    }

    pub(super) fn count_running(&self) -> usize {
        self.running.len()
    }

    pub(super) fn failed_count(&self) -> u64 {
        self.failed_count
    }

    fn cancel(&mut self, context: &mut Context<'_>, hash: ContentHash) {
        self.running.remove(&hash);
        self.call(context, |downloads, context| drop(downloads.remove(context, &hash)));
        context.storage.mirror().delete_copy((&hash).into());
    }

    /// Calls the downloads, and keeps their events from the node's user.
    fn call(
        &mut self,
        context: &mut Context<'_>,
        call: impl FnOnce(&mut Downloads, &mut Context<'_>),
    ) {
        let event_count = context.events.len();
        call(&mut self.downloads, context);
        self.verified.extend(context.events.drain(event_count..).filter_map(|event| match event {
            Event::DownloadVerified { hash } => Some(hash),
            _ => None,
        }));
    }
}

impl Progress {
    fn update(&mut self, now: Time, verified_bytes: u64) {
        if verified_bytes > self.verified_bytes {
            (self.verified_bytes, self.advanced_at) = (verified_bytes, now);
            self.resume_at = now + RESUME_INTERVAL;
        }
    }

    fn has_stalled(&self, now: Time) -> bool {
        let timeout = if self.verified_bytes == 0 { START_TIMEOUT } else { STALL_TIMEOUT };
        let earned_time = Duration::from_secs_f64(self.verified_bytes as f64 / MIN_RATE);
        now - self.advanced_at.min(self.started_at + earned_time) >= timeout
    }
}
