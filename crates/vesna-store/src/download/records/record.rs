//! The stored record of one download.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_downloads::{Presence, SavedFile, SeriesId};
use vesna_proto::ContentHash;

use super::download_stat::ObservedFile;
use super::{DownloadStat, get_unix_time};
use crate::download::mount_point::{check_mount_point, find_mount_point};

/// For how many days of [`DayCount`] a tombstone, or a record on an absent disk, is kept.
const RETENTION_DAY_COUNT: u32 = 90;

/// The value of [`super::DOWNLOADS`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DownloadRecord {
    /// The downloaded content.
    pub hash: ContentHash,
    /// In bytes.
    pub size: u64,
    /// How the file came to its path.
    pub origin: DownloadOrigin,
    /// The number of directories above the file that are below the one that the user chose.
    pub directory_count: usize,
    /// How many of those the node created.
    pub created_directory_count: usize,
    /// Whether the node created the directory that the user chose.
    pub is_output_created: bool,
    /// When the file was created, by the clock of its file system, in nanoseconds since the Unix
    /// epoch. A file with another creation time is another file.
    pub created_ns: u64,
    /// In seconds since the Unix epoch.
    pub saved_at_unix_s: u64,
    /// The metadata with which the file last had `hash`.
    pub verified_stat: Option<DownloadStat>,
    /// The path by which the library knows the file, if that of the record has a symbolic link.
    #[serde(with = "crate::path_format::optional")]
    pub canonical_path: Option<PathBuf>,
    /// Where the file's disk was mounted, unless that is the root.
    #[serde(with = "crate::path_format::optional")]
    pub mount_point: Option<PathBuf>,
    /// For how long that disk has been absent.
    pub absence: Option<DayCount>,
    /// The series of the collection that the file belongs to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series_id: Option<SeriesId>,
    /// Where the node is about to move the file, or was interrupted while it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rename: Option<Box<Rename>>,
}

/// See [`DownloadRecord::rename`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rename {
    /// Relative to the directory that the user chose.
    #[serde(with = "crate::path_format")]
    pub(super) path: PathBuf,
    /// The [`DownloadRecord::created_directory_count`] of `path`.
    pub(super) created_directory_count: usize,
}

/// How the file of a download came to its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DownloadOrigin {
    /// The node is about to create it, or was interrupted while it did.
    Pending,
    /// The node created it.
    Created,
    /// It was there before its request. It is the user's own, and is never deleted.
    Found,
    /// Nothing proves that the node created it, so deleting it needs a confirmation.
    Unproven,
}

/// Counts the calendar days on which the node has run. A step of the clock adds one at most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayCount {
    count: u32,
    /// The last day that was counted, since the Unix epoch.
    unix_day: u64,
}

impl DayCount {
    /// Returns the count that has `count` days, with today.
    pub fn new(count: u32) -> Self {
        Self { count, unix_day: get_unix_time() / 86_400 }
    }

    /// Returns the count with today, or `None` once the retention has ended.
    pub(super) fn add_today(self) -> Option<Self> {
        let next = Self::new(self.count + 1);
        if next.unix_day == self.unix_day {
            return Some(self);
        }
        (next.count <= RETENTION_DAY_COUNT).then_some(next)
    }
}

impl DownloadRecord {
    /// Describes `file`, which has `hash` in `state`. Its directory must exist.
    pub(super) fn new(
        file: &SavedFile,
        hash: ContentHash,
        origin: DownloadOrigin,
        state: ObservedFile,
    ) -> Self {
        let mut record = Self {
            hash,
            size: state.stat.size,
            origin,
            directory_count: file.directory_count,
            created_directory_count: 0,
            is_output_created: false,
            created_ns: state.created_ns,
            saved_at_unix_s: get_unix_time(),
            verified_stat: None,
            canonical_path: None,
            mount_point: None,
            absence: None,
            series_id: None,
            rename: None,
        };
        record.set_verified(&file.path, state);
        record
    }

    /// Records that the file at `path` has the hash in `state`.
    pub(super) fn set_verified(&mut self, path: &Path, state: ObservedFile) {
        let canonical_path = resolve_parent(path);
        self.check_origin(state);
        self.verified_stat = Some(state.stat);
        self.mount_point = find_mount_point(canonical_path.parent().unwrap_or(path));
        self.canonical_path = Some(canonical_path).filter(|canonical| canonical != path);
        self.absence = None;
    }

    /// Makes the record unproven for good if the file in `state` is. Call it before each change of
    /// `verified_stat`.
    pub(super) fn check_origin(&mut self, state: ObservedFile) {
        if self.is_unproven(state) {
            self.origin = DownloadOrigin::Unproven;
        }
    }

    pub(super) fn is_pending(&self) -> bool {
        self.origin == DownloadOrigin::Pending
    }

    /// Returns whether the file in `state` may be the user's own, even if it has the hash: it
    /// is not the file that the node created, or another program has written it since.
    pub(super) fn is_unproven(&self, state: ObservedFile) -> bool {
        match self.origin {
            DownloadOrigin::Pending | DownloadOrigin::Created => {
                state.created_ns != self.created_ns
                    || self
                        .verified_stat
                        .is_some_and(|old| old.modified_ns != state.stat.modified_ns)
            }
            DownloadOrigin::Found => false,
            DownloadOrigin::Unproven => true,
        }
    }

    /// Returns the state of the regular file at `path`, or else why there is none.
    pub(super) fn read_state(&self, path: &Path) -> Result<ObservedFile, Presence> {
        match ObservedFile::read(path) {
            Ok(state) => state.ok_or(Presence::Altered),
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
                    && self.get_output_directory(path).is_dir()
                    && check_mount_point(self.mount_point.as_deref(), path).is_ok() =>
            {
                Err(Presence::Gone)
            }
            Err(_) => Err(Presence::DiskAbsent),
        }
    }

    /// Returns the directory that the user chose for the download at `path`.
    pub(super) fn get_output_directory<'a>(&self, path: &'a Path) -> &'a Path {
        path.ancestors().take(2 + self.directory_count).last().unwrap_or(path)
    }

    /// Returns the path and the record that the download at `path` has after its rename.
    pub(super) fn apply_rename(&self, path: &Path) -> Option<(PathBuf, Self)> {
        let rename = self.rename.as_ref()?;
        let new_path = self.get_output_directory(path).join(&rename.path);
        let record = Self {
            directory_count: rename.path.iter().count() - 1,
            created_directory_count: rename.created_directory_count,
            canonical_path: Some(resolve_parent(&new_path)).filter(|own| *own != new_path),
            verified_stat: None,
            rename: None,
            ..self.clone()
        };
        Some((new_path, record))
    }

    /// Returns the result of [`Self::apply_rename`] if the disk shows that the rename has happened.
    pub(super) fn find_renamed_file(&self, path: &Path) -> Option<(PathBuf, Self)> {
        let has_moved = |(new_path, _): &(PathBuf, Self)| {
            self.read_state(path).err() == Some(Presence::Gone) && new_path.is_file()
        };
        self.apply_rename(path).filter(has_moved)
    }

    /// Returns the topmost directory below that one which the node created for `path`.
    pub(super) fn get_created_directory<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        path.ancestors().skip(1).take(self.created_directory_count).last()
    }

    pub(super) fn to_saved_file(&self, path: &Path) -> SavedFile {
        SavedFile { path: path.to_owned(), size: self.size, directory_count: self.directory_count }
    }
}

/// Returns `path` with a canonical parent, or unchanged if that does not exist.
pub(super) fn resolve_parent(path: &Path) -> PathBuf {
    let resolve = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    resolve().unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_of_the_clock_counts_as_one_day() {
        let today = DayCount::new(RETENTION_DAY_COUNT - 1);
        assert_eq!(today.add_today(), Some(today));
        for unix_day in [0, today.unix_day - 1, today.unix_day + 1000] {
            let last_day = DayCount { unix_day, ..today }.add_today().unwrap();
            assert_eq!(last_day.count, RETENTION_DAY_COUNT);
            assert_eq!(DayCount { unix_day, ..last_day }.add_today(), None);
        }
    }
}
