//! The format of an index's nodes, and the order of a directory's children.
//!
//! ```text
//! node:   "vesna-index" | version (1) | an LZ4 block of: 0 and files, or 1 and children
//! file:   date (4) | a file as in a shard, whose directory is its path in the index
//! child:  flags (1) | hash (32) | size (4) | files, bytes and seconds (3 × 8) | key | key of a part's end
//! flags:  1 for a part, plus 2 if the node is a leaf
//! key:    0 and a directory's name, or 1 and a file's name, date (4) and hash (32)
//! ```

use std::iter::Sum;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::mirror::catalog::{read_file, write_file, write_text};
use crate::mirror::index_list::{MAX_BODY_LEN, MAX_NODE_SIZE, NodeReference};
use crate::mirror::omission::is_recording;
use crate::terms::{YEARS, cut_text, find_recording_date, list_fields};
use crate::wire::{DecodeError, Reader};
use crate::{ContentHash, FileInfo};

/// The magic and the version.
const PREFIX: &[u8] = b"vesna-index\x01";

/// Leaves room for a year in a text of 255 bytes.
const MAX_DIRECTORY_LEN: usize = 250;

const PART_FLAG: u8 = 1;
const LEAF_FLAG: u8 = 2;

/// The recordings below a directory or in a part of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexTotals {
    /// Their number.
    pub file_count: u64,
    /// The sum of their sizes, in bytes.
    pub total_size: u64,
    /// The sum of the playing times that are known, in seconds.
    pub duration_s: u64,
}

impl From<&FileInfo> for IndexTotals {
    fn from(file: &FileInfo) -> Self {
        Self { file_count: 1, total_size: file.size, duration_s: file.tags.duration_s.into() }
    }
}

impl Sum for IndexTotals {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), |sum, term| Self {
            file_count: sum.file_count.saturating_add(term.file_count),
            total_size: sum.total_size.saturating_add(term.total_size),
            duration_s: sum.duration_s.saturating_add(term.duration_s),
        })
    }
}

/// The position of a child in its directory: subdirectories by name, and then files by date and name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key {
    /// `None` for a directory.
    date: Option<u32>,
    sort_text: String,
    pub(super) name: String,
    hash: Option<ContentHash>,
}

impl Key {
    pub(super) fn for_directory(name: &str) -> Self {
        Self { date: None, sort_text: derive_sort_text(name), name: name.to_owned(), hash: None }
    }

    fn for_file(name: &str, date: u32, hash: ContentHash) -> Self {
        Self { date: Some(date), hash: Some(hash), ..Self::for_directory(name) }
    }

    pub(super) fn is_directory(&self) -> bool {
        self.date.is_none()
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (kind, name) = (reader.read_u8()?, reader.read_text()?);
        match kind {
            _ if name.contains(char::is_control) => Err(DecodeError::InvalidField("name")),
            0 if split_path(&name).eq([&*name]) => Ok(Self::for_directory(&name)),
            1 => Ok(Self::for_file(&name, reader.read_u32()?, ContentHash(reader.read_array()?))),
            _ => Err(DecodeError::InvalidField("key")),
        }
    }

    fn write(&self, output: &mut Vec<u8>) {
        output.push(u8::from(!self.is_directory()));
        write_text(&self.name, output);
        if let Some((date, hash)) = self.date.zip(self.hash) {
            output.extend(date.to_be_bytes());
            output.extend(hash.0);
        }
    }
}

/// Returns a text that sorts without regard to case, and with numbers by value.
fn derive_sort_text(name: &str) -> String {
    let lowercase = name.to_lowercase().replace('ё', "е");
    let (mut text, mut rest) = (String::with_capacity(lowercase.len() + 8), &*lowercase);
    while let Some(start) = rest.find(|character: char| character.is_ascii_digit()) {
        let tail = rest[start..].trim_start_matches(|character: char| character.is_ascii_digit());
        let digits = rest[start..rest.len() - tail.len()].trim_start_matches('0');
        text.push_str(&rest[..start]);
        text.extend(['0', char::from(digits.len() as u8)]);
        text.push_str(digits);
        rest = tail;
    }
    text + rest
}

/// Returns the names in `path`, without empty ones and without the spaces around each.
pub(super) fn split_path(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').map(str::trim).filter(|name| !name.is_empty())
}

/// A recording in a leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct IndexedFile {
    /// The decimal digits are `YYYYMMDD`, with zeros for what is unknown.
    date: u32,
    pub(super) file: FileInfo,
}

impl IndexedFile {
    /// Puts `file`, which a shard lists, below its year, unless a directory of it gives the year.
    pub(super) fn new(mut file: FileInfo) -> Self {
        let date = find_recording_date(&file);
        let year = Some((date / 10_000).to_string()).filter(|year| {
            let is_year = |name: &str| name.parse().is_ok_and(|number| YEARS.contains(&number));
            date > 0 && !file.directory.contains(year) && !split_path(&file.directory).any(is_year)
        });
        let directory = String::from_iter(file.directory.nfc());
        let directory = cut_text(&directory, MAX_DIRECTORY_LEN);
        file.directory = Vec::from_iter(split_path(&directory).chain(year.as_deref())).join("/");
        Self { date, file }
    }

    /// Returns the name of the file's directory at `depth`, which is 0 for one in the root.
    pub(super) fn get_directory(&self, depth: usize) -> Option<&str> {
        split_path(&self.file.directory).nth(depth)
    }

    /// Returns the key of the child at `depth` that is this file or contains it.
    pub(super) fn derive_key(&self, depth: usize) -> Key {
        let derive_file_key = || Key::for_file(&self.file.name, self.date, self.file.hash);
        self.get_directory(depth).map_or_else(derive_file_key, Key::for_directory)
    }

    pub(super) fn compute_len(&self) -> usize {
        48 + list_fields(&self.file).iter().map(|text| 1 + text.len()).sum::<usize>()
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (date, file) = (reader.read_u32()?, read_file(reader)?);
        is_recording(&file).then_some(Self { date, file }).ok_or(DecodeError::InvalidField("name"))
    }
}

/// A subdirectory, or a *part*: a run of the children of a directory that is too large for one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Child {
    pub(super) first_key: Key,
    /// Only a part has one.
    pub(super) last_key: Option<Key>,
    pub(super) totals: IndexTotals,
    /// Neighbouring children may share a leaf. A part in a leaf is the files directly in the directory.
    pub(super) node: NodeReference,
    pub(super) is_in_leaf: bool,
}

impl Child {
    pub(super) fn compute_len(&self) -> usize {
        let mut output = Vec::new();
        self.write(&mut output);
        output.len()
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (flags, node) = (reader.read_u8()?, NodeReference::read(reader)?);
        let (file_count, total_size) = (reader.read_u64()?, reader.read_u64()?);
        let totals = IndexTotals { file_count, total_size, duration_s: reader.read_u64()? };
        let first_key = Key::read(reader)?;
        let last_key = (flags & PART_FLAG != 0).then(|| Key::read(reader)).transpose()?;
        if flags > PART_FLAG | LEAF_FLAG || (last_key.is_none() && !first_key.is_directory()) {
            return Err(DecodeError::InvalidField("flags"));
        }
        Ok(Self { first_key, last_key, totals, node, is_in_leaf: flags & LEAF_FLAG != 0 })
    }

    fn write(&self, output: &mut Vec<u8>) {
        let part_flag = u8::from(self.last_key.is_some()) * PART_FLAG;
        output.push(part_flag | (u8::from(self.is_in_leaf) * LEAF_FLAG));
        self.node.write(output);
        let IndexTotals { file_count, total_size, duration_s } = self.totals;
        output.extend([file_count, total_size, duration_s].into_iter().flat_map(u64::to_be_bytes));
        std::iter::once(&self.first_key).chain(&self.last_key).for_each(|key| key.write(output));
    }
}

/// One file of an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexNode(pub(super) Body);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Body {
    Leaf(Vec<IndexedFile>),
    Branch(Vec<Child>),
}

impl IndexNode {
    /// The length of the longest node, whose body does not compress.
    pub const MAX_SIZE: u32 = MAX_NODE_SIZE;

    /// Returns whether `content` starts as a node does, and so is no shard and no edition.
    pub fn has_prefix(content: &[u8]) -> bool {
        content.starts_with(PREFIX)
    }

    /// Decodes the content of a node.
    pub fn decode(content: &[u8]) -> Result<Self, DecodeError> {
        let block = content.strip_prefix(PREFIX).ok_or(DecodeError::InvalidField("version"))?;
        let mut body = vec![0; 1 + MAX_BODY_LEN];
        let len = lz4_flex::block::decompress_into(block, &mut body)
            .map_err(|_| DecodeError::InvalidField("block"))?;
        match &body[..len] {
            [0, items @ ..] => read_items(items, IndexedFile::read).map(Body::Leaf),
            [1, items @ ..] => read_items(items, Child::read).map(Body::Branch),
            _ => Err(DecodeError::InvalidField("kind")),
        }
        .map(Self)
    }

    /// Returns the hashes of the files of a leaf, or of the nodes below a branch.
    pub fn list_members(&self) -> Vec<ContentHash> {
        let mut hashes: Vec<_> = match &self.0 {
            Body::Leaf(files) => files.iter().map(|indexed| indexed.file.hash).collect(),
            Body::Branch(children) => children.iter().map(|child| child.node.hash).collect(),
        };
        hashes.dedup();
        hashes
    }
}

impl Body {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut body = vec![u8::from(matches!(self, Self::Branch(_)))];
        match self {
            Self::Leaf(files) => files.iter().for_each(|IndexedFile { date, file }| {
                body.extend(date.to_be_bytes());
                write_file(file, &mut body);
            }),
            Self::Branch(children) => children.iter().for_each(|child| child.write(&mut body)),
        }
        [PREFIX, &lz4_flex::block::compress(&body)].concat()
    }
}

fn read_items<T>(
    bytes: &[u8],
    read_item: fn(&mut Reader<'_>) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let (mut items, mut rest) = (Vec::new(), bytes);
    while !rest.is_empty() {
        let mut reader = Reader::new(rest);
        items.push(read_item(&mut reader)?);
        rest = reader.into_rest();
    }
    Ok(items)
}
