//! Stores and applies the changes of one command.
//!
//! A change that offers more takes effect only once it is stored. One that offers less takes effect
//! even if the disk refuses it, and is stored with the next transaction. Until then, one of the
//! [`markers`] makes a start repeat it.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use parking_lot::MutexGuard;
use vesna_proto::ContentHash;

use super::cache::ScannedFile;
use super::file_table::FileTable;
use super::keyed_hash::KeyedHash;
use super::log::MAX_BATCH_LEN;
use super::prepared_terms::PreparedTerms;
use super::rules::Rules;
use super::state::{
    AcceptedFile, ENTRIES, EXCLUSIONS, EntryPath, Exclusion, KEY, KNOWN_PATHS, KnownPath,
};
use super::status::Observation;
use super::{Library, markers};
use crate::{Changeset, Error};

/// The rows that are encoded at once. Each batch may write every page of the database, so a larger
/// transaction has larger batches, and no more than [`MAX_BATCH_COUNT`].
const MIN_ENCODED_ROW_COUNT: usize = 1024;
const MAX_BATCH_COUNT: usize = 32;

/// What a command does to the accepted contents.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommandEffect {
    /// The contents that it accepts.
    pub accepted: Vec<ContentHash>,
    /// The contents of the files that it names, and those whose exclusions it ends.
    pub named: Vec<ContentHash>,
    /// Whether `--auto` accepts them, and no command.
    pub is_auto: bool,
    /// The contents whose entries it replaces or erases without excluding them.
    pub replaced: Vec<ContentHash>,
    /// Those of `replaced` that were downloads, which it has deleted.
    pub deleted: Vec<ContentHash>,
    /// The titles that no collection of the user's has any more.
    pub removed_titles: Vec<String>,
    /// The contents that it excludes.
    pub withdrawn: Vec<ContentHash>,
    /// Those of `withdrawn` that the command has read in full.
    pub intact: Vec<ContentHash>,
    /// Those of `withdrawn` that have a file with an unchanged size and times, and its path.
    pub unchanged_files: Vec<(ContentHash, Arc<OsStr>)>,
    /// The canonical paths that the user has removed, with all below them.
    pub withdrawn_paths: Vec<PathBuf>,
    /// The directories of the user's own collections that it removes.
    pub removed_collections: Vec<PathBuf>,
}

/// Takes part in the library's transactions. It may read the library, but not run a command.
pub trait CommandListener: Send + Sync {
    /// Adds the listener's own rows to the transaction, before that has any effect.
    fn prepare(&self, _effect: &CommandEffect, _changes: &mut Changeset) {}

    /// Reports that the command has taken effect.
    fn apply(&self, _effect: &CommandEffect) {}
}

/// What lasts from one transaction to the next.
#[derive(Default)]
pub(super) struct Journal {
    /// The number of transactions since the start.
    serial: u64,
    /// The changes that have taken effect, and that the disk has refused.
    unsaved_changes: Changeset,
    /// The targets of the [`markers`] that stand for `unsaved_changes`.
    marked_targets: Vec<KeyedHash>,
    listeners: Vec<Weak<dyn CommandListener>>,
}

impl Journal {
    /// Records that the database has `unsaved_changes`.
    fn clear_unsaved_changes(&mut self, library: &Library) {
        self.unsaved_changes = Changeset::default();
        for target in self.marked_targets.drain(..) {
            markers::delete_marker(library.directory.path(), &target);
        }
        library.has_unsaved_withdrawal.store(false, Ordering::Relaxed);
    }

    fn list_listeners(&self) -> Vec<Arc<dyn CommandListener>> {
        self.listeners.iter().filter_map(Weak::upgrade).collect()
    }
}

/// The exclusive right to change the rules, the entries and the exclusions. `None` is a removal.
pub(super) struct Transaction<'a> {
    pub(super) library: &'a Library,
    journal: MutexGuard<'a, Journal>,
    pub(super) rules: Rules,
    pub(super) entries: Vec<(Arc<OsStr>, Option<AcceptedFile>)>,
    pub(super) exclusions: BTreeMap<ContentHash, Option<Exclusion>>,
    pub(super) known_paths: Vec<(KeyedHash, Option<KnownPath>)>,
    /// The contents that another one replaces at their paths, with their sizes if those are known,
    /// and that other content.
    pub(super) corrected_contents: Vec<(ContentHash, Option<u64>, ContentHash)>,
    /// The content that the command withdraws by its hash.
    pub(super) withdrawn_content: Option<ContentHash>,
    /// A file that the command has read itself, since a scan skips a withdrawn path.
    pub(super) scanned_file: Option<ScannedFile>,
    /// The paths at and below which the rules have changed.
    pub(super) changed_roots: Vec<PathBuf>,
    /// The accepted contents whose other entries have been looked at.
    pub(super) copied_hashes: HashSet<ContentHash>,
    /// The shares whose directories have been compared with their entries, by their IDs.
    pub(super) checked_share_ids: HashSet<u32>,
    pub(super) effect: CommandEffect,
    /// The rows of other tables, which the library does not keep in memory.
    pub(super) other_changes: Changeset,
    /// Whether a waiting withdrawal ends it with [`Error::Preempted`], once it is large.
    pub(super) is_preemptible: bool,
}

impl Library {
    /// Has `listener` take part in each later transaction.
    pub fn add_listener(&self, listener: Weak<dyn CommandListener>) {
        self.journal.lock().listeners.push(listener);
    }

    pub(super) fn begin_transaction(&self) -> Transaction<'_> {
        let mut journal = self.journal.lock();
        journal.serial += 1;
        Transaction {
            library: self,
            journal,
            rules: Rules::clone(&self.get_rules()),
            entries: Vec::new(),
            exclusions: BTreeMap::new(),
            known_paths: Vec::new(),
            corrected_contents: Vec::new(),
            withdrawn_content: None,
            scanned_file: None,
            changed_roots: Vec::new(),
            copied_hashes: HashSet::new(),
            checked_share_ids: HashSet::new(),
            effect: CommandEffect::default(),
            other_changes: Changeset::default(),
            is_preemptible: false,
        }
    }

    fn prepare_terms(&self, list_files: impl FnOnce(&FileTable) -> Vec<ScannedFile>) {
        let files = list_files(&self.table.read());
        let terms = PreparedTerms::from_files(files);
        self.table.write().prepared_terms = terms;
    }

    /// Stores the withdrawals that the disk has refused, unless a command is doing so.
    pub(super) fn retry_unsaved_changes(&self) {
        if let Some(mut journal) = self.journal.try_lock()
            && self.directory.commit(journal.unsaved_changes.clone()).is_ok()
        {
            journal.clear_unsaved_changes(self);
        }
    }

    /// Returns whether the database lacks a withdrawal, since the disk has refused it.
    pub fn has_unsaved_withdrawal(&self) -> bool {
        self.has_unsaved_withdrawal.load(Ordering::Relaxed)
    }
}

impl Transaction<'_> {
    pub(super) fn serial(&self) -> u64 {
        self.journal.serial
    }

    /// Returns the exclusion of `hash`, with the changes of this transaction.
    pub(super) fn find_exclusion(&self, hash: &ContentHash) -> Option<Exclusion> {
        match self.exclusions.get(hash) {
            Some(exclusion) => exclusion.clone(),
            None => self.library.table.read().merge_exclusion_rows(hash),
        }
    }

    /// Fails if a withdrawal should run before this transaction.
    pub(super) fn check_preemption(&self) -> Result<(), Error> {
        let is_large = self.count_file_changes() > MIN_ENCODED_ROW_COUNT;
        if self.is_preemptible && is_large && self.library.has_suspension() {
            return Err(Error::Preempted);
        }
        Ok(())
    }

    /// Stores the changes, and then applies them.
    pub(super) fn commit(self) -> Result<(), Error> {
        self.commit_with(|| {})
    }

    /// Like [`Self::commit`]. `apply_other_changes` runs after the file table has changed, and
    /// before the listeners learn of the command.
    pub(super) fn commit_with(mut self, apply_other_changes: impl FnOnce()) -> Result<(), Error> {
        self.exclude_corrected_contents();
        self.prune_moves();
        let other_changes = self.encode_other_changes();
        self.store_changes(&other_changes)?;
        drop(other_changes);
        self.apply_changes(apply_other_changes);
        Ok(())
    }

    /// Excludes each corrected content that no entry and no publication has after this transaction,
    /// so that an old copy of its directory does not bring it back.
    fn exclude_corrected_contents(&mut self) {
        if self.corrected_contents.is_empty() {
            return;
        }
        let changed_paths: HashSet<&Arc<OsStr>> =
            self.entries.iter().map(|(path, _)| path).collect();
        let new_hashes = self.entries.iter().filter_map(|(_, entry)| Some(entry.as_ref()?.hash));
        let waiting = self.rules.publications.iter().filter(|own| !own.is_signed);
        let kept_hashes: HashSet<_> = new_hashes.chain(waiting.map(|own| own.hash)).collect();
        for (hash, size, successor) in std::mem::take(&mut self.corrected_contents) {
            let has_other_entry = (self.library.table.read().find_entries(&hash))
                .any(|slot| !changed_paths.contains(&slot.path));
            if size != Some(0) && !has_other_entry && !kept_hashes.contains(&hash) {
                let old = self.find_exclusion(&hash).unwrap_or_default();
                let size = size.map(|size| self.rules.key.hash_size(size)).or(old.size);
                let successor = Some(self.rules.key.hash_content(&successor));
                let exclusion =
                    Exclusion { is_replaced: true, size, successor, serial: self.serial(), ..old };
                self.exclusions.insert(hash, Some(exclusion));
            }
        }
    }

    /// Forgets each move that leaves no entry at its old path.
    fn prune_moves(&mut self) {
        if self.rules.moves.is_empty() {
            return;
        }
        let removed = self.entries.iter().filter(|(_, entry)| entry.is_none());
        let removed_paths: HashSet<_> = removed.map(|(path, _)| path).collect();
        self.rules.moves.retain(|known| {
            let mut remaining_entries = self.library.iter_slots(Some(&known.old_path), |slot| {
                slot.facts.entry.filter(|_| !removed_paths.contains(&slot.path))
            });
            remaining_entries.next().is_some()
        });
    }

    /// Applies changes that only offer less, and returns whether they are stored.
    pub(super) fn commit_withdrawal(mut self) -> bool {
        self.prune_moves();
        let other_changes = self.encode_other_changes();
        let is_saved = self.store_changes(&other_changes).is_ok();
        if !is_saved {
            let batches: Vec<Changeset> =
                self.encode_file_changes().chain([other_changes]).collect();
            batches.into_iter().for_each(|batch| self.journal.unsaved_changes.append(batch));
            self.library.has_unsaved_withdrawal.store(true, Ordering::Relaxed);
            let key = self.rules.key;
            let paths = self.effect.withdrawn_paths.iter().map(|path| key.hash_path(path));
            for target in paths.chain(self.withdrawn_content.map(|hash| key.hash_content(&hash))) {
                markers::create_marker(self.library.directory.path(), &target);
                self.journal.marked_targets.push(target);
            }
        }
        self.apply_changes(|| {});
        is_saved
    }

    fn store_changes(&mut self, other_changes: &Changeset) -> Result<(), Error> {
        let unsaved_changes = &self.journal.unsaved_changes;
        if !(unsaved_changes.is_empty() && other_changes.is_empty()) {
            self.library.directory.commit_batches(|| {
                let batches =
                    std::iter::once(unsaved_changes.clone()).chain(self.encode_file_changes());
                let batches = batches.chain([other_changes.clone()]);
                batches.map(|batch| self.check_preemption().map(|()| batch))
            })?;
        }
        self.journal.clear_unsaved_changes(self.library);
        Ok(())
    }

    /// Returns the rows of the rules and of the listeners. It is empty only if no row changes.
    fn encode_other_changes(&mut self) -> Changeset {
        let mut changes = std::mem::take(&mut self.other_changes);
        self.rules.write_difference(&self.library.get_rules(), &mut changes);
        if !changes.is_empty() || self.count_file_changes() > 0 {
            changes.put(KEY, &(), &self.rules.key);
        }
        for listener in self.journal.list_listeners() {
            listener.prepare(&self.effect, &mut changes);
        }
        changes
    }

    fn count_file_changes(&self) -> usize {
        self.entries.len() + self.exclusions.len() + self.known_paths.len()
    }

    /// Returns the rows of the entries, the exclusions and the known paths, in batches.
    fn encode_file_changes(&self) -> impl Iterator<Item = Changeset> {
        let batch_len = MIN_ENCODED_ROW_COUNT.max(self.count_file_changes() / MAX_BATCH_COUNT);
        let mut entries = self.entries.iter();
        let mut exclusions = self.exclusions.iter();
        let mut known_paths = self.known_paths.iter();
        std::iter::from_fn(move || {
            let mut changes = Changeset::default();
            for (path, entry) in entries.by_ref().take(batch_len) {
                changes.set(ENTRIES, &EntryPath(PathBuf::from(&**path)), entry.as_ref());
            }
            for (hash, exclusion) in exclusions.by_ref().take(batch_len) {
                for key in &self.rules.former_keys {
                    changes.delete(EXCLUSIONS, &key.hash_content(hash));
                }
                changes.set(EXCLUSIONS, &self.rules.key.hash_content(hash), exclusion.as_ref());
            }
            for (key, known_path) in known_paths.by_ref().take(batch_len) {
                changes.set(KNOWN_PATHS, key, known_path.as_ref());
            }
            (!changes.is_empty()).then_some(changes)
        })
    }

    /// Exclusions begin before their entries go, and end after theirs have come, so that no reader
    /// finds a content that has neither.
    fn apply_changes(&mut self, apply_other_changes: impl FnOnce()) {
        let library = self.library;
        let has_new_rules = !self.exclusions.is_empty() || self.rules != *library.get_rules();
        let mut removed = Vec::new();
        library.update_table(std::mem::take(&mut self.exclusions), |table, (hash, exclusion)| {
            match exclusion {
                Some(_) => table.set_exclusion(&hash, exclusion),
                None => removed.push(hash),
            }
        });
        if self.rules != *library.get_rules() {
            library.table.write().set_rules(Arc::new(self.rules.clone()));
        }
        library.update_table(self.scanned_file.take(), |table, file| {
            table.insert_scanned_file(file, |facts| facts.observation = Observation::Current);
        });
        for batch in std::mem::take(&mut self.entries).chunks(MAX_BATCH_LEN) {
            library.prepare_terms(|table| {
                let files = batch.iter().filter_map(|(path, entry)| {
                    let entry =
                        entry.filter(|entry| table.find_exclusion(&entry.hash).is_none())?;
                    table.find_by_path(path)?.describe_new_offer(&entry)
                });
                files.collect()
            });
            library.update_table(batch, |table, (path, entry)| {
                table.update_slot(path, |facts| facts.entry = *entry);
            });
            library.append_cache_records();
        }
        for batch in removed.chunks(MAX_BATCH_LEN) {
            library.prepare_terms(|table| {
                let slots = batch.iter().flat_map(|hash| table.find_entries(hash));
                slots.filter_map(|slot| slot.describe_new_offer(&slot.facts.entry?)).collect()
            });
            library.update_table(batch, |table, hash| table.set_exclusion(hash, None));
            library.append_cache_records();
        }
        library.table.write().prepared_terms = PreparedTerms::default();
        library.update_table(std::mem::take(&mut self.known_paths), |table, (key, known_path)| {
            match known_path {
                Some(known_path) => table.known_paths.insert(key, known_path),
                None => table.known_paths.remove(&key),
            };
        });
        if has_new_rules {
            library.invalidate_collections();
        }
        for root in &self.changed_roots {
            let paths = library.iter_slots(Some(root), |slot| Some(slot.path.clone()));
            library.update_table(paths, |table, path| table.update_slot(&path, |_| {}));
            library.append_cache_records();
            library.schedule.report_change(root);
        }
        apply_other_changes();
        self.journal.list_listeners().iter().for_each(|listener| listener.apply(&self.effect));
        library.announce_changes();
    }
}
