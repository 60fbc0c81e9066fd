//! Records a withdrawal that the database has refused, as the name of an empty file.
//!
//! That needs no free block. The name is a keyed hash of the path or the content, so it discloses no
//! more than the withdrawal's own rows.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::keyed_hash::KeyedHash;
use crate::directory::build_file_path;
use crate::platform;

const NAME_PREFIX: &str = "withdrawal-";

fn build_path(directory: &Path, target: &KeyedHash) -> PathBuf {
    build_file_path(directory, &format!("{NAME_PREFIX}{}", hex::encode(target.0)))
}

/// Durably creates the marker of `target` in the data `directory`, unless that is read-only.
pub(super) fn create_marker(directory: &Path, target: &KeyedHash) {
    let path = build_path(directory, target);
    let result = platform::build_private_options().append(true).open(&path);
    if let Err(error) = result.and_then(|_| platform::sync_parent(&path)) {
        tracing::warn!(cause = %error.kind(), "cannot mark a withdrawal");
    }
}

/// Creates each marker of the data directory `source` in `target`.
pub(crate) fn copy_markers(source: &Path, target: &Path) -> io::Result<()> {
    list_markers(source).iter().try_for_each(|marked| {
        let path = build_path(target, marked);
        platform::build_private_options().open(&path).and_then(|_| platform::sync_parent(&path))
    })
}

/// A marker that stays makes the next start repeat its withdrawal, which only offers less.
pub(super) fn delete_marker(directory: &Path, target: &KeyedHash) {
    let path = build_path(directory, target);
    let _ = fs::remove_file(&path).and_then(|()| platform::sync_parent(&path));
}

/// Returns the targets of the markers in the data `directory`.
pub(super) fn list_markers(directory: &Path) -> HashSet<KeyedHash> {
    let parse_target = |path: PathBuf| {
        let text = path.file_stem()?.to_str()?.strip_prefix(NAME_PREFIX)?;
        Some(KeyedHash(hex::decode(text).ok()?.try_into().ok()?))
    };
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| parse_target(entry.path())).collect()
}
