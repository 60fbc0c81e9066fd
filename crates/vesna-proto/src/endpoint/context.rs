//! What a node's own searches, downloads and uploads share.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use rand::rngs::StdRng;

use super::entries::{Entries, NetworkLoad};
use crate::delay_queue::DelayQueue;
use crate::route::{Router, VirtualHops};
use crate::scheduler::Scheduler;
use crate::wire::route::ForwardRoute;
use crate::wire::{Body, Cell, Kind, Label, Marks, Query, QueryBody, QueryId};
use crate::work::WorkBudget;
use crate::{Event, FileInfo, GroupClaim, GroupId, LinkId, Role, Storage, Time, Tuning};

/// The owner of what a [`Context`] borrows.
pub(crate) struct Resources<S> {
    pub(super) tuning: Tuning,
    pub(crate) router: Router,
    pub(crate) scheduler: Scheduler,
    pub(crate) entries: Entries,
    pub(crate) storage: S,
    pub(super) rng: StdRng,
    pub(super) work: WorkBudget,
    pub(super) outbox: DelayQueue<Transit>,
    pub(crate) events: VecDeque<Event>,
}

impl<S: Storage> Resources<S> {
    pub(super) fn new(router: Router, storage: S, tuning: Tuning, rng: StdRng) -> Self {
        Self {
            work: WorkBudget::new(&tuning),
            tuning,
            router,
            scheduler: Scheduler::for_endpoint(),
            entries: Entries::default(),
            storage,
            rng,
            outbox: DelayQueue::new(),
            events: VecDeque::new(),
        }
    }

    pub(crate) fn borrow_context(&mut self, now: Time) -> Context<'_> {
        let Self { tuning, router, scheduler, entries, storage, rng, work, outbox, events } = self;
        let network = entries.get_network_load();
        Context {
            now,
            network,
            tuning,
            router,
            scheduler,
            entries,
            storage,
            rng,
            work,
            outbox,
            events,
        }
    }
}

/// What the parts of an endpoint share, borrowed for one call.
pub(crate) struct Context<'a> {
    pub(crate) now: Time,
    pub(crate) network: NetworkLoad,
    pub(crate) tuning: &'a Tuning,
    pub(crate) router: &'a Router,
    pub(crate) scheduler: &'a Scheduler,
    pub(crate) entries: &'a mut Entries,
    pub(super) work: &'a mut WorkBudget,
    pub(crate) storage: &'a mut dyn Storage,
    pub(crate) rng: &'a mut StdRng,
    pub(crate) outbox: &'a mut DelayQueue<Transit>,
    pub(crate) events: &'a mut VecDeque<Event>,
}

/// The way to another endpoint.
#[derive(Clone, PartialEq)]
pub(crate) struct Path {
    pub(crate) link: LinkId,
    pub(crate) route: ForwardRoute,
    /// This node's virtual hops on it.
    pub(crate) hops: VirtualHops,
}

impl Path {
    /// Creates the path back along the reverse route of a message that arrived on `link`.
    pub(crate) fn from_reverse(
        link: LinkId,
        route: impl Into<ForwardRoute>,
        hops: VirtualHops,
        rng: &mut StdRng,
    ) -> Self {
        let mut route = route.into();
        route.erase_slots(hops.count, rng);
        Self { link, route, hops }
    }
}

/// The fields of an own cell that the endpoint chooses.
pub(crate) struct Payload {
    pub(crate) kind: Kind,
    pub(crate) label: Label,
    pub(crate) counter: u32,
    pub(crate) marks: Marks,
    pub(crate) body: Body,
}

/// A cell inside the virtual hops.
pub(crate) struct Transit {
    /// The innermost or the last virtual link, which is pushed onto the reverse route.
    pub(crate) arrival: LinkId,
    pub(crate) next: LinkId,
    pub(crate) cell: Cell,
    /// Whether `cell` is a hit that precedes the others of its class.
    pub(crate) is_prioritized: bool,
}

impl Context<'_> {
    /// Returns whether `link` leads to an entry that may carry downloads.
    pub(crate) fn is_usable(&self, link: LinkId) -> bool {
        self.scheduler.has_link(link) && self.entries.retired.get(link).is_none()
    }

    /// Returns what a ticket for `file` opens: its group, or else that file alone.
    pub(crate) fn find_group(&mut self, file: &FileInfo) -> GroupId {
        self.storage.find_group(file).unwrap_or_else(|| GroupId::for_file(&file.hash))
    }

    /// Returns whether a ticket for the claimed group opens the claimed file.
    pub(crate) fn poll_membership(&mut self, claim: &GroupClaim) -> Poll<bool> {
        if claim.group == GroupId::for_file(&claim.hash) {
            Poll::Ready(true)
        } else {
            self.storage.poll_membership(claim)
        }
    }

    /// Returns the virtual hops of this node as the source of `group`.
    pub(crate) fn derive_source_hops(&self, group: GroupId) -> VirtualHops {
        self.router.derive_hops(Role::Source, group.as_bytes(), self.tuning)
    }

    /// Adds the proof of work to `body`, and hands it to `entry`, or else to the active one, if
    /// there is one.
    ///
    /// Returns its ID, that entry, and the virtual hops on the paths of its hits.
    pub(crate) fn flood(
        &mut self,
        mut body: QueryBody,
        entry: Option<LinkId>,
    ) -> Option<(QueryId, LinkId, VirtualHops)> {
        let link = entry.or(self.entries.get_active())?;
        let target = self.entries.get_work_target(self.now, link)?;
        let id = self.work.add_work(self.now, &mut body, target, self.rng);
        let hops = self.router.derive_hops(Role::Downloader, &body.target.0, self.tuning);
        let route = self.router.start_query_route(id, link, &hops);
        self.entries.push_query(self.now, link, Query { body, route });
        Some((id, link, hops))
    }

    /// Sends a cell along `path` after `delay`, with a fresh reverse route for `subject`.
    pub(crate) fn send(&mut self, path: &Path, subject: &[u8], delay: Duration, payload: Payload) {
        let transit = self.create_transit(path, subject, payload);
        self.outbox.push(self.now + delay, transit);
    }

    /// Creates a cell for `path`, with a fresh reverse route for `subject`.
    pub(crate) fn create_transit(
        &mut self,
        path: &Path,
        subject: &[u8],
        payload: Payload,
    ) -> Transit {
        let Payload { kind, label, counter, marks, body } = payload;
        let (reverse, arrival) = self.router.start_route(self.now, subject, &path.hops, self.rng);
        let cell = Cell { kind, label, counter, forward: path.route.clone(), reverse, marks, body };
        Transit { arrival, next: path.link, cell, is_prioritized: false }
    }
}
