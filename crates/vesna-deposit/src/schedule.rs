//! When a custodian releases deposited files.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const DAY_S: u64 = 24 * 3600;

/// The first Monday after the Unix epoch. All weekly releases share their time, so it marks nobody.
const WEEKLY_OFFSET_S: u64 = 4 * DAY_S;

/// The number of release times that a [`ReleaseClock`] remembers.
const USED_TIME_COUNT: usize = 32;

/// A fixed time and a constant number. Neither follows the hours in which the depositor is online.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The minute of each day, in UTC. Without one, files are released on Mondays at 00:00 UTC.
    pub daily_minute_utc: Option<u16>,
    /// The most recordings of one release. Corrections and lists do not count.
    pub max_file_count: u16,
}

impl Schedule {
    /// The default.
    pub const WEEKLY: Self = Self { daily_minute_utc: None, max_file_count: 20 };

    /// Returns whether the minute is one of a day, and at least one file is released.
    pub fn is_valid(self) -> bool {
        self.max_file_count > 0 && self.daily_minute_utc.is_none_or(|minute| minute < 24 * 60)
    }

    /// Returns the first release time after `unix_s`.
    pub fn get_next_time(self, unix_s: u64) -> u64 {
        let period_s = self.get_period_s();
        let offset_s =
            self.daily_minute_utc.map_or(WEEKLY_OFFSET_S, |minute| u64::from(minute) * 60 % DAY_S);
        unix_s + period_s - (unix_s + period_s - offset_s) % period_s
    }

    /// Returns the time between two releases, in seconds.
    fn get_period_s(self) -> u64 {
        if self.daily_minute_utc.is_some() { DAY_S } else { 7 * DAY_S }
    }
}

impl Default for Schedule {
    fn default() -> Self {
        Self::WEEKLY
    }
}

/// Decides when the wall clock makes a batch due.
///
/// One batch is due when the clock moves forward across one or more release times, unless the last
/// of them has had its batch. A jump ahead thus releases one batch, and its correction none.
/// A period is named by the release time at its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReleaseClock {
    /// The period of the last reading, if there was one under the current schedule.
    period: Option<u64>,
    /// The last periods that have had their batch, the oldest first.
    used_periods: VecDeque<u64>,
}

impl ReleaseClock {
    pub(crate) fn is_batch_due(&self, schedule: Schedule, unix_s: u64) -> bool {
        let period = schedule.get_next_time(unix_s);
        self.period.is_some_and(|last_period| last_period < period)
            && !self.used_periods.contains(&period)
    }

    /// Records the reading `unix_s`, after which no batch is due.
    pub(crate) fn record_reading(&mut self, schedule: Schedule, unix_s: u64) {
        let period = schedule.get_next_time(unix_s);
        if self.period.is_none() || self.is_batch_due(schedule, unix_s) {
            self.used_periods.push_back(period);
        }
        if self.used_periods.len() > USED_TIME_COUNT {
            self.used_periods.pop_front();
        }
        self.period = Some(period);
    }
}
