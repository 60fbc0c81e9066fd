//! The traffic of the calendar month, and what a quota still allows.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};
use vesna_store::{Changeset, Table};

/// In the database, whose reserve lets a full disk take the counts.
pub(crate) const USAGE: Table<(), StoredUsage> = Table::new("usage");

/// The longest time between two saves of a changed count.
const SAVE_INTERVAL: Duration = Duration::from_secs(10 * 60);

/// A crash loses at most one part in this many of the quota, plus a second's traffic.
const SAVE_DIVISOR: u64 = 100;

/// Relaying stops at one part in this many of the quota. A relay's traffic would otherwise use the
/// whole of a small quota within days, and leave the user offline.
const RELAY_DIVISOR: u64 = 2;

/// The counts that are kept beside the current one, in case a wrong clock has ended their month.
const MAX_OTHER_MONTH_COUNT: usize = 3;

/// The stored counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredUsage {
    month: Month,
    /// The IP bytes sent and received in `month`.
    used_bytes: u64,
    /// The IP bytes of the months that the clock showed before, the latest first.
    #[serde(default)]
    other_months: Vec<(Month, u64)>,
    /// Whether the clock has gone back to `month`, whose count therefore continues that of the first
    /// of `other_months`.
    #[serde(default)]
    is_count_inherited: bool,
    /// The clock's last reading.
    #[serde(default)]
    pub(crate) updated_at_unix_s: u64,
}

impl StoredUsage {
    /// Takes the counts of `other` if they are of a later month, or higher.
    pub(crate) fn merge(&mut self, other: Self) {
        if (other.month, other.used_bytes) >= (self.month, self.used_bytes) {
            *self = other;
        }
    }

    pub(crate) fn to_changes(&self) -> Changeset {
        let mut changes = Changeset::default();
        changes.put(USAGE, &(), self);
        changes
    }
}

/// The year and the month in UTC.
type Month = (i16, i8);

/// What the monthly quota still allows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuotaState {
    /// Everything: there is no quota, or less than half of it is used.
    #[default]
    Available,
    /// Only the node's own traffic.
    RelayingStopped,
    /// Nothing: every link is closed.
    Exhausted,
}

pub(crate) struct Quota {
    usage: StoredUsage,
    /// Zero is no quota.
    quota_bytes: u64,
    /// The links' total when it was last added to `usage`.
    counted_bytes: u64,
    /// The count that was last saved, and when.
    saved: (u64, Instant),
}

impl Quota {
    pub(crate) fn new(now: Instant, usage: StoredUsage) -> Self {
        Self { quota_bytes: 0, counted_bytes: 0, saved: (usage.used_bytes, now), usage }
    }

    pub(crate) fn set_quota(&mut self, quota_bytes: u64) {
        self.quota_bytes = quota_bytes;
    }

    pub(crate) fn to_document(&self) -> StoredUsage {
        self.usage.clone()
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.usage.used_bytes
    }

    pub(crate) fn get_state(&self) -> QuotaState {
        match (self.quota_bytes, self.usage.used_bytes) {
            (0, _) => QuotaState::Available,
            (quota, used) if used >= quota => QuotaState::Exhausted,
            (quota, used) if used >= quota / RELAY_DIVISOR => QuotaState::RelayingStopped,
            _ => QuotaState::Available,
        }
    }

    /// Selects the count of the month of `unix_s`. Only a new and later month starts at zero, and a
    /// clock that goes back never lowers the count.
    pub(crate) fn set_wall_clock(&mut self, unix_s: u64) {
        let date =
            Offset::UTC.to_datetime(Timestamp::from_second(unix_s as i64).unwrap_or_default());
        let month = (date.year(), date.month());
        let usage = &mut self.usage;
        usage.updated_at_unix_s = unix_s;
        if month == usage.month {
            return;
        }
        // A clock that returns to the earlier date, or to the year after it, was wrong in between.
        let was_wrong = usage.is_count_inherited
            && (usage.other_months.first())
                .is_some_and(|&(origin, _)| (origin..=(origin.0 + 1, origin.1)).contains(&month));
        let index = usage.other_months.iter().position(|other| other.0 == month);
        let remembered_bytes = index.map(|index| usage.other_months.remove(index).1);
        let is_return = usage.is_count_inherited && index == Some(0);
        let kept_bytes = if month < usage.month || is_return { usage.used_bytes } else { 0 };
        let used_bytes = remembered_bytes.unwrap_or(0).max(kept_bytes);
        // An inherited count would be out of date when the wrong clock shows that month again.
        if !was_wrong {
            usage.other_months.insert(0, (usage.month, usage.used_bytes));
        }
        usage.is_count_inherited = month < usage.month && index.is_none();
        usage.other_months.truncate(MAX_OTHER_MONTH_COUNT);
        usage.month = month;
        usage.used_bytes = used_bytes;
    }

    /// Counts the links' `total_bytes` since the start, and returns whether a save is due.
    pub(crate) fn count_traffic(&mut self, now: Instant, total_bytes: u64) -> bool {
        self.usage.used_bytes += total_bytes.saturating_sub(self.counted_bytes);
        self.counted_bytes = total_bytes;
        let (saved_bytes, save_time) = self.saved;
        let unsaved_bytes = self.usage.used_bytes.abs_diff(saved_bytes);
        let is_save_due = (unsaved_bytes > 0 && save_time + SAVE_INTERVAL <= now)
            || (self.quota_bytes > 0 && unsaved_bytes > self.quota_bytes / SAVE_DIVISOR);
        if is_save_due {
            self.saved = (self.usage.used_bytes, now);
        }
        is_save_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last second of January 2027.
    const MONTH_END_UNIX_S: u64 = 1_801_439_999;

    #[test]
    fn wrong_clock_erases_no_count() {
        let now = Instant::now();
        let mut quota = Quota::new(now, StoredUsage::default());
        quota.set_wall_clock(MONTH_END_UNIX_S);
        quota.count_traffic(now, 700);
        quota.set_wall_clock(0);
        assert_eq!(quota.used_bytes(), 700);
        quota.set_wall_clock(2 * MONTH_END_UNIX_S);
        let mut restarted = Quota::new(now, quota.to_document());
        restarted.set_wall_clock(MONTH_END_UNIX_S);
        assert_eq!(restarted.used_bytes(), 700);
    }

    #[test]
    fn clock_that_falls_back_to_one_date_repeatedly_keeps_the_count_of_the_true_month() {
        let now = Instant::now();
        let mut quota = Quota::new(now, StoredUsage::default());
        let (january, february) = (MONTH_END_UNIX_S, MONTH_END_UNIX_S + 1);
        let steps = [
            (january, 0),
            (0, 100),
            (january, 200),
            (0, 300),
            (february, 0),
            (0, 100),
            (february, 200),
        ];
        for (unix_s, expected) in steps {
            quota = Quota::new(now, quota.to_document());
            quota.set_wall_clock(unix_s);
            assert_eq!(quota.used_bytes(), expected);
            quota.count_traffic(now, 100);
        }
    }

    #[test]
    fn month_that_began_under_a_fast_clock_keeps_its_count_after_another_wrong_clock() {
        for wrong_unix_s in [0, MONTH_END_UNIX_S + 1, 2 * MONTH_END_UNIX_S, 3 * MONTH_END_UNIX_S] {
            let now = Instant::now();
            let mut quota = Quota::new(now, StoredUsage::default());
            quota.set_wall_clock(2 * MONTH_END_UNIX_S);
            quota.set_wall_clock(MONTH_END_UNIX_S);
            quota.count_traffic(now, 700);
            quota.set_wall_clock(wrong_unix_s);
            quota.set_wall_clock(MONTH_END_UNIX_S);
            assert_eq!(quota.used_bytes(), 700, "wrong_unix_s {wrong_unix_s}");
        }
    }

    #[test]
    fn quota_stops_relaying_then_everything_until_the_next_month() {
        let now = Instant::now();
        let mut quota = Quota::new(now, StoredUsage::default());
        quota.set_wall_clock(MONTH_END_UNIX_S - 30 * 24 * 3600);
        quota.set_quota(1000);
        for (total_bytes, expected_save, expected_state) in [
            (10, false, QuotaState::Available),
            (499, true, QuotaState::Available),
            (500, false, QuotaState::RelayingStopped),
            (1000, true, QuotaState::Exhausted),
        ] {
            assert_eq!(quota.count_traffic(now, total_bytes), expected_save, "{total_bytes}");
            assert_eq!(quota.get_state(), expected_state, "{total_bytes}");
        }

        let mut restarted = Quota::new(now, quota.to_document());
        restarted.set_quota(1000);
        restarted.set_wall_clock(MONTH_END_UNIX_S);
        restarted.count_traffic(now, 7);
        assert_eq!((restarted.used_bytes(), restarted.get_state()), (1007, QuotaState::Exhausted));
        restarted.set_wall_clock(MONTH_END_UNIX_S + 1);
        restarted.count_traffic(now, 9);
        assert_eq!((restarted.used_bytes(), restarted.get_state()), (2, QuotaState::Available));
    }
}
