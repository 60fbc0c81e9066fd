//! The part of a backup that keeps a restored node from offering or trusting more than before.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::Library;
use super::collections::StatementBackup;
use super::former_shares::{self, build_former_shares};
use super::markers::list_markers;
use super::rules::Rules;
use super::state::{
    BACKUP_TABLES, EXCLUSIONS, Exclusion, FORMER_KEYS, KEY, PUBLICATIONS, Publication,
    UNNAMED_DIRECTORIES, WITHDRAWN_PATHS,
};
use crate::directory::StateReader;
use crate::publisher_key::PublisherKey;
use crate::{BackupWriter, Changeset, DataDirectory, Error, Snapshot};

/// What the user has left out, and the redirects and revocations that the node knows or offers.
#[derive(Default, Serialize, Deserialize)]
pub struct LibraryBackup {
    /// The rows of [`BACKUP_TABLES`], and those of [`former_shares`].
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
    /// Reads it from a data directory, with the withdrawals that its database has refused.
    pub fn read(reader: &StateReader) -> Result<Self, Error> {
        Self::export(reader, None)
    }

    /// Like [`Self::read`]. With a `writer`, the exclusions go there in place of the result.
    pub fn export(reader: &StateReader, writer: Option<&mut BackupWriter>) -> Result<Self, Error> {
        let rows = reader.read_tables(&[PUBLICATIONS.name()])?.load_rows(PUBLICATIONS)?;
        let mut backup = Self {
            publications: select_waiting(rows.into_iter().flat_map(|((), all)| all)),
            rows: reader.export_tables(&BACKUP_TABLES, EXCLUSIONS, writer, drop)?,
            restrictions: None,
            statements: StatementBackup::read(reader)?,
        };
        let mut changes = Changeset::default();
        // A marker does not say whether it stands for a path or a content. The other row matches nothing.
        for target in list_markers(reader.path()) {
            changes.put(WITHDRAWN_PATHS, &target, &());
            let exclusion = Exclusion { paths: vec![target], ..Exclusion::default() };
            changes.put(EXCLUSIONS, &target, &exclusion);
        }
        backup.add_rows(changes);
        backup.add_rows(build_former_shares(&reader.read_tables(&former_shares::TABLE_NAMES)?)?);
        Ok(backup)
    }

    /// Takes from `rows` what [`Self::export`] gave to its writer.
    pub fn take_exported_rows(&mut self, rows: &mut Snapshot) {
        self.rows.take_table(EXCLUSIONS, rows);
    }

    /// Adds the restrictions of `current`, the library that the restore replaces. Either library may be
    /// the later one, so the stricter of two restrictions prevails.
    pub fn merge(&mut self, current: Self) -> Result<(), Error> {
        self.statements.merge(current.statements);
        for publication in current.publications {
            let is_same = |own: &&mut Publication| {
                own.path == publication.path && own.hash == publication.hash
            };
            match self.publications.iter_mut().find(is_same) {
                Some(own) if own.unix_s > publication.unix_s => {}
                Some(own) => *own = publication,
                None => self.publications.push(publication),
            }
        }
        let mut changes = Changeset::default();
        // A keyed hash cannot be converted to another key, so each key with a restriction stays.
        let [own_key, current_key] = [&self.rows, &current.rows].map(|rows| rows.load_rows(KEY));
        if let Some((((), own_key), ((), current_key))) = own_key?.pop().zip(current_key?.pop())
            && own_key != current_key
        {
            if !has_restrictions(&current.rows) {
                return Ok(());
            } else if has_restrictions(&self.rows) {
                changes.put(FORMER_KEYS, &own_key, &());
            }
        }
        let own_exclusions = HashMap::<_, _>::from_iter(self.rows.load_rows(EXCLUSIONS)?);
        for (content, exclusion) in current.rows.load_rows(EXCLUSIONS)? {
            if let Some(own) = own_exclusions.get(&content) {
                changes.put(EXCLUSIONS, &content, &exclusion.merge(own));
            }
        }
        self.rows.append(current.rows);
        self.add_rows(changes);
        Ok(())
    }

    /// Leaves out the redirects and revocations, which belong to an identity and not to its files.
    pub fn remove_statements(&mut self) {
        self.statements = StatementBackup::default();
    }

    /// Returns whether it has a revocation of `key`.
    pub fn has_revocation(&self, key: PublisherKey) -> bool {
        self.statements.has_revocation(key)
    }

    /// Adds the rows that `changes` puts.
    pub fn add_rows(&mut self, changes: Changeset) {
        self.rows.append(Snapshot::from_changes(changes));
    }

    /// Stores it durably in `directory`, which has no library yet.
    pub fn restore(self, directory: &DataDirectory) -> Result<(), Error> {
        let mut changes = Changeset::from(self.rows);
        changes.set(PUBLICATIONS, &(), Some(&self.publications).filter(|all| !all.is_empty()));
        directory.commit(changes)?;
        self.statements.restore(directory)
    }
}

fn has_restrictions(rows: &Snapshot) -> bool {
    rows.has_rows(EXCLUSIONS)
        || rows.has_rows(WITHDRAWN_PATHS)
        || rows.has_rows(UNNAMED_DIRECTORIES)
}

/// Returns those of `publications` that wait for their times, as a backup holds them.
fn select_waiting(publications: impl Iterator<Item = Publication>) -> Vec<Publication> {
    let waiting = publications.filter(|own| !own.is_due);
    waiting.map(|own| Publication { is_restored: true, ..own }).collect()
}

impl Library {
    /// Returns the restrictions that are in force. The database may lack some of them, if the disk
    /// has damaged or refused their rows since the start.
    pub fn export_restrictions(&self) -> Result<LibraryBackup, Error> {
        let rules = self.get_rules();
        let mut changes = Changeset::default();
        rules.write_difference(&Rules::default(), &mut changes);
        changes.put(KEY, &(), &rules.key);
        rules.former_keys.iter().for_each(|key| changes.put(FORMER_KEYS, key, &()));
        for (content, exclusion) in self.table.read().iter_exclusions() {
            changes.put(EXCLUSIONS, content, exclusion);
        }
        let mut rows = Snapshot::from_changes(changes);
        let former_shares = build_former_shares(&rows)?;
        rows.retain_tables(&BACKUP_TABLES);
        let publications = select_waiting(rules.publications.iter().cloned());
        let mut backup = LibraryBackup { rows, publications, ..LibraryBackup::default() };
        backup.add_rows(former_shares);
        Ok(backup)
    }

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
            key: None,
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
