//! The steps of a wipe that the command and the API share. Both destroy the keys first.

mod disk_job;
mod downloads;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

pub(crate) use self::downloads::DownloadRecords;
pub use self::downloads::{RemainingFile, WipeReport};
use crate::run_files::{ENDPOINT_FILE_NAMES, LOCK_FILE_NAME};
use crate::service::Service;
use crate::{autostart, config, login_file, process};

/// How long the node gets to close its links and stop, before the wipe goes on without it.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Deletes all that a stopped node has stored, and `data_directory` unless it has other files.
/// Returns what remains on absent disks, below mounted ones or behind a link.
pub(crate) fn delete_directory(data_directory: &Path) -> Result<Vec<RemainingFile>> {
    let paths = vesna_store::list_unreachable_paths(data_directory).into_iter();
    let remaining_files = paths.map(|path| RemainingFile {
        path: path.display().to_string(),
        reason: "download_disk_absent".to_owned(),
    });
    let covered_directories = vesna_store::list_covered_directories(data_directory).into_iter();
    let remaining_files = remaining_files.chain(covered_directories.map(|path| RemainingFile {
        path: path.display().to_string(),
        reason: "hidden_by_mount".to_owned(),
    }));
    let config_target = fs::read_link(data_directory.join(config::FILE_NAME)).ok();
    let remaining_files = remaining_files.chain(config_target.map(|target| RemainingFile {
        path: data_directory.join(target).display().to_string(),
        reason: "linked_settings".to_owned(),
    }));
    let store_result = vesna_node::wipe(data_directory)
        .context("the wipe is incomplete, and the keys may be intact");
    let [config_copy, marker_copy] = [config::FILE_NAME, config::PROXY_MARKER_NAME]
        .map(|name| format!("{name}{}", vesna_store::REPLACEMENT_SUFFIX));
    let names = [
        &config_copy,
        &marker_copy,
        config::FILE_NAME,
        config::PROXY_MARKER_NAME,
        LOCK_FILE_NAME,
        process::FILE_NAME,
        login_file::FILE_NAME,
    ];
    let results = names
        .into_iter()
        .chain(ENDPOINT_FILE_NAMES)
        .map(|name| delete_file(&data_directory.join(name)));
    let result = results.fold(store_result, Result::and);
    let entry_result = autostart::remove_entry(data_directory);
    let service_result = Service::find(data_directory).map_or(Ok(()), |service| service.remove());
    remove_empty_directories(data_directory);
    login_file::delete_visible_file(data_directory);
    result.and(entry_result).and(service_result).map(|()| remaining_files.collect())
}

/// Removes `data_directory`, unless it has downloads or other files of the user's.
pub(crate) fn remove_empty_directories(data_directory: &Path) {
    vesna_store::remove_empty_directory(&data_directory.join(config::DEFAULT_DOWNLOAD_DIRECTORY));
    vesna_store::remove_empty_directory(data_directory);
}

fn delete_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}
