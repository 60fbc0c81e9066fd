//! Hidden files that the node writes outside its data directory, such as a copy of a download on
//! its way to another file system.
//!
//! Each is recorded before it is created, so that the next start or a wipe deletes what a crash has
//! left. A wipe has no passphrase, so a record is not encrypted. It names only the directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::TempPath;

use super::{DataDirectory, list_content_files};
use crate::atomic_file::{WriteMode, write_file};
use crate::cipher::generate_bytes;
use crate::error::IoResultExt;
use crate::platform;

/// The subdirectory with the records.
const RECORD_DIRECTORY: &str = "temporary";

/// The path of a temporary file. Dropping it deletes the file, and then its record.
pub(crate) struct TemporaryPath {
    pub(crate) path: TempPath,
    _record_path: TempPath,
}

impl DataDirectory {
    /// Creates a hidden file with a random name in `directory`, which must be valid Unicode.
    pub(crate) fn create_temporary_file(
        &self,
        directory: &Path,
    ) -> io::Result<(File, TemporaryPath)> {
        let (path, record_path) = record_temporary_path(self.path(), directory)?;
        let file = File::create_new(&path)?;
        Ok((
            file,
            TemporaryPath { path: TempPath::try_from_path(path)?, _record_path: record_path },
        ))
    }
}

/// Creates the absolute `path` with `write_content`, unless it exists. If the process is killed,
/// the next start or a wipe of `data_directory` deletes the partial file.
pub fn create_recorded_file(
    data_directory: &Path,
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    let (temporary_path, record_path) = record_temporary_path(data_directory, directory)?;
    // The node must be able to use what an administrator's command has created.
    #[cfg(unix)]
    for owned_path in record_path.ancestors().take(2) {
        use std::os::unix::fs::{MetadataExt, lchown};
        let _ = lchown(owned_path, Some(fs::metadata(data_directory)?.uid()), None);
    }
    let result = write_file(path, &temporary_path, WriteMode::Create, write_content);
    drop(record_path);
    result
}

/// Returns a random hidden path in `directory`, and the path of its durable record.
fn record_temporary_path(
    data_directory: &Path,
    directory: &Path,
) -> io::Result<(PathBuf, TempPath)> {
    let name = hex::encode(generate_bytes::<32>()?);
    let record_directory = data_directory.join(RECORD_DIRECTORY);
    platform::create_durable_directory(&record_directory)?;
    let record_path = TempPath::try_from_path(record_directory.join(&name))?;
    let mut record = platform::build_private_options().open(&record_path)?;
    record.write_all(&serde_json::to_vec(directory)?)?;
    record.sync_all()?;
    platform::sync_parent(&record_path)?;
    Ok((build_temporary_path(directory, &name), record_path))
}

/// Deletes the recorded files of a data directory that no node uses. The record of a file whose
/// directory is absent, as on an unmounted disk, stays for the next call, unless this is a wipe.
pub(super) fn delete_recorded_files(data_directory: &Path) {
    let record_directory = data_directory.join(RECORD_DIRECTORY);
    let is_wipe = super::lock::has_wipe_mark(data_directory);
    for record_path in list_content_files(&record_directory) {
        let name = record_path.file_name().unwrap_or_default().to_string_lossy();
        // A record that is incomplete has no file yet.
        let is_resolved = read_record(&record_path).is_none_or(|directory| {
            let result = fs::remove_file(build_temporary_path(&directory, &name));
            result.allow_missing().is_ok() && directory.is_dir()
        });
        if is_resolved || is_wipe {
            let _ = fs::remove_file(&record_path);
        }
    }
    let _ = fs::remove_dir(record_directory);
}

/// Returns the recorded files whose directory is absent.
pub(super) fn list_unreachable_files(data_directory: &Path) -> impl Iterator<Item = PathBuf> {
    list_content_files(&data_directory.join(RECORD_DIRECTORY)).filter_map(|record_path| {
        let directory = read_record(&record_path).filter(|directory| !directory.is_dir())?;
        Some(build_temporary_path(&directory, record_path.file_name()?.to_str()?))
    })
}

/// Returns the directory that the record at `path` names.
fn read_record(path: &Path) -> Option<PathBuf> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn build_temporary_path(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!(".vesna-{name}.part"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{IDENTITY, wipe};

    #[test]
    fn file_left_by_a_crash_is_deleted_by_the_next_start_or_a_wipe() {
        let [root, destination] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let count_files = || fs::read_dir(destination.path()).unwrap().count();
        let crash_during_copy = |directory: DataDirectory| {
            let (_, path) = directory.create_temporary_file(destination.path()).unwrap();
            std::mem::forget(path);
            assert_eq!(count_files(), 1);
        };
        let directory = DataDirectory::create(root.path(), Some("passphrase")).unwrap();
        directory.save(IDENTITY, "identity").unwrap();
        crash_during_copy(directory);
        let directory = DataDirectory::open(root.path(), Some("passphrase")).unwrap();
        assert_eq!(count_files(), 0);
        crash_during_copy(directory);
        wipe(root.path()).unwrap();
        assert_eq!((count_files(), fs::read_dir(root.path()).unwrap().count()), (0, 0));
    }
}
