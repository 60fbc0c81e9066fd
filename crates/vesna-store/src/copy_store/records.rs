//! The descriptions of the complete copies, packed into pages.
//!
//! A copy's [`FileId`] is never reused, as the index of terms requires. A removal compacts only its
//! own page, so no operation takes time in proportion to the store.

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, FileInfo, Tags};

use super::CopyDescription;
use super::copy_file::CopyId;
use super::texts::{PackedText, TextId, TextInterner};
use crate::library::term_index::FileId;

/// The identifiers of one page, each of which has a bit in [`Page::presence_bits`].
const PAGE_LEN: FileId = u128::BITS;

/// The fields of a copy that have a fixed length.
struct Record {
    id: CopyId,
    hash: ContentHash,
    /// The offset of its [`Details`] in its page.
    details_offset: u32,
    state: CopyState,
    is_damaged: bool,
    /// See [`vesna_proto::mirror::StoredCopy::is_file`].
    is_file: bool,
}

/// The other fields, which are stored in postcard's encoding.
#[derive(Serialize, Deserialize)]
struct Details<'a> {
    size: u64,
    owner_data: u64,
    directory_tag: u64,
    rank: u32,
    duration_s: u32,
    /// The directory, the artist, the album and the date.
    text_ids: [TextId; 4],
    #[serde(borrow)]
    name: PackedText<'a>,
    /// The title is the bytes of the name in this range, followed by `title_suffix`.
    title_range: (usize, usize),
    #[serde(borrow)]
    title_suffix: PackedText<'a>,
}

#[derive(Default)]
struct Page {
    presence_bits: u128,
    /// One for each set bit, in their order.
    records: Vec<Record>,
    details: Vec<u8>,
}

impl Page {
    /// Returns the details of the record at `index`, and the length of their encoding.
    fn decode_details(&self, index: usize) -> (Details<'_>, usize) {
        let bytes = &self.details[self.records[index].details_offset as usize..];
        let (details, rest) = postcard::take_from_bytes(bytes).expect("`push` has encoded them");
        (details, bytes.len() - rest.len())
    }
}

#[derive(Default)]
pub(super) struct RecordTable {
    /// The pages that have a record, in order, and the identifiers of each divided by [`PAGE_LEN`].
    pages: Vec<Page>,
    page_numbers: Vec<FileId>,
    end_id: FileId,
    texts: TextInterner,
}

impl RecordTable {
    /// Returns the identifier of the next copy.
    pub(super) fn end_id(&self) -> FileId {
        self.end_id
    }

    #[cfg(test)]
    pub(super) fn set_end_id(&mut self, end_id: FileId) {
        self.end_id = end_id;
    }

    /// Adds the copy in the file `id`. [`Self::end_id`] must be below the greatest identifier.
    pub(super) fn push(&mut self, id: CopyId, description: &CopyDescription) -> CompleteCopy<'_> {
        let &CopyDescription { ref file, state, owner_data, rank, is_damaged, directory_tag } =
            description;
        let FileInfo { hash, name, directory, size, tags } = file;
        let Tags { title, artist, album, date, duration_s } = tags;
        let title_offset = name.find(title);
        let details = Details {
            size: *size,
            owner_data,
            directory_tag,
            rank,
            duration_s: *duration_s,
            text_ids: [directory, artist, album, date].map(|text| self.texts.acquire_text(text)),
            name: PackedText::new(name),
            title_range: title_offset.map_or((0, 0), |offset| (offset, offset + title.len())),
            title_suffix: PackedText::new(if title_offset.is_some() { "" } else { title }),
        };
        let file_id = self.end_id;
        self.end_id += 1;
        if self.page_numbers.last() != Some(&(file_id / PAGE_LEN)) {
            self.pages.last_mut().into_iter().for_each(|page| page.details.shrink_to_fit());
            self.page_numbers.push(file_id / PAGE_LEN);
            self.pages.push(Page::default());
        }
        let page = self.pages.last_mut().expect("`page_numbers` has as many elements");
        let (index, details_offset) = (page.records.len(), page.details.len() as u32);
        let is_file = state == CopyState::Legacy || !name.is_empty();
        page.presence_bits |= 1 << (file_id % PAGE_LEN);
        page.records.push(Record { id, hash: *hash, details_offset, state, is_damaged, is_file });
        page.details.extend(postcard::to_vec(&details).expect("every field has an encoding"));
        CompleteCopy { file_id, page, index, texts: &self.texts }
    }

    pub(super) fn get(&self, file_id: FileId) -> Option<CompleteCopy<'_>> {
        let (page_index, index) = self.find_indexes(file_id)?;
        Some(CompleteCopy { file_id, page: &self.pages[page_index], index, texts: &self.texts })
    }

    pub(super) fn hide(&mut self, file_id: FileId) {
        if let Some((page_index, index)) = self.find_indexes(file_id) {
            self.pages[page_index].records[index].state = CopyState::Hidden;
        }
    }

    pub(super) fn remove(&mut self, file_id: FileId) {
        let Some((page_index, index)) = self.find_indexes(file_id) else { return };
        let page = &mut self.pages[page_index];
        let (Details { text_ids, .. }, len) = page.decode_details(index);
        text_ids.into_iter().for_each(|id| self.texts.release_text(id));
        let offset = page.records.remove(index).details_offset as usize;
        page.details.drain(offset..offset + len);
        page.records[index..].iter_mut().for_each(|record| record.details_offset -= len as u32);
        page.presence_bits &= !(1 << (file_id % PAGE_LEN));
        if page.records.is_empty() {
            self.pages.remove(page_index);
            self.page_numbers.remove(page_index);
        } else if page.records.len() * 2 < page.records.capacity() {
            page.records.shrink_to_fit();
            page.details.shrink_to_fit();
        }
    }

    /// Returns a test of whether a copy has an identifier, which is fastest for ascending ones.
    pub(super) fn create_presence_test(&self) -> impl FnMut(FileId) -> bool {
        let (mut number, mut presence_bits) = (None, 0);
        move |file_id| {
            if number.replace(file_id / PAGE_LEN) != number {
                let page_index = self.page_numbers.binary_search(&(file_id / PAGE_LEN));
                presence_bits = page_index.map_or(0, |index| self.pages[index].presence_bits);
            }
            presence_bits >> (file_id % PAGE_LEN) & 1 == 1
        }
    }

    /// Returns the identifier in a page with copies that `seed` selects.
    pub(super) fn select_id(&self, seed: u64) -> FileId {
        let position = seed % (self.pages.len() as u64 * u64::from(PAGE_LEN)).max(1);
        let (page_index, offset) = (position as FileId / PAGE_LEN, position as FileId % PAGE_LEN);
        let Some(page) = self.pages.get(page_index as usize) else { return 0 };
        let offsets = (0..PAGE_LEN).filter(|offset| page.presence_bits >> offset & 1 == 1);
        let offset = offsets.cycle().nth(offset as usize).unwrap_or(0);
        self.page_numbers[page_index as usize] * PAGE_LEN + offset
    }

    /// Returns the index of the page of `file_id`, and that of its record there.
    fn find_indexes(&self, file_id: FileId) -> Option<(usize, usize)> {
        let page_index = self.page_numbers.binary_search(&(file_id / PAGE_LEN)).ok()?;
        let presence_bits = self.pages[page_index].presence_bits;
        let bit = 1 << (file_id % PAGE_LEN);
        let index = (presence_bits & (bit - 1)).count_ones() as usize;
        (presence_bits & bit != 0).then_some((page_index, index))
    }
}

/// A view of one copy in a [`RecordTable`].
#[derive(Clone, Copy)]
pub(super) struct CompleteCopy<'a> {
    pub(super) file_id: FileId,
    page: &'a Page,
    index: usize,
    texts: &'a TextInterner,
}

impl CompleteCopy<'_> {
    fn record(&self) -> &Record {
        &self.page.records[self.index]
    }

    fn decode_details(&self) -> Details<'_> {
        self.page.decode_details(self.index).0
    }

    pub(super) fn id(self) -> CopyId {
        self.record().id
    }

    pub(super) fn hash(self) -> ContentHash {
        self.record().hash
    }

    pub(super) fn state(self) -> CopyState {
        self.record().state
    }

    pub(super) fn is_file(self) -> bool {
        self.record().is_file
    }

    pub(super) fn size(self) -> u64 {
        self.decode_details().size
    }

    /// Returns whether the copy has the directory and the directory tag of `other`.
    pub(super) fn has_directory_of(self, other: &CopyDescription) -> bool {
        let Details { directory_tag, text_ids: [directory_id, ..], .. } = self.decode_details();
        directory_tag == other.directory_tag
            && self.texts.get_text(directory_id) == other.file.directory
    }

    pub(super) fn to_file_info(self) -> FileInfo {
        self.to_description().file
    }

    pub(super) fn to_description(self) -> CopyDescription {
        let Record { hash, state, is_damaged, .. } = *self.record();
        let details = self.decode_details();
        let Details { size, owner_data, directory_tag, rank, duration_s, .. } = details;
        let [directory, artist, album, date] =
            details.text_ids.map(|id| self.texts.get_text(id).to_owned());
        let (name, (start, end)) = (details.name.unpack().into_owned(), details.title_range);
        let title = [&name[start..end], &details.title_suffix.unpack()].concat();
        let tags = Tags { title, artist, album, date, duration_s };
        let file = FileInfo { hash, name, directory, size, tags };
        CopyDescription { file, state, owner_data, rank, is_damaged, directory_tag }
    }
}
