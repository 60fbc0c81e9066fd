//! Access to the files of earlier releases, for `vesna-migrate`.

use std::fs;
use std::path::Path;

use zeroize::Zeroizing;

use super::{DataDirectory, build_file_path, build_marker_path, read_file};
use crate::Error;
use crate::error::IoResultExt;

/// Returns whether `directory` has `NAME.vesna`, or has lost it although it is irreplaceable.
pub fn has_old_file(directory: &Path, name: &str) -> bool {
    build_file_path(directory, name).exists() || build_marker_path(directory, name).exists()
}

impl DataDirectory {
    /// Returns whether `NAME.vesna` exists, or was irreplaceable and is lost.
    pub fn has_old_file(&self, name: &str) -> bool {
        has_old_file(self.path(), name)
    }

    /// Returns the bytes of `NAME.vesna` with their header, or `None` if it has never existed.
    pub fn read_old_file(&self, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
        read_file(self.path(), name)
    }

    /// Opens a value that was sealed under `label`, or returns `None` if it is damaged.
    pub fn open_sealed(&self, label: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.cipher().open(label, sealed)
    }

    /// Overwrites and deletes `NAME.vesna`, an interrupted replacement of it, and its marker.
    pub fn erase_old_file(&self, name: &str) -> Result<(), Error> {
        self.destroy_document(&format!("{name}.new"))?;
        self.destroy_document(name)?;
        let marker_path = build_marker_path(self.path(), name);
        fs::remove_file(&marker_path).allow_missing().add_context("delete", &marker_path).map(drop)
    }
}
