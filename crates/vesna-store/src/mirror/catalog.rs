//! The complete copies in memory, indexed by position and term. It holds no name and no hash.

use std::collections::BTreeMap;
use std::time::SystemTime;

use vesna_proto::mirror::{Position, Region, StoredCopy, compute_footprint};
use vesna_proto::{FileInfo, Term};

use super::copy_file::CopyId;
use crate::library::term_index::{FileId, TermIndex};

#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub(super) id: CopyId,
    pub(super) position: Position,
    pub(super) size: u64,
    lease_start: SystemTime,
    /// The bytes served since then.
    served_bytes: u64,
}

impl Slot {
    pub(super) fn new(id: CopyId, file: &FileInfo, lease_start: SystemTime) -> Self {
        Self { id, position: (&file.hash).into(), size: file.size, lease_start, served_bytes: 0 }
    }

    pub(super) fn to_stored_copy(self, now: SystemTime) -> StoredCopy {
        let idle_time = now.duration_since(self.lease_start).unwrap_or_default();
        StoredCopy { position: self.position, size: self.size, idle_time }
    }
}

#[derive(Default)]
pub(super) struct Catalog {
    slots: Vec<Option<Slot>>,
    by_position: BTreeMap<Position, FileId>,
    by_term: TermIndex,
    used_bytes: u64,
    pub(super) is_loaded: bool,
}

impl Catalog {
    /// Adds a copy with the distinct `terms`, unless its position is taken. Returns whether it did.
    pub(super) fn insert(&mut self, slot: Slot, terms: &[Term]) -> bool {
        if self.by_position.contains_key(&slot.position) {
            return false;
        }
        let id = self.slots.len() as FileId;
        self.by_position.insert(slot.position, id);
        self.by_term.insert(id, terms.iter().copied());
        self.used_bytes += compute_footprint(slot.size);
        self.slots.push(Some(slot));
        true
    }

    pub(super) fn remove(&mut self, position: Position) -> Option<Slot> {
        let slot = self.slots[self.by_position.remove(&position)? as usize].take()?;
        self.used_bytes -= compute_footprint(slot.size);
        if self.slots.len() > 2 * self.by_position.len() {
            self.compact();
        }
        Some(slot)
    }

    fn compact(&mut self) {
        let mut next_ids = 0..;
        let new_ids: Vec<_> =
            self.slots.iter().map(|slot| slot.and_then(|_| next_ids.next())).collect();
        self.by_term.renumber(&new_ids);
        self.slots.retain(Option::is_some);
        self.by_position = self.slots.iter().flatten().map(|slot| slot.position).zip(0..).collect();
    }

    pub(super) fn get(&self, position: Position) -> Option<Slot> {
        self.slots[*self.by_position.get(&position)? as usize]
    }

    /// Returns the number and the footprint of the copies, once all are loaded.
    pub(super) fn get_totals(&self) -> Option<(u64, u64)> {
        self.is_loaded.then_some((self.by_position.len() as u64, self.used_bytes))
    }

    pub(super) fn find_in_region(&self, region: Region) -> impl Iterator<Item = Slot> {
        self.by_position.range(region.to_range()).filter_map(|(_, &id)| self.slots[id as usize])
    }

    /// Returns the copies that have all of `terms`, from an index that `seed` selects.
    pub(super) fn find_by_terms(&self, terms: &[Term], seed: u64) -> impl Iterator<Item = Slot> {
        let end = self.slots.len() as FileId;
        let start = (seed % u64::from(end.max(1))) as FileId;
        (self.by_term.intersect(terms, start..end).chain(self.by_term.intersect(terms, 0..start)))
            .filter_map(|id| self.slots[id as usize])
    }

    /// Counts `len` served bytes, and returns whether they renew the copy's lease.
    pub(super) fn record_read(&mut self, position: Position, len: u64, now: SystemTime) -> bool {
        let id = self.by_position.get(&position);
        let Some(slot) = id.and_then(|&id| self.slots[id as usize].as_mut()) else { return false };
        slot.served_bytes += len;
        let is_renewed = slot.served_bytes >= slot.size;
        if is_renewed {
            (slot.lease_start, slot.served_bytes) = (now, 0);
        }
        is_renewed
    }
}
