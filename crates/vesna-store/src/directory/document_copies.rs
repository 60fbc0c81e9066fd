//! A second copy of each document without which the node cannot start.
//!
//! The copy has the same bytes, and is written after its document, or else deleted. So it has every
//! confirmed change, and none that was refused. It replaces only a damaged document: a missing one
//! may have been moved away by the user.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use zeroize::Zeroizing;

use super::{DataDirectory, FRIENDS, IDENTITY, MIRROR_CATALOG, PUBLISHERS, build_label};
use crate::error::IoResultExt;
use crate::file_format::Format;
use crate::{Error, platform};

/// The documents that have a copy.
pub(crate) const COPIED_DOCUMENTS: [&str; 5] =
    [IDENTITY, FRIENDS, PUBLISHERS, MIRROR_CATALOG, "catalogs"];

/// What the name of a copy adds to that of its document.
pub(super) const COPY_SUFFIX: &str = ".copy";

impl DataDirectory {
    /// Restores each damaged document from its copy, and each damaged or outdated copy from its
    /// document. After a failure, the load of that document reports it.
    pub(super) fn repair_documents(&self) {
        for name in COPIED_DOCUMENTS.into_iter().filter(|name| self.get_file_path(name).exists()) {
            let [content, copy] = [name.to_owned(), format!("{name}{COPY_SUFFIX}")]
                .map(|file_name| self.read_intact_document(name, &self.get_file_path(&file_name)));
            match (content, copy) {
                (None, Some(copy)) => {
                    let result = self.replace_with(name, true, |file| file.write_all(&copy));
                    let is_restored = result.is_ok();
                    tracing::warn!(name, is_restored, "a document is damaged; its copy is intact");
                }
                (Some(content), copy) if copy.as_ref() != Some(&content) => {
                    let _ = self.update_document_copy(name, true);
                }
                _ => {}
            }
        }
    }

    /// Makes the copy of the document `name`, if that has one, equal to it. A disk without space for
    /// the copy does not fail the change.
    pub(super) fn update_document_copy(&self, name: &str, is_durable: bool) -> Result<(), Error> {
        let copy_name = format!("{name}{COPY_SUFFIX}");
        let write_copy =
            |file: &mut File| io::copy(&mut File::open(self.get_file_path(name))?, file).map(drop);
        if !COPIED_DOCUMENTS.contains(&name)
            || self.replace_with(&copy_name, is_durable, write_copy).is_ok()
        {
            return Ok(());
        }
        let path = self.get_file_path(&copy_name);
        let result = self.check_open().and_then(|()| fs::remove_file(&path).allow_missing());
        result.and_then(|_| platform::sync_parent(&path)).add_context("delete", &path)
    }

    /// Returns the content of `path`, if it is the document `name` in any version.
    fn read_intact_document(&self, name: &str, path: &Path) -> Option<Zeroizing<Vec<u8>>> {
        let content = Zeroizing::new(fs::read(path).ok()?);
        let (version, sealed) = Format::ANY_DOCUMENT.split_header(&content, path).ok()?;
        self.cipher().open(&build_label(name, version), sealed).is_some().then_some(content)
    }
}
