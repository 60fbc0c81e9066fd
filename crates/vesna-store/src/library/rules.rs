//! Which files belong to a share.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf, is_separator};

use crate::directory::LOCK_FILE;
use crate::error::IoResultExt;
use crate::{DataDirectory, Error, platform};

/// The extensions that browsers and download managers give to unfinished files.
const PARTIAL_EXTENSIONS: &[&str] = &["!qb", "!ut", "crdownload", "part", "partial"];

/// Files that Windows hides by an attribute, which is lost when they are copied to other systems.
const SYSTEM_NAMES: &[&str] =
    &["$recycle.bin", "desktop.ini", "system volume information", "thumbs.db"];

pub(super) fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
        || SYSTEM_NAMES.iter().any(|system_name| name.eq_ignore_ascii_case(system_name))
}

fn is_partial(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    PARTIAL_EXTENSIONS.iter().any(|partial| extension.eq_ignore_ascii_case(partial))
}

/// Returns whether `path` is `root`, or lies below it with no hidden name in between.
///
/// This runs for every file at start, so it compares bytes instead of components.
pub(super) fn is_in_share(root: &Path, path: &Path) -> bool {
    let is_separator = |byte: &u8| is_separator(char::from(*byte));
    let root = root.as_os_str().as_encoded_bytes();
    path.as_os_str().as_encoded_bytes().strip_prefix(root).is_some_and(|rest| {
        (rest.first().is_none_or(is_separator) || root.last().is_some_and(is_separator))
            && rest.first() != Some(&b'.')
            && !rest.array_windows().any(|[left, right]| *right == b'.' && is_separator(left))
    })
}

/// Returns whether a scan takes the file, or enters the directory, `entry`.
///
/// No symbolic link is followed. One that stays in the share names a file that is shared anyway.
pub(super) fn is_scanned(entry: &walkdir::DirEntry) -> bool {
    let is_visible = !is_hidden(entry.file_name()) && !platform::has_hidden_attribute(entry);
    let file_type = entry.file_type();
    if file_type.is_dir() {
        (is_visible || entry.depth() == 0) && !entry.path().join(LOCK_FILE).exists()
    } else {
        file_type.is_file() && is_visible && !is_partial(entry.path())
    }
}

/// Returns the canonical form of `path` if it can be a share.
pub(super) fn check_share(path: &Path, directory: &DataDirectory) -> Result<PathBuf, Error> {
    let root = path.canonicalize().add_context("share", path)?;
    let metadata = fs::metadata(&root).add_context("share", path)?;
    let path = path.to_owned();
    Err(if root.starts_with(directory.path()) || root.join(LOCK_FILE).exists() {
        Error::ShareInDataDirectory { path }
    } else if root.to_str().is_none() {
        Error::ShareNotUnicode { path }
    } else if metadata.is_dir() {
        return fs::read_dir(&root).add_context("read", &path).map(|_| root);
    } else if !metadata.is_file() {
        Error::ShareIsSpecialFile { path }
    } else if root.file_name().is_some_and(is_hidden) {
        Error::ShareIsHidden { path }
    } else if is_partial(&root) {
        Error::ShareIsPartial { path }
    } else if metadata.len() > vesna_proto::MAX_FILE_SIZE {
        Error::ShareTooLarge { path }
    } else {
        return File::open(&root).add_context("read", &path).map(|_| root);
    })
}
