//! What a custodian does for each request of its depositor.

use std::collections::BTreeSet;
use std::ops::Bound;

use vesna_proto::{ContentHash, tree};

use super::account::{Account, HeldRow};
use super::inventory::{Inventory, PartialCopy, Slot, compute_footprint, measure_row};
use crate::manifest::{Cause, MAX_ROW_COUNT, Row, RowKey, Tag, Timing, Visibility};
use crate::message::{Chunk, ListedRow, MAX_BATCH_FILE_COUNT, Refusal, Update, collect_page};
use crate::schedule::{ClockReading, ReleaseClock};
use crate::{CustodianStorage, IncomingFile};

/// A manifest gets no new visible entry beyond this length, plus the quota's share below.
const BASE_MANIFEST_BYTES: u64 = 16 << 20;
const QUOTA_BYTES_PER_MANIFEST_BYTE: u64 = 64;

/// The largest list that a reader accepts, in bytes.
const MAX_LIST_SIZE: u64 = 8 << 20;

impl Inventory {
    pub(super) fn list_page(&self, after: Option<RowKey>) -> Vec<ListedRow> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        collect_page(self.slots.range((start, Bound::Unbounded)).map(|(_, slot)| ListedRow {
            row: slot.held.row.clone(),
            tag: slot.held.tag,
            status: slot.get_status(),
        }))
    }

    /// Applies `update`, whose base is the current version. What it hides is no longer served even
    /// if the disk fails.
    pub(super) fn apply_update(
        &mut self,
        storage: &mut impl CustodianStorage,
        reading: ClockReading,
        update: Update,
    ) -> Result<(), Refusal> {
        self.validate_update(&update)?;
        let mut account = Account { head: Some(update.head), ..self.account.clone() };
        let schedule = update.head.head.settings.schedule;
        let has_new_schedule = account.schedule != schedule;
        if has_new_schedule {
            account.schedule = schedule;
            account.clock = ReleaseClock::default();
            account.clock.record_reading(schedule, reading);
        }
        let unlisted_keys = update.deleted_hashes.iter().map(RowKey::from_unlisted_hash);
        let mut deleted_keys = Vec::from_iter(unlisted_keys.filter(|key| self.is_unlisted(key)));
        let mut changes = Vec::from_iter(deleted_keys.iter().map(|&key| (key, None)));
        let mut hidden_keys = deleted_keys.clone();
        for key in update.hidden_hashes.iter().map(RowKey::from_unlisted_hash) {
            if self.is_unlisted(&key) {
                let mut slot = self.slots[&key].clone();
                if let Some(entry) = slot.held.row.entry_mut() {
                    entry.visibility = Visibility::Missing;
                }
                hidden_keys.push(key);
                changes.push((key, Some(slot)));
            }
        }
        let mut restricted_keys = Vec::new();
        for (row, tag) in update.rows {
            // The entry replaces the unlisted row of its copy, if there is one.
            let old_key = row.entry().and_then(|entry| self.keys_by_hash.get(&entry.file.hash));
            let old_key = old_key.copied().unwrap_or(row.key);
            if old_key != row.key {
                changes.push((old_key, None));
            }
            // The depositor has hashed only the files that were reported as stored. Any other
            // copy has appeared since, and becomes an unlisted one.
            let is_stored = self.slots.get(&old_key).is_some_and(|slot| slot.is_stored);
            let is_deleted = row.entry().is_none() && (is_stored || !row.has_cause(Cause::Ended));
            let mut slot = self.build_slot(old_key, row, tag);
            let old = self.slots.get(&old_key).map(|slot| &slot.held);
            if is_deleted {
                deleted_keys.push(old_key);
                let old_hash = old.and_then(|old| Some(old.row.entry()?.file.hash));
                let old_hash = old_hash.filter(|_| !self.has_disk);
                slot.held.undeleted_hash = old_hash.or(old.and_then(|old| old.undeleted_hash));
            } else if old.is_some_and(|old| {
                old.row.is_visible()
                    && slot.held.row.entry().is_some()
                    && (!slot.held.row.is_visible() || old.row.epoch != slot.held.row.epoch)
            }) {
                self.unmarked_keys.insert(old_key);
                restricted_keys.push(old_key);
            }
            if !slot.held.row.is_visible() || !slot.held.is_released {
                hidden_keys.push(old_key);
            }
            changes.push((slot.held.key(), Some(slot)));
        }
        let is_closing = account.is_closed() && !self.account.is_closed();
        self.mark_hidden_copies(storage);
        // The copies go first: that frees a full disk, and a crash leaves none without its entry.
        let result = self
            .delete_copies(storage, &deleted_keys)
            .and_then(|()| Ok(self.commit_changes(storage, account, changes)?));
        if result.is_err() {
            if is_closing {
                hidden_keys = self.slots.keys().copied().collect();
                self.unmarked_keys.extend(&hidden_keys);
            }
            self.unmarked_keys.extend(deleted_keys);
            for key in hidden_keys.into_iter().chain(restricted_keys) {
                self.modify_slot(storage, key, |slot| slot.is_suspended = true);
                self.suspended_keys.insert(key);
            }
            return result;
        }
        self.unmarked_keys.retain(|key| self.slots.get(key).is_some_and(|slot| slot.is_suspended));
        if has_new_schedule {
            self.overdue_batch = None;
        }
        if update.ends_suspension {
            self.unmarked_keys.clear();
            // A depositor that is old too has a lower generation. After a failure, the next opening
            // suspends these copies until it connects again.
            if self.max_hidden_generation > self.account.get_generation() {
                storage
                    .mark_copies(self.id, &self.list_stored_hashes(&self.suspended_keys), 0)
                    .ok();
            }
            for key in std::mem::take(&mut self.suspended_keys) {
                self.modify_slot(storage, key, |slot| slot.is_suspended = false);
            }
        }
        Ok(())
    }

    /// Starts the copies of `keys` that fit into the quota and into `limit_bytes`.
    pub(super) fn start_files(
        &mut self,
        storage: &mut impl CustodianStorage,
        keys: &[RowKey],
        limit_bytes: u64,
    ) -> Result<Vec<Result<u32, Refusal>>, Refusal> {
        if keys.len() > MAX_BATCH_FILE_COUNT || BTreeSet::from_iter(keys).len() < keys.len() {
            return Err(Refusal::InvalidRequest);
        }
        if !self.has_disk {
            return Err(Refusal::DiskError);
        }
        let limit_bytes = limit_bytes.min(self.account.quota_bytes);
        let mut free_bytes = limit_bytes.saturating_sub(self.used_bytes);
        let mut results = Vec::new();
        let mut indexes = Vec::new();
        let mut files = Vec::new();
        for (index, key) in keys.iter().enumerate() {
            let slot = self.slots.get(key).filter(|slot| !slot.is_stored);
            let entry =
                slot.and_then(|slot| slot.held.row.entry()).ok_or(Refusal::InvalidRequest)?;
            let (hash, size) = (entry.file.hash, entry.file.size);
            if let Some(rest_bytes) = free_bytes.checked_sub(compute_footprint(size)) {
                free_bytes = rest_bytes;
                indexes.push(index);
                let may_use_reserve = entry.is_replacement() && size <= MAX_LIST_SIZE;
                files.push(IncomingFile { hash, size, may_use_reserve });
                results.push(Err(Refusal::DiskFull));
            } else {
                results.push(Err(Refusal::QuotaExceeded));
            }
        }
        self.partial_copies.clear();
        self.prune_partial_copies(storage, &files, free_bytes)?;
        let chunk_sets = match storage.start_files(self.id, &files).map_err(Refusal::from) {
            Err(Refusal::DiskFull) => Vec::new(),
            result => result?,
        };
        for ((index, file), chunks) in indexes.into_iter().zip(files).zip(chunk_sets) {
            let absent_run = chunks.find_absent_run(0, 1);
            results[index] = Ok(absent_run.map_or(tree::count_chunks(file.size), |run| run.start));
            self.partial_copies.insert(keys[index], PartialCopy { file, chunks });
        }
        Ok(results)
    }

    /// Verifies and stores `chunks`. It ignores those of a file that is no longer started.
    pub(super) fn write_chunks(
        &mut self,
        storage: &mut impl CustodianStorage,
        chunks: &[Chunk],
    ) -> Result<(), Refusal> {
        for Chunk { key, index, encoded_chunk } in chunks {
            let Some(copy) = self.partial_copies.get_mut(key) else { continue };
            tree::verify_chunk(&copy.file.hash, copy.file.size, *index, encoded_chunk)
                .or(Err(Refusal::InvalidRequest))?;
            if !copy.chunks.contains(*index) {
                storage.write_file_chunk(self.id, &copy.file, *index, encoded_chunk)?;
                copy.chunks.insert(*index);
            }
        }
        Ok(())
    }

    /// Completes those of the started copies `keys` that have all their chunks.
    pub(super) fn commit_files(
        &mut self,
        storage: &mut impl CustodianStorage,
        keys: &[RowKey],
    ) -> Result<(), Refusal> {
        let mut complete_keys = Vec::new();
        let mut files = Vec::new();
        for key in keys {
            let copy = self.partial_copies.remove(key);
            if copy.is_some_and(|copy| copy.chunks.count_absent() == 0)
                && let Some(entry) = self.slots.get(key).and_then(|slot| slot.held.row.entry())
            {
                complete_keys.push(*key);
                files.push(entry.file.to_file_info());
            }
        }
        if let Err(error) = storage.commit_files(self.id, &files) {
            // Some of the copies may be complete.
            self.close_copies(storage);
            self.refresh_copies(storage);
            return Err(error.into());
        }
        for key in complete_keys {
            self.modify_slot(storage, key, |slot| slot.is_stored = true);
        }
        Ok(())
    }

    /// Returns the encoded chunk `index` of the stored copy of `hash`.
    pub(super) fn read_chunk(
        &self,
        storage: &mut impl CustodianStorage,
        hash: &ContentHash,
        index: u32,
    ) -> Result<Vec<u8>, Refusal> {
        let slot = self.keys_by_hash.get(hash).map(|key| &self.slots[key]);
        match slot.filter(|slot| slot.is_stored).and_then(|slot| slot.held.row.entry()) {
            Some(entry) if index < tree::count_chunks(entry.file.size) => {
                Ok(storage.read_file_chunk(self.id, hash, index)?)
            }
            _ => Err(Refusal::InvalidRequest),
        }
    }

    /// Deletes the partial copies beside `started` that the manifest does not show, or that exceed
    /// `free_bytes`. The others resume in a later batch, whatever is refused or urgent meanwhile.
    fn prune_partial_copies(
        &self,
        storage: &mut impl CustodianStorage,
        started: &[IncomingFile],
        mut free_bytes: u64,
    ) -> Result<(), Refusal> {
        let mut hashes = Vec::new();
        for (hash, size) in storage.list_partial_copies(self.id) {
            if started.iter().any(|file| file.hash == hash) {
                continue;
            }
            let slot = self.keys_by_hash.get(&hash).map(|key| &self.slots[key]);
            match free_bytes.checked_sub(compute_footprint(size)) {
                Some(rest_bytes) if slot.is_some_and(|slot| slot.held.row.is_visible()) => {
                    free_bytes = rest_bytes;
                }
                _ => hashes.push(hash),
            }
        }
        Ok(hashes.iter().try_for_each(|hash| storage.delete_partial_copy(self.id, hash))?)
    }

    fn is_unlisted(&self, key: &RowKey) -> bool {
        self.slots.get(key).is_some_and(|slot| slot.held.tag.is_none())
    }

    /// Checks that each hash keeps one row and one size, and that the manifest stays bounded.
    fn validate_update(&self, update: &Update) -> Result<(), Refusal> {
        let mut keys = BTreeSet::new();
        let mut hashes = BTreeSet::from_iter(&update.deleted_hashes);
        let mut is_valid = update.head.head.settings.schedule.is_valid();
        is_valid &= update.hidden_hashes.iter().all(|hash| hashes.insert(hash));
        let mut new_bytes = self.manifest_bytes;
        let mut has_addition = false;
        for (row, _) in &update.rows {
            is_valid &= keys.insert(row.key) && !self.is_unlisted(&row.key);
            let old_row = self.slots.get(&row.key).map(|slot| &slot.held.row);
            new_bytes =
                (new_bytes + measure_row(row)).saturating_sub(old_row.map_or(0, measure_row));
            has_addition |= old_row.is_none() && row.is_visible();
            let Some(entry) = row.entry() else { continue };
            let copy_key = self.keys_by_hash.get(&entry.file.hash);
            let old_entries = [old_row, copy_key.map(|key| &self.slots[key].held.row)];
            is_valid &= entry.is_valid()
                && hashes.insert(&entry.file.hash)
                && copy_key.is_none_or(|key| *key == row.key || self.is_unlisted(key))
                && old_entries.into_iter().flatten().filter_map(Row::entry).all(|old| {
                    old.file.hash == entry.file.hash && old.file.size == entry.file.size
                });
        }
        if !is_valid {
            return Err(Refusal::InvalidRequest);
        }
        // Withdrawals may use twice the limit, so a manifest that is full of entries still takes them.
        let share = if has_addition { 2 } else { 1 };
        let max_bytes =
            2 * (BASE_MANIFEST_BYTES + self.account.quota_bytes / QUOTA_BYTES_PER_MANIFEST_BYTE);
        let new_row_count = keys.iter().filter(|key| !self.slots.contains_key(key)).count();
        let is_too_long = new_bytes > self.manifest_bytes && new_bytes > max_bytes / share;
        let has_too_many_rows =
            new_row_count > 0 && self.slots.len() + new_row_count > MAX_ROW_COUNT / share as usize;
        if is_too_long || has_too_many_rows {
            return Err(Refusal::QuotaExceeded);
        }
        Ok(())
    }

    /// Returns the slot of `row`, which replaces the slot `old_key`.
    fn build_slot(&self, old_key: RowKey, row: Row, tag: Tag) -> Slot {
        let old = self.slots.get(&old_key);
        let was_released =
            old.is_some_and(|old| old.held.is_released && old.held.row.epoch == row.epoch);
        let is_released = match row.entry() {
            Some(entry) => was_released || entry.timing == Timing::Released,
            // A replacement depends on the release of its predecessor, and of a member that was given up.
            None => was_released,
        };
        let is_stored = row.entry().is_some() && old.is_some_and(|old| old.is_stored);
        Slot {
            held: HeldRow { row, tag: Some(tag), is_released, undeleted_hash: None },
            is_stored,
            is_suspended: false,
        }
    }

    /// Deletes the copies of the entries `keys`. Those on an absent disk are deleted when it returns.
    fn delete_copies(
        &mut self,
        storage: &mut impl CustodianStorage,
        keys: &[RowKey],
    ) -> Result<(), Refusal> {
        let entries = keys.iter().filter_map(|key| self.slots.get(key)?.held.row.entry());
        let hashes = Vec::from_iter(entries.map(|entry| entry.file.hash));
        if hashes.is_empty() || !self.has_disk {
            return Ok(());
        }
        storage.delete_files(self.id, &hashes)?;
        for &key in keys {
            self.partial_copies.remove(&key);
            self.modify_slot(storage, key, |slot| slot.is_stored = false);
        }
        Ok(())
    }
}
