//! Small JSON documents, each with a version of its own.
//!
//! A document is replaced by an atomic rename, so a crash leaves either the old or the new one.
//! One of an earlier version is migrated in memory, and keeps its version until it is next saved.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use zeroize::Zeroizing;

use super::{DataDirectory, SealedMasterKey, build_file_path, read_file};
use crate::Error;
use crate::atomic_file::overwrite_file;
use crate::cipher::Cipher;
use crate::error::IoResultExt;
use crate::file_format::Format;

/// Converts a document to the next version, or returns `None` if it is malformed.
pub type Migration = fn(Value) -> Option<Value>;

/// The name and the version history of a document.
#[derive(Clone, Copy)]
pub struct DocumentFormat {
    pub(super) name: &'static str,
    migrations: &'static [Migration],
}

impl DocumentFormat {
    /// Describes the document `name`. `migrations[0]` converts version 1 to version 2, and so on,
    /// so the current version is `migrations.len() + 1`.
    pub const fn new(name: &'static str, migrations: &'static [Migration]) -> Self {
        Self { name, migrations }
    }

    fn get_file_format(self) -> Format {
        Format::new(b'D', self.migrations.len() as u8 + 1)
    }

    /// Decodes the `content` that was read from `path`.
    pub(super) fn decode_file<T: DeserializeOwned>(
        self,
        content: &[u8],
        cipher: &Cipher,
        path: PathBuf,
    ) -> Result<T, Error> {
        let (version, sealed) = self.get_file_format().split_header(content, &path)?;
        let json = cipher.open(&build_label(self.name, version), sealed);
        json.and_then(|json| self.decode_json(version, &json)).ok_or(Error::Damaged { path })
    }

    fn decode_json<T: DeserializeOwned>(self, version: u8, json: &[u8]) -> Option<T> {
        match &self.migrations[usize::from(version) - 1..] {
            // This leaves no copy of a secret in a `Value`, which cannot be zeroized.
            [] => serde_json::from_slice(json).ok(),
            migrations => {
                let stored = serde_json::from_slice(json).ok()?;
                let current =
                    migrations.iter().try_fold(stored, |value, migrate| migrate(value))?;
                serde_json::from_value(current).ok()
            }
        }
    }
}

impl From<&'static str> for DocumentFormat {
    /// Describes the document `name`, which has only version 1.
    fn from(name: &'static str) -> Self {
        Self::new(name, &[])
    }
}

impl DataDirectory {
    /// Returns the document of `format` in its current version, or `None` if it was never saved.
    pub fn load<T: DeserializeOwned>(
        &self,
        format: impl Into<DocumentFormat>,
    ) -> Result<Option<T>, Error> {
        let format = format.into();
        let content = read_file(self.path(), format.name)?;
        let path = self.get_file_path(format.name);
        content.map(|content| format.decode_file(&content, self.cipher(), path)).transpose()
    }

    /// Like [`Self::load`], but treats a damaged document `name` as absent.
    pub fn load_replaceable<T: DeserializeOwned>(
        &self,
        name: &'static str,
    ) -> Result<Option<T>, Error> {
        match self.load(name) {
            Err(Error::Damaged { .. }) => Ok(None),
            result => result,
        }
    }

    /// Replaces the document of `format`, and returns when it would survive a power loss.
    pub fn save<T: Serialize + ?Sized>(
        &self,
        format: impl Into<DocumentFormat>,
        document: &T,
    ) -> Result<(), Error> {
        self.write_document(format.into(), document, true)
    }

    /// Replaces the document of `format` without a flush. A power loss may leave it damaged.
    pub fn save_unsynced<T: Serialize + ?Sized>(
        &self,
        format: impl Into<DocumentFormat>,
        document: &T,
    ) -> Result<(), Error> {
        self.write_document(format.into(), document, false)
    }

    /// Returns the first intact one of the two documents `names`, and repairs the other from it.
    pub(crate) fn load_redundant<T: DeserializeOwned + PartialEq + Serialize>(
        &self,
        names: [&'static str; 2],
    ) -> Result<Option<T>, Error> {
        let (document, outdated_name) = match names.map(|name| self.load::<T>(name)) {
            [Ok(Some(document)), Ok(Some(copy))] if document == copy => return Ok(Some(document)),
            [Ok(Some(document)), _] => (document, names[1]),
            [Ok(None) | Err(Error::Damaged { .. } | Error::Missing { .. }), Ok(Some(copy))] => {
                (copy, names[0])
            }
            [Ok(None), result] | [result, _] => return result,
        };
        // After a failure, the next load tries again.
        let _ = self.save(outdated_name, &document);
        Ok(Some(document))
    }

    /// Saves `document` for [`Self::load_redundant`]. The one that prevails there is written last.
    pub(crate) fn save_redundant(
        &self,
        names: [&'static str; 2],
        document: &impl Serialize,
    ) -> Result<(), Error> {
        names.into_iter().rev().try_for_each(|name| self.save(name, document))
    }

    /// Overwrites and deletes the document `name`, if it exists.
    pub(crate) fn destroy_document(&self, name: &str) -> Result<(), Error> {
        let path = self.get_file_path(name);
        let result = (File::options().write(true).open(&path))
            .and_then(overwrite_file)
            .and_then(|()| fs::remove_file(&path));
        result.allow_missing().add_context("delete", &path).map(drop)
    }

    fn write_document<T: Serialize + ?Sized>(
        &self,
        format: DocumentFormat,
        document: &T,
        is_durable: bool,
    ) -> Result<(), Error> {
        let file_format = format.get_file_format();
        let label = build_label(format.name, file_format.version);
        let write_body = |file: &mut File| {
            self.cipher()
                .write_sealed(&label, file, |output| Ok(serde_json::to_writer(output, document)?))
        };
        self.replace_file(format.name, file_format, write_body, is_durable)
    }
}

/// A document and the sealed master key in memory, to be decoded after a wipe has destroyed both.
pub struct DetachedDocument {
    directory: PathBuf,
    format: DocumentFormat,
    content: Zeroizing<Vec<u8>>,
    sealed_key: SealedMasterKey,
}

impl DetachedDocument {
    /// Reads the document of `format`, if it was ever saved, without the lock of `directory`.
    pub fn read(
        directory: &Path,
        format: impl Into<DocumentFormat>,
    ) -> Result<Option<Self>, Error> {
        let (format, sealed_key) = (format.into(), SealedMasterKey::read(directory)?);
        let content = read_file(directory, format.name)?;
        Ok(content.map(|content| Self { directory: directory.into(), format, content, sealed_key }))
    }

    /// Reads and decodes the document of `format`, if it was ever saved.
    pub fn load<T: DeserializeOwned>(
        directory: &Path,
        format: impl Into<DocumentFormat>,
        passphrase: Option<&str>,
    ) -> Result<Option<T>, Error> {
        Self::read(directory, format)?.map(|document| document.decode(passphrase)).transpose()
    }

    /// Returns the document in its current version.
    pub fn decode<T: DeserializeOwned>(&self, passphrase: Option<&str>) -> Result<T, Error> {
        self.decode_with(passphrase, |content, cipher, path| {
            self.format.decode_file(content, cipher, path)
        })
    }

    /// Passes `decode` the content of the file, the cipher of its directory, and its path.
    pub(crate) fn decode_with<T>(
        &self,
        passphrase: Option<&str>,
        decode: impl FnOnce(&[u8], &Cipher, PathBuf) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let cipher = self.sealed_key.open(passphrase)?;
        let path = build_file_path(&self.directory, self.format.name);
        decode(&self.content, &cipher, path)
    }
}

/// Returns the label that binds a sealed document to its file, and to the header's `version`.
pub(crate) fn build_label(name: &str, version: u8) -> String {
    match version {
        1 => name.to_owned(),
        _ => format!("{name} {version}"),
    }
}
