//! Paths as users type them, and files that only their owner can read.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// Returns the data directory that is used without `--data-dir`, if the user has a home directory.
pub(crate) fn find_default_directory() -> Option<PathBuf> {
    dirs::data_local_dir().map(|directory| directory.join("vesna"))
}

/// Replaces a leading `~` with the home directory, for paths that no shell has expanded.
pub(crate) fn expand_home(path: &Path) -> PathBuf {
    match (path.strip_prefix("~"), dirs::home_dir()) {
        (Ok(rest), Some(home)) => home.components().chain(rest.components()).collect(),
        _ => path.to_owned(),
    }
}

/// Writes `contents` to an owner-only temporary file in `directory`.
pub(crate) fn stage_file(directory: &Path, contents: &[u8]) -> io::Result<NamedTempFile<File>> {
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    Ok(file)
}
