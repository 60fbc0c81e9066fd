//! How the ledger follows the library.
//!
//! The custodian deletes a recording only after a command that named its content. Any other change
//! at most *withholds* it, which the return of the content undoes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use super::{FileState, Ledger, Record};
use crate::deposit::{Absence, AbsentFile, FileOrigin, LibraryFile, PublisherStorage, Removal};
use crate::{ContentHash, FileInfo};

/// For how long other content at the path of a deleted file counts as its new version, in seconds.
/// An editor may delete the original before it exports. After that, or a restart, the name is reused.
const REPLACEMENT_WINDOW_S: u64 = 3600;

impl Ledger {
    /// Follows the library at the time `unix_s`. `has_report` says that the custodian is connected,
    /// and has reported what it offers.
    pub(in crate::deposit) fn read_library(
        &mut self,
        storage: &mut impl PublisherStorage,
        unix_s: u64,
        has_report: bool,
    ) {
        // In this order, the list has nothing that a removal has taken out of the library.
        let (removals, is_indexing) = (storage.take_removals(), storage.is_indexing());
        self.records.values_mut().for_each(|record| record.rank = None);
        for (rank, listed) in storage.list_library().into_iter().enumerate() {
            self.record_listed(listed, rank, is_indexing);
        }
        self.record_successor_origins();
        removals.into_iter().for_each(|removal| self.apply_removal(removal));
        self.apply_absences(storage, unix_s);
        self.find_successors(storage);
        self.record_successor_origins();
        self.find_retained_shards(storage);
        self.withhold_catalogs(storage, is_indexing);
        self.parse_adopted_collections(storage);
        self.examine_members(storage);
        self.find_hidden_directories(storage);
        if has_report {
            self.apply_report();
        } else {
            // A release that was requested may have taken place, though no report of it is stored.
            let is_scheduled_release_due = unix_s >= self.next_release_unix_s;
            self.apply_releases(if is_scheduled_release_due { u64::MAX } else { self.due_serial });
        }
        // Without the custodian's list, any file may be stored.
        if !self.is_list_lost {
            self.remove_records(|record| !record.is_listed() && !record.may_be_stored);
        }
        self.started_hash.take_if(|hash| !self.records.get(hash).is_some_and(Record::is_listed));
    }

    /// Makes the decisions that depend on what the custodian has released, from its current report.
    pub(in crate::deposit) fn apply_report(&mut self) {
        self.apply_releases(self.released_serial);
    }

    /// Like [`Self::apply_report`], if the custodian may have released up to `max_released_serial`.
    fn apply_releases(&mut self, max_released_serial: u64) {
        let is_report_current = max_released_serial <= self.released_serial;
        let max_serial =
            max_released_serial.max(self.released_serial).max(self.peak_released_serial);
        for record in self.records.values_mut().filter(|record| record.is_deleted) {
            let is_unreleased =
                record.get_release_serial().is_some_and(|serial| serial > max_serial);
            if is_unreleased && !std::mem::replace(&mut record.is_withheld, true) {
                self.needs_save = true;
            }
        }
        if !self.is_list_lost {
            self.hide_adopted_versions();
            self.withhold_editions(max_serial);
        }
        self.retire_editions(is_report_current);
    }

    /// Hides each adopted recording, whose path is unknown, if the library has a new file under its
    /// name and its whole directory. The new share may name that directory to another depth.
    fn hide_adopted_versions(&mut self) {
        let is_adopted = |record: &&Record| record.origin.is_none() && record.is_recording();
        let mut adopted = BTreeMap::<&str, Vec<&FileInfo>>::new();
        for Record { file, .. } in self.records.values().filter(is_adopted) {
            adopted.entry(&file.name).or_default().push(file);
        }
        let mut hashes = BTreeSet::new();
        for new in self.records.values().filter(|new| new.rank.is_some() && new.serial.is_none()) {
            let has_same_directory = |old: &&&FileInfo| match &*old.directory {
                "" => new.file.directory.is_empty(),
                directory => {
                    Path::new(&new.file.directory).ends_with(directory)
                        || new.get_parent_path().is_some_and(|path| path.ends_with(directory))
                }
            };
            let candidates = adopted.get(&*new.file.name).into_iter().flatten();
            hashes.extend(candidates.filter(has_same_directory).map(|old| old.hash));
        }
        self.hide_files(&hashes);
    }

    /// Withdraws the missing file `selected_hash`, or else all of them, and returns their number.
    pub(in crate::deposit) fn withdraw_missing(
        &mut self,
        selected_hash: Option<ContentHash>,
    ) -> usize {
        self.has_unknown_files &= selected_hash.is_some();
        if selected_hash.is_none() && std::mem::take(&mut self.is_list_lost) {
            self.is_list_abandoned = true;
            // The library's files keep their records, which exempt them when the list arrives.
            self.prepare_commits();
        }
        let mut hashes = self.select_hashes(|record| {
            record.is_missing() && selected_hash.is_none_or(|hash| hash == record.file.hash)
        });
        // Such an edition prevents a change of custodian, and is not shown as missing.
        hashes.extend(
            selected_hash.filter(|hash| self.select_irreplaceable_editions().contains(hash)),
        );
        self.withdraw_files(&hashes);
        hashes.len()
    }

    pub(in crate::deposit) fn select_missing_hashes(&self) -> BTreeSet<ContentHash> {
        self.select_hashes(Record::is_missing)
    }

    pub(super) fn select_hashes(
        &self,
        is_selected: impl Fn(&Record) -> bool,
    ) -> BTreeSet<ContentHash> {
        let records = self.records.iter().filter(|(_, record)| is_selected(record));
        records.map(|(&hash, _)| hash).collect()
    }

    pub(super) fn hide_files(&mut self, hashes: &BTreeSet<ContentHash>) {
        for hash in hashes {
            if let Some(record) = self.records.get_mut(hash) {
                self.needs_save |= !std::mem::replace(&mut record.is_hidden, true);
                record.is_backlog = false;
            }
        }
    }

    fn record_listed(&mut self, listed: LibraryFile, rank: usize, is_indexing: bool) {
        let LibraryFile { file, origin, file_id, members, content, removal_count } = listed;
        self.withdrawals.remove(&file.hash);
        self.secret_hashes.remove(&file.hash);
        let create_record =
            || Record { removal_count, ..Record::new(file.clone(), !self.is_backlog_closed) };
        let record = self.records.entry(file.hash).or_insert_with(create_record);
        if record.rank.is_none() {
            if record.content.is_empty() {
                record.content = content.as_deref().unwrap_or_default().to_vec();
            }
            record.successor_origin = None;
            record.members = origin.get_path().is_none().then_some(members);
            (record.file, record.origin, record.rank) = (file, Some(origin), Some(rank));
            (record.file_id, record.successor, record.deleted_unix_s) = (file_id, None, None);
            (record.is_deleted, record.is_withheld, record.is_disk_absent) = (false, false, false);
            // Until a scan has ended, the index may still list content that was replaced.
            record.is_hidden &= is_indexing;
        }
    }

    fn apply_removal(&mut self, Removal { path, hashes, has_files }: Removal) {
        let hashes = BTreeSet::from_iter(hashes);
        let named_hashes = self.select_hashes(|record| {
            let directory = record.origin.as_ref().and_then(FileOrigin::get_directory);
            let last_directory =
                record.successor_origin.as_ref().and_then(FileOrigin::get_directory);
            let is_removed_collection = match has_files {
                true => directory.is_some_and(|directory| directory.starts_with(&path)),
                false => [directory, last_directory].contains(&Some(&path)),
            };
            record.rank.is_none() && (is_removed_collection || hashes.contains(&record.file.hash))
        });
        self.withdraw_files(&named_hashes);
        if has_files {
            // The library no longer had these, so the custodian may have their only copies.
            let missing_hashes =
                self.select_hashes(|record| record.rank.is_none() && record.is_file_in(&path));
            self.exclude_files(&missing_hashes);
        }
    }

    fn apply_absences(&mut self, storage: &impl PublisherStorage, unix_s: u64) {
        let records = self.records.values().filter(|record| record.rank.is_none());
        let files = Vec::from_iter(records.map(|record| AbsentFile {
            hash: record.file.hash,
            path: record.origin.as_ref().and_then(FileOrigin::get_path).map(Into::into),
            file_id: record.file_id,
        }));
        let [mut excluded, mut replaced] = [(); 2].map(|()| BTreeSet::new());
        for (AbsentFile { hash, path, .. }, absence) in
            files.iter().zip(storage.explain_absences(&files))
        {
            let Some(record) = self.records.get_mut(hash) else { continue };
            if let Some(depth) = path.as_ref().and_then(|path| storage.get_directory_depth(path)) {
                let is_changed = record.limit_directory_depth(depth);
                record.has_outdated_directory |= is_changed;
                self.needs_save |= is_changed;
            }
            if absence != Absence::Withdrawn {
                record.is_disk_absent =
                    matches!(absence, Absence::DiskAbsent | Absence::ShareDeleted);
            }
            let is_name_reused = record.is_deleted
                && record.deleted_unix_s.is_none_or(|time| time + REPLACEMENT_WINDOW_S <= unix_s);
            match absence {
                // Only a `Removal` knows that the disk had the content at the time of the command.
                Absence::Withdrawn | Absence::Excluded if !record.is_hidden => {
                    _ = excluded.insert(*hash)
                }
                Absence::Edited => _ = replaced.insert(*hash),
                Absence::Overwritten if !is_name_reused => _ = replaced.insert(*hash),
                Absence::Deleted | Absence::ShareDeleted if !record.is_deleted => {
                    (record.is_deleted, record.deleted_unix_s) = (true, Some(unix_s));
                    // Without a serial, its commit is unconfirmed, and must not be released.
                    record.is_withheld |= record.serial.is_none() && !self.is_list_lost;
                    self.needs_save |= record.may_be_stored || record.serial.is_some();
                }
                _ => {}
            }
        }
        // The ledger may have no record of the member that has made an edition outdated.
        let withdrawn = self.select_hashes(|record| {
            record.rank.is_none() && record.iter_members().any(|hash| storage.is_withdrawn(hash))
        });
        self.withdraw_files(&withdrawn);
        self.exclude_files(&excluded);
        self.hide_files(&replaced);
    }

    /// Hides the files with `hashes`, and the editions that may name one of them.
    fn exclude_files(&mut self, hashes: &BTreeSet<ContentHash>) {
        self.record_secret_files(hashes);
        self.hide_files(hashes);
        self.hide_files(
            &self.select_hashes(|record| record.rank.is_none() && record.may_name_any(hashes)),
        );
    }

    /// Withdraws the files with `hashes`, and the editions that name one of them. An edition that the
    /// library lists, or whose members are unknown, is withheld instead. A released one stays if the
    /// file has a new version at the same path.
    pub(super) fn withdraw_files(&mut self, hashes: &BTreeSet<ContentHash>) {
        if hashes.is_empty() {
            return;
        }
        let listed_origins = BTreeSet::from_iter(
            self.records.values().filter_map(|record| record.rank.and(record.origin.as_ref())),
        );
        let recordings = self
            .select_hashes(|record| hashes.contains(&record.file.hash) && record.is_recording());
        let retracted = self.select_hashes(|record| {
            recordings.contains(&record.file.hash)
                && record.origin.as_ref().is_none_or(|origin| !listed_origins.contains(origin))
        });
        self.record_secret_files(&retracted);
        hashes.iter().for_each(|hash| self.withdraw_record(hash));
        let editions = self.select_hashes(|record| {
            let is_released = record.get_state(self.released_serial) == FileState::Released;
            record.may_name_any(if is_released { &retracted } else { &recordings })
        });
        for hash in editions {
            let Some(record) = self.records.get_mut(&hash) else { continue };
            match (record.rank, &record.members) {
                (Some(_), _) => {
                    record.names_withdrawn_file = true;
                    record.exempt_hashes.retain(|hash| !hashes.contains(hash));
                }
                (None, Some(_)) => self.withdraw_record(&hash),
                (None, None) => record.is_hidden = true,
            }
        }
    }
}

impl Record {
    pub(super) fn get_parent_path(&self) -> Option<&Path> {
        self.origin.as_ref()?.get_path()?.parent()
    }

    /// Keeps only the last `depth` names of the directory, and returns whether that is a change.
    fn limit_directory_depth(&mut self, depth: usize) -> bool {
        let names = Vec::from_iter(self.file.directory.split('/'));
        let directory = names[names.len().saturating_sub(depth)..].join("/");
        std::mem::replace(&mut self.file.directory, directory) != self.file.directory
    }

    /// Returns whether this is a collection that names one of `hashes`, or whose members are unknown.
    fn may_name_any(&self, hashes: &BTreeSet<ContentHash>) -> bool {
        match self.members {
            Some(_) => self.iter_members().any(|hash| hashes.contains(hash)),
            None => !hashes.is_empty() && self.is_collection(),
        }
    }

    /// Returns whether the backlog waits for this file, whose disk was unplugged before its transfer.
    pub(super) fn is_awaited(&self) -> bool {
        self.is_backlog
            && self.is_disk_absent
            && !self.is_deleted
            && self.get_state(0) == FileState::Queued
    }
}
