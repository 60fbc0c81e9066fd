//! Keeps the directory names that an inner share hides from being published after a rename.
//!
//! While such a share may have moved, only a command with a preview names a new directory.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;

use super::Library;
use super::file_stat::FileStat;
use super::file_table::Slot;
use super::rules::Rules;
use super::state::{AcceptedFile, Exclusion, ShareRule};
use super::status::{Observation, Visibility};
use super::transaction::Transaction;

/// Checks the files of one transaction.
pub(super) struct HiddenNameGuard<'a> {
    library: &'a Library,
    /// The shares that hide their directory names.
    shares: Vec<ShareRule>,
    /// The first of `shares` that may have moved. It is `None` until they have been checked.
    moved_share: Option<Option<PathBuf>>,
    /// The directories whose names are known to be public.
    public_directories: HashSet<PathBuf>,
}

impl<'a> HiddenNameGuard<'a> {
    /// Guards the names of the shares below `root`.
    pub(super) fn new(library: &'a Library, rules: &Rules, root: &Path) -> Self {
        let shares = rules.iter_inner_shares(root);
        let shares = shares.filter(|share| !share.is_file && !share.directory_names);
        Self {
            library,
            shares: shares.cloned().collect(),
            moved_share: None,
            public_directories: HashSet::new(),
        }
    }

    /// Returns the share whose hidden names an entry for the file at `path` may publish.
    pub(super) fn find_moved_share(&mut self, rules: &Rules, path: &Path) -> Option<PathBuf> {
        if self.shares.is_empty() || !self.names_new_directory(rules, path) {
            return None;
        }
        if self.moved_share.is_none() {
            let mut shares = self.shares.clone().into_iter();
            let share = shares.find(|share| {
                // This transaction may have set it.
                rules.get_share(&share.path).is_some_and(|share| share.was_replaced)
                    || self.may_have_moved(rules, share)
            });
            self.moved_share = Some(share.map(|share| share.path));
        }
        self.moved_share.clone().flatten().or_else(|| self.find_share_by_directory_id(rules, path))
    }

    /// Returns the share whose directory is now one of the new directories that `path` would name.
    fn find_share_by_directory_id(&mut self, rules: &Rules, path: &Path) -> Option<PathBuf> {
        let (name, depth) = (path.file_name()?, rules.get_directory_depth(path));
        path.ancestors().skip(1).take(depth.into()).find_map(|directory| {
            let id = ShareRule::read_directory_id(directory)?;
            let share = self.shares.iter().find(|share| share.directory_id == Some(id))?;
            let share_path = share.path.clone();
            self.names_new_directory(rules, &directory.join(name)).then_some(share_path)
        })
    }

    /// Returns whether the file at `path` would be sent with a directory that no entry names.
    fn names_new_directory(&mut self, rules: &Rules, path: &Path) -> bool {
        let depth = rules.get_directory_depth(path);
        let Some(directory) = path.parent().filter(|_| depth > 0) else { return false };
        if self.public_directories.contains(directory) {
            return false;
        }
        let unnamed_count = count_unnamed_components(path, depth);
        let mut counts = self.library.iter_slots(Some(directory), |slot| {
            let entry = slot.facts.entry?;
            Some(count_unnamed_components(slot.path(), entry.directory_depth))
        });
        let is_public = counts.any(|count| count <= unnamed_count);
        if is_public {
            self.public_directories.insert(directory.to_owned());
        }
        !is_public
    }

    /// A share may have moved if a file that it has lost is pending in a new directory, or if its
    /// directory is gone, unless that is shared or all of its files are offered elsewhere.
    fn may_have_moved(&mut self, rules: &Rules, share: &ShareRule) -> bool {
        let library = self.library;
        if self.has_pending_replaced_content(rules, share) {
            return true;
        }
        let entries = library.iter_slots(Some(&share.path), |slot| {
            Some((slot.path.clone(), slot.facts.entry?.hash))
        });
        let is_replaced =
            |id| ShareRule::read_directory_id(&share.path).is_some_and(|current| current != id);
        let is_missing = (!share.path.exists() || share.directory_id.is_some_and(is_replaced))
            && share.directory_id.is_none_or(|_| library.has_lost_directory(rules, share));
        let mut has_entries = false;
        for (path, hash) in entries {
            has_entries = true;
            let is_offered = || {
                let offered =
                    library.list_paths(&hash, |slot| slot.status.offer == Visibility::ByName);
                offered.iter().any(|path| path.exists())
            };
            if (is_missing && !is_offered())
                || (self.is_pending_in_new_directory(rules, &hash) && !library.is_intact(&path))
            {
                return true;
            }
        }
        is_missing && !has_entries
    }

    /// Returns whether a content that an edit has replaced in `share` is pending in a new directory.
    fn has_pending_replaced_content(&mut self, rules: &Rules, share: &ShareRule) -> bool {
        if !rules.replaced_contents.values().any(|id| *id == share.id) {
            return false;
        }
        let mut hashes = self.library.iter_slots(None, |slot| {
            let hash = slot.facts.scanned.as_ref().filter(|_| is_pending(slot))?.hash();
            let share_id = rules.replaced_contents.get(&rules.key.hash_content(&hash));
            (share_id == Some(&share.id)).then_some(hash)
        });
        hashes.any(|hash| self.is_pending_in_new_directory(rules, &hash))
    }

    fn is_pending_in_new_directory(&mut self, rules: &Rules, hash: &ContentHash) -> bool {
        let pending_paths = self.library.list_paths(hash, is_pending);
        pending_paths.iter().any(|pending| self.names_new_directory(rules, pending))
    }
}

impl Transaction<'_> {
    /// Keeps what shows a move of the shares with hidden names at and above `path`, before a change
    /// there erases it. `replaced_hash` is the content that the change replaces.
    pub(super) fn record_replacement(&mut self, path: &Path, replaced_hash: Option<ContentHash>) {
        let shares = (self.rules.iter_enclosing_shares(path))
            .filter(|share| !share.is_file && !share.directory_names && !share.was_replaced);
        for share in Vec::from_iter(shares.cloned()) {
            if let Some(hash) = replaced_hash
                && self.rules.iter_enclosing_shares(&share.path).nth(1).is_some()
            {
                let key = self.rules.key.hash_content(&hash);
                self.rules.replaced_contents.insert(key, share.id);
            }
            if self.checked_share_ids.insert(share.id)
                && self.library.has_lost_directory(&self.rules, &share)
            {
                self.rules.insert_share(ShareRule { was_replaced: true, ..share });
            }
        }
    }
}

impl Library {
    /// Returns whether `share` has another directory by now, and no share has the old one. Without
    /// a directory identifier, that is assumed once none of its accepted files is left.
    fn has_lost_directory(&self, rules: &Rules, share: &ShareRule) -> bool {
        if let Some(id) = share.directory_id {
            let has_directory = |share: &ShareRule| {
                share.directory_id == Some(id)
                    && ShareRule::read_directory_id(&share.path) == Some(id)
            };
            return !rules.iter_shares().any(has_directory);
        }
        let paths =
            self.iter_slots(Some(&share.path), |slot| slot.facts.entry.map(|_| slot.path.clone()));
        let mut paths = paths.peekable();
        paths.peek().is_some() && !paths.any(|path| self.is_intact(&path))
    }

    /// Returns whether the file at `path` has the size and the time of its entry, or is still offered.
    fn is_intact(&self, path: &OsStr) -> bool {
        let Some(stat) = FileStat::read(Path::new(path)) else { return false };
        let table = self.table.read();
        table.find_by_path(path).is_some_and(|slot| {
            let is_accepted = |entry: AcceptedFile| {
                (entry.size, entry.modified_ns) == (stat.size, stat.modified_ns)
            };
            let is_offered = slot.status.offer == Visibility::ByName
                && slot
                    .facts
                    .scanned
                    .as_ref()
                    .is_some_and(|file| file.stat.state() == stat.state());
            is_offered || slot.facts.entry.is_some_and(is_accepted)
        })
    }

    /// Returns the paths with `hash` that `is_match` selects, unless that content is excluded.
    fn list_paths(&self, hash: &ContentHash, is_match: impl Fn(&Slot) -> bool) -> Vec<PathBuf> {
        let table = self.table.read();
        let slots = table.find_by_hash(hash).filter(|slot| is_match(slot));
        let slots =
            slots.filter(|_| !table.find_exclusion(hash).is_some_and(Exclusion::is_withdrawal));
        slots.map(|slot| slot.path().to_owned()).collect()
    }
}

/// Returns whether a command on a directory would accept the file in `slot` by default.
fn is_pending(slot: &Slot) -> bool {
    slot.facts.entry.is_none()
        && slot.facts.observation == Observation::Current
        && slot.facts.scanned.as_ref().is_some_and(|file| !file.needs_review)
}

/// Returns the number of components of `path` that are not among its `directory_depth` directories.
fn count_unnamed_components(path: &Path, directory_depth: u16) -> usize {
    path.components().count().saturating_sub(directory_depth.into())
}
