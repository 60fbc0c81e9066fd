//! The protocol's clock, which keeps running while the computer is suspended.
//!
//! The ages of route keys, filter entries and queued queries are on this clock. On [`Instant`], a
//! laptop that sleeps for a week would keep them for a week after it wakes.

use std::time::{Duration, Instant};

use vesna_proto::Time;

pub(crate) struct ProtocolClock {
    start_time: Time,
    start: Reading,
}

impl ProtocolClock {
    /// Starts the clock at `start_time`.
    pub(crate) fn new(start_time: Time) -> Self {
        Self { start_time, start: read_system_clock() }
    }

    pub(crate) fn get_time(&self) -> Time {
        self.start_time + (read_system_clock() - self.start)
    }
}

/// Converts `deadline` for the loop's wait, given both clocks' readings `now` and `time`.
pub(crate) fn convert_deadline(now: Instant, time: Time, deadline: Time) -> Instant {
    now + if deadline > time { deadline - time } else { Duration::ZERO }
}

cfg_select! {
    any(target_os = "linux", target_os = "android", target_vendor = "apple") => {
        type Reading = Duration;

        fn read_system_clock() -> Reading {
            use rustix::time::{ClockId, clock_gettime};
            let clock = cfg_select! {
                // Here it is `Instant` that has a clock of its own, which stops during sleep.
                target_vendor = "apple" => ClockId::Monotonic,
                _ => ClockId::Boottime,
            };
            clock_gettime(clock).try_into().unwrap_or_default()
        }
    }
    _ => {
        // On Windows, `Instant` counts sleep.
        type Reading = Instant;

        fn read_system_clock() -> Reading {
            Instant::now()
        }
    }
}
