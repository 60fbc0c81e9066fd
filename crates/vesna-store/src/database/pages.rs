//! Reads the records of a damaged database from its pages, since SQLite stops at the first damage.
//!
//! The file has one b-tree of the index kind, whose root is page 2. The layout is that of
//! <https://sqlite.org/fileformat2.html>. Nothing here is trusted: the caller checks each row's seal.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use crate::Error;

const PAGE_LEN: usize = 4096;
const ROOT_PAGE: u32 = 2;
const INTERIOR_TYPE: u8 = 2;
const LEAF_TYPE: u8 = 10;

/// The most and the least bytes of a record that its cell holds.
const MAX_LOCAL_LEN: usize = (PAGE_LEN - 12) * 64 / 255 - 23;
const MIN_LOCAL_LEN: usize = (PAGE_LEN - 12) * 32 / 255 - 23;

/// A record has at most one part of a row, which has 16 KiB.
const MAX_RECORD_LEN: usize = 32 << 10;

/// SQLite's own limit on the depth of a b-tree.
const MAX_DEPTH: usize = 20;

/// The magic string, the page size, the versions for writing and reading, and the payload fractions.
const FILE_HEADER: &[u8] = b"SQLite format 3\0\x10\x00\x01\x01\x00\x40\x20\x20";

/// One step of the walk, in the order of the keys.
pub(super) enum Item {
    /// The columns of a record.
    Record { name: Vec<u8>, id: Vec<u8>, sealed: Vec<u8> },
    /// Records may be lost between the previous one and the next one.
    Gap,
    /// The records that follow are in no order, and any record may be lost.
    DetachedPage,
}

pub(super) type Visitor<'a> = &'a mut dyn FnMut(Item) -> Result<(), Error>;

pub(super) struct PageReader {
    file: File,
    /// Whether the walk has reached each page, by its number.
    is_visited: Vec<bool>,
}

/// A cell of a b-tree page.
struct Cell {
    child_page: Option<u32>,
    record_len: usize,
    local_range: Range<usize>,
    overflow_page: Option<u32>,
    len: usize,
}

/// Returns whether the file at `path` has another header than this crate's databases. SQLite would
/// take some such files for read-only ones, and pass their check.
pub(super) fn has_damaged_header(path: &Path) -> bool {
    let mut header = [0; FILE_HEADER.len()];
    File::open(path).and_then(|mut file| file.read_exact(&mut header)).is_ok()
        && header != FILE_HEADER
}

impl PageReader {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let page_count = file.metadata()?.len() as usize / PAGE_LEN;
        Ok(Self { file, is_visited: vec![false; page_count + 1] })
    }

    /// Passes `visit` the records of the b-tree, and then those of the pages that it has lost. Freed
    /// pages are overwritten with zeros, so those are no deleted records.
    pub(super) fn visit_items(mut self, visit: Visitor) -> Result<(), Error> {
        self.visit_subtree(ROOT_PAGE, 0, visit)?;
        for number in ROOT_PAGE..self.is_visited.len() as u32 {
            if !self.is_visited[number as usize] && self.read_tree_page(number).is_some() {
                visit(Item::DetachedPage)?;
                self.visit_subtree(number, 0, visit)?;
            }
        }
        Ok(())
    }

    fn visit_subtree(&mut self, number: u32, depth: usize, visit: Visitor) -> Result<(), Error> {
        let is_new = self.is_visited.get(number as usize) == Some(&false) && depth < MAX_DEPTH;
        let Some(page) = self.read_tree_page(number).filter(|_| is_new) else {
            return visit(Item::Gap);
        };
        self.is_visited[number as usize] = true;
        let is_interior = page[0] == INTERIOR_TYPE;
        let pointers = page[if is_interior { 12 } else { 8 }..].as_chunks().0.iter();
        let offsets = pointers.take(read_u16(&page, 3).unwrap_or(0));
        let offsets = offsets.map(|pointer| usize::from(u16::from_be_bytes(*pointer)));
        let cells = Vec::from_iter(offsets.map(|offset| parse_cell(&page, offset, is_interior)));
        let is_whole = are_cells_complete(&page, &cells);
        for cell in cells {
            if !is_whole {
                visit(Item::Gap)?;
            }
            let Some(cell) = cell else { continue };
            if let Some(child) = cell.child_page {
                self.visit_subtree(child, depth + 1, visit)?;
            }
            visit(parse_record(&self.read_record(&page, &cell)).unwrap_or(Item::Gap))?;
        }
        if !is_whole {
            visit(Item::Gap)?;
        }
        match read_u32(&page, 8).filter(|_| is_interior) {
            Some(last_child) => self.visit_subtree(last_child, depth + 1, visit),
            None => Ok(()),
        }
    }

    /// Returns the record of `cell`, with zeros in place of an overflow page that cannot be read.
    fn read_record(&mut self, page: &[u8], cell: &Cell) -> Vec<u8> {
        let mut record = page[cell.local_range.clone()].to_vec();
        let mut next_page = cell.overflow_page;
        while record.len() < cell.record_len
            && let Some(overflow) = next_page.and_then(|number| self.read_page(number))
        {
            next_page = read_u32(&overflow, 0);
            record.extend(&overflow[4..]);
        }
        record.resize(cell.record_len, 0);
        record
    }

    fn read_tree_page(&mut self, number: u32) -> Option<Vec<u8>> {
        self.read_page(number).filter(|page| [INTERIOR_TYPE, LEAF_TYPE].contains(&page[0]))
    }

    /// Returns `None` for a page that is beyond the end, or that the disk cannot read.
    fn read_page(&mut self, number: u32) -> Option<Vec<u8>> {
        let mut page = vec![0; PAGE_LEN];
        let offset = u64::from(number.checked_sub(1)?) * PAGE_LEN as u64;
        self.file.seek(SeekFrom::Start(offset)).ok()?;
        self.file.read_exact(&mut page).ok().map(|()| page)
    }
}

fn parse_cell(page: &[u8], offset: usize, is_interior: bool) -> Option<Cell> {
    let child_page = if is_interior { Some(read_u32(page, offset)?) } else { None };
    let mut start = offset + if is_interior { 4 } else { 0 };
    let record_len = read_varint(page, &mut start).filter(|&len| len <= MAX_RECORD_LEN)?;
    let (local_len, overflow_page) = if record_len <= MAX_LOCAL_LEN {
        (record_len, None)
    } else {
        let len = MIN_LOCAL_LEN + (record_len - MIN_LOCAL_LEN) % (PAGE_LEN - 4);
        let len = if len <= MAX_LOCAL_LEN { len } else { MIN_LOCAL_LEN };
        (len, Some(read_u32(page, start + len)?))
    };
    let local_range = start..start + local_len;
    let len = local_range.end + overflow_page.map_or(0, |_| 4) - offset;
    page.get(local_range.clone())?;
    Some(Cell { child_page, record_len, local_range, overflow_page, len })
}

/// Returns whether `cells` are distinct, and fill all of the content area of `page` that is not free.
fn are_cells_complete(page: &[u8], cells: &[Option<Cell>]) -> bool {
    let starts = BTreeSet::from_iter(cells.iter().flatten().map(|cell| cell.local_range.start));
    let cell_len: usize = cells.iter().flatten().map(|cell| cell.len).sum();
    let mut free_len = usize::from(page[7]);
    let mut free_block = read_u16(page, 1).unwrap_or(0);
    while free_block != 0
        && let Some((next, len)) = read_u16(page, free_block).zip(read_u16(page, free_block + 2))
    {
        free_len += len;
        free_block = if next > free_block { next } else { 0 };
    }
    starts.len() == cells.len() && read_u16(page, 5).unwrap_or(0) + cell_len + free_len == PAGE_LEN
}

/// Parses a record of three columns, each a text or a blob.
fn parse_record(record: &[u8]) -> Option<Item> {
    let mut offset = 0;
    let header_len = read_varint(record, &mut offset)?;
    let mut body = record.get(header_len..)?;
    let mut read_column = || {
        let len = read_varint(record, &mut offset)?.checked_sub(12)? / 2;
        body.split_off(..len).map(<[u8]>::to_vec)
    };
    let item = Item::Record { name: read_column()?, id: read_column()?, sealed: read_column()? };
    (offset == header_len && body.is_empty()).then_some(item)
}

/// Reads a variable-length integer of up to 28 bits, and advances `offset`.
fn read_varint(bytes: &[u8], offset: &mut usize) -> Option<usize> {
    let mut value = 0;
    for &byte in bytes.get(*offset..)?.iter().take(4) {
        *offset += 1;
        value = value << 7 | usize::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}
