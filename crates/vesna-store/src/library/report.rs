//! Turns the results of a scan and of its jobs into each share's progress and omissions.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::job::{Job, Work};
use super::omission::is_transient;
use super::scan::ShareReport;
use super::schedule::Control;
use super::{Library, OmissionReason};
use crate::{Event, IndexProgress};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Reporter<'a> {
    library: &'a Library,
    /// One element for each share.
    reports: Mutex<Vec<ShareReport>>,
    needs_retry: AtomicBool,
}

impl<'a> Reporter<'a> {
    pub(super) fn new(library: &'a Library, reports: Vec<ShareReport>) -> Self {
        Self { library, reports: Mutex::new(reports), needs_retry: AtomicBool::new(false) }
    }

    /// Returns whether a job failed for a reason that may pass without a notification.
    pub(super) fn needs_retry(&self) -> bool {
        self.needs_retry.load(Ordering::Relaxed)
    }

    /// Asks for another scan, because the reports of this one have become outdated.
    pub(super) fn request_retry(&self) {
        self.needs_retry.store(true, Ordering::Relaxed);
    }

    /// Returns whether a file is reported with a restriction that a later job has ended, as the
    /// grant for one file does for each copy of it.
    pub(super) fn has_outdated_omission(&self) -> bool {
        use OmissionReason::{Changed, Download, Unreviewed, WithdrawnCopy};
        let reports = self.reports.lock();
        let mut omissions = reports.iter().flat_map(|report| &report.omissions.listed);
        omissions.any(|omission| {
            matches!(omission.reason, Changed | Unreviewed | WithdrawnCopy | Download)
                && (self.library.index.table.read().find_by_path(omission.path.as_os_str()))
                    .is_some_and(|(_, slot)| slot.reason.is_none())
        })
    }

    pub(super) fn start(&self, control: &mut Control, jobs: &[Job]) {
        let reports = &self.reports.lock();
        control.shares.iter_mut().for_each(|share| share.progress = Some(IndexProgress::default()));
        for (index, report) in reports.iter().enumerate() {
            let skipped_count: u64 = report.omissions.counts.values().sum();
            update_progress(control, index, &|progress| {
                progress.indexed_file_count += report.unchanged_count;
                progress.skipped_file_count += skipped_count;
                progress.total_file_count += report.unchanged_count + skipped_count;
            });
        }
        for (job, index) in jobs.iter().filter_map(|job| Some((job, job.share_index?))) {
            update_progress(control, index, &|progress| {
                progress.total_file_count += u64::from(!matches!(job.work, Work::Withdraw(_)));
                progress.total_bytes += job.count_bytes_to_hash();
            });
        }
        for share in control.shares.iter_mut().filter(|share| !share.is_pending) {
            share.progress.take_if(|progress| progress.total_bytes == 0);
        }
        control.reported_at = None;
    }

    pub(super) fn finish(&self, control: &mut Control) {
        let reports = std::mem::take(&mut *self.reports.lock());
        let mut has_changed = false;
        for (share, mut report) in control.shares.iter_mut().zip(reports) {
            report.omissions.listed.sort_unstable();
            has_changed |= share.is_indexing()
                || (&share.omissions, share.is_missing) != (&report.omissions, report.is_missing);
            (share.omissions, share.is_missing) = (report.omissions, report.is_missing);
        }
        if has_changed {
            self.library.events.push(Event::LibraryChanged);
        }
        control.shares.iter_mut().for_each(|share| share.finish_scan());
    }

    pub(super) fn report_progress(&self, job: &Job, change: &dyn Fn(&mut IndexProgress)) {
        let Some(index) = job.share_index else { return };
        self.library.schedule.update_shares(|control| {
            update_progress(control, index, change);
            if control.reported_at.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL) {
                control.reported_at = Some(Instant::now());
                control.shares.iter_mut().for_each(|share| share.send_progress());
            }
        });
    }

    /// Returns the reason that `error` gives to leave a file out, and notes whether to try again.
    pub(super) fn classify_error(&self, error: &io::Error) -> OmissionReason {
        tracing::debug!(cause = %error.kind(), "cannot index a file");
        let has_changed = error.kind() == io::ErrorKind::ResourceBusy;
        self.needs_retry.fetch_or(has_changed || is_transient(error), Ordering::Relaxed);
        match crate::error::is_disk_full(error) {
            true => OmissionReason::DataDiskFull,
            false if has_changed => OmissionReason::BeingWritten,
            false => OmissionReason::Unreadable,
        }
    }

    pub(super) fn report_result(&self, job: &Job, reason: Option<OmissionReason>) {
        if let Some((index, reason)) = job.share_index.zip(reason) {
            self.reports.lock()[index].omissions.add(job.path(), reason);
        }
        self.report_progress(job, &|progress| match reason {
            None => progress.indexed_file_count += 1,
            Some(_) => progress.skipped_file_count += 1,
        });
    }
}

/// Applies `change` to the progress of the share at `index`, and of the shares around it.
fn update_progress(control: &mut Control, index: usize, change: &dyn Fn(&mut IndexProgress)) {
    for index in control.policy.iter_shares(&control.policy.shares()[index].path) {
        control.shares[index].progress.iter_mut().for_each(change);
    }
}
