//! When a custodian releases deposited files.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const DAY_S: u64 = 24 * 3600;

/// The first Monday after the Unix epoch. All weekly releases share their time, so it marks nobody.
const WEEKLY_OFFSET_S: u64 = 4 * DAY_S;

/// The number of release times that a [`ReleaseClock`] remembers.
const USED_TIME_COUNT: usize = 32;

/// The greatest difference of two clocks that are taken for readings of one time, in seconds.
const MAX_SKEW_S: u64 = DAY_S / 2;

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

    /// Returns the time of the release after `unix_s` that has the recording at `index` of the queue.
    pub(crate) fn get_release_time(self, unix_s: u64, index: usize) -> u64 {
        let batch_index = index as u64 / u64::from(self.max_file_count.max(1));
        self.get_next_time(unix_s) + batch_index * self.get_period_s()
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

/// A custodian's wall clock and that of its online friends, in seconds since 1970.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    pub(crate) own_unix_s: u64,
    /// `None` while no friend is online.
    pub(crate) network_unix_s: Option<u64>,
}

impl ClockReading {
    /// Returns the time that both clocks have reached.
    pub(crate) fn get_confirmed_time(self) -> u64 {
        self.own_unix_s.min(self.network_unix_s.unwrap_or(0))
    }

    /// Returns the periods of the own clock and of the friends'. Clocks that nearly agree both count
    /// as the slower one, or else a release between their two crossings would skip a batch.
    fn get_periods(self, schedule: Schedule) -> Option<[u64; 2]> {
        let times = [self.own_unix_s, self.network_unix_s?];
        let is_skew = times[0].abs_diff(times[1]) <= MAX_SKEW_S;
        let times = if is_skew { [self.get_confirmed_time(); 2] } else { times };
        Some(times.map(|unix_s| schedule.get_next_time(unix_s)))
    }
}

/// Decides when the clocks make a batch due.
///
/// One batch is due when the own clock and the friends' have both moved forward across a release
/// time, unless the own clock's last one has had its batch. So neither a jump of one clock nor its
/// correction releases anything. A period is named by the release time at its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReleaseClock {
    /// The own clock's period at the last batch or since, unless the current schedule has had no reading.
    period: Option<u64>,
    /// The same for the friends' clock. Until its first reading, `period` stands for it.
    #[serde(default)]
    network_period: Option<u64>,
    /// The last periods that have had their batch, the oldest first.
    used_periods: VecDeque<u64>,
}

impl ReleaseClock {
    pub(crate) fn is_batch_due(&self, schedule: Schedule, reading: ClockReading) -> bool {
        reading
            .get_periods(schedule)
            .is_some_and(|periods| self.compare_periods(periods) == [true; 2])
    }

    /// Records `reading`, after which no batch is due. A clock that has crossed a release time
    /// alone stays due, until the other has crossed one too.
    pub(crate) fn record_reading(&mut self, schedule: Schedule, reading: ClockReading) {
        let Some([period, network_period]) = reading.get_periods(schedule) else {
            if self.period.is_none() {
                self.period = Some(schedule.get_next_time(reading.own_unix_s));
                self.used_periods.extend(self.period);
            }
            return;
        };
        let [is_own_due, is_network_due] = self.compare_periods([period, network_period]);
        let has_batch = self.period.is_none() || (is_own_due && is_network_due);
        if has_batch {
            self.used_periods.push_back(period);
        }
        if self.used_periods.len() > USED_TIME_COUNT {
            self.used_periods.pop_front();
        }
        if has_batch || !is_network_due || self.network_period.is_none() {
            self.network_period = Some(network_period);
        }
        if has_batch || !is_own_due {
            self.period = Some(period);
        }
    }

    /// Returns for each clock whether it has crossed a release time.
    fn compare_periods(&self, [period, network_period]: [u64; 2]) -> [bool; 2] {
        [
            self.period.is_some_and(|last| last < period) && !self.used_periods.contains(&period),
            self.network_period.or(self.period).is_some_and(|last| last < network_period),
        ]
    }
}
