//! Which of the usable entries is active.
//!
//! A friend of two entries can intersect their clients when it sees a file move between them, so
//! switches for speed are rationed. See `journal/choosing-entries.md`.

use std::time::Duration;

use crate::rate::{MBIT, TokenBucket};
use crate::wire::EntryStatus;
use crate::{LinkId, Time};

/// How far an announced uplink may exceed the rate that was measured. A measurement ends at this
/// node's downlink, while an entry's uplink also serves its other friends.
const MAX_CLAIM_FACTOR: f64 = 4.0;

/// The range of rates that a link's capacity probe resolves.
const MIN_MEASURED_RATE: f64 = 1.0 * MBIT;
const MAX_MEASURED_RATE: f64 = 100.0 * MBIT;

/// The time after the first entry connects in which the others connect and measure their lines.
const STARTUP_DURATION: Duration = Duration::from_secs(20);

/// How much faster than the active entry another must be, during start-up and after it.
const STARTUP_SWITCH_FACTOR: f64 = 1.2;
const SWITCH_FACTOR: f64 = 1.5;

/// After start-up, the mean interval between switches for speed, and their largest burst.
const SWITCH_INTERVAL: Duration = Duration::from_secs(300);
const MAX_SWITCH_BURST: f64 = 3.0;

/// An entry is *partitioned* if another receives this many times its queries.
const PARTITION_FACTOR: f64 = 4.0;

/// The noise of a low query rate, and the rate beyond which no claim counts, in queries per second.
const QUERY_RATE_NOISE: f64 = 2.0;
const MAX_QUERY_RATE: u16 = 400;

/// How long the active entry must seem partitioned. Entries announce one change up to 2 s apart.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(3);

/// A usable entry.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub(super) link: LinkId,
    pub(super) status: EntryStatus,
    /// The highest rate at which its packets have arrived.
    pub(super) receive_rate: f64,
}

pub(super) struct Selector {
    pub(super) active: Option<LinkId>,
    /// This node's own uplink, and whether its relay forwards anything.
    pub(super) uplink_rate: f64,
    pub(super) is_relaying: bool,
    startup_end: Time,
    /// When the active entry gives way, while it seems partitioned.
    failover_at: Option<Time>,
    switch_budget: TokenBucket,
}

impl Default for Selector {
    fn default() -> Self {
        Self {
            active: None,
            uplink_rate: 0.0,
            is_relaying: true,
            startup_end: Time::ZERO,
            failover_at: None,
            switch_budget: TokenBucket::new(1.0 / SWITCH_INTERVAL.as_secs_f64(), MAX_SWITCH_BURST),
        }
    }
}

impl Selector {
    /// Updates the active entry. Among equal `candidates`, the first wins.
    ///
    /// Returns the previous one if it was cut off, so that its recent queries may be lost.
    pub(super) fn select_active(&mut self, now: Time, candidates: &[Candidate]) -> Option<LinkId> {
        // A sender can choose IDs that are all in the sample, so an estimate proves only the sample.
        let received_rates =
            candidates.iter().map(|entry| entry.status.query_rate >> entry.status.sample_bits);
        let network_rate = f64::from(received_rates.max().unwrap_or(0).min(MAX_QUERY_RATE));
        let is_partitioned = |entry: &Candidate| {
            PARTITION_FACTOR * (f64::from(entry.status.query_rate) + QUERY_RATE_NOISE)
                < network_rate
        };
        let relay_rate = if self.is_relaying { self.uplink_rate } else { 0.0 };
        let best = candidates.iter().rev().max_by_key(|entry| {
            (
                entry.is_reachable(relay_rate),
                !is_partitioned(entry),
                entry.compute_rate(relay_rate) as u64,
            )
        });
        let current = candidates.iter().find(|entry| Some(entry.link) == self.active);
        let Some((best, current)) = best.zip(current) else {
            if self.active.is_none() {
                self.startup_end = now + STARTUP_DURATION;
            }
            self.active = best.map(|entry| entry.link);
            self.failover_at = None;
            return None;
        };

        self.failover_at = (is_partitioned(current) && !is_partitioned(best))
            .then(|| self.failover_at.unwrap_or(now + PARTITION_TIMEOUT));
        let has_failed = self.failover_at.is_some_and(|failover_at| failover_at <= now)
            || (best.is_reachable(relay_rate) && !current.is_reachable(relay_rate));
        let gain = best.compute_rate(relay_rate) / current.compute_rate(relay_rate);
        if !has_failed && !self.try_charge_switch(now, gain) {
            return None;
        }
        self.active = Some(best.link);
        self.failover_at = None;
        (current.status.is_leaf || is_partitioned(current)).then_some(current.link)
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.failover_at
    }

    /// Returns whether a switch to an entry with `gain` times the rate is allowed, and counts it.
    fn try_charge_switch(&mut self, now: Time, gain: f64) -> bool {
        if now < self.startup_end {
            gain >= STARTUP_SWITCH_FACTOR
        } else {
            gain >= SWITCH_FACTOR && self.switch_budget.try_take_one(now)
        }
    }
}

impl Candidate {
    /// Returns the uplink that it announces, within what this node has measured.
    pub(super) fn bound_uplink_rate(&self) -> f64 {
        let announced_rate = f64::from(self.status.uplink_kbit) * MBIT / 1000.0;
        announced_rate.min(MAX_CLAIM_FACTOR * self.receive_rate.max(MIN_MEASURED_RATE))
    }

    /// A route through a leaf returns through this node's own relay, and so crosses its line twice.
    fn compute_rate(&self, relay_rate: f64) -> f64 {
        let rate = self.bound_uplink_rate().min(MAX_MEASURED_RATE);
        if self.status.is_leaf { rate.min(relay_rate) / 2.0 } else { rate }
    }

    /// Returns whether a new route can lead through it to other relays.
    fn is_reachable(&self, relay_rate: f64) -> bool {
        !self.status.is_draining && self.compute_rate(relay_rate) > 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns honest entries with the uplinks `rates_mbit`, as seen through `downlink_mbit`.
    fn create_candidates(downlink_mbit: u32, rates_mbit: &[u32]) -> Vec<Candidate> {
        let create_candidate = |(index, &rate_mbit): (u8, &u32)| Candidate {
            link: LinkId::from_bytes([index; 6]),
            status: EntryStatus { uplink_kbit: 1000 * rate_mbit, ..EntryStatus::default() },
            receive_rate: f64::from(rate_mbit.min(downlink_mbit)) * MBIT,
        };
        (0..).zip(rates_mbit).map(create_candidate).collect()
    }

    /// Returns the index of the entry that is active at `second`.
    fn select_index(selector: &mut Selector, second: u64, candidates: &[Candidate]) -> u8 {
        selector.select_active(Time::from_micros(second * 1_000_000), candidates);
        selector.active.unwrap().to_bytes()[0]
    }

    #[test]
    fn adsl_client_prefers_fiber_to_cable_and_adsl() {
        let candidates = create_candidates(6, &[2, 15, 60]);
        assert_eq!(select_index(&mut Selector::default(), 0, &candidates), 2);
    }

    #[test]
    fn claim_counts_only_as_far_as_it_was_measured() {
        for (liar_mbit, honest_mbit) in [(2, 15), (1000, 90)] {
            let selector = &mut Selector::default();
            let mut candidates = create_candidates(1000, &[honest_mbit, liar_mbit]);
            candidates[1].status.uplink_kbit = u32::MAX;
            assert_eq!(select_index(selector, 0, &candidates[..1]), 0);
            assert_eq!(select_index(selector, 1, &candidates), 0);
        }
    }

    #[test]
    fn reconnecting_entry_exhausts_the_switches() {
        let (selector, candidates) = (&mut Selector::default(), create_candidates(100, &[10, 90]));
        let indexes = [30, 40, 50, 60, 70, 400].map(|second| {
            assert_eq!(select_index(selector, second - 30, &candidates[..1]), 0);
            select_index(selector, second, &candidates)
        });
        assert_eq!(indexes, [1, 1, 1, 0, 0, 1]);
    }

    #[test]
    fn partitioned_entry_gives_way_after_the_timeout_but_not_to_a_sample() {
        let selector = &mut Selector::default();
        let mut candidates = create_candidates(100, &[90, 2]);
        candidates[0].status.query_rate = 20;
        assert_eq!(select_index(selector, 0, &candidates), 0);
        (candidates[1].status.query_rate, candidates[1].status.sample_bits) = (320, 4);
        assert_eq!([30, 40].map(|second| select_index(selector, second, &candidates)), [0, 0]);
        candidates[1].status.sample_bits = 0;
        assert_eq!(
            [50, 52, 53, 90].map(|second| select_index(selector, second, &candidates)),
            [0, 0, 1, 1]
        );
        (candidates[0].status.query_rate, candidates[1].status.query_rate) = (100, u16::MAX);
        assert_eq!([100, 110].map(|second| select_index(selector, second, &candidates)), [0, 0]);
    }
}
