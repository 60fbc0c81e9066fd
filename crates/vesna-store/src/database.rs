//! The state database: everything that the user has decided, as sealed rows in SQLite.
//!
//! SQLite serves only as a transactional map. It sees the name of each row's table, a keyed hash of
//! its key, and sealed bytes. Deleted rows are overwritten, and the journal is a rollback journal,
//! since a write-ahead log would keep them. See `journal/state-database.md`.

mod changeset;
mod pages;
mod reserve;
mod row;
mod salvage;
mod snapshot;
#[cfg(test)]
mod tests;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::changeset::{Changeset, Table};
use self::row::Row;
pub(crate) use self::salvage::Loss;
pub use self::snapshot::{SealedSnapshot, Snapshot};
use crate::directory::STATE;
use crate::directory::database_file::SealedTable;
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
        reserve::write_with_reserve(self.path(), || database.write_transaction(build_batches()))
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
        let id = Row::encode_key(key, &path)?.compute_id(self.cipher());
        let Some(sealed) = self.lock_database().read_row(table.name(), id)? else {
            return Ok(None);
        };
        let (_, value): (K, V) =
            Row::open(table.name(), &sealed, self.cipher(), &path)?.decode(&path)?;
        Ok(Some(value))
    }

    /// Passes each row of `table` to `visit`, in no particular order. `visit` must not use the
    /// database.
    pub(crate) fn visit_rows<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        table: Table<K, V>,
        mut visit: impl FnMut(K, V),
    ) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        self.lock_database().scan_tables(&[table.name()], |name, sealed| {
            let (key, value) = Row::open(name, sealed, self.cipher(), &path)?.decode(&path)?;
            visit(key, value);
            Ok(())
        })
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
        let path = self.get_file_path(STATE);
        self.lock_database().check_and_scan(|name, id, sealed| {
            if Row::open(name, sealed, self.cipher(), &path)?.compute_id(self.cipher()) != id {
                return Err(Error::Damaged { path: path.clone() });
            }
            Ok(())
        })
    }

    /// Seals every row again for `target`.
    pub(crate) fn copy_database(&self, target: &Self) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        let mut changes = Changeset::default();
        self.lock_database().check_and_scan(|name, _, sealed| {
            changes.put_row(name, Row::open(name, sealed, self.cipher(), &path)?);
            Ok(())
        })?;
        target.commit(changes)
    }
}
