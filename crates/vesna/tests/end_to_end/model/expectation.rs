//! The rule of sharing, as `docs/sharing.md` states it. It knows nothing of the implementation.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// Identifies the bytes of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Content {
    pub(super) number: usize,
    pub(super) is_flagged: bool,
}

/// The contents by their paths in the home directory.
pub(super) type Files = BTreeMap<PathBuf, Content>;

/// What the user's commands have decided. This is all that a data directory holds.
#[derive(Clone, Default)]
pub(super) struct Decisions {
    /// Whether each share has `--auto`.
    pub(super) shares: BTreeMap<PathBuf, bool>,
    entries: Files,
    /// The contents that each withdrawn path excludes.
    withdrawals: BTreeMap<PathBuf, BTreeSet<Content>>,
    /// What each withdrawn directory had accepted.
    withdrawn_entries: Files,
    /// The files that the signed collection lists.
    pub(super) listed: Files,
}

impl Decisions {
    /// Returns the entries that no exclusion covers, whatever is on the disk.
    pub(super) fn list_accepted(&self) -> Files {
        let mut accepted = self.entries.clone();
        accepted.retain(|_, content| !self.is_content_withdrawn(*content));
        accepted
    }

    pub(super) fn list_offered(&self, files: &Files) -> Files {
        let mut offered = self.list_accepted();
        offered.retain(|path, content| files.get(path) == Some(content));
        offered
    }

    pub(super) fn has_entry(&self, path: &Path) -> bool {
        self.entries.contains_key(path)
    }

    pub(super) fn is_path_withdrawn(&self, path: &Path) -> bool {
        self.withdrawals.keys().any(|withdrawn| path.starts_with(withdrawn))
    }

    fn is_content_withdrawn(&self, content: Content) -> bool {
        self.withdrawals.values().any(|contents| contents.contains(&content))
    }

    /// Applies `share accept DIRECTORY`.
    pub(super) fn accept_directory(&mut self, directory: &Path, files: &Files, has_flagged: bool) {
        for (path, &content) in files.iter().filter(|(path, _)| path.starts_with(directory)) {
            let was_accepted = self.withdrawn_entries.get(path) == Some(&content);
            if (has_flagged || was_accepted || !content.is_flagged)
                && !self.is_path_withdrawn(path)
                && !self.is_content_withdrawn(content)
            {
                self.add_entry(path, content, files);
            }
        }
    }

    /// Applies `share add DIRECTORY`, for a share or a directory in one.
    pub(super) fn add_directory(&mut self, directory: &Path, files: &Files) {
        self.withdrawals.remove(directory);
        self.accept_directory(directory, files, false);
    }

    /// Applies `share add FILE`.
    pub(super) fn add_file(&mut self, path: &Path, files: &Files) {
        self.withdrawals.remove(path);
        self.withdrawals.values_mut().for_each(|contents| _ = contents.remove(&files[path]));
        self.add_entry(path, files[path], files);
    }

    /// Applies what the shares with `--auto` do without a command.
    pub(super) fn accept_automatically(&mut self, files: &Files) {
        for (path, &content) in files {
            if self.shares.iter().any(|(share, &is_auto)| is_auto && path.starts_with(share))
                && !content.is_flagged
                && !self.has_entry(path)
                && !self.is_path_withdrawn(path)
                && !self.is_content_withdrawn(content)
            {
                self.add_entry(path, content, files);
            }
        }
    }

    /// An accepted content whose old path no longer has it has moved.
    fn add_entry(&mut self, path: &Path, content: Content, files: &Files) {
        if self.entries.get(path) != Some(&content) {
            self.entries
                .retain(|old_path, old| *old != content || files.get(old_path) == Some(old));
            self.entries.insert(path.to_owned(), content);
        }
    }

    /// Applies `share remove PATH`, for a file or a directory inside a share.
    pub(super) fn withdraw_path(&mut self, target: &Path, files: &Files) {
        let removed: Files =
            self.entries.extract_if(.., |path, _| path.starts_with(target)).collect();
        let present = files.iter().filter(|(path, _)| path.starts_with(target));
        let contents = present.chain(&removed).map(|(_, &content)| content);
        self.withdrawals.entry(target.to_owned()).or_default().extend(contents);
        self.withdrawn_entries.extend(removed);
        let mut listed = std::mem::take(&mut self.listed);
        listed.retain(|path, content| {
            !path.starts_with(target) && !self.is_content_withdrawn(*content)
        });
        self.listed = listed;
    }

    /// Returns what a node has after it was restored from a backup.
    pub(super) fn to_backup(&self) -> Self {
        let withdrawn_entries = self.withdrawn_entries.clone();
        Self { withdrawals: self.withdrawals.clone(), withdrawn_entries, ..Self::default() }
    }
}
