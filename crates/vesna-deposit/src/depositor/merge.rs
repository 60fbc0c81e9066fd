//! How a depositor reconciles its manifest with the custodian's, when either may be old or empty.
//!
//! A row that one side lacks is taken from the other. Of two versions the later one wins, except
//! that an unconfirmed withdrawal or hiding always does. The library is applied afterwards.

use std::collections::BTreeMap;

use vesna_proto::FileKind;

use super::replica::{Claim, Presence, Record, RemoteRow, Replica, Slot, Standing};
use crate::manifest::{
    Body, Cause, CopyStatus, Epoch, ManifestEntry, Row, RowKey, Tag, Timing, Visibility,
};
use crate::message::ListedRow;

impl Replica {
    /// Merges the custodian's whole manifest, whose tags are verified. `is_entry` is whether it is an
    /// entry friend, and so gets every entry of an open deposit.
    pub(super) fn merge_rows(&mut self, listed_rows: Vec<ListedRow>, is_entry: bool) {
        let mut remote_rows = BTreeMap::new();
        let mut unlisted_rows = Vec::new();
        for ListedRow { row, tag, status } in listed_rows {
            match tag {
                Some(tag) => _ = remote_rows.insert(row.key, (row, RemoteRow { tag, status })),
                None => unlisted_rows.push((row, status)),
            }
        }
        self.reorder_new_entries(&remote_rows);
        let lost_keys = self.slots.keys().filter(|key| !remote_rows.contains_key(key));
        for key in Vec::from_iter(lost_keys.copied()) {
            self.modify_record(key, |record| record.remote = None);
        }
        for (key, (remote_row, remote)) in remote_rows {
            let local = self.slots.get(&key);
            let mut row = match local {
                Some(local) if self.may_be_undone(local, &remote_row) => {
                    let mut row = remote_row.clone();
                    row.entry_mut().into_iter().for_each(ManifestEntry::mark_withdrawn);
                    row
                }
                Some(local) => merge_row(local, &remote_row),
                None => remote_row.clone(),
            };
            let was_disclosed = local.is_some_and(|local| local.record.was_disclosed)
                || remote_row.was_disclosed
                || remote_row.entry().is_some();
            row.was_disclosed = was_disclosed && row.entry().is_none();
            // An old state has stamped its changes with an old generation.
            if row != remote_row
                && local.is_some_and(|slot| !slot.is_confirmed() || slot.record.row != row)
            {
                row.revision = self.get_next_revision();
            }
            let is_same_life = |other: &Row| {
                other.epoch == row.epoch && other.entry().is_some() && row.entry().is_some()
            };
            let local = local.map(|slot| &slot.record).filter(|local| is_same_life(&local.row));
            let was_released = local.is_some_and(|local| local.was_released)
                || (remote.status.is_released && is_same_life(&remote_row));
            let was_stored = local.is_some_and(|local| local.was_stored)
                || (remote.status.is_stored && row.entry().is_some());
            let remote = Some(remote);
            self.put_record(Record {
                row,
                remote,
                was_disclosed,
                was_stored,
                was_released,
                is_newer_than_restore: false,
            });
        }
        self.unlisted.clear();
        self.claims.clear();
        let is_current_entry = is_entry && !self.is_closed();
        // A backup from before manifests has no record of the files, so the first list stands for one.
        let is_first_list =
            is_current_entry && self.header.is_list_lost && self.header.generation == 0;
        unlisted_rows.sort_by_key(|(row, _)| row.entry().map(|entry| entry.order));
        for (row, status) in unlisted_rows {
            let Body::Entry(entry) = row.body else { continue };
            let key = self.keys.compute_row_key(&entry.file.hash);
            let was_disclosed = self.slots.get(&key).is_some_and(|slot| slot.record.was_disclosed);
            if was_disclosed || is_first_list || (is_current_entry && self.has_entry(&key)) {
                self.import_unlisted_copy(*entry, status.is_released);
            } else {
                let (is_visible, is_released) = (entry.is_visible(), status.is_released);
                let ManifestEntry { file, kind, .. } = *entry;
                self.claims.insert(key, Claim { file, kind, is_visible, is_released });
            }
        }
        if is_first_list {
            self.header.generation = 1;
        }
        self.repeat_releases();
    }

    /// Returns whether `local` is an unconfirmed withdrawal from a backup, and a command has shared
    /// the file again in `remote`. Either may be the later one, so the copy is hidden and kept.
    fn may_be_undone(&self, local: &Slot, remote: &Row) -> bool {
        let Record { row, is_newer_than_restore, .. } = &local.record;
        self.header.is_list_lost
            && !is_newer_than_restore
            && !local.is_confirmed()
            && row.has_cause(Cause::Withdrawn)
            && remote.entry().is_some()
            && remote.epoch.readmission_count > row.epoch.readmission_count
    }

    /// Records that the custodian has stored the row `key` with `tag`.
    pub(super) fn confirm_row(&mut self, key: RowKey, tag: Tag) {
        let is_sent_entry =
            self.slots.get(&key).is_some_and(|slot| slot.tag == tag && slot.entry().is_some());
        self.unlisted.remove(&key);
        if is_sent_entry {
            self.claims.remove(&key);
        }
        self.modify_record(key, |record| {
            record.was_disclosed |= is_sent_entry;
            record.remote = Some(RemoteRow { tag, status: record.get_status() });
        });
    }

    /// Records the status of the row that the custodian was known to have under `key`.
    pub(super) fn record_status(&mut self, key: RowKey, status: CopyStatus) {
        self.modify_record(key, |record| {
            if let Some(remote) = &mut record.remote {
                remote.status = status;
                record.was_stored |= status.is_stored && record.row.entry().is_some();
            }
        });
        self.record_release(key);
    }

    /// Takes over a release of `key`.
    pub(super) fn record_release(&mut self, key: RowKey) {
        if self.slots.get(&key).is_some_and(Slot::is_release_confirmed) {
            self.modify_record(key, |record| record.was_released = true);
        }
    }

    /// Records that the custodian has no deposit. A closed one then needs no entries.
    ///
    /// An open one keeps `was_stored`: the custodian may have lost only its state, and not the copies.
    pub(super) fn record_deletion(&mut self) {
        if self.header.standing != Standing::Requested || self.is_closed() {
            self.header.standing = Standing::Deleted;
        }
        self.header.is_list_lost = false;
        self.header.is_padding = false;
        self.header.confirmed_settings = None;
        self.unlisted.clear();
        self.claims.clear();
        for key in Vec::from_iter(self.slots.keys().copied()) {
            if self.is_closed() && !self.slots[&key].record.is_tombstone() {
                self.put_tombstone(key, Cause::Ended);
            }
            self.modify_record(key, |record| record.remote = None);
        }
        self.repeat_releases();
    }

    /// Marks the files that were released, and that the custodian no longer knows to be.
    fn repeat_releases(&mut self) {
        let slots = self.slots.values();
        let slots = slots.filter(|slot| slot.record.was_released && !slot.is_release_confirmed());
        for key in Vec::from_iter(slots.map(|slot| slot.record.key())) {
            self.modify_entry(key, |entry| entry.timing = Timing::Released);
        }
    }

    /// Moves the entries that this state has added behind the custodian's, which were added first.
    fn reorder_new_entries(&mut self, remote_rows: &BTreeMap<RowKey, (Row, RemoteRow)>) {
        let remote_entries = remote_rows.values().filter_map(|(row, _)| row.entry());
        let last_remote_order = remote_entries.map(|entry| entry.order).max().unwrap_or(0);
        let mut positions = Vec::new();
        for (slot, entry) in self.iter_entries().filter(|(slot, _)| !slot.is_confirmed()) {
            let row = &slot.record.row;
            if remote_rows.get(&row.key).is_none_or(|(remote, _)| remote.epoch != row.epoch) {
                positions.push((entry.order, row.key));
            }
        }
        positions.sort_unstable();
        self.next_order = self.next_order.max(last_remote_order + 1);
        if positions.first().is_some_and(|&(order, _)| order <= last_remote_order) {
            for (_, key) in positions {
                let order = self.take_order();
                self.modify_entry(key, |entry| entry.order = order);
            }
        }
    }

    /// Handles a copy that only the custodian's own, unauthenticated `entry` describes.
    ///
    /// One that has a command's tombstone gets deleted. Any other is kept, and no more visible than
    /// the custodian could make it by itself.
    pub(super) fn import_unlisted_copy(&mut self, entry: ManifestEntry, is_released: bool) {
        let key = self.keys.compute_row_key(&entry.file.hash);
        self.unlisted.insert(key, entry.file.hash);
        if self.slots.get(&key).is_none_or(|slot| slot.record.row.has_cause(Cause::Ended)) {
            let visibility = match entry.kind {
                FileKind::Recording | FileKind::Statement => entry.visibility,
                // Without its members, a list would outlive the withdrawal of one.
                FileKind::Collection | FileKind::Catalog | FileKind::Shard => Visibility::Excluded,
            };
            let order = self.take_order();
            self.put_entry(
                key,
                ManifestEntry {
                    visibility,
                    ..ManifestEntry::new(entry.file.to_file_info(), entry.kind, order)
                },
            );
        }
        self.modify_record(key, |record| {
            record.was_disclosed = true;
            if !record.is_tombstone() {
                record.was_stored = true;
                record.was_released |= is_released && record.row.epoch == Epoch::default();
            }
        });
    }
}

/// Returns the row that replaces `local` and `remote`.
fn merge_row(local: &Slot, remote: &Row) -> Row {
    let mut row = merge_versions(local, remote);
    let is_kept = |row: &Row| row.entry().is_some_and(|entry| entry.is_withdrawn);
    let local_row = &local.record.row;
    let readmission_order = local_row.epoch.readmission_count.cmp(&remote.epoch.readmission_count);
    // Like a tombstone, the withdrawal of a kept copy yields only to a later readmission.
    if (is_kept(local_row) && (!local.is_confirmed() || readmission_order.is_ge()))
        || (is_kept(remote) && readmission_order.is_le())
    {
        match &mut row.body {
            Body::Entry(entry) => entry.mark_withdrawn(),
            Body::Tombstone(cause) => *cause = Cause::Withdrawn,
        }
    }
    row
}

fn merge_versions(local: &Slot, remote: &Row) -> Row {
    let is_confirmed = local.is_confirmed();
    let was_sent = local.record.remote.is_some();
    let is_offered = local.presence == Presence::Offered;
    let local = &local.record.row;
    if local.has_cause(Cause::Ended) && remote.entry().is_some() {
        // The local copy may have been lost since it was hashed.
        return remote.clone();
    }
    if local.has_cause(Cause::Withdrawn) && !is_confirmed && get_rank(remote) > get_rank(local) {
        return Row { epoch: remote.epoch, ..local.clone() };
    }
    let mut row = if get_rank(remote) > get_rank(local) { remote.clone() } else { local.clone() };
    let Some(entry) = row.entry_mut() else { return row };
    if let Some(local_entry) = local.entry().filter(|_| !is_confirmed) {
        entry.visibility = entry.visibility.max(local_entry.visibility);
    }
    if let (Some(local_entry), Some(remote_entry)) = (local.entry(), remote.entry()) {
        if remote.revision >= local.revision {
            entry.visibility = entry.visibility.max(remote_entry.visibility);
        }
        if local.epoch == remote.epoch {
            entry.release_unix_s = local_entry.release_unix_s.max(remote_entry.release_unix_s);
            entry.pin_change_count =
                local_entry.pin_change_count.max(remote_entry.pin_change_count);
            if !is_confirmed && entry.rename_digest == 0 {
                entry.rename_digest = local_entry.rename_digest;
            }
            if !was_sent {
                entry.order = remote_entry.order;
            }
            if !was_sent && is_offered {
                // The library replaces this again, which shows whether the file was renamed.
                entry.file.clone_from(&remote_entry.file);
            }
            if !is_confirmed && entry.is_visible() {
                entry.timing = entry.timing.max(local_entry.timing);
            }
        }
    }
    row
}

/// Returns a value that is greater for a later version of a row.
pub(super) fn get_rank(row: &Row) -> impl Ord + use<> {
    let Epoch { readmission_count, revival_count } = row.epoch;
    let is_tombstone = row.entry().is_none();
    (readmission_count, row.has_cause(Cause::Withdrawn), revival_count, is_tombstone, row.revision)
}
