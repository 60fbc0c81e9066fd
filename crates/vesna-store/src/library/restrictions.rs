//! A second copy of the entries that must not be offered by name: downloads and withheld files.
//!
//! The rest of the index can be computed from the shares. These cannot: without its entry, a scan
//! takes such a file for one that the user has shared.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::sync::Arc;

use super::entry::Entry;
use super::log::{Log, Record};
use crate::DataDirectory;

pub(super) struct Restrictions {
    pub(super) log: Log,
    entries: HashMap<Arc<OsStr>, Entry>,
}

impl Restrictions {
    pub(super) fn load(directory: DataDirectory) -> Self {
        let mut entries = HashMap::new();
        let log = Log::load(directory, "restrictions", |record| match record {
            Record::Insert(entry, _) => drop(entries.insert(entry.path.clone(), entry)),
            Record::Remove(path) => drop(entries.remove(&path)),
        });
        Self { log, entries }
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub(super) fn has_entry(&self, path: &OsStr) -> bool {
        self.entries.contains_key(path)
    }

    /// Stores the records of `batch` that begin, change or end a restriction.
    pub(super) fn copy_records(&mut self, batch: &[Record]) {
        let changes = batch.iter().filter_map(|record| match record {
            Record::Insert(entry, _) if entry.is_restricted() => {
                self.entries.insert(entry.path.clone(), entry.clone());
                Some(Record::Insert(entry.clone(), Vec::new()))
            }
            Record::Insert(Entry { path, .. }, _) | Record::Remove(path) => {
                self.entries.remove(path).map(|entry| Record::Remove(entry.path))
            }
        });
        let changes = Vec::from_iter(changes);
        if !changes.is_empty() {
            self.log.append(&changes);
        }
    }

    /// Drops the obsolete records, if that is due.
    pub(super) fn collect_garbage(&mut self) -> io::Result<()> {
        if !self.log.is_rewrite_due(self.entries.len()) {
            return Ok(());
        }
        let records = self.entries.values().map(|entry| Record::Insert(entry.clone(), Vec::new()));
        self.log.rewrite(self.entries.len(), records)
    }
}
