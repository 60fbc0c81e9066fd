//! The SQLite file. All SQL is here.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, ErrorCode, OpenFlags, Params, Statement, TransactionBehavior};

use super::{STATE, build_file_path, build_marker_path, create_marker, has_passphrase};
use crate::atomic_file::overwrite_file;
use crate::error::IoResultExt;
use crate::{Error, platform};

/// The keyed hash of a row's key.
pub(crate) type RowId = [u8; 16];

/// The file that SQLite keeps beside it during a transaction.
pub(crate) const JOURNAL_FILE: &str = "state.vesna-journal";

/// The `user_version` of [`SCHEMA`]. It is 0 until the first transaction. Version 1, of release
/// 0.3.0, has no part of [`SHORT_PART_LEN`] and no group, and is read as it is.
const VERSION: u8 = 2;

/// Without a row ID, the order of the rows does not show the order of their insertion.
const SCHEMA: &str = "CREATE TABLE rows (
    name TEXT NOT NULL, id BLOB NOT NULL, sealed BLOB NOT NULL, PRIMARY KEY (name, id)
) WITHOUT ROWID";

/// `EXTRA` also flushes the deletion of the journal, which is the commit. The cache has 256 KiB.
const SETTINGS: &str = "PRAGMA secure_delete = ON; PRAGMA synchronous = EXTRA;
    PRAGMA temp_store = MEMORY; PRAGMA cache_size = -256; PRAGMA fullfsync = ON";

/// A longer value is stored in parts, since SQLite reads the whole of each record that a search
/// compares. The ID of each further part is that of the row, followed by the part's index.
const MAX_PART_LEN: usize = 16 << 10;

/// The parts of a value of up to [`MAX_PART_LEN`]. A record of over 1,002 bytes takes an overflow page
/// of 4 KiB, and this leaves room for its table's name and its ID.
pub(crate) const SHORT_PART_LEN: usize = 928;

/// How long to wait for another connection, as that of a backup.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// Selects the parts of one row, by its name, its ID and the highest ID of a part.
const ROW_CONDITION: &str = "name = ? AND id BETWEEN ? AND ?";

/// `None` deletes a row. In this order, each page is written once.
pub(crate) type SealedRows = BTreeMap<RowId, Option<Vec<u8>>>;

/// For each table, the IDs of its rows in its group. It may also have IDs of deleted rows.
pub(crate) type GroupIndex = BTreeMap<String, BTreeSet<RowId>>;

/// The changes of one table.
pub(crate) struct SealedTable {
    pub(crate) name: String,
    pub(crate) is_cleared: bool,
    pub(crate) rows: SealedRows,
    /// The name of the table's group, if it has one, and the changes under that name.
    pub(crate) group: Option<(&'static str, SealedRows)>,
}

/// The database of one data directory. It is opened on demand, and closed after an error.
pub(crate) struct DatabaseFile {
    directory: PathBuf,
    connection: Option<Connection>,
    /// It needs the master key, so the caller builds it before a write or a scan in a group.
    pub(crate) group_index: Option<GroupIndex>,
    busy_timeout: Duration,
}

/// A failure of SQLite, or one that is already explained.
enum Failure {
    Sqlite(rusqlite::Error),
    Store(Error),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sqlite(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

impl DatabaseFile {
    pub(crate) fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            connection: None,
            group_index: None,
            busy_timeout: BUSY_TIMEOUT,
        }
    }

    pub(crate) fn with_busy_timeout(self, busy_timeout: Duration) -> Self {
        Self { busy_timeout, ..self }
    }

    pub(crate) fn close(&mut self) {
        self.connection = None;
        self.group_index = None;
    }

    pub(crate) fn write_transaction(
        &mut self,
        batches: impl Iterator<Item = Result<impl AsRef<[SealedTable]>, Error>>,
    ) -> Result<(), Error> {
        let path = self.get_path();
        if !self.exists()? {
            platform::build_private_options().open(&path).add_context("create", &path)?;
        }
        let mut group_index = self.group_index.take().unwrap_or_default();
        let result =
            self.run_transaction(TransactionBehavior::Immediate, "write", |connection, version| {
                if version == 0 {
                    connection.execute_batch(SCHEMA)?;
                }
                if version < VERSION {
                    connection.pragma_update(None, "user_version", VERSION)?;
                }
                let mut put = connection.prepare("REPLACE INTO rows VALUES (?, ?, ?)")?;
                let mut delete =
                    connection.prepare("DELETE FROM rows WHERE name = ? AND id BETWEEN ? AND ?")?;
                let mut write_row = |name: &str, id: &RowId, sealed: Option<&[u8]>| {
                    let sealed = sealed.unwrap_or_default();
                    let is_short = sealed.len() <= MAX_PART_LEN;
                    let parts = sealed.chunks(if is_short { SHORT_PART_LEN } else { MAX_PART_LEN });
                    let stale_id = build_part_id(id, parts.len() as u32);
                    delete.execute((name, stale_id, build_part_id(id, u32::MAX)))?;
                    for (index, part) in (0..).zip(parts) {
                        put.execute((name, build_part_id(id, index), part))?;
                    }
                    Ok::<_, rusqlite::Error>(())
                };
                for batch in batches {
                    for SealedTable { name, is_cleared, rows, group } in batch?.as_ref() {
                        if *is_cleared {
                            connection.execute("DELETE FROM rows WHERE name = ?", [name])?;
                        }
                        rows.iter()
                            .try_for_each(|(id, row)| write_row(name, id, row.as_deref()))?;
                        let Some((group, rows)) = group else { continue };
                        let ids = group_index.entry(name.clone()).or_default();
                        if *is_cleared {
                            ids.iter().try_for_each(|id| write_row(group, id, None))?;
                        }
                        // No ID leaves the index here, since the transaction may be rolled back.
                        ids.extend(rows.iter().filter(|(_, row)| row.is_some()).map(|(id, _)| id));
                        rows.iter()
                            .try_for_each(|(id, row)| write_row(group, id, row.as_deref()))?;
                    }
                }
                Ok(())
            });
        self.group_index = Some(group_index);
        result?;
        create_marker(&self.directory, STATE);
        Ok(())
    }

    /// Passes `visit` the ID and the sealed bytes of each of `ids` that exists under `name`.
    pub(crate) fn read_rows<'a>(
        &mut self,
        name: &str,
        ids: impl IntoIterator<Item = &'a RowId>,
        mut visit: impl FnMut(RowId, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.run_query(|connection| {
            let mut statement = prepare_query(connection, ROW_CONDITION)?;
            ids.into_iter().try_for_each(|id| {
                let range = (name, id, build_part_id(id, u32::MAX));
                visit_rows(&mut statement, range, |_, id, sealed| visit(id, &sealed))
            })
        })
    }

    /// Passes `visit` the name, the ID and the sealed bytes of each row in `names`, as of one moment.
    pub(crate) fn scan_tables(
        &mut self,
        names: &[&str],
        mut visit: impl FnMut(&str, RowId, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.run_query(|connection| {
            let mut statement = prepare_query(connection, "name = ?")?;
            names.iter().try_for_each(|name| {
                visit_rows(&mut statement, [name], |name, id, sealed| visit(name, id, &sealed))
            })
        })
    }

    /// Passes `visit` the name and the sealed bytes of the first `max_count` rows whose names sort after `name`.
    pub(crate) fn scan_after(
        &mut self,
        name: &str,
        max_count: usize,
        mut visit: impl FnMut(&str, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.run_query(|connection| {
            let query = "SELECT name, id FROM rows WHERE name > ? AND length(id) = 16 LIMIT ?";
            let mut keys = connection.prepare(query)?;
            let mut statement = prepare_query(connection, ROW_CONDITION)?;
            for key in keys.query_map((name, max_count as u32), |row| row.try_into())? {
                let (name, id): (String, RowId) = key?;
                let range = (&name, id, build_part_id(&id, u32::MAX));
                visit_rows(&mut statement, range, |name, _, sealed| visit(name, &sealed))?;
            }
            Ok(())
        })
    }

    /// Checks the structure of the file, and passes `visit` every row.
    pub(crate) fn check_and_scan(
        &mut self,
        mut visit: impl FnMut(&str, RowId, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let path = self.get_path();
        self.run_query(|connection| {
            let result: String =
                connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
            if result != "ok" {
                return Err(Error::Damaged { path }.into());
            }
            let mut statement = prepare_query(connection, "true")?;
            visit_rows(&mut statement, [], |name, id, sealed| visit(name, id, &sealed))
        })
    }

    /// Returns what `query` reads, or the default if nothing was ever committed.
    fn run_query<T: Default>(
        &mut self,
        query: impl FnOnce(&Connection) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        if !self.exists()? {
            return Ok(T::default());
        }
        self.run_transaction(TransactionBehavior::Deferred, "read", |connection, version| {
            if version == 0 { Ok(T::default()) } else { query(connection) }
        })
    }

    /// Runs `body` with the stored version. `action` is the verb of the error message.
    fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        action: &'static str,
        body: impl FnOnce(&Connection, u8) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        let path = self.get_path();
        let is_write = matches!(behavior, TransactionBehavior::Immediate);
        let run = || {
            let mut connection =
                self.connection.take().map_or_else(|| connect(&path, self.busy_timeout), Ok)?;
            let transaction = connection.transaction_with_behavior(behavior)?;
            let version = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
            if version > VERSION {
                return Err(Error::UnsupportedVersion { path: path.clone(), version }.into());
            }
            // SQLite takes a file that was truncated to nothing for a new database.
            if version == 0 && build_marker_path(&self.directory, STATE).exists() {
                return Err(Error::Damaged { path: path.clone() }.into());
            }
            let output = body(&transaction, version)?;
            let journal = is_write.then(|| open_plaintext_journal(&self.directory)).flatten();
            transaction.commit()?;
            // The commit has deleted it for good, and its blocks have the rows that were replaced.
            let _ = journal.map(overwrite_file);
            self.connection = Some(connection);
            Ok(output)
        };
        run().map_err(|failure| match failure {
            Failure::Sqlite(error) => convert_error(error, action, path),
            Failure::Store(error) => error,
        })
    }

    /// Returns whether the file exists, and fails if it once did.
    fn exists(&self) -> Result<bool, Error> {
        let (path, marker_path) = (self.get_path(), build_marker_path(&self.directory, STATE));
        let exists = path.try_exists().add_context("open", &path)?;
        if !exists && marker_path.exists() {
            return Err(Error::Missing { path, marker_path });
        }
        Ok(exists)
    }

    fn get_path(&self) -> PathBuf {
        build_file_path(&self.directory, STATE)
    }
}

/// Opens the journal of the current transaction, unless a passphrase protects its rows. On Windows,
/// an open file could keep SQLite from deleting it.
fn open_plaintext_journal(directory: &Path) -> Option<File> {
    let is_needed = cfg!(unix) && !has_passphrase(directory);
    is_needed.then(|| File::options().write(true).open(directory.join(JOURNAL_FILE)).ok())?
}

fn build_part_id(id: &RowId, index: u32) -> Vec<u8> {
    if index == 0 { id.to_vec() } else { [&id[..], &index.to_be_bytes()].concat() }
}

fn prepare_query<'a>(
    connection: &'a Connection,
    condition: &str,
) -> rusqlite::Result<Statement<'a>> {
    connection
        .prepare(&format!("SELECT name, id, sealed FROM rows WHERE {condition} ORDER BY name, id"))
}

/// Passes `visit` the name, the ID and the joined parts of each row of a [`prepare_query`].
fn visit_rows(
    statement: &mut Statement<'_>,
    parameters: impl Params,
    mut visit: impl FnMut(&str, RowId, Vec<u8>) -> Result<(), Error>,
) -> Result<(), Failure> {
    let mut parts = statement.query(parameters)?;
    let mut row: Option<(String, RowId, Vec<u8>)> = None;
    let mut part_count = 0;
    while let Some(part) = parts.next()? {
        let (part_name, part_id, bytes): (String, Vec<u8>, Vec<u8>) = part.try_into()?;
        if let Some((name, id, sealed)) = &mut row
            && *name == part_name
            && part_id == build_part_id(id, part_count)
        {
            sealed.extend(bytes);
            part_count += 1;
            continue;
        }
        part_count = 1;
        if let Some((name, id, sealed)) = row.replace((part_name, part.get(1)?, bytes)) {
            visit(&name, id, sealed)?;
        }
    }
    Ok(row.map_or(Ok(()), |(name, id, sealed)| visit(&name, id, sealed))?)
}

fn connect(path: &Path, busy_timeout: Duration) -> rusqlite::Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    connection.busy_timeout(busy_timeout)?;
    connection.execute_batch(SETTINGS)?;
    Ok(connection)
}

fn convert_error(error: rusqlite::Error, action: &'static str, path: PathBuf) -> Error {
    let cause = match error.sqlite_error_code() {
        // The statements are fixed, so only a damaged schema or column fails in the last two ways.
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown) | None => {
            return Error::Damaged { path };
        }
        Some(ErrorCode::DiskFull) => io::ErrorKind::StorageFull.into(),
        Some(ErrorCode::ReadOnly) => io::ErrorKind::ReadOnlyFilesystem.into(),
        Some(_) => io::Error::other(error),
    };
    Error::Io { action, path, cause }
}
