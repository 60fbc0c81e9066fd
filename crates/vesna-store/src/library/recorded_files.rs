//! Finds the files of the recorded downloads on disk, for Delete and for the wipe.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use super::Library;
use super::downloads::Origin;
use super::entry::{Stamp, find_absent_mount_point};
use super::fingerprint::FingerprintKey;
use super::index::INDEX;
use super::migration::{OldIndex, is_old_index};
use super::policy::{self, Rules};
use super::restrictions::{DownloadRecord, Restrictions, decode_restrictions};
use super::saved_version::predates_first_release;
use crate::directory::{Format, HEADER_LEN, RESTRICTIONS, build_file_path};
use crate::{DetachedDocument, Error, RecordedFile, RecordedFileList};

/// The records of the downloads in memory, to be decoded after a wipe has destroyed their file.
pub struct DetachedDownloads {
    restrictions: Option<DetachedDocument>,
    /// They say whether `restrictions` must exist in the current format.
    shares: Result<Option<DetachedDocument>, Error>,
    restrictions_path: PathBuf,
    /// The index, if it has a format that marks downloads.
    old_index: Option<DetachedDocument>,
}

impl DetachedDownloads {
    /// Reads the records without the lock of `data_directory`.
    pub fn read(data_directory: &Path) -> Result<Self, Error> {
        Ok(Self {
            restrictions: DetachedDocument::read(data_directory, RESTRICTIONS)?,
            shares: DetachedDocument::read(data_directory, policy::FORMAT),
            restrictions_path: build_file_path(data_directory, RESTRICTIONS),
            old_index: read_old_index(data_directory),
        })
    }

    /// Returns the canonical paths at which the index of an earlier release shows a file that may be
    /// the user's own. A damaged index shows none.
    pub fn list_possible_originals(
        &self,
        passphrase: Option<&str>,
    ) -> Result<HashSet<PathBuf>, Error> {
        let Some(document) = &self.old_index else { return Ok(HashSet::new()) };
        document.decode_with(passphrase, |content, cipher, path| {
            let (version, body) = Format::INDEX.split_header(content, &path)?;
            Ok(OldIndex::decode(version, body, INDEX, cipher).list_possible_originals())
        })
    }

    /// Returns the saved files, or `None` if only an earlier release has run in the directory.
    /// `found_paths` are those of [`Library::record_found_files`], or `None` if any may be one.
    pub fn decode(
        &self,
        passphrase: Option<&str>,
        found_paths: Option<&[PathBuf]>,
    ) -> Result<Option<RecordedFileList>, Error> {
        let decode_rules = || match &self.shares {
            Ok(Some(shares)) => shares.decode(passphrase),
            Ok(None) => Ok(Rules::default()),
            // Only the shares could show that the unreadable restrictions are no damage.
            Err(_) => Err(Error::Damaged { path: self.restrictions_path.clone() }),
        };
        let Some(document) = &self.restrictions else {
            return match decode_rules()?.withdrawals {
                Some(_) => Ok(None),
                None => Err(Error::Damaged { path: self.restrictions_path.clone() }),
            };
        };
        document.decode_with(passphrase, |content, cipher, path| {
            let mut restrictions = match decode_restrictions(content, cipher, &path) {
                Err(_) if is_old_index(content, &path, &decode_rules()?) => return Ok(None),
                result => result?.0,
            };
            let records = restrictions.list_downloads();
            let all_paths = Vec::from_iter(records.iter().map(|(path, _)| PathBuf::from(path)));
            found_paths
                .unwrap_or(&all_paths)
                .iter()
                .for_each(|path| record_found_file(&mut restrictions, path));
            let list_files = prepare_file_list(&restrictions);
            Ok(Some(list_files()))
        })
    }
}

impl Library {
    /// Durably records that requests of an earlier release have found the files at `paths`.
    pub fn record_found_files(&self, paths: &[PathBuf]) -> Result<(), Error> {
        if paths.is_empty() {
            return Ok(());
        }
        let mut transaction = self.begin_transaction();
        for path in paths {
            self.index.update_restrictions(path.as_os_str(), None, |restrictions| {
                record_found_file(restrictions, path)
            });
        }
        transaction.save_choices()
    }

    /// Returns every recorded download, with what the disk now says of it.
    pub fn list_recorded_files(&self) -> RecordedFileList {
        let list_files = prepare_file_list(&self.index.restrictions.read());
        list_files()
    }

    /// Returns whether the disk of the absent download at `path` is mounted and readable, as after
    /// the deletion of its output directory.
    pub fn has_download_disk(&self, path: &Path) -> bool {
        self.find_record(path).is_some_and(|(path, record)| {
            let path = Path::new(&path);
            path.try_exists().is_ok() && find_absent_mount_point(path, record.device).is_none()
        })
    }

    /// Returns the download that was saved as `path`, with what the disk now says of it.
    pub(crate) fn find_recorded_file(&self, path: &Path) -> Option<RecordedFile> {
        let key = self.index.restrictions.read().key();
        self.find_record(path).map(|(path, record)| record.to_recorded_file(&path, key))
    }
}

impl DownloadRecord {
    fn to_recorded_file(&self, path: &OsStr, key: FingerprintKey) -> RecordedFile {
        let is_disk_absent = !Path::new(path).exists() && self.is_disk_absent(Path::new(path));
        let content = Some(self.to_expected_content(key));
        let (is_own, is_origin_unknown) = (self.is_own(), self.is_origin_unknown(path, key));
        RecordedFile {
            file: self.to_saved_file(),
            is_disk_absent,
            is_own,
            is_origin_unknown,
            content,
        }
    }
}

/// Reads the index in `data_directory` if it has version 1 or 2. A current one would only delay a wipe.
fn read_old_index(data_directory: &Path) -> Option<DetachedDocument> {
    let (path, mut header) = (build_file_path(data_directory, INDEX), [0; HEADER_LEN]);
    File::open(&path).ok()?.read_exact(&mut header).ok()?;
    Format::INDEX.split_header(&header, &path).ok().filter(|&(version, _)| version <= 2)?;
    DetachedDocument::read(data_directory, INDEX).ok()?
}

/// A record with a completion stays, since that has created the file which a later request found.
fn record_found_file(restrictions: &mut Restrictions, path: &Path) {
    if let Some((path, record)) = restrictions.find_download(path.as_os_str())
        && record.origin == Origin::Imported
    {
        restrictions.update_download(&path, |record| record.origin = Origin::Unknown);
    }
}

/// Returns whether the file at `path` is too old for any release to have saved it.
pub(crate) fn predates_all_downloads(path: &Path) -> bool {
    Stamp::read(path).is_some_and(predates_first_release)
}

/// Returns a function that looks for every download on disk, and needs no lock on `restrictions`.
fn prepare_file_list(restrictions: &Restrictions) -> impl FnOnce() -> RecordedFileList + use<> {
    let (records, mut tombstones) = (restrictions.list_downloads(), restrictions.copy_tombstones());
    let key = restrictions.key();
    move || {
        let (mut files, mut replaced_keys) = (BTreeMap::new(), HashMap::new());
        for (path, record) in records {
            let recorded = record.to_recorded_file(&path, key);
            let is_listed = recorded.is_disk_absent || Path::new(&path).exists();
            if record.has_created_file()
                && (!is_listed || (!recorded.is_disk_absent && record.is_displaced(&path, key)))
            {
                let tombstone_key = tombstones.insert(&path, &record);
                replaced_keys.extend(is_listed.then(|| (PathBuf::from(&*path), tombstone_key)));
            }
            if is_listed {
                files.insert(PathBuf::from(&*path), recorded);
            }
        }
        for (path, (tombstone_key, mut recorded)) in tombstones.find_files() {
            tombstones.remove(tombstone_key);
            // A record has the time of its completion, which its tombstone lacks.
            if replaced_keys.get(&path) == Some(&tombstone_key) {
                recorded.is_origin_unknown = files[&path].is_origin_unknown;
            }
            // A record at `path` describes the file, unless another download has replaced that.
            if replaced_keys.contains_key(&path) || !files.contains_key(&path) {
                files.insert(path, recorded);
            }
        }
        replaced_keys.into_values().for_each(|tombstone_key| tombstones.remove(tombstone_key));
        RecordedFileList {
            files: files.into_values().collect(),
            missing_count: tombstones.count_downloads() as u64,
        }
    }
}
