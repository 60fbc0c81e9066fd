//! The redirects and revocations that a backup holds.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::following::{self, KnownEditions};
use super::offering::Record;
use crate::library::backup::read_document;
use crate::{Announcement, DataDirectory, Edition, Error};

#[derive(Default, Serialize, Deserialize)]
pub(in crate::library) struct StatementBackup {
    /// Those that the node has learned of.
    known: Vec<Announcement>,
    /// Those that the user has published, and that perhaps no other node offers.
    offered: Vec<Announcement>,
}

impl StatementBackup {
    pub(in crate::library) fn read(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let editions: KnownEditions = read_document(path, following::FORMAT, passphrase)?;
        let records: Vec<Record> = read_document(path, super::FORMAT, passphrase)?;
        let is_statement = |found: &Announcement| found.kind.is_statement();
        let fetched = records.iter().flat_map(|record| record.statements.clone());
        let own = records.iter().filter_map(|record| Announcement::from_file(&record.file));
        Ok(Self {
            known: editions.announcements.into_iter().filter(is_statement).chain(fetched).collect(),
            offered: own.filter(is_statement).collect(),
        })
    }

    pub(in crate::library) fn restore(&self, directory: &DataDirectory) -> Result<(), Error> {
        let editions = KnownEditions {
            announcements: self.known.clone(),
            follows: Vec::new(),
            restored_keys: self.known.iter().map(|statement| statement.key).collect(),
        };
        directory.save(following::FORMAT, &editions)?;
        let offered =
            self.offered.iter().filter_map(|own| Edition::from_statement(own.clone()).ok());
        let records = Vec::from_iter(offered.map(|edition| Record::from_standalone(&edition)));
        directory.save(super::FORMAT, &records)
    }
}
