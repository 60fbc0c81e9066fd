//! Lists of descriptions, and the cells with which a searcher fetches one that no hit has room for.
//!
//! ```text
//! list:         one LZ4 block of descriptions
//! description:  hash (32) | text count (3 bits) and size (37 bits) | duration (4) | texts
//! texts:        name | directory | title | artist | album | date, up to the last that is not empty
//!               With a text count of 7, an announcement replaces the duration and the texts.
//! list ID:      digest (16) | length (3) | file count (2)
//! request body: ticket | searcher's nonce (16) | sealed request | tag (16)
//! request:      list ID (21) | hash of the hit's file (32) | terms (24) | page index (1)
//! page body:    source's nonce (16) | sealed part of the list and padding | tag (16)
//! ```
//!
//! Keys and labels are derived as for a circuit. A page repeats the counter of its request. A short
//! list has up to four short pages, and the pages of any other have the length of data cells.

use std::ops::Range;

use super::announcement::{encode_announcement, read_announcement};
use super::frame::{CircuitNonce, DATA_OVERHEAD, SHORT_CHUNK_LEN};
use super::text::{read_text, write_text};
use super::{Cell, DecodeError, Kind, Reader, Target};
use crate::terms::list_fields;
use crate::{ContentHash, FileInfo, MAX_FILE_SIZE, Tags};

/// The most descriptions of a list.
pub(crate) const MAX_FILE_COUNT: usize = 1000;

/// The most bytes of a list's descriptions before compression.
pub(crate) const MAX_DECOMPRESSED_LEN: usize = 256 << 10;

/// The most bytes of one description's texts in UTF-8, which a searcher parses in one step. It is far
/// above a path and four tags, and such a description fits into one long page.
const MAX_TEXT_LEN: usize = 15_000;

/// The bytes of a page's body besides its part of the list: the nonce and the tag.
const PAGE_OVERHEAD: usize = size_of::<CircuitNonce>() + 16;

const SHORT_PAGE_LEN: usize = 1024 - Cell::HEADER_LEN - PAGE_OVERHEAD;
const MAX_SHORT_PAGE_COUNT: usize = 4;
const LONG_PAGE_LEN: usize = DATA_OVERHEAD + SHORT_CHUNK_LEN - PAGE_OVERHEAD;

const SIZE_BIT_COUNT: u32 = 37;
const ANNOUNCEMENT_TEXT_COUNT: usize = 7;

/// The encoded descriptions of some files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct List(pub(crate) Vec<u8>);

impl List {
    /// Returns the list of `files`, and its length before compression.
    pub(crate) fn encode(files: &[FileInfo]) -> (Self, usize) {
        let mut output = Vec::new();
        for file in files {
            output.extend(file.hash.0);
            let texts = list_fields(file);
            let announcement = encode_announcement(file);
            let text_count = match announcement {
                Some(_) => ANNOUNCEMENT_TEXT_COUNT,
                None => texts.iter().rposition(|text| !text.is_empty()).map_or(0, |last| last + 1),
            };
            let size = file.size.min((1 << SIZE_BIT_COUNT) - 1);
            output.extend(&((text_count as u64) << SIZE_BIT_COUNT | size).to_be_bytes()[3..]);
            if let Some(announcement) = announcement {
                output.extend(announcement);
                continue;
            }
            output.extend(file.tags.duration_s.to_be_bytes());
            texts[..text_count].iter().for_each(|text| write_text(text, &mut output));
        }
        (Self(lz4_flex::block::compress(&output)), output.len())
    }

    /// Fails if the descriptions take more than `max_len` bytes before compression.
    pub(crate) fn decode(bytes: &[u8], max_len: usize) -> Result<Vec<FileInfo>, DecodeError> {
        // LZ4 expands a byte to 255 at most.
        let mut buffer = vec![0; max_len.min(255 * bytes.len())];
        let len = lz4_flex::block::decompress_into(bytes, &mut buffer)
            .map_err(|_| DecodeError::InvalidField("list"))?;
        let (mut rest, mut files) = (&buffer[..len], Vec::new());
        while !rest.is_empty() {
            let mut reader = Reader::new(rest);
            files.push(read_description(&mut reader)?);
            rest = reader.into_rest();
        }
        Ok(files)
    }

    pub(crate) fn compute_id(&self, file_count: usize) -> ListId {
        let digest = blake3::derive_key("vesna 3 list", &self.0);
        ListId { digest: std::array::from_fn(|index| digest[index]), len: self.0.len(), file_count }
    }
}

fn read_description(reader: &mut Reader<'_>) -> Result<FileInfo, DecodeError> {
    let hash = ContentHash(reader.read_array()?);
    let bits = u64::from(reader.read_u8()?) << u32::BITS | u64::from(reader.read_u32()?);
    let (text_count, size) = (bits >> SIZE_BIT_COUNT, bits % (1 << SIZE_BIT_COUNT));
    if size > MAX_FILE_SIZE {
        return Err(DecodeError::InvalidField("size"));
    }
    if text_count as usize == ANNOUNCEMENT_TEXT_COUNT {
        return read_announcement(reader, hash, size);
    }
    let duration_s = reader.read_u32()?;
    let mut texts: [String; 6] = Default::default();
    for text in texts.iter_mut().take(text_count as usize) {
        *text = read_text(reader)?;
    }
    let [name, directory, title, artist, album, date] = texts;
    let tags = Tags { title, artist, album, date, duration_s };
    let file = FileInfo { hash, name, directory, size, tags };
    (get_text_len(&file) <= MAX_TEXT_LEN).then_some(file).ok_or(DecodeError::InvalidField("text"))
}

/// Returns the bytes of the texts of `file` in UTF-8.
pub(crate) fn get_text_len(file: &FileInfo) -> usize {
    list_fields(file).into_iter().map(str::len).sum()
}

/// Names a list by its content, so that any holder of an equal list can send it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ListId {
    digest: [u8; 16],
    len: usize,
    pub(crate) file_count: usize,
}

impl ListId {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.digest);
        output.extend(&(self.len as u32).to_be_bytes()[1..]);
        output.extend((self.file_count as u16).to_be_bytes());
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let digest = reader.read_array()?;
        let len = usize::from(reader.read_u8()?) << u16::BITS | usize::from(reader.read_u16()?);
        let file_count = usize::from(reader.read_u16()?);
        if (1..=(file_count * LONG_PAGE_LEN).min(2 * MAX_DECOMPRESSED_LEN)).contains(&len)
            && (1..=MAX_FILE_COUNT).contains(&file_count)
        {
            Ok(Self { digest, len, file_count })
        } else {
            Err(DecodeError::InvalidField("list_len"))
        }
    }

    /// Returns whether the list has the matches of a directory, and not one file's description.
    pub(crate) fn is_directory(&self) -> bool {
        self.file_count > 1
    }

    /// Returns the most bytes that the list's descriptions take before compression.
    pub(crate) fn get_max_decompressed_len(&self) -> usize {
        (self.file_count * LONG_PAGE_LEN).min(MAX_DECOMPRESSED_LEN)
    }

    /// Returns what stands for a hit with this list and the file `hash` in tags and filters.
    pub(crate) fn to_key(self, hash: ContentHash) -> ContentHash {
        if !self.is_directory() {
            return hash;
        }
        let mut encoded = Vec::new();
        self.encode(&mut encoded);
        ContentHash(blake3::derive_key("vesna 3 list key", &encoded))
    }

    /// Returns the kind of the list's pages, and the length to which each part is padded.
    pub(crate) fn get_page_format(&self) -> (Kind, usize) {
        if self.len <= MAX_SHORT_PAGE_COUNT * SHORT_PAGE_LEN {
            (Kind::ShortListPage, SHORT_PAGE_LEN)
        } else {
            (Kind::ListPage, LONG_PAGE_LEN)
        }
    }

    pub(crate) fn count_pages(&self) -> u8 {
        self.len.div_ceil(self.get_page_format().1) as u8
    }

    /// Returns the bytes of the list that are on the page `page_index`, if it has that page.
    pub(crate) fn get_page_range(&self, page_index: u8) -> Option<Range<usize>> {
        let page_len = self.get_page_format().1;
        let start = usize::from(page_index) * page_len;
        (start < self.len).then(|| start..self.len.min(start + page_len))
    }
}

/// Asks the holder of a hit for one page of the list that the hit has named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ListRequest {
    pub(crate) id: ListId,
    /// The file of the hit.
    pub(crate) hash: ContentHash,
    /// The terms of the hit's query. A locator has none.
    pub(crate) terms: Target,
    pub(crate) page_index: u8,
}

impl ListRequest {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        self.id.encode(output);
        output.extend(self.hash.0);
        output.extend(self.terms.0);
        output.push(self.page_index);
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let id = ListId::decode(reader)?;
        let hash = ContentHash(reader.read_array()?);
        Ok(Self { id, hash, terms: Target(reader.read_array()?), page_index: reader.read_u8()? })
    }
}
