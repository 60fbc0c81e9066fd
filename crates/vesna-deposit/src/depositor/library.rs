//! How the library and the user's commands change a manifest.

use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::{ContentHash, FileKind};

use super::replica::{Presence, Replica, Slot, Standing};
use crate::key::ManifestKeys;
use crate::manifest::{
    Body, Cause, DirectoryNames, ManifestEntry, Phase, RowKey, Timing, Visibility,
};
use crate::message::ListedRow;
use crate::{DepositorStorage, LibraryFile, LibraryState};

/// Returns the entry of `file`.
pub(crate) fn build_entry(keys: &ManifestKeys, file: LibraryFile, order: u64) -> ManifestEntry {
    let members = BTreeSet::from_iter(file.members.iter().map(|hash| keys.compute_row_key(hash)));
    let has_directory = !file.file.directory.is_empty();
    ManifestEntry {
        directory_names: if has_directory {
            DirectoryNames::Published
        } else {
            DirectoryNames::None
        },
        timing: if file.replaces.is_empty() { Timing::Scheduled } else { Timing::Replacement },
        replaced_keys: file.replaces.iter().map(|hash| keys.compute_row_key(hash)).collect(),
        members: members.into_iter().collect(),
        sealed_location: keys.seal_location(&file.location),
        ..ManifestEntry::new(file.file, file.kind, order)
    }
}

impl Replica {
    /// Applies the library's state of `hashes`, and of the editions that this affects.
    pub(super) fn update_files(&mut self, storage: &impl DepositorStorage, hashes: &[ContentHash]) {
        let mut keys = BTreeSet::new();
        let mut changed_keys = BTreeSet::new();
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            let old_restrictions = self.get_restrictions(&key);
            self.update_file(storage, key, hash);
            keys.insert(key);
            if self.get_restrictions(&key) != old_restrictions {
                changed_keys.insert(key);
            }
        }
        self.update_collections_naming(storage, &changed_keys, |_| true);
        // A member may have moved.
        self.update_collections_naming(storage, &keys, |slot| !slot.record.was_released);
        let catalogs = self.iter_catalogs().filter(|(slot, _)| !slot.record.was_released);
        for (key, hash) in
            Vec::from_iter(catalogs.map(|(slot, it)| (slot.record.key(), it.file.hash)))
        {
            self.update_file(storage, key, &hash);
        }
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

    /// Returns the keys of each hidden recording in the custodian's `rows` and of the visible one that
    /// has its location there, unless the former is hidden here and the latter has an entry here.
    pub(super) fn list_unknown_corrections(&self, rows: &[ListedRow]) -> Vec<[RowKey; 2]> {
        let entries = rows.iter().filter(|listed| listed.tag.is_some());
        let entries = entries.filter_map(|listed| Some((listed.row.key, listed.row.entry()?)));
        let mut old_keys = BTreeMap::<_, Vec<RowKey>>::new();
        for (key, entry) in entries.clone() {
            if entry.is_missing_recording()
                && let Some(nonce) = entry.sealed_location.get_nonce()
            {
                old_keys.entry(nonce).or_default().push(key);
            }
        }
        let visible =
            entries.filter(|(_, it)| !it.is_list() && it.visibility == Visibility::Visible);
        let corrections = visible.flat_map(|(new_key, entry)| {
            let keys = entry.sealed_location.get_nonce().and_then(|nonce| old_keys.remove(&nonce));
            keys.into_iter().flatten().map(move |old_key| [old_key, new_key])
        });
        corrections
            .filter(|[old, new]| !(self.is_missing_recording(old) && self.has_entry(new)))
            .collect()
    }

    /// Gives the library those of `corrections` that the merge has taken over, as after a restore.
    /// Otherwise an old copy of a directory would be served again.
    pub(super) fn repeat_corrections(
        &self,
        storage: &impl DepositorStorage,
        corrections: &[[RowKey; 2]],
    ) {
        let merged = corrections.iter().filter(|[old_key, _]| self.is_missing_recording(old_key));
        let files = Vec::from_iter(merged.filter_map(|keys| {
            let [old, new] = keys.map(|key| self.slots.get(&key).and_then(Slot::entry));
            Some((old?.file.hash, old?.file.size, new?.file.hash))
        }));
        if !files.is_empty() {
            storage.exclude_replaced_files(&files);
        }
    }

    fn is_missing_recording(&self, key: &RowKey) -> bool {
        self.slots.get(key).and_then(Slot::entry).is_some_and(ManifestEntry::is_missing_recording)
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
        self.update_collections_naming(storage, &keys, |_| true);
    }

    /// Hides the entries of `hashes` until a command names them.
    pub(super) fn withhold_files(
        &mut self,
        storage: &impl DepositorStorage,
        hashes: &[ContentHash],
    ) {
        let keys = BTreeSet::from_iter(hashes.iter().map(|hash| self.keys.compute_row_key(hash)));
        keys.iter().for_each(|&key| self.modify_entry(key, ManifestEntry::mark_withdrawn));
        self.update_files(storage, hashes);
        self.update_collections_naming(storage, &keys, |_| true);
    }

    pub(super) fn readmit_files(
        &mut self,
        storage: &impl DepositorStorage,
        hashes: &[ContentHash],
    ) {
        let mut readmitted_hashes = Vec::new();
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            if self.has_withdrawal(&key) {
                readmitted_hashes.push(*hash);
                self.modify_record(key, |record| {
                    record.row.epoch.readmission_count += 1;
                    if let Some(entry) = record.row.entry_mut() {
                        entry.is_withdrawn = false;
                        entry.release_unix_s = None;
                        // A kept copy keeps its release, as when its share has only moved.
                        if record.was_released {
                            entry.timing = Timing::Released;
                        }
                    } else {
                        record.row.body = Body::Tombstone(Cause::Removed);
                    }
                });
            }
        }
        self.update_files(storage, &readmitted_hashes);
    }

    pub(super) fn remove_files(&mut self, hashes: &[ContentHash]) {
        self.delete_claimed_copies(hashes);
        for hash in hashes {
            let key = self.keys.compute_row_key(hash);
            // The file may be listed as missing because a former custodian claims it.
            let is_offered = !self.is_closed()
                && self.slots.get(&key).is_some_and(|slot| {
                    slot.presence == Presence::Offered && !slot.record.is_tombstone()
                });
            if !self.is_withdrawn(&key) && !is_offered {
                let cause =
                    if self.has_withdrawal(&key) { Cause::Withdrawn } else { Cause::Removed };
                self.put_tombstone(key, cause);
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
            self.modify_entry(key, |entry| {
                entry.timing = entry.timing.max(Timing::Immediate);
                entry.replaced_keys.clear();
            });
        }
    }

    /// Hides every entry.
    pub(super) fn close_deposit(&mut self) {
        self.header.choice_count += 1;
        self.header.phase = Phase::Closed;
        self.header.is_padding = false;
        self.refused_files.clear();
        self.have_lists_changed = true;
    }

    /// Opens a new or closed deposit, with a backlog and without pins.
    pub(super) fn open_deposit(&mut self) {
        self.header.choice_count += 1;
        self.header.phase = Phase::Backlog;
        self.header.standing = match self.header.standing {
            Standing::Requested | Standing::Deleted => Standing::Requested,
            Standing::Accepted | Standing::Retained => Standing::Accepted,
        };
        let pinned_entries = self.iter_entries().filter(|(_, entry)| entry.is_pinned());
        for key in Vec::from_iter(pinned_entries.map(|(slot, _)| slot.record.key())) {
            self.modify_entry(key, |entry| entry.set_pinned(false));
        }
    }

    /// Takes over the withdrawals of `old`, the previous custodian's.
    pub(super) fn inherit_withdrawals(&mut self, old: &Self) {
        for (&key, slot) in &old.slots {
            let row = &slot.record.row;
            if row.entry().is_some_and(|entry| entry.is_withdrawn) && self.has_entry(&key) {
                // A returning custodian may have the only intact copy.
                self.modify_entry(key, ManifestEntry::mark_withdrawn);
            } else if row.has_withdrawal() && !self.is_withdrawn(&key) {
                self.put_tombstone(key, Cause::Withdrawn);
            }
        }
    }

    /// Takes over the phase, the order, the pins and the releases of `old`, which is still open.
    pub(super) fn inherit_entries(&mut self, old: &Self) {
        self.header.phase = old.header.phase;
        let mut entries = Vec::from_iter(old.iter_entries());
        // A recording may be on an absent disk. Nothing else that is absent can be sent, but a
        // returning custodian may have kept a pinned file.
        entries.retain(|(slot, entry)| {
            slot.presence != Presence::Absent
                || (entry.is_pinned() && self.has_entry(&slot.record.key()))
                || (!entry.is_list() && entry.visibility == Visibility::Visible)
        });
        entries.sort_by_key(|(_, entry)| entry.order);
        for (slot, old_entry) in entries {
            let key = slot.record.key();
            if self.slots.get(&key).is_none_or(|it| it.record.is_tombstone())
                && !self.is_withdrawn(&key)
            {
                let location = old.keys.open_location(&old_entry.sealed_location);
                let sealed_location = self.keys.seal_location(&location);
                let order = self.take_order();
                self.put_entry(key, ManifestEntry { order, sealed_location, ..old_entry.clone() });
            }
            let timing = if slot.record.was_released { Timing::Released } else { old_entry.timing };
            self.modify_record(key, |record| {
                if let Some(entry) = record.row.entry_mut() {
                    entry.timing = entry.timing.max(timing);
                    entry.release_unix_s = entry.release_unix_s.max(old_entry.release_unix_s);
                    entry.set_pinned(old_entry.is_pinned());
                    record.was_released |= slot.record.was_released;
                }
            });
        }
    }

    pub(super) fn is_withdrawn(&self, key: &RowKey) -> bool {
        self.slots.get(key).is_some_and(|slot| slot.record.row.has_cause(Cause::Withdrawn))
    }

    pub(super) fn has_withdrawal(&self, key: &RowKey) -> bool {
        self.slots.get(key).is_some_and(|slot| slot.record.row.has_withdrawal())
    }

    fn update_collections_naming(
        &mut self,
        storage: &impl DepositorStorage,
        keys: &BTreeSet<RowKey>,
        is_selected: impl Fn(&Slot) -> bool,
    ) {
        if keys.is_empty() {
            return;
        }
        let collections = self.iter_collections_naming(keys).filter(|(slot, _)| is_selected(slot));
        for (key, hash) in
            Vec::from_iter(collections.map(|(slot, it)| (slot.record.key(), it.file.hash)))
        {
            self.update_file(storage, key, &hash);
        }
    }

    fn update_file(&mut self, storage: &impl DepositorStorage, key: RowKey, hash: &ContentHash) {
        let slot = self.slots.get(&key);
        let has_tombstone = slot.is_some_and(|slot| slot.record.is_tombstone());
        let was_released = !has_tombstone && slot.is_some_and(|slot| slot.record.was_released);
        let old_entry = slot.and_then(Slot::entry).cloned();
        let is_new = old_entry.is_none();
        if self.is_closed() {
            if is_new {
                return;
            }
            // A damaged file may have been repaired, so it is hashed again.
            self.change_count += 1;
        }
        let location = old_entry.as_ref().map(|it| self.keys.open_location(&it.sealed_location));
        let state = storage.look_up_file(hash, &location.unwrap_or_default());
        let is_unknown = state == LibraryState::Unknown;
        self.refused_files.remove(&key);
        // A new time ends the file's release. It has one even if this node has not yet learned of it.
        let has_new_embargo = matches!((&state, &old_entry), (LibraryState::Offered(file), Some(old))
        if !old.is_withdrawn && storage.find_release_time(file).is_some_and(|time| {
            !time.is_due && old.release_unix_s < Some(time.unix_s)
        }));
        let (presence, mut entry) = match (state, old_entry) {
            (state, Some(old)) if old.is_withdrawn => {
                if let LibraryState::Offered(offered) = state {
                    self.refused_files.insert(key, (&offered.file).into());
                }
                (Presence::Absent, old)
            }
            (LibraryState::Offered(file), old) => {
                (Presence::Offered, self.describe_file(storage, file, old))
            }
            (LibraryState::Superseded(file), old) if !has_tombstone => {
                (Presence::Superseded, self.describe_file(storage, file, old))
            }
            (_, None) => return,
            (LibraryState::Missing, Some(old)) => {
                (Presence::Absent, ManifestEntry { visibility: Visibility::Missing, ..old })
            }
            (LibraryState::Excluded, Some(old)) => {
                (Presence::Absent, ManifestEntry { visibility: Visibility::Excluded, ..old })
            }
            (_, Some(old)) => (Presence::Absent, old),
        };
        if self.is_withdrawn(&key) || self.names_withdrawn_file(&entry) {
            if presence == Presence::Absent && self.is_needed_for_revision(storage, &key) {
                self.modify_entry(key, |entry| {
                    entry.visibility = Visibility::Excluded;
                    entry.set_pinned(false);
                });
                return self.set_presence(key, presence);
            }
            if !is_new {
                self.put_tombstone(key, Cause::Removed);
            }
            if presence == Presence::Offered {
                self.refused_files.insert(key, entry.file);
            }
            return;
        }
        if entry.kind == FileKind::Collection {
            let has_moved_member = presence != Presence::Absent && storage.has_moved_member(hash);
            if presence != Presence::Absent {
                let is_held =
                    has_moved_member && !was_released && !self.replaces_released_edition(&entry);
                entry.rename_digest = is_held.into();
            }
            entry.visibility = self.restrict_collection(&entry, is_unknown || has_moved_member);
        } else if entry.kind == FileKind::Catalog && presence != Presence::Absent {
            entry.rename_digest = (!was_released && storage.has_moved_member(hash)).into();
        }
        if entry.visibility == Visibility::Excluded {
            entry.set_pinned(false);
        }
        // Otherwise the file would appear at the moment of its return, which shows the user online.
        if !entry.is_releasable() && !was_released && entry.timing == Timing::Immediate {
            entry.timing = Timing::Scheduled;
        }
        if has_new_embargo {
            self.put_entry(key, ManifestEntry { timing: Timing::Scheduled, ..entry });
        } else if is_new {
            self.put_entry(key, entry);
        } else {
            self.modify_entry(key, |old| *old = entry);
        }
        self.set_presence(key, presence);
    }

    /// Returns the visible entry of `file`, which replaces `old`.
    fn describe_file(
        &mut self,
        storage: &impl DepositorStorage,
        file: LibraryFile,
        old: Option<ManifestEntry>,
    ) -> ManifestEntry {
        let has_hidden_directory =
            file.kind == FileKind::Recording && storage.has_hidden_directory(&file);
        let directory = storage.find_directory(&file).filter(|_| !file.file.directory.is_empty());
        let release_time =
            storage.find_release_time(&file).filter(|_| file.kind == FileKind::Recording);
        let mut entry = build_entry(&self.keys, file, 0);
        if entry.is_redirect() {
            entry.members.retain(|key| self.continues_released_link(storage, key));
        }
        entry.release_unix_s = release_time.map(|time| time.unix_s);
        entry.directory_tag = directory.map_or(0, |path| self.keys.compute_directory_tag(&path));
        if has_hidden_directory {
            entry.directory_names = DirectoryNames::Hidden;
        }
        let was_released = |key| self.slots.get(key).is_some_and(|slot| slot.record.was_released);
        let is_unconditional =
            |old: &ManifestEntry| old.timing == Timing::Replacement && old.replaced_keys.is_empty();
        if entry.replaced_keys.iter().any(was_released)
            || old.as_ref().is_some_and(is_unconditional)
        {
            entry.replaced_keys.clear();
        }
        let Some(old) = old else {
            entry.order = self.take_order();
            if entry.kind == FileKind::Collection {
                entry.directory_names = self.find_directory_names(storage, &entry);
                let members = entry.members.iter().filter_map(|key| self.slots.get(key));
                let waiting =
                    members.filter(|slot| !slot.record.was_released).filter_map(Slot::entry);
                entry.release_unix_s = waiting.filter_map(|member| member.release_unix_s).max();
            } else if entry.kind == FileKind::Recording {
                self.inherit_release_position(storage, &mut entry);
            }
            return entry;
        };
        if entry.is_list() {
            entry.directory_names = old.directory_names;
        } else {
            self.record_rename(&old.file.to_file_info(), &entry.file.to_file_info());
        }
        ManifestEntry {
            order: old.order,
            timing: old.timing.max(entry.timing),
            release_unix_s: entry.release_unix_s.max(old.release_unix_s),
            replaced_keys: if entry.timing == Timing::Replacement {
                entry.replaced_keys
            } else {
                old.replaced_keys
            },
            pin_change_count: old.pin_change_count,
            rename_digest: old.rename_digest,
            ..entry
        }
    }

    /// Makes the new `entry` a correction if it replaces a released recording at its location, and
    /// gives it the order of a waiting one. A recording that has only moved is not replaced.
    fn inherit_release_position(&self, storage: &impl DepositorStorage, entry: &mut ManifestEntry) {
        let location = self.keys.open_location(&entry.sealed_location);
        for (slot, old) in self.iter_recordings_at(entry.sealed_location.get_nonce()) {
            if matches!(storage.look_up_file(&old.file.hash, &location), LibraryState::Offered(_)) {
                continue;
            }
            if slot.record.was_released || old.timing == Timing::Correction {
                entry.timing = entry.timing.max(Timing::Correction);
            } else {
                entry.order = entry.order.min(old.order);
            }
        }
    }
}
