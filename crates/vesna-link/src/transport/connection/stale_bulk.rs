//! Decides when lost bulk is abandoned instead of repaired.
//!
//! A line that is cut during a fast transfer loses a whole window, whose repair can take a minute. The
//! downloaders have requested those chunks again long before, and all new bulk would wait behind them.
//! Release 0.3.0 takes the reset of a stream for an error, so the friend is asked first.

use std::time::{Duration, Instant};

use vesna_proto::MAX_MESSAGE_LEN;

/// Bulk is stale if its repair would take this many seconds, and is more than this many bytes.
const MAX_REPAIR_S: f64 = 6.0;
const MIN_STALE_LEN: usize = 3 * MAX_MESSAGE_LEN;

/// That must hold for this long, since the estimate after a short outage recovers.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Permission {
    #[default]
    Unknown,
    Requested,
    Granted,
}

pub(super) enum StaleBulkAction {
    RequestPermission,
    Abandon,
}

#[derive(Default)]
pub(crate) struct StaleBulk {
    permission: Permission,
    /// Since when the backlog has been too long.
    start_time: Option<Instant>,
}

impl StaleBulk {
    pub(crate) fn record_permission(&mut self) {
        self.permission = Permission::Granted;
    }

    /// `backlog_len` bytes wait for their repair, on a line of `line_rate` bytes per second.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        backlog_len: usize,
        line_rate: f64,
    ) -> Option<StaleBulkAction> {
        if backlog_len <= MIN_STALE_LEN.max((MAX_REPAIR_S * line_rate) as usize) {
            self.start_time = None;
            return None;
        }
        let start_time = *self.start_time.get_or_insert(now);
        match self.permission {
            Permission::Unknown => {
                self.permission = Permission::Requested;
                Some(StaleBulkAction::RequestPermission)
            }
            Permission::Requested => None,
            Permission::Granted => {
                (now >= start_time + CONFIRMATION_DELAY).then_some(StaleBulkAction::Abandon)
            }
        }
    }
}
