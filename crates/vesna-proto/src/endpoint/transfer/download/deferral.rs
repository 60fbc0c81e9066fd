//! Finishing a user's downloads one after another while there is too little capacity for all.
//!
//! Slow downloads of one node nearly always share their bottleneck, so with equal shares all would
//! finish at the very end. The newer ones are therefore *deferred*: they keep their circuits, and
//! request one chunk after each pause. Its marks show whether their route has capacity to spare.

use std::time::Duration;

use super::selection::MIN_EXTRA_RATE;
use super::{Download, Owner};
use crate::Time;

/// The slow downloads that run at a time. One that is being played counts as all of them.
const MAX_SLOW_COUNT: usize = 4;

/// With the timeout for its next chunk, a download advances or reports a break within 30 s.
const PAUSE: Duration = Duration::from_secs(15);

/// Defers the slow downloads that older slow ones precede, and ends the pauses of the others.
pub(in super::super) fn defer_slow_downloads<'a>(
    now: Time,
    downloads: impl Iterator<Item = &'a mut Download>,
) {
    let mut slow = Vec::from_iter(downloads.filter(|download| download.is_slow(now)));
    slow.sort_by_key(|download| download.serial);
    let is_stream_slow = slow.iter().any(|download| download.is_streamed());
    let mut running_count = 0;
    for download in slow {
        if download.is_streamed() || (running_count < MAX_SLOW_COUNT && !is_stream_slow) {
            // A download whose requests have timed out uses no capacity, and so defers no other.
            let is_stalled = download.circuits.iter().all(|it| it.controller.is_stalled());
            running_count += usize::from(!is_stalled);
            download.end_deferral(now);
        } else if download.advanced_at > download.deferred_until {
            download.deferred_until = now + PAUSE;
        }
    }
}

impl Download {
    pub(super) fn is_deferred(&self, now: Time) -> bool {
        now < self.deferred_until
    }

    pub(super) fn end_deferral(&mut self, now: Time) {
        self.deferred_until = self.deferred_until.min(now);
    }

    /// Returns since when the download has waited for a chunk, or from when it will.
    pub(super) fn get_wait_start(&self) -> Time {
        self.advanced_at.max(self.deferred_until)
    }

    /// Returns whether the circuits have shown their rate, and neither have nor expect a useful one.
    fn is_slow(&self, now: Time) -> bool {
        let rates = self.circuits.iter().map(|circuit| circuit.controller.get_attainable_rate());
        self.owner == Owner::User
            && !self.is_background
            && self.count_proven_circuits() > 0
            && !self.has_new_circuit(now)
            && rates.sum::<f64>() < MIN_EXTRA_RATE
    }
}
