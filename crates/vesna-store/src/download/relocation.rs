//! Follows the downloads inside a data directory that the user has renamed, moved or copied.

use std::path::{Path, PathBuf};

/// A change of the data directory's path.
pub struct Relocation {
    old_directory: PathBuf,
    directory: PathBuf,
}

impl Relocation {
    /// Returns the change from `old_directory` to `directory`, if there is one. Both are canonical.
    pub fn new(old_directory: Option<&Path>, directory: &Path) -> Option<Self> {
        let old_directory = old_directory.filter(|old| *old != directory)?.to_owned();
        Some(Self { old_directory, directory: directory.to_owned() })
    }

    /// Returns where `path` is now, unless it was outside the data directory or was left behind.
    pub fn find_new_path(&self, path: &Path) -> Option<PathBuf> {
        let mut new_path = self.directory.join(path.strip_prefix(&self.old_directory).ok()?);
        if path.to_string_lossy().ends_with(std::path::is_separator) {
            new_path.push("");
        }
        (new_path.exists() || !path.exists()).then_some(new_path)
    }
}
