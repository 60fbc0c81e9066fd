//! The part of a backup that keeps a restored node from offering or trusting more than before.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::Library;
use super::collections::StatementBackup;
use super::state::{BACKUP_TABLES, PUBLICATIONS, Publication};
use crate::{Changeset, DataDirectory, Error, SealedSnapshot, Snapshot};

/// What the user has left out, and the redirects and revocations that the node knows or offers.
#[derive(Default, Serialize, Deserialize)]
pub struct LibraryBackup {
    /// The rows of [`BACKUP_TABLES`].
    #[serde(default)]
    rows: Snapshot,
    /// What releases before 0.3.0 stored in place of those rows. The caller imports it.
    #[serde(default, skip_serializing)]
    pub restrictions: Option<serde_json::Value>,
    statements: StatementBackup,
    /// Those that wait for their times.
    #[serde(default)]
    publications: Vec<Publication>,
}

impl LibraryBackup {
    /// Reads it from `data_directory`, whose node may be running.
    pub fn read(data_directory: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let snapshot = SealedSnapshot::read(data_directory, &[PUBLICATIONS.name()])?;
        let rows = snapshot.open(passphrase)?.load_rows(PUBLICATIONS)?;
        let waiting = rows.into_iter().flat_map(|((), all)| all).filter(|own| !own.is_due);
        Ok(Self {
            publications: waiting.map(|own| Publication { is_restored: true, ..own }).collect(),
            rows: SealedSnapshot::read(data_directory, &BACKUP_TABLES)?.open(passphrase)?,
            restrictions: None,
            statements: StatementBackup::read(data_directory, passphrase)?,
        })
    }

    /// Stores it durably in `directory`, which has no library yet.
    pub fn restore(self, directory: &DataDirectory) -> Result<(), Error> {
        let mut changes = Changeset::from(self.rows);
        changes.set(PUBLICATIONS, &(), Some(&self.publications).filter(|all| !all.is_empty()));
        directory.commit(changes)?;
        self.statements.restore(directory)
    }
}

impl Library {
    /// Keeps the file at `path` with `hash` private until `unix_s`, as a publication in a backup does.
    /// It changes nothing if a publication of this library has that path or that content.
    pub(crate) fn restore_publication(
        &self,
        path: PathBuf,
        hash: ContentHash,
        unix_s: u64,
    ) -> Result<(), Error> {
        let is_known = |own: &Publication| {
            let is_outdated = own.is_restored && own.unix_s < unix_s;
            (own.hash == hash || own.path == path) && !is_outdated
        };
        if self.get_rules().publications.iter().any(is_known) {
            return Ok(());
        }
        let directory = path.parent().unwrap_or(Path::new("")).to_owned();
        let publication = Publication {
            path: path.clone(),
            hash,
            title: self.get_default_title(&directory),
            directory,
            is_new: false,
            unix_s,
            has_time: true,
            is_due: false,
            is_signed: true,
            is_restored: true,
        };
        let mut transaction = self.begin_transaction();
        let publications = &mut transaction.rules.publications;
        if publications.iter().any(is_known) {
            return Ok(());
        }
        publications.retain(|own| own.hash != hash && own.path != path);
        publications.push(publication);
        transaction.changed_roots.push(path);
        transaction.commit()
    }
}
