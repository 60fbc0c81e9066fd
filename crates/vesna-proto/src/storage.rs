//! The interface through which the protocol reads and writes a node's disk.

use std::io;
use std::ops::Range;
use std::task::Poll;

use crate::mirror::MirrorStorage;
use crate::term::Term;
use crate::write_status::{WriteError, WriteStatus};
use crate::{ContentHash, FileInfo, GroupClaim, GroupId, Locator};

/// The result of [`Storage::find_in_group`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupMatches {
    /// Truncated also if the lookup has ended at [`Self::MAX_VISITED_COUNT`].
    pub matches: Matches,
    /// The entries of the index that the lookup has examined, whether or not they match.
    pub visited_count: usize,
}

impl GroupMatches {
    /// The most entries that one lookup examines, in about 10 ms.
    pub const MAX_VISITED_COUNT: usize = 20_000;
}

/// A node's shared files, partial downloads and key file.
///
/// Calls run on the event loop, so none may wait for a disk. A storage that has answered
/// [`ReadError::Pending`] or [`Poll::Pending`] has [`crate::Protocol::handle_timeout`] called when
/// that may have changed. The provided methods suit a storage in memory.
///
/// An *encoded chunk* is a chunk's proof followed by its data, as the `tree` module defines it.
pub trait Storage {
    /// Returns up to `limit` distinct shared files that have all of `terms`.
    ///
    /// `seed` selects among more matches than `limit`. The time taken must not grow with their
    /// number.
    fn find_by_terms(&mut self, terms: &[Term], limit: usize, seed: u64) -> Matches;

    /// Returns the number of distinct shared files that have all of `terms`, up to `max_count`.
    ///
    /// It may count a file that has just changed, which [`Self::find_by_terms`] would leave out.
    fn count_by_terms(&mut self, terms: &[Term], max_count: usize) -> usize {
        self.find_by_terms(terms, max_count, 0).files.len()
    }

    /// Returns whether the node offers anything. If not, it gets no summaries.
    fn has_files(&self) -> bool {
        true
    }

    /// Returns whether the node will offer the downloads that it completes.
    fn shares_downloads(&self) -> bool {
        false
    }

    /// Returns the shared file whose hash has this locator.
    fn find_by_locator(&mut self, locator: &Locator) -> Option<FileInfo>;

    /// Returns up to `limit` descriptions of `hash`, if it is shared under several names. Any of
    /// them may be the one result that [`Self::find_by_terms`] has for it.
    fn list_descriptions(&mut self, _hash: &ContentHash, _limit: usize) -> Vec<FileInfo> {
        Vec::new()
    }

    /// Returns the group that a ticket for `file` opens, if it has one. `file` is a result of
    /// [`Self::find_by_terms`] or [`Self::find_by_locator`], and its description selects the store.
    fn find_group(&mut self, _file: &FileInfo) -> Option<GroupId> {
        None
    }

    /// Returns whether the claimed file is now offered in the claimed group.
    ///
    /// Whether the answer is pending must not depend on that file.
    fn poll_membership(&mut self, _claim: &GroupClaim) -> Poll<bool> {
        Poll::Ready(false)
    }

    /// Returns the first `limit` files with all of `terms` in the directory `group`, in an order
    /// that does not vary. There are none unless `anchor` is one of that directory's files.
    fn find_in_group(
        &mut self,
        _group: GroupId,
        _anchor: &ContentHash,
        _terms: &[Term],
        _limit: usize,
    ) -> GroupMatches {
        GroupMatches::default()
    }

    /// Returns the mirror. Its offered copies count as shared files in the other methods.
    fn mirror(&mut self) -> &mut dyn MirrorStorage;

    /// Announces that `chunks` of a shared file will probably be read within a second.
    fn prefetch_chunks(&mut self, hash: &ContentHash, chunks: Range<u32>);

    /// Appends the encoded chunk `index` of a shared file to `output`, after verifying it.
    fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError>;

    /// Stores or queues an encoded chunk of a download. The chunk is verified, and `size` is proved.
    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError>;

    /// Returns what has become of the chunks of `hash` that [`Self::write_chunk`] has queued.
    fn poll_writes(&mut self, _hash: &ContentHash) -> WriteStatus {
        WriteStatus::default()
    }

    /// Starts to replace the stored route keys. The previous save has ended.
    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()>;

    /// Takes the result of [`Self::save_keys`]. After a success, the keys survive a power loss.
    fn poll_saved_keys(&mut self) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// The result of [`Storage::find_by_terms`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Matches {
    /// The selected files.
    pub files: Vec<FileInfo>,
    /// Whether more files match.
    pub is_truncated: bool,
}

/// Why a chunk cannot be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The file is not shared or not readable, or it has no chunk with that index.
    #[error("the file is not available")]
    Unavailable,
    /// The content no longer matches the hash. The storage stops offering it under that hash.
    #[error("the file's content does not match its hash")]
    Corrupt,
    /// The chunk is being read. The caller tries again.
    #[error("the chunk has not been read yet")]
    Pending,
}
