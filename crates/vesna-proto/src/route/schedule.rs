//! When the route keys are rotated, erased and stored.

use std::io;
use std::time::Duration;

use rand::rngs::StdRng;

use super::keys::{KeyRing, MAX_KEY_COUNT, RETENTION};
use crate::{Storage, Time};

/// The most uptime that a crash loses.
const SAVE_INTERVAL: Duration = Duration::from_secs(4 * 60);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct KeySchedule {
    ring: KeyRing,
    save_at: Time,
    rng: StdRng,
}

impl KeySchedule {
    pub(crate) fn new(ring: KeyRing, rng: StdRng) -> Self {
        Self { save_at: ring.uptime, ring, rng }
    }

    pub(crate) fn ring(&self) -> &KeyRing {
        &self.ring
    }

    /// Stores the keys, after adding one if `is_rotating` or if that is due.
    ///
    /// A key is stored before its first use, so that a restart breaks no route. But if the disk
    /// keeps failing, the keys rotate and expire without it: an old key would open old routes.
    pub(crate) fn save(
        &mut self,
        now: Time,
        is_rotating: bool,
        storage: &mut dyn Storage,
    ) -> io::Result<()> {
        self.save_at = now + SAVE_RETRY_INTERVAL;
        self.ring.advance(now);
        let mut ring = self.ring.clone();
        if is_rotating || ring.get_rotation_time() <= now {
            if ring.keys.len() == MAX_KEY_COUNT {
                let message = format!("{MAX_KEY_COUNT} route keys are live; try again later");
                return Err(io::Error::other(message));
            }
            ring.add_key(&mut self.rng);
        }
        let result = storage.save_keys(&ring.encode());
        if result.is_ok() {
            let next_change = ring.get_erase_time().into_iter().chain([ring.get_rotation_time()]);
            self.save_at = next_change.fold(now + SAVE_INTERVAL, Time::min);
        }
        if result.is_ok() || now - self.ring.get_rotation_time() >= RETENTION {
            self.ring = ring;
        }
        result
    }

    /// Returns when [`Self::save`] is next due.
    pub(crate) fn get_save_time(&self) -> Time {
        self.save_at
    }
}
