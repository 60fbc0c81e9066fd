//! The steps of a wipe that the command and the API share. Both destroy the keys first.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::api::{ENDPOINT_FILE_NAMES, LOCK_FILE_NAME};
use crate::cli::web::REDIRECT_FILE_NAME;
use crate::{config, process};

/// A completed download.
pub(crate) struct SavedFile {
    pub(crate) path: PathBuf,
    pub(crate) size: u64,
}

/// Deletes all that a stopped node has stored, and `data_directory` unless it has other files.
pub(crate) fn delete_directory(data_directory: &Path) -> Result<()> {
    let store_result = vesna_node::wipe(data_directory).map_err(Into::into);
    let names = [config::FILE_NAME, LOCK_FILE_NAME, process::FILE_NAME, REDIRECT_FILE_NAME];
    let results = names
        .into_iter()
        .chain(ENDPOINT_FILE_NAMES)
        .map(|name| delete_file(&data_directory.join(name)));
    let result = results.fold(store_result, Result::and);
    // These fail, as they should, for a directory with downloads or other files of the user's.
    let _ = fs::remove_dir(data_directory.join(config::DEFAULT_DOWNLOAD_DIRECTORY));
    let _ = fs::remove_dir(data_directory);
    result
}

/// Deletes `files`, and returns their number. A path that now has a file of another size is the
/// user's own, and is kept.
pub(crate) fn delete_saved_files(files: impl IntoIterator<Item = SavedFile>) -> Result<u64> {
    let is_unchanged = |file: &SavedFile| {
        fs::symlink_metadata(&file.path).is_ok_and(|data| data.is_file() && data.len() == file.size)
    };
    // A failure does not spare the other files.
    let results: Vec<_> =
        files.into_iter().filter(is_unchanged).map(|file| delete_file(&file.path)).collect();
    results.into_iter().try_fold(0, |count, result| result.map(|()| count + 1))
}

fn delete_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}
