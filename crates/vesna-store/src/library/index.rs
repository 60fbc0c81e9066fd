//! Applies each change to the restrictions, the log, the file table and the trees together.
//!
//! The index is a cache. Loading stops at its first damaged batch, and the next scan hashes whatever
//! that loses. It is never written ahead of the restrictions, which it depends on.
//!
//! Writers hold one mutex during disk I/O. The locks of the restrictions and of the file table are
//! held for one batch in memory at most, so the event loop never waits for the disk here.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use vesna_proto::{ContentHash, Term};

use super::OmissionReason;
use super::entry::{Entry, Record};
use super::file_table::{FileTable, Slot, State};
use super::fingerprint::FingerprintKey;
use super::log::{Extent, Log, MAX_BATCH_LEN, read_batches};
use super::migration::{OldIndex, is_old_index};
use super::policy::{Policy, Rules};
use super::restrictions::{
    Change, DownloadRecord, RestrictionLog, Restrictions, decode_restrictions,
};
use crate::directory::{
    Format, HEADER_LEN, RESTRICTIONS, TREE_DIRECTORY, generate_bytes, list_content_files, read_file,
};
use crate::error::IoResultExt;
use crate::tree_file::TreeFile;
use crate::{DataDirectory, Error};

pub(super) const INDEX: &str = "index";

pub(super) struct Index {
    pub(super) directory: DataDirectory,
    /// Only this module takes the write lock.
    pub(super) restrictions: RwLock<Restrictions>,
    pub(super) table: RwLock<FileTable>,
    writer: Mutex<Writer>,
}

struct Writer {
    log: Log,
    restriction_log: RestrictionLog,
    /// The hashes of removed entries. Their trees outlive them until the end of the scan, in case
    /// the files were only moved.
    removed_hashes: Vec<ContentHash>,
}

impl Index {
    /// Loads the restrictions and the entries, and returns the policy that they make with `rules`.
    pub(super) fn load(
        directory: DataDirectory,
        mut rules: Rules,
    ) -> Result<(Self, Arc<Policy>), Error> {
        let old_index = OldIndex::load(&directory);
        let (restrictions, extent) = load_restrictions(&directory, &mut rules, &old_index)?;
        let restriction_log = RestrictionLog::new(directory.clone(), extent);
        let policy = Arc::new(Policy::new(Rules { withdrawals: None, ..rules }, &restrictions));
        let mut table = FileTable::default();
        table.set_policy(policy.clone(), &restrictions);

        let mut apply = |record| drop(apply_record(&mut table, record, &restrictions));
        let extent = match open_index(&directory, INDEX) {
            Some((version, reader)) if version == Format::INDEX.version => {
                Some(read_batches(reader, INDEX, directory.cipher(), apply))
            }
            _ => (old_index.into_records().map(&mut apply).count() == 0).then(Extent::default),
        };
        let log = Log::new(directory.clone(), INDEX, Format::INDEX.build_header().into(), extent);
        let writer = Mutex::new(Writer { log, restriction_log, removed_hashes: Vec::new() });
        let (restrictions, table) = (RwLock::new(restrictions), RwLock::new(table));
        Ok((Self { directory, restrictions, table, writer }, policy))
    }

    /// Records which entries are withheld for a review. Release fb2d487 stored that only here.
    pub(super) fn remember_unreviewed(&self) {
        for entry in self.iter_entries().filter(|entry| entry.needs_review) {
            if self.restrictions.read().find_reason(&entry) == Some(OmissionReason::Unreviewed) {
                self.update_restrictions(&entry.path, None, |restrictions| {
                    restrictions.remember_unreviewed(&entry)
                });
            }
        }
    }

    /// Decides anew how each entry is offered.
    pub(super) fn set_policy(&self, policy: Arc<Policy>) {
        let restrictions = self.restrictions.read();
        self.table.write().set_policy(policy, &restrictions);
    }

    /// Stores the `changes` of a draft durably, and then applies them.
    pub(super) fn commit_changes(&self, changes: Vec<Change>) -> io::Result<()> {
        let mut writer = self.writer.lock();
        writer.restriction_log.flush_changes(&self.restrictions, &changes)?;
        changes.into_iter().for_each(|change| self.restrictions.write().apply_change(change));
        Ok(())
    }

    /// Applies the `changes` of a draft. [`Self::flush`] stores them.
    pub(super) fn apply_changes(&self, changes: Vec<Change>) {
        let mut writer = self.writer.lock();
        changes.iter().for_each(|change| self.restrictions.write().apply_change(change.clone()));
        writer.restriction_log.queue_changes(changes);
    }

    /// Applies `update`, which concerns only `path` and `hash`. [`Self::flush`] stores it.
    pub(super) fn update_restrictions(
        &self,
        path: &OsStr,
        hash: Option<ContentHash>,
        update: impl FnOnce(&mut Restrictions),
    ) {
        let mut writer = self.writer.lock();
        let mut restrictions = self.restrictions.write();
        update(&mut restrictions);
        self.table.write().decide_offers(path, hash, &restrictions);
        writer.restriction_log.queue_changes(restrictions.take_changes());
    }

    /// Replaces or removes the record of the download at the canonical `path`.
    pub(super) fn set_download(&self, path: &OsStr, record: Option<DownloadRecord>) {
        self.update_restrictions(path, None, |restrictions| {
            restrictions.set_download(path, record)
        });
    }

    /// Makes the restrictions survive a power loss.
    pub(super) fn flush(&self) -> io::Result<()> {
        self.commit_changes(Vec::new())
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

    /// Returns the paths at which the shares have `hash` other than as a download.
    pub(super) fn list_own_paths(&self, hash: &ContentHash) -> Vec<PathBuf> {
        let table = self.table.read();
        (table.find_by_hash(hash))
            .filter(|slot| matches!(slot.reason, None | Some(OmissionReason::Unreviewed)))
            .filter(|slot| table.policy().is_shared(slot.entry.path()))
            .map(|slot| slot.entry.path().to_owned())
            .collect()
    }

    /// Commits the entries of at most [`MAX_BATCH_LEN`] files that have just been read.
    pub(super) fn commit_results(&self, batch: Vec<Record>) {
        if batch.is_empty() {
            return;
        }
        let (mut writer, mut needs_flush) = (self.writer.lock(), false);
        for record in &batch {
            let Record::Insert(entry, _) = record else { continue };
            let previous = self.get_entry(&entry.path);
            let mut restrictions = self.restrictions.write();
            needs_flush |= restrictions.restrict_edit(entry, previous.as_ref());
            restrictions.apply_grants(entry);
            restrictions.remember_unreviewed(entry);
            let changes = restrictions.take_changes();
            if changes.iter().any(Change::may_affect_offers) {
                self.table.write().decide_offers(&entry.path, Some(entry.hash()), &restrictions);
            }
            writer.restriction_log.queue_changes(changes);
        }
        if needs_flush && writer.restriction_log.flush_changes(&self.restrictions, &[]).is_err() {
            writer.log.invalidate();
        }
        self.commit_batch(&mut writer, batch);
    }

    fn commit_batch(&self, writer: &mut Writer, batch: Vec<Record>) {
        let result = writer.restriction_log.write_changes(&self.restrictions);
        if let Err(error) = result.and_then(|()| writer.log.append(&batch)) {
            tracing::warn!(cause = %error.kind(), "cannot write the library index");
            writer.log.invalidate();
        }
        let restrictions = self.restrictions.read();
        let mut table = self.table.write();
        let removed = (batch.into_iter())
            .filter_map(|record| apply_record(&mut table, record, &restrictions))
            .filter(|entry| entry.stamp.has_stored_tree());
        writer.removed_hashes.extend(removed.map(|entry| entry.hash()));
    }

    pub(super) fn get_tree_path(&self, hash: &ContentHash) -> PathBuf {
        self.directory.get_content_path(TREE_DIRECTORY, hash)
    }

    pub(super) fn install_tree(&self, temporary_path: &Path, hash: &ContentHash) -> io::Result<()> {
        fs::create_dir_all(self.directory.path().join(TREE_DIRECTORY))?;
        fs::rename(temporary_path, self.get_tree_path(hash))
    }

    /// Frees what removed entries leave behind. Only the scanning thread may call this, because
    /// it changes the file table's identifiers. If `is_urgent`, no obsolete record stays in a log.
    pub(super) fn collect_garbage(&self, is_urgent: bool) -> io::Result<()> {
        let mut writer = self.writer.lock();
        for hash in std::mem::take(&mut writer.removed_hashes) {
            if self.table.read().find_by_hash(&hash).next().is_none() {
                let _ = fs::remove_file(self.get_tree_path(&hash));
            }
        }
        self.table.write().compact();
        writer.restriction_log.collect_garbage(&self.restrictions, is_urgent)?;
        let entry_count = self.table.read().len();
        if !writer.log.is_rewrite_due(entry_count, is_urgent) {
            return Ok(());
        }
        let terms = self.table.read().list_file_terms();
        let ids = 0..self.table.read().next_id();
        let records = ids.filter_map(|id| {
            Some(Record::Insert(self.table.read().get(id)?.entry.clone(), terms.get(id).to_vec()))
        });
        writer.log.rewrite(records)
    }

    /// Deletes the trees that a crash left without an entry, and distrusts the entries that it left
    /// without a tree. Only the scanning thread may call this, between scans.
    pub(super) fn check_trees(&self) {
        let _writer = self.writer.lock();
        let tree_directory = self.directory.path().join(TREE_DIRECTORY);
        let mut is_used: HashMap<OsString, bool> = list_content_files(&tree_directory)
            .filter_map(|path| Some((path.file_name()?.to_owned(), false)))
            .collect();
        for entry in self.iter_entries().filter(|entry| entry.stamp.has_stored_tree()) {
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
        let mut table = self.table.write();
        if let Some((id, slot)) = table.find_by_path(&entry.path)
            && slot.entry.hash == entry.hash
            && slot.state != State::Unverified
        {
            table.update(id, |slot| slot.state = state);
        }
    }

    pub(super) fn get_entry(&self, path: &OsStr) -> Option<Entry> {
        Some(self.table.read().find_by_path(path)?.1.entry.clone())
    }

    /// Passes each slot to `visit`, in the order of the paths, with whether it has all of `terms`.
    ///
    /// The file table is locked for one batch at a time, so that the event loop never waits for long.
    pub(super) fn visit_slots(&self, terms: &[Term], mut visit: impl FnMut(&Slot, bool)) {
        let mut last_path: Arc<OsStr> = OsStr::new("").into();
        loop {
            let table = self.table.read();
            let mut last_slot = None;
            for (id, slot) in table.iter_after(&last_path).take(MAX_BATCH_LEN) {
                visit(slot, table.has_terms(id, terms));
                last_slot = Some(slot);
            }
            let Some(slot) = last_slot else { return };
            last_path = slot.entry.path.clone();
        }
    }

    /// Returns a copy of each entry, and locks the file table for one at a time.
    pub(super) fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        let ids = 0..self.table.read().next_id();
        ids.filter_map(|id| Some(self.table.read().get(id)?.entry.clone()))
    }
}

fn apply_record(
    table: &mut FileTable,
    record: Record,
    restrictions: &Restrictions,
) -> Option<Entry> {
    match record {
        Record::Insert(entry, terms) => {
            table.insert(entry, terms.into_iter().map(Term), restrictions)
        }
        Record::Remove(path) => table.remove(&path),
    }
}

/// Returns the version of the file `name` and a reader of its batches, if it is an index.
pub(super) fn open_index(directory: &DataDirectory, name: &str) -> Option<(u8, BufReader<File>)> {
    let path = directory.get_file_path(name);
    let (mut reader, mut header) = (BufReader::new(File::open(&path).ok()?), [0; HEADER_LEN]);
    reader.read_exact(&mut header).ok()?;
    Some((Format::INDEX.split_header(&header, &path).ok()?.0, reader))
}

/// Returns the restrictions, and the extent of their log if that exists in the current format.
fn load_restrictions(
    directory: &DataDirectory,
    rules: &mut Rules,
    old_index: &OldIndex,
) -> Result<(Restrictions, Option<Extent>), Error> {
    let (path, are_expected) = (directory.get_file_path(RESTRICTIONS), rules.withdrawals.is_none());
    if let Some(content) = read_file(directory.path(), RESTRICTIONS)?
        && !is_old_index(&content, &path, rules)
    {
        let (restrictions, extent) = decode_restrictions(&content, directory.cipher(), &path)?;
        return Ok((restrictions, Some(extent)));
    }
    if are_expected {
        tracing::warn!("the record of what was left out is lost, so all shares are removed");
        directory.mark_unrecorded_downloads().add_context("write in", directory.path())?;
        *rules = Rules::default();
        rules.save(directory)?;
    }
    let key = FingerprintKey(generate_bytes().add_context("create", &path)?);
    let mut restrictions = Restrictions::new(key);
    old_index.import_restrictions(rules, &mut restrictions);
    // The first write stores the whole state.
    restrictions.take_changes();
    Ok((restrictions, None))
}
