//! The interfaces through which the two sides of a deposit use the disk. Every call may block.

use std::io;
use std::path::Path;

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
    pub(super) const WITHHELD_SERIAL: u64 = u64::MAX;
}

/// The copies that a custodian stores. Each deposit has its own, also of a file that another has.
pub trait CustodianStorage {
    /// Replaces the stored accounts, and returns when they would survive a power loss.
    fn save_accounts(&mut self, accounts: &Accounts) -> io::Result<()>;

    /// Opens or creates a deposit. Returns its complete files, each with whether it is offered.
    fn open_deposit(&mut self, id: DepositId) -> io::Result<Vec<(StoredFile, bool)>>;

    /// Counts the complete files of an open deposit. One that is found damaged is no longer counted.
    fn count_files(&self, id: DepositId) -> usize;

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
    /// As a collection, or as a part of a catalog. A later edition has the same origin.
    Collection {
        /// The name under which it is offered.
        name: String,
        /// The path of the directory that it lists, if any.
        directory: Option<String>,
    },
}

impl FileOrigin {
    /// Returns whether this is a path at or below `directory`.
    pub(super) fn is_file_in(&self, directory: &Path) -> bool {
        matches!(self, Self::Path(path) if Path::new(path).starts_with(directory))
    }
}

/// A file that is meant for deposit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LibraryFile {
    /// Its description.
    pub file: FileInfo,
    /// Where it is. That never leaves the publisher.
    pub origin: FileOrigin,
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

    /// Returns whether the user has withdrawn or replaced a file that the library no longer lists.
    /// A file that has only vanished, as with its disk, is not withdrawn.
    fn is_withdrawn(&self, hash: &ContentHash, origin: &FileOrigin) -> bool;

    /// Returns whether a file that the library no longer lists has left a share that is still there.
    fn is_deleted(&self, origin: &FileOrigin) -> bool;

    /// Returns the verified, encoded chunk `index` of a file, unless the library has lost the file.
    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>>;
}
