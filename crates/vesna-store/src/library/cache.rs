//! The scan's cache: the hash, the tags and the tree of each file. Losing it only costs hashing.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, Tags, terms};

use super::file_stat::FileStat;
use super::log::{Extent, Log, read_batches};
use super::state::AcceptedFile;
use crate::DataDirectory;
use crate::directory::TREE_DIRECTORY;
use crate::file_format::{Format, HEADER_LEN};
use crate::legacy_text::decode_names;
use crate::tree_file::TreeFile;

const INDEX: &str = "index";

/// Raise this with every change of how tags are read or terms are derived. The next scan then
/// derives both again for every file, and hashes none.
pub(super) const DESCRIPTION_VERSION: u16 = 11;

/// A file whose hash is known.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ScannedFile {
    /// The absolute path. An `OsStr` compares faster than a `Path`, and serializes when not UTF-8.
    pub(super) path: Arc<OsStr>,
    pub(super) hash: [u8; 32],
    pub(super) stat: FileStat,
    /// The tags in the verified content. A source's claims are never kept.
    pub(super) tags: Option<Box<Tags>>,
    /// The [`DESCRIPTION_VERSION`] of the tags and the terms, or 0 if they were not derived.
    pub(super) description_version: u16,
    /// How many of the directories above the file are in its description and its terms.
    pub(super) directory_depth: u16,
    /// Whether its metadata is flagged, or was not read.
    pub(super) needs_review: bool,
}

/// A record of the cache's log.
#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// The terms of an offered file are stored, because extracting them would dominate the time to start.
    Insert(ScannedFile, Vec<NonZeroU32>),
    Remove(Arc<OsStr>),
}

impl ScannedFile {
    /// Returns a file whose tags have not been read.
    pub(super) fn new(path: Arc<OsStr>, hash: ContentHash, stat: FileStat) -> Self {
        Self {
            path,
            hash: hash.0,
            stat,
            tags: None,
            description_version: 0,
            directory_depth: 0,
            needs_review: true,
        }
    }

    pub(super) fn path(&self) -> &Path {
        Path::new(&*self.path)
    }

    pub(super) fn hash(&self) -> ContentHash {
        ContentHash(self.hash)
    }

    pub(super) fn has_current_tags(&self) -> bool {
        self.description_version == DESCRIPTION_VERSION
    }

    /// Returns whether this is the content of `entry`, and its tags were read.
    pub(super) fn describes(&self, entry: &AcceptedFile) -> bool {
        self.hash() == entry.hash && self.has_current_tags()
    }

    /// Returns the description under which the file is offered by name.
    pub(super) fn to_file_info(&self) -> FileInfo {
        let file = describe_path(self.path(), self.directory_depth, self.hash(), self.stat.size);
        FileInfo { tags: self.tags.as_deref().cloned().unwrap_or_default(), ..file }
    }

    pub(super) fn extract_terms(&self) -> Vec<NonZeroU32> {
        terms::extract_file_terms(&self.to_file_info()).into_iter().map(|term| term.0).collect()
    }

    /// Returns whether nothing suggests that the file was touched since it was hashed.
    pub(super) fn is_unchanged_on_disk(&self) -> bool {
        FileStat::read(self.path()).is_some_and(|stat| {
            stat.version() == self.stat.version() && !self.stat.was_touched(&stat)
        })
    }
}

/// Returns the description, without tags, of the file at `path`.
pub(super) fn describe_path(
    path: &Path,
    directory_depth: u16,
    hash: ContentHash,
    size: u64,
) -> FileInfo {
    let mut names = decode_names(path).rev();
    let name = names.next().unwrap_or_default();
    let mut directories: Vec<String> = names.take(directory_depth.into()).collect();
    directories.reverse();
    FileInfo { hash, name, directory: directories.join("/"), size, tags: Tags::default() }
}

/// Replaces the cache of the stopped node in `directory` by `files`: the path, the hash, the size
/// and the modification time, in nanoseconds, of each. A scan samples them instead of hashing them.
pub fn write_scan_cache(
    directory: &DataDirectory,
    files: impl Iterator<Item = (OsString, ContentHash, u64, u64)>,
) -> io::Result<()> {
    let records = files.map(|(path, hash, size, modified_ns)| {
        let file = ScannedFile::new(path.into(), hash, FileStat::from_version(size, modified_ns));
        Record::Insert(file, Vec::new())
    });
    Log::new(directory.clone(), INDEX, Format::INDEX.build_header().into(), None).rewrite(records)
}

pub(super) struct ScanCache {
    directory: DataDirectory,
    pub(super) log: Mutex<Log>,
    /// Shared from the creation of a tree until the file table has its file.
    pub(super) tree_lock: RwLock<()>,
}

impl ScanCache {
    /// Passes the records to `apply`, up to the first damaged one.
    pub(super) fn load(directory: &DataDirectory, apply: impl FnMut(Record)) -> Self {
        let path = directory.get_file_path(INDEX);
        let extent = match File::open(&path) {
            Ok(file) => {
                let mut reader = BufReader::new(file);
                let mut header = [0; HEADER_LEN];
                let is_current = reader.read_exact(&mut header).is_ok()
                    && header == Format::INDEX.build_header();
                is_current.then(|| read_batches(reader, INDEX, directory.cipher(), apply))
            }
            Err(_) => Some(Extent::default()),
        };
        let log = Log::new(directory.clone(), INDEX, Format::INDEX.build_header().into(), extent);
        Self { directory: directory.clone(), log: Mutex::new(log), tree_lock: RwLock::new(()) }
    }

    pub(super) fn get_tree_path(&self, hash: &ContentHash) -> PathBuf {
        self.directory.get_content_path(TREE_DIRECTORY, hash)
    }

    pub(super) fn open_tree(&self, hash: &ContentHash) -> io::Result<TreeFile> {
        TreeFile::open(&self.get_tree_path(hash), self.directory.cipher())
    }

    /// Keeps every tree from being deleted until the result is dropped.
    pub(super) fn retain_trees(&self) -> RwLockReadGuard<'_, ()> {
        self.tree_lock.read()
    }

    pub(super) fn install_tree(&self, temporary_path: &Path, hash: &ContentHash) -> io::Result<()> {
        fs::create_dir_all(self.directory.path().join(TREE_DIRECTORY))?;
        fs::rename(temporary_path, self.get_tree_path(hash))
    }
}
