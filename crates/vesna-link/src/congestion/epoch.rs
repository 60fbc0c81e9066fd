//! Ends an epoch of the uplink and of all paths that share it.

use std::time::Instant;

use super::path::Path;
use super::rate::Overflows;
use super::uplink::Uplink;

impl Uplink {
    /// Ends the epoch of the uplink and of every connected link.
    pub(crate) fn end_epoch(&mut self, now: Instant, paths: &mut [&mut Path]) {
        let mut lossy = paths
            .iter()
            .map(|path| &path.controller)
            .filter(|controller| controller.is_overflowing);
        let overflows = Overflows {
            is_shared: lossy.clone().count() >= paths.len().min(2),
            has_main_link: lossy
                .any(|controller| controller.usage.sent > 0.7 * self.controller.usage.sent),
        };
        self.end_own_epoch(now, paths.len(), overflows);
        for path in paths.iter_mut() {
            path.end_epoch(now, self.get_congestion());
        }
        if self.is_probe_due(now) {
            // The friend with the fastest line is the least likely to be the bottleneck.
            let fastest = paths.iter_mut().max_by_key(|path| path.controller.get_peak() as u64);
            fastest.into_iter().for_each(|path| path.restart_probes());
        }
    }
}
