//! The serial numbers of dials and beacons, which make a replay void.
//!
//! A serial number is an *epoch* and the sender's wall clock in microseconds. A restore of a backup
//! starts a new epoch, and so does a start with a clock that has gone back.
//!
//! Every number up to the highest one is a replay, with one exception. Numbers that jump ahead of the
//! elapsed time may come from a copy of the friend's identity, and the original must still connect,
//! or nobody would notice the copy. So the skipped range stays open, but only for numbers that the
//! friend's earlier clock would give now, which a recorded dial does not have. A number whose time is
//! that of this node's clock needs no such range, if no later one of its epoch has arrived. That
//! admits an original whose clock has been corrected, and an old image of the friend's disk.

use serde::{Deserialize, Serialize};

/// The serial numbers of one epoch: 285 years of microseconds.
const SERIAL_EPOCH_LEN: u64 = 1 << 53;

/// The error of an estimate of the friend's clock: this many microseconds, and one part in this many
/// of the time since its last reading.
const CLOCK_TOLERANCE_US: u64 = 60_000_000;
const DRIFT_DIVISOR: u64 = 100;

/// A clock that is less than this behind the last serial number catches up without a new epoch.
const MAX_LAG_US: u64 = 10_000_000;

const MAX_GAP_COUNT: usize = 8;

/// The epochs whose highest number is kept.
const MAX_EPOCH_COUNT: usize = 16;

/// A restored record skips this many more epochs whenever the count of its unanswered dials doubles.
const RETRY_EPOCH_COUNT: u64 = 4;
const MIN_RETRY_DIAL_COUNT: u32 = 4;

/// What is known about a friend's serial numbers beside the highest one. Times are this node's wall
/// clock, in Unix microseconds.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SerialHistory {
    /// When the highest number arrived. Without it, the two clocks are taken to agree.
    highest_time_us: Option<u64>,
    gaps: Vec<Gap>,
    /// The highest number of each of the epochs that have had the latest times.
    #[serde(default)]
    epoch_serials: Vec<u64>,
    /// No number of any other epoch has had a later time. Earlier releases did not store it.
    #[serde(default)]
    other_epoch_time_us: Option<u64>,
}

/// The numbers between `serial`, which arrived at `time_us`, and `end`, both excluded.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Gap {
    serial: u64,
    time_us: u64,
    end: u64,
}

impl Gap {
    fn new(serial: u64, time_us: Option<u64>, end: u64) -> Self {
        Self { serial, time_us: time_us.unwrap_or(serial % SERIAL_EPOCH_LEN), end }
    }

    fn contains(&self, serial: u64) -> bool {
        self.serial < serial && serial < self.end
    }

    /// Returns the number that the sender of `self.serial` would use at `now_us`, and its error.
    fn estimate_serial(&self, now_us: u64) -> (u64, u64) {
        let elapsed_us = now_us.saturating_sub(self.time_us);
        (self.serial.saturating_add(elapsed_us), CLOCK_TOLERANCE_US + elapsed_us / DRIFT_DIVISOR)
    }
}

impl SerialHistory {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether `serial` is no replay.
    pub(crate) fn is_new_serial(&self, highest: u64, serial: u64, now_us: u64) -> bool {
        let is_current = |gap: &Gap| {
            let (expected, error) = gap.estimate_serial(now_us);
            (serial % SERIAL_EPOCH_LEN).abs_diff(expected % SERIAL_EPOCH_LEN) <= error
        };
        let time_us = serial % SERIAL_EPOCH_LEN;
        let is_latest = time_us > self.get_other_epoch_time(highest)
            && !self
                .epoch_serials
                .iter()
                .any(|&last| has_same_epoch(last, serial) && serial <= last);
        serial > highest
            || self.gaps.iter().any(|gap| gap.contains(serial) && is_current(gap))
            || (is_latest && time_us.abs_diff(now_us) <= CLOCK_TOLERANCE_US)
    }

    fn get_other_epoch_time(&self, highest: u64) -> u64 {
        let serials = self.gaps.iter().map(|gap| gap.serial).chain([highest]);
        let times_us = serials.map(|serial| serial % SERIAL_EPOCH_LEN);
        self.other_epoch_time_us.unwrap_or_else(|| times_us.fold(0, u64::max))
    }

    fn record_epoch_serial(&mut self, highest: u64, serial: u64) {
        let other_time_us = self.get_other_epoch_time(highest);
        let serials = &mut self.epoch_serials;
        match serials.iter_mut().find(|last| has_same_epoch(**last, serial)) {
            Some(last) => *last = serial.max(*last),
            None => serials.push(serial),
        }
        serials.sort_by_key(|serial| std::cmp::Reverse(serial % SERIAL_EPOCH_LEN));
        let dropped = serials.drain(MAX_EPOCH_COUNT.min(serials.len())..);
        let dropped_times_us = dropped.map(|serial| serial % SERIAL_EPOCH_LEN);
        self.other_epoch_time_us = Some(dropped_times_us.fold(other_time_us, u64::max));
    }

    /// Makes `serial` a replay, with the earlier numbers of the same clock.
    pub(crate) fn record_serial(&mut self, highest: &mut u64, serial: u64, now_us: u64) {
        self.record_epoch_serial(*highest, serial);
        let previous = if serial > *highest {
            let time_us = self.highest_time_us.replace(now_us);
            Gap::new(std::mem::replace(highest, serial), time_us, serial)
        } else if let Some(gap) = self.gaps.iter_mut().find(|gap| gap.contains(serial)) {
            let previous = Gap { end: serial, ..*gap };
            gap.serial = serial;
            gap.time_us = now_us;
            previous
        } else {
            return;
        };
        if serial > previous.estimate_serial(now_us).0.saturating_add(CLOCK_TOLERANCE_US) {
            self.gaps.push(previous);
        }
        self.gaps.retain(|gap| {
            let (expected, error) = gap.estimate_serial(now_us);
            expected < gap.end.saturating_add(error)
        });
        self.gaps.sort_by_key(|gap| std::cmp::Reverse(gap.time_us));
        self.gaps.truncate(MAX_GAP_COUNT);
    }

    /// Opens the numbers after `serial` in its epoch.
    pub(crate) fn open_epoch(&mut self, serial: u64) {
        self.gaps.push(Gap::new(serial, None, serial | (SERIAL_EPOCH_LEN - 1)));
    }
}

fn has_same_epoch(first: u64, second: u64) -> bool {
    first / SERIAL_EPOCH_LEN == second / SERIAL_EPOCH_LEN
}

/// Returns a serial number above `last`. Within its epoch it follows `now_us`, so that it also grows
/// across a restart that lost `last`.
pub(crate) fn get_next_serial(last: u64, now_us: u64) -> u64 {
    last.saturating_add(1).max(last - last % SERIAL_EPOCH_LEN + now_us % SERIAL_EPOCH_LEN)
}

/// Returns the sender's wall clock in `serial`, in Unix microseconds.
pub(crate) fn get_serial_time_us(serial: u64) -> u64 {
    serial % SERIAL_EPOCH_LEN
}

/// Returns the serial number to continue from at a start. If the clock is behind `stored`, numbers
/// above `stored` may have been used without being stored, so a new epoch begins.
pub(crate) fn resume_serial(stored: u64, now_us: u64) -> u64 {
    let is_behind = now_us % SERIAL_EPOCH_LEN + MAX_LAG_US < stored % SERIAL_EPOCH_LEN;
    (stored | (SERIAL_EPOCH_LEN - 1)).checked_add(1).filter(|_| is_behind).unwrap_or(stored)
}

/// Returns the serial number to continue from after a restore of `stored`. Each start since the
/// backup may have begun an epoch, so a quarter of the remaining epochs is skipped: 511 at first.
pub(crate) fn skip_used_epochs(stored: u64) -> u64 {
    let remaining_count = (u64::MAX - stored) / SERIAL_EPOCH_LEN;
    stored + (remaining_count / 4).max(1).min(remaining_count) * SERIAL_EPOCH_LEN
}

/// Returns the serial number to continue from before the dial `dial_count` of a restored record that
/// has had no answer. An earlier restore of the same backup may have used the same epochs.
pub(crate) fn skip_unanswered_epochs(last: u64, dial_count: u32) -> u64 {
    let is_due = dial_count >= MIN_RETRY_DIAL_COUNT && dial_count.is_power_of_two();
    last.checked_add(RETRY_EPOCH_COUNT * SERIAL_EPOCH_LEN).filter(|_| is_due).unwrap_or(last)
}
