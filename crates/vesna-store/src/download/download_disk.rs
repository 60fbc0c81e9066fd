//! Remembers on which disk the download directory is, so that nothing is saved below its empty mount point.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::mount_point::{check_mount_point, find_mount_point};
use crate::{Changeset, DataDirectory, Error, Table};

/// It has no row while the download directory is on the root's disk, or on that of the data directory.
const DOWNLOAD_DISK: Table<(), Location> = Table::new("download_disk");

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Location {
    /// The setting `download_directory`.
    #[serde(with = "crate::path_format")]
    directory: PathBuf,
    #[serde(with = "crate::path_format")]
    mount_point: PathBuf,
}

pub(super) struct DownloadDisk {
    data_directory: DataDirectory,
    /// It is not locked during any I/O.
    location: Mutex<Option<Location>>,
    /// What the database has. It is locked during an update.
    stored_location: Mutex<Option<Location>>,
}

impl DownloadDisk {
    pub(super) fn load(data_directory: DataDirectory) -> Result<Self, Error> {
        let location = data_directory.get_row(DOWNLOAD_DISK, &())?;
        Ok(Self {
            data_directory,
            location: location.clone().into(),
            stored_location: location.into(),
        })
    }

    /// Records where the download `directory` is mounted, unless its known disk is absent. It reads
    /// the disk. After a failed commit, the next call tries again.
    pub(super) fn update_location(&self, directory: &Path) {
        let mut stored_location = self.stored_location.lock();
        let existing = directory.ancestors().find_map(|path| path.canonicalize().ok());
        let mount_point = (existing.as_deref().and_then(find_mount_point))
            .filter(|path| !self.data_directory.path().starts_with(path));
        // While a disk is absent, its mount point is on the disk above it.
        let known = self.location.lock().clone().filter(|known| {
            known.directory == directory
                && mount_point.as_ref().is_none_or(|path| known.mount_point.starts_with(path))
        });
        let location = known
            .or_else(|| Some(Location { directory: directory.into(), mount_point: mount_point? }));
        self.location.lock().clone_from(&location);
        if *stored_location != location {
            let mut changes = Changeset::default();
            changes.set(DOWNLOAD_DISK, &(), location.as_ref());
            if self.data_directory.commit(changes).is_ok() {
                *stored_location = location;
            }
        }
    }

    /// Fails if `path` is on the download directory's disk, and that is absent.
    pub(super) fn check_presence(&self, path: &Path) -> Result<(), Error> {
        let mount_point = self.location.lock().as_ref().map(|known| known.mount_point.clone());
        check_mount_point(mount_point.as_deref(), path)
    }
}
