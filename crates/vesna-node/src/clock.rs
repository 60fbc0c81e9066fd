//! The protocol's clock, which keeps running while the computer is suspended.
//!
//! The ages of route keys, filter entries and queued queries are on this clock. On [`Instant`], a
//! laptop that sleeps for a week would keep them for a week after it wakes.

use std::time::{Duration, Instant};

use vesna_proto::Time;

/// The least difference between the two clocks that counts as a suspension.
const MIN_SLEEP: Duration = Duration::from_secs(30);

/// Above the hour by which a wrong daylight saving rule moves a clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_hours(2);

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

/// Returns whether the computer was suspended between two readings of both clocks.
pub(crate) fn has_slept(earlier: (Instant, Time), later: (Instant, Time)) -> bool {
    later.1 - earlier.1 >= (later.0 - earlier.0) + MIN_SLEEP
}

/// Returns whether the wall clock's `unix_s` is far from the friends' `network_unix_s` or, while no
/// friend is online, far before the `previous_unix_s` of the last run.
pub(crate) fn is_clock_wrong(
    unix_s: u64,
    network_unix_s: Option<u64>,
    previous_unix_s: u64,
) -> bool {
    let error_s = match network_unix_s {
        Some(network_unix_s) => network_unix_s.abs_diff(unix_s),
        None => previous_unix_s.saturating_sub(unix_s),
    };
    error_s > MAX_CLOCK_ERROR.as_secs()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn friends_decide_whether_the_clock_is_wrong_and_otherwise_the_last_run_does() {
        assert!(is_clock_wrong(90_000, Some(0), 0) && is_clock_wrong(0, Some(90_000), 0));
        assert!(!is_clock_wrong(0, Some(3600), 90_000));
        assert!(is_clock_wrong(0, None, 90_000) && !is_clock_wrong(90_000, None, 0));
    }

    #[test]
    fn suspension_is_detected_and_makes_deadlines_due() {
        let (now, time) = (Instant::now(), Time::from_micros(0));
        let (minute, hour) = (Duration::from_secs(60), Duration::from_secs(3600));
        assert!(!has_slept((now, time), (now + hour, time + hour)));
        assert!(has_slept((now, time), (now + minute, time + hour)));
        assert_eq!(convert_deadline(now, time, time + minute), now + minute);
        assert_eq!(convert_deadline(now, time + hour, time + minute), now);
    }
}
