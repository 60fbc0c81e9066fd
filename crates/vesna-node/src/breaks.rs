//! The recent circuit breaks, which the status lists.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use crate::{CircuitBreak, ContentHash};

const MAX_BREAK_COUNT: usize = 32;
const BREAK_LIFETIME: Duration = Duration::from_secs(10 * 60);

/// Each break with its expiry time, oldest first.
#[derive(Default)]
pub(crate) struct RecentBreaks(VecDeque<(Instant, CircuitBreak)>);

impl RecentBreaks {
    pub(crate) fn record_break(&mut self, now: Instant, report: CircuitBreak) {
        if self.0.len() == MAX_BREAK_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((now + BREAK_LIFETIME, report));
    }

    pub(crate) fn expire_breaks(&mut self, now: Instant) {
        self.0.retain(|(expiry_time, _)| now < *expiry_time);
    }

    /// Removes the breaks of files whose downloads the user has removed.
    pub(crate) fn remove_hashes(&mut self, hashes: &HashSet<ContentHash>) {
        self.0.retain(|(_, report)| !hashes.contains(&report.hash));
    }

    pub(crate) fn list_breaks(&self) -> Vec<CircuitBreak> {
        self.0.iter().map(|(_, report)| report.clone()).collect()
    }
}
