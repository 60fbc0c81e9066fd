//! When a custodian releases deposited files.

use serde::{Deserialize, Serialize};

pub(super) const DAY_S: u64 = 24 * 3600;

/// The first Monday after the Unix epoch. All weekly releases share their time, so it marks nobody.
const WEEKLY_OFFSET_S: u64 = 4 * DAY_S;

/// A fixed time and a constant number. Neither follows the hours in which the publisher is online.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The minute of each day, in UTC. Without one, files are released on Mondays at 00:00 UTC.
    pub daily_minute_utc: Option<u16>,
    /// The most recordings of one release. Editions, statements and shards do not count.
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
    pub(super) fn get_period_s(self) -> u64 {
        if self.daily_minute_utc.is_some() { DAY_S } else { 7 * DAY_S }
    }
}

impl Default for Schedule {
    fn default() -> Self {
        Self::WEEKLY
    }
}
