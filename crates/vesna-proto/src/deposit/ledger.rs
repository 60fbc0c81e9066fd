//! What a publisher remembers about the files of its deposit.
//!
//! Absence proves nothing: a file that has vanished from the library stays with the custodian, and
//! one that the ledger has never seen is adopted. Serials tell the latter from a withdrawn file that
//! an old disk has brought back, so no record of a withdrawal outlives its confirmation.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::message::Digest;
use super::{DepositId, FileOrigin, LibraryFile, PublisherStorage, StoredFile};
use crate::{ContentHash, FileInfo};

/// How far a file has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// The custodian does not have all of it.
    Queued,
    /// The custodian has verified and flushed it, and does not offer it yet.
    Waiting,
    /// The user deleted it before its release, so the custodian keeps it and does not release it.
    Withheld,
    /// The custodian offers it.
    Released,
}

/// A file of a publisher's deposit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositedFile {
    /// Its description.
    #[serde(flatten)]
    pub file: FileInfo,
    /// Its state when the custodian last reported.
    pub state: FileState,
    /// Whether the library no longer has it, although the user has not withdrawn it.
    pub is_missing: bool,
}

/// The files of one deposit. If it is lost, the custodian's list restores all but the origins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub(super) id: Option<DepositId>,
    records: BTreeMap<ContentHash, Record>,
    /// The files that the custodian is still to delete.
    pub(super) withdrawals: BTreeSet<ContentHash>,
    /// The file of which the custodian has a part.
    pub(super) started_hash: Option<ContentHash>,
    /// The highest serial that was ever stored.
    last_serial: u64,
    /// The files up to this serial were released once, or are to be released now.
    due_serial: u64,
    /// The files up to this serial were offered when the custodian last reported.
    released_serial: u64,
    /// Whether new files follow the schedule, and no longer join a backlog.
    is_backlog_closed: bool,
    /// Whether this replaces a lost ledger, and the custodian's list has not arrived since.
    pub(super) is_list_lost: bool,
    /// Whether the padding after the last chunk has not ended.
    #[serde(default)]
    pub(super) is_padding: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Record {
    file: FileInfo,
    /// Unknown for an adopted file.
    origin: Option<FileOrigin>,
    /// The position in the library's order, while the library has the file.
    rank: Option<usize>,
    /// Set when the file is first stored.
    serial: Option<u64>,
    /// The digest of the custodian's version, while it has one.
    digest: Option<Digest>,
    /// Whether it is released as soon as all queued files are stored.
    is_backlog: bool,
    /// Whether it is an edition that stays only until its successor is released.
    is_superseded: bool,
    /// Whether the user has deleted it before its release.
    is_withheld: bool,
    /// Whether the custodian may have it even without a `serial`, whose confirmation can be lost.
    may_be_stored: bool,
}

impl Record {
    fn new(file: FileInfo, is_backlog: bool) -> Self {
        Self {
            file,
            origin: None,
            rank: None,
            serial: None,
            digest: None,
            is_backlog,
            is_superseded: false,
            is_withheld: false,
            may_be_stored: false,
        }
    }

    /// Returns whether the library has the file, or the custodian has ever confirmed it.
    fn is_listed(&self) -> bool {
        self.rank.is_some() || self.serial.is_some()
    }

    fn is_missing(&self) -> bool {
        self.rank.is_none() && !self.is_superseded
    }

    fn get_release_serial(&self) -> Option<u64> {
        self.serial.filter(|&serial| serial != StoredFile::WITHHELD_SERIAL)
    }

    fn get_state(&self, released_serial: u64) -> FileState {
        match self.digest.and(self.serial) {
            None => FileState::Queued,
            Some(StoredFile::WITHHELD_SERIAL) => FileState::Withheld,
            Some(serial) if serial <= released_serial => FileState::Released,
            Some(_) => FileState::Waiting,
        }
    }
}

impl Ledger {
    pub(super) fn new(id: Option<DepositId>) -> Self {
        Self { id, ..Self::default() }
    }

    /// Returns the replacement of a lost ledger. It has no backlog, since any file may be embargoed.
    pub(super) fn replace_lost(id: Option<DepositId>) -> Self {
        Self { is_backlog_closed: true, is_list_lost: id.is_some(), ..Self::new(id) }
    }

    /// Continues with the empty deposit `id`, which is to release what this one has released.
    pub(super) fn change_deposit(&mut self, id: DepositId) {
        (self.id, self.released_serial) = (Some(id), 0);
        self.record_deletion();
    }

    /// Records that the custodian has no file.
    pub(super) fn record_deletion(&mut self) {
        self.merge_list(Vec::new());
        self.withdrawals.clear();
        self.remove_unlisted();
        self.is_padding = false;
    }

    /// Returns each file, its state, and whether it is missing from the library.
    pub(super) fn iter_files(&self) -> impl Iterator<Item = (&FileInfo, FileState, bool)> {
        self.records.values().filter(|record| record.is_listed()).map(|record| {
            (&record.file, record.get_state(self.released_serial), record.is_missing())
        })
    }

    /// Returns whether the stored files are released as soon as the queue is empty.
    pub(super) fn has_backlog(&self) -> bool {
        !self.is_backlog_closed
            || self.records.values().any(|record| {
                (record.is_backlog || record.serial <= Some(self.due_serial))
                    && record.get_state(self.released_serial) == FileState::Waiting
            })
    }

    /// Counts the files that only the custodian has, among those from `directory` or among all.
    pub(super) fn count_only_copies(&self, directory: Option<&Path>) -> usize {
        let records = self.records.values().filter(|record| {
            directory.is_none_or(|directory| {
                record.origin.as_ref().is_some_and(|origin| origin.is_file_in(directory))
            })
        });
        records.filter(|record| record.is_missing() && record.digest.is_some()).count()
    }

    pub(super) fn count_files(&self) -> u32 {
        self.records.len() as u32
    }

    /// Follows the library, and returns whether that withdrew a file.
    pub(super) fn read_library(&mut self, storage: &impl PublisherStorage) -> bool {
        self.records.values_mut().for_each(|record| record.rank = None);
        // For each collection in the library, whether it is released.
        let mut editions = BTreeMap::new();
        for (rank, LibraryFile { file, origin }) in storage.list_library().into_iter().enumerate() {
            self.withdrawals.remove(&file.hash);
            let create_record = || Record::new(file.clone(), !self.is_backlog_closed);
            let record = self.records.entry(file.hash).or_insert_with(create_record);
            if matches!(origin, FileOrigin::Collection { .. }) {
                *editions.entry(origin.clone()).or_insert(true) &=
                    record.get_state(self.released_serial) == FileState::Released;
            }
            if record.rank.is_none() {
                (record.file, record.origin, record.rank) = (file, Some(origin), Some(rank));
            }
        }
        let mut withdrawn_hashes = Vec::new();
        self.records.retain(|hash, record| {
            let origin = record.origin.as_ref().filter(|_| record.rank.is_none());
            record.is_superseded = origin
                .is_some_and(|origin| editions.get(origin) == Some(&false))
                && record.get_state(self.released_serial) == FileState::Released;
            if !record.is_superseded
                && origin.is_some_and(|origin| storage.is_withdrawn(hash, origin))
            {
                withdrawn_hashes.push(*hash);
                return true;
            }
            let is_unreleased = record.serial.is_none()
                || record.get_state(self.released_serial) == FileState::Waiting;
            record.is_withheld = origin.is_some_and(|origin| {
                record.is_withheld || (is_unreleased && storage.is_deleted(origin))
            });
            record.is_listed() || record.may_be_stored
        });
        self.withdraw_files(&withdrawn_hashes);
        self.started_hash.take_if(|hash| !self.records.get(hash).is_some_and(Record::is_listed));
        !withdrawn_hashes.is_empty()
    }

    /// Withdraws the missing file `selected_hash`, or else all of them, and returns their number.
    pub(super) fn withdraw_missing(&mut self, selected_hash: Option<ContentHash>) -> usize {
        self.is_list_lost &= selected_hash.is_some();
        let records = self.records.iter().filter(|&(&hash, record)| {
            record.is_missing() && selected_hash.is_none_or(|selected_hash| selected_hash == hash)
        });
        let hashes = Vec::from_iter(records.map(|(&hash, _)| hash));
        self.withdraw_files(&hashes);
        hashes.len()
    }

    /// Records that any of the current files may be committed before the ledger is saved again.
    pub(super) fn prepare_commits(&mut self) {
        self.records.values_mut().for_each(|record| record.may_be_stored = true);
    }

    /// Erases the deleted files that were never stored. The ledger must agree with the custodian.
    pub(super) fn remove_unlisted(&mut self) {
        self.records.retain(|_, record| record.is_listed());
    }

    /// Returns the digest of a deposit that has exactly the files that are recorded as stored.
    pub(super) fn compute_digest(&self) -> Digest {
        self.records.values().filter_map(|record| record.digest).fold(0, |sum, digest| sum ^ digest)
    }

    /// Records that the custodian has exactly `files`.
    pub(super) fn merge_list(&mut self, files: Vec<StoredFile>) {
        self.records.values_mut().for_each(|record| record.digest = None);
        self.is_list_lost = false;
        if self.last_serial == 0 && files.iter().any(|stored| !self.may_have_stored(stored)) {
            // A node that was restored from before its request has found a deposit, with embargoes.
            self.cancel_backlog();
        }
        let last_known_serial = self.last_serial;
        for stored in files {
            let hash = stored.file.hash;
            if !self.records.contains_key(&hash) {
                if stored.serial <= last_known_serial || self.withdrawals.contains(&hash) {
                    self.withdrawals.insert(hash);
                } else {
                    self.records.insert(hash, Record::new(stored.file.clone(), false));
                }
            }
            self.record_stored(&stored);
        }
    }

    pub(super) fn record_stored(&mut self, stored: &StoredFile) {
        self.started_hash.take_if(|hash| *hash == stored.file.hash);
        if stored.serial != StoredFile::WITHHELD_SERIAL {
            self.last_serial = self.last_serial.max(stored.serial);
        }
        if let Some(record) = self.records.get_mut(&stored.file.hash) {
            (record.serial, record.digest) = (Some(stored.serial), Some(stored.compute_digest()));
        }
    }

    /// Returns whether `released_serial` is news.
    pub(super) fn record_released(&mut self, released_serial: u64) -> bool {
        self.due_serial = self.due_serial.max(released_serial);
        std::mem::replace(&mut self.released_serial, released_serial) != released_serial
    }

    /// Returns the files to rename or withhold, and then those below `size_limit` to send: the one
    /// that was started, those that were stored before, and the others.
    pub(super) fn build_queue(&self, size_limit: u64) -> VecDeque<ContentHash> {
        let is_queued = |record: &&Record| match record.digest {
            Some(digest) if record.rank.is_some() || record.is_withheld => {
                digest != self.to_stored(record).compute_digest()
            }
            _ => record.rank.is_some() && record.file.size < size_limit,
        };
        let mut records: Vec<_> = self.records.values().filter(is_queued).collect();
        records.sort_by_key(|record| {
            let is_started = self.started_hash == Some(record.file.hash);
            (record.digest.is_none(), !is_started, record.serial.unwrap_or(u64::MAX), record.rank)
        });
        records.into_iter().map(|record| record.file.hash).collect()
    }

    /// Returns what the custodian is to store for `hash`, and whether it has the content.
    pub(super) fn find_file(&self, hash: &ContentHash) -> Option<(StoredFile, bool)> {
        self.records.get(hash).map(|record| (self.to_stored(record), record.digest.is_some()))
    }

    /// Makes the stored files due, and the queued ones a backlog.
    pub(super) fn release_all(&mut self) {
        self.due_serial = self.due_serial.max(self.last_serial);
        self.is_backlog_closed = false;
        self.records.values_mut().for_each(|record| {
            record.is_backlog =
                record.rank.is_some() && record.digest.and(record.get_release_serial()).is_none()
        });
    }

    /// Makes the stored part of the backlog due. What did not fit stays a backlog, but follows the
    /// schedule if it is stored after a waiting file, which its release would include.
    pub(super) fn close_backlog(&mut self) {
        let first_scheduled_serial = (self.records.values())
            .filter_map(|record| record.get_release_serial().filter(|_| !record.is_backlog))
            .filter(|&serial| serial > self.due_serial)
            .fold(u64::MAX, u64::min);
        for record in self.records.values_mut() {
            let Some(serial) = record.digest.and(record.get_release_serial()) else { continue };
            self.is_backlog_closed = true;
            if std::mem::take(&mut record.is_backlog) && serial < first_scheduled_serial {
                self.due_serial = self.due_serial.max(serial);
            }
        }
    }

    /// Makes the backlog follow the schedule.
    pub(super) fn cancel_backlog(&mut self) {
        self.is_backlog_closed = true;
        self.records.values_mut().for_each(|record| record.is_backlog = false);
    }

    /// Returns the serial up to which files are due, unless they are released.
    pub(super) fn get_due_serial(&self) -> Option<u64> {
        Some(self.due_serial).filter(|&serial| serial > self.released_serial)
    }

    /// Withdraws the files with `hashes`, and each superseded edition that may name one of them.
    /// A file that has a new version at the same path leaves the edition alone.
    fn withdraw_files(&mut self, hashes: &[ContentHash]) {
        self.withdrawals.extend(hashes);
        let mut origins: BTreeSet<FileOrigin> =
            hashes.iter().filter_map(|hash| self.records.remove(hash)?.origin).collect();
        let current_origins =
            self.records.values().filter_map(|record| record.rank.and(record.origin.as_ref()));
        current_origins.for_each(|origin| _ = origins.remove(origin));
        let editions = self.records.extract_if(.., |_, record| match &record.origin {
            Some(FileOrigin::Collection { directory: Some(directory), .. })
                if record.is_superseded =>
            {
                origins.iter().any(|origin| origin.is_file_in(directory.as_ref()))
            }
            _ => false,
        });
        self.withdrawals.extend(editions.map(|(hash, _)| hash));
    }

    fn may_have_stored(&self, stored: &StoredFile) -> bool {
        self.records.get(&stored.file.hash).is_some_and(|record| record.may_be_stored)
    }

    fn to_stored(&self, record: &Record) -> StoredFile {
        let next_serial = self.last_serial.max(self.due_serial).saturating_add(1);
        let serial = match record.is_withheld {
            true => StoredFile::WITHHELD_SERIAL,
            false => record.get_release_serial().unwrap_or(next_serial),
        };
        StoredFile { file: record.file.clone(), serial }
    }
}
