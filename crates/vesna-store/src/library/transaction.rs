//! Stores and applies the changes of one command.
//!
//! A change that offers more takes effect only once it is stored. One that offers less takes effect
//! even if the disk refuses it, and is stored with the next transaction.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use parking_lot::MutexGuard;
use vesna_proto::ContentHash;

use super::Library;
use super::fingerprint::Fingerprint;
use super::log::MAX_BATCH_LEN;
use super::rules::Rules;
use super::state::{ENTRIES, EXCLUSIONS, Entry, EntryPath, Exclusion, KEY, KNOWN_PATHS, KnownPath};
use crate::{Changeset, Error};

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
    /// The contents that it excludes.
    pub withdrawn: Vec<ContentHash>,
    /// Those of `withdrawn` of which the user has an unchanged file.
    pub intact: Vec<ContentHash>,
    /// The canonical paths that the user has removed, with all below them.
    pub withdrawn_paths: Vec<PathBuf>,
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
    listeners: Vec<Weak<dyn CommandListener>>,
}

impl Journal {
    pub(super) fn list_listeners(&self) -> Vec<Arc<dyn CommandListener>> {
        self.listeners.iter().filter_map(Weak::upgrade).collect()
    }
}

/// The exclusive right to change the rules, the entries and the exclusions. `None` is a removal.
pub(super) struct Transaction<'a> {
    pub(super) library: &'a Library,
    journal: MutexGuard<'a, Journal>,
    pub(super) rules: Rules,
    pub(super) entries: Vec<(Arc<OsStr>, Option<Entry>)>,
    pub(super) exclusions: BTreeMap<ContentHash, Option<Exclusion>>,
    pub(super) known_paths: Vec<(Fingerprint, Option<KnownPath>)>,
    /// The paths at and below which the rules have changed.
    pub(super) changed_roots: Vec<PathBuf>,
    /// The accepted contents whose other entries have been looked at.
    pub(super) copied_hashes: HashSet<ContentHash>,
    pub(super) effect: CommandEffect,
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
            changed_roots: Vec::new(),
            copied_hashes: HashSet::new(),
            effect: CommandEffect::default(),
        }
    }

    /// Stores the withdrawals that the disk has refused, unless a command is doing so.
    pub(super) fn retry_unsaved_changes(&self) {
        if let Some(mut journal) = self.journal.try_lock()
            && self.directory.commit(journal.unsaved_changes.clone()).is_ok()
        {
            journal.unsaved_changes = Changeset::default();
        }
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
            None => self.library.table.read().find_exclusion(hash).cloned(),
        }
    }

    /// Stores the changes, and then applies them.
    pub(super) fn commit(mut self) -> Result<(), Error> {
        let mut changes = self.journal.unsaved_changes.clone();
        changes.append(self.build_changeset());
        self.library.directory.commit(changes)?;
        self.journal.unsaved_changes = Changeset::default();
        self.apply_changes();
        Ok(())
    }

    /// Applies changes that only offer less, and returns whether they are stored.
    pub(super) fn commit_withdrawal(mut self) -> bool {
        let changes = self.build_changeset();
        self.journal.unsaved_changes.append(changes);
        self.apply_changes();
        let is_saved = self.library.directory.commit(self.journal.unsaved_changes.clone()).is_ok();
        if is_saved {
            self.journal.unsaved_changes = Changeset::default();
        }
        is_saved
    }

    fn build_changeset(&self) -> Changeset {
        let mut changes = Changeset::default();
        self.rules.write_difference(&self.library.get_rules(), &mut changes);
        for (path, entry) in &self.entries {
            let key = EntryPath(PathBuf::from(&**path));
            match entry {
                Some(entry) => changes.put(ENTRIES, &key, entry),
                None => changes.delete(ENTRIES, &key),
            }
        }
        for (hash, exclusion) in &self.exclusions {
            let key = self.rules.key.hash_content(hash);
            match exclusion {
                Some(exclusion) => changes.put(EXCLUSIONS, &key, exclusion),
                None => changes.delete(EXCLUSIONS, &key),
            }
        }
        for (key, known_path) in &self.known_paths {
            match known_path {
                Some(known_path) => changes.put(KNOWN_PATHS, key, known_path),
                None => changes.delete(KNOWN_PATHS, key),
            }
        }
        if !changes.is_empty() {
            changes.put(KEY, &(), &self.rules.key);
        }
        for listener in self.journal.list_listeners() {
            listener.prepare(&self.effect, &mut changes);
        }
        changes
    }

    /// Exclusions begin before their entries go, and end after theirs have come, so that no reader
    /// finds a content that has neither.
    fn apply_changes(&mut self) {
        let library = self.library;
        let has_new_rules = !self.exclusions.is_empty() || self.rules != *library.get_rules();
        let (added, removed): (Vec<_>, Vec<_>) = std::mem::take(&mut self.exclusions)
            .into_iter()
            .partition(|(_, exclusion)| exclusion.is_some());
        library.update_table(added, |table, (hash, new)| table.set_exclusion(&hash, new));
        if self.rules != *library.get_rules() {
            library.table.write().set_rules(Arc::new(self.rules.clone()));
        }
        for batch in std::mem::take(&mut self.entries).chunks(MAX_BATCH_LEN) {
            library.update_table(batch, |table, (path, entry)| {
                table.update_slot(path, |facts| facts.entry = *entry);
            });
            library.append_cache_records();
        }
        library.update_table(removed, |table, (hash, _)| table.set_exclusion(&hash, None));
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
            library.schedule.report_change(root);
        }
        self.journal.list_listeners().iter().for_each(|listener| listener.apply(&self.effect));
        library.announce_changes();
    }
}
