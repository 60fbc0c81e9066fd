//! The files that a running node has in its data directory.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) const LOCK_FILE_NAME: &str = "run.lock";

pub(crate) const ENDPOINT_FILE_NAME: &str = "api.json";

/// The file's names while the node runs, and between runs. Reusing its disk block lets a node start
/// on a full disk.
pub(crate) const ENDPOINT_FILE_NAMES: [&str; 2] = [ENDPOINT_FILE_NAME, "api.spare"];

/// Takes the lock that a node's process holds from start to exit. Returns `None` if it is held.
pub(crate) fn lock_data_directory(data_directory: &Path) -> Result<Option<File>> {
    let path = data_directory.join(LOCK_FILE_NAME);
    let describe_failure = || format!("cannot lock {}", path.display());
    // A lock needs no write access, and a wipe must be able to end a node on a read-only disk.
    let file = File::create(&path)
        .or_else(|error| File::open(&path).or(Err(error)))
        .with_context(describe_failure)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error).with_context(describe_failure),
    }
}
