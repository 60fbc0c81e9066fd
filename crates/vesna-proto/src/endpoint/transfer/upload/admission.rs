//! Whom a source serves when a crowd wants one file.
//!
//! Serving a few at a time creates new holders early. Serving everyone at once would create none
//! until the very end. The oldest downloads have priority, and others get what they leave.

use std::time::Duration;

use crate::endpoint::Context;
use crate::rate::MBIT;

/// The uplink that earns a file one more slot.
const RATE_PER_SLOT: f64 = 5.0 * MBIT;

/// The downloads, served or recently refused, that make a crowd, beyond two for each slot.
const MIN_CROWD_SIZE: f64 = 6.0;

/// The time after which a circuit's rate shows in the measurements.
const RAMP_TIME: Duration = Duration::from_secs(4);

/// One circuit for the file.
#[derive(Clone, Copy)]
pub(super) struct CircuitLoad {
    /// The weights of one download's circuits add up to about 1, so they count downloads.
    pub(super) weight: f64,
    /// `None` unless the circuit is open.
    pub(super) age: Option<Duration>,
    /// In bytes per second.
    pub(super) rate: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Service {
    Full,
    /// With the lowest weight, and so from what older circuits leave.
    Remainder,
    Refused,
}

/// Decides how to serve `candidate`, given the file's other circuits and the number for any file.
pub(super) fn decide_service(
    context: &Context<'_>,
    candidate: CircuitLoad,
    others: &[CircuitLoad],
    total_count: usize,
) -> Service {
    let sum_weights = |is_counted: &dyn Fn(&CircuitLoad) -> bool| -> f64 {
        others.iter().filter(|other| is_counted(other)).map(|other| other.weight).sum()
    };
    let uplink_rate = context.scheduler.get_uplink_rate();
    let slot_count = (uplink_rate / RATE_PER_SLOT).max(context.tuning.source_slot_count as f64);
    let is_crowd = sum_weights(&|_| true) >= MIN_CROWD_SIZE + 2.0 * slot_count
        && 2 * others.len() > total_count;
    // Weights are rounded to powers of two, so one download may count for a little less than 1.
    let has_slot = sum_weights(&|other| other.age > candidate.age) < slot_count.floor() - 0.3;
    if !is_crowd || has_slot {
        return Service::Full;
    }

    let is_full = context.scheduler.get_spare_rate(context.now) < uplink_rate / 4.0;
    let is_refused = match candidate.age {
        None => {
            let is_ramping = |other: &CircuitLoad| other.age.is_some_and(|age| age < RAMP_TIME);
            is_full || sum_weights(&is_ramping) >= slot_count / 4.0
        }
        // A circuit that carries much shows that the older ones are slow elsewhere, and stays.
        Some(age) => {
            let others_rate: f64 = others.iter().map(|other| other.rate).sum();
            is_full && age >= RAMP_TIME && candidate.rate < others_rate / (3.0 * slot_count.floor())
        }
    };
    if is_refused { Service::Refused } else { Service::Remainder }
}
