//! The data directory: its lock, its passphrase and its small documents.
//!
//! A directory counts as initialized from the moment at which it has an [`IDENTITY`].

mod cipher;
mod document;
mod format;
mod key_file;

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use vesna_proto::ContentHash;

pub(crate) use self::cipher::{Cipher, generate_bytes};
pub use self::document::{DocumentFormat, Migration};
pub(crate) use self::format::{Format, HEADER_LEN};
use crate::error::IoResultExt;
use crate::{Error, platform};

/// The name of the document with the node's identity.
pub const IDENTITY: &str = "identity";
/// The name of the document with the friends and the open invites.
pub const FRIENDS: &str = "friends";
/// The name of the document with the shared paths, a `Vec<PathBuf>`.
pub const SHARES: &str = "shares";

/// The lock file. It also marks a data directory, so that no scan enters one.
pub(crate) const LOCK_FILE: &str = "vesna.lock";
pub(crate) const TREE_DIRECTORY: &str = "trees";
pub(crate) const PARTIAL_DIRECTORY: &str = "partial";
pub(crate) const MIRROR_DIRECTORY: &str = "mirror";

/// The name of the document with the key of everything in [`MIRROR_DIRECTORY`].
pub(crate) const MIRROR_KEY: &str = "mirror-key";

const PASSPHRASE: &str = "passphrase";

/// The extension of the files that this crate creates directly in the data directory.
const EXTENSION: &str = "vesna";

/// An open data directory. No other process can open it until every clone is dropped.
#[derive(Clone)]
pub struct DataDirectory(Arc<Inner>);

struct Inner {
    path: PathBuf,
    cipher: Cipher,
    /// Writers of one document share its temporary file.
    write_lock: Mutex<()>,
    _lock_file: LockFile,
}

/// Unlocks explicitly, because a child process holds a copy of the descriptor until it executes.
struct LockFile(File);

impl Drop for LockFile {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl DataDirectory {
    /// Creates the directory, or adopts one without an identity. The caller then saves [`IDENTITY`].
    pub fn create(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let path = std::path::absolute(path).add_context("create", path)?;
        platform::create_durable_directory(&path).add_context("create", &path)?;
        let check_absence = || match is_initialized(&path) {
            true => Err(Error::Exists { path: path.clone() }),
            false => Ok(()),
        };
        check_absence()?;
        let lock_file = lock_directory(&path)?;
        check_absence()?;
        // An interrupted creation or wipe may have left files under another key.
        delete_state(&path, &[])?;
        let Some(passphrase) = passphrase else {
            return Self::new(&path, Cipher::PLAINTEXT, lock_file);
        };
        let (cipher, sealed_key) = Cipher::generate(passphrase).add_context("encrypt", &path)?;
        let directory = Self::new(&path, cipher, lock_file)?;
        directory.replace_file(PASSPHRASE, Format::PASSPHRASE, &sealed_key, true)?;
        Ok(directory)
    }

    /// Opens an initialized directory. `passphrase` is ignored if the directory has none.
    pub fn open(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        if !build_file_path(path, IDENTITY).try_exists().add_context("open", path)? {
            return Err(Error::NotInitialized { path: path.to_owned() });
        }
        let lock_file = lock_directory(path)?;
        let key_path = build_file_path(path, PASSPHRASE);
        let cipher = match fs::read(&key_path).allow_missing().add_context("read", &key_path)? {
            None => Cipher::PLAINTEXT,
            Some(content) => {
                let (_, sealed_key) = Format::PASSPHRASE.split_header(&content, &key_path)?;
                Cipher::unlock(passphrase.ok_or(Error::PassphraseRequired)?, sealed_key, &key_path)?
            }
        };
        Self::new(path, cipher, lock_file)
    }

    fn new(path: &Path, cipher: Cipher, lock_file: LockFile) -> Result<Self, Error> {
        platform::restrict_to_owner(path).add_context("restrict access to", path)?;
        let path = path.canonicalize().add_context("open", path)?;
        Ok(Self(Arc::new(Inner {
            path,
            cipher,
            write_lock: Mutex::new(()),
            _lock_file: lock_file,
        })))
    }

    /// Returns the canonical path of the directory.
    pub fn path(&self) -> &Path {
        &self.0.path
    }

    fn replace_file(
        &self,
        name: &str,
        format: Format,
        body: &[u8],
        is_durable: bool,
    ) -> Result<(), Error> {
        let _guard = self.0.write_lock.lock();
        let write_content = |file: &mut File| {
            file.write_all(&format.build_header())?;
            file.write_all(body)
        };
        let path = self.get_file_path(name);
        self.replace_with(name, is_durable, write_content).add_context("write", &path)
    }

    /// Atomically replaces the file `name` with what `write_content` writes.
    pub(crate) fn replace_with(
        &self,
        name: &str,
        is_durable: bool,
        write_content: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        let path = self.get_file_path(name);
        let temporary_path = self.get_file_path(&format!("{name}.new"));
        let mut file = platform::build_private_options().truncate(true).open(&temporary_path)?;
        let temporary_path = tempfile::TempPath::try_from_path(temporary_path)?;
        write_content(&mut file)?;
        if is_durable {
            file.sync_all()?;
        }
        temporary_path.persist(&path)?;
        if is_durable { platform::sync_parent(&path) } else { Ok(()) }
    }

    pub(crate) fn get_file_path(&self, name: &str) -> PathBuf {
        build_file_path(self.path(), name)
    }

    /// Returns the path of the file for `hash` in `subdirectory`.
    pub(crate) fn get_content_path(&self, subdirectory: &str, hash: &ContentHash) -> PathBuf {
        self.path().join(subdirectory).join(self.cipher().derive_file_name(hash))
    }

    pub(crate) fn cipher(&self) -> &Cipher {
        &self.0.cipher
    }
}

/// Returns whether the directory at `path` has an identity.
pub fn is_initialized(path: &Path) -> bool {
    build_file_path(path, IDENTITY).exists()
}

/// Overwrites and deletes the identity, friends, keys and index, and deletes partial downloads.
///
/// Shared files, completed downloads and files that this crate did not create are left alone.
pub fn wipe(path: &Path) -> Result<(), Error> {
    if !path.join(LOCK_FILE).exists() && !is_initialized(path) {
        return Err(Error::NotInitialized { path: path.to_owned() });
    }
    let lock_file = lock_directory(path)?;
    let mut files = list_files(path)?;
    // With the master key gone, an interruption no longer matters.
    files.sort_by_key(|file| *file != build_file_path(path, PASSPHRASE));
    // A file that cannot be overwritten, as on a full copy-on-write disk, is still deleted.
    let failures: Vec<Error> = (files.iter())
        .filter_map(|file| overwrite_file(file).add_context("overwrite", file).err())
        .collect();
    delete_state(path, &[])?;
    drop(lock_file);
    let lock_path = path.join(LOCK_FILE);
    fs::remove_file(&lock_path).add_context("delete", &lock_path)?;
    platform::sync_parent(&lock_path).add_context("flush", path)?;
    failures.into_iter().next().map_or(Ok(()), Err)
}

/// Deletes all of a stopped node's state except [`IDENTITY`], [`FRIENDS`] and [`SHARES`].
pub fn discard_volatile_state(path: &Path) -> Result<(), Error> {
    let _lock_file = lock_directory(path)?;
    delete_state(path, &[PASSPHRASE, IDENTITY, FRIENDS, SHARES])
}

fn build_file_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.{EXTENSION}"))
}

fn lock_directory(directory: &Path) -> Result<LockFile, Error> {
    let path = directory.join(LOCK_FILE);
    let file = platform::build_private_options().open(&path).add_context("open", &path)?;
    match file.try_lock() {
        Ok(()) => Ok(LockFile(file)),
        Err(TryLockError::WouldBlock) => Err(Error::Locked { path: directory.to_owned() }),
        Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &path),
    }
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let paths: io::Result<Vec<PathBuf>> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths = paths.add_context("list", directory)?;
    paths.retain(|path| path.extension().is_some_and(|found| found == EXTENSION) && path.is_file());
    Ok(paths)
}

/// Returns the files in `subdirectory` that are named after a hash. An adopted data directory may
/// have other files of the user's there.
pub(crate) fn list_content_files(subdirectory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths =
        fs::read_dir(subdirectory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| {
        let stem = path.file_stem().and_then(|stem| stem.to_str());
        stem.is_some_and(|stem| stem.parse::<ContentHash>().is_ok())
    })
}

fn delete_state(directory: &Path, kept_names: &[&str]) -> Result<(), Error> {
    for path in list_files(directory)? {
        if kept_names.iter().all(|name| path != build_file_path(directory, name)) {
            fs::remove_file(&path).add_context("delete", &path)?;
        }
    }
    for subdirectory in
        [PARTIAL_DIRECTORY, TREE_DIRECTORY, MIRROR_DIRECTORY].map(|name| directory.join(name))
    {
        for path in list_content_files(&subdirectory) {
            fs::remove_file(&path).add_context("delete", &path)?;
        }
        let _ = fs::remove_dir(subdirectory);
    }
    Ok(())
}

fn overwrite_file(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_data()
}
