//! Keeps the directory names that an inner share hides from being published after a rename.
//!
//! While such a share may have moved, only a command with a preview names a new directory.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;

use super::Library;
use super::file_table::Slot;
use super::rules::Rules;
use super::state::ShareRule;
use super::status::{Observation, Offer};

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
            let share = shares.find(|share| self.may_have_moved(rules, share));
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
    /// directory is gone and none of its files is offered anywhere.
    fn may_have_moved(&mut self, rules: &Rules, share: &ShareRule) -> bool {
        let library = self.library;
        let entries = library.iter_slots(Some(&share.path), |slot| {
            Some((slot.path.clone(), slot.facts.entry?.hash))
        });
        let is_replaced =
            |id| ShareRule::read_directory_id(&share.path).is_some_and(|current| current != id);
        let mut is_missing = !share.path.exists() || share.directory_id.is_some_and(is_replaced);
        for (path, hash) in entries {
            let pending_paths = library.list_paths(&hash, is_pending);
            if pending_paths.iter().any(|pending| self.names_new_directory(rules, pending))
                && !Path::new(&path).exists()
            {
                return true;
            }
            if is_missing {
                let offered = library.list_paths(&hash, |slot| slot.status.offer == Offer::ByName);
                is_missing = !offered.iter().any(|path| path.exists());
            }
        }
        is_missing
    }
}

impl Library {
    /// Returns the paths with `hash` that `is_match` selects, unless that content is excluded.
    fn list_paths(&self, hash: &ContentHash, is_match: impl Fn(&Slot) -> bool) -> Vec<PathBuf> {
        let table = self.table.read();
        let slots = table.find_by_hash(hash).filter(|slot| is_match(slot));
        let slots = slots.filter(|_| table.find_exclusion(hash).is_none());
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
