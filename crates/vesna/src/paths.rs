//! Paths as users type them, and files that only their owner can read.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// Replaces a leading `~` with the home directory, for paths that no shell has expanded.
pub(crate) fn expand_home(path: &Path) -> PathBuf {
    match (path.strip_prefix("~"), dirs::home_dir()) {
        (Ok(rest), Some(home)) => home.components().chain(rest.components()).collect(),
        _ => path.to_owned(),
    }
}

/// Returns whether the home directory is `path` or lies below it.
pub(crate) fn contains_home(path: &Path) -> bool {
    match (path.canonicalize(), dirs::home_dir().and_then(|home| home.canonicalize().ok())) {
        (Ok(path), Some(home)) => home.starts_with(path),
        _ => false,
    }
}

/// Returns whether `path` is `/` or, on Windows, the drive with the home directory.
pub(crate) fn is_system_root(path: &Path) -> bool {
    path.canonicalize().is_ok_and(|path| path.parent().is_none()) && contains_home(path)
}

/// Writes `contents` to an owner-only temporary file in `directory`.
pub(crate) fn stage_file(directory: &Path, contents: &[u8]) -> io::Result<NamedTempFile<File>> {
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    Ok(file)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn system_root_is_recognized_in_any_spelling() {
        assert!(is_system_root("/".as_ref()) && is_system_root("/usr/..".as_ref()));
        assert!(!is_system_root("/usr".as_ref()));
    }
}
