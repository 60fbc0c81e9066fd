//! The interface through which a custodian uses the disk. Every call may block.

use std::io;

use vesna_proto::{ChunkSet, ContentHash, FileInfo};

use crate::{Account, DepositId, HeldRow, RowKey};

/// A complete copy.
pub struct OpenCopy {
    /// Its description.
    pub file: FileInfo,
    /// The value from [`CustodianStorage::mark_copies`], or 0.
    pub hidden_generation: u64,
}

/// A file whose chunks arrive.
#[derive(Clone, Copy)]
pub struct IncomingFile {
    /// Its hash.
    pub hash: ContentHash,
    /// Its size, in bytes.
    pub size: u64,
    /// Whether it may take the disk's last free space, since a stable link is offline without it.
    pub may_use_reserve: bool,
}

/// A custodian's state and copies. Each deposit has its own copies, also of a file that another has.
pub trait CustodianStorage {
    /// Returns whether the directory of the deposit `id`, which is not open, has the file of any copy.
    fn has_copy_files(&self, _id: DepositId) -> bool {
        false
    }

    /// Stores `account` and `rows` in one durable transaction. `None` deletes a row.
    fn save_account(
        &mut self,
        id: DepositId,
        account: &Account,
        rows: &[(RowKey, Option<&HeldRow>)],
    ) -> io::Result<()>;

    /// Opens the copies of a deposit anew, and returns the complete ones. None is served until
    /// [`Self::serve_file`]. It fails while their disk is absent.
    fn open_copies(&mut self, id: DepositId) -> io::Result<Vec<OpenCopy>>;

    /// Records in the complete copies of `hashes` the `generation` of the update that hides them,
    /// durably and without new disk space. They are not served until [`Self::serve_file`].
    fn mark_copies(
        &mut self,
        id: DepositId,
        hashes: &[ContentHash],
        generation: u64,
    ) -> io::Result<()>;

    /// Returns the hash and the size of each partial copy that was never complete.
    fn list_partial_copies(&self, id: DepositId) -> Vec<(ContentHash, u64)>;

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

    /// Deletes one of those. A complete copy of `hash` stays.
    fn delete_partial_copy(&mut self, id: DepositId, hash: &ContentHash) -> io::Result<()>;

    /// Starts or resumes a partial copy for each of `files`.
    /// Returns the stored chunks of as many of the first files as the disk has space for.
    fn start_files(&mut self, id: DepositId, files: &[IncomingFile]) -> io::Result<Vec<ChunkSet>>;

    /// Stores a verified chunk of a partial copy.
    fn write_file_chunk(
        &mut self,
        id: DepositId,
        file: &IncomingFile,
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
