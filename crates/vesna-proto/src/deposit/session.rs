//! A publisher's requests on one connection to its custodian.
//!
//! In order of precedence, it presents its key, withdraws, compares the two lists, releases, and
//! sends files. Only chunks overlap, so a response always answers the last request.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::inventory::collect_page;
use super::message::{Digest, Refusal, Report, Request, Response};
use super::{Ledger, MAX_FILE_COUNT, PublisherStorage, StoredFile};
use crate::{CHUNK_LEN, ContentHash, FileInfo, Time, tree};

/// The wait after a refusal. A custodian announces a new quota, but not a disk that has free space again.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Session {
    /// Whether the key was presented since the custodian last announced a change.
    pub(super) has_presented_key: bool,
    /// The newest report, unless the custodian has refused the key.
    pub(super) report: Option<Report>,
    pub(super) refusal: Option<Refusal>,
    pub(super) retry_at: Option<Time>,
    /// Whether a withdrawal has failed, and waits for the retry.
    is_withdrawal_refused: bool,
    /// The pages so far, while the lists are compared.
    listed_files: Option<Vec<StoredFile>>,
    /// `None` if the ledger has changed since it was built.
    pub(super) queue: Option<VecDeque<ContentHash>>,
    /// The files to withhold that the custodian does not list. It is built with `queue`.
    absent_hashes: BTreeSet<ContentHash>,
    /// Those of `absent_hashes` that the custodian has recorded.
    confirmed_absent_hashes: BTreeSet<ContentHash>,
    /// The files to rename that the custodian does not list. It is built with `queue`.
    absent_renames: BTreeMap<Digest, StoredFile>,
    /// The keys of `absent_renames` that the custodian has recorded.
    confirmed_renames: BTreeSet<Digest>,
    /// The adopted collection that is being read, and its verified content so far.
    collection_read: Option<(FileInfo, Vec<u8>)>,
    /// Whether the last request is for `collection_read`.
    pub(super) is_reading_collection: bool,
    /// The adopted collections that the custodian has failed to send.
    unreadable_hashes: BTreeSet<ContentHash>,
    /// The size from which files do not fit.
    pub(super) refused_size: Option<u64>,
    pub(super) transfer: Option<Transfer>,
    requested_serial: u64,
    /// Whether the ledger knows that the queue is empty.
    is_drained: bool,
    /// Whether the ledger knows that the queue has no file of the backlog.
    is_backlog_sent: bool,
    /// Whether the library has to be read again, since a chunk was unreadable or a list has arrived.
    pub(super) needs_reading: bool,
}

pub(super) struct Transfer {
    hash: ContentHash,
    size: u64,
    next_index: u32,
    /// The serial for which an unreachable copy was withheld or renamed before the commit. It is kept
    /// here, since the queue may be rebuilt during each round trip while the library is indexed.
    recorded_serial: Option<u64>,
}

impl Transfer {
    pub(super) fn get_sent_bytes(&self) -> u64 {
        tree::get_chunk_offset(self.next_index).min(self.size)
    }

    fn is_complete(&self) -> bool {
        self.next_index >= tree::count_chunks(self.size)
    }
}

impl Session {
    /// Returns whether the custodian has all that it can take.
    pub(super) fn is_idle(&self) -> bool {
        self.is_drained && self.queue.is_some() && self.listed_files.is_none()
    }

    /// Returns whether [`Self::poll_chunk`] is next, and not [`Self::poll_request`].
    pub(super) fn has_chunk(&self, ledger: &Ledger) -> bool {
        let is_interrupted = !self.has_presented_key
            || self.has_withdrawals(ledger)
            || self.listed_files.is_some()
            || self.collection_read.is_some()
            || self.queue.is_none()
            || self.find_due_serial(ledger).is_some();
        !is_interrupted && self.transfer.as_ref().is_some_and(|transfer| !transfer.is_complete())
    }

    pub(super) fn poll_chunk(
        &mut self,
        ledger: &Ledger,
        storage: &mut impl PublisherStorage,
    ) -> Option<Request> {
        let transfer = self.transfer.as_mut()?;
        let index = transfer.next_index;
        transfer.next_index += 1;
        let encoded_chunk = storage
            .read_library_chunk(&transfer.hash, index)
            .or_else(|| ledger.read_chunk(&transfer.hash, index));
        if encoded_chunk.is_none() {
            self.needs_reading = true;
            self.finish_file();
        }
        Some(Request::Chunk { index, encoded_chunk: encoded_chunk? })
    }

    pub(super) fn poll_withdrawal(&self, ledger: &Ledger) -> Option<Request> {
        let hashes = ledger.withdrawals.iter().copied().take(u8::MAX.into());
        self.has_withdrawals(ledger).then(|| Request::Withdraw(hashes.collect()))
    }

    /// Returns the next request that lists, releases, starts or commits files.
    /// `is_library_settled` says that `ledger` has all of the library. A custodian that is no entry
    /// only withholds files.
    pub(super) fn poll_request(
        &mut self,
        ledger: &mut Ledger,
        is_library_settled: bool,
        is_entry: bool,
    ) -> Option<Request> {
        let report = self.report?;
        if self.queue.is_none() && self.listed_files.is_none() {
            match report.digest == ledger.compute_digest() && !ledger.needs_list() {
                true => self.build_queue(ledger),
                false => self.listed_files = Some(Vec::new()),
            }
        }
        if let Some(files) = &self.listed_files {
            return Some(Request::List { after: files.last().map(|stored| stored.file.hash) });
        }
        if let Some(withdrawal) = self.poll_withdrawal(ledger) {
            return Some(withdrawal);
        }
        let next_file = self.find_next_file(ledger);
        let is_withholding = next_file.as_ref().is_some_and(|(stored, has_content)| {
            *has_content && stored.serial == StoredFile::WITHHELD_SERIAL
        });
        // A disk may return after `may_lack_disk` has ended.
        let can_withhold_absent = report.may_lack_disk || report.can_withhold_absent;
        if can_withhold_absent && !is_withholding {
            let hashes = self.absent_hashes.difference(&self.confirmed_absent_hashes);
            let hashes = Vec::from_iter(hashes.copied().take(u8::MAX.into()));
            if !hashes.is_empty() {
                return Some(Request::WithholdAbsent(hashes));
            }
            let renames = self.absent_renames.iter();
            let renames = renames.filter(|(digest, _)| !self.confirmed_renames.contains(digest));
            let files = collect_page(renames.map(|(_, stored)| stored));
            if !files.is_empty() {
                return Some(Request::RenameAbsent(files));
            }
        }
        if let Some((file, content)) = self.collection_read.as_ref().filter(|_| !is_withholding) {
            self.is_reading_collection = true;
            let index = (content.len() / CHUNK_LEN) as u32;
            return Some(Request::Read { hash: file.hash, index });
        }
        if !is_entry {
            let (stored, _) = next_file?;
            return is_withholding.then(|| Request::Commit(stored.into()));
        }
        self.is_drained |= next_file.is_none() && is_library_settled;
        if is_library_settled
            && !self.is_backlog_sent
            && !self.queue.iter().flatten().any(|hash| ledger.is_in_backlog(hash))
        {
            self.is_backlog_sent = true;
            ledger.close_backlog();
        }
        if let Some(serial) = self.find_due_serial(ledger) {
            self.requested_serial = serial;
            return Some(Request::Release { serial });
        }
        let (stored, has_content) = next_file?;
        let is_recorded = match &mut self.transfer {
            None if !has_content => {
                return Some(Request::Start { hash: stored.file.hash, size: stored.file.size });
            }
            Some(transfer) if !transfer.is_complete() => return None,
            Some(transfer) if !has_content => {
                transfer.recorded_serial.replace(stored.serial) == Some(stored.serial)
            }
            _ => true,
        };
        if !is_recorded {
            // A tombstone with the new serial would not match the copy on an absent disk.
            if can_withhold_absent && ledger.may_have_other_serial(&stored) {
                return Some(Request::WithholdAbsent(vec![stored.file.hash]));
            }
            // The custodian cannot tell that a copy below its mount point may have another path.
            if report.can_rename_absent && !report.may_lack_disk && ledger.has_same_serial(&stored)
            {
                return Some(Request::RenameAbsent(vec![stored]));
            }
        }
        Some(Request::Commit(stored.into()))
    }

    pub(super) fn handle_response(
        &mut self,
        ledger: &mut Ledger,
        request: &Request,
        response: Response,
    ) -> Result<(), Refusal> {
        if let Response::Report(report) = response {
            // A custodian without a mirror still reports on withdrawals.
            let is_accepted = self.report.is_some() || matches!(request, Request::Hello { .. });
            self.report = is_accepted.then_some(report);
        }
        match (request, response) {
            (Request::Hello { .. }, Response::Report(_)) => {
                *self = Self {
                    has_presented_key: self.has_presented_key,
                    report: self.report,
                    ..Self::default()
                };
            }
            (Request::List { .. }, Response::Page(page)) => self.handle_page(ledger, page)?,
            (&Request::Start { hash, size }, Response::Ready { next_index }) => {
                self.transfer = Some(Transfer { hash, size, next_index, recorded_serial: None });
                ledger.started_hash = Some(hash);
            }
            (Request::Commit(stored), Response::Report(_)) => {
                ledger.record_stored(stored);
                self.confirmed_absent_hashes.remove(&stored.file.hash);
                // An earlier release did not include a lost file that is stored only now.
                self.requested_serial = self.requested_serial.min(stored.serial.saturating_sub(1));
                self.finish_file();
            }
            (Request::Withdraw(hashes), Response::Report(_)) => {
                hashes.iter().for_each(|hash| _ = ledger.withdrawals.remove(hash));
                self.queue = None;
            }
            (Request::WithholdAbsent(hashes), Response::Report(_)) => {
                self.confirmed_absent_hashes.extend(hashes);
            }
            (Request::RenameAbsent(files), Response::Report(_)) => {
                self.confirmed_renames.extend(files.iter().map(StoredFile::compute_digest));
            }
            (Request::Chunk { .. }, Response::Done)
            | (Request::Release { .. }, Response::Report(_)) => {}
            _ => return Err(Refusal::InvalidRequest),
        }
        Ok(())
    }

    /// Handles the `response` for chunk `index` of an adopted collection. Returns whether all are
    /// read, after which the caller reads the library.
    pub(super) fn handle_collection_chunk(
        &mut self,
        ledger: &mut Ledger,
        index: u32,
        response: Result<Response, Refusal>,
    ) -> bool {
        self.is_reading_collection = false;
        let Some((file, mut content)) = self.collection_read.take() else { return true };
        match response.ok().and_then(|response| response.verify_chunk(&file.hash, file.size, index))
        {
            None => _ = self.unreadable_hashes.insert(file.hash),
            Some(chunk) => {
                content.extend(chunk);
                match (content.len() as u64) < file.size {
                    true => self.collection_read = Some((file, content)),
                    false => ledger.set_adopted_content(file.hash, content),
                }
            }
        }
        self.select_collection(ledger);
        self.collection_read.is_none()
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Time,
        ledger: &mut Ledger,
        request: &Request,
        refusal: Refusal,
    ) {
        self.refusal = Some(refusal);
        // A custodian announces its user's consent, so no retry is needed for that.
        let needs_retry = !matches!(refusal, Refusal::NotAccepted | Refusal::NoMirror);
        self.retry_at = needs_retry.then_some(now + RETRY_INTERVAL);
        self.is_withdrawal_refused = matches!(request, Request::Withdraw(_));
        (self.transfer, self.queue, self.listed_files) = (None, None, None);
        match (request, refusal) {
            (&Request::Start { size, .. }, Refusal::QuotaExceeded | Refusal::DiskFull) => {
                self.refused_size = Some(size);
            }
            _ => self.report = None,
        }
        if refusal == Refusal::NotAccepted {
            ledger.record_deletion();
        }
    }

    fn has_withdrawals(&self, ledger: &Ledger) -> bool {
        !ledger.withdrawals.is_empty() && !self.is_withdrawal_refused
    }

    fn handle_page(&mut self, ledger: &mut Ledger, page: Vec<StoredFile>) -> Result<(), Refusal> {
        let mut files = self.listed_files.take().unwrap_or_default();
        if page.is_empty() {
            ledger.merge_list(files);
            self.needs_reading = true;
            self.build_queue(ledger);
        } else if files.len() < MAX_FILE_COUNT {
            files.extend(page);
            self.listed_files = Some(files);
        } else {
            return Err(Refusal::InvalidRequest);
        }
        Ok(())
    }

    /// Starts to read the next adopted collection, unless one is being read.
    fn select_collection(&mut self, ledger: &Ledger) {
        if self.collection_read.is_none() && self.report.is_some_and(|report| report.can_read) {
            let file = ledger.find_unread_collection(&self.unreadable_hashes);
            self.collection_read = file.map(|file| (file.clone(), Vec::new()));
        }
    }

    fn build_queue(&mut self, ledger: &mut Ledger) {
        ledger.withhold_blocked_files();
        ledger.apply_report();
        self.select_collection(ledger);
        if self.collection_read.is_none() {
            ledger.hide_unread_collections();
        }
        ledger.remove_unlisted();
        self.absent_hashes = ledger.list_absent_withheld_files();
        let mut renamed_files = ledger.list_absent_renamed_files();
        if !self.report.is_some_and(|report| report.can_rename_absent) {
            self.absent_hashes.extend(renamed_files.drain(..).map(|stored| stored.file.hash));
        }
        self.absent_renames =
            renamed_files.into_iter().map(|stored| (stored.compute_digest(), stored)).collect();
        self.confirmed_renames.retain(|digest| self.absent_renames.contains_key(digest));
        self.confirmed_absent_hashes.retain(|hash| self.absent_hashes.contains(hash));
        let queue = ledger.build_queue(self.refused_size.unwrap_or(u64::MAX));
        self.transfer.take_if(|transfer| queue.front() != Some(&transfer.hash));
        (self.queue, self.is_drained, self.is_backlog_sent) = (Some(queue), false, false);
    }

    fn find_next_file(&self, ledger: &Ledger) -> Option<(StoredFile, bool)> {
        ledger.find_file(self.queue.as_ref()?.front()?)
    }

    /// Returns the serial to release, once files are renamed and withheld, and lost ones are stored.
    fn find_due_serial(&self, ledger: &Ledger) -> Option<u64> {
        let serial = ledger.get_due_serial().filter(|&serial| serial > self.requested_serial)?;
        self.find_next_file(ledger)
            .is_none_or(|(stored, has_content)| !has_content && stored.serial > serial)
            .then_some(serial)
    }

    fn finish_file(&mut self) {
        self.transfer = None;
        self.queue.as_mut().and_then(VecDeque::pop_front);
    }
}
