//! Replaces the files of a data directory by their encrypted copies, or by those of a restore.
//!
//! The new files are written to [`STAGING`]. Renaming that to [`STAGED`] is the commit: before it
//! the directory opens as it was, and after it the next open finishes the replacement.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::passphrase::PASSPHRASE_LOCK;
use super::{
    DEPOSIT_DIRECTORY, DataDirectory, EXTENSION, LOCK_FILE, PARTIAL_DIRECTORY, PASSPHRASE,
    TREE_DIRECTORY, build_file_path, delete_content_files, list_content_files, list_files,
};
use crate::atomic_file::{self, WriteMode, overwrite_file};
use crate::content_file;
use crate::content_file::PLAINTEXT_EXTENSION;
use crate::error::IoResultExt;
use crate::tree_file::TreeFile;
use crate::{Error, platform};

pub(crate) const STAGING: &str = "staging";
pub(crate) const STAGED: &str = "staged";

/// Starts the name of each subdirectory with a replaced state that the restore could not decrypt.
const RETAINED_PREFIX: &str = "replaced-";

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
    // Until the master key has moved, every file outside `staged` belongs to the replaced state.
    let staged_key_path = build_file_path(&staged, PASSPHRASE);
    if staged_key_path.exists() {
        if let Some(staged_path) = list_retained_directories(&staged)?.pop() {
            retain_files(directory, &staged_path)?;
        }
        for path in list_replaced_files(directory)? {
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
    // The caller's files may be symbolic links in `directory`, which a rename would replace.
    for path in list_entries(&staged)? {
        if path.is_file() && !path.ends_with(LOCK_FILE) {
            let target = directory.join(path.file_name().unwrap_or_default());
            (fs::read(&path).and_then(|content| atomic_file::replace_file(&target, &content)))
                .add_context("write", &target)?;
        }
    }
    for path in list_entries(&staged.join(DEPOSIT_DIRECTORY))? {
        let target = directory.join(path.strip_prefix(&staged).unwrap_or(&path));
        // A deposit whose disk is absent is off, and must not keep the node from starting.
        let _ = platform::create_durable_directory(&target);
    }
    flush(directory)?;
    fs::remove_dir_all(&staged).add_context("delete", &staged)?;
    // The replacement is complete, so a failure must not be reported as its own.
    let _ = flush(directory);
    Ok(())
}

/// Returns the node's files in `directory` except [`PASSPHRASE_LOCK`]. If that were unlinked while it
/// is locked, a second process would create and lock another file of that name.
fn list_replaced_files(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut paths = list_files(directory)?;
    paths.retain(|path| *path != build_file_path(directory, PASSPHRASE_LOCK));
    Ok(paths)
}

/// Moves the node's files in `directory`, and those in `staged_path`, to the subdirectory of
/// `directory` that has the name of `staged_path`.
fn retain_files(directory: &Path, staged_path: &Path) -> Result<(), Error> {
    let target = directory.join(staged_path.file_name().unwrap_or_default());
    platform::create_durable_directory(&target).add_context("create", &target)?;
    for path in list_replaced_files(directory)?.into_iter().chain(list_entries(staged_path)?) {
        let name = path.file_name().unwrap_or_default();
        fs::rename(&path, target.join(name)).add_context("rename", &path)?;
    }
    [&target, directory]
        .into_iter()
        .try_for_each(|path| platform::sync_directory(path).add_context("flush", path))
}

/// Returns the name of a subdirectory for a replaced state, which `directory` does not have.
pub(super) fn choose_retained_name(directory: &Path) -> String {
    let mut names = (1..).map(|number| format!("{RETAINED_PREFIX}{number}.{EXTENSION}"));
    names.find(|name| !directory.join(name).exists()).unwrap_or_default()
}

fn list_retained_directories(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let is_retained = |name: &str| {
        let number = name.strip_prefix(RETAINED_PREFIX).and_then(|rest| rest.split_once('.'));
        number.is_some_and(|(number, rest)| number.parse::<u32>().is_ok() && rest == EXTENSION)
    };
    let mut paths = list_entries(directory)?;
    paths.retain(|path| {
        path.file_name().and_then(|name| name.to_str()).is_some_and(is_retained) && path.is_dir()
    });
    Ok(paths)
}

/// Returns the paths in `directory`, which may be absent.
fn list_entries(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries = fs::read_dir(directory).allow_missing().add_context("list", directory)?;
    let paths = entries.into_iter().flatten().map(|entry| Ok(entry?.path()));
    paths.collect::<io::Result<_>>().add_context("list", directory)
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

/// Returns the subdirectories of `directory` with a staged or a replaced state.
pub(crate) fn list_directories(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = [STAGING, STAGED].map(|name| build_file_path(directory, name));
    let retained_paths = list_retained_directories(directory).unwrap_or_default();
    paths.into_iter().filter(|path| path.is_dir()).chain(retained_paths)
}

/// Encrypts the unfinished downloads that release 0.1.0 left as plaintext in spite of a passphrase.
/// One that cannot be copied, as on a full disk, stays usable and is tried again at the next start.
pub(super) fn encrypt_old_partials(directory: &DataDirectory) {
    let cipher = directory.cipher();
    let encrypt_partial = |path: &Path| {
        let (tree_path, copy_path) = (path.with_extension("tree"), path.with_extension("new"));
        TreeFile::open(&tree_path, cipher)?.copy_to(&copy_path, cipher, true)?;
        fs::rename(&copy_path, &tree_path)?;
        content_file::write_encrypted_copy(path, cipher, path, cipher)?;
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
