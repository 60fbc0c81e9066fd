//! Tables in memory, for a backup and the wipe, which do not have the data directory's lock.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::row::Row;
use super::{Changeset, Table, layout};
use crate::directory::database_file::DatabaseFile;
use crate::directory::{STATE, SealedMasterKey, StateReader, build_file_path};
use crate::{BackupWriter, Error};

/// Sealed tables and the sealed master key, which can be opened after a wipe has destroyed both.
pub struct SealedSnapshot {
    path: PathBuf,
    master_key: SealedMasterKey,
    names: Vec<String>,
    /// By their stored names. A group also has the rows of other tables than `names`.
    tables: BTreeMap<String, Vec<Vec<u8>>>,
}

impl SealedSnapshot {
    /// Reads the tables `names` of the node in `directory`, which may be running, as of one moment.
    pub fn read(directory: &Path, names: &[&str]) -> Result<Self, Error> {
        Self::read_from(DatabaseFile::new(directory), directory, names)
    }

    /// Like [`Self::read`], but fails if another connection keeps the database locked for `timeout`.
    pub fn read_within(directory: &Path, names: &[&str], timeout: Duration) -> Result<Self, Error> {
        Self::read_from(DatabaseFile::new(directory).with_busy_timeout(timeout), directory, names)
    }

    fn read_from(
        mut database: DatabaseFile,
        directory: &Path,
        names: &[&str],
    ) -> Result<Self, Error> {
        let master_key = SealedMasterKey::read(directory)?;
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        database.scan_tables(&layout::list_stored_names(names), |name, _, sealed| {
            tables.entry(name.to_owned()).or_default().push(sealed.to_vec());
            Ok(())
        })?;
        let names = names.iter().map(|&name| name.to_owned()).collect();
        Ok(Self { path: build_file_path(directory, STATE), master_key, names, tables })
    }

    /// Decrypts the tables. `passphrase` must be given if and only if the directory had one.
    pub fn open(&self, passphrase: Option<&str>) -> Result<Snapshot, Error> {
        let cipher = self.master_key.open(passphrase)?;
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for (stored_name, sealed_rows) in &self.tables {
            for sealed in sealed_rows {
                let (name, row) = layout::open_row(stored_name, sealed, &cipher, &self.path)?;
                if self.names.contains(&name) {
                    tables.entry(name).or_default().push(row);
                }
            }
        }
        Ok(Snapshot(tables))
    }
}

impl StateReader {
    /// Reads and decrypts the tables `names`, as of one moment.
    pub fn read_tables(&self, names: &[&str]) -> Result<Snapshot, Error> {
        let mut snapshot = Snapshot::default();
        self.visit_tables(names, |name, row| {
            snapshot.0.entry(name).or_default().push(row);
            Ok(())
        })?;
        Ok(snapshot)
    }

    /// Like [`Self::read_tables`], and passes each row of `large_table` to `inspect`. With a `writer`,
    /// those rows go there in place of the result.
    pub(crate) fn export_tables<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        names: &[&str],
        large_table: Table<K, V>,
        mut writer: Option<&mut BackupWriter>,
        mut inspect: impl FnMut(V),
    ) -> Result<Snapshot, Error> {
        let mut snapshot = Snapshot::default();
        self.visit_tables(names, |name, row| {
            if name == large_table.name() {
                inspect(row.decode::<K, V>(Path::new(&name))?.1);
                if let Some(writer) = &mut writer {
                    return writer.write_row(&name, row.as_str());
                }
            }
            snapshot.0.entry(name).or_default().push(row);
            Ok(())
        })?;
        Ok(snapshot)
    }

    fn visit_tables(
        &self,
        names: &[&str],
        mut visit: impl FnMut(String, Row) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let path = build_file_path(self.path(), STATE);
        // An error of `visit` must not pass for damage that may be skipped.
        let mut result = Ok(());
        let filter_damage = |result: Result<(), Error>| {
            self.has_skipped_rows.set(self.has_skipped_rows.get() || result.is_err());
            self.filter_damage(result)
        };
        let stored_names = layout::list_stored_names(names);
        filter_damage(DatabaseFile::new(self.path()).scan_tables(
            &stored_names,
            |name, id, sealed| {
                let is_owner =
                    |table_name: &&str| layout::is_id_of_table(&id, table_name, self.cipher());
                match layout::open_row(name, sealed, self.cipher(), &path) {
                    Ok((name, row)) if names.contains(&&*name) && result.is_ok() => {
                        result = visit(name, row)
                    }
                    Err(error) if names.contains(&name) || names.iter().any(is_owner) => {
                        filter_damage(Err(error))?
                    }
                    _ => {}
                }
                Ok(())
            },
        ))?;
        result
    }
}

/// Decrypted tables, in the form in which a backup stores them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Snapshot(BTreeMap<String, Vec<Row>>);

impl Snapshot {
    /// Returns the rows of `table`, in no particular order.
    pub fn load_rows<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
    ) -> Result<Vec<(K, V)>, Error> {
        let rows = self.0.get(table.name()).into_iter().flatten();
        rows.map(|row| row.decode(Path::new(table.name()))).collect()
    }

    /// Returns the rows that `changes` puts.
    pub(crate) fn from_changes(changes: Changeset) -> Self {
        Self(changes.into_rows())
    }

    pub(crate) fn has_rows<K, V>(&self, table: Table<K, V>) -> bool {
        self.0.get(table.name()).is_some_and(|rows| !rows.is_empty())
    }

    /// Adds a row that [`crate::read_backup`] has yielded.
    pub fn add_exported_row(&mut self, table_name: &str, row: &str) {
        self.0.entry(table_name.to_owned()).or_default().push(Row::from_text(row));
    }

    /// Moves the rows of `table` from `source` to here.
    pub(crate) fn take_table<K, V>(&mut self, table: Table<K, V>, source: &mut Self) {
        self.append(Self(source.0.remove_entry(table.name()).into_iter().collect()));
    }

    /// Removes every table but `names`.
    pub(crate) fn retain_tables(&mut self, names: &[&str]) {
        self.0.retain(|name, _| names.contains(&name.as_str()));
    }

    /// Adds the rows of `later`. In a [`Changeset`], they prevail over those with the same keys.
    pub(crate) fn append(&mut self, later: Self) {
        for (name, rows) in later.0 {
            self.0.entry(name).or_default().extend(rows);
        }
    }
}

impl From<Snapshot> for Changeset {
    /// Returns the changes that put every row of `snapshot`.
    fn from(snapshot: Snapshot) -> Self {
        let mut changes = Self::default();
        for (name, rows) in snapshot.0 {
            rows.into_iter().for_each(|row| changes.put_row(&name, row));
        }
        changes
    }
}
