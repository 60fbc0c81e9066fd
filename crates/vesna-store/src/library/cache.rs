//! The scan's cache: the hash, the tags and the tree of each file. Losing it only costs hashing.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, Tags, terms};

use super::file_table::FileTable;
use super::log::{Extent, Log, MAX_BATCH_LEN, read_batches};
use super::stamp::Stamp;
use super::state::Entry;
use super::{Library, tags};
use crate::DataDirectory;
use crate::directory::{Format, HEADER_LEN, TREE_DIRECTORY, list_content_files};
use crate::tree_file::TreeFile;

const INDEX: &str = "index";

/// Raise this with every change of how tags are read or terms are derived. The next scan then
/// derives both again for every file, and hashes none.
pub(super) const DESCRIPTION_VERSION: u16 = 8;

/// A file whose hash is known.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ScannedFile {
    /// The absolute path. An `OsStr` compares faster than a `Path`, and serializes when not UTF-8.
    pub(super) path: Arc<OsStr>,
    pub(super) hash: [u8; 32],
    pub(super) stamp: Stamp,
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
    pub(super) fn new(path: Arc<OsStr>, hash: ContentHash, stamp: Stamp) -> Self {
        Self {
            path,
            hash: hash.0,
            stamp,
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
    pub(super) fn describes(&self, entry: &Entry) -> bool {
        self.hash() == entry.hash && self.has_current_tags()
    }

    /// Returns the description under which the file is offered by name.
    pub(super) fn to_file_info(&self) -> FileInfo {
        let file = describe_path(self.path(), self.directory_depth, self.hash(), self.stamp.size);
        FileInfo { tags: self.tags.as_deref().cloned().unwrap_or_default(), ..file }
    }

    pub(super) fn extract_terms(&self) -> Vec<NonZeroU32> {
        terms::extract_file_terms(&self.to_file_info()).into_iter().map(|term| term.0).collect()
    }

    /// Returns whether nothing suggests that the file was touched since it was hashed.
    pub(super) fn is_unchanged_on_disk(&self) -> bool {
        Stamp::read(self.path()).is_some_and(|stamp| {
            stamp.version() == self.stamp.version() && !self.stamp.was_touched(&stamp)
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
    let mut names = tags::decode_names(path).rev();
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
        let file = ScannedFile::new(path.into(), hash, Stamp::from_version(size, modified_ns));
        Record::Insert(file, Vec::new())
    });
    Log::new(directory.clone(), INDEX, Format::INDEX.build_header().into(), None).rewrite(records)
}

pub(super) struct ScanCache {
    directory: DataDirectory,
    log: Mutex<Log>,
    /// Shared from the creation of a tree until the file table has its file.
    tree_lock: RwLock<()>,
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

impl Library {
    /// Appends the file table's changes to the log. While that is being rewritten, they wait.
    pub(super) fn append_cache_records(&self) {
        let Some(mut log) = self.cache.log.try_lock() else { return };
        let records = self.table.write().take_unsaved_records();
        if let Err(error) = records.chunks(MAX_BATCH_LEN).try_for_each(|batch| log.append(batch)) {
            tracing::warn!(cause = %error.kind(), "cannot write the library index");
            log.invalidate();
        }
    }

    /// Rewrites the log if it is incomplete or has too many obsolete records. With
    /// `erases_names`, one is too many.
    pub(super) fn compact_cache(&self, erases_names: bool) -> io::Result<()> {
        self.append_cache_records();
        let mut log = self.cache.log.lock();
        if !log.is_rewrite_due(self.table.read().scanned_count(), erases_names) {
            return Ok(());
        }
        let file_terms = FileTable::collect_file_terms(&self.table);
        log.rewrite(self.iter_table(None, |table, slot| {
            let terms = table.find_file_id(&slot.path).and_then(|id| file_terms.get(id));
            Some(Record::Insert(slot.facts.scanned.clone()?, terms.unwrap_or_default().to_vec()))
        }))
    }

    /// Deletes the trees of the contents that have left the file table, unless a file is being hashed.
    pub(super) fn delete_unused_trees(&self) {
        let Some(_guard) = self.cache.tree_lock.try_write() else { return };
        let hashes = self.table.write().take_dropped_hashes();
        for hash in hashes {
            if !self.table.read().has_scanned_content(&hash) {
                let _ = fs::remove_file(self.cache.get_tree_path(&hash));
            }
        }
    }

    /// Deletes the trees that a crash left without a file, and forgets the files that it left
    /// without a tree.
    pub(super) fn check_trees(&self) {
        let Some(_guard) = self.cache.tree_lock.try_write() else { return };
        let tree_directory = self.directory.path().join(TREE_DIRECTORY);
        let mut is_used_by_name: HashMap<OsString, bool> = list_content_files(&tree_directory)
            .filter_map(|path| Some((path.file_name()?.to_owned(), false)))
            .collect();
        let files = self.iter_slots(None, |slot| {
            let file = slot.facts.scanned.as_ref().filter(|file| file.stamp.has_stored_tree())?;
            Some((file.path.clone(), file.hash(), file.stamp.size))
        });
        for (path, hash, size) in files {
            let tree_path = self.cache.get_tree_path(&hash);
            let is_complete = fs::metadata(&tree_path)
                .is_ok_and(|metadata| metadata.len() == TreeFile::get_complete_len(size));
            match tree_path.file_name().and_then(|name| is_used_by_name.get_mut(name)) {
                Some(is_used) if is_complete => *is_used = true,
                _ => self.report_corruption(Path::new(&path)),
            }
        }
        for (name, _) in is_used_by_name.into_iter().filter(|&(_, is_used)| !is_used) {
            let _ = fs::remove_file(tree_directory.join(name));
        }
    }
}
