//! Deletes the completed downloads of a wiped node, and reports those that remain.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_node::Deletion;
use vesna_store::{DownloadInventory, DownloadOrigin, Error, InventoryFile};

use super::disk_job::DiskJob;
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

    /// Deletes the downloads of `inventory`. A failure, or a disk that hangs, does not spare the
    /// others. After all others, it passes the unproven ones to `confirm_unproven`, and deletes
    /// them if that returns true.
    pub(crate) fn delete_files(
        &self,
        inventory: &DownloadInventory,
        confirm_unproven: impl FnOnce(&[InventoryFile]) -> bool,
    ) -> WipeReport {
        let mut report = WipeReport::default();
        let disks = inventory.split_by_disk();
        let jobs = Vec::from_iter(disks.iter().cloned().map(start_deletion));
        let mut unproven_by_disk = Vec::new();
        for (disk, job) in disks.iter().zip(jobs) {
            let (mut visited_paths, mut unproven_files) = (HashSet::new(), Vec::new());
            let has_ended = job.wait_for_end(|step| match step {
                DeletionStep::End { missing_count } => report.missing_count += missing_count,
                DeletionStep::File(file, result) => {
                    visited_paths.insert(file.path.clone());
                    match result {
                        _ if file.record.origin == DownloadOrigin::Found => {
                            report.own_files.push(file.path.display().to_string())
                        }
                        Err(Error::DownloadOriginUnknown { .. }) => unproven_files.push(*file),
                        result => report.add_result(&file, result),
                    }
                }
            });
            if has_ended {
                unproven_by_disk.push(unproven_files);
            } else {
                let unvisited =
                    disk.files.iter().filter(|file| !visited_paths.contains(&file.path));
                report.add_unreachable_files(unvisited.chain(&unproven_files));
                report.missing_count += disk.count_missing();
            }
        }
        let unproven_files = unproven_by_disk.concat();
        let is_confirmed = !unproven_files.is_empty() && confirm_unproven(&unproven_files);
        let deletion = if is_confirmed { Deletion::Confirmed } else { Deletion::Checked };
        report.delete_unproven_files(&unproven_by_disk, deletion);
        WipeReport {
            has_unrecorded_downloads: self.has_unrecorded_downloads,
            remaining_directory: self.clean_up_directory().remaining_directory,
            ..report
        }
    }

    /// Removes the download directory if it is empty and names the program, and returns the report
    /// of a wipe that has deleted no download.
    pub(crate) fn clean_up_directory(&self) -> WipeReport {
        let Some(path) = self.download_directory.clone() else { return WipeReport::default() };
        let mut remaining_directory = Some(path.display().to_string());
        let job = DiskJob::start(move |output| {
            if path.ends_with(setup::DOWNLOAD_SUBDIRECTORY) {
                let _ = fs::remove_dir(&path);
            }
            output.send_item(fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some()));
        });
        job.wait_for_end(|has_files| _ = remaining_directory.take_if(|_| !has_files));
        WipeReport { remaining_directory, ..WipeReport::default() }
    }
}

/// What the deletion on one disk has done.
enum DeletionStep {
    File(Box<InventoryFile>, Result<bool, Error>),
    End { missing_count: u64 },
}

/// Deletes the files of `disk` that need no confirmation.
fn start_deletion(disk: DownloadInventory) -> DiskJob<DeletionStep> {
    DiskJob::start(move |output| {
        let report_progress = || output.report_progress();
        let missing_count = disk.visit_files(&report_progress, |file| {
            let result = file.delete_file(Deletion::Checked, &report_progress);
            output.send_item(DeletionStep::File(file.into(), result));
        });
        output.send_item(DeletionStep::End { missing_count });
    })
}

impl WipeReport {
    fn delete_unproven_files(&mut self, files_by_disk: &[Vec<InventoryFile>], deletion: Deletion) {
        let start_job = |files: Vec<InventoryFile>| {
            DiskJob::start(move |output| {
                for file in files {
                    output.send_item(file.delete_file(deletion, &|| output.report_progress()));
                }
            })
        };
        let jobs = Vec::from_iter(files_by_disk.iter().cloned().map(start_job));
        for (files, job) in files_by_disk.iter().zip(jobs) {
            let mut files = files.iter();
            job.wait_for_end(|result| {
                if let Some(file) = files.next() {
                    self.add_result(file, result);
                }
            });
            self.add_unreachable_files(files);
        }
    }

    /// Records that the downloads among `files` remain, since their disk hangs.
    fn add_unreachable_files<'a>(&mut self, files: impl Iterator<Item = &'a InventoryFile>) {
        for file in files.filter(|file| file.record.origin != DownloadOrigin::Found) {
            self.add_result(file, Err(Error::DownloadDiskAbsent { path: file.path.clone() }));
        }
    }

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
