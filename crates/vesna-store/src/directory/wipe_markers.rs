//! Empty files that tell a wipe, which has no passphrase, where it may leave something.

use std::io;
use std::path::{Path, PathBuf};

use super::{DataDirectory, IDENTITY, SUBDIRECTORIES, build_file_path};
use crate::error::IoResultExt;
use crate::{Error, platform};

/// The name of the marker that says that some downloads may have no record.
const UNRECORDED_DOWNLOADS: &str = "downloads.unrecorded";

/// The name of the marker that says that the subdirectories' markers are complete. Release 0.2.0 and
/// earlier ones wrote none, and may have left files below any mount point.
const CHECKED_MOUNTS: &str = "mounts.checked";

/// The markers of a data directory, for the directory that replaces it.
pub struct WipeMarkers(Vec<String>);

impl WipeMarkers {
    /// Reads them without the lock of `data_directory`.
    pub fn read(data_directory: &Path) -> Self {
        let names = (SUBDIRECTORIES.into_iter())
            .flat_map(|name| {
                let unmount_names =
                    [false, true].map(|is_link| build_unmount_marker_name(name, is_link));
                unmount_names.into_iter().chain([build_mount_marker_name(name)])
            })
            .chain([UNRECORDED_DOWNLOADS.to_owned()])
            .filter(|name| build_file_path(data_directory, name).exists());
        Self(names.chain(list_upgrade_markers(data_directory)).collect())
    }

    /// Durably creates them in `target`.
    pub fn save(&self, target: &DataDirectory) -> Result<(), Error> {
        (self.0.iter().try_for_each(|name| target.create_wipe_marker(name)))
            .add_context("write in", target.path())
    }
}

impl DataDirectory {
    /// Marks each subdirectory that is a mount point, and each that is in use without its disk or has
    /// files that a later mount would hide.
    /// After a failure, the next call tries again.
    pub(crate) fn mark_mount_points(&self) {
        if !self.get_file_path(CHECKED_MOUNTS).exists()
            && WipeMarkers(list_upgrade_markers(self.path())).save(self).is_ok()
        {
            self.mark_checked_mounts();
        }
        for name in SUBDIRECTORIES {
            let marker_name = if has_mounted_disk(self.path(), name) {
                build_mount_marker_name(name)
            } else if is_disk_unmounted(self.path(), name) || has_entries(&self.path().join(name)) {
                select_unmount_marker_name(self.path(), name)
            } else {
                continue;
            };
            if !self.get_file_path(&marker_name).exists() {
                let _ = self.create_wipe_marker(&marker_name);
            }
        }
    }

    /// Records that no disk hides files without a marker. After a failure, a wipe names every mount.
    pub(super) fn mark_checked_mounts(&self) {
        let _ = self.create_wipe_marker(CHECKED_MOUNTS);
    }

    /// Durably records that the node may have saved downloads of which it has no record.
    pub(crate) fn mark_unrecorded_downloads(&self) -> io::Result<()> {
        self.create_wipe_marker(UNRECORDED_DOWNLOADS)
    }

    fn create_wipe_marker(&self, name: &str) -> io::Result<()> {
        self.replace_with(name, true, |_| Ok(()))
    }
}

/// Returns whether the node in `data_directory` was restored from a backup, or has lost its records,
/// so that a wipe may not know all of its downloads.
pub fn has_unrecorded_downloads(data_directory: &Path) -> bool {
    build_file_path(data_directory, UNRECORDED_DOWNLOADS).exists()
}

/// Returns whether the subdirectory `name` of `data_directory` was a mount point, and is none now.
pub(super) fn is_disk_unmounted(data_directory: &Path, name: &str) -> bool {
    build_file_path(data_directory, &build_mount_marker_name(name)).exists()
        && !has_mounted_disk(data_directory, name)
}

/// Returns the mount points in `data_directory` that the node may have used without their disks.
/// A wipe cannot reach the files that a mounted disk hides.
pub fn list_covered_directories(data_directory: &Path) -> Vec<PathBuf> {
    let is_unchecked = has_unchecked_mounts(data_directory);
    (SUBDIRECTORIES.into_iter())
        .filter(|name| {
            let marker_name = select_unmount_marker_name(data_directory, name);
            is_unchecked || build_file_path(data_directory, &marker_name).exists()
        })
        .filter(|name| has_mounted_disk(data_directory, name))
        .map(|name| data_directory.join(name))
        .collect()
}

/// Returns whether `data_directory` has a node of a release that wrote no markers.
fn has_unchecked_mounts(data_directory: &Path) -> bool {
    build_file_path(data_directory, IDENTITY).exists()
        && !build_file_path(data_directory, CHECKED_MOUNTS).exists()
}

/// Returns the names of the markers for the mount points that such a release may have used.
fn list_upgrade_markers(data_directory: &Path) -> Vec<String> {
    (SUBDIRECTORIES.into_iter())
        .filter(|name| {
            has_unchecked_mounts(data_directory) && has_mounted_disk(data_directory, name)
        })
        .map(|name| select_unmount_marker_name(data_directory, name))
        .collect()
}

fn has_mounted_disk(data_directory: &Path, name: &str) -> bool {
    data_directory
        .join(name)
        .canonicalize()
        .is_ok_and(|path| platform::is_mount_point(&path) || platform::is_mount_root(&path))
}

fn has_entries(directory: &Path) -> bool {
    directory.read_dir().is_ok_and(|mut entries| entries.next().is_some())
}

fn build_mount_marker_name(subdirectory_name: &str) -> String {
    format!("{subdirectory_name}.mounted")
}

/// A link has a marker of its own, since its target hides no file of the directory that it replaced.
fn select_unmount_marker_name(data_directory: &Path, subdirectory_name: &str) -> String {
    build_unmount_marker_name(
        subdirectory_name,
        data_directory.join(subdirectory_name).is_symlink(),
    )
}

fn build_unmount_marker_name(subdirectory_name: &str, is_link: bool) -> String {
    format!("{subdirectory_name}{}.unmounted", if is_link { ".target" } else { "" })
}
