//! Finds the slots of the offered files by their terms.
//!
//! It has only offered files, so a query never passes over a pending library or an absent disk.

use std::num::NonZeroU32;

use vesna_proto::Term;

use super::term_index::{FileId, TermIndex};

/// A slot's position in the file table.
pub(super) type SlotId = u32;

/// A slot gets a new [`FileId`] each time that it is inserted, since a [`TermIndex`] only appends.
#[derive(Default)]
pub(super) struct SearchIndex {
    terms: TermIndex,
    /// By [`FileId`].
    slot_ids: Vec<Option<SlotId>>,
    /// By [`SlotId`].
    file_ids: Vec<Option<FileId>>,
    removed_count: usize,
}

impl SearchIndex {
    pub(super) fn insert(&mut self, slot_id: SlotId, terms: &[NonZeroU32]) {
        self.remove(slot_id);
        let file_id = self.slot_ids.len() as FileId;
        self.terms.insert(file_id, terms.iter().copied().map(Term));
        self.slot_ids.push(Some(slot_id));
        if self.file_ids.len() <= slot_id as usize {
            self.file_ids.resize(slot_id as usize + 1, None);
        }
        self.file_ids[slot_id as usize] = Some(file_id);
    }

    pub(super) fn remove(&mut self, slot_id: SlotId) {
        if let Some(file_id) = self.file_ids.get_mut(slot_id as usize).and_then(Option::take) {
            self.slot_ids[file_id as usize] = None;
            self.removed_count += 1;
        }
    }

    pub(super) fn terms(&self) -> &TermIndex {
        &self.terms
    }

    /// Returns a bound on the identifiers so far.
    pub(super) fn file_count(&self) -> usize {
        self.slot_ids.len()
    }

    pub(super) fn get_file_id(&self, slot_id: SlotId) -> Option<FileId> {
        *self.file_ids.get(slot_id as usize)?
    }

    /// Returns the slots that have all of `terms`, from a position that `seed` selects.
    pub(super) fn find_slots(
        &self,
        terms: &[Term],
        seed: u64,
    ) -> impl Iterator<Item = SlotId> + use<'_> {
        let file_ids = self.terms.find_files(terms, self.slot_ids.len() as FileId, seed);
        file_ids.filter_map(|file_id| self.slot_ids[file_id as usize])
    }

    /// Returns whether the slot has all of `terms`, of which there is at least one.
    pub(super) fn has_terms(&self, slot_id: SlotId, terms: &[Term]) -> bool {
        let Some(file_id) = self.get_file_id(slot_id) else { return false };
        !terms.is_empty() && terms.iter().all(|&term| self.terms.contains(term, file_id))
    }

    /// Returns a copy without the removed files, if they are over an eighth. They take memory, and
    /// bias the sample that a broad query gets.
    pub(super) fn compact(&self) -> Option<Self> {
        if self.removed_count * 8 <= self.slot_ids.len() {
            return None;
        }
        let mut next_ids = 0..;
        let new_ids: Vec<Option<FileId>> =
            self.slot_ids.iter().map(|slot_id| slot_id.and_then(|_| next_ids.next())).collect();
        let mut terms = self.terms.clone();
        terms.renumber(&new_ids);
        Some(Self {
            terms,
            slot_ids: self.slot_ids.iter().copied().filter(Option::is_some).collect(),
            file_ids: self.file_ids.iter().map(|id| new_ids[(*id)? as usize]).collect(),
            removed_count: 0,
        })
    }
}
