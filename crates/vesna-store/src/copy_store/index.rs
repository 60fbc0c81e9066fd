//! The copies of a store in memory, by hash and by search term.

use std::collections::{HashMap, HashSet};

use vesna_proto::mirror::CopyState;
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Locator, Resume, Term};

use super::copy_file::CopyId;
use super::{CopyDescription, CopyUsage};
use crate::library::term_index::{FileId, TermIndex};

pub(super) struct CompleteCopy {
    pub(super) id: CopyId,
    pub(super) description: CopyDescription,
}

impl CompleteCopy {
    pub(super) fn get_offered_file(&self) -> Option<&FileInfo> {
        self.description.state.is_offered().then_some(&self.description.file)
    }
}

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

#[derive(Default)]
pub(super) struct Index {
    /// By [`FileId`]. A deleted copy leaves `None` until the next compaction.
    copies: Vec<Option<CompleteCopy>>,
    by_locator: HashMap<Locator, FileId>,
    by_term: TermIndex,
    partials: HashMap<ContentHash, PartialCopy>,
    used_bytes: u64,
}

impl Index {
    /// Adds a copy with the distinct `terms`, instead of any other of its hash.
    pub(super) fn insert_complete(
        &mut self,
        id: CopyId,
        description: CopyDescription,
        terms: Vec<Term>,
    ) {
        let FileInfo { hash, size, .. } = description.file;
        self.remove(&hash);
        let file_id = self.copies.len() as FileId;
        self.by_locator.insert(hash.to_locator(), file_id);
        self.by_term.insert(file_id, terms);
        self.used_bytes += description.state.compute_footprint(size);
        self.copies.push(Some(CompleteCopy { id, description }));
    }

    /// Adds a partial copy, instead of any other of `hash`.
    pub(super) fn insert_partial(&mut self, hash: ContentHash, partial: PartialCopy) {
        self.remove(&hash);
        self.used_bytes += CopyState::Partial.compute_footprint(partial.resume.size);
        self.partials.insert(hash, partial);
    }

    /// Removes the copy of `hash`, and returns the name of its file if it has one.
    pub(super) fn remove(&mut self, hash: &ContentHash) -> Option<CopyId> {
        if let Some(partial) = self.partials.remove(hash) {
            self.used_bytes -= CopyState::Partial.compute_footprint(partial.resume.size);
            return partial.id;
        }
        let file_id = self.by_locator.remove(&hash.to_locator())?;
        let CompleteCopy { id, description } = self.copies[file_id as usize].take()?;
        self.used_bytes -= description.state.compute_footprint(description.file.size);
        if self.copies.len() > 2 * self.by_locator.len() {
            self.compact();
        }
        Some(id)
    }

    /// Stops offering the copy of `hash`, if its state is [`CopyState::Offered`].
    pub(super) fn hide(&mut self, hash: &ContentHash) {
        if let Some(&file_id) = self.by_locator.get(&hash.to_locator())
            && let Some(CompleteCopy { description, .. }) = &mut self.copies[file_id as usize]
            && description.state == CopyState::Offered
        {
            description.state = CopyState::Hidden;
        }
    }

    fn compact(&mut self) {
        let mut next_ids = 0..;
        let new_ids: Vec<_> =
            self.copies.iter().map(|copy| copy.as_ref().and_then(|_| next_ids.next())).collect();
        self.by_term.renumber(&new_ids);
        self.copies.retain(Option::is_some);
        self.by_locator.retain(|_, id| new_ids[*id as usize].map(|new_id| *id = new_id).is_some());
    }

    pub(super) fn get_complete(&self, locator: &Locator) -> Option<&CompleteCopy> {
        self.copies[*self.by_locator.get(locator)? as usize].as_ref()
    }

    /// Returns the name of the file of the complete copy of `hash`, and the size of its content.
    pub(super) fn find_complete_file(&self, hash: &ContentHash) -> Option<(CopyId, u64)> {
        self.get_complete(&hash.to_locator()).map(|copy| (copy.id, copy.description.file.size))
    }

    /// Returns the names of the files of all copies.
    pub(super) fn collect_ids(&self) -> HashSet<CopyId> {
        let partial_ids = self.partials.values().filter_map(|partial| partial.id);
        self.copies.iter().flatten().map(|copy| copy.id).chain(partial_ids).collect()
    }

    pub(super) fn list_complete_hashes(&self) -> Vec<ContentHash> {
        self.copies.iter().flatten().map(|copy| copy.description.file.hash).collect()
    }

    pub(super) fn list_partial_hashes(&self) -> Vec<ContentHash> {
        self.partials.iter().filter(|(_, copy)| !copy.is_damaged).map(|(hash, _)| *hash).collect()
    }

    pub(super) fn get_partial(&mut self, hash: &ContentHash) -> Option<&mut PartialCopy> {
        self.partials.get_mut(hash)
    }

    pub(super) fn is_offered(&self, hash: &ContentHash) -> bool {
        self.get_complete(&hash.to_locator()).and_then(CompleteCopy::get_offered_file).is_some()
    }

    /// Returns the name of the copy of `hash`, if it has `size` bytes and every chunk.
    pub(super) fn find_fully_written(&self, hash: &ContentHash, size: u64) -> Option<CopyId> {
        if let Some(PartialCopy { id, resume, .. }) = self.partials.get(hash) {
            return id.filter(|_| resume.size == size && resume.verified.count_absent() == 0);
        }
        let copy = self.get_complete(&hash.to_locator())?;
        (copy.description.file.size == size).then_some(copy.id)
    }

    pub(super) fn get_description(&self, hash: &ContentHash) -> Option<CopyDescription> {
        match self.partials.get(hash) {
            Some(partial) => Some(partial.to_description(*hash)),
            None => Some(self.get_complete(&hash.to_locator())?.description.clone()),
        }
    }

    pub(super) fn list_descriptions(&self) -> Vec<CopyDescription> {
        let partials = self.partials.iter().map(|(hash, partial)| partial.to_description(*hash));
        self.copies.iter().flatten().map(|copy| copy.description.clone()).chain(partials).collect()
    }

    pub(super) fn get_usage(&self) -> CopyUsage {
        CopyUsage { copy_count: self.by_locator.len() as u64, used_bytes: self.used_bytes }
    }

    pub(super) fn sum_written_bytes(&self) -> u64 {
        let unwritten = self.partials.values().map(|PartialCopy { resume, .. }| {
            let written_size = u64::from(resume.verified.len()) * CHUNK_LEN as u64;
            CopyState::Partial.compute_footprint(resume.size.saturating_sub(written_size))
        });
        self.used_bytes - unwritten.sum::<u64>()
    }

    /// Returns the offered copies that have all of `terms`, from an index that `seed` selects.
    pub(super) fn find_by_terms(
        &self,
        terms: &[Term],
        seed: u64,
    ) -> impl Iterator<Item = &CopyDescription> {
        self.by_term
            .find_files(terms, self.copies.len() as FileId, seed)
            .filter_map(|id| Some(&self.copies[id as usize].as_ref()?.description))
            .filter(|copy| copy.state.is_offered())
    }
}
