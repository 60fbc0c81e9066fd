//! The state database: everything that the user has decided, as sealed rows in SQLite.
//!
//! SQLite serves only as a transactional map. It sees the name of each row's table or group, a keyed
//! hash of its key, and sealed bytes. Deleted rows are overwritten, and the journal is a rollback journal,
//! since a write-ahead log would keep them. See `journal/state-database.md`.

mod changeset;
#[cfg(test)]
mod group_tests;
mod layout;
mod migration;
mod pages;
mod reserve;
mod row;
mod salvage;
mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::changeset::{Changeset, Table};
use self::migration::BATCH_ROW_COUNT;
pub use self::reserve::replace_file_with_reserve;
use self::row::Row;
pub(crate) use self::salvage::Loss;
pub use self::snapshot::{SealedSnapshot, Snapshot};
use crate::directory::STATE;
use crate::directory::database_file::{DatabaseFile, GroupIndex, SealedTable};
use crate::error::IoResultExt;
use crate::{DataDirectory, Error};

impl DataDirectory {
    /// Applies all of `changes` or none, and returns when they would survive a power loss. It waits
    /// for the disk, so it is not for the event loop. Once a wipe has begun, it writes nothing.
    pub fn commit(&self, changes: Changeset) -> Result<(), Error> {
        if changes.is_empty() {
            return Ok(());
        }
        let transaction = changes.seal(self.cipher(), &self.get_file_path(STATE))?;
        self.write_batches(|| std::iter::once(Ok(&transaction[..])))
    }

    /// Like [`Self::commit`], for a transaction that is too large to encode at once. It is the
    /// concatenation of the batches of `build_batches`, which must not use the database. An error in
    /// place of a batch rolls it back.
    pub(crate) fn commit_batches<I: Iterator<Item = Result<Changeset, Error>>>(
        &self,
        build_batches: impl Fn() -> I,
    ) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        self.write_batches(|| build_batches().map(|batch| batch?.seal(self.cipher(), &path)))
    }

    fn write_batches<T: AsRef<[SealedTable]>, I: Iterator<Item = Result<T, Error>>>(
        &self,
        build_batches: impl Fn() -> I,
    ) -> Result<(), Error> {
        let mut database = self.lock_database();
        if self.has_wipe_mark() {
            return Ok(());
        }
        self.check_open().add_context("write in", self.path())?;
        self.ensure_group_index(&mut database)?;
        reserve::write_with_reserve(self.path(), || database.write_transaction(build_batches()))
    }

    /// Sets aside the database's reserve before the first commit, as far as the disk has space.
    pub(crate) fn create_reserve(&self) {
        let _database = self.lock_database();
        if !self.has_wipe_mark() && self.check_open().is_ok() {
            let _ = reserve::write_with_reserve(self.path(), || Ok(()));
        }
    }

    /// Calls `write`, and once more with the database's reserve freed if the disk refuses it.
    pub(crate) fn write_with_reserve(
        &self,
        write: impl FnMut() -> Result<(), Error>,
    ) -> Result<(), Error> {
        reserve::write_with_reserve(self.path(), write)
    }

    /// Returns the value of `key` in `table`.
    pub fn get_row<K: Serialize + DeserializeOwned, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        key: &K,
    ) -> Result<Option<V>, Error> {
        let path = self.get_file_path(STATE);
        let (name, key, cipher) = (table.name(), Row::encode_key(key, &path)?, self.cipher());
        let (mut database, mut row) = (self.lock_database(), None::<(K, V)>);
        for stored_name in layout::find_group(name, cipher).into_iter().chain([name]) {
            let id = layout::compute_id(stored_name, name, &key, cipher);
            database.read_rows(stored_name, [&id], |_, sealed| {
                row = Some(layout::open_row(stored_name, sealed, cipher, &path)?.1.decode(&path)?);
                Ok(())
            })?;
            if row.is_some() {
                break;
            }
        }
        Ok(row.map(|(_, value)| value))
    }

    /// Passes each row of `table` to `visit`, in no particular order. `visit` must not use the
    /// database.
    pub(crate) fn visit_rows<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        mut visit: impl FnMut(K, V),
    ) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        let mut visit_row = |stored_name: &str, sealed: &[u8]| {
            let (_, row) = layout::open_row(stored_name, sealed, self.cipher(), &path)?;
            row.decode(&path).map(|(key, value)| visit(key, value))
        };
        let mut database = self.lock_database();
        database.scan_tables(&[table.name()], |name, _, sealed| visit_row(name, sealed))?;
        let Some(group) = layout::find_group(table.name(), self.cipher()) else { return Ok(()) };
        self.ensure_group_index(&mut database)?;
        let mut index = database.group_index.take().unwrap_or_default();
        let (ids, mut stored_ids) = (index.entry(table.name().into()).or_default(), Vec::new());
        let result = database.read_rows(group, &*ids, |id, sealed| {
            stored_ids.push(id);
            visit_row(group, sealed)
        });
        if result.is_ok() {
            *ids = BTreeSet::from_iter(stored_ids);
        }
        database.group_index = Some(index);
        result
    }

    /// Returns the rows of `table`, in no particular order.
    pub fn load_rows<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
    ) -> Result<Vec<(K, V)>, Error> {
        let mut rows = Vec::new();
        self.visit_rows(table, |key, value| rows.push((key, value)))?;
        Ok(rows)
    }

    /// Fails if any row is damaged. A damaged name or ID would otherwise only hide its row.
    pub(crate) fn verify_database(&self) -> Result<(), Error> {
        self.verify_and_index(&mut self.lock_database())
    }

    fn ensure_group_index(&self, database: &mut DatabaseFile) -> Result<(), Error> {
        let is_missing = self.cipher().master_key().is_some() && database.group_index.is_none();
        if is_missing { self.verify_and_index(database) } else { Ok(()) }
    }

    fn verify_and_index(&self, database: &mut DatabaseFile) -> Result<(), Error> {
        let (path, cipher) = (self.get_file_path(STATE), self.cipher());
        let mut index = GroupIndex::new();
        database.check_and_scan(|stored_name, id, sealed| {
            let (name, row) = layout::open_row(stored_name, sealed, cipher, &path)?;
            if layout::compute_id(stored_name, &name, &row, cipher) != id {
                return Err(Error::Damaged { path: path.clone() });
            }
            if name != stored_name {
                index.entry(name).or_default().insert(id);
            }
            Ok(())
        })?;
        database.group_index = Some(index);
        Ok(())
    }

    /// Seals every row again for `target`, which nothing uses yet.
    pub(crate) fn copy_database(&self, target: &Self) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        let (mut changes, mut row_count) = (Changeset::default(), 0);
        self.lock_database().check_and_scan(|stored_name, _, sealed| {
            let (name, row) = layout::open_row(stored_name, sealed, self.cipher(), &path)?;
            changes.put_row(&name, row);
            row_count += 1;
            if row_count % BATCH_ROW_COUNT == 0 {
                target.commit(std::mem::take(&mut changes))?;
            }
            Ok(())
        })?;
        target.commit(changes)
    }
}
