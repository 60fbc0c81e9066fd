//! The redirects, revocations and collections that a backup holds.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::following::{KNOWN_EDITIONS, KnownEditions};
use super::record::Record;
use super::storage::RECORDS;
use crate::directory::StateReader;
use crate::publisher_key::PublisherKey;
use crate::{Announcement, Changeset, DataDirectory, Edition, EditionKind, Error};

#[derive(Default, Serialize, Deserialize)]
pub(in crate::library) struct StatementBackup {
    /// Those that the node has learned of.
    known: Vec<Announcement>,
    /// Those that the user has published, and that perhaps no other node offers.
    offered: Vec<Announcement>,
}

impl StatementBackup {
    pub(in crate::library) fn read(reader: &StateReader) -> Result<Self, Error> {
        let snapshot = reader.read_tables(&[KNOWN_EDITIONS.name(), RECORDS.name()])?;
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

    pub(in crate::library) fn merge(&mut self, other: Self) {
        for (own, added) in [(&mut self.known, other.known), (&mut self.offered, other.offered)] {
            own.retain(|statement| !added.contains(statement));
            own.extend(added);
        }
    }

    pub(in crate::library) fn has_revocation(&self, key: PublisherKey) -> bool {
        let mut statements = self.known.iter().chain(&self.offered);
        statements
            .any(|statement| statement.key == key && statement.kind == EditionKind::Revocation)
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

/// The user's collections with an edition that no custodian can return.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CollectionBackup(Vec<Record>);

impl CollectionBackup {
    /// Reads the collections that have an edition among `hashes`.
    pub(crate) fn read(reader: &StateReader, hashes: &HashSet<ContentHash>) -> Result<Self, Error> {
        if hashes.is_empty() {
            return Ok(Self::default());
        }
        let snapshot = reader.read_tables(&[RECORDS.name()])?;
        let records = snapshot.load_rows(RECORDS)?.into_iter().map(|(_, record)| record);
        Ok(Self::select_records(records, hashes))
    }

    /// Returns the collections of `backups` that have an edition among `hashes`. Of two versions of a
    /// collection, that of the second backup prevails.
    pub(crate) fn merge(backups: [Self; 2], hashes: &HashSet<ContentHash>) -> Self {
        Self::select_records(backups.into_iter().flat_map(|backup| backup.0), hashes)
    }

    fn select_records(
        records: impl Iterator<Item = Record>,
        hashes: &HashSet<ContentHash>,
    ) -> Self {
        let is_selected = |record: &Record| {
            record.path.is_some() && record.iter_editions().any(|it| hashes.contains(&it.file.hash))
        };
        Self(records.filter(is_selected).collect())
    }

    /// Reads the editions of the user's catalogs.
    pub(crate) fn read_catalogs(reader: &StateReader) -> Result<Self, Error> {
        let records = reader.read_tables(&[RECORDS.name()])?.load_rows(RECORDS)?.into_iter();
        let is_catalog = |record: &Record| {
            let announcement = Announcement::from_file(&record.edition.file);
            record.path.is_none() && announcement.is_some_and(|it| it.kind == EditionKind::Catalog)
        };
        Ok(Self(records.map(|(_, record)| record).filter(is_catalog).collect()))
    }

    /// Adds the collections to `changes`, for a library that has no share yet.
    pub(crate) fn restore(self, changes: &mut Changeset) {
        for record in self.0 {
            let record = Record { is_detached: record.path.is_some(), ..record };
            changes.put(RECORDS, &record.to_key(), &record);
        }
    }
}
