//! The rule of sharing, as `docs/sharing.md` states it. It knows nothing of the implementation.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The directory of the signed collection.
pub(super) const COLLECTION: &str = "radio/news";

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
    /// `true` for a withdrawn path, and `false` for a file that was named inside one.
    path_rules: BTreeMap<PathBuf, bool>,
    /// The withdrawn paths that exclude each content.
    exclusions: BTreeMap<Content, BTreeSet<PathBuf>>,
    /// The paths that are not new although they have no entry, with what they had accepted.
    known_paths: BTreeMap<PathBuf, Option<Content>>,
    /// The contents that corrections have replaced.
    replaced: BTreeSet<Content>,
    /// The contents that the running command has replaced at a path.
    corrected: Vec<Content>,
    /// The files that `publish` has given a time, which never comes.
    scheduled: Files,
    /// The destinations of the renames in the current step, whose files may have been edited since.
    pub(super) renamed_paths: BTreeSet<PathBuf>,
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

    pub(super) fn is_path_withdrawn(&self, path: &Path) -> bool {
        path.ancestors().find_map(|path| self.path_rules.get(path)) == Some(&true)
    }

    fn is_content_withdrawn(&self, content: Content) -> bool {
        self.exclusions.get(&content).is_some_and(|paths| !paths.is_empty())
    }

    pub(super) fn is_scheduled(&self, path: &Path, content: Content) -> bool {
        self.scheduled.contains_key(path) || self.scheduled.values().any(|&own| own == content)
    }

    /// Returns whether a command on a directory, and `--auto`, leave the file out.
    fn is_skipped(&self, path: &Path, content: Content) -> bool {
        self.is_content_withdrawn(content)
            || self.replaced.contains(&content)
            || self.is_scheduled(path, content)
    }

    /// Returns whether a file at or below `directory` was named inside a withdrawn directory.
    pub(super) fn has_named_file(&self, directory: &Path) -> bool {
        self.path_rules
            .iter()
            .any(|(path, is_withdrawn)| !is_withdrawn && path.starts_with(directory))
    }

    /// Ends a command. What it has replaced, and has not accepted elsewhere, needs to be named.
    fn finish_command(&mut self) {
        for content in std::mem::take(&mut self.corrected) {
            if !self.entries.values().chain(self.scheduled.values()).any(|&own| own == content) {
                self.replaced.insert(content);
            }
        }
    }

    /// Applies a successful `publish FILE`, for a file in `directory`, now or at a later time.
    pub(super) fn publish_file(
        &mut self,
        path: &Path,
        directory: &Path,
        is_later: bool,
        files: &Files,
    ) {
        let content = files[path];
        self.path_rules.retain(|own, is_withdrawn| own != path || !*is_withdrawn);
        self.corrected.extend(self.scheduled.remove(path));
        if is_later {
            self.scheduled.insert(path.to_owned(), content);
        } else {
            self.add_entry(path, content, files);
            self.listed = self.list_offered(files);
            self.listed.retain(|path, _| path.starts_with(directory));
        }
        self.finish_command();
    }

    /// Returns those of `files` at and below `directory` whose paths are not withdrawn.
    fn select_files(&self, directory: &Path, files: &Files) -> Files {
        let mut selected = files.clone();
        selected.retain(|path, _| path.starts_with(directory) && !self.is_path_withdrawn(path));
        selected
    }

    /// Applies `share accept DIRECTORY`.
    pub(super) fn accept_directory(&mut self, directory: &Path, files: &Files, has_flagged: bool) {
        for (path, content) in self.select_files(directory, files) {
            let was_accepted = self.known_paths.get(&path) == Some(&Some(content));
            if (has_flagged || was_accepted || !content.is_flagged)
                && !self.is_skipped(&path, content)
            {
                self.add_entry(&path, content, files);
            }
        }
        self.finish_command();
    }

    /// Applies `share add DIRECTORY`, for a share or a directory in one.
    pub(super) fn add_directory(&mut self, directory: &Path, files: &Files) {
        self.path_rules.remove(directory);
        for content in self.select_files(directory, files).into_values() {
            self.exclusions.entry(content).or_default().retain(|path| !directory.starts_with(path));
        }
        self.accept_directory(directory, files, false);
    }

    /// Applies `share add FILE`.
    pub(super) fn add_file(&mut self, path: &Path, files: &Files) {
        self.path_rules.insert(path.to_owned(), false);
        self.exclusions.remove(&files[path]);
        self.replaced.remove(&files[path]);
        self.add_entry(path, files[path], files);
        self.finish_command();
    }

    /// Applies what the shares with `--auto` do without a command. The contents from `first_number`
    /// on are new. Returns the paths of the copied and renamed files, on which the node may decide
    /// either way: it declines those that a scan has seen elsewhere.
    pub(super) fn accept_automatically(
        &mut self,
        files: &Files,
        first_number: usize,
    ) -> Vec<PathBuf> {
        let mut undecided_paths = Vec::new();
        let renamed_paths = std::mem::take(&mut self.renamed_paths);
        for (share, _) in self.shares.clone().into_iter().filter(|&(_, is_auto)| is_auto) {
            for (path, content) in self.select_files(&share, files) {
                if self.entries.contains_key(&path) || self.known_paths.contains_key(&path) {
                    continue;
                }
                if content.is_flagged || self.is_skipped(&path, content) {
                    self.known_paths.insert(path, None);
                } else if content.number < first_number
                    || renamed_paths.contains(&path)
                    || files.values().filter(|&&own| own == content).count() > 1
                {
                    undecided_paths.push(path);
                } else {
                    self.add_entry(&path, content, files);
                }
            }
        }
        undecided_paths
    }

    /// An accepted content whose old path is deleted has moved.
    fn add_entry(&mut self, path: &Path, content: Content, files: &Files) {
        if self.entries.get(path) != Some(&content) {
            self.entries.retain(|old_path, old| *old != content || files.contains_key(old_path));
            self.corrected.extend(self.entries.insert(path.to_owned(), content));
            self.known_paths.remove(path);
        }
    }

    /// Applies `share remove PATH`, for a file or a directory inside a share.
    pub(super) fn withdraw_path(&mut self, target: &Path, files: &Files) {
        self.path_rules.retain(|path, &mut is_withdrawn| is_withdrawn || !path.starts_with(target));
        self.path_rules.insert(target.to_owned(), true);
        let removed: Files =
            self.entries.extract_if(.., |path, _| path.starts_with(target)).collect();
        for (_, &content) in
            files.iter().filter(|(path, _)| path.starts_with(target)).chain(&removed)
        {
            self.exclusions.entry(content).or_default().insert(target.to_owned());
        }
        self.known_paths.extend(removed.into_iter().map(|(path, content)| (path, Some(content))));
        for (path, content) in self.scheduled.clone() {
            if path.starts_with(target) || self.is_content_withdrawn(content) {
                self.scheduled.remove(&path);
                self.exclusions.entry(content).or_default().insert(path.clone());
                self.path_rules.insert(path, true);
            }
        }
        let mut listed = std::mem::take(&mut self.listed);
        listed.retain(|path, content| {
            !path.starts_with(target) && !self.is_content_withdrawn(*content)
        });
        // A withdrawal in the collection's directory also takes out the names that are gone.
        if target.starts_with(COLLECTION) && listed.keys().any(|path| files.contains_key(path)) {
            listed.retain(|path, _| files.contains_key(path));
        }
        self.listed = listed;
    }

    /// Returns what a node has after it was restored from a backup.
    pub(super) fn to_backup(&self) -> Self {
        let mut backup = Self {
            exclusions: self.exclusions.clone(),
            replaced: self.replaced.clone(),
            scheduled: self.scheduled.clone(),
            ..Self::default()
        };
        backup
            .path_rules
            .extend(self.path_rules.clone().into_iter().filter(|&(_, is_withdrawn)| is_withdrawn));
        backup
    }
}
