//! The redirects and revocations that a backup holds.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::following::{KNOWN_EDITIONS, KnownEditions};
use super::record::Record;
use super::storage::RECORDS;
use crate::{Announcement, Changeset, DataDirectory, Edition, Error, SealedSnapshot};

#[derive(Default, Serialize, Deserialize)]
pub(in crate::library) struct StatementBackup {
    /// Those that the node has learned of.
    known: Vec<Announcement>,
    /// Those that the user has published, and that perhaps no other node offers.
    offered: Vec<Announcement>,
}

impl StatementBackup {
    pub(in crate::library) fn read(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let table_names = [KNOWN_EDITIONS.name(), RECORDS.name()];
        let snapshot = SealedSnapshot::read(path, &table_names)?.open(passphrase)?;
        let mut backup = Self::default();
        for ((), known) in snapshot.load_rows(KNOWN_EDITIONS)? {
            backup.known.extend(known.announcements);
        }
        for (_, record) in snapshot.load_rows(RECORDS)? {
            backup.known.extend(record.statements);
            backup.offered.extend(Announcement::from_file(&record.edition.file));
        }
        backup.known.retain(|found| found.kind.is_statement());
        backup.offered.retain(|found| found.kind.is_statement());
        Ok(backup)
    }

    pub(in crate::library) fn restore(&self, directory: &DataDirectory) -> Result<(), Error> {
        let known = KnownEditions {
            announcements: self.known.clone(),
            follows: Vec::new(),
            restored_keys: self.known.iter().map(|statement| statement.key).collect(),
        };
        let mut changes = Changeset::default();
        changes.put(KNOWN_EDITIONS, &(), &known);
        for edition in self.offered.iter().flat_map(|own| Edition::from_statement(own.clone())) {
            let record = Record::from_standalone(&edition);
            changes.put(RECORDS, &record.to_key(), &record);
        }
        directory.commit(changes)
    }
}
