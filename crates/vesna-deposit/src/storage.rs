//! The interfaces through which the two sides of a deposit use the disk. Every call may block.

use std::io;

use vesna_proto::{ChunkSet, ContentHash, FileInfo, FileKind};

use crate::{Account, DepositId, DepositorHeader, HeldRow, Record, RowKey};

/// A custodian's state and copies. Each deposit has its own copies, also of a file that another has.
pub trait CustodianStorage {
    /// Stores `account` and `rows` in one durable transaction. `None` deletes a row.
    fn save_account(
        &mut self,
        id: DepositId,
        account: &Account,
        rows: &[(RowKey, Option<&HeldRow>)],
    ) -> io::Result<()>;

    /// Opens the copies of a deposit anew, and returns the complete ones. None is served until
    /// [`Self::serve_file`]. It fails while their disk is absent.
    fn open_copies(&mut self, id: DepositId) -> io::Result<Vec<FileInfo>>;

    /// Checks a bounded part of the open copies for damage. Returns whether a copy was lost or
    /// found, or the disk was unmounted, since [`Self::open_copies`].
    fn check_copies(&mut self, id: DepositId) -> bool;

    /// Serves the copy of `hash` under `description`, or stops serving it. It changes only memory.
    /// The number tells directories of one name apart, and is 0 if the directory is unknown.
    fn serve_file(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        description: Option<(&FileInfo, u64)>,
    );

    /// Starts or resumes a partial copy for each hash and size, and deletes the other partial ones.
    /// Returns the stored chunks of as many of the first files as the disk has space for.
    fn start_files(
        &mut self,
        id: DepositId,
        files: &[(ContentHash, u64)],
    ) -> io::Result<Vec<ChunkSet>>;

    /// Stores a verified chunk of a partial copy.
    fn write_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()>;

    /// Returns the encoded chunk `index` of a complete copy, served or not.
    fn read_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        index: u32,
    ) -> io::Result<Vec<u8>>;

    /// Completes the partial copies of `files`, and returns when that would survive a power loss.
    fn commit_files(&mut self, id: DepositId, files: &[FileInfo]) -> io::Result<()>;

    /// Deletes the complete or partial copies of `hashes`, if any, and returns when that would
    /// survive a power loss.
    fn delete_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()>;

    /// Deletes the copies of a deposit, and then its account and rows.
    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()>;
}

/// A file that is meant for deposit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LibraryFile {
    /// The description under which it is served.
    pub file: FileInfo,
    /// Whether it is a recording, or which kind of list.
    pub kind: FileKind,
    /// Where the library has it, in any encoding. The custodian gets it sealed. New content at the
    /// location of a released recording is a correction.
    pub location: Vec<u8>,
    /// The files that must be released before this list. Those of a shard need not be deposited.
    pub members: Vec<ContentHash>,
    /// The hashes that this edition had before withdrawals took files out of it. It needs no release
    /// time if one of those was released.
    pub replaces: Vec<ContentHash>,
}

/// What the library knows about a hash. No state deletes a recording.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LibraryState {
    /// The library offers it.
    Offered(LibraryFile),
    /// It is a list that has a successor, and can still be read. It stays until that is released.
    Superseded(LibraryFile),
    /// A complete scan of its share's own disk lacks it. It is hidden unless it is pinned.
    Missing,
    /// The user's rules leave it out. It is hidden, and so is each collection that names it.
    Excluded,
    /// Its share is absent, empty, unscanned or unknown, which changes nothing.
    Unknown,
}

/// The time that the user has given a recording.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReleaseTime {
    /// In seconds since the Unix epoch.
    pub unix_s: u64,
    /// Whether it has come. If not, it ends any earlier release of the file.
    pub is_due: bool,
}

/// A depositor's state and library.
pub trait DepositorStorage {
    /// Stores `header` and `records` in one durable transaction. From then on, the library exists
    /// for the node's endpoint only if `header` has no custodian.
    fn save_depositor(
        &mut self,
        header: &DepositorHeader,
        records: &[(DepositId, &Record)],
    ) -> io::Result<()>;

    /// Returns whether files are still being added to the library, which delays a backlog.
    fn is_indexing(&self) -> bool;

    /// Returns the offered and the superseded files in the order of their release: recordings,
    /// shards, and then editions.
    fn list_offered_hashes(&self) -> Vec<ContentHash>;

    /// Returns the state of `hash`. `location` is that of its entry, or empty if it has none.
    fn look_up_file(&self, hash: &ContentHash, location: &[u8]) -> LibraryState;

    /// Returns the directory of the recording `file`, in any encoding, if that is known.
    fn find_directory(&self, file: &LibraryFile) -> Option<Vec<u8>> {
        Some(file.file.directory.as_bytes().to_vec())
    }

    /// Returns when the recording `file` is to be released, if not by the schedule.
    fn find_release_time(&self, _file: &LibraryFile) -> Option<ReleaseTime> {
        None
    }

    /// Returns whether the recording `file` is in a subdirectory of a share that hides directory names.
    fn has_hidden_directory(&self, file: &LibraryFile) -> bool;

    /// Returns whether the collection `hash` names a file under a path that the file has left.
    fn has_moved_member(&self, hash: &ContentHash) -> bool;

    /// Returns whether the collection `hash` names a file in a subdirectory.
    fn has_directory_names(&self, hash: &ContentHash) -> bool;

    /// Returns whether the library could sign the collection `file` again, if it had its content.
    fn can_sign_again(&self, file: &FileInfo) -> bool;

    /// Returns whether the edition or statement `new` replaces `old`. Each is a description and a
    /// location.
    fn is_successor(&self, new: (&FileInfo, &[u8]), old: (&FileInfo, &[u8])) -> bool;

    /// Reads the encoded chunk `index` of a file from the disk.
    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>>;
}
