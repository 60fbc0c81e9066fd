//! The interface through which the protocol reads and writes a node's disk.

use std::io;
use std::ops::Range;

use crate::mirror::{MirrorStorage, Region};
use crate::{ContentHash, FileInfo, Locator};

/// The hash of one normalized search word. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub std::num::NonZeroU32);

/// A node's shared files, partial downloads and key file.
///
/// Calls are synchronous and run on the event loop. Only [`Self::save_keys`] may wait for a flush.
///
/// An *encoded chunk* is a chunk's proof followed by its data, as the `tree` module defines it.
pub trait Storage {
    /// Returns up to `limit` distinct shared files that have all of `terms`.
    ///
    /// `seed` selects among more matches than `limit`. The time taken must not grow with their
    /// number.
    fn find_by_terms(&mut self, terms: &[Term], limit: usize, seed: u64) -> Matches;

    /// Returns whether the user shares anything. If not, only a mirror gets summaries.
    fn has_files(&self) -> bool {
        true
    }

    /// Returns the shared file whose hash has this locator.
    fn find_by_locator(&mut self, locator: &Locator) -> Option<FileInfo>;

    /// Returns up to `limit` distinct shared files in `region`, without those offered by hash only.
    fn find_in_region(&mut self, region: Region, limit: usize) -> Vec<FileInfo>;

    /// Returns the mirror. Its complete copies count as shared files in the other methods.
    fn mirror(&mut self) -> &mut dyn MirrorStorage;

    /// Announces that `chunks` of a shared file will be read within a few seconds.
    fn prefetch_chunks(&mut self, hash: &ContentHash, chunks: Range<u32>);

    /// Appends the encoded chunk `index` of a shared file to `output`, after verifying it.
    fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError>;

    /// Stores an encoded chunk of a download. The chunk is verified, and `size` is proved.
    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError>;

    /// Replaces the stored route keys, and returns when they would survive a power loss.
    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()>;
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
}

/// Why a chunk was not stored. The download pauses and tries again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// The disk or the user's quota is full.
    #[error("the disk is full")]
    DiskFull,
    /// Any other failure.
    #[error("the partial download cannot be written")]
    Failed,
}
