//! Collections: small files that list a directory's files by path, size and hash.
//!
//! A collection comes from a stranger. [`Collection::parse`] accepts only what is safe to save, and
//! checks each limit before it does any work in proportion to the input.
//!
//! An unsigned collection has format 1. A signed one of that format is still read, as serial 0.
//!
//! | Field of format 1 | Bytes |
//! | --- | --- |
//! | [`COLLECTION_MAGIC`], then the version, 1 | 16 + 1 |
//! | the number of files | 4 |
//! | 1 and the publisher's Ed25519 key, or 0 | 1 + 32, or 1 |
//! | the length of the title, and the title | 2 + length |
//! | for each file: its hash, its size, the length of its path, and the path | 32 + 8 + 2 + length |
//! | with a key, the signature of all that comes before | 64 |
//!
//! A signed collection is an [`Edition`], which is format 2. Its body has the same files, each
//! followed by its generation in 4 bytes, and then the signature of all that comes before. If any
//! file has tags, it is format 3: each generation is followed by the duration in 4 bytes, and by the
//! title, the artist, the album and the date, each after its length in 2 bytes.
//!
//! Integers are big-endian, texts are UTF-8, and `/` separates the names in a path.

mod announcement;
mod edition;
mod header;
mod publishers;
mod resolution;
mod stable_link;

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
pub use vesna_downloads::COLLECTION_SUFFIX;
use vesna_proto::terms::cut_text;
use vesna_proto::terms::{Ordinal, Title};
use vesna_proto::wire::Reader;
use vesna_proto::{ContentHash, MAX_FILE_SIZE, Tags};

pub use self::announcement::{Announcement, CollectionClaim};
pub use self::announcement::{EditionStatus, describe_unsigned};
pub use self::edition::Edition;
use self::header::Header;
pub use self::header::{EditionKind, EditionTotals};
pub use self::publishers::{
    KnownPublisher, PUBLISHERS, PublisherBackup, Publishers, confirm_backup, provision_signing_key,
};
pub(crate) use self::publishers::{Signer, keep_signing_directory};
pub use self::resolution::Resolution;
pub use self::stable_link::StableLink;
use crate::error::CollectionError;
use crate::publisher_key::{PublisherKey, SIGNATURE_LEN};

/// The first bytes of every collection, of any version.
pub const COLLECTION_MAGIC: &[u8; 16] = b"vesna-collection";

/// The size of the largest collection, in bytes.
pub const MAX_COLLECTION_SIZE: u64 = vesna_proto::MAX_FETCHED_SIZE;

pub(crate) const MAX_MEMBER_COUNT: usize = 10_000;

/// In bytes. A catalog has space for a title of this length beside its suffix.
pub(crate) const MAX_TITLE_LEN: usize = 160;

const MAX_PATH_LEN: usize = 2048;
const MAX_PATH_DEPTH: usize = 16;
const VERSION: u8 = 1;

/// In bytes, as in a catalog.
const MAX_TAG_LEN: usize = 255;

/// The content of a valid collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collection {
    /// The title. It is untrusted text, and may contain `/`.
    pub title: String,
    /// The key whose signature is valid, if the collection is signed.
    pub publisher_key: Option<PublisherKey>,
    /// Orders the editions with one key and title. It is 0 in format 1.
    pub serial: u64,
    /// The files, in order. There is at least one.
    pub members: Vec<CollectionMember>,
    /// One element for each member. A member that a later edition added has a greater one.
    pub generations: Vec<u32>,
}

/// One file of a [`Collection`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionMember {
    /// A relative path that no other member has or lies below. No name in it is empty, `.` or `..`.
    pub path: String,
    /// The claimed size in bytes, which only the download can prove.
    pub size: u64,
    /// The hash of the content.
    pub hash: ContentHash,
    /// What a catalog lists with the file. Only a signed collection stores them. Untrusted text.
    #[serde(skip)]
    pub tags: Tags,
}

impl Collection {
    /// Refuses a collection of `size` bytes that is too large to read.
    pub fn check_size(size: u64) -> Result<(), CollectionError> {
        match size {
            ..=MAX_COLLECTION_SIZE => Ok(()),
            _ => Err(CollectionError::CollectionTooLarge { size, max_size: MAX_COLLECTION_SIZE }),
        }
    }

    /// Decodes and validates `bytes`, and verifies the signature if there is one.
    pub fn parse(bytes: &[u8]) -> Result<Self, CollectionError> {
        Self::check_size(bytes.len() as u64)?;
        let mut reader = Reader::new(bytes);
        let version = read_version(&mut reader)?;
        let (member_count, publisher_key, serial, title) = if version == VERSION {
            let member_count = check_member_count(reader.read_u32()? as usize)?;
            let publisher_key = match reader.read_u8()? {
                0 => None,
                1 => Some(PublisherKey(reader.read_array()?)),
                _ => return Err(CollectionError::CollectionMalformed),
            };
            (member_count, publisher_key, 0, read_text(&mut reader)?)
        } else {
            let Header { kind, serial, key, totals, title } = Header::decode(&mut reader)?;
            if kind != EditionKind::Files {
                return Err(CollectionError::CollectionMalformed);
            }
            (check_member_count(totals.file_count as usize)?, Some(key), serial, title)
        };
        let (mut members, mut generations) = (Vec::new(), Vec::new());
        for _ in 0..member_count {
            let (hash, size) = (ContentHash(reader.read_array()?), reader.read_u64()?);
            let path = read_text(&mut reader)?;
            generations.push(if version == VERSION { 0 } else { reader.read_u32()? });
            let has_tags = version == header::TAGGED_VERSION;
            let tags = if has_tags { read_tags(&mut reader)? } else { Tags::default() };
            members.push(CollectionMember { path, size, hash, tags });
        }
        let signature = publisher_key.map(|_| reader.read_array()).transpose()?;
        reader.finish()?;
        if let Some((key, signature)) = publisher_key.zip(signature)
            && !key.verify(&bytes[..bytes.len() - SIGNATURE_LEN], &signature)
        {
            return Err(CollectionError::CollectionForged);
        }
        check_content(&title, &members)?;
        Ok(Self { title, publisher_key, serial, members, generations })
    }

    /// Returns the unsigned collection of `members`.
    ///
    /// The result has no time or nonce, so the same files always give the same link.
    pub fn encode(title: &str, members: &[CollectionMember]) -> Result<Vec<u8>, CollectionError> {
        check_content(title, members)?;
        let mut output = [&COLLECTION_MAGIC[..], &[VERSION]].concat();
        output.extend((members.len() as u32).to_be_bytes());
        output.push(0);
        write_text(title, &mut output);
        members.iter().for_each(|member| member.encode(&mut output));
        Self::check_size(output.len() as u64).map(|()| output)
    }

    /// Returns the link that names every edition of this collection, if it is signed.
    pub fn to_stable_link(&self) -> Option<StableLink> {
        self.publisher_key.map(|key| StableLink::new(key, &self.title))
    }

    /// Returns the members, those of the latest edition first. Within one edition, those whose names
    /// start with dates are ordered by them, and the others keep their positions in reverse order.
    pub fn list_newest_first(&self) -> Vec<CollectionMember> {
        let mut members: Vec<_> = self.generations.iter().zip(&self.members).collect();
        members.sort_by_key(|&(generation, _)| generation);
        for added in members.chunk_by_mut(|left, right| left.0 == right.0) {
            let dated = (added.iter().enumerate())
                .filter_map(|(index, &entry)| Some((index, (entry.1.parse_date()?, entry))));
            let (indexes, mut entries): (Vec<_>, Vec<_>) = dated.unzip();
            entries.sort_by_key(|&(date, _)| date);
            indexes.into_iter().zip(entries).for_each(|(index, (_, entry))| added[index] = entry);
        }
        members.into_iter().rev().map(|(_, member)| member.clone()).collect()
    }
}

impl CollectionMember {
    /// Returns the member at `path` for `file`, with its tags cut to the stored length.
    pub(crate) fn from_file(path: String, file: &vesna_proto::FileInfo) -> Self {
        let mut tags = file.tags.clone();
        for text in [&mut tags.title, &mut tags.artist, &mut tags.album, &mut tags.date] {
            *text = cut_text(text, MAX_TAG_LEN).to_string();
        }
        Self { path, size: file.size, hash: file.hash, tags }
    }

    /// Returns the first number of the name, if that is a date with a year.
    fn parse_date(&self) -> Option<Ordinal> {
        let name = self.path.rsplit('/').next()?;
        let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
        let number = Title::parse(stem).numbers.first().copied();
        number.filter(|number| matches!(number, Ordinal::Date(1.., ..)))
    }

    fn encode_tags(&self, output: &mut Vec<u8>) {
        let Tags { title, artist, album, date, duration_s } = &self.tags;
        output.extend(duration_s.to_be_bytes());
        for text in [title, artist, album, date] {
            write_text(&cut_text(text, MAX_TAG_LEN), output);
        }
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.hash.0);
        output.extend(self.size.to_be_bytes());
        write_text(&self.path, output);
    }
}

/// Reads the magic, and returns the supported version after it.
fn read_version(reader: &mut Reader<'_>) -> Result<u8, CollectionError> {
    match (&reader.read_array()?, reader.read_u8()?) {
        (COLLECTION_MAGIC, version @ VERSION..=header::TAGGED_VERSION) => Ok(version),
        (COLLECTION_MAGIC, version @ 1..) => Err(CollectionError::CollectionTooNew { version }),
        _ => Err(CollectionError::CollectionMalformed),
    }
}

fn read_tags(reader: &mut Reader<'_>) -> Result<Tags, CollectionError> {
    Ok(Tags {
        duration_s: reader.read_u32()?,
        title: read_text(reader)?,
        artist: read_text(reader)?,
        album: read_text(reader)?,
        date: read_text(reader)?,
    })
}

fn read_text(reader: &mut Reader<'_>) -> Result<String, CollectionError> {
    let len = reader.read_u16()?.into();
    let text = str::from_utf8(reader.read_slice(len)?);
    text.map(str::to_owned).map_err(|_| CollectionError::CollectionMalformed)
}

fn write_text(text: &str, output: &mut Vec<u8>) {
    output.extend((text.len() as u16).to_be_bytes());
    output.extend(text.bytes());
}

fn check_member_count(count: usize) -> Result<usize, CollectionError> {
    match count {
        1..=MAX_MEMBER_COUNT => Ok(count),
        _ => Err(CollectionError::CollectionFileCount { count, max_count: MAX_MEMBER_COUNT }),
    }
}

/// Returns `title` trimmed and in NFC, as keyboards produce it, unless that makes it too long.
pub(crate) fn normalize_title(title: &str) -> String {
    let composed: String = title.trim().nfc().collect();
    if composed.len() <= MAX_TITLE_LEN { composed } else { title.trim().to_owned() }
}

pub(crate) fn check_title(title: &str) -> Result<(), CollectionError> {
    if title.trim().is_empty() || title.len() > MAX_TITLE_LEN || title.contains(char::is_control) {
        return Err(CollectionError::CollectionTitle { max_len: MAX_TITLE_LEN });
    }
    Ok(())
}

fn check_content(title: &str, members: &[CollectionMember]) -> Result<(), CollectionError> {
    check_member_count(members.len())?;
    check_title(title)?;
    // A message must stay short whatever the input.
    let shorten_path = |path: &str| path[..path.floor_char_boundary(200)].to_owned();
    let mut paths = HashSet::new();
    let mut sizes = HashMap::from([(ContentHash::from_content(b""), 0)]);
    for &CollectionMember { ref path, size, hash, .. } in members {
        if !is_safe_path(path) {
            return Err(CollectionError::CollectionUnsafePath { path: shorten_path(path) });
        }
        if !paths.insert(path.as_str()) {
            return Err(CollectionError::CollectionRepeatedPath { path: shorten_path(path) });
        }
        let is_possible = (1..=MAX_FILE_SIZE).contains(&size) || sizes.contains_key(&hash);
        if !is_possible || *sizes.entry(hash).or_insert(size) != size {
            return Err(CollectionError::CollectionFalseSize { path: shorten_path(path), size });
        }
    }
    let mut directories = (members.iter())
        .flat_map(|member| member.path.match_indices('/').map(|(index, _)| &member.path[..index]));
    match directories.find(|directory| paths.contains(directory)) {
        Some(path) => Err(CollectionError::CollectionRepeatedPath { path: shorten_path(path) }),
        None => Ok(()),
    }
}

/// Returns whether `path` stays below the directory in which it is saved, on every system.
fn is_safe_path(path: &str) -> bool {
    let has_drive = matches!(path.as_bytes(), [b'A'..=b'Z' | b'a'..=b'z', b':', b'/', ..]);
    path.len() <= MAX_PATH_LEN
        && !has_drive
        && !path.contains(is_forbidden_in_path)
        && path.split('/').count() <= MAX_PATH_DEPTH
        && path.split('/').all(|name| !matches!(name, "" | "." | ".."))
}

pub(crate) fn is_forbidden_in_path(character: char) -> bool {
    character == '\\' || character.is_control()
}

#[cfg(test)]
mod tests;
