//! Disk space that is set aside, so that a withdrawal can be committed on a full disk.

use std::fs;
use std::io::{self, Read};
use std::path::Path;

use crate::directory::build_file_path;
use crate::{Error, platform};

/// Enough for the journal of about 50 changed rows.
const RESERVE_LEN: u64 = 256 * 1024;

/// Calls `write`, and once more with the reserve of `directory` freed if the disk refuses it.
pub(super) fn write_with_reserve(
    directory: &Path,
    mut write: impl FnMut() -> Result<(), Error>,
) -> Result<(), Error> {
    let path = build_file_path(directory, "reserve");
    let mut result = write();
    // SQLite reports a lack of inodes or quota as other errors than a lack of space.
    if matches!(result, Err(Error::Io { .. })) && fs::remove_file(&path).is_ok() {
        result = write();
    }
    // On a full disk, this takes what is left. The next commit tries again.
    let _ = fill_reserve(&path);
    result
}

/// Like [`crate::replace_file`], but frees the reserve of `data_directory` if the disk is full. A
/// setting may be what frees space, or what ends an offer.
pub fn replace_file_with_reserve(
    data_directory: &Path,
    path: &Path,
    content: &[u8],
) -> io::Result<()> {
    let reserve_path = build_file_path(data_directory, "reserve");
    let mut result = crate::replace_file(path, content);
    let is_full = |error: &io::Error| {
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    };
    if result.as_ref().is_err_and(is_full) && fs::remove_file(&reserve_path).is_ok() {
        result = crate::replace_file(path, content);
        let _ = fill_reserve(&reserve_path);
    }
    result
}

fn fill_reserve(path: &Path) -> io::Result<()> {
    let mut file = platform::build_private_options().append(true).open(path)?;
    let missing_len = RESERVE_LEN.saturating_sub(file.metadata()?.len());
    io::copy(&mut io::repeat(0).take(missing_len), &mut file).map(drop)
}
