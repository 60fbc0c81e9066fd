//! One route of a batch, and how many circuits it takes at once.

use std::time::Duration;

use crate::endpoint::transfer::download::Source;
use crate::endpoint::transfer::download::loan::{BatchId, Loan, RouteId};
use crate::endpoint::transfer::download::source::MIN_INITIAL_RATE;
use crate::tree::count_chunks;
use crate::{BreakReason, FileInfo, Time};

/// A circuit's *load* is its file's chunks, up to this many.
const MAX_CIRCUIT_LOAD: u32 = 8;

/// The load that a route takes at first, and at most: 16 long files, or 128 of one chunk.
const INITIAL_CAPACITY: f64 = 32.0;
const MAX_CAPACITY: f64 = 128.0;

/// The time for which a congested route takes no further circuit.
const CONGESTION_PAUSE: Duration = Duration::from_secs(5);

/// The refusals after which a route is dropped, and that each delivered file adds to those.
const REFUSAL_ALLOWANCE: u32 = 6;

pub(crate) struct SharedRoute {
    pub(crate) id: RouteId,
    /// Has the newest ticket.
    pub(crate) source: Source,
    pub(crate) load: u32,
    /// It doubles in each round trip until the first congestion, and then grows by one.
    capacity: f64,
    paused_until: Time,
    /// When its newest chunk arrived, and when a circuit has failed since.
    delivered_at: Option<Time>,
    broken_at: Option<Time>,
    /// The further refusals that it may give.
    refusal_allowance: u32,
}

impl SharedRoute {
    pub(super) fn new(id: RouteId, source: Source) -> Self {
        Self {
            id,
            source,
            load: 0,
            capacity: INITIAL_CAPACITY,
            paused_until: Time::ZERO,
            delivered_at: None,
            broken_at: None,
            refusal_allowance: REFUSAL_ALLOWANCE,
        }
    }

    pub(crate) fn is_working(&self, now: Time) -> bool {
        self.broken_at.is_none()
            && self.refusal_allowance > 0
            && now < self.source.get_expiry_time()
    }

    pub(super) fn is_replaceable(&self, now: Time) -> bool {
        !self.is_working(now) || self.load == 0
    }

    pub(super) fn get_delivery_time(&self) -> Option<Time> {
        self.delivered_at.filter(|_| self.broken_at.is_none())
    }

    pub(crate) fn has_capacity(&self, now: Time, size: u64) -> bool {
        now >= self.paused_until && f64::from(self.load + compute_load(size)) <= self.capacity
    }

    /// Returns the rate at which one more circuit starts, in chunks per second.
    pub(crate) fn get_share(&self) -> f64 {
        self.source.rate / f64::from(1 + self.load / MAX_CIRCUIT_LOAD)
    }

    pub(crate) fn create_loan(&self, now: Time, batch: BatchId, file: FileInfo) -> Source {
        let mut source = self.source.clone();
        source.file = file;
        source.rate = self.get_share().max(MIN_INITIAL_RATE);
        source.retry_at = now;
        source.failure_count = 0;
        source.is_congested = false;
        source.loan = Some(Loan { batch, route: self.id, load: 0, is_counted: false });
        source
    }

    /// Records the newest chunk and the newest ticket of a circuit with `source`.
    ///
    /// Beside a long file that `is_slow`, further ones would only be deferred, and waste their last chunks.
    pub(crate) fn record_chunk(&mut self, delivered_at: Time, source: &mut Source, is_slow: bool) {
        self.delivered_at = self.delivered_at.max(Some(delivered_at));
        self.broken_at.take_if(|broken_at| *broken_at < delivered_at);
        self.source.apply_renewal(source);
        if let Some(loan) = source.loan.as_mut().filter(|loan| !loan.is_counted) {
            loan.is_counted = true;
            if !is_slow || loan.load < MAX_CIRCUIT_LOAD {
                let divisor = if self.paused_until == Time::ZERO { 1.0 } else { self.capacity };
                self.capacity = MAX_CAPACITY.min(self.capacity + f64::from(loan.load) / divisor);
            }
            self.refusal_allowance = self.refusal_allowance.saturating_add(REFUSAL_ALLOWANCE);
        }
    }

    /// Records why the circuit with `source` has broken.
    pub(crate) fn record_break(&mut self, now: Time, reason: BreakReason, source: &Source) {
        match reason {
            _ if reason.is_file_error() => {
                self.refusal_allowance = self.refusal_allowance.saturating_sub(1);
            }
            // That concerns one contended file.
            BreakReason::SourceBusy => {}
            BreakReason::Congested if now < self.paused_until => {}
            BreakReason::Congested => {
                self.capacity = (self.capacity / 2.0).max(MAX_CIRCUIT_LOAD.into());
                self.paused_until = now + CONGESTION_PAUSE;
            }
            // The route has been renewed since.
            _ if source.get_expiry_time() < self.source.get_expiry_time() => {}
            _ => self.broken_at = Some(now),
        }
    }
}

pub(crate) fn compute_load(size: u64) -> u32 {
    count_chunks(size).clamp(1, MAX_CIRCUIT_LOAD)
}
