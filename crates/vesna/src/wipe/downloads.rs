//! Deletes the completed downloads of a wiped node, and reports those that remain.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_node::StoredRequests;
use vesna_store::{
    DetachedDocument, DetachedDownloads, Error, ErrorKind, RecordedFile, RecordedFileList,
    Relocation,
};

use crate::{config, setup};

/// What a wipe has done with the completed downloads.
#[derive(Default, Serialize, Deserialize)]
pub struct WipeReport {
    pub deleted_count: u64,
    pub remaining_files: Vec<RemainingFile>,
    /// The user's own files, which a request has found at its destination. They are not deleted.
    pub own_files: Vec<String>,
    /// The downloads that were not found. They may be in the trash or in another directory.
    pub missing_count: u64,
    /// Whether a restore or a loss of the records may have left downloads that the wipe does not know.
    pub has_unrecorded_downloads: bool,
    /// The download directory, if it still has any file.
    pub remaining_directory: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct RemainingFile {
    pub path: String,
    /// The error's stable identifier, such as `download_changed`.
    pub reason: String,
}

/// What a data directory knows of its downloads. It is read before the wipe destroys it.
pub(crate) struct DownloadRecords {
    records: Result<DetachedDownloads, Error>,
    /// It is needed if only an earlier release has run in the directory.
    list: Result<Option<DetachedDocument>, Error>,
    data_directory: PathBuf,
    download_directory: Option<PathBuf>,
    has_unrecorded_downloads: bool,
}

impl DownloadRecords {
    /// Nothing may prevent a wipe, so a failure shows only in [`Self::decode_files`].
    pub(crate) fn read(data_directory: &Path) -> Self {
        Self {
            records: DetachedDownloads::read(data_directory),
            list: DetachedDocument::read(data_directory, vesna_node::REQUESTS),
            has_unrecorded_downloads: vesna_store::has_unrecorded_downloads(data_directory),
            data_directory: data_directory.canonicalize().unwrap_or(data_directory.to_owned()),
            download_directory: config::load(data_directory)
                .ok()
                .map(|config| config.download_directory),
        }
    }

    /// Returns the downloaded files of a node that was not running. If a document is unreadable, it
    /// returns the files of the other, and the message of that error.
    pub(crate) fn decode_files(
        &self,
        passphrase: Option<&str>,
    ) -> Result<(RecordedFileList, Option<String>), Error> {
        let requests = decode_document(&self.list, |list| {
            list.as_ref().map(|list| list.decode::<StoredRequests>(passphrase)).transpose()
        })?;
        let found_paths = requests.as_ref().ok().map(|requests| {
            requests.as_ref().map(StoredRequests::list_found_paths).unwrap_or_default()
        });
        let file_list = decode_document(&self.records, |records| {
            records.decode(passphrase, found_paths.as_deref())
        })?;
        let damage = file_list.as_ref().err().or(requests.as_ref().err()).cloned();
        let is_from_earlier_release = matches!(file_list, Ok(None));
        let mut file_list = file_list.ok().flatten().unwrap_or_default();
        if let Ok(Some(mut requests)) = requests {
            let files = &mut file_list.files;
            let originals = decode_document(&self.records, |records| {
                records.list_possible_originals(passphrase)
            })?;
            let originals = originals.unwrap_or_default();
            if let Some(relocation) = Relocation::from_requests(&requests, &self.data_directory) {
                requests.replace_paths(|path| relocation.find_new_path(path));
                for recorded in files.iter_mut() {
                    if let Some(path) = relocation.find_new_path(&recorded.file.path) {
                        (recorded.is_disk_absent, recorded.file.path) = (!path.exists(), path);
                    }
                }
            }
            // Two requests may spell the path of one file differently.
            let resolve_path = |path: &Path| path.canonicalize().unwrap_or(path.to_owned());
            let mut paths: HashSet<PathBuf> =
                files.iter().map(|recorded| resolve_path(&recorded.file.path)).collect();
            let listed_files = requests
                .iter_saved_files()
                .filter(|(file, _)| paths.insert(resolve_path(&file.path)));
            files.extend(listed_files.map(|(file, hash)| {
                let mut recorded =
                    RecordedFile::examine(file.clone(), hash, is_from_earlier_release);
                recorded.is_origin_unknown |= originals.contains(&resolve_path(&file.path));
                recorded
            }));
        }
        Ok((file_list, damage))
    }

    /// Deletes the files of `list`. A failure does not spare the others.
    pub(crate) fn delete_files(&self, list: &RecordedFileList) -> WipeReport {
        let (mut deleted_count, mut remaining_files) = (0, Vec::new());
        let (own_files, mut files): (Vec<_>, Vec<_>) =
            list.files.iter().partition(|recorded| recorded.is_own);
        // A large file that must be hashed holds up no small one.
        files.sort_by_key(|recorded| recorded.file.size);
        for recorded in files {
            let is_present = recorded.file.path.exists();
            match recorded.delete(|| false) {
                Ok(()) => deleted_count += u64::from(is_present),
                Err(error) => remaining_files.push(RemainingFile {
                    path: recorded.file.path.display().to_string(),
                    reason: vesna_node::Error::from(error).reason,
                }),
            }
        }
        WipeReport {
            deleted_count,
            remaining_files,
            own_files: own_files.iter().map(|own| own.file.path.display().to_string()).collect(),
            missing_count: list.missing_count,
            has_unrecorded_downloads: self.has_unrecorded_downloads,
            ..self.clean_up_directory()
        }
    }

    /// Removes the download directory if it is empty and names the program, and returns the report
    /// of a wipe that has deleted no download.
    pub(crate) fn clean_up_directory(&self) -> WipeReport {
        let own_directory = self
            .download_directory
            .as_ref()
            .filter(|path| path.ends_with(setup::DOWNLOAD_SUBDIRECTORY));
        let _ = own_directory.map(fs::remove_dir);
        let has_files =
            |path: &&PathBuf| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
        let directory = self.download_directory.as_ref().filter(has_files);
        let remaining_directory = directory.map(|path| path.display().to_string());
        WipeReport { remaining_directory, ..WipeReport::default() }
    }
}

/// Returns what `decode` makes of `document`, or else the message of its error. Only an absent or
/// wrong passphrase is a failure, since the caller can ask for that.
fn decode_document<D, T>(
    document: &Result<D, Error>,
    decode: impl FnOnce(&D) -> Result<T, Error>,
) -> Result<Result<T, String>, Error> {
    match document.as_ref().map(decode) {
        Ok(Err(error)) if error.kind() == ErrorKind::Passphrase => Err(error),
        Ok(result) => Ok(result.map_err(|error| error.to_string())),
        Err(error) => Ok(Err(error.to_string())),
    }
}
