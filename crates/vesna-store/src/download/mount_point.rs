//! Detects that the disk of a download is absent.

use std::io;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::Error;
use crate::platform::is_mount_point;

/// Returns where the disk of the canonical `path` is mounted, unless that is the root.
pub fn find_mount_point(path: &Path) -> Option<PathBuf> {
    path.ancestors().find(|path| is_mount_point(path)).map(Into::into)
}

/// Returns whether a file below `directory` is not hidden, as the node's temporary copies are.
pub(super) fn has_visible_file(directory: &Path) -> bool {
    WalkDir::new(directory).into_iter().any(|entry| match entry {
        Ok(entry) => {
            !entry.file_type().is_dir() && !entry.file_name().as_encoded_bytes().starts_with(b".")
        }
        Err(error) => error.io_error().is_none_or(|error| error.kind() != io::ErrorKind::NotFound),
    })
}

/// Fails if `directory` is at or below `mount_point`, and no disk is mounted there.
///
/// The disk's files may have been copied to the parent's file system for good, as on a new
/// computer. The first directory below `mount_point` then exists.
pub fn check_mount_point(mount_point: Option<&Path>, directory: &Path) -> Result<(), Error> {
    let Some(mount_point) = mount_point.filter(|path| !is_mount_point(path)) else { return Ok(()) };
    let resolved = directory.ancestors().find_map(|ancestor| {
        Some(ancestor.canonicalize().ok()?.join(directory.strip_prefix(ancestor).ok()?))
    });
    match resolved.as_deref().unwrap_or(directory).strip_prefix(mount_point) {
        Ok(rest) if rest.iter().next().is_none_or(|name| !mount_point.join(name).exists()) => {
            Err(Error::OutputDiskAbsent { path: mount_point.to_owned() })
        }
        _ => Ok(()),
    }
}
