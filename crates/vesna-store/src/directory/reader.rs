//! Reads the state of a data directory without its lock, for a backup and for a restore.

use std::cell::Cell;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use super::document_copies::COPY_SUFFIX;
use super::lock::LockFile;
use super::{DataDirectory, DocumentFormat, build_file_path, passphrase, read_file, staging};
use crate::Error;
use crate::cipher::Cipher;

/// The path and the master key of a data directory, whose node may be running.
pub struct StateReader {
    path: PathBuf,
    cipher: Cipher,
    on_damage: DamagePolicy,
    pub(crate) has_skipped_rows: Cell<bool>,
}

/// What a [`StateReader`] does with a document or a row that is damaged or lost.
#[derive(Clone, Copy, PartialEq)]
enum DamagePolicy {
    Fail,
    Skip,
}

impl StateReader {
    /// Opens the master key. `passphrase` must be given if and only if `path` has one.
    pub fn open(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        Ok(Self::new(path, passphrase::unlock(path, passphrase)?))
    }

    fn new(path: &Path, cipher: Cipher) -> Self {
        let has_skipped_rows = Cell::new(false);
        Self { path: path.to_owned(), cipher, on_damage: DamagePolicy::Fail, has_skipped_rows }
    }

    /// Returns whether a read of the database has met damage so far.
    pub fn has_skipped_rows(&self) -> bool {
        self.has_skipped_rows.get()
    }

    /// Returns a reader for which a damaged or lost document or row is absent.
    pub fn skip_damage(self) -> Self {
        Self { on_damage: DamagePolicy::Skip, ..self }
    }

    /// Salvages a damaged database, as a start does. A scan ends at the first damaged page, and would
    /// miss the intact rows behind it. The node must be stopped.
    pub fn repair_database(&self) -> Result<(), Error> {
        let lock_file = LockFile::acquire(&self.path)?;
        staging::resolve_interrupted(&self.path)?;
        let directory = DataDirectory::new(&self.path, copy_cipher(&self.cipher), lock_file)?;
        self.filter_damage(directory.repair_database())
    }

    /// Returns the path of the data directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Like [`DataDirectory::load`]. It reads the copy of a damaged document, which only a start repairs.
    pub fn load<T: DeserializeOwned>(
        &self,
        format: impl Into<DocumentFormat>,
    ) -> Result<Option<T>, Error> {
        let format = format.into();
        let load_file = |name: &str| {
            let (content, path) = (read_file(&self.path, name)?, build_file_path(&self.path, name));
            content.map(|content| format.decode_file(&content, &self.cipher, path)).transpose()
        };
        let result = load_file(format.name);
        if matches!(result, Err(Error::Damaged { .. }))
            && let Ok(Some(copy)) = load_file(&format!("{}{COPY_SUFFIX}", format.name))
        {
            return Ok(Some(copy));
        }
        self.filter_damage(result)
    }

    /// Returns the first intact one of the documents `names`, which have the same content.
    pub(crate) fn load_first<T: DeserializeOwned>(
        &self,
        names: &[&'static str],
    ) -> Result<Option<T>, Error> {
        for &name in names {
            match self.load(name) {
                Ok(None) | Err(Error::Damaged { .. }) => {}
                result => return result,
            }
        }
        Ok(None)
    }

    /// Replaces an error of damage or loss in `result` by the default, if the reader skips those.
    pub(crate) fn filter_damage<T: Default>(&self, result: Result<T, Error>) -> Result<T, Error> {
        match result {
            Err(Error::Damaged { .. } | Error::Missing { .. })
                if self.on_damage == DamagePolicy::Skip =>
            {
                Ok(T::default())
            }
            result => result,
        }
    }

    pub(crate) fn cipher(&self) -> &Cipher {
        &self.cipher
    }
}

impl DataDirectory {
    /// Returns a reader with the master key of this directory, which does not hold its lock.
    pub fn create_reader(&self) -> StateReader {
        StateReader::new(self.path(), copy_cipher(self.cipher()))
    }

    /// Like [`Self::open`], with the master key of `reader` in place of a passphrase.
    pub fn reopen(reader: &StateReader) -> Result<Self, Error> {
        Self::open_with(&reader.path, || Ok(copy_cipher(&reader.cipher)))
    }
}

fn copy_cipher(cipher: &Cipher) -> Cipher {
    cipher.master_key().map_or(Cipher::PLAINTEXT, |key| Cipher::from_key((*key).into()))
}
