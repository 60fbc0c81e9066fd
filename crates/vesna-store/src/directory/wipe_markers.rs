//! Empty files that tell a wipe, which has no passphrase, where it may leave something.

use std::io;
use std::path::Path;

use super::{DataDirectory, SUBDIRECTORIES, build_file_path};
use crate::platform;

/// The name of the marker that says that some downloads may have no record.
const UNRECORDED_DOWNLOADS: &str = "downloads.unrecorded";

impl DataDirectory {
    /// Marks each subdirectory that is a mount point. After a failure, the next call tries again.
    pub(crate) fn mark_mount_points(&self) {
        for name in SUBDIRECTORIES {
            let marker_name = build_mount_marker_name(name);
            if !self.get_file_path(&marker_name).exists() && has_mounted_disk(self.path(), name) {
                let _ = self.create_wipe_marker(&marker_name);
            }
        }
    }

    /// Durably records that the node may have saved downloads of which it has no record.
    pub(crate) fn mark_unrecorded_downloads(&self) -> io::Result<()> {
        self.create_wipe_marker(UNRECORDED_DOWNLOADS)
    }

    /// Gives `target` the markers of this directory.
    pub(super) fn copy_wipe_markers(&self, target: &Self) -> io::Result<()> {
        let names = SUBDIRECTORIES.map(build_mount_marker_name);
        (names.iter().map(String::as_str).chain([UNRECORDED_DOWNLOADS]))
            .filter(|name| self.get_file_path(name).exists())
            .try_for_each(|name| target.create_wipe_marker(name))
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

fn has_mounted_disk(data_directory: &Path, name: &str) -> bool {
    data_directory.join(name).canonicalize().is_ok_and(|path| platform::is_mount_point(&path))
}

fn build_mount_marker_name(subdirectory_name: &str) -> String {
    format!("{subdirectory_name}.mounted")
}
