//! One deposit at its custodian: the manifest, what is released, and which copies are stored.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use vesna_proto::mirror::CopyState;
use vesna_proto::{ChunkSet, ContentHash, FileKind};

use super::DepositSummary;
use super::account::{Account, HeldRow};
use crate::encoding::encode_value;
use crate::manifest::{CopyStatus, Digest, ManifestEntry, Row, RowKey, Timing, Visibility};
use crate::message::Version;
use crate::{CustodianStorage, DepositId, IncomingFile, OpenCopy};

/// The most status changes of one report. The depositor lists the deposit to get any others.
const MAX_REPORTED_CHANGE_COUNT: usize = 50_000;

#[derive(Clone)]
pub(super) struct Slot {
    pub(super) held: HeldRow,
    pub(super) is_stored: bool,
    /// Whether an update that hides the row could not be saved, or is missing from an older state.
    pub(super) is_suspended: bool,
}

impl Slot {
    pub(super) fn get_status(&self) -> CopyStatus {
        CopyStatus { is_stored: self.is_stored, is_released: self.held.is_released }
    }

    /// Returns the entry, if it is visible and stored.
    pub(super) fn get_available_entry(&self) -> Option<&ManifestEntry> {
        let entry = self.held.row.entry()?;
        (entry.is_visible() && self.is_stored && !self.is_suspended).then_some(entry)
    }
}

/// A copy that has been started.
pub(super) struct PartialCopy {
    pub(super) file: IncomingFile,
    pub(super) chunks: ChunkSet,
}

pub(super) struct Inventory {
    pub(super) id: DepositId,
    pub(super) account: Account,
    /// Only [`Self::put_slot`] and [`Self::take_slot`] change it, and they keep the fields below current.
    pub(super) slots: BTreeMap<RowKey, Slot>,
    pub(super) keys_by_hash: BTreeMap<ContentHash, RowKey>,
    /// The available entries that are not released and have no time of their own, in their order.
    pub(super) waiting: BTreeSet<(u64, RowKey)>,
    /// Those of `waiting` that need no release time.
    pub(super) immediate: BTreeSet<(u64, RowKey)>,
    /// The other available entries that are not released, by their times.
    pub(super) timed: BTreeSet<(u64, RowKey)>,
    /// The available editions that are released.
    pub(super) served_editions: BTreeSet<RowKey>,
    /// The available shards that are released.
    pub(super) served_shards: BTreeSet<RowKey>,
    digest: Digest,
    unlisted_count: usize,
    stored_count: usize,
    /// The footprint of the stored copies.
    pub(super) used_bytes: u64,
    /// The encoded length of all rows.
    pub(super) manifest_bytes: u64,
    /// The rows whose status the depositor may not know.
    pub(super) unreported: BTreeSet<RowKey>,
    /// The rows that were suspended since the depositor last ended a suspension.
    pub(super) suspended_keys: BTreeSet<RowKey>,
    /// The rows that an unsaved update hides, and whose copies do not say so yet.
    pub(super) unmarked_keys: BTreeSet<RowKey>,
    /// The greatest generation that a copy is known to be marked with.
    pub(super) max_hidden_generation: u64,
    /// Whether the copies are open.
    pub(super) has_disk: bool,
    has_write_failed: bool,
    pub(super) partial_copies: BTreeMap<RowKey, PartialCopy>,
    /// The files of a batch that is due and delayed.
    pub(super) overdue_batch: Option<Vec<RowKey>>,
}

impl Inventory {
    pub(super) fn new(id: DepositId, account: Account) -> Self {
        Self {
            id,
            unreported: account.recent_releases.iter().copied().collect(),
            account,
            slots: BTreeMap::new(),
            keys_by_hash: BTreeMap::new(),
            waiting: BTreeSet::new(),
            immediate: BTreeSet::new(),
            timed: BTreeSet::new(),
            served_editions: BTreeSet::new(),
            served_shards: BTreeSet::new(),
            digest: Digest::default(),
            unlisted_count: 0,
            stored_count: 0,
            used_bytes: 0,
            manifest_bytes: 0,
            suspended_keys: BTreeSet::new(),
            unmarked_keys: BTreeSet::new(),
            max_hidden_generation: 0,
            has_disk: false,
            has_write_failed: false,
            partial_copies: BTreeMap::new(),
            overdue_batch: None,
        }
    }

    pub(super) fn load_row(&mut self, held: HeldRow) {
        self.put_slot(Slot { held, is_stored: false, is_suspended: false });
    }

    pub(super) fn get_version(&self) -> Version {
        Version {
            head: self.account.head,
            digest: self.digest,
            unlisted_count: self.unlisted_count,
        }
    }

    pub(super) fn build_summary(&self) -> DepositSummary {
        let is_unlisted = |(_, key): &(u64, RowKey)| self.slots[key].held.tag.is_none();
        DepositSummary {
            id: self.id,
            quota_bytes: self.account.quota_bytes,
            used_bytes: self.used_bytes,
            file_count: self.stored_count,
            is_paused: self.account.is_paused
                && self.unlisted_count > 0
                && self.waiting.iter().any(is_unlisted),
            is_available: self.has_disk && !self.has_write_failed,
        }
    }

    /// Returns the footprint of the complete and the partial copies.
    pub(super) fn sum_reserved_bytes(&self) -> u64 {
        let partial_copies = self.partial_copies.values();
        self.used_bytes + partial_copies.map(|copy| compute_footprint(copy.file.size)).sum::<u64>()
    }

    pub(super) fn may_have_copies(&mut self, storage: &mut impl CustodianStorage) -> bool {
        self.refresh_copies(storage);
        !self.has_disk || self.stored_count > 0
    }

    pub(super) fn take_status_changes(&mut self) -> Vec<(RowKey, CopyStatus)> {
        let keys = std::mem::take(&mut self.unreported).into_iter();
        let changes = keys.filter_map(|key| Some((key, self.slots.get(&key)?.get_status())));
        changes.take(MAX_REPORTED_CHANGE_COUNT).collect()
    }

    /// Opens the copies if they are closed or have changed. Returns whether they may have.
    pub(super) fn refresh_copies(&mut self, storage: &mut impl CustodianStorage) -> bool {
        let had_disk = self.has_disk;
        if had_disk && !storage.check_copies(self.id) {
            return false;
        }
        let result = storage.open_copies(self.id);
        self.has_disk = result.is_ok();
        if !had_disk && !self.has_disk {
            return false;
        }
        let mut copies = result.unwrap_or_default();
        if self.has_disk {
            self.finish_deletions(storage, &mut copies);
        }
        self.replace_copies(storage, copies);
        true
    }

    /// Repeats the writes that have failed, so that the deposit recovers without its depositor.
    pub(super) fn retry_writes(&mut self, storage: &mut impl CustodianStorage) {
        self.mark_hidden_copies(storage);
        if self.has_write_failed {
            // After a failure, the next check tries again.
            self.commit_changes(storage, self.account.clone(), Vec::new()).ok();
        }
    }

    /// Marks the copies of `unmarked_keys` as hidden by the next update. Until the state has that
    /// update, every opening suspends them, so neither a failed write nor an older database serves them.
    pub(super) fn mark_hidden_copies(&mut self, storage: &mut impl CustodianStorage) {
        let generation = self.account.get_generation().saturating_add(1);
        let hashes = self.list_stored_hashes(&self.unmarked_keys);
        if !hashes.is_empty() {
            self.max_hidden_generation = self.max_hidden_generation.max(generation);
            if storage.mark_copies(self.id, &hashes, generation).is_ok() {
                self.unmarked_keys.clear();
            }
        }
    }

    pub(super) fn list_stored_hashes(&self, keys: &BTreeSet<RowKey>) -> Vec<ContentHash> {
        let slots = keys.iter().filter_map(|key| self.slots.get(key)).filter(|slot| slot.is_stored);
        slots.filter_map(|slot| Some(slot.held.row.entry()?.file.hash)).collect()
    }

    /// Deletes from `copies` and from the disk those whose tombstones arrived while it was absent.
    fn finish_deletions(
        &mut self,
        storage: &mut impl CustodianStorage,
        copies: &mut Vec<OpenCopy>,
    ) {
        let mut hashes = BTreeSet::new();
        let mut changes = Vec::new();
        for (&key, slot) in &self.slots {
            if let Some(hash) = slot.held.undeleted_hash {
                hashes.insert(hash);
                let held = HeldRow { undeleted_hash: None, ..slot.held.clone() };
                changes.push((key, Some(Slot { held, ..slot.clone() })));
            }
        }
        // After a failure, the next opening tries again.
        if !hashes.is_empty()
            && storage.delete_files(self.id, &Vec::from_iter(hashes.clone())).is_ok()
        {
            copies.retain(|copy| !hashes.contains(&copy.file.hash));
            self.commit_changes(storage, self.account.clone(), changes).ok();
        }
    }

    /// Stops serving, until the next [`Self::refresh_copies`].
    pub(super) fn close_copies(&mut self, storage: &mut impl CustodianStorage) {
        self.has_disk = false;
        self.replace_copies(storage, Vec::new());
    }

    /// Saves `account` and `changes` in one transaction, and then applies them. `None` deletes a row.
    pub(super) fn commit_changes(
        &mut self,
        storage: &mut impl CustodianStorage,
        account: Account,
        changes: Vec<(RowKey, Option<Slot>)>,
    ) -> io::Result<()> {
        let rows = changes.iter().map(|(key, slot)| (*key, slot.as_ref().map(|slot| &slot.held)));
        let result = storage.save_account(self.id, &account, &Vec::from_iter(rows));
        self.has_write_failed = result.is_err();
        result?;
        let has_phase_changed = account.is_closed() != self.account.is_closed();
        self.account = account;
        for (key, slot) in changes {
            self.replace_slot(storage, key, slot);
        }
        if has_phase_changed {
            self.slots.values().for_each(|slot| self.update_serving(storage, slot));
        }
        Ok(())
    }

    /// Changes the slot `key` in memory only.
    pub(super) fn modify_slot(
        &mut self,
        storage: &mut impl CustodianStorage,
        key: RowKey,
        modify: impl FnOnce(&mut Slot),
    ) {
        if let Some(mut slot) = self.slots.get(&key).cloned() {
            modify(&mut slot);
            self.replace_slot(storage, key, Some(slot));
        }
    }

    /// Records that exactly `copies` are stored. One without an entry gets a hidden, unlisted row.
    fn replace_copies(&mut self, storage: &mut impl CustodianStorage, copies: Vec<OpenCopy>) {
        self.partial_copies.clear();
        let mut stored_keys = BTreeSet::new();
        let mut hidden_keys = BTreeSet::new();
        for OpenCopy { file, hidden_generation } in copies {
            let hash = file.hash;
            if !self.keys_by_hash.contains_key(&hash) {
                let kind = FileKind::from_name(&file.name);
                let entry = ManifestEntry {
                    visibility: Visibility::Missing,
                    ..ManifestEntry::new(file, kind, 0)
                };
                self.load_row(HeldRow::from_unlisted_entry(entry, false));
            }
            stored_keys.insert(self.keys_by_hash[&hash]);
            self.max_hidden_generation = self.max_hidden_generation.max(hidden_generation);
            if hidden_generation > self.account.get_generation() {
                hidden_keys.insert(self.keys_by_hash[&hash]);
            }
        }
        // The first opening after a start changes every status, but none that the depositor knows.
        let is_first_opening = self.stored_count == 0;
        let unreported = is_first_opening.then(|| self.unreported.clone());
        for key in Vec::from_iter(self.keys_by_hash.values().copied()) {
            self.modify_slot(storage, key, |slot| {
                slot.is_stored = stored_keys.contains(&key);
                slot.is_suspended |= hidden_keys.contains(&key);
            });
        }
        self.suspended_keys.extend(hidden_keys);
        if let Some(unreported) = unreported {
            self.unreported = unreported;
        }
    }

    fn replace_slot(
        &mut self,
        storage: &mut impl CustodianStorage,
        key: RowKey,
        new: Option<Slot>,
    ) {
        let old = self.take_slot(key);
        let old_entry = old.as_ref().and_then(|slot| slot.held.row.entry());
        if let Some(entry) = old_entry
            && new.as_ref().is_none_or(|slot| slot.held.row.entry().is_none())
        {
            storage.serve_file(self.id, &entry.file.hash, None);
        }
        if let Some(slot) = new {
            if slot.get_status() != old.as_ref().map(Slot::get_status).unwrap_or_default() {
                self.unreported.insert(key);
            }
            self.update_serving(storage, &slot);
            self.put_slot(slot);
        }
    }

    /// Applies the rule of what is served: visible, released and stored.
    fn update_serving(&self, storage: &mut impl CustodianStorage, slot: &Slot) {
        if let Some(entry) = slot.held.row.entry() {
            let is_served = slot.get_available_entry().is_some()
                && slot.held.is_released
                && !self.account.is_closed();
            let file = is_served.then(|| entry.file.to_file_info());
            let served = file.as_ref().map(|file| (file, entry.directory_tag));
            storage.serve_file(self.id, &entry.file.hash, served);
        }
    }

    fn put_slot(&mut self, slot: Slot) {
        let key = slot.held.key();
        match slot.held.tag {
            Some(tag) => self.digest.toggle_row(tag, slot.get_status()),
            None => self.unlisted_count += 1,
        }
        self.manifest_bytes += measure_row(&slot.held.row);
        if let Some(entry) = slot.held.row.entry() {
            self.keys_by_hash.insert(entry.file.hash, key);
            if slot.is_stored {
                self.stored_count += 1;
                self.used_bytes += compute_footprint(entry.file.size);
            }
        }
        if let Some(entry) = slot.get_available_entry().filter(|_| !slot.held.is_released) {
            if let Some(unix_s) = entry.release_unix_s {
                self.timed.insert((unix_s, key));
            } else {
                self.waiting.insert((entry.order, key));
                if entry.timing >= Timing::Immediate {
                    self.immediate.insert((entry.order, key));
                }
            }
        }
        match slot.get_available_entry().filter(|_| slot.held.is_released) {
            Some(entry) if entry.is_edition() => _ = self.served_editions.insert(key),
            Some(entry) if entry.kind == FileKind::Shard => _ = self.served_shards.insert(key),
            _ => {}
        }
        self.slots.insert(key, slot);
    }

    fn take_slot(&mut self, key: RowKey) -> Option<Slot> {
        let slot = self.slots.remove(&key)?;
        match slot.held.tag {
            Some(tag) => self.digest.toggle_row(tag, slot.get_status()),
            None => self.unlisted_count -= 1,
        }
        self.manifest_bytes -= measure_row(&slot.held.row);
        if let Some(entry) = slot.held.row.entry() {
            self.keys_by_hash.remove(&entry.file.hash);
            self.served_editions.remove(&key);
            self.served_shards.remove(&key);
            self.waiting.remove(&(entry.order, key));
            self.immediate.remove(&(entry.order, key));
            self.timed.remove(&(entry.release_unix_s.unwrap_or_default(), key));
            if slot.is_stored {
                self.stored_count -= 1;
                self.used_bytes -= compute_footprint(entry.file.size);
            }
        }
        Some(slot)
    }
}

/// Returns what a copy of `size` bytes counts toward a quota.
pub(super) fn compute_footprint(size: u64) -> u64 {
    CopyState::Offered.compute_footprint(size)
}

/// Returns the encoded length of `row`, in bytes.
pub(super) fn measure_row(row: &Row) -> u64 {
    encode_value(row).len() as u64
}
