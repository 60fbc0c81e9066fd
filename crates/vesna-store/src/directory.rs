//! The data directory: its lock, its passphrase and its small documents.
//!
//! A directory counts as initialized from the moment at which it has an [`IDENTITY`], until a
//! [`wipe()`] begins.

mod closer;
pub(crate) mod database_file;
mod detached_files;
mod document;
mod document_copies;
mod key_file;
mod lock;
mod old_files;
mod own_files;
mod passphrase;
mod reader;
mod replacement;
mod shared_document;
pub(crate) mod staging;
mod temporary;
mod wipe;
mod wipe_markers;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use vesna_proto::ContentHash;
use zeroize::Zeroizing;

pub use self::closer::DirectoryCloser;
use self::database_file::DatabaseFile;
pub use self::detached_files::{DetachedFiles, SealedFiles};
pub(crate) use self::document::build_label;
pub use self::document::{DetachedDocument, DocumentFormat, Migration};
pub(crate) use self::document_copies::COPIED_DOCUMENTS;
pub(crate) use self::lock::LOCK_FILE;
use self::lock::LockFile;
pub use self::old_files::has_old_file;
pub(crate) use self::own_files::list_files;
pub use self::passphrase::{
    PassphraseVerifier, change_passphrase, check_passphrase, has_passphrase, is_archive,
    seal_archive, unseal_archive,
};
pub(crate) use self::passphrase::{SealedMasterKey, has_outdated_master_key, lock_passphrase};
pub use self::reader::StateReader;
pub use self::replacement::{Replacement, finish_replacement};
pub(crate) use self::shared_document::SharedDocument;
pub use self::temporary::create_recorded_file;
pub(crate) use self::wipe::{check_not_wiped, delete_state};
pub use self::wipe::{destroy_keys, list_unreachable_paths, may_have_only_copies, wipe};
pub use self::wipe_markers::{WipeMarkers, has_unrecorded_downloads, list_covered_directories};
use crate::atomic_file::{WriteMode, write_file};
use crate::cipher::Cipher;
use crate::error::IoResultExt;
use crate::file_format::Format;
use crate::{Error, platform};

/// The name of the database in the data directory.
pub(crate) const STATE: &str = "state";

/// The name of the last database that was damaged. The node warns until the user deletes it.
pub(crate) const DAMAGED_STATE: &str = "state.damaged";

/// The name of the document with the node's identity.
pub const IDENTITY: &str = "identity";
/// Version 2 has the content of version 1. It keeps the releases that do not know the database from
/// starting, since they would delete the partial downloads and the deposits that only it lists.
pub const IDENTITY_FORMAT: DocumentFormat = DocumentFormat::new(IDENTITY, &[Some]);
/// The name of the document with the friends and the open invites.
pub const FRIENDS: &str = "friends";
/// The name of the document with the shared paths.
pub const SHARES: &str = "shares";
/// The name of the document with the user's publishing key and the known publishers.
pub(crate) const PUBLISHERS: &str = "publishers";
/// The name of the document with the downloads, without which their partial data is deleted.
pub const REQUESTS: &str = "requests";
/// The name of the document with the link that the mirror follows, and its newest announcements.
pub const MIRROR_CATALOG: &str = "mirror-catalog";

/// The name of the document with the key of everything in [`MIRROR_DIRECTORY`].
pub(crate) const MIRROR_KEY: &str = "mirror-key";

/// The name of the log of the downloads and of what the user left out.
pub(crate) const RESTRICTIONS: &str = "restrictions";

pub(crate) const PASSPHRASE: &str = "passphrase";

/// The name of an empty file that exists from [`DataDirectory::create`] until the identity is saved.
const CREATION_MARKER: &str = "identity.pending";

/// The files that cannot be computed or fetched again. Each gets an empty marker file once it
/// exists, so that its loss is an error and not an empty list.
pub(crate) const IRREPLACEABLE: [&str; 13] = [
    STATE,
    PASSPHRASE,
    IDENTITY,
    FRIENDS,
    SHARES,
    RESTRICTIONS,
    PUBLISHERS,
    REQUESTS,
    "custodian",
    "accounts",
    MIRROR_CATALOG,
    "collections",
    "editions",
];

/// The default download directory of a node whose data directory the user has named.
pub const DOWNLOAD_DIRECTORY: &str = "downloads";

pub(crate) const TREE_DIRECTORY: &str = "trees";
pub(crate) const PARTIAL_DIRECTORY: &str = "partial";
pub(crate) const CATALOG_DIRECTORY: &str = "catalogs";
pub(crate) const MIRROR_DIRECTORY: &str = "mirror";
pub(crate) const DEPOSIT_DIRECTORY: &str = "deposits";
/// The subdirectories whose files the node owns.
const SUBDIRECTORIES: [&str; 5] =
    [PARTIAL_DIRECTORY, TREE_DIRECTORY, MIRROR_DIRECTORY, DEPOSIT_DIRECTORY, CATALOG_DIRECTORY];

/// The extension of the files that this crate creates directly in the data directory.
const EXTENSION: &str = "vesna";

/// An open data directory. No other process can open it until every clone is dropped, or a
/// [`DirectoryCloser`] closes it.
#[derive(Clone)]
pub struct DataDirectory(Arc<Inner>);

struct Inner {
    path: PathBuf,
    cipher: Cipher,
    /// Writers of one document share its temporary file.
    write_lock: Mutex<()>,
    database: Mutex<DatabaseFile>,
    lock_file: LockFile,
}

impl DataDirectory {
    /// Creates the directory, or adopts one without a node's data. The caller saves [`IDENTITY`]
    /// last, which commits the creation.
    pub fn create(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let path = std::path::absolute(path).add_context("create", path)?;
        platform::create_durable_directory(&path).add_context("create", &path)?;
        let check_absence = || {
            if is_initialized(&path) { Err(Error::Exists { path: path.clone() }) } else { Ok(()) }
        };
        check_absence()?;
        let lock_file = LockFile::acquire(&path)?;
        check_absence()?;
        claim_empty_directory(&path, &lock_file)?;
        let cipher = match passphrase {
            Some(passphrase) => passphrase::create_master_key(&path, passphrase)?,
            None => Cipher::PLAINTEXT,
        };
        Self::new(&path, cipher, lock_file)
    }

    /// Opens an initialized directory. `passphrase` must be given if and only if it has one.
    pub fn open(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        Self::open_with(path, || passphrase::unlock(path, passphrase))
    }

    /// `read_cipher` is called with the lock, once an interrupted replacement is resolved.
    fn open_with(
        path: &Path,
        read_cipher: impl FnOnce() -> Result<Cipher, Error>,
    ) -> Result<Self, Error> {
        build_file_path(path, IDENTITY).try_exists().add_context("open", path)?;
        if !is_initialized(path) {
            return Err(Error::NotInitialized { path: path.to_owned() });
        }
        let lock_file = LockFile::acquire(path)?;
        end_creation(path);
        staging::resolve_interrupted(path)?;
        let directory = Self::new(path, read_cipher()?, lock_file)?;
        directory.repair_database()?;
        directory.repair_documents();
        directory.repair_key_files();
        if wipe_markers::has_lost_state(path) {
            directory.mark_unrecorded_downloads()?;
        }
        directory.move_rows_into_groups();
        directory.mark_mount_points();
        temporary::delete_recorded_files(path);
        staging::encrypt_old_partials(&directory);
        Ok(directory)
    }

    fn new(path: &Path, cipher: Cipher, lock_file: LockFile) -> Result<Self, Error> {
        platform::ensure_private(path).add_context("restrict access to", path)?;
        let path = path.canonicalize().add_context("open", path)?;
        let database = Mutex::new(DatabaseFile::new(&path));
        Ok(Self(Arc::new(Inner { path, cipher, write_lock: Mutex::new(()), database, lock_file })))
    }

    /// Returns the canonical path of the directory.
    pub fn path(&self) -> &Path {
        &self.0.path
    }

    fn replace_file(
        &self,
        name: &str,
        format: Format,
        write_body: impl FnOnce(&mut File) -> io::Result<()>,
        is_durable: bool,
    ) -> Result<(), Error> {
        let _guard = self.0.write_lock.lock();
        let write_content = |file: &mut File| {
            file.write_all(&format.build_header())?;
            write_body(file)
        };
        let path = self.get_file_path(name);
        self.replace_with(name, is_durable, write_content).add_context("write", &path)?;
        self.update_document_copy(name, is_durable)
    }

    /// Atomically replaces the file `name` with what `write_content` writes. Once a wipe has
    /// begun, it writes nothing.
    pub(crate) fn replace_with(
        &self,
        name: &str,
        is_durable: bool,
        write_content: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.has_wipe_mark() {
            return Ok(());
        }
        self.check_open()?;
        replace_file_with(self.path(), name, is_durable, write_content)
    }

    pub(crate) fn lock_database(&self) -> MutexGuard<'_, DatabaseFile> {
        self.0.database.lock()
    }

    pub(crate) fn has_wipe_mark(&self) -> bool {
        self.0.lock_file.has_wipe_mark()
    }

    pub(crate) fn get_file_path(&self, name: &str) -> PathBuf {
        build_file_path(self.path(), name)
    }

    /// Returns the path of the file for `hash` in `subdirectory`.
    pub(crate) fn get_content_path(&self, subdirectory: &str, hash: &ContentHash) -> PathBuf {
        self.path().join(subdirectory).join(self.cipher().derive_file_name(hash))
    }

    /// Returns whether the canonical `path` is this directory, or is one whose files the node owns.
    pub(crate) fn is_managed_directory(&self, path: &Path) -> bool {
        self.path().canonicalize().is_ok_and(|root| {
            path == root || SUBDIRECTORIES.iter().any(|name| path.starts_with(root.join(name)))
        })
    }

    pub(crate) fn cipher(&self) -> &Cipher {
        &self.0.cipher
    }
}

/// Prepares the locked directory at `path`, which has no identity, for one.
fn claim_empty_directory(path: &Path, lock_file: &LockFile) -> Result<(), Error> {
    // A new node must not depend on where its disk is mounted. A staged state is an existing node's.
    if !path.ends_with(build_file_path(Path::new(""), staging::STAGING)) {
        platform::restrict_to_owner(path).add_context("restrict access to", path)?;
    }
    let marker_path = build_file_path(path, CREATION_MARKER);
    if lock_file.has_wipe_mark() {
        wipe::delete_state(path, &[CREATION_MARKER])?;
    } else if marker_path.exists() {
        // An interrupted creation has written these. The copies in subdirectories are older.
        for file_path in list_files(path)?.into_iter().filter(|found| *found != marker_path) {
            fs::remove_file(&file_path).add_context("delete", &file_path)?;
        }
        staging::resolve_interrupted(path)?;
    } else if !list_files(path)?.is_empty() {
        return Err(Error::DataWithoutIdentity { path: path.to_owned() });
    }
    platform::build_private_options().open(&marker_path).add_context("create", path)?;
    lock_file.clear_wipe_mark().add_context("create", path)
}

/// Returns whether `path` has a committed state that is not in place yet.
pub fn has_unfinished_replacement(path: &Path) -> bool {
    build_file_path(path, staging::STAGED).is_dir()
}

/// Returns whether the directory at `path` has an identity, also one that a restore has committed and
/// not yet put in place, or has lost it other than by a wipe.
pub fn is_initialized(path: &Path) -> bool {
    let has_identity = |directory: &Path| {
        build_file_path(directory, IDENTITY).exists()
            || build_marker_path(directory, IDENTITY).exists()
    };
    (has_identity(&build_file_path(path, staging::STAGED)) || has_identity(path))
        && !lock::has_wipe_mark(path)
}

pub(crate) fn build_file_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.{EXTENSION}"))
}

pub(crate) fn build_marker_path(directory: &Path, name: &str) -> PathBuf {
    build_file_path(directory, &format!("{name}.required"))
}

/// Records that the file `name` exists. A failure only leaves a later loss undetected.
pub(crate) fn create_marker(directory: &Path, name: &str) {
    if IRREPLACEABLE.contains(&name) {
        let _ = platform::build_private_options().open(build_marker_path(directory, name));
    }
}

/// Returns the content of the file `name`, or `None` if it has never existed.
pub(crate) fn read_file(directory: &Path, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
    let path = build_file_path(directory, name);
    let marker_path = build_marker_path(directory, name);
    match fs::read(&path).allow_missing().add_context("read", &path)? {
        Some(content) => {
            create_marker(directory, name);
            Ok(Some(Zeroizing::new(content)))
        }
        None if marker_path.exists() => Err(Error::Missing { path, marker_path }),
        None => Ok(None),
    }
}

fn replace_file_with(
    directory: &Path,
    name: &str,
    is_durable: bool,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let path = build_file_path(directory, name);
    let temporary_path = build_file_path(directory, &format!("{name}.new"));
    let mode = if is_durable { WriteMode::Replace } else { WriteMode::ReplaceUnsynced };
    write_file(&path, &temporary_path, mode, write_content)?;
    if is_durable {
        create_marker(directory, name);
    }
    if name == IDENTITY {
        end_creation(directory);
    }
    Ok(())
}

/// Deletes the [`CREATION_MARKER`]. After a failure, the next start tries again.
fn end_creation(directory: &Path) {
    let _ = fs::remove_file(build_file_path(directory, CREATION_MARKER));
}

/// Returns the files in `subdirectory` that are named after a hash. An adopted data directory may
/// have other files of the user's there.
pub(crate) fn list_content_files(subdirectory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths =
        fs::read_dir(subdirectory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| parse_file_stem(path).is_some())
}

pub(crate) fn parse_file_stem(path: &Path) -> Option<ContentHash> {
    path.file_stem()?.to_str()?.parse().ok()
}

/// Removes `directory` if it is empty. Either way, no power loss brings back a file that was deleted
/// from it.
pub fn remove_empty_directory(directory: &Path) {
    let _ = match fs::remove_dir(directory) {
        Ok(()) => platform::sync_parent(directory),
        Err(_) => platform::sync_directory(directory),
    };
}

/// Also deletes `subdirectory`, unless it has other files.
fn delete_content_files(subdirectory: &Path) -> Result<(), Error> {
    for path in list_content_files(subdirectory) {
        fs::remove_file(&path).add_context("delete", &path)?;
    }
    remove_empty_directory(subdirectory);
    Ok(())
}
