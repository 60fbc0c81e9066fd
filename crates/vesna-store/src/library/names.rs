//! Which names and paths can be shared.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf, is_separator};

use super::OmissionReason;
use crate::directory::LOCK_FILE;
use crate::error::IoResultExt;
use crate::{DOWNLOAD_DIRECTORY, Error};

/// The extensions of audio files, and of the containers in which broadcasts are often saved.
/// Formats that are nearly always a camera's, such as MOV, are absent on purpose.
pub const RECORDING_EXTENSIONS: &[&str] = &[
    "aac", "ac3", "aif", "aifc", "aiff", "amr", "ape", "au", "caf", "flac", "m4a", "m4b", "mka",
    "mp1", "mp2", "mp3", "mp4", "mpa", "mpc", "oga", "ogg", "opus", "ra", "rm", "spx", "tta",
    "w64", "wav", "weba", "webm", "wma", "wv",
];

/// The extensions of unfinished downloads, and of the backups and swap files of editors.
const TEMPORARY_EXTENSIONS: &[&str] = &[
    "!qb",
    "!ut",
    "aria2",
    "bak",
    "crdownload",
    "download",
    "filepart",
    "opdownload",
    "part",
    "partial",
    "swp",
    "temp",
    "tmp",
    "ytdl",
];

/// Files that Windows hides by an attribute, which is lost when they are copied to other systems,
/// and the directories in which file servers keep thumbnails and snapshots.
const SYSTEM_NAMES: &[&str] = &[
    "#snapshot",
    "@eadir",
    "@recently-snapshot",
    "__macosx",
    "desktop.ini",
    "lost+found",
    "system volume information",
    "thumbs.db",
];

/// The directories in which systems and file servers keep deleted files.
const RECYCLE_BIN_NAMES: &[&str] = &[
    "#recycle",
    "$recycle.bin",
    ".recycle",
    ".trash",
    ".trashes",
    "@recycle",
    "network trash folder",
    "recycle bin",
    "recycled",
    "recycler",
    "trash",
    "trashbox",
];

fn is_listed(name: &[u8], names: &[&str]) -> bool {
    names.iter().any(|listed| name.eq_ignore_ascii_case(listed.as_bytes()))
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    is_listed(path.extension().unwrap_or_default().as_encoded_bytes(), extensions)
}

/// Returns whether `name` starts with a dot, or is that of a system directory or a recycle bin. A
/// title that starts with an ellipsis does not count.
pub fn is_hidden(name: &OsStr) -> bool {
    let name = name.as_encoded_bytes();
    let is_title = name.strip_prefix(b"...").is_some_and(|rest| !rest.is_empty());
    !is_title && check_name(name).is_err()
}

fn is_recycle_bin(name: &[u8]) -> bool {
    name.starts_with(b".Trash-") || is_listed(name, RECYCLE_BIN_NAMES)
}

/// Checks the name of a file or of a directory below a share.
pub(super) fn check_name(name: &[u8]) -> Result<(), OmissionReason> {
    if is_recycle_bin(name) {
        Err(OmissionReason::RecycleBin)
    } else if name.starts_with(b".") || is_listed(name, SYSTEM_NAMES) {
        Err(OmissionReason::Hidden)
    } else {
        Ok(())
    }
}

/// Checks the name of a regular file that has passed [`check_name`].
pub(super) fn check_file_name(path: &Path, all_files: bool) -> Result<(), OmissionReason> {
    match path.file_name().unwrap_or_default().as_encoded_bytes() {
        [.., b'~'] | [b'~', b'$', ..] | [b'#', .., b'#'] => Err(OmissionReason::Temporary),
        _ if has_extension(path, TEMPORARY_EXTENSIONS) => Err(OmissionReason::Temporary),
        _ if all_files || is_recording(path) => Ok(()),
        _ => Err(OmissionReason::NotRecording),
    }
}

/// Returns whether `path` has one of the [`RECORDING_EXTENSIONS`].
pub fn is_recording(path: &Path) -> bool {
    has_extension(path, RECORDING_EXTENSIONS)
}

/// Returns the names in `path` after `root`, which is `path` or one of its ancestors.
///
/// This runs for every file at start, so it splits bytes instead of parsing components.
pub(super) fn iter_names_below<'a>(root: &Path, path: &'a Path) -> impl Iterator<Item = &'a [u8]> {
    let bytes = path.as_os_str().as_encoded_bytes();
    let rest = bytes.get(root.as_os_str().len()..).unwrap_or_default();
    rest.split(|&byte| is_separator(byte.into())).filter(|name| !name.is_empty())
}

/// Returns whether every name in `path` after its ancestor `root` passes [`check_name`].
pub(super) fn is_visible_below(root: &Path, path: &Path) -> bool {
    iter_names_below(root, path).all(|name| check_name(name).is_ok())
}

pub(super) fn is_data_directory(path: &Path) -> bool {
    path.join(LOCK_FILE).exists()
}

/// Returns whether `path` is a data directory or is in one, but not in its download directory.
fn is_in_data_directory(path: &Path) -> bool {
    path.ancestors().any(|ancestor| {
        is_data_directory(ancestor) && !path.starts_with(ancestor.join(DOWNLOAD_DIRECTORY))
    })
}

/// Returns whether the canonical `root` is the user's home directory or lies above it.
fn contains_home(root: &Path) -> bool {
    let home = std::env::home_dir().and_then(|home| home.canonicalize().ok());
    home.is_some_and(|home| home.starts_with(root))
}

/// Returns the canonical form of `path` if it can be a share.
pub(super) fn check_share(path: &Path) -> Result<PathBuf, Error> {
    let root = path.canonicalize().add_context("share", path)?;
    let metadata = fs::metadata(&root).add_context("share", path)?;
    let path = path.to_owned();
    Err(if contains_home(&root) {
        Error::ShareContainsHome { path }
    } else if is_in_data_directory(&root) {
        Error::ShareInDataDirectory { path }
    } else if root.iter().any(|name| is_recycle_bin(name.as_encoded_bytes())) {
        Error::ShareInRecycleBin { path }
    } else if metadata.is_dir() {
        return fs::read_dir(&root).add_context("read", &path).map(|_| root);
    } else if !metadata.is_file() {
        Error::ShareIsSpecialFile { path }
    } else if root.file_name().is_some_and(is_hidden) {
        Error::ShareIsHidden { path }
    } else if check_file_name(&root, true).is_err() {
        Error::ShareIsPartial { path }
    } else if metadata.len() > vesna_proto::MAX_FILE_SIZE {
        Error::ShareTooLarge { path }
    } else {
        return File::open(&root).add_context("read", &path).map(|_| root);
    })
}
