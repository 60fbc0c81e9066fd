//! Batches: downloads that share their routes, since one ticket may open all of them.
//!
//! Using one ticket for two files shows its source that one user wants both. So a batch has only the
//! files of one collection or shard, or those that one search found in one visible directory.
//! `journal/groups.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::gate::{Gate, GateDecision};
use self::route::SharedRoute;
use super::discovery::{DueLocator, SourceState};
use super::loan::{BatchId, RouteId};
use super::{Owner, Source};
use crate::download_options::ListEntry;
use crate::{ContentHash, FileInfo, Time};

mod gate;
pub(super) mod route;

/// The most routes of a batch.
pub(super) const MAX_ROUTE_COUNT: usize = 16;

/// The user's batches with fewer members search for each by itself, unless their list has a route.
const MIN_GATED_COUNT: usize = 3;

/// Up to this many members, each searches for further routes like a single download.
const MAX_UNPACED_COUNT: usize = 4;

/// The most batches that are kept for the mirror's next copies.
const MAX_IDLE_COUNT: usize = 64;

/// For this long after a chunk, members wait for their turn on a route instead of searching.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// What a download needs for using the routes of its batches.
pub(super) struct Membership {
    /// The description that a borrowed source gets.
    pub(super) file: FileInfo,
    pub(super) list_batch: Option<BatchId>,
    pub(super) directory_batch: Option<BatchId>,
    /// The last routes that have refused the file.
    pub(super) refused_routes: Vec<RouteId>,
    /// The rate at which the download last searched for a faster holder, in chunks per second.
    pub(super) probed_rate: Option<f32>,
}

impl Membership {
    pub(super) fn new(
        file: FileInfo,
        list_batch: Option<BatchId>,
        directory_batch: Option<BatchId>,
    ) -> Self {
        Self { file, list_batch, directory_batch, refused_routes: Vec::new(), probed_rate: None }
    }

    /// Returns the widest batch first.
    pub(super) fn iter_batch_ids(&self) -> impl Iterator<Item = BatchId> + use<> {
        self.list_batch.into_iter().chain(self.directory_batch)
    }
}

pub(super) struct Batch {
    owner: Owner,
    /// The collection or the shard, whose locator finds the tickets for all members.
    list: Option<ContentHash>,
    member_count: usize,
    /// Whether it has had more than [`MAX_UNPACED_COUNT`] members.
    is_paced: bool,
    pub(super) routes: Vec<SharedRoute>,
    pub(super) gate: Gate,
}

impl Batch {
    pub(super) fn is_delivering(&self, now: Time) -> bool {
        let is_recent = |at: Time| now - at < DELIVERY_TIMEOUT;
        self.routes.iter().any(|route| route.get_delivery_time().is_some_and(is_recent))
    }

    pub(super) fn has_working_route(&self, now: Time) -> bool {
        self.routes.iter().any(|route| route.is_working(now))
    }

    fn is_gated(&self) -> bool {
        self.member_count >= MIN_GATED_COUNT
            || self.owner == Owner::Mirror
            || (self.list.is_some() && !self.routes.is_empty())
    }

    pub(super) fn find_ticket(&self, source: &Source) -> Option<usize> {
        self.routes.iter().position(|route| route.source.token.ticket == source.token.ticket)
    }

    /// Adds `route`, if need be instead of an idle one. One that delivers is never displaced.
    fn insert_route(&mut self, now: Time, route: SharedRoute) -> Option<&mut SharedRoute> {
        self.routes.retain(|route| route.source.get_expiry_time() > now);
        if self.routes.len() == MAX_ROUTE_COUNT {
            let index = self.routes.iter().position(|route| route.is_replaceable(now))?;
            self.routes.remove(index);
        }
        Some(self.routes.push_mut(route))
    }
}

/// The batches of a node's downloads.
#[derive(Default)]
pub(crate) struct Batches {
    pub(super) batches: BTreeMap<BatchId, Batch>,
    /// The mirror's batches that have no member, the oldest first.
    idle_ids: VecDeque<BatchId>,
    route_count: RouteId,
}

impl Batches {
    /// Adds the route of a hit to the batch of the list that it describes, if there is one.
    pub(crate) fn add_list_source(&mut self, now: Time, source: &Source) {
        self.add_route(now, BatchId::for_list(&source.file.hash), source);
    }

    /// Returns whether the mirror has a route that has delivered files like `entry`.
    pub(crate) fn has_proven_route(&self, now: Time, entry: &ListEntry) -> bool {
        let membership = Membership::from_entry(entry.list, entry);
        self.iter_batches(&membership).any(|batch| {
            batch.routes.iter().any(|it| it.is_working(now) && it.get_delivery_time().is_some())
        })
    }

    pub(crate) fn remove_idle(&mut self) {
        self.idle_ids.drain(..).for_each(|id| _ = self.batches.remove(&id));
    }

    pub(super) fn add_member(&mut self, id: BatchId, owner: Owner, list: Option<ContentHash>) {
        let create_batch = || Batch {
            owner,
            list,
            member_count: 0,
            is_paced: false,
            routes: Vec::new(),
            gate: Gate::default(),
        };
        let batch = self.batches.entry(id).or_insert_with(create_batch);
        if batch.member_count == 0 {
            self.idle_ids.retain(|&other| other != id);
        }
        batch.member_count += 1;
        batch.is_paced |= batch.member_count > MAX_UNPACED_COUNT;
    }

    pub(super) fn remove_member(&mut self, id: BatchId) {
        let Some(batch) = self.batches.get_mut(&id) else { return };
        batch.member_count -= 1;
        if batch.member_count > 0 {
            return;
        }
        if batch.owner != Owner::Mirror || batch.routes.is_empty() {
            self.batches.remove(&id);
            return;
        }
        self.idle_ids.push_back(id);
        if self.idle_ids.len() > MAX_IDLE_COUNT
            && let Some(oldest) = self.idle_ids.pop_front()
        {
            self.batches.remove(&oldest);
        }
    }

    /// Adds a route along `source`, or returns the one with its ticket, unless the batch has no room.
    pub(super) fn add_route(
        &mut self,
        now: Time,
        id: BatchId,
        source: &Source,
    ) -> Option<&mut SharedRoute> {
        let batch = self.batches.get_mut(&id).filter(|_| !source.is_borrowed())?;
        if let Some(index) = batch.find_ticket(source) {
            return batch.routes.get_mut(index);
        }
        self.route_count += 1;
        batch.gate.await_first_chunk(now);
        batch.insert_route(now, SharedRoute::new(self.route_count, source.clone()))
    }

    pub(super) fn iter_batches(&self, membership: &Membership) -> impl Iterator<Item = &Batch> {
        membership.iter_batch_ids().filter_map(|id| self.batches.get(&id))
    }

    /// Decides what a member floods for its due `locator`: `hash`, its list, or nothing.
    ///
    /// `try_charge` takes one locator from the node's budget.
    pub(super) fn admit_locator(
        &mut self,
        now: Time,
        membership: &mut Membership,
        locator: &DueLocator,
        mut try_charge: impl FnMut() -> bool,
    ) -> Option<ContentHash> {
        let hash = membership.file.hash;
        let widest_id = membership.iter_batch_ids().next()?;
        let is_delivering = self.iter_batches(membership).any(|batch| batch.is_delivering(now));
        let is_probe = match locator.state {
            SourceState::Slow { .. } => true,
            SourceState::Busy | SourceState::Congested => is_delivering,
            SourceState::Sufficient | SourceState::Broken | SourceState::Empty => false,
        };
        if is_probe {
            let batch = self.batches.get_mut(&widest_id)?;
            if (batch.is_paced && !batch.gate.can_probe(now)) || !try_charge() {
                return None;
            }
            batch.gate.record_probe(now);
            if let SourceState::Slow { rate, .. } = locator.state {
                membership.probed_rate = Some(rate);
            }
            return Some(hash);
        }
        for id in membership.iter_batch_ids() {
            let Some(batch) = self.batches.get_mut(&id).filter(|batch| batch.is_gated()) else {
                continue;
            };
            let list = batch.list.filter(|_| !batch.has_working_route(now));
            match (batch.gate.check_locator(now, list.is_some()), list) {
                (GateDecision::Wait, _) => return None,
                (GateDecision::SearchList, Some(list)) => {
                    return try_charge()
                        .then(|| batch.gate.record_list_locator(now))
                        .map(|()| list);
                }
                (GateDecision::SearchList | GateDecision::SearchMember, _) => {}
            }
        }
        if !try_charge() {
            return None;
        }
        for id in membership.iter_batch_ids() {
            if let Some(batch) = self.batches.get_mut(&id).filter(|batch| batch.is_gated()) {
                batch.gate.record_member_locator(now, batch.list.is_some());
            }
        }
        Some(hash)
    }
}
