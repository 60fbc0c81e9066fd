//! The chunks that a downloader has requested on one circuit.

use std::collections::VecDeque;
use std::time::Duration;

use super::channel::Channel;
use super::controller::Controller;
use super::progress::ChunkProgress;
use super::source::{MAX_REOPEN_RATE, Source};
use crate::endpoint::{Context, Path};
use crate::stats::DropReason;
use crate::wire::frame::{Frame, Request};
use crate::wire::{Cell, Marks};
use crate::{BreakReason, LinkId, MAX_QUEUE_DELAY, Time};

/// A generous guess at the round trip beyond this node's own virtual hops.
const INITIAL_REMOTE_ROUND_TRIP: Duration = Duration::from_millis(1600);

/// The longest time for which a circuit may pass keepalives and no usable chunk. That is a route
/// without capacity, or a source that withholds the proof of a false size. The `Close` then has the
/// rest of the promised 15 s to reach the source.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(12);

/// From this part of that time on, a circuit requests one chunk in each interval whatever its window.
/// Its timeouts alone allow three attempts, all of which a busy relay can drop by chance.
const PROBE_DELAY: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The lateness at which a silent circuit's chunks are worth requesting elsewhere too.
const OVERDUE_MARGIN: Duration = Duration::from_millis(700);

/// Links deliver chunks out of order. One that is overtaken for longer than a few retransmissions
/// take was dropped.
const MAX_REORDERING: Duration = Duration::from_millis(600);

/// When a relay returns, all of its circuits reopen at once. For this long, each slow one requests
/// only its first chunk, so that all get theirs before any gets a second.
const REOPEN_TIME: Duration = Duration::from_secs(5);

/// Replaces [`PROBE_DELAY`] for that chunk, which the burst may have pushed out of a queue.
const REOPEN_PROBE_DELAY: Duration = Duration::from_millis(2500);

/// A chunk that was requested on this circuit and has not arrived.
struct Pending {
    /// The counter of the request.
    counter: u32,
    index: u32,
    requested_at: Time,
    /// Whether another circuit has requested it too.
    is_duplicated: bool,
    /// When a chunk that was requested later arrived.
    overtaken_at: Option<Time>,
}

/// What a cell from the source means for the download.
pub(super) enum Reply<'a> {
    Chunk { index: u32, padded_chunk: &'a [u8] },
    Alive,
    SearchHint,
    Closed(BreakReason),
}

pub(super) struct Circuit {
    pub(super) channel: Channel,
    /// Holds the newest access token and its route, with which a later circuit can open.
    pub(super) source: Source,
    pub(super) controller: Controller,
    pub(super) opened_at: Time,
    /// Whether a chunk from this circuit has been stored. Until then, its hit is only a claim.
    pub(super) is_proven: bool,
    /// When the newest chunk arrived.
    pub(super) delivered_at: Option<Time>,
    /// The end of its [`REOPEN_TIME`], or zero.
    reopened_until: Time,
    /// In the order of the requests, in which the source sends the responses.
    pending: VecDeque<Pending>,
}

impl Circuit {
    /// Creates a circuit that starts at `rate`, in chunks per second.
    pub(super) fn new(context: &mut Context<'_>, source: Source, rate: f64) -> Self {
        let round_trip = source.path.hops.round_trip + INITIAL_REMOTE_ROUND_TRIP;
        let is_reopened =
            source.failure_count > 0 && !source.is_congested && rate < MAX_REOPEN_RATE;
        Self {
            reopened_until: if is_reopened { context.now + REOPEN_TIME } else { Time::ZERO },
            channel: Channel::new(context, &source),
            source,
            controller: Controller::new(rate, round_trip),
            opened_at: context.now,
            is_proven: false,
            delivered_at: None,
            pending: VecDeque::new(),
        }
    }

    /// Returns whether the first chunk is later than an honest source on a working route sends it.
    pub(super) fn is_overdue(&self, now: Time) -> bool {
        let round_trip = self.source.path.hops.round_trip + INITIAL_REMOTE_ROUND_TRIP;
        !self.is_proven && now - self.opened_at >= round_trip + OVERDUE_MARGIN
    }

    /// Returns whether this circuit passes keepalives, and has brought its download, which has
    /// waited since `wait_start`, no chunk for [`CHUNK_TIMEOUT`]. A silent circuit times out instead.
    pub(super) fn is_starved(&self, now: Time, wait_start: Time) -> bool {
        self.is_waiting(now, wait_start, CHUNK_TIMEOUT)
    }

    /// Returns whether one chunk is to be requested beyond the window. See [`PROBE_DELAY`].
    pub(super) fn is_probe_due(&self, now: Time, wait_start: Time) -> bool {
        let is_reopened = self.reopened_until > Time::ZERO && self.delivered_at.is_none();
        self.is_waiting(now, wait_start, if is_reopened { REOPEN_PROBE_DELAY } else { PROBE_DELAY })
            && self.pending.back().is_none_or(|last| now - last.requested_at >= PROBE_INTERVAL)
    }

    /// Returns whether the circuit is in its [`REOPEN_TIME`], and has requested its first chunk.
    pub(super) fn is_yielding(&self, now: Time) -> bool {
        now < self.reopened_until && (self.delivered_at.is_some() || !self.pending.is_empty())
    }

    /// Handles a status or data cell.
    pub(super) fn handle_cell<'a>(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        cell: &'a mut Cell,
        progress: &mut ChunkProgress,
    ) -> Result<Reply<'a>, DropReason> {
        let (marks, reverse) = (cell.marks, cell.reverse.clone());
        let is_pending = |counter, index| {
            self.pending.iter().any(|pending| (pending.counter, pending.index) == (counter, index))
        };
        let (ack, frame) = self.channel.open_cell(context, link, cell, is_pending)?;
        Ok(match frame {
            Frame::Data { index, padded_chunk } => {
                self.record_chunk(context, (ack, index), marks, progress);
                Reply::Chunk { index, padded_chunk }
            }
            Frame::Renewal(token) => {
                let path = Path::from_reverse(link, reverse, self.source.path.hops, context.rng);
                self.source.renew(context.now, token, path);
                Reply::Alive
            }
            Frame::Close(reason) => Reply::Closed(reason.unwrap_or(BreakReason::SourceUnavailable)),
            Frame::SearchHint => Reply::SearchHint,
            Frame::Status | Frame::Request(_) | Frame::Unknown(_) => Reply::Alive,
        })
    }

    /// Releases the chunks whose requests have timed out, and checks that the circuit works.
    pub(super) fn check_timers(
        &mut self,
        context: &Context<'_>,
        progress: &mut ChunkProgress,
    ) -> Result<(), BreakReason> {
        let now = context.now;
        if !context.scheduler.has_link(self.channel.path.link) {
            return Err(BreakReason::LinkDown);
        }
        if now >= self.channel.liveness.get_deadline() {
            return Err(BreakReason::Timeout);
        }
        self.release_lost(now, progress);
        let timeout = self.controller.get_latency() + MAX_QUEUE_DELAY;
        let is_silent = self.delivered_at.is_none_or(|at| now - at >= MAX_QUEUE_DELAY);
        if is_silent && self.pending.front().is_some_and(|head| now - head.requested_at >= timeout)
        {
            self.controller.handle_timeout();
            self.release_pending(progress);
        }
        Ok(())
    }

    /// Returns how many chunks may be requested now.
    pub(super) fn get_allowance(&mut self, context: &Context<'_>) -> u32 {
        self.controller.get_allowance(context.now, self.pending.len(), context.tuning)
    }

    pub(super) fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub(super) fn is_pending(&self, index: u32) -> bool {
        self.pending.iter().any(|pending| pending.index == index)
    }

    /// Takes up to `max_count` pending chunks that `is_needed` accepts and that are overdue, or will
    /// arrive after `deadline`.
    pub(super) fn take_late_chunks(
        &mut self,
        now: Time,
        deadline: Option<Time>,
        max_count: usize,
        is_needed: impl Fn(u32) -> bool,
    ) -> Vec<u32> {
        let latency = self.controller.get_latency();
        let interval = Duration::from_secs_f64(1.0 / self.controller.get_rate());
        let is_stalled = self.pending.front().is_some_and(|head| {
            let expected_at = head.requested_at + latency;
            now - expected_at.max(self.delivered_at.unwrap_or_default() + interval) > OVERDUE_MARGIN
        });
        (self.pending.iter_mut().enumerate().rev())
            .take_while(|(position, pending)| {
                let arrival =
                    (pending.requested_at + latency).max(now + interval * *position as u32);
                is_stalled || deadline.is_some_and(|deadline| arrival > deadline)
            })
            .filter(|(_, pending)| !pending.is_duplicated && is_needed(pending.index))
            .take(max_count)
            .map(|(_, pending)| {
                pending.is_duplicated = true;
                pending.index
            })
            .collect()
    }

    /// Sends `request`. If it has no chunk, it is sent only when a keepalive is due.
    pub(super) fn send_request(
        &mut self,
        context: &mut Context<'_>,
        request: Request,
        is_duplicated: bool,
        weight: f64,
    ) {
        let now = context.now;
        let runs = request.runs.clone();
        if runs.is_empty() && !self.channel.is_keepalive_due(now) {
            return;
        }
        let counter = self.channel.send_frame(context, &Frame::Request(request), weight);
        let previous_count = self.pending.len();
        let create_pending = |index| Pending {
            counter,
            index,
            requested_at: now,
            is_duplicated,
            overtaken_at: None,
        };
        self.pending.extend(runs.into_iter().flat_map(|run| run.chunks).map(create_pending));
        if self.pending.len() > previous_count {
            self.controller.record_request(now, self.pending.len() - previous_count);
        }
    }

    pub(super) fn release_pending(&mut self, progress: &mut ChunkProgress) {
        self.pending.drain(..).for_each(|pending| progress.release(pending.index));
    }

    fn is_waiting(&self, now: Time, wait_start: Time, duration: Duration) -> bool {
        now - wait_start.max(self.opened_at) >= duration && self.channel.is_alive(now)
    }

    /// Releases the chunks that have been overtaken for longer than [`MAX_REORDERING`].
    fn release_lost(&mut self, now: Time, progress: &mut ChunkProgress) {
        let is_lost = |pending: &mut Pending| {
            pending.overtaken_at.is_some_and(|at| now - at > MAX_REORDERING)
        };
        while let Some(lost) = self.pending.pop_front_if(is_lost) {
            progress.release(lost.index);
            self.controller.record_loss(now);
        }
    }

    /// Removes the chunk from `pending`, and those that were dropped.
    fn record_chunk(
        &mut self,
        context: &Context<'_>,
        (counter, index): (u32, u32),
        marks: Marks,
        progress: &mut ChunkProgress,
    ) {
        let now = context.now;
        let position = (self.pending.iter().take_while(|pending| pending.counter <= counter))
            .position(|pending| (pending.counter, pending.index) == (counter, index));
        for overtaken in self.pending.iter_mut().take(position.unwrap_or(0)) {
            overtaken.overtaken_at.get_or_insert(now);
        }
        let requested_at = position.and_then(|at| self.pending.remove(at)).map(|p| p.requested_at);
        self.release_lost(now, progress);
        let round_trip = requested_at.map(|requested_at| now - requested_at);
        self.controller.handle_chunk(now, round_trip, marks, context.tuning);
        if now < self.reopened_until {
            self.controller.discard_samples();
        }
        self.delivered_at = Some(now);
    }
}
