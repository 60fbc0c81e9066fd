//! Slows down two copies of one identity that take the link from each other.
//!
//! The copy that loses the link dials again at once, and each new connection is probed. So once an
//! earlier process of the friend has returned, which shows the copy, no dial replaces the connection
//! for a time that doubles with each return. A connection that ends is replaced as usual.

use std::time::{Duration, Instant};

const MIN_HOLD: Duration = Duration::from_secs(1);
const MAX_HOLD: Duration = Duration::from_secs(30 * 60);

/// The doubling starts over if no process returns for this long after a hold. It is longer than the
/// pause between the dials of a metered friend.
const RESET_DELAY: Duration = Duration::from_secs(10 * 60);

/// The replaced processes that are remembered.
const MAX_INSTANCE_COUNT: usize = 8;

pub(super) struct CopyBackoff {
    /// The processes whose connections another one has replaced, the latest first.
    replaced_instances: Vec<u64>,
    hold: Duration,
    hold_end: Instant,
}

impl CopyBackoff {
    pub(super) fn new(now: Instant) -> Self {
        Self { replaced_instances: Vec::new(), hold: Duration::ZERO, hold_end: now }
    }

    /// Records that the process `instance` has replaced the connection of `old_instance`.
    pub(super) fn record_replacement(&mut self, now: Instant, old_instance: u64, instance: u64) {
        if self.replaced_instances.contains(&instance) {
            let is_continued = now < self.hold_end + RESET_DELAY;
            self.hold = (2 * u32::from(is_continued) * self.hold).clamp(MIN_HOLD, MAX_HOLD);
            self.hold_end = now + self.hold;
        }
        self.replaced_instances.retain(|&other| other != old_instance);
        self.replaced_instances.insert(0, old_instance);
        self.replaced_instances.truncate(MAX_INSTANCE_COUNT);
    }

    pub(super) fn is_holding(&self, now: Instant) -> bool {
        now < self.hold_end
    }
}
