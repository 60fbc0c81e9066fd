//! The copies of a store in memory, by hash and by search term.

use std::collections::HashMap;

use vesna_proto::mirror::CopyState;
use vesna_proto::{CHUNK_LEN, ContentHash, FileInfo, Locator, Resume, Tags, Term};

use super::copy_file::CopyId;
use super::{CopyDescription, CopyUsage};
use crate::library::term_index::{FileId, TermIndex};

/// The parts of the index. Growing or listing one holds the lock for milliseconds at 3 million copies.
pub(super) const BUCKET_COUNT: usize = 256;

/// A [`CopyDescription`] with one allocation for its texts.
pub(super) struct CompleteCopy {
    id: CopyId,
    hash: ContentHash,
    size: u64,
    owner_data: u64,
    pub(super) directory_tag: u64,
    /// The name, the directory, the title, the artist, the album and the date, and where each starts.
    texts: Box<str>,
    text_offsets: [u32; 6],
    duration_s: u32,
    rank: u32,
    state: CopyState,
    is_damaged: bool,
}

impl CompleteCopy {
    fn new(id: CopyId, description: &CopyDescription) -> Self {
        let &CopyDescription { ref file, state, owner_data, rank, is_damaged, directory_tag } =
            description;
        let Tags { title, artist, album, date, duration_s } = &file.tags;
        let texts = [&file.name, &file.directory, title, artist, album, date].map(String::as_str);
        let mut end = 0;
        let text_offsets = texts.map(|text| {
            end += text.len() as u32;
            end - text.len() as u32
        });
        Self {
            id,
            hash: file.hash,
            size: file.size,
            owner_data,
            directory_tag,
            texts: texts.concat().into(),
            text_offsets,
            duration_s: *duration_s,
            rank,
            state,
            is_damaged,
        }
    }

    fn get_text(&self, index: usize) -> &str {
        let end = self.text_offsets.get(index + 1).map_or(self.texts.len(), |&end| end as usize);
        &self.texts[self.text_offsets[index] as usize..end]
    }

    pub(super) fn directory(&self) -> &str {
        self.get_text(1)
    }

    /// See [`vesna_proto::mirror::StoredCopy::is_file`].
    fn is_file(&self) -> bool {
        self.state == CopyState::Legacy || !self.get_text(0).is_empty()
    }

    pub(super) fn to_file_info(&self) -> FileInfo {
        let [name, directory, title, artist, album, date] =
            std::array::from_fn(|index| self.get_text(index).to_owned());
        let tags = Tags { title, artist, album, date, duration_s: self.duration_s };
        FileInfo { hash: self.hash, name, directory, size: self.size, tags }
    }

    fn to_description(&self) -> CopyDescription {
        let Self { state, owner_data, rank, is_damaged, directory_tag, .. } = *self;
        let file = self.to_file_info();
        CopyDescription { file, state, owner_data, rank, is_damaged, directory_tag }
    }

    /// Returns the size, or 0 for a legacy copy, which gives way only to a lower quota.
    fn get_evictable_size(&self) -> u64 {
        if self.state == CopyState::Legacy { 0 } else { self.size }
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

pub(super) struct Index {
    /// By [`FileId`]. A deleted copy leaves `None` until the next compaction.
    copies: Vec<Option<CompleteCopy>>,
    /// By the locator's first byte.
    by_locator: Vec<HashMap<Locator, FileId>>,
    by_term: TermIndex,
    /// By the same byte, so that a copy keeps its bucket when it is completed or salvaged.
    partials: Vec<HashMap<ContentHash, PartialCopy>>,
    usage: CopyUsage,
}

fn get_bucket(locator: &Locator) -> usize {
    locator.0[0].into()
}

impl Default for Index {
    fn default() -> Self {
        Self {
            copies: Vec::new(),
            by_locator: vec![HashMap::new(); BUCKET_COUNT],
            by_term: TermIndex::default(),
            partials: std::iter::repeat_with(HashMap::new).take(BUCKET_COUNT).collect(),
            usage: CopyUsage::default(),
        }
    }
}

impl Index {
    /// Adds a copy with the distinct `terms`, instead of any other of its hash.
    pub(super) fn insert_complete(
        &mut self,
        id: CopyId,
        description: CopyDescription,
        terms: Vec<Term>,
    ) {
        let copy = CompleteCopy::new(id, &description);
        self.remove(&copy.hash);
        let (file_id, locator) = (self.copies.len() as FileId, copy.hash.to_locator());
        self.by_locator[get_bucket(&locator)].insert(locator, file_id);
        self.by_term.insert(file_id, terms);
        self.usage.copy_count += 1;
        self.usage.file_count += usize::from(copy.is_file());
        self.usage.used_bytes += copy.state.compute_footprint(copy.size);
        self.usage.evictable_bytes += copy.get_evictable_size();
        self.copies.push(Some(copy));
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
        let file_id = self.by_locator[get_bucket(&locator)].remove(&locator)?;
        let copy = self.copies[file_id as usize].take()?;
        self.usage.copy_count -= 1;
        self.usage.file_count -= usize::from(copy.is_file());
        self.usage.used_bytes -= copy.state.compute_footprint(copy.size);
        self.usage.evictable_bytes -= copy.get_evictable_size();
        if self.copies.len() as u64 > 2 * self.usage.copy_count {
            self.compact();
        }
        Some(copy.id)
    }

    /// Stops offering the copy of `hash`, if its state is [`CopyState::Offered`].
    pub(super) fn hide(&mut self, hash: &ContentHash) {
        if let Some(file_id) = self.find_file_id(&hash.to_locator())
            && let Some(copy) = &mut self.copies[file_id as usize]
            && copy.state == CopyState::Offered
        {
            copy.state = CopyState::Hidden;
        }
    }

    fn compact(&mut self) {
        let mut next_ids = 0..;
        let new_ids: Vec<_> =
            self.copies.iter().map(|copy| copy.as_ref().and_then(|_| next_ids.next())).collect();
        self.by_term.renumber(&new_ids);
        self.copies.retain(Option::is_some);
        for bucket in &mut self.by_locator {
            bucket.retain(|_, id| new_ids[*id as usize].map(|new_id| *id = new_id).is_some());
        }
    }

    fn find_file_id(&self, locator: &Locator) -> Option<FileId> {
        self.by_locator[get_bucket(locator)].get(locator).copied()
    }

    pub(super) fn get_complete(&self, locator: &Locator) -> Option<&CompleteCopy> {
        self.copies[self.find_file_id(locator)? as usize].as_ref()
    }

    pub(super) fn find_offered(&self, locator: &Locator) -> Option<&CompleteCopy> {
        self.get_complete(locator).filter(|copy| copy.state.is_offered())
    }

    /// Returns the name of the file of the complete copy of `hash`, and the size of its content.
    pub(super) fn find_complete_file(&self, hash: &ContentHash) -> Option<(CopyId, u64)> {
        self.get_complete(&hash.to_locator()).map(|copy| (copy.id, copy.size))
    }

    fn iter_complete(&self, bucket: usize) -> impl Iterator<Item = &CompleteCopy> {
        self.by_locator[bucket].values().filter_map(|&id| self.copies[id as usize].as_ref())
    }

    /// Returns the names of the files of the copies in `bucket`.
    pub(super) fn list_ids(&self, bucket: usize) -> Vec<CopyId> {
        let partial_ids = self.partials[bucket].values().filter_map(|partial| partial.id);
        self.iter_complete(bucket).map(|copy| copy.id).chain(partial_ids).collect()
    }

    pub(super) fn list_complete_hashes(&self, bucket: usize) -> Vec<ContentHash> {
        self.iter_complete(bucket).map(|copy| copy.hash).collect()
    }

    pub(super) fn list_partial_hashes(&self) -> Vec<ContentHash> {
        self.partials
            .iter()
            .flatten()
            .filter(|(_, copy)| !copy.is_damaged)
            .map(|(hash, _)| *hash)
            .collect()
    }

    pub(super) fn get_partial(&mut self, hash: &ContentHash) -> Option<&mut PartialCopy> {
        self.partials[get_bucket(&hash.to_locator())].get_mut(hash)
    }

    pub(super) fn is_offered(&self, hash: &ContentHash) -> bool {
        self.find_offered(&hash.to_locator()).is_some()
    }

    /// Returns the name of the copy of `hash`, if it has `size` bytes and every chunk.
    pub(super) fn find_fully_written(&self, hash: &ContentHash, size: u64) -> Option<CopyId> {
        if let Some(PartialCopy { id, resume, .. }) =
            self.partials[get_bucket(&hash.to_locator())].get(hash)
        {
            return id.filter(|_| resume.size == size && resume.verified.count_absent() == 0);
        }
        let copy = self.get_complete(&hash.to_locator())?;
        (copy.size == size).then_some(copy.id)
    }

    pub(super) fn get_description(&self, hash: &ContentHash) -> Option<CopyDescription> {
        match self.partials[get_bucket(&hash.to_locator())].get(hash) {
            Some(partial) => Some(partial.to_description(*hash)),
            None => Some(self.get_complete(&hash.to_locator())?.to_description()),
        }
    }

    pub(super) fn list_descriptions(&self, bucket: usize) -> Vec<CopyDescription> {
        let partials = self.partials[bucket].iter().map(|(hash, copy)| copy.to_description(*hash));
        self.iter_complete(bucket).map(CompleteCopy::to_description).chain(partials).collect()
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
    ) -> impl Iterator<Item = &CompleteCopy> {
        self.by_term
            .find_files(terms, self.copies.len() as FileId, seed)
            .filter_map(|id| self.copies[id as usize].as_ref())
            .filter(|copy| copy.state.is_offered())
    }
}
