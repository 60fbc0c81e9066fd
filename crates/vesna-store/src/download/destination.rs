//! Decides where a download is saved.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_downloads::{SavedFile, Target, TargetKind};

use super::directories::Directories;
use super::mount_point::{find_mount_point, has_visible_file};
use super::records::{DownloadRecords, has_trailing_separator};
use crate::error::{IoResultExt, is_disk_full};
use crate::file_name::NameLimit;
use crate::platform::is_mount_point;
use crate::{DataDirectory, Error, file_name, platform};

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
        if has_trailing_separator(path) || path.is_dir() { Self::Directory } else { Self::File }
    }
}

/// An output path that is accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Output {
    /// What the path names.
    pub kind: OutputKind,
    /// Where its file system is mounted, unless that is the root.
    pub mount_point: Option<PathBuf>,
}

/// Where one attempt saves a file.
pub(super) struct Destination {
    mount_point: Option<PathBuf>,
    pub(super) directory: Arc<Path>,
    /// The number of the last components of `directory` that have their names from the request.
    pub(super) directory_count: usize,
    name: Name,
}

enum Name {
    Exact(PathBuf),
    /// A sanitized name, which is numbered if it is taken.
    Preferred(String, NameLimit),
}

impl Destination {
    /// Resolves `target`, whose `output_path` is set.
    pub(super) fn resolve(directories: &Directories, target: &Target) -> Self {
        let path = target.output_path.as_deref().unwrap_or(Path::new(""));
        let path = &directories.respell_own_path(path);
        let mount_point = target.mount_point.clone();
        if OutputKind::from_path(path) == OutputKind::File {
            let directory = path.parent().unwrap_or(path).into();
            let name = Name::Exact(path.into());
            return Self { mount_point, directory, directory_count: 0, name };
        }
        let components = file_name::sanitize_directory(&target.directory);
        let directory_count =
            components.len() + usize::from(matches!(target.kind, TargetKind::Member(_)));
        let limit = NameLimit::probe(path);
        Self {
            mount_point,
            directory: directories.choose_directory(path, components, limit),
            directory_count,
            name: Name::Preferred(file_name::sanitize_name(&target.name), limit),
        }
    }

    /// Creates the directory, unless the disk that it was requested on is no longer mounted.
    pub(super) fn create_directory(&self, directories: &Directories) -> Result<(), Error> {
        directories.check_disk(self.mount_point.as_deref(), &self.directory)?;
        if let Some(output_directory) = self.get_output_directory() {
            directories.claim_output_directory(output_directory);
        }
        platform::create_durable_directory(&self.directory).add_context("create", &self.directory)
    }

    /// Returns the directory that the user chose.
    pub(super) fn get_output_directory(&self) -> Option<&Path> {
        self.directory.ancestors().nth(self.directory_count)
    }

    /// Returns how many of the directories that the request names the node has created. One that
    /// has no file counts as created, so the file must not have its name yet.
    pub(super) fn count_created_directories(&self, records: &DownloadRecords) -> usize {
        let directories = Vec::from_iter(self.directory.ancestors().take(self.directory_count));
        // The records are read again after the disk, since a file has its record before its name.
        let is_recorded = |path: &Path| records.is_created_directory(path);
        let is_created =
            |&path: &&Path| is_recorded(path) || !has_visible_file(path) || is_recorded(path);
        directories.iter().rposition(is_created).map_or(0, |index| index + 1)
    }

    /// Describes the file of `size` bytes at `path`, which is one of [`Self::iter_paths`].
    pub(super) fn to_saved_file(&self, path: PathBuf, size: u64) -> SavedFile {
        SavedFile { path, size, directory_count: self.directory_count }
    }

    /// Returns the paths to try, in order.
    pub(super) fn iter_paths(&self) -> Box<dyn Iterator<Item = PathBuf> + '_> {
        match &self.name {
            Name::Exact(path) => Box::new([path.clone()].into_iter()),
            Name::Preferred(name, limit) => Box::new(
                file_name::iter_candidates(name, *limit).map(|name| self.directory.join(name)),
            ),
        }
    }

    /// Returns the paths that exist, up to the first that does not.
    pub(super) fn iter_existing_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.iter_paths().take_while(|path| path.symlink_metadata().is_ok())
    }
}

/// Interprets an output path that the user gave, and refuses one where no file can be saved.
pub(crate) fn check_output_path(
    data_directory: &DataDirectory,
    path: &Path,
) -> Result<Output, Error> {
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
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
    Ok(Output { kind, mount_point: existing.as_deref().and_then(find_mount_point) })
}

/// Fails if `path` is at or below the empty mount point of an absent disk that has downloads.
pub(crate) fn check_disk_presence(records: &DownloadRecords, path: &Path) -> Result<(), Error> {
    let is_empty =
        |path: &Path| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
    match path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()) {
        Some(path)
            if is_empty(&path) && !is_mount_point(&path) && records.has_mount_point(&path) =>
        {
            Err(Error::OutputDiskAbsent { path })
        }
        _ => Ok(()),
    }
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
    for name in absent_part {
        // This reports a name that is too long.
        fs::symlink_metadata(existing.join(name))
            .allow_missing()
            .add_context("save in", directory)?;
    }
    // Once the absent directories are created, `..` leads back into existing ones.
    if absent_part.iter().any(|name| name == "..") {
        let mut resolved = canonical_path;
        for name in absent_part {
            if name == ".." { _ = resolved.pop() } else { resolved.push(name) }
        }
        return check_download_directory(data_directory, &resolved);
    }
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
