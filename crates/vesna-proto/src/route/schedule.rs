//! When the route keys are rotated, erased and stored.

use std::io;
use std::task::Poll;
use std::time::Duration;

use rand::rngs::StdRng;

use super::keys::{KeyRing, MAX_KEY_COUNT, RETENTION};
use crate::{Storage, Time};

/// The most uptime that a crash loses.
const SAVE_INTERVAL: Duration = Duration::from_secs(4 * 60);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// A slower save is repeated. The previous key's retention counts from the start of the save, and
/// must still cover the routes that it has sealed until the end.
const MAX_SAVE_DURATION: Duration = Duration::from_secs(30);

pub(crate) struct KeySchedule {
    ring: KeyRing,
    /// The keys that are being stored. They replace `ring` once they are.
    unsaved_ring: Option<KeyRing>,
    save_at: Time,
    rng: StdRng,
}

impl KeySchedule {
    pub(crate) fn new(ring: KeyRing, rng: StdRng) -> Self {
        Self { save_at: ring.uptime, ring, unsaved_ring: None, rng }
    }

    pub(crate) fn ring(&self) -> &KeyRing {
        &self.ring
    }

    /// Starts to store the keys, after adding one if `is_rotating` or if that is due.
    ///
    /// A key is stored before its first use, so that a restart breaks no route. But if the disk
    /// keeps failing or hangs, the keys rotate and expire without it: an old key would open old
    /// routes.
    pub(crate) fn start_save(
        &mut self,
        now: Time,
        is_rotating: bool,
        storage: &mut dyn Storage,
    ) -> io::Result<()> {
        self.save_at = now + SAVE_RETRY_INTERVAL;
        self.ring.advance(now);
        if now - self.ring.get_rotation_time() >= RETENTION {
            self.ring.add_key(&mut self.rng);
        }
        if self.is_saving() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut ring = self.ring.clone();
        let is_full = ring.keys.len() == MAX_KEY_COUNT;
        if is_rotating && is_full {
            let message = format!("{MAX_KEY_COUNT} route keys are live; try again later");
            return Err(io::Error::other(message));
        }
        // A timed rotation of a full ring waits until the oldest key is erased.
        if is_rotating || (ring.get_rotation_time() <= now && !is_full) {
            ring.add_key(&mut self.rng);
        }
        storage.save_keys(&ring.encode())?;
        self.unsaved_ring = Some(ring);
        Ok(())
    }

    /// Returns the result of a save that has just ended, and starts using its keys.
    pub(crate) fn poll_save(
        &mut self,
        now: Time,
        storage: &mut dyn Storage,
    ) -> Option<io::Result<()>> {
        self.unsaved_ring.as_ref()?;
        let Poll::Ready(result) = storage.poll_saved_keys() else { return None };
        let ring = self.unsaved_ring.take()?;
        if now - ring.uptime > MAX_SAVE_DURATION {
            return Some(Err(io::ErrorKind::TimedOut.into()));
        }
        if result.is_ok() {
            let rotate_at = (ring.keys.len() < MAX_KEY_COUNT).then(|| ring.get_rotation_time());
            let next_change = ring.get_erase_time().into_iter().chain(rotate_at);
            self.save_at = next_change.fold(ring.uptime + SAVE_INTERVAL, Time::min);
            self.ring = ring;
        }
        Some(result)
    }

    pub(crate) fn is_saving(&self) -> bool {
        self.unsaved_ring.is_some()
    }

    /// Returns when [`Self::start_save`] is next due.
    pub(crate) fn get_save_time(&self) -> Time {
        self.save_at
    }
}
