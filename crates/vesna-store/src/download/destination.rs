//! Decides where a download is saved.
//!
//! The directories in a download's description are a stranger's text. They never lead out of the
//! chosen directory, through a symbolic link, or into the data directory.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use vesna_downloads::{Target, TargetKind};

use super::name;
use crate::error::{IoResultExt, is_disk_full};
use crate::{DataDirectory, Error};

/// The home directory has subdirectories from which programs are started. A download that brings
/// directories of its own is saved below this one instead.
const HOME_SUBDIRECTORY: &str = "Vesna";

/// What an output path names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputKind {
    /// A directory, which is created if necessary. The file gets a safe and unused form of its name.
    Directory,
    /// Exactly the file's path, which must not exist unless it already has the content.
    File,
}

impl OutputKind {
    fn from_path(path: &Path) -> Self {
        let last_byte = path.as_os_str().as_encoded_bytes().last();
        let has_separator = last_byte.is_some_and(|&byte| std::path::is_separator(byte.into()));
        if has_separator || path.is_dir() { Self::Directory } else { Self::File }
    }
}

/// Where one attempt saves a file.
pub(super) struct Destination {
    pub(super) directory: PathBuf,
    /// The number of the last components of `directory` that have their names from the request.
    pub(super) directory_count: usize,
    name: Name,
}

enum Name {
    Exact(PathBuf),
    /// A sanitized name, which is numbered if it is taken.
    Preferred(String),
}

impl Destination {
    /// Resolves `target`, whose `output_path` is set.
    pub(super) fn resolve(data_directory: &DataDirectory, target: &Target) -> Self {
        let path = target.output_path.as_deref().unwrap_or(Path::new(""));
        if OutputKind::from_path(path) == OutputKind::File {
            let directory = path.parent().unwrap_or(path).to_owned();
            return Self { directory, directory_count: 0, name: Name::Exact(path.to_owned()) };
        }
        let components = name::sanitize_directory(&target.directory);
        let directory = components.iter().cloned().fold(path.to_owned(), |parent, component| {
            iter_subdirectories(data_directory, &parent, component).next().unwrap_or_default()
        });
        let directory_count = components.len() + usize::from(target.kind == TargetKind::Member);
        Self {
            directory,
            directory_count,
            name: Name::Preferred(name::sanitize_name(&target.name)),
        }
    }

    /// Returns the paths to try, in order.
    pub(super) fn iter_paths(&self) -> Box<dyn Iterator<Item = PathBuf> + '_> {
        match &self.name {
            Name::Exact(path) => Box::new([path.clone()].into_iter()),
            Name::Preferred(name) => {
                Box::new(name::iter_candidates(name).map(|name| self.directory.join(name)))
            }
        }
    }

    /// Returns the paths that exist, up to the first that does not.
    pub(super) fn iter_existing_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.iter_paths().take_while(|path| path.symlink_metadata().is_ok())
    }
}

/// Returns the directories in `parent` that may stand for the sanitized `name`, the best first.
pub(super) fn iter_subdirectories<'a>(
    data_directory: &'a DataDirectory,
    parent: &Path,
    name: String,
) -> impl Iterator<Item = PathBuf> + use<'a> {
    let is_usable = move |path: &PathBuf| {
        let is_reserved =
            || path.canonicalize().is_ok_and(|path| data_directory.is_managed_directory(&path));
        // If the path cannot be examined, creating it reports why.
        fs::symlink_metadata(path).ok().is_none_or(|data| data.is_dir() && !is_reserved())
    };
    let iter_paths = |parent: PathBuf, name| {
        name::iter_directory_candidates(name).map(move |name| parent.join(name))
    };
    let is_home_or_above = (std::env::home_dir().and_then(|home| home.canonicalize().ok()))
        .is_some_and(|home| parent.canonicalize().is_ok_and(|parent| home.starts_with(parent)));
    let own_directory = is_home_or_above
        .then(|| iter_paths(parent.to_owned(), HOME_SUBDIRECTORY.to_owned()).find(&is_usable))
        .flatten();
    iter_paths(own_directory.unwrap_or_else(|| parent.to_owned()), name).filter(is_usable)
}

/// Interprets an output path that the user gave, and refuses one where no file can be saved.
pub(crate) fn check_output_path(
    data_directory: &DataDirectory,
    path: &Path,
) -> Result<OutputKind, Error> {
    let kind = OutputKind::from_path(path);
    match kind {
        OutputKind::Directory => check_download_directory(data_directory, path)?,
        OutputKind::File => {
            let parent = path.parent().unwrap_or(path);
            fs::metadata(parent).add_context("save in", parent)?;
            check_download_directory(data_directory, parent)?;
            // This reports a name that is too long.
            fs::symlink_metadata(path).allow_missing().add_context("save as", path)?;
        }
    }
    Ok(kind)
}

/// Refuses a `directory` in which no file can or should be saved. It need not exist yet.
pub fn check_download_directory(
    data_directory: &DataDirectory,
    directory: &Path,
) -> Result<(), Error> {
    let existing = directory.ancestors().find(|path| path.components().as_path().exists());
    let existing = existing.map_or(directory, |path| path.components().as_path());
    let canonical_path = existing.canonicalize().add_context("save in", directory)?;
    if !canonical_path.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into()).add_context("save in", existing);
    }
    let absent_part = directory.strip_prefix(existing).unwrap_or(Path::new(""));
    if data_directory.is_managed_directory(&canonical_path.join(absent_part)) {
        return Err(Error::SavingAmongKeys { path: directory.to_owned() });
    }
    match tempfile::tempfile_in(existing) {
        // A download waits for space.
        Err(error) if !is_disk_full(&error) => {
            Err(io::Error::from(error.kind())).add_context("save in", existing)
        }
        _ => Ok(()),
    }
}
