//! The choice of the sources on which a download has circuits.

use std::time::Duration;

use super::{Download, POLL_INTERVAL};
use crate::Time;
use crate::endpoint::Context;
use crate::endpoint::transfer::circuit::Circuit;
use crate::endpoint::transfer::progress::Progress;
use crate::endpoint::transfer::{CELL_LEN, Pool};
use crate::rate::MBIT;

/// The rate, in chunks per second, from which a download opens no further circuit.
const SUFFICIENT_RATE: f64 = 24.0 * MBIT / CELL_LEN;

/// Below this rate, in chunks per second, a circuit's window is at its minimum. Its weight then
/// cannot limit it, and several such circuits would take several shares.
const MIN_EXTRA_RATE: f64 = 2.0;

/// The age at which a circuit has shown its rate, and may be closed for being slow.
const TRIAL_TIME: Duration = Duration::from_secs(5);

impl Download {
    /// Opens a circuit on the best source that is ready, if the download gains by one.
    pub(super) fn open_circuit(
        &mut self,
        context: &mut Context<'_>,
        pool: &mut Pool,
    ) -> Option<()> {
        let now = context.now;
        // All circuits work with one size. An unproved one is given up with its last circuit.
        self.progress.take_if(|progress| !progress.is_size_proved && self.circuits.is_empty());
        if let Some(progress) = self.progress.as_ref().filter(|progress| progress.is_size_proved) {
            self.sources.retain(|source| source.file.size == progress.size);
        }
        let size = self.progress.as_ref().map(|progress| progress.size);
        let best = self.sources.iter().position(|source| {
            source.retry_at <= now && size.is_none_or(|size| size == source.file.size)
        })?;

        if !self.circuits.is_empty() {
            let rate = self.get_rate();
            let has_work = f64::from(self.progress.as_ref()?.count_unclaimed()) > rate;
            let is_useful = self.sources[best].rate >= 1.5 * self.get_negligible_rate(context);
            if !has_work
                || !is_useful
                || rate >= SUFFICIENT_RATE
                || !pool.has_room_for_extra(context)
            {
                return None;
            }
        }
        if self.circuits.len() >= context.tuning.max_circuit_count {
            let slowest = self.find_slowest_circuit(now)?;
            if self.sources[best].rate < 2.0 * self.circuits[slowest].controller.get_rate() {
                return None;
            }
            self.close_circuit(context, pool, slowest);
        }
        let source = self.sources.remove(best);
        self.progress.get_or_insert_with(|| Progress::new(source.file.size));
        let circuit = Circuit::new(context, source);
        pool.circuits.insert(circuit.label, self.hash);
        self.circuits.push(circuit);
        Some(())
    }

    /// Closes a circuit that adds little here, and whose weak hop may be all that others have.
    pub(super) fn close_negligible_circuit(&mut self, context: &mut Context<'_>, pool: &mut Pool) {
        let min_rate = self.get_negligible_rate(context);
        if let Some(position) = self.find_slowest_circuit(context.now)
            && self.circuits[position].controller.get_rate() < min_rate
            && self.count_delivering_circuits()
                > usize::from(self.circuits[position].delivered_at.is_some())
        {
            let source = self.close_circuit(context, pool, position);
            self.add_source(source);
        }
    }

    /// Returns the position of the slowest circuit that may be closed for being slow.
    ///
    /// A silent circuit may be broken, so it is left to its timeout, which reports that.
    fn find_slowest_circuit(&self, now: Time) -> Option<usize> {
        let get_rate = |position: &usize| self.circuits[*position].controller.get_rate();
        (0..self.circuits.len())
            .filter(|&position| {
                let Circuit { opened_at, heard_at, .. } = self.circuits[position];
                now - opened_at >= TRIAL_TIME
                    && heard_at.is_some_and(|at| now - at <= POLL_INTERVAL)
            })
            .min_by(|a, b| get_rate(a).total_cmp(&get_rate(b)))
    }

    /// Returns the rate below which a circuit is not worth having beside others.
    fn get_negligible_rate(&self, context: &Context<'_>) -> f64 {
        (context.tuning.min_circuit_share * self.get_delivered_rate()).max(MIN_EXTRA_RATE)
    }
}
