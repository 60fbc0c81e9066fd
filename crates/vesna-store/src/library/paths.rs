//! Converts between the paths on disk and those that the user sees and types.

use std::path::{Path, PathBuf};

use serde::{Serialize, Serializer};
use walkdir::WalkDir;

use super::tags;

/// Returns `path` as the API shows it, with names in legacy encodings decoded.
fn decode_path(path: &Path) -> PathBuf {
    match path.to_str() {
        Some(_) => path.to_owned(),
        None => tags::decode_names(path).collect(),
    }
}

pub(super) fn serialize_path_lossily<S: Serializer>(
    path: &Path,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    decode_path(path).serialize(serializer)
}

/// Returns the canonical form of the absolute `path`, whose last names may be absent or decoded.
pub(super) fn resolve_path(path: &Path) -> PathBuf {
    let resolved = path.ancestors().find_map(|ancestor| {
        let (directory, rest) = (ancestor.canonicalize().ok()?, path.strip_prefix(ancestor).ok()?);
        let literal = || directory.iter().chain(rest).collect();
        Some(find_encoded_path(&directory, rest).unwrap_or_else(literal))
    });
    resolved.unwrap_or_else(|| path.to_owned())
}

/// Returns the path below `directory` that [`decode_path`] shows as `rest`.
fn find_encoded_path(directory: &Path, rest: &Path) -> Option<PathBuf> {
    let (depth, decoded) = (rest.iter().count(), directory.join(rest));
    let is_candidate = |entry: &walkdir::DirEntry| {
        let expected = entry.depth().checked_sub(1).and_then(|index| rest.iter().nth(index));
        entry.file_name().to_str().is_none()
            || expected.is_none_or(|name| name == entry.file_name())
    };
    // The encoding of a directory's name may have been detected from the files in it.
    let entries =
        WalkDir::new(directory).max_depth(depth + 1).into_iter().filter_entry(is_candidate);
    let found = entries.flatten().find(|entry| decode_path(entry.path()).starts_with(&decoded))?;
    found.path().ancestors().nth(found.depth().checked_sub(depth)?).map(Path::to_owned)
}
