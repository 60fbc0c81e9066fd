//! Takes a hash from its stored chunks, through the network, to each request's destination.
//!
//! ```text
//! Recovering -> Receiving -> Publishing (once for each request) <-> AwaitingSpace
//! ```
//!
//! A file that the node already holds skips `Receiving`. Every path to a completed request goes
//! through `Publishing`, which hashes the whole file once more. `Receiving` has no timeout: it
//! waits for a holder for as long as a request is running. Corrupt chunks do not end it, since
//! anyone can send them.

use std::collections::BTreeSet;
use std::time::Duration;

use vesna_proto::{ContentHash, DownloadStatus, FileInfo, StallReason, Time};

use super::rate_meter::RateMeter;
use crate::entry::{Activity, DownloadEntry, Role};
use crate::{
    Action, Change, DownloadFailure, DownloadState, Downloads, FileRecord, Presence, Recovery,
    SaveError, SavedFile, Target,
};

/// The wait before another attempt to save a file on a full disk.
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_secs(10);

/// How often verified data may turn out changed on disk before the request fails.
const MAX_CORRUPTION_COUNT: u32 = 3;

pub(super) struct Transfer {
    pub(super) stage: Stage,
    corruption_count: u32,
    /// The requests whose destination had no space, since the last wait for it.
    full_ids: BTreeSet<u64>,
}

pub(super) enum Stage {
    /// The storage is verifying the chunks that it has.
    Recovering,
    /// The protocol is running the download. `size` is proved.
    Receiving { meter: RateMeter, size: Option<u64> },
    /// The storage is saving the file for one request.
    Publishing { size: u64 },
    /// The file is complete, and the destination's disk is full. Without a `size`, the disk had no
    /// space to import a copy.
    AwaitingSpace { size: Option<u64>, retry_time: Time },
}

impl Downloads {
    /// Returns whether stored chunks are being counted, so that `verified_bytes` may be stale.
    pub fn is_recovering(&self) -> bool {
        self.transfers.values().any(|transfer| matches!(transfer.stage, Stage::Recovering))
    }

    /// Handles the answer to [`Action::Recover`].
    pub fn handle_recovered(&mut self, now: Time, hash: ContentHash, recovery: Recovery) {
        match recovery {
            _ if self.find_active_entry(hash).is_none() => self.end_transfer(hash),
            Recovery::Complete { name, directory, size } => {
                self.set_default_label(hash, &name, &directory);
                self.publish_file(now, hash, size);
            }
            Recovery::DiskFull => {
                let retry_time = now + DISK_FULL_RETRY_DELAY;
                self.set_stage(now, hash, Stage::AwaitingSpace { size: None, retry_time });
                self.issue_removals(hash);
            }
            Recovery::Partial(Some(resume)) if resume.verified.count_absent() == 0 => {
                self.publish_file(now, hash, resume.size);
            }
            Recovery::Partial(_) if self.has_only_imports(hash) => self.stop_imports(now, hash),
            Recovery::Partial(resume) => {
                self.actions.push_back(Action::StartTransfer { hash, resume });
                self.set_stage(
                    now,
                    hash,
                    Stage::Receiving { meter: RateMeter::new(now), size: None },
                );
                self.issue_removals(hash);
            }
        }
        self.count_answered_recovery();
    }

    /// Handles the protocol's first verified chunk, which proves `file.size`.
    ///
    /// `status` is absent if that chunk has completed the download.
    pub fn handle_started(&mut self, now: Time, file: &FileInfo, status: Option<DownloadStatus>) {
        let Some(Transfer { stage: Stage::Receiving { size, .. }, .. }) =
            self.transfers.get_mut(&file.hash).map(Box::as_mut)
        else {
            return;
        };
        *size = Some(file.size);
        status.into_iter().for_each(|status| self.handle_status(now, file.hash, status));
        self.set_default_label(file.hash, &file.name, &file.directory);
        self.set_proved_size(file.hash, file.size);
        for id in self.entries.list_ids(file.hash, DownloadEntry::is_active) {
            self.entries.update(id, |entry| entry.set_default_tags(&file.tags));
            self.report_change(id, Change::Started);
        }
        self.advance_transfer(now, file.hash);
    }

    /// Handles the protocol's report that every chunk of `hash` is verified and stored.
    pub fn handle_verified(&mut self, now: Time, hash: ContentHash) {
        match self.transfers.get(&hash).map(|transfer| &transfer.stage) {
            Some(&Stage::Receiving { size: Some(size), .. }) => {
                for id in self.entries.list_ids(hash, DownloadEntry::is_active) {
                    self.entries.update(id, |entry| entry.is_received = true);
                }
                self.publish_file(now, hash, size);
            }
            Some(Stage::Receiving { .. }) => self.recover_chunks(now, hash),
            _ => {}
        }
    }

    /// Handles the answer to [`Action::Publish`]: the file, and whether the action created it.
    pub fn handle_published(
        &mut self,
        now: Time,
        id: u64,
        result: Result<(SavedFile, bool), SaveError>,
    ) {
        let Some(hash) = self.publishing_hashes.remove(&id) else { return };
        let Some(Transfer { stage: Stage::Publishing { size }, corruption_count, full_ids }) =
            self.transfers.get_mut(&hash).map(Box::as_mut)
        else {
            return;
        };
        match result {
            Ok((file, is_new)) => {
                let record = FileRecord { file, hash, presence: Presence::Present };
                self.complete_entry(now, id, record, is_new);
            }
            Err(SaveError::Corrupt) if *corruption_count < MAX_CORRUPTION_COUNT => {
                *corruption_count += 1;
                return self.recover_chunks(now, hash);
            }
            Err(SaveError::Corrupt) => self.fail_entry(id, DownloadFailure::UnstableDisk),
            Err(SaveError::DiskFull) => {
                let (size, retry_time) = (*size, now + DISK_FULL_RETRY_DELAY);
                full_ids.insert(id);
                if self.find_next_to_publish(hash).is_some() {
                    return self.publish_file(now, hash, size);
                }
                self.set_stage(now, hash, Stage::AwaitingSpace { size: Some(size), retry_time });
                return self.advance_transfer(now, hash);
            }
            Err(SaveError::Failed(failure)) => self.fail_entry(id, failure),
        }
        self.end_publication(now, hash);
    }

    /// Goes on with the next request for `hash`, if there is one.
    pub(super) fn end_publication(&mut self, now: Time, hash: ContentHash) {
        self.transfers.remove(&hash);
        self.advance_transfer(now, hash);
    }

    fn complete_entry(&mut self, now: Time, id: u64, record: FileRecord, is_new: bool) {
        self.unstored_completion_ids.insert(id);
        // A new edition may have replaced the member while its file was being saved.
        if self.entries.get(id).is_none() {
            return self.apply_record(now, record);
        }
        let SavedFile { path, size, .. } = record.file.clone();
        self.assign_file(now, id, record);
        let is_listed = self.entries.update(id, |entry| {
            entry.set_state(DownloadState::Completed);
            entry.verified_bytes = size;
            entry.has_new_file = is_new;
            if entry.label.name.is_empty() {
                entry.label.name = path.file_name().unwrap_or_default().to_string_lossy().into();
            }
            entry.removal.is_none()
        });
        // Another file has taken its name.
        if let Some(&Role::Member { membership, is_renamed: true }) =
            self.entries.get(id).filter(|_| is_new).map(|entry| &entry.role)
        {
            self.schedule_renames(membership.id);
        }
        if is_listed == Some(true) {
            self.report_change(id, Change::Completed);
        }
    }

    /// Returns whether an answer of the storage about `hash` is due.
    pub(super) fn is_storage_busy(&self, hash: ContentHash) -> bool {
        let stage = self.transfers.get(&hash).map(|transfer| &transfer.stage);
        matches!(stage, Some(Stage::Recovering | Stage::Publishing { .. }))
    }

    /// Starts or stops the transfer of `hash` to match its requests.
    pub(super) fn advance_transfer(&mut self, now: Time, hash: ContentHash) {
        let is_requested = self.find_active_entry(hash).is_some();
        match self.transfers.get(&hash).map(|transfer| &transfer.stage) {
            // The handler of the storage's answer goes on from here.
            Some(Stage::Recovering | Stage::Publishing { .. }) => {}
            Some(_) if is_requested => self.issue_removals(hash),
            None if is_requested => self.recover_chunks(now, hash),
            _ => self.end_transfer(hash),
        }
    }

    pub(super) fn recover_chunks(&mut self, now: Time, hash: ContentHash) {
        match self.find_active_entry(hash) {
            Some(_) => self.queue_recovery(now, hash),
            None => self.end_transfer(hash),
        }
    }

    /// Asks the storage to save the complete content for [`Self::find_next_to_publish`].
    pub(super) fn publish_file(&mut self, now: Time, hash: ContentHash, size: u64) {
        self.set_proved_size(hash, size);
        // The last chunks of a transfer are not flushed before the storage answers.
        let stage = self.transfers.get(&hash).map(|transfer| &transfer.stage);
        let is_flushed = !matches!(stage, Some(Stage::Receiving { .. }));
        for id in self.entries.list_ids(hash, DownloadEntry::is_active) {
            self.entries.update(id, |entry| {
                entry.activity = Activity { is_saving: true, ..Activity::default() };
                if is_flushed {
                    entry.verified_bytes = size;
                }
            });
        }
        let Some(entry) = self.find_next_to_publish(hash).or(self.find_active_entry(hash)) else {
            return self.end_transfer(hash);
        };
        let (target, needs_stored_request) = (self.build_target(entry), entry.has_unstored_label);
        self.entries.update(target.id, |entry| entry.has_unstored_label = false);
        self.publishing_hashes.insert(target.id, hash);
        self.actions.push_back(Action::Publish { target, size, needs_stored_request });
        self.set_stage(now, hash, Stage::Publishing { size });
    }

    /// Looks again at what is stored for each stalled download whose target `is_held` accepts.
    pub fn recover_held_files(&mut self, now: Time, is_held: impl Fn(&Target) -> bool) {
        let receiving = (self.transfers.iter())
            .filter(|(_, transfer)| matches!(transfer.stage, Stage::Receiving { .. }));
        let held = receiving
            .filter_map(|(&hash, _)| self.find_active_entry(hash))
            .filter(|entry| entry.activity.stall.is_some() && is_held(&self.build_target(entry)));
        for hash in Vec::from_iter(held.map(|entry| entry.hash)) {
            self.stop_receiving(hash);
            self.advance_transfer(now, hash);
        }
    }

    /// Stops the protocol's download, so that the next one starts with no backoff.
    pub(super) fn stop_receiving(&mut self, hash: ContentHash) {
        if let Some(Transfer { stage: Stage::Receiving { .. }, .. }) =
            self.transfers.get(&hash).map(Box::as_ref)
        {
            self.transfers.remove(&hash);
            self.actions.push_back(Action::StopTransfer(hash));
        }
    }

    pub(super) fn end_transfer(&mut self, hash: ContentHash) {
        self.stop_receiving(hash);
        self.transfers.remove(&hash);
        let may_need_content =
            |entry: &DownloadEntry| entry.needs_content() || entry.has_refusable_removal();
        if !self.entries.iter_by_hash(hash).any(may_need_content) {
            self.actions.push_back(Action::DiscardPartial(hash));
        }
        self.issue_removals(hash);
    }

    pub(super) fn set_stage(&mut self, now: Time, hash: ContentHash, stage: Stage) {
        if let Stage::AwaitingSpace { size, .. } = stage {
            let activity = Activity { stall: Some(StallReason::DiskFull), ..Activity::default() };
            for id in self.entries.list_ids(hash, DownloadEntry::is_active) {
                self.entries.update(id, |entry| {
                    entry.activity = activity;
                    entry.verified_bytes = size.unwrap_or(entry.verified_bytes);
                });
                self.report_change(id, Change::Progress);
            }
        }
        let old = self.transfers.remove(&hash).map(|old| (old.corruption_count, old.full_ids));
        let (corruption_count, mut full_ids) = old.unwrap_or_default();
        if let Stage::AwaitingSpace { .. } = stage {
            full_ids.clear();
        }
        self.transfers.insert(hash, Transfer { stage, corruption_count, full_ids }.into());
        self.schedule_report(now);
    }

    /// Names the requests for `hash` that have no name yet.
    ///
    /// A label with the suffix of a collection is the user's expectation of one. A holder's name
    /// must not state that, so such a request stays unnamed, and its content decides.
    fn set_default_label(&mut self, hash: ContentHash, name: &str, directory: &str) {
        if name.ends_with(crate::COLLECTION_SUFFIX) {
            return;
        }
        let is_unnamed = |entry: &DownloadEntry| entry.label.name.is_empty();
        for id in self.entries.list_ids(hash, is_unnamed) {
            self.entries.update(id, |entry| {
                entry.label.name = name.into();
                entry.label.directory = directory.into();
                entry.has_unstored_label = true;
            });
            self.mark_unstored(id, Duration::ZERO);
        }
    }

    /// Replaces the claimed sizes of `hash`, and fails the members whose collection has lied.
    fn set_proved_size(&mut self, hash: ContentHash, size: u64) {
        for id in self.entries.list_ids(hash, DownloadEntry::is_active) {
            let Some(entry) = self.entries.get(id) else { continue };
            match entry.label.size.filter(|_| entry.get_membership().is_some()) {
                Some(listed_size) if listed_size != size => {
                    self.entries.update(id, |entry| entry.verified_bytes = 0);
                    self.fail_entry(id, DownloadFailure::FalseSize { listed_size, size });
                }
                _ => _ = self.entries.update(id, |entry| entry.label.size = Some(size)),
            }
        }
    }

    /// Returns the oldest active request for `hash` whose destination is not known to be full.
    fn find_next_to_publish(&self, hash: ContentHash) -> Option<&DownloadEntry> {
        let full_ids = self.transfers.get(&hash).map(|transfer| &transfer.full_ids);
        (self.entries.iter_by_hash(hash))
            .find(|entry| entry.is_active() && full_ids.is_none_or(|ids| !ids.contains(&entry.id)))
    }

    pub(super) fn find_active_entry(&self, hash: ContentHash) -> Option<&DownloadEntry> {
        self.entries.iter_by_hash(hash).find(|entry| entry.is_active())
    }
}
