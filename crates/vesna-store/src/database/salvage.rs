//! Replaces a damaged database by one with its intact rows, and finds the tables that have lost any.
//!
//! The new database is written in [`STAGING`], which the next start would discard. Its rename to
//! [`REBUILT_STATE`] is the commit. The damaged file is then kept as [`DAMAGED_STATE`].

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use super::pages::{Item, PageReader, has_damaged_header};
use super::{Changeset, layout};
use crate::directory::database_file::{DatabaseFile, JOURNAL_FILE, RowId};
use crate::directory::staging::STAGING;
use crate::directory::{DAMAGED_STATE, STATE, build_file_path};
use crate::error::IoResultExt;
use crate::{DataDirectory, Error, platform};

/// The name of the new database until the damaged one is out of its way.
const REBUILT_STATE: &str = "state.new";

/// The sealed bytes that are committed to the new database at once.
const BATCH_LEN: usize = 2 << 20;

/// What is missing from a rebuilt database.
#[derive(Default)]
pub(crate) struct Loss {
    /// Whether any row may be.
    pub(crate) has_lost_rows: bool,
    /// The tables that may have lost a row, among those that the caller has named.
    pub(crate) table_names: BTreeSet<&'static str>,
}

/// Copies the intact rows among the items of a [`PageReader`].
struct Salvager<'a> {
    directory: &'a DataDirectory,
    known_tables: &'a [&'static str],
    /// The table, the ID and the joined parts of the row that is being read.
    current_row: Option<(Vec<u8>, Vec<u8>, Vec<u8>)>,
    /// The table and the ID of the last intact row.
    last_key: Option<(String, RowId)>,
    /// Whether rows of unknown tables may be lost after `last_key`.
    has_gap: bool,
    /// The same after `current_row`.
    has_gap_after_row: bool,
    changes: Changeset,
    batch_len: usize,
    loss: Loss,
}

impl DataDirectory {
    /// Verifies the database. If it is damaged, this replaces it by its intact rows, as changed by
    /// `adapt_rows` to the loss among `known_tables`. It fails if the damage has left no row.
    pub(crate) fn salvage_database(
        &self,
        known_tables: &[&'static str],
        adapt_rows: impl FnOnce(&Loss) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        finish_rebuild(self.path())?;
        // This also rolls back an interrupted transaction.
        match self.verify_database() {
            Ok(()) if !has_damaged_header(&path) => return Ok(()),
            Ok(()) | Err(Error::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
        let staging_path = self.get_file_path(STAGING);
        platform::create_durable_directory(&staging_path).add_context("create", &staging_path)?;
        *self.lock_database() = DatabaseFile::new(&staging_path);
        let result = self.copy_intact_rows(&path, known_tables).and_then(|loss| adapt_rows(&loss));
        *self.lock_database() = DatabaseFile::new(self.path());
        let result = result.and_then(|()| {
            rename_file(&build_file_path(&staging_path, STATE), &self.get_file_path(REBUILT_STATE))
        });
        // After a failure, the next start deletes it.
        let _ = fs::remove_dir_all(&staging_path);
        result.and_then(|()| finish_rebuild(self.path()))
    }

    fn copy_intact_rows(&self, path: &Path, known_tables: &[&'static str]) -> Result<Loss, Error> {
        let mut salvager = Salvager {
            directory: self,
            known_tables,
            current_row: None,
            last_key: None,
            has_gap: false,
            has_gap_after_row: false,
            changes: Changeset::default(),
            batch_len: 0,
            loss: Loss::default(),
        };
        let reader = PageReader::open(path).add_context("open", path)?;
        reader.visit_items(&mut |item| salvager.handle_item(item))?;
        salvager.finish_row()?;
        salvager.close_gap(None);
        // It may be another node's file, or under another key, so only the user can give it up.
        if salvager.last_key.is_none() && salvager.loss.has_lost_rows {
            return Err(Error::Damaged { path: path.to_owned() });
        }
        self.commit(salvager.changes).map(|()| salvager.loss)
    }
}

impl Salvager<'_> {
    fn handle_item(&mut self, item: Item) -> Result<(), Error> {
        match item {
            Item::Record { name, id, sealed } => match &mut self.current_row {
                Some((_, row_id, parts))
                    if id.len() == row_id.len() + 4 && id.starts_with(row_id) =>
                {
                    parts.extend(sealed);
                }
                _ => {
                    self.finish_row()?;
                    self.current_row = Some((name, id, sealed));
                }
            },
            // The gap may be between two parts of the current row, so that row does not end here.
            Item::Gap => self.has_gap_after_row = true,
            Item::DetachedPage => self.mark_all_tables(),
        }
        Ok(())
    }

    fn finish_row(&mut self) -> Result<(), Error> {
        if let Some((name, id, sealed)) = self.current_row.take() {
            self.copy_row(&String::from_utf8_lossy(&name), &id, &sealed)?;
        }
        self.has_gap |= std::mem::take(&mut self.has_gap_after_row);
        Ok(())
    }

    /// The seal names the table and has the key, so a damaged `stored_name` or ID costs nothing.
    fn copy_row(&mut self, stored_name: &str, id: &[u8], sealed: &[u8]) -> Result<(), Error> {
        let (cipher, path) = (self.directory.cipher(), self.directory.path());
        let known_names = layout::GROUPS.iter().chain(self.known_tables).copied();
        let open_row = |name| Some((name, layout::open_row(name, sealed, cipher, path).ok()?));
        let Some((name, (table_name, row))) =
            [stored_name].into_iter().chain(known_names).find_map(open_row)
        else {
            let is_grouped = layout::GROUPS.contains(&stored_name);
            let is_owner = |name: &str| {
                name == stored_name || (is_grouped && layout::is_id_of_table(id, name, cipher))
            };
            match self.known_tables.iter().any(|name| is_owner(name)) {
                true => self.mark_tables(is_owner),
                false => self.mark_all_tables(),
            }
            return Ok(());
        };
        let key = (name.to_owned(), layout::compute_id(name, &table_name, &row, cipher));
        // A page is in another one's place, or is older than its neighbours.
        if self.last_key.as_ref().is_some_and(|last_key| *last_key > key) {
            self.mark_all_tables();
        }
        self.close_gap(Some(name));
        self.last_key = Some(key);
        self.changes.put_row(&table_name, row);
        self.batch_len += sealed.len();
        if self.batch_len >= BATCH_LEN {
            self.batch_len = 0;
            self.directory.commit(std::mem::take(&mut self.changes))?;
        }
        Ok(())
    }

    /// Marks the tables that a gap between `last_key` and a row of `next_name` may have held.
    fn close_gap(&mut self, next_name: Option<&str>) {
        if std::mem::take(&mut self.has_gap) {
            let last_name = self.last_key.as_ref().map(|key| key.0.clone()).unwrap_or_default();
            let is_in_gap =
                |name: &str| *last_name <= *name && next_name.is_none_or(|it| name <= it);
            let cipher = self.directory.cipher();
            self.mark_tables(|name| {
                is_in_gap(name) || layout::find_group(name, cipher).is_some_and(is_in_gap)
            });
        }
    }

    fn mark_all_tables(&mut self) {
        self.mark_tables(|_| true);
    }

    fn mark_tables(&mut self, is_affected: impl Fn(&str) -> bool) {
        self.loss.has_lost_rows = true;
        self.loss.table_names.extend(self.known_tables.iter().filter(|name| is_affected(name)));
    }
}

/// Puts a committed new database in place, if `directory` has one. Each step can be repeated.
fn finish_rebuild(directory: &Path) -> Result<(), Error> {
    let [path, rebuilt_path, damaged_path] =
        [STATE, REBUILT_STATE, DAMAGED_STATE].map(|name| build_file_path(directory, name));
    if !rebuilt_path.exists() {
        return Ok(());
    }
    if path.exists() {
        rename_file(&path, &damaged_path)?;
    }
    // SQLite would apply it to the new file.
    let journal_path = directory.join(JOURNAL_FILE);
    fs::remove_file(&journal_path).allow_missing().add_context("delete", &journal_path)?;
    rename_file(&rebuilt_path, &path)
}

fn rename_file(source: &Path, target: &Path) -> Result<(), Error> {
    (fs::rename(source, target).and_then(|()| platform::sync_parent(target)))
        .add_context("rename", source)
}
