//! Files of earlier releases in memory, to be decoded after a wipe has destroyed them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::{DocumentFormat, SealedMasterKey, build_file_path, read_file};
use crate::Error;
use crate::cipher::Cipher;

/// Some files of a data directory, and its sealed master key.
pub struct SealedFiles {
    directory: PathBuf,
    master_key: SealedMasterKey,
    /// `None` for a file that is lost or unreadable. One that has never existed has no entry.
    contents: BTreeMap<String, Option<Zeroizing<Vec<u8>>>>,
}

/// [`SealedFiles`] with their key.
pub struct DetachedFiles<'a> {
    files: &'a SealedFiles,
    cipher: Cipher,
}

impl SealedFiles {
    /// Reads `NAME.vesna` for each of `names`, without the lock of `directory`.
    pub fn read(directory: &Path, names: &[&str]) -> Result<Self, Error> {
        let mut contents = BTreeMap::new();
        for &name in names {
            if let Some(result) = read_file(directory, name).transpose() {
                contents.insert(name.to_owned(), result.ok());
            }
        }
        Ok(Self {
            directory: directory.into(),
            master_key: SealedMasterKey::read(directory)?,
            contents,
        })
    }

    /// Returns whether none of the files has ever existed.
    pub fn is_empty(&self) -> bool {
        self.contents.is_empty()
    }

    /// Opens the master key. `passphrase` must be given if and only if the directory had one.
    pub fn open(&self, passphrase: Option<&str>) -> Result<DetachedFiles<'_>, Error> {
        Ok(DetachedFiles { files: self, cipher: self.master_key.open(passphrase)? })
    }
}

impl DetachedFiles<'_> {
    /// Returns the path that was passed to [`SealedFiles::read`].
    pub fn path(&self) -> &Path {
        &self.files.directory
    }

    /// Like [`crate::DataDirectory::read_old_file`].
    pub fn read_file(&self, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
        let damaged = || Error::Damaged { path: build_file_path(self.path(), name) };
        self.files.contents.get(name).map(|content| content.clone().ok_or_else(damaged)).transpose()
    }

    /// Like [`crate::DataDirectory::open_sealed`].
    pub fn open_sealed(&self, label: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.cipher.open(label, sealed)
    }

    /// Like [`crate::DataDirectory::load`].
    pub fn load<T: DeserializeOwned>(&self, format: DocumentFormat) -> Result<Option<T>, Error> {
        let path = build_file_path(self.path(), format.name);
        let content = self.read_file(format.name)?;
        content.map(|content| format.decode_file(&content, &self.cipher, path)).transpose()
    }
}
