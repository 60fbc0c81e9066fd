//! The files of completed downloads.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use vesna_downloads::{RETRACTED_SUFFIX, SavedFile};
use vesna_proto::ContentHash;

use crate::error::IoResultExt;
use crate::library::predates_all_downloads;
use crate::{Error, ExpectedContent, platform};

/// The files that downloads have saved, as a search of the disks has found them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RecordedFileList {
    /// Those that exist, or may exist on an absent disk.
    pub files: Vec<RecordedFile>,
    /// How many others the user has deleted by hand, or moved beyond the search.
    #[serde(default)]
    pub missing_count: u64,
}

/// A file that a download has saved, whether or not the list of downloads still has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedFile {
    /// Where it was saved.
    #[serde(flatten)]
    pub file: SavedFile,
    /// Whether it may still exist on a disk that is absent or unreadable.
    pub is_disk_absent: bool,
    /// Whether it is a file of the user's, which a request has found at its destination.
    pub is_own: bool,
    /// Whether it may be the user's own even if it has the content.
    #[serde(default)]
    pub is_origin_unknown: bool,
    /// What it must contain, unless that is unknown.
    pub content: Option<ExpectedContent>,
}

impl RecordedFile {
    /// Describes `file`, a download of `hash` of which the library has no record. That is expected
    /// only if `is_from_earlier_release`.
    pub fn examine(file: SavedFile, hash: ContentHash, is_from_earlier_release: bool) -> Self {
        let output_directory = file.path.ancestors().nth(1 + file.directory_count);
        let is_disk_absent = output_directory.is_some_and(|path| !path.exists());
        let is_origin_unknown = !is_from_earlier_release || predates_all_downloads(&file.path);
        Self {
            file,
            is_disk_absent,
            is_own: false,
            is_origin_unknown,
            content: Some(ExpectedContent::from_hash(hash)),
        }
    }

    /// Durably deletes the file, and those of its own directories that become empty.
    ///
    /// A file with other content or of unknown origin may be the user's own, so it is an error and
    /// stays. The caller must skip a file that [`Self::is_own`].
    pub fn delete(&self, is_cancelled: impl Fn() -> bool) -> Result<(), Error> {
        let SavedFile { path, size, .. } = self.file.clone();
        let matches_file = |content: ExpectedContent| {
            content.matches_file(&path, size, is_cancelled).add_context("read", &path)
        };
        match fs::symlink_metadata(&path) {
            Err(_) if self.is_disk_absent => Err(Error::DownloadDiskAbsent { path }),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                remove_empty_directories(&self.file)
            }
            Err(cause) => Err(cause).add_context("delete", &path),
            Ok(_) if !self.content.map_or(Ok(self.is_origin_unknown), matches_file)? => {
                Err(Error::DownloadChanged { path })
            }
            Ok(_) if self.is_origin_unknown => Err(Error::DownloadOriginUnknown { path }),
            Ok(_) => delete_saved_file(&self.file),
        }
    }
}

/// Durably deletes `file` whatever its content, and those of its own directories that become empty.
pub(super) fn delete_saved_file(file: &SavedFile) -> Result<(), Error> {
    fs::remove_file(&file.path).allow_missing().add_context("delete", &file.path)?;
    remove_empty_directories(file)
}

/// Durably removes the empty directories above `file` that were created for it.
pub(super) fn remove_empty_directories(file: &SavedFile) -> Result<(), Error> {
    let path = file.path.as_path();
    let directories = path.ancestors().skip(1).take(file.directory_count);
    let root = directories.clone().last();
    // A retraction leaves an empty share. A directory that has not changed since may be the user's.
    let emptied = root.and_then(|root| find_later_sibling(root, fs::Metadata::modified));
    let topmost = directories.take_while(|directory| fs::remove_dir(directory).is_ok()).last();
    let _ = emptied.filter(|_| topmost == root).map(fs::remove_dir);
    // Another deletion may have removed the parent, and flushes that itself.
    platform::sync_parent(topmost.unwrap_or(path)).allow_missing().add_context("delete", path)?;
    Ok(())
}

/// Returns the collection's directory beside `retracted_directory`, unless the time that `get_time`
/// selects is before the creation of that.
pub(crate) fn find_later_sibling(
    retracted_directory: &Path,
    get_time: fn(&fs::Metadata) -> io::Result<SystemTime>,
) -> Option<PathBuf> {
    let name = retracted_directory.file_name()?.to_str()?.strip_suffix(RETRACTED_SUFFIX)?;
    let directory = retracted_directory.with_file_name(Path::new(name).file_name()?);
    let time = directory.metadata().and_then(|metadata| get_time(&metadata));
    let retraction_time = retracted_directory.metadata().and_then(|metadata| metadata.created());
    (time.ok() >= retraction_time.ok()).then_some(directory)
}
