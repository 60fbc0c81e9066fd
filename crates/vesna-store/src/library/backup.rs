//! The part of a backup that keeps a restored node from offering or trusting more than before.

use std::path::Path;
use std::time::UNIX_EPOCH;

use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::collections::StatementBackup;
use super::migration::is_old_index;
use super::policy::{self, Rules};
use super::restrictions::{RestrictionBackup, RestrictionLog, Restrictions, decode_restrictions};
use crate::directory::RESTRICTIONS;
use crate::error::IoResultExt;
use crate::{DataDirectory, DetachedDocument, DocumentFormat, Error};

/// What the user has left out, and the redirects and revocations that the node knows or offers.
#[derive(Default, Serialize, Deserialize)]
pub struct LibraryBackup {
    restrictions: Option<RestrictionBackup>,
    statements: StatementBackup,
    /// Whether `restrictions` has every download until the restore, and not only until the backup.
    #[serde(skip)]
    has_all_downloads: bool,
}

impl LibraryBackup {
    /// Reads it from `data_directory`, whose node may be running.
    pub fn read(data_directory: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let rules: Rules = read_document(data_directory, policy::FORMAT, passphrase)?;
        let decode = |document: DetachedDocument| {
            document.decode_with(passphrase, |content, cipher, path| {
                match is_old_index(content, &path, &rules) {
                    true => Ok(None),
                    false => Ok(Some(
                        decode_restrictions(content, cipher, &path)?.0.into_backup(&rules.shares),
                    )),
                }
            })
        };
        let document = DetachedDocument::read(data_directory, RESTRICTIONS)?;
        Ok(Self {
            restrictions: document.map(decode).transpose()?.flatten(),
            statements: StatementBackup::read(data_directory, passphrase)?,
            has_all_downloads: false,
        })
    }

    /// Takes the downloads of `current`, which describes the node that the restore replaces.
    pub fn merge_downloads(&mut self, current: Self) {
        let is_same_node = (self.restrictions.as_ref().zip(current.restrictions.as_ref()))
            .is_some_and(|(stored, current)| stored.has_same_key(current));
        self.has_all_downloads = current.has_all_downloads && is_same_node;
        match (&mut self.restrictions, current.restrictions) {
            (Some(restrictions), Some(current)) => restrictions.merge_downloads(current),
            (None, current) => self.restrictions = current,
            (_, None) => {}
        }
    }

    /// Stores it durably in `directory`, which has no library yet.
    pub fn restore(&self, directory: &DataDirectory) -> Result<(), Error> {
        if !self.has_all_downloads {
            directory.mark_unrecorded_downloads().add_context("write in", directory.path())?;
        }
        if let Some(backup) = &self.restrictions {
            let now_unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let restrictions = RwLock::new(Restrictions::from_backup(backup, now_unix_s));
            (RestrictionLog::new(directory.clone(), None).flush_changes(&restrictions, &[]))
                .add_context("write in", directory.path())?;
        }
        self.statements.restore(directory)
    }
}

impl super::Library {
    /// Returns the argument for [`LibraryBackup::merge_downloads`].
    pub fn export_downloads(&self) -> LibraryBackup {
        let restrictions = Some(self.index.restrictions.read().to_download_backup());
        let has_all_downloads = !crate::has_unrecorded_downloads(self.index.directory.path());
        LibraryBackup { restrictions, has_all_downloads, ..LibraryBackup::default() }
    }
}

pub(super) fn read_document<T: Default + DeserializeOwned>(
    path: &Path,
    format: DocumentFormat,
    passphrase: Option<&str>,
) -> Result<T, Error> {
    DetachedDocument::load(path, format, passphrase).map(Option::unwrap_or_default)
}
