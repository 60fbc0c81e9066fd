//! Changes to the library, applied to the log, the catalog and the stored trees together.
//!
//! Writers take turns on one mutex, which they hold during disk I/O. The catalog's own lock is held
//! for one batch in memory at most, so the event loop never waits for the disk here.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use vesna_proto::{ContentHash, Term};

use super::AlteredDownloads;
use super::catalog::{Catalog, Slot, State};
use super::entry::Entry;
use super::log::{Log, MAX_BATCH_LEN, Record};
use super::policy::Policy;
use super::restrictions::Restrictions;
use crate::DataDirectory;
use crate::directory::{TREE_DIRECTORY, list_content_files};
use crate::tree_file::TreeFile;

pub(super) struct Index {
    pub(super) directory: DataDirectory,
    pub(super) catalog: RwLock<Catalog>,
    pub(super) altered_downloads: AlteredDownloads,
    writer: Mutex<Writer>,
}

struct Writer {
    log: Log,
    restrictions: Restrictions,
    /// The hashes of removed entries. Their trees outlive them until the end of the scan, in case
    /// the files were only moved.
    removed_hashes: Vec<ContentHash>,
}

impl Index {
    pub(super) fn load(directory: DataDirectory, policy: Arc<Policy>) -> Self {
        let mut catalog = Catalog::default();
        catalog.set_policy(policy);
        let log = Log::load(directory.clone(), "index", |record| {
            drop(apply_record(&mut catalog, record))
        });
        let restrictions = Restrictions::load(directory.clone());
        let writer = Mutex::new(Writer { log, restrictions, removed_hashes: Vec::new() });
        let index = Self {
            directory,
            catalog: RwLock::new(catalog),
            altered_downloads: AlteredDownloads::default(),
            writer,
        };
        index.repair_restrictions();
        index
    }

    /// Commits again each restricted entry that only one of the two logs has.
    fn repair_restrictions(&self) {
        let writer = self.writer.lock();
        let is_lost =
            |entry: &&Entry| !self.get_entry(&entry.path).is_some_and(|it| it.is_restricted());
        let mut entries =
            Vec::from_iter(writer.restrictions.iter_entries().filter(is_lost).cloned());
        self.visit_slots(&[], |Slot { entry, .. }, _| {
            if entry.is_restricted() && !writer.restrictions.has_entry(&entry.path) {
                entries.push(entry.clone());
            }
        });
        drop(writer);
        self.commit(entries.into_iter().map(Record::from_entry));
    }

    pub(super) fn commit(&self, records: impl IntoIterator<Item = Record>) {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            let batch = records.by_ref().take(MAX_BATCH_LEN).collect();
            self.commit_batch(&mut self.writer.lock(), batch);
        }
    }

    /// Adds a completed download, whose tree is at `tree_path` unless the library has it already.
    pub(super) fn commit_download(&self, entry: Entry, tree_path: Option<&Path>) -> io::Result<()> {
        let mut writer = self.writer.lock();
        if let Some(tree_path) = tree_path.filter(|_| entry.stamp.has_stored_tree()) {
            self.install_tree(tree_path, &entry.hash())?;
        }
        self.commit_batch(&mut writer, vec![Record::from_entry(entry)]);
        Ok(())
    }

    /// Commits the results of at most [`MAX_BATCH_LEN`] jobs.
    pub(super) fn commit_results(&self, mut batch: Vec<Record>) {
        if batch.is_empty() {
            return;
        }
        let mut writer = self.writer.lock();
        // While a job ran, its file may have been recorded as a download, or its offer ended.
        for record in &mut batch {
            if let Record::Insert(entry, _) = record
                && let Some(current) = self.get_entry(&entry.path)
                && current.hash == entry.hash
            {
                entry.download = current.download;
            }
        }
        self.commit_batch(&mut writer, batch);
    }

    /// Applies `change` to the entry at `path`, if there is one.
    pub(super) fn update_entry(&self, path: &OsStr, change: impl FnOnce(&mut Entry)) {
        let mut writer = self.writer.lock();
        if let Some(mut entry) = self.get_entry(path) {
            change(&mut entry);
            self.commit_batch(&mut writer, vec![Record::from_entry(entry)]);
        }
    }

    fn commit_batch(&self, writer: &mut Writer, batch: Vec<Record>) {
        writer.restrictions.copy_records(&batch);
        writer.log.append(&batch);
        let mut catalog = self.catalog.write();
        let removed = batch.into_iter().filter_map(|record| apply_record(&mut catalog, record));
        let removed = removed.filter(|entry| entry.stamp.has_stored_tree());
        writer.removed_hashes.extend(removed.map(|entry| entry.hash()));
    }

    /// Makes the records so far survive a power loss.
    pub(super) fn flush(&self) -> io::Result<()> {
        let writer = self.writer.lock();
        let files = [writer.restrictions.log.open_file()?, writer.log.open_file()?];
        drop(writer);
        files.iter().try_for_each(fs::File::sync_data)
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.writer.lock().log.is_outdated()
    }

    pub(super) fn request_rewrite(&self) {
        let mut writer = self.writer.lock();
        writer.restrictions.log.request_rewrite();
        writer.log.request_rewrite();
    }

    pub(super) fn get_tree_path(&self, hash: &ContentHash) -> PathBuf {
        self.directory.get_content_path(TREE_DIRECTORY, hash)
    }

    pub(super) fn install_tree(&self, temporary_path: &Path, hash: &ContentHash) -> io::Result<()> {
        fs::create_dir_all(self.directory.path().join(TREE_DIRECTORY))?;
        fs::rename(temporary_path, self.get_tree_path(hash))
    }

    /// Frees what removed entries leave behind. Only the scanning thread may call this, because
    /// it changes the catalog's identifiers.
    pub(super) fn collect_garbage(&self) -> io::Result<()> {
        let mut writer = self.writer.lock();
        for hash in std::mem::take(&mut writer.removed_hashes) {
            if self.catalog.read().find_by_hash(&hash).next().is_none() {
                let _ = fs::remove_file(self.get_tree_path(&hash));
            }
        }
        self.catalog.write().compact();
        writer.restrictions.collect_garbage()?;
        let entry_count = self.catalog.read().len();
        if !writer.log.is_rewrite_due(entry_count) {
            return Ok(());
        }
        let terms = self.catalog.read().list_file_terms();
        let ids = 0..self.catalog.read().next_id();
        let records = ids.filter_map(|id| {
            Some(Record::Insert(self.catalog.read().get(id)?.entry.clone(), terms.get(id).to_vec()))
        });
        writer.log.rewrite(entry_count, records)
    }

    /// Deletes the trees that a crash left without an entry, and distrusts the entries that it left
    /// without a tree. Only the scanning thread may call this, between scans.
    pub(super) fn check_trees(&self) {
        let _writer = self.writer.lock();
        let tree_directory = self.directory.path().join(TREE_DIRECTORY);
        let mut is_used: HashMap<OsString, bool> = list_content_files(&tree_directory)
            .filter_map(|path| Some((path.file_name()?.to_owned(), false)))
            .collect();
        for entry in
            self.iter_entries().filter(|entry| entry.stamp.has_stored_tree() && !entry.is_withheld)
        {
            let path = self.get_tree_path(&entry.hash());
            let expected_len = TreeFile::get_complete_len(entry.stamp.size);
            match path.file_name().and_then(|name| is_used.get_mut(name)) {
                Some(is_used)
                    if fs::metadata(&path).is_ok_and(|data| data.len() == expected_len) =>
                {
                    *is_used = true;
                }
                _ => self.set_state(&entry, State::Unverified),
            }
        }
        for (name, _) in is_used.into_iter().filter(|&(_, is_used)| !is_used) {
            let _ = fs::remove_file(tree_directory.join(name));
        }
    }

    /// Sets the state of `entry`, unless it has been replaced or is already unverified.
    pub(super) fn set_state(&self, entry: &Entry, state: State) {
        let mut catalog = self.catalog.write();
        if let Some((id, slot)) = catalog.find_by_path(&entry.path)
            && slot.entry.hash == entry.hash
            && slot.state != State::Unverified
        {
            catalog.update(id, |slot| slot.state = state);
        }
    }

    pub(super) fn get_entry(&self, path: &OsStr) -> Option<Entry> {
        Some(self.catalog.read().find_by_path(path)?.1.entry.clone())
    }

    /// Passes each slot to `visit`, in the order of the paths, with whether it has all of `terms`.
    ///
    /// The catalog is locked for one batch at a time, so that the event loop never waits for long.
    pub(super) fn visit_slots(&self, terms: &[Term], mut visit: impl FnMut(&Slot, bool)) {
        let mut last_path: Arc<OsStr> = OsStr::new("").into();
        loop {
            let catalog = self.catalog.read();
            let mut last_slot = None;
            for (id, slot) in catalog.iter_after(&last_path).take(MAX_BATCH_LEN) {
                visit(slot, catalog.has_terms(id, terms));
                last_slot = Some(slot);
            }
            let Some(slot) = last_slot else { return };
            last_path = slot.entry.path.clone();
        }
    }

    /// Returns a copy of each entry, and locks the catalog for one at a time.
    pub(super) fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        let ids = 0..self.catalog.read().next_id();
        ids.filter_map(|id| Some(self.catalog.read().get(id)?.entry.clone()))
    }
}

fn apply_record(catalog: &mut Catalog, record: Record) -> Option<Entry> {
    match record {
        Record::Insert(entry, terms) => catalog.insert(entry, terms.into_iter().map(Term)),
        Record::Remove(path) => catalog.remove(&path),
    }
}
