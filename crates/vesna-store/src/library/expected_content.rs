//! Decides whether a file has the content of a download, whose hash the records do not store.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::entry::Stamp;
use super::fingerprint::{Fingerprint, FingerprintKey, Subject};

/// The bytes that are hashed between two checks for a cancellation.
const BLOCK_LEN: u64 = 4 << 20;

/// Recognizes the content of one download.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedContent {
    pub(super) key: FingerprintKey,
    pub(super) content: Fingerprint,
    /// The [`Subject::State`] of the file when its hash was verified. Any write changes the state.
    pub(super) verified_state: Option<Fingerprint>,
}

impl ExpectedContent {
    /// Describes the content with `hash`.
    pub fn from_hash(hash: ContentHash) -> Self {
        let key = FingerprintKey::default();
        Self { key, content: key.compute_fingerprint(Subject::Content(hash)), verified_state: None }
    }

    /// Returns whether `hash` is that of the content.
    pub fn matches_hash(&self, hash: ContentHash) -> bool {
        self.key.compute_fingerprint(Subject::Content(hash)) == self.content
    }

    /// Returns whether `path` is a regular file that has the content and `size`, in bytes.
    pub(crate) fn matches_file(
        &self,
        path: &Path,
        size: u64,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<bool> {
        let Some(stamp) = Stamp::read(path).filter(|stamp| stamp.size == size) else {
            return Ok(false);
        };
        let ((_, modified_ns, _), changed_ns) = stamp.state();
        // Windows has no change time, and exFAT repeats the modification time as one.
        let has_change_time = changed_ns != 0 && changed_ns != modified_ns;
        let state = self.key.compute_fingerprint(Subject::State(stamp));
        if has_change_time && self.verified_state == Some(state) {
            return Ok(true);
        }
        let hash = compute_file_hash(path, is_cancelled)?;
        let is_unchanged = Stamp::read(path).is_some_and(|later| later.state() == stamp.state());
        Ok(is_unchanged && self.matches_hash(hash))
    }
}

/// Returns the hash of the file at `path`. It fails once `is_cancelled` returns true.
pub(crate) fn compute_file_hash(
    path: &Path,
    is_cancelled: impl Fn() -> bool,
) -> io::Result<ContentHash> {
    let (file, mut hasher) = (File::open(path)?, blake3::Hasher::new());
    for _ in 0..file.metadata()?.len().div_ceil(BLOCK_LEN) {
        if is_cancelled() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        hasher.update_reader((&file).take(BLOCK_LEN))?;
    }
    Ok(ContentHash(hasher.finalize().into()))
}

impl std::fmt::Debug for ExpectedContent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ExpectedContent").finish_non_exhaustive()
    }
}
