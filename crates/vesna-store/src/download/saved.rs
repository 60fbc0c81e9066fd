//! The files of completed downloads.

use std::fs;

use vesna_downloads::SavedFile;

use crate::error::IoResultExt;
use crate::{Error, platform};

/// Returns whether `file` exists with the size that it was saved with.
pub fn is_file_present(file: &SavedFile) -> bool {
    fs::symlink_metadata(&file.path).is_ok_and(|data| data.is_file() && data.len() == file.size)
}

/// Durably deletes `file`, and those of its own directories that become empty.
///
/// A file of another size may be the user's own, so it is an error and stays.
pub fn delete_saved_file(file: &SavedFile) -> Result<(), Error> {
    let path = file.path.as_path();
    if fs::symlink_metadata(path).allow_missing().add_context("delete", path)?.is_some() {
        if !is_file_present(file) {
            return Err(Error::DownloadChanged { path: path.to_owned() });
        }
        fs::remove_file(path).add_context("delete", path)?;
    }
    remove_empty_directories(file)
}

/// Durably removes the empty directories above `file` that were created for it.
pub(super) fn remove_empty_directories(file: &SavedFile) -> Result<(), Error> {
    let path = file.path.as_path();
    let directories = path.ancestors().skip(1).take(file.directory_count);
    let topmost = directories.take_while(|directory| fs::remove_dir(directory).is_ok()).last();
    // Another deletion may have removed the parent, and flushes that itself.
    platform::sync_parent(topmost.unwrap_or(path)).allow_missing().add_context("delete", path)?;
    Ok(())
}
