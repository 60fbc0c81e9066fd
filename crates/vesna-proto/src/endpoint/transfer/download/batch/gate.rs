//! When the members of a batch may flood their own locators.
//!
//! One locator may find a route for all of them, so the others wait for it. If it does not, they
//! follow at a rate that grows exponentially, since each may have a holder of its own.

use std::time::Duration;

use crate::Time;
use crate::endpoint::transfer::download::POLL_INTERVAL;

/// The wait for the hits of a round's first locator, and for the first chunk on its first route.
const HIT_WAIT: Duration = Duration::from_secs(4);
const CHUNK_WAIT: Duration = Duration::from_secs(5);

/// The time in which the number of a round's locators then grows by the factor *e*.
const GROWTH_TIME: Duration = Duration::from_secs(1);

/// The list's locator may have been lost, so it is repeated whenever that number has grown so much.
const LIST_REPEAT_FACTOR: u32 = 8;

/// The least interval between the rounds that a returned holder starts.
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(120);

/// The interval after the first search for a faster holder, and the factor by which it grows.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_secs(120);
const PROBE_BACKOFF_FACTOR: u32 = 16;

/// The further searches that one earns by finding a faster holder, and the most that are saved.
const PROBES_PER_GAIN: u32 = 2;
const MAX_PROBE_CREDIT: u32 = 32;

pub(super) enum GateDecision {
    Wait,
    SearchList,
    SearchMember,
}

#[derive(Default)]
pub(crate) struct Gate {
    round: Round,
    /// Whether a route has delivered since the round began.
    has_delivered: bool,
    probe_at: Time,
    probe_count: u32,
    probe_credit: u32,
}

/// The search for the batch's routes since it last had one.
#[derive(Default)]
struct Round {
    started_at: Time,
    /// No locator leaves before this time.
    next_at: Time,
    member_locator_count: u32,
    /// The `member_locator_count` from which the list's locator is due.
    list_due_count: u32,
    has_awaited_chunk: bool,
}

impl Gate {
    /// `needs_list` means that the batch has a list, and no route that works.
    pub(super) fn check_locator(&self, now: Time, needs_list: bool) -> GateDecision {
        if now < self.round.next_at {
            GateDecision::Wait
        } else if needs_list && self.round.member_locator_count >= self.round.list_due_count {
            GateDecision::SearchList
        } else {
            GateDecision::SearchMember
        }
    }

    pub(super) fn record_list_locator(&mut self, now: Time) {
        let round = &mut self.round;
        if round.list_due_count == 0 {
            round.next_at = now + HIT_WAIT;
        }
        round.list_due_count = round.member_locator_count.max(1).saturating_mul(LIST_REPEAT_FACTOR);
    }

    pub(super) fn record_member_locator(&mut self, now: Time, has_list: bool) {
        let round = &mut self.round;
        round.member_locator_count = round.member_locator_count.saturating_add(1);
        round.next_at = if round.member_locator_count == 1 && !has_list {
            now + HIT_WAIT
        } else {
            // The members are polled together, so the time since their last poll counts.
            let unused = (now - round.next_at).min(POLL_INTERVAL).as_micros() as u64;
            Time::from_micros(now.as_micros() - unused) + GROWTH_TIME / round.member_locator_count
        };
    }

    /// A hit may open every member. Only the first of a round delays them, since anyone can send one.
    pub(crate) fn await_first_chunk(&mut self, now: Time) {
        if !std::mem::replace(&mut self.round.has_awaited_chunk, true) {
            self.round.next_at = self.round.next_at.max(now + CHUNK_WAIT);
        }
    }

    pub(crate) fn record_delivery(&mut self) {
        self.has_delivered = true;
    }

    /// Starts a round at `search_at`, after the last route that has delivered has failed.
    pub(crate) fn handle_route_loss(&mut self, search_at: Time) {
        if self.has_delivered {
            self.start_round(search_at);
        }
    }

    /// Starts a round, since a holder that was away may have the list.
    pub(crate) fn handle_holder_return(&mut self, now: Time) {
        if now - self.round.started_at >= MIN_ROUND_INTERVAL {
            self.start_round(now);
        }
    }

    pub(super) fn can_probe(&self, now: Time) -> bool {
        self.probe_credit > 0 || now >= self.probe_at
    }

    pub(super) fn record_probe(&mut self, now: Time) {
        if self.probe_credit > 0 {
            self.probe_credit -= 1;
        } else if now >= self.probe_at {
            let factor = PROBE_BACKOFF_FACTOR.saturating_pow(self.probe_count);
            self.probe_at = now + FIRST_PROBE_INTERVAL * factor;
            self.probe_count += 1;
        }
    }

    pub(crate) fn record_probe_gain(&mut self) {
        self.probe_credit = MAX_PROBE_CREDIT.min(self.probe_credit + PROBES_PER_GAIN);
        self.probe_count = 0;
    }

    fn start_round(&mut self, started_at: Time) {
        self.round = Round { started_at, next_at: started_at, ..Round::default() };
        self.has_delivered = false;
    }
}
