//! Typed tables, and the changes of one transaction.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::path::Path;

use serde::Serialize;

use super::layout;
use super::row::Row;
use crate::Error;
use crate::cipher::Cipher;
use crate::directory::database_file::SealedTable;
use crate::error::IoResultExt;

/// The length of the rows at which [`Changeset::build_batches`] ends a batch, in bytes.
const BATCH_LEN: usize = 256 << 10;

/// A map from `K` to `V` in the state database. Equal keys must have equal JSON.
///
/// A released table keeps its types: a new field needs a default, and any other change a new name.
pub struct Table<K, V> {
    name: &'static str,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> Table<K, V> {
    /// Describes the table `name`, which consists of letters, `_` and `-`.
    pub const fn new(name: &'static str) -> Self {
        Self { name, types: PhantomData }
    }

    /// Returns the name that was passed to [`Self::new`].
    pub const fn name(self) -> &'static str {
        self.name
    }
}

impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Table<K, V> {}

/// The changes of one transaction. The last change of each key prevails.
#[derive(Clone, Default)]
pub struct Changeset {
    tables: BTreeMap<String, TableChanges>,
    /// The first key or value that could not be encoded, which fails the commit.
    encoding_error: Option<String>,
    /// The total length of the rows that were added, in bytes.
    encoded_len: usize,
}

#[derive(Clone, Default)]
struct TableChanges {
    /// Whether the stored rows are deleted before `changes` apply.
    is_cleared: bool,
    changes: Vec<Change>,
}

#[derive(Clone)]
enum Change {
    Put(Row),
    Delete(Row),
}

impl Changeset {
    /// Returns the changes that `add_changes` makes for each of `items`, in batches of a bounded
    /// length. Each is encoded only when it is needed.
    pub(crate) fn build_batches<T>(
        items: impl IntoIterator<Item = T>,
        mut add_changes: impl FnMut(&mut Self, T),
    ) -> impl Iterator<Item = Self> {
        let mut items = items.into_iter().fuse();
        std::iter::from_fn(move || {
            let mut changes = Self::default();
            while changes.encoded_len < BATCH_LEN
                && let Some(item) = items.next()
            {
                add_changes(&mut changes, item);
            }
            (!changes.is_empty()).then_some(changes)
        })
    }

    /// Inserts or replaces the row of `key`.
    pub fn put<K: Serialize, V: Serialize>(&mut self, table: Table<K, V>, key: &K, value: &V) {
        self.add_change(table.name, Row::encode(key, value).map(Change::Put));
    }

    /// Deletes the row of `key`, if there is one.
    pub fn delete<K: Serialize, V>(&mut self, table: Table<K, V>, key: &K) {
        self.add_change(table.name, Row::encode(key, &()).map(Change::Delete));
    }

    /// Puts the row of `key` if there is a `value`, and deletes it otherwise.
    pub(crate) fn set<K: Serialize, V: Serialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
        value: Option<&V>,
    ) {
        match value {
            Some(value) => self.put(table, key, value),
            None => self.delete(table, key),
        }
    }

    /// Deletes every row of `table`, including those that were put so far.
    pub fn clear<K, V>(&mut self, table: Table<K, V>) {
        let cleared = TableChanges { is_cleared: true, changes: Vec::new() };
        self.tables.insert(table.name.to_owned(), cleared);
    }

    /// Adds the changes of `later` after the present ones.
    pub fn append(&mut self, later: Self) {
        self.encoding_error = self.encoding_error.take().or(later.encoding_error);
        self.encoded_len += later.encoded_len;
        for (name, later_table) in later.tables {
            let table = self.tables.entry(name).or_default();
            if later_table.is_cleared {
                *table = later_table;
            } else {
                table.changes.extend(later_table.changes);
            }
        }
    }

    /// Returns whether a commit would do nothing.
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.encoding_error.is_none()
    }

    /// Returns the rows that it puts, by table.
    pub(super) fn into_rows(self) -> BTreeMap<String, Vec<Row>> {
        let to_row = |change| match change {
            Change::Put(row) => Some(row),
            Change::Delete(_) => None,
        };
        let tables = self.tables.into_iter();
        tables
            .map(|(name, table)| (name, table.changes.into_iter().filter_map(to_row).collect()))
            .collect()
    }

    pub(super) fn put_row(&mut self, table_name: &str, row: Row) {
        self.add_change(table_name, Ok(Change::Put(row)));
    }

    fn add_change(&mut self, table_name: &str, change: io::Result<Change>) {
        if let Ok(Change::Put(row) | Change::Delete(row)) = &change {
            self.encoded_len += row.as_str().len();
        }
        match change {
            Ok(change) => self.tables.entry(table_name.into()).or_default().changes.push(change),
            Err(error) => self.encoding_error = Some(format!("table {table_name}: {error}")),
        }
    }

    /// Returns the transaction for the database at `path`.
    pub(super) fn seal(self, cipher: &Cipher, path: &Path) -> Result<Vec<SealedTable>, Error> {
        if let Some(message) = self.encoding_error {
            return Err(io::Error::other(message)).add_context("encode a row of", path);
        }
        let mut tables = Vec::new();
        for (name, TableChanges { is_cleared, changes }) in self.tables {
            let group = layout::find_group(&name, cipher);
            let (mut rows, mut grouped_rows) = (BTreeMap::new(), BTreeMap::new());
            for change in changes {
                let (Change::Put(row) | Change::Delete(row)) = &change;
                let sealed = match (&change, group) {
                    (Change::Delete(_), _) => None,
                    (Change::Put(_), None) => Some(row.seal(&name, cipher)),
                    (Change::Put(_), Some(group)) => {
                        Some(layout::seal_in_group(group, &name, row, cipher))
                    }
                };
                let mut sealed = sealed.transpose().add_context("encrypt", path)?;
                if let Some(group) = group {
                    let id = layout::compute_id(group, &name, row, cipher);
                    grouped_rows.insert(id, sealed.take());
                }
                // With a group, this deletes the row that release 0.3.0 may have stored.
                rows.insert(row.compute_id(cipher), sealed);
            }
            let group = group.map(|group| (group, grouped_rows));
            tables.push(SealedTable { name, is_cleared, rows, group });
        }
        Ok(tables)
    }
}
