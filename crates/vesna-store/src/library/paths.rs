//! Converts between the paths on disk and those that the user sees and types.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Serialize, Serializer};
use unicode_normalization::UnicodeNormalization;
use walkdir::WalkDir;

use crate::legacy_text::decode_names;

/// Returns `path` as the API shows it, with names in legacy encodings decoded.
pub(super) fn decode_path(path: &Path) -> PathBuf {
    match path.to_str() {
        Some(_) => path.to_owned(),
        None => decode_names(path).collect(),
    }
}

pub(crate) fn serialize_path_lossily<S: Serializer>(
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

/// Returns the canonical `path` with its names as their directories list them. A file system that
/// ignores case accepts other spellings, which no rule on a walked path would match.
pub(super) fn restore_case(path: &Path) -> PathBuf {
    append_listed_names(PathBuf::new(), path.iter())
}

/// Returns the canonical `path` as a walk of `root` spells it, if it is at or below `root`.
pub(super) fn respell_below(root: &Path, path: &Path) -> Option<PathBuf> {
    let depth = root.iter().count();
    let prefix: PathBuf = path.iter().take(depth).collect();
    let is_root = prefix == root
        || (fold_case(prefix.as_os_str()) == fold_case(root.as_os_str())
            && restore_case(&prefix) == restore_case(root));
    is_root.then(|| append_listed_names(root.to_owned(), path.iter().skip(depth)))
}

fn append_listed_names<'a>(mut path: PathBuf, names: impl Iterator<Item = &'a OsStr>) -> PathBuf {
    for name in names {
        path.push(find_listed_name(&path, name).unwrap_or_else(|| name.to_owned()));
    }
    path
}

/// Returns the name under which `directory` lists its entry `name`, if it ignores case.
fn find_listed_name(directory: &Path, name: &OsStr) -> Option<OsString> {
    let text = name.to_str()?;
    let other_case =
        [text.to_lowercase(), text.to_uppercase()].into_iter().find(|other| other != text)?;
    for spelling in [text, &other_case] {
        directory.join(spelling).symlink_metadata().ok()?;
    }
    let names = fs::read_dir(directory).ok()?.flatten().map(|entry| entry.file_name());
    let folded_name = fold_case(name);
    names.filter(|listed| fold_case(listed) == folded_name).max_by_key(|listed| listed == name)
}

fn fold_case(name: &OsStr) -> String {
    name.to_string_lossy().to_lowercase()
}

/// Returns `path` in normalization form C. A keyboard types that, and macOS stores form D.
fn compose_path(path: impl AsRef<Path>) -> PathBuf {
    let path = path.as_ref();
    path.to_str().map_or_else(|| path.to_owned(), |text| String::from_iter(text.nfc()).into())
}

/// Returns the path below `directory` that [`decode_path`] shows as `rest`, in any normalization form.
fn find_encoded_path(directory: &Path, rest: &Path) -> Option<PathBuf> {
    let (depth, decoded) = (rest.iter().count(), compose_path(directory.join(rest)));
    let is_candidate = |entry: &walkdir::DirEntry| {
        let expected = entry.depth().checked_sub(1).and_then(|index| rest.iter().nth(index));
        entry.file_name().to_str().is_none()
            || expected.is_none_or(|name| compose_path(name) == compose_path(entry.file_name()))
    };
    // The encoding of a directory's name may have been detected from the files in it.
    let entries =
        WalkDir::new(directory).max_depth(depth + 1).into_iter().filter_entry(is_candidate);
    let found = entries
        .flatten()
        .find(|entry| compose_path(decode_path(entry.path())).starts_with(&decoded))?;
    found.path().ancestors().nth(found.depth().checked_sub(depth)?).map(Path::to_owned)
}
