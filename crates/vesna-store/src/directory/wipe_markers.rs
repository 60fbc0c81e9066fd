//! Empty files that tell a wipe, which has no passphrase, where it may leave something.

use std::io;
use std::path::{Path, PathBuf};

use super::{DataDirectory, REQUESTS, SHARES, STATE, SUBDIRECTORIES, build_file_path};
use crate::error::IoResultExt;
use crate::file_format::HEADER_LEN;
use crate::{Error, platform};

/// The name of the marker that says that some downloads may have no record.
const UNRECORDED_DOWNLOADS: &str = "downloads.unrecorded";

/// The markers of a data directory, for the directory that replaces it.
pub struct WipeMarkers(Vec<String>);

impl WipeMarkers {
    /// Reads them without the lock of `data_directory`.
    pub fn read(data_directory: &Path) -> Self {
        let mount_names = SUBDIRECTORIES.into_iter().map(build_mount_marker_name);
        let names = mount_names.chain([UNRECORDED_DOWNLOADS.to_owned()]);
        Self(names.filter(|name| build_file_path(data_directory, name).exists()).collect())
    }

    /// Durably creates them in `target`.
    pub fn save(&self, target: &DataDirectory) -> Result<(), Error> {
        (self.0.iter().try_for_each(|name| target.create_wipe_marker(name)))
            .add_context("write in", target.path())
    }
}

impl DataDirectory {
    /// Returns whether the subdirectory `name` was a mount point, and is none now.
    pub(crate) fn is_disk_unmounted(&self, name: &str) -> bool {
        is_disk_unmounted(self.path(), name)
    }

    /// Marks each subdirectory that is a mount point. After a failure, the next call tries again.
    pub(crate) fn mark_mount_points(&self) {
        for name in SUBDIRECTORIES {
            let marker_name = build_mount_marker_name(name);
            if has_mounted_disk(self.path(), name) && !self.get_file_path(&marker_name).exists() {
                let _ = self.create_wipe_marker(&marker_name);
            }
        }
    }

    /// Durably records that the node may have saved downloads of which it has no record.
    pub fn mark_unrecorded_downloads(&self) -> Result<(), Error> {
        self.create_wipe_marker(UNRECORDED_DOWNLOADS).add_context("write in", self.path())
    }

    fn create_wipe_marker(&self, name: &str) -> io::Result<()> {
        self.replace_with(name, true, |_| Ok(()))
    }
}

/// Returns whether the node in `data_directory` was restored from a backup, or has lost its records,
/// so that a wipe may not know all of its downloads.
pub fn has_unrecorded_downloads(data_directory: &Path) -> bool {
    build_file_path(data_directory, UNRECORDED_DOWNLOADS).exists() || has_lost_state(data_directory)
}

/// Returns whether the scan cache has files, and neither the database nor an old list exists.
pub(super) fn has_lost_state(data_directory: &Path) -> bool {
    let get_path = |name| build_file_path(data_directory, name);
    get_path("index").metadata().is_ok_and(|metadata| metadata.len() > HEADER_LEN as u64)
        && [STATE, SHARES, REQUESTS].into_iter().all(|name| !get_path(name).exists())
}

/// Returns whether the subdirectory `name` of `data_directory` was a mount point, and is none now.
pub(crate) fn is_disk_unmounted(data_directory: &Path, name: &str) -> bool {
    build_file_path(data_directory, &build_mount_marker_name(name)).exists()
        && !has_mounted_disk(data_directory, name)
}

/// Returns the subdirectories of `data_directory` that are mount points. A wipe can neither see nor
/// delete what was stored there while the disk was not mounted.
pub fn list_covered_directories(data_directory: &Path) -> Vec<PathBuf> {
    let names = SUBDIRECTORIES.into_iter().filter(|name| has_mounted_disk(data_directory, name));
    names.map(|name| data_directory.join(name)).collect()
}

fn has_mounted_disk(data_directory: &Path, name: &str) -> bool {
    data_directory
        .join(name)
        .canonicalize()
        .is_ok_and(|path| platform::is_mount_point(&path) || platform::is_mount_root(&path))
}

fn build_mount_marker_name(subdirectory_name: &str) -> String {
    format!("{subdirectory_name}.mounted")
}
