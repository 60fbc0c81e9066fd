//! The interface through which a depositor uses the disk and the library. Every call may block.

use std::io;

use vesna_proto::{ContentHash, FileInfo, FileKind};

use crate::{DepositId, DepositorHeader, Record};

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

    /// Ends the library's offers of replaced recordings, until a command names them. Each of
    /// `corrections` has the hash and the size of one, and the hash of its successor.
    fn exclude_replaced_files(&self, _corrections: &[(ContentHash, u64, ContentHash)]) {}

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

    /// Returns whether the edition `hash` names a file under a path that the file has left.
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
