//! One download, from its first source to its last verified chunk. It never gives up by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use self::batch::Membership;
use self::batch_member::Borrowing;
use self::circuit::{Circuit, Reply};
use self::deferral::Contention;
use self::discovery::{Discovery, DueLocator, SourceState};
use self::progress::ChunkProgress;
use self::turns::TurnKind;
use super::locator_budget::Answer;
use crate::download_options::Resume;
use crate::endpoint::Context;
use crate::rate::MBIT;
use crate::stats::DropReason;
use crate::wire::frame::Frame;
use crate::wire::{Cell, Label, RouteError};
use crate::{
    BreakReason, CHUNK_LEN, ContentHash, DownloadStatus, Event, FileInfo, LinkId, Role,
    StallReason, Time, WriteError,
};

mod backlog;
mod batch;
mod batch_member;
mod channel;
mod chunks;
mod circuit;
mod controller;
mod deferral;
mod discovery;
mod loan;
mod progress;
mod proofs;
mod requests;
mod selection;
mod source;
mod streaming;
mod table;
mod turns;

pub(super) use self::loan::BatchId;
pub(super) use backlog::{Backlog, serve_backlog};
pub(super) use deferral::defer_slow_downloads;
pub(super) use discovery::LocatorLoad;
pub(crate) use source::Source;
pub(super) use table::CircuitTable;
pub(super) use turns::{TURN_INTERVAL, rotate_circuits};

/// The longest interval between two checks of the timers.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The shortest interval between two checks whether the first or the last chunks are written.
const MIN_WRITE_WAIT: Duration = Duration::from_millis(2);

/// The time after a query's first hit in which most others arrive. A locator for more speed waits
/// for them, or its hits would fill the circuits with second routes to the quickest holders.
const HIT_SPREAD: Duration = Duration::from_secs(2);

/// The share of the slow rate that remains when the network's locators are at their budget. Without
/// it, one member's locators would stop every download from searching for further routes.
const MIN_SLOW_SHARE: f64 = 0.1;

/// The rate, in chunks per second, from which a route is replaced as soon as it is silent: 0.5 Mbit/s.
/// Slower ones wait for their retry, or a relay with thousands would cause as many floods by restarting.
const MIN_REPLACED_RATE: f64 = 4.0;

/// For whom a file is downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    User,
    /// The node itself, which reads a small file such as a collection without storing it.
    Memory,
    Mirror,
}

/// Identifies a download. Two owners fetch the same file independently.
pub(crate) type DownloadKey = (Owner, ContentHash);

impl Owner {
    pub(super) const ALL: [Self; 3] = [Self::User, Self::Memory, Self::Mirror];

    /// Passes `event` to the node if it concerns a download of the user's.
    pub(super) fn report_event(self, context: &mut Context<'_>, event: Event) {
        if self == Self::User {
            context.events.push_back(event);
        }
    }
}

pub(super) struct Download {
    pub(super) hash: ContentHash,
    pub(super) serial: u64,
    pub(super) poll_at: Time,
    pub(super) owner: Owner,
    /// Whether nobody waits for the file, so that its circuits have the lowest weight class.
    pub(super) is_background: bool,
    /// Its position in a collection, a shard or a series.
    membership: Option<Box<Membership>>,
    /// The verified chunks of [`Owner::Memory`].
    pub(super) content: Box<[u8]>,
    /// For each size that a circuit's hit claims. Only the true one remains once it is proved.
    progress_by_size: BTreeMap<u64, ChunkProgress>,
    /// The chunks at which streams have last waited.
    read_indexes: Box<[u32]>,
    circuits: Vec<Circuit>,
    /// The sources that have no circuit, best first.
    sources: Vec<Source>,
    discovery: Discovery,
    /// The chunks that have been stored since the download was started or resumed.
    received_chunk_count: u32,
    /// When a chunk was last stored.
    advanced_at: Time,
    last_break: Option<BreakReason>,
    write_error: Option<WriteError>,
    /// The description for [`Event::DownloadStarted`], while the first chunk is being written.
    unreported_file: Option<Box<FileInfo>>,
    /// Whether requests wait for the disk.
    is_disk_congested: bool,
    /// No circuit opens before this time.
    paused_until: Time,
    /// No chunk is requested before this time.
    deferred_until: Time,
    /// The end of the last turn that the download was granted while it was queued.
    turn_end: Time,
    turn_kind: TurnKind,
    contention: Contention,
    /// The last turns in a row from the backlog that brought no chunk.
    failed_turn_count: u8,
    /// Whether the newest chunk has waited in a queue on its route.
    was_chunk_queued: bool,
    started_at: Time,
    /// The reason if the node lacks the means for a circuit, or no holder answers.
    stall_reason: Option<StallReason>,
}

impl Download {
    pub(super) fn new(
        context: &mut Context<'_>,
        hash: ContentHash,
        serial: u64,
        owner: Owner,
        resume: Option<Resume>,
    ) -> Self {
        let is_resumed = resume.is_some() && owner != Owner::Memory;
        let discovery = Discovery::new(context.now, is_resumed, context.rng);
        let progress = resume.map(|resume| (resume.size, ChunkProgress::from_resume(resume)));
        Self {
            hash,
            serial,
            owner,
            is_background: owner == Owner::Mirror,
            membership: None,
            content: Box::default(),
            poll_at: context.now,
            discovery,
            progress_by_size: progress.into_iter().collect(),
            read_indexes: Box::default(),
            circuits: Vec::new(),
            sources: Vec::new(),
            received_chunk_count: 0,
            advanced_at: context.now,
            last_break: None,
            write_error: None,
            unreported_file: None,
            is_disk_congested: false,
            paused_until: context.now,
            deferred_until: Time::ZERO,
            turn_end: Time::ZERO,
            turn_kind: TurnKind::Exemption,
            contention: Contention::Unknown,
            failed_turn_count: 0,
            was_chunk_queued: false,
            started_at: context.now,
            stall_reason: None,
        }
    }

    pub(super) fn handle_link_up(&mut self, now: Time) {
        self.discovery.handle_link_up(now);
        // The old routes get one more attempt before a locator, since the link may be theirs.
        if self.last_break == Some(BreakReason::LinkDown) {
            for source in &mut self.sources {
                source.failure_count = source.failure_count.min(1);
                source.retry_at = now;
            }
        }
    }

    /// A holder of another member of the collection has returned, and may have this one too.
    pub(super) fn handle_member_found(&mut self) {
        self.discovery.is_expedited = true;
    }

    pub(super) fn handle_cell(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
        link: LinkId,
        mut cell: Cell,
    ) -> Result<(), DropReason> {
        let index = self.find_circuit(cell.label)?;
        let circuit = &mut self.circuits[index];
        let progress = get_progress(&mut self.progress_by_size, circuit);
        let reply = circuit.handle_cell(context, link, &mut cell, progress)?;
        self.poll_at = self.poll_at.min(circuit.controller.get_request_time().max(context.now));
        if matches!(
            reply,
            Reply::Alive
                | Reply::SearchHint
                | Reply::Closed(BreakReason::SourceBusy | BreakReason::Congested)
        ) {
            // Like a hit, the source's own cell shows that it is online.
            self.discovery.reset_answer_timeout(context.now);
        }
        match reply {
            Reply::Alive => {}
            Reply::SearchHint => self.discovery.expects_holders = true,
            Reply::Closed(reason) => self.break_circuit(context, table, index, reason),
            Reply::Chunk { index: chunk_index, padded_chunk } => {
                self.handle_chunk(context, table, index, chunk_index, padded_chunk);
                self.close_excess_circuits(context, table);
            }
        }
        Ok(())
    }

    pub(super) fn handle_error(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
        error: &RouteError,
    ) -> Result<(), DropReason> {
        let index = self.find_circuit(error.label)?;
        if !self.circuits[index].channel.liveness.is_unacked(error.counter) {
            return Err(DropReason::Replayed);
        }
        self.break_circuit(context, table, index, error.reason);
        Ok(())
    }

    /// Runs the timers, opens circuits and sends requests. Returns the locator that is due.
    pub(super) fn poll(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
        load: LocatorLoad,
    ) -> Option<DueLocator> {
        let now = context.now;
        let write_check_at =
            now + ((now - self.advanced_at) / 4).clamp(MIN_WRITE_WAIT, POLL_INTERVAL);
        if self.is_complete() {
            self.sources = self.close(context, table);
            self.poll_at = write_check_at;
            return None;
        }
        self.check_timers(context, table);
        let mut locator = None;
        let is_waiting = self.is_in_backlog(now, table) && !self.can_search_from_backlog(now);
        self.stall_reason = table
            .find_stall_reason(context, self.has_turn(now))
            .or(is_waiting.then_some(StallReason::Queued))
            .filter(|_| self.circuits.is_empty());
        let state = (self.stall_reason.is_none() && now >= self.paused_until)
            .then(|| self.update_routes(context, table, load))
            .flatten();
        if let Some(state) = state {
            if let Some(error) = self.discovery.poll_error(now, state) {
                self.owner
                    .report_event(context, Event::DownloadUnavailable { hash: self.hash, error });
            }
            locator = self.discovery.find_due_locator(now, state, load, context.tuning);
            // A relay can slow or withhold cells to time the locator that follows, as with a break.
            let hops = self.circuits.iter().map(|circuit| circuit.source.path.hops);
            if self.discovery.update_extra_locator(locator.as_ref())
                && let Some(hops) = hops.max_by_key(|hops| hops.round_trip)
            {
                self.discovery.hold_locators(now, hops.sample_hit_delay(context.rng));
            }
            locator = self.discovery.apply_hold(now, locator);
            // The mirror decides for itself when a copy that found no source is tried again.
            if self.owner != Owner::Mirror
                && self.find_proved_progress().is_some_and(ChunkProgress::has_chunks)
            {
                locator = locator.map(|locator| self.discovery.promote_locator(locator));
            }
            if matches!(state, SourceState::Congested | SourceState::Busy) {
                // Locators are rarer then, and the loss of one does not show that the holder is gone.
                self.discovery.extend_answer_timeout(now);
            }
            if self.discovery.has_answer_timed_out(now) {
                self.stall_reason = Some(StallReason::NotFound);
            } else if state == SourceState::Broken && self.last_break.is_none() {
                // Its only routes lead through a friend that is no longer a usable entry.
                self.stall_reason = self.circuits.is_empty().then_some(StallReason::Searching);
            }
        } else {
            self.discovery.reset_answer_timeout(now);
        }
        if self.is_deferred(now) && !self.circuits.is_empty() {
            self.stall_reason = Some(StallReason::Queued);
        }
        for index in 0..self.circuits.len() {
            self.send_requests(context, table, index);
        }
        // A circuit whose request time has passed waits for a chunk to open its window.
        let request_times = self.circuits.iter().map(|c| c.controller.get_request_time());
        let check_at = round_up_to_poll(now);
        let write_time = self.unreported_file.as_ref().map(|_| write_check_at);
        self.poll_at =
            request_times.filter(|&at| at > now).chain(write_time).fold(check_at, Time::min);
        locator
    }

    pub(super) fn record_locator(&mut self, now: Time, locator: &DueLocator) {
        self.discovery.record_locator(now, locator);
    }

    /// Returns the last locator, once, when a chunk has followed it.
    pub(super) fn take_answer(&mut self) -> Option<Answer> {
        self.discovery.answer.take()
    }

    /// Returns whether the download repeats its locator for as long as it has no route.
    pub(super) fn is_waiting_for_holder(&self) -> bool {
        self.owner != Owner::Mirror && self.stall_reason == Some(StallReason::NotFound)
    }

    pub(super) fn has_searched_since(&self, time: Time) -> bool {
        self.discovery.sent_at >= Some(time)
    }

    pub(super) fn extend_answer_timeout(&mut self, now: Time) {
        self.discovery.extend_answer_timeout(now);
    }

    pub(super) fn has_source(&self) -> bool {
        !self.sources.is_empty() || !self.circuits.is_empty()
    }

    /// Closes every circuit in good order, and returns all sources, best first.
    pub(super) fn close(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
    ) -> Vec<Source> {
        while !self.circuits.is_empty() {
            let source = self.close_circuit(context, table, 0, None);
            self.sources.insert(0, source);
        }
        std::mem::take(&mut self.sources)
    }

    pub(super) fn get_status(&self) -> DownloadStatus {
        let progress = self.find_proved_progress();
        let circuit_count = self.count_proven_circuits();
        let stall = match (self.write_error, self.stall_reason, self.last_break) {
            (Some(WriteError::DiskFull), ..) => Some(StallReason::DiskFull),
            (Some(_), ..) => Some(StallReason::WriteFailed),
            (_, Some(StallReason::Queued), _) if circuit_count > 0 => Some(StallReason::Queued),
            _ if circuit_count > 0 => None,
            (_, Some(StallReason::Offline), Some(reason)) => Some(StallReason::Broken(reason)),
            (_, Some(reason), _) => Some(reason),
            _ if self.discovery.is_unavailable() && !self.has_source() => {
                Some(StallReason::NotFound)
            }
            (_, _, Some(reason)) => Some(StallReason::Broken(reason)),
            _ if self.circuits.is_empty() && self.sources.is_empty() => {
                Some(StallReason::Searching)
            }
            _ if self.circuits.is_empty() => Some(StallReason::Queued),
            _ => Some(StallReason::Connecting),
        };
        DownloadStatus {
            size: progress.map(|progress| progress.size),
            verified_bytes: progress.map_or(0, ChunkProgress::stored_bytes),
            circuit_count,
            stall,
        }
    }

    /// Returns whether every chunk is verified and written.
    pub(super) fn is_stored(&self) -> bool {
        self.find_proved_progress().is_some_and(ChunkProgress::is_stored)
    }

    /// Returns whether the download only waits for a circuit or a locator, and has no turn.
    pub(super) fn is_idle(&self, now: Time) -> bool {
        self.circuits.is_empty()
            && now >= self.turn_end
            && !self.is_streamed()
            && !self.is_complete()
    }

    fn is_complete(&self) -> bool {
        self.find_proved_progress().is_some_and(ChunkProgress::is_complete)
    }

    fn check_timers(&mut self, context: &mut Context<'_>, table: &mut CircuitTable) {
        let (now, wait_start) = (context.now, self.get_wait_start());
        for index in (0..self.circuits.len()).rev() {
            let circuit = &mut self.circuits[index];
            let progress = get_progress(&mut self.progress_by_size, circuit);
            let was_silent = circuit.controller.is_silent(context.tuning);
            if context.entries.retired.get(circuit.channel.path.link).is_some() {
                self.grant_recovery_turn(now, index);
                self.close_circuit(context, table, index, None);
            } else if let Err(reason) = circuit.check_timers(context, progress) {
                self.break_circuit(context, table, index, reason);
            } else if circuit.is_starved(now, wait_start) {
                // No relay has refused a cell, so the source does not know of this break.
                circuit.channel.send_frame(
                    context,
                    &Frame::Close(Some(BreakReason::Congested)),
                    1.0,
                );
                self.break_circuit(context, table, index, BreakReason::Congested);
            } else if circuit.controller.is_silent(context.tuning)
                && !was_silent
                && circuit.is_proven
            {
                self.record_route_loss(context, index);
            }
        }
        if self.sources.extract_if(.., |source| source.get_expiry_time() <= now).count() > 0
            && self.sources.is_empty()
        {
            self.last_break = Some(BreakReason::RouteExpired);
        }
    }

    /// Opens and closes circuits, and returns the state of the routes, unless the download waits for
    /// a route of its batch.
    fn update_routes(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
        load: LocatorLoad,
    ) -> Option<SourceState> {
        self.report_progress(context.now, &mut table.batches);
        self.update_circuits(context, table);
        let state = self.classify_sources(context, load.network_share);
        match self.borrow_route(context, table, state) {
            Borrowing::Nothing => Some(state),
            Borrowing::Lent => {
                self.update_circuits(context, table);
                Some(self.classify_sources(context, load.network_share))
            }
            Borrowing::Queued => {
                self.stall_reason = self.circuits.is_empty().then_some(StallReason::Queued);
                None
            }
        }
    }

    fn classify_sources(&self, context: &Context<'_>, network_load: f64) -> SourceState {
        if let Some(progress) = self.find_proved_progress()
            && self.count_proven_circuits() > 0
        {
            let slow_share = (1.0 - network_load).max(MIN_SLOW_SHARE);
            let slow_rate =
                slow_share * context.tuning.slow_download_mbit * MBIT / CHUNK_LEN as f64;
            let rate = self.get_expected_rate(context.now);
            let remaining_s = (f64::from(progress.count_unclaimed()) / rate) as f32;
            // Most probes end in the backlog again, so a search during one would gain nothing.
            let is_starting = self.turn_kind == TurnKind::Probe
                || self.circuits.iter().all(|it| context.now - it.opened_at < HIT_SPREAD);
            return if rate < slow_rate && !is_starting && !self.is_deferred(context.now) {
                SourceState::Slow { rate: rate as f32, remaining_s }
            } else {
                SourceState::Sufficient
            };
        }
        let in_use = self.circuits.iter().map(|circuit| &circuit.source);
        let usable =
            in_use.chain(&self.sources).filter(|source| context.is_usable(source.path.link));
        let failure_counts = usable.map(|source| source.failure_count);
        match (failure_counts.clone().min(), self.last_break) {
            (None, _) if self.sources.is_empty() => SourceState::Empty,
            (Some(0), _) => SourceState::Sufficient,
            (Some(_), Some(BreakReason::SourceBusy)) => SourceState::Busy,
            (Some(_), Some(BreakReason::Congested)) => SourceState::Congested,
            // A relay that restarts still opens the route, so one retry spares the network a flood.
            (_, Some(BreakReason::LinkDown)) if failure_counts.max() == Some(1) => {
                SourceState::Sufficient
            }
            _ => SourceState::Broken,
        }
    }

    fn break_circuit(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
        index: usize,
        reason: BreakReason,
    ) {
        let is_proven = self.circuits[index].is_proven;
        // A borrowed ticket was never said to open this file.
        let is_expected =
            !is_proven && self.circuits[index].source.is_borrowed() && reason.is_file_error();
        // Anyone can claim to hold a bad copy. That must not discredit a download that has chunks.
        let is_credible = is_proven || (self.find_proved_progress().is_none() && !is_expected);
        if reason == BreakReason::CorruptData && is_credible {
            self.discovery.record_corruption();
        }
        if matches!(reason, BreakReason::SourceBusy | BreakReason::Congested) {
            self.discovery.end_silence(context.now);
        } else {
            self.grant_recovery_turn(context.now, index);
            self.record_route_loss(context, index);
        }
        let source = self.close_circuit(context, table, index, Some(reason));
        // Whoever caused the break must not learn the true round trip from the next locator.
        if reason != BreakReason::Timeout && context.scheduler.has_link(source.path.link) {
            let delay = source.path.hops.sample_hit_delay(context.rng);
            self.discovery.hold_locators(context.now, delay);
        }
        self.schedule_retry(context, source, reason, is_proven);
        self.poll_at = context.now;
        if is_expected {
            return;
        }
        self.last_break = Some(reason);
        let (hash, role) = (self.hash, Role::Downloader);
        self.owner.report_event(context, Event::CircuitBroken { hash, role, reason });
    }

    /// Allows a locator if the circuit at `index`, which is silent or broken, was the main one.
    fn record_route_loss(&mut self, context: &Context<'_>, index: usize) {
        let controller = &self.circuits[index].controller;
        let other_rate = self.get_delivered_rate() - controller.get_rate();
        if controller.get_measured_rate() >= Some(other_rate.max(MIN_REPLACED_RATE)) {
            self.discovery.record_route_loss(context.tuning);
        }
    }

    fn close_circuit(
        &mut self,
        context: &mut Context<'_>,
        table: &mut CircuitTable,
        index: usize,
        reason: Option<BreakReason>,
    ) -> Source {
        let mut circuit = self.circuits.remove(index);
        self.circuits.shrink_to_fit();
        let progress = get_progress(&mut self.progress_by_size, &circuit);
        circuit.release_pending(progress);
        let is_claimed = |size| self.circuits.iter().any(|other| other.source.file.size == size);
        if !progress.is_size_proved && !is_claimed(progress.size) {
            self.progress_by_size.remove(&circuit.source.file.size);
        }
        self.return_route(context, &mut table.batches, &mut circuit, reason);
        if let Some(rate) = circuit.controller.get_measured_rate() {
            circuit.source.rate = rate;
        }
        table.close(context, circuit.channel, reason);
        circuit.source
    }

    fn find_circuit(&self, label: Label) -> Result<usize, DropReason> {
        let index = self.circuits.iter().position(|circuit| circuit.channel.label() == label);
        index.ok_or(DropReason::UnknownCircuit)
    }

    fn find_proved_progress(&self) -> Option<&ChunkProgress> {
        self.progress_by_size.values().find(|progress| progress.is_size_proved)
    }

    fn count_proven_circuits(&self) -> usize {
        self.circuits.iter().filter(|circuit| circuit.is_proven).count()
    }

    /// Returns the rate of the circuits that have delivered, in chunks per second.
    fn get_delivered_rate(&self) -> f64 {
        let proven = self.circuits.iter().filter(|circuit| circuit.is_proven);
        proven.map(|circuit| circuit.controller.get_rate()).sum()
    }

    /// Returns the rate of all circuits, with what their routes have to spare.
    fn get_attainable_rate(&self) -> f64 {
        self.circuits.iter().map(|circuit| circuit.controller.get_attainable_rate()).sum()
    }

    /// Returns the rate of the circuits that have delivered or may still do so.
    fn get_expected_rate(&self, now: Time) -> f64 {
        let expected = self.circuits.iter().filter(|circuit| !circuit.is_overdue(now));
        expected.map(|circuit| circuit.controller.get_rate()).sum()
    }
}

/// Returns the first periodic poll after `time`. All downloads are polled together.
pub(super) fn round_up_to_poll(time: Time) -> Time {
    Time::from_micros((time.as_micros() + 1).next_multiple_of(POLL_INTERVAL.as_micros() as u64))
}

/// Returns the progress under the size that the hit of `circuit` claims.
fn get_progress<'a>(
    progress_by_size: &'a mut BTreeMap<u64, ChunkProgress>,
    circuit: &Circuit,
) -> &'a mut ChunkProgress {
    let size = circuit.source.file.size;
    progress_by_size.entry(size).or_insert_with(|| ChunkProgress::new(size))
}
