//! How a download joins its batches, borrows their routes and reports on them.

use super::batch::route::{SharedRoute, compute_load};
use super::batch::{Batches, MAX_ROUTE_COUNT, Membership};
use super::circuit::Circuit;
use super::discovery::{DueLocator, SourceState};
use super::loan::{BatchId, Loan};
use super::selection::MIN_EXTRA_RATE;
use super::source::MIN_INITIAL_RATE;
use super::{CircuitTable, Download, Source};
use crate::download_options::ListEntry;
use crate::endpoint::Context;
use crate::{BreakReason, ContentHash, FileInfo, Time};

/// From this many refusals on, a member no longer waits for further routes to try.
const MAX_REFUSAL_COUNT: usize = 2 * MAX_ROUTE_COUNT;

/// The gain in rate from which a member's own locator counts as having found a faster holder.
const USEFUL_GAIN: f64 = 2.0;

/// What the batches have for a download that lacks a route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Borrowing {
    Lent,
    /// A route that the download has not tried is in use by others, and the batch is advancing.
    Queued,
    Nothing,
}

impl Membership {
    pub(super) fn from_entry(hash: ContentHash, entry: &ListEntry) -> Self {
        let directory = entry.directory.as_ref();
        let directory_batch = directory.map(|name| BatchId::for_directory(&entry.list.0, name));
        let file = FileInfo::new_unnamed(hash, entry.size);
        Self::new(file, Some(BatchId::for_list(&entry.list)), directory_batch)
    }
}

impl Download {
    /// Joins the batches of a collection's or a shard's `entry`, instead of any others.
    pub(crate) fn join_list(&mut self, batches: &mut Batches, entry: &ListEntry) {
        self.join(batches, Membership::from_entry(self.hash, entry), Some(entry.list));
    }

    /// Joins the batch of `series`, unless a list or a cached hit has given the download one.
    pub(crate) fn join_series(&mut self, batches: &mut Batches, series: u64, size: u64) {
        if self.membership.is_none() {
            let file = FileInfo::new_unnamed(self.hash, size);
            self.join(
                batches,
                Membership::new(file, None, Some(BatchId::for_series(series))),
                None,
            );
        }
    }

    /// Adds a search's cached `source`. If that is in a visible directory, the download joins the
    /// others from that search and directory.
    ///
    /// Any holder that answered the search could link their downloads by its tickets. So treating
    /// them as one batch shows a stranger nothing more.
    pub(crate) fn add_found_source(&mut self, now: Time, batches: &mut Batches, source: Source) {
        let search = source.search.filter(|_| !source.file.directory.is_empty());
        let id =
            search.map(|it| BatchId::for_directory(&it.0.to_be_bytes(), &source.file.directory));
        if id.is_some() && self.membership.is_none() {
            self.join(batches, Membership::new(source.file.clone(), None, id), None);
        }
        let is_borrowable =
            |it: &&Membership| it.directory_batch == id && it.file.size == source.file.size;
        if let Some(id) = self.membership.as_deref().filter(is_borrowable).and(id) {
            let batch = &batches.batches[&id];
            // The files of one reply have one ticket, and take turns on its route.
            if batch
                .find_ticket(&source)
                .is_some_and(|it| batch.routes[it].source.anchor != self.hash)
            {
                return;
            }
            if batch.routes.len() < MAX_ROUTE_COUNT {
                batches.add_route(now, id, &source);
            }
        }
        self.add_source(source);
    }

    /// Lets the other members wait for the first chunk of a hit that may open their directory.
    pub(crate) fn announce_hit(&self, now: Time, batches: &mut Batches, source: &Source) {
        let id = self.membership.as_ref().and_then(|membership| membership.directory_batch);
        if let Some(batch) = id.and_then(|id| batches.batches.get_mut(&id))
            && !source.file.directory.is_empty()
        {
            batch.gate.await_first_chunk(now);
        }
    }

    pub(crate) fn leave_batches(&mut self, batches: &mut Batches) {
        let ids = self.membership.take().into_iter().flat_map(|it| it.iter_batch_ids());
        ids.for_each(|id| batches.remove_member(id));
    }

    /// Returns the batch whose members search when the holder of one returns.
    pub(crate) fn get_batch_id(&self) -> Option<BatchId> {
        self.membership.as_ref()?.iter_batch_ids().next()
    }

    /// Lets the list be searched for again, since a repeated locator has found a holder.
    pub(crate) fn report_holder_return(&self, now: Time, batches: &mut Batches) {
        if let Some(batch) = self.get_batch_id().and_then(|id| batches.batches.get_mut(&id)) {
            batch.gate.handle_holder_return(now);
        }
    }

    /// Returns the hash to flood for the due `locator`, if the batches and `try_charge` allow one.
    pub(crate) fn admit_locator(
        &mut self,
        now: Time,
        batches: &mut Batches,
        locator: &DueLocator,
        mut try_charge: impl FnMut() -> bool,
    ) -> Option<ContentHash> {
        // A listener waits for a streamed file.
        let is_streamed = self.is_streamed();
        match self.membership.as_mut().filter(|_| !is_streamed) {
            Some(membership) => batches.admit_locator(now, membership, locator, try_charge),
            None => try_charge().then_some(self.hash),
        }
    }

    /// Takes one more route from the batches, if the download's own are in `state` and insufficient.
    pub(super) fn borrow_route(
        &mut self,
        context: &Context<'_>,
        table: &CircuitTable,
        state: SourceState,
    ) -> Borrowing {
        let now = context.now;
        let is_overdue =
            !self.circuits.is_empty() && self.circuits.iter().all(|it| it.is_overdue(now));
        let needs_route = match state {
            SourceState::Sufficient => is_overdue,
            SourceState::Slow { .. } => self.sources.is_empty(),
            _ => true,
        };
        let Some(membership) = self.membership.as_ref().filter(|_| needs_route) else {
            return Borrowing::Nothing;
        };
        let size = self.find_proved_progress().map_or(membership.file.size, |it| it.size);
        let is_untried = |route: &SharedRoute| {
            let mut own = self.circuits.iter().map(|circuit| &circuit.source).chain(&self.sources);
            route.is_working(now)
                && context.is_usable(route.source.path.link)
                && !membership.refused_routes.contains(&route.id)
                && route.source.anchor != self.hash
                && !own.any(|source| source.loan.is_some_and(|loan| loan.route == route.id))
        };
        let routes = membership.iter_batch_ids().flat_map(|id| {
            let routes = table.batches.batches.get(&id).into_iter().flat_map(|it| &it.routes);
            routes.filter(|route| is_untried(route)).map(move |route| (id, route))
        });
        let can_start = !self.is_new() || table.can_start_download() || self.has_turn(now);
        let (mut has_untried, mut best) = (false, None::<(BatchId, &SharedRoute)>);
        for (id, route) in routes {
            has_untried = true;
            if can_start
                && (route.has_capacity(now, size) || self.is_streamed())
                && best.is_none_or(|(_, best)| route.get_share() > best.get_share())
            {
                best = Some((id, route));
            }
        }
        if let Some((id, route)) = best {
            let source = route.create_loan(now, id, FileInfo { size, ..membership.file.clone() });
            self.add_source(source);
            return Borrowing::Lent;
        }
        let is_queued = has_untried
            && !matches!(state, SourceState::Slow { .. })
            && membership.refused_routes.len() < MAX_REFUSAL_COUNT
            && table.batches.iter_batches(membership).any(|batch| batch.is_delivering(now));
        if is_queued { Borrowing::Queued } else { Borrowing::Nothing }
    }

    /// Tells the batches of the chunks and the tickets that the circuits have received.
    pub(super) fn report_progress(&mut self, now: Time, batches: &mut Batches) {
        let rate = self.get_delivered_rate();
        let Some(membership) = self.membership.as_mut() else { return };
        for circuit in &mut self.circuits {
            batches.record_chunk(now, membership, circuit);
        }
        let has_own_route = self.circuits.iter().any(|it| it.is_proven && !it.source.is_borrowed());
        // Below that floor, a rate also doubles when other downloads are deferred.
        let is_gain = |probed: &mut f32| {
            has_own_route && rate >= USEFUL_GAIN * MIN_EXTRA_RATE.max(f64::from(*probed))
        };
        if membership.probed_rate.take_if(is_gain).is_some()
            && let Some(batch) = self.get_batch_id().and_then(|id| batches.batches.get_mut(&id))
        {
            batch.gate.record_probe_gain();
        }
    }

    /// Returns the route of `circuit`, which has ended for `reason`, to its batch.
    pub(super) fn return_route(
        &mut self,
        context: &mut Context<'_>,
        batches: &mut Batches,
        circuit: &mut Circuit,
        reason: Option<BreakReason>,
    ) -> Option<()> {
        let (now, membership) = (context.now, self.membership.as_mut()?);
        batches.record_chunk(now, membership, circuit);
        let loan = circuit.source.loan.as_mut()?;
        let Loan { batch, route: route_id, load, .. } = *loan;
        loan.load = 0;
        loan.is_counted = false;
        if reason.is_some_and(BreakReason::is_file_error) {
            if membership.refused_routes.len() == MAX_REFUSAL_COUNT {
                membership.refused_routes.remove(0);
            }
            membership.refused_routes.push(route_id);
        }
        let batch = batches.batches.get_mut(&batch)?;
        let route = batch.routes.iter_mut().find(|route| route.id == route_id)?;
        route.load = route.load.saturating_sub(load);
        // A circuit that is closed on a retired entry has no reason.
        let is_retired = !context.is_usable(route.source.path.link);
        let reason = reason.or(is_retired.then_some(BreakReason::LinkDown))?;
        route.record_break(now, reason, &circuit.source);
        if !reason.is_file_error() && !batch.has_working_route(now) {
            // Whoever caused the break must not learn the true round trip from the next locator.
            let delay = circuit.source.path.hops.sample_hit_delay(context.rng);
            batch.gate.handle_route_loss(now + delay);
        }
        Some(())
    }

    fn join(&mut self, batches: &mut Batches, membership: Membership, list: Option<ContentHash>) {
        membership.list_batch.into_iter().for_each(|id| batches.add_member(id, self.owner, list));
        if let Some(id) = membership.directory_batch {
            batches.add_member(id, self.owner, None);
        }
        self.leave_batches(batches);
        self.membership = Some(Box::new(membership));
    }
}

impl Batches {
    /// Charges the route of `source`, on which a circuit opens.
    pub(super) fn record_open(&mut self, source: &mut Source) {
        let Some(loan) = source.loan.as_mut() else { return };
        if let Some(route) = self.find_route(loan) {
            loan.load = compute_load(source.file.size);
            route.load += loan.load;
        }
    }

    /// Records the newest chunk of `circuit`. A member's own hit becomes a route of its directory
    /// only now, so that forged hits displace none.
    fn record_chunk(
        &mut self,
        now: Time,
        membership: &Membership,
        circuit: &mut Circuit,
    ) -> Option<()> {
        let delivered_at = circuit.delivered_at.filter(|_| circuit.is_proven)?;
        let is_slow = circuit.controller.get_attainable_rate() <= MIN_INITIAL_RATE;
        let source = &mut circuit.source;
        if source.loan.is_none() && !source.file.directory.is_empty() {
            let batch = membership.directory_batch?;
            let route = self.add_route(now, batch, source)?.id;
            source.loan = Some(Loan { batch, route, load: 0, is_counted: false });
            self.record_open(source);
        }
        let loan = source.loan?;
        self.find_route(&loan)?.record_chunk(delivered_at, source, is_slow);
        self.batches.get_mut(&loan.batch)?.gate.record_delivery();
        Some(())
    }

    fn find_route(&mut self, loan: &Loan) -> Option<&mut SharedRoute> {
        self.batches.get_mut(&loan.batch)?.routes.iter_mut().find(|route| route.id == loan.route)
    }
}
