//! Replaces the files of a data directory by their encrypted copies.
//!
//! Encrypted copies of all files are written to [`STAGING`]. Renaming that to [`STAGED`] is the
//! commit: before it the directory opens without the passphrase, and after it the next open
//! finishes the replacement.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::{
    DataDirectory, PARTIAL_DIRECTORY, PASSPHRASE, TREE_DIRECTORY, build_file_path,
    delete_content_files, list_content_files, list_files,
};
use crate::atomic_file::{self, WriteMode, overwrite_file};
use crate::content_file;
use crate::content_file::PLAINTEXT_EXTENSION;
use crate::error::IoResultExt;
use crate::tree_file::TreeFile;
use crate::{Error, platform};

pub(crate) const STAGING: &str = "staging";
pub(crate) const STAGED: &str = "staged";

/// The subdirectories whose files are named after a content hash, and encrypted by the master key.
pub(crate) const CONTENT_DIRECTORIES: [&str; 2] = [TREE_DIRECTORY, PARTIAL_DIRECTORY];

/// Discards an uncommitted copy, or puts a committed one in place. Each step can be repeated.
pub(crate) fn resolve_interrupted(directory: &Path) -> Result<(), Error> {
    let [staging, staged] = [STAGING, STAGED].map(|name| build_file_path(directory, name));
    fs::remove_dir_all(&staging).allow_missing().add_context("delete", &staging)?;
    if !staged.is_dir() {
        return Ok(());
    }
    let move_file = |path: &Path| {
        let target = directory.join(path.strip_prefix(&staged).unwrap_or(path));
        (target.parent().map_or(Ok(()), platform::create_durable_directory))
            .and_then(|()| move_across_disks(path, &target))
            .add_context("rename", path)
    };
    let flush =
        |path: &Path| platform::sync_directory(path).allow_missing().add_context("flush", path);
    // Until the master key has moved, every file outside `staged` is plaintext.
    let staged_key_path = build_file_path(&staged, PASSPHRASE);
    if staged_key_path.exists() {
        for path in list_files(directory)? {
            let file = File::options().write(true).open(&path);
            file.and_then(overwrite_file).add_context("overwrite", &path)?;
            if !staged.join(path.file_name().unwrap_or_default()).exists() {
                fs::remove_file(&path).add_context("delete", &path)?;
            }
        }
        for name in CONTENT_DIRECTORIES {
            delete_content_files(&directory.join(name))?;
        }
        move_file(&staged_key_path)?;
        flush(directory)?;
    }
    for name in CONTENT_DIRECTORIES {
        list_content_files(&staged.join(name)).try_for_each(|path| move_file(&path))?;
        flush(&directory.join(name))?;
    }
    list_files(&staged)?.iter().try_for_each(|path| move_file(path))?;
    flush(directory)?;
    fs::remove_dir_all(&staged).add_context("delete", &staged)
}

/// Renames `source`, or copies it if `target` is in a subdirectory on another disk.
fn move_across_disks(source: &Path, target: &Path) -> io::Result<()> {
    match fs::rename(source, target) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            let copy_content = |file: &mut File| io::copy(&mut File::open(source)?, file).map(drop);
            let temporary_path = target.with_extension("new");
            atomic_file::write_file(target, &temporary_path, WriteMode::Replace, copy_content)?;
            fs::remove_file(source)
        }
        result => result,
    }
}

/// Returns the directories that an interrupted [`crate::add_passphrase`] has left in `directory`.
pub(crate) fn list_directories(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = [STAGING, STAGED].map(|name| build_file_path(directory, name));
    paths.into_iter().filter(|path| path.is_dir())
}

/// Encrypts the unfinished downloads that release 0.1.0 left as plaintext in spite of a passphrase.
/// One that cannot be copied, as on a full disk, stays usable and is tried again at the next start.
pub(super) fn encrypt_old_partials(directory: &DataDirectory) {
    let cipher = directory.cipher();
    let encrypt_partial = |path: &Path| {
        let (tree_path, copy_path) = (path.with_extension("tree"), path.with_extension("new"));
        TreeFile::open(&tree_path, cipher)?.copy_to(&copy_path, cipher, true)?;
        fs::rename(&copy_path, &tree_path)?;
        content_file::write_encrypted_copy(path, path, cipher)?;
        fs::remove_file(path)
    };
    for path in list_content_files(&directory.path().join(PARTIAL_DIRECTORY)) {
        if cipher.master_key().is_some()
            && path.extension().is_some_and(|extension| extension == PLAINTEXT_EXTENSION)
            && let Err(error) = encrypt_partial(&path)
        {
            tracing::warn!(cause = %error.kind(), "cannot encrypt an unfinished download");
        }
    }
}
