//! The circuits of all of a node's downloads, by label.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::batch::Batches;
use super::channel::Channel;
use super::{DownloadKey, Owner};
use crate::endpoint::Context;
use crate::endpoint::transfer::liveness::BREAK_TIMEOUT;
use crate::rate::{MBIT, TokenBucket};
use crate::stats::DropReason;
use crate::wire::frame::Frame;
use crate::wire::{Cell, Kind, Label};
use crate::{BreakReason, LinkId, StallReason, Time};

/// A node has this many circuits as a downloader, or one for this much uplink if that is more.
const MIN_CIRCUIT_LIMIT: usize = 32;
const RATE_PER_CIRCUIT: f64 = 0.02 * MBIT;

/// The chunks that new downloads may have requested together before any of them has a measured
/// rate: about 3 MB. Each starts at the whole spare rate of its route, which they often share.
const MAX_STARTING_CHUNK_COUNT: u32 = 192;

/// What one download counts at most toward that, and for how long.
const MAX_CHUNKS_PER_START: u32 = 8;
const START_TIME: Duration = Duration::from_secs(4);

/// The approximate length of an open cell on the line, in bytes.
const OPEN_CELL_LEN: f64 = 500.0;

/// The most closed circuits that are remembered. One more evicts the oldest.
const MAX_CLOSED_COUNT: usize = 1024;

/// The share of the uplink, and of one second of it, for open cells. The scheduler sends control
/// cells at 25% of the uplink, and refuses opens while a second of those is queued.
const OPEN_SHARE: f64 = 0.12;

pub(crate) struct CircuitTable {
    pub(crate) batches: Batches,
    /// Whether the user's downloads need a turn for their first circuit. See [`super::backlog`].
    pub(super) has_backlog: bool,
    /// The open circuits that deferred downloads had at the last turns.
    pub(super) deferred_count: usize,
    open: BTreeMap<Label, DownloadKey>,
    /// The first circuits of new downloads, oldest first: when each opened, and its chunks.
    starts: VecDeque<(Time, Label, u32)>,
    starting_chunk_count: u32,
    /// Each repeats its `Close` while the source sends keepalives, so that a source which missed
    /// the first reports the true reason, and not a timeout.
    closed: BTreeMap<Label, (Channel, Option<BreakReason>)>,
    /// When the closed circuits are forgotten, in order.
    expiries: VecDeque<(Time, Label)>,
    /// In bytes. Every request is an open cell until its source has replied.
    open_budget: TokenBucket,
}

impl CircuitTable {
    pub(crate) fn new() -> Self {
        Self {
            batches: Batches::default(),
            has_backlog: false,
            deferred_count: 0,
            open: BTreeMap::new(),
            starts: VecDeque::new(),
            starting_chunk_count: 0,
            closed: BTreeMap::new(),
            expiries: VecDeque::new(),
            open_budget: TokenBucket::new(0.0, f64::INFINITY),
        }
    }

    /// Returns whether a circuit may send a further request before its source has replied.
    ///
    /// Cells reach the queue only after their virtual hops, so its length would show this too late.
    pub(super) fn can_repeat_open(&mut self, context: &Context<'_>) -> bool {
        let rate = OPEN_SHARE * context.scheduler.get_uplink_rate();
        self.open_budget.set_rate(rate, rate);
        self.open_budget.refill(context.now) >= OPEN_CELL_LEN
    }

    pub(super) fn charge_open(&mut self, now: Time) {
        let balance = self.open_budget.refill(now);
        self.open_budget.take(OPEN_CELL_LEN.min(balance));
    }

    pub(super) fn insert(&mut self, label: Label, key: DownloadKey) {
        self.open.insert(label, key);
    }

    pub(super) fn record_start(&mut self, now: Time, label: Label, chunk_count: u32) {
        let chunk_count = chunk_count.min(MAX_CHUNKS_PER_START);
        self.starts.push_back((now, label, chunk_count));
        self.starting_chunk_count += chunk_count;
    }

    pub(super) fn can_start_download(&self) -> bool {
        self.starting_chunk_count < MAX_STARTING_CHUNK_COUNT
    }

    /// Ends a circuit, and tells its source unless that has closed it.
    pub(super) fn close(
        &mut self,
        context: &mut Context<'_>,
        mut channel: Channel,
        reason: Option<BreakReason>,
    ) {
        let label = channel.label();
        self.open.remove(&label);
        let index = self.starts.iter().position(|&(_, other, _)| other == label);
        if let Some((.., chunk_count)) = index.and_then(|index| self.starts.remove(index)) {
            self.starting_chunk_count -= chunk_count;
        }
        if channel.is_closed_by_source {
            return;
        }
        // A route that is broken or congested gets no further cell until the source is heard.
        if !matches!(reason, Some(BreakReason::LinkDown | BreakReason::Congested)) {
            channel.send_frame(context, &Frame::Close(reason), 1.0);
        }
        if self.expiries.len() == MAX_CLOSED_COUNT
            && let Some((_, oldest)) = self.expiries.pop_front()
        {
            self.closed.remove(&oldest);
        }
        self.closed.insert(label, (channel, reason));
        self.expiries.push_back((context.now + BREAK_TIMEOUT, label));
    }

    /// Handles a cell that belongs to no open circuit.
    pub(crate) fn handle_late_cell(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        mut cell: Cell,
    ) -> Result<(), DropReason> {
        let closed = self.closed.get_mut(&cell.label).filter(|_| cell.kind == Kind::Status);
        let (channel, reason) = closed.ok_or(DropReason::UnknownCircuit)?;
        channel.open_cell(context, link, &mut cell, |_, _| false)?;
        if !channel.is_closed_by_source {
            channel.send_frame(context, &Frame::Close(*reason), 1.0);
        }
        Ok(())
    }

    pub(crate) fn remove_expired(&mut self, now: Time) {
        while let Some((.., count)) = self.starts.pop_front_if(|(at, ..)| now - *at >= START_TIME) {
            self.starting_chunk_count -= count;
        }
        while let Some((_, label)) = self.expiries.pop_front_if(|(at, _)| *at <= now) {
            self.closed.remove(&label);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.expiries.front().map(|&(expires_at, _)| expires_at)
    }

    pub(crate) fn find_download(&self, label: Label) -> Option<DownloadKey> {
        self.open.get(&label).copied()
    }

    pub(crate) fn count_open(&self, owner: Owner) -> usize {
        self.open.values().filter(|(other, _)| *other == owner).count()
    }

    /// Returns why a download cannot have its first circuit now. In its turn, it may exceed the limit.
    pub(super) fn find_stall_reason(
        &self,
        context: &Context<'_>,
        has_turn: bool,
    ) -> Option<StallReason> {
        if !context.scheduler.iter_links().any(|link| context.is_usable(link)) {
            return Some(StallReason::Offline);
        }
        (self.open.len() >= get_circuit_limit(context) && !has_turn).then_some(StallReason::Queued)
    }

    /// Returns the number of open circuits beyond the limit.
    pub(super) fn count_excess(&self, context: &Context<'_>) -> usize {
        self.open.len().saturating_sub(get_circuit_limit(context))
    }

    /// Returns whether a download may add a circuit. Half of the limit is left to first circuits,
    /// but the downloads that are to finish first need not wait for the deferred ones.
    pub(super) fn can_open_extra_circuit(&self, context: &Context<'_>) -> bool {
        let (count, limit) = (self.open.len(), get_circuit_limit(context));
        count < limit && count.saturating_sub(self.deferred_count) < limit / 2
    }
}

fn get_circuit_limit(context: &Context<'_>) -> usize {
    MIN_CIRCUIT_LIMIT.max((context.scheduler.get_uplink_rate() / RATE_PER_CIRCUIT) as usize)
}
