//! A custodian's record of one deposit, and when its wall clock makes a release due.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::schedule::DAY_S;
use super::{DepositId, Schedule};

/// A clock that is behind by up to this releases nothing until it has caught up. One that is
/// further behind may be the correct one, and releases at its own times.
const MAX_CLOCK_LAG_S: u64 = 30 * DAY_S;

/// The deposits that the user has accepted.
pub type Accounts = BTreeMap<DepositId, Account>;

/// What a custodian stores about a deposit, beside its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub(super) quota_bytes: u64,
    pub(super) schedule: Schedule,
    /// The first release time after the last reading of the clock, or `u64::MAX` before the first.
    next_release_unix_s: u64,
    /// The greatest earlier value of `next_release_unix_s`. The releases before it are done.
    #[serde(default)]
    max_release_unix_s: u64,
    /// The `max_release_unix_s` that a clock which was far behind it has replaced by its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    discarded_release_unix_s: Option<u64>,
    /// `next_release_unix_s` before and after the last jump of the clock that skipped a release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_jump_unix_s: Option<(u64, u64)>,
    /// The last serial of a batch that is decided, and whose files may not all be offered yet.
    #[serde(default)]
    pub(super) due_serial: Option<u64>,
    /// The batch of the next release, for a custodian that lacks its files by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) next_batch: Option<Batch>,
    /// A batch whose files were absent at its time. It is due when the files before it are released
    /// again. A publisher that has lost its ledger reuses the serials, and repeats no release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) deferred_batch: Option<Batch>,
}

/// The files above `released_serial` and up to `last_serial`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Batch {
    pub(super) released_serial: u64,
    pub(super) last_serial: u64,
}

impl Account {
    pub(super) fn new(quota_bytes: u64) -> Self {
        Self {
            quota_bytes,
            schedule: Schedule::WEEKLY,
            next_release_unix_s: u64::MAX,
            max_release_unix_s: 0,
            discarded_release_unix_s: None,
            last_jump_unix_s: None,
            due_serial: None,
            next_batch: None,
            deferred_batch: None,
        }
    }

    /// Prepares an account of a backup. The release times since then may have been served.
    pub fn skip_missed_releases(&mut self) {
        self.max_release_unix_s = self.get_max_release_time();
        self.next_release_unix_s = u64::MAX;
        (self.next_batch, self.deferred_batch, self.last_jump_unix_s) = (None, None, None);
    }

    /// Replaces the schedule, whose first release is after `unix_s` and after every earlier reading.
    pub(super) fn set_schedule(&mut self, schedule: Schedule, unix_s: u64) {
        let reached_unix_s =
            self.get_max_release_time().saturating_sub(self.schedule.get_period_s());
        self.max_release_unix_s = schedule.get_next_time(reached_unix_s.max(unix_s));
        (self.next_batch, self.last_jump_unix_s) = (None, None);
        (self.schedule, self.next_release_unix_s) = (schedule, schedule.get_next_time(unix_s));
    }

    /// Returns whether the clock, which now reads `unix_s`, has passed a release time that is not
    /// done. The correction of a clock that was behind passes only times that are.
    pub(super) fn is_release_due(&self, unix_s: u64) -> bool {
        let max_unix_s = self.get_max_release_time();
        let is_correction = self.next_release_unix_s.saturating_add(self.schedule.get_period_s())
            <= unix_s
            && self.discarded_release_unix_s == Some(self.schedule.get_next_time(unix_s));
        self.next_release_unix_s <= unix_s
            && !is_correction
            && (max_unix_s <= unix_s || unix_s + MAX_CLOCK_LAG_S < max_unix_s)
    }

    /// Records that the clock reads `unix_s`, and that no release is due any more.
    pub(super) fn record_clock(&mut self, unix_s: u64) {
        let next_unix_s = self.schedule.get_next_time(unix_s);
        if next_unix_s != self.next_release_unix_s {
            self.max_release_unix_s = self.get_max_release_time();
            let period_s = self.schedule.get_period_s();
            if self.is_release_due(unix_s) && self.max_release_unix_s + period_s < next_unix_s {
                self.last_jump_unix_s = Some((self.max_release_unix_s, next_unix_s));
            } else if let Some(start_unix_s) = self.find_reverted_jump(next_unix_s) {
                // The jump has released the batch of `start_unix_s`, and none of the later times.
                self.discarded_release_unix_s = Some(self.max_release_unix_s);
                (self.max_release_unix_s, self.last_jump_unix_s) = (start_unix_s + period_s, None);
            }
            // Otherwise releases would stop for the `MAX_CLOCK_LAG_S` before that time.
            if self.is_release_due(unix_s) && unix_s < self.max_release_unix_s {
                self.discarded_release_unix_s = Some(std::mem::take(&mut self.max_release_unix_s));
            }
            self.next_release_unix_s = next_unix_s;
        }
    }

    /// Returns the start of the last jump, if the change to `next_unix_s` reverts it to within one
    /// period, and returns to the release times that it skipped.
    fn find_reverted_jump(&self, next_unix_s: u64) -> Option<u64> {
        let ((start_unix_s, end_unix_s), period_s) =
            (self.last_jump_unix_s?, self.schedule.get_period_s());
        let lag_s = self.max_release_unix_s.checked_sub(next_unix_s)?;
        let is_reverted = next_unix_s < self.next_release_unix_s
            && (start_unix_s..end_unix_s - period_s).contains(&next_unix_s)
            && lag_s.abs_diff(end_unix_s - start_unix_s) <= period_s
            && lag_s <= MAX_CLOCK_LAG_S;
        is_reverted.then_some(start_unix_s)
    }

    fn get_max_release_time(&self) -> u64 {
        match self.next_release_unix_s {
            u64::MAX => self.max_release_unix_s,
            next_unix_s => self.max_release_unix_s.max(next_unix_s),
        }
    }
}
