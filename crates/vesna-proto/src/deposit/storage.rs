//! The interfaces through which the two sides of a deposit use the disk. Every call may block.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Accounts, Choice, DepositId, Ledger};
use crate::{ChunkSet, ContentHash, FileInfo};

/// A complete file of a deposit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredFile {
    /// The description under which it is offered.
    pub file: FileInfo,
    /// Its position in the order of release, from 1. The publisher never uses one twice.
    pub serial: u64,
}

impl StoredFile {
    /// The serial of a file that is stored, and that no release includes.
    pub const WITHHELD_SERIAL: u64 = u64::MAX;
}

/// What a deposited file is, going by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// Any file of a share.
    Recording,
    /// An edition of a collection.
    Collection,
    /// An edition of a catalog.
    Catalog,
    /// A redirect or a revocation.
    Statement,
    /// A part of a catalog.
    Shard,
}

impl FileKind {
    /// Returns the kind of the file with `name`.
    pub fn from_name(name: &str) -> Self {
        match name.rsplit_once(".vesna-").map(|(_, suffix)| suffix) {
            Some("collection") => Self::Collection,
            Some("catalog") => Self::Catalog,
            Some("redirect" | "revocation") => Self::Statement,
            _ if name.is_empty() => Self::Shard,
            _ => Self::Recording,
        }
    }
}

/// The copies that a custodian stores. Each deposit has its own, also of a file that another has.
pub trait CustodianStorage {
    /// Replaces the stored accounts, and returns when they would survive a power loss.
    fn save_accounts(&mut self, accounts: &Accounts) -> io::Result<()>;

    /// Opens or creates a deposit. Returns its complete files, each with whether it is offered.
    fn open_deposit(&mut self, id: DepositId) -> io::Result<Vec<(StoredFile, bool)>>;

    /// Counts the complete files of an open deposit. One that is found damaged is no longer counted.
    fn count_files(&self, id: DepositId) -> usize;

    /// Counts the times that files of an open deposit were lost or found, as when its disk is mounted.
    fn get_external_change_count(&self, _id: DepositId) -> u64 {
        0
    }

    /// Returns whether the disk of a deposit was mounted or unmounted since it was opened.
    fn has_disk_changed(&self, _id: DepositId) -> bool {
        false
    }

    /// Returns whether the files of a deposit may be on a disk that is not mounted.
    fn may_lack_disk(&self, _id: DepositId) -> bool {
        false
    }

    /// Durably records that the files with `hashes` are withheld if an absent disk returns with them.
    fn withhold_absent_files(&mut self, _id: DepositId, _hashes: &[ContentHash]) -> io::Result<()> {
        Ok(())
    }

    /// Durably records that `files` are renamed, or else withheld, if an absent disk returns with them.
    fn rename_absent_files(&mut self, id: DepositId, files: &[StoredFile]) -> io::Result<()> {
        self.withhold_absent_files(id, &Vec::from_iter(files.iter().map(|stored| stored.file.hash)))
    }

    /// Checks a bounded part of the files of an open deposit for damage.
    fn verify_files(&mut self, _id: DepositId) {}

    /// Creates or resumes the one incomplete file of a deposit, and returns its stored chunks.
    fn start_file(&mut self, id: DepositId, hash: &ContentHash, size: u64) -> io::Result<ChunkSet>;

    /// Stores a verified chunk of the incomplete file.
    fn write_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()>;

    /// Returns the encoded chunk `index` of a complete file, offered or not.
    fn read_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        index: u32,
    ) -> io::Result<Vec<u8>>;

    /// Completes `files` or replaces their descriptions, and returns when that would survive a
    /// power loss.
    fn commit_files(
        &mut self,
        id: DepositId,
        files: &[StoredFile],
        is_offered: bool,
    ) -> io::Result<()>;

    /// Deletes the complete or incomplete files with `hashes`, and returns when that would survive
    /// a power loss.
    fn delete_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()>;

    /// Deletes all files of a deposit, and closes it.
    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()>;
}

/// Where a library has a file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileOrigin {
    /// At this path in a share.
    Path(String),
    /// At this path in a share, which is not Unicode.
    RawPath(OsString),
    /// As a collection, a statement, or a part of a catalog.
    Collection {
        /// The name under which it is offered.
        name: String,
        /// The path of the directory that it lists, if any.
        directory: Option<String>,
    },
    /// As the collection of a directory whose path is not Unicode.
    RawCollection {
        /// The name under which it is offered.
        name: String,
        /// The path of the directory that it lists.
        directory: OsString,
    },
}

impl FileOrigin {
    /// Returns the origin of the file at `path`.
    pub fn from_path(path: &Path) -> Self {
        path.to_str().map_or_else(|| Self::RawPath(path.into()), |text| Self::Path(text.into()))
    }

    /// Returns the origin of the collection `name`, which lists `directory`.
    pub fn from_collection(name: String, directory: Option<&Path>) -> Self {
        match directory.map(|path| path.to_str().ok_or(path)).transpose() {
            Ok(text) => Self::Collection { name, directory: text.map(Into::into) },
            Err(path) => Self::RawCollection { name, directory: path.into() },
        }
    }

    /// Returns the directory that a collection lists.
    pub fn get_directory(&self) -> Option<&Path> {
        match self {
            Self::Collection { directory, .. } => directory.as_deref().map(Path::new),
            Self::RawCollection { directory, .. } => Some(Path::new(directory)),
            Self::Path(_) | Self::RawPath(_) => None,
        }
    }

    pub(super) fn get_path(&self) -> Option<&Path> {
        match self {
            Self::Path(path) => Some(Path::new(path)),
            Self::RawPath(path) => Some(Path::new(path)),
            Self::Collection { .. } | Self::RawCollection { .. } => None,
        }
    }
}

/// A file that is meant for deposit. Only its description leaves the publisher.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LibraryFile {
    /// Its description.
    pub file: FileInfo,
    /// Where it is.
    pub origin: FileOrigin,
    /// What identifies it in its file system through a rename and an edit, if anything does.
    pub file_id: Option<u64>,
    /// The files of a collection, or the shards of a catalog.
    pub members: Vec<Member>,
    /// The content of an edition or a statement.
    pub content: Option<Arc<[u8]>>,
    /// For a catalog, the number of files that the user has ever removed from catalogs.
    pub removal_count: u64,
}

impl LibraryFile {
    /// Returns a file without an identifier, members or content.
    pub fn new(file: FileInfo, origin: FileOrigin) -> Self {
        Self { file, origin, file_id: None, members: Vec::new(), content: None, removal_count: 0 }
    }
}

/// A file that an edition names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub(super) hash: ContentHash,
    path_digest: u64,
}

impl Member {
    /// Returns the member that has `hash`, and the name `path` in its edition.
    pub fn new(hash: ContentHash, path: &str) -> Self {
        let digest = blake3::hash(path.as_bytes());
        let path_digest = u64::from_be_bytes(std::array::from_fn(|index| digest.as_bytes()[index]));
        Self { hash, path_digest }
    }
}

/// What has become of the path under which a collection names a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberPathState {
    /// The library offers the file under that path, or did so last.
    Published,
    /// The file's share does not send one of the directory names.
    Hidden,
    /// The file has moved, with those names, to a share that does not send them.
    MovedAndHidden,
    /// The file has left the path, and is offered under another.
    Renamed,
    /// The file is not scanned, or is missing.
    Unknown,
}

/// A command by which the user has stopped sharing a path, or only its collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Removal {
    /// The canonical path.
    pub path: PathBuf,
    /// The content that the disk had at and below `path` at the time of the command.
    pub hashes: Vec<ContentHash>,
    /// Whether the command concerns all at and below `path`, and not only its collection.
    pub has_files: bool,
}

/// A deposited file that the library no longer lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AbsentFile {
    /// Its content.
    pub hash: ContentHash,
    /// Where a share last had it, if that is known.
    pub path: Option<PathBuf>,
    /// Its last [`LibraryFile::file_id`].
    pub file_id: Option<u64>,
}

/// What is known about an [`AbsentFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// Nothing: it may be unreadable or not scanned, or the list of shares may be lost.
    Unknown,
    /// Its disk is not mounted.
    DiskAbsent,
    /// Its path is gone from a disk that is still there, or has an empty file.
    Deleted,
    /// Its whole share is gone from a disk that is still there. It may return, as a disk does.
    ShareDeleted,
    /// Its path has other content.
    Overwritten,
    /// The file itself has other content, under any name.
    Edited,
    /// The user's rules leave its path out, and do not name its content.
    Excluded,
    /// The user has withdrawn its content, which may have been missing by then.
    Withdrawn,
}

/// A publisher's library and its records.
pub trait PublisherStorage {
    /// Replaces the stored choice, and returns when it would survive a power loss. From then on,
    /// the library exists for the node's endpoint only if `choice` has no custodian.
    fn save_choice(&mut self, choice: &Choice) -> io::Result<()>;

    /// Replaces the stored ledger.
    fn save_ledger(&mut self, ledger: &Ledger) -> io::Result<()>;

    /// Returns whether files are still being added to the library.
    fn is_indexing(&self) -> bool;

    /// Returns the files that can be read now, in the order in which to release them.
    fn list_library(&self) -> Vec<LibraryFile>;

    /// Returns the user's commands since the last call. The library no longer lists what they name.
    fn take_removals(&mut self) -> Vec<Removal>;

    /// Returns whether a stored command of the user's withdraws the content `hash`.
    fn is_withdrawn(&self, hash: &ContentHash) -> bool;

    /// Returns what is known about each of `files`, in their order.
    fn explain_absences(&self, files: &[AbsentFile]) -> Vec<Absence>;

    /// Returns how many of the directories above `path` may be named, if a share covers it.
    fn get_directory_depth(&self, path: &Path) -> Option<usize>;

    /// Returns whether a share without directory names has the file at `path` in a subdirectory.
    fn has_hidden_directory(&self, _path: &Path) -> bool {
        false
    }

    /// Returns the hash and the state of each member, if `content` is a collection. It lists
    /// `directory`, if that is known. `get_last_path` returns where a share last had a hash.
    fn examine_members<'a>(
        &self,
        _directory: Option<&Path>,
        _content: &[u8],
        _get_last_path: impl Fn(&ContentHash) -> Option<&'a Path>,
    ) -> Option<Vec<(ContentHash, MemberPathState)>> {
        None
    }

    /// Returns the members of `content`, if it is a collection.
    fn parse_members(&self, _content: &[u8]) -> Option<Vec<Member>> {
        None
    }

    /// Returns whether the disk has each member of the collection `content` under a published path
    /// now, whatever the last scan found. A member that `is_deleted` needs only its directory.
    fn verify_member_paths(
        &self,
        _directory: Option<&Path>,
        _content: &[u8],
        _is_deleted: impl Fn(&ContentHash) -> bool,
    ) -> bool {
        false
    }

    /// Returns whether the edition or statement `new`, which the library lists, replaces `old`.
    /// Each is a description, and an origin if that is known.
    fn is_successor(
        &self,
        new: (&FileInfo, Option<&FileOrigin>),
        old: (&FileInfo, Option<&FileOrigin>),
    ) -> bool;

    /// Returns whether the disk has the content `hash` now, whatever the last scan found.
    fn has_file(&self, hash: &ContentHash) -> bool;

    /// Returns whether the shard `hash` can be read, even if no current edition lists it.
    fn has_shard(&self, _hash: &ContentHash) -> bool {
        false
    }

    /// Returns the hashes of the files that the shard `hash` lists, if it can be read.
    fn list_shard_files(&self, _hash: &ContentHash) -> Option<Vec<ContentHash>> {
        None
    }

    /// Returns the verified, encoded chunk `index` of a file, unless the library has lost the file.
    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>>;
}
