//! Finds the files of the recorded downloads on disk, for Delete and for the wipe.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use super::Library;
use super::restrictions::{DownloadRecord, Restrictions, decode_restrictions};
use crate::directory::RESTRICTIONS;
use crate::{DetachedDocument, Error, RecordedFile, RecordedFileList};

/// The records of the downloads in memory, to be decoded after a wipe has destroyed their file.
pub struct DetachedDownloads(Option<DetachedDocument>);

impl DetachedDownloads {
    /// Reads the records without the lock of `data_directory`.
    pub fn read(data_directory: &Path) -> Result<Self, Error> {
        DetachedDocument::read(data_directory, RESTRICTIONS).map(Self)
    }

    /// Returns the saved files. There are none if only an earlier release has run in the directory.
    pub fn decode(&self, passphrase: Option<&str>) -> Result<RecordedFileList, Error> {
        let Some(document) = &self.0 else { return Ok(RecordedFileList::default()) };
        document.decode_with(passphrase, |content, cipher, path| {
            if super::migration::is_old_index(content, &path) {
                return Ok(RecordedFileList::default());
            }
            let list_files = prepare_file_list(&decode_restrictions(content, cipher, &path)?.0);
            Ok(list_files())
        })
    }
}

impl Library {
    /// Returns every recorded download, with what the disk now says of it.
    pub fn list_recorded_files(&self) -> RecordedFileList {
        let list_files = prepare_file_list(&self.index.restrictions.read());
        list_files()
    }

    /// Returns the download that was saved as `path`, with what the disk now says of it.
    pub(crate) fn find_recorded_file(&self, path: &Path) -> Option<RecordedFile> {
        self.find_record(path).map(|(path, record)| record.to_recorded_file(&path))
    }
}

impl DownloadRecord {
    fn to_recorded_file(&self, path: &OsStr) -> RecordedFile {
        let is_disk_absent = !Path::new(path).exists() && self.is_disk_absent(Path::new(path));
        RecordedFile { file: self.to_saved_file(), is_disk_absent }
    }
}

/// Returns a function that looks for every download on disk, and needs no lock on `restrictions`.
fn prepare_file_list(restrictions: &Restrictions) -> impl FnOnce() -> RecordedFileList + use<> {
    let (records, mut tombstones) = (restrictions.list_downloads(), restrictions.copy_tombstones());
    move || {
        let mut files = BTreeMap::new();
        for (path, record) in records {
            let recorded = record.to_recorded_file(&path);
            if recorded.is_disk_absent || Path::new(&path).exists() {
                files.insert(PathBuf::from(&*path), recorded);
            } else {
                tombstones.insert(&path, &record);
            }
        }
        for (path, (key, file)) in tombstones.find_files() {
            tombstones.remove(key);
            files.entry(path).or_insert(RecordedFile { file, is_disk_absent: false });
        }
        RecordedFileList {
            files: files.into_values().collect(),
            missing_count: tombstones.len() as u64,
        }
    }
}
