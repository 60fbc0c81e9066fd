//! Noticing a file that many slow downloads search for.
//!
//! The counters have a fixed size, name no link or query, and are erased within a minute.

use std::time::Duration;

use rand::{Rng, RngExt};

use super::Position;
use crate::Time;

/// The locators within one [`WINDOW`] that mark a file as in demand. One download sends fewer.
const THRESHOLD: u8 = 6;
const WINDOW: Duration = Duration::from_secs(30);

/// With 100 locators a second, one counter in 20 million reaches the threshold by collisions.
const COUNTER_COUNT: usize = 16 * 1024;

#[derive(Default)]
pub(super) struct Demand {
    window: Option<Window>,
}

struct Window {
    ends_at: Time,
    key: [u8; 32],
    counters: Box<[u8; COUNTER_COUNT]>,
}

impl Demand {
    /// Counts a locator, and returns true once in each window in which its file is in demand.
    pub(super) fn record_locator(
        &mut self,
        now: Time,
        position: Position,
        rng: &mut impl Rng,
    ) -> bool {
        self.handle_timeout(now);
        let window = self.window.get_or_insert_with(|| Window {
            ends_at: now + WINDOW,
            key: rng.random(),
            counters: Box::new([0; COUNTER_COUNT]),
        });
        let [low, high, ..] =
            *blake3::keyed_hash(&window.key, &position.0.to_be_bytes()).as_bytes();
        let counter =
            &mut window.counters[usize::from(u16::from_le_bytes([low, high])) % COUNTER_COUNT];
        *counter = counter.saturating_add(1);
        *counter == THRESHOLD
    }

    pub(super) fn handle_timeout(&mut self, now: Time) {
        self.window.take_if(|window| window.ends_at <= now);
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.window.as_ref().map(|window| window.ends_at)
    }
}
