//! Makes the actions of a command on thousands of downloads a few at a time.
//!
//! The command itself applies at once, and is stored in one transaction. Only its work waits, as a
//! hash, since an action and the storage's job for it take twenty times as much memory.

use std::collections::VecDeque;

use vesna_proto::{ContentHash, Time};

use super::transfer::Stage;
use crate::{Action, Downloads};

/// The most recoveries that are unanswered and recent, and the most transfers that advance at once.
const BATCH_LEN: usize = 256;

#[derive(Default)]
pub(super) struct Pacing {
    /// The transfers in [`Stage::Recovering`] whose [`Action::Recover`] has not been issued.
    waiting_recoveries: VecDeque<ContentHash>,
    /// The unanswered recoveries since the last report. An older one is hashing a file, and must not
    /// hold up a new download.
    recent_recovery_count: usize,
    /// The transfers that advance when the caller has taken the earlier actions.
    deferred_transfers: VecDeque<(Time, ContentHash)>,
}

impl Downloads {
    /// Issues the [`Action::Recover`] for `hash`, after those that wait.
    pub(super) fn queue_recovery(&mut self, now: Time, hash: ContentHash) {
        self.pacing.waiting_recoveries.push_back(hash);
        self.set_stage(now, hash, Stage::Recovering);
        self.issue_recoveries();
    }

    pub(super) fn count_answered_recovery(&mut self) {
        self.pacing.recent_recovery_count = self.pacing.recent_recovery_count.saturating_sub(1);
        self.issue_recoveries();
    }

    pub(super) fn expire_recent_recoveries(&mut self) {
        self.pacing.recent_recovery_count = 0;
        self.issue_recoveries();
    }

    fn issue_recoveries(&mut self) {
        while self.pacing.recent_recovery_count < BATCH_LEN
            && let Some(hash) = self.pacing.waiting_recoveries.pop_front()
        {
            if let Some(entry) = self.find_active_entry(hash) {
                self.actions.push_back(Action::Recover(self.build_target(entry)));
                self.pacing.recent_recovery_count += 1;
            } else {
                self.end_transfer(hash);
            }
        }
        if self.pacing.waiting_recoveries.is_empty() {
            self.pacing.waiting_recoveries.shrink_to(BATCH_LEN);
        }
    }

    /// Advances the transfers of `hashes`, all before [`Self::poll_action`] next returns `None`.
    pub(super) fn advance_transfers(&mut self, now: Time, hashes: Vec<ContentHash>) {
        let mut hashes = hashes.into_iter();
        hashes.by_ref().take(BATCH_LEN).for_each(|hash| self.advance_transfer(now, hash));
        self.pacing.deferred_transfers.extend(hashes.map(|hash| (now, hash)));
    }

    pub(super) fn advance_deferred_transfers(&mut self) {
        while self.actions.is_empty() {
            let Some((now, hash)) = self.pacing.deferred_transfers.pop_front() else {
                return self.pacing.deferred_transfers.shrink_to(0);
            };
            self.advance_transfer(now, hash);
        }
    }
}
