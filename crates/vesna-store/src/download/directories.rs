//! Chooses the directories that a stranger's text names.
//!
//! They never lead out of the directory that the user chose, through a symbolic link, into the data
//! directory, or into a directory that is reserved for a collection or for retracted files.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use vesna_downloads::{RETRACTED_SUFFIX, get_retracted_directory};

use super::download_disk::DownloadDisk;
use super::mount_point::{check_mount_point, has_visible_file};
use super::records::has_trailing_separator;
use crate::file_name::NameLimit;
use crate::{DataDirectory, Error, file_name};

/// The home directory has subdirectories from which programs are started. A download that brings
/// directories of its own is saved below this one instead.
const HOME_SUBDIRECTORY: &str = "Vesna";

pub(super) struct Directories {
    data_directory: DataDirectory,
    /// The collections' directories, by [`fold_name`]. It is not locked during any I/O.
    reserved: Mutex<HashMap<String, Vec<PathBuf>>>,
    /// The directories in which files are about to be saved. It is locked during each choice, so
    /// that none of them is reserved in the meantime.
    in_use: Mutex<Vec<Weak<Path>>>,
    /// Where a request without an output path saves its file.
    download_directory: Mutex<PathBuf>,
    download_disk: DownloadDisk,
    /// The output directories that the node has created in this run.
    claimed: Mutex<HashSet<PathBuf>>,
}

impl Directories {
    pub(super) fn new(data_directory: DataDirectory) -> Result<Self, Error> {
        let download_disk = DownloadDisk::load(data_directory.clone())?;
        let (reserved, in_use, download_directory, claimed) = Default::default();
        Ok(Self { data_directory, reserved, in_use, download_directory, download_disk, claimed })
    }

    pub(super) fn set_download_directory(&self, path: &Path) {
        *self.download_directory.lock() = path.to_owned();
    }

    /// Records on which disk the download directory is. It reads the disk.
    pub(super) fn locate_download_disk(&self) {
        let directory = self.download_directory.lock().clone();
        // The setting follows the start.
        if directory.is_absolute() {
            self.download_disk.update_location(&directory);
        }
    }

    /// Fails if `path` is below the `mount_point` of its request, or that of the download directory,
    /// and no disk is mounted there.
    pub(super) fn check_disk(&self, mount_point: Option<&Path>, path: &Path) -> Result<(), Error> {
        check_mount_point(mount_point, path)?;
        self.download_disk.check_presence(path)
    }

    /// Returns `path` below the canonical path of the data directory if it is inside that, so that
    /// it is stored as a relative path.
    pub(super) fn respell_own_path(&self, path: &Path) -> PathBuf {
        let root = self.data_directory.path();
        let is_root = |ancestor: &&Path| ancestor.canonicalize().is_ok_and(|found| found == root);
        match path.ancestors().find(is_root).and_then(|found| path.strip_prefix(found).ok()) {
            Some(rest) if has_trailing_separator(path) => root.join(rest).join(""),
            Some(rest) => root.join(rest),
            None => path.to_owned(),
        }
    }

    /// Notes that the node is about to create the output directory `path`, if that is absent. The
    /// set-up creates the download directory, so that counts too while it has no file.
    pub(super) fn claim_output_directory(&self, path: &Path) {
        if self.is_claimed(path) {
            return;
        }
        let download_directory = self.download_directory.lock().clone();
        if !path.exists()
            || (self.respell_own_path(&download_directory) == path && !has_visible_file(path))
        {
            self.claimed.lock().insert(path.to_owned());
        }
    }

    pub(super) fn is_claimed(&self, path: &Path) -> bool {
        self.claimed.lock().contains(path)
    }

    /// Returns the directory below `parent` that stands for the sanitized `components`. No
    /// collection gets it, or one above it, while the result exists.
    pub(super) fn choose_directory(
        &self,
        parent: &Path,
        components: Vec<String>,
        limit: NameLimit,
    ) -> Arc<Path> {
        let mut in_use = self.in_use.lock();
        let directory = components.into_iter().fold(parent.to_owned(), |parent, component| {
            self.iter_candidates(&parent, component, limit).next().unwrap_or_default()
        });
        let directory = Arc::from(directory);
        in_use.retain(|other| other.strong_count() > 0);
        in_use.push(Arc::downgrade(&directory));
        directory
    }

    /// Reserves and returns a directory in `parent` for the collection `title`. It is absent or empty.
    pub(super) fn reserve_vacant_directory(&self, parent: &Path, title: &str) -> PathBuf {
        let (parent, limit) = (&self.respell_parent(parent, title), NameLimit::probe(parent));
        let in_use = self.in_use.lock();
        let is_vacant = |path: &PathBuf| {
            let contains_path =
                |used: Arc<Path>| used.ancestors().any(|ancestor| is_same_path(ancestor, path));
            let is_empty =
                |path: &Path| !fs::read_dir(path).is_ok_and(|mut own| own.next().is_some());
            is_empty(path)
                && is_empty(&get_retracted_directory(path))
                && !in_use.iter().filter_map(Weak::upgrade).any(contains_path)
        };
        let mut candidates = self.iter_candidates(parent, file_name::sanitize_name(title), limit);
        let directory = candidates.find(is_vacant).unwrap_or_default();
        self.reserve_directory(directory.clone());
        directory
    }

    /// Returns `parent` as the directory of a collection `title` in it spells that, if it has one.
    /// An edition finds the one that it follows by comparing those paths.
    fn respell_parent(&self, parent: &Path, title: &str) -> PathBuf {
        let name = fold_name(Path::new(&file_name::sanitize_name(title)));
        let reserved = self.reserved.lock();
        let namesakes = reserved.iter().filter(|(other, _)| other.starts_with(&name));
        let directories = namesakes.flat_map(|(_, paths)| paths);
        let mut spellings =
            Vec::from_iter(directories.filter_map(|path| path.parent().map(Path::to_owned)));
        drop(reserved);
        let parent = self.respell_own_path(parent);
        if spellings.contains(&parent) {
            return parent;
        }
        let Ok(canonical) = parent.canonicalize() else { return parent };
        spellings.retain(|other| other.canonicalize().is_ok_and(|other| other == canonical));
        spellings.into_iter().min().unwrap_or(parent)
    }

    pub(super) fn reserve_directory(&self, path: PathBuf) {
        self.reserved.lock().entry(fold_name(&path)).or_default().push(path);
    }

    pub(super) fn release_directory(&self, path: &Path) {
        self.reserved.lock().retain(|_, paths| {
            paths.retain(|other| other != path);
            !paths.is_empty()
        });
    }

    /// Refuses an output `path` that is, or lies in, the directory of a collection or of its
    /// retracted files. Deleting the collection deletes every download in those.
    pub(super) fn check_unreserved(&self, path: &Path) -> Result<(), Error> {
        let canonical = path.ancestors().find_map(|path| path.canonicalize().ok());
        let mut ancestors =
            path.ancestors().chain(canonical.iter().flat_map(|path| path.ancestors()));
        match ancestors.find(|path| self.is_reserved(path) || self.is_retracted_directory(path)) {
            Some(directory) => Err(Error::SavingInCollection { path: directory.to_owned() }),
            None => Ok(()),
        }
    }

    /// Returns whether files may be moved into `directory`, which is that of a collection or of its
    /// retracted files. It must be no symbolic link, and the latter must be no collection's own.
    pub(super) fn is_usable_for_renames(&self, directory: &Path) -> bool {
        let directory = directory.components().as_path();
        if fold_name(directory).ends_with(RETRACTED_SUFFIX) && self.is_reserved(directory) {
            return false;
        }
        fs::symlink_metadata(directory).ok().is_none_or(|metadata| metadata.is_dir())
    }

    fn is_retracted_directory(&self, path: &Path) -> bool {
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(RETRACTED_SUFFIX));
        name.is_some_and(|name| self.is_reserved(&path.with_file_name(name)))
    }

    fn is_reserved(&self, path: &Path) -> bool {
        let same_names = self.reserved.lock().get(&fold_name(path)).cloned().unwrap_or_default();
        same_names.iter().any(|reserved| is_same_path(reserved, path))
    }

    /// Returns the directories in `parent` that may stand for the sanitized `name`, the best first.
    fn iter_candidates(
        &self,
        parent: &Path,
        name: String,
        limit: NameLimit,
    ) -> impl Iterator<Item = PathBuf> {
        let is_usable = move |path: &PathBuf| {
            let is_managed = |path: PathBuf| self.data_directory.is_managed_directory(&path);
            // If the path cannot be examined, creating it reports why.
            let metadata = fs::symlink_metadata(path).ok();
            metadata.is_none_or(|metadata| {
                metadata.is_dir() && !path.canonicalize().is_ok_and(is_managed)
            }) && !self.is_reserved(path)
                && !fold_name(path).ends_with(RETRACTED_SUFFIX)
        };
        let iter_paths = move |parent: PathBuf, name| {
            file_name::iter_directory_candidates(name, limit).map(move |name| parent.join(name))
        };
        let home = std::env::home_dir().and_then(|home| home.canonicalize().ok());
        let is_home_or_above = home
            .is_some_and(|home| parent.canonicalize().is_ok_and(|parent| home.starts_with(parent)));
        let own_directory = is_home_or_above
            .then(|| iter_paths(parent.to_owned(), HOME_SUBDIRECTORY.to_owned()).find(&is_usable))
            .flatten();
        iter_paths(own_directory.unwrap_or_else(|| parent.to_owned()), name).filter(is_usable)
    }
}

/// Returns the last component of `path` in lower case, since many file systems ignore case.
fn fold_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().to_uppercase().to_lowercase()
}

/// Returns whether `left` and `right`, which need not exist, have one name in one directory.
fn is_same_path(left: &Path, right: &Path) -> bool {
    let has_same_parent = |(left, right): (&Path, &Path)| {
        left == right
            || match (left.canonicalize(), right.canonicalize()) {
                (Ok(left), Ok(right)) => left == right,
                _ => is_same_path(left, right),
            }
    };
    fold_name(left) == fold_name(right)
        && left.parent().zip(right.parent()).is_some_and(has_same_parent)
}
