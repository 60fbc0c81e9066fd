//! The protocol's clock.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A point in a node's accumulated uptime, in microseconds.
///
/// Uptime continues across restarts from the value stored with the route keys, so neither a
/// restart nor a step of the wall clock shortens the life of a route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// The uptime of a new node.
    pub const ZERO: Self = Self(0);

    /// Creates a time from microseconds of uptime.
    pub const fn from_micros(micros: u64) -> Self {
        Self(micros)
    }

    /// Returns the microseconds of uptime.
    pub const fn as_micros(self) -> u64 {
        self.0
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as u64)
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Returns the time since `earlier`, or zero if `earlier` is in the future.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// One reading of a wall clock, which the uptime carries forward.
#[derive(Clone, Copy, Default)]
pub struct WallClock {
    read_at: Time,
    unix_s: u64,
}

impl WallClock {
    /// Records that the wall clock reads `unix_s` at the uptime `now`.
    pub fn new(now: Time, unix_s: u64) -> Self {
        Self { read_at: now, unix_s }
    }

    /// Returns the seconds since 1970.
    pub fn read(&self, now: Time) -> u64 {
        self.unix_s + (now - self.read_at).as_secs()
    }
}
