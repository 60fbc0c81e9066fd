//! Keeps the options of a shared directory that is renamed or moved into another share.
//!
//! The directory becomes a share at its new path. That never offers more than the outer share would.

use std::collections::BTreeSet;
use std::path::Path;

use super::Library;
use super::draft::Draft;
use super::entry::{Stamp, find_absent_mount_point, is_exact_id};
use super::policy::{Policy, ShareRule};
use super::walk::{Item, walk_tree};

impl Library {
    /// Follows the moved shares if `has_moved_share` is set or an identifier has changed, and then
    /// updates the identifiers. A change cancels the running scan.
    pub(super) fn update_share_ids(&self, has_moved_share: bool) {
        let policy = self.get_policy();
        let is_current = |share: &ShareRule| share.file_id == policy.read_share_id(share);
        if !has_moved_share && policy.shares().iter().all(is_current) {
            return;
        }
        let file_ids =
            Vec::from_iter(policy.shares().iter().map(|share| policy.read_share_id(share)));
        let moves = policy.shares().iter().flat_map(|share| policy.list_moves(&share.path));
        let moves = Vec::from_iter(moves);
        let mut transaction = self.begin_transaction();
        let mut draft = self.create_draft();
        // Otherwise, a command has requested the next scan.
        if draft.rules == *policy.rules() {
            for (share, file_id) in draft.rules.shares.iter_mut().zip(file_ids) {
                share.set_file_id(file_id);
            }
            draft.insert_moved_shares(moves);
            transaction.apply_draft(draft);
            // After a failure, the end of the next scan tries again.
            let _ = transaction.try_saving();
        }
    }
}

impl Draft {
    /// Adds the `shares` of [`Policy::list_moves`]. The former paths keep their options.
    pub(super) fn insert_moved_shares(&mut self, shares: Vec<ShareRule>) {
        for share in shares {
            if self.rules.shares.iter().all(|other| other.path != share.path) {
                for other in &mut self.rules.shares {
                    other.file_id.take_if(|file_id| Some(*file_id) == share.file_id);
                    other.former_ids.retain(|&file_id| Some(file_id) != share.file_id);
                }
                self.rules.shares.push(share);
            }
        }
    }
}

impl Policy {
    /// Returns the share that each [`Item::MovedShare`] below `root` needs, if its path can be stored.
    pub(super) fn list_moves(&self, root: &Path) -> Vec<ShareRule> {
        let is_displaced =
            |share: &ShareRule| share.iter_file_ids().any(|id| share.is_displaced(id));
        if !self.shares().iter().any(is_displaced) {
            return Vec::new();
        }
        let select_share = |item| match item {
            Item::MovedShare(share) => Some(share).filter(|share| share.path.to_str().is_some()),
            _ => None,
        };
        walk_tree(self, root).filter_map(select_share).collect()
    }

    /// Returns the share that the directory at `path` with `stamp` needs, if it was a share elsewhere
    /// and the one above `path` would offer more.
    pub(super) fn find_moved_share(&self, path: &Path, stamp: Stamp) -> Option<ShareRule> {
        let old = self.find_displaced_share(stamp)?;
        let outer = &self.shares()[self.find_share(path)?];
        let share = ShareRule {
            path: path.into(),
            all_files: old.all_files && outer.all_files,
            directory_names: old.directory_names && outer.directory_names,
            file_id: stamp.get_any_id(),
            former_ids: BTreeSet::new(),
            ..*old
        };
        let is_stricter =
            (share.all_files, share.directory_names) != (outer.all_files, outer.directory_names);
        is_stricter.then_some(share)
    }

    /// Returns the share whose directory has left its path, and has `stamp`.
    pub(super) fn find_displaced_share(&self, stamp: Stamp) -> Option<&ShareRule> {
        let id = stamp.get_any_id()?;
        let share = self.find_share_by_id(id)?;
        // A directory on another disk may have the same hint.
        let is_plausible = stamp.file_id().is_some()
            || find_absent_mount_point(&share.path, stamp.device).is_none();
        (is_plausible && share.is_displaced(id)).then_some(share)
    }

    /// Returns what the [`ShareRule::file_id`] of `share` should be.
    fn read_share_id(&self, share: &ShareRule) -> Option<u64> {
        // Another directory in the outer share may get the hint of a deleted one.
        let is_inner = || !share.is_file && self.iter_shares(&share.path).nth(1).is_some();
        share.read_file_id().or(share.file_id.filter(|&id| is_exact_id(id) || !is_inner()))
    }
}

impl ShareRule {
    /// Returns the identifier of what is at its path, unless no other share can offer more of that.
    pub(super) fn read_file_id(&self) -> Option<u64> {
        (self.is_file || !self.all_files || !self.directory_names).then_some(())?;
        Stamp::new(&self.path.symlink_metadata().ok()?).get_any_id()
    }

    /// Sets `file_id`. The directory that it replaces may still return under another path.
    pub(super) fn set_file_id(&mut self, file_id: Option<u64>) {
        let previous_id = std::mem::replace(&mut self.file_id, file_id);
        if let Some(file_id) = file_id.filter(|_| !self.is_file) {
            self.former_ids.extend(previous_id.filter(|&id| is_exact_id(id)));
            self.former_ids.remove(&file_id);
        }
    }

    /// Returns whether the directory `id` has left this path. A remount changes a hint too.
    fn is_displaced(&self, id: u64) -> bool {
        !self.is_file
            && self.read_file_id().is_none_or(|current_id| is_exact_id(id) && current_id != id)
    }
}
