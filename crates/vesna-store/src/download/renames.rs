//! Gives the downloads of a signed collection their names, and finds other content under those.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use vesna_downloads::{ListedFile, SignedDirectory, Target};

use super::destination::Destination;
use super::operations::Operations;
use crate::Error;

/// What the name of a changed download gains before its extension.
const CHANGED_SUFFIX: &str = " (changed)";

impl Operations {
    /// Renames the saved file of each of `targets` to the first free path of its destination. One
    /// that cannot be renamed stays, and is a conflict if it has a signed name.
    ///
    /// A changed download yields its signed name once the signed content is on the disk too.
    pub(super) fn rename_files(&self, directory: &Path, mut targets: Vec<Target>) {
        self.rename_to_free_paths(&mut targets);
        targets.retain(|target| {
            self.free_signed_name(directory, target).unwrap_or_else(|error| {
                tracing::warn!(cause = ?error.kind(), "cannot rename a changed file of a collection");
                false
            })
        });
        self.rename_to_free_paths(&mut targets);
    }

    /// Returns whether a changed download had the name of `target` in `directory`, and has left it.
    fn free_signed_name(&self, directory: &Path, target: &Target) -> Result<bool, Error> {
        let destination = Destination::resolve(&self.directories, target);
        let (Some(saved), Some(signed_path)) =
            (&target.saved_file, destination.iter_paths().next())
        else {
            return Ok(false);
        };
        if !signed_path.starts_with(directory)
            || saved.path == signed_path
            || !self.records.has_content(&saved.path, &target.hash, saved.size)
        {
            return Ok(false);
        }
        let name = match target.name.rsplit_once('.') {
            Some((stem, extension)) => format!("{stem}{CHANGED_SUFFIX}.{extension}"),
            None => format!("{}{CHANGED_SUFFIX}", target.name),
        };
        let changed = Destination::resolve(&self.directories, &Target { name, ..target.clone() });
        let path = changed.iter_paths().find(|path| path.symlink_metadata().is_err());
        path.map_or(Ok(false), |path| self.records.rename_changed_file(&signed_path, &path))
    }

    fn rename_to_free_paths(&self, targets: &mut Vec<Target>) {
        // A file whose name was taken has a numbered one until the next pass, as in a swap.
        while !targets.is_empty() {
            let mut has_renamed = false;
            targets.retain_mut(|target| match self.rename_file(target) {
                Ok(is_renamed) => {
                    has_renamed |= is_renamed;
                    true
                }
                Err(error) => {
                    tracing::warn!(cause = ?error.kind(), "cannot rename a file of a collection");
                    false
                }
            });
            if !has_renamed {
                return;
            }
        }
    }

    /// Returns whether the saved file of `target` has got a better path, which `target` then has.
    fn rename_file(&self, target: &mut Target) -> Result<bool, Error> {
        let (Some(old), Some(directory)) = (&target.saved_file, &target.output_path) else {
            return Ok(false);
        };
        if self.is_stopping.load(Ordering::Relaxed) {
            return Ok(false);
        }
        self.directories.check_disk(target.mount_point.as_deref(), directory)?;
        if !old.path.starts_with(directory) && !self.directories.is_usable_for_renames(directory) {
            return Ok(false);
        }
        let destination = Destination::resolve(&self.directories, target);
        let is_usable = |path: &PathBuf| *path == old.path || path.symlink_metadata().is_err();
        let Some(path) = destination.iter_paths().find(is_usable).filter(|new| *new != old.path)
        else {
            return Ok(false);
        };
        let file = destination.to_saved_file(path, old.size);
        let is_renamed =
            self.records.rename_file(&old.path, &target.hash, target.series_id, &file.path)?;
        if is_renamed {
            target.saved_file = Some(file);
        }
        Ok(is_renamed)
    }

    /// Returns the indexes of the files of `directory` under whose names there is other content.
    pub(super) fn find_conflicts(&self, directory: &SignedDirectory) -> Vec<usize> {
        let files = &directory.listing.files;
        // Two listed paths may be one on disk, after sanitizing or without letter case.
        let fold_path =
            |file: &ListedFile| file.get_relative_path().to_string_lossy().to_lowercase();
        let mut namesakes: HashMap<String, Vec<&ListedFile>> = HashMap::new();
        for file in files {
            namesakes.entry(fold_path(file)).or_default().push(file);
        }
        let has_conflict = |&index: &usize| {
            let file = &files[index];
            let path = directory.path.join(file.get_relative_path());
            if !path.is_file() {
                return false;
            }
            let mut candidates = namesakes[&fold_path(file)].iter();
            let mut has_signed_content = |path: &Path| {
                candidates.any(|other| {
                    (other.get_relative_path() == file.get_relative_path()
                        || is_same_file(path, &directory.path.join(other.get_relative_path())))
                        && self.records.has_content(path, &other.hash, other.size)
                })
            };
            !has_signed_content(&path)
        };
        (0..files.len()).filter(has_conflict).collect()
    }
}

/// Returns whether two paths that differ in letter case have one entry in their directory.
fn is_same_file(left: &Path, right: &Path) -> bool {
    let has_exact_name = |path: &Path| {
        let entries = path.parent().and_then(|parent| parent.read_dir().ok());
        entries
            .into_iter()
            .flatten()
            .flatten()
            .any(|own| Some(&*own.file_name()) == path.file_name())
    };
    right.is_file()
        && (left.file_name() == right.file_name()
            || !has_exact_name(left)
            || !has_exact_name(right))
}
