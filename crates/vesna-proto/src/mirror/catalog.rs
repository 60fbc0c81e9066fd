//! The formats of a catalog and of its shards.
//!
//! ```text
//! catalog: 1, or 2 and an index | planned bytes (8) | slot count (4) | slots
//! index:   the root node | node count (4) | nodes, each a hash (32) and a size (4)
//! slot:    0 if it is empty, or: 1, or 2 for priority | hash (32) | size (4) | footprint (8)
//! shard:   version (1) | file count (2) | files | withdrawal count (2) | fingerprints (12 each)
//! file:    hash (32) | size (8) | duration (4) | six texts as in a hit, each after a length byte
//! ```
//!
//! A catalog is the body of a signed edition. A shard keeps its index in it for good, so that
//! changing the shard moves none of its files to other mirrors. An ordinary slot whose hash is
//! [`DROPPED_SHARD_HASH`] is a *dropped* one: it lists nothing, and mirrors keep what it listed.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};

use crate::FileKind;
use crate::mirror::index_list::Index;
use crate::mirror::{CopyState, NodeReference};
use crate::terms::{cut_name, cut_text, list_fields};
use crate::wire::{DecodeError, Reader};
use crate::{ContentHash, FileInfo, MAX_FILE_SIZE, Tags};

const VERSION: u8 = 1;

/// The version of a catalog that has an index.
const INDEXED_VERSION: u8 = 2;

/// The most slots of a catalog. All of them fit into an edition.
pub(super) const MAX_SHARD_COUNT: usize = 180_000;

/// The most files and withdrawals of a shard.
pub(super) const MAX_ENTRY_COUNT: usize = 1024;

/// The length of a shard with the most and the longest entries, rounded up.
const MAX_SHARD_SIZE: u32 = 2 << 20;

/// Above the footprint of such a shard, and low enough that no sum of footprints overflows.
const MAX_SHARD_FOOTPRINT: u64 = u64::MAX / MAX_SHARD_COUNT as u64;

/// No content has this hash, so a mirror that does not know it keeps the slot's previous shard.
const DROPPED_SHARD_HASH: ContentHash = ContentHash([0; 32]);

/// The position of a shard in its catalog.
pub(super) type ShardIndex = u32;

/// Identifies a file to those who know its hash. It is too short to search for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ShortHash([u8; 12]);

impl From<&ContentHash> for ShortHash {
    fn from(hash: &ContentHash) -> Self {
        let digest = blake3::derive_key("vesna 3 catalog fingerprint", &hash.0);
        Self(std::array::from_fn(|index| digest[index]))
    }
}

/// The shards that a maintainer asks mirrors to store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    /// The footprint to which the catalog is expected to grow, in bytes.
    pub planned_bytes: u64,
    /// By [`ShardIndex`].
    pub(super) slots: Vec<Option<ShardEntry>>,
    /// `None` before the first change, and in the editions of releases up to 0.2.1.
    pub(super) index: Option<Index>,
}

/// What a catalog says about one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShardEntry {
    /// The hash and the length of the encoded shard.
    pub(super) hash: ContentHash,
    pub(super) size: u32,
    /// The space that a mirror needs for the shard and its files, in bytes.
    pub(super) footprint: u64,
    /// A priority shard repeats files of ordinary shards, and more mirrors take it.
    pub(super) is_priority: bool,
}

impl ShardEntry {
    /// Returns whether this is a priority shard that has only withdrawals. Every mirror reads those,
    /// since it may have copies from shards that it no longer takes.
    pub(super) fn is_withdrawal_list(self) -> bool {
        self.is_priority && !self.has_files()
    }

    pub(super) fn has_files(self) -> bool {
        self.footprint != CopyState::Offered.compute_footprint(self.size.into())
    }

    pub(super) fn to_file_info(self) -> FileInfo {
        FileInfo::new_unnamed(self.hash, self.size.into())
    }
}

impl Catalog {
    /// Decodes the body of a catalog's edition.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (index, mut reader) = read_index(bytes, Index::read)?;
        let planned_bytes = reader.read_u64()?;
        let slot_count = check_limit(reader.read_u32()? as usize, MAX_SHARD_COUNT, "slot count")?;
        let read_slot = |_| match check_limit(reader.read_u8()?, 2, "slot kind")? {
            0 => Ok(None),
            kind => Ok(Some(ShardEntry {
                hash: ContentHash(reader.read_array()?),
                size: check_limit(reader.read_u32()?, MAX_SHARD_SIZE, "size")?,
                footprint: check_limit(reader.read_u64()?, MAX_SHARD_FOOTPRINT, "footprint")?,
                is_priority: kind == 2,
            })),
        };
        let slots = (0..slot_count).map(read_slot).collect::<Result<_, DecodeError>>()?;
        reader.finish().map(|()| Self { planned_bytes, slots, index })
    }

    /// Returns the root of the index, if there is one, from the first 37 bytes of an edition's body.
    pub fn decode_index_root(bytes: &[u8]) -> Result<Option<NodeReference>, DecodeError> {
        Ok(read_index(bytes, NodeReference::read)?.0)
    }

    /// Returns the body of an edition of this catalog.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = vec![if self.index.is_some() { INDEXED_VERSION } else { VERSION }];
        self.index.iter().for_each(|index| index.write(&mut output));
        output.extend(self.planned_bytes.to_be_bytes());
        output.extend((self.slots.len() as u32).to_be_bytes());
        for slot in &self.slots {
            output.push(slot.map_or(0, |entry| 1 + u8::from(entry.is_priority)));
            if let Some(entry) = slot {
                output.extend(entry.hash.0);
                output.extend(entry.size.to_be_bytes());
                output.extend(entry.footprint.to_be_bytes());
            }
        }
        output
    }

    /// Returns the hashes of the encoded shards.
    pub fn iter_shard_hashes(&self) -> impl Iterator<Item = ContentHash> {
        self.iter_entries().map(|(_, entry)| entry.hash)
    }

    /// Returns the nodes of the index.
    pub fn iter_index_nodes(&self) -> impl Iterator<Item = NodeReference> {
        self.index.iter().flat_map(Index::iter_nodes)
    }

    /// Returns the hashes of all that the edition needs: the shards, and the nodes of the index.
    pub fn iter_part_hashes(&self) -> impl Iterator<Item = ContentHash> {
        self.iter_shard_hashes().chain(self.iter_index_nodes().map(|node| node.hash))
    }

    /// Returns the hashes of the ordinary shards that list a file. They list each file once.
    pub fn iter_file_shards(&self) -> impl Iterator<Item = ContentHash> {
        let entries = self.iter_entries().map(|(_, entry)| entry);
        entries.filter(|entry| !entry.is_priority && entry.has_files()).map(|entry| entry.hash)
    }

    /// Drops the ordinary slots, and empties the priority ones, whose hashes `is_kept` rejects.
    pub fn retain_shards(&mut self, is_kept: impl Fn(&ContentHash) -> bool) {
        for slot in &mut self.slots {
            if let Some(entry) = slot.take_if(|entry| !is_kept(&entry.hash)) {
                let dropped = ShardEntry { hash: DROPPED_SHARD_HASH, footprint: 0, ..entry };
                *slot = (!entry.is_priority).then_some(dropped);
            }
        }
    }

    /// Returns whether mirrors may have files of this catalog that its maintainer does not know.
    pub fn has_dropped_slot(&self) -> bool {
        (0..self.slots.len() as ShardIndex).any(|index| self.is_dropped(index))
    }

    pub(super) fn is_dropped(&self, index: ShardIndex) -> bool {
        matches!(self.slots.get(index as usize), Some(Some(entry)) if entry.hash == DROPPED_SHARD_HASH)
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = (ShardIndex, ShardEntry)> {
        let indexes = 0..self.slots.len() as ShardIndex;
        indexes.filter_map(|index| Some((index, self.get_entry(index)?)))
    }

    pub(super) fn get_entry(&self, index: ShardIndex) -> Option<ShardEntry> {
        self.slots.get(index as usize)?.filter(|entry| entry.hash != DROPPED_SHARD_HASH)
    }

    /// Returns the footprint of the priority shards, or of the ordinary ones.
    pub(super) fn sum_footprints(&self, is_priority: bool) -> u64 {
        let entries = self.slots.iter().flatten().filter(|entry| entry.is_priority == is_priority);
        entries.map(|entry| entry.footprint).sum()
    }

    /// Returns the planned size, or the real one if the catalog has outgrown that.
    pub(super) fn compute_nominal_bytes(&self) -> u64 {
        self.planned_bytes.max(self.sum_footprints(false)).max(1)
    }
}

/// Files that mirrors store together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shard {
    /// Each has a name.
    pub(super) files: Vec<FileInfo>,
    /// The files that the maintainer has removed. One that is added again returns to this shard,
    /// whose mirrors may still have it.
    pub(super) withdrawals: BTreeSet<ShortHash>,
}

impl Shard {
    /// Decodes the content of a shard.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = read_version(bytes)?;
        let file_count = check_limit(reader.read_u16()?.into(), MAX_ENTRY_COUNT, "file count")?;
        let files = (0..file_count).map(|_| read_file(&mut reader)).collect::<Result<_, _>>()?;
        let withdrawal_count = reader.read_u16()?.into();
        check_limit(withdrawal_count, MAX_ENTRY_COUNT - file_count, "withdrawal count")?;
        let withdrawals = (0..withdrawal_count)
            .map(|_| reader.read_array().map(ShortHash))
            .collect::<Result<_, _>>()?;
        reader.finish().map(|()| Self { files, withdrawals })
    }

    /// Returns the content of this shard. Texts lose their control characters, and are cut to
    /// 255 bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = vec![VERSION];
        output.extend((self.files.len() as u16).to_be_bytes());
        self.files.iter().for_each(|file| write_file(file, &mut output));
        output.extend((self.withdrawals.len() as u16).to_be_bytes());
        output.extend(self.withdrawals.iter().flat_map(|fingerprint| fingerprint.0));
        output
    }

    /// Returns the listed files.
    pub fn files(&self) -> &[FileInfo] {
        &self.files
    }

    /// Returns whether `file` has a name, and a size that a file can have.
    pub fn can_list(file: &FileInfo) -> bool {
        !file.name.is_empty() && file.size <= MAX_FILE_SIZE
    }

    pub(super) fn count_entries(&self) -> usize {
        self.files.len() + self.withdrawals.len()
    }

    pub(super) fn sum_file_footprints(&self) -> u64 {
        self.files.iter().map(|file| CopyState::Offered.compute_footprint(file.size)).sum()
    }
}

fn read_version(bytes: &[u8]) -> Result<Reader<'_>, DecodeError> {
    let mut reader = Reader::new(bytes);
    match reader.read_u8()? {
        VERSION => Ok(reader),
        version => Err(DecodeError::UnsupportedVersion(version)),
    }
}

/// Reads a catalog's version, and with `read_fields` the start of its index, if it has one.
fn read_index<'a, T>(
    bytes: &'a [u8],
    read_fields: fn(&mut Reader<'_>) -> Result<T, DecodeError>,
) -> Result<(Option<T>, Reader<'a>), DecodeError> {
    let Some(rest) = bytes.strip_prefix(&[INDEXED_VERSION]) else {
        return Ok((None, read_version(bytes)?));
    };
    let mut reader = Reader::new(rest);
    Ok((Some(read_fields(&mut reader)?), reader))
}

pub(super) fn write_file(file: &FileInfo, output: &mut Vec<u8>) {
    output.extend(file.hash.0);
    output.extend(file.size.to_be_bytes());
    output.extend(file.tags.duration_s.to_be_bytes());
    for (index, text) in list_fields(file).into_iter().enumerate() {
        let printable = text.replace(char::is_control, " ");
        let cut = if index == 0 { cut_name } else { cut_text };
        write_text(&cut(&printable, u8::MAX.into()), output);
    }
}

/// `text` has at most 255 bytes.
pub(super) fn write_text(text: &str, output: &mut Vec<u8>) {
    output.push(text.len() as u8);
    output.extend(text.bytes());
}

pub(super) fn read_file(reader: &mut Reader<'_>) -> Result<FileInfo, DecodeError> {
    let hash = ContentHash(reader.read_array()?);
    let (size, duration_s) = (reader.read_u64()?, reader.read_u32()?);
    let (name, directory) = (reader.read_text()?, reader.read_text()?);
    let (title, artist) = (reader.read_text()?, reader.read_text()?);
    let (album, date) = (reader.read_text()?, reader.read_text()?);
    let tags = Tags { title, artist, album, date, duration_s };
    let file = FileInfo { hash, name, directory, size, tags };
    let is_printable = list_fields(&file).iter().all(|text| !text.contains(char::is_control));
    (is_printable && Shard::can_list(&file))
        .then_some(file)
        .ok_or(DecodeError::InvalidField("file"))
}

fn check_limit<T: Ord>(value: T, limit: T, field: &'static str) -> Result<T, DecodeError> {
    if value <= limit { Ok(value) } else { Err(DecodeError::InvalidField(field)) }
}

/// Returns the title tag that identifies the stable link of `file`, if that is a collection's edition.
pub(super) fn get_link_tag(file: &FileInfo) -> Option<&str> {
    let is_collection = FileKind::from_name(&file.name) == FileKind::Collection;
    Some(&*file.tags.title).filter(|tag| is_collection && !tag.is_empty())
}

/// The stored shards of a catalog.
pub trait ShardSource {
    /// Returns the shard whose content has `hash`.
    fn read_shard(&self, hash: &ContentHash) -> io::Result<Shard>;
}
