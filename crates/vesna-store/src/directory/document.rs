//! Small JSON documents, each with a version of its own.
//!
//! A document is replaced by an atomic rename, so a crash leaves either the old or the new one.
//! One of an earlier version is migrated in memory, and keeps its version until it is next saved.

use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use zeroize::Zeroizing;

use super::{DataDirectory, Format};
use crate::Error;
use crate::error::IoResultExt;

/// Converts a document to the next version, or returns `None` if it is malformed.
pub type Migration = fn(Value) -> Option<Value>;

/// The name and the version history of a document.
#[derive(Clone, Copy)]
pub struct DocumentFormat {
    name: &'static str,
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

    /// Returns the label that binds the sealed content to its file, and to the header's `version`.
    fn build_label(self, version: u8) -> String {
        match version {
            1 => self.name.to_owned(),
            _ => format!("{} {version}", self.name),
        }
    }

    fn decode<T: DeserializeOwned>(self, version: u8, json: &[u8]) -> Option<T> {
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
        let path = self.get_file_path(format.name);
        let Some(content) = fs::read(&path).allow_missing().add_context("read", &path)? else {
            return Ok(None);
        };
        let content = Zeroizing::new(content);
        let (version, sealed) = format.get_file_format().split_header(&content, &path)?;
        let json = self.cipher().open(&format.build_label(version), sealed);
        json.and_then(|json| format.decode(version, &json)).map(Some).ok_or(Error::Damaged { path })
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

    /// Overwrites and deletes the document `name`, if it exists.
    pub(crate) fn destroy_document(&self, name: &str) -> Result<(), Error> {
        let path = self.get_file_path(name);
        let result = super::overwrite_file(&path).and_then(|()| fs::remove_file(&path));
        result.allow_missing().add_context("delete", &path).map(drop)
    }

    fn write_document<T: Serialize + ?Sized>(
        &self,
        format: DocumentFormat,
        document: &T,
        is_durable: bool,
    ) -> Result<(), Error> {
        let file_format = format.get_file_format();
        let label = format.build_label(file_format.version);
        let sealed = serde_json::to_vec(document)
            .map_err(io::Error::from)
            .and_then(|json| self.cipher().seal(&label, &Zeroizing::new(json)))
            .add_context("encode", &self.get_file_path(format.name))?;
        self.replace_file(format.name, file_format, &Zeroizing::new(sealed), is_durable)
    }
}
