//! The model: what the user has done, and what that allows. Paths are relative to the home directory.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Privacy {
    /// It must be offered wherever a share has it.
    Public,
    /// The manual allows either result, until [`Model::resolve_privacies`] has seen one.
    Unspecified,
    /// It has a location, and is offered once the user names it, or a new share of it unless a
    /// share has withheld it before.
    Unreviewed,
    /// It is offered only once the user names a file with it.
    Withdrawn,
    /// As for [`Self::Withdrawn`].
    Downloaded,
}

#[derive(Clone, Default)]
pub(super) struct ModelFile {
    pub(super) hash: String,
    /// The hash of the download that saved this file, as long as the node can follow the file.
    pub(super) download: Option<String>,
    /// The hash of the download that this file is, or is a copy of.
    pub(super) origin: Option<String>,
    /// Whether the user has withdrawn this very file, so that the node follows its edits anywhere.
    pub(super) is_withdrawn: bool,
    /// Its path at the last scan, if that could follow it.
    pub(super) scanned_path: Option<PathBuf>,
    /// Whether an edit has replaced its inode since the last scan.
    pub(super) is_replaced: bool,
    /// Whether this very file was edited since the last scan.
    pub(super) is_edited: bool,
    /// Whether its tags have a location.
    pub(super) has_location: bool,
}

#[derive(Default)]
pub(super) struct Model {
    pub(super) files: BTreeMap<PathBuf, ModelFile>,
    /// Keyed by the hash.
    pub(super) contents: BTreeMap<String, Privacy>,
    pub(super) shares: BTreeSet<PathBuf>,
    pub(super) withdrawn_paths: BTreeSet<PathBuf>,
    /// The withdrawn paths, and those that may have become so by a rename.
    pub(super) uncertain_paths: BTreeSet<PathBuf>,
    /// The directories in which a scan may have found a withdrawn file.
    withdrawal_parents: BTreeSet<PathBuf>,
    /// The hashes that a scan has withheld for a review.
    pub(super) withheld_hashes: BTreeSet<String>,
    /// The files that were offered after the last scan.
    pub(super) offered_paths: BTreeSet<PathBuf>,
    /// The hash at each path, as of the last scan.
    scanned_hashes: BTreeMap<PathBuf, String>,
    /// The hashes that edits have produced since the last scan.
    pub(super) edited_hashes: BTreeSet<String>,
    /// The edits of withdrawn files that no scan has read, so that it recognizes no copy of them.
    unread_hashes: BTreeSet<String>,
}

pub(super) fn is_below(path: &Path, ancestors: &BTreeSet<PathBuf>) -> bool {
    path.ancestors().any(|ancestor| ancestors.contains(ancestor))
}

impl Model {
    /// Returns whether a share certainly takes `path`, going by the path alone.
    pub(super) fn is_in_share(&self, path: &Path) -> bool {
        is_below(path, &self.shares) && !is_below(path, &self.uncertain_paths)
    }

    /// Returns whether a scan would notice an edit of the file at `path`.
    fn is_followed(&self, path: &Path) -> bool {
        let file = &self.files[path];
        self.is_in_share(path)
            || file.is_withdrawn
            || (file.download.is_some() && !is_below(path, &self.shares))
    }

    pub(super) fn list_files(&self, directory: &Path) -> Vec<PathBuf> {
        self.files.keys().filter(|path| path.starts_with(directory)).cloned().collect()
    }

    pub(super) fn get_privacy(&self, path: &Path) -> Privacy {
        self.contents[&self.files[path].hash]
    }

    pub(super) fn set_privacy(&mut self, path: &Path, privacy: Privacy) {
        self.contents.insert(self.files[path].hash.clone(), privacy);
    }

    pub(super) fn withdraw_path(&mut self, path: &Path) {
        for path in self.list_files(path) {
            if self.is_in_share(&path) {
                self.set_privacy(&path, Privacy::Withdrawn);
                self.files.entry(path).or_default().is_withdrawn = true;
            }
        }
        self.withdrawn_paths.insert(path.into());
        self.uncertain_paths.insert(path.into());
    }

    /// Delete erases what the node knows of the download `hash`, unless a share has a copy.
    pub(super) fn erase_download(&mut self, hash: &str) {
        for (path, file) in self.files.clone() {
            let has_shared_copy = (self.files.iter())
                .any(|(path, other)| other.hash == file.hash && self.is_in_share(path));
            if file.origin.as_deref() == Some(hash) && !has_shared_copy {
                self.set_privacy(&path, Privacy::Unspecified);
            }
        }
    }

    /// Applies the effect of a scan: what it finds in a withdrawn directory is withdrawn.
    pub(super) fn handle_scan(&mut self) {
        self.handle_edits();
        self.handle_unread_edits();
        self.handle_vanished_files();
        for path in self.list_files(Path::new("")) {
            if matches!(self.get_privacy(&path), Privacy::Withdrawn | Privacy::Unspecified)
                || is_below(&path, &self.uncertain_paths)
            {
                self.withdrawal_parents.extend(path.parent().map(Path::to_owned));
            }
            if self.get_privacy(&path) == Privacy::Unreviewed && self.is_in_share(&path) {
                self.withheld_hashes.insert(self.files[&path].hash.clone());
            }
        }
        for path in self.list_files(Path::new("")) {
            if self.get_privacy(&path) == Privacy::Public && is_below(&path, &self.shares) {
                if is_below(&path, &self.withdrawn_paths) {
                    self.set_privacy(&path, Privacy::Withdrawn);
                } else if is_below(&path, &self.uncertain_paths) || self.may_need_review(&path) {
                    self.set_privacy(&path, Privacy::Unspecified);
                }
            }
        }
    }

    /// An edit inherits a restriction only if the scans before and after it follow its file.
    fn handle_edits(&mut self) {
        for hash in std::mem::take(&mut self.edited_hashes) {
            let is_followed = self.files.iter().any(|(path, file)| {
                file.hash == hash
                    && file.is_edited
                    && self.is_followed(path)
                    && file.scanned_path.as_ref().is_some_and(|old| {
                        !file.is_replaced
                            || (self.is_in_share(old)
                                && (old.parent() == path.parent()
                                    || old.file_name() == path.file_name()))
                    })
            });
            if !is_followed
                && matches!(self.contents[&hash], Privacy::Withdrawn | Privacy::Downloaded)
            {
                self.contents.insert(hash, Privacy::Unspecified);
            }
        }
        for (path, file) in self.files.iter_mut().filter(|(_, file)| file.is_edited) {
            if file.is_withdrawn {
                self.unread_hashes.insert(file.hash.clone());
            }
            // The record of a download follows a rename or an edit, but not both.
            if !self.scanned_hashes.contains_key(path) {
                file.download = None;
                if self.contents[&file.hash] != Privacy::Public {
                    self.uncertain_paths.insert(path.clone());
                }
            }
        }
    }

    fn handle_unread_edits(&mut self) {
        let shared_files = self.files.iter().filter(|(path, _)| is_below(path, &self.shares));
        for (_, file) in shared_files.clone().filter(|(_, file)| file.is_withdrawn) {
            self.unread_hashes.remove(&file.hash);
        }
        for (_, file) in shared_files {
            if self.unread_hashes.remove(&file.hash) {
                self.contents.insert(file.hash.clone(), Privacy::Unspecified);
            }
        }
    }

    /// A file with a new path or inode may need a review if it has the directory or the name of a
    /// private one that has left its path.
    fn handle_vanished_files(&mut self) {
        let vanished_paths = (self.scanned_hashes.iter())
            .filter(|&(path, hash)| {
                !self.files.contains_key(path) && self.contents[hash] != Privacy::Public
            })
            .map(|(path, _)| path);
        let is_successor = |&(path, file): &(&PathBuf, &ModelFile)| {
            (!self.scanned_hashes.contains_key(path) || file.is_replaced)
                && self.contents[&file.hash] == Privacy::Public
                && (vanished_paths.clone())
                    .any(|old| old.parent() == path.parent() || old.file_name() == path.file_name())
        };
        let hashes = Vec::from_iter(
            self.files.iter().filter(is_successor).map(|(_, file)| file.hash.clone()),
        );
        self.contents.extend(hashes.into_iter().map(|hash| (hash, Privacy::Unspecified)));
    }

    /// Records the result of a scan. The node's choice for unspecified content binds it from now on.
    pub(super) fn resolve_privacies(&mut self, offered_paths: BTreeSet<PathBuf>) {
        for (path, file) in self.files.clone() {
            let scanned_path = self.is_followed(&path).then(|| path.clone());
            let copies = self
                .files
                .iter()
                .filter(|(path, copy)| copy.hash == file.hash && is_below(path, &self.shares));
            let results: BTreeSet<bool> =
                copies.map(|(path, _)| offered_paths.contains(path)).collect();
            // The acceptance of a location expires when no share has its content.
            if file.has_location && results.is_empty() && self.get_privacy(&path) == Privacy::Public
            {
                self.set_privacy(&path, Privacy::Unspecified);
            }
            if self.get_privacy(&path) == Privacy::Unspecified
                && self.is_in_share(&path)
                && results.len() == 1
            {
                let privacy = match (results.contains(&true), file.has_location) {
                    (true, _) => Privacy::Public,
                    (false, true) => Privacy::Unreviewed,
                    (false, false) => Privacy::Withdrawn,
                };
                self.set_privacy(&path, privacy);
            }
            self.files.insert(
                path,
                ModelFile { scanned_path, is_edited: false, is_replaced: false, ..file },
            );
        }
        self.scanned_hashes =
            self.files.iter().map(|(path, file)| (path.clone(), file.hash.clone())).collect();
        self.offered_paths = offered_paths;
    }

    /// Returns whether `path` is in a subdirectory whose known files may all be withdrawn.
    fn may_need_review(&self, path: &Path) -> bool {
        let directory = path.parent().unwrap();
        let is_public = |path: &PathBuf| {
            self.offered_paths.contains(path) && self.get_privacy(path) == Privacy::Public
        };
        self.withdrawal_parents.contains(directory)
            && !self.shares.contains(directory)
            && !self.list_files(directory).iter().any(is_public)
    }

    /// Asserts that the user has offered each of `offered_paths`.
    pub(super) fn check_safety(&self, offered_paths: &BTreeSet<PathBuf>) {
        for path in offered_paths {
            assert!(self.files.contains_key(path), "an absent file is offered: {path:?}");
            assert!(is_below(path, &self.shares), "an unshared path is offered: {path:?}");
            assert!(
                !is_below(path, &self.withdrawn_paths),
                "a withdrawn path is offered: {path:?}"
            );
            let privacy = self.get_privacy(path);
            let is_allowed = matches!(privacy, Privacy::Public | Privacy::Unspecified);
            assert!(is_allowed, "{privacy:?} content is offered: {path:?}");
        }
    }

    /// Asserts that `offered_paths` has everything that the user has offered.
    pub(super) fn check_liveness(&self, offered_paths: &BTreeSet<PathBuf>) {
        for path in self.files.keys() {
            let is_expected = self.is_in_share(path) && self.get_privacy(path) == Privacy::Public;
            assert!(
                !is_expected || offered_paths.contains(path),
                "a public file is withheld: {path:?}"
            );
        }
    }
}
