//! Destroys a data directory: first its secrets, whoever holds the lock, and then the rest.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use super::lock::{self, LOCK_FILE, LockFile};
use super::passphrase::PASSPHRASE_COPY;
use super::staging;
use super::wipe_markers::is_disk_unmounted;
use super::{
    DEPOSIT_DIRECTORY, PASSPHRASE, PUBLISHERS, SUBDIRECTORIES, build_file_path, is_initialized,
    list_files, temporary,
};
use super::{MIRROR_DIRECTORY, delete_content_files, list_content_files, remove_empty_directory};
use crate::atomic_file::overwrite_file;
use crate::error::IoResultExt;
use crate::{Error, platform};

/// Overwrites the master key, and then every other document, smallest first.
///
/// It does not wait for a node that has the directory open. That node saves no document from now
/// on, and no node opens the directory again. Stop the node, and call [`wipe`] for the rest.
pub fn destroy_keys(path: &Path) -> Result<(), Error> {
    if !path.join(LOCK_FILE).exists() && !is_initialized(path) {
        return Err(Error::NotInitialized { path: path.to_owned() });
    }
    let mark_result = lock::set_wipe_mark(path).add_context("write in", path);
    let mut files = list_files(path)?;
    for directory in staging::list_directories(path) {
        files.extend(list_files(&directory)?);
    }
    let key_names = [PASSPHRASE, PASSPHRASE_COPY].map(|name| build_file_path(Path::new(""), name));
    files.sort_by_cached_key(|file| {
        (
            !key_names.iter().any(|name| file.ends_with(name)),
            fs::metadata(file).map_or(0, |metadata| metadata.len()),
        )
    });
    // A failure does not spare the other files. The node may have renamed one in the meantime.
    let results = files.iter().map(|file| {
        let result = File::options().write(true).open(file).and_then(overwrite_file);
        result.allow_missing().map(drop).add_context("overwrite", file)
    });
    results.fold(mark_result, Result::and)
}

/// Fails if a wipe of `path` has begun, and then overwrites the keys again. Whoever writes or moves a
/// master key calls it afterwards, since that wipe may have listed the files before.
pub(crate) fn check_not_wiped(path: &Path) -> Result<(), Error> {
    if !lock::has_wipe_mark(path) {
        return Ok(());
    }
    destroy_keys(path).and(Err(Error::NotInitialized { path: path.to_owned() }))
}

/// Overwrites and deletes the identity, friends, keys and index of a stopped node, and deletes its
/// partial downloads and its mirror.
///
/// Shared files, completed downloads and files that this crate did not create are left alone.
pub fn wipe(path: &Path) -> Result<(), Error> {
    // A file that cannot be overwritten, as on a full copy-on-write disk, is still deleted.
    let overwrite_result = match destroy_keys(path) {
        Err(error @ Error::NotInitialized { .. }) => return Err(error),
        result => result,
    };
    let lock_file = LockFile::acquire(path)?;
    delete_state(path, &[])?;
    drop(lock_file);
    let lock_path = path.join(LOCK_FILE);
    fs::remove_file(&lock_path).add_context("delete", &lock_path)?;
    platform::sync_parent(&lock_path).add_context("flush", path)?;
    overwrite_result
}

/// Returns the directories and files on absent disks that [`wipe`] cannot delete for `path`.
pub fn list_unreachable_paths(path: &Path) -> Vec<PathBuf> {
    let deposits = fs::read_dir(path.join(DEPOSIT_DIRECTORY)).into_iter().flatten().flatten();
    let subdirectories =
        SUBDIRECTORIES.map(|name| (path.join(name), is_disk_unmounted(path, name)));
    (subdirectories.into_iter().chain(deposits.map(|entry| (entry.path(), false))))
        .filter(|(directory, is_unmounted)| *is_unmounted || fs::read_dir(directory).is_err())
        .filter_map(|(directory, is_unmounted)| match fs::read_link(&directory) {
            Ok(target) => Some(directory.parent()?.join(target)),
            Err(_) => is_unmounted.then_some(directory),
        })
        .chain(temporary::list_unreachable_files(path))
        .collect()
}

/// Returns whether [`wipe`] may destroy a friend's deposit or a publishing key, as far as the files
/// in `path` tell without the passphrase.
pub fn may_have_only_copies(path: &Path) -> bool {
    let deposits = fs::read_dir(path.join(DEPOSIT_DIRECTORY)).into_iter().flatten();
    deposits.count() > 0
        || path.join(DEPOSIT_DIRECTORY).is_symlink()
        || is_disk_unmounted(path, DEPOSIT_DIRECTORY)
        || build_file_path(path, PUBLISHERS).exists()
}

/// A failure, as on one read-only disk, does not spare the other files. It returns the first.
pub(crate) fn delete_state(directory: &Path, kept_names: &[&str]) -> Result<(), Error> {
    temporary::delete_recorded_files(directory);
    let mut results = Vec::new();
    for path in list_files(directory)? {
        if kept_names.iter().all(|name| path != build_file_path(directory, name)) {
            results.push(fs::remove_file(&path).add_context("delete", &path));
        }
    }
    for path in staging::list_directories(directory) {
        results.push(fs::remove_dir_all(&path).add_context("delete", &path));
    }
    for deposit in fs::read_dir(directory.join(DEPOSIT_DIRECTORY)).into_iter().flatten().flatten() {
        results.push(delete_copies(&deposit.path()));
    }
    results.extend(SUBDIRECTORIES.map(|name| match name {
        MIRROR_DIRECTORY | DEPOSIT_DIRECTORY => delete_copies(&directory.join(name)),
        _ => delete_content_files(&directory.join(name)),
    }));
    results.into_iter().collect()
}

/// Deletes the copies in `subdirectory`, which may be on a disk that has the user's own recordings
/// under the names of their hashes.
fn delete_copies(subdirectory: &Path) -> Result<(), Error> {
    // The name of a copy is a number of 64 bits, with 64 digits.
    let is_copy = |path: &PathBuf| {
        path.file_name().and_then(|name| u64::from_str_radix(name.to_str()?, 16).ok()).is_some()
    };
    for path in list_content_files(subdirectory).filter(is_copy) {
        fs::remove_file(&path).add_context("delete", &path)?;
    }
    remove_empty_directory(subdirectory);
    Ok(())
}
