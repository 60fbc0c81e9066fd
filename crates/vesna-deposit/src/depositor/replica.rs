//! A depositor's copy of one manifest, and what the custodian has confirmed of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileKind};

use crate::description::Description;
use crate::key::ManifestKeys;
use crate::location::Templates;
use crate::manifest::{
    Body, Cause, CopyStatus, Digest, Epoch, ManifestEntry, Phase, Row, RowKey, Settings, Tag,
    Timing,
};
use crate::{CustodianLink, DepositId, ManifestSecret};

/// What a depositor stores about one deposit, beside its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DepositHeader {
    pub(crate) custodian: CustodianLink,
    pub(crate) phase: Phase,
    /// The highest generation that the custodian has had.
    pub(crate) generation: u64,
    /// The settings that the custodian last had.
    pub(crate) confirmed_settings: Option<Settings>,
    pub(crate) standing: Standing,
    /// Whether the custodian may have files that the records lack, as after a restore.
    pub(crate) is_list_lost: bool,
    /// Whether the padding after the last chunk has not ended.
    pub(crate) is_padding: bool,
    /// How often the user has opened or closed the deposit, by which a restore finds the later state.
    #[serde(default)]
    pub(crate) choice_count: u64,
}

/// What the custodian last said about the deposit as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It has never accepted it.
    Requested,
    Accepted,
    /// The deposit is closed, and keeps copies of which the library has no intact one.
    Retained,
    /// It no longer has the deposit.
    Deleted,
}

impl DepositHeader {
    pub(crate) fn new(custodian: CustodianLink, phase: Phase) -> Self {
        Self {
            custodian,
            phase,
            generation: 0,
            confirmed_settings: None,
            standing: Standing::Requested,
            is_list_lost: false,
            is_padding: false,
            choice_count: 0,
        }
    }
}

/// What a depositor stores about one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "crate::encoding::compact")]
    pub(crate) row: Row,
    /// The row that the custodian last had under this key.
    pub(crate) remote: Option<RemoteRow>,
    /// Whether the custodian was told the hash. Only then may a claim of a copy affect this record.
    pub(crate) was_disclosed: bool,
    /// Whether the custodian has had a copy, which an absent disk may still have.
    pub(crate) was_stored: bool,
    /// Whether any custodian has released it in this epoch.
    pub(crate) was_released: bool,
    /// Whether the tombstone is newer than the restore that has lost the list, and so than any row of
    /// the custodian's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_newer_than_restore: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RemoteRow {
    pub(crate) tag: Tag,
    pub(crate) status: CopyStatus,
}

impl Record {
    /// Returns the key under which the record is stored.
    pub fn key(&self) -> RowKey {
        self.row.key
    }

    /// Returns whether the file has left the manifest.
    pub(crate) fn is_tombstone(&self) -> bool {
        self.row.entry().is_none()
    }

    /// Returns the hash of the edition, if a withdrawal has signed it and the custodian lacks it.
    pub fn get_unstored_replacement(&self) -> Option<ContentHash> {
        let entry = self.row.entry().filter(|entry| entry.timing == Timing::Replacement)?;
        (!self.was_stored).then_some(entry.file.hash)
    }

    pub(crate) fn new(key: RowKey, body: Body) -> Self {
        let row = Row { key, epoch: Epoch::default(), revision: 1, body, was_disclosed: false };
        Self {
            row,
            remote: None,
            was_disclosed: false,
            was_stored: false,
            was_released: false,
            is_newer_than_restore: false,
        }
    }

    pub(super) fn get_status(&self) -> CopyStatus {
        self.remote.map(|remote| remote.status).unwrap_or_default()
    }
}

/// Whether the library can read a file now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Presence {
    Offered,
    Superseded,
    Absent,
}

#[derive(Clone)]
pub(super) struct Slot {
    pub(super) record: Record,
    pub(super) tag: Tag,
    pub(super) presence: Presence,
}

impl Slot {
    pub(super) fn entry(&self) -> Option<&ManifestEntry> {
        self.record.row.entry()
    }

    /// Returns whether the custodian has this version of the row.
    pub(super) fn is_confirmed(&self) -> bool {
        self.record.remote.is_some_and(|remote| remote.tag == self.tag)
    }

    /// Returns whether the custodian has released this version of the row. The status of another
    /// version may belong to an earlier epoch.
    pub(super) fn is_release_confirmed(&self) -> bool {
        self.is_confirmed() && self.record.get_status().is_released
    }

    fn get_unsent_position(&self) -> Option<(Priority, u64, RowKey)> {
        if self.is_confirmed() {
            return None;
        }
        let Some(entry) = self.entry() else {
            return Some((Priority::Tombstone, 0, self.record.key()));
        };
        let priority = if !entry.is_releasable() {
            Priority::Hiding
        } else if self.record.remote.is_some() || is_urgent(entry) {
            Priority::Change
        } else {
            Priority::Addition
        };
        Some((priority, entry.order, self.record.key()))
    }

    fn get_upload_position(&self) -> Option<(u64, RowKey)> {
        let entry = self.entry().filter(|entry| entry.is_visible() && self.is_confirmed())?;
        let order = if is_urgent(entry) { 0 } else { entry.order };
        (!self.record.get_status().is_stored).then_some((order, self.record.key()))
    }

    /// Returns the nonce of a recording's location, and its key.
    fn get_recording_location(&self) -> Option<([u8; 12], RowKey)> {
        let entry = self.entry().filter(|entry| !entry.is_list())?;
        Some((entry.sealed_location.get_nonce()?, self.record.key()))
    }
}

/// The order in which rows are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    Tombstone,
    Hiding,
    Change,
    Addition,
}

#[derive(Clone)]
pub(super) struct Replica {
    pub(super) id: DepositId,
    pub(super) header: DepositHeader,
    pub(super) keys: ManifestKeys,
    /// Only [`Self::put_slot`] changes it, and keeps the fields below current.
    pub(super) slots: BTreeMap<RowKey, Slot>,
    pub(super) entry_count: usize,
    /// The digest of the rows that the custodian last had.
    pub(super) remote_digest: Digest,
    pub(super) unsent: BTreeSet<(Priority, u64, RowKey)>,
    /// The confirmed, visible entries that are not stored. Urgent ones have the order 0.
    pub(super) uploads: BTreeSet<(u64, RowKey)>,
    /// The collections, catalogs and statements, in their order.
    pub(super) editions: BTreeSet<(u64, RowKey)>,
    /// The shards that the library does not offer.
    pub(super) replaced_shards: BTreeSet<RowKey>,
    /// The key of each superseded edition's successor, and its own.
    pub(super) successions: BTreeSet<(RowKey, RowKey)>,
    recording_locations: BTreeSet<([u8; 12], RowKey)>,
    templates: Templates,
    pub(super) next_order: u64,
    pub(super) unsaved: BTreeSet<RowKey>,
    /// The number of changes to entries, which tells a session that there may be new work.
    pub(super) change_count: u64,
    /// The number of urgent entries that have joined `uploads`.
    pub(super) urgent_upload_count: u64,
    /// Whether an edition or a replaced shard has changed since [`Self::retire_lists`].
    pub(super) have_lists_changed: bool,
    /// The disclosed hashes of the copies that the custodian's manifest did not list at the last merge.
    pub(super) unlisted: BTreeMap<RowKey, ContentHash>,
    /// The custodian's descriptions of its other unlisted copies.
    pub(super) claims: BTreeMap<RowKey, Claim>,
    /// The files that the library offers, and that a withdrawal keeps out of the manifest.
    pub(super) refused_files: BTreeMap<RowKey, Description>,
}

impl Replica {
    pub(super) fn new(secret: &ManifestSecret, header: DepositHeader) -> Self {
        let id = header.custodian.key.to_id();
        Self {
            id,
            header,
            keys: ManifestKeys::derive(secret, id),
            slots: BTreeMap::new(),
            entry_count: 0,
            remote_digest: Digest::default(),
            unsent: BTreeSet::new(),
            uploads: BTreeSet::new(),
            editions: BTreeSet::new(),
            replaced_shards: BTreeSet::new(),
            successions: BTreeSet::new(),
            recording_locations: BTreeSet::new(),
            templates: Templates::default(),
            next_order: 1,
            unsaved: BTreeSet::new(),
            change_count: 0,
            urgent_upload_count: 0,
            have_lists_changed: false,
            unlisted: BTreeMap::new(),
            claims: BTreeMap::new(),
            refused_files: BTreeMap::new(),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.header.phase == Phase::Closed
    }

    pub(super) fn find_slot(&self, hash: &ContentHash) -> Option<&Slot> {
        self.slots.get(&self.keys.compute_row_key(hash))
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = (&Slot, &ManifestEntry)> {
        self.slots.values().filter_map(|slot| Some((slot, slot.entry()?)))
    }

    pub(super) fn iter_editions(&self) -> impl Iterator<Item = (&Slot, &ManifestEntry)> {
        let slots = self.editions.iter().map(|(_, key)| &self.slots[key]);
        slots.filter_map(|slot| Some((slot, slot.entry()?)))
    }

    /// Returns the keys of the rows to send whose priority is `priority`, in their order.
    pub(super) fn iter_unsent(&self, priority: Priority) -> impl Iterator<Item = RowKey> {
        let positions = self.unsent.range((priority, 0, RowKey([0; 16]))..);
        positions.take_while(move |position| position.0 == priority).map(|position| position.2)
    }

    /// Returns whether the custodian had a copy of `slot` when it last reported.
    pub(super) fn is_stored(&self, slot: &Slot) -> bool {
        slot.record.get_status().is_stored || self.unlisted.contains_key(&slot.record.key())
    }

    /// Returns the recordings that were last seen at the location with `nonce`.
    pub(super) fn iter_recordings_at(
        &self,
        nonce: Option<[u8; 12]>,
    ) -> impl Iterator<Item = (&Slot, &ManifestEntry)> {
        let locations = nonce.into_iter().flat_map(|nonce| {
            self.recording_locations.range((nonce, RowKey([0; 16]))..=(nonce, RowKey([0xff; 16])))
        });
        locations.map(|(_, key)| &self.slots[key]).filter_map(|slot| Some((slot, slot.entry()?)))
    }

    pub(super) fn take_order(&mut self) -> u64 {
        self.next_order += 1;
        self.next_order - 1
    }

    /// Stores `record` as it is, and keeps the presence of the one that it replaces.
    pub(super) fn put_record(&mut self, record: Record) {
        let old = self.slots.get(&record.key());
        if old.is_some_and(|old| old.record == record) {
            return;
        }
        let presence = old.map_or(Presence::Absent, |old| old.presence);
        self.unsaved.insert(record.key());
        self.put_slot(Slot { tag: self.keys.compute_row_tag(&record.row), record, presence });
    }

    /// Applies `modify` to the record `key`, if there is one. A change of its row gets a new revision.
    pub(super) fn modify_record(&mut self, key: RowKey, modify: impl FnOnce(&mut Record)) {
        let Some(old) = self.slots.get(&key) else { return };
        let mut record = old.record.clone();
        modify(&mut record);
        if record.row != old.record.row {
            record.row.revision = self.get_next_revision();
        }
        self.put_record(record);
    }

    pub(super) fn modify_entry(&mut self, key: RowKey, modify: impl FnOnce(&mut ManifestEntry)) {
        self.modify_record(key, |record| {
            if let Some(entry) = record.row.entry_mut() {
                modify(entry);
            }
        });
    }

    /// Replaces the row `key` by a tombstone, which is sent even if the row was one.
    pub(super) fn put_tombstone(&mut self, key: RowKey, cause: Cause) {
        let old = self.slots.get(&key).map(|slot| &slot.record);
        let mut record = Record::new(key, Body::Tombstone(cause));
        record.row.revision = self.get_next_revision();
        record.is_newer_than_restore = self.header.is_list_lost
            && old.is_none_or(|old| !old.row.has_cause(cause) || old.is_newer_than_restore);
        if let Some(old) = old {
            record.row.epoch = old.row.epoch;
            record.remote = old.remote;
            record.was_released = old.was_released;
            record.was_disclosed = old.was_disclosed;
            record.row.was_disclosed = old.was_disclosed;
        }
        self.put_record(record);
    }

    /// Replaces the tombstone `key`, or its absence, by `entry`.
    pub(super) fn put_entry(&mut self, key: RowKey, entry: ManifestEntry) {
        let mut record = Record::new(key, Body::Entry(entry.into()));
        record.row.revision = self.get_next_revision();
        if let Some(old) = self.slots.get(&key) {
            record.row.epoch = old.record.row.epoch;
            record.row.epoch.revival_count += 1;
            record.remote = old.record.remote;
            record.was_disclosed = old.record.was_disclosed;
            record.was_stored = old.record.get_status().is_stored;
        }
        self.put_record(record);
    }

    pub(super) fn set_presence(&mut self, key: RowKey, presence: Presence) {
        if let Some(slot) = self.slots.get(&key).filter(|slot| slot.presence != presence) {
            self.put_slot(Slot { presence, ..slot.clone() });
        }
    }

    pub(super) fn get_next_revision(&self) -> u64 {
        self.header.generation + 1
    }

    fn put_slot(&mut self, mut slot: Slot) {
        if let Some(ManifestEntry { sealed_location, file, .. }) = slot.record.row.entry_mut() {
            self.templates.compact_location(&self.keys.location, sealed_location, file);
        }
        let key = slot.record.key();
        let old = self.slots.remove(&key);
        let old_upload_position = old.as_ref().and_then(Slot::get_upload_position);
        if let Some(old) = &old {
            self.update_indexes(old, false);
        }
        self.update_indexes(&slot, true);
        if slot.get_upload_position() == Some((0, key)) && old_upload_position != Some((0, key)) {
            self.urgent_upload_count += 1;
        }
        if let Some(entry) = slot.entry() {
            self.next_order = self.next_order.max(entry.order + 1);
            self.change_count += 1;
        } else if old_upload_position.is_some() {
            // A backlog may have waited for this file.
            self.change_count += 1;
        }
        self.slots.insert(key, slot);
    }

    /// Adds `slot` to the indexes, or removes it.
    fn update_indexes(&mut self, slot: &Slot, is_added: bool) {
        let key = slot.record.key();
        if let Some(remote) = slot.record.remote {
            self.remote_digest.toggle_row(remote.tag, remote.status);
        }
        update_index(&mut self.unsent, slot.get_unsent_position(), is_added);
        update_index(&mut self.uploads, slot.get_upload_position(), is_added);
        update_index(&mut self.recording_locations, slot.get_recording_location(), is_added);
        if let Some(successor) = slot.record.row.get_successor() {
            update_index(&mut self.successions, Some((successor, key)), is_added);
            self.have_lists_changed = true;
        }
        let Some(entry) = slot.entry() else { return };
        self.entry_count = if is_added { self.entry_count + 1 } else { self.entry_count - 1 };
        match entry.kind {
            FileKind::Recording => {}
            FileKind::Shard if slot.presence == Presence::Offered => {}
            FileKind::Shard => {
                update_index(&mut self.replaced_shards, Some(key), is_added);
                self.have_lists_changed = true;
            }
            FileKind::Collection | FileKind::Catalog | FileKind::Statement => {
                update_index(&mut self.editions, Some((entry.order, key)), is_added);
                self.have_lists_changed = true;
            }
        }
    }
}

/// Returns whether `entry` overtakes the others. A shard does not, since the custodian would take a
/// member that it has no row for as another publisher's.
fn is_urgent(entry: &ManifestEntry) -> bool {
    matches!(entry.timing, Timing::Immediate | Timing::Replacement)
        && entry.is_list()
        && entry.kind != FileKind::Shard
}

fn update_index<T: Ord>(index: &mut BTreeSet<T>, position: Option<T>, is_added: bool) {
    let Some(position) = position else { return };
    if is_added {
        index.insert(position);
    } else {
        index.remove(&position);
    }
}

/// A custodian's unauthenticated description of a copy.
#[derive(Clone)]
pub(super) struct Claim {
    pub(super) file: Description,
    pub(super) kind: FileKind,
    pub(super) is_visible: bool,
    pub(super) is_released: bool,
}
