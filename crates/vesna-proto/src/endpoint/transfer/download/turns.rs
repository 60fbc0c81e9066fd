//! The turns of queued downloads, so that those from a slow holder do not keep every circuit.
//!
//! Only a circuit shows how fast a download is. So while downloads are queued, a few at a time may
//! exceed the node's limits, and the newest of those that are not fast then gives way. The older
//! ones keep their circuits, and still finish in order.

use std::cmp::Reverse;
use std::time::Duration;

use super::{CircuitTable, Download, DownloadKey};
use crate::endpoint::Context;
use crate::{StallReason, Time};

/// The interval at which turns are granted.
pub(crate) const TURN_INTERVAL: Duration = Duration::from_secs(1);

/// The time in which a download must find a source and open a circuit, and the age of the circuit
/// from which it may have to give way.
pub(super) const TURN_DURATION: Duration = Duration::from_secs(8);

/// The turn of a download whose circuit has failed after a chunk, in which it awaits a restart.
const RECOVERY_TURN_DURATION: Duration = Duration::from_secs(120);

/// No turn is granted while this many circuits exceed the limit.
const MAX_EXCESS_COUNT: usize = 12;

/// While downloads are deferred, no turn is granted beside this many new ones, which take as much
/// of the bottleneck as those that are to finish first.
const MAX_OVERLOAD_TURN_COUNT: usize = 3;

/// A download is fast from this multiple of the median rate.
const FAST_RATE_FACTOR: f64 = 2.0;

/// A circuit that has been silent for longer may be broken, and is left to its timeout.
const MAX_SILENCE: Duration = Duration::from_secs(1);

/// What a turn allows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TurnKind {
    /// A circuit beyond the node's limits.
    Exemption,
    /// The same for one of the oldest downloads of the [backlog](super::backlog), and for one whose
    /// hit promises speed. The outcome decides how many follow.
    Start,
    Probe,
    /// A locator for a download of the backlog, whose hits show the capacity of its routes.
    Search,
}

/// Grants the next turns, and closes the circuits that earlier ones have added beyond the limit.
///
/// Returns the downloads that have got a turn.
pub(in super::super) fn rotate_circuits<'a>(
    context: &mut Context<'_>,
    table: &mut CircuitTable,
    downloads: impl Iterator<Item = &'a mut Download>,
) -> Vec<DownloadKey> {
    let now = context.now;
    let (mut queued, mut running): (Vec<_>, Vec<_>) =
        downloads.partition(|download| download.circuits.is_empty());
    queued.retain(|download| {
        !download.has_turn(now)
            && !download.is_in_backlog(now, table)
            && download.get_status().stall == Some(StallReason::Queued)
    });
    if queued.is_empty() {
        return Vec::new();
    }

    let new_count = running.iter().filter(|download| download.has_new_circuit(now)).count();
    let is_overloaded = new_count >= MAX_OVERLOAD_TURN_COUNT
        && running.iter().any(|download| download.is_deferred(now));
    let undeferred = running.iter().filter(|download| !download.is_deferred(now));
    let mut rates = Vec::from_iter(undeferred.map(|download| download.get_delivered_rate()));
    rates.sort_by(f64::total_cmp);
    let median_rate = rates.get(rates.len() / 2).copied().unwrap_or(0.0);
    running.retain(|download| {
        download.get_delivered_rate() <= FAST_RATE_FACTOR * median_rate
            && !download.is_streamed()
            && download.can_give_way(now)
    });
    running.sort_by_key(|download| download.serial);
    while table.count_excess(context) > 0
        && let Some(download) = running.pop()
    {
        download.sources = download.close(context, table);
        download.turn_end = download.turn_end.min(now);
    }

    let mut granted_keys = Vec::new();
    let can_grant = !is_overloaded && table.count_excess(context) < MAX_EXCESS_COUNT;
    // Downloads that no holder answers must not use up the turns of those that have a source.
    for has_source in [true, false] {
        let next = (queued.iter_mut())
            .filter(|download| download.sources.is_empty() != has_source)
            .min_by_key(|download| (download.turn_end, Reverse(download.serial)));
        if let Some(download) = next.filter(|_| can_grant) {
            download.turn_end = now + TURN_DURATION;
            granted_keys.push((download.owner, download.hash));
        }
    }
    granted_keys
}

impl Download {
    pub(super) fn has_turn(&self, now: Time) -> bool {
        (now < self.turn_end && self.turn_kind != TurnKind::Search) || self.is_streamed()
    }

    /// Grants a turn if the circuit at `index`, which has failed, delivered a chunk. A queued download
    /// takes its slot, and this one would otherwise wait for the turns of all others.
    pub(super) fn grant_recovery_turn(&mut self, now: Time, index: usize) {
        if self.circuits[index].is_proven {
            (self.turn_kind, self.turn_end) = (TurnKind::Exemption, now + RECOVERY_TURN_DURATION);
        }
    }

    /// Returns whether a circuit has not shown its rate yet.
    pub(super) fn has_new_circuit(&self, now: Time) -> bool {
        self.circuits.iter().any(|circuit| now - circuit.opened_at < TURN_DURATION)
    }

    pub(super) fn can_give_way(&self, now: Time) -> bool {
        !self.has_new_circuit(now)
            && self.circuits.iter().all(|circuit| {
                circuit
                    .channel
                    .last_received_at
                    .is_some_and(|last_received_at| now - last_received_at <= MAX_SILENCE)
            })
    }
}
