//! What a publisher remembers about the files of its deposit.
//!
//! Absence proves nothing: a file that has vanished from the library stays with the custodian, and
//! one that the ledger has never seen is adopted. A confirmed withdrawal leaves only a tombstone,
//! which recognizes the file if an old disk brings it back, and does not identify its content.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::message::{Digest, Report};
use super::{Choice, DepositId, FileOrigin, Member, MemberPathState, PublisherStorage, StoredFile};
use crate::tree::Tree;
use crate::{ContentHash, FileInfo};

mod catalogs;
mod editions;
mod library;
mod quota;
mod withholding;

/// How far a file has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// The custodian does not have all of it.
    Queued,
    /// The custodian has verified and flushed it, and does not offer it yet.
    Waiting,
    /// The custodian keeps it and does not offer it: it was edited, or deleted before its release.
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
    /// The serial of each withdrawn file, and one byte of its hash.
    #[serde(default)]
    tombstones: BTreeMap<u64, u8>,
    /// The user's choice without the former custodians, for a node that has lost both its copies.
    #[serde(default)]
    choice: Option<Choice>,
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
    /// The highest `released_serial` so far, which a custodian's old disk does not lower.
    #[serde(default)]
    peak_released_serial: u64,
    /// The first time at which the schedule releases files after the custodian's last report.
    #[serde(default)]
    pub(super) next_release_unix_s: u64,
    /// Replaces `last_serial` for the first list after a change of custodian, which has other serials.
    #[serde(default)]
    inherited_serial: Option<u64>,
    /// `due_serial` at that change.
    #[serde(default)]
    inherited_due_serial: u64,
    /// Whether the user has given up the files of a lost list, and the list has not arrived since.
    #[serde(default)]
    pub(super) is_list_abandoned: bool,
    /// Whether the custodian has ever accepted this deposit.
    #[serde(default)]
    pub(super) was_accepted: bool,
    /// The [`Choice::retracted_hashes`] of a lost ledger, until the custodian's whole list arrives.
    #[serde(default, skip_serializing_if = "is_default")]
    inherited_retractions: BTreeSet<ContentHash>,
    /// Whether this replaces a lost ledger, and the custodian may have lacked its disk ever since.
    #[serde(default, skip_serializing_if = "is_default")]
    is_list_partial: bool,
    /// Like `is_list_partial`, until the user gives up the files on that disk.
    #[serde(default, skip_serializing_if = "is_default")]
    has_unknown_files: bool,
    /// [`Report::may_lack_disk`] at the start of the session.
    #[serde(skip)]
    may_lack_disk: bool,
    /// Whether `may_lack_disk` was ever set for this deposit.
    #[serde(default, skip_serializing_if = "is_default")]
    has_lacked_disk: bool,
    /// Whether this replaces a lost ledger, whose serials an absent disk may have.
    #[serde(default, skip_serializing_if = "is_default")]
    is_replacement: bool,
    /// The recordings that were withdrawn before their release, while an unreleased shard lists them.
    #[serde(default, skip_serializing_if = "is_default")]
    secret_hashes: BTreeSet<ContentHash>,
    /// Whether a decision was made that the next start could not make again.
    #[serde(skip)]
    pub(super) needs_save: bool,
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
    /// Whether it is an edition, or a shard of one, that stays only until its successor is released.
    is_superseded: bool,
    /// Whether the user has deleted it before its release.
    is_withheld: bool,
    /// Whether the custodian may have it even without a `serial`, whose confirmation can be lost.
    may_be_stored: bool,
    /// Whether it is withheld even if it was released.
    #[serde(default, skip_serializing_if = "is_default")]
    is_hidden: bool,
    /// The serial under which a hidden file was released, and is offered again if it returns.
    #[serde(default, skip_serializing_if = "is_default")]
    former_serial: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    is_deleted: bool,
    /// When `is_deleted` was set, unless that was before the start.
    #[serde(skip)]
    deleted_unix_s: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    is_disk_absent: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    file_id: Option<u64>,
    /// What an edition names. Unknown for an adopted one.
    #[serde(default, skip_serializing_if = "is_default")]
    members: Option<Vec<Member>>,
    /// The edition that replaces this one. The ledger has a record of it.
    #[serde(default, skip_serializing_if = "is_default")]
    successor: Option<ContentHash>,
    /// Whether a member was withdrawn, or withheld or renamed before its release, or has a hidden
    /// directory name, which withholds this edition.
    #[serde(default, skip_serializing_if = "is_default")]
    names_withdrawn_file: bool,
    /// The content of an edition or a statement, which the library erases once it has a successor.
    #[serde(default, skip_serializing_if = "is_default", with = "hex")]
    content: Vec<u8>,
    /// The `removal_count` with which the library first listed a catalog.
    #[serde(default, skip_serializing_if = "is_default")]
    removal_count: u64,
    /// Whether it waits under a serial that another deposit has released.
    #[serde(default, skip_serializing_if = "is_default")]
    needs_new_serial: bool,
    /// The members up to this serial were released before this collection was withheld, and have no
    /// hidden name. Their paths do not prolong the withholding.
    #[serde(default, skip_serializing_if = "is_default")]
    exempt_serial: u64,
    /// The members that a public edition went on naming after their deletion or rename. They do not
    /// withhold this collection.
    #[serde(default, skip_serializing_if = "is_default")]
    exempt_hashes: BTreeSet<ContentHash>,
    /// Whether it did not fit before its release, and has not been stored since. The release of a
    /// later file may then pass its serial.
    #[serde(default, skip_serializing_if = "is_default")]
    was_blocked: bool,
    /// Whether it got a serial again after it was withheld.
    #[serde(default, skip_serializing_if = "is_default")]
    was_postponed: bool,
    /// Whether it is missing, and the custodian's copy has a directory name that was hidden since.
    #[serde(default, skip_serializing_if = "is_default")]
    has_outdated_directory: bool,
    /// The number of directory names in the custodian's description.
    #[serde(default, skip_serializing_if = "is_default")]
    stored_depth: u16,
    /// The origin of the last collection that has replaced this one, even if that is deleted.
    #[serde(default, skip_serializing_if = "is_default")]
    successor_origin: Option<FileOrigin>,
    /// Whether it is an unreleased shard or catalog that lists one of [`Ledger::secret_hashes`].
    #[serde(default, skip_serializing_if = "is_default")]
    lists_secret_file: bool,
    /// [`PublisherStorage::has_hidden_directory`], if the custodian may have more directory names.
    #[serde(skip)]
    has_hidden_directory: bool,
    /// The files of this ledger that a shard lists. They are read when a file does not fit.
    #[serde(skip)]
    listed_hashes: Option<Vec<ContentHash>>,
    /// Whether it is a shard that the library has kept for a superseded catalog.
    #[serde(skip)]
    is_retained: bool,
    /// What the `content` of an adopted collection names. That is read from the custodian.
    #[serde(skip)]
    adopted_members: Option<Vec<Member>>,
    /// Whether it is a collection that was withheld after its release, and passed
    /// [`PublisherStorage::verify_member_paths`] at the last reading of the library.
    #[serde(skip)]
    has_verified_paths: bool,
    /// The last result of [`PublisherStorage::examine_members`] for a collection.
    #[serde(skip)]
    member_states: Option<Vec<(ContentHash, MemberPathState)>>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn count_directory_names(file: &FileInfo) -> u16 {
    file.directory.split_terminator('/').count().try_into().unwrap_or(u16::MAX)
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
            is_hidden: false,
            former_serial: None,
            is_deleted: false,
            deleted_unix_s: None,
            is_disk_absent: false,
            file_id: None,
            members: None,
            successor: None,
            names_withdrawn_file: false,
            content: Vec::new(),
            removal_count: 0,
            needs_new_serial: false,
            exempt_serial: 0,
            exempt_hashes: BTreeSet::new(),
            was_blocked: false,
            was_postponed: false,
            has_outdated_directory: false,
            stored_depth: 0,
            successor_origin: None,
            lists_secret_file: false,
            has_hidden_directory: false,
            listed_hashes: None,
            is_retained: false,
            adopted_members: None,
            has_verified_paths: false,
            member_states: None,
        }
    }

    /// Returns whether the library has the file, the custodian has ever confirmed it, or the
    /// backlog waits for it.
    fn is_listed(&self) -> bool {
        self.rank.is_some() || self.serial.is_some() || self.is_awaited()
    }

    fn is_file_in(&self, directory: &Path) -> bool {
        let path = self.origin.as_ref().and_then(FileOrigin::get_path);
        path.is_some_and(|path| path.starts_with(directory))
    }

    /// Returns whether the library has the content, or it is that of a superseded edition or
    /// shard which a custodian has stored before and which is still needed.
    fn can_be_sent(&self) -> bool {
        self.rank.is_some()
            || (self.is_superseded
                && self.get_release_serial().is_some()
                && (self.is_retained || !self.content.is_empty()))
    }

    fn must_be_withheld(&self) -> bool {
        self.is_withheld
            || self.names_withdrawn_file
            || self.lists_secret_file
            || self.is_hidden
            || (self.rank.is_none()
                && !self.has_verified_paths
                && self.serial == Some(StoredFile::WITHHELD_SERIAL))
    }

    /// Returns whether the custodian withholds this file, and no longer has to.
    fn is_returning(&self) -> bool {
        self.serial == Some(StoredFile::WITHHELD_SERIAL) && !self.must_be_withheld()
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
    pub(super) fn replace_lost(id: Option<DepositId>, choice: &Choice) -> Self {
        Self {
            is_backlog_closed: true,
            is_list_lost: id.is_some(),
            is_replacement: id.is_some(),
            inherited_retractions: choice.retracted_hashes.clone(),
            ..Self::new(id)
        }
    }

    /// Returns the files that the custodian is to delete or to withhold, and has not confirmed.
    pub(super) fn list_retractions(&self) -> BTreeSet<ContentHash> {
        let mut hashes = self.select_hashes(|record| {
            record.must_be_withheld() && record.serial != Some(StoredFile::WITHHELD_SERIAL)
        });
        hashes.extend(self.withdrawals.iter().chain(&self.inherited_retractions));
        hashes
    }

    /// Returns the files to withhold that the custodian has stored for release, and no longer lists.
    pub(super) fn list_absent_withheld_files(&self) -> BTreeSet<ContentHash> {
        let mut hashes = self.select_hashes(|record| {
            record.must_be_withheld()
                && record.digest.is_none()
                && record.get_release_serial().is_some()
        });
        hashes.extend(
            self.inherited_retractions.iter().filter(|hash| !self.records.contains_key(hash)),
        );
        hashes
    }

    /// Returns the missing files that the custodian no longer lists, and has stored under a directory
    /// name that was hidden since.
    pub(super) fn list_absent_renamed_files(&self) -> Vec<StoredFile> {
        let records = self.records.values().filter(|record| {
            record.has_outdated_directory
                && record.is_missing()
                && record.digest.is_none()
                && !record.must_be_withheld()
        });
        let describe_record = |record: &Record| {
            Some(StoredFile { file: record.file.clone(), serial: record.get_release_serial()? })
        };
        records.filter_map(describe_record).collect()
    }

    /// Returns whether the deposit may have files that this ledger does not know.
    pub(super) fn may_lack_files(&self) -> bool {
        self.is_list_lost || self.has_unknown_files
    }

    /// Records whether the custodian has its disk, from the first `report` of a session.
    pub(super) fn record_disk_state(&mut self, report: &Report) {
        self.may_lack_disk = report.may_lack_disk;
        if report.may_lack_disk {
            self.needs_save |= !std::mem::replace(&mut self.has_lacked_disk, true);
            self.is_list_partial |= self.is_list_lost || self.is_list_abandoned;
            self.has_unknown_files |= self.is_list_lost;
        } else if std::mem::take(&mut self.is_list_partial) {
            (self.has_unknown_files, self.needs_save) = (false, true);
            if report.digest != self.compute_digest() {
                // The disk has the serials of the lost ledger, which this one has issued again.
                (self.inherited_serial, self.inherited_due_serial) = (Some(0), self.due_serial);
                self.tombstones.clear();
                self.is_list_lost = true;
            } else if !self.is_list_lost {
                self.inherited_retractions.clear();
            }
        }
    }

    /// Returns whether the user has taken back `stored`, a file of this or an earlier deposit.
    pub(super) fn is_retracted(&self, StoredFile { file, serial }: &StoredFile) -> bool {
        match self.records.get(&file.hash) {
            Some(record) => record.must_be_withheld(),
            None => {
                self.withdrawals.contains(&file.hash)
                    || self.inherited_retractions.contains(&file.hash)
                    || self.tombstones.get(serial) == Some(&file.hash.0[0])
            }
        }
    }

    /// Returns whether the custodian's list is needed even if its digest is the expected one.
    pub(super) fn needs_list(&self) -> bool {
        self.is_list_lost || self.inherited_serial.is_some()
    }

    /// Continues with the deposit `id`, which is to release what this one has released. If an
    /// earlier deposit is left there, `last_serial` is the highest serial that it is known to have.
    pub(super) fn change_deposit(&mut self, id: DepositId, last_serial: u64) {
        self.record_released(0);
        self.record_deletion();
        (self.id, self.inherited_serial, self.was_accepted) = (Some(id), Some(last_serial), false);
        self.inherited_due_serial = self.due_serial;
        self.last_serial = self.last_serial.max(last_serial);
    }

    /// Returns the choice as of the last save, if that has a custodian.
    pub fn get_choice(&self) -> Option<&Choice> {
        self.choice.as_ref()
    }

    pub(super) fn record_choice(&mut self, choice: &Choice) {
        let choice = Choice { former_custodians: Vec::new(), ..choice.clone() };
        self.choice = choice.custodian.is_some().then_some(choice);
    }

    /// Returns the highest serial that was ever stored, unless the user has given up the list.
    pub(super) fn get_last_known_serial(&self) -> Option<u64> {
        Some(self.inherited_serial.unwrap_or(self.last_serial)).filter(|_| !self.is_list_abandoned)
    }

    /// Records that the custodian has no file.
    pub(super) fn record_deletion(&mut self) {
        (self.is_list_partial, self.has_unknown_files, self.has_lacked_disk) =
            (false, false, false);
        self.merge_list(Vec::new());
        self.withdrawals.clear();
        self.remove_unlisted();
        self.is_padding = false;
    }

    /// Returns each file, its state, and whether it is missing from the library.
    pub(super) fn iter_files(&self) -> impl Iterator<Item = (&FileInfo, FileState, bool)> {
        let is_shown = |record: &&Record| {
            record.is_listed()
                && (record.digest.is_some() || record.can_be_sent() || !record.is_superseded)
        };
        self.records.values().filter(is_shown).map(|record| {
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
    pub(super) fn count_only_copies(
        &self,
        storage: &impl PublisherStorage,
        directory: Option<&Path>,
    ) -> usize {
        let is_only_copy = |record: &&Record| {
            // A custodian that has not listed a file may have it on a disk that is absent.
            record.serial.is_some()
                && directory.is_none_or(|directory| record.is_file_in(directory))
                && match record.rank {
                    Some(_) => !storage.has_file(&record.file.hash),
                    None => record.is_missing(),
                }
        };
        self.records.values().filter(is_only_copy).count()
    }

    /// Returns the released editions whose successors wait, and that only the custodian has.
    pub(super) fn select_irreplaceable_editions(&self) -> BTreeSet<ContentHash> {
        self.select_hashes(|record| {
            record.successor.is_some()
                && record.was_released(self.peak_released_serial.max(self.released_serial))
                && !record.must_be_withheld()
                && !record.can_be_sent()
        })
    }

    /// Returns whether the backlog waits for files on an absent disk.
    pub(super) fn is_awaiting_disk(&self) -> bool {
        self.records.values().any(Record::is_awaited)
    }

    /// Returns whether `hash` is a file of the backlog.
    pub(super) fn is_in_backlog(&self, hash: &ContentHash) -> bool {
        self.records.get(hash).is_some_and(|record| record.is_backlog)
    }

    pub(super) fn count_files(&self) -> u32 {
        self.records.len() as u32
    }

    /// Records that any of the current files may be committed before the ledger is saved again.
    pub(super) fn prepare_commits(&mut self) {
        self.records.values_mut().for_each(|record| record.may_be_stored = true);
    }

    /// Erases the deleted files that were never stored. The ledger must agree with the custodian.
    pub(super) fn remove_unlisted(&mut self) {
        (self.inherited_serial, self.is_list_abandoned) = (None, false);
        self.remove_records(|record| !record.is_listed());
    }

    fn remove_records(&mut self, is_removed: impl Fn(&Record) -> bool) {
        let removed = self.records.extract_if(.., |_, record| is_removed(record));
        let successors =
            BTreeMap::from_iter(removed.map(|(hash, record)| (hash, record.successor)));
        for record in self.records.values_mut() {
            while let Some(&next) = record.successor.and_then(|hash| successors.get(&hash)) {
                record.successor = next;
            }
        }
    }

    /// Returns the digest of a deposit that has exactly the files that are recorded as stored.
    pub(super) fn compute_digest(&self) -> Digest {
        self.records.values().filter_map(|record| record.digest).fold(0, |sum, digest| sum ^ digest)
    }

    /// Records that the custodian has exactly `files`.
    pub(super) fn merge_list(&mut self, files: Vec<StoredFile>) {
        self.records.values_mut().for_each(|record| record.digest = None);
        let was_list_lost = std::mem::take(&mut self.is_list_lost);
        let retractions = match self.is_list_partial {
            true => self.inherited_retractions.clone(),
            false => std::mem::take(&mut self.inherited_retractions),
        };
        let last_known_serial = self.inherited_serial.unwrap_or(self.last_serial);
        let is_foreign = |stored: &StoredFile| {
            stored.serial > last_known_serial && stored.serial != StoredFile::WITHHELD_SERIAL
        };
        let is_new = self.records.values().all(|record| record.serial.is_none());
        if files
            .iter()
            .any(|stored| (is_new || is_foreign(stored)) && !self.may_have_stored(stored))
        {
            // This ledger is older than the deposit, which may have embargoes.
            self.cancel_backlog();
        } else if !self.is_backlog_closed && self.released_serial > last_known_serial {
            // The backlog may have ended since this ledger was saved, so no newer file joins it.
            self.is_backlog_closed = true;
            self.records.values_mut().for_each(|record| record.is_backlog &= record.may_be_stored);
        }
        let has_foreign_serials = self.inherited_serial.is_some()
            && (files.iter().any(is_foreign) || self.released_serial > self.inherited_due_serial);
        let released_hashes = self.select_hashes(|record| {
            record.serial.is_some_and(|serial| serial <= self.inherited_due_serial)
        });
        let has_own_serials = self.inherited_serial.is_none() && !files.iter().any(is_foreign);
        let has_disk_returned = self.has_lacked_disk && has_own_serials;
        let mut abandoned_hashes = BTreeSet::new();
        for stored in files {
            let hash = stored.file.hash;
            if self.withdrawals.contains(&hash)
                || (!self.records.contains_key(&hash)
                    && self.tombstones.get(&stored.serial) == Some(&hash.0[0]))
            {
                self.withdrawals.insert(hash);
            } else {
                if self.is_list_abandoned && !self.records.contains_key(&hash) {
                    abandoned_hashes.insert(hash);
                }
                // A serial of this ledger without a record may be that of a withdrawn file.
                let record = self.records.entry(hash).or_insert_with(|| Record {
                    is_hidden: !is_foreign(&stored),
                    ..Record::new(stored.file.clone(), false)
                });
                // The custodian itself withholds a copy that missed a rename while it was unreachable.
                let has_missed_rename = (self.may_lack_disk || has_disk_returned)
                    && stored.serial == StoredFile::WITHHELD_SERIAL
                    && stored.file != record.file
                    && record.get_release_serial().is_some()
                    && !record.must_be_withheld();
                // An old disk has the former serial of a postponed file, which may be due. A replacement
                // ledger also has reissued serials, which yield to any that is not due.
                let has_outdated_serial = has_own_serials
                    && (!self.is_replacement
                        || record.was_postponed
                        || stored.serial <= self.due_serial)
                    && stored.serial > self.released_serial
                    && record.get_release_serial() > Some(stored.serial);
                if has_missed_rename || has_outdated_serial {
                    record.digest = Some(stored.compute_digest());
                    continue;
                }
                record.needs_new_serial |= has_foreign_serials
                    && self.released_serial < stored.serial
                    && stored.serial <= self.due_serial
                    && !released_hashes.contains(&hash);
                let is_retracted = retractions.contains(&hash);
                // The content may have been shared again since a backup, so nothing is deleted.
                record.is_hidden |= is_retracted && record.rank.is_none();
                record.names_withdrawn_file |= record.members.is_some()
                    && (is_retracted
                        || (was_list_lost && stored.serial == StoredFile::WITHHELD_SERIAL));
            }
            self.record_stored(&stored);
        }
        self.withdraw_files(&abandoned_hashes);
        // The other deposit's releases must not include the files that wait in this one.
        for (hash, record) in self.records.iter_mut().filter(|_| has_foreign_serials) {
            if record.digest.is_none() && !released_hashes.contains(hash) {
                match record.rank {
                    Some(_) => record.serial = None,
                    None => record.needs_new_serial = true,
                }
            }
        }
    }

    pub(super) fn record_stored(&mut self, stored: &StoredFile) {
        self.started_hash.take_if(|hash| *hash == stored.file.hash);
        self.inherited_retractions.remove(&stored.file.hash);
        if stored.serial != StoredFile::WITHHELD_SERIAL {
            self.last_serial = self.last_serial.max(stored.serial);
        }
        if let Some(record) = self.records.get_mut(&stored.file.hash) {
            record.needs_new_serial &= stored.serial <= self.due_serial;
            record.former_serial = (record.get_release_serial().or(record.former_serial))
                .filter(|&serial| serial <= self.peak_released_serial)
                .filter(|_| stored.serial == StoredFile::WITHHELD_SERIAL && !record.was_blocked);
            record.was_blocked = false;
            record.was_postponed |= record.serial == Some(StoredFile::WITHHELD_SERIAL)
                && stored.serial != StoredFile::WITHHELD_SERIAL;
            record.stored_depth = count_directory_names(&stored.file);
            record.has_outdated_directory &= stored.file != record.file;
            (record.serial, record.digest) = (Some(stored.serial), Some(stored.compute_digest()));
        }
    }

    /// Returns whether `released_serial` is news.
    pub(super) fn record_released(&mut self, released_serial: u64) -> bool {
        self.due_serial = self.due_serial.max(released_serial);
        self.peak_released_serial =
            self.peak_released_serial.max(self.released_serial).max(released_serial);
        std::mem::replace(&mut self.released_serial, released_serial) != released_serial
    }

    /// Returns the files to withhold and to rename, and then those below `size_limit` to send: the
    /// one that was started, those that were stored before, the backlog, and the others. A new
    /// edition waits for its members, since it would otherwise be released before them.
    pub(super) fn build_queue(&mut self, size_limit: u64) -> VecDeque<ContentHash> {
        let blocked_hashes = self.block_files(size_limit);
        let is_queued = |record: &&Record| match record.digest {
            _ if blocked_hashes.contains(&record.file.hash) => false,
            Some(digest) => digest != self.to_stored(record).compute_digest(),
            None => record.can_be_sent(),
        };
        let mut records: Vec<_> = self.records.values().filter(is_queued).collect();
        records.sort_by_key(|record| {
            let is_started = self.started_hash == Some(record.file.hash);
            let serial = record.serial.unwrap_or(u64::MAX);
            // The custodian has yet to accept the members of an edition whose withholding ends.
            let has_unsent_member = record.is_returning()
                && record.former_serial.is_none()
                && (record.iter_known_members().filter_map(|hash| self.records.get(hash)))
                    .any(|member| member.digest.is_none());
            (
                record.digest.is_none() || has_unsent_member,
                !record.must_be_withheld(),
                !is_started,
                serial,
                !record.is_backlog,
                record.rank,
            )
        });
        records.into_iter().map(|record| record.file.hash).collect()
    }

    /// Returns what the custodian is to store for `hash`, and whether it has the content.
    pub(super) fn find_file(&self, hash: &ContentHash) -> Option<(StoredFile, bool)> {
        self.records.get(hash).map(|record| (self.to_stored(record), record.digest.is_some()))
    }

    /// Returns whether `stored` was last stored for release under another serial, or may have one
    /// from a lost ledger on an absent disk.
    pub(super) fn may_have_other_serial(&self, stored: &StoredFile) -> bool {
        let serial = self.records.get(&stored.file.hash).and_then(Record::get_release_serial);
        serial.map_or(self.is_replacement, |serial| serial != stored.serial)
    }

    /// Returns whether `stored` was last stored for release under the same serial.
    pub(super) fn has_same_serial(&self, stored: &StoredFile) -> bool {
        let serial = self.records.get(&stored.file.hash).and_then(Record::get_release_serial);
        serial == Some(stored.serial)
    }

    /// Returns the size of `hash`, if the custodian has it.
    pub(super) fn find_stored_size(&self, hash: &ContentHash) -> Option<u64> {
        self.records.get(hash).and_then(|record| record.digest.and(Some(record.file.size)))
    }

    /// Returns the encoded chunk `index` of `hash`, if the ledger has that content.
    pub(super) fn read_chunk(&self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        let content = &self.records.get(hash).filter(|record| !record.content.is_empty())?.content;
        let mut encoded_chunk = Vec::new();
        Tree::build(content).append_chunk(content, index, &mut encoded_chunk);
        Some(encoded_chunk)
    }

    /// Makes the stored files due, and the queued ones a backlog that no later file joins.
    pub(super) fn release_all(&mut self) {
        self.due_serial = self.due_serial.max(self.last_serial);
        self.is_backlog_closed |= self.records.values().any(Record::is_listed);
        self.records.values_mut().for_each(|record| {
            record.is_backlog = (record.rank.is_some()
                || (record.can_be_sent() && !record.must_be_withheld()))
                && record.digest.and(record.get_release_serial()).is_none()
        });
    }

    /// Makes the stored part of the backlog due. What did not fit stays a backlog, but follows the
    /// schedule if it is stored after a waiting file, which its release would include.
    pub(super) fn close_backlog(&mut self) {
        if self.is_awaiting_disk() {
            return;
        }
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

    fn may_have_stored(&self, stored: &StoredFile) -> bool {
        self.records.get(&stored.file.hash).is_some_and(|record| record.may_be_stored)
    }

    /// Returns whether `record` did not fit, and its serial would now release it on arrival, or
    /// before a file that it lists. A backlog is to be released on arrival.
    fn has_missed_release(&self, record: &Record) -> bool {
        let mut members = record.iter_known_members().filter_map(|hash| self.records.get(hash));
        record.was_blocked
            && !record.is_backlog
            && (record.serial <= Some(self.due_serial)
                || record.get_kind() == super::FileKind::Shard
                || members.any(|member| member.get_release_serial() > record.serial))
    }

    fn to_stored(&self, record: &Record) -> StoredFile {
        let next_serial = self.last_serial.max(self.due_serial).saturating_add(1);
        let serial = match record.must_be_withheld() {
            true => StoredFile::WITHHELD_SERIAL,
            false if record.needs_new_serial || self.has_missed_release(record) => next_serial,
            false => record.get_release_serial().or(record.former_serial).unwrap_or(next_serial),
        };
        StoredFile { file: record.file.clone(), serial }
    }
}
