//! A queue of items that wait for their time.

use std::collections::BTreeMap;

use crate::Time;

/// Items in the order of their release time, and then of their insertion.
pub(crate) struct DelayQueue<T> {
    items: BTreeMap<(Time, u64), T>,
    sequence: u64,
}

impl<T> DelayQueue<T> {
    pub(crate) fn new() -> Self {
        Self { items: BTreeMap::new(), sequence: 0 }
    }

    pub(crate) fn push(&mut self, release_at: Time, item: T) {
        self.sequence += 1;
        self.items.insert((release_at, self.sequence), item);
    }

    pub(crate) fn pop_due(&mut self, now: Time) -> Option<T> {
        self.items.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.items.first_key_value().map(|((release_at, _), _)| *release_at)
    }

    pub(crate) fn len(&self) -> usize {
        self.items.len()
    }
}
