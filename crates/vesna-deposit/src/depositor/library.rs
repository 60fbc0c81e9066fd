//! How the library and the user's commands change a manifest.

use std::collections::BTreeSet;

use vesna_proto::{ContentHash, FileKind};

use super::replica::{Presence, Replica, Slot};
use crate::key::ManifestKeys;
use crate::manifest::{Body, Cause, Entry, Phase, RowKey, Timing, Visibility};
use crate::{DepositorStorage, LibraryFile, LibraryState};

/// Returns the entry of `file`.
pub(crate) fn build_entry(keys: &ManifestKeys, file: LibraryFile, order: u64) -> Entry {
    let members = BTreeSet::from_iter(file.members.iter().map(|hash| keys.compute_row_key(hash)));
    Entry {
        timing: if file.is_urgent { Timing::Immediate } else { Timing::Scheduled },
        members: members.into_iter().collect(),
        sealed_location: keys.seal_location(&file.location),
        ..Entry::new(file.file, file.kind, order)
    }
}

impl Replica {
    /// Applies the library's state of `hashes`, and of the collections that this affects.
    pub(super) fn update_files(&mut self, storage: &impl DepositorStorage, hashes: &[ContentHash]) {
        let mut changed_keys = BTreeSet::new();
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            let was_excluded = self.is_excluded(&key);
            self.update_file(storage, key, hash);
            if self.is_excluded(&key) != was_excluded {
                changed_keys.insert(key);
            }
        }
        self.update_collections_naming(storage, &changed_keys);
    }

    /// Applies the library's state of every entry, and of every file that it offers.
    pub(super) fn update_all_files(&mut self, storage: &impl DepositorStorage) {
        self.refused_files.clear();
        let mut hashes = if self.is_closed() { Vec::new() } else { storage.list_offered_hashes() };
        let offered_hashes = BTreeSet::from_iter(&hashes);
        let entry_hashes = self.iter_entries().map(|(_, entry)| entry.file.hash);
        let other_hashes = Vec::from_iter(entry_hashes.filter(|it| !offered_hashes.contains(it)));
        hashes.extend(other_hashes);
        self.update_files(storage, &hashes);
    }

    pub(super) fn withdraw_files(
        &mut self,
        storage: &impl DepositorStorage,
        hashes: &[ContentHash],
    ) {
        let keys = BTreeSet::from_iter(hashes.iter().map(|hash| self.keys.compute_row_key(hash)));
        for &key in &keys {
            self.put_tombstone(key, Cause::Withdrawn);
        }
        self.update_files(storage, hashes);
        self.update_collections_naming(storage, &keys);
    }

    pub(super) fn readmit_files(
        &mut self,
        storage: &impl DepositorStorage,
        hashes: &[ContentHash],
    ) {
        let mut readmitted_hashes = Vec::new();
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            if self.is_withdrawn(&key) {
                readmitted_hashes.push(*hash);
                self.modify_record(key, |record| {
                    record.row.epoch.readmission_count += 1;
                    record.row.body = Body::Tombstone(Cause::Removed);
                });
            }
        }
        self.update_files(storage, &readmitted_hashes);
    }

    pub(super) fn remove_files(&mut self, hashes: &[ContentHash]) {
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            if !self.is_withdrawn(&key) {
                self.put_tombstone(key, Cause::Removed);
            }
        }
    }

    /// Ends the backlog, and lets the visible entries that `is_selected` be released once stored.
    pub(super) fn release_entries(&mut self, is_selected: impl Fn(&Slot) -> bool) {
        self.header.phase = Phase::Scheduled;
        let entries = self.iter_entries().filter(|(slot, entry)| {
            entry.is_visible() && !slot.record.was_released && is_selected(slot)
        });
        for key in Vec::from_iter(entries.map(|(slot, _)| slot.record.key())) {
            self.modify_entry(key, |entry| entry.timing = entry.timing.max(Timing::Immediate));
        }
    }

    /// Hides every entry. None is pinned if the deposit is opened again.
    pub(super) fn close_deposit(&mut self) {
        self.header.phase = Phase::Closed;
        self.header.is_padding = false;
        self.refused_files.clear();
        self.have_lists_changed = true;
        let pinned_entries = self.iter_entries().filter(|(_, entry)| entry.is_pinned());
        for key in Vec::from_iter(pinned_entries.map(|(slot, _)| slot.record.key())) {
            self.modify_entry(key, |entry| entry.set_pinned(false));
        }
    }

    /// Takes over the withdrawals, the order, the pins and the releases of `old`, the previous custodian's.
    pub(super) fn inherit_manifest(&mut self, storage: &impl DepositorStorage, old: &Self) {
        for (&key, slot) in &old.slots {
            if slot.record.row.has_cause(Cause::Withdrawn) && !self.is_withdrawn(&key) {
                self.put_tombstone(key, Cause::Withdrawn);
            }
        }
        let mut entries = Vec::from_iter(old.iter_entries());
        entries.sort_by_key(|(_, entry)| entry.order);
        self.update_files(storage, &Vec::from_iter(entries.iter().map(|(_, it)| it.file.hash)));
        for (slot, old_entry) in entries {
            let timing = if slot.record.was_released { Timing::Released } else { old_entry.timing };
            self.modify_record(slot.record.key(), |record| {
                if let Some(entry) = record.row.entry_mut() {
                    entry.timing = entry.timing.max(timing);
                    entry.set_pinned(old_entry.is_pinned() && slot.presence != Presence::Absent);
                    record.was_released |= slot.record.was_released;
                }
            });
        }
    }

    /// Removes the editions whose successors are released, and the shards that no catalog names.
    /// It removes none that the library offers. A closed deposit does not wait for the release.
    pub(super) fn retire_lists(&mut self, storage: &impl DepositorStorage) {
        if !self.have_lists_changed || self.header.is_list_lost {
            return;
        }
        let is_served = |slot: &Slot| {
            let status = slot.record.get_status();
            slot.is_confirmed() && status.is_released && status.is_stored
        };
        let editions = self.iter_editions().filter(|(slot, edition)| {
            slot.presence != Presence::Offered
                && self.has_successor(storage, edition, |new| self.is_closed() || is_served(new))
        });
        for key in Vec::from_iter(editions.map(|(slot, _)| slot.record.key())) {
            self.put_tombstone(key, Cause::Removed);
        }
        let catalogs = self.iter_editions().filter(|(_, entry)| entry.kind == FileKind::Catalog);
        let catalogs = Vec::from_iter(catalogs.map(|(_, catalog)| &catalog.members));
        // An adopted catalog has no known members, and may name any shard.
        let is_named =
            |key| catalogs.iter().any(|it| it.is_empty() || it.binary_search(key).is_ok());
        let shard_keys = self.replaced_shards.iter().filter(|key| !is_named(key));
        for key in Vec::from_iter(shard_keys.copied()) {
            self.put_tombstone(key, Cause::Removed);
        }
        self.have_lists_changed = false;
    }

    /// Returns whether a later edition that `is_eligible` replaces `old`.
    pub(super) fn has_successor(
        &self,
        storage: &impl DepositorStorage,
        old: &Entry,
        is_eligible: impl Fn(&Slot) -> bool,
    ) -> bool {
        let old_location = self.keys.open_location(&old.sealed_location);
        self.iter_editions().any(|(slot, new)| {
            new.order > old.order && is_eligible(slot) && {
                let new_location = self.keys.open_location(&new.sealed_location);
                storage.is_successor((&new.file, &new_location), (&old.file, &old_location))
            }
        })
    }

    pub(super) fn iter_collections_naming(
        &self,
        keys: &BTreeSet<RowKey>,
    ) -> impl Iterator<Item = (&Slot, &Entry)> {
        self.iter_editions().filter(|(_, entry)| {
            entry.kind == FileKind::Collection
                && if keys.len() < entry.members.len() {
                    keys.iter().any(|key| entry.members.binary_search(key).is_ok())
                } else {
                    entry.members.iter().any(|key| keys.contains(key))
                }
        })
    }

    pub(super) fn is_withdrawn(&self, key: &RowKey) -> bool {
        self.slots.get(key).is_some_and(|slot| slot.record.row.has_cause(Cause::Withdrawn))
    }

    fn is_excluded(&self, key: &RowKey) -> bool {
        let entry = self.slots.get(key).and_then(Slot::entry);
        entry.is_some_and(|entry| entry.visibility == Visibility::Excluded)
    }

    fn update_collections_naming(
        &mut self,
        storage: &impl DepositorStorage,
        keys: &BTreeSet<RowKey>,
    ) {
        if keys.is_empty() {
            return;
        }
        let collections = self.iter_collections_naming(keys);
        for (key, hash) in
            Vec::from_iter(collections.map(|(slot, it)| (slot.record.key(), it.file.hash)))
        {
            self.update_file(storage, key, &hash);
        }
    }

    fn update_file(&mut self, storage: &impl DepositorStorage, key: RowKey, hash: &ContentHash) {
        let slot = self.slots.get(&key);
        let has_tombstone = slot.is_some_and(|slot| slot.record.is_tombstone());
        let was_released = slot.is_some_and(|slot| slot.record.was_released);
        let old_entry = slot.and_then(Slot::entry).cloned();
        if self.is_closed() && old_entry.is_none() {
            return;
        }
        let location = old_entry.as_ref().map(|it| self.keys.open_location(&it.sealed_location));
        let (presence, visibility, file) =
            match storage.look_up_file(hash, &location.unwrap_or_default()) {
                LibraryState::Offered(file) => {
                    (Presence::Offered, Some(Visibility::Visible), Some(file))
                }
                LibraryState::Superseded(_) if has_tombstone => (Presence::Absent, None, None),
                LibraryState::Superseded(file) => {
                    (Presence::Superseded, Some(Visibility::Visible), Some(file))
                }
                LibraryState::Missing => (Presence::Absent, Some(Visibility::Missing), None),
                LibraryState::Excluded => (Presence::Absent, Some(Visibility::Excluded), None),
                LibraryState::Unknown => (Presence::Absent, None, None),
            };
        self.refused_files.remove(&key);
        let is_new = old_entry.is_none();
        let mut entry = match (old_entry, file) {
            (None, None) => return,
            (Some(old), None) => old,
            (None, Some(file)) => self.build_new_entry(file),
            (Some(old), Some(file)) => {
                let new = build_entry(&self.keys, file, old.order);
                let timing = old.timing.max(new.timing);
                Entry { timing, pin_change_count: old.pin_change_count, ..new }
            }
        };
        entry.visibility = visibility.unwrap_or(entry.visibility);
        if entry.visibility == Visibility::Excluded {
            entry.set_pinned(false);
        }
        let members = if entry.kind == FileKind::Collection { &entry.members[..] } else { &[] };
        if self.is_withdrawn(&key) || members.iter().any(|member| self.is_withdrawn(member)) {
            if !is_new {
                self.put_tombstone(key, Cause::Removed);
            }
            if presence == Presence::Offered {
                self.refused_files.insert(key, entry.file);
            }
            return;
        }
        if members.iter().any(|member| self.is_excluded(member)) {
            entry.visibility = Visibility::Excluded;
        }
        // Otherwise the file would appear at the moment of its return, which shows the user online.
        if !entry.is_visible() && !was_released && entry.timing == Timing::Immediate {
            entry.timing = Timing::Scheduled;
        }
        if is_new {
            self.put_entry(key, entry);
        } else {
            self.modify_entry(key, |old| *old = entry);
        }
        self.set_presence(key, presence);
    }

    fn build_new_entry(&mut self, file: LibraryFile) -> Entry {
        let order = self.take_order();
        let mut entry = build_entry(&self.keys, file, order);
        if !entry.is_list() && self.has_released_recording_at(&entry.sealed_location) {
            entry.timing = entry.timing.max(Timing::Correction);
        }
        entry
    }
}
