//! The assignment of a download's chunks to its circuits.

use std::time::Duration;

use super::Download;
use crate::Time;
use crate::endpoint::Context;
use crate::wire::frame::Run;

/// The time that a second request for a chunk must save.
const DUPLICATION_GAIN: Duration = Duration::from_millis(300);

impl Download {
    pub(super) fn send_requests(&mut self, context: &mut Context<'_>, index: usize) {
        loop {
            let allowance = self.circuits[index].get_allowance(context);
            let (runs, is_duplicated) = self.assign_chunks(context.now, index, allowance);
            let is_done = runs.is_empty();
            let weight = self.owner.get_weight() * self.compute_weight(index);
            self.circuits[index].send_request(context, runs, is_duplicated, weight);
            if is_done {
                return;
            }
        }
    }

    /// Chooses up to `allowance` chunks for a circuit, and whether others have requested them too.
    fn assign_chunks(&mut self, now: Time, index: usize, mut allowance: u32) -> (Vec<Run>, bool) {
        let mut runs = Vec::new();
        let size = self.circuits[index].source.file.size;
        let Some(progress) = self.progress_by_size.get_mut(&size).filter(|_| allowance > 0) else {
            return (Vec::new(), false);
        };
        let last_index = progress.get_last_index();
        if !progress.is_size_proved && !self.circuits[index].is_pending(last_index) {
            progress.claim(last_index);
            runs.push(last_index..last_index + 1);
            allowance -= 1;
        }
        while allowance > 0
            && let Some(run) = progress.claim_run(allowance)
        {
            allowance -= run.len() as u32;
            runs.push(run);
        }
        if !runs.is_empty() || !self.circuits[index].is_proven {
            return (progress.proofs.split_into_runs(runs), false);
        }

        // Every chunk is requested. Take over those that a slower circuit would deliver last.
        let deadline = now + self.circuits[index].controller.get_latency() + DUPLICATION_GAIN;
        for other in (0..self.circuits.len()).filter(|&other| other != index) {
            let max_count = allowance as usize - runs.len();
            let chunks = self.circuits[other].take_late_chunks(now, deadline, max_count, progress);
            runs.extend(chunks.into_iter().map(|chunk| chunk..chunk + 1));
        }
        (progress.proofs.split_into_runs(runs), true)
    }

    /// Returns a circuit's share of the rate. Such weights give a download one fair share in all,
    /// so that a popular file's many routes do not starve a rare file's one.
    fn compute_weight(&self, index: usize) -> f64 {
        let circuit = &self.circuits[index];
        let rate = circuit.controller.get_rate();
        rate / (self.get_delivered_rate() + if circuit.is_proven { 0.0 } else { rate })
    }
}
