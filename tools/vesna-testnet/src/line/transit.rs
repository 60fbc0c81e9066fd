//! Measures how much longer than usual the real network took to carry a packet.
//!
//! The difference between the receiver's clock at arrival and the sender's at departure is the
//! transit time plus an unknown offset. Subtracting its recent minimum removes the offset.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The minimum covers one to two windows. A lasting rise of the delay shows after that time.
const WINDOW: Duration = Duration::from_secs(5);

/// The machine's monotonic clock in wrapping microseconds. It continues across a node's restarts.
pub(super) struct MachineClock {
    origin: Instant,
    origin_us: u32,
}

impl MachineClock {
    pub(super) fn new() -> Self {
        let time = clock_gettime(ClockId::Monotonic);
        let origin_us = (time.tv_sec * 1_000_000 + time.tv_nsec / 1000) as u32;
        Self { origin: Instant::now(), origin_us }
    }

    pub(super) fn to_timestamp(&self, time: Instant) -> u32 {
        self.origin_us.wrapping_add((time - self.origin).as_micros() as u32)
    }
}

/// The recent minimum of the clock difference to one friend.
#[derive(Clone, Default)]
pub(super) struct TransitFilter {
    /// The start of the current window, and the minima of the previous and the current one.
    window: Option<(Instant, [u32; 2])>,
}

impl TransitFilter {
    /// Adds a packet that arrived at `now`, and returns its transit time above the minimum.
    pub(super) fn measure_excess(&mut self, now: Instant, difference_us: u32) -> Duration {
        let (start, minima) = self.window.get_or_insert((now, [difference_us; 2]));
        if now - *start > WINDOW {
            (*start, *minima) = (now, [minima[1], difference_us]);
        }
        let [previous_us, current_us] =
            minima.map(|min_us| difference_us.wrapping_sub(min_us) as i32);
        if current_us < 0 {
            minima[1] = difference_us;
        }
        Duration::from_micros(previous_us.max(current_us).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excess_is_relative_to_recent_minimum_across_wraparound() {
        let (start, mut filter) = (Instant::now(), TransitFilter::default());
        let excesses_us = [(0, 500), (1, 200), (2, 900), (6, 3000), (12, 3000), (13, 3100)].map(
            |(at_s, transit_us): (u64, u32)| {
                let difference_us = (u32::MAX - 300).wrapping_add(transit_us);
                filter.measure_excess(start + Duration::from_secs(at_s), difference_us).as_micros()
            },
        );
        assert_eq!(excesses_us, [0, 0, 700, 2800, 0, 100]);
    }
}
