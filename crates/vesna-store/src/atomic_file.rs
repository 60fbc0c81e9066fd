//! Writes a whole file, so that a crash or a power loss leaves all of it or none.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use tempfile::TempPath;

use crate::cipher::generate_bytes;
use crate::platform;

/// What [`replace_file`] appends to a file's name for the copy that it writes first.
pub const REPLACEMENT_SUFFIX: &str = ".new";

/// Whether a write may replace an existing file, and whether it must survive a power loss.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteMode {
    Create,
    Replace,
    ReplaceUnsynced,
}

/// Replaces or creates the owner-only file `path`, and returns when it would survive a power loss.
/// Only one caller at a time may write a `path`. Of a symbolic link, the target is replaced, unless
/// that is read-only.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
    if path.is_symlink() {
        match replace_file(&path.canonicalize()?, content) {
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {}
            result => return result,
        }
    }
    let mut temporary_path = path.as_os_str().to_owned();
    temporary_path.push(REPLACEMENT_SUFFIX);
    write_file(path, temporary_path.as_ref(), WriteMode::Replace, |file| file.write_all(content))
}

/// Like [`replace_file`], but fails if the absolute `path` exists, and touches no other file.
pub fn create_file(path: &Path, content: &[u8]) -> io::Result<()> {
    create_file_from(path, content)
}

/// Like [`create_file`], for the content that `input` yields.
pub fn create_file_from(path: &Path, mut input: impl io::Read) -> io::Result<()> {
    let name = format!(".vesna-{}.part", hex::encode(generate_bytes::<16>()?));
    write_file(path, &path.with_file_name(name), WriteMode::Create, |file| {
        io::copy(&mut input, file).map(drop)
    })
}

/// Writes `temporary_path` with `write_content`, and renames it to `path`.
pub(crate) fn write_file(
    path: &Path,
    temporary_path: &Path,
    mode: WriteMode,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let is_durable = mode != WriteMode::ReplaceUnsynced;
    let mut file = platform::build_private_options().truncate(true).open(temporary_path)?;
    let mut temporary_path = TempPath::try_from_path(temporary_path)?;
    write_content(&mut file)?;
    if is_durable {
        file.sync_all()?;
    }
    match mode {
        WriteMode::Create => platform::rename_without_replacing(&temporary_path, path)?,
        WriteMode::Replace | WriteMode::ReplaceUnsynced => fs::rename(&temporary_path, path)?,
    }
    temporary_path.disable_cleanup(true);
    if is_durable { platform::sync_parent(path) } else { Ok(()) }
}

/// Fills `file` with zeros, and flushes it.
pub(crate) fn overwrite_file(mut file: File) -> io::Result<()> {
    match file.metadata()?.len() {
        0 => Ok(()),
        len => io::copy(&mut io::repeat(0).take(len), &mut file).and_then(|_| file.sync_data()),
    }
}
