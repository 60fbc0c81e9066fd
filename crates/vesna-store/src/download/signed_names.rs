//! Finds a file that has a path of a signed collection, and other content.

use std::path::PathBuf;

use vesna_downloads::NameCheck;
use walkdir::{DirEntry, WalkDir};

use crate::library::compute_file_hash;

/// Returns the first file that `check` lists with another hash, or lists and that is unreadable.
pub(super) fn find_conflicting_file(
    check: &NameCheck,
    is_cancelled: impl Fn() -> bool,
) -> Option<PathBuf> {
    let entries = WalkDir::new(&check.directory).sort_by_file_name().into_iter().flatten();
    entries.map(DirEntry::into_path).find(|path| {
        let matcher = check.find_hash_matcher(path).filter(|_| path.is_file());
        matcher.is_some_and(|matches_hash| {
            !compute_file_hash(path, &is_cancelled).is_ok_and(matches_hash) && path.exists()
        })
    })
}
