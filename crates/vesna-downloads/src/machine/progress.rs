//! The timer: progress reports and retries.

use std::time::Duration;

use vesna_proto::{ContentHash, DownloadStatus, StallReason, Time};

use super::rate_meter::{BLOCK_TIMEOUT, REPORT_INTERVAL};
use super::transfer::{Stage, Transfer};
use crate::entry::{Activity, DownloadEntry};
use crate::{Change, Downloads};

/// Periodic checks of idle transfers are that many times rarer as there are multiples of this count,
/// up to the factor. So a long queue costs a constant share of the CPU.
const TRANSFERS_PER_CHECK: usize = 2000;
const MAX_CHECK_FACTOR: usize = 10;

impl Downloads {
    /// Returns when [`Self::handle_timeout`] has work.
    pub fn poll_timeout(&self) -> Option<Time> {
        if self.entries.stale_collections.is_empty() { self.report_time } else { Some(Time::ZERO) }
    }

    /// Runs what is due. `get_status` returns the status of one of the protocol's downloads.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        get_status: impl Fn(&ContentHash) -> Option<DownloadStatus>,
    ) {
        if self.report_time.take_if(|time| *time <= now).is_some() {
            self.expire_recent_recoveries();
            let idle_interval = self.scale_check_interval(REPORT_INTERVAL);
            let due = self.transfers.iter().filter(|(_, transfer)| match &transfer.stage {
                Stage::Receiving { meter, .. } => meter.is_due(now, idle_interval),
                _ => true,
            });
            for hash in Vec::from_iter(due.map(|(&hash, _)| hash)) {
                self.report_transfer(now, hash, get_status(&hash));
            }
            self.remove_oldest_completed(now);
            self.refresh_collections(now);
            for id in std::mem::take(&mut self.unreported_collection_ids) {
                self.report_change(id, Change::Progress);
            }
            if !self.transfers.is_empty() {
                self.schedule_report(now);
            }
        }
        self.refresh_collections(now);
    }

    /// Returns the interval of a check of every transfer, which is `interval` for up to 2,000.
    pub fn scale_check_interval(&self, interval: Duration) -> Duration {
        let factor = self.transfers.len().div_ceil(TRANSFERS_PER_CHECK).clamp(1, MAX_CHECK_FACTOR);
        interval * factor as u32
    }

    /// Copies the protocol's `status` into the requests for `hash`, without a notification.
    pub fn handle_status(&mut self, now: Time, hash: ContentHash, status: DownloadStatus) {
        self.apply_status(now, hash, status);
    }

    pub(super) fn schedule_report(&mut self, now: Time) {
        self.report_time.get_or_insert(now + REPORT_INTERVAL);
    }

    fn report_transfer(&mut self, now: Time, hash: ContentHash, status: Option<DownloadStatus>) {
        match (self.transfers.get(&hash).map(|transfer| &transfer.stage), status) {
            (Some(&Stage::AwaitingSpace { size, retry_time }), _) if retry_time <= now => {
                match size {
                    Some(size) => self.publish_file(now, hash, size),
                    None => self.recover_chunks(now, hash),
                }
            }
            (Some(Stage::Receiving { .. }), Some(status)) => {
                for id in self.apply_status(now, hash, status) {
                    self.report_change(id, Change::Progress);
                }
            }
            _ => {}
        }
    }

    /// Returns the IDs of the active requests that `status` has changed.
    fn apply_status(&mut self, now: Time, hash: ContentHash, status: DownloadStatus) -> Vec<u64> {
        let DownloadStatus { verified_bytes, circuit_count, stall, .. } = status;
        let activity = match self.transfers.get_mut(&hash).map(Box::as_mut) {
            Some(Transfer { stage: Stage::Receiving { meter, .. }, .. }) => {
                let bytes_per_s = meter.record_status(now, &status);
                let is_blocked = matches!(stall, Some(StallReason::Broken(_)))
                    && now - meter.progress_time >= BLOCK_TIMEOUT;
                Activity { bytes_per_s, circuit_count, stall, is_blocked, ..Activity::default() }
            }
            _ => Activity::default(),
        };
        let update_entry = |entry: &mut DownloadEntry| {
            let old_bytes = std::mem::replace(&mut entry.verified_bytes, verified_bytes);
            if entry.get_membership().is_none() {
                entry.label.size = status.size.or(entry.label.size);
            }
            if !entry.is_active() {
                return false;
            }
            let has_changed = entry.activity != activity || old_bytes != verified_bytes;
            entry.activity = activity;
            has_changed
        };
        let is_outdated = |entry: &DownloadEntry| {
            entry.needs_content()
                && ((entry.verified_bytes, entry.activity) != (verified_bytes, activity)
                    || status.size.is_some_and(|size| entry.label.size != Some(size)))
        };
        let mut ids = self.entries.list_ids(hash, is_outdated);
        ids.retain(|&id| self.entries.update(id, update_entry) == Some(true));
        ids
    }
}
