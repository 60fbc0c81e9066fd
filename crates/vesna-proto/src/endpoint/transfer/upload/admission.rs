//! Whom a source serves when many downloads compete for one file.
//!
//! Downloaders that will serve the file on a fast uplink come first, one at a time, which creates
//! new holders early. The others share what those leave: the oldest, as many as can listen while
//! they download.

use std::time::Duration;

use crate::endpoint::Context;
use crate::rate::MBIT;
use crate::wire::Label;

/// The downloads, served or recently refused, from which a file is contended.
/// Weights are rounded, so three downloads with several circuits each can count as 4.24.
const MIN_COMPETITOR_COUNT: f64 = 4.5;

/// The uplink that each served download needs, in bytes per second: the bit rate of a recording,
/// with the overhead of cells and searches.
const MIN_SERVED_RATE: f64 = 0.2 * MBIT;

/// The factor by which each preceding fast holder lowers a circuit's weight.
const RANK_FACTOR: f64 = 0.25;

/// The downloads that may be ramping up at a time.
const MAX_RAMPING_COUNT: f64 = 2.0;

/// The time after which a circuit's rate shows in the measurements.
const RAMP_TIME: Duration = Duration::from_secs(4);

/// One circuit for the file.
#[derive(Clone, Copy)]
pub(super) struct CircuitLoad {
    /// The weights of one download's circuits add up to about 1, so they count downloads.
    pub(super) weight: f64,
    pub(super) is_fast_holder: bool,
    /// `None` unless the circuit is open.
    pub(super) age: Option<Duration>,
    /// Orders the circuits of equal age. Those that open in one iteration would otherwise all be first.
    pub(super) label: Label,
    /// In bytes per second.
    pub(super) rate: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Service {
    /// With the weight that the downloader asks for.
    Shared,
    /// With `factor` times the weight of its requests.
    Queued {
        factor: f64,
    },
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
    // A new or refused circuit with part of a weight is a further route of a download that counts.
    let is_competitor =
        |load: &CircuitLoad| load.weight >= 1.0 || load.age.is_some_and(|age| age >= RAMP_TIME);
    let loads = others.iter().chain([&candidate]).filter(|load| is_competitor(load));
    let competitor_count: f64 = loads.map(|load| load.weight).sum();
    // A source that serves many files has no contended file, only load.
    if competitor_count < MIN_COMPETITOR_COUNT || 2 * others.len() <= total_count {
        return Service::Shared;
    }
    let get_rank = |load: &CircuitLoad| (load.is_fast_holder, load.age, load.label);
    let is_preceding =
        |other: &CircuitLoad| other.age.is_some() && get_rank(other) > get_rank(&candidate);
    let uplink_rate = context.scheduler.get_uplink_rate();
    if candidate.age.is_none() && sum_weights(&is_preceding) > uplink_rate / MIN_SERVED_RATE {
        return Service::Refused;
    }
    let preceding_count = sum_weights(&|other| other.is_fast_holder && is_preceding(other));
    let is_full = context.scheduler.get_spare_rate(context.now) < uplink_rate / 4.0;
    let is_refused = match candidate.age {
        // Weights are rounded to powers of two, so one download may count for a little less than 1.
        _ if preceding_count < 0.7 => false,
        None => {
            let is_ramping = |other: &CircuitLoad| other.age.is_some_and(|age| age < RAMP_TIME);
            is_full || sum_weights(&is_ramping) >= MAX_RAMPING_COUNT
        }
        // A circuit that carries much shows that the preceding ones are slow elsewhere, and stays.
        Some(age) => {
            let others_rate: f64 = others.iter().map(|other| other.rate).sum();
            is_full && age >= RAMP_TIME && candidate.rate < others_rate / 3.0
        }
    };
    if is_refused {
        Service::Refused
    } else {
        Service::Queued { factor: RANK_FACTOR.powf(preceding_count) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::endpoint::transfer::tests::testbed::Node;

    /// Decides on a new download, beside `older_count` open ones, at an uplink of 20 Mbit/s.
    fn decide(is_fast_holder: bool, older_count: usize, are_fast_holders: bool) -> Service {
        let age = Some(Duration::from_secs(10));
        let older =
            CircuitLoad { weight: 1.0, is_fast_holder: are_fast_holders, age, label: 0, rate: 1e4 };
        let candidate = CircuitLoad { is_fast_holder, age: None, ..older };
        let others = vec![older; older_count];
        decide_service(&Node::new(1).borrow_context(), candidate, &others, older_count)
    }

    #[test]
    fn contended_file_goes_to_fast_holders_first_and_to_the_others_equally() {
        let services = [(true, true), (false, true), (true, false), (false, false)]
            .map(|(is_fast_holder, are_fast_holders)| decide(is_fast_holder, 4, are_fast_holders));
        let factors = [1.0 / 256.0, 1.0 / 256.0, 1.0, 1.0];
        assert_eq!(services, factors.map(|factor| Service::Queued { factor }));
    }

    #[test]
    fn download_beyond_the_uplink_is_refused_unless_it_is_a_fast_holder() {
        assert_eq!(decide(false, 90, false), Service::Queued { factor: 1.0 });
        assert_eq!(decide(false, 100, false), Service::Refused);
        assert_eq!(decide(true, 100, false), Service::Queued { factor: 1.0 });
    }
}
