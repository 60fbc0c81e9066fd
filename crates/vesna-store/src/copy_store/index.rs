//! The copies of a store in memory, by hash and by search term.

use std::collections::HashMap;

use vesna_proto::mirror::CopyState;
use vesna_proto::terms::extract_file_terms;
use vesna_proto::{CHUNK_LEN, ContentHash, Locator, Resume, Term};

use super::copy_file::CopyId;
use super::key_table::{BUCKET_COUNT, KeyTable};
use super::records::{CompleteCopy, RecordTable};
use super::{CopyDescription, CopyUsage};
use crate::library::term_index::{FileId, PART_COUNT, TermIndex};

pub(super) struct PartialCopy {
    /// `None` until the first chunk creates the file.
    pub(super) id: Option<CopyId>,
    pub(super) resume: Resume,
    /// See [`CopyDescription::is_damaged`].
    pub(super) is_damaged: bool,
    /// That of the complete copy if `is_damaged`, and otherwise 0.
    pub(super) owner_data: u64,
}

impl PartialCopy {
    fn to_description(&self, hash: ContentHash) -> CopyDescription {
        let description = CopyDescription::new_partial(hash, self.resume.size);
        CopyDescription { is_damaged: self.is_damaged, owner_data: self.owner_data, ..description }
    }
}

pub(super) struct Index {
    records: RecordTable,
    /// Its bucket is the locator's first byte.
    by_locator: KeyTable,
    by_term: TermIndex,
    /// The copies that were removed since a part of `by_term` was last swept, and the next part.
    removed_count: u64,
    next_part_index: usize,
    /// By the same byte, so that a copy keeps its bucket when it is completed or salvaged.
    partials: Vec<HashMap<ContentHash, PartialCopy>>,
    usage: CopyUsage,
    /// See [`super::CopyStore::get_lost_shard_count`].
    pub(super) lost_shard_count: u64,
}

fn get_bucket(locator: &Locator) -> usize {
    locator.0[0].into()
}

impl Default for Index {
    fn default() -> Self {
        Self {
            records: RecordTable::default(),
            by_locator: KeyTable::default(),
            by_term: TermIndex::default(),
            removed_count: 0,
            next_part_index: 0,
            partials: std::iter::repeat_with(HashMap::new).take(BUCKET_COUNT).collect(),
            usage: CopyUsage::default(),
            lost_shard_count: 0,
        }
    }
}

impl Index {
    /// Adds a copy with the distinct `terms`, instead of any other of its hash.
    pub(super) fn insert_complete(
        &mut self,
        id: CopyId,
        description: &CopyDescription,
        terms: Vec<Term>,
    ) {
        self.remove(&description.file.hash);
        if self.records.end_id() == FileId::MAX {
            self.renumber_copies();
        }
        let copy = self.records.push(id, description);
        self.by_locator.insert(&copy.hash().to_locator().0, copy.file_id);
        self.by_term.insert(copy.file_id, terms);
        self.usage.copy_count += 1;
        self.usage.file_count += usize::from(copy.is_file());
        self.usage.used_bytes += copy.state().compute_footprint(copy.size());
    }

    /// Adds a partial copy, instead of any other of `hash`.
    pub(super) fn insert_partial(&mut self, hash: ContentHash, partial: PartialCopy) {
        self.remove(&hash);
        self.usage.used_bytes += CopyState::Partial.compute_footprint(partial.resume.size);
        self.partials[get_bucket(&hash.to_locator())].insert(hash, partial);
    }

    /// Removes the copy of `hash`, and returns the name of its file if it has one.
    pub(super) fn remove(&mut self, hash: &ContentHash) -> Option<CopyId> {
        if let Some(partial) = self.partials[get_bucket(&hash.to_locator())].remove(hash) {
            self.usage.used_bytes -= CopyState::Partial.compute_footprint(partial.resume.size);
            return partial.id;
        }
        let locator = hash.to_locator();
        let file_id = self.get_complete(&locator)?.file_id;
        let copy = self.records.get(file_id)?;
        let id = copy.id();
        self.lost_shard_count += u64::from(!copy.is_file());
        self.usage.copy_count -= 1;
        self.usage.file_count -= usize::from(copy.is_file());
        self.usage.used_bytes -= copy.state().compute_footprint(copy.size());
        self.by_locator.remove(&locator.0, file_id);
        self.records.remove(file_id);
        self.removed_count += 1;
        if self.removed_count * PART_COUNT as u64 > self.usage.copy_count {
            self.sweep_next_part();
        }
        Some(id)
    }

    /// Stops offering the copy of `hash`, if its state is [`CopyState::Offered`].
    pub(super) fn hide(&mut self, hash: &ContentHash) {
        if let Some(copy) = self.get_complete(&hash.to_locator())
            && copy.state() == CopyState::Offered
        {
            let (file_id, is_file) = (copy.file_id, copy.is_file());
            self.lost_shard_count += u64::from(!is_file);
            self.records.hide(file_id);
        }
    }

    /// Removes the deleted copies from one part of the terms. All at once would take seconds.
    fn sweep_next_part(&mut self) {
        let is_present = self.records.create_presence_test();
        self.by_term.retain_in_part(self.next_part_index, is_present);
        self.next_part_index = (self.next_part_index + 1) % PART_COUNT;
        self.removed_count = 0;
    }

    /// Inserts the complete copies again, from the identifier 0 on.
    fn renumber_copies(&mut self) {
        let mut old = std::mem::take(self);
        self.lost_shard_count = old.lost_shard_count;
        for (hash, partial) in old.partials.drain(..).flatten() {
            self.insert_partial(hash, partial);
        }
        for copy in (0..BUCKET_COUNT).flat_map(|bucket| old.iter_complete(bucket)) {
            let description = copy.to_description();
            self.insert_complete(copy.id(), &description, extract_file_terms(&description.file));
        }
    }

    pub(super) fn get_complete(&self, locator: &Locator) -> Option<CompleteCopy<'_>> {
        let mut copies = self.by_locator.find_ids(&locator.0).filter_map(|id| self.records.get(id));
        copies.find(|copy| copy.hash().to_locator() == *locator)
    }

    pub(super) fn find_offered(&self, locator: &Locator) -> Option<CompleteCopy<'_>> {
        self.get_complete(locator).filter(|copy| copy.state().is_offered())
    }

    /// Returns the name of the file of the complete copy of `hash`, and the size of its content.
    pub(super) fn find_complete_file(&self, hash: &ContentHash) -> Option<(CopyId, u64)> {
        self.get_complete(&hash.to_locator()).map(|copy| (copy.id(), copy.size()))
    }

    fn iter_complete(&self, bucket: usize) -> impl Iterator<Item = CompleteCopy<'_>> {
        self.by_locator.iter_bucket(bucket).filter_map(|id| self.records.get(id))
    }

    /// Returns the names of the files of the copies in `bucket`.
    pub(super) fn list_ids(&self, bucket: usize) -> Vec<CopyId> {
        let partial_ids = self.partials[bucket].values().filter_map(|partial| partial.id);
        self.iter_complete(bucket).map(|copy| copy.id()).chain(partial_ids).collect()
    }

    pub(super) fn list_complete_hashes(&self, bucket: usize) -> Vec<ContentHash> {
        self.iter_complete(bucket).map(|copy| copy.hash()).collect()
    }

    /// Returns the hashes of the complete and the partial copies in `bucket`.
    pub(super) fn list_hashes(&self, bucket: usize) -> Vec<ContentHash> {
        let mut hashes = self.list_complete_hashes(bucket);
        hashes.extend(self.partials[bucket].keys());
        hashes
    }

    pub(super) fn list_partial_hashes(&self) -> Vec<ContentHash> {
        self.partials
            .iter()
            .flatten()
            .filter(|(_, copy)| !copy.is_damaged)
            .map(|(hash, _)| *hash)
            .collect()
    }

    pub(super) fn get_partial(&self, hash: &ContentHash) -> Option<&PartialCopy> {
        self.partials[get_bucket(&hash.to_locator())].get(hash)
    }

    pub(super) fn get_partial_mut(&mut self, hash: &ContentHash) -> Option<&mut PartialCopy> {
        self.partials[get_bucket(&hash.to_locator())].get_mut(hash)
    }

    pub(super) fn is_offered(&self, hash: &ContentHash) -> bool {
        self.find_offered(&hash.to_locator()).is_some()
    }

    /// Returns the name of the copy of `hash`, if it has `size` bytes and every chunk.
    pub(super) fn find_fully_written(&self, hash: &ContentHash, size: u64) -> Option<CopyId> {
        if let Some(PartialCopy { id, resume, .. }) = self.get_partial(hash) {
            return id.filter(|_| resume.size == size && resume.verified.count_absent() == 0);
        }
        let copy = self.get_complete(&hash.to_locator())?;
        (copy.size() == size).then_some(copy.id())
    }

    pub(super) fn get_description(&self, hash: &ContentHash) -> Option<CopyDescription> {
        match self.get_partial(hash) {
            Some(partial) => Some(partial.to_description(*hash)),
            None => Some(self.get_complete(&hash.to_locator())?.to_description()),
        }
    }

    pub(super) fn get_usage(&self) -> CopyUsage {
        self.usage
    }

    pub(super) fn sum_written_bytes(&self) -> u64 {
        let unwritten =
            self.partials.iter().flat_map(HashMap::values).map(|PartialCopy { resume, .. }| {
                let written_size = u64::from(resume.verified.len()) * CHUNK_LEN as u64;
                CopyState::Partial.compute_footprint(resume.size.saturating_sub(written_size))
            });
        self.usage.used_bytes - unwritten.sum::<u64>()
    }

    /// Returns the offered copies that have all of `terms`, from an index that `seed` selects.
    pub(super) fn find_by_terms(
        &self,
        terms: &[Term],
        seed: u64,
    ) -> impl Iterator<Item = CompleteCopy<'_>> {
        self.by_term
            .find_files(terms, self.records.end_id(), self.records.select_id(seed).into())
            .filter_map(|id| self.records.get(id))
            .filter(|copy| copy.state().is_offered())
    }
}

#[cfg(test)]
mod tests;
