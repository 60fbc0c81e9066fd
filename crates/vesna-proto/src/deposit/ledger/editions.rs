//! When an edition, a statement or a shard gives way to its successor.
//!
//! A released edition stays until its successor is released, and a shard for as long as any edition
//! in the deposit lists it.

use std::collections::BTreeSet;

use super::{FileState, Ledger, Record};
use crate::ContentHash;
use crate::deposit::{FileKind, FileOrigin, PublisherStorage};

impl Ledger {
    /// Links each edition that the library no longer lists to the one that replaces it there.
    pub(super) fn find_successors(&mut self, storage: &impl PublisherStorage) {
        let editions = Vec::from_iter(self.records.values().filter(|record| record.is_edition()));
        let find_successor = |old: &&Record| {
            let new = editions.iter().find(|new| {
                new.rank.is_some()
                    && storage.is_successor(
                        (&new.file, new.origin.as_ref()),
                        (&old.file, old.origin.as_ref()),
                    )
            })?;
            Some((old.file.hash, new.file.hash, new.origin.clone()))
        };
        let unlinked = editions.iter().filter(|old| old.rank.is_none() && old.successor.is_none());
        for (old_hash, new_hash, origin) in Vec::from_iter(unlinked.filter_map(find_successor)) {
            if let Some(old) = self.records.get_mut(&old_hash) {
                // The removal of the successor's directory then includes an adopted edition.
                (old.successor, old.origin) = (Some(new_hash), old.origin.take().or(origin));
                self.needs_save = true;
            }
        }
    }

    /// Sets [`Record::successor_origin`] of each superseded collection.
    pub(super) fn record_successor_origins(&mut self) {
        for hash in self.select_hashes(|old| old.is_collection() && old.successor.is_some()) {
            let successors = std::iter::successors(self.records.get(&hash), |record| {
                self.records.get(&record.successor?).filter(|new| new.is_collection())
            });
            let Some(last) = successors.take(self.records.len()).skip(1).last() else { continue };
            let origin = last.successor_origin.as_ref().or(last.origin.as_ref()).cloned();
            if let Some(old) =
                self.records.get_mut(&hash).filter(|old| old.successor_origin != origin)
            {
                (old.successor_origin, self.needs_save) = (origin, true);
            }
        }
    }

    /// Returns the shards of the deposit, which the library keeps for an empty or a new custodian.
    pub fn iter_shard_hashes(&self) -> impl Iterator<Item = ContentHash> {
        let shards = self.records.values().filter(|record| record.get_kind() == FileKind::Shard);
        shards.map(|record| record.file.hash)
    }

    pub(super) fn find_retained_shards(&mut self, storage: &impl PublisherStorage) {
        for (hash, record) in self.records.iter_mut().filter(|(_, record)| record.rank.is_none()) {
            record.is_retained = record.get_kind() == FileKind::Shard && storage.has_shard(hash);
        }
    }

    /// Withdraws the superseded editions that are no longer needed.
    pub(super) fn retire_editions(&mut self, is_report_current: bool) {
        loop {
            let hashes = self.select_hashes(|record| self.is_obsolete(record, is_report_current));
            if hashes.is_empty() {
                break;
            }
            hashes.iter().for_each(|hash| self.withdraw_record(hash));
        }
        let catalogs = self.records.values().filter(|record| record.is_catalog());
        let shards = self.list_shards(catalogs.filter(|record| record.successor.is_some()));
        for (hash, record) in &mut self.records {
            record.is_superseded =
                record.rank.is_none() && (record.successor.is_some() || shards.contains(hash));
        }
    }

    /// Has the custodian delete `hash`, and the shards that only this file lists.
    pub(super) fn withdraw_record(&mut self, hash: &ContentHash) {
        let Some(removed) = self.records.remove(hash) else { return };
        self.withdrawals.insert(*hash);
        let serial = removed.get_release_serial().or(removed.former_serial);
        self.tombstones.extend(serial.map(|serial| (serial, hash.0[0])));
        self.needs_save = true;
        if removed.is_edition() {
            let predecessors = self.records.values_mut().filter(|old| old.successor == Some(*hash));
            predecessors.for_each(|old| old.successor = removed.successor);
        }
        if removed.is_catalog() {
            let needed = self.list_shards(self.records.values().filter(|other| other.is_catalog()));
            let unneeded = &self.list_shards([&removed].into_iter()) - &needed;
            unneeded.iter().for_each(|hash| self.withdraw_record(hash));
        }
    }

    /// Returns the shards of `catalogs` that the library does not list. A catalog whose members are
    /// unknown may have any.
    fn list_shards<'a>(&self, catalogs: impl Iterator<Item = &'a Record>) -> BTreeSet<ContentHash> {
        let (mut members, mut has_unknown_members) = (BTreeSet::<&ContentHash>::new(), false);
        for catalog in catalogs {
            members.extend(catalog.iter_members());
            has_unknown_members |= catalog.members.is_none();
        }
        self.select_hashes(|record| {
            record.rank.is_none()
                && record.get_kind() == FileKind::Shard
                && (has_unknown_members || members.contains(&record.file.hash))
        })
    }

    fn is_obsolete(&self, old: &Record, is_report_current: bool) -> bool {
        let Some(new) = old.successor.and_then(|hash| self.records.get(&hash)) else {
            return false;
        };
        let was_released = old
            .get_release_serial()
            .is_some_and(|serial| serial <= self.peak_released_serial.max(self.released_serial));
        // A released edition that only has hidden names is offered again when they are sent again.
        let is_retracted = || {
            (is_report_current
                && !old.was_released(self.peak_released_serial.max(self.released_serial)))
                || old.iter_members().any(|hash| {
                    !self.records.contains_key(hash) && !old.exempt_hashes.contains(hash)
                })
        };
        (old.names_withdrawn_file && is_retracted())
            || (old.lists_secret_file && is_report_current && !was_released)
            || self.is_usable(new)
            || match old.get_state(self.released_serial) {
                FileState::Waiting => {
                    // The session reads it before any release, or else withdraws it.
                    let is_deferred = old.is_unread_collection() && !old.must_be_withheld();
                    is_report_current
                        && !was_released
                        && !is_deferred
                        && !self.is_earlier_part(old, new)
                }
                FileState::Queued | FileState::Withheld | FileState::Released => false,
            }
    }

    /// Returns whether the edition `record` is released, and so are its shards and the statements
    /// that may lead to it.
    fn is_usable(&self, record: &Record) -> bool {
        self.is_released(&record.file.hash)
            && (!record.is_catalog() || record.iter_members().all(|hash| self.is_released(hash)))
            && self.records.values().all(|other| {
                other.rank.is_none()
                    || other.get_kind() != FileKind::Statement
                    || self.is_released(&other.file.hash)
            })
    }

    /// Returns whether `new` adds files to `old`, and takes back nothing that is still secret. Then
    /// `old` is released with its own files, or a publisher who deposits ahead would release none.
    fn is_earlier_part(&self, old: &Record, new: &Record) -> bool {
        if old.is_catalog() {
            // Its members are shards, which say nothing about the files that it lists.
            let is_later_recording = |record: &Record| {
                record.is_recording()
                    && (record.rank.is_some()
                        || (record.origin.is_none() && !record.must_be_withheld()))
                    && record.serial.is_none_or(|serial| Some(serial) > old.serial)
            };
            return old.file.name == new.file.name
                && new.is_catalog()
                && old.removal_count == new.removal_count
                && self.records.values().any(is_later_recording);
        }
        let adopted_members = old.adopted_members.as_ref().filter(|_| !old.must_be_withheld());
        let (Some(old_members), Some(new_members)) =
            (old.members.as_ref().or(adopted_members), &new.members)
        else {
            return false;
        };
        let (old_members, new_members) =
            (BTreeSet::from_iter(old_members), BTreeSet::from_iter(new_members));
        old.file.name == new.file.name
            && new_members.difference(&old_members).any(|member| !self.is_released(&member.hash))
            && old_members.difference(&new_members).all(|member| self.is_released(&member.hash))
    }

    fn is_released(&self, hash: &ContentHash) -> bool {
        let record = self.records.get(hash);
        record.is_some_and(|record| record.get_state(self.released_serial) == FileState::Released)
    }
}

impl Record {
    pub(super) fn iter_members(&self) -> impl Iterator<Item = &ContentHash> {
        self.members.iter().flatten().map(|member| &member.hash)
    }

    /// Like [`Self::iter_members`], but also for an adopted collection that was read.
    pub(super) fn iter_known_members(&self) -> impl Iterator<Item = &ContentHash> {
        let members = self.members.as_ref().or(self.adopted_members.as_ref());
        members.into_iter().flatten().map(|member| &member.hash)
    }

    pub(super) fn is_recording(&self) -> bool {
        self.get_kind() == FileKind::Recording
    }

    pub(super) fn is_collection(&self) -> bool {
        self.get_kind() == FileKind::Collection
    }

    pub(super) fn is_unread_collection(&self) -> bool {
        self.is_collection() && self.members.is_none() && self.adopted_members.is_none()
    }

    pub(super) fn is_redirect(&self) -> bool {
        self.get_kind() == FileKind::Statement && self.file.name.ends_with(".vesna-redirect")
    }

    pub(super) fn is_catalog(&self) -> bool {
        self.get_kind() == FileKind::Catalog
    }

    fn is_edition(&self) -> bool {
        !matches!(self.get_kind(), FileKind::Recording | FileKind::Shard)
    }

    pub(super) fn get_kind(&self) -> FileKind {
        match self.origin.as_ref().and_then(FileOrigin::get_path) {
            Some(_) => FileKind::Recording,
            None => FileKind::from_name(&self.file.name),
        }
    }
}
