//! Decodes `index.vesna`, in versions 1 to 3.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::num::NonZeroU32;
use std::path::Path;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use vesna_proto::{ContentHash, Tags};

use super::{OldFiles, restrictions, split_header};

pub(crate) const NAME: &str = "index";

/// The metadata of a file when it was indexed.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) size: u64,
    pub(crate) modified_ns: u64,
    /// The inode number mixed with the creation time.
    pub(crate) file_id: u64,
    pub(crate) device: u64,
    /// The inode's change time, or 0 if unknown.
    pub(crate) changed_ns: u64,
}

/// An entry of any version.
pub(crate) struct IndexEntry {
    pub(crate) hash: ContentHash,
    pub(crate) stamp: Stamp,
    /// From version 3 on: whether the user had to accept the file before it was offered.
    pub(crate) needs_review: bool,
    /// Up to version 2: present for a download that the user has not added to the library.
    pub(crate) offered_until_unix_s: Option<u64>,
    /// In version 2: whether the content no longer has `hash`.
    pub(crate) is_withheld: bool,
}

/// The indexed files.
#[derive(Default)]
pub(crate) struct Index {
    /// The version of `index.vesna`, or 0 if that is absent or damaged.
    pub(crate) version: u8,
    /// By their canonical paths.
    pub(crate) entries: BTreeMap<OsString, IndexEntry>,
}

#[derive(Deserialize)]
enum Record<E> {
    Insert(E, #[expect(dead_code, reason = "it is part of the layout")] Vec<NonZeroU32>),
    Remove(OsString),
}

#[derive(Deserialize)]
struct EntryV1 {
    path: OsString,
    hash: [u8; 32],
    stamp: (u64, u64, u64, u64),
    _tags: Option<(String, String, String, String, u32)>,
    download_name: Option<String>,
}

#[derive(Deserialize)]
struct EntryV3 {
    description: Description,
    needs_review: bool,
}

#[derive(Deserialize)]
struct EntryV2 {
    description: Description,
    offered_until_unix_s: Option<u64>,
    is_withheld: bool,
}

/// The first fields of versions 2 and 3.
#[derive(Deserialize)]
struct Description {
    path: OsString,
    hash: [u8; 32],
    stamp: Stamp,
    _tags: Option<Box<Tags>>,
    _description_version: u16,
    _directory_depth: u16,
}

/// Returns the version of the index in `data_directory`, and reads only its header.
pub(crate) fn read_version(data_directory: &Path) -> Option<u8> {
    let mut header = [0; 8];
    File::open(data_directory.join(format!("{NAME}.vesna"))).ok()?.read_exact(&mut header).ok()?;
    split_header(&header, b'I').map(|(version, _)| version)
}

impl Index {
    /// Reads the intact part of the index. Version 2 had a copy of its downloads and its withheld
    /// files in the file of the restrictions.
    pub(crate) fn read(files: &impl OldFiles) -> Self {
        let mut index = Self::read_file(files, NAME);
        index.entries.extend(Self::read_file(files, restrictions::NAME).entries);
        index
    }

    fn read_file(files: &impl OldFiles, name: &str) -> Self {
        let content = files.read_file(name).ok().flatten().unwrap_or_default();
        let Some((version, batches)) = split_header(&content, b'I') else { return Self::default() };
        let mut index = Self { version, ..Self::default() };
        match version {
            1 => index.apply_batches(files, name, batches, EntryV1::into_entry),
            2 => index.apply_batches(files, name, batches, |old: EntryV2| {
                let (path, entry) = old.description.into_entry();
                let offered_until_unix_s = old.offered_until_unix_s;
                let is_withheld = old.is_withheld;
                (path, IndexEntry { offered_until_unix_s, is_withheld, ..entry })
            }),
            3 => index.apply_batches(files, name, batches, |old: EntryV3| {
                let (path, entry) = old.description.into_entry();
                (path, IndexEntry { needs_review: old.needs_review, ..entry })
            }),
            _ => index.version = 0,
        }
        index
    }

    fn apply_batches<E: DeserializeOwned>(
        &mut self,
        files: &impl OldFiles,
        name: &str,
        batches: &[u8],
        convert: impl Fn(E) -> (OsString, IndexEntry),
    ) {
        files.read_batches(name, batches, |record| match record {
            Record::Insert(entry, _) => self.entries.extend([convert(entry)]),
            Record::Remove(path) => _ = self.entries.remove(&path),
        });
    }
}

impl EntryV1 {
    fn into_entry(self) -> (OsString, IndexEntry) {
        let Self { path, hash, stamp: (size, modified_ns, file_id, device), download_name, .. } =
            self;
        let stamp = Stamp { size, modified_ns, file_id, device, changed_ns: 0 };
        let description = Description {
            path,
            hash,
            stamp,
            _tags: None,
            _description_version: 0,
            _directory_depth: 0,
        };
        let (path, entry) = description.into_entry();
        (path, IndexEntry { offered_until_unix_s: download_name.map(|_| 0), ..entry })
    }
}

impl Description {
    fn into_entry(self) -> (OsString, IndexEntry) {
        let entry = IndexEntry {
            hash: ContentHash(self.hash),
            stamp: self.stamp,
            needs_review: false,
            offered_until_unix_s: None,
            is_withheld: false,
        };
        (self.path, entry)
    }
}
