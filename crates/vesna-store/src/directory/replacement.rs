//! Replaces the state of a data directory by a restored one, with one rename as the commit.
//!
//! The copies in `deposits/`, `mirror/` and `catalogs/` are no part of that state, and stay.

use std::fs;
use std::path::{Path, PathBuf};

use super::lock::LockFile;
use super::staging::{self, STAGED, STAGING};
use super::{
    DataDirectory, WipeMarkers, build_file_path, check_not_wiped, claim_empty_directory,
    has_passphrase, has_unfinished_replacement, is_initialized, lock_passphrase,
};
use crate::cipher::Cipher;
use crate::error::IoResultExt;
use crate::{Error, platform};

/// A locked data directory, and the staged state that is to replace its own. Dropping it discards
/// that state.
pub struct Replacement {
    current: DataDirectory,
    /// `None` once it is closed for the commit.
    staged: Option<DataDirectory>,
}

impl Replacement {
    /// Locks the data directory at `path`, and stages an empty state under `passphrase`.
    pub fn begin(path: &Path, passphrase: &str) -> Result<Self, Error> {
        let path = std::path::absolute(path).add_context("create", path)?;
        platform::create_durable_directory(&path).add_context("create", &path)?;
        let lock_file = LockFile::acquire(&path)?;
        if is_initialized(&path) {
            staging::resolve_interrupted(&path)?;
        } else {
            claim_empty_directory(&path, &lock_file)?;
        }
        let current = DataDirectory::new(&path, Cipher::PLAINTEXT, lock_file)?;
        let mut replacement = Self { current, staged: None };
        let staged = DataDirectory::create(&build_file_path(&path, STAGING), Some(passphrase))?;
        WipeMarkers::read(&path).save(replacement.staged.insert(staged))?;
        check_not_wiped(&path)?;
        Ok(replacement)
    }

    /// Returns the directory in which the caller saves the new state. Each other file that the
    /// caller puts directly in it, such as its settings, replaces that of the same name.
    pub fn staged(&self) -> &DataDirectory {
        self.staged.as_ref().expect("only `commit` and `drop` take it")
    }

    /// Returns the directory that is replaced. It has no master key, so only its path is of use.
    pub fn current(&self) -> &DataDirectory {
        &self.current
    }

    /// Makes the commit move the replaced state into a new subdirectory, instead of destroying it.
    /// Returns a staged directory, whose files join that state.
    pub fn retain_replaced_state(&self) -> Result<PathBuf, Error> {
        let path = self.staged().path().join(staging::choose_retained_name(self.current.path()));
        platform::create_durable_directory(&path).add_context("create", &path)?;
        Ok(path)
    }

    /// Commits the staged state, and puts it in place. If it fails after the commit,
    /// [`finish_replacement`] and [`DataDirectory::open`] go on.
    pub fn commit(mut self) -> Result<(), Error> {
        // Windows cannot rename a directory with an open file.
        self.staged = None;
        let path = self.current.path();
        check_not_wiped(path)?;
        // A concurrent change of the passphrase would write the replaced master key over the new one.
        let _lock_file = has_passphrase(path).then(|| lock_passphrase(path)).transpose()?;
        let [staging, staged] = [STAGING, STAGED].map(|name| build_file_path(path, name));
        fs::rename(&staging, &staged)
            .and_then(|()| platform::sync_parent(&staged))
            .add_context("rename", &staging)?;
        let result = staging::resolve_interrupted(path);
        check_not_wiped(path).and(result)
    }
}

impl Drop for Replacement {
    fn drop(&mut self) {
        self.staged = None;
        // After a failure, the next process that locks the directory tries again.
        let _ = fs::remove_dir_all(self.current.get_file_path(STAGING));
    }
}

/// Puts in place the state that an interrupted process has committed in `path`. Until then, the
/// settings and the passphrase in `path` may be those of the replaced state.
pub fn finish_replacement(path: &Path) -> Result<(), Error> {
    if !has_unfinished_replacement(path) || !is_initialized(path) {
        return Ok(());
    }
    match LockFile::acquire(path) {
        Ok(_lock_file) => staging::resolve_interrupted(path),
        // The holder of the lock is doing that.
        Err(Error::Locked { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}
