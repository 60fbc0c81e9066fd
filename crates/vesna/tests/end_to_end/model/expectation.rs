//! The model: what the user has done, and what that allows. Paths are relative to the home directory.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Privacy {
    /// It must be offered wherever a share has it.
    Public,
    /// The manual allows either result.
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
}

pub(super) fn is_below(path: &Path, ancestors: &BTreeSet<PathBuf>) -> bool {
    path.ancestors().any(|ancestor| ancestors.contains(ancestor))
}

impl Model {
    /// Returns whether a share certainly takes `path`, going by the path alone.
    pub(super) fn is_in_share(&self, path: &Path) -> bool {
        is_below(path, &self.shares) && !is_below(path, &self.uncertain_paths)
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
