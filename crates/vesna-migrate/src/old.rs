//! Decodes the library's files of releases up to 0.2.1, without interpreting them.
//!
//! The types have the layout of those that wrote the files, since postcard stores no names.

pub(crate) mod index;
pub(crate) mod restrictions;

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use vesna_store::{DataDirectory, DetachedFiles, DocumentFormat, Error};
use zeroize::Zeroizing;

/// The old files of a data directory: on disk for the import, or in memory for the wipe.
pub(crate) trait OldFiles {
    /// Returns the canonical path of the data directory.
    fn path(&self) -> &Path;

    /// See [`DataDirectory::read_old_file`].
    fn read_file(&self, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>, Error>;

    /// See [`DataDirectory::open_sealed`].
    fn open_sealed(&self, label: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>>;

    /// See [`DataDirectory::load`].
    fn load<T: DeserializeOwned>(&self, format: DocumentFormat) -> Result<Option<T>, Error>;

    fn get_file_path(&self, name: &str) -> PathBuf {
        self.path().join(format!("{name}.vesna"))
    }

    /// Passes each record of the log `name`, which has `batches`, to `apply`, up to the first
    /// damaged batch. Returns the number of intact batches.
    fn read_batches<R: DeserializeOwned>(
        &self,
        name: &str,
        mut batches: &[u8],
        mut apply: impl FnMut(R),
    ) -> u32 {
        let mut batch_count = 0;
        while let Some((len, rest)) = batches.split_first_chunk()
            && let Some((sealed, rest)) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)
            && let Some(bytes) = self.open_sealed(name, sealed)
            && let Ok(records) = postcard::from_bytes::<Vec<R>>(&bytes)
        {
            records.into_iter().for_each(&mut apply);
            batch_count += 1;
            batches = rest;
        }
        batch_count
    }
}

/// Returns the version in the header of `content` and what follows it, if the header has `kind`.
pub(crate) fn split_header(content: &[u8], kind: u8) -> Option<(u8, &[u8])> {
    match content.strip_prefix(b"vesna-")? {
        [found, version @ 1..=u8::MAX, body @ ..] if *found == kind => Some((*version, body)),
        _ => None,
    }
}

impl OldFiles for DataDirectory {
    fn path(&self) -> &Path {
        Self::path(self)
    }

    fn read_file(&self, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
        self.read_old_file(name)
    }

    fn open_sealed(&self, label: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        Self::open_sealed(self, label, sealed)
    }

    fn load<T: DeserializeOwned>(&self, format: DocumentFormat) -> Result<Option<T>, Error> {
        Self::load(self, format)
    }
}

impl OldFiles for DetachedFiles<'_> {
    fn path(&self) -> &Path {
        Self::path(self)
    }

    fn read_file(&self, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
        Self::read_file(self, name)
    }

    fn open_sealed(&self, label: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        Self::open_sealed(self, label, sealed)
    }

    fn load<T: DeserializeOwned>(&self, format: DocumentFormat) -> Result<Option<T>, Error> {
        Self::load(self, format)
    }
}
