//! Deletes the completed downloads of a wiped node, and reports those that remain.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_node::Deletion;
use vesna_store::{DownloadInventory, DownloadOrigin, Error, InventoryFile};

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

/// What a data directory knows of its downloads besides their list. It is read before the wipe destroys it.
pub(crate) struct DownloadRecords {
    download_directory: Option<PathBuf>,
    has_unrecorded_downloads: bool,
}

impl DownloadRecords {
    /// It cannot fail, and waits for no lock.
    pub(crate) fn read(data_directory: &Path) -> Self {
        Self {
            has_unrecorded_downloads: vesna_store::has_unrecorded_downloads(data_directory),
            download_directory: config::load(data_directory)
                .ok()
                .map(|config| config.download_directory),
        }
    }

    /// Deletes the downloads of `inventory`. A failure does not spare the others. After all others,
    /// it passes the unproven ones to `confirm_unproven`, and deletes them if that returns true.
    pub(crate) fn delete_files(
        &self,
        inventory: &DownloadInventory,
        confirm_unproven: impl FnOnce(&[InventoryFile]) -> bool,
    ) -> WipeReport {
        let mut report = WipeReport::default();
        let mut unproven_files = Vec::new();
        let missing_count = inventory.visit_files(|file| {
            if file.record.origin == DownloadOrigin::Found {
                return report.own_files.push(file.path.display().to_string());
            }
            match file.delete_file(Deletion::Checked) {
                Err(Error::DownloadOriginUnknown { .. }) => unproven_files.push(file),
                result => report.add_result(&file, result),
            }
        });
        let is_confirmed = !unproven_files.is_empty() && confirm_unproven(&unproven_files);
        for file in &unproven_files {
            let deletion = if is_confirmed { Deletion::Confirmed } else { Deletion::Checked };
            report.add_result(file, file.delete_file(deletion));
        }
        WipeReport {
            missing_count,
            has_unrecorded_downloads: self.has_unrecorded_downloads,
            remaining_directory: self.clean_up_directory().remaining_directory,
            ..report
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

impl WipeReport {
    fn add_result(&mut self, file: &InventoryFile, result: Result<bool, Error>) {
        match result {
            Ok(is_deleted) => self.deleted_count += u64::from(is_deleted),
            Err(mut error) => {
                // An error whose path is not Unicode has no reason.
                if let Error::DownloadChanged { path }
                | Error::DownloadOriginUnknown { path }
                | Error::DownloadDiskAbsent { path } = &mut error
                {
                    path.clear();
                }
                let reason = vesna_node::Error::from(error).reason;
                self.remaining_files
                    .push(RemainingFile { path: file.path.display().to_string(), reason });
            }
        }
    }
}
